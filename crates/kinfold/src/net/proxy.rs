//! Dialling through an HTTP proxy, by `CONNECT`.

use std::str::FromStr;
use std::{fmt, io};

use http::Uri;
use http::uri::Authority;
use httparse::Status::Complete;
use percent_encoding::percent_decode_str;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use super::bounds::PROXY_ANSWER_BYTES_MAX;
use crate::Error;

/// An HTTP proxy that carries all of a phone's dials: `http://[user:password@]host:port`.
///
/// It sees whom the phone dials and how much they say. Links are encrypted from end to end.
#[derive(Clone, PartialEq, Eq)]
pub struct Proxy {
    address: String,
    /// The user and the password, in Base64.
    credentials: Option<String>,
}

/// The proxy could not be reached, or would not carry a dial.
#[derive(Debug, thiserror::Error)]
#[error("the proxy {0}")]
pub(super) struct ProxyFault(String);

impl Proxy {
    pub(super) fn address(&self) -> &str {
        &self.address
    }

    /// Has the proxy at the other end of `stream` connect it to `target`.
    pub(super) async fn tunnel(&self, stream: &mut TcpStream, target: &str) -> io::Result<()> {
        // An address may come from a stranger's token, and must add nothing to the request.
        let target = Authority::from_str(target).map_err(io::Error::other)?;
        let login =
            self.credentials.as_ref().map(|it| format!("Proxy-Authorization: Basic {it}\r\n"));
        let login = login.unwrap_or_default();
        let request = format!("CONNECT {target} HTTP/1.1\r\nHost: {target}\r\n{login}\r\n");
        let ask = async {
            stream.write_all(request.as_bytes()).await?;
            read_status(stream).await
        };
        match ask.await.map_err(|error| fault(format!("gave no answer in HTTP: {error}")))? {
            200..300 => Ok(()),
            // The proxy was willing, and could not reach the peer.
            500.. => Err(io::ErrorKind::HostUnreachable.into()),
            status => Err(fault(format!("answered {status}"))),
        }
    }

    pub(super) fn unreachable(error: &io::Error) -> io::Error {
        fault(format!("cannot be reached: {error}"))
    }
}

fn fault(why: String) -> io::Error {
    io::Error::other(ProxyFault(why))
}

/// In TLS the dialler speaks first, so this reads nothing of the peer's.
async fn read_status(stream: impl AsyncRead + Unpin) -> io::Result<u16> {
    let (mut answer, mut input) = (Vec::new(), stream.take(PROXY_ANSWER_BYTES_MAX));
    loop {
        let lines = answer.iter().filter(|byte| **byte == b'\n').count();
        let mut headers = vec![httparse::EMPTY_HEADER; lines];
        let mut response = httparse::Response::new(&mut headers);
        match (response.parse(&answer).map_err(io::Error::other)?, response.code) {
            // Any number of interim answers may come first (RFC 9110, 15.2).
            (Complete(bytes), Some(100..200)) => drop(answer.drain(..bytes)),
            (Complete(_), Some(status)) => return Ok(status),
            _ if input.read_buf(&mut answer).await? == 0 => {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
            _ => {}
        }
    }
}

impl FromStr for Proxy {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        let parse = || {
            let uri = Uri::from_str(text.trim()).ok()?;
            let (login, address) = match uri.authority()?.as_str().rsplit_once('@') {
                Some((login, address)) => (Some(login), address),
                None => (None, uri.authority()?.as_str()),
            };
            let credentials = login.map(|login| {
                let colon = if login.contains(':') { "" } else { ":" };
                data_encoding::BASE64
                    .encode(&Vec::from_iter(percent_decode_str(login).chain(colon.bytes())))
            });
            let is_whole = uri.port_u16()? != 0 && !uri.host()?.is_empty() && uri.path() == "/";
            (uri.scheme_str()? == "http" && is_whole)
                .then(|| Self { address: address.into(), credentials })
        };
        // The text may hold a password, so it is not quoted.
        parse().ok_or_else(|| {
            Error::Invalid("a proxy is written http://[user:password@]host:port".into())
        })
    }
}

impl fmt::Debug for Proxy {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Proxy({})", self.address)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_proxy_needs_http_a_host_and_a_port_and_never_shows_its_password() {
        let proxy: Proxy = "http://ann:p%40ss@[::1]:3128/".parse().unwrap();
        assert_eq!(proxy.credentials.as_deref(), Some("YW5uOnBAc3M="));
        assert_eq!(format!("{proxy:?}"), "Proxy([::1]:3128)");
        for text in
            ["", "host:1", "http://host", "http://:1", "https://host:1", "http://host:1/pac"]
        {
            assert!(text.parse::<Proxy>().is_err(), "{text}");
        }
    }

    #[tokio::test]
    async fn a_proxy_may_send_interim_answers_and_many_headers() {
        let interim = "HTTP/1.1 100 Continue\r\n\r\nHTTP/1.1 102 Processing\r\n\r\n";
        let answer = format!("{interim}HTTP/1.1 200 OK\r\n{}\r\n", "Via: a\r\n".repeat(100));
        for (first, rest) in (0..answer.len()).map(|at| answer.as_bytes().split_at(at)) {
            assert_eq!(read_status(first.chain(rest)).await.unwrap(), 200);
        }
        assert!(read_status(interim.as_bytes()).await.is_err());
    }
}
