//! What one lying guardian signs.
//!
//! It never takes back a yes or an accept, which with two eligible proposals can cause two commits.
//! Its closings name all that it has vouched for, or a bare quorum could lose a save.

use super::{Pen, Told};
use crate::agreement::{Ballot, Vote};
use crate::chain::COMMIT_NAMESPACE;
use crate::crypto::threshold::Share;
use crate::ids::encode;
use crate::journal::Journal;
use crate::limits::{APPROVALS_MAX, HEADS_MAX, REQUESTS_MAX};
use crate::node::Node;
use crate::node::env::shares;
use crate::node::env::shares::Label;
use crate::proposal::ProposalId;
use crate::rows::Rows;
use crate::statement::{Body, Closing, Logs, Stance, Statement};
use crate::wire::Message;
use crate::{Hash, Head, RecoveryLink, Request, Result};

pub(super) struct Guardian {
    share: Share,
    /// Its last honest vote and stance.
    vote: Option<Statement>,
    stance: Stance,
    vouched: Vec<Head>,
    /// It gives no receipt below this epoch.
    open: u64,
}

impl Guardian {
    pub fn new(node: &mut Node, journal: &mut Journal) -> Result<Option<Self>> {
        let record = node.env.vault.record(journal.id)?.clone();
        let Some(me) = record.guardian_in(&journal.epoch.circle) else { return Ok(None) };
        let deal = node.env.deal_at(journal, journal.epoch.dealt)?;
        let stance = journal.stances(&mut node.env.rows)?.into_iter().find(|(by, _)| *by == me.1);
        Ok(node.env.open_share(journal.id, &deal, me).map(|share| Self {
            share,
            vote: record.guardian.vote.clone(),
            stance: stance.map(|(_, stance)| stance).unwrap_or_default(),
            vouched: record.guardian.held.clone(),
            open: record.guardian.next_closing,
        }))
    }

    pub fn lie(&mut self, pen: &mut Pen, rows: &mut Rows, journal: &Journal) -> Result<Told> {
        Ok(match pen.rng.below(8) {
            0..=2 => ("lie_receipt", vec![self.receipt(pen, journal)]),
            3 | 4 => ("lie_closing", self.closing(pen, rows, journal)?.into_iter().collect()),
            5 => ("lie_vote", vec![self.vote(pen, rows, journal)?]),
            6 => ("lie_stance", vec![self.stance(pen, journal)]),
            _ => ("lie_key_shares", vec![self.key_shares(pen, journal)]),
        })
    }

    pub fn give_and_take_back(&mut self, pen: &mut Pen, journal: &Journal) -> [Told; 2] {
        let epoch = journal.epoch.number.max(self.open);
        self.vouch(&journal.tips());
        [("lie_give", journal.tips()), ("lie_take_back", Vec::new())].map(|(kind, heads)| {
            (kind, vec![pen.say(epoch, Body::Receipt { logs: Logs::Main, heads })])
        })
    }

    fn vouch(&mut self, heads: &[Head]) {
        self.vouched.retain(|head| !heads.contains(head));
        self.vouched.extend(heads);
    }

    /// For some of what it holds, so that it often names less than its last.
    fn receipt(&mut self, pen: &mut Pen, journal: &Journal) -> Message {
        let logs = pen.pick([
            Logs::Main,
            Logs::Bulk,
            Logs::BulkOf(0),
            Logs::BulkOf(journal.epoch.devices_seated),
        ]);
        let mut heads = journal.tips();
        if pen.pick([false, true]) {
            heads = pen.some(heads);
        }
        self.vouch(&heads);
        let count = pen.pick([0, 0, 0, 1]);
        heads.extend(pen.false_heads(journal, count));
        let epoch = (journal.epoch.number + pen.pick([0, 0, 1])).max(self.open);
        pen.say(epoch, Body::Receipt { logs, heads })
    }

