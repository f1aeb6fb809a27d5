//! What of a former identity is not yet safe in its successor (R20).

use serde::{Deserialize, Serialize};

use super::Node;
use super::env::record::Former;
use super::owner::successor::{Audit, Copied};
use super::succession::if_readable;
use crate::journal::Journal;
use crate::limits::ORPHANS_COUNTED_MAX;
use crate::rows::{Rows, Table};
use crate::statement::Body;
use crate::{
    Busy, Error, FormerJournal, Hash, Head, JournalId, Lane, LogId, Phase, Result, Scope, Status,
};

/// The last audit. It is stored, since each reads every key.
#[derive(Serialize, Deserialize)]
struct Audited {
    audit: Audit,
    basis: Basis,
}

/// Digests of what an audit was made from.
#[derive(Serialize, Deserialize)]
struct Basis {
    marks: Hash,
    /// All else that can make an audit find more, and what can only make it find less.
    more: Hash,
    less: Hash,
}

/// When the stored audit will do.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Reuse {
    /// For a step that erases the originals.
    Never,
    IfCurrent,
    /// For a wake, so that the `status` after a pass finds one.
    IfMarksAreSame,
}

impl Node {
    /// The journal of the identity that this phone's own succeeds, until it is abandoned.
    pub fn former_journal(&mut self) -> Result<Option<FormerJournal>> {
        self.judge_former(Reuse::IfCurrent)
    }

    pub(super) fn judge_former(&mut self, reuse: Reuse) -> Result<Option<FormerJournal>> {
        let Some(&Former { journal, claimed, .. }) = self.env.former() else { return Ok(None) };
        let mut covers = |scope| -> Result<bool> {
            let copied = self.marks(journal, scope)?.flatten();
            self.with(journal, |node, former| match copied {
                Some(all) => node.is_all_copied(former, &all),
                None => Ok(false),
            })
        };
        let is_marked = covers(Scope::Latest)?;
        let mut is_safe = is_marked && covers(Scope::Settled)?;
        let audit = if is_marked { self.audit(journal, reuse)? } else { None };
        let audit = audit.filter(|it| !it.has_uncopied);
        for ground in audit.iter().flat_map(|it| &it.grounds) {
            is_safe &= self.with(self.env.own()?, |node, own| {
                let place = own.find(&mut node.env.rows, ground)?;
                Ok(place.is_some_and(|it| own.root.settled.has(it)))
            })?;
        }
        Ok(Some(FormerJournal {
            journal,
            identity: claimed.identity,
            has_uncopied: audit.is_none(),
            awaits_guardians: audit.is_some() && !is_safe,
        }))
    }

    pub(super) fn renew_audit(&mut self) -> Result<()> {
        match self.env.former().filter(|it| !it.owes_copy) {
            Some(former) => self.audit(former.journal, Reuse::IfMarksAreSame).map(drop),
            None => Ok(()),
        }
    }

    /// Looks for each value of the former journal `id` in the successor, if this phone can read both.
    fn audit(&mut self, id: JournalId, reuse: Reuse) -> Result<Option<Audit>> {
        if self.env.standing(id).is_repairing() {
            return Ok(None);
        }
        if_readable(self.with(id, |node, former| {
            node.inspecting(|node, own| {
                let (row, basis) = (own.key(Table::Audited), node.basis_of_audit(former, own)?);
                if let Some(last) = node.env.rows.get::<Audited>(&row)?
                    && last.will_do(&basis, reuse)
                {
                    return Ok(last.audit);
                }
                if reuse == Reuse::IfMarksAreSame && !node.owner().step_look(former, own)? {
                    return Err(Error::Busy(Busy::CatchingUp));
                }
                let copied = node.owner().copied_from(own, id, Scope::Latest)?.unwrap_or_default();
                let audit = node.owner().audit(former, own, copied, reuse == Reuse::Never)?;
                let audited = Audited { audit, basis: node.basis_of_audit(former, own)? };
                let store = |rows: &mut Rows| rows.put(&row, &audited);
                match node.env.is_disk_full() {
                    true => node.env.rows.with_next_commit(store)?,
                    false => node.env.rows.write_hearsay(store)?,
                }
                Ok(audited.audit)
            })
        }))
    }

    fn basis_of_audit(&mut self, former: &Journal, own: &Journal) -> Result<Basis> {
        let mut marks = Vec::new();
        for scope in [Scope::Latest, Scope::Settled] {
            marks.push(self.owner().copied_from(own, former.id, scope)?.map(|it| it.saves));
        }
        let (seat, root) = (self.env.device(own).map(|it| it.number), &former.root);
        let held = Vec::from_iter(former.branches().map(|(_, it)| it.tip));
        let others = own.branches().map(|(_, it)| it.tip).filter(|it| Some(it.log.seat) != seat);
        let stores = [root, &own.root].map(|it| (it.number, it.chain));
        let departed = self.owner().live_and_departed(own)?;
        let more = (stores, held, &root.settled, &root.local.indexed, departed);
        let tag = "kinfold 2 audit";
        Ok(Basis {
            marks: Hash::of(tag, &marks),
            more: Hash::of(tag, &more),
            less: Hash::of(tag, &Vec::from_iter(others)),
        })
    }

