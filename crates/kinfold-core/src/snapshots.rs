//! The exact bytes of each wire type, token and signed digest.
//!
//! A change here breaks phones that are already in use, so it needs a new version of that format.
//! To accept one, run the tests with `INSTA_UPDATE=always`.

use std::fmt::Write;

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::cards::{CardKey, SeatCard};
use crate::chain::{Beginning, Commit};
use crate::crypto::{DataKey, Signature};
use crate::ids::{decode, encode};
use crate::proposal::{Change, Compaction, Motion, Span};
use crate::roster::{Circle, Genesis};
use crate::samples::*;
use crate::token::{Accepted, Inviter, Offer, Terms};
use crate::wire::{Awaits, Header, Message};
use crate::{Acceptance, Card, Invitation, JournalId, Role};

#[test]
fn messages() {
    let header = Header { awaits: Awaits::Soon, received_bytes: 300, credit_kib: 1024 }.encode();
    let mut frame = header.to_vec();
    [Message::Missed, Message::Holds([4; 8])].iter().for_each(|it| it.write(&mut frame));
    insta::assert_snapshot!(format!(
        "frame\n  {}\n{}",
        hex::encode(frame),
        listing(&each_message())
    ));
}

#[test]
fn statements() {
    insta::assert_snapshot!(listing(&each_body()));
}

#[test]
fn commits() {
    let changes = [
        Change::Rotate,
        Change::SeatDevice(seat(), Signature::NONE),
        Change::RemoveDevice(AUTHOR),
        Change::Deal { circle: circle(), deal: dealt().0, heads: vec![HEAD] },
        Change::Compact(Compaction {
            terms: 300,
            logs: vec![(HEAD, vec![Span { first: 1, count: 2 }])],
        }),
        Change::Release(7),
        Change::ReleaseAll(vec![7, 9]),
        Change::CancelCompactions,
        Change::Delete,
        Change::End,
    ];
    let commit = Commit { proposal: proposal(), signature: dealt().2, closings: vec![closing()] };
    let beginnings = [Beginning::Genesis(genesis()), Beginning::Commit(commit)];
    let recovery = [Motion::Recover(request())];
    insta::assert_snapshot!(listing(&changes) + &listing(&recovery) + &listing(&beginnings));
}

#[test]
fn tokens() {
    let (owner, contacts) = ("Ann".into(), vec![seat().first_card(None).contact]);
    let offer = Offer { wall_s: 1_800_000_000, steady_s: 1_700_000_000, quota_bytes: 1 << 28 };
    let terms = Terms::new((JOURNAL, Role::Guardian), Inviter::Device, offer, &secret());
    let invitation = Invitation {
        chain: 3,
        journal: JOURNAL,
        role: Role::Guardian,
        owner,
        identity: Some(IDENTITY),
        contacts,
        card_key: None,
        mailboxes: Vec::new(),
        home: Default::default(),
        terms: Some(terms.clone()),
        claims: Vec::new(),
    };
    let accepted = Accepted::new(JOURNAL, Role::Friend, seat(), Signature::NONE, &terms, &secret());
    let acceptance = Acceptance { accepted, name: "Ann".into(), terms: Some(terms), pin: None };
    let tokens: [&dyn ToString; 7] = [
        &seat().first_card(None),
        &invitation,
        &acceptance,
        &acceptance.code(),
        &link(),
        &request(),
        &request().code(),
    ];
    insta::assert_snapshot!(tokens.map(ToString::to_string).join("\n"));

    // The same tokens as 0.8.0 wrote them.
    let old = include_str!("snapshots/tokens-3.txt");
    assert_eq!((old.parse(), old.parse()), (Ok(invitation.clone()), Ok(acceptance.clone())));
    assert_eq!((old.parse(), old.parse()), (Ok(link()), Ok(request())));
    assert_eq!(old.parse::<Card>().unwrap().name, "Ann");

    // And as 0.5.0 and 0.7.0 wrote them.
    for old in [include_str!("snapshots/tokens-1.txt"), include_str!("snapshots/tokens-2.txt")] {
        assert_eq!(old.parse(), Ok(Invitation { terms: None, ..invitation.clone() }));
        let read: Acceptance = old.parse().unwrap();
        assert_eq!((read.code(), read.name(), &read.terms), (acceptance.code(), "Ann", &None));
        assert_eq!((old.parse(), old.parse()), (Ok(link()), Ok(request())));
        assert_eq!(old.parse::<Card>().unwrap().name, "Ann");
    }
}

#[test]
fn digests_and_ciphertext() {
    let cipher = DataKey::derive("snapshot", b"material").encrypt(b"aad", b"plain");
    let key = CardKey::of(&DataKey::derive("snapshot", b"material")).for_seat(AUTHOR);
    let card = SeatCard::ending_with(seat().first_card(None), Some(&key), &[]);
    let lines = [
        format!("journal {}", JournalId::of(AUTHOR)),
        format!("identity {}", genesis().identity()),
        format!("proposal {}", proposal().id().hash),
        format!("statement {}", closing().digest(JOURNAL)),
        format!("fact {}", run().ids(JOURNAL)[1]),
        format!("head {}", HEAD.digest(JOURNAL)),
        format!("ciphertext {}", hex::encode(cipher)),
        format!("card {}", hex::encode(encode(&card))),
    ];
    insta::assert_snapshot!(lines.join("\n"));
}

/// The name and the bytes of each value, which must also survive decoding.
fn listing<T: Serialize + DeserializeOwned + std::fmt::Debug>(values: &[T]) -> String {
    let mut listing = String::new();
    for value in values {
        let (bytes, shown) = (encode(value), format!("{value:?}"));
        assert_eq!(encode(&decode::<T>(&bytes).unwrap()), bytes, "{shown}");
        writeln!(listing, "{}", shown.split([' ', '(']).next().unwrap()).unwrap();
        bytes.chunks(48).for_each(|line| writeln!(listing, "  {}", hex::encode(line)).unwrap());
    }
    listing
}

fn circle() -> Circle {
    Circle { guardians: vec![seat()], friends: Vec::new(), threshold: 3, wait_s: 300 }
}

fn genesis() -> Genesis {
    let (devices, deal) = (vec![seat()], dealt().0);
    Genesis {
        founding_key: AUTHOR,
        devices,
        circle: circle(),
        deal,
        signature: Signature::NONE,
        former: None,
    }
}
