//! A guardian's part in agreement: approve (R6), vote (R8), confirm a deal (R10), close (R9).

use crate::agreement::{Known, Vote};
use crate::chain::COMMIT_NAMESPACE;
use crate::journal::{Journal, Poll};
use crate::limits::APPROVALS_MAX;
use crate::node::Node;
use crate::proposal::{Change, ProposalId};
use crate::roster::Epoch;
use crate::statement::{Body, Closing, Statement};
use crate::{Lane, Result, SeatKey};

impl Node {
    pub(super) fn vote(&mut self, journal: &mut Journal) -> Result<()> {
        let (record, number) = (self.keeper.record(journal.id)?, journal.epoch.number);
        let Some((_, seat)) = record.guardian_in(&journal.epoch.circle) else { return Ok(()) };
        if record.guardian.next_closing > number {
            return Ok(());
        }
        let mut poll = journal.poll(&mut self.rows)?;
        if poll.proposals.is_empty() {
            return Ok(());
        }
        // Its own vote comes from the vault, never from the store.
        let before = match &record.guardian.vote {
            Some(Statement { epoch, body: Body::Vote { approved, vote }, .. })
                if *epoch == number =>
            {
                (approved.clone(), *vote)
            }
            _ => (Vec::new(), Vote::NONE),
        };
        let (mut approved, mut vote) = before.clone();
        self.approve(journal, &poll, &mut approved)?;
        poll.approvers.extend(approved.iter().map(|id| (*id, seat)));

        let others: Vec<_> =
            poll.votes.iter().filter(|(by, _)| *by != seat).map(|(_, vote)| *vote).collect();
        let decision = vote.step(Known {
            threshold: journal.epoch.quorum(),
            others: &others,
            eligible: &poll.eligible(journal),
            closed: &poll.closed(),
            approved: poll.approvers.iter().filter(|(_, by)| *by == seat).map(|(id, _)| *id).max(),
        });
        if (&approved, vote) != (&before.0, before.1) {
            let statement = self.say(journal, seat, number, Body::Vote { approved, vote })?;
            self.keeper.record_mut(journal.id)?.guardian.vote = Some(statement);
        }
        match decision {
            // What arrives after its closing counts only once the commit exists, wakes from now.
            Some(_) if self.awaits_fetch(journal.id) => Ok(()),
            Some(proposal) => self.close_epoch(journal, &journal.epoch.clone(), proposal),
            None => Ok(()),
        }
    }

    /// Signs the closings that this guardian owes for epochs whose commits it already holds.
    pub(super) fn close_past_epochs(&mut self, journal: &mut Journal) -> Result<()> {
        let (mut owes, pulls) = (false, self.net.expects(journal, Lane::Main));
        for number in self.keeper.record(journal.id)?.guardian.next_closing..journal.epoch.number {
            // Trying every epoch after each run would make a long catch-up quadratic. They are all
            // tried when the pull ends, and the last one always is, so a flood cannot put it off.
            if owes && pulls && number + 1 < journal.epoch.number {
                continue;
            }
            let epoch = journal.epoch_at(&mut self.rows, number)?;
            if self.keeper.record(journal.id)?.guardian_in(&epoch.circle).is_some() {
                let won = journal.winner(&mut self.rows, number)?.id();
                self.close_epoch(journal, &epoch, won)?;
                owes = self.keeper.record(journal.id)?.guardian.next_closing <= number;
            } else if !owes {
                self.keeper.record_mut(journal.id)?.guardian.next_closing = number + 1;
            }
        }
        Ok(())
    }

    /// Says that it is ready for each proposed deal whose share is good and whose heads it holds.
    pub(in crate::node) fn confirm_deals(&mut self, journal: &mut Journal) -> Result<()> {
        let poll = journal.poll(&mut self.rows)?;
        for (id, proposal) in &poll.proposals {
            if let Some(Change::Deal { circle, deal, heads }) = proposal.change()
                && let record = self.keeper.record(journal.id)?
                && let Some((index, seat)) = record.guardian_in(circle)
                && (!record.behind || record.unseated == Some(seat))
                && !poll.ready.contains(&(*id, seat))
                && journal.find_all(&mut self.rows, heads)?.is_some()
                && let Some(share) = self.open_share(journal.id, deal, (index, seat))
                && deal.group.check_share(index, &share)
            {
                self.keep_seal_key(journal, deal, index);
                self.say(journal, seat, journal.epoch.number, Body::Ready(*id))?;
            }
        }
        Ok(())
    }

    /// The next epoch, if this guardian has closed the current one.
    pub(super) fn decided(&mut self, journal: &Journal) -> Result<Option<Epoch>> {
        let closing = self.keeper.record(journal.id)?.guardian.closing.as_ref();
        let closing = closing.filter(|statement| statement.epoch == journal.epoch.number);
        let Some(closing) = closing.and_then(Statement::closing) else { return Ok(None) };
        let poll = journal.poll(&mut self.rows)?;
        Ok(poll.proposal(closing.proposal).and_then(|proposal| journal.epoch.follow(proposal).ok()))
    }

    /// Signs the one closing of `epoch`, if this guardian has taken that epoch over.
    fn close_epoch(
        &mut self,
        journal: &mut Journal,
        epoch: &Epoch,
        proposal: ProposalId,
    ) -> Result<()> {
        let me: Option<(usize, SeatKey)> =
            self.keeper.record(journal.id)?.guardian_in(&epoch.circle);
        let Some(me) = me else { return Ok(()) };
        if journal.take_over(&mut self.rows, epoch.number)?.is_none() {
            // Once the commit exists, nobody waits for this closing.
            let is_awaited = epoch.number == journal.epoch.number;
            return if is_awaited { self.fetch_closed(journal) } else { Ok(()) };
        }
        let deal = self.deal_at(journal, epoch.dealt)?;
        let Some(share) = self.open_share(journal.id, &deal, me) else { return Ok(()) };
        let share = share.sign(COMMIT_NAMESPACE, &epoch.commit_message(proposal));
        let heads = journal.closing_heads();
        let closing = Closing { proposal, share, heads: heads.clone() };
        let statement = self.say(journal, me.1, epoch.number, Body::Closing(closing))?;
        let guardian = &mut self.keeper.record_mut(journal.id)?.guardian;
        guardian.held = heads;
        guardian.next_closing = epoch.number + 1;
        guardian.closing = Some(statement);
        guardian.vote.take_if(|vote| vote.epoch < journal.epoch.number);
        Ok(())
    }

    /// Adds the devices' proposals that this guardian may now approve (R6, R12).
    fn approve(
        &mut self,
        journal: &Journal,
        poll: &Poll,
        approved: &mut Vec<ProposalId>,
    ) -> Result<()> {
        let eligible = poll.eligible(journal);
        if eligible.iter().any(|id| id.recovery) {
            return Ok(());
        }
        for (id, proposal) in poll.proposals.iter().rev() {
            let Some(change) = proposal.change() else { continue };
            let wanted = match proposal.question() {
                Some(question) => {
                    self.keeper.record(journal.id)?.guardian.answers.contains(&(question, true))
                }
                // Half of the quota is kept for what people approve.
                None => {
                    self.has_room_for(journal, change)
                        && eligible.is_empty()
                        && approved.len() < APPROVALS_MAX / 2
                }
            };
            if wanted
                && approved.len() < APPROVALS_MAX
                && !approved.contains(id)
                && !self.holds_back(journal, poll, change)?
            {
                approved.push(*id);
            }
        }
        Ok(())
    }
}
