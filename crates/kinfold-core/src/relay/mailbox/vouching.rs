//! Asking guardians to vouch for a mailbox, taking their warnings, and telling a look-up of both.

use std::sync::Arc;

use super::{Caller, Mailbox, Replica};
use crate::journal::Journal;
use crate::relay::inbox::Prompt;
use crate::relay::refill::listed_home;
use crate::relay::refill::vouchers::{Clocks, RENEW_S, Vouchers};
use crate::rows::Rows;
use crate::wire::{Message, Tag, Vouch};
use crate::{PeerKey, Result, SeatKey};

impl Mailbox {
    /// Asks the caller for its word if that is needed, and has the other such guardians that listen ask again.
    /// Returns the present term.
    pub(super) fn canvass(
        &mut self,
        (journal, rows): (&Journal, &mut Rows),
        caller: &mut Caller,
    ) -> Result<Tag> {
        let vouchers = Vouchers::load(rows, caller.relay.run(self.id, caller.now))?;
        let (listed, now) = (listed_home(rows)?, Clocks::read(caller.relay, caller.now));
        for listener in &mut self.listeners {
            let seat = guardians_seat(journal, listener.reader.peer);
            if !seat.is_some_and(|seat| vouchers.need(seat, listed, now)) {
                continue;
            }
            let round = (vouchers.term(), caller.now.wall_s / RENEW_S);
            let is_new = listener.canvassed.replace(round) != Some(round);
            if Arc::ptr_eq(&listener.inbox, caller.inbox) {
                caller.session.send(self.id, &Message::Canvass(round.0));
            } else if is_new {
                listener.inbox.prompt(self.id, Prompt::Compare);
            }
        }
        Ok(vouchers.term())
    }

    pub(super) fn tell_look_up(
        &mut self,
        (journal, rows): (&Journal, &mut Rows),
        caller: &mut Caller,
    ) -> Result<()> {
        let now = Clocks::read(caller.relay, caller.now);
        let verdict = self.vouchers(rows, caller)?.verdict(journal, listed_home(rows)?, now);
        caller.session.send(self.id, &Message::Vouched(verdict));
        Ok(())
    }

    pub(super) fn on_vouch(
        &mut self,
        Replica { journal, rows, .. }: &mut Replica,
        caller: &mut Caller,
        vouch: Vouch,
    ) -> Result<()> {
        let Some(seat) = guardians_seat(journal, caller.session.peer) else { return Ok(()) };
        let now = Clocks::read(caller.relay, caller.now);
        self.vouchers(rows, caller)?.note_vouch((journal, rows), (seat, vouch), now)
    }

    /// A mailbox that has yet to take the commit of `epoch` says nothing, and is warned again with the next question.
    pub(super) fn on_warning(
        &mut self,
        Replica { journal, rows, .. }: &mut Replica,
        caller: &mut Caller,
        epoch: u64,
    ) -> Result<()> {
        // An empty one has no vouchers, and this guardian will not become one.
        if journal.root.chain > 0 && journal.epoch.number <= epoch {
            let vouchers = self.vouchers(rows, caller)?;
            if journal.epoch.number == epoch
                && guardians_seat(journal, caller.session.peer).is_some()
            {
                vouchers.note_warning(rows, epoch)?;
            } else if caller.relay.quota().has_room_for_commit(journal, rows) {
                return Ok(());
            } else {
                // It cannot catch up, and look-ups doubt it anyway. A new term is as safe as a warning.
                Vouchers::dismiss(rows, vouchers.term())?;
            }
            self.await_commit();
        }
        caller.session.send(self.id, &Message::Warned(epoch));
        Ok(())
    }

    pub(super) fn vouchers(&self, rows: &mut Rows, caller: &Caller) -> Result<Vouchers> {
        // That dismisses them if the store has been replaced.
        caller.gaps(self.as_read()?, rows)?;
        Vouchers::load(rows, caller.relay.run(self.id, caller.now))
    }
}

fn guardians_seat(journal: &Journal, phone: PeerKey) -> Option<SeatKey> {
    let seat = journal.epoch.circle.guardians.iter().find(|seat| seat.phone() == phone)?;
    (!journal.is_revoked(seat.key)).then_some(seat.key)
}
