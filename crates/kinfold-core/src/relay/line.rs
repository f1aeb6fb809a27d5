//! The line in front of a relay's gate, which decides whose wake is served next (R16).
//!
//! A relay works for only a few links at once, and finishes what it has begun. So a phone waits or is
//! refused before its mailboxes are read. A phone needs most of its relays to catch up, so all relays
//! order phones by the same [`DialRank`]. If each chose for itself, everybody would get a part of a wake.
//!
//! A phone needs only one relay of a service. So such a relay may also favour the links that it has begun, or has just refused.
//!
//! Only a handshake and a first mailbox show whether a phone has a backlog. Once those of phones that
//! are then refused take more than a little of the relay's time, it turns the last ranks away unseen.

pub(super) mod door;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex};
use std::task::Waker;

use super::lock;
use crate::limits::{PLACE_REFUSED_MAX, PLACE_WAITERS_MAX, WAKE_LINKS_MAX};
use crate::sync::{BUSY_MS, Gate, TURN_MS};
use crate::{DialRank, PeerKey};

/// The longest wait in line. It ends before the phone's own patience with one mailbox does.
const WAIT_MS: u64 = 2_000;
/// A link that has been refused for this long may go ahead of all guardians, or newcomers with
/// better ranks could keep it out for good.
const OVERDUE_MS: u64 = 30_000;
/// Relays do not agree on which those are, so for each place only one does so in this time.
const PLACE_OVERDUE_GAP_MS: u64 = 16_000;
/// A service has a link come back this soon after its first refusal, and lets it go ahead for this long. So a short
/// overload costs many guardians a few seconds, where it would keep the last ranks out until it ends.
const SECOND_TRY_MS: u32 = 1_000;
const SECOND_TRY_AHEAD_MS: u64 = 2 * SECOND_TRY_MS as u64 + WAIT_MS;
/// For each place: how many phones a second may be let in only to be sent off with the crowd.
const PLACE_SENT_OFF_PER_S: u64 = 12;
/// No phone is let in once the relay is this far ahead of that pace. The last ranks go first.
const AHEAD_US_MAX: u64 = 40_000_000;

pub(super) struct Line {
    pub door: Arc<door::Door>,
    gate: Arc<Gate>,
    places: usize,
    is_of_service: bool,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// Links at work. Saves and wakes that have begun take a place even if none is free.
    working: usize,
    /// Links that have been given a place, and have yet to hear of it.
    called: BTreeSet<u64>,
    /// Those that wait for a place, and those that also wait for room in the gate.
    waiting: [BTreeMap<Position, Option<Waker>>; 2],
    refused: usize,
    /// The other cells of its service. A guardian has a link to each, so a link brings only its share of a wake.
    other_cells: usize,
    /// When all phones that were sent off so far would have been, at the pace that is allowed.
    sent_off_us: u64,
    /// Since when there has been more work than places.
    crowded_ms: Option<u64>,
    /// When the next link that is overdue may go ahead.
    overdue_ms: u64,
}

/// Whether a link has a backlog, whether a service has yet to read its mailboxes, its rank, its phone and its number. The
/// least goes first.
type Position = (bool, bool, DialRank, PeerKey, u64);

/// What a link wants a place for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Need {
    /// To read mailboxes, none of which has shown a backlog so far.
    Look,
    /// To read the rest, after one has.
    Load,
    /// To send that backlog.
    Send,
}

#[derive(Debug, PartialEq)]
pub(super) enum Verdict {
    Go,
    /// Ask again when woken, or at [`Ticket::due_ms`].
    Wait,
    /// The phone should come back after this long. If `is_crowd`, too many wait for that already.
    Refused {
        retry_ms: u32,
        is_crowd: bool,
    },
}

/// One link's standing in the line.
pub(super) struct Ticket {
    line: Arc<Line>,
    rank: DialRank,
    peer: PeerKey,
    number: u64,
    waker: Option<Waker>,
    is_working: bool,
    /// What it was given its place for.
    admitted: Option<Need>,
    waits: Option<(Need, Position)>,
    until_ms: Option<u64>,
    is_refused: bool,
    /// When it was first refused what it still wants, and whether it goes ahead for that.
    refused: Option<(u64, bool)>,
}

impl Line {
    pub fn new(gate: Arc<Gate>, places: usize, is_of_service: bool) -> Arc<Self> {
        let (door, state) = Default::default();
        Arc::new(Self { door, gate, places: places.max(1), is_of_service, state })
    }

