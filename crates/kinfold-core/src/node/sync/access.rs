//! Who may read what of a journal.

use crate::journal::Journal;
use crate::node::Node;
use crate::proposal::{Change, Motion};
use crate::wire::Message;
use crate::{IdentityId, LinkId, PeerKey, Result};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Access {
    None,
    /// The commits and the public statements: for requesters, and for seats that have left or are
    /// revoked.
    Commits,
    Full,
}

impl Node {
    pub(super) fn access(
        &mut self,
        journal: &Journal,
        peer: PeerKey,
        claimed: Option<IdentityId>,
    ) -> Result<Access> {
        let most = if self.is_relay() || self.follows(journal.id) {
            Access::Full
        } else {
            Access::Commits
        };
        let epoch = &journal.epoch;
        let leavers = epoch.leavers.iter().filter(|_| !journal.root.leavers_free);
        let members = epoch.seats().map(|(_, seat)| seat).chain(leavers);
        let own = members.filter(|seat| seat.phone() == peer).map(|seat| seat.key);
        let revoked: Vec<bool> = own.map(|seat| journal.is_revoked(seat)).collect();
        if revoked.contains(&false) || self.is_relay_of(journal.id, peer) {
            return Ok(most);
        }
        if journal.root.chain == 0 {
            return Ok(Access::None);
        }
        let known = !revoked.is_empty()
            || claimed == Some(epoch.identity)
            || journal.has_departed(&mut self.rows, peer)?;
        let mut access = if known { Access::Commits } else { Access::None };
        let poll = journal.poll(&mut self.rows)?;
        for (id, proposal) in &poll.proposals {
            access = access.max(match &proposal.motion {
                Motion::Recover(request) if request.seat.phone() == peer => {
                    if poll.eligible(journal).contains(id) { most } else { Access::Commits }
                }
                Motion::Change { change: Change::Deal { circle, .. }, .. }
                    if circle
                        .guardians
                        .iter()
                        .any(|seat| seat.phone() == peer && !journal.is_revoked(seat.key)) =>
                {
                    most
                }
                _ => Access::None,
            });
        }
        Ok(access)
    }

    /// Works out each peer's access again, and returns the links whose access rose.
    pub(in crate::node) fn review_access(&mut self, journal: &Journal) -> Result<Vec<LinkId>> {
        let channels = self.net.topics.get(&journal.id).map_or(&[][..], |topic| &topic.channels);
        let before: Vec<_> = channels.iter().map(|c| (c.link, c.access, c.claimed)).collect();
        let mut risen = Vec::new();
        for (link, old, claimed) in before {
            let Some(peer) = self.net.links.get(&link).map(|link| link.peer) else { continue };
            // A peer that had any access may still learn why it lost the rest.
            let new = self.access(journal, peer, claimed)?.max(old.min(Access::Commits));
            if let Some(channel) = self.net.channel(journal.id, link) {
                channel.access = new;
            }
            if new > old {
                risen.push(link);
            } else if new < old {
                // Or the peer would wait for the rest, and not pull again if its access came back.
                if self.stop_serving(link, journal.id) {
                    self.send(link, journal.id, &Message::Denied);
                }
                self.abandon_pull(journal, link)?;
            }
        }
        Ok(risen)
    }
}
