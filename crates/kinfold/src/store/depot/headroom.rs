//! The room that a relay of a cell leaves on its disk for what its twins have taken meanwhile.

use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use kinfold_core::limits::TWIN_HEADROOM_BYTES_MAX;

use crate::folder::{disk_bytes, free_bytes};

/// The most that it leaves of a small disk.
const DISK_SHARE: u64 = 8;

pub(super) struct Headroom {
    bytes: u64,
    /// What the depot would hold with just that much free, as of the last look at the disk.
    held_bytes_max: AtomicU64,
}

impl Headroom {
    pub fn of(folder: &Path) -> Self {
        let bytes = (disk_bytes(folder).unwrap_or(0) / DISK_SHARE).min(TWIN_HEADROOM_BYTES_MAX);
        Self { bytes, held_bytes_max: u64::MAX.into() }
    }

    /// Other files may have grown or shrunk since the last call.
    pub fn look(&self, folder: &Path, held_bytes: u64) {
        let most = |free_bytes: u64| (held_bytes + free_bytes).saturating_sub(self.bytes);
        self.held_bytes_max.store(free_bytes(folder).map_or(u64::MAX, most), Relaxed);
    }

    /// How much more the depot may hold before it has reached this room.
    pub fn bytes_left(&self, held_bytes: u64) -> u64 {
        self.held_bytes_max.load(Relaxed).saturating_sub(held_bytes)
    }
}
