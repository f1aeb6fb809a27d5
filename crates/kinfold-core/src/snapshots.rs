//! The exact bytes of each wire type, token and signed digest.
//!
//! A change here breaks phones that are already in use, so it needs a new version of that format.
//! To accept one, run the tests with `INSTA_UPDATE=always`.

use std::fmt::Write;

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::agreement::{Ballot, Vote};
use crate::cards::{CardKey, SeatCard};
use crate::chain::{Beginning, Commit};
use crate::crypto::threshold::{GroupSignature, Partial, deal};
use crate::crypto::{DataKey, Rng, Signature, SigningSecret};
use crate::fact::{Base, FactBody, Run};
use crate::ids::{decode, encode};
use crate::proposal::{Change, Compaction, Motion, Proposal, ProposalId, Span};
use crate::roster::{Circle, Deal, Genesis, Seat};
use crate::statement::{Body, Closing, Envelope, Logs, Section, Stance, Statement, Topic};
use crate::token::{Accepted, Inviter, Offer, Terms};
use crate::wire::{Ask, Awaits, Chunks, Detail, Done, Header, Mark, Message, Seating, Tips};
use crate::{
    Acceptance, Card, Contact, FactId, Hash, Head, IdentityId, Invitation, JournalId, Lane, LogId,
    PeerKey, RecoveryLink, Request, Role, SeatKey,
};

const JOURNAL: JournalId = JournalId([0xa1; 32]);
const IDENTITY: IdentityId = IdentityId([0xa2; 32]);
const HASH: Hash = Hash([0xa3; 32]);
const AUTHOR: SeatKey = SeatKey([0xa4; 32]);
const PROPOSAL: ProposalId = ProposalId { recovery: true, hash: HASH };
const STAMP: crate::wire::Stamp = crate::wire::Stamp { generation: [9; 4], version: 300 };
const HEAD: Head = Head {
    log: LogId { seat: 1, stream: 2, lane: Lane::Bulk },
    seq: 300,
    fact: FactId([0xa5; 32]),
};

#[test]
fn messages() {
    let header = Header { awaits: Awaits::Soon, received_bytes: 300, credit_kib: 1024 }.encode();
    let holding = || crate::journal::Holding { heads: vec![HEAD], latest_base: 2 };
    let ask = |tips, claim| {
        let (chunks, shelves, tags) = (Chunks::Ancestors, Some(Section(2)), vec![[6; 4]]);
        let detail =
            Some(Detail { chain: 3, salt: [5; 4], tips, chunks, has_no_room: true, shelves, tags });
        Message::Ask(Box::new(Ask {
            seen: Some(STAMP),
            holds: [4; 8],
            is_live: true,
            wants_pass: false,
            turns: Some(crate::Turns::among(
                crate::PeerKey([2; 32]),
                &[1, 2, 3].map(|it| crate::PeerKey([it; 32])),
            )),
            claim,
            detail,
        }))
    };
    let marks = vec![Mark { log: HEAD.log, seq: HEAD.seq, tag: [7; 4] }];
    let messages = [
        Message::Run(run()),
        Message::Statement(statement(Body::SeatLost)),
        Message::For(JOURNAL),
        Message::ForKnown([1; 4]),
        ask(Tips::Marked { marks, latest_base: 2 }, None),
        ask(Tips::Exact(holding()), Some(request())),
        Message::Holds([4; 8]),
        Message::Has(holding()),
        Message::Done(Done {
            chain: 3,
            holds: [4; 8],
            shelved: Some([7; 8]),
            pages: vec![[8; 8]],
            lacks: vec![0],
            chunks: Chunks::All,
            pending: vec![(HEAD.log, HEAD.seq)],
            salt: [6; 4],
        }),
        Message::Denied { chain: 3 },
        Message::Busy { retry_ms: 300 },
        Message::Changed([4; 8]),
        Message::Missed,
        Message::Full { is_final: true },
        Message::Seek(JOURNAL),
        Message::Found {
            seatings: vec![Seating { journal: JOURNAL, seat: AUTHOR, change: Some((3, PROPOSAL)) }],
            next: Some(JOURNAL),
        },
        Message::Disown(statement(Body::SeatLost)),
        Message::Pass(crate::Pass::issue(
            JOURNAL,
            &crate::crypto::SigningSecret::from_bytes([1; 32]),
        )),
        Message::Unadmitted { is_banned: true },
        Message::Forgotten(vec![HEAD]),
        Message::Outdated(vec![HEAD]),
        Message::Refilling(crate::wire::OpenGaps {
            worst: Some(crate::wire::Gap::Lost),
            recent: Some(crate::wire::Gap::Downtime),
            device: crate::wire::DeviceUse::Unknown,
            is_alias: false,
        }),
        Message::Stamp(STAMP),
        Message::Service,
        Message::Next(Some(crate::wire::Urgency {
            class: crate::wire::Class::Awaited,
            since_s: 1_800_000_000,
        })),
        Message::Bar(None),
        Message::Filler(vec![0; 3]),
        Message::Probed { gap_ms: 40 },
        Message::Lacks { salt: [9; 4], chain: 2, lacks: vec![1] },
        Message::Awaited,
        Message::Filled(crate::wire::Witness::Mailbox),
        Message::DiskFull,
        Message::Wanted(vec![crate::wire::Stretch { first: 2, last: HEAD }]),
        Message::Former(vec![crate::Contact {
            key: crate::PeerKey([2; 32]),
            address: Some("relay:1".into()),
        }]),
        Message::NeedsUpgrade(crate::wire::Side::Sender),
    ];
    let mut frame = header.to_vec();
    [Message::Missed, Message::Holds([4; 8])].iter().for_each(|it| it.write(&mut frame));
    insta::assert_snapshot!(format!("frame\n  {}\n{}", hex::encode(frame), listing(&messages)));
}

