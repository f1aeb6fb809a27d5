//! Phones with no disk that follow a script, so that a benchmark can load a relay cheaply.
//!
//! What they send is genuine and signed, and they compare every fact that they are sent with what
//! its owner uploaded. They never decrypt, so all identities share one deal.

use std::collections::BTreeMap;
use std::sync::{Arc, LazyLock};

use crate::cards::SeatCard;
use crate::chain::Beginning;
use crate::crypto::{Rng, Signature, SigningSecret, threshold};
use crate::fact::{FactBody, Run};
use crate::journal::Holding;
use crate::limits::Limits;
use crate::roster::{Circle, Deal, Genesis, Seat};
use crate::statement::{Body, Logs, Statement};
use crate::sync::{Gate, Session};
use crate::wire::{Ask, Awaits, Chunks, Detail, Message, Tips};
use crate::{
    Card, Contact, Counters, DialRank, Hash, Head, JournalId, Lane, LogId, PeerKey, SeatKey,
};

/// The least wait before a puppet dials again after `Elsewhere`.
const ELSEWHERE_MS: u32 = 100;
/// The journals that one guardian holds.
pub const JOURNALS: usize = 30;
/// The guardians that they share.
pub const GUARDIANS: usize = 5;
const DEVICES: usize = 3;
/// A value of 256 bytes, with its key's name, once it is encrypted.
const BODY_BYTES: usize = 305;
const LOG: LogId = LogId { seat: 0, stream: 0, lane: Lane::Main };

/// Each body is some stretch of these.
static NOISE: LazyLock<Vec<u8>> = LazyLock::new(|| {
    let mut noise = vec![0; 1 << 20];
    blake3::Hasher::new().finalize_xof().fill(&mut noise);
    noise
});

static DEAL: LazyLock<Deal> = LazyLock::new(|| {
    let mut rng = Rng::new([0; 32]);
    let (group, seal) = (threshold::deal(&mut rng, GUARDIANS, 3).0, secret(&0).seal_key());
    let shares = (0..GUARDIANS).filter_map(|_| seal.seal(&mut rng, b"", &[0; 33])).collect();
    Deal { group, shares, wrapped: vec![0; 64] }
});

/// Identities that have the same guardians. One phone uploads for them all.
#[derive(Clone)]
pub struct Band {
    number: u64,
    journals: Vec<Journal>,
}

type Seats = Arc<[SigningSecret; DEVICES + GUARDIANS]>;

#[derive(Clone)]
struct Journal {
    id: JournalId,
    /// The secrets of its seats. Expanding one costs as much as a signature, so they are kept.
    seats: Seats,
    tip: Option<(Head, Signature)>,
    /// What each guardian has fetched.
    held: [Option<Head>; GUARDIANS],
}

/// One wake of one phone. Send its frames and give it the relay's, until it is over.
pub struct Call {
    /// The key with which it connects.
    pub phone: SigningSecret,
    /// What it has sent and received.
    pub counters: Counters,
    /// Whether it dials again after `Elsewhere`, which any relay of a cell may say when it is late. If not, that is an error.
    pub dials_again: bool,
    session: Session,
    /// The journals that it has yet to fetch, and those of them that were answered `busy`.
    fetches: BTreeMap<JournalId, Fetch>,
    refused: Vec<JournalId>,
    retry_ms: u32,
    /// For each journal: its seats, the guardian's place, the head that it will hold, and the receipt's version.
    unsigned: Vec<(JournalId, Seats, usize, Head, u64)>,
    /// What it gives once it has fetched, how many of those this link has carried, and how many are yet to be saved.
    gifts: Vec<(JournalId, Message)>,
    given: usize,
    unsaved: usize,
    is_turned_away: bool,
}

struct Fetch {
    held: Option<Head>,
    next: u64,
    tip: (Head, Signature),
}

