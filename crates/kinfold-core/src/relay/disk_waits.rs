//! Work for phones that waits for the disk. A relay is as [late](super::lateness) for a read that hangs as for a sync.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex};

use super::stake::Tick;
use super::{CELL_WAIT_MS, Mailboxes, lock};
use crate::{PeerKey, Time};

/// When each piece of such work began.
#[derive(Default)]
pub(super) struct DiskWork(Mutex<BTreeSet<(u64, Tick)>>);

/// Counts one piece until it is dropped.
pub(super) struct Working(Arc<Mailboxes>, (u64, Tick));

/// Stands for a [`Visit`](super::Visit) while that is on a thread that may wait, where none of its timers runs.
pub struct DiskWait {
    pub(super) relay: Arc<Mailboxes>,
    pub(super) phone: PeerKey,
    pub(super) journals: usize,
}

impl DiskWait {
    /// Whether to end the leg, so that its phone goes on with a twin. Ask it now and then, from [`CELL_WAIT_MS`] on.
    pub fn is_shed(&self, now: Time) -> bool {
        self.relay.sheds(self.phone, self.journals, now)
    }
}

impl Working {
    pub fn begin(relay: &Arc<Mailboxes>, now: Time) -> Self {
        let key = (now.monotonic_ms, relay.tick());
        lock(&relay.disk_work.0).insert(key);
        Self(relay.clone(), key)
    }
}

impl Drop for Working {
    fn drop(&mut self) {
        lock(&self.0.disk_work.0).remove(&self.1);
    }
}

impl Mailboxes {
    /// A large backlog takes a while on any disk, so only work that has outlasted a phone's wait is a strain.
    pub(super) fn note_long_disk_work(&self, now: Time) {
        let began_ms = lock(&self.disk_work.0).first().map(|(began_ms, _)| *began_ms);
        if let Some(began_ms) = began_ms.filter(|it| it + CELL_WAIT_MS <= now.monotonic_ms) {
            self.note_strain(began_ms, now);
        }
    }
}
