//! What a stolen device signs: forks, junk, false bases, and proposals that need no yes.

use super::{Pen, Told};
use crate::crypto::{Signature, SigningSecret};
use crate::fact::{Base, FactBody, Run};
use crate::journal::{Journal, Place};
use crate::limits::{CHALLENGE_FACTS_MAX, HEADS_MAX};
use crate::proposal::{Change, Motion, Proposal};
use crate::rows::Rows;
use crate::statement::Body;
use crate::wire::Message;
use crate::{FactId, Hash, Head, Lane, LogId, Result, SeatKey};

#[derive(Default)]
pub(super) struct Thief {
    /// The seats that it has proposed for phones that do not exist.
    proposed: Vec<SigningSecret>,
    /// Each seat that it has had, with the number of its logs. It goes on once they are removed.
    seats: Vec<(u32, SigningSecret)>,
}

impl Thief {
    pub fn lie(&mut self, pen: &mut Pen, rows: &mut Rows, journal: &Journal) -> Result<Told> {
        for secret in self.proposed.iter().chain([&pen.secret]) {
            if let Some(device) = journal.epoch.device(SeatKey(secret.public()))
                && self.seats.iter().all(|(number, _)| *number != device.number)
            {
                self.seats.push((device.number, secret.clone()));
            }
        }
        let index = pen.rng.below(self.seats.len().max(1) as u64) as usize;
        let Some(seat) = &self.seats.get(index).cloned() else {
            return Ok(("lie_nothing", Vec::new()));
        };
        let facts = Message::Run;
        Ok(match pen.rng.below(8) {
            0 | 1 => {
                let count = pen.pick([1, 1, 3, 40]);
                let forks = (0..count).map(|_| run(pen, rows, journal, seat, true, None));
                ("lie_forks", forks.map(|run| run.map(facts)).collect::<Result<_>>()?)
            }
            2 => ("lie_junk", vec![facts(run(pen, rows, journal, seat, false, None)?)]),
            3 => {
                let epoch = pen.rng.below(journal.root.chain + 1);
                let held = (epoch < journal.root.chain).then(|| journal.take_over(rows, epoch));
                let closings = held.transpose()?.flatten().unwrap_or_default();
                let base = Some(Base { epoch, closings });
                ("lie_base", vec![facts(run(pen, rows, journal, seat, false, base)?)])
            }
            4 => {
                let (nonce, mut facts) = (Hash(pen.rng.bytes()), journal.tips());
                facts.splice(..0, pen.false_heads(journal, 2));
                facts.truncate(CHALLENGE_FACTS_MAX);
                let heads = pen.false_heads(journal, HEADS_MAX);
                let offer = Message::Has(crate::journal::Holding { heads, latest_base: 0 });
                ("lie_challenge", vec![pen.say(0, Body::Challenge { nonce, facts }), offer])
            }
            _ => {
                let count = pen.pick([1, 1, 2, 6]);
                (
                    "lie_proposals",
                    (0..count).map(|_| propose(pen, journal, &mut self.proposed)).collect(),
                )
            }
        })
    }
}

/// Facts that no key opens: after a tip of the thief's, or with `forks` anywhere in its logs.
fn run(
    pen: &mut Pen,
    rows: &mut Rows,
    journal: &Journal,
    (seat, secret): &(u32, SigningSecret),
    forks: bool,
    base: Option<Base>,
) -> Result<Run> {
    let seat = *seat;
    let own: Vec<_> = journal.branches().filter(|(_, held)| held.tip.log.seat == seat).collect();
    let after = own.get(pen.rng.below(own.len() as u64 + 1) as usize).and_then(|(tip, _)| {
        let seq = if forks { 1 + pen.rng.below(tip.seq) } else { tip.seq };
        journal.below(*tip, seq)
    });
    let after = after.map(|place: Place| journal.head_at(rows, place)).transpose()?;
    let (stream, lane) = (pen.pick([0, 1, u32::MAX]), pen.pick([Lane::Main, Lane::Bulk]));
    let bytes = if forks { 8 } else { pen.pick([0, 8, 700, 30_000]) };
    let count = pen.pick([1, 1, 4]);
    let body = |_| FactBody::Held(pen.rng.bytes::<8>().into_iter().cycle().take(bytes).collect());
    let bodies = (0..count).map(body).collect();
    let mut run = Run {
        log: after.map_or(LogId { seat, stream, lane }, |head| head.log),
        first: after.map_or(1, |head| head.seq + 1),
        previous: after.map_or(FactId::default(), |head| head.fact),
        // It may name other branches of its own log, which no honest device does.
        parents: if base.is_some() { journal.tips() } else { pen.some(journal.tips()) },
        base,
        bodies,
        signature: Signature::NONE,
    };
    let fact = run.ids(journal.id).pop().unwrap_or_default();
    let head = Head { log: run.log, seq: run.last(), fact };
    run.signature = secret.sign(&head.digest(journal.id));
    Ok(run)
}

fn propose(pen: &mut Pen, journal: &Journal, proposed: &mut Vec<SigningSecret>) -> Message {
    let devices = &journal.epoch.devices;
    let other = devices[pen.rng.below(devices.len() as u64) as usize].seat.key;
    let change = match pen.rng.below(3) {
        0 if other != pen.seat => Change::RemoveDevice(other),
        1 => {
            let (seat, secret) = pen.false_seat();
            let consent = secret.sign(&seat.consent(journal.id));
            proposed.push(secret);
            Change::SeatDevice(seat, consent)
        }
        _ => Change::Rotate,
    };
    let motion = Motion::Change { proposer: pen.seat, nonce: pen.rng.u64(), change };
    let proposal = Proposal { prior: journal.epoch.state, motion };
    pen.say(journal.epoch.number, Body::Proposal(Box::new(proposal)))
}
