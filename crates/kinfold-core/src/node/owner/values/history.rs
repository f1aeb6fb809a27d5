//! Every put of a key whose body is still held, latest first.
//!
//! Each branch is in order already, and a page merges them. The writes that no other replaces come first.
//! After those, each write comes before all that it replaces, and otherwise the one with more ancestors
//! does. A page that follows the last one reads only the writes that it passes, however long the history is.
//!
//! Ancestors say nothing of the age of a parked orphan, of a value that a successor has set aside,
//! or of a copy that was made late. A key with any of those is read whole. No clock has a say in the order.

use super::parked::ParkedWrite;
use super::writes::{Write, visit_older};
use crate::journal::{Journal, Place};
use crate::node::Owner;
use crate::node::owner::copying::origin::SaveId;
use crate::{Error, FactId, Head, Key, Result, SaveState, Scope, Version};

/// A write's number of ancestors, and its hash. The highest is the latest.
type Rank = (u64, FactId);

/// Where a way through the history of one key has come to.
pub(in crate::node::owner) struct Way {
    key: Key,
    /// The put that it has passed last.
    after: Option<Head>,
    fronts: Vec<Front>,
}

/// The next write of one branch.
struct Front {
    write: Write,
    is_unreplaced: bool,
    rank: Option<Rank>,
}

