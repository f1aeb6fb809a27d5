//! A lock that its holder cannot take again ahead of a thread that waits.

use std::sync::{Mutex, MutexGuard};

use super::lock;

#[derive(Default)]
pub(super) struct Turn {
    /// Held by the thread whose turn comes next.
    next: Mutex<()>,
    present: Mutex<()>,
}

impl Turn {
    pub fn take(&self) -> MutexGuard<'_, ()> {
        let _next = lock(&self.next);
        lock(&self.present)
    }
}

#[test]
fn a_thread_that_waits_comes_before_the_holders_next_turn() {
    let (turn, order) = (Turn::default(), Mutex::new(Vec::new()));
    let take = |name| {
        let _turn = turn.take();
        lock(&order).push(name);
    };
    for _ in 0..100 {
        let first = turn.take();
        std::thread::scope(|scope| {
            scope.spawn(|| take("tending"));
            while turn.next.try_lock().is_ok() {
                std::thread::yield_now();
            }
            drop(first);
            take("commit");
        });
    }
    assert_eq!(*lock(&order), ["tending", "commit"].repeat(100));
}
