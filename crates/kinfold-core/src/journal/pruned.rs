//! A replica that has let go of its oldest facts. Only a relay's does, and [`crate::relay`] says when.
//!
//! Of the forgotten facts in a branch, only the hash and the ancestors of the last one stay. A head
//! below that one is taken on trust, which is safe because phones check everything themselves.

use super::retired::Gone;
use super::{Cut, Journal, Place, Verdict};
use crate::fact::FactBody;
use crate::rows::{RowKey, Rows, Table, missing};
use crate::statement::Kind;
use crate::{LogId, Result};

impl Journal {
    /// Whether the hash of the fact at `place` is forgotten.
    pub fn has_forgotten(&self, place: Place) -> bool {
        place.seq < self.root.pruned.get(place.branch)
    }

    pub fn has_forgotten_any(&self) -> bool {
        self.root.pruned.places().next().is_some()
    }

    /// Whether more is forgotten than a member can `spare`.
    pub fn has_forgotten_beyond(&self, spare: &Cut) -> bool {
        !spare.covers(&self.root.pruned)
    }

    /// Adds the logs that are retired for a member with this `latest_base`, while that base has yet
    /// to come. The member names none of them, and they may be too large to wait for it.
    pub fn add_retired(&self, rows: &mut Rows, holds: &mut Cut, latest_base: u64) -> Result<()> {
        if (self.latest_base() + 1..=self.epoch.number).contains(&latest_base) {
            let gone = Gone::by(&self.epoch_at(rows, latest_base)?);
            let retired = self.branches().filter(|(_, branch)| gone.has(branch.tip.log.seat));
            retired.for_each(|(tip, _)| _ = holds.raise(tip));
        }
        Ok(())
    }

    /// What is held of each log up to these positions, in any branch.
    pub fn up_to(&self, positions: impl IntoIterator<Item = (LogId, u64)>) -> Cut {
        let mut cut = Cut::default();
        for (log, seq) in positions {
            let branches = self.branches().filter(|(_, it)| it.tip.log == log && it.start < seq);
            branches.for_each(|(tip, _)| _ = cut.raise(Place { seq: seq.min(tip.seq), ..tip }));
        }
        cut
    }

    /// Forgets the runs that end at `floor` or before it. It deletes them as one range, so that the
    /// store need not keep them in memory.
    pub fn forget_up_to(&mut self, rows: &mut Rows, floor: Place) -> Result<()> {
        let before = Place { seq: self.root.pruned.get(floor.branch), ..floor };
        let mut last =
            Place { seq: before.seq.max(self.root.branches[floor.branch].start), ..floor };
        let (mut last_segment, mut fact_bytes) = (None, 0);
        while last.seq < floor.seq
            && let segment = self.segment(rows, Place { seq: last.seq + 1, ..floor })?
            && segment.run.last() <= floor.seq
        {
            last.seq = segment.run.last();
            self.root.bytes = self.root.bytes.saturating_sub(segment.run.weight_bytes());
            fact_bytes += self.segment_key(last).row_bytes(&segment);
            last_segment = Some(segment);
        }
        let Some(mut segment) = last_segment else { return Ok(()) };
        let (index, run) = (&mut segment.index, &mut segment.run);
        index.ids.drain(..index.ids.len() - 1);
        run.skip(0, run.previous);
        (index.first, run.first, run.bodies) =
            (last.seq, last.seq, vec![FactBody::Held(Vec::new())]);
        rows.delete(&self.segment_key(before))?;
        rows.delete_range(&self.segment_key(before), &self.segment_key(last).next())?;
        rows.put(&self.segment_key(last), &segment)?;
        self.tally(rows);
        self.root.fact_bytes = self.root.fact_bytes.saturating_sub(fact_bytes);
        self.dirty |= self.root.pruned.raise(last);
        Ok(())
    }

    /// Drops the rows that stand for forgotten facts, before the other runs are offered again.
    pub fn drop_forgotten_rows(&self, rows: &mut Rows) -> Result<()> {
        self.root.pruned.places().try_for_each(|last| {
            let first = self.segment_key(Place { seq: 0, ..last });
            rows.delete_range(&first, &self.segment_key(last).next())
        })
    }

    /// A replica under the next prefix, with the commits, the open agreement and the words but no facts.
    /// The runs that are not forgotten stay under the old prefix, to be offered again.
    pub fn without_facts(&self, rows: &mut Rows) -> Result<Self> {
        let (old, mut new) = (self.root.number, Self::empty(self.id));
        for number in 0..self.root.chain {
            let beginning = self.beginning(rows, number)?;
            if new.offer_beginning(rows, number, &beginning, || old + 1)? != Verdict::Stored {
                return Err(missing());
            }
            new.news.clear();
        }
        for item in self.root.recent.iter().filter(|item| item.slot.kind != Kind::Receipt) {
            let statement = rows.need(&self.slot_key(item.slot))?;
            rows.delete(&self.slot_key(item.slot))?;
            new.keep_statement(rows, &statement)?;
        }
        self.move_words_to(&new, rows)?;
        self.drop_forgotten_rows(rows)?;
        rows.delete_range(&RowKey::journal(old), &self.key(Table::Statement))?;
        rows.take_growth(old);
        new.news.clear();
        Ok(new)
    }
}
