//! A wake that says that it has caught up has.
//!
//! Some peer has spoken since it began, and the phone holds what that peer held. So it does for
//! each peer whose summary reached it, even one that has gone since. Its own pending saves have
//! reached a peer.
//!
//! What it lets pass, the phone cannot know:
//!
//! | Excused | Why |
//! | --- | --- |
//! | A fact that came to a peer during the wake, or that it lost before it spoke | No frame need have shown it. |
//! | The facts of a removed phone | Nobody may take them. |
//! | Orphans that a device or friend shows, if the phone holds their base and has no room | They stay on that peer, whose word opens no reserve (R16). |
//! | A save that a phone took, and may have lost in a crash | Only a relay syncs before it confirms. |
//! | A save that a peer has lost, while word of that is on its way or the peer has yet to notice | The peer had confirmed it. |

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, bail, ensure};
use kinfold_core::memory::{MemoryDisk, Snapshot};
use kinfold_core::{DiskError, Error, FactId, Hash, JournalId, Node, Phase, Role, tap};

use crate::hostile::trial::Stage;
use crate::hostile::truth;
use crate::sim::HostId;

/// The evidence that one wake could have had.
pub(in crate::hostile) struct Wake {
    /// Each host's disk as the wake began.
    began: BTreeMap<HostId, Snapshot>,
    /// Frames that were sent to the phone since, each with its sender's disks.
    in_flight: BTreeMap<(HostId, Hash), Disks>,
    /// Those of them in which a relay says that it has lost the mailbox.
    losses: Vec<(HostId, Hash)>,
    heard: BTreeMap<HostId, Heard>,
    /// Each relay's disk as it sent each of those that have arrived.
    relay_disks: BTreeMap<HostId, Vec<Snapshot>>,
    /// The disks of the journal's cell, as a relay of its service sent each frame. The sender may only have forwarded that.
    cell_disks: Vec<Snapshot>,
    /// Changes if the phone crashes or its disk fails, either of which ends a real `sync`.
    life: u64,
}

/// A sender's disk as the wake began, unless it had been emptied by then, and as it sent a frame.
type Disks = (Option<Snapshot>, Snapshot);

/// A peer of which such a frame has arrived.
struct Heard {
    /// Those of the first summary, or else of the first frame.
    disks: Disks,
    has_summarized: bool,
    /// Changes when it loses its links, and perhaps what it had not synced.
    life: u64,
}

impl Wake {
    pub(in crate::hostile) fn begin(world: &Stage, phone: HostId, hosts: &[HostId]) -> Self {
        let began = hosts.iter().map(|host| (*host, world.disk(*host).snapshot())).collect();
        let (in_flight, losses, heard, relay_disks, cell_disks) = Default::default();
        Self { began, in_flight, losses, heard, relay_disks, cell_disks, life: world.life(phone) }
    }

    pub(in crate::hostile) fn sent(
        &mut self,
        from: HostId,
        frame: &[u8],
        disk: &MemoryDisk,
        is_loss: bool,
    ) {
        let id = (from, Hash::of("frame", &frame));
        self.in_flight.entry(id).or_insert((self.began.get(&from).cloned(), disk.snapshot()));
        self.losses.extend(is_loss.then_some(id));
    }

    /// Call it too if the sender is a relay of a service in cells.
    pub(in crate::hostile) fn sent_by_cells(&mut self, disks: impl Iterator<Item = Snapshot>) {
        self.cell_disks.extend(disks);
    }

    /// A relay that has just forgotten a mailbox still has it on its disk, until its next sync. What
    /// it had shown before then is still owed.
    pub(in crate::hostile) fn emptied(&mut self, peer: HostId) {
        self.began.remove(&peer);
    }

    pub(in crate::hostile) fn arrived(
        &mut self,
        from: HostId,
        frame: &[u8],
        journal: JournalId,
        (life, is_relay): (u64, bool),
    ) {
        let Some(disks) = self.in_flight.remove(&(from, Hash::of("frame", &frame))) else { return };
        if is_relay {
            self.relay_disks.entry(from).or_default().push(disks.1.clone());
        }
        let has_summarized = tap::has_summary(frame, journal);
        if self.heard.get(&from).is_none_or(|heard| has_summarized && !heard.has_summarized) {
            self.heard.insert(from, Heard { disks, has_summarized, life });
        }
    }