    pub fn note_cells(&self, count: usize) {
        lock(&self.state).other_cells = count.saturating_sub(1);
    }

    /// How many links bring so many `wakes` for each place.
    fn links_of(&self, state: &State, wakes: usize) -> usize {
        wakes * self.places * (1 + state.other_cells).min(WAKE_LINKS_MAX)
    }

    pub fn takes_dial(&self, rank: DialRank, now_ms: u64) -> bool {
        let ahead_us = lock(&self.state).sent_off_us.saturating_sub(now_ms * 1000);
        u64::from(rank.0) + ahead_us * 256 / AHEAD_US_MAX < 256
    }

    /// Counts a phone that was sent off with a crowd, though not by this line.
    pub fn note_sent_off(&self, now_ms: u64) {
        self.count_sent_off(&mut lock(&self.state), now_ms);
    }

    fn count_sent_off(&self, state: &mut State, now_ms: u64) {
        let (now_us, gap_us) =
            (now_ms * 1000, 1_000_000 / PLACE_SENT_OFF_PER_S / self.places as u64);
        state.sent_off_us = (state.sent_off_us + gap_us).clamp(now_us, now_us + AHEAD_US_MAX);
    }

    /// Gives the free places to the first in line, and sends off the last if it is too long.
    fn advance(&self, state: &mut State, asker: u64) {
        let tell = |((.., number), waker): (Position, Option<Waker>)| {
            waker.into_iter().filter(|_| number != asker).for_each(Waker::wake);
            number
        };
        while state.working + state.called.len() < self.places {
            let open = state.waiting.iter_mut().take(1 + usize::from(self.gate.has_room()));
            let firsts = open.filter_map(BTreeMap::first_entry);
            let Some(first) = firsts.min_by_key(|it| *it.key()) else { break };
            let number = tell(first.remove_entry());
            state.called.insert(number);
        }
        if state.waiting.iter().map(BTreeMap::len).sum::<usize>()
            > self.links_of(state, PLACE_WAITERS_MAX)
        {
            let lasts = state.waiting.iter_mut().filter_map(BTreeMap::last_entry);
            lasts.max_by_key(|it| *it.key()).map(|last| tell(last.remove_entry()));
        }
    }

    /// Tells the gate for how long there has been more work than places.
    fn note_crowd(&self, state: &mut State, now_ms: u64) {
        let is_crowded = state.working + state.called.len() + state.waiting[0].len() > self.places;
        state.crowded_ms = is_crowded.then(|| state.crowded_ms.unwrap_or(now_ms));
        self.gate.note_wait(now_ms, now_ms.saturating_sub(state.crowded_ms.unwrap_or(now_ms)));
    }
}

impl Ticket {
    pub fn new(
        line: &Arc<Line>,
        (peer, rank): (PeerKey, DialRank),
        number: u64,
        waker: Option<Waker>,
    ) -> Self {
        let (is_working, admitted, waits, until_ms, is_refused, refused) = Default::default();
        let line = line.clone();
        Self {
            line,
            rank,
            peer,
            number,
            waker,
            is_working,
            admitted,
            waits,
            until_ms,
            is_refused,
            refused,
        }
    }

    /// Counts the link as at work, which needs nobody's leave.
    pub fn begin_work(&mut self) {
        if !std::mem::replace(&mut self.is_working, true) {
            lock(&self.line.state).working += 1;
        }
    }

    /// Gives up its place, and also its position in line unless it `still_waits`.
    pub fn end_work(&mut self, still_waits: bool, now_ms: u64) {
        let line = self.line.clone();
        let mut state = lock(&line.state);
        self.set_working(&mut state, false);
        self.admitted = None;
        if !still_waits {
            self.leave(&mut state);
            self.until_ms = None;
            self.refused.take_if(|_| !self.is_refused);
        }
        // Its own call may come now, if what it has just handled made room in the gate.
        line.advance(&mut state, u64::MAX);
        line.note_crowd(&mut state, now_ms);
    }

