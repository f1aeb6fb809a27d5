//! The relays of one service together send a phone at most two silent pushes in any 60 minutes.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};

use crate::sim::{HostId, SECOND_US};

const HOUR_US: u64 = 3600 * SECOND_US;

/// When each phone was pushed.
#[derive(Default)]
pub(in crate::hostile) struct Pushes(BTreeMap<HostId, Vec<u64>>);

impl Pushes {
    /// Says whether the phone has now had its two.
    pub(in crate::hostile) fn pushed(&mut self, phone: HostId, now_us: u64) -> Result<bool> {
        let recent = self.0.entry(phone).or_default();
        recent.retain(|at_us| now_us < at_us + HOUR_US);
        recent.push(now_us);
        ensure!(recent.len() <= 2, "it was pushed three times in an hour, at {recent:?} µs");
        Ok(recent.len() == 2)
    }
}
