//! What a journal's rows take in the store, to the byte (R16).

use super::{Branch, Journal, Place};
use crate::Result;
use crate::rows::{Rows, Size};

impl Journal {
    /// All of its rows, as of the last [`tally`](Self::tally).
    pub fn total_bytes(&self) -> u64 {
        self.root.fact_bytes + self.root.chain_bytes + self.summary_bytes
    }

    /// Its rows now. The summary and the roster count with the chain.
    pub fn size(&self, rows: &Rows) -> Size {
        let size = rows.growth(self.root.number).apply(self.counted());
        Size { chain_bytes: size.chain_bytes + self.summary_bytes, ..size }
    }

    /// Counts the rows that were written and deleted since the last time.
    pub fn tally(&mut self, rows: &mut Rows) {
        self.set_size(rows.take_growth(self.root.number).apply(self.counted()));
    }

    /// The same, but it is not weighed again until it changes again. Only
    /// [`is_unsaved`](Self::is_unsaved) then tells that it has to be saved.
    pub fn tally_once(&mut self, rows: &mut Rows) {
        self.tally(rows);
        self.was_dirty |= std::mem::take(&mut self.dirty);
    }

    /// Reads all its rows to count them afresh, and saves the result.
    pub fn recount(&mut self, rows: &mut Rows) -> Result<()> {
        self.set_size(rows.measure(self.root.number)?);
        self.save(rows)
    }

    /// About the memory that it points to. Its rows are not counted.
    pub fn memory_bytes(&self) -> usize {
        fn room<T>(items: &Vec<T>) -> usize {
            items.capacity() * size_of::<T>()
        }
        let (root, epoch) = (&self.root, &self.epoch);
        let seats = [&epoch.circle.guardians, &epoch.circle.friends, &epoch.leavers].map(room);
        let roster_bytes = room(&epoch.devices) + seats.iter().sum::<usize>();
        let root_bytes = room(&root.recent) + room(&root.covers) + room(&root.annex.members);
        roster_bytes + root_bytes + room(&self.news) + self.branch_memory_bytes()
    }

    /// About the memory that grows with its logs: each branch, and its position in each cut.
    pub fn branch_memory_bytes(&self) -> usize {
        let lineages = self.branches().filter(|(_, branch)| branch.lineage_from < u64::MAX);
        let cuts = lineages.count() + self.root.covers.len() + self.root.annex.members.len() + 3;
        let branch_bytes = size_of::<Branch>() + size_of::<Place>() + cuts * size_of::<u64>();
        self.root.branches.len() * branch_bytes
    }

    pub(super) fn weigh_summary(&mut self) {
        let folded = self.folded_root();
        let bytes = Self::root_key(self.id).row_bytes(folded.as_ref().unwrap_or(&self.root))
            + *self
                .roster_bytes
                .get_or_insert_with(|| Self::roster_key(self.id).row_bytes(&self.epoch));
        self.summary_bytes = if self.root.number == 0 { 0 } else { bytes };
    }

    fn counted(&self) -> Size {
        Size { fact_bytes: self.root.fact_bytes, chain_bytes: self.root.chain_bytes }
    }

    fn set_size(&mut self, size: Size) {
        self.dirty |= size != self.counted();
        (self.root.fact_bytes, self.root.chain_bytes) = (size.fact_bytes, size.chain_bytes);
        if self.dirty {
            self.weigh_summary();
        }
    }
}
