//! Replicas fed by hand, with real signatures.

mod envelopes;
mod liars;
mod merge;
mod models;
mod refusals;
mod retiring;
mod thefts;
mod twins;

use super::{Admission, Giver, Journal, Verdict};
use crate::chain::{Beginning, COMMIT_NAMESPACE};
use crate::crypto::threshold::{self, Share};
use crate::crypto::{Rng, Signature, SigningSecret};
use crate::fact::{FactBody, Run};
use crate::memory::MemoryDisk;
use crate::proposal::{Change, Motion, Proposal};
use crate::roster::{Circle, Deal, Epoch, Genesis, Seat};
use crate::rows::Rows;
use crate::statement::{Body, Closing, Logs, Statement};
use crate::{Card, Contact, FactId, Hash, Head, JournalId, Lane, LogId, PeerKey, SeatKey};
use crate::{RecoveryLink, Request};

const DEVICES: usize = 3;

/// The keys of an identity with three devices and five guardians.
pub(crate) struct People {
    pub id: JournalId,
    pub genesis: Genesis,
    secrets: Vec<SigningSecret>,
    shares: Vec<Share>,
}

/// Something that a peer can send.
#[derive(Clone, Debug)]
enum Piece {
    Run(Run),
    Statement(Statement),
}

pub(crate) struct Replica {
    disk: MemoryDisk,
    pub rows: Rows,
    pub journal: Journal,
}

impl People {
    pub(crate) fn new(seed: u8) -> Self {
        Self::waiting(seed, 0)
    }

    /// The same, whose recoveries have a waiting period.
    pub(crate) fn with_wait(seed: u8) -> Self {
        Self::waiting(seed, 24 * 3600)
    }

    fn waiting(seed: u8, wait_s: u64) -> Self {
        let mut rng = Rng::new([seed; 32]);
        let secrets: Vec<_> = (0..DEVICES + 6).map(|_| SigningSecret::generate(&mut rng)).collect();
        let seats: Vec<Seat> = secrets.iter().map(seat).collect();
        let (group, _, shares) = threshold::deal(&mut rng, 5, 3);
        let sealed = seats[0].seal.seal(&mut rng, b"", b"").unwrap();
        let mut genesis = Genesis {
            founding_key: seats[DEVICES + 5].key,
            former: None,
            devices: seats[..DEVICES].to_vec(),
            circle: Circle {
                guardians: seats[DEVICES..][..5].to_vec(),
                friends: vec![seat(&SigningSecret::generate(&mut rng))],
                threshold: 3,
                wait_s,
            },
            deal: Deal { group, shares: vec![sealed; 5], wrapped: Vec::new() },
            signature: Signature::NONE,
        };
        genesis.signature = secrets[DEVICES + 5].sign(&Hash(genesis.identity().0));
        Self { id: JournalId::of(genesis.founding_key), genesis, secrets, shares }
    }

    pub(crate) fn replica(&self) -> Replica {
        let disk = MemoryDisk::default();
        let (mut rows, mut journal) = (Rows::new(disk.store()), Journal::empty(self.id));
        let genesis = Beginning::Genesis(self.genesis.clone());
        assert_eq!(journal.offer_beginning(&mut rows, 0, &genesis, || 1), Ok(Verdict::Stored));
        Replica { disk, rows, journal }
    }

    /// A run of `device` after `previous`, with its last head.
    pub(crate) fn run(
        &self,
        device: usize,
        previous: Option<Head>,
        parents: &[Head],
        bodies: &[u8],
    ) -> (Run, Head) {
        let mut run = Run {
            log: LogId { seat: device as u32, stream: 0, lane: Lane::Main },
            first: previous.map_or(1, |head| head.seq + 1),
            previous: previous.map_or(FactId::default(), |head| head.fact),
            parents: parents.to_vec(),
            base: None,
            bodies: bodies.iter().map(|body| FactBody::Held(vec![*body])).collect(),
            signature: Signature::NONE,
        };
        let head = self.sign_run(&mut run);
        (run, head)
    }

    pub(crate) fn sign_run(&self, run: &mut Run) -> Head {
        let head = Head { log: run.log, seq: run.last(), fact: *run.ids(self.id).last().unwrap() };
        run.signature = self.secrets[run.log.seat as usize].sign(&head.digest(self.id));
        head
    }

