//! Which of a peer's addresses a phone tries first.
//!
//! Any will do, so phones pick at random and spread over a service's relays. One that has lately let
//! a phone down comes last, and is still tried if all others fail.

use std::collections::VecDeque;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

use super::bounds::{DIAL, SHUN, SHUNNED_MAX, SILENCE, WARY};

/// With its headers, such a segment has the 1,280 bytes that every IPv6 path must carry.
const SEGMENT_BYTES_SAFE: u32 = 1220;

/// One way to a peer.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Way {
    pub address: SocketAddr,
    /// If that is a proxy: the `host:port` that it is asked for.
    pub target: Option<Arc<str>>,
}

/// The ways on which a phone's dials have failed or its links have ended, the latest last.
#[derive(Default)]
pub struct Shunned(Mutex<VecDeque<Failure>>);

struct Failure {
    way: Way,
    at: Instant,
    was_slow: bool,
}

impl Shunned {
    pub fn add(&self, way: Way) {
        self.add_failure(way, false);
    }

    /// `was_slow` says whether the dial ran out of time.
    pub fn add_failure(&self, way: Way, was_slow: bool) {
        let mut all = self.0.lock();
        all.retain(|it| it.way != way);
        if all.len() >= SHUNNED_MAX {
            all.pop_front();
        }
        all.push_back(Failure { way, at: Instant::now(), was_slow });
    }

    /// Sorts a way behind those that are not shunned, or have been for longer.
    pub fn rank(&self, way: &Way) -> Option<usize> {
        self.0.lock().iter().position(|it| it.is_within(SHUN, way))
    }

    /// A path may lose larger packets without a word, long after a handshake has worked. A short wake would end before
    /// it noticed. So only the local network gets them, and only on a way that has not let the phone down.
    pub fn segment_bytes_max(&self, way: &Way) -> Option<u32> {
        let is_trusted = match way.address.ip().to_canonical() {
            address if address.is_loopback() => true,
            IpAddr::V4(address) => address.is_private() && self.was_slow(way).is_none(),
            IpAddr::V6(_) => false,
        };
        (!is_trusted).then_some(SEGMENT_BYTES_SAFE)
    }

    /// How long each step of a dial may take on this way.
    pub fn patience(&self, way: &Way) -> Duration {
        if self.was_slow(way) == Some(true) { SILENCE } else { DIAL }
    }

    /// Unless the way has long let nobody down.
    fn was_slow(&self, way: &Way) -> Option<bool> {
        self.0.lock().iter().find(|it| it.is_within(WARY, way)).map(|it| it.was_slow)
    }
}

impl Failure {
    fn is_within(&self, time: Duration, way: &Way) -> bool {
        self.way == *way && self.at.elapsed() < time
    }
}

pub fn shuffled<T>(items: impl IntoIterator<Item = T>) -> Vec<T> {
    let mut items = Vec::from_iter(items);
    items.sort_by_cached_key(|_| getrandom::u32().unwrap_or_default());
    items
}
