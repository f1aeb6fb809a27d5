//! A relay's `[bucket]` settings, and the client that they describe.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use async_trait::async_trait;
use kinfold_core::Keep;
use object_store::aws::{AmazonS3Builder, AwsCredential};
use object_store::{CredentialProvider, ObjectStore, RetryConfig};
use parking_lot::Mutex;
use reqwest::redirect::Policy;
use reqwest::{Certificate, Url};
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use super::dialects::Interpreter;
use super::pages::Signer;
use super::{ANSWER_WAIT, Trouble};
use crate::files::read_text;
use crate::net::names::Resolver;
use crate::secrets::Secret;
use crate::{Error, Result};

const KEY_ID: &str = "AWS_ACCESS_KEY_ID";
const SECRET: &str = "AWS_SECRET_ACCESS_KEY";
const TOKEN: &str = "AWS_SESSION_TOKEN";
const CREDENTIALS_AGE_MAX: Duration = Duration::from_secs(1);
const CONNECT_WAIT: Duration = Duration::from_secs(5);

/// Where a relay keeps large values and old facts. Set either `folder` or `url`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct BucketOptions {
    /// A folder, which all relays of a service must share.
    pub folder: Option<PathBuf>,
    /// An S3 bucket that exists, as `https://HOST/BUCKET` or `https://BUCKET.HOST`.
    pub url: Option<String>,
    /// Its region: `us-east-1`.
    pub region: Option<String>,
    /// A file that sets `AWS_ACCESS_KEY_ID` and `AWS_SECRET_ACCESS_KEY`: the environment's.
    pub credentials_file: Option<PathBuf>,
    /// The only authorities that may sign its certificate, in PEM: the system's.
    pub ca_file: Option<PathBuf>,
    /// For how long facts are kept: [`Keep::Always`].
    pub keep: Keep,
    /// Whether a rule of the bucket soon erases old versions, so that it may keep them: false.
    /// With it, deletions go on in a bucket with versions. It is off since, without that rule, a deleted
    /// identity's bytes would stay. Set it once the rule is there (journal/switches.md).
    pub versions_expire: bool,
}

impl BucketOptions {
    pub(crate) fn check(&self) -> Result<()> {
        match (&self.folder, &self.url) {
            (Some(_), None) => Ok(()),
            (None, Some(url)) => split_url(url).map(drop),
            _ => Err(Error::Invalid("`[bucket]` needs either `folder` or `url`".into())),
        }
    }

    pub(crate) fn within(self, home: &Path) -> Self {
        let [folder, credentials_file, ca_file] =
            [self.folder, self.credentials_file, self.ca_file]
                .map(|path| path.map(|path| home.join(path)));
        Self { folder, credentials_file, ca_file, ..self }
    }

    /// The server's name, if it has one.
    pub(super) fn host(&self) -> Option<String> {
        Some(Url::parse(self.url.as_ref()?.trim()).ok()?.domain()?.into())
    }

    /// This asks no server.
    #[expect(
        deprecated,
        reason = "links use this provider, and a second would need another C library"
    )]
    pub(super) fn s3_client(&self, url: &str) -> Result<Arc<dyn ObjectStore>> {
        let (endpoint, bucket) = split_url(url)?;
        // The library takes the process's provider, and panics if there is none.
        rustls::crypto::ring::default_provider().install_default().ok();
        let client = self.http_client(endpoint.starts_with("http:"))?;
        let signer = Signer {
            // Without any, the library would ask a cloud's metadata address.
            credentials: Arc::new(Credentials::open(self.clone())?),
            region: self.region.as_deref().map_or("us-east-1", str::trim).into(),
        };
        let s3 = AmazonS3Builder::new()
            .with_credentials(signer.credentials.clone())
            .with_region(&signer.region)
            .with_http_connector(Interpreter(client, signer))
            .with_endpoint(endpoint)
            .with_virtual_hosted_style_request(bucket.is_none())
            .with_bucket_name(bucket.unwrap_or_default())
            // Not every server can delete many objects in one request.
            .with_disable_bulk_delete(true)
            .with_retry(RetryConfig {
                max_retries: 2,
                retry_timeout: ANSWER_WAIT,
                ..Default::default()
            });
        Ok(Arc::new(s3.build().map_err(unusable)?))
    }

    fn http_client(&self, is_plain: bool) -> Result<reqwest::Client> {
        let mut client = reqwest::Client::builder()
            .user_agent("kinfold")
            .https_only(!is_plain)
            .http1_only()
            // Another server would get the session token, and its 404 would count as a loss.
            .redirect(Policy::none())
            .dns_resolver(Resolver)
            .connect_timeout(CONNECT_WAIT);
        if let Some(path) = &self.ca_file {
            let authorities = Certificate::from_pem_bundle(read_text(path)?.as_bytes()).ok();
            client = client.tls_certs_only(authorities.filter(|it| !it.is_empty()).ok_or_else(
                || Error::Invalid(format!("{} holds no certificate in PEM", path.display())),
            )?);
        } else if is_plain {
            client = client.tls_certs_only([]);
        }
        client.build().map_err(|error| {
            let source = Box::new(error);
            unusable(object_store::Error::Generic { store: "S3", source })
        })
    }

    fn credentials(&self) -> Result<AwsCredential> {
        let (source, mut values) = match &self.credentials_file {
            Some(path) => {
                (path.display().to_string(), assignments(&Zeroizing::new(read_text(path)?)))
            }
            None => {
                let variable = |name| Some((name, std::env::var(name).ok()?.trim().into()));
                let values = [KEY_ID, SECRET, TOKEN].into_iter().filter_map(variable).collect();
                ("the environment, for want of `credentials_file`,".into(), Some(values))
            }
        };
        let mut take = |name| {
            let is_sound =
                |it: &String| !it.is_empty() && it.bytes().all(|it| it.is_ascii_graphic());
            values.as_mut()?.remove(name).filter(is_sound)
        };
        let (key_id, secret_key) = take(KEY_ID).zip(take(SECRET)).ok_or_else(|| {
            Error::Invalid(format!(
                "`[bucket]`: {source} must set {KEY_ID} and {SECRET}, once each"
            ))
        })?;
        Ok(AwsCredential { key_id, secret_key, token: take(TOKEN) })
    }
}

