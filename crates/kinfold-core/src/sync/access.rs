//! Who may read what of a journal.

use std::collections::BTreeSet;

use crate::fact::Envelope;
use crate::journal::{Cut, Journal, Removal};
use crate::proposal::{Change, Motion};
use crate::roster::Seat;
use crate::rows::Rows;
use crate::statement::{Item, Kind, Statement};
use crate::{IdentityId, PeerKey, Request, Result};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Access {
    None,
    /// The commits and the public statements: for requesters, and for seats that have left or are
    /// revoked.
    Commits,
    Full,
}

/// One peer's access to one journal.
pub(crate) struct Reader {
    pub peer: PeerKey,
    pub access: Access,
    /// The identity that the peer's own request names.
    claimed: Option<IdentityId>,
    /// It is a relay, and needs no seat.
    is_trusted: bool,
    /// It was leaving at the last review, and so must be told when it can have facts again.
    was_leaving: bool,
    /// The ids of the statements that told of a removal then.
    removals: Box<[u64]>,
}

/// How that has changed since it was last worked out.
#[derive(Default)]
pub(crate) struct Review {
    pub has_risen: bool,
    /// Its access is lower, or it has begun to leave.
    pub has_fallen: bool,
    /// A further removal must reach it before any fact.
    pub has_new_removal: bool,
}

/// The open removals of devices, which decide who gets a journal's facts (R11).
///
/// A *leaving* device gets none: one whose removal another device has asked for. Nor must another replica get a
/// later save without hearing of the removal, since it would pass that on. So while one is open, facts go only in
/// answer to a comparison, behind the commits and the statements that tell of it.
pub(crate) struct Removals {
    open: Vec<Removal>,
    /// This device has asked for one of which it cannot tell every later holder of its saves yet.
    is_unsaid: bool,
}

impl Removals {
    pub fn of(journal: &Journal, rows: &mut Rows) -> Result<Self> {
        let mut open = journal.removals(rows)?;
        open.retain(|it| it.by != it.of);
        Ok(Self { open, is_unsaid: journal.has_unsaid_removal(rows)? })
    }

    /// Whether facts may go to a peer that has not said which commits it holds.
    pub fn allow_unasked_facts(&self) -> bool {
        self.open.is_empty() && !self.is_unsaid
    }

    /// The statements that must reach `peer` before any fact, or `None` if it gets no facts.
    pub(super) fn before_facts_to(
        &self,
        journal: &Journal,
        peer: PeerKey,
    ) -> Option<BTreeSet<Item>> {
        let is_withheld = self.is_unsaid || self.is_leaving(journal, peer);
        (!is_withheld).then(|| BTreeSet::from_iter(self.said()))
    }

    fn said(&self) -> impl Iterator<Item = Item> {
        self.open.iter().filter_map(|it| it.said)
    }

    pub fn is_leaving(&self, journal: &Journal, phone: PeerKey) -> bool {
        self.open.iter().any(|it| it.of == phone) && journal.epoch.device_on(phone).is_some()
    }
}

impl Access {
    pub(super) fn may_send(self, statement: &Statement) -> bool {
        self == Self::Full || (self == Self::Commits && statement.kind().is_public())
    }
}

impl Reader {
    pub fn new(journal: &Journal, rows: &mut Rows, peer: PeerKey) -> Result<Self> {
        let mut reader = Self {
            peer,
            access: Access::None,
            claimed: None,
            is_trusted: false,
            was_leaving: false,
            removals: Box::default(),
        };
        reader.review(journal, rows)?;
        Ok(reader)
    }

    pub fn of_relay(peer: PeerKey) -> Self {
        let (claimed, was_leaving, removals) = Default::default();
        Self { peer, access: Access::Full, claimed, is_trusted: true, was_leaving, removals }
    }

    /// Lets the peer read the commits, if `request` is its own for this journal.
    pub fn claim(
        &mut self,
        journal: &Journal,
        rows: &mut Rows,
        request: Option<&Request>,
    ) -> Result<()> {
        if let Some(request) = request
            && self.access == Access::None
            && (request.journal(), request.seat.phone()) == (journal.id, self.peer)
            && request.is_genuine()
        {
            self.claimed = Some(request.identity);
            self.review(journal, rows)?;
        }
        Ok(())
    }

