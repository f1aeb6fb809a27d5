//! An objection against all that can end its seat (R17, R18), on a production replica.
//!
//! The owner has one device, and a thief has another. Every order of five steps is tried, of
//! which one begins the wait of a deletion or a compaction.

use super::super::{People, Replica, seat};
use super::{Broken, Model, require, search};
use crate::chain::{Beginning, Commit};
use crate::crypto::{Rng, Signature, SigningSecret, threshold};
use crate::journal::{Opposition, Waiting};
use crate::limits::HEARD_SEATS_MAX;
use crate::proposal::{Change, Compaction, Motion, Proposal};
use crate::roster::{Genesis, Seat};
use crate::statement::{Body, Statement};
use crate::{Hash, SeatKey};

const STEPS_MAX: usize = 5;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Step {
    Begin,
    /// The owner objects to the wait,
    Object,
    /// or to the question that began it.
    ObjectToQuestion,
    /// or cancels, knowing only the genesis.
    Cancel,
    /// Her device replaces its key,
    NewKey,
    /// and says again what it objects to.
    Speak,
    /// The thief proposes a seat that claims her phone, and signs that it has no objection.
    Unseat,
    Rotate,
    /// A guardian change wins.
    Deal,
    /// She cancels with her last key, not having heard of the new one.
    CancelUnaware,
}

struct Objections {
    people: People,
    wait: Change,
    signature: threshold::GroupSignature,
}

/// A replica, and what the owner's device knows.
struct Play {
    replica: Replica,
    key: SeatKey,
    objections: Vec<Hash>,
}

impl Objections {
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

    /// The device with `key` replaces it as often as seats are heard, and returns the last one, which has spoken.
    fn crowd(&self, replica: &mut Replica, mut key: SeatKey) -> SeatKey {
        for seed in 0..=HEARD_SEATS_MAX {
            key = self.renew(replica, key, 100 + seed as u8);
        }
        replica.hear(&Statement::new(key, 0, 1, Body::Objections(Vec::new())));
        key
    }

    fn renew(&self, replica: &mut Replica, old: SeatKey, seed: u8) -> SeatKey {
        let card = replica.journal.epoch.device(old).unwrap().seat.card.clone();
        let fresh = Seat { card, ..seat(&SigningSecret::from_bytes([seed; 32])) };
        self.commit(replica, old, Change::SeatDevice(fresh.clone(), Signature::NONE));
        fresh.key
    }

    fn play(&self, steps: &[Step]) -> Play {
        let [thief, owner] = [0, 1].map(|device| &self.people.genesis.devices[device]);
        let (replica, mut names) = (self.people.replica(), [Hash([0; 32]); 2]);
        let mut play = Play { replica, key: owner.key, objections: Vec::new() };
        let mut last_key = owner.key;
        for (version, step) in (1..).zip(steps) {
            match step {
                Step::Begin => {
                    let question = self.commit(&mut play.replica, thief.key, self.wait.clone());
                    names = [Waiting::id_in(play.replica.journal.epoch.number), question];
                }
                Step::Object => play.objections = vec![names[0]],
                Step::ObjectToQuestion => play.objections = vec![names[1]],
                Step::Cancel | Step::CancelUnaware => {
                    play.objections = vec![Opposition::name_of_cancel(0, 0)];
                }
                Step::Deal => {
                    let Genesis { circle, deal, .. } = self.people.genesis.clone();
                    let deal = Change::Deal { circle, deal, heads: Vec::new() };
                    self.commit(&mut play.replica, thief.key, deal);
                }
                Step::Speak => {}
                Step::Rotate => drop(self.commit(&mut play.replica, thief.key, Change::Rotate)),
                Step::NewKey | Step::Unseat => {
                    let fresh = seat(&SigningSecret::from_bytes([version as u8; 32]));
                    let fresh = Seat { card: owner.card.clone(), ..fresh };
                    let proposer = if *step == Step::NewKey { play.key } else { thief.key };
                    last_key = std::mem::replace(&mut play.key, fresh.key);
                    self.commit(
                        &mut play.replica,
                        proposer,
                        Change::SeatDevice(fresh, Signature::NONE),
                    );
                }
            }
            if !matches!(step, Step::Begin | Step::Rotate | Step::NewKey | Step::Deal) {
                let is_hers = !steps[..version as usize].contains(&Step::Unseat);
                let body =
                    Body::Objections(if is_hers { play.objections.clone() } else { Vec::new() });
                let key = if *step == Step::CancelUnaware { last_key } else { play.key };
                play.replica.hear(&Statement::new(key, 0, version, body));
            }
        }
        play
    }
}

