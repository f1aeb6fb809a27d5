//! Connecting to a name that has several addresses, some of which may be broken (RFC 8305).

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use itertools::Itertools;
use tokio::net::{TcpStream, lookup_host};
use tokio::task::JoinSet;
use tokio::time::timeout;

/// How long an address has to itself before the next is tried as well.
const HEAD_START: Duration = Duration::from_millis(250);

/// Connects to whichever address of `host:port` answers first.
pub async fn connect(name: &str) -> io::Result<TcpStream> {
    let addresses = Vec::from_iter(lookup_host(name).await?);
    match addresses[..] {
        [only] => TcpStream::connect(only).await,
        _ => race(addresses, TcpStream::connect).await,
    }
}

/// IPv6 and IPv4 take turns, so that a network on which one is broken costs one head start.
async fn race<T, F>(addresses: Vec<SocketAddr>, attempt: impl Fn(SocketAddr) -> F) -> io::Result<T>
where
    T: Send + 'static,
    F: Future<Output = io::Result<T>> + Send + 'static,
{
    let preferred = addresses.first().map(SocketAddr::is_ipv6);
    let (first, second): (Vec<_>, Vec<_>) =
        addresses.into_iter().partition(|address| Some(address.is_ipv6()) == preferred);
    let mut addresses = first.into_iter().interleave(second);
    let (mut attempts, mut failure) = (JoinSet::new(), io::ErrorKind::AddrNotAvailable.into());
    loop {
        if let Some(address) = addresses.next() {
            attempts.spawn(attempt(address));
        }
        match timeout(HEAD_START, attempts.join_next()).await {
            Ok(Some(ended)) => match ended? {
                Ok(stream) => return Ok(stream),
                Err(error) => failure = error,
            },
            Ok(None) => return Err(failure),
            Err(_slow) => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::Instant;

    use super::*;

    /// IPv6 is silent, and port 1 refuses.
    async fn attempt(address: SocketAddr) -> io::Result<SocketAddr> {
        if address.is_ipv6() {
            std::future::pending::<()>().await;
        }
        if address.port() == 1 { Err(io::ErrorKind::ConnectionRefused.into()) } else { Ok(address) }
    }

    fn parsed(addresses: &[&str]) -> Vec<SocketAddr> {
        addresses.iter().map(|address| address.parse().unwrap()).collect()
    }

    #[tokio::test(start_paused = true)]
    async fn a_silent_family_costs_one_head_start_and_a_refusal_none() {
        let addresses = parsed(&["[::1]:2", "[::1]:3", "[::1]:4", "127.0.0.1:2"]);
        let start = Instant::now();
        assert_eq!(race(addresses.clone(), attempt).await.unwrap(), addresses[3]);
        assert_eq!(start.elapsed(), HEAD_START);

        let addresses = parsed(&["127.0.0.1:1", "127.0.0.1:2"]);
        assert_eq!(race(addresses.clone(), attempt).await.unwrap(), addresses[1]);
        assert_eq!(start.elapsed(), HEAD_START);
    }

    #[tokio::test]
    async fn if_every_address_fails_the_cause_is_kept() {
        let error = race(parsed(&["127.0.0.1:1", "127.0.0.2:1"]), attempt).await.unwrap_err();
        assert_eq!(error.kind(), io::ErrorKind::ConnectionRefused);
    }
}
