//! An ordered map of small entries, packed into encrypted pages of about thirty. Entries are added
//! and replaced, and never removed.
//!
//! The keys are the names of the owner's data, so no row's name may follow from one. Pages are
//! numbered, and a directory gives the number of each by its last key. That directory is the same
//! kind of map, one level up, and so on until a level has only one page. The last page of each level
//! is number 0, and has no entry above it.

mod cursor;
mod loader;
mod page;
mod seal;
#[cfg(test)]
mod tests;

pub(crate) use self::cursor::Cursor;
pub(crate) use self::loader::Loader;
pub(crate) use self::seal::Seal;
use crate::rows::RowKey;

/// Sorts after every key.
const END: &[u8] = &[u8::MAX];

/// The rows of one level of a map. The entries are on level 0.
#[derive(Clone)]
struct Level {
    table: RowKey,
    height: u8,
}

impl Level {
    /// Higher levels sort first, so a table's first row is its top page.
    fn page(&self, number: u32) -> RowKey {
        let [a, b, c, d] = number.to_be_bytes();
        self.table.join(&[u8::MAX - 1 - self.height, a, b, c, d])
    }

    /// The row that holds the highest number of a page.
    fn last_number(&self) -> RowKey {
        self.table.join(&[u8::MAX, self.height])
    }

    fn at(&self, height: u8) -> Self {
        Self { table: self.table.clone(), height }
    }
}