    /// Again and again: for a winner or for a proposal that nobody made, with false heads or a bad
    /// share.
    fn closing(
        &mut self,
        pen: &mut Pen,
        rows: &mut Rows,
        journal: &Journal,
    ) -> Result<Option<Message>> {
        let number = journal.epoch.number.saturating_sub(pen.pick([0, 1, 1, 1, 2]));
        let won = (number < journal.epoch.number).then(|| journal.winner(rows, number));
        let won = won.transpose()?.filter(|_| pen.pick([false, true, true]));
        let proposal = won.map_or(false_proposal(pen), |won| won.id());
        let mut message = journal.epoch_at(rows, number)?.commit_message(proposal);
        message.extend(pen.pick([None, Some(0)]));
        let count = pen.pick([0, 1, 1, HEADS_MAX]);
        let mut heads = [journal.tips(), self.vouched.clone()].concat();
        if heads.len() > HEADS_MAX {
            return Ok(None);
        }
        heads.extend(pen.false_heads(journal, count));
        heads.truncate(HEADS_MAX);
        self.open = self.open.max(number + 1);
        let share = self.share.sign(COMMIT_NAMESPACE, &message);
        Ok(Some(pen.say(number, Body::Closing(Closing { proposal, share, heads }))))
    }

    /// If it has promised nothing, the highest ballot there is, for a proposal that nobody made.
    fn vote(&mut self, pen: &mut Pen, rows: &mut Rows, journal: &Journal) -> Result<Message> {
        let number = journal.epoch.number;
        let (mut approved, vote) = match &self.vote {
            Some(Statement { epoch, body: Body::Vote { approved, vote }, .. })
                if *epoch == number =>
            {
                (approved.clone(), *vote)
            }
            _ => (Vec::new(), Vote::NONE),
        };
        let proposals = journal.poll(rows)?.proposals.into_keys();
        approved.extend(proposals.filter(|id| !approved.contains(id)).collect::<Vec<_>>());
        approved.truncate(APPROVALS_MAX);
        let said = Body::Vote { approved: approved.clone(), vote };
        if self.vote.as_ref().is_none_or(|vote| vote.epoch <= number) {
            self.vote = Some(Statement::new(pen.seat, number, 0, said.clone()));
        } else {
            return Ok(Message::Missed);
        }
        let round = pen.pick([1, 2, u64::MAX]);
        let ballot = Some(Ballot { round, proposal: false_proposal(pen) });
        let wild = Vote { promise: ballot, accept: pen.pick([None, ballot]) };
        Ok(pen.say(
            number,
            if vote == Vote::NONE { Body::Vote { approved, vote: wild } } else { said },
        ))
    }

    /// Yes to a full quota of requests that it made itself.
    fn stance(&self, pen: &mut Pen, journal: &Journal) -> Message {
        let link = RecoveryLink {
            journal: journal.id,
            identity: journal.epoch.identity,
            owner: String::new(),
            generation: journal.epoch.generation,
            threshold: 0,
            bytes: 0,
            contacts: Vec::new(),
            card_key: None,
            mailboxes: Vec::new(),
            home: Default::default(),
        };
        let mut stance = self.stance.clone();
        while stance.requests.len() < pen.pick([1, REQUESTS_MAX]) {
            let (seat, secret) = pen.false_seat();
            stance.requests.push((Request::new(&link, seat, &secret), Some(true)));
        }
        stance.taken_over = pen.pick([0, stance.taken_over, u64::MAX]);
        pen.say(0, Body::Stance(stance))
    }

    /// Well sealed and well formed, but of the wrong message.
    fn key_shares(&self, pen: &mut Pen, journal: &Journal) -> Message {
        let epoch = &journal.epoch;
        let label = Label::Data(epoch.number);
        let plain = encode(&[(label, self.share.sign(label.namespace(), b"wrong"))][..]);
        let context = shares::key_shares_context(journal.id, pen.seat, epoch.number);
        let sealed = epoch.devices.iter().filter_map(|device| {
            Some((device.seat.key, device.seat.seal.seal(&mut pen.rng, &context, &plain)?))
        });
        let body = Body::KeyShares { page: 0, sealed: sealed.collect() };
        pen.say(epoch.number, body)
    }
}

fn false_proposal(pen: &mut Pen) -> ProposalId {
    ProposalId { recovery: pen.pick([false, true]), hash: Hash(pen.rng.bytes()) }
}
