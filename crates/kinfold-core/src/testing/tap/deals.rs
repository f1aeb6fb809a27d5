//! What frames and devices say about guardian changes.

use crate::eligibility::Aside;
use crate::ids::decode;
use crate::proposal::{Change, Motion};
use crate::statement::{Body, Letter, Statement};
use crate::wire::Message;
use crate::{Hash, JournalId, Node, PeerKey, Result, SeatKey};

/// A statement that bears on a deal. A proposal is named by its hash.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum DealWord {
    /// A deal to these guardians is proposed.
    Proposed(Hash, Vec<SeatKey>),
    /// This guardian's shares of these deals open.
    Opens(Vec<Hash>, SeatKey),
    /// This guardian approves these proposals.
    Approves(Vec<Hash>, SeatKey),
    /// This seat is revoked, or its phone says that it is lost.
    Gone(SeatKey),
}

/// The devices of one epoch, and how it began.
pub struct Seating {
    /// Each one's phone and key.
    pub devices: Vec<(PeerKey, SeatKey)>,
    /// The device that proposed it, unless it began with the genesis, a deal or a recovery.
    pub proposer: Option<SeatKey>,
}

/// Every epoch of a device's own journal, oldest first.
pub fn seatings(device: &mut Node) -> Result<Vec<Seating>> {
    let proposers = device.winners_since(0)?.into_iter().map(|winner| match winner.motion {
        Motion::Recover(_) | Motion::Change { change: Change::Deal { .. }, .. } => None,
        Motion::Change { proposer, .. } => Some(proposer),
    });
    let seating = |(number, proposer): (u64, Option<SeatKey>)| {
        let seats = device.own_epoch(number)?.devices.into_iter().map(|it| it.seat);
        let devices = seats.map(|seat| (seat.phone(), seat.key)).collect();
        Ok(Seating { devices, proposer })
    };
    (0..).zip([None].into_iter().chain(proposers)).map(seating).collect()
}

/// Whether a deal has given a guardian's phone a new seat during a wait that is still open.
pub fn has_reseated_amid_wait(device: &mut Node) -> Result<bool> {
    let Some(wait) = device.own_first_wait()? else { return Ok(false) };
    let mut has_reseated = false;
    for (number, winner) in (wait + 1..).zip(device.winners_since(wait)?) {
        if let Some(Change::Deal { circle, .. }) = winner.change() {
            let mut leavers = device.own_epoch(number)?.leavers.into_iter();
            has_reseated |=
                leavers.any(|old| circle.guardians.iter().any(|it| it.phone() == old.phone()));
        }
    }
    Ok(has_reseated)
}

/// The phones of today's guardians that had the same seat in `epoch`, and today's quorum.
pub fn stayers_since(device: &mut Node, epoch: u64) -> Result<(Vec<PeerKey>, usize)> {
    let number = epoch + device.winners_since(epoch)?.len() as u64;
    let (then, now) = (device.own_epoch(epoch)?.circle, device.own_epoch(number)?);
    let stayers = now.circle.guardians.iter().filter(|it| then.guardian(it.key).is_some());
    Ok((stayers.map(|it| it.phone()).collect(), now.quorum()))
}

/// The names of the guardians who stay, if the device's next operation is a deal.
pub fn stayers_of_next_deal(device: &mut Node) -> Result<Vec<String>> {
    device.next_stayers()
}

/// The first deal that has won from `epoch` on: its prior state, and how a refusal names it.
pub fn first_deal_since(device: &mut Node, epoch: u64) -> Result<Option<(Hash, String)>> {
    let mut winners = device.winners_since(epoch)?.into_iter();
    let deal = winners.find(|it| matches!(it.change(), Some(Change::Deal { .. })));
    Ok(deal.map(|it| (it.prior, it.describe(None))))
}

/// The words on the deals of `journal` in a frame.
pub fn deal_words(frame: &[u8], journal: JournalId) -> Vec<DealWord> {
    let read = |Statement { author, body, .. }| match body {
        Body::Proposal(proposal) => match proposal.change()? {
            Change::Deal { circle, .. } => {
                let guardians = circle.guardians.iter().map(|seat| seat.key).collect();
                Some(DealWord::Proposed(proposal.id().hash, guardians))
            }
            _ => None,
        },
        Body::Ready(id) => Some(DealWord::Opens(vec![id.hash], author)),
        Body::Envelope(envelope) if envelope.topic == Aside::TOPIC => {
            match decode(&envelope.letter)? {
                Aside::Opens(ids) => {
                    Some(DealWord::Opens(ids.iter().map(|id| id.hash).collect(), author))
                }
                Aside::SealKey { .. } => None,
            }
        }
        Body::Vote { approved, .. } => {
            Some(DealWord::Approves(approved.iter().map(|id| id.hash).collect(), author))
        }
        Body::Revoked | Body::SeatLost => Some(DealWord::Gone(author)),
        _ => None,
    };
    let words = super::messages(frame, journal).filter_map(|message| match message {
        Message::Statement(statement) | Message::Disown(statement) => read(statement),
        _ => None,
    });
    words.collect()
}
