//! Promise 4: a recovery by a quorum restores all that was acknowledged, and one by fewer nothing.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, bail, ensure};
use kinfold_core::FactId;

use super::{Durable, Forward, Sight};
use crate::hostile::ledger::{Ledger, Outcome, Values};
use crate::script::{Call, Line};
use crate::sim::HostId;

/// Remembers what each recovery restored, since a save may be reported as acknowledged later.
#[derive(Default)]
pub(in crate::hostile) struct Recovery {
    restored: BTreeMap<Line, Restored>,
}

struct Restored {
    facts: BTreeSet<FactId>,
    values: Values,
    /// The saves that had been made by then.
    saves: BTreeSet<Line>,
}

impl Recovery {
    pub(in crate::hostile) fn done(
        &mut self,
        line: Line,
        facts: BTreeSet<FactId>,
        values: Values,
        ledger: &Ledger,
        durable: &Durable,
    ) -> Result<()> {
        let Call::Recover { approvers } = &ledger.0[&line].call else { return Ok(()) };
        let approved = durable.rosters().any(|roster| {
            let approving = roster.guardians.iter().filter(|name| approvers.contains(name));
            approving.count() >= roster.threshold
        });
        ensure!(approved, "promise 4: recovered with only {approvers:?}");
        let saves = ledger.0.iter().filter(|(_, save)| save.fact.is_some());
        let saves = saves.map(|(line, _)| *line).collect();
        self.restored.insert(line, Restored { facts, values, saves });
        self.all_restored(ledger)
    }

    /// Every recovery restored every acknowledged save that was made before it was done.
    pub(in crate::hostile) fn all_restored(&self, ledger: &Ledger) -> Result<()> {
        for (recovery, Restored { facts, values, saves }) in &self.restored {
            for (line, save) in ledger.acknowledged().filter(|(line, _)| saves.contains(line)) {
                let held = save.fact.is_some_and(|fact| facts.contains(&fact));
                ensure!(
                    held && ledger.is_included(line, values),
                    "promise 4: the recovery of line {recovery} lacks acknowledged line {line}"
                );
            }
        }
        Ok(())
    }

    /// A phone shows nothing while its recovery is undone.
    pub(in crate::hostile) fn shown(phone: HostId, ledger: &Ledger) -> Result<()> {
        let undone = ledger.0.values().any(|entry| {
            let is_recovery = matches!(entry.call, Call::Recover { .. });
            is_recovery && entry.phone == phone && entry.outcome != Some(Outcome::Done)
        });
        ensure!(!undone, "promise 4: it shows data, but its recovery is not done");
        Ok(())
    }

    /// The last recovery shows all that any replica ever showed as settled.
    pub(in crate::hostile) fn last(sight: &Sight, forward: &Forward) -> Result<()> {
        for (phone, earlier) in forward.sights() {
            if let Some(log) = sight.shorter_log(earlier) {
                bail!("promise 4: phone {phone} showed more of log {log} than was recovered");
            }
        }
        Ok(())
    }
}
