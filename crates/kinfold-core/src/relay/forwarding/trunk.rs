//! All legs between two relays, in both directions, on one connection.
//!
//! Reading it never waits: a front sends only a window ahead of its visit, and a visit only what its phone's credit
//! allows. So one stuck leg holds up no other. Small frames pass the large ones of other legs, which take turns.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::{Arc, Mutex};
use std::task::{Wake, Waker};

use serde::{Deserialize, Serialize};

use super::distance::{Echoes, Way};
use super::pipe::TAKEN_STEP_BYTES;
use super::{Call, Errand, Forwarder, Pipe, Readiness};
use crate::ids::encode_into;
use crate::layout::{Layout, Post};
use crate::limits::FRAME_BYTES_FULL;
use crate::relay::Revision;
use crate::relay::lateness::Share;
use crate::relay::{CELL_WAIT_MS, lock};
use crate::{PeerKey, Time};

/// A frame of up to this size is a save, a vote, a receipt or a confirmation.
const SMALL_BYTES: usize = 16 << 10;
/// A relay that has been sent something, and has said nothing since, is asked for a reply after the first of these.
/// After the second it gets no new legs, and after [`CELL_WAIT_MS`] the trunk ends.
const PING_AFTER_MS: u64 = 250;
const AVOID_AFTER_MS: u64 = 750;

/// This relay's side of one connection to another relay of its layout, which has proved who it is.
/// Dropping it ends all its legs.
pub struct Trunk {
    forwarder: Arc<Forwarder>,
    far: PeerKey,
    shared: Arc<Shared>,
}

/// Why a [`Trunk`] has ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum TrunkEnd {
    /// A newer one leads to the same relay.
    #[error("a newer connection has taken its place")]
    Replaced,
    /// This relay has taken a later one.
    #[error("this relay has a new layout")]
    NewLayout,
    /// The other relay has broken the protocol.
    #[error("it has sent a malformed frame")]
    Malformed,
    /// The other relay is frozen, cut off or far behind.
    #[error("it has not replied for 2 s")]
    Silent,
}

/// The part that fronts use too.
pub(super) struct Shared {
    /// That of the far side.
    pub revision: Revision,
    state: Mutex<State>,
    stirred: Arc<Stirred>,
}

#[derive(Default)]
struct State {
    legs: BTreeMap<u64, Leg>,
    /// The number of this side's next leg. One side has the even ones.
    next_leg: u64,
    /// The legs whose next frame is large, in turn.
    turns: VecDeque<u64>,
    /// The legs that this side had no room for, until the far side has been told.
    refused: Vec<u64>,
    /// What each side has last said in [`TrunkMessage::Serves`].
    far_serves: Readiness,
    told_serves: Option<Readiness>,
    owes_ping: bool,
    owes_reply: bool,
    silence: Silence,
    echoes: Echoes,
    owes_echoed: bool,
    end: Option<TrunkEnd>,
}

struct Leg {
    pipe: Pipe,
    /// Until the far side has been told.
    errand: Option<Errand>,
    told_taken: u64,
    has_turn: bool,
}

/// Since when the far side has said nothing, though it has been sent something.
#[derive(Clone, Copy, Default, PartialEq)]
enum Silence {
    #[default]
    None,
    Since(u64),
    Pinged(u64),
}

/// The legs whose pipes have something new. It has a lock of its own, since a pipe may wake under the state's.
struct Stirred {
    legs: Mutex<BTreeSet<u64>>,
    waker: Option<Waker>,
}

struct Alarm(Arc<Stirred>, u64);

#[derive(Serialize, Deserialize)]
enum TrunkMessage<'a> {
    Open(u64, Errand),
    Frame(u64, #[serde(with = "serde_bytes")] &'a [u8]),
    /// The weight of the leg's frames that have been taken at the sender's end.
    Taken(u64, u64),
    Close(u64),
    /// Whether the sender takes new legs. It is also the reply to a ping.
    Serves(bool),
    Ping,
    /// The same as `Serves(true)` from a relay that is [unsure](Readiness::Unsure).
    ServesUnsure,
    /// The same from a sure one whose share is not all.
    ServesSome(Share),
    /// Asks for one `Echoed`.
    Echo,
    /// With the round trip to the sender's nearer twin, in milliseconds.
    Echoed(Option<u64>),
}

