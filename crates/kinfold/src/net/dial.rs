//! Dialling a peer that has several addresses, some of which may be broken (RFC 8305).
//!
//! Whole handshakes race, so only an address that proves the peer's key wins. The look-up is one of the
//! racers: a name's last answer is tried if it is slow, and an IPv4 address is looked up if it fails.

use std::collections::{HashSet, VecDeque};
use std::io;
use std::net::SocketAddr;
use std::pin::pin;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use itertools::Itertools;
use kinfold_core::{Cause, Contact, DialRank};
use parking_lot::Mutex;
use tokio::net::{TcpSocket, TcpStream};
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout, timeout_at};
use tokio_util::sync::CancellationToken;

use super::bounds::LOOKUP;
use super::names;
use super::proxy::{Proxy, ProxyFault};
use super::tls::{self, Credentials, Socket};
use super::ways::{Shunned, Way, shuffled};

/// How long an address has to itself before the next is tried as well.
const HEAD_START: Duration = Duration::from_millis(250);
/// After two calls that are still unanswered that doubles with each, up to this. The path may be jammed.
const HEAD_START_MAX: Duration = Duration::from_secs(1);
/// It has this much longer if it has taken the call, so that a slow path costs a relay no second handshake.
const HANDSHAKE_HEAD_START: Duration = Duration::from_millis(750);
/// The handshakes of one dial at a time. Relays that are slow because all phones have returned must not
/// each get one from every phone.
const HANDSHAKES_MAX: usize = 2;

#[derive(Clone)]
enum Racer {
    LookUp(String),
    Way(Way),
}

enum Ended<T> {
    LookUp(io::Result<Vec<Way>>),
    Attempt(Way, io::Result<T>),
}

/// When an attempt last finished a step. The first is that its address takes the call.
#[derive(Clone, Default)]
struct Answered(Arc<Mutex<Option<Instant>>>);

impl Answered {
    fn note(&self) {
        *self.0.lock() = Some(Instant::now());
    }

    fn last(&self) -> Option<Instant> {
        *self.0.lock()
    }
}

/// Dials `peer`, through `proxy` if there is one.
pub async fn connect(
    own: &Credentials,
    peer: &Contact,
    rank: DialRank,
    (proxy, shunned): (Option<Proxy>, &Shunned),
) -> io::Result<(Socket, Way)> {
    let (names, targets) = match &proxy {
        _ if peer.address.is_none() => return Err(io::ErrorKind::AddrNotAvailable.into()),
        Some(proxy) => {
            (vec![proxy.address()], shuffled(peer.addresses().map(|it| Some(it.into()))))
        }
        None => (shuffled(peer.addresses()), vec![None]),
    };
    let racers = line_up(names, |name| in_turn(known_addresses(name), &targets));
    let look_up = |name| {
        let targets = targets.clone();
        async move { Ok(in_turn(names::look_up(name).await?, &targets)) }
    };
    let (any, turn) = (Answered::default(), Arc::new(OnceLock::new()));
    let attempt = |way: Way, answered: Answered| {
        let (own, key, proxy, turn) = (own.clone(), peer.key, proxy.clone(), turn.clone());
        let (any, segment_bytes) = (any.clone(), shunned.segment_bytes_max(&way));
        async move {
            let end = CancellationToken::new();
            let _ending = end.clone().drop_guard();
            let open = || async {
                let mut stream = call(way.address, segment_bytes).await?;
                any.note();
                answered.note();
                // On a long path several addresses take the call, and one handshake is enough.
                let (first, since, ended) =
                    turn.get_or_init(|| (way.clone(), Instant::now(), end.clone()));
                if *first != way {
                    timeout_at(*since + HEAD_START + HANDSHAKE_HEAD_START, ended.cancelled())
                        .await
                        .ok();
                    answered.note();
                }
                if let Some((proxy, target)) = proxy.as_ref().zip(way.target.as_ref()) {
                    proxy.tunnel(&mut stream, target).await?;
                    answered.note();
                }
                Ok(stream)
            };
            tls::connect(&own, key, rank, open).await
        }
    };
    match race(racers, shunned, look_up, attempt).await {
        Err(error) if proxy.is_some() && any.last().is_none() => Err(Proxy::unreachable(&error)),
        result => result,
    }
}

fn known_addresses(name: &str) -> Vec<SocketAddr> {
    name.parse().map_or_else(|_| names::last_answer(name), |address| vec![address])
}