    pub(crate) fn say(&self, who: usize, epoch: u64, version: u64, body: Body) -> Statement {
        let secret = &self.secrets[who];
        Statement::new(SeatKey(secret.public()), epoch, version, body).sign(self.id, secret)
    }

    pub(crate) fn receipt(
        &self,
        guardian: usize,
        epoch: u64,
        version: u64,
        heads: &[Head],
    ) -> Statement {
        self.say(
            DEVICES + guardian,
            epoch,
            version,
            Body::Receipt { logs: Logs::Main, heads: heads.to_vec() },
        )
    }

    pub(crate) fn propose(&self, epoch: &Epoch, change: Change) -> (Proposal, Statement) {
        let motion = Motion::Change { proposer: self.genesis.devices[0].key, nonce: 0, change };
        let proposal = Proposal { prior: epoch.state, motion };
        (proposal.clone(), self.say(0, epoch.number, 1, Body::Proposal(Box::new(proposal))))
    }

    /// The request of a new device with the key `secret`.
    pub(crate) fn request(&self, epoch: &Epoch, secret: &SigningSecret) -> Request {
        let link = RecoveryLink {
            journal: self.id,
            identity: epoch.identity,
            owner: String::new(),
            generation: epoch.generation,
            threshold: 3,
            bytes: 0,
            contacts: Vec::new(),
            card_key: None,
            mailboxes: Vec::new(),
            home: Default::default(),
        };
        Request::new(&link, seat(secret), secret)
    }

    pub(crate) fn closing(
        &self,
        guardian: usize,
        epoch: &Epoch,
        proposal: &Proposal,
        heads: &[Head],
    ) -> Statement {
        let share =
            self.shares[guardian].sign(COMMIT_NAMESPACE, &epoch.commit_message(proposal.id()));
        let closing = Closing { proposal: proposal.id(), share, heads: heads.to_vec() };
        self.say(DEVICES + guardian, epoch.number, 1, Body::Closing(closing))
    }
}

impl Replica {
    fn offer(&mut self, piece: &Piece) -> Verdict {
        match piece {
            Piece::Run(run) => self.run(run),
            Piece::Statement(statement) => self.statement(statement),
        }
    }

    fn run(&mut self, run: &Run) -> Verdict {
        self.take(run, Admission::UNLIMITED)
    }

    fn take(&mut self, run: &Run, terms: Admission) -> Verdict {
        let ids = run.ids(self.journal.id);
        self.journal.offer_run(&mut self.rows, run.clone(), ids, terms).unwrap()
    }

    fn statement(&mut self, statement: &Statement) -> Verdict {
        let verdict = self.journal.offer_statement(&mut self.rows, statement).unwrap();
        self.journal.try_commit(&mut self.rows).unwrap();
        verdict
    }

    fn is_settled(&mut self, head: &Head) -> bool {
        let place = self.journal.find(&mut self.rows, head).unwrap();
        place.is_some_and(|place| self.journal.root.settled.has(place))
    }

    fn digests(&mut self) -> (Hash, Hash) {
        (self.journal.holds(), self.journal.state(&mut self.rows).unwrap())
    }
}

fn seat(secret: &SigningSecret) -> Seat {
    let contact = Contact { key: PeerKey(Hash::of("phone", &secret.public()).0), address: None };
    Seat {
        key: SeatKey(secret.public()),
        seal: secret.seal_key(),
        card: crate::cards::SeatCard::Clear(Card { name: String::new(), contact }),
    }
}

/// The runs that a peer holding `theirs` is sent, in order.
fn runs_for(journal: &Journal, rows: &mut Rows, theirs: &mut super::Cut) -> Vec<Run> {
    let mut frame = crate::wire::Header::begin(journal.id);
    let source = (rows, &mut super::Supply::default());
    assert!(
        journal.write_runs(source, theirs, (None, false), true, &mut frame, usize::MAX).unwrap()
    );
    let messages = crate::wire::Header::split(&frame).unwrap().1.into_iter();
    messages
        .filter_map(|it| if let crate::wire::Message::Run(run) = it { Some(run) } else { None })
        .collect()
}
