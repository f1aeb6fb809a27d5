//! The wall clock, which machines are expected to keep within some tens of milliseconds.

use std::time::{Duration, SystemTime};

/// Milliseconds since 1970.
pub fn now_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().map_or(0, |time| time.as_millis() as u64)
}

/// The time `offset_s` after `start_ms`. The offset may be negative.
pub fn after(start_ms: u64, offset_s: f64) -> u64 {
    start_ms.saturating_add_signed((offset_s * 1000.0) as i64)
}

/// Waits until a time, and returns how many milliseconds late it is then.
pub async fn sleep_until(time_ms: u64) -> u64 {
    tokio::time::sleep(Duration::from_millis(time_ms.saturating_sub(now_ms()))).await;
    now_ms().saturating_sub(time_ms)
}
