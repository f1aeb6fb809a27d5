//! Every put of a key whose body is still held, latest first.
//!
//! Within a branch a later write has more ancestors, so each branch is in order already, and a
//! page merges them. It reads only the writes that it passes, however long the history is.

use super::writes::{Write, visit_older};
use crate::journal::{Journal, Place};
use crate::node::Owner;
use crate::{Error, FactId, Head, Key, Result, Scope, Version};

/// A write's number of ancestors, and its hash. The highest is the latest.
type Rank = (u64, FactId);

impl Owner<'_> {
    /// One page of the history of `key`, given its [`newest`](Self::newest) writes. Its parked orphans
    /// come first, and the values that a successor has set aside last.
    pub(in crate::node) fn history(
        &mut self,
        journal: &Journal,
        key: &Key,
        newest: Vec<Write>,
        after: Option<&Head>,
        count: usize,
    ) -> Result<Vec<Version>> {
        let mut page = self.parked_orphan_versions(journal, key, &[])?;
        if !page.is_empty() {
            let current = self.current(journal, key, newest.clone(), Scope::Latest)?.0;
            page = self.parked_orphan_versions(journal, key, &current)?;
        }
        let aside = self.set_aside_of(journal, key)?;
        let past =
            |all: &[Version]| all.iter().position(|it| Some(&it.save) == after).map(|at| at + 1);
        if let Some(shown) = past(&aside) {
            return Ok(aside.into_iter().skip(shown).take(count).collect());
        }
        let shown = past(&page);
        page.drain(..after.map_or(0, |_| shown.unwrap_or(page.len())));
        let (after, left) = (after.filter(|_| shown.is_none()), count.saturating_sub(page.len()));
        let puts = self.earlier_puts(journal, key, newest, after, left)?;
        page.extend(self.versions(journal, puts)?.into_iter().chain(aside));
        page.truncate(count);
        Ok(page)
    }

    fn earlier_puts(
        &mut self,
        journal: &Journal,
        key: &Key,
        newest: Vec<Write>,
        after: Option<&Head>,
        count: usize,
    ) -> Result<Vec<Write>> {
        let bound = after.map(|after| self.rank_of_save(journal, after)).transpose()?;
        let mut fronts = Vec::new();
        for write in newest {
            let place = match bound {
                Some(bound) => self.last_below(journal, write.place, bound)?,
                None => write.place,
            };
            let is_newest = place == write.place;
            let first = if is_newest { Some(write) } else { self.older(journal, key, place)? };
            fronts.extend(first.map(|write| (None, write)));
        }
        let mut puts = Vec::new();
        while puts.len() < count {
            if fronts.len() > 1 {
                for (rank, write) in fronts.iter_mut().filter(|(rank, _)| rank.is_none()) {
                    *rank = Some((self.ancestors(journal, write.place)?, write.fact));
                }
                fronts.sort_by_key(|(rank, _)| *rank);
            }
            let Some((_, write)) = fronts.pop() else { break };
            let before = Place { seq: write.place.seq - 1, ..write.place };
            fronts.extend(self.older(journal, key, before)?.map(|write| (None, write)));
            if write.bytes.is_some() && self.is_held_whole(journal, &write)? {
                puts.push(write);
            }
        }
        Ok(puts)
    }

    /// Whether no release has dropped any of `write`. One goes in steps, from the first chunk on.
    fn is_held_whole(&mut self, journal: &Journal, write: &Write) -> Result<bool> {
        if !journal.has_released(&mut self.home.rows)? {
            return Ok(true);
        }
        let first = write.chunks.first().and_then(|span| journal.below(write.place, span.first));
        for place in first.into_iter().chain([write.place]) {
            if self.plaintext(journal, place)?.is_none() {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// The last write of `key`, up to `place` in its branch, that a later one there replaced.
    pub(in crate::node::owner) fn older(
        &mut self,
        journal: &Journal,
        key: &Key,
        place: Place,
    ) -> Result<Option<Write>> {
        let mut found = None;
        visit_older(journal, &mut self.home.rows, key, place, |write| {
            found = Some(write);
            false
        })?;
        Ok(found)
    }

    /// The last place up to `top` in its branch that ranks below `bound`, or the branch's start.
    fn last_below(&mut self, journal: &Journal, top: Place, bound: Rank) -> Result<Place> {
        let (mut low, mut high) = (journal.root.branches[top.branch].start, top.seq);
        while low < high {
            let middle = Place { seq: high - (high - low) / 2, ..top };
            let fact = journal.head_at(&mut self.home.rows, middle)?.fact;
            match (self.ancestors(journal, middle)?, fact) < bound {
                true => low = middle.seq,
                false => high = middle.seq - 1,
            }
        }
        Ok(Place { seq: low, ..top })
    }

    fn rank_of_save(&mut self, journal: &Journal, save: &Head) -> Result<Rank> {
        let unknown = || Error::NotFound("this phone does not hold the save to go on from".into());
        let place = journal.find(&mut self.home.rows, save)?.ok_or_else(unknown)?;
        Ok((self.ancestors(journal, place)?, save.fact))
    }

    pub(in crate::node) fn ancestors(&mut self, journal: &Journal, place: Place) -> Result<u64> {
        Ok(journal.count(&journal.closure(&mut self.home.rows, place)?.ancestors))
    }
}
