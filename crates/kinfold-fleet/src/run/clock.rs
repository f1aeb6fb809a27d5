//! Script time, shared by the processes of one machine.

use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};

/// Maps the machine's monotonic clock to script seconds, so that times from all hosts compare.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Clock {
    zero_s: f64,
    speed: f64,
}

impl Clock {
    /// A clock that reaches time 0 after `delay`, and then gains `speed` seconds a second.
    pub fn starting_in(delay: Duration, speed: f64) -> Self {
        Self { zero_s: seconds(ClockId::Monotonic) + delay.as_secs_f64(), speed }
    }

    /// The script time now.
    pub fn now(&self) -> f64 {
        (seconds(ClockId::Monotonic) - self.zero_s) * self.speed
    }

    /// The wall time that is left until script time `at`.
    pub fn until(&self, at: f64) -> Duration {
        let left_s = ((at - self.now()) / self.speed).max(0.0);
        Duration::try_from_secs_f64(left_s).unwrap_or(Duration::MAX)
    }
}

/// Reads one of the system's clocks.
pub(super) fn seconds(clock: ClockId) -> f64 {
    let time = clock_gettime(clock);
    time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
}
