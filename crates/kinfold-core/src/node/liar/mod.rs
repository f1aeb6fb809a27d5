//! A phone with altered software, for the hostile simulator.
//!
//! It has one seat's keys and signs what honest software never would. It switches no check off, and
//! the `liar` feature only adds this module. Each lie stays within what the guarantees allow for.

pub mod earlier;
mod guardian;
pub mod later;
pub mod padded;
mod thief;

use self::guardian::Guardian;
use self::thief::Thief;
use super::Node;
use crate::crypto::{Rng, SigningSecret};
use crate::journal::Journal;
use crate::limits::FRAME_BYTES_FULL;
use crate::roster::Seat;
use crate::statement::{Body, Statement};
use crate::wire::{Header, Message};
use crate::{Card, Contact, FactId, Head, JournalId, Lane, LogId, PeerKey, Result, Role, SeatKey};

/// A stolen device, or a guardian that has turned.
pub struct Liar {
    pen: Pen,
    part: Part,
}

/// What a liar sends on a link of its own.
pub struct Lie {
    /// Its name, for traces.
    pub kind: &'static str,
    /// The frames, from the link's first on.
    pub frames: Vec<Vec<u8>>,
}

impl Liar {
    /// Takes the keys of the seat that `node` has in `journal`, if it is a device or a guardian.
    /// The node must never sign for that seat again.
    pub fn turn(node: &mut Node, journal: JournalId, seed: [u8; 32]) -> Result<Option<Self>> {
        node.with(journal, |node, journal| {
            let record = node.env.vault.record(journal.id)?.clone();
            let seat = record.seat_in(&journal.epoch).filter(|_| !record.is_behind());
            let Some((role, seat)) = seat else {
                return Ok(None);
            };
            let secret = node.env.vault.secret(seat)?.clone();
            let phone = PeerKey(node.env.vault.phone().public());
            let part = match role {
                Role::Device => Some(Part::Thief(Thief::default())),
                Role::Guardian => Guardian::new(node, journal)?.map(Box::new).map(Part::Guardian),
                Role::Friend => None,
            };
            let (journal, version, rng) = (journal.id, record.version, Rng::new(seed));
            Ok(part
                .map(|part| Self { pen: Pen { journal, seat, phone, secret, version, rng }, part }))
        })
    }

    /// The seat that it signs for.
    pub fn seat(&self) -> SeatKey {
        self.pen.seat
    }

    /// The key with which it connects.
    pub fn phone(&self) -> PeerKey {
        self.pen.phone
    }

    /// Makes up something about what `replica` holds, which for a guardian must be its own phone.
    /// That takes the genesis at least.
    pub fn lie(&mut self, replica: &mut Node) -> Result<Option<Lie>> {
        replica.with(self.pen.journal, |node, journal| {
            if journal.root.chain == 0 {
                return Ok(None);
            }
            let told = match &mut self.part {
                Part::Thief(thief) => thief.lie(&mut self.pen, &mut node.env.rows, journal)?,
                Part::Guardian(guardian) => {
                    guardian.lie(&mut self.pen, &mut node.env.rows, journal)?
                }
            };
            Ok(Some(Lie::new(journal, told)))
        })
    }

    /// If it is a guardian, a receipt for all that its `phone` holds, and a newer one for nothing.
    pub fn give_and_take_back(&mut self, phone: &mut Node) -> Result<Option<[Lie; 2]>> {
        let Part::Guardian(guardian) = &mut self.part else { return Ok(None) };
        phone.with(self.pen.journal, |_, journal| {
            let both = guardian.give_and_take_back(&mut self.pen, journal);
            Ok(Some(both.map(|told| Lie::new(journal, told))))
        })
    }
}

impl Lie {
    fn new(journal: &Journal, (kind, messages): Told) -> Self {
        let mut frames: Vec<Vec<u8>> = Vec::new();
        for message in messages {
            let open = frames.pop_if(|frame| frame.len() < FRAME_BYTES_FULL);
            let mut frame = open.unwrap_or_else(|| Header::begin(journal.id));
            message.write(&mut frame);
            frames.push(frame);
        }
        Self { kind, frames }
    }
}

enum Part {
    Thief(Thief),
    Guardian(Box<Guardian>),
}

/// A lie's name and its messages.
type Told = (&'static str, Vec<Message>);

/// What both kinds of liar sign and choose with.
struct Pen {
    journal: JournalId,
    seat: SeatKey,
    phone: PeerKey,
    secret: SigningSecret,
    version: u64,
    rng: Rng,
}

impl Pen {
    fn say(&mut self, epoch: u64, body: Body) -> Message {
        self.version += 1;
        let statement = Statement::new(self.seat, epoch, self.version, body);
        Message::Statement(statement.sign(self.journal, &self.secret))
    }

    fn pick<T: Clone, const N: usize>(&mut self, items: [T; N]) -> T {
        items[self.rng.below(N as u64) as usize].clone()
    }

    /// Each of `items`, or not.
    fn some<T>(&mut self, mut items: Vec<T>) -> Vec<T> {
        items.retain(|_| self.pick([false, true]));
        items
    }

    /// Heads that exist nowhere, in logs that do or may.
    fn false_heads(&mut self, journal: &Journal, count: usize) -> Vec<Head> {
        let mut head = || {
            let seat = self.rng.below(u64::from(journal.epoch.devices_seated) + 1) as u32;
            let (stream, lane) = (self.pick([0, 0, 1, 9]), self.pick([Lane::Main, Lane::Bulk]));
            let (seq, fact) = (self.pick([1, 3, 50, u64::MAX]), FactId(self.rng.bytes()));
            Head { log: LogId { seat, stream, lane }, seq, fact }
        };
        (0..count).map(|_| head()).collect()
    }

    /// A seat on a phone that does not exist, with its secret.
    fn false_seat(&mut self) -> (Seat, SigningSecret) {
        let secret = SigningSecret::generate(&mut self.rng);
        let contact = Contact { key: PeerKey(self.rng.bytes()), address: None };
        let card = crate::cards::SeatCard::Clear(Card { name: "nobody".into(), contact });
        (Seat { key: SeatKey(secret.public()), seal: secret.seal_key(), card }, secret)
    }
}
