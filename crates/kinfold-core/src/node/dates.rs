//! The date that is shown for the end of a wait (R17, R18).
//!
//! A phone counts a wait from when it first sees it, which may be weeks late. That is safe for a vote,
//! but would tell the owner that there is more time than there is. So guardians say their dates, and a
//! phone shows the earlier of theirs and its own. No wait rests on them.

use super::{DAY_S, Env, Node};
use crate::journal::{Journal, Waiting};
use crate::limits::COMPACTIONS_MAX;
use crate::statement::{Body, Kind, Section, Slot, Statement};
use crate::{Result, SeatKey};

impl Node {
    /// About the wall time at which the first of `waits` is over.
    pub(super) fn first_date<'a>(
        &mut self,
        journal: &Journal,
        waits: impl IntoIterator<Item = &'a Waiting>,
    ) -> Result<Option<u64>> {
        let mut waits = waits.into_iter().peekable();
        if waits.peek().is_none() {
            return Ok(None);
        }
        let said = journal.statements(&mut self.env.rows, Section::STANDING, Kind::Waits)?;
        let date = |waiting: &Waiting| {
            let mut dates = Vec::from_iter(said.iter().filter_map(|it| date_in(it, waiting)));
            dates.sort_unstable();
            let theirs = dates.iter().take(journal.epoch.quorum()).next_back();
            self.env.own_date(waiting).min(theirs.copied().unwrap_or(u64::MAX))
        };
        Ok(waits.map(date).min())
    }
}

impl Env {
    /// On a guardian: says its dates, if one is new or has moved by a day.
    pub(super) fn publish_dates(&mut self, journal: &mut Journal, seat: SeatKey) -> Result<()> {
        let mut waits = journal.root.compactions.waiting.iter().take(COMPACTIONS_MAX);
        if waits.len() == 0 {
            return Ok(());
        }
        let said = journal.statement(&mut self.rows, Slot::new(0, Kind::Waits, seat, 1))?;
        let ends_s = Vec::from_iter(waits.clone().map(|it| (it.epoch, self.own_date(it))));
        let is_told = |waiting: &Waiting| {
            let told_s = said.as_ref().and_then(|said| date_in(said, waiting));
            // One that is over stays so.
            told_s.is_some_and(|at_s| {
                at_s.max(self.now.wall_s).abs_diff(self.own_date(waiting)) < DAY_S
            })
        };
        if !waits.all(is_told) {
            self.say(journal, seat, 0, Body::Dates { epoch: journal.epoch.number, ends_s })?;
        }
        Ok(())
    }

    fn own_date(&self, waiting: &Waiting) -> u64 {
        self.now.wall_s.saturating_add(waiting.left_s(self.steady_s()))
    }
}

/// The date that `said` has for `waiting`, if its author knew of all that has prolonged that.
fn date_in(said: &Statement, waiting: &Waiting) -> Option<u64> {
    let Body::Dates { epoch, ends_s } = &said.body else { return None };
    let found = ends_s.iter().find(|(of, _)| *of == waiting.epoch && *epoch >= waiting.since);
    found.map(|(_, at_s)| *at_s)
}
