//! Reading the index for a survey, in steps that are saved, so that short wakes get through it.
//!
//! What was replaced stays replaced, so the finds of an earlier step hold however old they are.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::{Named, Survey};
use crate::ids::{decode, encode};
use crate::journal::{Cut, Journal};
use crate::limits::CHUNK_BYTES;
use crate::node::Node;
use crate::node::owner::writes::{AllWrites, Write};
use crate::proposal::Span;
use crate::rows::{Table, unreadable};
use crate::{Lane, LogId, Result};

/// A step ends with the key at which it has done this much: some tens of milliseconds.
const STEP_WORK: u64 = 1 << 16;
/// A write costs 1, and this if it must be ranked against those of other branches.
const RANK_WORK: u64 = 16;
const ROW_FINDS_MAX: usize = 4096;

/// The first row of a survey that is under way.
#[derive(Serialize, Deserialize)]
struct Progress {
    covered: Cut,
    /// Where the rest of the index begins.
    from: Vec<u8>,
    /// How many rows of finds follow.
    rows: u64,
}

/// Positions in one branch.
#[derive(Serialize, Deserialize)]
struct Find {
    branch: usize,
    span: Span,
    /// The length of their part of a value that was replaced, or `None` if they are needed.
    dead_bytes: Option<u64>,
}

/// What a step has found, and what it needs to know of each branch.
struct Finds<'a> {
    journal: &'a Journal,
    released: Named,
    is_forked: Vec<bool>,
    found: Vec<Find>,
}

impl Node {
    /// Reads the whole index at once.
    pub(in crate::node) fn survey(&mut self, journal: &Journal) -> Result<Survey> {
        let mut finds = self.no_finds(journal)?;
        self.read_index(&mut finds, &[], u64::MAX)?;
        Ok(finds.into_survey(covered(journal)))
    }

    /// Takes the survey a step further, unless this flush has had its step. Returns it once it is whole.
    pub(in crate::node::owner) fn step_survey(
        &mut self,
        journal: &Journal,
    ) -> Result<Option<Survey>> {
        if self.upkeep.unfinished.contains(&journal.id) {
            return Ok(None);
        }
        let table = journal.key(Table::Survey);
        let (first, end) = (table.clone().number(0), table.clone().end());
        let mut progress = match self.rows.first_sealed(&first, &first.clone().next(), false)? {
            Some((_, row)) => decode(&row).ok_or_else(unreadable)?,
            None => Progress { covered: covered(journal), from: Vec::new(), rows: 0 },
        };
        let mut finds = self.no_finds(journal)?;
        if let Some(rest) = self.read_index(&mut finds, &progress.from, STEP_WORK)? {
            for found in finds.found.chunks(ROW_FINDS_MAX) {
                progress.rows += 1;
                self.rows.put(&table.clone().number(progress.rows), &found)?;
            }
            // It names a key.
            self.rows.put_sealed(&first, &encode(&Progress { from: rest, ..progress }))?;
            self.upkeep.unfinished.insert(journal.id);
            return Ok(None);
        }
        for row in 1..=progress.rows {
            finds.found.extend(self.rows.need::<Vec<Find>>(&table.clone().number(row))?);
        }
        if finds.found.iter().any(|find| find.branch >= journal.root.branches.len()) {
            return Err(unreadable());
        }
        if !progress.from.is_empty() {
            self.rows.delete_range(&table, &end)?;
        }
        Ok(Some(finds.into_survey(progress.covered)))
    }

    fn no_finds<'a>(&mut self, journal: &'a Journal) -> Result<Finds<'a>> {
        let (mut released, mut branches) = (Named::new(), BTreeMap::<LogId, usize>::new());
        let logs = || journal.root.branches.iter().map(|branch| branch.tip.log);
        for log in logs() {
            released.insert(log, journal.released(&mut self.rows, log)?);
            *branches.entry(log).or_default() += 1;
        }
        let is_forked = logs().map(|log| branches[&log] > 1).collect();
        Ok(Finds { journal, released, is_forked, found: Vec::new() })
    }

    /// Sorts the writes of the keys `from` there on. Returns where to go on, if `work` ran out.
    fn read_index(
        &mut self,
        finds: &mut Finds,
        from: &[u8],
        mut work: u64,
    ) -> Result<Option<Vec<u8>>> {
        let journal = finds.journal;
        let mut writes = AllWrites::at(journal, &mut self.rows, from)?;
        // One key's last settled write in each branch.
        let mut settled = Vec::<Write>::new();
        while work > 0
            && writes.visit_key(&mut self.rows, |write| {
                work = work.saturating_sub(1);
                if !journal.root.settled.has(write.place) {
                    finds.keep(write);
                } else if settled.last().is_some_and(|it| it.place.branch == write.place.branch) {
                    finds.bury(write);
                } else {
                    settled.push(write);
                }
            })?
        {
            if settled.len() > 1 {
                work = work.saturating_sub(RANK_WORK * settled.len() as u64);
                let (current, replaced) = self.rank(journal, std::mem::take(&mut settled))?;
                replaced.into_iter().for_each(|write| finds.bury(write));
                settled = current;
            }
            settled.drain(..).for_each(|write| finds.keep(write));
        }
        Ok(writes.rest())
    }
}

impl Finds<'_> {
    fn bury(&mut self, Write { place, chunks, bytes, .. }: Write) {
        let branch = &self.journal.root.branches[place.branch];
        // A release names positions, so in a forked log it may have been another branch's.
        let mut add = |span: Span, bytes| {
            if self.is_forked[place.branch] || !self.released[&branch.tip.log].covers(span) {
                self.found.push(Find { branch: place.branch, span, dead_bytes: Some(bytes) });
            }
        };
        let mut left_bytes = bytes.unwrap_or(0);
        for span in chunks {
            let bytes = left_bytes.min(span.count.saturating_mul(CHUNK_BYTES as u64));
            left_bytes -= bytes;
            if branch.tip.log.lane == Lane::Bulk
                && span.first > branch.start
                && span.end() <= place.seq
            {
                add(span, bytes);
            }
        }
        add(Span { first: place.seq, count: 1 }, left_bytes);
    }

    fn keep(&mut self, Write { place, chunks, .. }: Write) {
        let (branch, own) = (place.branch, Span { first: place.seq, count: 1 });
        if self.journal.root.branches[branch].tip.log.lane == Lane::Bulk || self.is_forked[branch] {
            let spans = chunks.into_iter().chain([own]);
            self.found.extend(spans.map(|span| Find { branch, span, dead_bytes: None }));
        }
    }

    fn into_survey(self, covered: Cut) -> Survey {
        let branches = &self.journal.root.branches;
        let (mut dead, mut needed) =
            (vec![Vec::new(); branches.len()], BTreeMap::<_, Vec<_>>::new());
        for Find { branch, span, dead_bytes } in self.found {
            match dead_bytes {
                Some(bytes) => dead[branch].push((span, bytes)),
                None => needed.entry(branches[branch].tip.log).or_default().push(span),
            }
        }
        let needed = needed.into_iter().map(|(log, spans)| (log, spans.into_iter().collect()));
        Survey { dead, needed: needed.collect(), released: self.released, covered }
    }
}

fn covered(journal: &Journal) -> Cut {
    let mut covered = journal.root.settled.clone();
    covered.meet(&journal.root.local.indexed);
    covered
}
