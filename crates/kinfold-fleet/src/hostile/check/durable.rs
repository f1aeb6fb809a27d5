//! Promise 1: a fact is acknowledged only once it is durable on its origin and on a quorum.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, ensure};
use kinfold_core::{FactId, JournalId, Role, Status};

use crate::hostile::trial::Stage;
use crate::hostile::truth;
use crate::sim::HostId;

/// Knows what has ever been durable on each phone, and who has ever been seated.
#[derive(Default)]
pub(in crate::hostile) struct Durable {
    /// Each phone's facts, and the version of its disk that was read last.
    held: BTreeMap<HostId, (u64, BTreeSet<FactId>)>,
    rosters: BTreeMap<u64, Roster>,
}

/// One epoch's seats, by name.
pub(in crate::hostile) struct Roster {
    pub(in crate::hostile) devices: Vec<String>,
    pub(in crate::hostile) guardians: Vec<String>,
    pub(in crate::hostile) threshold: usize,
}

impl Durable {
    /// Reads a phone's disk. This has to come before any fault that takes facts from it.
    pub(in crate::hostile) fn survey(
        &mut self,
        world: &Stage,
        phone: HostId,
        journal: JournalId,
    ) -> &BTreeSet<FactId> {
        let (disk, (version, facts)) = (world.disk(phone), self.held.entry(phone).or_default());
        if std::mem::replace(version, disk.version()) != disk.version() {
            facts.extend(truth::facts(disk, journal));
        }
        facts
    }

    pub(in crate::hostile) fn note_roster(&mut self, status: &Status) {
        let named = |role| {
            let members = status.members.iter().filter(|member| member.role == role);
            members.map(|member| member.name.clone()).collect()
        };
        let (devices, guardians) = (named(Role::Device), named(Role::Guardian));
        if !status.members.is_empty() {
            let roster = Roster { devices, guardians, threshold: status.threshold };
            self.rosters.entry(status.epoch).or_insert(roster);
        }
    }

    /// The rosters so far, oldest first.
    pub(in crate::hostile) fn rosters(&self) -> impl DoubleEndedIterator<Item = &Roster> {
        self.rosters.values()
    }

    pub(in crate::hostile) fn acknowledged(
        &mut self,
        world: &Stage,
        journal: JournalId,
        origin: HostId,
        fact: FactId,
        holders: &[HostId],
    ) -> Result<()> {
        let mut has = |phone| {
            self.held.get(&phone).is_some_and(|(_, facts)| facts.contains(&fact))
                || self.survey(world, phone, journal).contains(&fact)
        };
        ensure!(has(origin), "promise 1: acknowledged, but never durable on its origin");
        let holders: Vec<_> = holders.iter().filter(|p| has(**p)).map(|p| world.name(*p)).collect();
        let is_quorum = |roster: &Roster| {
            let holding = roster.guardians.iter().filter(|name| holders.contains(&name.as_str()));
            roster.devices.iter().any(|name| name == world.name(origin))
                && holding.count() >= roster.threshold
        };
        ensure!(self.rosters().any(is_quorum), "promise 1: acknowledged, but only on {holders:?}");
        Ok(())
    }
}
