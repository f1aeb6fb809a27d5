//! Promise 4: a recovery by a quorum restores all that was acknowledged, and one by fewer nothing.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, bail, ensure};
use kinfold_core::memory::MemoryDisk;
use kinfold_core::{FactId, Hash, JournalId, Scope};

use super::{Durable, Forward, Sight};
use crate::actor;
use crate::hostile::ledger::{Entry, Ledger, Outcome, Values};
use crate::hostile::plan::Plan;
use crate::hostile::truth;
use crate::script::{Call, Line};
use crate::sim::HostId;

/// Remembers what each recovery restored, since a save may be reported as acknowledged later.
#[derive(Default)]
pub(in crate::hostile) struct Recovery {
    restored: BTreeMap<(Line, Stage), Restored>,
    /// For each state that a commit has ended: the saves that had been made by then.
    saves_before: BTreeMap<Hash, BTreeSet<Line>>,
    /// Each operation that is done, with the last line that had been called by then.
    done: Vec<(Line, Line)>,
}

/// When a recovery showed the data.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Stage {
    Whole,
    Done,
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
        let restored = Restored { facts, values, saves: saves(ledger) };
        self.restore((line, Stage::Done), restored, ledger, durable)
    }

    /// Notes the first sight of a commit on `prior`.
    pub(in crate::hostile) fn committed(&mut self, prior: Hash, ledger: &Ledger) {
        self.saves_before.insert(prior, saves(ledger));
    }

    /// Checks the first read that the open recovery of `phone` allows, and says whether `disk` gave it.
    /// It may lack only saves from after a commit that the phone has yet to hear of.
    pub(in crate::hostile) fn whole(
        &mut self,
        (phone, disk): (HostId, &MemoryDisk),
        journal: JournalId,
        ledger: &Ledger,
        durable: &Durable,
    ) -> Result<bool> {
        let asks = |it: &Entry| it.phone == phone && matches!(it.call, Call::Recover { .. });
        // A phone takes its lines in turn, but may have forgotten one that was open when it was harmed.
        let open = ledger.0.iter().filter(|(_, it)| asks(it) && it.outcome.is_none());
        let proposed = open.clone().rfind(|(_, it)| it.prior.is_some());
        let open = proposed.or(open.min_by_key(|(_, it)| it.harmed));
        let key = open.map(|(line, _)| (*line, Stage::Whole));
        let Some(key) = key.filter(|key| !self.restored.contains_key(key)) else {
            return Ok(false);
        };
        let read = truth::read(disk, |node| {
            let is_whole = node.own_journal() == Some(journal) && node.recovery_progress()?.whole;
            let mut read = || {
                let identity = node.status(journal)?.identity.context("it has no identity")?;
                let state = node.export_chain(journal)?.verify(identity)?.state;
                anyhow::Ok((
                    actor::values_in(node, Scope::Restored)?,
                    node.fact_ids(journal)?,
                    state,
                ))
            };
            Ok(is_whole.then(&mut read))
        });
        let Some(read) = read.flatten() else { return Ok(false) };
        let (values, facts, state) = read.context("promise 4: it is whole, and cannot read")?;
        let saves = self.saves_before.get(&state).cloned().unwrap_or_else(|| saves(ledger));
        let restored = Restored { facts: facts.into_iter().collect(), values, saves };
        self.restore(key, restored, ledger, durable).map(|()| true)
    }

    fn restore(
        &mut self,
        (line, stage): (Line, Stage),
        restored: Restored,
        ledger: &Ledger,
        durable: &Durable,
    ) -> Result<()> {
        let Call::Recover { approvers } = &ledger.0[&line].call else { return Ok(()) };
        let approved = durable.rosters().any(|roster| {
            let approving = roster.guardians.iter().filter(|name| approvers.contains(name));
            approving.count() >= roster.threshold
        });
        ensure!(approved, "promise 4: recovered with only {approvers:?}");
        self.restored.insert((line, stage), restored);
        self.all_restored(ledger)
    }

    /// Every recovery restored every acknowledged save that was made before it was done.
    pub(in crate::hostile) fn all_restored(&self, ledger: &Ledger) -> Result<()> {
        for ((recovery, stage), Restored { facts, values, saves }) in &self.restored {
            for (line, save) in ledger.acknowledged().filter(|(line, _)| saves.contains(line)) {
                let held = save.fact.is_some_and(|fact| facts.contains(&fact));
                ensure!(
                    held && ledger.is_included(line, values),
                    "promise 4: the recovery of line {recovery} is {stage:?}, and lacks acknowledged line {line}"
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

/// The saves that have been made.
fn saves(ledger: &Ledger) -> BTreeSet<Line> {
    ledger.0.iter().filter(|(_, save)| save.fact.is_some()).map(|(line, _)| *line).collect()
}
