//! Replacing a new device's base for which no holder has room (R11, R16).
//!
//! In a full journal, holders take what a closing names only from a guardian or a relay. If the one
//! guardian that had such facts is lost, a base above them can never be stored. Other guardians'
//! closings name all that was acknowledged just as well, so the device signs a base from those, and
//! takes the first one back. That loses nothing: a base holds no data, and its ancestors stay.

use crate::Result;
use crate::journal::{Cut, Journal, Place, Starter};
use crate::node::Node;
use crate::roster::Device;
use crate::rows::Table;

impl Node {
    /// Notes that a peer which holds `theirs` has no room for the rest. Its duties then act on that.
    pub(in crate::node) fn note_no_room(&mut self, journal: &Journal, theirs: &Cut) -> Result<()> {
        if let Some((device, base)) = self.lone_base(journal)?.filter(|(_, it)| !theirs.has(*it))
            && journal.has_room_for_branch(&mut self.rows, device.number, Starter::Here)?
            && let lineage = journal.closure(&mut self.rows, base)?
            // With no want of ancestors, another base would fit no better.
            && lineage.ancestors.places().any(|it| it != base && !theirs.has(it))
            && let Some(plan) = journal.plan_base_within(&mut self.rows, lineage.based, theirs)?
        {
            self.reader(journal).better_base = Some(plan);
            self.due.insert(journal.id);
        }
        Ok(())
    }

    pub(in crate::node) fn replace_stuck_base(&mut self, journal: &mut Journal) -> Result<()> {
        if self.own_journal() != Some(journal.id) {
            return Ok(());
        }
        let Some((base, parents)) = self.reader(journal).better_base.take() else { return Ok(()) };
        let Some((device, stuck)) = self.lone_base(journal)? else { return Ok(()) };
        let log = journal.root.branches[stuck.branch].tip.log;
        // Should a peer have the first after all, it comes back as a fact of an earlier log.
        let record = &mut self.keeper.record_mut(journal.id)?.device;
        record.take_unused_stream();
        record.written.retain(|head| head.log != log);
        self.write_base(journal, &device, base, parents)?;
        let rows = journal.key(Table::Segment).index(stuck.branch);
        self.rows.delete_range(&rows, &rows.clone().end())?;
        self.renumber(journal)
    }

    /// The base that this new device waits on, if it has written nothing else, no guardian has vouched
    /// for it, and no fact descends from it.
    fn lone_base(&mut self, journal: &Journal) -> Result<Option<(Device, Place)>> {
        let Some(device) = self.device(journal) else { return Ok(None) };
        let record = self.keeper.record(journal.id)?;
        if record.device.ready || record.behind || journal.root.halted {
            return Ok(None);
        }
        let own = journal.branches().filter(|(_, it)| it.tip.log.seat == device.number);
        let [(base, branch)] = Vec::from_iter(own)[..] else { return Ok(None) };
        let mut vouched = journal.root.covers.iter().chain([&journal.root.settled]);
        if base.seq > 1
            || !record.device.written.contains(&branch.tip)
            || vouched.any(|cut| cut.has(base))
            || journal.segment(&mut self.rows, base)?.run.base.is_none()
        {
            return Ok(None);
        }
        for (tip, _) in journal.named_branches().filter(|(tip, _)| *tip != base) {
            if journal.closure(&mut self.rows, tip)?.ancestors.has(base) {
                return Ok(None);
            }
        }
        Ok(Some((device, base)))
    }
}
