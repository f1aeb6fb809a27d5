//! When phones wake, save and begin operations in a load phase. It all follows from the seed, so
//! any host can work out any phone's windows, and with them the floor of a save.

use std::ops::Range;

use kinfold::Hash;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde::{Deserialize, Serialize};

use super::layout::{ALL_GUARDIANS, DEVICES, GUARDIANS, Layout, Place, THRESHOLD};
use super::scenario::{CHANGE_SHARE, Load, PEAK_FACTS_S, PEAK_OPERATIONS_S, RECOVERY_SHARE};
use crate::script::Window;

/// One person in ten saves this many times the mean, and the others half of it.
const BUSY_FACTOR: f64 = 5.5;

/// The windows of one load phase. Times are seconds from its start.
pub struct Schedule<'a> {
    /// The group.
    pub layout: &'a Layout,
    /// The phase.
    pub load: &'a Load,
    /// Differs between phases and groups.
    pub seed: Hash,
    /// Photos for each ordinary save.
    pub photo_share: f64,
}

/// One window of one phone, and what its owner does in it.
pub struct Wake {
    /// The phone.
    pub phone: Place,
    /// It may begin before the phase, but does not outlast it.
    pub window: Window,
    /// In order of time.
    pub deeds: Vec<(f64, Deed)>,
}

/// Something that an owner does.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Deed {
    /// Save one value.
    Save,
    /// Save a photo.
    Photo,
    /// Rotate the keys.
    Rotate,
    /// Replace a guardian.
    Change,
    /// Start two rival recoveries. The old devices carry on, as they would with a thief.
    Recover,
}

/// The earliest acknowledgement that the windows allow, in ms since 1970.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Floor {
    /// When it could come.
    pub at_ms: u64,
    /// The end of the origin's window in which that falls. Until then it is on time.
    pub until_ms: u64,
}

/// A random stream that depends only on `seed` and `purpose`.
pub fn stream(seed: &Hash, purpose: &impl Serialize) -> ChaCha8Rng {
    ChaCha8Rng::from_seed(Hash::of("fleet stream", &(seed, purpose)).0)
}

/// The times in `span` of events that come independently at `rate_s` a second.
pub fn arrivals(rng: &mut ChaCha8Rng, rate_s: f64, span: Window) -> Vec<f64> {
    let next = |at: &f64| Some(at - (1.0 - rng.random::<f64>()).ln() / rate_s);
    let times = std::iter::successors(Some(span.start), next).skip(1);
    times.take_while(|&at| at < span.end).collect()
}

impl Schedule<'_> {
    /// The wakes of this host's phones, for the people with these numbers, in order of time.
    pub fn wakes(&self, people: Range<u32>) -> Vec<Wake> {
        let seats = DEVICES.chain(ALL_GUARDIANS);
        let places = seats.flat_map(|seat| self.layout.mine(seat, people.clone()));
        let phones = places.filter(|place| self.layout.phone(*place) == *place);
        let mut wakes: Vec<_> = phones.flat_map(|phone| self.wakes_of(phone)).collect();
        wakes.sort_by(|a, b| a.window.start.total_cmp(&b.window.start));
        wakes
    }

    /// The floor of a save at `at` on an online phone, if it falls within the phase: the time,
    /// and the end of the window.
    pub fn floor(&self, phone: Place, at: f64) -> Option<(f64, f64)> {
        let online = |phone, after: f64| {
            let window = self.windows(phone).into_iter().find(|window| window.end > after)?;
            Some((window.start.max(after), window.end))
        };
        let guardians = GUARDIANS.map(|seat| self.layout.phone(phone.person.seat(seat)));
        let mut held: Vec<_> = guardians.filter_map(|phone| Some(online(phone, at)?.0)).collect();
        held.sort_by(f64::total_cmp);
        online(phone, *held.get(THRESHOLD - 1)?)
    }

    /// One window in each period, at a random place. Each phone's periods start at its own time.
    fn windows(&self, phone: Place) -> Vec<Window> {
        let (period, length) = (self.load.period_s(), self.load.window_s());
        let seconds = self.load.seconds as f64;
        let mut rng = stream(&self.seed, &("windows", phone));
        let first = -rng.random_range(0.0..period);
        (0..)
            .map(|count| first + f64::from(count) * period + rng.random_range(0.0..period - length))
            .take_while(|&start| start < seconds)
            .map(|start| Window { start, end: seconds.min(start + length) })
            .filter(|window| window.end > 0.0)
            .collect()
    }

    /// People act while their app is open, so all that they do falls within windows.
    fn wakes_of(&self, phone: Place) -> Vec<Wake> {
        let mut rng = stream(&self.seed, &("deeds", phone));
        let mut camera = stream(&self.seed, &("photos", phone));
        let online_share = self.load.window_s() / self.load.period_s();
        let pace = self.load.speed / online_share;
        let busy = if phone.person.index % 10 == 9 { BUSY_FACTOR } else { 0.5 };
        let share = if DEVICES.contains(&phone.seat) { busy / DEVICES.len() as f64 } else { 0.0 };
        let saves_s = PEAK_FACTS_S * pace * share;
        let operations_s = if phone.seat == 0 { PEAK_OPERATIONS_S * pace } else { 0.0 };
        let kinds = [
            (Deed::Save, saves_s),
            (Deed::Rotate, operations_s * (1.0 - CHANGE_SHARE - RECOVERY_SHARE)),
            (Deed::Change, operations_s * CHANGE_SHARE),
            (Deed::Recover, operations_s * RECOVERY_SHARE),
        ];
        let wake = |window: Window| {
            let span = Window { start: window.start.max(0.0), ..window };
            let mut deeds = Vec::new();
            for (deed, rate_s) in kinds {
                deeds.extend(arrivals(&mut rng, rate_s, span).into_iter().map(|at| (at, deed)));
            }
            let photos = arrivals(&mut camera, saves_s * self.photo_share, span);
            deeds.extend(photos.into_iter().map(|at| (at, Deed::Photo)));
            deeds.sort_by(|a, b| a.0.total_cmp(&b.0));
            Wake { phone, window, deeds }
        };
        self.windows(phone).into_iter().map(wake).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_twentieth_of_the_population_at_twenty_times_the_speed_makes_the_peak() {
        let layout = Layout::new(0, 9, 30).unwrap();
        let load =
            Load { seconds: 200, speed: 20.0, identities: None, window_s: None, outage: None };
        let wakes =
            Schedule { layout: &layout, load: &load, seed: Hash([1; 32]), photo_share: 0.1 }
                .wakes(0..100_000);
        let deeds = || wakes.iter().flat_map(|wake| &wake.deeds);
        let near = |count: usize, rate_s: f64| (count as f64 / 200.0 / rate_s - 1.0).abs() < 0.06;
        let of_devices = wakes.iter().filter(|wake| DEVICES.contains(&wake.phone.seat));
        assert!(near(of_devices.filter(|wake| wake.window.start >= 0.0).count(), 277.8));
        assert!(near(deeds().filter(|(_, deed)| *deed == Deed::Save).count(), 1389.0));
        assert!(near(deeds().filter(|(_, deed)| *deed == Deed::Photo).count(), 138.9));
        let operations = deeds().filter(|(_, deed)| ![Deed::Save, Deed::Photo].contains(deed));
        assert!(near(operations.count(), 11.1));
    }
}
