//! How much room a relay has. Uploads, the copy of a move, imports and restores all ask here.

use super::{Certainty, Mailboxes};
use crate::JournalId;
use crate::sync::Quota;

impl Mailboxes {
    /// Whether the disk itself has no room, whatever the limits allow.
    pub fn is_disk_full(&self) -> bool {
        self.depot.is_full()
    }

    /// Whether the disk can take a damaged mailbox's scraps, or another step of writing its facts anew.
    pub(super) fn has_room_to_salvage(&self) -> bool {
        self.is_alone() || self.depot.free_bytes() >= crate::limits::SALVAGE_ROOM_BYTES
    }

    /// Whether the tail of a cell's mailbox may have the last copy of a confirmed save, and so gives way to nothing.
    pub(super) fn is_salvaging(&self, id: JournalId) -> bool {
        !self.has_room_to_salvage() || self.certainty_of(id) == Certainty::Damaged
    }

    /// Gives up the room that a nearly full disk keeps for freeing more, for a file that cannot wait.
    pub fn spend_reserve(&self) -> crate::Result<()> {
        Ok(self.depot.spend_reserve()?)
    }

    /// How much it can hold before it answers `full`. That is less than `total_bytes_max` if the disks fill first.
    pub fn capacity_bytes(&self) -> u64 {
        let by_disk = self.depot.held_bytes().saturating_add(self.disk_room_bytes());
        self.limits.total_bytes_max.min(by_disk)
    }

    /// What it may still take from anyone but a twin.
    pub(super) fn room_bytes(&self) -> u64 {
        let by_limit = self.limits.total_bytes_max.saturating_sub(self.depot.held_bytes());
        by_limit.min(self.disk_room_bytes())
    }

    pub(super) fn quota(&self) -> Quota<'_> {
        match self.twins {
            Some(_) => Quota::of_relay_in_cell(&self.limits, self.used_bytes())
                .with_room_for_deletes(self.disk_room_bytes()),
            None => Quota::of_relay(&self.limits, self.used_bytes()),
        }
    }

    /// What counts against `total_bytes_max`. A disk that something else has filled is full too.
    pub(super) fn used_bytes(&self) -> u64 {
        let held_bytes = self.depot.held_bytes();
        match self.disk_room_bytes() {
            0 => held_bytes.max(self.limits.total_bytes_max),
            _ => held_bytes,
        }
    }

    /// What the disks have left, whatever the limits allow. A relay of a cell can show only what a twin has room for
    /// too, so it stops before its own disk or theirs is full.
    pub(super) fn disk_room_bytes(&self) -> u64 {
        match &self.twins {
            Some(twins) if twins.are_others_short() => 0,
            Some(_) => self.depot.room_bytes(),
            None if self.is_disk_full() => 0,
            None => u64::MAX,
        }
    }
}
