//! How a new write names the writes that it ends without descending from them (R5).
//!
//! It ends each write of its key that its device holds, and whatever its own or settled ones among those end, but for
//! what it [leaves to a batch](super::sparing). It repeats no pending list of another device, which may be a thief's.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use super::sparing::{Beside, room_for_spares};
use super::{Writing, is_safe};
use crate::ids::encode;
use crate::journal::{Cut, Journal, Place};
use crate::limits::{
    DELETE_BYTES_MAX, DISMISSED_STRETCHES_MAX, LISTED_HASHES_MIN, SETTLED_RIDERS_MAX, SPARED_FEW,
};
use crate::node::Owner;
use crate::node::env::stretches::{Spare, Stretch};
use crate::node::owner::values::body::Dismissed;
use crate::node::owner::values::riders::RIDER_BYTES_MAX;
use crate::node::owner::values::writes::{Write, visit_older};
use crate::{Head, Key, LogId, Result};

/// More than one hash takes in a list.
const HASH_BYTES_MAX: usize = 48;
/// More than a delete takes besides its key and its list.
const DELETE_OVERHEAD_BYTES: usize = 192;

/// What a write adds to its list, and what that has no room for.
#[derive(Default)]
struct Listing {
    spares: Vec<Spare>,
    hashes: Vec<Head>,
    /// Spared values that it lists all the same, which ends none of them.
    ordered: Vec<Head>,
    /// How many hashes fit, and how many spares it has before it leaves out those that are not needed.
    room: usize,
    few: usize,
    /// Settled facts, from which it must descend after all.
    parents: Vec<Head>,
    /// The writes that need a rider.
    unlisted: BTreeSet<Head>,
}

