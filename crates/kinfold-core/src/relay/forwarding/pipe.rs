//! A leg within one process: two ends, each of which takes the frames that the other sends.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::task::Waker;

use crate::limits::LEG_WINDOW_BYTES;
use crate::relay::lock;
use crate::shed::Shed;

/// What a frame weighs besides its bytes.
const FRAME_WEIGHT: u64 = 256;
/// A sender hears of it each time that this much more has been taken.
pub(super) const TAKEN_STEP_BYTES: u64 = LEG_WINDOW_BYTES / 4;

/// One end of a leg. Dropping it ends the leg, after the frames that it has sent.
pub struct Pipe {
    ways: Arc<Mutex<[Way; 2]>>,
    /// The way that it sends on. It takes from the other.
    out: usize,
}

#[derive(Default)]
struct Way {
    frames: VecDeque<(Vec<u8>, Option<Counted>)>,
    /// The weight of all that has been sent, and of what has reached the leg's other end and been taken there.
    sent: u64,
    taken: u64,
    /// That of the end which sends on this way, unless that has been dropped.
    sender: Sender,
}

/// A frame's share of a total, for as long as it waits in this process.
struct Counted(Arc<AtomicUsize>, usize);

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
    pub(super) fn pair() -> (Self, Self) {
        let ways = Arc::<Mutex<_>>::default();
        (Self { ways: ways.clone(), out: 0 }, Self { ways, out: 1 })
    }

    /// `waker` is woken when a frame comes, when there is room again, and when the other end is dropped.
    pub fn wake_by(&self, waker: Option<Waker>) {
        lock(&self.ways)[self.out].sender = Sender::Open(waker);
    }

    /// Sends a frame. Whether there is room for it is for the sender to mind.
    pub fn send(&self, frame: Vec<u8>) {
        self.send_counted(frame, None);
    }

    /// The same, and its weight counts in `total` until it is taken, passed on or dropped.
    pub(super) fn send_counted(&self, frame: Vec<u8>, total: Option<&Arc<AtomicUsize>>) {
        let counted = total.map(|total| Counted(total.clone(), weight(&frame) as usize));
        counted.iter().for_each(|Counted(total, bytes)| _ = total.fetch_add(*bytes, Relaxed));
        self.change(|out, _| {
            out.sent += weight(&frame);
            out.frames.push_back((frame, counted));
            ((), true)
        });
    }

    /// The next frame.
    pub fn take(&self) -> Option<Vec<u8>> {
        self.change(|_, back| {
            let (frame, before) = (back.frames.pop_front().map(|it| it.0), back.taken);
            back.frames.shed();
            back.taken += frame.as_deref().map_or(0, weight);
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

impl Drop for Counted {
    fn drop(&mut self) {
        self.0.fetch_sub(self.1, Relaxed);
    }
}

fn weight(frame: &[u8]) -> u64 {
    frame.len() as u64 + FRAME_WEIGHT
}