/// The racers of `names`, for each of which some ways may be `known`.
fn line_up(names: Vec<&str>, known: impl Fn(&str) -> Vec<Way>) -> VecDeque<Racer> {
    let (mut racers, mut last) = (VecDeque::new(), VecDeque::new());
    for name in names.into_iter().rev() {
        racers = take_turns(known(name), racers);
        let is_address = name.parse::<SocketAddr>().is_ok();
        if is_address { &mut last } else { &mut racers }.push_front(Racer::LookUp(name.into()));
    }
    racers.extend(last);
    racers
}

/// Puts one name's `ways` first, in turn with the `others`, since all of them may lead to a site that is lost.
fn take_turns(ways: Vec<Way>, mut others: VecDeque<Racer>) -> VecDeque<Racer> {
    others.retain(|racer| !matches!(racer, Racer::Way(way) if ways.contains(way)));
    ways.into_iter().map(Racer::Way).interleave(others).collect()
}

/// The bound on segments is announced in the call, and so holds in both directions.
async fn call(address: SocketAddr, segment_bytes_max: Option<u32>) -> io::Result<TcpStream> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    // Some systems take no bound before the call.
    segment_bytes_max.inspect(|bytes| _ = socket2::SockRef::from(&socket).set_tcp_mss(*bytes));
    socket.connect(address).await
}

/// Whether `peer` is known to be on more than one machine.
pub fn has_other_ways(peer: &Contact) -> bool {
    let has_several = |name| !names::last_answer(name).iter().map(SocketAddr::is_ipv6).all_unique();
    peer.addresses().count() > 1 || peer.addresses().any(has_several)
}

/// What a failed [`connect`] says about the peer, or about the way to it.
pub fn fault(error: &io::Error) -> Cause {
    match error.get_ref() {
        Some(inner) if inner.is::<ProxyFault>() => Cause::Proxy,
        _ => tls::fault(error),
    }
}

