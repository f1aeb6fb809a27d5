//! The changes that have not reached the tree yet.

use std::collections::BTreeMap;
use std::ops::Bound;

use smallvec::SmallVec;

use super::page::{put_bytes, put_number, take_bytes, take_number};
use super::patch;

/// Nearly all keys fit in place, so a search follows no pointer to compare one.
pub(super) type Key = SmallVec<[u8; 64]>;
/// Rows by key. `None` is a row that was deleted.
pub(super) type Changes = BTreeMap<Key, Option<Vec<u8>>>;

/// About what a change takes in memory besides its key and value.
const OVERHEAD_BYTES: usize = 96;
/// What follows a change's key, in the log and in a relay's layers: nothing, a value, or a patch.
pub(super) const DELETED: usize = 0;
pub(super) const WHOLE: usize = 1;
pub(super) const PATCHED: usize = 2;

#[derive(Default)]
pub(super) struct Recent {
    /// Those in the log, and those since.
    changes: Changes,
    /// The keys that changed since the last commit, each with its value in the log if it has one.
    uncommitted: Changes,
    /// About what those take in memory.
    pub uncommitted_bytes: usize,
    /// Room for the result of a patch.
    spare: Vec<u8>,
}

impl Recent {
    /// `None` if the tree has the answer.
    pub fn get(&self, key: &[u8]) -> Option<&Option<Vec<u8>>> {
        self.changes.get(key)
    }

    /// The rows with `from <= key < to` that were put.
    pub fn rows(&self, from: &[u8], to: &[u8]) -> impl Iterator<Item = (&[u8], &[u8])> {
        let range = (Bound::Included(from), Bound::Excluded(to.max(from)));
        self.changes
            .range::<[u8], _>(range)
            .filter_map(|(key, value)| Some((&key[..], value.as_deref()?)))
    }

    pub fn set(&mut self, key: &[u8], value: Option<&[u8]>) {
        let before = self.changes.insert(Key::from(key), value.map(<[u8]>::to_vec));
        self.uncommitted_bytes += value.map_or(0, <[u8]>::len);
        if self.uncommitted.contains_key(key) {
            self.uncommitted_bytes -= before.flatten().map_or(0, |value| value.len());
        } else {
            self.uncommitted.insert(Key::from(key), before.flatten());
            self.uncommitted_bytes += key.len() + OVERHEAD_BYTES;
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
    /// Each key is given as the length that it shares with the one before, and the rest.
    pub fn commit(&mut self) -> Vec<u8> {
        let mut record = Vec::with_capacity(std::mem::take(&mut self.uncommitted_bytes));
        let (mut last_key, mut patch) = (Key::new(), Vec::new());
        for (key, old) in std::mem::take(&mut self.uncommitted) {
            let shared = patch::common_bytes(&last_key, &key);
            put_number(&mut record, shared);
            put_bytes(&mut record, &key[shared..]);
            let value = self.changes.get(&key).and_then(Option::as_ref);
            let (kind, bytes) = match (old, value) {
                (_, None) => (DELETED, None),
                (Some(old), Some(new)) if patch::make_into(&mut patch, &old, new) => {
                    (PATCHED, Some(&patch))
                }
                (_, whole) => (WHOLE, whole),
            };
            put_number(&mut record, kind);
            bytes.into_iter().for_each(|bytes| put_bytes(&mut record, bytes));
            last_key = key;
        }
        record
    }

    /// Applies a record of the log. `None` if it is malformed.
    pub fn replay(&mut self, mut record: &[u8]) -> Option<()> {
        let mut key = Key::new();
        while !record.is_empty() {
            key.truncate(take_number(&mut record)?);
            key.extend_from_slice(take_bytes(&mut record)?);
            let value = self.changes.entry(Key::from(&key[..])).or_default();
            match take_number(&mut record)? {
                DELETED => *value = None,
                WHOLE => take_bytes(&mut record)?.clone_into(value.get_or_insert_default()),
                _ => {
                    let value = value.as_mut()?;
                    patch::apply_into(&mut self.spare, value, take_bytes(&mut record)?)?;
                    value.clone_from(&self.spare);
                }
            }
        }
        Some(())
    }
}