impl Owner<'_> {
    /// One page of the history of `key`, given its [`newest`](Self::newest) writes.
    pub(in crate::node) fn history(
        &mut self,
        journal: &Journal,
        key: &Key,
        newest: Vec<Write>,
        after: Option<&Head>,
        count: usize,
    ) -> Result<Vec<Version>> {
        let aside = self.set_aside_of(journal, key)?;
        if aside.is_empty()
            && self.parked_orphans(journal, key, &[])?.is_empty()
            && !self.begins_with_late_copy(journal, key, &newest)?
        {
            let puts = self.earlier_puts(journal, key, newest, after, count)?;
            return self.versions(journal, puts);
        }
        let mut all = self.whole_history(journal, key, newest, aside)?.into_iter();
        if let Some(after) = after {
            all.find(|it| it.save == *after).ok_or_else(unknown_save)?;
        }
        Ok(all.take(count).collect())
    }

    /// Whether the put with the most ancestors is a copy that does not show, and has rivals.
    fn begins_with_late_copy(
        &mut self,
        journal: &Journal,
        key: &Key,
        newest: &[Write],
    ) -> Result<bool> {
        if newest.len() < 2 || newest.iter().all(|it| it.origin.is_none()) {
            return Ok(false);
        }
        let first = self.earlier_puts(journal, key, newest.to_vec(), None, 1)?;
        let (current, _) = self.current(journal, key, newest.to_vec(), Scope::Latest)?;
        Ok(first.iter().any(|it| is_ended_copy(it, &current)))
    }

    /// All of the history of `key`. It begins with no copy that has ended while another value shows,
    /// and ends with the values that are set `aside`, unless it has their copies.
    fn whole_history(
        &mut self,
        journal: &Journal,
        key: &Key,
        newest: Vec<Write>,
        mut aside: Vec<(SaveId, Version)>,
    ) -> Result<Vec<Version>> {
        let (current, _) = self.current(journal, key, newest.clone(), Scope::Latest)?;
        let mut puts = self.earlier_puts(journal, key, newest, None, usize::MAX)?;
        aside.retain(|(of, _)| puts.iter().flat_map(Write::originals).all(|it| it != *of));
        let late = puts.iter().take_while(|it| is_ended_copy(it, &current)).count();
        if let Some(last) = puts.iter().rposition(|it| shows(it, &current)) {
            puts[..=last].rotate_left(late);
        }
        let mut all = self.versions(journal, puts.clone())?;
        for orphan in self.parked_orphans(journal, key, &current)?.into_iter().rev() {
            let Some(value) = self.parked_version(journal, &orphan, SaveState::Orphaned)? else {
                continue;
            };
            let replaced = self.first_replaced(journal, orphan, &puts)?;
            // A later save of its own phone would have ended it.
            let may_be_later =
                |it: &&Version| it.device != value.device && Some(it.save) != replaced;
            all.insert(all.iter().take_while(may_be_later).count(), value);
        }
        all.extend(aside.into_iter().map(|it| it.1));
        Ok(all)
    }

    /// The first of `puts` that `orphan` is known to replace, or the sound part of its log follows.
    fn first_replaced(
        &mut self,
        journal: &Journal,
        orphan: ParkedWrite,
        puts: &[Write],
    ) -> Result<Option<Head>> {
        let is_below = |tip: &Head| tip.log == orphan.save.log && tip.seq < orphan.save.seq;
        let sound = Vec::from_iter(journal.branches().map(|it| it.1.tip).filter(is_below));
        let (seen, orphan) = (journal.find_held(&mut self.home.rows, &sound)?.ancestors, [orphan]);
        for put in puts {
            if seen.has(put.place)
                || self.any_replaces(journal, &orphan, (put.head(journal), put.stretch(journal)))?
            {
                return Ok(Some(put.head(journal)));
            }
        }
        Ok(None)
    }

    fn earlier_puts(
        &mut self,
        journal: &Journal,
        key: &Key,
        newest: Vec<Write>,
        after: Option<&Head>,
        count: usize,
    ) -> Result<Vec<Write>> {
        let last = self.reader(journal).history.take();
        let mut way = match last
            .filter(|it| after.is_some() && (&it.key, it.after.as_ref()) == (key, after))
        {
            Some(way) => way,
            None => self.way_past(journal, key, newest, after)?,
        };
        let mut puts = Vec::new();
        while puts.len() < count
            && let Some(write) = self.next_write(journal, &mut way)?
        {
            if write.bytes.is_some() && self.is_held_whole(journal, &write)? {
                way.after = Some(write.head(journal));
                puts.push(write);
            }
        }
        self.reader(journal).history = Some(way);
        Ok(puts)
    }

    /// Goes through the history of `key` from its `newest` writes, until it has passed `after`.
    fn way_past(
        &mut self,
        journal: &Journal,
        key: &Key,
        newest: Vec<Write>,
        after: Option<&Head>,
    ) -> Result<Way> {
        let (unreplaced, replaced) = self.rank(journal, newest)?;
        let all = unreplaced
            .into_iter()
            .map(|it| (it, true))
            .chain(replaced.into_iter().map(|it| (it, false)));
        let fronts = all.map(|(write, is_unreplaced)| Front { write, is_unreplaced, rank: None });
        let mut way = Way { key: key.clone(), after: after.copied(), fronts: fronts.collect() };
        let Some(after) = after else { return Ok(way) };
        let last = journal.find(&mut self.home.rows, after)?.ok_or_else(unknown_save)?;
        let is_ahead =
            |it: &Front| it.write.place.branch == last.branch && it.write.place.seq >= last.seq;
        while way.fronts.iter().any(is_ahead) {
            if way.fronts.len() == 1 {
                way.fronts = Vec::from_iter(self.front_before(journal, key, last)?);
            } else {
                self.next_write(journal, &mut way)?;
            }
        }
        Ok(way)
    }

    fn next_write(&mut self, journal: &Journal, way: &mut Way) -> Result<Option<Write>> {
        let fronts = &mut way.fronts;
        if fronts.len() > 1 {
            for Front { write, rank, .. } in fronts.iter_mut().filter(|it| it.rank.is_none()) {
                *rank = Some((self.ancestors(journal, write.place)?, write.fact));
            }
            fronts.sort_by_key(|it| (it.is_unreplaced, it.rank));
        }
        // A write that lists another need not have more ancestors.
        let is_free = |it: &Front| !fronts.iter().any(|by| by.write.lists_hash(it.write.fact));
        let Some(next) = fronts.iter().rposition(is_free).or(fronts.len().checked_sub(1)) else {
            return Ok(None);
        };
        let Front { write, .. } = fronts.remove(next);
        fronts.extend(self.front_before(journal, &way.key, write.place)?);
        Ok(Some(write))
    }

    fn front_before(
        &mut self,
        journal: &Journal,
        key: &Key,
        place: Place,
    ) -> Result<Option<Front>> {
        let older = self.older(journal, key, Place { seq: place.seq - 1, ..place })?;
        Ok(older.map(|write| Front { write, is_unreplaced: false, rank: None }))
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

    pub(in crate::node::owner) fn rank_of_save(
        &mut self,
        journal: &Journal,
        save: &Head,
    ) -> Result<Rank> {
        let place = journal.find(&mut self.home.rows, save)?.ok_or_else(unknown_save)?;
        Ok((self.ancestors(journal, place)?, save.fact))
    }

    pub(in crate::node) fn ancestors(&mut self, journal: &Journal, place: Place) -> Result<u64> {
        Ok(journal.count(&journal.closure(&mut self.home.rows, place)?.ancestors))
    }
}

fn is_ended_copy(write: &Write, current: &[Write]) -> bool {
    write.copy_of().is_some() && !shows(write, current)
}

fn shows(write: &Write, current: &[Write]) -> bool {
    current.iter().any(|it| it.place == write.place)
}

fn unknown_save() -> Error {
    Error::NotFound("this phone does not hold the save to go on from".into())
}