    /// Checks the claim of `phone`, whose pending saves are `pending`. Returns whether it is one
    /// that can be checked: only a seated phone is owed the journal.
    pub(in crate::hostile) fn caught_up(
        &self,
        world: &mut Stage,
        phone: HostId,
        journal: JournalId,
        pending: &[FactId],
    ) -> Result<bool> {
        let began = self.began.get(&phone).filter(|_| world.life(phone) == self.life);
        let Some(began) = began.map(Snapshot::to_disk) else { return Ok(false) };
        let active =
            |disk: &MemoryDisk| truth::status(disk, journal).filter(|it| it.phase == Phase::Active);
        let (Some(_), Some(status)) = (active(&began), active(world.disk(phone))) else {
            return Ok(false);
        };
        let held = truth::facts(world.disk(phone), journal);
        let epoch = status.epoch.context("it is active in no epoch")?;
        let is_on_a_quorum = |world: &Stage, fact: FactId| {
            let others = self.began.keys().filter(|host| **host != phone);
            let holders = others.filter(|host| {
                active(world.disk(**host)).is_some_and(|it| it.role == Role::Guardian)
                    && truth::facts(world.disk(**host), journal).contains(&fact)
            });
            holders.count() >= status.threshold
        };
        let mut is_level = false;
        for (peer, heard) in &self.heard {
            // What was there at both moments, since the disk may have been wiped in between.
            let [before, then] = [heard.disks.0.as_ref(), Some(&heard.disks.1)].map(|disk| {
                truth::holdings(&disk.cloned().unwrap_or_default().to_disk(), journal, epoch)
            });
            let lacking = before.facts.intersection(&then.facts).filter(|it| !held.contains(it));
            let is_full = world.counters(phone).is_some_and(|it| it.full_sent > 0);
            let is_orphan = |fact: &&FactId| {
                let run = truth::run_of(&heard.disks.1.to_disk(), **fact);
                let is_based = |node: &mut Node| {
                    run.map_or(Ok(false), |it| tap::has_base_for(node, journal, it.log))
                };
                truth::read(world.disk(phone), is_based) == Some(true)
                    && !is_on_a_quorum(world, **fact)
            };
            let name = world.name(*peer);
            let is_source = self.relay_disks.contains_key(peer)
                || status.members.iter().any(|it| it.name == name && it.role == Role::Guardian);
            let lacking = lacking.filter(|it| !is_full || is_source || !is_orphan(it)).count();
            let has_commit = before.closings.min(then.closings) >= status.threshold;
            // Nobody may take facts from a phone that has been removed. Its commits still count.
            let phase = truth::status(world.disk(*peer), journal).map(|it| it.phase);
            let is_out =
                phase == Some(Phase::Removed) && status.members.iter().all(|it| it.name != name);
            if heard.has_summarized {
                ensure!(
                    lacking == 0 || is_out,
                    "caught up without {lacking} facts that {name} showed it"
                );
                ensure!(!has_commit, "caught up without a commit that {name} showed it");
            }
            is_level |= lacking == 0 && !has_commit;
        }
        if !is_level {
            let heard: Vec<_> = self.heard.keys().map(|peer| world.name(*peer)).collect();
            bail!("caught up, but level with nobody: in this wake it heard from {heard:?}");
        }

        let had = truth::facts(&began, journal);
        let mut unsent: BTreeSet<_> = pending.iter().filter(|fact| had.contains(fact)).collect();
        // A mailbox may forget what a quorum holds.
        unsent.retain(|fact| !is_on_a_quorum(world, **fact));
        for disk in self.cell_disks.iter().rev().filter(|_| !self.relay_disks.is_empty()) {
            if !unsent.is_empty() {
                let held = truth::holdings(&disk.to_disk(), journal, epoch).facts;
                unsent.retain(|fact| !held.contains(fact));
            }
        }
        for (peer, heard) in &self.heard {
            if unsent.is_empty() {
                return Ok(true);
            }
            if world.life(*peer) != heard.life {
                // A relay confirms only what is on its disk, though that may have been lost since.
                let Some(disks) = self.relay_disks.get(peer) else { return Ok(true) };
                for disk in disks {
                    let held = truth::holdings(&disk.to_disk(), journal, epoch).facts;
                    unsent.retain(|fact| !held.contains(fact));
                }
                continue;
            }
            // It has lost what it was given, and word of that has yet to reach the phone.
            if self.losses.iter().any(|id| id.0 == *peer && self.in_flight.contains_key(id)) {
                return Ok(false);
            }
            let Some(facts) = world.fact_ids(*peer, journal) else {
                return Ok(true);
            };
            // This very read met rot that the peer had yet to notice, so what it held is unknown.
            if matches!(facts, Err(Error::Disk(DiskError::Damaged(_)))) {
                return Ok(false);
            }
            unsent.retain(|fact| !facts.iter().flatten().any(|held| held == *fact));
        }
        ensure!(unsent.is_empty(), "caught up, but no peer has its pending saves {unsent:?}");
        Ok(true)
    }
}