    pub fn ask(&mut self, need: Need, now_ms: u64) -> Verdict {
        if self.may(need) {
            return Verdict::Go;
        }
        let line = self.line.clone();
        let mut state = lock(&line.state);
        let is_unread = line.is_of_service && need == Need::Load;
        let position =
            (need > Need::Look, is_unread, self.rank(&mut state, now_ms), self.peer, self.number);
        if self.take_call(&mut state, need) {
            return Verdict::Go;
        }
        if self.waits.is_none() || self.is_in_line(&state) {
            self.leave(&mut state);
            self.set_working(&mut state, false);
            (self.admitted, self.waits) = (None, Some((need, position)));
            state.waiting[usize::from(need == Need::Send)].insert(position, self.waker.clone());
            line.advance(&mut state, self.number);
            if self.take_call(&mut state, need) {
                return Verdict::Go;
            }
        }
        // Another thread may have filled the gate just as this link was called.
        if self.waits.is_none() {
            drop(state);
            return self.ask(need, now_ms);
        }
        if self.is_in_line(&state) && now_ms < *self.until_ms.get_or_insert(now_ms + WAIT_MS) {
            return Verdict::Wait;
        }
        self.leave(&mut state);
        self.until_ms = None;
        let is_crowd =
            !self.is_refused && state.refused >= line.links_of(&state, PLACE_REFUSED_MAX);
        self.set_refused(&mut state, !is_crowd);
        let is_first = line.is_of_service && self.refused.is_none();
        self.refused.get_or_insert((now_ms, false));
        if is_crowd {
            line.count_sent_off(&mut state, now_ms);
        }
        if need == Need::Send && !line.gate.has_room() {
            line.gate.note_refusal(now_ms);
            return Verdict::Refused { retry_ms: BUSY_MS, is_crowd };
        }
        Verdict::Refused {
            retry_ms: if is_first { SECOND_TRY_MS } else { TURN_MS as u32 },
            is_crowd,
        }
    }

    /// Whether it has a place that is good for `need`.
    pub fn may(&self, need: Need) -> bool {
        self.admitted >= Some(need.min(Need::Load))
            && (need != Need::Send || self.line.gate.has_room())
    }

    /// Whether its rank is that of a phone which waits for a save or an operation of its own.
    pub fn is_of_waiting_phone(&self) -> bool {
        self.rank < DialRank::OVERDUE
    }

    /// When it has waited long enough.
    pub fn due_ms(&self) -> Option<u64> {
        self.until_ms
    }

    fn rank(&mut self, state: &mut State, now_ms: u64) -> DialRank {
        let Some((since_ms, goes_ahead)) = &mut self.refused else { return self.rank };
        if !*goes_ahead && (*since_ms + OVERDUE_MS).max(state.overdue_ms) <= now_ms {
            *goes_ahead = true;
            state.overdue_ms = now_ms + PLACE_OVERDUE_GAP_MS / self.line.places as u64;
        }
        let is_second_try = self.line.is_of_service && now_ms < *since_ms + SECOND_TRY_AHEAD_MS;
        if *goes_ahead || is_second_try { self.rank.min(DialRank::OVERDUE) } else { self.rank }
    }

    /// Takes the place that it has been given, if any, and says whether that is good for `need`.
    fn take_call(&mut self, state: &mut State, need: Need) -> bool {
        if state.called.remove(&self.number) {
            self.admitted = self.waits.take().map(|(need, _)| need);
            self.set_working(state, true);
            self.set_refused(state, false);
        }
        self.may(need)
    }

    fn is_in_line(&self, state: &State) -> bool {
        self.waits.is_some_and(|(_, at)| state.waiting.iter().any(|it| it.contains_key(&at)))
    }

    fn leave(&mut self, state: &mut State) {
        if let Some((need, position)) = self.waits.take() {
            state.waiting[usize::from(need == Need::Send)].remove(&position);
            state.called.remove(&self.number);
        }
    }

    fn set_working(&mut self, state: &mut State, is_working: bool) {
        recount(&mut state.working, &mut self.is_working, is_working);
    }

    fn set_refused(&mut self, state: &mut State, is_refused: bool) {
        recount(&mut state.refused, &mut self.is_refused, is_refused);
    }
}

impl Drop for Ticket {
    fn drop(&mut self) {
        let line = self.line.clone();
        let mut state = lock(&line.state);
        self.leave(&mut state);
        self.set_working(&mut state, false);
        self.set_refused(&mut state, false);
        line.advance(&mut state, self.number);
    }
}

fn recount(count: &mut usize, is_counted: &mut bool, counts: bool) {
    *count = *count + usize::from(counts) - usize::from(std::mem::replace(is_counted, counts));
}