    /// Whether the marks name all that this phone holds of the `former` journal, or knows of.
    fn is_all_copied(&mut self, former: &Journal, copied: &Copied) -> Result<bool> {
        let owes_copy = self.env.former().is_some_and(|it| it.owes_copy);
        // Only its own mark makes its pending saves firm for the other devices.
        let own = Vec::from_iter(self.env.vault.record(former.id)?.device.saves().copied());
        let own = former.find_held(&mut self.env.rows, &own)?.ancestors;
        let standing = self.env.standing(former.id);
        Ok(!standing.is_repairing()
            && (standing.has_caught_up() || !owes_copy)
            && (copied.has_own || former.root.settled.covers(&own))
            && copied.covers(former)
            && !self.knows_of_gap(former, copied)?)
    }

    /// Whether this phone knows of a fact that it lacks, and that no mark names.
    pub(super) fn knows_of_gap(&mut self, journal: &Journal, copied: &Copied) -> Result<bool> {
        let mut known = self.env.lacked(journal)?;
        let record = self.env.vault.record(journal.id)?;
        known.extend(record.device.saves().chain(&record.shown).chain(&journal.root.local.waiting));
        for guardian in &journal.epoch.circle.guardians {
            for device in &journal.epoch.devices {
                let proof = journal.proof(&mut self.env.rows, guardian.key, device.seat.key)?;
                if let Some(Body::Proof { holds, .. }) = proof {
                    known.extend(holds.heads);
                }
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
        heads.retain(|head| !copied.vouches_for(head));
        Ok(!journal.not_held(&mut self.env.rows, &heads)?.is_empty())
    }

    /// Whether another device's log ends here in a chunk, so that its save is still to come.
    fn ends_amid_value(&mut self, journal: &Journal) -> Result<bool> {
        let own = self.env.device(journal).map(|it| it.number);
        for (tip, branch) in journal.live_branches() {
            if branch.tip.log.lane == Lane::Bulk
                && Some(branch.tip.log.seat) != own
                && self.owner().is_chunk(journal, tip)?
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Adds to a successor's `status` the writes that it has set aside, and what this phone has yet to copy there or
    /// has lost before it could.
    pub(super) fn with_backlog(&mut self, mut status: Status) -> Result<Status> {
        let is_own = self.env.own_journal() == Some(status.journal);
        if is_own && matches!(status.phase, Phase::Draft | Phase::Active | Phase::Halted) {
            let doubted = self.with(status.journal, |node, own| node.owner().count_doubted(own))?;
            status.orphaned_saves =
                (status.orphaned_saves + doubted).min(ORPHANS_COUNTED_MAX as u64);
        }
        let Some(&Former { journal: id, owes_copy, .. }) = self.env.former().filter(|_| is_own)
        else {
            return Ok(status);
        };
        let marks = self.marks(id, Scope::Latest)?;
        let has_all_marks = marks.is_some() && !status.large_values_wait;
        let owes_all = owes_copy || matches!(marks, Some(None));
        let copied = marks.flatten().unwrap_or_default();
        let misses_value =
            !owes_all && self.audit(id, Reuse::IfCurrent)?.is_some_and(|it| it.misses_value);
        self.with(id, |node, former| {
            let record = node.env.vault.record(id)?;
            let own = Vec::from_iter(record.device.saves().filter(|it| !copied.has(it)).copied());
            // Until it has asked its peers, one of them may have a save or its copy.
            let is_sure = has_all_marks && !record.is_behind() && !record.device.unsure;
            // What others save after its first pass may be a thief's, so nobody waits for that.
            let is_owed = |log| owes_all || !copied.has_own || own.iter().any(|it| it.log == log);
            let owes_some = owes_all
                || misses_value
                || node.lacks_uncopied(former, record.shown.clone(), &copied)?;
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

impl Audited {
    fn will_do(&self, now: &Basis, reuse: Reuse) -> bool {
        let Self { audit, basis } = self;
        basis.marks == now.marks
            && match reuse {
                Reuse::Never => false,
                Reuse::IfCurrent => {
                    basis.more == now.more && (basis.less == now.less || !audit.has_uncopied)
                }
                Reuse::IfMarksAreSame => true,
            }
    }
}

/// The pending facts of each uncopied log that `is_owed` picks, and at least one for each.
fn count_uncopied(former: &Journal, copied: &Copied, is_owed: impl Fn(LogId) -> bool) -> u64 {
    let held = former.branches().filter(|(tip, it)| tip.seq > it.start);
    let owed = held.filter(|(_, it)| is_owed(it.tip.log) && !copied.has(&it.tip));
    owed.map(|(tip, it)| (tip.seq - former.root.settled.get(tip.branch).max(it.start)).max(1)).sum()
}
