//! The changes that have not reached the tree yet.

use std::collections::BTreeMap;
use std::ops::Bound;

use super::page::{put_bytes, put_number, take_bytes, take_number};

/// Rows by key. `None` is a row that was deleted.
pub(super) type Changes = BTreeMap<Vec<u8>, Option<Vec<u8>>>;

/// About what a change takes in memory besides its key and value.
const OVERHEAD_BYTES: usize = 96;
const DELETED: usize = 0;
const WHOLE: usize = 1;

#[derive(Default)]
pub(super) struct Recent {
    /// Those in the log, and those since.
    changes: Changes,
    /// The keys that changed since the last commit.
    uncommitted: BTreeMap<Vec<u8>, ()>,
    /// About what those take in memory.
    pub uncommitted_bytes: usize,
}

impl Recent {
    /// `None` if the tree has the answer.
    pub fn get(&self, key: &[u8]) -> Option<&Option<Vec<u8>>> {
        self.changes.get(key)
    }

    /// The rows with `from <= key < to` that were put.
    pub fn rows(&self, from: &[u8], to: &[u8]) -> impl Iterator<Item = (&Vec<u8>, &Vec<u8>)> {
        let range = (Bound::Included(from), Bound::Excluded(to.max(from)));
        self.changes.range::<[u8], _>(range).filter_map(|(key, value)| Some((key, value.as_ref()?)))
    }

    pub fn set(&mut self, key: &[u8], value: Option<&[u8]>) {
        let before = self.changes.insert(key.to_vec(), value.map(<[u8]>::to_vec));
        self.uncommitted_bytes += value.map_or(0, <[u8]>::len);
        match self.uncommitted.insert(key.to_vec(), ()) {
            Some(()) => self.uncommitted_bytes -= before.flatten().map_or(0, |value| value.len()),
            None => self.uncommitted_bytes += key.len() + OVERHEAD_BYTES,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.changes.is_empty()
    }

    /// Hands all changes over.
    pub fn take(&mut self) -> Changes {
        std::mem::take(self).changes
    }

    /// The changes since the last commit as a record of the log, after which they count as committed.
    /// Each is a key, and then [`DELETED`], or [`WHOLE`] and a value.
    pub fn commit(&mut self) -> Vec<u8> {
        let mut record = Vec::with_capacity(std::mem::take(&mut self.uncommitted_bytes));
        for (key, ()) in std::mem::take(&mut self.uncommitted) {
            put_bytes(&mut record, &key);
            match self.changes.get(&key).and_then(Option::as_ref) {
                None => put_number(&mut record, DELETED),
                Some(value) => {
                    put_number(&mut record, WHOLE);
                    put_bytes(&mut record, value);
                }
            }
        }
        record
    }

    /// Applies a record of the log. `None` if it is malformed.
    pub fn replay(&mut self, mut record: &[u8]) -> Option<()> {
        while !record.is_empty() {
            let key = take_bytes(&mut record)?;
            let value = match take_number(&mut record)? {
                DELETED => None,
                WHOLE => Some(take_bytes(&mut record)?.to_vec()),
                _ => return None,
            };
            self.changes.insert(key.to_vec(), value);
        }
        Some(())
    }
}