/// Each way that fails, or is overtaken by a later one, is shunned.
async fn race<T, L, F>(
    mut racers: VecDeque<Racer>,
    shunned: &Shunned,
    look_up: impl Fn(String) -> L,
    attempt: impl Fn(Way, Answered) -> F,
) -> io::Result<(T, Way)>
where
    T: Send + 'static,
    L: Future<Output = io::Result<Vec<Way>>> + Send + 'static,
    F: Future<Output = io::Result<T>> + Send + 'static,
{
    let (mut running, mut tried, mut failures) = (JoinSet::new(), HashSet::new(), Vec::new());
    let mut open: Vec<(Way, Answered)> = Vec::new();
    loop {
        racers.make_contiguous().sort_by_cached_key(|racer| match racer {
            Racer::LookUp(_) => None,
            Racer::Way(way) => shunned.rank(way),
        });
        let answered = Answered::default();
        let has_room = open.iter().filter(|(_, it)| it.last().is_some()).count() < HANDSHAKES_MAX;
        match racers.pop_front_if(|_| has_room) {
            Some(Racer::Way(way)) if !tried.insert(way.clone()) => continue,
            Some(Racer::Way(way)) => {
                let attempt = Box::pin(attempt(way.clone(), answered.clone()));
                let attempt = each_step_within(shunned.patience(&way), answered.clone(), attempt);
                open.push((way.clone(), answered.clone()));
                running.spawn(async { Ended::Attempt(way, attempt.await) });
            }
            Some(Racer::LookUp(name)) => {
                let look_up = within(LOOKUP, look_up(name));
                running.spawn(async { Ended::LookUp(look_up.await) });
            }
            None => {}
        }
        let unanswered = open.iter().filter(|(_, it)| it.last().is_none()).count();
        let head_start = HEAD_START * (1 << unanswered.saturating_sub(2).min(8));
        let mut ended = timeout(head_start.min(HEAD_START_MAX), running.join_next()).await;
        if ended.is_err() && answered.last().is_some() {
            ended = timeout(HANDSHAKE_HEAD_START, running.join_next()).await;
        }
        match ended.map(Option::transpose) {
            Ok(Ok(Some(Ended::Attempt(way, Ok(won))))) => {
                let earlier = open.into_iter().map(|(it, _)| it).take_while(|it| *it != way);
                earlier.for_each(|it| shunned.add(it));
                return Ok((won, way));
            }
            Ok(Ok(Some(Ended::Attempt(way, Err(error))))) => {
                open.retain(|(it, _)| *it != way);
                shunned.add_failure(way, error.kind() == io::ErrorKind::TimedOut);
                failures.push(error);
            }
            Ok(Ok(Some(Ended::LookUp(Ok(found))))) => racers = take_turns(found, racers),
            Ok(Ok(Some(Ended::LookUp(Err(error))))) => failures.push(error),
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

/// A long path needs time for every round trip, so the limit starts again with each answer.
async fn each_step_within<T>(
    limit: Duration,
    answered: Answered,
    steps: impl Future<Output = io::Result<T>>,
) -> io::Result<T> {
    let (mut steps, mut since) = (pin!(steps), Instant::now());
    loop {
        match timeout_at(since + limit, &mut steps).await {
            Ok(ended) => return ended,
            Err(late) => since = answered.last().filter(|last| *last > since).ok_or(late)?,
        }
    }
}

/// IPv6 and IPv4 take turns, so that a network on which one is broken costs one head start. So do a
/// proxy's `targets`, since one may be a site that is lost.
fn in_turn(addresses: Vec<SocketAddr>, targets: &[Option<Arc<str>>]) -> Vec<Way> {
    let preferred = addresses.first().map(SocketAddr::is_ipv6);
    let (first, second): (Vec<_>, Vec<_>) =
        shuffled(addresses).into_iter().partition(|address| Some(address.is_ipv6()) == preferred);
    let addresses = Vec::from_iter(first.into_iter().interleave(second));
    let way = |(round, (turn, target)): (usize, (usize, _))| Way {
        address: addresses[(round + turn) % addresses.len()],
        target,
    };
    (0..addresses.len()).cartesian_product(targets.iter().cloned().enumerate()).map(way).collect()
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
    use rustls::Error;
    use tokio::time::sleep;

    use super::super::bounds::{DIAL, SILENCE};
    use super::*;

    const SILENT: u16 = 1;
    const REFUSES: u16 = 2;
    const WEB_SERVER: u16 = 3;
    const TAKES_THE_CALL: u16 = 4;
    const BUSY: u16 = 5;
    const SOUND: u16 = 6;
    /// From here on, a port gives the milliseconds of a round trip.
    const FAR: u16 = 1000;

    async fn attempt(Way { address, .. }: Way, answered: Answered) -> io::Result<u16> {
        if address.port() >= FAR {
            for _call_tunnel_and_handshake in 0..3 {
                sleep(Duration::from_millis(address.port().into())).await;
                answered.note();
            }
        } else if address.port() > REFUSES {
            answered.note();
        }
        match address.port() {
            SILENT | TAKES_THE_CALL => std::future::pending().await,
            REFUSES => Err(io::ErrorKind::ConnectionRefused.into()),
            WEB_SERVER => Err(io::Error::other(Error::DecryptError)),
            BUSY => Err(io::Error::other(Error::AlertReceived(tls::BUSY))),
            port => Ok(port),
        }
    }

    fn at(port: u16) -> Way {
        Way { address: ([127, 0, 0, 1], port).into(), target: None }
    }

    #[test]
    fn behind_a_proxy_both_the_sites_and_its_addresses_take_turns() {
        let targets = ["a:1", "b:1", "c:1"].map(|it| Some(it.into()));
        let ways = in_turn(Vec::from_iter((1..=4).map(|port| at(port).address)), &targets);
        assert!(ways.len() == 12 && ways.iter().all_unique());
        assert!(ways[..3].iter().map(|it| &it.target).all_unique());
        assert!(ways[..3].iter().map(|it| it.address).all_unique());
    }

    const LOOK_UP: Racer = Racer::LookUp(String::new());

    /// The winner or the cause, and how long it took, where the look-up takes `delay`.
    async fn run(
        racers: &[Racer],
        delay: Duration,
        found: Vec<Way>,
    ) -> (Result<u16, Cause>, Duration) {
        run_shunning(&Shunned::default(), racers, delay, found).await
    }

    async fn run_shunning(
        shunned: &Shunned,
        racers: &[Racer],
        delay: Duration,
        found: Vec<Way>,
    ) -> (Result<u16, Cause>, Duration) {
        let look_up = |_| {
            let found = found.clone();
            async move {
                sleep(delay).await;
                Ok(found)
            }
        };
        let start = Instant::now();
        let result = race(racers.iter().cloned().collect(), shunned, look_up, attempt).await;
        (result.map(|(port, _)| port).map_err(|error| tls::fault(&error)), start.elapsed())
    }

    async fn of_name(ports: &[u16]) -> (Result<u16, Cause>, Duration) {
        run(&[LOOK_UP], Duration::ZERO, ports.iter().copied().map(at).collect()).await
    }

    #[cfg(target_os = "linux")]
    #[tokio::test]
    async fn only_a_sound_way_in_the_local_network_gets_packets_that_a_path_may_lose() {
        let shunned = Shunned::default();
        let bound = |address: &str| {
            shunned.segment_bytes_max(&Way { address: address.parse().unwrap(), target: None })
        };
        let far = ["[2001:db8::2]:1", "192.0.2.2:1", "[fd00::2]:1"].map(bound);
        assert_eq!(["127.0.0.1:1", "[::1]:1", "10.0.0.2:1"].map(bound), [None; 3]);
        shunned.add(Way { address: ([10, 0, 0, 2], 1).into(), target: None });
        assert_eq!(far, [bound("10.0.0.2:1"); 3]);

        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let near = call(listener.local_addr().unwrap(), far[0]).await.unwrap();
        for end in [near, listener.accept().await.unwrap().0] {
            assert!(socket2::SockRef::from(&end).tcp_mss().unwrap() + 60 <= 1280);
        }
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
        let found = in_turn(silent.chain([at(SOUND).address]).collect(), &[None]);
        assert_eq!(run(&[LOOK_UP], Duration::ZERO, found).await, (Ok(SOUND), HEAD_START));
    }

    #[tokio::test(start_paused = true)]
    async fn a_name_whose_addresses_are_all_silent_costs_one_head_start() {
        let silent = |last| Way { address: ([127, 0, 0, last], SILENT).into(), target: None };
        let racers = [LOOK_UP, Racer::Way(at(SOUND))];
        let found = (1..7).map(silent).collect();
        assert_eq!(run(&racers, Duration::ZERO, found).await, (Ok(SOUND), HEAD_START));
    }

    #[tokio::test(start_paused = true)]
    async fn it_costs_no_more_if_they_are_known_from_its_last_answer() {
        let silent = |last| Way { address: ([127, 0, 0, last], SILENT).into(), target: None };
        let ways = |name: &str| match name {
            "lost:1" => (1..7).map(silent).collect(),
            _ => vec![at(SOUND)],
        };
        let racers = Vec::from(line_up(vec!["lost:1", "127.0.0.1:6"], ways));
        for (delay, head_starts) in [(Duration::ZERO, 1), (LOOKUP, 2)] {
            let won = run(&racers, delay, ways("lost:1")).await;
            assert_eq!(won, (Ok(SOUND), HEAD_START * head_starts));
        }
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
        let after = |port| [LOOK_UP, Racer::Way(at(port))];
        assert_eq!(run(&after(REFUSES), late, vec![at(SOUND)]).await, (Ok(SOUND), late));
        assert_eq!(run(&after(SOUND), late, Vec::new()).await, (Ok(SOUND), HEAD_START));
        let never = run(&after(REFUSES), 2 * LOOKUP, Vec::new()).await;
        assert_eq!(never, (Err(Cause::Unreachable), LOOKUP));
    }

    #[tokio::test(start_paused = true)]
    async fn a_silent_address_costs_its_head_start_only_once_while_it_is_shunned() {
        let shunned = Shunned::default();
        for (pause, cost) in [(0, HEAD_START), (29, Duration::ZERO), (2, HEAD_START)] {
            sleep(Duration::from_secs(pause)).await;
            let found = vec![at(SILENT), at(SOUND)];
            let ran = run_shunning(&shunned, &[LOOK_UP], Duration::ZERO, found).await;
            assert_eq!(ran, (Ok(SOUND), cost));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_dial_that_nobody_answers_calls_ever_less_often() {
        let silent = |last| Way { address: ([127, 0, 0, last], SILENT).into(), target: None };
        for (calls, ms) in [(2, 500), (3, 1_000), (4, 2_000), (6, 4_000)] {
            let found = (0..calls).map(silent).chain([at(SOUND)]).collect();
            let ran = run(&[LOOK_UP], Duration::ZERO, found).await;
            assert_eq!(ran, (Ok(SOUND), Duration::from_millis(ms)));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn slow_relays_get_two_handshakes_at_a_time() {
        let slow = |last| Way { address: ([127, 0, 0, last], TAKES_THE_CALL).into(), target: None };
        let found = (1..3).map(slow).chain([at(SOUND)]).collect();
        assert_eq!(run(&[LOOK_UP], Duration::ZERO, found).await, (Ok(SOUND), DIAL));
    }

    #[tokio::test(start_paused = true)]
    async fn any_path_that_keeps_a_link_makes_one_by_the_second_dial() {
        assert_eq!(of_name(&[2_600]).await.0, Ok(2_600));
        let (shunned, port) = (Shunned::default(), SILENCE.as_millis() as u16 - 1);
        for expected in [Err(Cause::Unreachable), Ok(port)] {
            let ran = run_shunning(&shunned, &[LOOK_UP], Duration::ZERO, vec![at(port)]).await;
            assert_eq!(ran.0, expected);
        }
    }
}
