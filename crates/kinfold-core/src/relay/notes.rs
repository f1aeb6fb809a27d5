//! Changes to a mailbox that any later question would make again, such as when a member last asked.
//!
//! A phone that asks mostly gives a save or a receipt soon after. So such a **note** waits in memory, and shares that write.

use std::collections::VecDeque;

use super::{Mailboxes, lock};
use crate::rows::{Dirty, Rows};
use crate::{JournalId, Result, Time};

/// A note that no other change has taken along by then is saved by itself.
const WAIT_MS: u64 = 2_000;

/// The mailboxes that may have notes, and when each is due. It has those of the last [`WAIT_MS`].
pub(super) type Noted = VecDeque<(u64, JournalId)>;

impl Mailboxes {
    /// Has the rows that `write` changes count as notes.
    pub(super) fn note(
        &self,
        (id, rows): (JournalId, &mut Rows),
        now: Time,
        write: impl FnOnce(&mut Rows) -> Result<()>,
    ) -> Result<()> {
        let before = rows.dirty;
        write(rows)?;
        if before == Dirty::No && rows.dirty > before {
            lock(&self.noted).push_back((now.monotonic_ms + WAIT_MS, id));
        }
        if rows.dirty > before {
            rows.dirty = Dirty::Hearsay;
        }
        Ok(())
    }

    /// Saves the notes that are due by `until_ms`.
    pub(super) fn save_notes(&self, until_ms: u64, now: Time) -> Result<()> {
        while let Some((_, id)) = { lock(&self.noted).pop_front_if(|it| it.0 <= until_ms) } {
            self.locked(id, |mailbox| mailbox.save_notes(self, now))?;
        }
        Ok(())
    }
}