    /// Works out its access again.
    pub fn review(&mut self, journal: &Journal, rows: &mut Rows) -> Result<Review> {
        let before = self.access;
        // A peer that had any access may still learn why it lost the rest.
        self.access = self.earned(journal, rows)?.max(before.min(Access::Commits));
        let open = Removals::of(journal, rows)?;
        let is_leaving = open.is_leaving(journal, self.peer);
        let was_leaving = std::mem::replace(&mut self.was_leaving, is_leaving);
        let known = std::mem::replace(&mut self.removals, open.said().map(|it| it.id).collect());
        Ok(Review {
            has_risen: self.access > before || (was_leaving && !is_leaving),
            has_fallen: self.access < before || (is_leaving && !was_leaving),
            has_new_removal: open.said().any(|it| !known.contains(&it.id)),
        })
    }

    fn earned(&self, journal: &Journal, rows: &mut Rows) -> Result<Access> {
        if self.is_trusted || is_member(journal, self.peer) {
            return Ok(Access::Full);
        }
        if journal.root.chain == 0 {
            return Ok(Access::None);
        }
        // Even a phone that copied the journal for a seat that it never got must learn of its end.
        let is_known = journal.epoch.has_ended()
            || members(journal).any(|seat| seat.phone() == self.peer)
            || self.claimed == Some(journal.epoch.identity)
            || journal.has_departed(rows, self.peer)?;
        let mut access = if is_known { Access::Commits } else { Access::None };
        let poll = journal.poll(rows)?;
        for (id, proposal) in &poll.proposals {
            access = access.max(match &proposal.motion {
                Motion::Recover(request) if request.seat.phone() == self.peer => {
                    if poll.eligible(journal).contains(id) { Access::Full } else { Access::Commits }
                }
                Motion::Change { change: Change::Deal { circle, .. }, proposer, .. }
                    if circle.guardians.iter().any(|seat| is_held_by(journal, seat, self.peer)) =>
                {
                    // Or a thief would fetch the facts with another phone.
                    let open = Removals::of(journal, rows)?;
                    let proposer = journal.epoch.device(*proposer);
                    match proposer.is_some_and(|it| open.is_leaving(journal, it.seat.phone())) {
                        true => Access::Commits,
                        false => Access::Full,
                    }
                }
                _ => Access::None,
            });
        }
        Ok(access)
    }
}

/// Whether a device that has been removed has the key of some fact beyond `theirs`. A log's keys only rise, so its
/// first such fact tells.
pub(super) fn opens_to_removed(journal: &Journal, rows: &mut Rows, theirs: &Cut) -> Result<bool> {
    let removal = journal.epoch.removal;
    for first in journal.firsts_between(theirs, &journal.whole_cut()).filter(|_| removal > 0) {
        let run = journal.run_from(rows, first)?.run;
        let envelope = run.bodies.first().and_then(|it| Envelope::split(it.bytes()));
        // Key `e + 1` is that of epoch `e`.
        let key_number = run.base.map(|it| it.epoch + 1).or(envelope.map(|it| it.0.key_number));
        if key_number.is_none_or(|it| it <= removal) {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Whether `phone` is in the roster, or is a leaver that the new guardians may still need (R10).
pub(super) fn is_member(journal: &Journal, phone: PeerKey) -> bool {
    members(journal).any(|seat| is_held_by(journal, seat, phone))
}

/// Whether `statement` is the word on the waits that `phone` gives as a leaver. The new guardians need
/// that even once they have all taken over (R17).
pub(super) fn is_parting_word(journal: &Journal, phone: PeerKey, statement: &Statement) -> bool {
    let mut leavers = journal.epoch.leavers.iter();
    statement.kind() == Kind::Waits
        && leavers.any(|seat| seat.key == statement.author && is_held_by(journal, seat, phone))
}

fn members(journal: &Journal) -> impl Iterator<Item = &Seat> {
    let leavers = journal.epoch.leavers.iter().filter(|_| !journal.root.leavers_free);
    journal.epoch.seats().map(|(_, seat)| seat).chain(leavers)
}

fn is_held_by(journal: &Journal, seat: &Seat, phone: PeerKey) -> bool {
    seat.phone() == phone && !journal.is_revoked(seat.key)
}
