//! What a phone reports about its journals.

use super::env::record::{Intent, Recall};
use super::net::Net;
use super::owner::values::lacked::Lacked;
use super::{Env, Node};
use crate::chain::Beginning;
use crate::journal::{Journal, Place};
use crate::proposal::Motion;
use crate::rows::{Dirty, missing};
use crate::statement::{Kind, Section, Statement};
use crate::{
    Busy, Chain, Error, FactId, JournalId, Phase, RecoveryProgress, Result, Role, Status, View,
};

impl Node {
    /// The journals that this phone holds or has held.
    pub fn journals(&self) -> Vec<JournalId> {
        self.env.journals()
    }

    /// What is pending, and which guardian holds what.
    pub fn status(&mut self, journal: JournalId) -> Result<Status> {
        self.with_held(journal, |node, journal| {
            let (phase, is_shown) =
                (node.net.phase(&node.env, journal)?, node.repairer().bind_roster(journal)?);
            let members = if is_shown && phase != Phase::Deleted {
                node.members(journal)?
            } else {
                Vec::new()
            };
            let (carried, orphaned_saves) =
                (node.owner().carried_facts(journal)?, node.owner().count_orphans(journal)?);
            let shows_values = match phase {
                Phase::Active | Phase::Halted => node.env.device(journal).is_some(),
                Phase::Removed => {
                    node.env.own_journal() == Some(journal.id)
                        && node.env.vault.record(journal.id)?.device.ready
                }
                _ => false,
            };
            let keys_wait = shows_values && node.owner().lacks_keys(journal)?;
            let unreadable_facts = node.owner().count_unreadable(journal)?;
            let unsettled = node.owner().count_pending(journal)?;
            let Lacked { pending, missing, lost_tips } = node.owner().count_lacked(journal)?;
            let awaits_upgrade = is_shown
                && node.env.vault.record(journal.id)?.guardian_in(&journal.epoch.circle).is_some()
                && node.env.awaits_upgrade(journal, &journal.epoch)?;
            let (record, epoch) = (node.env.vault.record(journal.id)?, &journal.epoch);
            // Until it has asked its peers, one of them may have these.
            let lost_facts = if record.device.unsure || record.is_behind() { 0 } else { missing };
            Ok(Status {
                journal: journal.id,
                identity: match journal.root.chain {
                    0 => record.identity.filter(|_| record.chain > 0),
                    _ => Some(epoch.identity),
                },
                owner: record.owner.clone(),
                role: record.seat_in(epoch).map_or(record.role, |(role, _)| role),
                phase,
                epoch: is_shown.then_some(epoch.number),
                threshold: if is_shown { epoch.quorum() } else { 0 },
                wait_s: if is_shown { epoch.circle.wait_s } else { 0 },
                facts: journal.fact_count(),
                pending_facts: unsettled + carried + pending + missing - lost_facts,
                lost_facts,
                lost_tips: if lost_facts > 0 { lost_tips } else { Vec::new() },
                large_values_wait: !journal.root.local.waiting.is_empty(),
                keys_wait,
                parked_saves_wait: pending > 0
                    || (record.device.saves_meanwhile && journal.root.local.waiting.is_empty()),
                orphaned_saves,
                unreadable_facts,
                bytes: journal.used_bytes(&node.env.config.limits),
                members,
                space_low: node.env.device(journal).is_some() && node.owner().is_space_low(journal),
                release_code: node
                    .owner()
                    .question_to_read_out(journal)?
                    .map(|id| crate::text::short_code(&id)),
                cancel_may_be_late: node.env.is_cancel_late(journal.id),
                awaits_upgrade,
                deleting_s: node.first_date(
                    journal,
                    journal
                        .deletion()
                        .filter(|_| !matches!(phase, Phase::Deleted | Phase::Removed)),
                )?,
            })
        })
        .and_then(|status| self.with_backlog(status))
    }

    /// This replica's view. A later one never shows less, whatever happens to the data folder.
    pub fn view(&mut self, journal: JournalId) -> Result<View> {
        self.with_held(journal, |node, journal| {
            let (phase, device) =
                (node.net.phase(&node.env, journal)?, node.env.device(journal).is_some());
            if !matches!(phase, Phase::Draft | Phase::Active | Phase::Halted)
                || node.env.vault.record(journal.id)?.is_behind()
            {
                return Err(node.net.inactive(&mut node.env, journal, phase)?);
            }
            if !device && node.env.vault.record(journal.id)?.device.needs_base {
                // A stale vault does not know what it showed, so it waits for all that peers have.
                let whole = journal.take_over(&mut node.env.rows, journal.epoch.number)?.is_some();
                if !whole || !node.heard(journal.id).has_drained {
                    return Err(Error::Busy(Busy::CatchingUp));
                }
                node.env.vault.device_mut(journal.id)?.do_without_base();
            }
            if device {
                node.owner().check_readable(journal)?;
                // Its values must be those of every device with the same state.
                if node.owner().lacks_keys(journal)? {
                    return Err(Error::Busy(Busy::Keys));
                }
            } else {
                node.env.bind_view(journal)?
            }
            let mut settled = std::collections::BTreeMap::new();
            for Place { branch, seq } in journal.root.settled.places() {
                let branch = &journal.root.branches[branch];
                let crate::LogId { seat, stream, lane } = branch.tip.log;
                *settled.entry(format!("{seat}/{stream}/{lane:?}")).or_default() +=
                    seq - branch.start;
            }
            let (holds, state) = (journal.holds(), journal.state(&mut node.env.rows)?);
            Ok(View { epoch: journal.epoch.number, holds, state, device, settled })
        })
    }

