//! Comparing the statements of old epochs, a page of shelves at a time.
//!
//! A page is named by the section before which it ends. An answer that finds no other difference
//! has the sums of the older pages. So the next question is about one that differs, and a
//! short wake spends no round trips on the pages that earlier wakes have made equal.

use crate::Result;
use crate::journal::Journal;
use crate::limits::ITEMS_MAX;
use crate::rows::Rows;
use crate::statement::{Item, Section};
use crate::wire::PAGE_SUMS_MAX;

/// How many older epochs are compared in one round trip.
const SHELVES_AT_ONCE: u64 = 64;

/// The newest page that is older than what was `asked` about, and that the peer's `sums` do not show to be equal.
pub(crate) fn next_page(
    journal: &Journal,
    rows: &mut Rows,
    asked: Option<Section>,
    sums: &[[u8; 8]],
) -> Result<Option<Section>> {
    let mut sums = sums.iter();
    for before in older(journal, asked) {
        match sums.next() {
            Some(theirs) if *theirs == sum(journal, rows, before)? => {}
            _ => return Ok(Some(before)),
        }
    }
    Ok(None)
}

/// The statements on one page.
pub(super) fn page(journal: &Journal, rows: &mut Rows, before: Section) -> Result<Vec<Item>> {
    let mut items = Vec::new();
    for section in start(before).0..before.min(journal.first_recent()).0 {
        items.extend(journal.items(rows, Section(section))?);
    }
    items.truncate(ITEMS_MAX);
    Ok(items)
}

/// The sums of the pages that are older than `asked`, newest first.
pub(super) fn older_sums(
    journal: &Journal,
    rows: &mut Rows,
    asked: Option<Section>,
) -> Result<Vec<[u8; 8]>> {
    older(journal, asked).take(PAGE_SUMS_MAX).map(|before| sum(journal, rows, before)).collect()
}

fn sum(journal: &Journal, rows: &mut Rows, before: Section) -> Result<[u8; 8]> {
    let ids = page(journal, rows, before)?.into_iter().map(|item| item.id);
    Ok(ids.fold(0, u64::wrapping_add).to_le_bytes())
}

/// The pages before the one that was `asked` about, or else all. No peer can name a later one.
fn older(journal: &Journal, asked: Option<Section>) -> impl Iterator<Item = Section> + use<> {
    let newest = asked.map_or(journal.first_recent(), start).min(journal.first_recent());
    std::iter::successors(Some(newest), |before| Some(start(*before)))
        .take_while(|before| *before > Section::of(0))
}

fn start(before: Section) -> Section {
    Section(before.0.saturating_sub(SHELVES_AT_ONCE)).max(Section::of(0))
}
