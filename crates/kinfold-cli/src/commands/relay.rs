//! `relay` and `relay-list`.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use kinfold::{Admission, Contact, PeerKey, Relay, RelayList, RelayOptions, open_key_file};
use serde_json::json;
use signal_hook::consts::{SIGHUP, SIGUSR1, SIGUSR2, SIGXFSZ};
use tokio::signal::unix::{SignalKind, signal};

use super::running::Daemon;
use crate::arguments::Globals;
use crate::failure::{About, Kind, Result};
use crate::output::Report;

#[derive(clap::Args)]
pub struct Run {
    /// The relay's settings, in TOML [default: none, and its files go in HOME/relay]
    #[arg(long, value_name = "FILE")]
    config: Option<PathBuf>,
    /// Where phones connect [default: 127.0.0.1:7440]
    #[arg(long, value_name = "IP:PORT")]
    listen: Option<SocketAddr>,
    /// Where to answer /metrics and /health [default: nowhere]
    #[arg(long, value_name = "IP:PORT")]
    metrics: Option<SocketAddr>,
    /// The key that signs passes and relay lists
    #[arg(long, value_name = "KEY")]
    operator: Option<PeerKey>,
    /// Need no pass, so that anyone who can connect may use the disk
    #[arg(long)]
    open: bool,
    /// Only print the relay's contact, making its key if it has none
    #[arg(long)]
    contact: bool,
    /// Only mark the `[bucket]` of the settings as this relay's
    #[arg(long, conflicts_with = "contact")]
    mark_bucket: bool,
    #[command(flatten)]
    daemon: Daemon,
}

impl Run {
    pub fn run(self, globals: &Globals) -> Result<()> {
        // The library that writes a bucket's folder gives its files no mode of their own.
        rustix::process::umask(rustix::fs::Mode::RWXG | rustix::fs::Mode::RWXO);
        let mut options = options(self.config.as_deref(), globals)?;
        options.operator = self.operator.or(options.operator);
        options.admission = self.open.then_some(Admission::Open).or(options.admission);
        options.listen = self.listen.unwrap_or(options.listen);
        options.metrics = self.metrics.or(options.metrics);
        if self.contact {
            let key = PeerKey(options.open_key()?.public());
            let contact = Contact { key, address: Some(options.listen.to_string()) };
            return globals.output.show(contact_report(&contact, options.metrics));
        }
        if self.mark_bucket {
            options.mark_bucket()?;
            return globals
                .output
                .show(Report::new(json!({ "marked": true })).line("The bucket is marked."));
        }
        let _drain = self.daemon.log(globals.output)?;
        crate::allocator::pool_small_blocks();
        // The relay fits itself to whatever limit is left.
        kinfold_fleet::run::raise_file_limit().ok();
        tokio::runtime::Runtime::new()?.block_on(async {
            // Log rotations and `reload` scripts send the first three by habit. The relay reads its files
            // again by itself. The last says that a file has met its limit, and the write fails too.
            for ignored in [SIGHUP, SIGUSR1, SIGUSR2, SIGXFSZ] {
                drop(signal(SignalKind::from_raw(ignored))?);
            }
            let relay = Relay::start(options).await?;
            let ready = contact_report(&relay.contact(), relay.metrics_address());
            self.daemon.run(globals.output, ready, relay.stopped()).await?;
            Ok(relay.close().await?)
        })
    }
}

/// The settings in `config`, or else the defaults for a relay in the home.
pub fn options(config: Option<&Path>, globals: &Globals) -> Result<RelayOptions> {
    Ok(match config {
        Some(path) => RelayOptions::load(path)?,
        None => RelayOptions::new(globals.home()?.join("relay")),
    })
}

#[derive(clap::Subcommand)]
pub enum List {
    /// Print the operator's public key, making the key file if there is none
    Key { key_file: PathBuf },
    /// Write the next version of a list
    Sign {
        /// The list's file
        list: PathBuf,
        /// The operator's key file
        #[arg(long, value_name = "FILE")]
        key_file: PathBuf,
        /// A relay's key, and the address at which phones reach it. Repeat it for each
        #[arg(long = "relay", value_name = "KEY@HOST:PORT", required = true)]
        relays: Vec<Contact>,
        /// Phones follow the highest [default: one more than the file's]
        #[arg(long, value_name = "N")]
        version: Option<u64>,
    },
    /// Check a list's signature, and print it
    Show {
        list: PathBuf,
        /// The operator's public key
        #[arg(long, value_name = "KEY")]
        operator: PeerKey,
    },
}

impl List {
    pub fn run(self) -> Result<Report> {
        let (list, operator) = match self {
            Self::Key { key_file } => {
                let operator = PeerKey(open_key_file(&key_file)?.public());
                return Ok(Report::new(json!({ "operator": operator })).line(operator));
            }
            Self::Sign { list: path, key_file, relays, version } => {
                // A mistyped path must not make a new key, which no phone would follow.
                key_file.metadata().at(&key_file)?;
                let secret = open_key_file(&key_file)?;
                let operator = PeerKey(secret.public());
                // Two commands at once must not give two lists one version.
                let _only = kinfold::lock_beside(&path)?;
                let is_empty = path.metadata().is_ok_and(|it| it.is_file() && it.len() == 0);
                let is_new = !path.try_exists().at(&path)? || (is_empty && version.is_some());
                let last = (!is_new).then(|| RelayList::load(&path, operator)).transpose()?;
                let last_version = last.as_ref().map_or(0, |it| it.version);
                let version = version.unwrap_or(last_version.saturating_add(1));
                let list = RelayList::sign(version, relays, &secret)?;
                if version <= last_version && last.as_ref() != Some(&list) {
                    let why = format!("it has version {last_version}, so give a higher one");
                    return Err(Kind::Invalid.because(why)).at(&path);
                }
                list.save(&path)?;
                (list, operator)
            }
            Self::Show { list, operator } => (RelayList::load(&list, operator)?, operator),
        };
        let relays: Vec<_> = list.relays.iter().map(Contact::to_string).collect();
        Ok(Report::new(json!({ "version": list.version, "operator": operator, "relays": relays }))
            .line(format!("Version {}, signed by {operator}:", list.version))
            .lines(relays))
    }
}

fn contact_report(contact: &Contact, metrics: Option<SocketAddr>) -> Report {
    Report::new(json!({ "contact": contact.to_string(), "metrics": metrics })).line(contact)
}
