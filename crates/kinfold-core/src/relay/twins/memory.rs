//! What a relay's pushes must know of its place in the cell.

use std::sync::atomic::Ordering::Relaxed;

use super::Certainty;
use crate::Time;
use crate::layout::Partition;
use crate::relay::Mailboxes;
use crate::relay::stake::Tick;

impl Mailboxes {
    /// When it last had to do as if it had just started, and whether nothing came before that, since its cell is new.
    pub(in crate::relay) fn start_of_memory(&self, now: Time) -> (Tick, bool) {
        let Some(twins) = &self.twins else { return Default::default() };
        self.notice_resumption(twins, now);
        let restarted_at = twins.state().restarted_at;
        (restarted_at, restarted_at == 0 && twins.is_first_start.load(Relaxed))
    }

    /// For each partition: whether it is this cell's, and no other cell can still be serving it.
    pub(in crate::relay) fn served_partitions(&self) -> Vec<bool> {
        let Some(own) = self.membership() else { return Vec::new() };
        let awaited = own.layout.moving().filter(|_| self.awaits_partitions());
        let is_served = |it| {
            own.layout.holding(it).cell == own.cell && !awaited.is_some_and(|some| some.has(it))
        };
        Partition::all().map(is_served).collect()
    }

    /// Whether its twins are filling an empty disk, to which all is news.
    pub(in crate::relay) fn has_new_disk(&self) -> bool {
        self.twins.as_ref().is_some_and(|it| it.standing().certainty == Certainty::New)
    }
}
