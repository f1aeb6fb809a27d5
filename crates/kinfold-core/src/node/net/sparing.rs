//! Whether a metered phone can leave a mailbox unfilled, because saves and votes have another.

use super::Net;
use crate::journal::Journal;
use crate::node::Env;
use crate::rows::{RowKey, Table};
use crate::{Cause, JournalId, LinkId, PeerKey, Result};

/// It waits for another mailbox's dial in this many wakes in a row. Each may end before the dial fails.
const HOPEFUL_WAKES: u64 = 2;

impl Net {
    /// Whether a mailbox besides that on `link` may carry them. One that is being dialled may, at first.
    pub(super) fn has_other_way(
        &mut self,
        env: &mut Env,
        journal: &Journal,
        link: LinkId,
    ) -> Result<bool> {
        let channels = || self.channels_of(journal.id).filter(|it| it.is_mailbox());
        if channels().any(|it| {
            (it.link != link && !it.effort.lacks_settled)
                && matches!(it.trouble, None | Some(Cause::Busy | Cause::Metered))
        }) {
            return Ok(true);
        }
        let mut mailboxes = self.topics.get(&journal.id).into_iter().flat_map(|it| &it.mailboxes);
        let is_dialling = mailboxes
            .any(|key| channels().all(|it| it.reader.peer != *key) && !self.has_failed(*key));
        let is_unfilled = channels().any(|it| it.effort.lacks_settled);
        Ok(is_dialling && (!is_unfilled || self.count_hopeful_wake(env, journal)? <= HOPEFUL_WAKES))
    }

    /// Starts that count again once two mailboxes are in reach.
    pub(super) fn renew_hope(&self, env: &mut Env, journal: &Journal) -> Result<()> {
        if self.metered
            && self.channels_of(journal.id).filter(|it| it.is_mailbox()).count() > 1
            && env.rows.get::<u64>(&row(journal))?.is_some()
        {
            env.rows.delete(&row(journal))?;
        }
        Ok(())
    }

    /// Compares again with the mailboxes from which it kept chunks back while it hoped for `failed`.
    pub(super) fn stop_sparing(&mut self, failed: PeerKey) {
        self.wanting(failed).into_iter().for_each(|id| self.review_unfilled(id));
    }

    /// Compares again with the mailboxes that it has left unfilled, since somebody may now wait for them.
    pub(super) fn review_unfilled(&mut self, id: JournalId) {
        let channels = self.topics.get_mut(&id).into_iter().flat_map(|it| &mut it.channels);
        for channel in channels.filter(|it| self.metered && it.effort.lacks_settled) {
            channel.effort.gave = None;
            channel.doubt();
            self.stirred.insert(id);
        }
    }

    fn count_hopeful_wake(&mut self, env: &mut Env, journal: &Journal) -> Result<u64> {
        let mut wakes = env.rows.get(&row(journal))?.unwrap_or(0);
        let wake_ms = self.wake_began_ms.unwrap_or(0);
        let counted_ms = self.topics.entry(journal.id).or_default().hoped_ms.replace(wake_ms);
        if counted_ms != Some(wake_ms) && wakes <= HOPEFUL_WAKES {
            wakes += 1;
            // On a full disk a commit may fail, and end the wake.
            if self.has_no_room(env, journal) {
                env.rows.with_next_commit(|rows| rows.put(&row(journal), &wakes))?;
            } else {
                env.rows.put(&row(journal), &wakes)?;
            }
        }
        Ok(wakes)
    }
}

fn row(journal: &Journal) -> RowKey {
    journal.key(Table::PendingWakes).number(1)
}
