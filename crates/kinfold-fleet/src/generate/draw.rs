//! The random choices of a scenario: windows, moments, sizes and keys.

use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::Scenario;
use crate::script::{Call, PhoneSpec, Window};

/// The Pareto exponent of value sizes: one in 16 is ten times the smallest.
const SIZE_EXPONENT: f64 = 1.2;
/// The Pareto exponent of how busy identities are, and how much busier than the least they can be.
const ACTIVITY_EXPONENT: f64 = 1.3;
const ACTIVITY_MAX: f64 = 100.0;

pub struct Draw<'a> {
    pub rng: ChaCha8Rng,
    scenario: &'a Scenario,
}

impl<'a> Draw<'a> {
    pub fn new(scenario: &'a Scenario) -> Self {
        Self { rng: ChaCha8Rng::seed_from_u64(scenario.seed), scenario }
    }

    pub fn chance(&mut self, share: f64) -> bool {
        self.rng.random_bool(share)
    }

    pub fn count(&mut self, (fewest, most): (usize, usize)) -> usize {
        self.rng.random_range(fewest..=most)
    }

    pub fn pick(&mut self, items: &[usize]) -> Option<usize> {
        items.choose(&mut self.rng).copied()
    }

    pub fn photo(&mut self) -> Call {
        let Scenario { photo_keys, photo_bytes: (least, most), .. } = *self.scenario;
        let key = format!("photos/{}", self.count((1, photo_keys)));
        Call::Put { key, bytes: self.rng.random_range(least..=most) }
    }

    /// A time in whole milliseconds, from `start` up to `end`.
    pub fn between(&mut self, start: f64, end: f64) -> f64 {
        whole_ms(start + self.rng.random::<f64>() * (end - start))
    }

    /// The speed of a phone's link in whole kbit/s, if the scenario sets one.
    pub fn mbit(&mut self) -> Option<f64> {
        let (least, most) = self.scenario.mbit?;
        Some((1000.0 * least * (most / least).powf(self.rng.random())).round() / 1000.0)
    }

    /// A phone's windows. Wakes that overlap become one.
    pub fn windows(&mut self) -> Vec<Window> {
        let scenario = self.scenario;
        if scenario.wakes == 0 {
            return vec![Window::ALWAYS];
        }
        let mut starts = Vec::new();
        for day in 0..(scenario.end_s() / scenario.day_s).ceil() as u64 {
            let dawn = day as f64 * scenario.day_s;
            let dusk = dawn + scenario.daytime_share * scenario.day_s;
            for _ in 0..scenario.wakes {
                starts.push(match self.chance(scenario.night_wake_share) {
                    true => self.between(dusk, dawn + scenario.day_s),
                    false => self.between(dawn, dusk),
                });
            }
        }
        starts.sort_by(f64::total_cmp);
        let mut windows: Vec<Window> = Vec::new();
        for start in starts.into_iter().filter(|&start| start < scenario.end_s()) {
            let end = match scenario.wake_s {
                Some((least, most)) => self.between(start + least, start + most),
                None => whole_ms(start + scenario.even_wake_s()),
            };
            match windows.last_mut() {
                Some(last) if last.end >= start => last.end = end,
                _ => windows.push(Window { start, end }),
            }
        }
        windows
    }

    /// A time at which people are up and still acting.
    pub fn daytime(&mut self) -> f64 {
        let Scenario { days, day_s, daytime_share, .. } = *self.scenario;
        let up_days = days.floor() * daytime_share + days.fract().min(daytime_share);
        let up = self.rng.random::<f64>() * up_days;
        whole_ms(((up / daytime_share).floor() + up % daytime_share) * day_s)
    }

    /// A time in one of the phone's wakes while people are still acting, or any if it has none.
    pub fn awake(&mut self, phone: &PhoneSpec) -> f64 {
        let active_s = self.scenario.active_s();
        let wakes = phone.windows.partition_point(|window| window.start < active_s);
        match phone.windows[..wakes].choose(&mut self.rng) {
            Some(&Window::ALWAYS) | None => self.daytime(),
            Some(window) => self.between(window.start, window.end.min(active_s)),
        }
    }

    /// How busy an identity is, against the others.
    pub fn activity(&mut self) -> f64 {
        self.pareto(ACTIVITY_EXPONENT).min(ACTIVITY_MAX)
    }

    pub fn value_bytes(&mut self) -> u64 {
        let (smallest, largest) = self.scenario.value_bytes;
        largest.min((smallest as f64 * self.pareto(SIZE_EXPONENT)) as u64)
    }

    pub fn key(&mut self) -> String {
        let rank = (f64::from(self.scenario.keys) + 1.0).powf(self.rng.random());
        format!("notes/{}", rank as u32)
    }

    fn pareto(&mut self, exponent: f64) -> f64 {
        (1.0 - self.rng.random::<f64>()).powf(-1.0 / exponent)
    }
}

pub fn whole_ms(seconds: f64) -> f64 {
    (seconds * 1000.0).round() / 1000.0
}