impl Trunk {
    /// Takes the place of any earlier trunk to `far`, which has said that it has `layout`.
    /// `waker` is woken when it has a frame to send, or has ended.
    pub fn new(
        forwarder: &Arc<Forwarder>,
        (far, layout, revision): (&Post, &Layout, Revision),
        waker: Option<Waker>,
    ) -> Self {
        let state = State { next_leg: (forwarder.own.key < far.key).into(), ..State::default() };
        let stirred = Arc::new(Stirred { legs: Mutex::default(), waker });
        let shared = Arc::new(Shared { revision, state: Mutex::new(state), stirred });
        let mut trunks = lock(&forwarder.trunks);
        if layout.digest() != forwarder.layout().digest() {
            shared.close(TrunkEnd::NewLayout);
        } else if let Some(older) = trunks.insert(far.key, shared.clone()) {
            older.close(TrunkEnd::Replaced);
        }
        drop(trunks);
        Self { forwarder: forwarder.clone(), far: far.key, shared }
    }

    /// Takes one frame, and returns the work that it brings.
    pub fn receive(&self, mut frame: &[u8]) -> Vec<Call> {
        let (mut state, mut calls) = (lock(&self.shared.state), Vec::new());
        state.silence = Silence::None;
        while !frame.is_empty() && state.end.is_none() {
            let handled = postcard::take_from_bytes(frame).ok().and_then(|(message, rest)| {
                frame = rest;
                self.handle(&mut state, message, &mut calls)
            });
            if handled.is_none() {
                drop(state);
                self.shared.close(TrunkEnd::Malformed);
                break;
            }
        }
        calls
    }

    /// The next frame to send. Call it also at [`next_timer`](Self::next_timer), and after anything that may have
    /// changed whether this relay reaches its twins, or which of them are sure.
    pub fn take_frame(&self, now: Time) -> Option<Vec<u8>> {
        let (serves, now_ms) = (self.own_readiness(now), now.monotonic_ms);
        self.review_silence(now_ms);
        let owes_echoed = std::mem::take(&mut lock(&self.shared.state).owes_echoed);
        let echoed = owes_echoed.then(|| TrunkMessage::Echoed(self.forwarder.nearest_twin_ms(now)));
        let (mut state, mut out) = (lock(&self.shared.state), Vec::new());
        if state.end.is_some() {
            return None;
        }
        if std::mem::take(&mut state.owes_ping) {
            encode_into(&mut out, &TrunkMessage::Ping);
        }
        if std::mem::take(&mut state.owes_reply)
            | (state.told_serves.replace(serves) != Some(serves))
        {
            let message = match serves {
                Readiness::Unsure => TrunkMessage::ServesUnsure,
                Readiness::Sure(share) if share < Share::ALL => TrunkMessage::ServesSome(share),
                _ => TrunkMessage::Serves(serves > Readiness::None),
            };
            encode_into(&mut out, &message);
        }
        let echo = state.echoes.take_due(now_ms).then_some(TrunkMessage::Echo);
        echoed.iter().chain(&echo).for_each(|message| encode_into(&mut out, message));
        let before = out.len();
        while out.len() < FRAME_BYTES_FULL
            && let Some(number) = state.refused.pop()
        {
            encode_into(&mut out, &TrunkMessage::Close(number));
        }
        while out.len() < FRAME_BYTES_FULL
            && let Some(number) = { lock(&self.shared.stirred.legs).pop_first() }
        {
            if !state.write_small(number, &mut out) {
                self.shared.stirred.add(number);
            }
        }
        if let Some(number) = state.write_large(&mut out) {
            self.shared.stirred.add(number);
        }
        if out.len() > before {
            state.await_word(now_ms);
        }
        (!out.is_empty()).then_some(out)
    }

    /// Soon asks for a reply, unless the other relay speaks. So new legs avoid a silent one, and do not find it out.
    /// It also does what is due, in case the connection takes no frames.
    pub fn probe(&self, now: Time) {
        self.review_silence(now.monotonic_ms);
        self.forwarder.review_distance(now);
        let mut state = lock(&self.shared.state);
        state.await_word(now.monotonic_ms);
        if self.shared.revision >= Revision::SECOND {
            state.echoes.ask();
        }
    }

