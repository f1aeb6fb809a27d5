//! The open agreement of the current epoch, as far as this replica knows it (R6, R12).

use std::collections::{BTreeMap, BTreeSet};

use super::Journal;
use super::liars::tally;
use crate::agreement::Vote;
use crate::eligibility::Support;
use crate::limits::DEVICE_PROPOSALS_MAX;
use crate::proposal::{Change, Motion, Proposal, ProposalId};
use crate::roster::{Circle, Seat};
use crate::rows::Rows;
use crate::statement::{Body, Kind, Section, Stance, Statement};
use crate::{Result, SeatKey};

#[derive(Default)]
pub(crate) struct Poll {
    /// Devices' proposals, and those derived from this generation's requests.
    pub proposals: BTreeMap<ProposalId, Proposal>,
    /// Who approved each proposal.
    pub approvers: BTreeSet<(ProposalId, SeatKey)>,
    /// The approvals of revoked seats, which are not among those.
    pub revoked: BTreeSet<(ProposalId, SeatKey)>,
    /// Who declined each recovery.
    pub decliners: BTreeSet<(ProposalId, SeatKey)>,
    /// Who is ready for each guardian change.
    pub ready: BTreeSet<(ProposalId, SeatKey)>,
    /// The present guardians whose share of a guardian change does not open. None is revoked.
    pub shareless: BTreeSet<(ProposalId, SeatKey)>,
    /// The seats of each guardian change that have refused it, or [have failed](Journal::has_failed).
    pub failed: BTreeSet<(ProposalId, SeatKey)>,
    pub votes: Vec<(SeatKey, Vote<ProposalId>)>,
    pub closings: Vec<Statement>,
}

impl Poll {
    pub fn proposal(&self, id: ProposalId) -> Option<&Proposal> {
        self.proposals.get(&id)
    }

    /// The proposals of the device `seat`, each with its nonce.
    pub fn made_by(&self, seat: SeatKey) -> impl Iterator<Item = (u64, &Proposal)> {
        self.proposals.values().filter_map(move |proposal| match proposal.motion {
            Motion::Change { proposer, nonce, .. } if proposer == seat => Some((nonce, proposal)),
            _ => None,
        })
    }

    /// Whether the device `seat` may propose `change` too (R16). Guardians may never approve its first
    /// proposals, so a last place is kept for one that ends the epoch.
    pub fn has_place_for(&self, seat: SeatKey, change: &Change) -> bool {
        let made = || self.made_by(seat).filter_map(|(_, made)| made.change());
        let sure = made().chain([change]).filter(|it| it.is_never_held_back());
        made().count() < DEVICE_PROPOSALS_MAX + usize::from(sure.count() == 1)
    }

    /// Whether a device has proposed anything, or a guardian has approved a recovery.
    pub fn is_open(&self) -> bool {
        self.proposals.keys().any(|id| !id.recovery || self.approvals(*id) > 0)
    }

    pub fn approvals(&self, id: ProposalId) -> usize {
        self.approvers.iter().filter(|(approved, _)| *approved == id).count()
    }

    /// The guardians whom guardian change `id` would keep without a share.
    pub fn left_without_share(&self, id: ProposalId) -> impl Iterator<Item = SeatKey> {
        self.shareless.iter().filter(move |(of, _)| *of == id).map(|(_, seat)| *seat)
    }

    pub fn support(&self, id: ProposalId) -> Support {
        let accepts = self.votes.iter().filter_map(|(_, vote)| Some(vote.accept?.proposal));
        let closed = self.closings.iter().filter_map(|said| Some(said.closing()?.proposal));
        Support {
            approvals: self.approvals(id),
            revoked_approvals: self.revoked.iter().filter(|(approved, _)| *approved == id).count(),
            is_accepted: accepts.chain(closed).any(|proposal| proposal == id),
        }
    }

    /// The proposals that closings name. If a liar has split them, the one with the most is first.
    pub fn closed(&self) -> Vec<ProposalId> {
        tally(&self.closings).to_follow()
    }

    /// The proposals that a quorum has approved, and whose new guardians are ready. The word of one
    /// that has failed since counts as a revoked approval does: only once the change may have won.
    pub fn eligible(&self, journal: &Journal) -> Vec<ProposalId> {
        let old = &journal.epoch.circle;
        let ready = |id: ProposalId, proposal: &Proposal| {
            let Some(Change::Deal { circle, .. }) = proposal.change() else { return true };
            let is_accepted = self.support(id).is_accepted;
            let is_ready =
                |word| self.ready.contains(&word) && (is_accepted || !self.failed.contains(&word));
            let (ready, unready): (Vec<_>, Vec<_>) =
                circle.guardians.iter().partition(|seat| is_ready((id, seat.key)));
            ready.len() >= circle.quorum() && unready.iter().all(|s| old.guardian(s.key).is_some())
        };
        let eligible = (self.proposals.iter()).filter(|(id, proposal)| {
            self.support(**id).is_enough(old.quorum()) && ready(**id, proposal)
        });
        eligible.map(|(id, _)| *id).collect()
    }
}

