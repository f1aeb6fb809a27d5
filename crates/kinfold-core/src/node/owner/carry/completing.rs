//! Completing a removed device's batch that an edit has settled in part (R1, R11).
//!
//! A device of 0.9.0 descends from the one write that it edits. The rest of that batch would stay orphans, so another
//! device adopts it with a base. A thief gains nothing, since he could have put those writes first.
//!
//! It adopts no write that vacates its key, since the owner may have dismissed the value's new name on a device that
//! has yet to say so. Only if the settled part has taken the old name of each value that moves is the rest safe.

use crate::journal::{Journal, Place};
use crate::node::Owner;
use crate::node::owner::values::body::Mutation;
use crate::statement::Statement;
use crate::{Head, Result};

impl Owner<'_> {
    /// The last write of each such batch.
    pub(in crate::node::owner) fn batches_to_complete(
        &mut self,
        journal: &Journal,
    ) -> Result<Vec<Head>> {
        let mut heads = Vec::new();
        for (tip, branch) in journal.branches() {
            let part = Place { seq: journal.root.settled.get(tip.branch), ..tip };
            if (branch.start + 1..tip.seq).contains(&part.seq)
                && !journal.epoch.has_device(branch.tip.log.seat)
                && let Some(last) = self.last_of_batch(journal, part)?.filter(|it| *it != part)
                && self.is_settled_only_by_edit(journal, part)?
                && self.may_adopt(journal, part, last)?
            {
                heads.push(journal.head_at(&mut self.env.rows, last)?);
            }
        }
        Ok(heads)
    }

    /// Whether each write after `part` and up to `last` is still an orphan, and none vacates its key unless they have
    /// the last name of each value that has moved to them, and there is such a value.
    fn may_adopt(&mut self, journal: &Journal, part: Place, last: Place) -> Result<bool> {
        let (batch, mut puts, mut vacates) = (self.batch_up_to(journal, last)?, Vec::new(), false);
        for (place, plain) in batch.into_iter().filter(|(place, _)| place.seq > part.seq) {
            match self.orphan_at(journal, place)? {
                Some((_, write)) => puts.extend(write.bytes.map(|it| (write.head(journal), it))),
                None if self.key_at(journal, place)?.is_some() => return Ok(false),
                None => {}
            }
            vacates |= Mutation::decode(&plain).is_some_and(|it| it.vacates());
        }
        if !vacates {
            return Ok(true);
        }
        let mut has_last_name = false;
        for put in puts {
            for name in self.old_names(journal, put, &[])? {
                if !name.is_vacated {
                    return Ok(false);
                }
                has_last_name = true;
            }
        }
        Ok(has_last_name)
    }

    /// Whether the closings of its seat's removal lack the write at `place`, and an edit that knew of no removal has
    /// settled it. A thief could otherwise have any write of his call itself the first of a batch, and add the rest later.
    fn is_settled_only_by_edit(&mut self, journal: &Journal, place: Place) -> Result<bool> {
        let (rows, seat) = (&mut self.env.rows, journal.seat_at(place));
        let Some(left) = journal.tenure(rows, seat)?.and_then(|it| it.left) else {
            return Ok(false);
        };
        let Some(closings) = journal.take_over(rows, left)? else { return Ok(false) };
        let closed = closings.iter().filter_map(Statement::closing).flat_map(|it| &it.heads);
        if journal.find_held(rows, &Vec::from_iter(closed.copied()))?.ancestors.has(place) {
            return Ok(false);
        }
        let Some(key) = self.any_key_at(journal, place)? else { return Ok(false) };
        let (newest, mut edits) = (self.newest(journal, &key)?, Vec::new());
        self.visit_history(journal, &key, newest, |write| {
            let is_edit =
                journal.root.settled.has(write.place) && journal.seat_at(write.place) != seat;
            edits.extend(is_edit.then_some(write.place));
        })?;
        for edit in edits {
            let lineage = journal.closure(&mut self.env.rows, edit)?;
            if lineage.based < left && lineage.ancestors.has(place) {
                return Ok(true);
            }
        }
        Ok(false)
    }
}
