//! Consents and objections against all that can end a seat (R17, R18), on a production replica.
//!
//! The owner has one device, and a thief has another. Every order of five steps is tried, of which
//! one begins the wait of a deletion or a compaction. The thief consents with every seat that he has.

use super::super::{People, Replica, seat};
use super::{Broken, Model, require, search};
use crate::chain::{Beginning, Commit};
use crate::consent::{Consent, Signed};
use crate::crypto::{Rng, Signature, SigningSecret, threshold};
use crate::journal::{Opposition, Waiting};
use crate::limits::GENERATION_BRANCHES_MAX;
use crate::proposal::{Change, Compaction, Motion, Proposal};
use crate::roster::{Genesis, Seat};
use crate::statement::{Body, Letter, Statement};
use crate::{Hash, SeatKey};

const STEPS_MAX: usize = 5;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Step {
    Begin,
    /// The owner's device consents, having been used.
    Agree,
    /// It objects to the wait,
    Object,
    /// or to the question that began it,
    ObjectToQuestion,
    /// or cancels, knowing only the genesis.
    Cancel,
    /// It replaces its key.
    NewKey,
    /// The thief proposes a seat that claims her phone.
    Unseat,
    /// He removes her device.
    Remove,
    /// He seats another of his own.
    Seat,
    /// A guardian change wins.
    Deal,
}

use Step::*;

struct Objections {
    people: People,
    wait: Change,
    signature: threshold::GroupSignature,
}

impl Objections {
    fn new(wait: Change) -> Self {
        let signature = threshold::deal(&mut Rng::new([2; 32]), 5, 3).1.sign(b"", b"");
        Self { people: People::new(1), wait, signature }
    }

    fn commit(
        &self,
        Replica { rows, journal, .. }: &mut Replica,
        proposer: SeatKey,
        change: Change,
    ) -> Hash {
        let motion = Motion::Change { proposer, nonce: 0, change };
        let proposal = Proposal { prior: journal.epoch.state, motion };
        let (next, id) = (journal.epoch.follow(&proposal).unwrap(), proposal.id());
        let commit = Commit { proposal, signature: self.signature.clone(), closings: Vec::new() };
        journal.begin(rows, &Beginning::Commit(commit), next).unwrap();
        id.hash
    }

    /// Gives the phone of `old` a new key, on the word of `proposer`.
    fn reseat(&self, replica: &mut Replica, proposer: SeatKey, old: SeatKey, seed: u8) -> SeatKey {
        let card = replica.journal.epoch.device(old).unwrap().seat.card.clone();
        let fresh = Seat { card, ..seat(&SigningSecret::from_bytes([seed; 32])) };
        self.commit(replica, proposer, Change::SeatDevice(fresh.clone(), Signature::NONE));
        fresh.key
    }

    fn deal(&self) -> Change {
        let Genesis { circle, deal, .. } = self.people.genesis.clone();
        Change::Deal { circle, deal, heads: Vec::new() }
    }

    fn play(&self, steps: &[Step]) -> Replica {
        let [thief, mut hers] = [0, 1].map(|device| self.people.genesis.devices[device].key);
        let (mut replica, mut question) = (self.people.replica(), Hash([0; 32]));
        let third = self.people.genesis.devices[2].key;
        self.commit(&mut replica, thief, Change::RemoveDevice(third));
        let consent = |replica: &Replica| {
            let waiting = replica.journal.root.compactions.waiting.iter();
            let to = |it: &Waiting| Consent { epoch: it.epoch, deletes: it.deletes, is_used: true };
            Signed(waiting.map(to).collect()).body()
        };
        for (version, step) in (1..).zip(steps) {
            let (seed, mut body) = (version as u8, None);
            match step {
                Begin => question = self.commit(&mut replica, thief, self.wait.clone()),
                Agree => body = Some(consent(&replica)),
                Object => {
                    let wait = replica.journal.first_wait().map(Waiting::id_in);
                    body = Some(Body::Objections(Vec::from_iter(wait)));
                }
                ObjectToQuestion => body = Some(Body::Objections(vec![question])),
                Cancel => body = Some(Body::Objections(vec![Opposition::name_of_cancel(0, 0)])),
                NewKey => hers = self.reseat(&mut replica, hers, hers, seed),
                Unseat => _ = self.reseat(&mut replica, thief, hers, seed),
                Remove => _ = self.commit(&mut replica, thief, Change::RemoveDevice(hers)),
                Seat => {
                    let his = seat(&SigningSecret::from_bytes([seed; 32]));
                    self.commit(&mut replica, thief, Change::SeatDevice(his, Signature::NONE));
                }
                Deal => _ = self.commit(&mut replica, thief, self.deal()),
            }
            body.map(|body| replica.hear(&Statement::new(hers, 0, version, body)));
        }
        for device in replica.journal.epoch.devices.clone().iter().filter(|it| it.seat.key != hers)
        {
            replica.hear(&Statement::new(device.seat.key, 0, 1, consent(&replica)));
        }
        replica
    }
}

impl Model for Objections {
    type State = Vec<Step>;
    type Key = Vec<Step>;

    fn key(&self, steps: &Vec<Step>) -> Vec<Step> {
        let mut key = steps.clone();
        key.dedup_by(|next, last| next == last && *next != NewKey);
        key
    }