impl Band {
    /// The band with this number and this many journals, and the call that founds its mailboxes.
    pub fn found(number: u64, journals: usize) -> (Self, Call) {
        let mut call = Call::new(phone(number, 0));
        let phones = Vec::from_iter((0..DEVICES + GUARDIANS).map(|at| phone(number, at).public()));
        let found = |index: usize| {
            let founder = secret(&(number, index));
            let id = JournalId::of(SeatKey(founder.public()));
            let secrets: Seats = Arc::new(std::array::from_fn(|place| secret(&(id, place))));
            let seats = phones.iter().zip(&*secrets).map(|(phone, secret)| {
                let key = PeerKey(*phone);
                let card = Card { name: String::new(), contact: Contact { key, address: None } };
                let (key, seal) = (SeatKey(secret.public()), secret.clone().seal_key());
                Seat { key, seal, card: SeatCard::Clear(card) }
            });
            let mut devices = Vec::from_iter(seats);
            let guardians = devices.split_off(DEVICES);
            let mut genesis = Genesis {
                founding_key: SeatKey(founder.public()),
                devices,
                circle: Circle { guardians, threshold: 3, ..Circle::default() },
                deal: DEAL.clone(),
                former: None,
                signature: Signature::NONE,
            };
            genesis.signature = founder.sign(&Hash(genesis.identity().0));
            call.gifts.push((id, Message::Commit(0, Box::new(Beginning::Genesis(genesis)))));
            Journal { id, seats: secrets, tip: None, held: [None; GUARDIANS] }
        };
        let journals = (0..journals).map(found).collect();
        call.give(0);
        (Self { number, journals }, call)
    }

    /// The call that uploads one run to each journal, of as many facts as `facts` gives for its place.
    pub fn save(&mut self, facts: impl Fn(usize) -> u64) -> Call {
        let mut call = Call::new(phone(self.number, 0));
        for (index, journal) in self.journals.iter_mut().enumerate().filter(|it| facts(it.0) > 0) {
            call.gifts.push(journal.save(facts(index)));
        }
        call.give(0);
        call
    }

    /// The call in which the device of one journal compares, and then saves facts [one at a time](Call::save_next).
    pub fn wake(&mut self, journal: usize, saves: usize) -> Call {
        let (mut call, journal) = (Call::new(phone(self.number, 0)), &mut self.journals[journal]);
        if let Some(tip) = journal.tip {
            call.fetches.insert(journal.id, Fetch { held: Some(tip.0), next: 0, tip });
            call.refused.push(journal.id);
        }
        (call.gifts, call.unsaved) = ((0..saves).map(|_| journal.save(1)).collect(), saves);
        call.ask_again(0);
        call
    }

    /// The call in which a guardian fetches all that is new, and gives its receipts. Those are signed
    /// now, so that the call itself is cheap.
    pub fn fetch(&mut self, guardian: usize) -> Call {
        let mut call = self.rehearse(guardian, 0);
        call.sign();
        self.note_held(guardian);
        call
    }

    /// The key with which one of its guardians connects, or else its devices.
    pub fn phone(&self, guardian: Option<usize>) -> SigningSecret {
        phone(self.number, guardian.map_or(0, |guardian| DEVICES + guardian))
    }

    /// Has a guardian hold all facts.
    pub fn note_held(&mut self, guardian: usize) {
        for Journal { tip, held, .. } in &mut self.journals {
            held[guardian] = tip.map(|(head, _)| head);
        }
    }

    /// The call in which a guardian only asks, and gives no receipts.
    pub fn compare(&self, guardian: usize) -> Call {
        Call { unsigned: Vec::new(), ..self.rehearse(guardian, 0) }
    }

    /// Like [`fetch`](Self::fetch), but the guardian then forgets it, so that few bands can play a large crowd. The
    /// relay must check and store the receipts of each higher `round`.
    pub fn rehearse(&self, guardian: usize, round: u64) -> Call {
        let mut call = Call::new(phone(self.number, DEVICES + guardian));
        for Journal { id, seats, tip, held } in &self.journals {
            let Some(tip) = *tip else { continue };
            call.unsigned.push((*id, seats.clone(), DEVICES + guardian, tip.0, tip.0.seq + round));
            call.fetches.insert(*id, Fetch { held: held[guardian], next: 0, tip });
            call.refused.push(*id);
        }
        call.ask_again(0);
        call
    }
}

impl Journal {
    fn save(&mut self, facts: u64) -> (JournalId, Message) {
        let (id, before) = (self.id, self.tip.map(|(head, _)| head));
        let first = before.map_or(1, |head| head.seq + 1);
        let mut run = Run {
            log: LOG,
            first,
            previous: before.map(|head| head.fact).unwrap_or_default(),
            parents: Vec::new(),
            base: None,
            bodies: (first..first + facts)
                .map(|seq| FactBody::Held(body(id, seq).into()))
                .collect(),
            signature: Signature::NONE,
        };
        let tip = Head { log: LOG, seq: run.last(), fact: run.ids(id)[run.bodies.len() - 1] };
        run.signature = self.seats[0].sign(&tip.digest(id));
        self.tip = Some((tip, run.signature));
        (id, Message::Run(run))
    }
}