fn unusable(error: object_store::Error) -> Error {
    Error::Invalid(format!("`[bucket]`: {}", Trouble::from(error)))
}

/// The credentials, and when they were last read. Temporary ones are replaced while the relay runs.
struct Credentials(Mutex<(Secret<Arc<AwsCredential>>, Instant)>);

impl Credentials {
    fn open(options: BucketOptions) -> Result<Self> {
        let secret = Secret::open(move || options.credentials().map(Arc::new))?;
        Ok(Self(Mutex::new((secret, Instant::now()))))
    }
}

impl std::fmt::Debug for Credentials {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_tuple("Credentials").finish_non_exhaustive()
    }
}

#[async_trait]
impl CredentialProvider for Credentials {
    type Credential = AwsCredential;

    async fn get_credential(&self) -> object_store::Result<Arc<AwsCredential>> {
        let (secret, read_at) = &mut *self.0.lock();
        if read_at.elapsed() < CREDENTIALS_AGE_MAX {
            return Ok(secret.last().clone());
        }
        *read_at = Instant::now();
        Ok(secret.newest().clone())
    }
}

/// Reads them as a shell script, a systemd unit or AWS's own file has them. `None` if one is set twice.
fn assignments(text: &str) -> Option<BTreeMap<&'static str, String>> {
    let mut values = BTreeMap::new();
    for (name, value) in
        text.trim_start_matches('\u{feff}').lines().filter_map(|it| it.split_once('='))
    {
        let name = name.trim().trim_start_matches("export ").trim();
        if let Some(name) =
            [KEY_ID, SECRET, TOKEN].into_iter().find(|it| it.eq_ignore_ascii_case(name))
            && values.insert(name, value.trim().trim_matches(['"', '\'']).into()).is_some()
        {
            return None;
        }
    }
    Some(values)
}

/// The server, and the bucket unless the server's name has it. An error does not repeat the address, which may hold a password.
fn split_url(url: &str) -> Result<(String, Option<String>)> {
    let parts = Url::parse(url.trim()).ok().and_then(|url| {
        let bucket = url.path().trim_matches('/');
        let is_plain = url.username().is_empty() && url.password().or(url.query()).is_none();
        (is_plain
            && matches!(url.scheme(), "http" | "https")
            && (!bucket.is_empty() || url.domain().is_some_and(|it| it.contains('.')))
            && !bucket.contains('/'))
        .then(|| (url.origin().ascii_serialization(), (!bucket.is_empty()).then(|| bucket.into())))
    });
    let why = "`[bucket] url` must be https://HOST/BUCKET or https://BUCKET.HOST, with no key in it, such as \
               https://s3.eu-west-1.amazonaws.com/my-bucket";
    parts.ok_or_else(|| Error::Invalid(why.into()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn credentials_are_read_as_people_save_them() {
        let expected = BTreeMap::from([(KEY_ID, "id".into()), (SECRET, "a/b=".into())]);
        for text in [
            "AWS_ACCESS_KEY_ID=id\nAWS_SECRET_ACCESS_KEY=a/b=",
            "\u{feff}export AWS_ACCESS_KEY_ID=\"id\"\r\n# AWS_ACCESS_KEY_ID=old\r\nexport AWS_SECRET_ACCESS_KEY='a/b='\r\n",
            "[default]\naws_access_key_id = id\naws_secret_access_key = a/b= \nregion = x\n",
        ] {
            assert_eq!(assignments(text).as_ref(), Some(&expected), "{text}");
        }
        assert_eq!(assignments("[a]\naws_access_key_id = 1\n[b]\naws_access_key_id = 2"), None);
    }

    #[tokio::test]
    async fn credentials_are_read_again_and_the_last_whole_ones_stay() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let options =
            BucketOptions { credentials_file: Some(file.path().into()), ..Default::default() };
        std::fs::write(&file, "AWS_ACCESS_KEY_ID=first\nAWS_SECRET_ACCESS_KEY=s").unwrap();
        let credentials = Credentials::open(options).unwrap();
        for (text, key_id) in
            [("", "first"), ("AWS_ACCESS_KEY_ID=next\nAWS_SECRET_ACCESS_KEY=s", "next")]
        {
            std::fs::write(&file, text).unwrap();
            credentials.0.lock().1 -= CREDENTIALS_AGE_MAX;
            assert_eq!(credentials.get_credential().await.unwrap().key_id, key_id);
        }
    }

    #[test]
    fn an_address_names_one_bucket_and_no_key() {
        let parts = ("https://s3.example.org:9000".into(), Some("photos".into()));
        assert_eq!(split_url(" HTTPS://s3.example.org:9000/photos/ "), Ok(parts));
        let host = "https://photos.s3.example.org";
        assert_eq!(split_url(&format!("{host}/")), Ok((host.into(), None)));
        for url in [
            "s3://photos",
            "http://127.0.0.1:9000",
            "https://host",
            "host/photos",
            "https://id:hunter2@host/photos",
        ] {
            let error = split_url(url).unwrap_err().to_string();
            assert!(error.contains("`[bucket] url`") && !error.contains("hunter2"), "{error}");
        }
    }
}
