//! Copies of values that had been replaced in the former journal (R20).
//!
//! Each device looks every copy up in the [lists](super::replaced) of replaced saves. One that keeps
//! the former journal also looks in its logs, which needs no settled list, and 0.8.0 wrote none.

use std::collections::BTreeSet;

use super::origin::{Original, SaveId};
use super::{Copying, PAGE_KEYS, latest};
use crate::journal::{Cut, Journal, Place};
use crate::node::Owner;
use crate::node::owner::values::body::{Envelope, Mutation};
use crate::node::owner::values::index::RESERVED;
use crate::rows::{Dirty, Table};
use crate::{Hash, Key, Result, Scope, Version};

impl Owner<'_> {
    /// Ends the outdated copies among the facts of `successor` that are new since the last call, or
    /// among all if a list is new.
    pub(in crate::node) fn end_outdated_copies(
        &mut self,
        mut former: Option<&mut Journal>,
        successor: &mut Journal,
    ) -> Result<()> {
        let lists = self.lists_of_replaced(successor)?;
        if lists.is_empty() && former.is_none() {
            return Ok(());
        }
        let (table, saves) = (successor.key(Table::CopiesChecked), lists.iter().map(|it| it.save));
        let row = table.clone().number(Hash::of("kinfold 1 lists", &Vec::from_iter(saves)).short());
        loop {
            let checked = self.home.rows.get::<Cut>(&row)?.unwrap_or_default();
            let (copies, read) = self.copies_beyond(successor, &checked)?;
            if checked.covers(&read) {
                return Ok(());
            }
            if !copies.is_empty() {
                self.check_shows_replaced(successor)?;
                self.end_listed(successor, &copies, &lists)?;
                if let Some(former) = &mut former {
                    self.end_replaced(former, successor, &copies)?;
                }
            }
            // Checking again does no harm, so this is worth no sync of its own.
            let (before, rows) = (self.home.rows.dirty, &mut self.home.rows);
            if checked == Cut::default() {
                rows.delete_range(&table, &table.clone().end())?;
            }
            rows.put(&row, &read)?;
            rows.dirty = if before == Dirty::Yes { before } else { Dirty::Hearsay };
        }
    }

    fn end_listed(
        &mut self,
        successor: &mut Journal,
        copies: &[(Key, Original)],
        lists: &[Version],
    ) -> Result<()> {
        // A value in doubt shows in no read, and has a note that must go with it.
        let copies = copies.iter().filter(|(key, _)| !key.context.starts_with(RESERVED));
        let originals = BTreeSet::from_iter(copies.clone().map(|(_, of)| of.id));
        let listed = self.find_listed(successor, lists, &originals)?;
        let (mut none, mut pass) =
            (Journal::empty(successor.id), self.begin_pass(successor, None)?);
        self.copying(&mut none, successor, &mut pass, |copying| {
            let mut outdated = copies.filter(|(_, of)| listed.contains(&of.id));
            outdated.try_for_each(|(key, of)| copying.end_if_shown(key, of.id))
        })
    }

    fn end_replaced(
        &mut self,
        former: &mut Journal,
        successor: &mut Journal,
        copies: &[(Key, Original)],
    ) -> Result<()> {
        self.open_former(former)?;
        let copied = self.copied_from(successor, former.id, Scope::Latest)?;
        // A release may be the work of a thief, unless the marks cover all that it follows.
        let heeds_releases = copied.as_ref().is_some_and(|it| it.covers(former))
            && former.has_settled_releases(&mut self.home.rows)?;
        let mut pass = self.begin_pass(successor, copied)?;
        self.copying(former, successor, &mut pass, |copying| {
            copies.iter().try_for_each(|(key, of)| copying.end_if_outdated(key, of, heeds_releases))
        })
    }

    /// A page of the copies beyond `cut`, and how far that reaches.
    fn copies_beyond(
        &mut self,
        journal: &Journal,
        cut: &Cut,
    ) -> Result<(Vec<(Key, Original)>, Cut)> {
        let (mut copies, mut read) = (Vec::new(), cut.clone());
        for Place { branch, seq } in journal.root.local.indexed.places() {
            for seq in cut.get(branch).max(journal.root.branches[branch].start) + 1..=seq {
                copies.extend(self.copy_at(journal, Place { branch, seq })?);
                read.raise(Place { branch, seq });
                if copies.len() == PAGE_KEYS {
                    return Ok((copies, read));
                }
            }
        }
        Ok((copies, read))
    }

    fn copy_at(&mut self, journal: &Journal, place: Place) -> Result<Option<(Key, Original)>> {
        let run = self.take_run_at(journal, place)?;
        let body = &run.bodies[(place.seq - run.first.seq) as usize];
        let is_write = Envelope::split(body.bytes()).is_some_and(|(envelope, _)| !envelope.chunk);
        self.reader(journal).keep(run);
        let plain = if is_write { self.plaintext(journal, place)? } else { None };
        let write = plain.as_deref().and_then(Mutation::decode);
        Ok(write.and_then(|it| Some((Key::new(it.context, it.name), it.origin?.original?))))
    }
}

impl Copying<'_, '_> {
    /// A key with a write beyond the marks waits for the owner's word, since that may be a thief's.
    fn end_if_outdated(&mut self, key: &Key, of: &Original, heeds_releases: bool) -> Result<()> {
        if !self.is_replaced(key, of, heeds_releases)? || self.has_uncovered_write(key)? {
            return Ok(());
        }
        self.end_if_shown(key, of.id)
    }

    fn end_if_shown(&mut self, key: &Key, original: SaveId) -> Result<()> {
        let newest = self.owner.newest(self.successor, key)?;
        let (held, orphans) = self.owner.current(self.successor, key, newest, Scope::Latest)?;
        if held.iter().chain(&orphans).any(|it| it.copy_of() == Some(original)) {
            self.write_copies(key, &held, &[], &[original])?;
        }
        Ok(())
    }

    /// Whether the former journal holds `original`, and its log shows that to be replaced.
    pub(super) fn is_replaced(
        &mut self,
        key: &Key,
        original: &Original,
        heeds_releases: bool,
    ) -> Result<bool> {
        self.read(|owner, former| {
            if latest(owner, former, key)?.iter().any(|it| SaveId::of(it.save.fact) == original.id)
            {
                return Ok(false);
            }
            let (newest, rows) = (owner.newest(former, key)?, &mut owner.home.rows);
            let Some((place, head)) = original.find(former, rows)? else { return Ok(false) };
            for write in newest.iter().filter(|it| it.place != place) {
                if former.closure(rows, write.place)?.ancestors.has(place) {
                    return Ok(true);
                }
            }
            // A write can replace a lost save without descending from it. A release names only positions.
            Ok(heeds_releases
                && (former.root.settled.has(place) && !former.is_forked(head.log))
                && former.is_compacted(rows, &head)?)
        })
    }
}