    /// How far this phone's recovery has come.
    pub fn recovery_progress(&mut self) -> Result<RecoveryProgress> {
        self.with(self.env.own()?, |node, journal| {
            node.owner().review_whole(journal)?;
            node.env.progress(journal, node.net.metered)
        })
    }

    /// The first epoch without the device seat with `number`, and the motion that began it.
    pub(crate) fn unseating(
        &mut self,
        journal: JournalId,
        number: u32,
    ) -> Result<Option<(u64, Motion)>> {
        self.with(journal, |node, journal| {
            let tenure = journal.tenure(&mut node.env.rows, number)?;
            let Some(left) = tenure.and_then(|tenure| tenure.left) else { return Ok(None) };
            Ok(Some((left, journal.winner(&mut node.env.rows, left - 1)?.motion)))
        })
    }

    pub(crate) fn has_base_for(&mut self, journal: JournalId, seat: u32) -> Result<bool> {
        self.with(journal, |_, journal| Ok(journal.has_base_for(seat)))
    }

    pub(crate) fn fact_bytes(&mut self, journal: JournalId) -> Result<u64> {
        self.with(journal, |_, journal| Ok(journal.root.bytes))
    }

    pub(crate) fn closings(&mut self, journal: JournalId, epoch: u64) -> Result<Vec<Statement>> {
        self.with(journal, |node, journal| {
            journal.statements(&mut node.env.rows, Section::of(epoch), Kind::Closing)
        })
    }

    /// The hash of every fact held. It takes memory in proportion, and is meant for audits.
    pub fn fact_ids(&mut self, journal: JournalId) -> Result<Vec<FactId>> {
        self.with(journal, |node, journal| journal.fact_ids(&mut node.env.rows))
    }

    /// The genesis and every commit, for checking offline.
    pub fn export_chain(&mut self, journal: JournalId) -> Result<Chain> {
        self.with_held(journal, |node, journal| {
            node.check_roster(journal)?;
            if journal.root.chain == 0 {
                return Err(Error::NotFound("this phone holds no genesis of that identity".into()));
            }
            let Beginning::Genesis(genesis) = journal.beginning(&mut node.env.rows, 0)? else {
                return Err(missing());
            };
            let commits = (1..journal.root.chain).map(|number| {
                match journal.beginning(&mut node.env.rows, number)? {
                    Beginning::Commit(commit) => Ok(commit),
                    Beginning::Genesis(_) => Err(missing()),
                }
            });
            let commits = commits.collect::<Result<_>>()?;
            Ok(Chain::new(genesis, commits, &journal.epoch, node.env.card_key(journal.id)))
        })
    }

    /// Fails unless this phone may show its epoch and roster, and makes the vault remember them.
    pub(super) fn check_roster(&mut self, journal: &Journal) -> Result<()> {
        match self.repairer().bind_roster(journal)? {
            true => Ok(()),
            false => {
                let phase = self.net.phase(&self.env, journal)?;
                Err(self.net.inactive(&mut self.env, journal, phase)?)
            }
        }
    }

    fn with_held<T>(
        &mut self,
        id: JournalId,
        work: impl FnOnce(&mut Self, &mut Journal) -> Result<T>,
    ) -> Result<T> {
        self.env.vault.record(id)?;
        // What is about to be shown must survive a crash.
        if self.env.rows.dirty == Dirty::Hearsay {
            self.env.rows.dirty = Dirty::Yes;
        }
        self.with(id, work)
    }
}

impl Env {
    pub fn journals(&self) -> Vec<JournalId> {
        self.vault.records().keys().copied().collect()
    }
}

impl Net {
    pub(super) fn inactive(&self, env: &mut Env, journal: &Journal, phase: Phase) -> Result<Error> {
        env.inactive(journal, phase, self.metered)
    }

    pub(super) fn phase(&self, env: &Env, journal: &Journal) -> Result<Phase> {
        env.phase(journal, self.is_turned_away(env, journal.id))
    }

    pub(super) fn only_awaits_seat(&self, env: &Env, journal: &Journal) -> Result<bool> {
        env.only_awaits_seat(journal, self.is_turned_away(env, journal.id))
    }
}

