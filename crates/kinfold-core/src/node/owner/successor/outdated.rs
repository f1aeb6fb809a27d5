//! Copies of values that had been replaced in the former journal (R20).
//!
//! Each device looks every copy up in the [lists](super::replaced) of replaced saves. One that keeps
//! the former journal also looks in its logs, which needs no settled list, and 0.8.0 wrote none.

use std::collections::BTreeSet;

use super::doubts::is_aside;
use super::origin::{Origin, Original};
use super::planning::Plan;
use super::{Copying, PAGE_KEYS, latest};
use crate::journal::{Cut, Journal, Place};
use crate::node::Owner;
use crate::node::owner::values::body::Mutation;
use crate::node::owner::values::index::RESERVED;
use crate::rows::{Dirty, Table};
use crate::{Hash, Key, Result, Scope, Version};

/// A page of copies is from at most this many logs, so that their heads fit in a tally.
const PAGE_LOGS: usize = 256;

/// A write that stands for a former save, or ends some.
pub(super) struct Copy {
    pub place: Place,
    key: Key,
    pub origin: Origin,
}

impl Owner<'_> {
    /// Ends the outdated copies among the facts of `successor` that are new since the last call, or
    /// among all if a list is new. It takes one page of them in each flush.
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
        while !self.env.upkeep.unfinished.contains(&successor.id) {
            let checked = self.env.rows.get::<Cut>(&row)?.unwrap_or_default();
            let (copies, read) =
                self.copies_between(successor, &checked, &successor.root.local.indexed)?;
            let copies = copies.into_iter().filter_map(|it| Some((it.key, it.origin.original?)));
            let copies = Vec::from_iter(copies);
            if checked.covers(&read) {
                break;
            }
            let has_more = !read.covers(&successor.root.local.indexed);
            if !copies.is_empty() {
                self.check_shows_replaced(successor)?;
                self.end_listed(successor, &copies, &lists)?;
                if let Some(former) = &mut former {
                    let keys = BTreeSet::from_iter(copies.iter().map(|(key, _)| key));
                    self.reviewing(former, successor, |copying| {
                        keys.into_iter().try_for_each(|key| copying.end_if_outdated(key))
                    })?;
                }
            }
            // Checking again does no harm, so this is worth no sync of its own.
            let (before, rows) = (self.env.rows.dirty, &mut self.env.rows);
            if checked == Cut::default() {
                rows.delete_range(&table, &table.clone().end())?;
            }
            rows.put(&row, &read)?;
            rows.dirty = if before == Dirty::Yes { before } else { Dirty::Hearsay };
            self.env.upkeep.unfinished.extend(has_more.then_some(successor.id));
        }
        Ok(())
    }

    fn end_listed(
        &mut self,
        successor: &mut Journal,
        copies: &[(Key, Original)],
        lists: &[Version],
    ) -> Result<()> {
        let originals = BTreeSet::from_iter(copies.iter().flat_map(|(_, of)| of.names()));
        let listed = self.find_listed(successor, lists, &originals)?;
        let (doubted, shown): (Vec<_>, Vec<_>) = copies
            .iter()
            .filter(|(_, of)| of.names().any(|name| listed.contains(&name)))
            .partition(|(key, _)| key.context.starts_with(RESERVED));
        for (key, _) in doubted.into_iter().filter(|(key, _)| is_aside(key)) {
            if !latest(self, successor, key)?.is_empty() {
                let ended = self.end_doubt(successor, key);
                self.seal(successor).and(ended)?;
            }
        }
        let (mut none, mut pass) =
            (Journal::empty(successor.id), self.begin_review(successor, None)?);
        self.copying(&mut none, successor, &mut pass, |copying| {
            shown.into_iter().try_for_each(|(key, of)| copying.end_if_shown(key, of))
        })
    }

    /// Runs `work` that nobody has asked for.
    pub(super) fn reviewing(
        &mut self,
        former: &mut Journal,
        successor: &mut Journal,
        work: impl FnOnce(&mut Copying<'_, '_>) -> Result<()>,
    ) -> Result<()> {
        self.open_former(former)?;
        let copied = self.copied_from(successor, former.id, Scope::Latest)?;
        // A release may be the work of a thief, unless the marks cover all that it follows.
        let heeds_releases = copied.as_ref().is_some_and(|it| it.covers(former))
            && former.has_settled_releases(&mut self.env.rows)?;
        let mut pass = self.begin_review(successor, copied)?;
        pass.heeds_releases = heeds_releases;
        self.copying(former, successor, &mut pass, work)
    }

    /// A page of the copies beyond `from` and within `to`, and how far that reaches.
    pub(super) fn copies_between(
        &mut self,
        journal: &Journal,
        from: &Cut,
        to: &Cut,
    ) -> Result<(Vec<Copy>, Cut)> {
        let (mut copies, mut read, mut names) = (Vec::new(), from.clone(), 0);
        let mut logs = BTreeSet::new();
        for Place { branch, seq } in to.places() {
            for seq in from.get(branch).max(journal.root.branches[branch].start) + 1..=seq {
                read.raise(Place { branch, seq });
                let Some(copy) = self.copy_at(journal, Place { branch, seq })? else { continue };
                names += copy.origin.names().count();
                logs.insert(branch);
                copies.push(copy);
                if names >= PAGE_KEYS || logs.len() == PAGE_LOGS {
                    return Ok((copies, read));
                }
            }
        }
        Ok((copies, read))
    }

    pub(super) fn copy_at(&mut self, journal: &Journal, place: Place) -> Result<Option<Copy>> {
        let plain = self.write_at(journal, place)?;
        let write = plain.as_deref().and_then(Mutation::decode);
        Ok(write.and_then(|it| {
            let origin = it.origin.filter(|it| it.names().next().is_some())?;
            Some(Copy { place, key: Key::new(it.context, it.name), origin })
        }))
    }
}

impl Copying<'_, '_> {
    fn end_if_outdated(&mut self, key: &Key) -> Result<()> {
        let Some(plan) = self.plan_unasked(key)? else { return Ok(()) };
        self.write_copies(
            key,
            &plan.held,
            &[],
            if plan.vacating.is_empty() { &plan.outdated } else { &[] },
        )
    }

    /// The plan for `key`, if what it finds replaced may go unasked. A key with a write beyond the
    /// marks waits for the owner's word, since that may be a thief's.
    pub(super) fn plan_unasked(&mut self, key: &Key) -> Result<Option<Plan>> {
        if key.context.starts_with(RESERVED) || self.has_uncovered_write(key)? {
            return Ok(None);
        }
        let current = self.read(|owner, former| latest(owner, former, key))?;
        Ok(Some(self.plan(key, current)?).filter(|it| it.is_safe))
    }

    fn has_uncovered_write(&mut self, key: &Key) -> Result<bool> {
        let newest = self.read(|owner, former| owner.newest(former, key))?;
        Ok(newest.iter().any(|write| !self.reach.covered.has(write.place)))
    }

    fn end_if_shown(&mut self, key: &Key, original: &Original) -> Result<()> {
        let newest = self.owner.newest(self.successor, key)?;
        let (held, orphans) = self.owner.current(self.successor, key, newest, Scope::Latest)?;
        if held.iter().chain(&orphans).any(|it| it.originals().any(|of| of == original.id)) {
            self.write_copies(key, &held, &[], &Vec::from_iter(original.names()))?;
        }
        Ok(())
    }
}
