//! Reading the index for a survey, in steps that are saved, so that short wakes get through it.
//!
//! What was replaced stays replaced, so the finds of an earlier step hold however old they are.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::{ByLog, Finds, Named, Survey, has};
use crate::ids::{decode, encode};
use crate::journal::{Cut, Journal};
use crate::limits::CHUNK_BYTES;
use crate::node::Owner;
use crate::node::owner::successor::origin::{Ended, SaveId};
use crate::node::owner::values::riders;
use crate::node::owner::values::writes::{AllWrites, Write};
use crate::proposal::Span;
use crate::rows::{Table, unreadable};
use crate::{Head, Lane, Result};

/// A step ends with the key at which it has done this much: some tens of milliseconds.
const STEP_WORK: u64 = 1 << 16;
/// A write costs 1, and this if it must be ranked against those of other branches.
const RANK_WORK: u64 = 16;
const ROW_BYTES_MAX: usize = 32 << 10;

/// The first row of a survey that is under way.
#[derive(Serialize, Deserialize)]
struct Progress {
    covered: Cut,
    /// Where the rest of the index begins.
    from: Vec<u8>,
    /// How many rows follow, which together hold the finds so far.
    rows: u64,
}

/// The finds, and what a step needs to know of each branch.
struct Step<'a> {
    journal: &'a Journal,
    released: ByLog,
    named: Named,
    is_forked: Vec<bool>,
    finds: Finds,
    /// Of the key that it is at: the copies that settled writes follow, and the originals of the
    /// copies that would show if those went (R20).
    replaced_copies: Vec<Write>,
    standing: Vec<SaveId>,
}