impl Model for Objections {
    type State = Vec<Step>;
    type Key = Vec<Step>;

    fn key(&self, steps: &Vec<Step>) -> Vec<Step> {
        let mut key = steps.clone();
        key.dedup_by(|next, last| next == last && !matches!(next, Step::NewKey));
        key
    }

    fn visit(&mut self, steps: &Vec<Step>) -> Result<Vec<Vec<Step>>, Broken> {
        use Step::*;
        let then = |next: &[Step]| {
            let next = next.iter().filter(|_| steps.len() < STEPS_MAX);
            Ok(next.map(|step| [steps, &[*step][..]].concat()).collect())
        };
        if !steps.contains(&Begin) {
            return then(&[Begin, Cancel, NewKey, Speak, Rotate]);
        }
        let Play { replica: Replica { mut rows, journal, .. }, objections, .. } = self.play(steps);
        let waiting =
            journal.root.compactions.waiting.first().ok_or("the chain cancels no more")?;
        let is_held = journal.opposition(&mut rows).unwrap().holds_back(waiting);
        let is_unseated = steps.contains(&Unseat);
        require(is_held || objections.is_empty(), "an objection is never lost")?;
        require(is_held || !is_unseated, "nothing ends once she can no longer object")?;
        let has_cause = !objections.is_empty() || is_unseated;
        require(has_cause || !is_held, "a wait that nobody opposes ends")?;
        then(&[Object, ObjectToQuestion, Cancel, NewKey, Speak, Unseat, Rotate])
    }
}

/// The same, with guardian changes and a device that has not heard of its new key.
struct AcrossDeals(Objections);

impl Model for AcrossDeals {
    type State = Vec<Step>;
    type Key = Vec<Step>;

    fn key(&self, steps: &Vec<Step>) -> Vec<Step> {
        steps.clone()
    }

    fn visit(&mut self, steps: &Vec<Step>) -> Result<Vec<Vec<Step>>, Broken> {
        use Step::*;
        let last = steps.iter().rfind(|it| matches!(it, NewKey | Cancel | Speak));
        let is_unaware = last == Some(&NewKey);
        let mut next = vec![Cancel, NewKey, Speak, Deal];
        next.extend(is_unaware.then_some(CancelUnaware));
        if steps.contains(&Begin) {
            let Play { replica: Replica { mut rows, journal, .. }, objections, .. } =
                self.0.play(steps);
            let opposition = journal.opposition(&mut rows).unwrap();
            let is_held = opposition.holds_back(&journal.root.compactions.waiting[0]);
            let may_be_unheard = is_unaware && steps.contains(&Deal);
            let has_cause = !objections.is_empty() || may_be_unheard;
            require(has_cause || !is_held, "a wait that nobody opposes ends")?;
            require(is_held || objections.is_empty(), "an objection is never lost")?;
            let is_heard = opposition.cancel.is_some() || objections.is_empty();
            require(is_heard, "the cancel of an earlier key is heard")?;
        } else {
            next.push(Begin);
        }
        let next = next.into_iter().filter(|_| steps.len() < STEPS_MAX);
        Ok(next.map(|step| [steps, &[step][..]].concat()).collect())
    }
}

#[test]
fn no_guardian_change_takes_an_earlier_keys_objection_with_it() {
    let compaction = Compaction { terms: Compaction::ASKED, logs: Vec::new() };
    for wait in [Change::Delete, Change::Compact(compaction)] {
        let signature = threshold::deal(&mut Rng::new([2; 32]), 5, 3).1.sign(b"", b"");
        let model = Objections { people: People::new(1), wait, signature };
        assert_eq!(search(AcrossDeals(model)), Ok(()));
    }
}

