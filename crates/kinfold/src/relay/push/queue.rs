//! Pushes on their way out. However one ends, dropping it tells the plan what became of it.

use std::ops::Deref;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use kinfold_core::{PUSH_WAIT_MS, PhonePush, PushFate, PushReason, Waking};
use parking_lot::Mutex;
use tokio::sync::mpsc::{self, Receiver};

use super::Counts;
use crate::driver::Clock;

/// Pushes that wait in one queue. The last quarter is kept for questions and agreements. Further ones
/// are planned again later.
const WAITING_MAX: usize = 16_384;
pub const UNDELIVERED: PushFate = PushFate::Undelivered { retry_ms: 0 };

/// Where all pushes report.
pub struct Desk {
    pub waking: Arc<Waking>,
    pub counts: Arc<Counts>,
    pub clock: Clock,
}

/// The way into one queue. Dropping it ends the task that serves the queue.
pub struct Queue(mpsc::Sender<Queued>);

/// A push, which may be in several queues.
pub struct Planned {
    pub push: PhonePush,
    pub desk: Arc<Desk>,
    planned_ms: u64,
    /// The least and the greatest fate that it has had on any of its ways.
    fates: Mutex<Option<(PushFate, PushFate)>>,
}

/// A push in one queue.
pub struct Queued {
    planned: Arc<Planned>,
    /// Set it to `Unknown` before the push may leave.
    pub fate: PushFate,
}

impl Desk {
    pub fn admit(self: &Arc<Self>, push: PhonePush, planned_ms: u64) -> Arc<Planned> {
        Arc::new(Planned { push, desk: self.clone(), planned_ms, fates: None.into() })
    }
}

impl Queue {
    pub fn start<F: Future<Output = ()> + Send + 'static>(
        serve: impl FnOnce(Receiver<Queued>) -> F,
    ) -> Self {
        let (sender, receiver) = mpsc::channel(WAITING_MAX);
        tokio::spawn(serve(receiver));
        Self(sender)
    }

    pub fn add(&self, planned: &Arc<Planned>) {
        let queued = Queued { planned: planned.clone(), fate: UNDELIVERED };
        if planned.push.reason <= PushReason::Agreement || self.0.capacity() > WAITING_MAX / 4 {
            self.0.try_send(queued).ok();
        }
    }
}

impl Planned {
    /// How long it may still wait. The budget counts on it not leaving later.
    pub fn time_left(&self) -> Duration {
        let now_ms = self.desk.clock.monotonic_ms();
        Duration::from_millis((self.planned_ms + PUSH_WAIT_MS).saturating_sub(now_ms))
    }

    pub fn may_leave(&self) -> bool {
        !self.time_left().is_zero()
    }

    pub fn note(&self, fate: PushFate) {
        let mut fates = self.fates.lock();
        let (least, greatest) = fates.unwrap_or((fate, fate));
        *fates = Some((least.min(fate), greatest.max(fate)));
    }
}

impl Drop for Planned {
    fn drop(&mut self) {
        let Desk { waking, clock, counts } = &*self.desk;
        let (least, fate) = self.fates.get_mut().unwrap_or((UNDELIVERED, UNDELIVERED));
        // It counts once, and so that a way that has failed shows beside one that works.
        let Counts { pushes_delivered, pushes_dropped, push_tokens_dead, .. } = &**counts;
        let count = if least == PushFate::Delivered { pushes_delivered } else { pushes_dropped };
        count.fetch_add(1, Relaxed);
        push_tokens_dead.fetch_add(matches!(fate, PushFate::Dead { .. }).into(), Relaxed);
        waking.report(self.push.clone(), fate, clock.monotonic_ms());
    }
}

impl Deref for Queued {
    type Target = Planned;

    fn deref(&self) -> &Planned {
        &self.planned
    }
}

impl Drop for Queued {
    fn drop(&mut self) {
        self.planned.note(self.fate);
    }
}
