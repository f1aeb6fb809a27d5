//! The catalog of a journal's parked writes.
//!
//! One row lists the parked branches. The rest is a map like the index, with the last write of each
//! key in each of those branches. So neither making nor reading it takes memory for each write.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::descent::Descent;
use crate::ids::{decode, encode};
use crate::journal::{Journal, Segment, Spans};
use crate::limits::DISMISSED_MAX;
use crate::node::env::stretches::{Imprint, Sitting, Stretch};
use crate::node::owner::values::body::{Dismissed, Envelope, Mutation};
use crate::node::owner::values::index::RESERVED;
use crate::node::owner::values::marks::vacates;
use crate::node::owner::values::writes::entry_key;
use crate::node::{Env, Owner};
use crate::packed::Loader;
use crate::proposal::Span;
use crate::rows::{RowKey, Rows, Table, unreadable};
use crate::{Head, JournalId, Key, LogId, Result};

/// About the most that making the map takes of the disk.
const MAP_BYTES_PER_FACT: u64 = 256;

/// Is shown a parked write with its key, and the number of its branch.
type Visitor<'a> = dyn FnMut(&mut Rows, Key, usize, ParkedWrite) -> Result<()> + 'a;

/// The first row.
#[derive(Serialize, Deserialize)]
pub(super) struct Catalog {
    pub branches: Vec<ParkedBranch>,
    /// Whether the map has been made. It takes room for each write, so it waits until it is needed.
    pub is_listed: bool,
    /// Set if a write was left out: how far the keys and those logs had come. It is made again if that changes.
    pub retry: Option<(u64, Option<u64>, u64)>,
    /// Whether a write was left out because its key was lacking.
    pub lacks_keys: bool,
    /// The first key that may still have an orphan, unless settled writes have replaced them all.
    pub rest: Option<Key>,
    /// How many of the branches the app has been told to have orphans.
    pub orphaned: usize,
}

#[derive(Serialize, Deserialize)]
pub(super) struct ParkedBranch {
    pub log: LogId,
    /// The start of its rows' keys.
    pub start: Vec<u8>,
    pub facts: Spans,
}

/// A parked put or delete.
#[derive(Clone, Serialize, Deserialize)]
pub(in crate::node) struct ParkedWrite {
    pub save: Head,
    /// The value's length, or `None` for a delete.
    pub bytes: Option<u64>,
    /// Its author's wall clock.
    pub saved_s: Option<u64>,
    /// The facts of other logs that sound runs show it to descend from.
    follows: Vec<(LogId, u64)>,
    sitting: Option<Sitting>,
    dismissed: Dismissed,
}

impl Catalog {
    pub fn is_cleared(&self) -> bool {
        self.rest.is_none()
    }

    /// The positions of `log` that were parked when this was made.
    pub fn positions(&self, log: LogId) -> Spans {
        self.branches.iter().filter(|it| it.log == log).flat_map(|it| it.facts.iter()).collect()
    }

    fn progress(&self, journal: &Journal) -> (u64, Option<u64>, u64) {
        let held = self.branches.iter().map(|it| journal.highest(it.log));
        let local = &journal.root.local;
        (local.keys, local.newest_key, held.fold(0, u64::wrapping_add))
    }
}

impl ParkedWrite {
    /// How a list names just this write.
    pub fn stretch(&self) -> Stretch {
        Stretch::of(self.save, Imprint::of(self.sitting, self.saved_s))
    }

    pub(super) fn vacates(&self) -> bool {
        vacates(self.bytes, Some(&self.dismissed))
    }

    /// Whether it lists the write of its key at `head` in another log, by hash or as `other`.
    pub(super) fn lists(&self, head: Head, other: &Stretch) -> bool {
        other.log != self.save.log
            && self.dismissed.iter().any(|it| it.covers(other) || it.hash() == Some(head))
    }

    /// Whether it descends from a fact at the position of `other`.
    pub(super) fn is_past(&self, other: &Head) -> bool {
        let own = (self.save.log, self.save.seq.saturating_sub(1));
        self.follows.iter().chain([&own]).any(|&(log, last)| log == other.log && other.seq <= last)
    }
}

