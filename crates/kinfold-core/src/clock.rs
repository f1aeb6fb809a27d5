//! Steady time: the seconds that have surely passed. Every wait that protects someone counts it.
//!
//! It adds up how long the machine has been running, which nobody can set, and the vault carries
//! the sum over reboots. It never runs faster than real time. It misses the time from a phone's
//! last wake to its next start, so a reboot can make a wait longer and never shorter.

use serde::{Deserialize, Serialize};

use crate::{Boot, Time};

/// While a wait runs, a wake stores the clock if it has moved on this far.
const STORE_EVERY_S: u64 = 60;

/// Steady time, and what the machine's clocks said at that moment.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Clock {
    boot: Boot,
    wall_s: u64,
    steady_ms: u64,
}

impl Clock {
    /// It starts at the wall time, in which 0.5.0 stored the ends of its waits.
    pub fn start(now: Time) -> Self {
        Self { boot: now.boot, wall_s: now.wall_s, steady_ms: now.wall_s.saturating_mul(1000) }
    }

    /// This clock, moved on to `now`.
    pub fn at(self, now: Time) -> Self {
        let passed_ms = if self.is_same_boot(now.boot) {
            now.boot.up_ms - self.boot.up_ms
        } else {
            // All of this boot came after the last reading, unless the disk has been moved to a
            // machine that was running already. Then the wall clock has hardly moved.
            now.boot.up_ms.min(now.wall_s.abs_diff(self.wall_s).saturating_mul(1000))
        };
        Self { steady_ms: self.steady_ms.saturating_add(passed_ms), ..Self::start(now) }
    }

    /// This clock on another machine, whose own clocks say nothing about the time since.
    pub fn carried_to(self, now: Time) -> Self {
        Self { steady_ms: self.steady_ms, ..Self::start(now) }
    }

    /// Whether `boot` continues the one that this clock was read in.
    pub fn is_same_boot(self, boot: Boot) -> bool {
        boot.continues(self.boot)
    }

    pub fn seconds_since(self, earlier: Self) -> u64 {
        self.steady_ms.saturating_sub(earlier.steady_ms) / 1000
    }

    /// Whether a reboot would lose so much since `stored` that this is worth a write.
    pub fn is_well_past(self, stored: Self) -> bool {
        self.seconds_since(stored) >= STORE_EVERY_S
    }

    pub fn steady_s(self) -> u64 {
        self.steady_ms / 1000
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    const DAY_MS: u64 = 86_400_000;

    fn time(id: u64, up_ms: u64, wall_s: u64) -> Time {
        Time { monotonic_ms: 0, wall_s, boot: Boot { id, up_ms } }
    }

    #[test]
    fn a_disk_that_is_moved_to_a_running_machine_does_not_count_its_uptime() {
        let before = Clock::start(time(1, DAY_MS, 1_000));
        assert_eq!(before.at(time(2, 200 * DAY_MS, 1_060)).steady_ms - before.steady_ms, 60_000);
    }

    proptest! {
        /// Any reading may be one that a crash keeps from the vault, but for the first of a boot.
        #[test]
        fn it_never_outruns_real_time(
            steps in prop::collection::vec((0..DAY_MS, any::<[bool; 2]>(), 0..1u64 << 33), 1..40),
            has_ids: bool,
        ) {
            let (mut real_ms, mut boot) = (0, Boot::default());
            let mut stored = Clock::start(Time::default());
            let mut readings = vec![(0, 0)];
            for (passed_ms, [reboots, is_stored], wall_s) in steps {
                real_ms += passed_ms;
                boot.up_ms = if reboots { passed_ms / 2 } else { boot.up_ms + passed_ms };
                boot.id += u64::from(reboots && has_ids);
                let clock = stored.at(time(boot.id, boot.up_ms, wall_s));
                if is_stored || !stored.is_same_boot(boot) {
                    stored = clock;
                }
                for (then_ms, steady_ms) in &readings {
                    prop_assert!(clock.steady_ms.saturating_sub(*steady_ms) <= real_ms - then_ms);
                }
                readings.push((real_ms, clock.steady_ms));
            }
        }
    }
}
