//! What `health` claims is so: "recoverable" rests on a quorum that was there as lately as it says,
//! and "not recoverable" on guardians that have really failed.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, ensure};
use kinfold_core::Health;
use kinfold_core::limits::PROOF_AGE_S_MAX;

use crate::sim::SECOND_US;

/// Knows when each host last sent anything, by name.
#[derive(Default)]
pub(in crate::hostile) struct Presence(BTreeMap<String, u64>);

impl Presence {
    pub(in crate::hostile) fn spoke(&mut self, name: &str, now_us: u64) {
        self.0.insert(name.into(), now_us);
    }

    /// `suspects` are the phones that have ever been harmed or given notice. There is no `now_us`
    /// for a phone that has been switched off and had its clock set: it cannot know how time passed.
    pub(in crate::hostile) fn claimed(
        &self,
        health: &Health,
        suspects: &BTreeSet<&str>,
        now_us: Option<u64>,
    ) -> Result<()> {
        let names = health.guardians.iter().map(|guardian| guardian.name.as_str());
        match health.recoverable {
            Some(true) => {
                let age_s = health.evidence_age_s.context("recoverable, on no evidence")?;
                ensure!(age_s <= PROOF_AGE_S_MAX, "recoverable, on evidence of {age_s} s");
                let Some(now_us) = now_us else { return Ok(()) };
                let silent_s = |name| (now_us - self.0.get(name).unwrap_or(&0)) / SECOND_US;
                let there = names.filter(|name| silent_s(*name) <= age_s + 1).count();
                ensure!(
                    there >= health.threshold,
                    "recoverable as of {age_s} s ago, but only {there} guardians have spoken since"
                );
            }
            Some(false) => {
                let sound = names.filter(|name| !suspects.contains(name)).count();
                ensure!(
                    sound < health.threshold,
                    "not recoverable, though nothing has happened to {sound} guardians"
                );
            }
            None => {}
        }
        Ok(())
    }
}
