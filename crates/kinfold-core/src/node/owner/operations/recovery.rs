//! Following this phone's request to recover, until it has won or lost (R12).

use crate::journal::Journal;
use crate::node::Owner;
use crate::node::env::record::OpenOperation;
use crate::node::seats::check_not_holder;
use crate::roster::Device;
use crate::{OperationId, OperationState, Request, Result};

impl Owner<'_> {
    pub(super) fn advance_recovery(
        &mut self,
        journal: &Journal,
        operation: &OpenOperation,
        request: &Request,
    ) -> Result<()> {
        let (id, epoch) = (operation.id, &journal.epoch);
        if journal.root.chain <= request.generation {
            return Ok(());
        }
        let committed = matches!(operation.state, OperationState::Committed(_));
        // An earlier request of its own, which it replaced or cancelled, may have won in its place.
        let (mut has_won, mut generation) = (false, request.generation);
        if let Some(Device { joined, .. }) = self.env.device(journal)
            && joined >= operation.chain.max(generation).max(1)
            && journal.winner(&mut self.env.rows, joined - 1)?.change().is_none()
        {
            (has_won, generation) =
                (true, journal.epoch_at(&mut self.env.rows, joined - 1)?.generation);
        }
        if epoch.generation == generation {
            if let Err(why) = check_not_holder(epoch, request.seat.phone()) {
                return self.refuse_request(journal, id, request, why);
            }
            self.env.set_state(id, OperationState::Proposed(epoch.state));
            return Ok(());
        }
        // The epoch in which the request's generation ended.
        let mut last = journal.epoch_at(&mut self.env.rows, epoch.generation.saturating_sub(1))?;
        while last.generation > generation {
            last = journal.epoch_at(&mut self.env.rows, last.generation - 1)?;
        }
        if !committed {
            self.env.set_state(id, OperationState::Proposed(last.state));
        }
        if has_won || epoch.device(request.seat.key).is_some() {
            if !committed {
                self.env.vault.device_mut(journal.id)?.win_recovery();
            }
            self.env.set_state(id, OperationState::Committed(last.state));
            if self.env.vault.record(journal.id)?.device.ready {
                self.env.set_state(id, OperationState::Done(last.state));
            }
            return Ok(());
        }
        let seated = journal.was_seated(&mut self.env.rows, request.seat.key)?;
        let ended = if seated { epoch.removal.saturating_sub(1) } else { last.number };
        let winner = if epoch.number > 0 {
            journal.winner(&mut self.env.rows, ended)?.describe(self.env.card_key(journal.id))
        } else {
            "the genesis".into()
        };
        self.refuse_request(journal, id, request, format!("it lost to {winner}"))
    }

    /// Ends a request that can never win, and takes back what asking had changed. A key that the phone
    /// had given out before, in an acceptance or a cancelled request, may still be seated.
    fn refuse_request(
        &mut self,
        journal: &Journal,
        id: OperationId,
        request: &Request,
        why: String,
    ) -> Result<()> {
        let mut awaited = None;
        for seat in self.env.vault.record(journal.id)?.seats.clone() {
            match journal.was_seated(&mut self.env.rows, seat)? {
                // Whatever it had given out before that seat has been used or passed over.
                true => awaited = None,
                false if seat == request.seat.key => {
                    self.env.vault.record_mut(journal.id)?.erase_seat(seat)
                }
                false => awaited = Some(seat),
            }
        }
        let is_seated = self.env.device(journal).is_some();
        self.env.vault.record_mut(journal.id)?.give_up_request(awaited, is_seated);
        self.env.set_state(id, OperationState::Refused(why));
        Ok(())
    }
}
