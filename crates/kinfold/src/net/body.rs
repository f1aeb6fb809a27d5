//! The memory that a record is read into.
//!
//! A connection reads only a little ahead of its node, and large frames take turns in the same two
//! buffers. So a phone that fetches gigabytes holds no more than one that fetches two frames.

use std::collections::BTreeMap;
use std::ops::Deref;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use kinfold_core::limits::{FRAME_BYTES_FULL, RUN_BYTES_FULL};
use kinfold_core::{Berth, PeerKey};
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::bounds::{SLOW_PEERS_MAX, SMALL_BYTES};
use super::host::Host;
use super::liveness::Side;

/// Enough for a frame that was nearly full before its last run.
const SPARE_BYTES: usize = 2 * FRAME_BYTES_FULL + RUN_BYTES_FULL;
/// A sender counts as slow for so many large frames. One that has waited in its socket comes at once on any path.
const SLOW_FRAMES: u8 = 16;
/// It is still slow if it dials again within this time. Later it may have another path.
const SLOW_REDIAL: Duration = Duration::from_secs(60);

/// While whole frames that wait for the disk have an eighth of the shared room, a further one counts this many times.
/// Reading it would gain nothing, and the allocator keeps for each thread the most that it has ever held.
const BEHIND_FACTOR: usize = 4;

/// The senders that were slow as their connections ended: for how many more frames, and when that was.
#[derive(Clone, Default)]
pub struct SlowPeers(Arc<Mutex<BTreeMap<PeerKey, (u8, Instant)>>>);

/// A host's buffers, while they are not lent. Frames of many sizes would leave holes in the heap.
#[derive(Clone)]
pub struct Spares(Arc<Mutex<Vec<Vec<u8>>>>);

/// One connection's source of [`Body`]s.
pub struct Bodies {
    spares: Spares,
    /// A permit for each byte that it may read ahead of the node.
    ahead: Arc<Semaphore>,
    ahead_bytes_max: usize,
    /// Only strangers come in numbers, so only accepted connections share a bound as well.
    arriving: Option<Arc<Semaphore>>,
    arriving_slowly: Arc<Semaphore>,
    /// The host's count of whole frames, and the most with which it is not behind.
    arrived_bytes: Arc<AtomicUsize>,
    arrived_bytes_max: usize,
    /// For how many more large frames its peer counts as slow.
    slow_frames: u8,
    peer: PeerKey,
    slow_peers: SlowPeers,
}

/// What follows a record's header. It counts against its connection until it is dropped.
pub struct Body {
    pub bytes: Vec<u8>,
    lender: Option<Spares>,
    shares: [Option<OwnedSemaphorePermit>; 3],
}

/// The room of a whole frame that waits to be handled.
struct Arrived {
    _shares: [Option<OwnedSemaphorePermit>; 3],
    bytes: usize,
    all_bytes: Arc<AtomicUsize>,
}

impl Drop for Arrived {
    fn drop(&mut self) {
        self.all_bytes.fetch_sub(self.bytes, Relaxed);
    }
}

impl Default for Spares {
    /// One is for the frame that the node is working on, and one for the next.
    fn default() -> Self {
        Self(Arc::new(Mutex::new(vec![Vec::new(); 2])))
    }
}

impl SlowPeers {
    fn keep(&self, peer: PeerKey, frames: u8) {
        let mut all = self.0.lock();
        if all.len() >= SLOW_PEERS_MAX {
            // Keys are random, so its neighbour is any other.
            let other = all.range(peer..).chain(all.iter()).next().map(|(key, _)| *key);
            other.map(|key| all.remove(&key));
        }
        all.insert(peer, (frames, Instant::now()));
    }

    fn take(&self, peer: PeerKey) -> u8 {
        let kept = self.0.lock().remove(&peer);
        kept.filter(|(_, when)| when.elapsed() < SLOW_REDIAL).map_or(0, |(frames, _)| frames)
    }
}

