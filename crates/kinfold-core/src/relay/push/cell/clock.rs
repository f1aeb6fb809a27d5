//! The clock by which a cell dates its records: the middle one of its three relays'. So one wrong clock expires no token.

use serde::{Deserialize, Serialize};

use crate::Time;
use crate::layout::Site;

/// Two clocks that are no further apart are both about right.
const AGREED_MS: u64 = 3_600_000;
const LATEST_MS: u64 = 1 << 60;

/// What each site's wall clock shows, as far as a relay has heard.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Readings([Option<u64>; 3]);

/// By site: what turns this relay's monotonic time into that site's wall time.
#[derive(Default)]
pub(super) struct Clock([Option<i64>; 3]);

impl Clock {
    /// It reads its own wall clock only once.
    pub fn start(&mut self, own: Site, now: Time) {
        self.0[own.index()]
            .get_or_insert(offset(now.wall_s.saturating_mul(1000), now.monotonic_ms));
    }

    pub fn readings(&self, now_ms: u64) -> Readings {
        Readings(self.0.map(|it| it.map(|offset| now_ms.saturating_add_signed(offset))))
    }

    /// A twin's word on the third site stands in until that one speaks.
    pub fn hear(&mut self, twin: Site, Readings(readings): Readings, now_ms: u64) {
        for (site, reading) in Site::ALL.into_iter().zip(readings) {
            let known = &mut self.0[site.index()];
            if site == twin || known.is_none() {
                *known = reading.map(|at_ms| offset(at_ms, now_ms));
            }
        }
    }

    pub fn is_known(&self) -> bool {
        self.now_ms(LATEST_MS).is_some()
    }

    /// There is none while it cannot tell which clock is wrong.
    pub fn now_ms(&self, now_ms: u64) -> Option<u64> {
        let mut times = Vec::from_iter(self.readings(now_ms).0.into_iter().flatten());
        times.sort_unstable();
        match times[..] {
            [_, middle, _] => Some(middle),
            [early, late] if late - early <= AGREED_MS => Some(early),
            _ => None,
        }
    }
}

fn offset(wall_ms: u64, monotonic_ms: u64) -> i64 {
    wall_ms.min(LATEST_MS).cast_signed() - monotonic_ms.cast_signed()
}
