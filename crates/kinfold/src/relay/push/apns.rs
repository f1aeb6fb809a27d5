//! Apple's push service: HTTP/2, with a token that the relay signs.

use std::path::PathBuf;
use std::time::Duration;

use kinfold_core::{PushFate, PushToken};
use p256::ecdsa::SigningKey;
use parking_lot::Mutex;
use reqwest::header::{AUTHORIZATION, HeaderMap};
use reqwest::{Client, RequestBuilder};
use serde_json::{Value, json};

use super::ApnsOptions;
use super::keys;
use super::provider::{Content, Failure, Provider};
use super::web::{self, Answer};
use crate::secrets::Secret;
use crate::{RelayOptions, Result};

const URL: &str = "https://api.push.apple.com";
/// Apple refuses a token that is an hour old, and a new one within 20 minutes of the last that it took.
const RENEW_S: u64 = 40 * 60;
/// One that it has refused is replaced at most this often.
const REFUSED_RENEW_S: u64 = 60;
const SERVER_ERROR_WAIT: Duration = Duration::from_secs(15 * 60);

pub struct Apns {
    options: ApnsOptions,
    credentials: Mutex<Credentials>,
}

struct Credentials {
    secret: Secret<Signer>,
    /// The one in use, and the last from which Apple has taken a push, or else the first.
    signer: Signer,
    proven: Signer,
    /// The token, and when it was signed.
    token: Option<(String, u64)>,
    refused_s: Option<u64>,
    /// Apple binds a connection to the key of its first push, so each signer gets its own.
    client: (Signer, Client),
}

/// Apple gives each key an id of its own.
#[derive(Clone, PartialEq)]
struct Signer {
    key: SigningKey,
    key_id: String,
    team_id: String,
}

impl Apns {
    /// `settings_file` is where `options` came from.
    pub fn new(options: &ApnsOptions, settings_file: Option<PathBuf>) -> Result<Self> {
        let (signer, first) = (Signer::read(options)?, options.clone());
        let secret = Secret::open(move || {
            let settings = settings_file.as_deref().map(RelayOptions::load).transpose()?;
            Signer::read(&settings.and_then(|it| it.urgent_mail?.apns).unwrap_or(first.clone()))
        })?;
        let (client, proven) = ((signer.clone(), new_client()?), signer.clone());
        let credentials =
            Credentials { secret, signer, proven, token: None, refused_s: None, client };
        Ok(Self { options: options.clone(), credentials: credentials.into() })
    }

    fn post(&self, url: String, wall_s: u64) -> Result<RequestBuilder> {
        let credentials = &mut *self.credentials.lock();
        let bearer = credentials.bearer(wall_s);
        let Credentials { signer, client, .. } = credentials;
        if client.0 != *signer {
            *client = (signer.clone(), new_client()?);
        }
        Ok(client.1.post(url).bearer_auth(bearer))
    }

    /// The operator may have written a new key and not yet its id. So if the files have nothing newer, the proven pair
    /// serves until the next renewal.
    fn note_refusal(&self, reason: &str, wall_s: u64) {
        let Credentials { secret, signer, proven, token, refused_s, .. } =
            &mut *self.credentials.lock();
        if refused_s.is_some_and(|it| it.abs_diff(wall_s) < REFUSED_RENEW_S) {
            return;
        }
        (*token, *refused_s) = (None, Some(wall_s));
        if reason != "ExpiredProviderToken" {
            *signer = Some(secret.newest()).filter(|it| *it != signer).unwrap_or(proven).clone();
            *token = Some(signer.sign(wall_s));
        }
    }
}

/// Apple takes connections that come and go for an attack.
fn new_client() -> Result<Client> {
    web::client(|it| it.http2_prior_knowledge().pool_idle_timeout(None))
}

impl Credentials {
    fn bearer(&mut self, wall_s: u64) -> String {
        let Self { secret, signer, token, .. } = self;
        if let Some((token, _)) = token.as_ref().filter(|it| it.1.abs_diff(wall_s) < RENEW_S) {
            return token.clone();
        }
        *signer = secret.newest().clone();
        token.insert(signer.sign(wall_s)).0.clone()
    }
}

