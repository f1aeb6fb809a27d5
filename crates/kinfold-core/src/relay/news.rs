//! What a relay does when another has changed a mailbox.
//!
//! No answer depends on this. It only spares a lost swap, and tells the links that listen.

use std::collections::BTreeMap;

use super::{Mailboxes, lock};
use crate::{JournalId, Time};

/// The heads of the mailboxes that links listen to are checked this often, in case news was lost.
pub(super) const RECHECK_MS: u64 = 60_000;

#[derive(Default)]
pub(super) struct Hearsay {
    /// News for mailboxes that were locked.
    unheard: BTreeMap<JournalId, Option<u64>>,
    recheck_ms: u64,
}

impl Mailboxes {
    /// Takes the news of a commit: each head that it changed, with its new [count](super::HeadVersion::count).
    /// It never waits. News may be lost, late, or of this relay's own commits.
    pub fn hear(&self, heads: &[(JournalId, u64)]) {
        let unheard = std::mem::take(&mut lock(&self.hearsay).unheard);
        let heads = heads.iter().map(|(id, count)| (*id, Some(*count)));
        for (id, count) in unheard.into_iter().chain(heads) {
            let Some(shared) = self.cache.find(id) else { continue };
            match shared.try_lock() {
                Ok(mailbox) => mailbox.hear(self, count),
                Err(_) => {
                    let mut hearsay = lock(&self.hearsay);
                    let known = hearsay.unheard.entry(id).or_default();
                    *known = count.or(*known);
                }
            }
            self.cache.release(id, shared);
        }
    }

    /// Says that news may have been lost, so that the next tending checks the heads.
    pub fn doubt_news(&self) {
        lock(&self.hearsay).recheck_ms = 0;
    }

    /// Has the next [`hear`](Self::hear) look at a mailbox whose checkout is void.
    pub(super) fn note_void(&self, id: JournalId) {
        lock(&self.hearsay).unheard.entry(id).or_default();
    }

    /// When the heads are next checked, in a shared store.
    pub(super) fn recheck_ms(&self) -> Option<u64> {
        self.depot.is_shared().then(|| lock(&self.hearsay).recheck_ms)
    }

    pub(super) fn recheck(&self, now: Time) {
        if self.recheck_ms().is_none_or(|at_ms| now.monotonic_ms < at_ms) {
            return;
        }
        lock(&self.hearsay).recheck_ms = now.monotonic_ms + RECHECK_MS;
        for id in self.cache.ids() {
            let Some(shared) = self.cache.find(id) else { continue };
            // One that is locked is in use, and so is checked anyway.
            shared.try_lock().iter().for_each(|mailbox| mailbox.recheck(self));
            self.cache.release(id, shared);
        }
    }
}
