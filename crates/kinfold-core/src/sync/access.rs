//! Who may read what of a journal.

use crate::journal::Journal;
use crate::proposal::{Change, Motion};
use crate::roster::Seat;
use crate::rows::Rows;
use crate::statement::{Kind, Statement};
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
}

impl Access {
    pub(super) fn may_send(self, statement: &Statement) -> bool {
        self == Self::Full || (self == Self::Commits && statement.kind().is_public())
    }
}

impl Reader {
    pub fn new(journal: &Journal, rows: &mut Rows, peer: PeerKey) -> Result<Self> {
        let mut reader = Self { peer, access: Access::None, claimed: None, is_trusted: false };
        reader.review(journal, rows)?;
        Ok(reader)
    }

    pub fn of_relay(peer: PeerKey) -> Self {
        Self { peer, access: Access::Full, claimed: None, is_trusted: true }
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

    /// Works out its access again, and says whether that rose.
    pub fn review(&mut self, journal: &Journal, rows: &mut Rows) -> Result<bool> {
        let before = self.access;
        // A peer that had any access may still learn why it lost the rest.
        self.access = self.earned(journal, rows)?.max(before.min(Access::Commits));
        Ok(self.access > before)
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
                Motion::Change { change: Change::Deal { circle, .. }, .. }
                    if circle.guardians.iter().any(|seat| is_held_by(journal, seat, self.peer)) =>
                {
                    Access::Full
                }
                _ => Access::None,
            });
        }
        Ok(access)
    }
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
