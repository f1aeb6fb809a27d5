//! What a guardian does while its data folder holds less than its vault remembers (R14).
//!
//! It must not wait for what only it can supply: a commit that needs its own closing, or a view
//! that rests on its own receipt.

use crate::journal::Journal;
use crate::node::Node;
use crate::node::questions::UNTIMED;
use crate::{Result, SeatKey};

impl Node {
    /// Gives out again what it has signed, and goes back to its duties as soon as it holds all that
    /// it has vouched for. Only its view waits for more.
    pub(in crate::node) fn guard_while_behind(&mut self, journal: &mut Journal) -> Result<()> {
        let record = self.keeper.record(journal.id)?;
        if record.retired || record.role == crate::Role::Device {
            return Ok(());
        }
        self.restore_vote(journal)?;
        journal.try_commit(&mut self.rows)?;
        self.catch_up(journal)?;
        if self.keeper.record(journal.id)?.behind
            && self.net.has_fetched(journal.id)
            && !journal.root.halted
            && self.holds_all_vouched(journal)?
        {
            self.guard(journal)?;
            self.keep_grounds(journal)?;
            self.catch_up(journal)?;
        }
        Ok(())
    }

    /// Whether it holds each commit that it has acted on, and each fact that it has vouched for.
    pub(in crate::node) fn holds_all_vouched(&mut self, journal: &Journal) -> Result<bool> {
        let record = self.keeper.record(journal.id)?;
        Ok(journal.root.chain >= record.chain
            && journal.find_all(&mut self.rows, &record.guardian.held)?.is_some())
    }

    /// Notes that a holder has got the seat that it waited for.
    pub(in crate::node) fn begin_seat(&mut self, journal: &Journal, fresh: SeatKey) -> Result<()> {
        let is_whole = self.holds_all_vouched(journal)?;
        let record = self.keeper.record_mut(journal.id)?;
        let guardian = &mut record.guardian;
        // The owner hears of a notice only from a seat, and has counted on this one until now.
        (guardian.resigned_until_s, guardian.free_at_s) =
            (guardian.resigned_until_s.map(|_| UNTIMED), None);
        if !is_whole {
            // The fresh seat has vouched for nothing. The others may still owe closings, which
            // they can give only if all that they vouched for comes back.
            guardian.earlier.seats =
                record.seats.iter().copied().filter(|it| *it != fresh).collect();
            guardian.earlier.held.append(&mut guardian.held);
        }
        Ok(())
    }
}