    /// The monotonic time at which to take a frame again.
    pub fn next_timer(&self) -> Option<u64> {
        match lock(&self.shared.state).silence {
            Silence::None => None,
            Silence::Since(since_ms) => Some(since_ms + PING_AFTER_MS),
            Silence::Pinged(since_ms) => Some(since_ms + CELL_WAIT_MS),
        }
    }

    /// Why the connection must be closed, if it must.
    pub fn end(&self) -> Option<TrunkEnd> {
        lock(&self.shared.state).end
    }

    /// As far as the far side understands it.
    fn own_readiness(&self, now: Time) -> Readiness {
        match self.forwarder.readiness(now) {
            readiness if self.shared.revision >= Revision::SECOND => readiness,
            Readiness::None => Readiness::None,
            _ if self.forwarder.relay.is_making_way(now) => Readiness::None,
            _ => Readiness::Sure(Share::ALL),
        }
    }

    fn review_silence(&self, now_ms: u64) {
        let mut state = lock(&self.shared.state);
        match state.silence {
            // If this relay has itself stood still, the other still gets its time to reply.
            Silence::Since(since_ms) if since_ms + PING_AFTER_MS <= now_ms => {
                (state.silence, state.owes_ping) = (Silence::Pinged(now_ms - PING_AFTER_MS), true);
            }
            Silence::Pinged(since_ms) if since_ms + CELL_WAIT_MS <= now_ms => {
                drop(state);
                self.shared.close(TrunkEnd::Silent);
            }
            _ => {}
        }
    }

    /// Any relay brings phones. Only one of a cell writes about pushes, and only under the key that it has proved.
    fn may_send(&self, errand: Errand) -> bool {
        let has_cell =
            || self.forwarder.layout().relay_with(self.far).is_some_and(|it| it.cell.is_some());
        match errand {
            Errand::Visit(_) | Errand::Search { .. } => true,
            Errand::Courier(writer) => writer == self.far && has_cell(),
        }
    }

    /// `None` means that the message breaks the protocol.
    fn handle(
        &self,
        state: &mut State,
        message: TrunkMessage,
        calls: &mut Vec<Call>,
    ) -> Option<()> {
        match message {
            TrunkMessage::Open(number, errand) => {
                let is_theirs =
                    number % 2 != state.next_leg % 2 && !state.legs.contains_key(&number);
                (is_theirs && self.forwarder.own.cell.is_some() && self.may_send(errand))
                    .then_some(())?;
                let (near, far) = Pipe::pair(&self.forwarder.relay);
                self.shared.add(state, number, near, None);
                calls.push(errand.call(far));
            }
            // This side may have closed the leg meanwhile.
            TrunkMessage::Frame(number, frame) => {
                if state.legs.get(&number).is_some_and(|leg| !leg.pipe.try_send(frame.to_vec())) {
                    state.legs.remove(&number);
                    state.refused.push(number);
                    self.shared.wake();
                }
            }
            TrunkMessage::Taken(number, taken) => {
                state.legs.get(&number).inspect(|leg| leg.pipe.note_taken(taken));
            }
            TrunkMessage::Close(number) => drop(state.legs.remove(&number)),
            TrunkMessage::Serves(false) => state.far_serves = Readiness::None,
            TrunkMessage::Serves(true) => state.far_serves = Readiness::Sure(Share::ALL),
            TrunkMessage::ServesSome(share) => {
                state.far_serves = Readiness::Sure(share.min(Share::ALL))
            }
            TrunkMessage::ServesUnsure => state.far_serves = Readiness::Unsure,
            TrunkMessage::Ping => {
                state.owes_reply = true;
                self.shared.wake();
            }
            TrunkMessage::Echo => {
                state.owes_echoed = true;
                self.shared.wake();
            }
            TrunkMessage::Echoed(theirs_ms) => {
                state.echoes.note_back(theirs_ms)?;
                self.shared.wake();
            }
        }
        Some(())
    }
}

