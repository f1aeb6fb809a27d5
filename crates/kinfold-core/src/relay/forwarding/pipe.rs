//! A leg within one process: two ends, each of which takes the frames that the other sends.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex};
use std::task::Waker;

use crate::limits::{FRAME_BYTES_MAX, LEG_WINDOW_BYTES, LINK_SMALL_BYTES_MIN};
use crate::relay::budget::{Budget, Claim, Share};
use crate::relay::{Mailboxes, lock};
use crate::shed::Shed;

/// What a frame weighs besides its bytes.
const FRAME_WEIGHT: u64 = 256;
/// A sender hears of it each time that this much more has been taken.
pub(super) const TAKEN_STEP_BYTES: u64 = LEG_WINDOW_BYTES / 4;

/// Whatever keeps a frame's place in a bound of the caller's, until it is dropped.
pub type Berth = Arc<dyn Send + Sync>;

/// One end of a leg. Dropping it ends the leg, after the frames that it has sent.
pub struct Pipe {
    ways: Arc<Mutex<[Way; 2]>>,
    /// The way that it sends on. It takes from the other.
    out: usize,
    /// What counts the frames that it sends, for as long as they wait in this process.
    budget: Arc<Budget>,
}

#[derive(Default)]
struct Way {
    frames: VecDeque<(Vec<u8>, Option<Berth>, Share)>,
    /// The weight of all that has been sent, and of what has reached the leg's other end and been taken there.
    sent: u64,
    taken: u64,
    /// That of the end which sends on this way, unless that has been dropped.
    sender: Sender,
}

enum Sender {
    Open(Option<Waker>),
    Dropped,
}

impl Default for Sender {
    fn default() -> Self {
        Self::Open(None)
    }
}

impl Pipe {
    /// The end towards the phone, and the end towards the mailboxes.
    pub(super) fn pair(relay: &Mailboxes) -> (Self, Self) {
        let ways = Arc::<Mutex<_>>::default();
        let near = Self { ways: ways.clone(), out: 0, budget: relay.budget.clone() };
        (near, Self { ways, out: 1, budget: relay.outbound.clone() })
    }

    /// The end of a leg that has ended already.
    pub(super) fn ended(&self) -> Self {
        let mut ways = <[Way; 2]>::default();
        ways[1].sender = Sender::Dropped;
        Self { ways: Arc::new(Mutex::new(ways)), out: 0, budget: self.budget.clone() }
    }

    /// `waker` is woken when a frame comes, when there is room again, and when the other end is dropped.
    pub fn wake_by(&self, waker: Option<Waker>) {
        lock(&self.ways)[self.out].sender = Sender::Open(waker);
    }

    /// Sends a frame, unless it is too long or the relay has no room for it. The leg must then end.
    #[must_use]
    pub fn try_send(&self, frame: Vec<u8>) -> bool {
        let claim = if frame.len() <= LINK_SMALL_BYTES_MIN { Claim::Small } else { Claim::Large };
        let fits = frame.len() <= FRAME_BYTES_MAX && self.budget.admits(frame.len(), claim);
        fits.then(|| self.send(frame)).is_some()
    }

    /// Sends a frame. Whether there is room for it is for the sender to mind.
    pub(super) fn send(&self, frame: Vec<u8>) {
        self.send_in(frame, None);
    }

    /// The same for one that keeps its `berth`.
    pub(super) fn send_in(&self, frame: Vec<u8>, berth: Option<Berth>) {
        let share = self.budget.share(weight(&frame) as usize);
        self.change(|out, _| {
            out.sent += weight(&frame);
            out.frames.push_back((frame, berth, share));
            ((), true)
        });
    }

    /// The next frame.
    pub fn take(&self) -> Option<Vec<u8>> {
        self.take_with_berth().map(|(frame, _)| frame)
    }

    /// The same with its berth, if it has one. Keep that until the frame has been worked on.
    pub fn take_with_berth(&self) -> Option<(Vec<u8>, Option<Berth>)> {
        self.change(|_, back| {
            let (frame, before) = (back.frames.pop_front().map(|it| (it.0, it.1)), back.taken);
            back.frames.shed();
            back.taken += frame.as_ref().map_or(0, |it| weight(&it.0));
            (frame, back.taken / TAKEN_STEP_BYTES > before / TAKEN_STEP_BYTES)
        })
    }

    /// Whether the other end has been dropped, and all its frames have been taken.
    pub fn has_ended(&self) -> bool {
        let back = &lock(&self.ways)[1 - self.out];
        back.frames.is_empty() && matches!(back.sender, Sender::Dropped)
    }

    pub(super) fn has_room(&self) -> bool {
        self.untaken() < LEG_WINDOW_BYTES
    }

    /// The weight that this end has sent, and the other has yet to take.
    pub(super) fn untaken(&self) -> u64 {
        let out = &lock(&self.ways)[self.out];
        out.sent - out.taken
    }

    /// The next frame if it has at most `bytes_max`, for a trunk, which only passes it on. Otherwise, whether
    /// there is a longer one.
    pub(super) fn pass_on(&self, bytes_max: usize) -> Result<Vec<u8>, bool> {
        let frames = &mut lock(&self.ways)[1 - self.out].frames;
        let frame = frames.pop_front_if(|it| it.0.len() <= bytes_max);
        frames.shed();
        frame.map(|it| it.0).ok_or(!frames.is_empty())
    }

    /// The weight that has been taken of what this end has sent.
    pub(super) fn taken(&self) -> u64 {
        lock(&self.ways)[self.out].taken
    }

    /// Notes the same of what a trunk has passed on.
    pub(super) fn note_taken(&self, taken: u64) {
        self.change(|_, back| {
            back.taken = taken.clamp(back.taken, back.sent);
            ((), true)
        });
    }

    /// `change` gets the way out and the way back, and says whether to wake the other end. That happens without
    /// the lock, since a waker may take others.
    fn change<T>(&self, change: impl FnOnce(&mut Way, &mut Way) -> (T, bool)) -> T {
        let mut ways = lock(&self.ways);
        let [first, second] = &mut *ways;
        let (out, back) = if self.out == 0 { (first, second) } else { (second, first) };
        let (result, wakes) = change(out, back);
        let waker = match &back.sender {
            Sender::Open(waker) if wakes => waker.clone(),
            _ => None,
        };
        drop(ways);
        waker.into_iter().for_each(Waker::wake);
        result
    }
}

impl Drop for Pipe {
    fn drop(&mut self) {
        self.change(|out, back| {
            (out.sender, back.frames) = (Sender::Dropped, VecDeque::new());
            ((), true)
        });
    }
}

fn weight(frame: &[u8]) -> u64 {
    frame.len() as u64 + FRAME_WEIGHT
}
