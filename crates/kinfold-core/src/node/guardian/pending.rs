//! How a guardian that waits for an unmetered link to get its copy back learns that a save needs it,
//! and how the metered members that could give it that copy do.
//!
//! Nearly every wake sees a pending save, which the other guardians acknowledge when they next wake.
//! One that is still pending a day later lacks a quorum without this guardian.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::journal::Journal;
use crate::limits::HEADS_MAX;
use crate::node::{Env, Guardian};
use crate::rows::{RowKey, Table};
use crate::sync::first_pending;
use crate::{LogId, Result};

const PATIENCE_S: u64 = 24 * 3600;

#[derive(Default, Serialize, Deserialize)]
struct Pending {
    /// For each log, the first position that was last said to be pending, and when that has lasted.
    logs: BTreeMap<LogId, (u64, u64)>,
    is_overdue: bool,
}

impl Pending {
    /// Begins the wait for each of `positions` that is new, and returns when the others' waits end.
    fn note(&mut self, env: &mut Env, journal: &Journal, positions: &[(LogId, u64)]) -> Vec<u64> {
        self.logs.retain(|log, _| journal.epoch.has_device(log.seat));
        let mut ends = Vec::new();
        for &(log, seq) in positions {
            match self.logs.get(&log) {
                // A mailbox that has missed some receipts says a lower position.
                Some(&(known, _)) if known > seq => {}
                Some(&(known, due_s)) if known == seq => ends.push(due_s),
                None if self.logs.len() >= HEADS_MAX => {}
                _ => _ = self.logs.insert(log, (seq, env.end_of_wait(PATIENCE_S))),
            }
        }
        ends
    }
}

impl Guardian<'_> {
    /// Notes that a peer has just called the saves from these `positions` on pending.
    pub(in crate::node) fn note_pending(
        &mut self,
        journal: &Journal,
        positions: &[(LogId, u64)],
    ) -> Result<()> {
        let record = self.env.vault.record(journal.id)?;
        if positions.is_empty()
            || !record.is_behind()
            || record.guardian_in(&journal.epoch.circle).is_none()
        {
            return Ok(());
        }
        let row = row(journal);
        let mut pending = self.env.rows.get::<Pending>(&row)?.unwrap_or_default();
        let before = (pending.logs.clone(), pending.is_overdue);
        for due_s in pending.note(self.env, journal, positions) {
            pending.is_overdue |= self.heard.wait_until(self.env, due_s);
        }
        if (&pending.logs, pending.is_overdue) != (&before.0, before.1) {
            self.env.vault.keep_clock();
            self.env.due.insert(journal.id);
            self.env.rows.put(&row, &pending)?;
        }
        Ok(())
    }

    /// Call it when the phone has caught up.
    pub(in crate::node) fn forget_pending(&mut self, journal: &Journal) -> Result<()> {
        let row = row(journal);
        if self.env.rows.get::<Pending>(&row)?.is_some() {
            self.env.rows.delete(&row)
        } else {
            Ok(())
        }
    }
}

impl Env {
    /// Times the small saves that this phone holds as pending, and says whether any is overdue.
    pub(in crate::node) fn time_pending_saves(&mut self, journal: &Journal) -> Result<bool> {
        let mut pending = self.rows.get::<Pending>(&row(journal))?.unwrap_or_default();
        let before = pending.logs.clone();
        let ends = pending.note(self, journal, &first_pending(journal));
        if pending.logs != before {
            self.rows.put(&row(journal), &pending)?;
        }
        let is_overdue = ends.iter().any(|due_s| *due_s <= self.steady_s());
        if !is_overdue && (pending.logs != before || !ends.is_empty()) {
            self.vault.keep_clock();
        }
        Ok(is_overdue)
    }

    pub(super) fn has_overdue_save(&mut self, journal: &Journal) -> Result<bool> {
        Ok(self.rows.get::<Pending>(&row(journal))?.is_some_and(|it| it.is_overdue))
    }
}

fn row(journal: &Journal) -> RowKey {
    journal.key(Table::SaidPending)
}
