//! For how long a phone waits for facts that a peer has named, across wakes. A bad relay may never send them.

use super::Env;
use super::heard::Heard;
use super::timers::Timer;
use crate::journal::Journal;
use crate::limits::{CLOSED_FACTS_WAIT_S, OWN_SAVES_WAIT_S, TURN_WAIT_S};
use crate::rows::{RowKey, Table};
use crate::{Cause, Head, Result};

#[derive(Clone, Copy)]
pub(in crate::node) enum Awaited {
    /// This device's pending saves, which its data folder has lost (R14).
    OwnSaves,
    /// What the closings in a removal's commit name (R11).
    ClosedFacts,
    /// Any fact, in this wake.
    Turn,
}

impl Awaited {
    fn row(self, journal: &Journal) -> RowKey {
        journal.key(Table::Patience).number(self as u64)
    }

    fn wait_s(self) -> u64 {
        match self {
            Self::OwnSaves => OWN_SAVES_WAIT_S,
            Self::ClosedFacts => CLOSED_FACTS_WAIT_S,
            Self::Turn => TURN_WAIT_S,
        }
    }
}

impl Heard {
    /// Why each peer that has named one of `heads`, or a later fact of its log, has not brought it.
    pub fn causes_for(&self, heads: &[Head]) -> Vec<Cause> {
        let is_for = |tip: &Head| heads.iter().any(|it| it.log == tip.log && it.seq <= tip.seq);
        self.lacking.iter().filter(|it| is_for(&it.0)).map(|it| it.1).collect()
    }

    /// Whether the logs of `heads` have not grown for the whole wait, which begins anew with each `round`. The phone
    /// may have slept through that, so a peer that is still answering gets a turn in this wake too.
    pub fn has_waited_in_vain(
        &self,
        env: &mut Env,
        journal: &Journal,
        (awaited, round): (Awaited, u64),
        heads: &[Head],
    ) -> Result<bool> {
        let stage = (round, heads.iter().map(|head| journal.highest(head.log)).sum());
        let turn = (self.since_s.unwrap_or(0), journal.fact_count());
        Ok(env.has_waited_for(journal, awaited, stage)?
            && (!self.causes_for(heads).contains(&Cause::OutOfTime)
                || env.has_waited_for(journal, Awaited::Turn, turn)?))
    }
}

impl Env {
    /// Whether that wait is over. It begins with the first call, and again whenever its `stage` changes.
    fn has_waited_for(
        &mut self,
        journal: &Journal,
        awaited: Awaited,
        stage: (u64, u64),
    ) -> Result<bool> {
        let row = awaited.row(journal);
        let begun = self.rows.get::<((u64, u64), u64)>(&row)?.filter(|it| it.0 == stage);
        let until_s = begun.map_or(self.end_of_wait(awaited.wait_s()), |it| it.1);
        if begun.is_none() {
            self.rows.put(&row, &(stage, until_s))?;
        }
        let left_s = until_s.saturating_sub(self.steady_s());
        if left_s > 0 {
            self.vault.keep_clock();
            self.arm(Timer::Due(journal.id), left_s * 1000);
        }
        Ok(left_s == 0)
    }

    pub fn forget_wait(&mut self, journal: &Journal, awaited: Awaited) -> Result<()> {
        let row = awaited.row(journal);
        let is_begun = self.rows.first_bytes(&row, &row.clone().end())?.is_some();
        if is_begun { self.rows.delete(&row) } else { Ok(()) }
    }
}
