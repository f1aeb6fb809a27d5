//! A device that has slept through a compaction shows one state, or answers that it is catching up (R17).
//!
//! It gets the replaced writes without their bodies, and perhaps long before those that replaced them. Until it has
//! those, its view is **torn** by a write that has lost a part of its batch. One key is torn by a write that ends a
//! value which shows there, unless it is clear that no batch which the device lacks has moved the value.

use std::collections::{BTreeMap, BTreeSet};

use super::body::Dismissed;
use super::writes::Write;
use crate::fact::{FactBody, Run};
use crate::journal::{Journal, Place};
use crate::limits::{DISMISSED_STRETCHES_MAX, SPARED_FEW};
use crate::node::Owner;
use crate::node::env::stretches::Stretch;
use crate::rows::{RowKey, Table};
use crate::{Busy, Error, Key, LogId, Phase, Result, Scope};

/// What a read shows, and so which tears stop it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(in crate::node) enum Extent {
    All,
    /// Only keys that it [checks](Owner::check_not_torn) one by one, or values that the app has been shown.
    Keys,
}

/// What some new writes have torn.
#[derive(Default)]
pub(super) struct Tears {
    pub is_whole: bool,
    /// The writes that tear only their own keys.
    pub writes: Vec<Place>,
}

impl Owner<'_> {
    /// Whether a read of that `extent` must wait.
    pub(super) fn is_torn(&mut self, journal: &Journal, extent: Extent) -> Result<bool> {
        Ok(self.is_open(journal, &journal.key(Table::Torn))?
            || (extent == Extent::All && self.is_open(journal, &keys_row(journal))?))
    }

    /// Fails while `key` is torn.
    pub(in crate::node) fn check_not_torn(&mut self, journal: &Journal, key: &Key) -> Result<()> {
        // A removed phone gets nothing more, and must be able to give what it has.
        if !self.is_open(journal, &keys_row(journal))?
            || self.env.phase(journal, self.heard.is_turned_away)? == Phase::Removed
        {
            return Ok(());
        }
        let (newest, mut places) = (self.newest(journal, key)?, Vec::new());
        self.visit_history(journal, key, newest, |it| places.push(it.place))?;
        for place in places {
            if self.env.rows.get::<()>(&write_row(journal, place))?.is_some() {
                self.reader(journal).has_refused = true;
                return Err(Error::Busy(Busy::CatchingUp));
            }
        }
        Ok(())
    }

    /// Whether a release still lacks its heads that did so when `row` was written.
    fn is_open(&mut self, journal: &Journal, row: &RowKey) -> Result<bool> {
        if journal.releases_left() == 0 {
            return Ok(false);
        }
        let then: Vec<u64> = self.env.rows.get(row)?.unwrap_or_default();
        if then.is_empty() {
            return Ok(false);
        }
        let now = journal.unsettled_releases(&mut self.env.rows).collect::<Result<Vec<_>>>()?;
        Ok(now.iter().any(|it| then.contains(it)))
    }

    pub(super) fn note_tears(&mut self, journal: &Journal, tears: Tears) -> Result<()> {
        if !tears.is_whole && tears.writes.is_empty() {
            return Ok(());
        }
        let releases =
            journal.unsettled_releases(&mut self.env.rows).collect::<Result<Vec<_>>>()?;
        if tears.is_whole {
            return self.env.rows.put(&journal.key(Table::Torn), &releases);
        }
        let row = keys_row(journal);
        if !self.is_open(journal, &row)? {
            self.env.rows.delete_range(&row, &row.clone().end())?;
        }
        for place in tears.writes.into_iter().filter(|_| !releases.is_empty()) {
            self.env.rows.put(&write_row(journal, place), &())?;
        }
        self.env.rows.put(&row, &releases)
    }

    /// Whether another device's `write`, which the index is still to get, ends a value that may have moved.
    pub(super) fn may_end_moved_value(
        &mut self,
        journal: &Journal,
        (context, name): (&str, &str),
        write: &Write,
    ) -> Result<bool> {
        // A first copy has shown nothing, and reads nothing until it is whole.
        if journal.releases_left() == 0
            || !self.env.vault.record(journal.id)?.has_been_ready()
            || self.env.device(journal).is_some_and(|it| it.number == journal.seat_at(write.place))
        {
            return Ok(false);
        }
        let (key, view) = (Key::new(context, name), journal.whole_cut());
        let newest = self.newest(journal, &key)?;
        for value in self.current(journal, &key, newest, Scope::Latest)?.0 {
            if value.bytes.is_some()
                && !self.has_moves_between(journal, &value, write)?
                && (value.copy_of().is_some_and(|of| write.ends_copies_of(of))
                    || self.ends(journal, write, &value.target(journal), &view)?)
                && !self.has_all_between(journal, &value, write)?
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Whether `write` has no notes and needs none: it names no later write than `value` that it does not descend
    /// from, and no release has let go a fact between the two.
    fn has_all_between(&mut self, journal: &Journal, value: &Write, write: &Write) -> Result<bool> {
        if write.earlier_moves().next().is_some()
            || write.origin.is_some()
            || write.stretches().next().is_some()
        {
            return Ok(false);
        }
        let rows = &mut self.env.rows;
        let mut known = journal.closure(rows, value.place)?.ancestors;
        known.raise(value.place);
        for head in write.hashes() {
            if journal.find(rows, &head)?.is_none_or(|it| !known.has(it)) {
                return Ok(false);
            }
        }
        let below = journal.closure(rows, write.place)?.ancestors;
        let mut has_all = below.has(value.place) || write.lists_hash(value.fact);
        for last in below.places().filter(|it| !known.has(*it)) {
            let log = journal.root.branches[last.branch].tip.log;
            journal.visit_released(rows, log, known.get(last.branch) + 1, |span| {
                has_all &= span.first > last.seq;
                false
            })?;
        }
        Ok(has_all)
    }

    /// Whether `write` notes the moves of its key, and this device has the body of each that `value` did not know.
    fn has_moves_between(
        &mut self,
        journal: &Journal,
        value: &Write,
        write: &Write,
    ) -> Result<bool> {
        for (log, seq) in write.earlier_moves() {
            if value.earlier_moves().any(|it| it.0 == log && it.1 >= seq) {
                continue;
            }
            let branches = journal.branches().filter(|(_, it)| it.tip.log == log);
            let places = Vec::from_iter(branches.filter_map(|(tip, _)| journal.below(tip, seq)));
            let mut is_held = !places.is_empty();
            for place in places {
                is_held = is_held && !journal.is_dropped(&mut self.env.rows, place)?;
            }
            if !is_held {
                return Ok(false);
            }
        }
        Ok(write.earlier_moves().next().is_some())
    }
}

/// The releases that had yet to settle when a key was last torn.
fn keys_row(journal: &Journal) -> RowKey {
    journal.key(Table::Torn).bytes(&[0])
}

fn write_row(journal: &Journal, place: Place) -> RowKey {
    keys_row(journal).index(place.branch).number(place.seq)
}

impl Write {
    /// Where the last writes before it are that may have vacated its key.
    pub(super) fn earlier_moves(&self) -> impl Iterator<Item = (LogId, u64)> {
        self.dismissed.iter().flatten().filter_map(Stretch::earlier_move)
    }
}

/// Has a write's `list` note where its key may last have been vacated in each log, given that key's `newest` writes.
///
/// A write without notes says nothing, and itself counts as a move. Such are a key's first write, those of earlier
/// releases, a successor's copies, and one that has no room for all its notes.
pub(super) fn note_last_moves(journal: &Journal, newest: &[Write], list: &mut Dismissed) {
    let moves = newest.iter().filter(|it| it.vacates() || it.earlier_moves().next().is_none());
    let moves = moves.map(|it| it.head(journal)).map(|it| (it.log, it.seq));
    let all = newest.iter().flat_map(Write::earlier_moves).chain(moves);
    let last = BTreeMap::from_iter(BTreeSet::from_iter(all));
    if last.len() <= (DISMISSED_STRETCHES_MAX / 4).saturating_sub(list.len()).min(SPARED_FEW) {
        list.extend(last.into_iter().map(|(log, seq)| Stretch::of_move(log, seq)));
    }
}

/// Whether a compaction has dropped a write of the same batch next to `write`, whose `run` begins at `first`.
pub(super) fn is_parted(write: &Write, first: Place, run: &Run) -> bool {
    let at = (write.place.seq - first.seq) as usize;
    let is_dropped = |at: usize| matches!(run.bodies.get(at), Some(FactBody::Dropped(_)));
    let [before, after] = write.neighbours_in_batch();
    (before && at.checked_sub(1).is_some_and(is_dropped)) || (after && is_dropped(at + 1))
}