impl Call {
    /// Its rank with this luck: ahead of all guardians, unless it is one.
    pub fn dial_rank(&self, luck: u8) -> DialRank {
        let has_receipts = matches!(self.gifts.first(), Some((_, Message::Statement(_))));
        DialRank::new(self.unsigned.is_empty() && !has_receipts && self.fetches.len() <= 1, luck)
    }

    /// It gives what `next` would, too. Another link may be served by a twin that has yet to get this call's gifts.
    pub fn followed_by(mut self, next: Self) -> Self {
        self.gifts.extend(next.gifts);
        self.give(0);
        self
    }

    /// The frames to send now. Times count from the start of the call.
    pub fn take_frames(&mut self, now_ms: u64) -> Vec<Vec<u8>> {
        self.session.take_frames(now_ms, &mut self.counters)
    }

    /// Takes a frame, or says what is wrong with it.
    pub fn receive(&mut self, frame: &[u8], now_ms: u64) -> Result<(), String> {
        self.counters.bytes_received += frame.len() as u64;
        for (id, mut messages) in self.session.receive(frame, now_ms).ok_or("a malformed frame")? {
            // Nobody looks a puppet's keys up.
            messages.retain(|it| !matches!(it, Message::TakesWarnings | Message::WordWanted(_)));
            match (id, &messages[..]) {
                (Some(id), _) => messages.into_iter().try_for_each(|it| self.handle(id, it))?,
                (None, [Message::Busy { retry_ms }]) => {
                    self.counters.busy_received += 1;
                    (self.is_turned_away, self.retry_ms) = (true, *retry_ms);
                }
                (None, [Message::Elsewhere]) if self.dials_again => {
                    (self.is_turned_away, self.retry_ms) = (true, ELSEWHERE_MS);
                }
                (None, []) => {}
                (None, _) => return Err(format!("the link was told {messages:?}")),
            }
        }
        self.session.note_handled();
        self.give(now_ms);
        Ok(())
    }

    /// Says that a frame is still arriving, and has `bytes` so far.
    pub fn note_arriving(&mut self, bytes: usize, now_ms: u64) {
        self.session.note_arriving(bytes, now_ms);
    }

    /// If it is ready for its next save: what share of its wake should have passed by then.
    pub fn next_save(&self) -> Option<f64> {
        let (saved, gaps) = (self.gifts.len() - self.unsaved, self.gifts.len().max(2) - 1);
        (self.unsaved > 0 && self.fetches.is_empty()).then(|| saved as f64 / gaps as f64)
    }

    /// Makes that save.
    pub fn save_next(&mut self, now_ms: u64) {
        self.unsaved -= 1;
        self.give(now_ms);
    }

    /// How long to stay away before [`link_again`](Self::link_again), if the relay ended the link.
    pub fn turned_away_ms(&self) -> Option<u32> {
        self.is_turned_away.then_some(self.retry_ms)
    }

    /// Goes on with what is left, on a new link.
    pub fn link_again(&mut self, now_ms: u64) {
        (self.session, self.given, self.is_turned_away) = (session(), 0, false);
        self.refused = self.fetches.keys().copied().collect();
        self.ask_again(now_ms);
        self.give(now_ms);
    }

    /// How long to wait before [`ask_again`](Self::ask_again), if only `busy` journals are left.
    pub fn retry_ms(&self) -> Option<u32> {
        (self.refused.len() == self.fetches.len().max(1)).then_some(self.retry_ms)
    }

    /// Asks for the journals that were answered `busy`.
    pub fn ask_again(&mut self, now_ms: u64) {
        for (id, fetch) in self.fetches.iter_mut().filter(|(id, _)| self.refused.contains(id)) {
            fetch.next = fetch.held.map_or(1, |head| head.seq + 1);
            let tips = match fetch.held {
                None => Tips::Marked { marks: Vec::new(), latest_base: 0 },
                Some(head) => Tips::Exact(Holding { heads: vec![head], latest_base: 0 }),
            };
            let (chunks, tags) = (Chunks::All, Vec::new());
            let detail = Some(Detail {
                chain: 1,
                salt: [0; 4],
                tips,
                chunks,
                has_no_room: false,
                shelves: None,
                tags,
            });
            let ask = Ask {
                seen: None,
                holds: [0; 8],
                is_live: true,
                wants_pass: false,
                turns: None,
                claim: None,
                detail,
            };
            self.session.send(*id, &Message::Ask(Box::new(ask)));
        }
        self.refused.clear();
        self.session.await_confirmation(Awaits::Now, now_ms);
    }

