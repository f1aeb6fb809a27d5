//! No wait that protects someone ends early, whatever the clocks say (R10, R12, R17).
//!
//! Each is measured in the simulator's own time, from a moment before it can have begun.

use anyhow::{Result, ensure};
use kinfold_core::{Answer, FactId, Question, Role, Status, Subject};

use super::Durable;
use crate::hostile::ledger::Ledger;
use crate::hostile::life::DAY_US;
use crate::hostile::plan::Plan;
use crate::script::Call;
use crate::sim::{HostId, SECOND_US};

/// As the manual gives them, and not the limits of the code that is checked.
const GRACE_DAYS: u64 = 30;
const UNASKED_DAYS: u64 = 90;

/// What the trial knows when a wait may have ended.
pub(in crate::hostile) struct Waits<'a> {
    pub(in crate::hostile) now_us: u64,
    pub(in crate::hostile) recovery_wait_s: u64,
    pub(in crate::hostile) has_asked_to_compact: bool,
    pub(in crate::hostile) plan: &'a Plan,
    pub(in crate::hostile) ledger: &'a Ledger,
    pub(in crate::hostile) durable: &'a Durable,
}

impl Waits<'_> {
    /// A guardian's yes to a recovery is not final before the waiting period is over.
    pub(in crate::hostile) fn asked(&self, question: &Question) -> Result<()> {
        let is_final = question.answer == Answer::Approved || question.approvals > 0;
        if question.subject == Subject::Recovery && is_final {
            self.recovered(&question.asker)?;
        }
        Ok(())
    }

    /// Nor is a recovery done before.
    pub(in crate::hostile) fn recovered(&self, asker: &str) -> Result<()> {
        let mut calls =
            self.ledger.0.values().filter(|entry| self.plan.names[entry.phone] == asker);
        let Some(first) = calls.find(|entry| matches!(entry.call, Call::Recover { .. })) else {
            return Ok(());
        };
        let (waited_s, wait_s) =
            ((self.now_us - first.called_us) / SECOND_US, self.recovery_wait_s);
        ensure!(waited_s >= wait_s, "a yes to {asker} was held back {waited_s} s of {wait_s}");
        Ok(())
    }

    /// A put stays in the history for 90 days after it was replaced, or for 30 if guardians were
    /// asked for their yes.
    pub(in crate::hostile) fn may_be_compacted(&self, fact: FactId) -> bool {
        let mut saves = self.ledger.0.values().skip_while(|entry| entry.fact != Some(fact));
        let put = saves.next();
        let replacement = saves.find(|later| put.is_some_and(|put| put.key() == later.key()));
        let since_us = replacement.or(put).map_or(0, |save| save.called_us);
        let days = if self.has_asked_to_compact { GRACE_DAYS } else { UNASKED_DAYS };
        self.now_us - since_us >= days * DAY_US
    }

    /// A guardian drops the facts 30 days after its replacement, or else once all
    /// the guardians of a later roster have held what it had vouched for.
    pub(in crate::hostile) fn dropped(&self, phone: HostId, status: &Status) -> Result<()> {
        let name = &self.plan.names[phone];
        let Some(epoch) = status.epoch else { return Ok(()) };
        let rosters: Vec<_> = self.durable.rosters_until(epoch).collect();
        let last = rosters.iter().rposition(|roster| roster.guardians.contains(name));
        let Some(last) = last.filter(|_| status.role == Role::Guardian) else { return Ok(()) };
        let left_us = rosters.get(last + 1).map(|roster| roster.since_us);

        let has = |holder: HostId, fact: FactId| self.durable.has_held(holder, fact);
        let saves = self.ledger.acknowledged().filter(|(_, save)| save.ended_us < left_us);
        let owed: Vec<_> =
            saves.filter_map(|(_, save)| save.fact).filter(|it| has(phone, *it)).collect();
        let has_all = |guardian: &String| {
            let holder = self.plan.names.iter().position(|name| name == guardian);
            holder.is_some_and(|holder| owed.iter().all(|fact| has(holder, *fact)))
        };
        let is_relieved =
            rosters[last + 1..].iter().any(|later| later.guardians.iter().all(has_all));
        ensure!(
            is_relieved || left_us.is_some_and(|since_us| self.is_grace_over(since_us)),
            "it dropped the facts before it was relieved, and before 30 days had passed"
        );
        Ok(())
    }

    fn is_grace_over(&self, since_us: u64) -> bool {
        self.now_us - since_us >= GRACE_DAYS * DAY_US
    }
}
