//! A copy in a successor stands for its original (R20).
//!
//! Devices copy without having seen each other's copies, or the owner's latest edits. So ancestry
//! alone cannot say which copies are replaced. Each names saves of the former journal instead.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::journal::{Journal, Place};
use crate::node::Owner;
use crate::node::owner::values::writes::{Write, visit_older};
use crate::rows::Rows;
use crate::{FactId, Head, Key, LogId, Result};

/// The most saves that one copy ends.
pub(in crate::node::owner) const ENDS_MAX: usize = 64;

/// The start of a former save's hash, which tells it from the other saves of its key.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(in crate::node) struct SaveId([u8; 8]);

/// A put of the former journal, and where that has it.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(in crate::node) struct Original {
    pub id: SaveId,
    log: LogId,
    seq: u64,
}

/// What a write in a successor says of the former journal.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(in crate::node) struct Origin {
    /// The put that it stands for, unless it is a delete.
    pub original: Option<Original>,
    /// Puts of its key that were replaced there. Their copies are replaced too.
    pub ends: Vec<SaveId>,
}

/// The former saves of one key whose copies are all replaced.
#[derive(Default)]
pub(in crate::node::owner) struct Ended(BTreeSet<SaveId>);

impl SaveId {
    pub fn of(FactId([a, b, c, d, e, f, g, h, ..]): FactId) -> Self {
        Self([a, b, c, d, e, f, g, h])
    }
}

impl Original {
    pub fn of(Head { log, seq, fact }: Head) -> Self {
        Self { id: SaveId::of(fact), log, seq }
    }

    /// Where `former` holds it, with or without its body.
    pub fn find(&self, former: &Journal, rows: &mut Rows) -> Result<Option<(Place, Head)>> {
        for (tip, branch) in former.branches().filter(|(_, it)| it.tip.log == self.log) {
            let place = Place { seq: self.seq, ..tip };
            if (branch.start + 1..=tip.seq).contains(&self.seq)
                && let head = former.head_at(rows, place)?
                && SaveId::of(head.fact) == self.id
            {
                return Ok(Some((place, head)));
            }
        }
        Ok(None)
    }
}

impl Write {
    /// The former save that it is a copy of.
    pub fn copy_of(&self) -> Option<SaveId> {
        Some(self.origin.as_ref()?.original?.id)
    }

    /// The former saves that it shows to be replaced. If it `is_replaced`, so is its original.
    pub fn ends(&self, is_replaced: bool) -> impl Iterator<Item = SaveId> {
        let listed = self.origin.iter().flat_map(|it| &it.ends).copied();
        listed.chain(self.copy_of().filter(|_| is_replaced))
    }
}

impl Ended {
    pub fn add(&mut self, write: &Write, is_replaced: bool) {
        self.0.extend(write.ends(is_replaced));
    }

    pub fn has(&self, write: &Write) -> bool {
        write.copy_of().is_some_and(|it| self.0.contains(&it))
    }
}

impl Owner<'_> {
    /// Takes the ended copies out of a key's `current` writes and its `orphans`, and leaves one of
    /// each other save. `replaced` are the last writes in the key's other branches.
    pub(in crate::node::owner) fn drop_ended_copies(
        &mut self,
        journal: &Journal,
        key: &Key,
        replaced: Vec<Write>,
        [current, orphans]: [&mut Vec<Write>; 2],
    ) -> Result<()> {
        let has_copy = current.iter().chain(&*orphans).any(|it| it.copy_of().is_some());
        // A copy that follows all other writes was made in full knowledge of them.
        if !has_copy || current.len() + orphans.len() < 2 {
            return Ok(());
        }
        let mut ended = Ended::default();
        self.visit_history(journal, key, [current.clone(), replaced].concat(), |write| {
            ended.add(write, current.iter().all(|it| it.place != write.place));
        })?;
        let mut shown = BTreeSet::new();
        for writes in [current, orphans] {
            writes.retain(|it| !ended.has(it) && it.copy_of().is_none_or(|of| shown.insert(of)));
        }
        Ok(())
    }

    /// Visits some writes of `key`, and all its writes before them in their branches.
    pub(super) fn visit_history(
        &mut self,
        journal: &Journal,
        key: &Key,
        last: Vec<Write>,
        mut visit: impl FnMut(&Write),
    ) -> Result<()> {
        for write in last {
            visit(&write);
            let before = Place { seq: write.place.seq - 1, ..write.place };
            visit_older(journal, &mut self.home.rows, key, before, |older| {
                visit(&older);
                true
            })?;
        }
        Ok(())
    }
}