    /// Whether it has all its facts, and the relay has handled all that it sent.
    pub fn is_over(&self) -> bool {
        self.fetches.is_empty() && self.unsaved == 0 && self.session.is_confirmed()
    }

    fn new(phone: SigningSecret) -> Self {
        let (counters, fetches, refused, unsigned, gifts) = Default::default();
        Self {
            phone,
            counters,
            session: session(),
            fetches,
            refused,
            retry_ms: 0,
            unsigned,
            gifts,
            given: 0,
            unsaved: 0,
            is_turned_away: false,
            dials_again: false,
        }
    }

    fn sign(&mut self) {
        for (id, seats, place, head, version) in self.unsigned.drain(..) {
            let (seat, heads) = (&seats[place], vec![head]);
            let body = Body::Receipt { logs: Logs::Main, heads };
            let receipt = Statement::new(SeatKey(seat.public()), 0, version, body);
            self.gifts.push((id, Message::Statement(receipt.sign(id, seat))));
        }
    }

    /// As on a phone, only the last gift of a wake is in a hurry to be confirmed.
    fn give(&mut self, now_ms: u64) {
        if self.fetches.is_empty() {
            self.sign();
            let awaits = if self.unsaved == 0 { Awaits::Now } else { Awaits::Soon };
            for (id, gift) in &self.gifts[self.given..self.gifts.len() - self.unsaved] {
                self.session.send(*id, gift);
                self.session.await_confirmation(awaits, now_ms);
                self.given += 1;
            }
        }
    }

    fn handle(&mut self, id: JournalId, message: Message) -> Result<(), String> {
        match (message, self.fetches.get_mut(&id)) {
            (
                Message::Statement(_) | Message::Has(_) | Message::Changed(_) | Message::Awaited,
                _,
            ) => {}
            // A relay that has been restarted says so. Each fetch is checked against the upload anyway.
            (
                Message::Refilling { .. }
                | Message::Stamp(_)
                | Message::Unbroken(_)
                | Message::Service,
                _,
            ) => {}
            // A relay of 0.9.0 asks this, and today's phones do not reply either.
            (Message::Canvass(_), _) => {}
            (Message::Identity(_), _) => {}
            (Message::Run(run), Some(fetch)) => {
                let mut bodies = (run.first..).zip(&run.bodies);
                if (run.log, run.first) != (LOG, fetch.next)
                    || bodies.any(|(seq, sent)| sent.bytes() != body(id, seq))
                    || (run.last() == fetch.tip.0.seq && run.signature != fetch.tip.1)
                {
                    return Err(format!("{id:?} has a wrong run at {}", run.first));
                }
                fetch.next = run.last() + 1;
                self.counters.facts_stored += run.bodies.len() as u64;
            }
            (Message::Done(_), Some(fetch)) if fetch.next == fetch.tip.0.seq + 1 => {
                self.fetches.remove(&id);
            }
            (Message::Busy { retry_ms }, Some(_)) if !self.refused.contains(&id) => {
                self.refused.push(id);
                self.retry_ms = retry_ms;
                self.counters.busy_received += 1;
            }
            (Message::Busy { retry_ms }, None) if self.given > 0 => {
                self.counters.busy_received += 1;
                (self.is_turned_away, self.retry_ms) = (true, retry_ms);
            }
            // A round has failed, with news for which a puppet does not stay.
            (Message::Missed, _) if self.dials_again => {}
            (message, _) => return Err(format!("{id:?} was answered {message:?}")),
        }
        Ok(())
    }
}

fn session() -> Session {
    Session::new(PeerKey::default(), &Arc::new(Gate::new(&Limits::phone())), &Limits::phone(), 0)
}

fn secret(name: &impl serde::Serialize) -> SigningSecret {
    SigningSecret::from_bytes(Hash::of("puppet", name).0)
}

fn phone(band: u64, place: usize) -> SigningSecret {
    secret(&("phone", band, place))
}

fn body(id: JournalId, seq: u64) -> &'static [u8] {
    let start = Hash(id.0).short().wrapping_add(seq * BODY_BYTES as u64);
    &NOISE[(start % (NOISE.len() - BODY_BYTES) as u64) as usize..][..BODY_BYTES]
}
