//! One simulated phone or relay: its disk, and its node while it is awake.

use kinfold_core::memory::{MemoryDisk, Snapshot};
use kinfold_core::{Boot, Endpoint, Node, PeerKey, RelayNode, Time};

use super::agenda::{MILLISECOND_US, SECOND_US};
use super::network::Arrival;
use crate::actor::Actor;

/// The wall time at which every simulation starts.
const START_WALL_S: i64 = 1_800_000_000;

/// A host's place in its world: the phones in the order declared, then the relays.
pub(crate) type HostId = usize;

/// A phone or a relay.
#[derive(Default)]
pub(super) struct Host {
    pub(super) name: String,
    /// A relay's key, which outlives its disk. A phone's is in its vault.
    pub(super) relay_key: Option<PeerKey>,
    pub(super) disk: MemoryDisk,
    pub(super) backup: Option<Snapshot>,
    pub(super) node: Option<Box<Node>>,
    pub(super) relay: Option<Box<RelayNode>>,
    pub(super) actor: Actor,
    /// A phone is in a window, or a relay is up.
    pub(super) online: bool,
    pub(super) lost: bool,
    /// The store said that it is damaged.
    pub(super) repair: bool,
    pub(super) clock_s: i64,
    /// When it was last switched on.
    pub(super) booted_us: u64,
    pub(super) metered: bool,
    /// It is in a `sync`, which goes on if its node is opened again.
    pub(super) syncing: bool,
    /// When it next flushes.
    pub(super) turn_us: Option<u64>,
    /// While it is frozen, what it has still to learn.
    pub(super) paused: Option<Vec<Arrival>>,
}

impl Host {
    /// Its phone or its relay, while that is open.
    pub(super) fn end(&mut self) -> Option<&mut dyn Endpoint> {
        match &mut self.relay {
            Some(relay) => Some(&mut **relay),
            None => Some(&mut **self.node.as_mut()?),
        }
    }

    pub(super) fn time(&self, now_us: u64) -> Time {
        let wall_s = (START_WALL_S + (now_us / SECOND_US) as i64).saturating_add(self.clock_s);
        let monotonic_ms = now_us / MILLISECOND_US;
        Time {
            monotonic_ms,
            wall_s: wall_s.max(0) as u64,
            boot: Boot {
                id: self.booted_us + 1,
                up_ms: (now_us - self.booted_us) / MILLISECOND_US,
            },
        }
    }
}
