//! Dialling a name that has several addresses, some of which may be broken (RFC 8305).
//!
//! Whole handshakes race, so only an address that proves the peer's key wins. The look-up is one of the
//! racers: a name's last answer is tried if it is slow, and an IPv4 address is looked up if it fails.

use std::collections::{HashSet, VecDeque};
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use itertools::Itertools;
use kinfold_core::{Cause, Contact, DialRank};
use tokio::net::TcpStream;
use tokio::task::JoinSet;
use tokio::time::timeout;

use super::bounds::{DIAL, LOOKUP};
use super::names;
use super::proxy::{Proxy, ProxyFault};
use super::tls::{self, Credentials, Socket};

/// How long an address has to itself before the next is tried as well.
const HEAD_START: Duration = Duration::from_millis(250);
/// It has this much longer if it has taken the call, so that a slow path costs a relay no second handshake.
const HANDSHAKE_HEAD_START: Duration = Duration::from_millis(750);

#[derive(Clone, Copy)]
enum Racer {
    LookUp,
    Address(SocketAddr),
}

enum Ended<T> {
    LookUp(io::Result<Vec<SocketAddr>>),
    Attempt(io::Result<T>),
}

/// Says whether an attempt's address has taken the call.
type Answered = Arc<AtomicBool>;

/// Dials `peer`, through `proxy` if there is one.
pub async fn connect(
    own: &Credentials,
    peer: &Contact,
    rank: DialRank,
    proxy: Option<Proxy>,
) -> io::Result<Socket> {
    let target: Arc<str> = peer.address.as_deref().ok_or(io::ErrorKind::AddrNotAvailable)?.into();
    let name = proxy.as_ref().map_or(&*target, Proxy::address);
    let racers = match name.parse() {
        Ok(address) => vec![Racer::Address(address), Racer::LookUp],
        Err(_) => [Racer::LookUp].into_iter().chain(in_turn(names::last_answer(name))).collect(),
    };
    let is_answered = Answered::default();
    let attempt = |address, answered: Answered| {
        let (own, key, proxy, target) = (own.clone(), peer.key, proxy.clone(), target.clone());
        let notes = [answered, is_answered.clone()];
        async move {
            let open = || async {
                let mut stream = TcpStream::connect(address).await?;
                notes.iter().for_each(|note| note.store(true, Relaxed));
                if let Some(proxy) = &proxy {
                    proxy.tunnel(&mut stream, &target).await?;
                }
                Ok(stream)
            };
            tls::connect(&own, key, rank, open).await
        }
    };
    match race(racers.into(), names::look_up(name.into()), attempt).await {
        Err(error) if proxy.is_some() && !is_answered.load(Relaxed) => {
            Err(Proxy::unreachable(&error))
        }
        result => result,
    }
}

/// What a failed [`connect`] says about the peer, or about the way to it.
pub fn fault(error: &io::Error) -> Cause {
    match error.get_ref() {
        Some(inner) if inner.is::<ProxyFault>() => Cause::Proxy,
        _ => tls::fault(error),
    }
}

async fn race<T, F>(
    mut racers: VecDeque<Racer>,
    look_up: impl Future<Output = io::Result<Vec<SocketAddr>>> + Send + 'static,
    attempt: impl Fn(SocketAddr, Answered) -> F,
) -> io::Result<T>
where
    T: Send + 'static,
    F: Future<Output = io::Result<T>> + Send + 'static,
{
    let (mut running, mut tried, mut look_up) = (JoinSet::new(), HashSet::new(), Some(look_up));
    let mut failures = Vec::new();
    loop {
        let answered = Answered::default();
        match racers.pop_front() {
            Some(Racer::Address(address)) if !tried.insert(address) => continue,
            Some(Racer::Address(address)) => {
                let attempt = within(DIAL, Box::pin(attempt(address, answered.clone())));
                running.spawn(async { Ended::Attempt(attempt.await) });
            }
            Some(Racer::LookUp) => look_up.take().into_iter().for_each(|look_up| {
                running.spawn(async { Ended::LookUp(within(LOOKUP, look_up).await) });
            }),
            None => {}
        }
        let mut ended = timeout(HEAD_START, running.join_next()).await;
        if ended.is_err() && answered.load(Relaxed) {
            ended = timeout(HANDSHAKE_HEAD_START, running.join_next()).await;
        }
        match ended.map(Option::transpose) {
            Ok(Ok(Some(Ended::Attempt(Ok(won))))) => return Ok(won),
            Ok(Ok(Some(Ended::LookUp(Ok(found))))) => {
                racers = in_turn(found).chain(racers).collect()
            }
            Ok(Ok(Some(Ended::Attempt(Err(error)) | Ended::LookUp(Err(error))))) => {
                failures.push(error)
            }
            Ok(Ok(None)) => break,
            Ok(Err(panic)) => return Err(panic.into()),
            Err(_slow) => {}
        }
    }
    Err(failures.into_iter().min_by_key(doubt).unwrap_or(io::ErrorKind::AddrNotAvailable.into()))
}

