//! Apple's push service: HTTP/2, with a token that the relay signs.

use std::time::Duration;

use kinfold_core::{PushFate, PushToken};
use p256::ecdsa::SigningKey;
use parking_lot::Mutex;
use reqwest::{Client, RequestBuilder};
use serde_json::{Value, json};

use super::ApnsOptions;
use super::keys::{self, KeyFile};
use super::provider::{Content, Failure, Provider};
use super::web::{self, Answer};
use crate::Result;

const URL: &str = "https://api.push.apple.com";
/// Apple refuses a token that is an hour old, and a new one within 20 minutes of the last that it took.
const RENEW_S: u64 = 40 * 60;
/// One that it has refused is replaced at most this often.
const REFUSED_RENEW_S: u64 = 60;
const SERVER_ERROR_WAIT: Duration = Duration::from_secs(15 * 60);

pub struct Apns {
    options: ApnsOptions,
    client: Client,
    credentials: Mutex<Credentials>,
}

struct Credentials {
    file: KeyFile<SigningKey>,
    /// The token, and when it was signed.
    token: Option<(String, u64)>,
    refused_s: u64,
}

impl Apns {
    pub fn new(options: &ApnsOptions) -> Result<Self> {
        let file = KeyFile::open(&options.key_file, keys::p256_key)?;
        // Apple takes connections that come and go for an attack.
        let client = web::client(|it| it.http2_prior_knowledge().pool_idle_timeout(None))?;
        let credentials = Credentials { file, token: None, refused_s: 0 }.into();
        Ok(Self { options: options.clone(), client, credentials })
    }

    fn bearer(&self, wall_s: u64) -> String {
        let Credentials { file, token, .. } = &mut *self.credentials.lock();
        token.take_if(|(_, signed_s)| signed_s.abs_diff(wall_s) >= RENEW_S);
        let (header, claims) = (
            json!({ "kid": self.options.key_id }),
            json!({ "iss": self.options.team_id, "iat": wall_s }),
        );
        token.get_or_insert_with(|| (keys::es256(file.newest(), header, &claims), wall_s)).0.clone()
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
        let request = self.client.post(format!("{server}/3/device/{}", hex::encode(token)));
        let (headers, payload) = message(content, wall_s);
        let request = headers.into_iter().fold(request, |it, (name, value)| it.header(name, value));
        Ok(request
            .header("apns-topic", &self.options.topic)
            .bearer_auth(self.bearer(wall_s))
            .json(&payload))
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
            (403, "ExpiredProviderToken" | "InvalidProviderToken") => {
                let mut credentials = self.credentials.lock();
                if credentials.refused_s.abs_diff(wall_s) >= REFUSED_RENEW_S {
                    (credentials.token, credentials.refused_s) = (None, wall_s);
                }
                failure
            }
            (500 | 503, _) => failure.retrying(answer.asked.unwrap_or(SERVER_ERROR_WAIT)),
            (400, "BadDeviceToken" | "DeviceTokenNotForTopic") => {
                failure.retrying(Duration::from_secs(3600))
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
        Apns::new(&ApnsOptions { key_file: key.path().into(), key_id, team_id, topic, url })
            .unwrap()
    }

    #[tokio::test]
    async fn a_token_is_used_for_over_20_minutes_and_under_60() {
        let key = tempfile::NamedTempFile::new().unwrap();
        let apns = apns(&key);
        let [first, second, third] = [0, 21, 59].map(|minutes| apns.bearer(minutes * 60));
        assert!(first == second && second != third);
    }

    #[tokio::test]
    async fn answers_mean_what_apple_says() {
        let key = tempfile::NamedTempFile::new().unwrap();
        let fate = |status, json| apns(&key).judge(&Answer { status, asked: None, json }, 100).fate;
        assert_eq!(fate(410, json!({ "timestamp": 40_000 })), PushFate::Dead { for_ms: 60_000 });
        assert_eq!(fate(503, Value::Null), PushFate::Undelivered { retry_ms: 900_000 });
        assert!(fate(400, json!({ "reason": "BadDeviceToken" })) < PushFate::Dead { for_ms: 0 });
    }
}
