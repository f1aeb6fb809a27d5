//! The tokens of a phone that runs 0.9.0, whose seat does not show that it reads lists of hashes.

use crate::node::env::record::Intent;
use crate::roster::Seat;
use crate::rows::missing;
use crate::token::Accepted;
use crate::{Acceptance, Invitation, JournalId, Node, Request, Result};

/// Accepts as that release did. The phone's first wake in the seat is then one after its upgrade.
pub fn accept(node: &mut Node, invitation: &Invitation) -> Result<Acceptance> {
    let acceptance = node.accept(invitation)?;
    let Accepted { journal, role, ref seat, .. } = acceptance.accepted;
    let Some(terms) = &acceptance.terms else { return Ok(acceptance) };
    let seat = as_earlier(node, journal, seat);
    let (consent, phone) = (node.consent(journal, &seat)?, node.env.vault.phone());
    Ok(Acceptance {
        pin: None,
        accepted: Accepted::new(journal, role, seat, consent, terms, phone),
        ..acceptance
    })
}

/// Turns the phone's open request into the one that that release made.
pub fn request(node: &mut Node) -> Result<Request> {
    let new = node.env.vault.own().request().ok_or_else(missing)?;
    let seat = as_earlier(node, new.journal(), &new.seat);
    let secret = node.env.vault.secret(seat.key)?;
    let old = Request::signed((new.journal(), new.identity), new.generation, seat, secret);
    for operation in &mut node.env.vault.own_mut().open {
        if let Intent::Recover { request, .. } = &mut operation.intent {
            request.clone_from(&old);
        }
    }
    Ok(old)
}

fn as_earlier(node: &Node, journal: JournalId, seat: &Seat) -> Seat {
    let key = node.env.card_key(journal).map(|it| it.for_seat(seat.key));
    let card = crate::cards::SeatCard::ending_with(seat.card.read(key.as_ref()), key.as_ref(), &[]);
    Seat { card, ..seat.clone() }
}

/// Proposes the admitted `phone` as a device as that release did, without looking for bars.
pub fn propose_addition(node: &mut Node, phone: crate::PeerKey, nonce: u64) -> Result<()> {
    use crate::proposal::{Change, Motion, Proposal};
    node.with(node.env.own()?, |node, journal| {
        let accepted = node.acceptance(journal, phone, crate::Role::Device)?;
        let proposer = node.owner().writer(journal)?.seat.key;
        let change = Change::SeatDevice(accepted.seat, accepted.consent);
        let motion = Motion::Change { proposer, nonce, change };
        let proposal = Box::new(Proposal { prior: journal.epoch.state, motion });
        let body = crate::statement::Body::Proposal(proposal);
        node.env.say(journal, proposer, journal.epoch.number, body).map(drop)
    })
}

/// Saves a note as that release did: it descends from the writes that it ends, and its list says nothing of moves.
pub fn put(node: &mut Node, key: &crate::Key, value: &[u8]) -> Result<crate::Head> {
    use crate::node::owner::values::body::{Mutation, Value};
    node.with(node.env.own()?, |node, journal| {
        let imprint = node.env.imprint(node.env.now.wall_s);
        let plain = Mutation::encode(key, Value::Whole(value), imprint, Some(&Vec::new()));
        let mut parents = journal.heads(&mut node.env.rows, &journal.root.settled)?;
        parents.extend(node.owner().newest(journal, key)?.iter().map(|it| it.head(journal)));
        node.owner().write_fact(journal, crate::Lane::Main, false, &plain, parents, 0)
    })
}
