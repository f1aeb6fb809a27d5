//! A cell's copies, and the search for the one that is the primary. Which one that is, is not ours to decide.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use futures_util::future::{join_all, select_all};
use itertools::Itertools;
use kinfold_core::Term;
use parking_lot::Mutex;
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use tokio_postgres::Config;
use tokio_postgres::config::{SslMode, TargetSessionAttrs};
use tokio_postgres_rustls::MakeRustlsConnect;
use xxhash_rust::xxh3::xxh3_64_with_seed;
use zeroize::Zeroizing;

use super::ServiceOptions;
use super::damage::Damage;
use super::options::parse_connection;
use super::primary::{Primary, check_settings};
use super::session::{DEADLINE, Session};
use crate::{Error, Result, files};

const PASSWORD_VARIABLE: &str = "KINFOLD_DATABASE_PASSWORD";
/// How often each copy is asked while the cell has no primary.
const DIAL_EVERY: Duration = Duration::from_millis(250);

pub struct Copies {
    pub cell: String,
    pub deadline: Duration,
    pub all: Vec<Copy>,
}

pub struct Copy {
    pub site: String,
    /// Whether the last search got no answer from it.
    pub is_silent: AtomicBool,
    pub damage: Damage,
    label: Arc<str>,
    deadline: Duration,
    config: Config,
    tls: MakeRustlsConnect,
    password_file: Option<PathBuf>,
}

impl Copies {
    /// Those of each cell. `caller` is what the databases show as `application_name`.
    pub fn of(options: &ServiceOptions, caller: &str) -> Result<Vec<Self>> {
        options.check()?;
        let (tls, deadline) =
            (tls(options)?, options.deadline_s.map_or(DEADLINE, Duration::from_secs));
        let copy = |cell: &str, site: &String, text: &str| {
            let (mut config, address) = parse_connection(cell, site, text)?;
            (config.ssl_mode(SslMode::Require).application_name(caller))
                .target_session_attrs(TargetSessionAttrs::Any)
                .keepalives_idle(5 * DEADLINE);
            let label = format!("cell {cell} in site {site} ({address})").into();
            let password_file = options.password_file.clone();
            let copy = Copy {
                site: site.clone(),
                is_silent: false.into(),
                damage: Damage::default(),
                label,
                deadline,
                config,
                tls: tls.clone(),
                password_file,
            };
            copy.password().map(|_| copy)
        };
        let cells = options.cells.iter().map(|(cell, copies)| {
            let all = copies.iter().map(|(site, text)| copy(cell, site, text)).try_collect()?;
            Ok(Self { cell: cell.clone(), deadline, all })
        });
        cells.collect()
    }

    pub fn sites(&self) -> Vec<String> {
        self.all.iter().map(|copy| copy.site.clone()).collect()
    }

    /// Checks each copy's own settings, since a primary cannot see that a standby flushes nothing. A copy that is out
    /// of reach must not keep a relay down.
    pub async fn check(&self) -> Result<()> {
        for reached in join_all(self.all.iter().map(|copy| copy.reach(None))).await {
            match reached {
                Ok((mut session, _)) => {
                    if let Err(error @ Error::Invalid(_)) = check_settings(&mut session).await {
                        return Err(error);
                    }
                }
                Err(error) => tracing::warn!(%error, "a copy is out of reach"),
            }
        }
        Ok(())
    }