#[test]
fn statements() {
    let ballot = |round| Some(Ballot { round, proposal: PROPOSAL });
    let stance = Stance {
        taken_over: 2,
        requests: vec![(request(), Some(true))],
        bad_share: true,
        resigned_until_s: Some(300),
    };
    let bodies = [
        Body::Vote {
            approved: vec![PROPOSAL],
            vote: Vote { promise: ballot(2), accept: ballot(1) },
        },
        Body::Proposal(Box::new(proposal())),
        Body::Ready(PROPOSAL),
        closing().body,
        Body::KeyShares { page: 1, sealed: vec![(AUTHOR, dealt().0.shares.remove(0))] },
        Body::Receipt { logs: Logs::Main, heads: vec![HEAD] },
        Body::Stance(stance),
        Body::Objections(vec![HASH]),
        Body::SeatLost,
        Body::Challenge { nonce: HASH, facts: vec![HEAD] },
        Body::OldProof { device: AUTHOR, nonce: HASH, digest: Hash([7; 32]), share: dealt().1 },
        Body::Behind(Some(vec![HEAD])),
        Body::Waits { epoch: 9, left_s: vec![(7, 300)] },
        Body::Unready(PROPOSAL),
        Body::Revoked,
        Body::Card(vec![8, 9]),
        Body::CardKey(vec![(AUTHOR, dealt().0.shares.remove(0))]),
        Body::BareProof {
            device: AUTHOR,
            nonce: HASH,
            digest: Hash([7; 32]),
            share: dealt().1,
            seal: seat().seal,
        },
        Body::BareHandover(
            dealt().0.group.lock(&mut Rng::new([1; 32]), (b"", b""), b"", &[8, 9]).unwrap(),
        ),
        Body::Dates { epoch: 9, ends_s: vec![(7, 300)] },
        Body::Envelope(Envelope { topic: Topic(15), device: Some(AUTHOR), letter: vec![8, 9] }),
        Body::Proof {
            device: AUTHOR,
            nonce: HASH,
            digest: Some(Hash([7; 32])),
            share: dealt().1,
            seal: seat().seal,
            holds: crate::statement::Holds {
                epoch: 9,
                heads: vec![HEAD],
                handovers: vec![crate::statement::Handed { by: 7, is_quorum: true }],
            },
        },
        Body::Handover {
            locked: dealt().0.group.lock(&mut Rng::new([1; 32]), (b"", b""), b"", &[8, 9]).unwrap(),
            has_earlier: true,
        },
        Body::ClosingWithHandover(closing().closing().unwrap().clone()),
    ];
    insta::assert_snapshot!(listing(&bodies));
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
        claim: None,
    };
    let accepted = Accepted::new(JOURNAL, Role::Friend, seat(), Signature::NONE, &terms, &secret());
    let acceptance = Acceptance { accepted, name: "Ann".into(), terms: Some(terms) };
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

    // The same tokens as 0.5.0 and 0.7.0 wrote them.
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
    let card = SeatCard::new(seat().first_card(None), Some(&key));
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

fn secret() -> SigningSecret {
    SigningSecret::from_bytes([1; 32])
}

fn seat() -> Seat {
    let contact = Contact { key: PeerKey([0xa6; 32]), address: Some("ann.test:1".into()) };
    Seat {
        key: AUTHOR,
        seal: secret().seal_key(),
        card: SeatCard::Clear(Card { name: "Ann".into(), contact }),
    }
}

fn circle() -> Circle {
    Circle { guardians: vec![seat()], friends: Vec::new(), threshold: 3, wait_s: 300 }
}

fn dealt() -> (Deal, Partial, GroupSignature) {
    let rng = &mut Rng::new([2; 32]);
    let (group, whole, shares) = deal(rng, 3, 2);
    let sealed = seat().seal.seal(rng, b"context", &encode(&shares[0])).unwrap();
    let deal = Deal { group, shares: vec![sealed], wrapped: vec![8, 9] };
    (deal, shares[0].sign(b"space", b"message"), whole.sign(b"space", b"message"))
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

fn proposal() -> Proposal {
    Proposal {
        prior: HASH,
        motion: Motion::Change { proposer: AUTHOR, nonce: 9, change: Change::Rotate },
    }
}

fn statement(body: Body) -> Statement {
    Statement::new(AUTHOR, 3, 5, body).sign(JOURNAL, &secret())
}

fn closing() -> Statement {
    statement(Body::Closing(Closing { proposal: PROPOSAL, share: dealt().1, heads: vec![HEAD] }))
}

fn run() -> Run {
    Run {
        log: HEAD.log,
        first: 301,
        previous: HEAD.fact,
        parents: vec![HEAD],
        base: Some(Base { epoch: 4, closings: Vec::new() }),
        bodies: vec![FactBody::Held(vec![8, 9]), FactBody::Dropped(HASH)],
        signature: Signature::NONE,
    }
}

fn link() -> RecoveryLink {
    let (owner, contacts) = ("Ann".into(), vec![seat().first_card(None).contact]);
    RecoveryLink {
        journal: JOURNAL,
        identity: IDENTITY,
        owner,
        generation: 2,
        threshold: 3,
        bytes: 300,
        contacts,
        card_key: None,
        mailboxes: Vec::new(),
        home: Default::default(),
    }
}

fn request() -> Request {
    Request::new(&link(), seat(), &secret())
}
