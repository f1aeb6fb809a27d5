//! A device that has slept through a compaction shows one state, or answers that it is catching up (R17).
//!
//! It gets the replaced writes without their bodies, and perhaps long before those that replaced them. Until it has
//! those, its view is **torn** by a write that has lost a part of its batch. It is also torn by a write that ends a
//! value which shows, unless that write proves that no batch which the device lacks has moved the value.

use std::collections::{BTreeMap, BTreeSet};

use super::body::Dismissed;
use super::writes::Write;
use crate::fact::{FactBody, Run};
use crate::journal::{Journal, Place};
use crate::limits::{DISMISSED_STRETCHES_MAX, SPARED_FEW};
use crate::node::Owner;
use crate::node::env::stretches::Stretch;
use crate::rows::Table;
use crate::{Key, LogId, Result, Scope};

impl Owner<'_> {
    /// Whether a write has torn the view, and a release of that time still lacks its heads.
    pub(super) fn is_torn(&mut self, journal: &Journal) -> Result<bool> {
        if journal.releases_left() == 0 {
            return Ok(false);
        }
        let then: Vec<u64> = self.env.rows.get(&journal.key(Table::Torn))?.unwrap_or_default();
        if then.is_empty() {
            return Ok(false);
        }
        let now = journal.unsettled_releases(&mut self.env.rows).collect::<Result<Vec<_>>>()?;
        Ok(now.iter().any(|it| then.contains(it)))
    }

    pub(super) fn note_torn(&mut self, journal: &Journal) -> Result<()> {
        let releases =
            journal.unsettled_releases(&mut self.env.rows).collect::<Result<Vec<_>>>()?;
        self.env.rows.put(&journal.key(Table::Torn), &releases)
    }

    /// Whether another device's `write`, which the index is still to get, ends a value without that proof.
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
            {
                return Ok(true);
            }
        }
        Ok(false)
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

impl Write {
    /// Where the last writes before it are that may have vacated its key.
    fn earlier_moves(&self) -> impl Iterator<Item = (LogId, u64)> {
        self.dismissed.iter().flatten().filter_map(Stretch::earlier_move)
    }
}

/// Has a write's `list` note where its key may last have been vacated in each log, given that key's `newest` writes.
///
/// A write without notes proves nothing, and itself counts as a move. Such are a key's first write, those of earlier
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