#[test]
fn no_end_of_a_seat_takes_an_objection_with_it() {
    let compaction = Compaction { terms: Compaction::ASKED, logs: Vec::new() };
    for wait in [Change::Delete, Change::Compact(compaction)] {
        let signature = threshold::deal(&mut Rng::new([2; 32]), 5, 3).1.sign(b"", b"");
        assert_eq!(search(Objections { people: People::new(1), wait, signature }), Ok(()));
    }
}

#[test]
fn a_removed_device_can_hold_back_only_the_waits_from_before_its_removal() {
    let signature = threshold::deal(&mut Rng::new([2; 32]), 5, 3).1.sign(b"", b"");
    let wait = Change::Compact(Compaction { terms: Compaction::UNASKED, logs: Vec::new() });
    let model = Objections { people: People::new(1), wait: wait.clone(), signature };
    let [owner, thief] = [0, 1].map(|device| model.people.genesis.devices[device].key);
    let mut replica = model.people.replica();
    for change in [wait.clone(), Change::RemoveDevice(thief), wait] {
        model.commit(&mut replica, owner, change);
    }
    let names = [Opposition::name_of_cancel(3, 1), Waiting::id_in(1), Waiting::id_in(3)];
    for (version, name) in (1..).zip(names) {
        replica.hear(&Statement::new(thief, 0, version, Body::Objections(vec![name])));
        let opposition = replica.journal.opposition(&mut replica.rows).unwrap();
        let waiting = replica.journal.root.compactions.waiting.iter();
        assert_eq!(Vec::from_iter(waiting.map(|it| opposition.holds_back(it))), [true, false]);
    }
}

/// Each order of the owner's new key, a wait, her old key's cancel and one or two guardian changes.
#[test]
fn a_cancel_by_the_last_key_outlasts_guardian_changes_and_an_older_key_is_not_heard_for_good() {
    let signature = threshold::deal(&mut Rng::new([2; 32]), 5, 3).1.sign(b"", b"");
    let model = Objections { people: People::new(1), wait: Change::Delete, signature };
    let Genesis { devices, circle, deal, .. } = model.people.genesis.clone();
    let deal = Change::Deal { circle, deal, heads: Vec::new() };
    let cancel = Body::Objections(vec![Opposition::name_of_cancel(0, 1)]);
    let cancel = Statement::new(devices[1].key, 0, 1, cancel);
    for order in itertools::Itertools::permutations("kwcdd".chars(), 5) {
        let (mut replica, mut key) = (model.people.replica(), devices[1].key);
        for step in &order {
            match step {
                'k' => key = model.renew(&mut replica, key, 1),
                'w' => drop(model.commit(&mut replica, devices[0].key, Change::Delete)),
                'c' => drop(replica.journal.keep_statement(&mut replica.rows, &cancel)),
                _ => drop(model.commit(&mut replica, devices[0].key, deal.clone())),
            }
        }
        let opposition = replica.journal.opposition(&mut replica.rows).unwrap();
        assert_eq!(opposition.cancel, Some(1), "{order:?}");
        model.renew(&mut replica, key, 2);
        let other = model.crowd(&mut replica, devices[0].key);
        model.commit(&mut replica, other, deal.clone());
        assert_eq!(replica.journal.hears_former(&mut replica.rows, cancel.author), Ok(false));
    }
}