    fn visit(&mut self, steps: &Vec<Step>) -> Result<Vec<Vec<Step>>, Broken> {
        let is_unseated = |steps: &[Step]| steps.iter().any(|it| matches!(it, Unseat | Remove));
        let mut next = vec![Seat, Deal];
        next.extend([Cancel, NewKey, Unseat, Remove].into_iter().filter(|_| !is_unseated(steps)));
        if let Some(begun) = steps.iter().position(|it| *it == Begin) {
            let Replica { mut rows, journal, .. } = self.play(steps);
            // A removal has cancelled a deletion.
            let Some(waiting) = journal.root.compactions.waiting.first() else { return Ok(vec![]) };
            let has_consent = journal.consents(&mut rows).unwrap().case(waiting).has_consent();
            let said = steps.rsplit(|it| *it == NewKey).next().unwrap_or_default();
            let expected = match is_unseated(&steps[..begun]) {
                false => said.contains(&Agree) && !is_unseated(steps),
                // Guardians have said yes since, to the wait or to a roster with two of his devices.
                true => {
                    let dealt = steps.iter().rposition(|it| *it == Deal).unwrap_or(0);
                    !waiting.unasked || steps[..dealt].iter().any(|it| matches!(it, Seat | Unseat))
                }
            };
            require(has_consent == expected, "it takes her consent, or yeses after she has gone")?;

            let is_no = |it: &Step| matches!(it, Object | ObjectToQuestion | Cancel);
            let objects = steps.iter().any(is_no);
            let is_held = journal.opposition(&mut rows).unwrap().objects;
            require(is_held == (objects && !is_unseated(steps)), "a device's objection holds")?;
            if objects && steps[begun..].contains(&Remove) {
                require(journal.is_opposed(&mut rows).unwrap(), "a removal hides no objection")?;
            }
            if !is_unseated(steps) {
                next.extend([Agree, Object]);
                next.extend((!waiting.unasked).then_some(ObjectToQuestion));
            }
        } else {
            next.push(Begin);
        }
        let next = next.into_iter().filter(|_| steps.len() < STEPS_MAX);
        Ok(next.map(|step| [steps, &[step][..]].concat()).collect())
    }
}

fn compaction(terms: u64) -> Change {
    Change::Compact(Compaction { terms, logs: Vec::new() })
}

#[test]
fn no_change_of_seats_makes_a_consent_or_hides_an_objection() {
    for wait in [Change::Delete, compaction(Compaction::ASKED), compaction(Compaction::UNASKED)] {
        assert_eq!(search(Objections::new(wait)), Ok(()));
    }
}

#[test]
fn a_consent_in_advance_fits_no_compaction() {
    for (wait, fits) in [(Change::Delete, true), (compaction(Compaction::ASKED), false)] {
        let mut replica = Objections::new(wait).play(&[Begin]);
        let hers = replica.journal.epoch.devices[1].seat.key;
        let signed = Signed(vec![Consent { epoch: 2, deletes: true, is_used: false }]);
        replica.hear(&Statement::new(hers, 0, 1, signed.body()));
        let Replica { mut rows, journal, .. } = replica;
        let case = journal.consents(&mut rows).unwrap().case(&journal.root.compactions.waiting[0]);
        assert_eq!(case.has_consent(), fits);
    }
}

#[test]
fn a_thiefs_seats_push_neither_a_removed_device_nor_its_objection_out() {
    let model = Objections::new(compaction(Compaction::UNASKED));
    let [mut thief, hers] = [0, 1].map(|device| model.people.genesis.devices[device].key);
    let mut replica = model.play(&[Begin, Cancel, Remove]);
    for seed in 0..2 * GENERATION_BRANCHES_MAX as u8 {
        thief = model.reseat(&mut replica, thief, thief, 100 + seed);
    }
    let Replica { mut rows, journal, .. } = replica;
    assert_eq!(journal.removal_of_objector(&mut rows, 2), Ok(Some(3)));
    let devices = journal.devices_since(&mut rows, 0).unwrap();
    let last_keys = Vec::from_iter(devices.iter().map(|seats| seats.last().unwrap().seat.key));
    assert!(last_keys.contains(&hers) && last_keys.contains(&thief));
}

#[test]
fn an_objection_that_only_an_earlier_release_would_keep_is_left_out() {
    let model = Objections::new(compaction(Compaction::UNASKED));
    let mut kept = model.play(&[Cancel, Remove]);
    let item = kept
        .journal
        .root
        .recent
        .iter()
        .find(|it| it.slot.kind == crate::statement::Kind::Objections);
    let (item, thief) = (*item.unwrap(), model.people.genesis.devices[0].key);
    let said = kept.journal.statement(&mut kept.rows, item.slot).unwrap().unwrap();
    (0..2).for_each(|_| _ = model.commit(&mut kept, thief, model.deal()));
    let digest = kept.journal.digest();
    kept.rows.put(&kept.journal.slot_key(item.slot), &said).unwrap();
    kept.journal.root.recent.insert(0, item);
    kept.snapshot();
    let loaded = crate::journal::Journal::load(&mut kept.rows, model.people.id).unwrap();
    assert!(kept.journal.digest() != digest && loaded.digest() == digest);
}
