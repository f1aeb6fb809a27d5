//! A device that is complete as of a time holds each save that was acknowledged before that time.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use kinfold_core::limits::CHUNK_BYTES;
use kinfold_core::{Completeness, FactId};

use crate::hostile::ledger::{Entry, Ledger, Outcome};
use crate::script::Call;
use crate::sim::SECOND_US;

/// Checks what a device claimed at `now_us`, and returns how many saves that covered.
pub(in crate::hostile) fn holds_all_acknowledged(
    (claim, now_us): (Completeness, u64),
    ledger: &Ledger,
    held: &BTreeSet<FactId>,
) -> Result<usize> {
    // Its clocks count whole seconds.
    let as_of_us = now_us.saturating_sub(claim.age_s.saturating_add(1).saturating_mul(SECOND_US));
    let is_owed = |entry: &Entry| {
        let is_large = matches!(entry.call, Call::Put { bytes, .. } if bytes > CHUNK_BYTES as u64);
        entry.outcome == Some(Outcome::Done)
            && entry.ended_us.is_some_and(|ended_us| ended_us < as_of_us)
            && !(is_large && claim.lacks_large_values)
    };
    let owed = ledger.0.iter().filter(|(_, entry)| is_owed(entry));
    let owed = Vec::from_iter(owed.filter_map(|(line, entry)| Some((line, entry.fact?))));
    for (line, fact) in &owed {
        ensure!(
            held.contains(fact),
            "complete as of {} s ago, but without the save of line {line}, acknowledged before that",
            claim.age_s
        );
    }
    Ok(owed.len())
}