impl Env {
    /// Has the catalog made again, since other runs are parked now.
    pub(in crate::node) fn forget_parked_writes(&mut self, id: JournalId) -> Result<()> {
        let (from, to) = (catalog_key(id), catalog_key(id).end());
        match self.rows.first_bytes(&from, &to)? {
            Some(_) => self.rows.delete_range(&from, &to),
            None => Ok(()),
        }
    }
}

impl Owner<'_> {
    /// The catalog, unless nothing is parked. It is made when it is first needed.
    pub(super) fn catalog(&mut self, journal: &Journal) -> Result<Option<Catalog>> {
        if self.reader(journal).parked.is_empty || self.env.parked(journal.id)?.is_empty() {
            self.reader(journal).parked.is_empty = true;
            return Ok(None);
        }
        let row = catalog_key(journal.id);
        let stored = self.env.rows.first_sealed(&row, &row.clone().next(), true)?;
        match stored.map(|(_, it)| decode::<Catalog>(&it).ok_or_else(unreadable)).transpose()? {
            Some(it) if it.retry.is_none_or(|then| then == it.progress(journal)) => Ok(Some(it)),
            stale => self.make_catalog(journal, stale.is_some_and(|it| it.is_listed)).map(Some),
        }
    }

    /// The catalog with its map, if the disk has room for that.
    pub(super) fn listed_catalog(&mut self, journal: &Journal) -> Result<Option<Catalog>> {
        let Some(catalog) = self.catalog(journal)? else { return Ok(None) };
        let facts: u64 =
            catalog.branches.iter().flat_map(|it| it.facts.iter()).map(|it| it.count).sum();
        let map_bytes = facts.saturating_mul(MAP_BYTES_PER_FACT);
        let lacks_room =
            !catalog.is_listed && self.env.upkeep.free_bytes.is_some_and(|free| free < map_bytes);
        self.reader(journal).parked.lacks_room = lacks_room;
        if catalog.is_listed || lacks_room {
            Ok(Some(catalog))
        } else {
            self.make_catalog(journal, true).map(Some)
        }
    }

    pub(super) fn store_catalog(&mut self, id: JournalId, catalog: &Catalog) -> Result<()> {
        self.env.rows.put_sealed(&catalog_key(id), &encode(catalog))
    }

    fn make_catalog(&mut self, journal: &Journal, is_listed: bool) -> Result<Catalog> {
        self.env.forget_parked_writes(journal.id)?;
        let cache = &mut self.reader(journal).parked;
        (cache.window, cache.vacating) = (None, None);
        let (mut starts, mut branches) = (Vec::new(), Vec::new());
        for number in self.env.parked(journal.id)? {
            starts.extend(Journal::logs_under(&mut self.env.rows, number)?);
        }
        for (log, start) in starts {
            let (mut from, mut facts) = (start.clone(), Vec::<Span>::new());
            while let Some(Segment { run, .. }) = self.next_run(&start, &mut from)? {
                (run.first..=run.last()).for_each(|seq| Span::extend(&mut facts, seq));
            }
            let start = start.into();
            branches.push(ParkedBranch { log, start, facts: facts.into_iter().collect() });
        }
        let rest = Some(Key::new("", ""));
        let mut catalog =
            Catalog { branches, is_listed, retry: None, lacks_keys: false, rest, orphaned: 0 };
        let mut map = Loader::new(map_key(journal.id), catalog_key(journal.id).bytes(&[1]));
        if is_listed {
            self.visit_parked(journal, &mut catalog, &mut |rows, key, branch, write| {
                map.add(rows, &entry_key(&key.context, &key.name, branch), &encode(&write))?;
                if map.is_full() { map.merge(rows, &mut |_, _, _| Ok(())) } else { Ok(()) }
            })?;
        }
        map.merge(&mut self.env.rows, &mut |_, _, _| Ok(()))?;
        self.store_catalog(journal.id, &catalog).map(|()| catalog)
    }

    /// Visits each parked write that is whole, and notes in the `catalog` why it has left any out.
    pub(super) fn visit_parked(
        &mut self,
        journal: &Journal,
        catalog: &mut Catalog,
        visit: &mut Visitor,
    ) -> Result<()> {
        let logs = BTreeSet::from_iter(catalog.branches.iter().map(|it| it.log));
        let mut descent = Descent::default();
        for start in catalog.branches.iter().map(|it| RowKey::from(&it.start[..])) {
            let mut from = start.clone();
            while let Some(Segment { run, .. }) = self.next_run(&start, &mut from)? {
                descent.add(&run, &logs);
            }
        }
        (0..catalog.branches.len())
            .try_for_each(|it| self.visit_branch(journal, catalog, it, &descent, visit))
    }

    fn visit_branch(
        &mut self,
        journal: &Journal,
        catalog: &mut Catalog,
        branch: usize,
        descent: &Descent,
        visit: &mut Visitor,
    ) -> Result<()> {
        let start = RowKey::from(&catalog.branches[branch].start[..]);
        let is_own = self.is_own_log(journal, catalog.branches[branch].log)?;
        // Another phone's write may be lost too, so it stands in for none of this one's.
        let mut same_side = BTreeSet::new();
        for log in catalog.branches.iter().map(|it| it.log) {
            same_side.extend((self.is_own_log(journal, log)? == is_own).then_some(log));
        }
        let mut from = start.clone();
        while let Some(Segment { run, index }) = self.next_run(&start, &mut from)? {
            let mut named = descent.below(run.log, run.first);
            named.retain(|log, _| same_side.contains(log));
            let mut is_broken = None;
            for ((seq, body), fact) in (run.first..).zip(&run.bodies).zip(index.ids) {
                // The deletes of one batch follow each other, and the next begins with a put.
                let was_broken = is_broken.take();
                let Some((envelope, _)) = Envelope::split(body.bytes()).filter(|it| !it.0.chunk)
                else {
                    continue;
                };
                let Some(plain) = self.open_body(journal, run.log, seq, body)? else {
                    catalog.lacks_keys |= self.data_key(journal, envelope.key_number)?.is_none();
                    catalog.retry = Some(catalog.progress(journal));
                    continue;
                };
                let write =
                    Mutation::checked(&plain).filter(|it| !it.context.starts_with(RESERVED));
                let Some(write) = write else { continue };
                let save = Head { log: run.log, seq, fact };
                if write.is_bound() {
                    is_broken = Some(
                        was_broken
                            .map_or_else(|| self.is_batch_broken(journal, catalog, save), Ok)?,
                    );
                }
                let is_void = is_broken == Some(true);
                if !self.has_all_chunks(journal, catalog, (save, &write))? || is_void {
                    catalog.retry = Some(catalog.progress(journal));
                    continue;
                }
                let follows = named.iter().map(|(log, seq)| (*log, *seq)).rev().take(DISMISSED_MAX);
                let parked = ParkedWrite {
                    save,
                    bytes: write.value.bytes(),
                    saved_s: write.saved_s,
                    follows: follows.collect(),
                    sitting: write.sitting,
                    dismissed: write.dismissed.unwrap_or_default(),
                };
                visit(&mut self.env.rows, Key::new(write.context, write.name), branch, parked)?;
            }
        }
        Ok(())
    }

    /// The next run of the branch whose rows have that `start`. It moves `from` past it.
    fn next_run(&mut self, start: &RowKey, from: &mut RowKey) -> Result<Option<Segment>> {
        while let Some((row, segment)) =
            self.env.rows.scan::<Segment>(from, &start.clone().end(), 1)?.pop()
        {
            *from = row.next();
            if segment.run.is_well_formed() {
                return Ok(Some(segment));
            }
        }
        Ok(None)
    }
}

fn catalog_key(id: JournalId) -> RowKey {
    RowKey::new(0, Table::ParkedWrites).bytes(&id.0)
}

pub(super) fn map_key(id: JournalId) -> RowKey {
    catalog_key(id).bytes(&[2])
}
