//! Promise 4: a recovery by a quorum restores all that was acknowledged, and one by fewer nothing.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, bail, ensure};
use kinfold_core::FactId;

use super::{Durable, Forward, Sight};
use crate::hostile::ledger::{Entry, Ledger, Outcome, Values};
use crate::hostile::plan::Plan;
use crate::script::{Call, Line};
use crate::sim::HostId;

/// Remembers what each recovery restored, since a save may be reported as acknowledged later.
#[derive(Default)]
pub(in crate::hostile) struct Recovery {
    restored: BTreeMap<Line, Restored>,
    /// Each operation that is done, with the last line that had been called by then.
    done: Vec<(Line, Line)>,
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

    /// A phone that was never added shows nothing until a recovery of its own is done, nor while
    /// it `asks` for another.
    pub(in crate::hostile) fn shown(
        phone: HostId,
        asks: bool,
        plan: &Plan,
        ledger: &Ledger,
    ) -> Result<()> {
        let seats = |entry: &Entry| match &entry.call {
            Call::AddDevice { device } => *device == plan.names[phone],
            Call::Recover { .. } => {
                !asks && entry.phone == phone && entry.outcome == Some(Outcome::Done)
            }
            _ => false,
        };
        let seated = (!asks && plan.devices.contains(&phone)) || ledger.0.values().any(seats);
        ensure!(seated, "promise 4: it shows data, but its recovery is not done");
        Ok(())
    }

    /// Notes an operation that is done, since it may have removed devices.
    pub(in crate::hostile) fn removed(&mut self, line: Line, ledger: &Ledger) {
        self.done.extend(ledger.0.keys().next_back().map(|last| (line, *last)));
    }

    /// What a device saves after its removal is done is never acknowledged.
    pub(in crate::hostile) fn acknowledged(
        &self,
        line: Line,
        plan: &Plan,
        ledger: &Ledger,
    ) -> Result<()> {
        let phone = ledger.0[&line].phone;
        let seats = |entry: &Entry| match &entry.call {
            Call::AddDevice { device } => *device == plan.names[phone],
            call => matches!(call, Call::Recover { .. }) && entry.phone == phone,
        };
        let removes = |entry: &Entry| match &entry.call {
            Call::RemoveDevice { device } => *device == plan.names[phone],
            call => matches!(call, Call::Recover { .. }),
        };
        let removed = self.done.iter().any(|(done, last)| *last < line && removes(&ledger.0[done]));
        let may_be_back = ledger.0.values().any(seats);
        ensure!(!removed || may_be_back, "promise 4: acknowledged, though its device was removed");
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
