//! The HTTP client for pushes. It posts to the address that it is given, and to no other.

use std::net::IpAddr;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use itertools::Itertools;
use kinfold_core::PUSH_REQUEST_MS;
use reqwest::header::{HeaderValue, RETRY_AFTER};
use reqwest::{Client, ClientBuilder, RequestBuilder, Url, redirect};
use rustls::{ClientConfig, RootCertStore};
use serde_json::Value;

use crate::net::names::Resolver;
use crate::{Error, Result};

/// A connection gets half of a request's time, so that a failure to make one is known as that.
const REQUEST_MAX: Duration = Duration::from_millis(PUSH_REQUEST_MS);
const PING_EVERY: Duration = Duration::from_secs(60);
/// No more of an answer is read.
const ANSWER_BYTES_MAX: usize = 64 << 10;
/// The longest `Retry-After` that is kept to.
const RETRY_AFTER_MAX: Duration = Duration::from_secs(3600);

pub struct Answer {
    pub status: u16,
    /// How long its `Retry-After` asks to wait.
    pub asked: Option<Duration>,
    /// Its body, or null if that is not JSON.
    pub json: Value,
}

/// A request that got no answer. Its text leaves out the address, which may hold a token.
#[derive(Debug, thiserror::Error)]
#[error("{why}")]
pub struct Silence {
    pub may_have_left: bool,
    why: String,
}

pub fn url(text: &str) -> Option<Url> {
    Url::parse(text).ok().filter(|url| matches!(url.scheme(), "http" | "https") && url.has_host())
}

/// An address to which credentials may be sent.
pub fn private_url(text: &str) -> Option<Url> {
    let is_loopback = |host: &str| {
        host == "localhost"
            || host.trim_matches(['[', ']']).parse().is_ok_and(|it: IpAddr| it.is_loopback())
    };
    url(text).filter(|url| url.scheme() == "https" || url.host_str().is_some_and(is_loopback))
}

/// It trusts the machine's authorities, and the public ones even if the machine has none.
#[expect(deprecated, reason = "links use this provider, and a second would need another C library")]
pub fn client(adjust: impl FnOnce(ClientBuilder) -> ClientBuilder) -> Result<Client> {
    let cannot =
        |error: &dyn std::fmt::Display| Error::Io(format!("cannot make an HTTP client: {error}"));
    let mut roots = RootCertStore::empty();
    roots.add_parsable_certificates(rustls_native_certs::load_native_certs().certs);
    roots.add_parsable_certificates(webpki_root_certs::TLS_SERVER_ROOT_CERTS.iter().cloned());
    let tls =
        ClientConfig::builder_with_provider(Arc::new(rustls::crypto::ring::default_provider()));
    let tls = tls.with_safe_default_protocol_versions().map_err(|error| cannot(&error))?;
    let mut tls = tls.with_root_certificates(roots).with_no_client_auth();
    tls.alpn_protocols = vec![b"h2".into(), b"http/1.1".into()];
    let builder = Client::builder()
        .tls_backend_preconfigured(tls)
        .dns_resolver(Resolver)
        .redirect(redirect::Policy::none())
        .no_proxy()
        .user_agent("kinfold")
        .timeout(REQUEST_MAX)
        .connect_timeout(REQUEST_MAX / 2)
        .http2_keep_alive_interval(PING_EVERY)
        .http2_keep_alive_while_idle(true);
    adjust(builder).build().map_err(|error| cannot(&error))
}

pub async fn send(request: RequestBuilder) -> Result<Answer, Silence> {
    let mut response = request.send().await.map_err(|error| {
        let error = error.without_url();
        let causes =
            std::iter::successors(Some(&error as &dyn std::error::Error), |it| it.source());
        let why = causes.format(": ").to_string();
        Silence { may_have_left: !error.is_connect() && !error.is_builder(), why }
    })?;
    let mut body = Vec::new();
    while body.len() < ANSWER_BYTES_MAX
        && let Ok(Some(chunk)) = response.chunk().await
    {
        body.extend(chunk);
    }
    Ok(Answer {
        status: response.status().as_u16(),
        asked: response.headers().get(RETRY_AFTER).and_then(|it| asked_wait(it, SystemTime::now())),
        json: serde_json::from_slice(&body).unwrap_or_default(),
    })
}

/// How long a `Retry-After` asks to wait. It gives seconds or a date.
fn asked_wait(value: &HeaderValue, now: SystemTime) -> Option<Duration> {
    let text = value.to_str().ok()?.trim();
    let until_date = || httpdate::parse_http_date(text).ok()?.duration_since(now).ok();
    text.parse().ok().map(Duration::from_secs).or_else(until_date).map(|it| it.min(RETRY_AFTER_MAX))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_retry_after_gives_seconds_or_a_date_and_is_bounded() {
        let now = httpdate::parse_http_date("Fri, 08 Jan 2027 12:00:00 GMT").unwrap();
        let wait_s = |text| asked_wait(&HeaderValue::from_static(text), now).map(|it| it.as_secs());
        assert_eq!(wait_s("20"), Some(20));
        assert_eq!(wait_s("Fri, 08 Jan 2027 12:00:30 GMT"), Some(30));
        assert_eq!(wait_s("18446744073709551615"), Some(3600));
        assert_eq!([wait_s("Fri, 08 Jan 2027 11:00:00 GMT"), wait_s("soon")], [None; 2]);
    }
}