impl Owner<'_> {
    /// Reads the whole index at once.
    pub(in crate::node) fn survey(&mut self, journal: &Journal) -> Result<Survey> {
        let mut step = self.begin_step(journal, Finds::default())?;
        while self.read_index(&mut step, &[], u64::MAX)?.is_some() {}
        Ok(step.into_survey(covered(journal)))
    }

    /// Takes the survey a step further, unless this flush has had its step. Returns it once it is whole.
    pub(in crate::node::owner) fn step_survey(
        &mut self,
        journal: &Journal,
    ) -> Result<Option<Survey>> {
        if self.env.upkeep.unfinished.contains(&journal.id) {
            return Ok(None);
        }
        let table = journal.key(Table::Survey);
        let (first, end) = (table.clone().number(0), table.clone().end());
        let mut progress = match self.env.rows.first_sealed(&first, &first.clone().next(), false)? {
            Some((_, row)) => decode(&row).ok_or_else(unreadable)?,
            None => Progress { covered: covered(journal), from: Vec::new(), rows: 0 },
        };
        let mut finds = Finds::default();
        if progress.rows > 0 {
            let rows =
                (1..=progress.rows).map(|row| self.env.rows.need(&table.clone().number(row)));
            let bytes = rows.collect::<Result<Vec<Vec<u8>>>>()?.concat();
            let is_held = |it: &Finds| {
                let hiding = it.hides.iter().flatten().map(|it| &it.branch);
                it.dead.keys().chain(hiding).all(|it| *it < journal.root.branches.len())
            };
            match decode(&bytes).filter(is_held) {
                Some(so_far) => finds = so_far,
                // An earlier release has begun it.
                None => progress.from.clear(),
            }
            self.env.rows.delete_range(&table, &end)?;
        }
        let mut step = self.begin_step(journal, finds)?;
        let Some(from) = self.read_index(&mut step, &progress.from, STEP_WORK)? else {
            return Ok(Some(step.into_survey(progress.covered)));
        };
        for (row, bytes) in (1..).zip(encode(&step.finds).chunks(ROW_BYTES_MAX)) {
            self.env.rows.put(&table.clone().number(row), &bytes)?;
            progress.rows = row;
        }
        // It names a key.
        self.env.rows.put_sealed(&first, &encode(&Progress { from, ..progress }))?;
        self.env.upkeep.unfinished.insert(journal.id);
        Ok(None)
    }

    fn begin_step<'a>(&mut self, journal: &'a Journal, finds: Finds) -> Result<Step<'a>> {
        let (mut released, mut branches) = (ByLog::new(), BTreeMap::<_, usize>::new());
        let logs = || journal.root.branches.iter().map(|branch| branch.tip.log);
        logs().for_each(|log| *branches.entry(log).or_default() += 1);
        for &log in branches.keys() {
            let (positions, last) = (released.entry(log).or_default(), journal.highest(log));
            journal.visit_released(&mut self.env.rows, log, 0, |span| {
                positions.add(span, last);
                span.end() <= last
            })?;
        }
        let is_forked = logs().map(|log| branches[&log] > 1).collect();
        let named = self.env.named_by_waiting(journal, false)?;
        let (replaced_copies, standing) = Default::default();
        Ok(Step { journal, released, named, is_forked, finds, replaced_copies, standing })
    }

    /// Sorts the writes of the keys `from` there on. Returns where to go on, unless that was all.
    fn read_index(
        &mut self,
        step: &mut Step,
        from: &[u8],
        mut work: u64,
    ) -> Result<Option<Vec<u8>>> {
        let journal = step.journal;
        let mut writes = AllWrites::at(journal, &mut self.env.rows, from)?;
        // One key's last settled write in each branch.
        let mut settled = Vec::<Write>::new();
        while work > 0
            && writes.visit_key(&mut self.env.rows, |write| {
                work = work.saturating_sub(1);
                step.note_copy(&write);
                if !journal.root.settled.has(write.place) {
                    step.standing.extend(write.originals());
                    step.keep(write);
                } else if settled.last().is_some_and(|it| it.place.branch == write.place.branch) {
                    step.note_replaced(write);
                } else {
                    settled.push(write);
                }
            })?
        {
            if let Some(head) =
                writes.name_in(riders::CONTEXT).as_deref().and_then(riders::named_by)
            {
                for rider in std::mem::take(&mut settled) {
                    match self.needs_hiding(journal, &head, &rider, &Cut::default())? {
                        true => step.keep(rider),
                        false => step.bury(rider),
                    }
                }
            }
            let mut replaced = Vec::new();
            if settled.len() > 1 {
                work = work.saturating_sub(RANK_WORK * settled.len() as u64);
                (settled, replaced) = self.rank(journal, settled)?;
            }
            if settled.iter().any(|it| it.spares().next().is_some())
                && let Some(key) = writes.key()
            {
                let count = self.add_spared(journal, &key, &mut settled, &mut replaced)?;
                // It has been buried already if a later write of its branch spares it.
                settled.iter().rev().take(count).for_each(|it| step.need(it.clone()));
            }
            for write in self.take_needed_lists(step, &settled, &mut replaced)? {
                step.keep_only_list(write);
            }
            replaced.into_iter().for_each(|write| step.note_replaced(write));
            step.sort_copies(&mut settled);
            settled.drain(..).for_each(|write| step.keep(write));
        }
        Ok(writes.rest().or_else(|| step.begins_recount().then(Vec::new)))
    }

    /// Takes out of a key's `replaced` writes those whose lists hide one that is not settled, and notes which
    /// [hide](super::hiding) one that is. The `current` writes carry on only the lists of their ancestors (R5).
    fn take_needed_lists(
        &mut self,
        step: &mut Step,
        current: &[Write],
        replaced: &mut Vec<Write>,
    ) -> Result<Vec<Write>> {
        let journal = step.journal;
        if replaced.is_empty()
            || current.iter().chain(&*replaced).all(|it| it.hashes().next().is_none())
        {
            return Ok(Vec::new());
        }
        let heads = Vec::from_iter(current.iter().map(|it| it.head(journal)));
        let below = journal.find_held(&mut self.env.rows, &heads)?.ancestors;
        let mut needed = Vec::new();
        for write in std::mem::take(replaced) {
            let mut is_needed = false;
            for head in write.hashes().filter(|it| !current.iter().any(|by| by.lists_hash(it.fact)))
            {
                if self.needs_hiding(journal, &head, &write, &below)? {
                    let hidden = journal.find(&mut self.env.rows, &head)?;
                    match hidden.filter(|it| journal.root.settled.has(*it)) {
                        Some(hidden) => step.finds.hides.push([write.place, hidden]),
                        None => is_needed = true,
                    }
                }
            }
            for stretch in write.stretches().filter(|it| {
                !below.has(write.place)
                    && journal.epoch.has_device(it.log.seat)
                    && journal.epoch.has_device(journal.seat_at(write.place))
            }) {
                let mut is_ended = self.is_within(journal, &stretch, &below)?;
                for by in current {
                    is_ended |= by.dismisses(journal, &mut self.env.rows, &stretch)?;
                }
                is_needed |= !is_ended && write.dismisses(journal, &mut self.env.rows, &stretch)?;
            }
            if is_needed { &mut needed } else { &mut *replaced }.push(write);
        }
        Ok(needed)
    }

    /// Whether the write `head` would show, now or once it settles, if `by` no longer named it. The current
    /// writes of its key descend from `below`.
    fn needs_hiding(
        &mut self,
        journal: &Journal,
        head: &Head,
        by: &Write,
        below: &Cut,
    ) -> Result<bool> {
        let rows = &mut self.env.rows;
        Ok(match journal.find(rows, head)?.filter(|it| journal.root.settled.has(*it)) {
            Some(place) => !below.has(place) && !journal.is_released(rows, place)?,
            // A thief could otherwise make up hashes, and so fill the quota for good.
            None => [head.log.seat, journal.seat_at(by.place)]
                .iter()
                .all(|it| journal.epoch.has_device(*it)),
        })
    }
}

