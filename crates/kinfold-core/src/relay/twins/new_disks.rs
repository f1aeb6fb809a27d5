//! How a disk stops being new before two sure twins have filled it. That takes hours, and a twin may restart meanwhile.
//!
//! All that the lost disk had confirmed is on at least one twin. Once both have caught up with each other it is on
//! both, so they are **level**, and the new disk is no worse than one that was only away.
//!
//! If a twin restarts even before that, nobody can know whether its disk is old. The relay then takes all that both
//! hold, and **writes off** the rest: it opens a `Lost` gap in each mailbox, which guardians close.

use super::wire::TwinMessage;
use super::{Certainty, State, Twin, TwinLane, TwinLink, Twins};
use crate::layout::Site;
use crate::limits::TWIN_WRITE_OFF_MAILBOXES;
use crate::relay::Mailboxes;
use crate::{JournalId, Result, Time};

/// This relay's part for a twin whose disk is new. It lasts as long as their link.
#[derive(Clone, Copy, Default, PartialEq)]
pub(super) enum Levelling {
    #[default]
    Unneeded,
    /// Any tour of the third with a higher number counts.
    Owed {
        after: u64,
    },
    Told,
}

/// How far a write-off has come. A start begins it again.
#[derive(Clone, Copy, Default, PartialEq)]
pub(super) struct WriteOff {
    last: Option<JournalId>,
}

impl State {
    /// Call it when the twin in `site` has said that its disk is new.
    pub(super) fn begin_levelling(&mut self, site: Site, now: Time) {
        let after = self.next_number();
        let Some(twin) = self.twins.get_mut(&site) else { return };
        if twin.levelling == Levelling::Unneeded {
            twin.levelling = Levelling::Owed { after };
            self.twins.iter_mut().filter(|it| *it.0 != site).for_each(|it| it.1.tour_soon(now));
        }
    }

    /// The twin for which this relay has yet to catch up with the one in `third`, and the tours that do not count.
    pub(super) fn owed_levelling(&self, third: Site) -> Option<(Site, u64)> {
        let mut others = self.twins.iter().filter(|(site, _)| **site != third);
        others.find_map(|(site, twin)| match twin.levelling {
            Levelling::Owed { after } => Some((*site, after)),
            _ => None,
        })
    }

    /// How far the write-off is, if there has to be one.
    pub(super) fn write_off(&self) -> Option<WriteOff> {
        let is_stuck = |it: &Twin| {
            !it.catching_up.is_done
                && it.is_greeted(TwinLane::Rounds)
                && it.report.certainty < Certainty::Sure
        };
        let is_due = self.twins.values().all(|it| it.catching_up.has_taken_all)
            && self.twins.values().any(is_stuck);
        let write_off = self.disk.write_off.or(is_due.then(WriteOff::default));
        write_off.filter(|_| self.disk.certainty == Certainty::New && !self.is_full)
    }
}

impl Twin {
    pub(super) fn tour_soon(&mut self, now: Time) {
        (self.catching_up.is_asked_for, self.catching_up.next_ms) = (true, now.monotonic_ms);
    }
}

impl Mailboxes {
    /// Takes a write-off one step further, if there has to be one.
    pub(super) fn write_off(&self, twins: &Twins, now: Time) -> Result<()> {
        let state = self.reviewed_state(twins);
        let (write_off, restarted_at) = (state.write_off(), state.restarted_at);
        drop(state);
        let Some(WriteOff { mut last }) = write_off else { return Ok(()) };
        if last.is_none() {
            self.write_off_partitions(twins, now)?;
        }
        for _ in 0..TWIN_WRITE_OFF_MAILBOXES {
            last = self.next_journal(last)?;
            let Some(id) = last else { break };
            self.locked(id, |mailbox| mailbox.open_lost_gap(self, now))?;
            self.shrink(now)?;
        }
        let mut state = self.reviewed_state(twins);
        if state.restarted_at == restarted_at && state.disk.certainty == Certainty::New {
            state.disk.write_off = last.map(|_| WriteOff { last });
            last.is_none().then(|| self.leave_newness(twins, &mut state, now));
        }
        Ok(())
    }

    /// What it has taken from one twin so far may lack something that the other has since lost.
    fn leave_newness(&self, twins: &Twins, state: &mut State, now: Time) {
        (state.disk.certainty, state.disk.write_off) = (Certainty::Unsure, None);
        state.rounds.note_end_of_newness();
        for twin in state.twins.values_mut() {
            (twin.catching_up.tour, twin.catching_up.is_done) = (None, false);
            twin.tour_soon(now);
        }
        self.review_twins(twins, state, now);
        state.begin_due_tours(now);
    }
}

impl TwinLink {
    /// Call it after a tour with this `number`, during which this relay and its twin were both sure.
    pub(super) fn tell_of_levelling(&self, twins: &Twins, number: u64) -> Result<()> {
        let owed = |state: &State| state.owed_levelling(self.site).filter(|it| it.1 < number);
        if owed(&twins.state()).is_none() {
            return Ok(());
        }
        self.relay.commits.watch(twins.depot.sync().map_err(Into::into))?;
        let mut state = self.relay.reviewed_state(twins);
        let is_sound = state.disk.certainty == Certainty::Sure && state.disk.damaged.is_empty();
        if let Some((site, _)) = owed(&state).filter(|_| is_sound)
            && let Some(twin) = state.twins.get_mut(&site)
        {
            twin.levelling = Levelling::Told;
            twin.send(TwinLane::Rounds, &TwinMessage::Level);
        }
        Ok(())
    }

    pub(super) fn on_level(&self, now: Time) {
        self.with_state(|twins, state| {
            state.twins.get_mut(&self.site)?.catching_up.is_level = true;
            let are_level = state.twins.values().all(|it| it.catching_up.is_level);
            (are_level && state.disk.certainty == Certainty::New)
                .then(|| self.relay.leave_newness(twins, state, now))
        });
    }
}
