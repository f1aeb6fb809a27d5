//! A guardian's part in agreement: approve (R6), vote (R8), confirm a deal (R10).

use crate::agreement::{Known, Vote};
use crate::journal::{Journal, Poll};
use crate::limits::APPROVALS_MAX;
use crate::node::Guardian;
use crate::node::env::heard::Step;
use crate::node::env::standing::MaySign;
use crate::proposal::{Change, HEEDS_BARS, Motion, Proposal, ProposalId};
use crate::statement::{Body, Kind, Statement};
use crate::sync::disowning;
use crate::wire::Seating;
use crate::{PeerKey, Result, SeatKey};

/// The longest that a closing waits for facts on their way, so that a flood cannot put it off.
const CLOSING_PATIENCE_MS: u64 = 1_000;

impl Guardian<'_> {
    /// Returns whether a closing waits a moment more, to cover the facts that are being fetched.
    pub(super) fn put_off_closing(&mut self) -> bool {
        let until_ms = self.env.now.monotonic_ms + CLOSING_PATIENCE_MS;
        self.heard.put_off(self.env, Step::Closing, self.heard.is_fetching, until_ms)
    }

    pub(super) fn vote(&mut self, journal: &mut Journal) -> Result<()> {
        let (record, number) = (self.env.vault.record(journal.id)?, journal.epoch.number);
        let Some((_, seat)) = record.guardian_in(&journal.epoch.circle) else { return Ok(()) };
        if record.guardian.next_closing > number {
            return Ok(());
        }
        let mut poll = journal.poll(&mut self.env.rows)?;
        if poll.proposals.is_empty() || self.heard.put_off_vote(self.env) {
            return Ok(());
        }
        // Its own vote comes from the vault, never from the store.
        let before = match &self.env.vault.record(journal.id)?.guardian.vote {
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
            let statement = self.env.say(journal, seat, number, Body::Vote { approved, vote })?;
            self.env.vault.guardian_mut(journal.id)?.cast_vote(statement);
        }
        match decision {
            // What arrives after its closing counts only once the commit exists, wakes from now.
            Some(_) if self.put_off_closing() => Ok(()),
            Some(proposal) => self.close_epoch(journal, &journal.epoch.clone(), proposal),
            None => Ok(()),
        }
    }

    /// Says that it is ready for each proposed deal whose share is good and whose heads it holds.
    /// A newcomer that has resigned or lacks the seat's key says that it is not, and so does a guardian
    /// whose share does not open.
    pub(in crate::node) fn confirm_deals(
        &mut self,
        journal: &mut Journal,
        _: MaySign,
    ) -> Result<()> {
        if !journal.has_recent(Kind::Proposal) {
            return Ok(());
        }
        let (poll, epoch) = (journal.poll(&mut self.env.rows)?, journal.epoch.number);
        for (id, proposal) in &poll.proposals {
            let Some(Change::Deal { circle, deal, heads }) = proposal.change() else { continue };
            let record = self.env.vault.record(journal.id)?;
            let Some((index, seat)) = record.guardian_in(circle) else {
                let phone = PeerKey(self.env.vault.phone().public());
                let own = circle.guardians.iter().find(|it| it.phone() == phone);
                if let Some(keyless) = own.filter(|it| journal.epoch.seat(it.key).is_none()) {
                    self.say_unready(journal, keyless.key, *id)?;
                }
                continue;
            };
            let is_fresh = record.unseated == Some(seat);
            if record.guardian.notice.is_some() && journal.epoch.seat(seat).is_none() {
                self.say_unready(journal, seat, *id)?;
                continue;
            }
            if poll.ready.contains(&(*id, seat)) || poll.shareless.contains(&(*id, seat)) {
                continue;
            }
            // After a week the change can win without this guardian's word.
            self.env.keep_seal_key(journal, deal, index);
            let Some(share) = self.env.open_share(journal.id, deal, (index, seat)) else {
                if journal.epoch.circle.guardian(seat).is_some() && !journal.is_revoked(seat) {
                    self.say_unready(journal, seat, *id)?;
                }
                continue;
            };
            let has_copied = (is_fresh || self.holds_all_vouched(journal)?)
                && journal.find_all(&mut self.env.rows, heads)?.is_some();
            let owes_word = journal.stayers(circle).any(|it| it.key == seat)
                && !self.env.opened_by(journal, seat)?.contains(id);
            if (has_copied || owes_word) && deal.group.check_share(index, &share) {
                match has_copied {
                    true => drop(self.env.say(journal, seat, epoch, Body::Ready(*id))?),
                    false => self.say_opens(journal, &poll, (seat, *id))?,
                }
            }
        }
        Ok(())
    }

    fn say_unready(&mut self, journal: &mut Journal, seat: SeatKey, id: ProposalId) -> Result<()> {
        let change = Some((journal.epoch.number, id));
        let statement = disowning(&Seating { journal: journal.id, seat, change });
        let statement = statement.sign(journal.id, self.env.vault.phone());
        journal.keep_statement(&mut self.env.rows, &statement).map(drop)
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
        let mut open = Vec::new();
        for (id, proposal) in &poll.proposals {
            open.extend((!self.is_barred(journal, poll, proposal)?).then_some((id, proposal)));
        }
        let (answers, leader) = (self.env.answers(journal)?, self.leader(journal, poll, &open));
        for (id, proposal) in open.into_iter().rev() {
            let Some(change) = proposal.change() else { continue };
            let waits = journal.waits_of(proposal);
            let wanted = match answers.to(id.hash, &waits) {
                Some(yes) => yes,
                None if proposal.question().is_some()
                    || answers.bars(&waits)
                    || journal.lacks_consent(&mut self.env.rows, change)? =>
                {
                    false
                }
                // Half of the quota is kept for what people approve.
                None => {
                    self.has_room_to_approve(journal, poll, proposal)
                        && eligible.is_empty()
                        && (approved.len() < APPROVALS_MAX / 2 || leader == Some(*id))
                }
            };
            if !self.put_off_for_readiness(journal, poll, *id)?
                && wanted
                && approved.len() < APPROVALS_MAX
                && !approved.contains(id)
                && !self.holds_back(journal, poll, change)?
            {
                approved.push(*id);
            }
        }
        Ok(())
    }

    /// Whether `proposal` adds a phone against a bar that is proposed, or against an earlier one that
    /// its device has not looked for (R6).
    fn is_barred(&mut self, journal: &Journal, poll: &Poll, proposal: &Proposal) -> Result<bool> {
        let Motion::Change { nonce, change: Change::SeatDevice(seat, _), .. } = &proposal.motion
        else {
            return Ok(false);
        };
        let phone = seat.phone();
        if journal.epoch.device_on(phone).is_some() {
            return Ok(false);
        }
        let unheeded = if nonce & HEEDS_BARS == HEEDS_BARS { 0 } else { journal.epoch.number };
        for number in (0..unheeded).rev() {
            if journal.winner(&mut self.env.rows, number)?.bars(phone) {
                return Ok(true);
            }
        }
        Ok(poll.proposals.values().any(|it| it.bars(phone)))
    }

    /// The most approved of the proposals that no guardian holds back. Guardians that have spent their
    /// approvals on different ones all add this one. Each such approval makes a new highest count,
    /// so a guardian gives no more of them than a quorum has members.
    fn leader(
        &self,
        journal: &Journal,
        poll: &Poll,
        open: &[(&ProposalId, &Proposal)],
    ) -> Option<ProposalId> {
        use Change::{CancelCompactions, RemoveDevice, Rotate, SeatDevice};
        let plain = open.iter().filter(|(_, it)| {
            matches!(
                it.change(),
                Some(Rotate | SeatDevice(..) | RemoveDevice(_) | CancelCompactions)
            ) && self.has_room_to_approve(journal, poll, it)
        });
        plain.map(|(id, _)| **id).max_by_key(|id| (poll.approvals(*id), *id))
    }

    fn has_room_to_approve(&self, journal: &Journal, poll: &Poll, proposal: &Proposal) -> bool {
        let quota = self.env.quota().for_proposal(proposal, poll);
        proposal.change().is_some_and(|change| self.env.has_room_for(journal, change))
            || quota.may_approve_unasked(journal, &self.env.rows)
    }
}
