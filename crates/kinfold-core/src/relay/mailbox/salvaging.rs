//! What a relay of a cell keeps of a mailbox that has lost rows.
//!
//! It may have the last copy of a confirmed save. So all facts that can be read go into a [tail](Journal::tails), and
//! come back once the mailbox holds those before them. It counts as damaged all the same.

use super::{Mailbox, Replica};
use crate::journal::Journal;
use crate::relay::slip::Slip;
use crate::relay::{Bin, Mailboxes, forgetting};
use crate::rows::{RowKey, Rows};
use crate::{DiskError, Error, Result, Time};

impl Mailbox {
    /// Drops a mailbox that has lost rows, or in a cell only those. Its twins then refill it.
    pub fn forget_damaged(&mut self, relay: &Mailboxes, now: Time) -> Result<()> {
        relay.note_damage(self.id)?;
        if relay.is_alone() || relay.is_disk_full() {
            return self.forget(relay, now);
        }
        match relay.commits.watch(self.salvage(relay, now)) {
            Ok(false) | Err(Error::Disk(DiskError::Damaged(_))) => self.forget(relay, now),
            result => result.map(drop),
        }
    }

    /// Takes back what follows from the facts that it holds. Its twins may lack that.
    pub(super) fn take_back_tail(
        &mut self,
        (journal, rows): (&mut Journal, &mut Rows),
        now: Time,
    ) -> Result<()> {
        if forgetting::take_back_tail(journal, rows)? {
            self.await_commit();
            self.tell_all(now);
        }
        Ok(())
    }

    /// Says whether it could. If all rows can be read, they contradict each other, and would again.
    fn salvage(&mut self, relay: &Mailboxes, now: Time) -> Result<bool> {
        self.unload(relay);
        let mut rows = Rows::new(relay.depot.open(Bin::Mailbox(self.id))?);
        let lost = rows.salvage()?.unwrap_or_default();
        // The rows beside the journal say which goods and objects count.
        let is_of_journal = |first: &[u8]| RowKey::from(first).journal_number() > 0;
        if lost.is_empty() || !lost.iter().all(|it| is_of_journal(it.start())) {
            return Ok(false);
        }
        let (mut journal, slip) = (Journal::load(&mut rows, self.id)?, Slip::load(&mut rows)?);
        if journal.root.chain == 0 {
            return Ok(false);
        }
        forgetting::put_facts_in_tail(&mut journal, &mut rows, now.wall_s)?;
        // Or a twin would take its gaps for filled by what is left.
        if slip.ahead_of_goods() != slip {
            slip.ahead_of_goods().save(&mut rows)?;
        }
        journal.commit_step(&mut rows)?;
        drop(rows);
        self.twinning.forget_goods();
        self.with(relay, |mailbox, Replica { journal, .. }| {
            journal.dirty = true;
            mailbox.tell_all(now);
            Ok(true)
        })
    }
}
