//! What of a former identity is not yet safe in its successor (R20).

use super::Node;
use super::home::record::Former;
use super::owner::copying::Copied;
use super::owner::values::body::Envelope;
use super::succession::if_readable;
use crate::journal::Journal;
use crate::limits::ORPHANS_COUNTED_MAX;
use crate::statement::{Body, Kind, Section};
use crate::{FormerJournal, Head, JournalId, Lane, LogId, Phase, Result, Scope, Status};

impl Node {
    /// The journal of the identity that this phone's own succeeds, until it is abandoned.
    pub fn former_journal(&mut self) -> Result<Option<FormerJournal>> {
        let Some(&Former { journal, claimed, .. }) = self.home.former() else { return Ok(None) };
        let mut covers = |scope| -> Result<bool> {
            let copied = self.marks(journal, scope)?.flatten();
            self.with(journal, |node, former| match copied {
                Some(all) => node.is_all_copied(former, &all),
                None => Ok(false),
            })
        };
        let is_copied = covers(Scope::Latest)?;
        Ok(Some(FormerJournal {
            journal,
            identity: claimed.identity,
            has_uncopied: !is_copied,
            awaits_guardians: is_copied && !covers(Scope::Settled)?,
        }))
    }

    /// Whether the marks name all that this phone holds of the `former` journal, or knows of.
    fn is_all_copied(&mut self, former: &Journal, copied: &Copied) -> Result<bool> {
        let owes_copy = self.home.former().is_some_and(|it| it.owes_copy);
        let standing = self.home.standing(former.id);
        Ok(!standing.is_repairing()
            && (standing.has_caught_up() || !owes_copy)
            && copied.covers(former)
            && !self.knows_of_gap(former, copied)?)
    }

    /// Whether this phone knows of a fact that it lacks, and that no mark names.
    pub(super) fn knows_of_gap(&mut self, journal: &Journal, copied: &Copied) -> Result<bool> {
        let mut known = self.home.lacked(journal)?;
        let record = self.home.keeper.record(journal.id)?;
        known.extend(record.device.saves().chain(&record.shown).chain(&journal.root.local.waiting));
        for proof in journal.statements(&mut self.home.rows, Section::STANDING, Kind::Proof)? {
            if let Body::Proof { holds, .. } = proof.body {
                known.extend(holds.heads);
            }
        }
        Ok(self.lacks_uncopied(journal, known, copied)? || self.ends_amid_value(journal)?)
    }

    fn lacks_uncopied(
        &mut self,
        journal: &Journal,
        mut heads: Vec<Head>,
        copied: &Copied,
    ) -> Result<bool> {
        heads.retain(|head| !copied.has(head));
        Ok(!journal.not_held(&mut self.home.rows, &heads)?.is_empty())
    }

    /// Whether another device's log ends here in a chunk, so that its save is still to come.
    fn ends_amid_value(&mut self, journal: &Journal) -> Result<bool> {
        let own = self.home.device(journal).map(|it| it.number);
        for (tip, branch) in journal.live_branches() {
            if branch.tip.log.lane == Lane::Bulk
                && Some(branch.tip.log.seat) != own
                && let body = journal.body(&mut self.home.rows, tip)?
                && Envelope::split(body.bytes()).is_some_and(|(envelope, _)| envelope.chunk)
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Adds to a successor's `status` its values in doubt, and what this phone has yet to copy there or
    /// has lost before it could.
    pub(super) fn with_backlog(&mut self, mut status: Status) -> Result<Status> {
        let is_own = self.home.own_journal() == Some(status.journal);
        if is_own && matches!(status.phase, Phase::Draft | Phase::Active | Phase::Halted) {
            let doubted = self.with(status.journal, |node, own| node.owner().count_doubted(own))?;
            status.orphaned_saves =
                (status.orphaned_saves + doubted).min(ORPHANS_COUNTED_MAX as u64);
        }
        let Some(&Former { journal: id, owes_copy, .. }) = self.home.former().filter(|_| is_own)
        else {
            return Ok(status);
        };
        let marks = self.marks(id, Scope::Latest)?;
        let has_all_marks = marks.is_some() && !status.large_values_wait;
        let owes_all = owes_copy || matches!(marks, Some(None));
        let copied = marks.flatten().unwrap_or_default();
        self.with(id, |node, former| {
            let record = node.home.keeper.record(id)?;
            let own = Vec::from_iter(record.device.saves().filter(|it| !copied.has(it)).copied());
            // Until it has asked its peers, one of them may have a save or its copy.
            let is_sure = has_all_marks && !record.is_behind() && !record.device.unsure;
            // What others save later may be a thief's, so nobody waits for that.
            let is_owed = |log| owes_all || own.iter().any(|it| it.log == log);
            let owes_some =
                owes_all || node.lacks_uncopied(former, record.shown.clone(), &copied)?;
            status.pending_facts += count_uncopied(former, &copied, is_owed).max(owes_some.into());
            let lacked = node.owner().count_lacked_up_to(former, own)?;
            if is_sure {
                status.lost_facts += lacked.missing;
                status.lost_tips.extend(lacked.lost_tips);
            } else {
                status.pending_facts += lacked.missing;
            }
            Ok(status)
        })
    }

    /// What the successor's marks say of the `former` journal, if this phone can read them.
    fn marks(&mut self, former: JournalId, scope: Scope) -> Result<Option<Option<Copied>>> {
        if_readable(self.inspecting(|node, own| node.owner().copied_from(own, former, scope)))
    }
}

/// The pending facts of each uncopied log that `is_owed` picks, and at least one for each.
fn count_uncopied(former: &Journal, copied: &Copied, is_owed: impl Fn(LogId) -> bool) -> u64 {
    let held = former.branches().filter(|(tip, it)| tip.seq > it.start);
    let owed = held.filter(|(_, it)| is_owed(it.tip.log) && !copied.has(&it.tip));
    owed.map(|(tip, it)| (tip.seq - former.root.settled.get(tip.branch).max(it.start)).max(1)).sum()
}
