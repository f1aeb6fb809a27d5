//! When each phone that is waited for gets its next push.

use std::collections::{BTreeMap, BTreeSet};

use super::{Heard, Need, Note, PhonePush, PushBudget, PushReason, Turns};
use crate::limits::{PUSH_WANT_PERIODS_MAX, PUSH_WANTS_MAX};
use crate::timers::Timers;
use crate::{PeerKey, Time};

pub(super) struct Plan {
    budget: PushBudget,
    pace: Pace,
    phones: BTreeMap<PeerKey, Phone>,
    /// When to look at each phone again.
    timers: Timers<PeerKey>,
    /// The phones whose push waits only for the relay's own rate, in the order in which they go.
    line: BTreeSet<(Place, PeerKey)>,
    /// The monotonic microsecond up to which that rate is used up.
    spent_us: u64,
    /// After a restart: its wall time.
    restarted_s: Option<u64>,
}

/// Whether it is only for a save, and since when it has waited.
type Place = (bool, u64);

/// The waits that follow from a budget. Each doc gives the default.
struct Pace {
    /// With some slack, since a push may take longer on its way than the one after it.
    period_ms: u64,
    /// For a phone that is connected to do its part unasked: 5 s.
    grace_ms: u64,
    /// For a push to wake its phone, before another relay tries: 90 s.
    turn_ms: u64,
    /// From one beat of a phone to its next: 30 minutes. A phone that cannot be pushed at once
    /// waits for its beat, or all that were once woken together would stay together.
    beat_ms: u64,
}

#[derive(Default)]
struct Phone {
    heard: Option<Heard>,
    turns: Option<Turns>,
    wants: Vec<Want>,
    /// This relay's pushes in the last period, oldest first.
    pushed_ms: Vec<u64>,
    /// The beats before which it gets no push at all, and none for a receipt.
    turn_beat_ms: u64,
    rest_beat_ms: u64,
    place: Option<Place>,
}

#[derive(Clone, Copy)]
struct Want {
    /// The start of the journal's id, for a receipt.
    journal: u64,
    reason: PushReason,
    /// A phone that is heard from this late has done what it can.
    done_ms: u64,
    due_ms: u64,
}

impl Plan {
    pub fn new(budget: PushBudget, is_restart: bool, now: Time) -> Self {
        let period_ms = u64::from(budget.period_s) * 1000;
        let grace_ms = (period_ms / 720).clamp(1_000, 5_000);
        let pace = Pace {
            period_ms: period_ms + grace_ms,
            grace_ms,
            turn_ms: (period_ms / 40).min(90_000),
            beat_ms: period_ms / u64::from(budget.pushes.max(1)),
        };
        let (phones, timers, line) = Default::default();
        let restarted_s = is_restart.then_some(now.wall_s);
        Self { budget, pace, phones, timers, line, spent_us: 0, restarted_s }
    }

    pub fn phones(&self) -> usize {
        self.phones.len()
    }

    pub fn next_ms(&self) -> Option<u64> {
        let line_ms = self.line.first().map(|_| self.spent_us.div_ceil(1000));
        self.timers.next().into_iter().chain(line_ms).min()
    }

    pub fn read(&mut self, note: Note, now_ms: u64) {
        // Strangers can connect under any number of keys, and saves must not crowd out agreements.
        let (key, eighths) = match note {
            Note::Link(key, _) => (key, 4),
            Note::Need(key, _, Need::NoReceipt, ..) => (key, 0),
            Note::Need(key, _, Need::Agreement, ..) => (key, 8),
            Note::Need(key, ..) => (key, 7),
        };
        let has_room =
            self.phones.len().saturating_mul(8) < self.budget.phones_max.saturating_mul(eighths);
        let phone = if has_room {
            Some(self.phones.entry(key).or_default())
        } else {
            self.phones.get_mut(&key)
        };
        let Some(phone) = phone else { return };
        let look_ms = match note {
            Note::Link(_, heard) => {
                phone.heard = Some(heard);
                Some(now_ms + self.pace.period_ms)
            }
            Note::Need(_, id, need, at_ms, turns) => {
                phone.turns = turns;
                let journal = u64::from_le_bytes(std::array::from_fn(|index| id.0[index]));
                phone.need(journal, need, at_ms, &self.pace)
            }
        };
        look_ms.into_iter().for_each(|at_ms| self.timers.arm(key, at_ms));
    }

    pub fn give_back(&mut self, key: PeerKey) {
        if let Some(phone) = self.phones.get_mut(&key)
            && let Some(at_ms) = phone.pushed_ms.pop()
        {
            phone.turn_beat_ms = 0;
            self.timers.arm(key, at_ms);
        }
    }

    pub fn take(&mut self, turns: Turns, now: Time) -> Vec<PhonePush> {
        let (now_ms, mut pushes) = (now.monotonic_ms, Vec::new());
        while let Some(key) = self.timers.pop(now_ms) {
            self.look(key, turns, now);
        }
        // A second's worth may go at once.
        self.spent_us = self.spent_us.max(now_ms.saturating_sub(1000) * 1000);
        while self.spent_us <= now_ms * 1000
            && let Some(&(_, key)) = self.line.first()
        {
            // It may have woken by itself while it stood in line.
            if let Some(reason) = self.look(key, turns, now) {
                self.phones.entry(key).or_default().pushed_ms.push(now_ms);
                self.spent_us += 1_000_000 / u64::from(self.budget.pushes_per_s_max.max(1));
                pushes.push(PhonePush { phone: key, reason });
                self.look(key, turns, now);
            }
        }
        pushes
    }

