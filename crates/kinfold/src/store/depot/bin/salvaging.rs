//! Keeping the sound leaves of a damaged bin.

use kinfold_core::{DiskError, KeyRange};

use super::{Leaf, OpenBin, Shelf, rows_of};
use crate::store::blocks::readable;

impl<S: Shelf> OpenBin<S> {
    /// Drops those that cannot be read, and returns the place and the keys of each. Call it before any change.
    pub fn drop_bad_leaves(&mut self) -> Result<Vec<(u32, KeyRange)>, DiskError> {
        let (mut lost, mut index) = (Vec::new(), 0);
        for place in 0..self.leaves.len() as u32 {
            match readable(self.read_leaf(index, true))? {
                Some(_) => index += 1,
                None => lost.push((place, self.drop_leaf(index))),
            }
        }
        Ok(lost)
    }

    /// For a bin that was opened without its head, which lists them: lists `count` leaves by their own rows. Returns the
    /// places of those that cannot be read, or are out of order.
    pub fn list_leaves(&mut self, count: u32) -> Result<Vec<u32>, DiskError> {
        let mut lost = Vec::new();
        for place in 0..count {
            let page =
                readable(self.shelf.read_leaf(place, std::iter::empty()))?.unwrap_or_default();
            let keys = || rows_of(&page).map(|(key, _)| key);
            let follows = |first: &&[u8]| self.leaves.last().is_none_or(|it| *it.last < **first);
            let Some(keys) = keys().next().filter(follows).zip(keys().last()) else {
                lost.push(place);
                continue;
            };
            let held_bytes = rows_of(&page).map(|(key, value)| (key.len() + value.len()) as u64);
            let leaf = Leaf::new(keys, held_bytes.sum(), Vec::new());
            self.leaves.push(Leaf { place: Some(place), ..leaf });
        }
        self.hold(self.leaves.iter().map(|leaf| leaf.held_bytes).sum());
        (self.is_changed, self.has_new_leaves) = (true, true);
        Ok(lost)
    }
}
