//! A guardian approves a deal once all who stay have said that their shares open (R10). So it says
//! that of its own share, and gives seal keys, even while it lacks facts.

use crate::eligibility::{Aside, Readiness};
use crate::journal::{Journal, Poll};
use crate::limits::DEAL_PATIENCE_S;
use crate::node::env::standing::MaySign;
use crate::node::{Env, Guardian};
use crate::proposal::{Change, Proposal, ProposalId};
use crate::statement::{Body, Kind, Letter, Section};
use crate::{Result, SeatKey};

impl Guardian<'_> {
    /// Whether proposal `id` is a deal that still waits for a guardian's word. Its week begins with
    /// the first call. No deal is eligible without its newcomers, so it waits only for those who stay.
    pub(super) fn put_off_for_readiness(
        &mut self,
        journal: &Journal,
        poll: &Poll,
        id: ProposalId,
    ) -> Result<bool> {
        let Some(Change::Deal { circle, .. }) = poll.proposal(id).and_then(Proposal::change) else {
            return Ok(false);
        };
        let has_silence = self.env.awaits_word(journal, poll, id)?;
        let mut newcomers =
            circle.guardians.iter().filter(|it| journal.epoch.seat(it.key).is_none());
        let readiness = Readiness {
            has_refusal: poll.left_without_share(id).next().is_some()
                || newcomers.any(|it| poll.failed.contains(&(id, it.key))),
            has_silence,
            is_accepted: poll.support(id).is_accepted,
        };
        let is_week_over = readiness.has_silence && self.wait_a_week(journal, id)?;
        Ok(!readiness.allows_approval(is_week_over))
    }

    /// Says that its share of deal `id` is good, though it lacks some of what the deal names.
    pub(super) fn say_opens(
        &mut self,
        journal: &mut Journal,
        poll: &Poll,
        (seat, id): (SeatKey, ProposalId),
    ) -> Result<()> {
        let mut opened = self.env.opened_by(journal, seat)?;
        opened.retain(|it| poll.proposal(*it).is_some());
        opened.push(id);
        self.env.say(journal, seat, 0, Aside::Opens(opened).body()).map(drop)
    }

    /// Answers the challenges that it cannot meet with their seal keys alone.
    pub(in crate::node) fn give_bare_seal_keys(
        &mut self,
        journal: &mut Journal,
        _: MaySign,
    ) -> Result<()> {
        let me = self.env.vault.record(journal.id)?.guardian_in(&journal.epoch.circle);
        let Some((_, seat)) = me else { return Ok(()) };
        for said in journal.statements(&mut self.env.rows, Section::STANDING, Kind::Challenge)? {
            let (Body::Challenge { nonce, .. }, Some(device)) =
                (said.body, journal.epoch.device(said.author))
            else {
                continue;
            };
            let proof = journal.proof(&mut self.env.rows, seat, said.author)?;
            if matches!(proof, Some(Body::Proof { nonce: met, .. }) if met == nonce) {
                continue;
            }
            let seal = self.env.give_seal_key(journal, device.number, nonce)?;
            let aside = Aside::SealKey { nonce, seal };
            if journal.letter(&mut self.env.rows, seat, Some(said.author))?.as_ref() != Some(&aside)
            {
                self.env.say(journal, seat, 0, aside.body_for(said.author))?;
            }
        }
        Ok(())
    }

    /// It must have fetched since, as a word may have come in the week's last hour.
    fn wait_a_week(&mut self, journal: &Journal, id: ProposalId) -> Result<bool> {
        let (epoch, name) = (journal.epoch.number, id.hash.short());
        let held = &self.env.vault.record(journal.id)?.guardian.held_deals;
        let until_s = match held.iter().find(|it| (it.epoch, it.proposal) == (epoch, name)) {
            Some(held) => held.until_s,
            None => {
                let until_s = self.env.end_of_wait(DEAL_PATIENCE_S);
                self.env.vault.guardian_mut(journal.id)?.hold_deal(epoch, name, until_s);
                until_s
            }
        };
        Ok(self.heard.wait_until(self.env, until_s) && !self.heard.put_off_vote(self.env))
    }
}

impl Env {
    /// Whether proposal `id` is a deal that waits for any guardian to say that its share opens.
    pub(in crate::node) fn awaits_word(
        &mut self,
        journal: &Journal,
        poll: &Poll,
        id: ProposalId,
    ) -> Result<bool> {
        let mut awaits = false;
        if let Some(Change::Deal { circle, .. }) = poll.proposal(id).and_then(Proposal::change) {
            for seat in journal.stayers(circle) {
                awaits |= self.owes_word_on_share(journal, poll, (id, seat.key))?;
            }
        }
        Ok(awaits)
    }

    /// Whether deal `id` waits for the guardian in `seat` to say that its share opens.
    pub(in crate::node) fn owes_word_on_share(
        &mut self,
        journal: &Journal,
        poll: &Poll,
        (id, seat): (ProposalId, SeatKey),
    ) -> Result<bool> {
        Ok(!poll.ready.contains(&(id, seat))
            && !self.opened_by(journal, seat)?.contains(&id)
            && !self.has_disowned(journal, seat)?)
    }

    pub(super) fn opened_by(
        &mut self,
        journal: &Journal,
        seat: SeatKey,
    ) -> Result<Vec<ProposalId>> {
        Ok(match journal.letter(&mut self.rows, seat, None)? {
            Some(Aside::Opens(opened)) => opened,
            _ => Vec::new(),
        })
    }
}