impl Bodies {
    pub fn new(host: &Host, side: Side, peer: PeerKey) -> Self {
        let ahead_bytes_max = host.bounds.ahead_bytes_max;
        let ahead = Arc::new(Semaphore::new(ahead_bytes_max));
        let arriving = (side == Side::Accepted).then(|| host.arriving.clone());
        let (spares, arriving_slowly) = (host.spares.clone(), host.arriving_slowly.clone());
        let slow_peers = host.slow_peers.clone();
        let slow_frames = if arriving.is_some() { slow_peers.take(peer) } else { 0 };
        Self {
            spares,
            ahead,
            ahead_bytes_max,
            arriving,
            arriving_slowly,
            arrived_bytes: host.arrived_bytes.clone(),
            arrived_bytes_max: host.bounds.arriving_bytes_max / 8,
            slow_frames,
            peer,
            slow_peers,
        }
    }

    /// Its next frames must leave a part of the shared room to senders who soon give it back.
    pub fn note_slow(&mut self) {
        self.slow_frames = SLOW_FRAMES;
    }

    /// Waits until the connection may read `bytes` more, and returns an empty body with room for them.
    pub async fn next(&mut self, bytes: usize) -> Body {
        let share = bytes.min(self.ahead_bytes_max / 2) as u32;
        let mut shares = [self.ahead.clone().acquire_many_owned(share).await.ok(), None, None];
        if let Some(arriving) = self.arriving.as_ref().filter(|_| bytes > SMALL_BYTES) {
            if let Some(left) = self.slow_frames.checked_sub(1) {
                self.slow_frames = left;
                shares[2] =
                    self.arriving_slowly.clone().acquire_many_owned(bytes as u32).await.ok();
            }
            let is_behind = self.arrived_bytes.load(Relaxed) > self.arrived_bytes_max;
            let count = if is_behind { BEHIND_FACTOR * bytes } else { bytes };
            shares[1] = arriving.clone().acquire_many_owned(count as u32).await.ok();
        }
        let is_large = (SMALL_BYTES + 1..=SPARE_BYTES).contains(&bytes);
        match is_large.then(|| self.spares.0.lock().pop()).flatten() {
            Some(mut spare) => {
                spare.reserve_exact(SPARE_BYTES);
                Body { bytes: spare, lender: Some(self.spares.clone()), shares }
            }
            None => Body { bytes: Vec::with_capacity(bytes), lender: None, shares },
        }
    }
}

impl Drop for Bodies {
    fn drop(&mut self) {
        if self.arriving.is_some() && self.slow_frames > 0 {
            self.slow_peers.keep(self.peer, self.slow_frames);
        }
    }
}

impl Body {
    /// Its part of the room that connections share, if it has one. That can then outlast its bytes.
    pub fn take_berth(&mut self, host: &Host) -> Option<Berth> {
        self.shares[1].as_ref()?;
        let (bytes, all_bytes) = (self.bytes.len(), host.arrived_bytes.clone());
        all_bytes.fetch_add(bytes, Relaxed);
        Some(Arc::new(Arrived { _shares: std::mem::take(&mut self.shares), bytes, all_bytes }))
    }

    /// Whether it holds a part of the room that connections share, and that has run out.
    pub fn keeps_others_waiting(&self) -> bool {
        self.shares[1..].iter().flatten().any(|share| share.semaphore().available_permits() == 0)
    }
}

/// For a frame that no connection of this host has brought.
impl From<Vec<u8>> for Body {
    fn from(bytes: Vec<u8>) -> Self {
        Self { bytes, lender: None, shares: Default::default() }
    }
}

impl Deref for Body {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.bytes
    }
}

impl Drop for Body {
    fn drop(&mut self) {
        if let Some(lender) = &self.lender {
            self.bytes.clear();
            lender.0.lock().push(std::mem::take(&mut self.bytes));
        }
    }
}