impl Stance {
    /// Whether it passes on a request that is not void in `generation`.
    pub fn asks_since(&self, generation: u64) -> bool {
        self.requests.iter().any(|(request, _)| request.generation >= generation)
    }
}

impl Journal {
    pub fn poll(&self, rows: &mut Rows) -> Result<Poll> {
        let mut poll = Poll::default();
        poll.proposals.extend(self.end().map(|end| (end.id(), end)));
        let open = [Section::STANDING, Section::of(self.epoch.number)];
        for item in &self.root.recent {
            if !item.slot.kind.is_agreement() || !open.contains(&item.slot.section) {
                continue;
            }
            let statement: Statement = rows.need(&self.slot_key(item.slot))?;
            let author = statement.author;
            match statement.body {
                Body::Vote { approved, vote } => {
                    let changes = approved.into_iter().filter(|id| !id.recovery);
                    poll.approvers.extend(changes.map(|id| (id, author)));
                    poll.votes.push((author, vote));
                }
                Body::Proposal(proposal) => drop(poll.proposals.insert(proposal.id(), *proposal)),
                Body::Ready(id) => drop(poll.ready.insert((id, author))),
                Body::Unready(id) => {
                    poll.failed.insert((id, author));
                    if self.epoch.circle.guardian(author).is_some() && !self.is_revoked(author) {
                        poll.shareless.insert((id, author));
                    }
                }
                Body::Closing(_) | Body::ClosingWithHandover(_) => poll.closings.push(statement),
                Body::Stance(stance) => self.poll_requests(rows, &mut poll, author, stance)?,
                _ => {}
            }
        }
        for (id, proposal) in &poll.proposals {
            let Some(Change::Deal { circle, .. }) = proposal.change() else { continue };
            for seat in &circle.guardians {
                poll.failed.extend(self.has_failed(rows, seat.key)?.then_some((*id, seat.key)));
            }
        }
        // What a proven liar or a revoked seat says counts as not delivered, which is always safe.
        let closings = tally(&poll.closings);
        let counts = |author| !closings.is_liar(author) && !self.is_revoked(author);
        poll.closings.retain(|closing| counts(closing.author));
        poll.votes.retain(|(author, _)| counts(*author));
        poll.revoked = poll.approvers.extract_if(.., |(_, by)| self.is_revoked(*by)).collect();
        Ok(poll)
    }

    /// The present guardians to whom a deal to `circle` gives a share.
    pub fn stayers<'a>(&'a self, circle: &'a Circle) -> impl Iterator<Item = &'a Seat> {
        let stays = |key| self.epoch.circle.guardian(key).is_some() && !self.is_revoked(key);
        circle.guardians.iter().filter(move |seat| stays(seat.key))
    }

    pub fn stances(&self, rows: &mut Rows) -> Result<Vec<(SeatKey, Stance)>> {
        let statements = self.statements(rows, Section::STANDING, Kind::Stance)?.into_iter();
        let stances = statements.filter_map(|statement| match statement.body {
            Body::Stance(stance) => Some((statement.author, stance)),
            _ => None,
        });
        Ok(stances.collect())
    }

    /// Whether a guardian may be holding back its yes to a recovery (R12).
    pub fn has_waiting_request(&self, rows: &mut Rows) -> Result<bool> {
        let is_open = |it: &Stance| it.requests.iter().any(|(_, answer)| answer.is_none());
        Ok(self.epoch.circle.wait_s > 0 && self.stances(rows)?.iter().any(|(_, it)| is_open(it)))
    }

    /// How many guardians say that they have taken over the last guardian change.
    pub fn taken_over_count(&self, rows: &mut Rows) -> Result<usize> {
        Ok(self.stances(rows)?.iter().filter(|(_, s)| s.taken_over >= self.epoch.dealt).count())
    }

    fn poll_requests(
        &self,
        rows: &mut Rows,
        poll: &mut Poll,
        guardian: SeatKey,
        stance: Stance,
    ) -> Result<()> {
        for (request, answer) in stance.requests {
            if request.generation != self.epoch.generation {
                continue;
            }
            let proposal = Proposal { prior: self.epoch.state, motion: Motion::Recover(request) };
            let id = proposal.id();
            if poll.proposals.contains_key(&id) || self.admit(rows, &proposal)?.is_ok() {
                poll.proposals.insert(id, proposal);
                match answer {
                    Some(true) => poll.approvers.insert((id, guardian)),
                    Some(false) => poll.decliners.insert((id, guardian)),
                    None => false,
                };
            }
        }
        Ok(())
    }
}
