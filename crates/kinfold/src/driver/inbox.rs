//! The way to a node's thread.

use std::sync::mpsc::{Receiver, Sender};
use std::thread::{self, Thread};
use std::time::Instant;

use super::Input;

/// The thread parks instead of blocking in the channel. A channel wakes its receiver while it holds
/// a lock, so on one core the receiver would run, meet that lock and sleep again, each time.
#[derive(Clone)]
pub(super) struct Inbox {
    pub sender: Sender<Input>,
    pub thread: Thread,
}

impl Inbox {
    /// If the thread has ended, the input is dropped, and its caller sees that as `Closed`.
    pub fn send(&self, input: Input) {
        self.sender.send(input).ok();
        self.thread.unpark();
    }
}

/// On the node's thread: waits for an input, until `deadline` at most.
pub(super) fn next(inputs: &Receiver<Input>, deadline: Option<Instant>) -> Option<Input> {
    loop {
        if let Ok(input) = inputs.try_recv() {
            return Some(input);
        }
        match deadline {
            Some(at) => thread::park_timeout(at.checked_duration_since(Instant::now())?),
            None => thread::park(),
        }
    }
}