impl Owner<'_> {
    /// Has the next write of `key` in `log` replace that key's newest `writes`, by adding to its `parents`
    /// or to its `list`. The unsettled writes of a seat that has left are in that list already (R11).
    /// Returns those that still need a rider.
    pub(super) fn replace(
        &mut self,
        journal: &Journal,
        (key, log, writing): (&Key, LogId, Writing),
        writes: &[Write],
        parents: &mut Vec<Head>,
        list: Option<&mut Dismissed>,
    ) -> Result<BTreeSet<Head>> {
        let apart = self.descend(journal, (key, log), writes, parents)?;
        let is_plain = |it: &Write| {
            it.hashes().next().is_none()
                && (journal.root.settled.has(it.place)
                    || journal.epoch.has_device(journal.seat_at(it.place)))
        };
        if apart.is_empty() && writes.iter().all(is_plain) {
            return Ok(BTreeSet::new());
        }
        // Each further parent brings ancestors, which may have to be spared.
        let listing = loop {
            let own = journal.branches().map(|(_, it)| it.tip).filter(|tip| tip.log == log);
            let heads = Vec::from_iter(own.chain(parents.iter().copied()));
            let below = journal.find_held(&mut self.env.rows, &heads)?.ancestors;
            let beside = self.beside(journal, key, writes, &below)?;
            let listing =
                self.listing(journal, (log, writing), &beside, &apart, list.as_deref())?;
            if listing.parents.is_empty() {
                break listing;
            }
            parents.extend(listing.parents);
        };
        if let Some(list) = list {
            list.extend(listing.spares.into_iter().flat_map(Spare::listed));
            list.extend(listing.hashes.into_iter().chain(listing.ordered).map(Stretch::by_hash));
        }
        Ok(listing.unlisted)
    }

    /// How a write in `log` that has `list` so far ends the writes `apart` from its parents, and the earlier ones.
    fn listing(
        &mut self,
        journal: &Journal,
        (log, writing): (LogId, Writing),
        beside: &Beside,
        apart: &[Write],
        list: Option<&Dismissed>,
    ) -> Result<Listing> {
        let Beside { key, below, .. } = *beside;
        let spares = self.needed_spares(journal, beside, list)?;
        let few = room_for_spares(list).min(SPARED_FEW);
        let mut listing = Listing { spares, few, ..Listing::default() };
        let depth = if beside.has_batches() { usize::MAX } else { room_for_hashes(key, list, 0) };
        let (mut held, mut left) = (Vec::new(), Vec::new());
        for write in self.with_earlier(journal, key, apart, below, depth)? {
            match self.write_left_to(journal, beside, &write)? {
                Some(spare) => left.push((write.target(journal), spare)),
                None => held.push(write),
            }
        }
        let mut moved = Vec::new();
        for write in held.iter().filter(|it| it.bytes.is_some()) {
            if writing == Writing::Move && !left.is_empty() {
                moved.push((write, journal.closure(&mut self.env.rows, write.place)?.ancestors));
            }
        }
        for (value, spare) in &left {
            // Whoever has seen only this batch must leave an earlier version of what it moves. Any other entry is not
            // needed, but puts the value behind this write.
            let is_needed = self.is_earlier_version(journal, beside, (value, spare), &moved)?;
            listing.add_spare(*spare, if is_needed { usize::MAX } else { few });
        }
        self.fit_spares(journal, beside, &mut listing.spares, list)?;
        // The first release with batches puts a spared value last only if it is listed too. It reads only a few.
        let read = listing.spares.iter().take(SPARED_FEW).map(|it| it.value);
        let is_left = |value: &Head| left.iter().any(|it| it.1.value == *value);
        listing.ordered.extend(read.filter(|it| writing == Writing::Put && is_left(it)));
        listing.ordered.truncate(room_for_hashes(key, list, 2 * listing.spares.len()));
        let entries = 2 * listing.spares.len() + listing.ordered.len();
        listing.room = room_for_hashes(key, list, entries);
        for write in held.split_off(listing.room.min(held.len())) {
            self.add_without_rider(journal, log, beside, write, &mut listing)?;
        }
        listing.hashes = Vec::from_iter(held.iter().map(|it| it.head(journal)));
        let (firm, pending): (Vec<_>, Vec<_>) =
            held.iter().partition(|it| is_safe(journal, log, it.place));
        // Readers look only at the last write of each log, and a compaction drops the other ancestors.
        let mut ancestors = Vec::from_iter(&beside.ancestors);
        ancestors.sort_by_key(|it| it.head(journal).log != log);
        let mut hints = Vec::new();
        for by in pending {
            let values = by.hashes().filter(|it| !by.spares_value(it));
            hints.extend(values.map(|value| Spare { value, batch: by.head(journal) }));
        }
        for by in ancestors.into_iter().chain(firm) {
            self.repeat_hashes(journal, log, beside, by, &mut listing)?;
            hints.extend(by.spares().filter(|it| by.lists_hash(it.batch.fact)));
        }
        // A value that this device lacks shows until the pending write that lists it settles, but behind this one.
        for hint @ Spare { value, batch } in hints.into_iter().filter(|_| writing == Writing::Put) {
            if !(listing.hashes.contains(&value) || listing.unlisted.contains(&value))
                && listing.spares.len() < few
                && journal.find(&mut self.env.rows, &value)?.is_none()
                && journal
                    .find(&mut self.env.rows, &batch)?
                    .is_none_or(|it| !journal.root.settled.has(it))
                && !self.has_rider(journal, &value, log, below)?
            {
                listing.add_hint(hint);
            }
        }
        Ok(listing)
    }

    /// Has a write in `log` end what `by` does by hash.
    fn repeat_hashes(
        &mut self,
        journal: &Journal,
        log: LogId,
        beside: &Beside,
        by: &Write,
        listing: &mut Listing,
    ) -> Result<()> {
        let Beside { key, below, .. } = *beside;
        for head in by.hashes() {
            if listing.hashes.contains(&head) {
                continue;
            }
            let place = journal.find(&mut self.env.rows, &head)?;
            if place.is_some_and(|it| below.has(it)) {
                continue;
            }
            if beside.has_batches() || by.spares_value(&head) {
                let target = self.target(journal, key, head)?;
                if self.ender(journal, key, by, (&target, below))?.is_none() {
                    continue;
                }
                if let Some(spare) = self.left_to(journal, beside, &target)? {
                    listing.add_hint(spare);
                    continue;
                }
            }
            if listing.hashes.len() < listing.room {
                listing.hashes.push(head);
            } else if !self.has_rider(journal, &head, log, below)? {
                self.add_unlisted(journal, (head, place), listing)?;
            }
        }
        Ok(())
    }

    /// Asks for a rider for each write from `last` back that the next one in `log` does not end yet.
    fn add_without_rider(
        &mut self,
        journal: &Journal,
        log: LogId,
        beside: &Beside,
        last: Write,
        listing: &mut Listing,
    ) -> Result<()> {
        let mut next = Some(last);
        // Beside a batch, each write is looked at by itself.
        while let Some(write) = next.take()
            && !beside.below.has(write.place)
            && !self.has_rider(journal, &write.head(journal), log, beside.below)?
            && self.add_unlisted(journal, (write.head(journal), Some(write.place)), listing)?
            && !beside.has_batches()
        {
            next = self.write_before(journal, beside.key, write.place)?;
        }
        Ok(())
    }

    /// Asks for a rider for the write `head`, and says whether that is new. Where riders would take too much room, a
    /// settled one becomes a parent instead. A metered device must then fetch its whole lane.
    fn add_unlisted(
        &mut self,
        journal: &Journal,
        (head, place): (Head, Option<Place>),
        listing: &mut Listing,
    ) -> Result<bool> {
        if let Some(place) = place.filter(|it| journal.root.settled.has(*it))
            && !listing.unlisted.contains(&head)
            && let count = listing.unlisted.len()
            && (count >= SETTLED_RIDERS_MAX
                || self.fill(journal).with((count * RIDER_BYTES_MAX) as u64).is_low())
        {
            listing.parents.push(self.end_of_batch(journal, place)?);
            return Ok(false);
        }
        Ok(listing.unlisted.insert(head))
    }

    /// Each of `last`, and up to `count` earlier writes of `key` in its branch, that are not `below`. A replica
    /// may hold any of those without the later ones. The last of each branch come first.
    fn with_earlier(
        &mut self,
        journal: &Journal,
        key: &Key,
        last: &[Write],
        below: &Cut,
        count: usize,
    ) -> Result<Vec<Write>> {
        let mut found = Vec::new();
        for write in last.iter().filter(|it| !below.has(it.place)) {
            let mut depth = 0;
            found.push((depth, write.clone()));
            visit_older(journal, &mut self.env.rows, key, write.place.before(), |older| {
                let is_wanted = depth < count && !below.has(older.place);
                depth += 1;
                found.extend(is_wanted.then_some((depth, older)));
                is_wanted
            })?;
        }
        found.sort_by_key(|(depth, it)| (it.fact, *depth));
        found.dedup_by_key(|(_, it)| it.fact);
        found.sort_by_key(|(depth, it)| (*depth, Reverse(it.head(journal))));
        Ok(found.into_iter().map(|(_, write)| write).collect())
    }
}

impl Listing {
    /// Adds a spare that only puts its value behind this write, if that fits in the place of two hashes.
    fn add_hint(&mut self, spare: Spare) {
        let before = self.spares.len();
        if self.hashes.len().max(LISTED_HASHES_MIN) + 2 <= self.room {
            self.add_spare(spare, self.few);
            self.room -= 2 * (self.spares.len() - before);
        }
    }

    fn add_spare(&mut self, spare: Spare, room: usize) {
        if self.spares.len() < room && self.spares.iter().all(|it| it.value != spare.value) {
            self.spares.push(spare);
        }
    }
}

/// How many hashes fit beside `list` and `more` entries, so that holders would still know a delete of `key` by its size (R16).
fn room_for_hashes(key: &Key, list: Option<&Dismissed>, more: usize) -> usize {
    let Some(list) = list else { return 0 };
    let used_bytes =
        DELETE_OVERHEAD_BYTES + key.context.len() + key.name.len() + encode(list).len();
    let room = DELETE_BYTES_MAX.saturating_sub(used_bytes) / HASH_BYTES_MAX;
    let entries = DISMISSED_STRETCHES_MAX.saturating_sub(list.len() + more);
    room.saturating_sub(more).max(LISTED_HASHES_MIN).min(entries)
}