impl Step<'_> {
    fn note_copy(&mut self, write: &Write) {
        let (journal, place) = (self.journal, write.place);
        if write.ends(true).next().is_some()
            && let log = write.head(journal).log
            && (journal.root.settled.has(place) || journal.epoch.has_device(log.seat))
            && !has(&self.released, log, place.seq)
        {
            self.finds.copies.raise(place);
        }
    }

    fn note_replaced(&mut self, write: Write) {
        if write.origin.is_some() { self.replaced_copies.push(write) } else { self.bury(write) }
    }

    /// Takes the ended copies out of a key's `current` writes. Each goes before what has ended it.
    fn sort_copies(&mut self, current: &mut Vec<Write>) {
        let (replaced, mut ended) = (std::mem::take(&mut self.replaced_copies), Ended::default());
        replaced.iter().for_each(|write| ended.add(write, true));
        current.iter().for_each(|write| ended.add(write, false));
        let hidden = Vec::from_iter(current.extract_if(.., |write| ended.has(write)));
        let is_held = |it: &&Write| !has(&self.released, it.head(self.journal).log, it.place.seq);
        let mut standing = std::mem::take(&mut self.standing);
        standing.extend(hidden.iter().filter(is_held).flat_map(Write::originals));
        for (writes, is_replaced) in [(replaced, true), (hidden, false)] {
            for write in writes {
                let is_needed = write.ends(is_replaced).any(|it| standing.contains(&it));
                if is_needed { self.keep(write) } else { self.bury(write) }
            }
        }
    }

    /// Keeps the last fact of a replaced write, and lets its chunks go.
    fn keep_only_list(&mut self, write: Write) {
        self.keep(Write { chunks: Vec::new(), ..write.clone() });
        self.bury_up_to(write.place.seq - 1, write);
    }

    fn bury(&mut self, write: Write) {
        self.bury_up_to(write.place.seq, write);
    }

    /// Lets those facts of a write go that are not past position `last`.
    fn bury_up_to(&mut self, last: u64, Write { place, chunks, bytes, .. }: Write) {
        let (branch, finds) = (&self.journal.root.branches[place.branch], &mut self.finds);
        let log = branch.tip.log;
        let mut add = |span: Span, bytes| {
            finds.dead.entry(place.branch).or_default().add(span, place.seq);
            if !has(&self.released, log, span.first) && !has(&finds.needed, log, span.first) {
                finds.reclaimable_bytes = finds.reclaimable_bytes.saturating_add(bytes);
                if self.named.get(&log).is_none_or(|named| !named.has(span.first)) {
                    finds.unnamed_bytes =
                        Some(finds.unnamed_bytes.unwrap_or(0).saturating_add(bytes));
                }
            }
        };
        let mut left_bytes = bytes.unwrap_or(0);
        for span in chunks {
            let bytes = left_bytes.min(span.count.saturating_mul(CHUNK_BYTES as u64));
            left_bytes -= bytes;
            if log.lane == Lane::Bulk && span.first > branch.start && span.end() <= place.seq {
                add(span, bytes);
            }
        }
        if place.seq <= last {
            add(Span { first: place.seq, count: 1 }, left_bytes);
        }
    }

    fn keep(&mut self, write: Write) {
        let branch = write.place.branch;
        if self.journal.root.branches[branch].tip.log.lane == Lane::Bulk || self.is_forked[branch] {
            self.need(write);
        }
    }

    /// Keeps the positions of a write, whatever else has buried them.
    fn need(&mut self, Write { place, chunks, .. }: Write) {
        let log = self.journal.root.branches[place.branch].tip.log;
        let (needed, last) = (self.finds.needed.entry(log).or_default(), self.journal.highest(log));
        let own = Span { first: place.seq, count: 1 };
        chunks.into_iter().chain([own]).for_each(|span| needed.add(span, last));
    }

    /// Starts the sums again if they may count a position that a later key turned out to need.
    fn begins_recount(&mut self) -> bool {
        let finds = &mut self.finds;
        let begins = !finds.is_recount
            && finds.dead.iter().any(|(branch, dead)| {
                let log = self.journal.root.branches[*branch].tip.log;
                finds.needed.get(&log).is_some_and(|needed| dead.meets(needed))
            });
        if begins {
            (finds.reclaimable_bytes, finds.unnamed_bytes, finds.is_recount) = (0, None, true);
        }
        begins
    }

    fn into_survey(self, covered: Cut) -> Survey {
        Survey { finds: self.finds, released: self.released, covered }
    }
}

fn covered(journal: &Journal) -> Cut {
    let mut covered = journal.root.settled.clone();
    covered.meet(&journal.root.local.indexed);
    covered
}
