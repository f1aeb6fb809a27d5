//! Reading the tokens of earlier releases. Version 1 has no card key, and version 2 no terms or home.

use crate::Contact;
use crate::cards::CardKey;
use crate::ids::{decode, encode};
use crate::token::{Accepted, Invitation, NamedHome, RecoveryLink, Terms};

/// The fields that version 2 added to invitations and links.
fn no_cards(version: u8) -> Vec<u8> {
    if version < 2 { encode(&(None::<CardKey>, Vec::<Contact>::new())) } else { Vec::new() }
}

/// The invitation of `version` that `bytes` start with, and the rest of them.
pub(crate) fn take_invitation(version: u8, bytes: &[u8]) -> Option<(Invitation, Vec<u8>)> {
    let bytes = [bytes, &no_cards(version)].concat();
    let ((journal, role, owner, identity, chain, contacts, card_key, mailboxes), rest) =
        postcard::take_from_bytes(&bytes).ok()?;
    let (terms, claims) = (None, Vec::new());
    let invitation = Invitation {
        journal,
        role,
        owner,
        identity,
        chain,
        contacts,
        card_key,
        mailboxes,
        home: NamedHome::default(),
        terms,
        claims,
    };
    Some((invitation, rest.to_vec()))
}

pub(crate) fn invitation(version: u8, bytes: &[u8]) -> Option<Invitation> {
    take_invitation(version, bytes).and_then(|(it, rest)| rest.is_empty().then_some(it))
}

pub(crate) fn acceptance(version: u8, bytes: &[u8]) -> Option<(Accepted, String, Option<Terms>)> {
    let (accepted, name): (Accepted, _) = match version {
        1 => decode::<Accepted>(bytes).map(|it| (it.clone(), it.seat.first_card(None).name))?,
        _ => decode(bytes)?,
    };
    Some((accepted, name, None))
}

pub(crate) fn link(version: u8, bytes: &[u8]) -> Option<RecoveryLink> {
    decode(&[bytes, &no_cards(version), &encode(&NamedHome::default())].concat())
}
