//! How far a relay is from its twins, and whether they are much nearer to each other.
//!
//! A long way to both twins makes each round slow. That is no reason to move a phone if all three are far apart.

use std::sync::atomic::Ordering::Relaxed;

use super::Forwarder;
use crate::Time;
use crate::relay::lateness::{LASTING_MS, Share};

/// A twin is much nearer to the third if its round trip there is so many times shorter.
const NEARER: u64 = 4;

/// Times the way along one trunk and back. A ping cannot, since any word answers it.
#[derive(Default)]
pub(super) struct Echoes {
    echo: Echo,
    /// How long the last two took, the latest first.
    trips_ms: [Option<u64>; 2],
    /// What the far side has said with the last: the round trip to its own nearer twin.
    theirs_ms: Option<u64>,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum Echo {
    #[default]
    None,
    Due,
    /// Each with the time at which it left.
    Away(u64),
    Back(u64, Option<u64>),
}

/// The way along one trunk, as of one moment.
#[derive(Clone, Copy)]
pub(super) struct Way {
    /// How long the last echo took, or the present one has taken if that is longer.
    round_trip_ms: u64,
    /// What two in a row have taken at least. One pause of either side does not show here.
    steady_ms: u64,
    /// The far side is much nearer to another twin.
    is_detour: bool,
}

impl Echoes {
    /// Has another leave, unless one is on its way.
    pub fn ask(&mut self) {
        if self.echo == Echo::None {
            self.echo = Echo::Due;
        }
    }

    /// Returns whether one is to leave now.
    pub fn take_due(&mut self, now_ms: u64) -> bool {
        match self.echo {
            Echo::Due => self.echo = Echo::Away(now_ms),
            Echo::Back(left_ms, theirs_ms) => {
                let trips_ms = [Some(now_ms.saturating_sub(left_ms)), self.trips_ms[0]];
                *self = Self { echo: Echo::None, trips_ms, theirs_ms };
                return false;
            }
            Echo::None | Echo::Away(_) => return false,
        }
        true
    }

    /// `None` means that none was away.
    pub fn note_back(&mut self, theirs_ms: Option<u64>) -> Option<()> {
        let Echo::Away(left_ms) = self.echo else { return None };
        self.echo = Echo::Back(left_ms, theirs_ms);
        Some(())
    }

    pub fn way(&self, now_ms: u64) -> Option<Way> {
        let away_ms = match self.echo {
            Echo::None | Echo::Due => None,
            Echo::Away(left_ms) | Echo::Back(left_ms, _) => Some(now_ms.saturating_sub(left_ms)),
        };
        let [last_ms, former_ms] = self.trips_ms;
        Some(Way {
            round_trip_ms: last_ms.max(away_ms)?,
            steady_ms: last_ms.min(former_ms.max(away_ms)).unwrap_or(0),
            is_detour: self.theirs_ms.zip(last_ms).is_some_and(|(it, own)| it < own / NEARER),
        })
    }
}

impl Forwarder {
    /// The round trip to the nearer of this relay's twins, as far as their trunks tell.
    pub(super) fn nearest_twin_ms(&self, now: Time) -> Option<u64> {
        self.way_to_nearest_twin(now).map(|it| it.round_trip_ms)
    }

    /// The same, unless the twins would spare a phone most of that.
    pub(in crate::relay) fn common_round_trip_ms(&self, now: Time) -> Option<u64> {
        self.way_to_nearest_twin(now).filter(|it| !it.is_detour).map(|it| it.round_trip_ms)
    }

    /// Call it at each beat. A **remote** relay is a second away from twins that are near each other, and take phones.
    /// Even forwarding to those would be slow, so it counts as late, and sends elsewhere whoever needs a new leg.
    pub(super) fn review_distance(&self, now: Time) {
        let is_remote = |it: Way| it.is_detour && it.steady_ms >= LASTING_MS;
        let is_remote = self.way_to_nearest_twin(now).is_some_and(is_remote)
            && self.twins_share(now) > Some(Share::NONE);
        self.is_remote.store(is_remote, Relaxed);
        if is_remote {
            self.relay.note_strain(now.monotonic_ms.saturating_sub(LASTING_MS), now);
        }
    }

    fn way_to_nearest_twin(&self, now: Time) -> Option<Way> {
        let layout = self.layout();
        let twins = self.holders(&layout, self.own.cell?, 0).filter(|it| it.key != self.own.key);
        twins.filter_map(|twin| self.trunk_to(twin)?.way(now)).min_by_key(|it| it.round_trip_ms)
    }
}
