//! Signs whatever a fuzzer makes up, with every key of the story.
//!
//! Without this, a changed statement or fact would stop at its signature check. With it, the fuzzer
//! plays a device or guardian that has turned bad, and no check needs to be switched off.

use std::collections::BTreeMap;

use crate::chain::Beginning;
use crate::crypto::SigningSecret;
use crate::fact::Run;
use crate::samples::each_message;
use crate::statement::{Body, Envelope, Statement, Topic};
use crate::wire::{Awaits, Header, Message, short_name};
use crate::{Hash, Head, JournalId, Node, SeatKey};

#[derive(Default)]
pub(super) struct Forger {
    seats: BTreeMap<SeatKey, Stolen>,
    devices: BTreeMap<u32, SeatKey>,
}

struct Stolen {
    seat: SigningSecret,
    phone: SigningSecret,
}

impl Forger {
    /// Copies the keys that `node` holds now.
    pub fn steal(&mut self, node: &Node) {
        let records = node.env.vault.records().values();
        for key in records.flat_map(|record| record.seats.iter().chain(&record.founding)) {
            if let Ok(seat) = node.env.vault.secret(*key) {
                let stolen =
                    || Stolen { seat: seat.clone(), phone: node.env.vault.phone().clone() };
                self.seats.entry(*key).or_insert_with(stolen);
            }
        }
        let cached = node.env.vault.records().keys().filter_map(|id| node.cache.get(*id));
        let devices = cached.flat_map(|journal| &journal.epoch.devices);
        self.devices.extend(devices.map(|device| (device.number, device.seat.key)));
    }

    /// `frame`, confirming `received_bytes`, with every message that can be decoded signed afresh.
    pub fn forge(&self, frame: &[u8], received_bytes: u64) -> Vec<u8> {
        rewrite(frame, received_bytes, |id, message| match message {
            Message::Statement(statement) => self.sign_statement(id, statement),
            Message::Run(run) => self.sign_run(id, run),
            Message::Commit(_, beginning) => self.sign_beginning(id, beginning),
            _ => {}
        })
    }

    /// The secret of a seat of the story.
    pub fn secret(&self, seat: SeatKey) -> &SigningSecret {
        &self.seats[&seat].seat
    }

    /// A frame from a later release: an unknown hint, an envelope from each seat, and an unknown message.
    pub fn later_frame(&self, id: JournalId) -> Vec<u8> {
        let mut frame = frame_of(id, []);
        frame.extend([5, 100, 0]);
        for (seat, device) in self.seats.keys().zip([None, self.devices.get(&0)].iter().cycle()) {
            let envelope = Envelope { topic: Topic(9), device: device.copied(), letter: vec![7] };
            Message::Statement(Statement::new(*seat, 0, 1, Body::Envelope(envelope)))
                .write(&mut frame);
        }
        Message::For(id).write(&mut frame);
        frame.extend([4, 100, 0]);
        frame
    }

    /// A frame in which each seat says `body`.
    pub fn chorus(&self, id: JournalId, epoch: u64, body: &Body) -> Vec<u8> {
        let say = |seat: &SeatKey| Statement::new(*seat, epoch, 1 << 40, body.clone());
        frame_of(id, self.seats.keys().map(say).map(Message::Statement))
    }

    fn sign_statement(&self, id: JournalId, statement: &mut Statement) {
        if let Some(Stolen { seat, phone }) = self.seats.get(&statement.author) {
            let secret = if statement.body == Body::SeatLost { phone } else { seat };
            statement.signature = secret.sign(&statement.digest(id));
        }
    }

    fn sign_run(&self, id: JournalId, run: &mut Run) {
        for closing in run.base.iter_mut().flat_map(|base| &mut base.closings) {
            self.sign_statement(id, closing);
        }
        if let Some(stolen) = self.devices.get(&run.log.seat).and_then(|key| self.seats.get(key))
            && run.is_well_formed()
            && let Some(fact) = run.ids(id).pop()
        {
            let head = Head { log: run.log, seq: run.last(), fact };
            run.signature = stolen.seat.sign(&head.digest(id));
        }
    }

    fn sign_beginning(&self, id: JournalId, beginning: &mut Beginning) {
        match beginning {
            Beginning::Genesis(genesis) => {
                if let Some(stolen) = self.seats.get(&genesis.founding_key) {
                    genesis.signature = stolen.seat.sign(&Hash(genesis.identity().0));
                }
            }
            Beginning::Commit(commit) => {
                commit.closings.iter_mut().for_each(|closing| self.sign_statement(id, closing));
            }
        }
    }
}

pub(super) fn frame_of(id: JournalId, messages: impl IntoIterator<Item = Message>) -> Vec<u8> {
    frame([Message::For(id)].into_iter().chain(messages))
}

/// A frame for each kind of message about journal `id`, and one for each about no journal.
pub(super) fn frame_of_each_kind(id: JournalId) -> impl Iterator<Item = Vec<u8>> {
    let general = each_message().into_iter().map(|message| frame([message]));
    each_message().into_iter().map(move |message| frame_of(id, [message])).chain(general)
}

fn frame(messages: impl IntoIterator<Item = Message>) -> Vec<u8> {
    let header = Header { awaits: Awaits::Now, received_bytes: 0, credit_kib: 1024 };
    let mut frame = header.encode().to_vec();
    messages.into_iter().for_each(|it| it.write(&mut frame));
    frame
}

/// `frame`, confirming `received_bytes`, after `change` has had each message that can be decoded.
pub(super) fn rewrite(
    frame: &[u8],
    received_bytes: u64,
    mut change: impl FnMut(JournalId, &mut Message),
) -> Vec<u8> {
    let Some((header, mut rest)) = frame.split_first_chunk::<{ Header::BYTES }>() else {
        return frame.to_vec();
    };
    let Some((header, _)) = Header::split(header) else { return frame.to_vec() };
    let mut rewritten =
        Header { received_bytes: received_bytes as u32, ..header }.encode().to_vec();
    let journal = super::story().journal;
    while let Some((message, after)) = Message::read(rest).or_else(|| read_past_length(rest)) {
        // One of an unknown kind stays as it is.
        let Some(mut message) = message.filter(|it| !matches!(it, Message::NeedsUpgrade(_))) else {
            rewritten.extend(&rest[..rest.len() - after.len()]);
            rest = after;
            continue;
        };
        // A scene may begin after the frame that named the journal in full.
        if matches!(message, Message::ForKnown(name) if name == short_name(journal)) {
            message = Message::For(journal);
        }
        change(journal, &mut message);
        message.write(&mut rewritten);
        rest = after;
    }
    [&rewritten, rest].concat()
}

/// Takes no notice of the message's length, or it would not survive a fuzzer's insertions.
fn read_past_length(bytes: &[u8]) -> Option<(Option<Message>, &[u8])> {
    let ((_, message), rest) = postcard::take_from_bytes::<(usize, Message)>(bytes).ok()?;
    Some((Some(message), rest))
}
