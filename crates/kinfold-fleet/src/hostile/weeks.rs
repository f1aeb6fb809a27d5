//! When the calm may let a week pass: a deal waits one for a failed guardian's seal key, and one for
//! its word (R10). Nothing else may need any.

use kinfold_core::OperationState::{Done, Proposed, Queued, Refused};
use kinfold_core::{OperationId, OperationState, tap};

use super::calm::{guardians, sound_guardians};
use super::trial::Trial;
use super::truth;
use crate::sim::HostId;

/// The most that may pass with no deal ending.
const WEEKS_MAX: usize = 2;

/// The weeks that have passed in one wait.
#[derive(Default)]
pub(super) struct Weeks {
    /// Those that each open deal has had.
    given: Vec<(HostId, OperationId, Week)>,
    /// How many have passed since one of those deals last ended.
    count: usize,
}

#[derive(PartialEq)]
enum Week {
    SealKey,
    Word,
}

impl Weeks {
    /// Whether a deal has yet to have the week that it waits for. If so, it now has had it.
    pub(super) fn grant_one(&mut self, trial: &mut Trial<'_>) -> bool {
        let before = self.given.len();
        self.given.retain(|(device, id, _)| open(trial, *device).any(|(it, _)| it == *id));
        self.count = if self.given.len() < before { 1 } else { self.count + 1 };
        let mut due = under_way(trial);
        due.retain(|week| !self.given.contains(week));
        let is_granted = !due.is_empty() && self.count <= WEEKS_MAX;
        self.given.extend(due);
        is_granted
    }
}

/// Each live device whose next operation is a deal that keeps a failed guardian in its seat.
fn under_way(trial: &mut Trial<'_>) -> Vec<(HostId, OperationId, Week)> {
    let sound = sound_guardians(trial);
    let failed = guardians(trial).into_iter().filter(|it| !sound.contains(it));
    let failed = Vec::from_iter(failed.map(|it| trial.name(it)));
    let week_of = |&device: &HostId| {
        let stayers = truth::read(trial.world.disk(device), tap::stayers_of_next_deal)?;
        let keeps_one = stayers.iter().any(|name| failed.contains(name));
        match open(trial, device).next().filter(|_| keeps_one)? {
            (id, Queued) => Some((device, id, Week::SealKey)),
            (id, Proposed(_)) => Some((device, id, Week::Word)),
            _ => None,
        }
    };
    trial.devices.iter().filter(|it| !trial.world.is_lost(**it)).filter_map(week_of).collect()
}

fn open(trial: &Trial<'_>, device: HostId) -> impl Iterator<Item = (OperationId, OperationState)> {
    let operations = truth::read(trial.world.disk(device), |node| Ok(node.operations()));
    operations.into_iter().flatten().filter(|(_, it)| !matches!(it, Done(_) | Refused(_)))
}