impl Signer {
    fn read(options: &ApnsOptions) -> Result<Self> {
        let ApnsOptions { key_file, key_id, team_id, .. } = options.clone();
        Ok(Self { key: keys::read(&key_file, keys::p256_key)?, key_id, team_id })
    }

    fn sign(&self, wall_s: u64) -> (String, u64) {
        let claims = json!({ "iss": self.team_id, "iat": wall_s });
        (keys::es256(&self.key, json!({ "kid": self.key_id }), &claims), wall_s)
    }
}

/// A push's headers and payload. FCM passes the same on to Apple's devices.
pub fn message(content: Content, wall_s: u64) -> ([(&'static str, String); 4], Value) {
    let Content { kind, text, kept_s, follows_visible } = content;
    let (push_type, priority, aps) = match text {
        Some(text) => (
            "alert",
            "10",
            json!({ "alert": { "body": text }, "sound": "default", "mutable-content": 1 }),
        ),
        None => ("background", "5", json!({ "content-available": 1 })),
    };
    // Apple keeps only the newest push for a phone that is offline, and none whose expiry is 0.
    let expiry_s = if follows_visible && text.is_none() { 0 } else { wall_s + kept_s };
    let headers = [
        ("apns-push-type", push_type.into()),
        ("apns-priority", priority.into()),
        ("apns-expiration", expiry_s.to_string()),
        ("apns-collapse-id", kind.into()),
    ];
    (headers, json!({ "aps": aps, "kinfold": kind }))
}

impl Provider for Apns {
    const REQUESTS_MAX: usize = 256;

    async fn request(
        &self,
        token: &PushToken,
        content: Content<'_>,
        wall_s: u64,
    ) -> Result<RequestBuilder, Failure> {
        let PushToken::Apns { token } = token else {
            return Err(Failure::because("not its token"));
        };
        let server = self.options.url.as_deref().unwrap_or(URL).trim_end_matches('/');
        let url = format!("{server}/3/device/{}", hex::encode(token));
        let request = self.post(url, wall_s).map_err(Failure::because)?;
        let (headers, payload) = message(content, wall_s);
        let request = headers.into_iter().fold(request, |it, (name, value)| it.header(name, value));
        Ok(request.header("apns-topic", &self.options.topic).json(&payload))
    }

    fn note_taken(&self, headers: &HeaderMap) {
        let Credentials { signer, proven, token, .. } = &mut *self.credentials.lock();
        // The signer may have changed since that push was made.
        let both = headers.get(AUTHORIZATION).zip(token.as_ref());
        if both.is_some_and(|(sent, (token, _))| sent.as_bytes().ends_with(token.as_bytes())) {
            proven.clone_from(signer);
        }
    }

    fn judge(&self, answer: &Answer, wall_s: u64) -> Failure {
        let reason = answer.json["reason"].as_str().unwrap_or_default();
        let failure = Failure::of(answer, reason);
        match (answer.status, reason) {
            // `BadDeviceToken` is not among these: a wrong `url` makes every token seem bad.
            (410, _) => {
                let died_ms = answer.json["timestamp"].as_u64().unwrap_or(u64::MAX);
                Failure {
                    fate: PushFate::Dead { for_ms: (wall_s * 1000).saturating_sub(died_ms) },
                    ..failure
                }
            }
            // Each of Apple's 403s is about the relay's credentials.
            (403, _) => {
                self.note_refusal(reason, wall_s);
                failure.retrying(Duration::ZERO)
            }
            (500 | 503, _) => failure.retrying(answer.asked.unwrap_or(SERVER_ERROR_WAIT)),
            (400, "BadDeviceToken" | "DeviceTokenNotForTopic") => {
                failure.rejecting(Duration::from_secs(3600))
            }
            _ => failure,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn apns(key: &tempfile::NamedTempFile) -> Apns {
        std::fs::write(key, data_encoding::BASE64URL.encode(&[1; 32])).unwrap();
        let [key_id, team_id, topic] = Default::default();
        let url = Some("http://127.0.0.1:0".into());
        Apns::new(&ApnsOptions { key_file: key.path().into(), key_id, team_id, topic, url }, None)
            .unwrap()
    }

    #[tokio::test]
    async fn a_token_is_used_for_over_20_minutes_and_under_60() {
        let key = tempfile::NamedTempFile::new().unwrap();
        let apns = apns(&key);
        let [first, second, third] =
            [0, 21, 59].map(|minutes| apns.credentials.lock().bearer(minutes * 60));
        assert!(first == second && second != third);
    }

    #[tokio::test]
    async fn a_key_is_renewed_with_its_id_and_half_a_change_is_taken_back() {
        let folder = tempfile::tempdir().unwrap();
        let settings = folder.path().join("relay.toml");
        let write = |key: u8, id: u8| {
            let text = format!(
                "[urgent_mail.apns]\nkey_file = 'key'\nkey_id = 'KEY000000{id}'\nteam_id = 'TEAM000001'\ntopic = 'a'\nurl = 'http://127.0.0.1:0'"
            );
            std::fs::write(&settings, text).unwrap();
            std::fs::write(folder.path().join("key"), data_encoding::BASE64URL.encode(&[key; 32]))
                .unwrap();
        };
        let signed = |pair: u8, wall_s| {
            let (key, key_id) =
                (SigningKey::from_slice(&[pair; 32]).unwrap(), format!("KEY000000{pair}"));
            Signer { key, key_id, team_id: "TEAM000001".into() }.sign(wall_s).0
        };
        write(1, 1);
        let options = RelayOptions::load(&settings).unwrap();
        let apns =
            Apns::new(&options.urgent_mail.unwrap().apns.unwrap(), options.settings_file).unwrap();
        assert_eq!(apns.credentials.lock().bearer(0), signed(1, 0));
        write(2, 1);
        apns.credentials.lock().bearer(RENEW_S);
        let json = json!({ "reason": "InvalidProviderToken" });
        apns.judge(&Answer { status: 403, asked: None, json }, RENEW_S);
        assert_eq!(apns.credentials.lock().bearer(RENEW_S), signed(1, RENEW_S));
        write(2, 2);
        assert_eq!(apns.credentials.lock().bearer(2 * RENEW_S), signed(2, 2 * RENEW_S));
        let json = json!({ "reason": "BadEnvironmentKeyIdInToken" });
        let failure = apns.judge(&Answer { status: 403, asked: None, json }, 2 * RENEW_S);
        assert_eq!(failure.fate, PushFate::Undelivered { retry_ms: 0 });
        assert_eq!(apns.credentials.lock().bearer(2 * RENEW_S), signed(1, 2 * RENEW_S));

        let mut wall_s = 3 * RENEW_S;
        let mut answer = |status, wait_s| {
            wall_s += wait_s;
            let request = apns.post("http://127.0.0.1:0".into(), wall_s).unwrap().build().unwrap();
            let json = json!({ "reason": "InvalidProviderToken" });
            match status {
                200 => apns.note_taken(request.headers()),
                _ => _ = apns.judge(&Answer { status, asked: None, json }, wall_s),
            }
            apns.credentials.lock().signer.key_id.clone()
        };
        assert_eq!(answer(200, 0), "KEY0000002");
        // Apple refuses the good pair now and then, while the files have one bad pair after the other.
        for bad in 3..6 {
            write(bad, bad);
            assert_eq!(answer(403, REFUSED_RENEW_S), format!("KEY000000{bad}"));
            assert_eq!(answer(403, REFUSED_RENEW_S), "KEY0000002");
        }
    }

    #[tokio::test]
    async fn answers_mean_what_apple_says() {
        let key = tempfile::NamedTempFile::new().unwrap();
        let fate = |status, json| apns(&key).judge(&Answer { status, asked: None, json }, 100).fate;
        assert_eq!(fate(410, json!({ "timestamp": 40_000 })), PushFate::Dead { for_ms: 60_000 });
        assert_eq!(fate(503, Value::Null), PushFate::Undelivered { retry_ms: 900_000 });
        let rejected = PushFate::Rejected { retry_ms: 3_600_000 };
        assert_eq!(fate(400, json!({ "reason": "BadDeviceToken" })), rejected);
    }
}
