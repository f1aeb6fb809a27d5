//! How long saves wait in a mailbox for a quorum of receipts. It is for the operator, and no rule reads it.
//!
//! A wait lasts hours, and any relay of a service may see its end. So its start is a row of the mailbox, which
//! changes only together with a save or a receipt. In a cell, one twin times each journal.

use serde::{Deserialize, Serialize};

use super::Mailboxes;
use crate::journal::{Journal, News, Place};
use crate::layout::Site;
use crate::limits::QUORUM_WAITS_MAX;
use crate::rows::{RowKey, Rows, Table};
use crate::{LogId, Result, Time};

/// Saves that follow a waiting one of the same log within this long are timed with it.
const BURST_S: u64 = 60;

/// Who is told of waits, in seconds.
pub(super) struct Timekeeper {
    ended: Box<dyn Fn(u64) + Send + Sync>,
    swept: Box<dyn Fn(u64) + Send + Sync>,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct Start {
    log: LogId,
    seq: u64,
    wall_s: u64,
}

impl Mailboxes {
    /// Has the mailboxes time how many seconds saves wait for a quorum. Call it once.
    ///
    /// `ended` hears of each wait on one relay of a service. `swept` hears of the oldest open wait in each
    /// mailbox that the sweep passes, or 0. Neither may wait.
    pub fn time_saves(
        &self,
        ended: impl Fn(u64) + Send + Sync + 'static,
        swept: impl Fn(u64) + Send + Sync + 'static,
    ) {
        self.timekeeper
            .get_or_init(|| Timekeeper { ended: Box::new(ended), swept: Box::new(swept) });
    }

    /// Begins and ends waits, by the news that `journal` has yet to announce.
    pub(super) fn time_news(
        &self,
        (journal, rows): (&Journal, &mut Rows),
        now: Time,
    ) -> Result<()> {
        let matters =
            journal.news.iter().any(|news| !matches!(news, News::Statement(_) | News::Word(_)));
        let Some(tell) = self.timekeeper_of(journal).filter(|_| matters) else { return Ok(()) };
        let before: Vec<Start> = rows.get(&row())?.unwrap_or_default();
        let with = |has_ended| before.iter().filter(move |it| it.has_ended(journal) == has_ended);
        let mut open = Vec::from_iter(with(Some(false)).copied());
        for (tip, branch) in journal.live_branches().filter(|it| !journal.root.settled.has(it.0)) {
            let log = branch.tip.log;
            let next_s = |it: &[Start]| Some(it.iter().rfind(|it| it.log == log)?.wall_s + BURST_S);
            let is_new = |news: &News| matches!(news, News::Facts(run, _) if run.log == log);
            let since_s = match next_s(&open) {
                Some(next_s) => {
                    (next_s <= now.wall_s && journal.news.iter().any(is_new)).then_some(now.wall_s)
                }
                // The quorum has come for only a part of what was timed together.
                None => Some(next_s(&before).map_or(now.wall_s, |it| it.min(now.wall_s))),
            };
            open.extend(since_s.map(|wall_s| Start { log, seq: tip.seq, wall_s }));
        }
        open.truncate(QUORUM_WAITS_MAX);
        if open != before {
            rows.put(&row(), &open)?;
        }
        with(Some(true)).for_each(|it| (tell.ended)(it.age_s(now)));
        Ok(())
    }

    /// The sweep comes to every mailbox in turn, so it also shows the waits that never end.
    pub(super) fn time_swept(&self, journal: &Journal, rows: &mut Rows, now: Time) -> Result<()> {
        if let Some(tell) = self.timekeeper_of(journal) {
            let starts: Vec<Start> = rows.get(&row())?.unwrap_or_default();
            let open = starts.iter().filter(|it| it.has_ended(journal) == Some(false));
            (tell.swept)(open.map(|it| it.age_s(now)).max().unwrap_or(0));
        }
        Ok(())
    }

    fn timekeeper_of(&self, journal: &Journal) -> Option<&Timekeeper> {
        let site = Site::in_turn(journal.id.0[31].into());
        self.timekeeper.get().filter(|_| self.membership().is_none_or(|it| it.site == site))
    }
}

impl Start {
    /// There is no answer if the save has gone, as with a device that was removed.
    fn has_ended(&self, journal: &Journal) -> Option<bool> {
        let (tip, _) = journal.live_branches().find(|(tip, branch)| {
            branch.tip.log == self.log && (branch.start + 1..=tip.seq).contains(&self.seq)
        })?;
        Some(journal.root.settled.has(Place { seq: self.seq, ..tip }))
    }

    fn age_s(&self, now: Time) -> u64 {
        now.wall_s.saturating_sub(self.wall_s)
    }
}

fn row() -> RowKey {
    RowKey::new(0, Table::QuorumWaits)
}
