//! Web Push (RFC 8030), encrypted (RFC 8291) and signed with the operator's VAPID key (RFC 8292).

use std::sync::Arc;

use data_encoding::BASE64URL_NOPAD;
use kinfold_core::{PushFate, PushToken};
use p256::PublicKey;
use p256::ecdsa::SigningKey;
use parking_lot::Mutex;
use reqwest::header::{AUTHORIZATION, CONTENT_ENCODING, CONTENT_TYPE, HeaderValue};
use reqwest::{Client, RequestBuilder, Url};
use serde_json::json;

use super::WebPushOptions;
use super::keys;
use super::provider::{Content, Failure, Provider};
use super::web::{self, Answer};
use crate::Result;

/// A signed token is used for half of its life. Services refuse one that lasts over a day.
const TOKEN_S: u64 = 12 * 3600;
/// The most origins for which one is kept.
const TOKENS_MAX: usize = 64;
/// The size of a record, and where a body names it.
const RECORD_BYTES: u32 = 4096;
const RECORD_BYTES_AT: usize = 16;

#[derive(Clone)]
pub struct WebPush {
    client: Client,
    /// Subscriptions are bound to it, so it is read only once.
    key: SigningKey,
    contact: String,
    tokens: Arc<Mutex<Vec<Signed>>>,
}

struct Signed {
    origin: String,
    header: String,
    at_s: u64,
}

/// An entry in the operator's list of hosts.
pub struct Host {
    url: Url,
    /// It stands for the names below this one.
    is_wildcard: bool,
}

pub struct Subscription {
    pub endpoint: Url,
    key: PublicKey,
    auth: [u8; 16],
}

impl Host {
    pub fn parse(text: &str) -> Option<Self> {
        let (scheme, host) = text.trim().split_once("://").unwrap_or(("https", text.trim()));
        let name = host.strip_prefix("*.").unwrap_or(host);
        let (url, is_wildcard) = (web::private_url(&format!("{scheme}://{name}"))?, name != host);
        let is_bare = url.as_str().strip_suffix('/') == Some(&url.origin().ascii_serialization());
        let is_name = !name.contains('*') && (!is_wildcard || url.domain()?.contains('.'));
        (is_bare && is_name).then_some(Self { url, is_wildcard })
    }

    pub fn has(&self, endpoint: &Url) -> bool {
        let place = |url: &Url| (url.scheme().to_owned(), url.port_or_known_default());
        let (own, host) =
            (self.url.host_str().unwrap_or_default(), endpoint.host_str().unwrap_or_default());
        let fits =
            |rest: &str| if self.is_wildcard { rest.ends_with('.') } else { rest.is_empty() };
        place(endpoint) == place(&self.url) && host.strip_suffix(own).is_some_and(fits)
    }
}

impl Subscription {
    pub fn of(token: &PushToken) -> Option<Self> {
        let PushToken::WebPush { endpoint, p256dh, auth } = token else { return None };
        Some(Self {
            endpoint: web::url(endpoint)
                .filter(|it| it.username().is_empty() && it.password().is_none())?,
            key: PublicKey::from_sec1_bytes(&PushToken::key::<65>(p256dh)?).ok()?,
            auth: PushToken::key(auth)?,
        })
    }
}

impl WebPush {
    pub fn new(options: &WebPushOptions) -> Result<Self> {
        let key = keys::read(&options.key_file, keys::p256_key)?;
        let client = web::client(|it| it.pool_max_idle_per_host(Self::REQUESTS_MAX))?;
        let provider =
            Self { client, key, contact: options.contact.clone(), tokens: Arc::default() };
        tracing::info!(
            public_key = provider.public_key(),
            "apps subscribe to Web Push with this key"
        );
        Ok(provider)
    }

    fn public_key(&self) -> String {
        BASE64URL_NOPAD.encode(self.key.verifying_key().to_sec1_point(false).as_bytes())
    }

    fn authorization(&self, origin: String, wall_s: u64) -> String {
        let mut tokens = self.tokens.lock();
        tokens.retain(|signed| signed.at_s.abs_diff(wall_s) < TOKEN_S / 2);
        if let Some(signed) = tokens.iter().find(|signed| signed.origin == origin) {
            return signed.header.clone();
        }
        let claims = json!({ "aud": origin, "exp": wall_s + TOKEN_S, "sub": self.contact });
        let token = keys::es256(&self.key, json!({ "typ": "JWT" }), &claims);
        let header = format!("vapid t={token}, k={}", self.public_key());
        tokens.insert(0, Signed { origin, header: header.clone(), at_s: wall_s });
        tokens.truncate(TOKENS_MAX);
        header
    }
}

impl Provider for WebPush {
    /// Each may take a connection, since not every host speaks HTTP/2.
    const REQUESTS_MAX: usize = 16;

    async fn request(
        &self,
        token: &PushToken,
        content: Content<'_>,
        wall_s: u64,
    ) -> Result<RequestBuilder, Failure> {
        let Subscription { endpoint, key, auth } =
            Subscription::of(token).ok_or_else(|| Failure::because("not its token"))?;
        let (mut message, mut urgency) = (json!({ "kinfold": content.kind }), "normal");
        if let Some(text) = content.text {
            (message["text"], urgency) = (text.into(), "high");
        }
        let mut body = web_push_native::encrypt(message.to_string().into(), &key, &auth)
            .map_err(Failure::because)?;
        // The library names just the size of its one record. RFC 8291, section 4, wants a greater one.
        body[RECORD_BYTES_AT..][..4].copy_from_slice(&RECORD_BYTES.to_be_bytes());
        let authorization = self.authorization(endpoint.origin().ascii_serialization(), wall_s);
        let mut authorization = HeaderValue::try_from(authorization).map_err(Failure::because)?;
        authorization.set_sensitive(true);
        let request = self.client.post(endpoint).header(AUTHORIZATION, authorization).body(body);
        Ok(request
            .header(CONTENT_ENCODING, "aes128gcm")
            .header(CONTENT_TYPE, "application/octet-stream")
            .header("ttl", content.kept_s)
            .header("topic", content.kind)
            .header("urgency", urgency))
    }

    fn judge(&self, answer: &Answer, _: u64) -> Failure {
        let reason = answer.json["reason"].as_str().unwrap_or_default();
        match (answer.status, Failure::of(answer, reason)) {
            (404 | 410, failure) => Failure { fate: PushFate::Dead { for_ms: 0 }, ..failure },
            (_, failure) => failure,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_listed_hosts_match() {
        let has = |host, endpoint| Host::parse(host).unwrap().has(&web::url(endpoint).unwrap());
        assert!(
            has("Push.test", "https://push.TEST:443/a")
                && has("https://push.test/", "https://push.test/a")
        );
        assert!(
            has("*.push.test", "https://a.b.push.test/")
                && has("push.test:8443", "https://push.test:8443/")
        );
        for other in [
            "http://push.test/",
            "https://push.test:8443/",
            "https://push.test.other.test/",
            "https://otherpush.test/",
            "https://push.test@other.test/",
            "https://other.test/push.test",
            "https://other.test\\.push.test/",
            "https://other.test#.push.test",
        ] {
            assert!(!has("push.test", other) && !has("*.push.test", other), "{other}");
        }
        assert!(
            !has("push.test", "https://a.push.test/") && !has("*.push.test", "https://push.test/")
        );
        for bad in
            ["", "*", "*.test", "a.*.test", "push.test/path", "http://push.test", "me@push.test"]
        {
            assert!(Host::parse(bad).is_none(), "{bad}");
        }
    }
}