/// Each order of a device's new key, a wait, its first key's cancel, its removal and two guardian changes.
#[test]
fn a_removed_devices_cancel_outlasts_guardian_changes_and_holds_no_later_wait() {
    let signature = threshold::deal(&mut Rng::new([2; 32]), 5, 3).1.sign(b"", b"");
    let wait = Change::Compact(Compaction { terms: Compaction::UNASKED, logs: Vec::new() });
    let model = Objections { people: People::new(1), wait: wait.clone(), signature };
    let Genesis { devices, circle, deal, .. } = model.people.genesis.clone();
    let deal = Change::Deal { circle, deal, heads: Vec::new() };
    let fresh = seat(&SigningSecret::from_bytes([1; 32]));
    let fresh = Seat { card: devices[1].card.clone(), ..fresh };
    let cancel = Body::Objections(vec![Opposition::name_of_cancel(0, 1)]);
    let cancel = Statement::new(devices[1].key, 0, 1, cancel);
    for order in itertools::Itertools::permutations("kwcrdd".chars(), 6) {
        let (mut replica, mut key) = (model.people.replica(), devices[1].key);
        let is_before_removal =
            |step| order.iter().take_while(|it| **it != 'r').any(|it| *it == step);
        for step in &order {
            match step {
                'k' if is_before_removal('k') => {
                    model.commit(
                        &mut replica,
                        key,
                        Change::SeatDevice(fresh.clone(), Signature::NONE),
                    );
                    key = fresh.key;
                }
                'k' => {}
                'w' => drop(model.commit(&mut replica, devices[0].key, wait.clone())),
                'c' => drop(replica.journal.keep_statement(&mut replica.rows, &cancel)),
                'r' => drop(model.commit(&mut replica, devices[0].key, Change::RemoveDevice(key))),
                _ => drop(model.commit(&mut replica, devices[0].key, deal.clone())),
            }
        }
        let opposition = replica.journal.opposition(&mut replica.rows).unwrap();
        let waiting = &replica.journal.root.compactions.waiting[0];
        assert_eq!(opposition.holds_back(waiting), is_before_removal('w'), "{order:?}");
    }
}

/// Each order of a device's two new keys, its first key's cancel, a wait, its removal, a guardian change,
/// and so many seats of another device that the first ones are no longer heard.
#[test]
fn a_cancel_that_is_no_longer_kept_still_holds_its_waits_back_and_no_later_one() {
    let signature = threshold::deal(&mut Rng::new([2; 32]), 5, 3).1.sign(b"", b"");
    let wait = Change::Compact(Compaction { terms: Compaction::UNASKED, logs: Vec::new() });
    let model = Objections { people: People::new(1), wait: wait.clone(), signature };
    let Genesis { devices, circle, deal, .. } = model.people.genesis.clone();
    let deal = Change::Deal { circle, deal, heads: Vec::new() };
    let cancel = Body::Objections(vec![Opposition::name_of_cancel(0, 1)]);
    let cancel = Statement::new(devices[1].key, 0, 1, cancel);
    let orders = itertools::Itertools::permutations("kkwrsd".chars(), 6);
    for order in std::collections::BTreeSet::from_iter(orders) {
        let mut replica = model.people.replica();
        let (mut other, mut key) = (devices[0].key, Some(devices[1].key));
        let mut is_opposed = false;
        replica.hear(&cancel);
        for (seed, step) in (1..).zip(&order) {
            match step {
                'k' => key = key.map(|key| model.renew(&mut replica, key, seed)),
                'w' => {
                    model.commit(&mut replica, other, wait.clone());
                    is_opposed = key.is_some();
                }
                'r' => {
                    model.commit(&mut replica, other, Change::RemoveDevice(key.take().unwrap()));
                }
                's' => other = model.crowd(&mut replica, other),
                _ => drop(model.commit(&mut replica, other, deal.clone())),
            }
            let opposition = replica.journal.opposition(&mut replica.rows).unwrap();
            if let Some(waiting) = replica.journal.root.compactions.waiting.first() {
                assert!(opposition.holds_back(waiting) || !is_opposed, "{order:?} at {seed}");
            }
        }
        model.commit(&mut replica, other, wait.clone());
        let opposition = replica.journal.opposition(&mut replica.rows).unwrap();
        assert!(!opposition.holds_back(&replica.journal.root.compactions.waiting[1]), "{order:?}");
    }
}

#[test]
fn a_silent_new_key_holds_back_no_wait_that_only_keys_whose_word_is_kept_have_seen() {
    use Step::*;
    let signature = threshold::deal(&mut Rng::new([2; 32]), 5, 3).1.sign(b"", b"");
    let model = Objections { people: People::new(1), wait: Change::Delete, signature };
    let Replica { mut rows, journal, .. } = model.play(&[NewKey, Deal, Begin, NewKey]).replica;
    let opposition = journal.opposition(&mut rows).unwrap();
    assert!(!opposition.holds_back(&journal.root.compactions.waiting[0]));
}
