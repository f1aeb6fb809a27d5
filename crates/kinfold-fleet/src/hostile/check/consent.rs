//! A replaced value goes only with the consent of the owner's devices, or after a second yes (R17).
//!
//! It knows what people and devices did, and nothing of what they signed or what arrived.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, ensure};

use crate::hostile::life::DAY_US;
use crate::sim::HostId;

/// As the manual gives it, and not the limit of the code that is checked.
const UNASKED_US: u64 = 90 * DAY_US;

/// What has happened since the wait of one value began.
#[derive(Debug, Default)]
pub(in crate::hostile) struct Consent {
    /// Whether guardians said yes before the wait.
    pub(in crate::hostile) had_yeses: bool,
    pub(in crate::hostile) has_second_yeses: bool,
    /// The devices as the last guardian change won.
    pub(in crate::hostile) established: BTreeSet<HostId>,
    /// The devices that are seated, by name, and whether each still wakes.
    pub(in crate::hostile) seated: BTreeMap<String, bool>,
    /// Those of them whose apps read.
    pub(in crate::hostile) used: BTreeSet<HostId>,
    /// When a device lost its seat.
    pub(in crate::hostile) removed_us: Option<u64>,
}

impl Consent {
    /// Whether the value must go once its wait is over, though nobody is asked again.
    pub(in crate::hostile) fn is_given(&self) -> bool {
        self.removed_us.is_none() && self.all_wake() && (self.had_yeses || self.is_watched())
    }

    /// Call it when the value is found to be gone.
    pub(in crate::hostile) fn destroyed(&self, now_us: u64) -> Result<()> {
        // Devices may have begun a new wait after the removal.
        let has_waited_anew = self.removed_us.is_some_and(|at_us| now_us - at_us >= UNASKED_US);
        ensure!(
            self.has_second_yeses
                || self.is_given()
                || (has_waited_anew && self.all_wake() && self.is_watched()),
            "a value was destroyed without consent: {self:?}"
        );
        Ok(())
    }

    fn all_wake(&self) -> bool {
        self.seated.values().all(|wakes| *wakes)
    }

    fn is_watched(&self) -> bool {
        self.used.intersection(&self.established).count() >= 2
    }
}
