//! What a store has committed, kept for checkers.

use std::collections::BTreeMap;

use super::rows::Content;
use crate::journal::Journal;
use crate::memory::MemoryDisk;
use crate::wire::Digest;
use crate::{Bin, Depot, DiskError, JournalId, StoreDepot};

#[derive(Default)]
pub(super) struct History {
    /// The digest of each state that each mailbox has had, with the number of its swap.
    digests: BTreeMap<JournalId, Vec<(u64, Digest)>>,
    pub mirror: MemoryDisk,
    /// The states of each mailbox's last swap.
    latest: BTreeMap<JournalId, Vec<Content>>,
}

impl History {
    /// Notes the states through which one swap has taken a mailbox.
    pub fn note(&mut self, id: JournalId, number: u64, states: &[Content]) {
        let digests = states.iter().filter_map(|it| Some((number, it.journal(id)?.0.digest())));
        self.digests.entry(id).or_default().extend(digests);
        let before = self.latest.insert(id, states.to_vec()).and_then(|mut it| it.pop());
        let before = before.unwrap_or_default();
        let copied = states.last().map_or(Ok(()), |last| self.copy(id, &before, last));
        assert_eq!(copied, Ok(()), "a fault has struck the mirror");
    }

    /// The states of a mailbox's last swap. One may have a statement that the next has displaced.
    pub fn latest(&self, id: JournalId) -> Vec<Content> {
        self.latest.get(&id).cloned().unwrap_or_else(|| vec![Content::default()])
    }

    /// Whether the mailbox had `digest` when the store's last number was `since`, or has had it later.
    pub fn has_had(&self, id: JournalId, digest: Digest, since: u64) -> bool {
        let states = self.digests.get(&id).into_iter().flatten().rev().copied();
        let mut states = states.chain([(0, Journal::empty(id).digest())]);
        let last = states.find(|(number, had)| *had == digest || *number <= since);
        last.is_some_and(|(_, had)| had == digest)
    }

    fn copy(&self, id: JournalId, before: &Content, content: &Content) -> Result<(), DiskError> {
        let depot = StoreDepot::new(self.mirror.store())?;
        let mut rows = depot.open(Bin::Mailbox(id))?;
        content.write_changes(before, &mut *rows)?;
        rows.commit()?;
        depot.sync()
    }
}
