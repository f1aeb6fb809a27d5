//! The calls that list, keep and discard the saves which no seat will settle (R5).

use super::Node;
use super::mending::parked::STEP;
use super::owner::values::body::Value;
use super::owner::values::index::distinct_puts;
use super::owner::values::write::Lost;
use crate::journal::Segment;
use crate::{Error, Head, JournalId, Lane, Orphan, Result};

impl Node {
    /// Lets this phone's pending saves become orphans if its open request to recover wins, where
    /// it would have saved them again. This is for a phone that has been in other hands.
    pub fn disown_pending(&mut self) -> Result<()> {
        let id = self.home.own()?;
        let Some(seat) = self.home.requested_seat(id) else { return Ok(()) };
        self.with(id, |node, journal| node.owner().note_awaited(journal, seat))
    }

    /// Does all that is possible now, and commits after each megabyte.
    pub(super) fn rescue_saves(&mut self, id: JournalId) -> Result<()> {
        if self.home.own_journal() != Some(id) {
            return Ok(());
        }
        match self
            .try_rescue(id)
            .and_then(|()| self.with(id, |node, journal| node.owner().save_astray(journal)))
        {
            Err(error @ Error::Disk(_)) => Err(error),
            // It cannot save just now, so they stay parked.
            _ => self.seal_own(),
        }
    }

    fn try_rescue(&mut self, id: JournalId) -> Result<()> {
        if self.home.parked(id)?.is_empty() {
            return Ok(());
        }
        let Some(mut plan) = self.with(id, |node, journal| node.owner().plan_rescue(journal))?
        else {
            return Ok(());
        };
        let below = (plan.seat, self.home.keeper.record(id)?.device.stream);
        let mut committed_bytes = self.home.totals.bytes;
        for (start, row, parents) in std::mem::take(&mut plan.runs) {
            self.with(id, |node, journal| {
                let mut segment: Segment = node.home.rows.need(&row)?;
                segment.run.parents = parents;
                let ancestry = plan.ancestries.entry(segment.run.log).or_default();
                journal.trace(&mut node.home.rows, row.journal_number(), &segment, ancestry)?;
                let (facts, run) =
                    (node.owner().rescue_run(journal, &segment, &mut plan)?, segment.run);
                if plan.interleaved.contains(&run.log) {
                    *plan.rescued.entry(run.log).or_default() += facts;
                    return Ok(());
                }
                let earlier = plan.rescued.insert(run.log, facts).unwrap_or(0);
                node.owner().count_as_rescued(journal, run.log, earlier)?;
                // This run's last chunks may be those of the next value.
                node.home.rows.delete_range(&start, &row)
            })?;
            if self.home.totals.bytes >= committed_bytes + STEP.bytes {
                self.seal_own().and_then(|()| self.commit())?;
                committed_bytes = self.home.totals.bytes;
            }
        }
        for (log, facts) in plan.rescued {
            self.with(id, |node, journal| node.owner().count_as_rescued(journal, log, facts))?;
        }
        for (start, end) in plan.branches {
            self.home.rows.delete_range(&start, &end)?;
        }
        self.home.parked(id)?.into_iter().try_for_each(|old| self.home.unpark_if_empty(id, old))?;
        self.seal_own().and_then(|()| self.commit())?;
        self.home.keeper.note_rescued(id, below, &plan.sound);
        Ok(())
    }

    /// Up to `count` orphans. Fewer means the end. To go on, pass the last one's `save` as `after`.
    pub fn orphans(&mut self, after: Option<&Head>, count: usize) -> Result<Vec<Orphan>> {
        self.reading(|node, journal| {
            let unknown = || Error::NotFound("this phone does not hold that orphan".into());
            let after =
                after.map(|save| journal.find(&mut node.home.rows, save)?.ok_or_else(unknown));
            let found = node.owner().find_orphans(journal, after.transpose()?, count)?;
            let orphans = found.into_iter().map(|(key, write)| {
                let (save, saved_s) = (write.head(journal), write.saved_s);
                let (device, device_name) = node.owner().author(journal, save.log.seat)?;
                Ok(Orphan { key, save, bytes: write.bytes, device, device_name, saved_s })
            });
            orphans.collect()
        })
    }

    /// Makes the put or delete of `orphan` again, as a save of this device.
    pub fn keep_orphan(&mut self, orphan: &Orphan) -> Result<Head> {
        self.reading(|node, journal| {
            let (_, write) = node.owner().split_orphan(journal, orphan)?;
            node.owner().write_again(journal, &orphan.key, write.place, Lost::Keep)
        })
    }

    /// Saves again the value that the key has without its orphans, or deletes the key if it has
    /// none. The orphans stay in its history. A key with several values is a conflict, since any
    /// save would replace them all.
    pub fn discard_orphan(&mut self, orphan: &Orphan) -> Result<Head> {
        self.reading(|node, journal| {
            let (current, _) = node.owner().split_orphan(journal, orphan)?;
            match &distinct_puts(journal, &current)[..] {
                [] => node.owner().write_mutation(
                    journal,
                    &orphan.key,
                    Lane::Main,
                    Value::Deleted,
                    Lost::Keep,
                ),
                [only] => node.owner().write_again(journal, &orphan.key, only.place, Lost::Keep),
                _ => Err(Error::Conflict),
            }
        })
    }
}
