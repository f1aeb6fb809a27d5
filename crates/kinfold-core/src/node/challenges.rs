//! What a device notes about its challenges, to tell what the answers and the silences mean.

use super::env::record::{Moment, Setting};
use super::{DAY_S, Env, Node};
use crate::journal::Journal;
use crate::limits::GRACE_S;
use crate::statement::{Kind, Slot};
use crate::{Result, SeatKey};

/// A guardian that leaves challenges unanswered for longer than this counts as silent.
const ANSWER_WITHIN_S: u64 = 7 * DAY_S;
/// The wall clock and steady time drift apart by less while a proof is fresh, and a restart takes more.
const DRIFT_S_MAX: u64 = 30;

impl Env {
    /// Notes the challenge that is about to be made, and starts the clock of each guardian that has
    /// met all earlier ones.
    pub(in crate::node) fn expect_answers(&mut self, journal: &Journal, now: Moment) -> Result<()> {
        let last = self.setting(journal)?;
        let (mut unanswered, mut reported) = (Vec::new(), Vec::new());
        for seat in journal.epoch.circle.guardians.iter().map(|seat| seat.key) {
            let unanswered_s = self.unanswered_s(journal, seat)?;
            unanswered.push((seat, now.steady_s.saturating_sub(unanswered_s)));
            if self.is_reported_lost(journal, seat)? {
                let since_s = last.as_ref().and_then(|last| time_of(&last.reported, seat));
                reported.push((seat, since_s.unwrap_or(now.steady_s)));
            }
        }
        let last = last.filter(|last| self.now.boot.continues(last.boot));
        let first_s = last.map_or(now.steady_s, |last| last.first_s);
        let setting = Setting {
            dealt: journal.epoch.dealt,
            boot: self.now.boot,
            first_s,
            reported,
            unanswered,
        };
        self.vault.device_mut(journal.id)?.expect_answers(setting);
        Ok(())
    }

    /// Forgets the challenges that this phone made before it was last removed.
    pub(in crate::node) fn expect_no_answers(&mut self, journal: &Journal) -> Result<()> {
        self.vault.device_mut(journal.id)?.expect_no_answers();
        Ok(())
    }

    /// Whether answers to the last challenge can no longer show that a recovery would work, or that
    /// a guardian still has a seat which a copy of its vault has reported as lost.
    pub(in crate::node) fn needs_challenge(&mut self, journal: &Journal) -> Result<bool> {
        let challenged = self.vault.record(journal.id)?.device.challenged;
        for seat in journal.epoch.circle.guardians.iter().map(|seat| seat.key) {
            if self.is_reported_lost(journal, seat)?
                && self.setting(journal)?.is_some_and(|it| time_of(&it.reported, seat).is_none())
            {
                return Ok(true);
            }
        }
        Ok(self.is_void(journal)? || !self.knows_age_of(journal, challenged)?)
    }

    /// Whether the challenge made `at` is from this run of the machine. No clock can be trusted to
    /// say for how long the machine was off.
    pub(in crate::node) fn knows_age_of(&self, journal: &Journal, at: Moment) -> Result<bool> {
        let last = self.setting(journal)?;
        // Where runs have no names, a restart shows as time that only the wall clock has counted.
        let counted_s = at.wall_s.saturating_add(self.steady_s().saturating_sub(at.steady_s));
        let has_gap = self.now.boot.id == 0 && counted_s.abs_diff(self.now.wall_s) > DRIFT_S_MAX;
        let is_this_run =
            |it: Setting| self.now.boot.continues(it.boot) && it.first_s <= at.steady_s;
        Ok(last.is_some_and(is_this_run) && !has_gap)
    }

