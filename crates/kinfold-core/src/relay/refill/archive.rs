//! The generations that no longer fit a mailbox's lineage, which each upload reads.
//!
//! Each has a row of its own, which is read only for a phone that has slept through very many runs.

use super::lineage::Lineage;
use crate::Result;
use crate::rows::{RowKey, Rows};
use crate::wire::{Generation, Stamp};

/// Keeps the generations that a lineage knew `before`, and has dropped `after`.
pub(super) fn keep(rows: &mut Rows, before: &Lineage, after: &Lineage) -> Result<()> {
    let is_dropped = |old: &&Stamp| after.known().all(|it| it.generation != old.generation);
    before.known().filter(is_dropped).try_for_each(|it| rows.put(&row(it.generation), it))
}

/// As [`Lineage::accounts_for`].
pub(super) fn accounts_for(rows: &mut Rows, seen: Stamp) -> Result<bool> {
    Ok(rows.get::<Stamp>(&row(seen.generation))?.is_some_and(|last| seen.version <= last.version))
}

fn row(generation: Generation) -> RowKey {
    super::lineage_row().bytes(&[1]).bytes(&generation)
}