impl Env {
    pub(super) fn phase(&self, journal: &Journal, is_turned_away: bool) -> Result<Phase> {
        let record = self.vault.record(journal.id)?;
        let seat = record.seat_in(&journal.epoch);
        // An invitation that it accepted earlier may seat it while its request is still open.
        let recovering = self.vault.own().request().is_some_and(|request| {
            let added = record.device.ready && seat.is_some_and(|(_, key)| key != request.seat.key);
            request.journal() == journal.id && !added
        });
        // A key that it had made before it was removed, or for a request that has ended, is no sign of a new seat.
        let is_invited = record.unseated.is_some()
            && !(record.has_been_ready()
                && record.invited.is_none_or(|(_, chain)| journal.epoch.removal >= chain));
        Ok(match seat {
            _ if record.is_deleted() || journal.epoch.has_ended() => Phase::Deleted,
            _ if record.recall == Recall::Stale && record.unseated.is_none() => Phase::SeatLost,
            _ if record.has_left() => Phase::Removed,
            Some((_, seat)) if journal.is_revoked(seat) => {
                record.unseated.map_or(Phase::Removed, |_| Phase::Invited)
            }
            _ if recovering => Phase::Recovering,
            _ if record.is_behind() && !self.only_awaits_seat(journal, is_turned_away)? => {
                Phase::CatchingUp
            }
            // Its duties have yet to note the new seat.
            Some(_) if record.is_stale() => Phase::CatchingUp,
            _ if journal.root.halted => Phase::Halted,
            _ if record.founding.is_some() => Phase::Draft,
            Some((Role::Device, _))
                if !record.device.ready
                    || (record.device.unsure && !record.device.saves_meanwhile) =>
            {
                Phase::CatchingUp
            }
            Some(_) => Phase::Active,
            None if is_invited => Phase::Invited,
            None => Phase::Removed,
        })
    }

    /// Whether this phone has an unused acceptance and no seat. Nobody then gives it what its data
    /// folder has lost, so it is not catching up.
    pub(super) fn only_awaits_seat(&self, journal: &Journal, is_turned_away: bool) -> Result<bool> {
        let record = self.vault.record(journal.id)?;
        let has_lost_no_seat =
            journal.root.chain >= record.chain || record.seats.len() == 1 || is_turned_away;
        Ok(record.unseated.is_some()
            && record.seat_in(&journal.epoch).is_none()
            && has_lost_no_seat)
    }

    /// Why a phone in `phase` cannot do what it was asked.
    pub(super) fn inactive(
        &mut self,
        journal: &Journal,
        phase: Phase,
        is_metered: bool,
    ) -> Result<Error> {
        Ok(match phase {
            Phase::Recovering => Error::Busy(Busy::Recovering(self.progress(journal, is_metered)?)),
            Phase::SeatLost => Error::Busy(Busy::SeatLost),
            Phase::Removed if self.vault.record(journal.id)?.is_stale() => {
                Error::Refused(Busy::SeatLost.to_string())
            }
            Phase::Removed => Error::Refused("this phone has no seat in that identity".into()),
            Phase::Deleted => super::deletion::deleted(),
            Phase::Halted => Error::Refused(
                "this journal has stopped: it has two commits on one state, so export its data"
                    .into(),
            ),
            Phase::Draft => {
                Error::Refused("this identity has no guardians yet: found it first".into())
            }
            Phase::Invited => Error::Busy(Busy::Invited),
            Phase::CatchingUp | Phase::Active => Error::Busy(Busy::CatchingUp),
        })
    }

    fn progress(&mut self, journal: &Journal, is_metered: bool) -> Result<RecoveryProgress> {
        let intent = self.vault.own().open.first().map(|operation| &operation.intent);
        let Some(Intent::Recover { request, threshold, expected_bytes }) = intent else {
            return Err(Error::NotFound("this phone is not recovering".into()));
        };
        let (request, expected_bytes) = (&request.clone(), *expected_bytes);
        let (poll, threshold) = (journal.poll(&mut self.rows)?, usize::from(*threshold));
        let own = poll
            .proposals
            .iter()
            .find(|(_, p)| matches!(&p.motion, Motion::Recover(r) if r == request));
        let (id, committed) =
            (own.map(|(id, _)| *id), journal.epoch.device(request.seat.key).is_some());
        Ok(RecoveryProgress {
            approvals: if committed { threshold } else { id.map_or(0, |id| poll.approvals(id)) },
            declines: poll.decliners.iter().filter(|(declined, _)| Some(*declined) == id).count(),
            threshold,
            committed,
            large_values_wait: is_metered && !journal.root.local.waiting.is_empty(),
            restored_bytes: journal.root.bytes,
            expected_bytes: journal.root.bytes.max(expected_bytes),
            whole: committed && self.whole_seat == Some(request.seat.key),
            guardians: self.guardians_progress(journal, request, &poll, id)?,
        })
    }
}
