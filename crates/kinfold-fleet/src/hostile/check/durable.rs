//! Promise 1: a fact is acknowledged only once it is durable on its origin and on a quorum.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, ensure};
use kinfold_core::memory::MemoryDisk;
use kinfold_core::{FactId, JournalId, Role, Status};

use crate::hostile::trial::Stage;
use crate::hostile::truth;
use crate::sim::HostId;

/// Knows what has ever been durable on each phone, and who has ever been seated.
#[derive(Default)]
pub(in crate::hostile) struct Durable {
    phones: BTreeMap<HostId, Held>,
    rosters: BTreeMap<u64, Roster>,
}

/// What has been durable on one phone, as of the deed that is being checked.
#[derive(Default)]
pub(in crate::hostile) struct Held {
    /// The facts of every sync, since a statement may leave after its facts have been dropped.
    pub(in crate::hostile) facts: BTreeSet<FactId>,
    /// Those of the last sync, unless a fault has struck since.
    pub(in crate::hostile) now: BTreeSet<FactId>,
    /// A copy of its disk after the last sync.
    pub(in crate::hostile) disk: MemoryDisk,
}

/// One epoch's seats, by name.
pub(in crate::hostile) struct Roster {
    pub(in crate::hostile) devices: Vec<String>,
    pub(in crate::hostile) guardians: Vec<String>,
    pub(in crate::hostile) threshold: usize,
    /// When any phone first showed it.
    pub(in crate::hostile) since_us: u64,
}

impl Durable {
    /// Returns the facts that this sync took away.
    pub(in crate::hostile) fn synced(
        &mut self,
        phone: HostId,
        disk: MemoryDisk,
        id: JournalId,
    ) -> Vec<FactId> {
        let (held, facts) = (self.phones.entry(phone).or_default(), truth::facts(&disk, id));
        let gone = held.now.difference(&facts).copied().collect();
        held.facts.extend(&facts);
        (held.now, held.disk) = (facts, disk);
        gone
    }

    /// A fault may take facts whose receipts are out already, and nobody who counts those can know.
    pub(in crate::hostile) fn harmed(&mut self, phone: HostId) {
        self.phones.entry(phone).or_default().now.clear();
    }

    pub(in crate::hostile) fn holds(&self, phone: HostId, fact: FactId) -> bool {
        self.phones.get(&phone).is_some_and(|held| held.now.contains(&fact))
    }

    pub(in crate::hostile) fn has_held(&self, phone: HostId, fact: FactId) -> bool {
        self.phones.get(&phone).is_some_and(|held| held.facts.contains(&fact))
    }

    /// Whether any phone has held `fact`.
    pub(in crate::hostile) fn was_held(&self, fact: FactId) -> bool {
        self.phones.values().any(|held| held.facts.contains(&fact))
    }

    pub(in crate::hostile) fn held(&mut self, host: HostId) -> &Held {
        self.phones.entry(host).or_default()
    }

    pub(in crate::hostile) fn note_roster(&mut self, status: &Status, since_us: u64) {
        let named = |role| {
            let members = status.members.iter().filter(|member| member.role == role);
            members.map(|member| member.name.clone()).collect()
        };
        let (devices, guardians) = (named(Role::Device), named(Role::Guardian));
        if let Some(epoch) = status.epoch.filter(|_| !status.members.is_empty()) {
            let roster = Roster { devices, guardians, threshold: status.threshold, since_us };
            self.rosters.entry(epoch).or_insert(roster);
        }
    }

    /// The rosters so far, oldest first.
    pub(in crate::hostile) fn rosters(&self) -> impl DoubleEndedIterator<Item = &Roster> {
        self.rosters.values()
    }

    pub(in crate::hostile) fn rosters_until(&self, epoch: u64) -> impl Iterator<Item = &Roster> {
        self.rosters.range(..=epoch).map(|(_, roster)| roster)
    }

    /// Requires that a quorum of some roster has held a fact that is shown as acknowledged.
    pub(in crate::hostile) fn shown(&self, world: &Stage, fact: FactId) -> Result<()> {
        let holders = self.phones.iter().filter(|(_, held)| held.facts.contains(&fact));
        let holders: Vec<_> = holders.map(|(phone, _)| world.name(*phone)).collect();
        let is_safe = self.rosters().any(|roster| roster.has_quorum_in(&holders));
        ensure!(is_safe, "promise 1: {fact:?} is shown as acknowledged, but only on {holders:?}");
        Ok(())
    }

    pub(in crate::hostile) fn acknowledged(
        &self,
        world: &Stage,
        origin: HostId,
        fact: FactId,
        holders: &[HostId],
    ) -> Result<()> {
        let has = |phone| self.has_held(phone, fact);
        ensure!(has(origin), "promise 1: acknowledged, but never durable on its origin");
        let holders: Vec<_> = holders.iter().filter(|p| has(**p)).map(|p| world.name(*p)).collect();
        let is_quorum = |roster: &Roster| {
            roster.devices.iter().any(|name| name == world.name(origin))
                && roster.has_quorum_in(&holders)
        };
        ensure!(self.rosters().any(is_quorum), "promise 1: acknowledged, but only on {holders:?}");
        Ok(())
    }
}

impl Roster {
    fn has_quorum_in(&self, phones: &[&str]) -> bool {
        self.guardians.iter().filter(|name| phones.contains(&name.as_str())).count()
            >= self.threshold
    }
}
