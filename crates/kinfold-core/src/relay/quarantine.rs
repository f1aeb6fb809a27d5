//! The journals on which a relay's own code has failed, by a panic or by an error that is not the disk's.
//!
//! That may have left anything half changed, so nothing more is saved, and the relay opens its disk again. But the phone
//! would come back with the same frame within a second. So its journal hears `busy` for a while, and all others go on.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex};

use super::{Mailboxes, lock};
use crate::limits::{QUARANTINE_JOURNALS_MAX, QUARANTINE_MS};
use crate::{Error, JournalId, Result, Time};

/// It outlasts the mailboxes. Each journal is there until a monotonic time, the earliest first.
#[derive(Default)]
pub struct Quarantine(Mutex<VecDeque<(JournalId, u64)>>);

/// Work on one journal that a link has asked for. A panic while it lasts is that journal's.
pub(super) struct Attempt<'a> {
    relay: &'a Mailboxes,
    id: JournalId,
    now_ms: u64,
}

impl Quarantine {
    fn add(&self, id: JournalId, now_ms: u64) {
        let mut journals = lock(&self.0);
        if journals.len() >= QUARANTINE_JOURNALS_MAX {
            journals.pop_front();
        }
        journals.push_back((id, now_ms + QUARANTINE_MS));
    }
}

impl Mailboxes {
    /// Refuses the journals that are in `quarantine` by now, and adds to that. Call it once, before the first visit.
    pub fn keep_quarantine(&self, quarantine: &Arc<Quarantine>) {
        let refused = lock(&quarantine.0).iter().copied().collect();
        self.quarantine.get_or_init(|| (quarantine.clone(), refused));
    }

    pub(super) fn is_in_quarantine(&self, id: JournalId, now: Time) -> bool {
        let until_ms = self.quarantine.get().and_then(|(_, refused)| refused.get(&id));
        until_ms.is_some_and(|until_ms| now.monotonic_ms < *until_ms)
    }
}

impl<'a> Attempt<'a> {
    pub fn begin(relay: &'a Mailboxes, id: JournalId, now: Time) -> Self {
        Self { relay, id, now_ms: now.monotonic_ms }
    }

    pub fn judge(&self, result: &Result<()>) {
        if !matches!(result, Ok(()) | Err(Error::Disk(_))) {
            self.blame();
        }
    }

    fn blame(&self) {
        self.relay.quarantine.get().inspect(|(all, _)| all.add(self.id, self.now_ms));
    }
}

impl Drop for Attempt<'_> {
    fn drop(&mut self) {
        if std::thread::panicking() {
            self.blame();
        }
    }
}
