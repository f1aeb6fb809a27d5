//! What a guardian change waits for before it needs any yes, and how those waits end (R10).

use crate::journal::{Journal, Poll, Waiting};
use crate::limits::{DEAL_PATIENCE_S, GRACE_S, NEWCOMER_AHEAD_S};
use crate::node::env::record::{Intent, OpenOperation};
use crate::node::{Env, Owner};
use crate::proposal::{Change, Proposal};
use crate::roster::{Circle, Seat};
use crate::{Result, SeatKey};

impl Owner<'_> {
    /// Whether a deal waits for a seal key, without which old copies of a guardian's vault would open
    /// its share. It passes over those who have given none for a week or have lost their seats,
    /// but never over a quorum.
    pub(super) fn put_off_for_seal_keys(
        &mut self,
        journal: &Journal,
        circle: &Circle,
    ) -> Result<bool> {
        let awaited = self.awaited_seal_keys(journal, circle)?;
        if awaited
            .iter()
            .any(|(_, until_s)| until_s.is_some_and(|it| !self.heard.wait_until(self.env, it)))
        {
            return Ok(true);
        }
        Ok(awaited.len() >= circle.quorum()
            || (!awaited.is_empty() && self.heard.put_off_vote(self.env)))
    }

    /// Those who stay and have given no seal key, each with the steady time until which a deal waits for it, if it does.
    pub(in crate::node) fn awaited_seal_keys<'a>(
        &mut self,
        journal: &'a Journal,
        circle: &'a Circle,
    ) -> Result<Vec<(&'a Seat, Option<u64>)>> {
        let mut awaited = Vec::new();
        for seat in journal.stayers(circle) {
            if self.env.newest_seal_key(journal, seat)?.is_some() {
                continue;
            }
            let unanswered_s = self.env.unanswered_s(journal, seat.key)?;
            let given = self.env.given_seal_keys(journal, seat)?.into_iter();
            let given_s =
                given.filter_map(|(nonce, _)| Some(self.env.time_of(journal, nonce)?.steady_s));
            let since_s = given_s.fold(self.env.steady_s().saturating_sub(unanswered_s), u64::max);
            let is_lost = self.env.has_disowned(journal, seat.key)?;
            awaited.push((seat, (!is_lost).then_some(since_s + DEAL_PATIENCE_S)));
        }
        Ok(awaited)
    }

    /// Withdraws a guardian change that has waited too long for a newcomer, whose phone may be
    /// gone, or whose share a guardian cannot open. It waits less if it holds up other operations.
    /// Returns whether it did.
    pub(super) fn withdraw_if_stalled(
        &mut self,
        journal: &Journal,
        poll: &Poll,
        (operation, proposer): (&OpenOperation, SeatKey),
    ) -> Result<bool> {
        let made = poll.made_by(proposer).find(|(nonce, _)| *nonce == operation.nonce);
        let (Intent::Deal(circle), Some((_, made))) = (&operation.intent, made) else {
            return Ok(false);
        };
        let (id, mut names) = (made.id(), Vec::new());
        if let Some(key) = poll.left_without_share(id).next()
            && let Some((_, seat)) = journal.epoch.seat(key)
        {
            let name = self.env.first_card(journal.id, seat).name;
            let why = format!(
                "{name:?} could not open the new share: check the guardians' health, and then make \
                 the change again"
            );
            return self.withdraw(journal, circle, why).map(|()| true);
        }
        let waits_for_all = self.env.waits_for_all(journal, id)?;
        for seat in circle
            .guardians
            .iter()
            .filter(|seat| waits_for_all || journal.epoch.seat(seat.key).is_none())
        {
            if !poll.ready.contains(&(id, seat.key)) {
                names.push(format!("{:?}", self.env.first_card(journal.id, seat).name));
            }
        }
        if names.is_empty() {
            if self.env.vault.own().stalled.is_some() {
                self.env.vault.own_mut().stalled = None;
            }
            return Ok(false);
        }
        if !self.wait_out_stall(operation) {
            return Ok(false);
        }
        let why = format!("{} did not confirm the new seat in time", names.join(" and "));
        self.withdraw(journal, circle, why).map(|()| true)
    }

    fn withdraw(&mut self, journal: &Journal, circle: &Circle, why: String) -> Result<()> {
        let why = self.env.forget_acceptances(journal, circle, why)?;
        self.env.vault.own_mut().open[0].intent = Intent::Withdraw(why);
        Ok(())
    }

    /// Ends the epoch of a guardian change that was cancelled, since it can get its yeses
    /// for as long as it is proposed. So it does for a deletion or compaction that was withdrawn,
    /// against which this device's objection must otherwise reach every mailbox in every wake.
    pub(super) fn end_cancelled_change(&mut self, journal: &mut Journal) -> Result<()> {
        let Some(proposer) = self.env.device(journal).map(|device| device.seat.key) else {
            return Ok(());
        };
        let poll = journal.poll(&mut self.env.rows)?;
        let made = || poll.made_by(proposer).filter_map(|(_, made)| made.change());
        let objections = &self.env.vault.record(journal.id)?.device.objections;
        let is_withdrawn = |(nonce, made): (u64, &Proposal)| {
            let name = made.question().unwrap_or(Waiting::id_in(journal.epoch.number + 1));
            self.env.vault.own().open.iter().all(|it| it.nonce != nonce)
                && (matches!(made.change(), Some(Change::Deal { .. }))
                    || (made.destroys() && objections.contains(&name)))
        };
        if poll.made_by(proposer).any(is_withdrawn)
            && poll.has_place_for(proposer, &Change::Rotate)
            && made().all(|change| *change != Change::Rotate)
        {
            self.end_epoch(journal, &poll, proposer)?;
        }
        Ok(())
    }

    /// Whether `operation` has waited for its newcomers for as long as it will.
    fn wait_out_stall(&mut self, operation: &OpenOperation) -> bool {
        if self.env.withdrawal_s(operation).is_none() {
            self.env.vault.own_mut().stalled = Some((operation.nonce, self.env.end_of_wait(0)));
        }
        self.env.withdrawal_s(operation).is_some_and(|at_s| self.heard.wait_until(self.env, at_s))
    }
}

impl Env {
    /// The steady time at which a guardian change is withdrawn, if it waits for a newcomer.
    pub(in crate::node) fn withdrawal_s(&self, operation: &OpenOperation) -> Option<u64> {
        let own = self.vault.own();
        let most_s = if own.open.len() > 1 { NEWCOMER_AHEAD_S } else { GRACE_S };
        own.stalled
            .filter(|it| it.0 == operation.nonce)
            .map(|(_, since_s)| since_s.saturating_add(most_s))
    }
}