impl Drop for Trunk {
    fn drop(&mut self) {
        let mut trunks = lock(&self.forwarder.trunks);
        if trunks.get(&self.far).is_some_and(|it| Arc::ptr_eq(it, &self.shared)) {
            trunks.remove(&self.far);
        }
        drop(trunks);
        self.shared.close(TrunkEnd::Replaced);
    }
}

impl Shared {
    pub fn readiness(&self, now: Time) -> Readiness {
        let state = lock(&self.state);
        let is_silent = matches!(state.silence, Silence::Pinged(since_ms) if since_ms + AVOID_AFTER_MS <= now.monotonic_ms);
        if state.end.is_none() && !is_silent { state.far_serves } else { Readiness::None }
    }

    pub fn way(&self, now: Time) -> Option<Way> {
        lock(&self.state).echoes.way(now.monotonic_ms)
    }

    pub fn open(&self, errand: Errand, pipe: Pipe) {
        let mut state = lock(&self.state);
        if state.end.is_none() {
            let number = state.next_leg;
            state.next_leg += 2;
            self.add(&mut state, number, pipe, Some(errand));
            self.stirred.add(number);
        }
    }

    pub fn wake(&self) {
        self.stirred.waker.iter().for_each(Waker::wake_by_ref);
    }

    fn add(&self, state: &mut State, number: u64, pipe: Pipe, errand: Option<Errand>) {
        pipe.wake_by(Some(Arc::new(Alarm(self.stirred.clone(), number)).into()));
        state.legs.insert(number, Leg { pipe, errand, told_taken: 0, has_turn: false });
    }

    pub fn close(&self, end: TrunkEnd) {
        let mut state = lock(&self.state);
        state.end.get_or_insert(end);
        (state.legs, state.turns, state.silence) = Default::default();
        self.wake();
    }
}

impl State {
    fn await_word(&mut self, now_ms: u64) {
        if self.silence == Silence::None && self.end.is_none() {
            self.silence = Silence::Since(now_ms);
        }
    }

    /// Writes all of a leg up to its next large frame, and says whether there was room for that.
    fn write_small(&mut self, number: u64, out: &mut Vec<u8>) -> bool {
        let Some(leg) = self.legs.get_mut(&number) else { return true };
        leg.errand.take().inspect(|errand| encode_into(out, &TrunkMessage::Open(number, *errand)));
        let taken = leg.pipe.taken();
        if taken / TAKEN_STEP_BYTES > leg.told_taken / TAKEN_STEP_BYTES {
            leg.told_taken = taken;
            encode_into(out, &TrunkMessage::Taken(number, taken));
        }
        while out.len() < FRAME_BYTES_FULL {
            match leg.pipe.pass_on(SMALL_BYTES) {
                Ok(frame) => encode_into(out, &TrunkMessage::Frame(number, &frame)),
                Err(true) => {
                    self.turns
                        .extend((!std::mem::replace(&mut leg.has_turn, true)).then_some(number));
                    return true;
                }
                Err(false) => {
                    if leg.pipe.has_ended() {
                        encode_into(out, &TrunkMessage::Close(number));
                        self.legs.remove(&number);
                    }
                    return true;
                }
            }
        }
        false
    }

    /// Writes the large frame whose turn it is, and returns its leg.
    fn write_large(&mut self, out: &mut Vec<u8>) -> Option<u64> {
        loop {
            let number = self.turns.pop_front()?;
            let Some(leg) = self.legs.get_mut(&number) else { continue };
            leg.has_turn = false;
            if let Ok(frame) = leg.pipe.pass_on(usize::MAX) {
                encode_into(out, &TrunkMessage::Frame(number, &frame));
                return Some(number);
            }
        }
    }
}

impl Stirred {
    fn add(&self, number: u64) {
        if lock(&self.legs).insert(number) {
            self.waker.iter().for_each(Waker::wake_by_ref);
        }
    }
}

impl Wake for Alarm {
    fn wake(self: Arc<Self>) {
        self.0.add(self.1);
    }
}

#[test]
fn a_trunk_of_the_first_revision_says_whether_it_serves_by_these_bytes() {
    let said = [false, true].map(|it| crate::ids::encode(&TrunkMessage::Serves(it)));
    assert_eq!(said, [[4, 0], [4, 1]]);
}
