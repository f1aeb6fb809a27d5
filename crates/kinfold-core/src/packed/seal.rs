//! The key of the pages, and the directory pages that were opened last.

use std::collections::BTreeMap;

use crate::crypto::DataKey;
use crate::limits::OPENED_PAGES_MAX;
use crate::rows::RowKey;

pub(crate) struct Seal {
    pub key: DataKey,
    /// By where a search began: the row that it found, and that row's page.
    kept: BTreeMap<RowKey, (RowKey, Vec<u8>)>,
}

impl Seal {
    pub fn new(key: DataKey) -> Self {
        Self { key, kept: BTreeMap::new() }
    }

    /// The first row in a range, if it is kept.
    pub fn kept(&self, from: &RowKey, to: &RowKey) -> Option<(RowKey, Vec<u8>)> {
        self.kept.get(from).filter(|(row, _)| row < to).cloned()
    }

    /// When it is full, the last row goes. That is one of the lowest level, which is needed least.
    pub fn keep(&mut self, from: &RowKey, found: &(RowKey, Vec<u8>)) {
        self.kept.insert(from.clone(), found.clone());
        if self.kept.len() > OPENED_PAGES_MAX {
            self.kept.pop_last();
        }
    }

    /// Forgets each search that a change to the rows in this range may end otherwise.
    pub fn forget(&mut self, from: &RowKey, to: &RowKey) {
        self.kept.retain(|start, (row, _)| *row < *from || start >= to);
    }

    pub fn forget_all(&mut self) {
        self.kept.clear();
    }
}
