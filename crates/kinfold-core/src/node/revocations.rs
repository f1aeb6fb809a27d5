//! Ending the seats that a phone holds for other people, once its own owner has removed it.
//!
//! The phone may be in a thief's hands, so this cannot wait for it. It has left each seat's
//! revocation in its owner's journal, and the owner's other devices deliver those.

mod rationed;

pub(super) use self::rationed::Rationed;
use super::record::Revoking;
use super::timers::Timer;
use super::{DAY_S, Node};
use crate::journal::Journal;
use crate::limits::{REVOKING_DAYS, WARD_NOTES_MAX};
use crate::proposal::Change;
use crate::statement::{Body, Statement};
use crate::{Result, Role};

/// A device that stays online delivers the revocations again this often.
const ROUND_S: u64 = 10 * 60;

impl Node {
    /// On a device: delivers the revocations of removed phones, in each wake of its first days
    /// online after a removal, and once a day from then on. Nobody confirms them: a mailbox may be
    /// wiped, or a ward may seat the phone at any later time.
    pub(super) fn deliver_revocations(&mut self, journal: &Journal) -> Result<()> {
        let before = self.keeper.record(journal.id)?.device.revoking;
        let (mut revoking, day) = (before, self.steady_s() / DAY_S);
        let looked = revoking.epoch.unwrap_or(0);
        if looked < journal.epoch.removal {
            revoking.epoch = Some(journal.epoch.removal);
            if self.has_removed_since(journal, looked)? {
                // The day's count falls with its first wake, and the rest of that day counts too.
                (revoking.days_left, revoking.day) = (REVOKING_DAYS + 1, 0);
            }
        }
        let is_due = revoking.days_left > 0 || ![0, day].contains(&revoking.day);
        let round = (journal.epoch.removal, self.steady_s() / ROUND_S);
        if is_due
            && self.net.errands.round != Some(round)
            && self.net.has_drained(journal.id)
            && journal.root.local.indexed.covers(&journal.root.settled)
        {
            if self.send_revocations(journal, round)? {
                self.arm(Timer::Due(journal.id), ROUND_S * 1000);
            }
            let days_left = revoking.days_left.saturating_sub((revoking.day != day).into());
            revoking = Revoking { days_left, day, ..revoking };
        }
        if revoking != before {
            self.keeper.keep_clock();
            self.keeper.record_mut(journal.id)?.device.revoking = revoking;
        }
        Ok(())
    }

    /// On a holder: gives up its seats if it has heard of its own removal, in case that left no
    /// revocations behind. Once its seat is revoked, it leaves as if it had resigned.
    pub(super) fn heed_removal(&mut self, journal: &mut Journal) -> Result<()> {
        let own = self.own_journal().map(|own| self.keeper.record(own)).transpose()?;
        let record = self.keeper.record(journal.id)?;
        if record.role == Role::Device || journal.root.chain < record.chain.max(1) {
            return Ok(());
        }
        // A removed phone writes no notes, so the seats that it takes from now on are left alone.
        if own.is_some_and(|own| own.retired && !own.is_deleted()) && record.noted.is_some() {
            for seat in record.seats.clone() {
                let revocation = self.revocation(journal.id, seat)?;
                journal.keep_statement(&mut self.rows, &revocation)?;
            }
            self.keeper.record_mut(journal.id)?.noted = None;
        }
        let record = self.keeper.record(journal.id)?;
        let stays = record.unseated.is_some() || record.guardian.resigned_until_s.is_some();
        if !stays && record.role == Role::Guardian && self.is_revoked_in(journal)? {
            self.resign(journal.id)?;
        }
        Ok(())
    }

    /// Whether this phone's seat in the roster is revoked.
    pub(super) fn is_revoked_in(&self, journal: &Journal) -> Result<bool> {
        let seat = self.keeper.record(journal.id)?.seat_in(&journal.epoch);
        Ok(seat.is_some_and(|(_, seat)| journal.is_revoked(seat)))
    }

    /// Whether a commit since `epoch` took a phone out, and did not only replace its key.
    fn has_removed_since(&mut self, journal: &Journal, epoch: u64) -> Result<bool> {
        for number in (epoch..journal.epoch.removal).rev() {
            let winner = journal.winner(&mut self.rows, number)?;
            if matches!(winner.change(), None | Some(Change::RemoveDevice(_))) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Returns whether there are any.
    fn send_revocations(&mut self, journal: &Journal, round: (u64, u64)) -> Result<bool> {
        let (mut revocations, mut count) = (Rationed::new(WARD_NOTES_MAX), 0u64);
        self.visit_removed_notes(journal, |device, note| {
            for (seat, signature) in note.revocations {
                let revocation =
                    Statement { signature, ..Statement::new(seat, 0, 0, Body::Revoked) };
                // A later note of the same seat has newer addresses.
                let earlier = revocations.find(device, |(known, _)| *known == revocation);
                count += 1;
                revocations.insert(
                    device,
                    earlier.unwrap_or(count),
                    (revocation, note.invitation.clone()),
                );
            }
        })?;
        self.begin_errands(round, revocations.into_values().map(|(_, errand)| errand));
        Ok(count > 0)
    }
}
