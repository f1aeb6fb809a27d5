//! Keeping a bin's head and its list of leaves short, since each visit reads both: see journal/old-mailboxes.md.

use std::ops::Range;

use kinfold_core::Bin;

use super::{LEAF_BYTES_FULL, LENGTHS_BYTES, Leaf, OpenBin, Shelf, series_of};
use crate::store::page::put_bytes;

/// A log's facts leave the head once it has this much of them, because a comparison or a receipt needs none. Smaller
/// leaves would cost a returning guardian more reads.
const FACTS: Sizes = Sizes { bytes_min: 8 << 10, bytes_due: 16 << 10 };
/// So do a table's rows about old epochs.
const HISTORY: Sizes = Sizes { bytes_min: 2 << 10, bytes_due: 8 << 10 };
/// A larger head gives other rows to leaves too. Those may change again, so it waits for longer.
const HEAD_BYTES_FULL: usize = 128 << 10;
const OTHERS: Sizes = Sizes { bytes_min: 32 << 10, bytes_due: 32 << 10 };
/// Leaves of less than half of one of these sizes are joined into one of that size.
const JOINED_BYTES: [u64; 2] = [16 << 10, LEAF_BYTES_FULL as u64];
/// The newest leaves of a log or table are still read often, so this many are never joined.
const SPARED_LEAVES: usize = 2;

/// When rows leave the head.
#[derive(Clone, Copy)]
struct Sizes {
    /// This much leaves if the whole head is written again anyway, as it is for any new leaf.
    bytes_min: usize,
    /// This much leaves at once.
    bytes_due: usize,
}

/// Neighbours in the head that could make a leaf.
struct Stretch<'a> {
    first: &'a [u8],
    last: &'a [u8],
    held_bytes: u64,
    page_bytes: usize,
    sizes: Sizes,
}

impl<S: Shelf> OpenBin<S> {
    /// Moves rows from the head into new leaves, and says whether there were any.
    pub(super) fn seal(&mut self) -> bool {
        let mut stretches = self.stretches();
        let is_rewritten = self.layers_to_keep() == 0
            || stretches.iter().any(|it| it.page_bytes >= it.sizes.bytes_due);
        stretches.retain(|it| is_rewritten && it.page_bytes >= it.sizes.bytes_min);
        let sealed = Vec::from_iter(stretches.iter().map(|it| self.leaf_of(it)));
        let has_sealed = !sealed.is_empty();
        for leaf in sealed {
            self.head.remove(&leaf.first, &leaf.last);
            self.leaves.insert(self.leaf_from(&leaf.first), leaf);
        }
        self.has_new_leaves |= has_sealed;
        has_sealed
    }

    /// Makes one leaf of small neighbours. One that cannot be read is left for whoever needs its rows.
    pub(super) fn join_leaves(&mut self) {
        let Some(range) = JOINED_BYTES.into_iter().find_map(|it| self.leaves_to_join(it)) else {
            return;
        };
        let small = &self.leaves[range.clone()];
        let places = Vec::from_iter(small.iter().filter_map(|leaf| leaf.place));
        let is_sound =
            |pages: &Vec<Vec<u8>>| small.iter().zip(pages).all(|(it, page)| it.ends_like(page));
        if let Some(pages) = self.shelf.leaves_to_join(&places).filter(is_sound) {
            let keys = (&small[0].first[..], &small[small.len() - 1].last[..]);
            let held_bytes = small.iter().map(|leaf| leaf.held_bytes).sum();
            let joined = Leaf::new(keys, held_bytes, pages.concat());
            self.leaves.splice(range, [joined]);
        }
    }

    fn stretches(&self) -> Vec<Stretch<'_>> {
        let (head_bytes, mut stretches) = (self.head_bytes(), Vec::new());
        if head_bytes <= FACTS.bytes_due {
            return stretches;
        }
        let newest = self.head.rows(&[]).filter_map(|(key, _)| self.bin.epoch_of(key)).max();
        let first_recent = newest.unwrap_or(0).saturating_sub(Bin::RECENT_EPOCHS - 1);
        let is_history = |key: &[u8]| self.bin.epoch_of(key).is_some_and(|it| it < first_recent);
        let mut rows = self.head.rows(&[]).peekable();
        while let Some(&(first, _)) = rows.peek() {
            let sizes = match self.bin.log_of(first) {
                Some(_) => FACTS,
                None if is_history(first) => HISTORY,
                None if head_bytes > HEAD_BYTES_FULL => OTHERS,
                None => {
                    rows.next();
                    continue;
                }
            };
            let end = self.leaves.get(self.leaf_from(first)).map(|next| &next.first[..]);
            let series = series_of(self.bin, first);
            let (mut page_bytes, mut last, mut held_bytes) = (0, first, 0);
            while let Some((key, value)) = rows.next_if(|(key, _)| {
                page_bytes < LEAF_BYTES_FULL
                    && key.starts_with(series)
                    && is_history(key) == is_history(first)
                    && end.is_none_or(|end| *key < end)
            }) {
                page_bytes += key.len() + value.len() + LENGTHS_BYTES;
                (last, held_bytes) = (key, held_bytes + (key.len() + value.len()) as u64);
            }
            stretches.push(Stretch { first, last, held_bytes, page_bytes, sizes });
        }
        stretches
    }

    fn leaf_of(&self, stretch: &Stretch) -> Leaf {
        let Stretch { first, last, held_bytes, page_bytes, .. } = *stretch;
        let mut page = Vec::with_capacity(page_bytes);
        for (key, value) in self.head.rows(first).take_while(|(key, _)| *key <= last) {
            put_bytes(&mut page, key);
            put_bytes(&mut page, value);
        }
        Leaf::new((first, last), held_bytes, page)
    }

    /// The last small leaves on disk that come to `bytes_full`, with no row of the head between them.
    fn leaves_to_join(&self, bytes_full: u64) -> Option<Range<usize>> {
        let (mut found, mut start, mut held_bytes) = (None, 0, 0);
        for (index, leaves) in self.leaves.windows(1 + SPARED_LEAVES).enumerate() {
            let (leaf, series) = (&leaves[0], series_of(self.bin, &leaves[0].first));
            let is_small = leaf.place.is_some()
                && leaf.held_bytes < bytes_full / 2
                && leaves[SPARED_LEAVES].first.starts_with(series);
            held_bytes += leaf.held_bytes;
            let is_full = is_small && held_bytes >= bytes_full;
            if is_full {
                found = Some(start..index + 1);
            }
            let is_apart = || {
                self.head.rows(&leaf.last).next().is_some_and(|(key, _)| *key < *leaves[1].first)
            };
            if is_full || !is_small || is_apart() {
                (start, held_bytes) = (index + 1, 0);
            }
        }
        found
    }
}