    /// Puts a phone in line if a push is due, and says why. Otherwise it sets its timer, or forgets it.
    fn look(&mut self, key: PeerKey, turns: Turns, now: Time) -> Option<PushReason> {
        let (now_ms, pace, phone) = (now.monotonic_ms, &self.pace, self.phones.get_mut(&key)?);
        let place = phone.place.take().inspect(|place| _ = self.line.remove(&(*place, key)));
        phone.forget_old(now_ms, pace);
        let heard_ms = phone.heard.as_ref().map(Heard::ms);
        if phone.wants.is_empty() {
            let is_linked = phone.heard.as_ref().is_some_and(Heard::has_link);
            let last_ms =
                heard_ms.max(phone.pushed_ms.last().copied()).max(is_linked.then_some(now_ms));
            match last_ms.map(|at_ms| at_ms + pace.period_ms).filter(|until_ms| *until_ms > now_ms)
            {
                Some(until_ms) => self.timers.arm(key, until_ms),
                None => drop(self.phones.remove(&key)),
            }
            return None;
        }

        let period = phone.turns.unwrap_or(turns).period(&self.budget, key, now.wall_s);
        let start_ms = now_ms.saturating_sub((now.wall_s - period.start_s) * 1000);
        let end_ms = now_ms + (period.end_s - now.wall_s).max(1) * 1000;
        // A turn is free once this relay has pushed less often in the last period than it may now.
        let turn_ms = match phone.pushed_ms.len().checked_sub(period.turns) {
            None => 0,
            Some(oldest) => {
                phone.pushed_ms.get(oldest).map_or(end_ms, |at_ms| at_ms + pace.period_ms)
            }
        };
        let gap_ms = u64::from(self.budget.phone_gap_s).max(1) * 1000;
        let free_ms = turn_ms.max(phone.pushed_ms.last().map_or(0, |at_ms| at_ms + gap_ms));
        // Without a rest, a guardian's turns would go within minutes and leave none for later saves.
        let rested_ms = heard_ms.map_or(0, |at_ms| at_ms + pace.beat_ms / 2);
        let beat_from = |from_ms: u64| {
            from_ms + (end_ms as i64 - from_ms as i64).rem_euclid(pace.beat_ms.max(1) as i64) as u64
        };
        // A turn that comes free just after a beat may still use it.
        let late_ms = pace.beat_ms / 5;
        if turn_ms > now_ms.max(phone.turn_beat_ms + late_ms) {
            phone.turn_beat_ms = beat_from(turn_ms.saturating_sub(late_ms));
        }
        if rested_ms > now_ms.max(phone.rest_beat_ms) {
            phone.rest_beat_ms = beat_from(rested_ms);
        }
        // It may have used this period's turns. Periods end at all times, which spreads the pushes.
        let has_forgotten =
            self.restarted_s.is_some_and(|at_s| (period.start_s..period.end_s).contains(&at_s));
        let ready_ms = |want: &Want| {
            let rested_ms = if want.reason == PushReason::Receipt { phone.rest_beat_ms } else { 0 };
            let wanted_ms = want.due_ms.max(rested_ms).max(phone.turn_beat_ms).max(start_ms);
            match has_forgotten && want.reason != PushReason::Agreement {
                true => end_ms,
                false => free_ms.max(wanted_ms + period.earlier_turns * pace.turn_ms),
            }
        };
        let ready = phone.wants.iter().filter(|want| ready_ms(want) <= now_ms);
        let Some(reason) = ready.map(|want| want.reason).min() else {
            self.timers.arm(key, phone.wants.iter().map(ready_ms).fold(end_ms, u64::min));
            return None;
        };
        let place =
            (reason != PushReason::Agreement, place.map_or(now_ms, |(_, since_ms)| since_ms));
        phone.place = Some(place);
        self.line.insert((place, key));
        Some(reason)
    }
}

impl Phone {
    /// Takes a journal's need, and says when it is due.
    fn need(&mut self, journal: u64, need: Need, at_ms: u64, pace: &Pace) -> Option<u64> {
        let (reason, journal) = match need {
            Need::Agreement => (PushReason::Agreement, 0),
            Need::Acknowledgement => (PushReason::Acknowledgement, 0),
            Need::Receipt | Need::SpareReceipt | Need::NoReceipt => (PushReason::Receipt, journal),
        };
        self.forget_old(at_ms, pace);
        let known = self.wants.iter().position(|it| (it.reason, it.journal) == (reason, journal));
        let known = known.map(|index| self.wants.swap_remove(index));
        if need == Need::NoReceipt
            || (reason == PushReason::Receipt && self.wants.len() >= PUSH_WANTS_MAX)
        {
            return None;
        }
        // A spare waits until two relays have each had a turn with the others.
        let wait_ms = pace.grace_ms + if need == Need::SpareReceipt { 2 * pace.turn_ms } else { 0 };
        let due_ms = known.map_or(u64::MAX, |known| known.due_ms).min(at_ms + wait_ms);
        // A guardian shows by its receipt that it is done, unless it can give none.
        let done_ms = at_ms + if reason == PushReason::Receipt { pace.grace_ms } else { 1 };
        self.wants.reserve_exact(1);
        self.wants.push(Want { journal, reason, done_ms, due_ms });
        Some(due_ms)
    }

    fn forget_old(&mut self, now_ms: u64, pace: &Pace) {
        let heard_ms = self.heard.as_ref().map(Heard::ms);
        let kept_ms = PUSH_WANT_PERIODS_MAX * pace.period_ms;
        self.wants.retain(|want| heard_ms < Some(want.done_ms) && now_ms < want.done_ms + kept_ms);
        self.pushed_ms.retain(|at_ms| now_ms < at_ms + pace.period_ms);
    }
}
