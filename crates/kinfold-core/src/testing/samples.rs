//! A value of each wire type, for the snapshots and for the fuzzers to start from.

use crate::agreement::{Ballot, Vote};
use crate::cards::SeatCard;
use crate::crypto::threshold::{GroupSignature, Partial, deal};
use crate::crypto::{Rng, Signature, SigningSecret};
use crate::fact::{Base, FactBody, Run};
use crate::ids::encode;
use crate::proposal::{Change, Motion, Proposal, ProposalId};
use crate::roster::{Deal, Seat};
use crate::statement::{Body, Closing, Envelope, Logs, Section, Stance, Statement, Topic};
use crate::wire::{
    Ask, Chunks, Detail, Done, Mark, Message, Registration, Seating, Serial, Tips, Vouch, Vouched,
};
use crate::word::{Dated, Word, WordWanted};
use crate::{
    Card, Contact, FactId, Hash, Head, IdentityId, JournalId, Lane, LogId, PeerKey, PushRefusal,
    PushToken, RecoveryLink, Request, SeatKey,
};

pub const JOURNAL: JournalId = JournalId([0xa1; 32]);
pub const IDENTITY: IdentityId = IdentityId([0xa2; 32]);
const HASH: Hash = Hash([0xa3; 32]);
pub const AUTHOR: SeatKey = SeatKey([0xa4; 32]);
const PROPOSAL: ProposalId = ProposalId { recovery: true, hash: HASH };
const HOME: [u8; 8] = [0x34, 0xc7, 0xfc, 0xf3, 0x8c, 0x17, 0xff, 0xc9];
const STAMP: crate::wire::Stamp = crate::wire::Stamp { generation: [9; 4], version: 300 };
pub const HEAD: Head = Head {
    log: LogId { seat: 1, stream: 2, lane: Lane::Bulk },
    seq: 300,
    fact: FactId([0xa5; 32]),
};

/// Every kind but `Commit`.
pub fn each_message() -> Vec<Message> {
    let holding = || crate::journal::Holding { heads: vec![HEAD], latest_base: 2 };
    let dated = Dated { version: 3, wall_s: 1_800_000_000 };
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
    let register = |token| Message::Register(Box::new(Registration { serial: Serial(300), token }));
    vec![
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
        Message::Elsewhere,
        Message::TakesTokens { book: [3; 4] },
        register(None),
        register(Some(PushToken::Apns { token: vec![7; 32] })),
        register(Some(PushToken::Fcm { token: "a:b".into() })),
        register(Some(PushToken::WebPush {
            endpoint: "https://push.test/1".into(),
            p256dh: format!("B{:A<86}", ""),
            auth: "A".repeat(22),
        })),
        Message::Registered { serial: Serial(300), refusal: Some(PushRefusal::NoProvider) },
        Message::TakesWarnings,
        Message::Canvass([4; 4]),
        Message::Vouch(Vouch { term: [4; 4], epoch: 2, home: HOME }),
        Message::Warning(2),
        Message::Warned(2),
        Message::Vouched(Vouched::For(HOME)),
        Message::FoundAgain(Seating { journal: JOURNAL, seat: AUTHOR, change: None }, 7),
        Message::WordWanted(WordWanted { wall_s: 1_800_086_400, held: Some(dated) }),
        Message::Word(Word { guardian: AUTHOR, epoch: 2, dated, signature: Signature::NONE }),
        Message::Dropping,
        Message::Had(crate::wire::Had { seen: STAMP, chain: 3, heads: vec![HEAD] }),
        Message::Rejected(Serial(300)),
        Message::Trace(vec![HEAD]),
        Message::Step(run()),
        Message::BookFollows,
        Message::Named(vec![HEAD]),
        Message::BypassesWanted {
            chain: 3,
            wanted: vec![crate::wire::Stretch { first: 2, last: HEAD }],
        },
        Message::Bypass(Box::new(crate::journal::Bypass {
            run: run(),
            guardian: AUTHOR,
            signature: Signature::NONE,
        })),
        Message::Alone,
        Message::Unbroken(STAMP),
        Message::Identity([6; 8]),
    ]
}

pub fn each_body() -> Vec<Body> {
    let ballot = |round| Some(Ballot { round, proposal: PROPOSAL });
    let stance = Stance {
        taken_over: 2,
        requests: vec![(request(), Some(true))],
        bad_share: true,
        resigned_until_s: Some(300),
    };
    vec![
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
            dealt()
                .0
                .group
                .lock(&mut Rng::new([1; 32]), (b"", b""), b"", &[8, 9])
                .expect("the sample is sound"),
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
            locked: dealt()
                .0
                .group
                .lock(&mut Rng::new([1; 32]), (b"", b""), b"", &[8, 9])
                .expect("the sample is sound"),
            has_earlier: true,
        },
        Body::ClosingWithHandover(closing().closing().expect("the sample is sound").clone()),
    ]
}

pub fn secret() -> SigningSecret {
    SigningSecret::from_bytes([1; 32])
}

pub fn seat() -> Seat {
    let contact = Contact { key: PeerKey([0xa6; 32]), address: Some("ann.test:1".into()) };
    Seat {
        key: AUTHOR,
        seal: secret().seal_key(),
        card: SeatCard::Clear(Card { name: "Ann".into(), contact }),
    }
}

pub fn dealt() -> (Deal, Partial, GroupSignature) {
    let rng = &mut Rng::new([2; 32]);
    let (group, whole, shares) = deal(rng, 3, 2);
    let sealed =
        seat().seal.seal(rng, b"context", &encode(&shares[0])).expect("the sample is sound");
    let deal = Deal { group, shares: vec![sealed], wrapped: vec![8, 9] };
    (deal, shares[0].sign(b"space", b"message"), whole.sign(b"space", b"message"))
}

pub fn proposal() -> Proposal {
    Proposal {
        prior: HASH,
        motion: Motion::Change { proposer: AUTHOR, nonce: 9, change: Change::Rotate },
    }
}

pub fn statement(body: Body) -> Statement {
    Statement::new(AUTHOR, 3, 5, body).sign(JOURNAL, &secret())
}

pub fn closing() -> Statement {
    statement(Body::Closing(Closing { proposal: PROPOSAL, share: dealt().1, heads: vec![HEAD] }))
}

pub fn run() -> Run {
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

pub fn link() -> RecoveryLink {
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

pub fn request() -> Request {
    Request::new(&link(), seat(), &secret())
}
