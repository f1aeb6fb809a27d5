//! Finding out that the mailbox has gone back, from a member to which it has shown or confirmed more.

use super::{Caller, InCell, Mailbox, Replica};
use crate::Result;
use crate::sync::Access;
use crate::wire::{Gap, Had};

impl Mailbox {
    pub(super) fn on_had(
        &mut self,
        Replica { journal, rows, .. }: &mut Replica,
        caller: &Caller,
        Had { seen, chain, mut heads }: Had,
    ) -> Result<()> {
        let is_member = self.listener(journal, rows, caller)?.reader.access == Access::Full;
        heads.retain(|head| !journal.has_base_for(head.log.seat));
        let has_all = chain <= journal.root.chain && journal.not_held(rows, &heads)?.is_empty();
        if has_all || !is_member || journal.epoch.has_ended() {
            return Ok(());
        }
        if let Some(cell) = InCell::of(caller.relay, caller.now) {
            let knows = cell.slip(self.id, rows)?.worst_gap() == Some(Gap::Lost);
            return if knows { Ok(()) } else { self.note_missing(rows, (cell, caller), Gap::Lost) };
        }
        // One that has started again, under a new prefix, has let go of facts on purpose.
        let mut gaps = caller.gaps(self.id, rows)?;
        if journal.root.number == 1 && gaps.claims(seen) {
            gaps.lose(rows, Some(seen), caller.now)?;
            self.tell_of(gaps.to_tell());
            self.await_commit();
        }
        Ok(())
    }
}
