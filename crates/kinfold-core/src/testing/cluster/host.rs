//! One phone or relay of a cluster: its disk, its clocks, and its node while that is open.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use super::{Arrival, Excess, MILLISECOND_US, SECOND_US, Tie};
use crate::layout::{Kept, Layout, Post};
use crate::limits::Limits;
use crate::memory::MemoryDisk;
use crate::{
    Boot, Config, Contact, Counters, DiskError, Endpoint, Event, LinkId, Membership, Node, PeerKey,
    PushBudget, RelayNode, Result, StoreDepot, Time, Turns,
};

/// A host's place in its cluster.
pub type HostId = usize;

/// A phone or a relay.
#[derive(Default)]
pub struct Host {
    /// What its node is opened with. A relay uses the limits, and the relays for its turns to push.
    pub config: Config,
    /// A relay's key outlives its disk. A phone's is the one that its vault last had.
    pub key: PeerKey,
    /// Its store and vault.
    pub disk: MemoryDisk,
    /// Whether the disk of a relay of a cell has no more room than it takes to free some.
    pub is_nearly_full: Arc<AtomicBool>,
    /// What a relay still holds past its reserve, of all that its twins' frames have brought.
    pub twins_excess: Excess,
    /// A phone's node, while it is open.
    pub node: Option<Box<Node>>,
    /// The same for a relay.
    pub relay: Option<Box<RelayNode>>,
    /// The site of a relay.
    pub site: Option<usize>,
    /// A relay's place in a cell.
    pub membership: Option<Membership>,
    /// Its place in its service's layout. With one, it forwards.
    pub post: Option<(Arc<Layout>, Post)>,
    /// The relay of a service that a phone tries first. Without one it picks at random.
    pub prefers: Option<HostId>,
    /// With one, a relay asks for pushes.
    pub push_budget: Option<PushBudget>,
    /// Where a relay moves bodies.
    pub bucket: Option<super::MemoryBucket>,
    /// A phone is in a wake, or a relay is up.
    pub online: bool,
    /// It is gone for good.
    pub lost: bool,
    /// The store said that it is damaged, so the next opening repairs it.
    pub repair: bool,
    /// It stays closed after a disk error, until it is restarted.
    pub backs_off: bool,
    /// A phone is opened on a metered link.
    pub metered: bool,
    /// A phone is opened in a hurry, as for a `sync` that goes on.
    pub hurries: bool,
    /// How far its wall clock has been set ahead.
    pub clock_s: i64,
    /// How long it has slept, on top of the cluster's own time.
    pub slept_s: u64,
    /// The sum of those two times when it was last switched on.
    pub booted_us: u64,
    /// The events that its app has not taken.
    pub events: Vec<Event>,
    /// The disk errors for which its node was dropped.
    pub failures: Vec<DiskError>,
    pub(super) is_relay: bool,
    pub(super) twin_links: BTreeMap<Tie, LinkId>,
    openings: u32,
    pub(super) has_been_in_cell: bool,
    /// What a relay of a service has synced of its layout.
    pub(super) kept: Option<Kept>,
    /// Until when a phone tries each of these relays last.
    pub(super) shuns_us: BTreeMap<HostId, u64>,
    /// When it next flushes.
    pub(super) turn_us: Option<u64>,
    /// While it is frozen, what it has still to learn.
    pub(super) paused: Option<Vec<Arrival>>,
}

impl Host {
    /// A new phone, which is offline.
    pub fn phone(config: Config) -> Self {
        Self { config, ..Self::default() }
    }

    /// An empty relay, which is up.
    pub fn relay(key: PeerKey, limits: Limits, relays: Vec<Contact>) -> Self {
        let config = Config { limits, relays, ..Config::default() };
        Self { config, key, is_relay: true, online: true, ..Self::default() }
    }

    /// Its phone or its relay, while that is open.
    pub fn end(&mut self) -> Option<&mut dyn Endpoint> {
        match &mut self.relay {
            Some(relay) => Some(&mut **relay),
            None => Some(&mut **self.node.as_mut()?),
        }
    }

    /// The counts of its node, while that is open.
    pub fn counters(&self) -> Option<Counters> {
        self.open_end().map(Endpoint::counters)
    }

    pub(super) fn bytes_past_reserve(&self) -> u64 {
        let held_bytes = self.counters().map_or(0, |it| it.held_bytes);
        held_bytes.saturating_sub(self.config.limits.reserved_bytes_max())
    }

    pub(super) fn timer_ms(&self) -> Option<u64> {
        self.open_end()?.next_timer()
    }

    pub(super) fn answers_for(&self, key: PeerKey) -> bool {
        self.key == key && self.online && self.open_end().is_some()
    }

    pub(super) fn open(
        &mut self,
        id: HostId,
        now: Time,
        seed: impl FnOnce() -> [u8; 32],
    ) -> Result<()> {
        let (store, config) = (self.disk.store(), self.config.clone());
        if self.is_relay {
            self.load_layout()?;
            let mut relay = match self.membership.clone() {
                Some(membership) => {
                    let depot = StoreDepot::new(store)?.full_while(self.is_nearly_full.clone());
                    let relay = RelayNode::in_cell_on(depot, config.limits, membership, now);
                    // As `service init` does for a new cell.
                    if !std::mem::replace(&mut self.has_been_in_cell, true) {
                        relay.mailboxes().exempt_disk()?;
                    }
                    relay
                }
                None => RelayNode::open(store, config.limits, now)?,
            };
            if let Some(budget) = self.push_budget {
                self.openings += 1;
                let seed = (id as u32) << 16 | self.openings;
                relay.wake_phones(budget, Turns::of(self.key, &config.relays), seed);
            }
            self.post.clone().into_iter().for_each(|(layout, own)| relay.forward(layout, own));
            let holds_mailboxes = self.post.as_ref().is_none_or(|(_, own)| own.cell.is_some());
            if let Some(bucket) = self.bucket.as_ref().filter(|_| holds_mailboxes) {
                relay.mailboxes().use_bucket(Arc::new(bucket.clone()), bucket.state().keep);
            }
            self.relay = Some(Box::new(relay));
            self.twins_excess.restart(self.bytes_past_reserve());
        } else {
            self.disk.lose_unsynced();
            let vault = self.disk.vault();
            let mut node = Node::open_phone(store, vault, config, seed(), now, self.repair)?;
            node.set_metered(self.metered);
            node.set_hurry(self.hurries);
            node.set_online(self.online);
            // A phone that has moved out has no keys.
            self.key = node.card().map_or(self.key, |card| card.contact.key);
            self.node = Some(Box::new(node));
        }
        self.repair = false;
        Ok(())
    }

    pub(super) fn passed_us(&self, now_us: u64) -> u64 {
        now_us + self.slept_s * SECOND_US
    }

    pub(super) fn time(&self, start: Time, now_us: u64) -> Time {
        let passed_us = self.passed_us(now_us);
        Time {
            monotonic_ms: start.monotonic_ms + now_us / MILLISECOND_US,
            wall_s: (start.wall_s + passed_us / SECOND_US).saturating_add_signed(self.clock_s),
            boot: Boot {
                id: start.boot.id + self.booted_us,
                up_ms: start.boot.up_ms + (passed_us - self.booted_us) / MILLISECOND_US,
            },
        }
    }

    fn open_end(&self) -> Option<&dyn Endpoint> {
        match &self.relay {
            Some(relay) => Some(&**relay),
            None => Some(&**self.node.as_ref()?),
        }
    }
}
