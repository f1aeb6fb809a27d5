//! Reading the machine's clocks for a node.

use std::sync::OnceLock;
use std::time::{Duration, Instant, SystemTime};

use kinfold_core::{Boot, Time};
use rustix::time::{ClockId, clock_gettime};

/// The clock that nobody can set, and that runs on while the machine sleeps.
#[cfg(any(target_os = "linux", target_os = "android"))]
const UPTIME: ClockId = ClockId::Boottime;
#[cfg(not(any(target_os = "linux", target_os = "android")))]
const UPTIME: ClockId = ClockId::Monotonic;

#[derive(Clone)]
pub struct Clock {
    start: Instant,
    offset_s: i64,
    slept_s: u32,
    boot_id: u64,
}

impl Clock {
    /// A clock whose wall time is `offset_s` ahead of the machine's.
    pub fn new(offset_s: i64) -> Self {
        Self { start: Instant::now(), offset_s, slept_s: 0, boot_id: boot_id().unwrap_or(0) }
    }

    /// The same as if the machine had slept for `slept_s` more.
    pub fn after_sleep(self, slept_s: u32) -> Self {
        Self { slept_s, ..self }
    }

    pub fn now(&self) -> Time {
        let wall_s = SystemTime::UNIX_EPOCH.elapsed().map_or(0, |since| since.as_secs());
        let up = Duration::try_from(clock_gettime(UPTIME)).unwrap_or_default();
        Time {
            monotonic_ms: self.monotonic_ms(),
            wall_s: wall_s.saturating_add_signed(self.offset_s),
            boot: Boot { id: self.boot_id, up_ms: up.as_millis() as u64 },
        }
        .after_sleep(self.slept_s.into())
    }

    pub fn monotonic_ms(&self) -> u64 {
        self.start.elapsed().as_millis() as u64
    }

    pub fn instant(&self, monotonic_ms: u64) -> Option<Instant> {
        self.start.checked_add(Duration::from_millis(monotonic_ms))
    }
}

/// Names this boot, which no process outlives.
fn boot_id() -> Option<u64> {
    static ID: OnceLock<u64> = OnceLock::new();
    ID.get().copied().or_else(|| {
        let text = std::fs::read("/proc/sys/kernel/random/boot_id").ok()?;
        Some(*ID.get_or_init(|| xxhash_rust::xxh3::xxh3_64(&text)))
    })
}