async fn within<T>(limit: Duration, step: impl Future<Output = io::Result<T>>) -> io::Result<T> {
    timeout(limit, step).await.unwrap_or_else(|late| Err(late.into()))
}

/// IPv6 and IPv4 take turns, so that a network on which one is broken costs one head start.
fn in_turn(addresses: Vec<SocketAddr>) -> impl Iterator<Item = Racer> {
    let preferred = addresses.first().map(SocketAddr::is_ipv6);
    let (first, second): (Vec<_>, Vec<_>) =
        addresses.into_iter().partition(|address| Some(address.is_ipv6()) == preferred);
    first.into_iter().interleave(second).map(Racer::Address)
}

/// Of several failures, the one to report is that which most likely came from the peer itself.
fn doubt(error: &io::Error) -> u8 {
    match fault(error) {
        Cause::AnotherVersion | Cause::NeedsUpgrade => 0,
        Cause::Busy => 1,
        Cause::Unreachable if tls::is_hang_up(error) => 2,
        Cause::Unreachable => 4,
        _ => 3,
    }
}

#[cfg(test)]
mod tests {
    use rustls::{AlertDescription, Error};
    use tokio::time::{Instant, sleep};

    use super::*;

    const SILENT: u16 = 1;
    const REFUSES: u16 = 2;
    const WEB_SERVER: u16 = 3;
    const TAKES_THE_CALL: u16 = 4;
    const BUSY: u16 = 5;
    const SOUND: u16 = 6;

    async fn attempt(address: SocketAddr, answered: Answered) -> io::Result<u16> {
        answered.store(address.port() > REFUSES, Relaxed);
        match address.port() {
            SILENT | TAKES_THE_CALL => std::future::pending().await,
            REFUSES => Err(io::ErrorKind::ConnectionRefused.into()),
            WEB_SERVER => Err(io::Error::other(Error::DecryptError)),
            BUSY => Err(io::Error::other(Error::AlertReceived(AlertDescription::AccessDenied))),
            port => Ok(port),
        }
    }

    fn at(port: u16) -> SocketAddr {
        ([127, 0, 0, 1], port).into()
    }

    /// The winner or the cause, and how long it took, where the look-up takes `delay`.
    async fn run(
        racers: &[Racer],
        delay: Duration,
        found: Vec<SocketAddr>,
    ) -> (Result<u16, Cause>, Duration) {
        let look_up = async move {
            sleep(delay).await;
            Ok(found)
        };
        let start = Instant::now();
        let result = race(racers.iter().copied().collect(), look_up, attempt).await;
        (result.map_err(|error| tls::fault(&error)), start.elapsed())
    }

    async fn of_name(ports: &[u16]) -> (Result<u16, Cause>, Duration) {
        run(&[Racer::LookUp], Duration::ZERO, ports.iter().copied().map(at).collect()).await
    }

    #[tokio::test(start_paused = true)]
    async fn a_broken_address_costs_its_head_start_at_most() {
        assert_eq!(of_name(&[REFUSES, WEB_SERVER, BUSY, SOUND]).await, (Ok(SOUND), Duration::ZERO));
        assert_eq!(of_name(&[SILENT, SOUND]).await, (Ok(SOUND), HEAD_START));
        let both = HEAD_START + HANDSHAKE_HEAD_START;
        assert_eq!(of_name(&[TAKES_THE_CALL, SOUND]).await, (Ok(SOUND), both));
    }

    #[tokio::test(start_paused = true)]
    async fn a_silent_family_costs_one_head_start() {
        let silent = (1..4).map(|last| ([0, 0, 0, 0, 0, 0, 0, last], SILENT).into());
        let found = silent.chain([at(SOUND)]).collect();
        assert_eq!(run(&[Racer::LookUp], Duration::ZERO, found).await, (Ok(SOUND), HEAD_START));
    }

    #[tokio::test(start_paused = true)]
    async fn if_every_address_fails_the_peers_own_word_is_the_cause() {
        assert_eq!(of_name(&[REFUSES, SILENT]).await, (Err(Cause::Unreachable), DIAL));
        assert_eq!(of_name(&[REFUSES, WEB_SERVER]).await.0, Err(Cause::NotARelay));
        assert_eq!(of_name(&[WEB_SERVER, BUSY, REFUSES]).await.0, Err(Cause::Busy));
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_look_up_is_waited_for_unless_its_last_answer_works() {
        let late = 2 * DIAL;
        let after = |port| [Racer::LookUp, Racer::Address(at(port))];
        assert_eq!(run(&after(REFUSES), late, vec![at(SOUND)]).await, (Ok(SOUND), late));
        assert_eq!(run(&after(SOUND), late, Vec::new()).await, (Ok(SOUND), HEAD_START));
        let never = run(&after(REFUSES), 2 * LOOKUP, Vec::new()).await;
        assert_eq!(never, (Err(Cause::Unreachable), LOOKUP));
    }
}