    /// Asks all copies at once, again and again, until `begin` has worked on one that is a primary. Once each has
    /// failed, `go_on` hears why after every further failure, and may end the search.
    pub async fn seek<T>(
        &self,
        begin: impl AsyncFn(Primary) -> Result<T>,
        go_on: impl Fn(Error) -> Result<()>,
    ) -> Result<T> {
        self.all.iter().for_each(|copy| copy.is_silent.store(false, Relaxed));
        let faults = Mutex::new(vec![None; self.all.len()]);
        let ask = async |index: usize, standby: &mut Option<Session>| {
            let reached = self.all[index].reach(standby.take()).await;
            self.all[index].is_silent.store(reached.is_err(), Relaxed);
            match reached? {
                // A session outlasts its server's promotion, and asking again costs less than a dial.
                (session, None) => Err(standby.insert(session).fail("it is a standby")),
                (session, Some(term)) => {
                    begin(Primary::new(session, term, self, index).await?).await
                }
            }
        };
        let keep_asking = async |index: usize| {
            let mut standby = None;
            loop {
                let pause = tokio::time::sleep(DIAL_EVERY);
                match ask(index, &mut standby).await {
                    Ok(begun) => return Ok(begun),
                    Err(error) => faults.lock()[index] = Some(error),
                }
                let all: Option<Vec<Error>> = faults.lock().iter().cloned().collect();
                all.map_or(Ok(()), |all| go_on(sum_up(&all)))?;
                pause.await;
            }
        };
        select_all((0..self.all.len()).map(|index| Box::pin(keep_asking(index)))).await.0
    }
}

impl Copy {
    /// A session, which is `kept` if there is one, and the copy's term unless it is a standby.
    pub async fn reach(&self, kept: Option<Session>) -> Result<(Session, Option<Term>)> {
        let mut session = match kept {
            Some(session) => session,
            None => self.dial().await?,
        };
        let sql = "select case when not pg_is_in_recovery()
            then (extract(epoch from pg_postmaster_start_time()) * 1000000)::bigint end";
        let started: Option<i64> = session.value(sql, &[]).await?;
        Ok((session, started.map(|at| Term(xxh3_64_with_seed(self.site.as_bytes(), at as u64)))))
    }

    async fn dial(&self) -> Result<Session> {
        let mut config = self.config.clone();
        if let Some(password) = self.password()?.filter(|_| config.get_password().is_none()) {
            config.password(password.as_bytes());
        }
        Session::open(
            &config,
            self.tls.clone(),
            self.label.clone(),
            self.deadline,
            self.damage.clone(),
        )
        .await
    }

    fn password(&self) -> Result<Option<Zeroizing<String>>> {
        let text = match &self.password_file {
            // It may be amid its replacement, so no fault is a lasting one.
            Some(path) => Some(files::read_text(path).map_err(|it| Error::Io(it.to_string()))?),
            None => std::env::var(PASSWORD_VARIABLE).ok(),
        };
        let trim = |text: Zeroizing<String>| text.trim_start_matches('\u{feff}').trim().to_owned();
        Ok(text.map(|text| trim(text.into()).into()))
    }
}

fn sum_up(faults: &[Error]) -> Error {
    let lasting = faults.iter().find(|fault| matches!(fault, Error::Invalid(_)));
    lasting.cloned().unwrap_or_else(|| Error::Io(faults.iter().join("; ")))
}

#[expect(deprecated, reason = "links use this provider, and a second would need another C library")]
fn tls(options: &ServiceOptions) -> Result<MakeRustlsConnect> {
    let certificates = match &options.root_certificate {
        Some(path) => {
            let text = files::read_text(path)?;
            let text = text.trim_start_matches('\u{feff}').lines().map(str::trim).join("\n");
            CertificateDer::pem_slice_iter(text.as_bytes()).map_while(Result::ok).collect()
        }
        None => rustls_native_certs::load_native_certs().certs,
    };
    let mut roots = rustls::RootCertStore::empty();
    if roots.add_parsable_certificates(certificates).0 == 0 {
        let why = "`service.root_certificate` must be a file with a PEM certificate";
        return Err(Error::Invalid(why.into()));
    }
    let provider = Arc::new(rustls::crypto::ring::default_provider());
    let config = rustls::ClientConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()
        .map_err(|error| Error::Io(error.to_string()))?;
    Ok(MakeRustlsConnect::new(config.with_root_certificates(roots).with_no_client_auth()))
}
