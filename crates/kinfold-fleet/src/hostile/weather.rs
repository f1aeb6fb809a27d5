//! Partitions, stalls, and relays that tamper with their streams.

use std::collections::{BTreeMap, BTreeSet};

use kinfold_core::memory::{MemoryDisk, Snapshot};
use kinfold_core::{Completeness, JournalId, Node};

use super::dice::Dice;
use crate::sim::{HostId, MILLISECOND_US, Weather};

/// How many old frames the relays keep to replay.
const RECORDED_FRAMES_MAX: usize = 256;

/// The network of a trial.
pub(super) struct Foul {
    dice: Dice,
    first_relay: HostId,
    /// One side of the partition. It is empty when there is none.
    pub(super) island: BTreeSet<HostId>,
    /// The chance that a dial is lost, and that a stream stalls.
    pub(super) loss_percent: u64,
    /// The chance that a relay tampers with a frame to or from it.
    pub(super) tamper_percent: u64,
    /// The longest that a host gathers frames before it flushes.
    pub(super) batch_ms_max: u64,
    /// Frames that relays hold back, by sender and receiver.
    withheld: BTreeMap<(HostId, HostId), Vec<Vec<u8>>>,
    recorded: Vec<Vec<u8>>,
    /// The version of each phone's disk that was seen last.
    versions: BTreeMap<HostId, u64>,
    /// Whether a relay has tampered with any frame yet.
    pub(super) has_tampered: bool,
    /// The phones that are in a `sync`.
    pub(super) syncing: BTreeSet<HostId>,
    /// What hosts did since the checkers last looked, in order.
    pub(super) deeds: Vec<(HostId, Deed)>,
    /// What each phone last said about when it is complete, but for the age.
    claims: BTreeMap<HostId, Option<Completeness>>,
}

/// What a host did.
pub(super) enum Deed {
    /// It is a phone, and this became durable.
    Synced(Snapshot),
    /// A fault is about to strike its disk.
    Harmed,
    /// It sent a frame to that host.
    Sent(HostId, Vec<u8>),
    /// It is in a `sync`, and took a frame from that host.
    Took(HostId, Vec<u8>),
    /// A relay's frame has reached it, as the relay may have changed it on the way.
    Heard(Vec<u8>),
    /// Its `sync` is over, and says whether it has caught up.
    Woke { is_caught_up: bool },
    /// It says something new about when it is complete.
    Claimed(JournalId, Completeness),
}

impl Foul {
    pub(super) fn new(seed: u64, first_relay: HostId) -> Self {
        Self {
            dice: Dice::new("weather", seed),
            first_relay,
            island: BTreeSet::new(),
            loss_percent: 0,
            tamper_percent: 0,
            batch_ms_max: 1,
            withheld: BTreeMap::new(),
            recorded: Vec::new(),
            versions: BTreeMap::new(),
            has_tampered: false,
            syncing: BTreeSet::new(),
            deeds: Vec::new(),
            claims: BTreeMap::new(),
        }
    }

    pub(super) fn clear_up(&mut self) {
        self.island.clear();
        (self.loss_percent, self.tamper_percent) = (0, 0);
    }
}

impl Weather for Foul {
    fn connects(&mut self, from: HostId, to: HostId) -> bool {
        self.island.contains(&from) == self.island.contains(&to)
            && !self.dice.percent(self.loss_percent)
    }

    fn carry(&mut self, from: HostId, to: HostId, frame: Vec<u8>) -> Vec<Vec<u8>> {
        self.deeds.push((from, Deed::Sent(to, frame.clone())));
        // A phone's stream is authenticated and ordered, so only a relay can tamper with one.
        if from.max(to) < self.first_relay {
            return vec![frame];
        }
        if self.recorded.len() < RECORDED_FRAMES_MAX && self.dice.percent(25) {
            self.recorded.push(frame.clone());
        }
        if !self.dice.percent(self.tamper_percent) {
            return vec![frame];
        }
        self.has_tampered = true;
        let withheld = self.withheld.entry((from, to)).or_default();
        match self.dice.within(0..=6) {
            0 => Vec::new(),
            1 => vec![frame.clone(), frame],
            2 => {
                withheld.push(frame);
                Vec::new()
            }
            3 => [frame].into_iter().chain(withheld.drain(..).rev()).collect(),
            4 if !frame.is_empty() => {
                let mut frame = frame;
                let bit = self.dice.within(0..=8 * frame.len() as u64 - 1) as usize;
                frame[bit / 8] ^= 1 << (bit % 8);
                vec![frame]
            }
            _ => self.dice.sample(&self.recorded, 1).into_iter().chain([frame]).collect(),
        }
    }

    fn watch(&mut self, host: HostId, disk: &MemoryDisk) {
        let version = disk.version();
        if host < self.first_relay && self.versions.insert(host, version) != Some(version) {
            self.deeds.push((host, Deed::Synced(disk.snapshot())));
        }
    }

    fn deliver(&mut self, from: HostId, to: HostId, frame: &[u8]) {
        if to < self.first_relay && from >= self.first_relay {
            self.deeds.push((to, Deed::Heard(frame.to_vec())));
        }
        if self.syncing.contains(&to) {
            self.deeds.push((to, Deed::Took(from, frame.to_vec())));
        }
    }

    fn flushed(&mut self, host: HostId, node: &Node) {
        let claim = node.complete_as_of();
        let ageless = claim.map(|claim| Completeness { age_s: 0, ..claim });
        if self.claims.insert(host, ageless) != Some(ageless) {
            let claim = node.own_journal().zip(claim);
            self.deeds.extend(claim.map(|(journal, claim)| (host, Deed::Claimed(journal, claim))));
        }
        if self.syncing.contains(&host) && node.outcome().is_over {
            self.syncing.remove(&host);
            self.deeds.push((host, Deed::Woke { is_caught_up: node.is_caught_up() }));
        }
    }

    fn stall_us(&mut self) -> u64 {
        let stalls = self.dice.percent(self.loss_percent);
        if stalls { self.dice.within(1..=3000) * MILLISECOND_US } else { 0 }
    }

    fn batch_us(&mut self) -> u64 {
        self.dice.within(0..=self.batch_ms_max * MILLISECOND_US)
    }
}
