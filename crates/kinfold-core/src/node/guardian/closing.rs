//! A guardian's closings (R9), which it gives only for an epoch that it has taken over (R10).

use crate::chain::{Beginning, COMMIT_NAMESPACE};
use crate::journal::Journal;
use crate::limits::LATE_CLOSINGS_MAX;
use crate::node::Guardian;
use crate::node::env::heard::Want;
use crate::proposal::ProposalId;
use crate::roster::Epoch;
use crate::rows::missing;
use crate::statement::{Body, Closing, Kind, Section, Slot, Statement};
use crate::{Head, Lane, Result};

impl Guardian<'_> {
    /// Signs the closings that this guardian owes for epochs whose commits it already holds.
    pub(super) fn close_past_epochs(&mut self, journal: &mut Journal) -> Result<()> {
        let (mut owes, pulls) = (false, self.heard.expects(journal, Lane::Main));
        for number in self.env.vault.record(journal.id)?.guardian.next_closing..journal.epoch.number
        {
            // Trying every epoch after each run would make a long catch-up quadratic. They are all
            // tried when the pull ends, and the last one always is, so a flood cannot put it off.
            if owes && pulls && number + 1 < journal.epoch.number {
                continue;
            }
            let epoch = journal.epoch_at(&mut self.env.rows, number)?;
            if self.env.vault.record(journal.id)?.guardian_in(&epoch.circle).is_some() {
                let won = journal.winner(&mut self.env.rows, number)?.id();
                self.close_epoch(journal, &epoch, won)?;
                owes = self.env.vault.record(journal.id)?.guardian.next_closing <= number;
            } else if !owes {
                self.env.vault.guardian_mut(journal.id)?.pass_over_epoch(number);
            }
        }
        Ok(())
    }

    /// The next epoch, if this guardian has closed the current one.
    pub(super) fn decided(&mut self, journal: &Journal) -> Result<Option<Epoch>> {
        let closing = self.env.vault.record(journal.id)?.guardian.closing.as_ref();
        let closing = closing.filter(|statement| statement.epoch == journal.epoch.number);
        let Some(closing) = closing.and_then(Statement::closing) else { return Ok(None) };
        self.epoch_after(journal, closing.proposal)
    }

    fn epoch_after(&mut self, journal: &Journal, proposal: ProposalId) -> Result<Option<Epoch>> {
        let poll = journal.poll(&mut self.env.rows)?;
        Ok(poll.proposal(proposal).and_then(|proposal| journal.epoch.follow(proposal).ok()))
    }

    /// The closings in the commit that has ended `epoch` by a removal, if one has. They can rule out what
    /// this guardian took from a thief. So it waits, with `None`, while their facts or trails may still come.
    fn closings_of_removal(
        &mut self,
        journal: &Journal,
        epoch: &Epoch,
    ) -> Result<Option<Vec<Statement>>> {
        let (rows, next) = (&mut self.env.rows, epoch.number + 1);
        if journal.epoch.removal < next || journal.epoch_at(rows, next)?.removal < next {
            return Ok(Some(Vec::new()));
        }
        let Beginning::Commit(commit) = journal.beginning(rows, next)? else {
            return Err(missing());
        };
        let waits = !journal.lacking_of_commit(rows, next)?.is_empty()
            && (self.heard.put_off_vote(self.env) || self.put_off_closing());
        Ok((!waits).then_some(commit.closings))
    }

    /// Signs the one closing of `epoch`, if this guardian has taken that epoch over.
    pub(super) fn close_epoch(
        &mut self,
        journal: &mut Journal,
        epoch: &Epoch,
        proposal: ProposalId,
    ) -> Result<()> {
        let record = self.env.vault.record(journal.id)?;
        let Some(me) = record.guardian_in(&epoch.circle) else { return Ok(()) };
        let (mut vouched, earlier) = (record.guardian.held.clone(), &record.guardian.earlier);
        vouched.extend(earlier.held.iter().filter(|_| earlier.seats.contains(&me.1)));
        let Some(taken_over) = self.heard.closings_to_take_over(self.env, journal, epoch.number)?
        else {
            // Once the commit exists, this closing is awaited only if the others fall short.
            let is_awaited =
                epoch.number == journal.epoch.number || self.lacks_closings(journal)?;
            if is_awaited {
                self.heard.want(self.env, Want::FetchClosed);
            }
            return Ok(());
        };
        if journal.has_unproven_gap(&mut self.env.rows)? {
            self.heard.want(self.env, Want::FetchClosed);
            return Ok(());
        }
        if epoch.number == journal.epoch.number {
            // Peers bring back the receipts that a snapshot of its whole disk has forgotten.
            vouched.extend(journal.heads(&mut self.env.rows, &journal.root.covers[me.0])?);
        }
        let Some(ended_by) = self.closings_of_removal(journal, epoch)? else { return Ok(()) };
        let Some(heads) = journal.heads_to_close(
            &mut self.env.rows,
            epoch,
            [&taken_over, &ended_by],
            &vouched,
        )?
        else {
            return Ok(());
        };
        let deal = self.env.deal_at(journal, epoch.dealt)?;
        let Some(share) = self.env.open_share(journal.id, &deal, me) else { return Ok(()) };
        self.hand_over(journal, epoch, proposal, (me.1, &share))?;
        if epoch.number == journal.epoch.number
            && let Some(next) = self.epoch_after(journal, proposal)?
            && let Some(trails) = journal.trails(&mut self.env.rows, &next, &heads)?
        {
            self.env.say(journal, me.1, 0, trails)?;
        }
        let share = share.sign(COMMIT_NAMESPACE, &epoch.commit_message(proposal));
        let closing = Closing { proposal, share, heads: heads.clone() };
        let handover = Slot::new(epoch.number, Kind::Handover, me.1, 0);
        let body = match journal.item(&mut self.env.rows, handover)? {
            Some(_) => Body::ClosingWithHandover(closing),
            None => Body::Closing(closing),
        };
        let statement = self.env.say(journal, me.1, epoch.number, body)?;
        let late_closings = self.closings_still_needed(journal)?;
        let guardian = self.env.vault.guardian_mut(journal.id)?;
        guardian.close_epoch(statement, heads, late_closings, journal.epoch.number);
        Ok(())
    }

    /// The closings in the vault without which a take-over may fall short, because the commit's
    /// own name facts that are not here.
    fn closings_still_needed(&mut self, journal: &Journal) -> Result<Vec<Statement>> {
        let (guardian, mut needed) = (&self.env.vault.record(journal.id)?.guardian, Vec::new());
        for closing in guardian.late_closings.iter().chain(&guardian.closing) {
            if !journal.lacking_of_commit(&mut self.env.rows, closing.epoch + 1)?.is_empty() {
                needed.push(closing.clone());
            }
        }
        needed.drain(..needed.len().saturating_sub(LATE_CLOSINGS_MAX));
        Ok(needed)
    }

    /// Whether too few of the last epoch's closings name only what this phone or a peer holds, so
    /// that nobody can take the current epoch over without another.
    fn lacks_closings(&mut self, journal: &Journal) -> Result<bool> {
        let Some(closed) = journal.epoch.number.checked_sub(1) else { return Ok(false) };
        let (env, offered) = (&mut *self.env, &self.heard.lacking);
        let is_offered = |head: &Head| {
            offered.iter().any(|(tip, ..)| tip.log == head.log && tip.seq >= head.seq)
        };
        let mut whole = 0;
        for said in journal.statements(&mut env.rows, Section::of(closed), Kind::Closing)? {
            let heads = said.closing().map_or(&[][..], |closing| &closing.heads);
            whole += usize::from(journal.not_held(&mut env.rows, heads)?.iter().all(is_offered));
        }
        Ok(whole < journal.epoch_at(&mut env.rows, closed)?.quorum())
    }
}
