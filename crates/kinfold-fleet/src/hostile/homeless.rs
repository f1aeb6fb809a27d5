//! A calm that is stuck because guardians cannot warn the home, whose relays are all down (R8).
//!
//! Such a seed fails. It first runs on past the guardians' week, since it may hide a worse failure.

use std::collections::BTreeSet;

use anyhow::{Result, bail};
use kinfold_core::tap;

use super::life::pass_days;
use super::storm::phones;
use super::trial::Trial;
use super::truth;
use crate::script::RelayState;
use crate::sim::HostId;

/// How a seed's failure begins if it shows that known issue, and nothing else.
pub const STUCK_WITHOUT_HOME: &str = "stuck for a week with all relays down, a known issue";

#[derive(Default)]
pub(super) struct Homeless {
    /// The first thing that did not end in time.
    stuck: Option<String>,
    /// The guardians that have had their week.
    waited: BTreeSet<HostId>,
}

impl Homeless {
    pub(super) fn verdict(&self) -> Result<()> {
        self.stuck.as_ref().map_or(Ok(()), |what| bail!("{STUCK_WITHOUT_HOME}: {what}"))
    }
}

/// Returns whether a guardian had yet to wait out the home. If so, the seed has failed with `what`,
/// and that week has passed. The relays stay down.
pub(super) fn fail_and_wait(trial: &mut Trial<'_>, what: &str) -> Result<bool> {
    let mut waiting = phones(trial);
    waiting.retain(|it| trial.world.node(*it).is_some_and(tap::has_open_warning));
    waiting.retain(|it| !trial.homeless.waited.contains(it));
    let has_cause = |node: &mut _| tap::has_cause_to_warn(node, trial.journal);
    waiting.retain(|it| truth::read(trial.world.disk(*it), has_cause) == Some(true));
    if waiting.is_empty() || trial.plan.relay_hosts().any(|it| trial.world.peers[it].online) {
        return Ok(false);
    }
    trial.record("stuck_without_home", waiting[0], format_args!("{what}"));
    trial.homeless.stuck.get_or_insert_with(|| what.into());
    trial.homeless.waited.extend(waiting);
    pass_days(trial, 7)?;
    trial.world.set_relays(RelayState::Down, None);
    Ok(true)
}
