//! Replacing a new device's base for which no holder has room (R11, R16).
//!
//! In a full journal, holders take what a closing names only from a guardian or a relay. If the one
//! guardian that had such facts is lost, a base above them can never be stored. Other guardians'
//! closings name all that was acknowledged just as well, so the device signs a base from those.
//!
//! Its saves would still descend from the first, so it takes that back, but only once no quorum can
//! hold it. A receipt names all the live facts that its guardian holds, so one for the second base
//! alone shows that. It loses nothing: a base holds no data, and its ancestors stay.

use crate::fact::Run;
use crate::journal::{Cut, Journal, Place, Starter};
use crate::node::Owner;
use crate::rows::Table;
use crate::{Head, Result};

impl Owner<'_> {
    /// Notes that a peer which holds `theirs` has no room for the rest. Its duties then act on that.
    pub(in crate::node) fn note_no_room(&mut self, journal: &Journal, theirs: &Cut) -> Result<()> {
        if let Some(base) = self.last_lone_base(journal)?.filter(|it| !theirs.has(*it))
            && let seat = journal.root.branches[base.branch].tip.log.seat
            && journal.has_room_for_branch(&mut self.env.rows, seat, Starter::Here)?
            && let lineage = journal.closure(&mut self.env.rows, base)?
            // With no want of ancestors, another base would fit no better.
            && lineage.ancestors.places().any(|it| it != base && !theirs.has(it))
            && let Some(plan) = journal.plan_base_within(&mut self.env.rows, lineage.based, theirs)?
            && self.is_new_plan(journal, &plan.1)?
        {
            self.reader(journal).better_base = Some(plan);
            self.env.due.insert(journal.id);
        }
        Ok(())
    }

    /// The same for facts that a mailbox can pass on only with a [bypass](crate::journal::Bypass).
    pub(in crate::node) fn note_tailed(&mut self, journal: &Journal, heads: &[Head]) -> Result<()> {
        if self.last_lone_base(journal)?.is_none() {
            return Ok(());
        }
        let passable = journal.without_descendants(&mut self.env.rows, heads)?;
        self.note_no_room(journal, &passable)
    }

    pub(in crate::node) fn replace_stuck_base(&mut self, journal: &mut Journal) -> Result<()> {
        if let Some((base, parents)) = self.reader(journal).better_base.take()
            && self.last_lone_base(journal)?.is_some()
            && let Some(device) = self.env.device(journal)
        {
            self.env.vault.device_mut(journal.id)?.take_unused_stream();
            self.write_base(journal, &device, base, parents)?;
        }
        let bases = self.lone_bases(journal)?;
        let Some(stuck) = (0..bases.len()).find(|it| lacks_quorum(journal, &bases[*it..])) else {
            return Ok(());
        };
        let branch = bases[stuck].branch;
        let log = journal.root.branches[branch].tip.log;
        // Should a peer bring it after all, it comes back as a fact of an earlier log.
        self.env.vault.device_mut(journal.id)?.give_up_log(log);
        let rows = journal.key(Table::Segment).index(branch);
        self.env.rows.delete_range(&rows, &rows.clone().end())?;
        self.env.renumber(journal)
    }

    /// Whether a base that it has replaced is neither acknowledged nor taken back.
    pub(in crate::node::owner) fn has_base_in_doubt(&mut self, journal: &Journal) -> Result<bool> {
        Ok(self.lone_bases(journal)?.iter().rev().skip(1).any(|it| !journal.root.settled.has(*it)))
    }

    /// How many facts of the current devices are pending. A base that has been replaced holds no data, and
    /// may never fit anywhere, so it does not count.
    pub(in crate::node) fn count_pending(&mut self, journal: &Journal) -> Result<u64> {
        let mut count = 0;
        for (tip, branch) in journal.live_branches() {
            if !self.is_replaced_base(journal, tip)? {
                count += tip.seq - journal.root.settled.get(tip.branch).max(branch.start);
            }
        }
        Ok(count)
    }

    /// Whether `tip` is a pending base, alone in its log, for which a later log of its seat has a settled
    /// one. A peer may bring it back after it was taken back, and no save must then wait for it.
    pub(in crate::node::owner) fn is_replaced_base(
        &mut self,
        journal: &Journal,
        tip: Place,
    ) -> Result<bool> {
        if tip.seq > 1 || journal.root.settled.has(tip) {
            return Ok(false);
        }
        let Run { log, base: Some(base), .. } = journal.segment(&mut self.env.rows, tip)?.run
        else {
            return Ok(false);
        };
        for place in journal.root.settled.places() {
            let other = journal.root.branches[place.branch].tip.log;
            if other.seat == log.seat
                && other.device_stream() > log.device_stream()
                && journal.closure(&mut self.env.rows, place)?.based >= base.epoch
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Whether each base so far has an ancestor that one with `parents` would not have. Or two
    /// full peers could make the device sign the same two by turns.
    fn is_new_plan(&mut self, journal: &Journal, parents: &[Head]) -> Result<bool> {
        let below = journal.find_held(&mut self.env.rows, parents)?.ancestors;
        for base in self.lone_bases(journal)? {
            let lineage = journal.closure(&mut self.env.rows, base)?;
            if lineage.ancestors.places().all(|it| it == base || below.has(it)) {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// The newest of its lone bases, while none is acknowledged.
    fn last_lone_base(&mut self, journal: &Journal) -> Result<Option<Place>> {
        let bases = self.lone_bases(journal)?;
        Ok(bases.last().copied().filter(|_| !bases.iter().any(|it| journal.root.settled.has(*it))))
    }

    /// The bases that this new device waits on, oldest first, if it has written nothing else and no
    /// fact descends from one.
    fn lone_bases(&mut self, journal: &Journal) -> Result<Vec<Place>> {
        let Some(device) = self.env.device(journal) else { return Ok(Vec::new()) };
        let record = self.env.vault.record(journal.id)?;
        if record.device.ready || record.is_behind() || journal.root.halted {
            return Ok(Vec::new());
        }
        let mut own =
            Vec::from_iter(journal.branches().filter(|(_, it)| it.tip.log.seat == device.number));
        own.sort_by_key(|(_, it)| record.device.written.iter().position(|head| *head == it.tip));
        for (base, branch) in &own {
            if base.seq > 1
                || !record.device.written.contains(&branch.tip)
                || journal.segment(&mut self.env.rows, *base)?.run.base.is_none()
            {
                return Ok(Vec::new());
            }
            for (tip, _) in journal.named_branches().filter(|(tip, _)| tip != base) {
                if journal.closure(&mut self.env.rows, tip)?.ancestors.has(*base) {
                    return Ok(Vec::new());
                }
            }
        }
        Ok(own.into_iter().map(|(base, _)| base).collect())
    }
}

/// Whether so many guardians have vouched for a later one of `bases`, and not for the first, that
/// the rest are no quorum.
fn lacks_quorum(journal: &Journal, bases: &[Place]) -> bool {
    let Some((first, later)) = bases.split_first() else { return false };
    let may_hold = |cover: &&Cut| cover.has(*first) || !later.iter().any(|it| cover.has(*it));
    !journal.root.settled.has(*first)
        && journal.root.covers.iter().filter(may_hold).count() < journal.epoch.quorum()
}