    /// For how long a guardian has left challenges unanswered that it could have met.
    pub(in crate::node) fn unanswered_s(
        &mut self,
        journal: &Journal,
        seat: SeatKey,
    ) -> Result<u64> {
        let challenged = self.vault.record(journal.id)?.device.challenged;
        let unanswered = match self.setting(journal)? {
            Some(last) => last.unanswered,
            None => self.unanswered_before_upgrade(journal)?,
        };
        let has_met = self.answered(journal, seat)? == Some(challenged);
        let Some(since_s) = time_of(&unanswered, seat).filter(|_| !has_met) else { return Ok(0) };
        let is_void = self.is_void(journal)?;
        let until_s = if is_void { challenged.steady_s } else { self.listened_until_s(journal)? };
        Ok(until_s.saturating_sub(since_s))
    }

    /// A device that is behind checks no proof, so for it time stops at its last challenge.
    fn listened_until_s(&self, journal: &Journal) -> Result<u64> {
        let record = self.vault.record(journal.id)?;
        Ok(if record.is_behind() { record.device.challenged.steady_s } else { self.steady_s() })
    }

    pub(super) fn has_ignored_challenges(
        &mut self,
        journal: &Journal,
        seat: SeatKey,
    ) -> Result<bool> {
        Ok(self.unanswered_s(journal, seat)? > ANSWER_WITHIN_S)
    }

    /// Whether the last challenge was made from another seat, or for the shares of another deal.
    fn is_void(&mut self, journal: &Journal) -> Result<bool> {
        let Some(device) = self.device(journal) else { return Ok(true) };
        let slot = Slot::new(0, Kind::Challenge, device.seat.key, 0);
        let last = self.setting(journal)?;
        Ok(journal.item(&mut self.rows, slot)?.is_none()
            || last.is_some_and(|last| last.dealt != journal.epoch.dealt))
    }

    /// Whether the phone in `seat` has said that the seat is lost, and has not answered that since.
    /// For a device, a guardian must also meet its challenge.
    pub(in crate::node) fn has_disowned(
        &mut self,
        journal: &Journal,
        seat: SeatKey,
    ) -> Result<bool> {
        if self.device(journal).is_none() || !self.is_reported_lost(journal, seat)? {
            return journal.report_stands(&mut self.rows, seat);
        }
        let since_s = self.setting(journal)?.and_then(|last| time_of(&last.reported, seat));
        let proved = self.answered(journal, seat)?.zip(since_s);
        let gives_proofs = journal.epoch.circle.guardian(seat).is_some();
        Ok((gives_proofs && proved.is_none_or(|(at, since_s)| at.steady_s < since_s))
            || journal.unreported_version(&mut self.rows, seat)?.is_none())
    }

    fn setting(&self, journal: &Journal) -> Result<Option<Setting>> {
        Ok(self.vault.record(journal.id)?.device.setting.clone())
    }

    pub(in crate::node) fn is_reported_lost(
        &mut self,
        journal: &Journal,
        seat: SeatKey,
    ) -> Result<bool> {
        Ok(journal.item(&mut self.rows, Slot::of_lost_seat(seat))?.is_some())
    }
}

impl Node {
    /// Whether a vault has said that `seat` is lost, and no other has lately shown that it is not.
    /// A copy of a vault makes that report, and the original may go on.
    pub(super) fn is_lost(&mut self, journal: &Journal, seat: SeatKey) -> Result<bool> {
        Ok(self.env.has_disowned(journal, seat)?
            || (self.env.is_reported_lost(journal, seat)? && self.is_silent(journal, seat)?))
    }

    /// Only a device challenges, so only a device can tell.
    pub(super) fn is_silent(&mut self, journal: &Journal, seat: SeatKey) -> Result<bool> {
        let until_s = self.env.listened_until_s(journal)?;
        let is_old = |at: Moment| until_s.saturating_sub(at.steady_s) > GRACE_S;
        Ok(self.env.device(journal).is_some()
            && (self.env.answered(journal, seat)?.is_some_and(is_old)
                || self.env.has_ignored_challenges(journal, seat)?))
    }
}

fn time_of(times: &[(SeatKey, u64)], seat: SeatKey) -> Option<u64> {
    times.iter().find(|(of, _)| *of == seat).map(|(_, time_s)| *time_s)
}
