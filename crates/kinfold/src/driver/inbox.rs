//! The way to a node. While nothing waits here, the node rests here too, and holds no thread.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Instant;

use parking_lot::Mutex;

use super::workers::{Alarm, Workers};
use super::{Driver, Input};

#[derive(Clone)]
pub(super) struct Inbox {
    /// `None` once the driver has ended.
    queue: Arc<Mutex<Option<Queue>>>,
    workers: Arc<Workers>,
}

#[derive(Default)]
struct Queue {
    inputs: VecDeque<Input>,
    resting: Option<Box<Driver>>,
}

/// The driver's end of its inbox.
pub(super) struct Inputs {
    pub inbox: Inbox,
    alarm: Option<Alarm>,
}

impl Inbox {
    /// If the driver has ended, the input is dropped, and its caller sees that as `Closed`.
    pub fn send(&self, input: Input) {
        let resting = match &mut *self.queue.lock() {
            Some(Queue { inputs, resting }) => {
                inputs.push_back(input);
                resting.take()
            }
            None => None,
        };
        if let Some(driver) = resting {
            self.workers.run(|| driver.run());
        }
    }
}

impl Inputs {
    pub fn new(workers: Arc<Workers>) -> Self {
        let queue = Arc::new(Mutex::new(Some(Queue::default())));
        Self { inbox: Inbox { queue, workers }, alarm: None }
    }

    pub fn next(&self) -> Option<Input> {
        self.inbox.queue.lock().as_mut()?.inputs.pop_front()
    }
}

impl Drop for Inputs {
    fn drop(&mut self) {
        // The inputs are dropped only after the lock, since one may own a handle that sends another.
        let _queue = self.inbox.queue.lock().take();
    }
}

/// Lets `driver` rest until its next input or its deadline. Gives it back if either has come already.
pub(super) fn rest(mut driver: Box<Driver>) -> Option<Box<Driver>> {
    let (deadline, inbox) = (driver.deadline(), driver.inputs.inbox.clone());
    if deadline.is_some_and(|at| at <= Instant::now()) {
        return Some(driver);
    }
    if driver.inputs.alarm.as_ref().map(|alarm| alarm.at) != deadline {
        let rung = inbox.clone();
        driver.inputs.alarm =
            deadline.map(|at| inbox.workers.alarm(at, move || rung.send(Input::Alarm)));
    }
    match inbox.queue.lock().as_mut().filter(|queue| queue.inputs.is_empty()) {
        Some(queue) => queue.resting.replace(driver),
        None => Some(driver),
    }
}
