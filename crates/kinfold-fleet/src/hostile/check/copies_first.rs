//! A move copies first (R19): a receipt stands for a whole parcel on the new phone's disk, and a key
//! leaves only the old phone itself, for the receipt of its last parcel.

use anyhow::{Result, ensure};
use kinfold_core::JournalId;
use kinfold_core::memory::Snapshot;

use crate::hostile::truth;

/// The new phone has shown a receipt for a parcel that was read from `old`.
pub(in crate::hostile) fn receipt(
    old: &Snapshot,
    new: &Snapshot,
    journal: JournalId,
) -> Result<()> {
    let [old, new] = [old, new].map(|disk| truth::holdings(&disk.to_disk(), journal, 0).facts);
    let missing = (&old - &new).len();
    ensure!(missing == 0, "R19: a new phone gave its receipt without {missing} of the facts");
    Ok(())
}

/// A step was tried with what a cancelled move has left, or on a copy of a frozen phone.
pub(in crate::hostile) fn refused<T>(
    what: &str,
    answer: Option<kinfold_core::Result<T>>,
) -> Result<()> {
    ensure!(!matches!(answer, Some(Ok(_))), "R19: {what}");
    Ok(())
}
