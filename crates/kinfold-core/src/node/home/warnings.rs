//! A guardian warns the home before it helps to drop a device's key (R8), so that no look-up takes that key for current.

use serde::{Deserialize, Serialize};

use super::Home;
use super::heard::{Heard, Want};
use crate::Result;
use crate::journal::Journal;
use crate::limits::WARNING_PATIENCE_S;
use crate::proposal::Proposal;
use crate::roster::Circle;
use crate::rows::Table;
use crate::statement::Body;
use crate::token::Certainty;

/// A word that lapses this much later than the last is not worth a write. The patience has room for that.
const SLACK_S: u64 = 3600;

/// What a guardian's words to the mailboxes still bind it to. A data folder that may be behind loses it.
#[derive(PartialEq, Serialize, Deserialize)]
struct Pledge {
    /// The steady time by which they have all lapsed.
    until_s: u64,
    /// The epoch of whose end it has begun to warn.
    warns: Option<u64>,
}

impl Home {
    /// Returns whether this phone may vouch that the journal's last epoch has not ended, and notes that it does.
    pub fn begin_vouch(&mut self, journal: &Journal) -> Result<bool> {
        let record = self.keeper.record(journal.id)?;
        // The row of its warning may be lost, and 0.8.0 accepted without one.
        let has_accepted = record.guardian.vote.as_ref().is_some_and(|said| {
            said.epoch == journal.epoch.number
                && matches!(said.body, Body::Vote { vote, .. } if vote.accept.is_some())
        });
        if has_accepted
            || !self.is_sure_of_home(journal)
            || !record.is_up_to_date_guardian(&journal.epoch)
        {
            return Ok(false);
        }
        let has_vouched = self.has_vouched(journal);
        let (row, until_s) = (journal.key(Table::Pledge), self.end_of_wait(WARNING_PATIENCE_S));
        match self.rows.get::<Pledge>(&row)? {
            Some(pledge) if pledge.warns == Some(journal.epoch.number) => return Ok(false),
            Some(it) if has_vouched && until_s <= it.until_s.saturating_add(SLACK_S) => {
                return Ok(true);
            }
            _ => {}
        }
        // The vault then tells a folder without this row from the latest.
        self.keeper.note_statement(journal.id, journal.root.chain)?;
        if !has_vouched {
            self.keeper.guardian_mut(journal.id)?.vouch_for_mailbox();
        }
        self.rows.put(&row, &Pledge { until_s, warns: None }).map(|()| true)
    }

    pub fn has_vouched(&self, journal: &Journal) -> bool {
        self.keeper.record(journal.id).is_ok_and(|it| it.guardian.has_vouched_for_mailbox())
    }

    fn is_sure_of_home(&self, journal: &Journal) -> bool {
        self.keeper.record(journal.id).is_ok_and(|it| it.home.certainty == Certainty::Sure)
    }
}

impl Heard {
    /// Returns whether its accept of `proposal` must wait, since a look-up may still rest on this guardian's word.
    pub fn put_off_for_warning(
        &mut self,
        home: &mut Home,
        journal: &Journal,
        proposal: &Proposal,
    ) -> Result<bool> {
        let epoch = journal.epoch.number;
        // A commit that lets others drop a key unwarned counts as dropping it.
        let drops_key = journal.epoch.follow(proposal).is_ok_and(|next| {
            next.removal > epoch || has_new_quorum(&journal.epoch.circle, &next.circle)
        });
        // One that is not sure of the home has never vouched.
        if !drops_key || !home.is_sure_of_home(journal) {
            return Ok(false);
        }
        let before = home.rows.get::<Pledge>(&journal.key(Table::Pledge))?;
        let until_s = before.as_ref().map_or(home.end_of_wait(WARNING_PATIENCE_S), |it| it.until_s);
        let pledge = Pledge { until_s, warns: Some(epoch) };
        if before.as_ref() != Some(&pledge) {
            home.rows.put(&journal.key(Table::Pledge), &pledge)?;
        }
        if self.warned == Some(epoch) || until_s <= home.steady_s() {
            return Ok(false);
        }
        self.want(home, Want::Warn(epoch));
        Ok(!self.wait_until(home, until_s))
    }
}

/// Whether some guardians who are no quorum of `old` are one of `new`. They could then drop a key though
/// none of them has vouched.
fn has_new_quorum(old: &Circle, new: &Circle) -> bool {
    new.quorum() < old.quorum() || new.guardians.iter().any(|it| old.guardian(it.key).is_none())
}
