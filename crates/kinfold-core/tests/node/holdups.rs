//! What `waits_for` says of each kind of hang, and that the people whom it names can end it.

use std::collections::BTreeSet;

use kinfold_core::crypto::Rng;
use kinfold_core::{HoldupStep as Step, *};

use crate::world::*;

const DAY_S: u64 = 24 * 3600;
const NEW: usize = SPARE[0];
const G: [usize; 5] = GUARDIANS;

fn holdups(world: &mut World, phone: usize, id: OperationId) -> Vec<Holdup> {
    world.call(phone, |node| node.waits_for(Some(id))).unwrap()
}

fn phones(world: &World, holdup: &Holdup) -> Vec<usize> {
    let index = |one: &Awaited| (0..PHONES).find(|it| world.peers[*it].key == one.phone).unwrap();
    holdup.people.iter().map(index).collect()
}

/// After a wake of `phone`: each step, how many must take it, who has not, and the days until it ends.
fn said(
    world: &mut World,
    phone: usize,
    id: OperationId,
) -> Vec<(Step, usize, Vec<usize>, Option<u64>)> {
    world.wake(&[phone]);
    let (all, now_s) = (holdups(world, phone, id), world.time(phone).wall_s);
    let days = |it: &Holdup| it.until_s.map(|at_s| (at_s + DAY_S / 2 - now_s) / DAY_S);
    all.iter().map(|it| (it.step, it.needed, phones(world, it), days(it))).collect()
}

fn asleep() -> World {
    let mut world = World::new(2);
    world.put(OWNER, "photo", &bytes(1, 300_000));
    world.run();
    world.only(&[]);
    world
}

/// A change in which `NEW` takes the last guardian's place.
fn replace_last(world: &mut World) -> OperationId {
    let mut holders = world.call(OWNER, Node::holders).unwrap();
    holders.guardians[4] = world.enlist(OWNER, Role::Guardian, &[NEW])[0];
    world.propose(OWNER, Operation::SetHolders(holders))
}

/// Lets days pass on which only these phones wake, until no other's seal key is fresh.
fn outlast_seal_keys(world: &mut World, awake: &[usize]) {
    for _ in 0..4 {
        world.pass(DAY_S);
        world.only(awake);
        world.only(&[]);
    }
}

/// Wakes just as many of the named people as are needed, until the operation is done. Returns the steps.
fn follow(world: &mut World, phone: usize, id: OperationId, rng: &mut Rng) -> BTreeSet<String> {
    let (mut steps, mut before) = (BTreeSet::new(), Vec::new());
    for _ in 0..20 {
        world.wake(&[phone]);
        if world.done(phone, id) {
            return steps;
        }
        let all = holdups(world, phone, id);
        assert!(!all.is_empty() && all != before, "nothing has come of {all:?}");
        for holdup in &all {
            steps.insert(format!("{:?}", holdup.step));
            let mut people = phones(world, holdup);
            for _ in 0..holdup.needed {
                let person = people.remove(rng.below(people.len() as u64) as usize);
                world.wake(&[person]);
                if holdup.step == Step::Yes {
                    let questions = world.call(person, Node::questions).unwrap();
                    assert!(questions.iter().any(|it| Some(&it.code) == holdup.code.as_ref()));
                    world.approve_all(&[person]);
                    world.run();
                }
            }
        }
        before = all;
    }
    panic!("it does not end: {before:?}");
}

#[test]
fn waking_just_the_named_people_moves_each_operation_on() {
    let mut steps = BTreeSet::new();
    for seed in 0..4 {
        let (mut world, rng) = (asleep(), &mut Rng::new([seed; 32]));
        let second = world.peers[SECOND].key;
        for operation in [Operation::Rotate, Operation::Compact, Operation::RemoveDevice(second)] {
            world.put(OWNER, "photo", b"replaced");
            world.only(&ROSTER[..1 + 6 * usize::from(operation == Operation::Compact)]);
            world.only(&[]);
            let id = world.propose(OWNER, operation);
            steps.extend(follow(&mut world, OWNER, id, rng));
        }
        outlast_seal_keys(&mut world, &[OWNER]);
        let id = replace_last(&mut world);
        steps.extend(follow(&mut world, OWNER, id, rng));
        world.only(&[G[0], G[1], G[2], G[3], NEW]);
        world.only(&[]);
        let id = world.recover(SPARE[1], &G[..1]);
        world.wake(&G[..1]);
        steps.extend(follow(&mut world, SPARE[1], id, rng));
        assert_eq!(holdups(&mut world, SPARE[1], id), []);
    }
    let steps = Vec::from_iter(steps).join(" ");
    assert_eq!(steps, "Base Closing Copy SealKey Share TakeOver Vote Yes");
}

#[test]
fn sleeping_guardians_are_named_and_so_is_the_queue() {
    let mut world = asleep();
    let [first, second] = [(); 2].map(|()| world.propose(OWNER, Operation::Rotate));
    assert_eq!(holdups(&mut world, OWNER, first)[0].step, Step::Sync);
    assert_eq!(said(&mut world, OWNER, first), [(Step::Vote, 3, G.to_vec(), None)]);
    world.wake(&G[..2]);
    assert_eq!(said(&mut world, OWNER, first), [(Step::Vote, 1, G[2..].to_vec(), None)]);
    assert_eq!(said(&mut world, OWNER, second), [(Step::Queue, 0, vec![], None)]);
    assert_eq!(world.call(OWNER, |node| node.waits_for(None)).unwrap().len(), 2);
    let unknown = world.call(OWNER, |node| node.waits_for(Some(OperationId(99))));
    assert!(matches!(unknown, Err(Error::NotFound(_))));
}

#[test]
fn a_guardian_change_names_each_deadline_and_keeps_it() {
    let mut world = asleep();
    let awake = [OWNER, G[0], G[1], G[2], G[4]];
    outlast_seal_keys(&mut world, &awake);
    let id = replace_last(&mut world);
    // The week began with the first challenge that it left unanswered.
    assert_eq!(said(&mut world, OWNER, id), [(Step::SealKey, 1, vec![G[3]], Some(4))]);
    world.pass(4 * DAY_S - 3600);
    assert_eq!(said(&mut world, OWNER, id), [(Step::SealKey, 1, vec![G[3]], Some(0))]);
    world.only(&[]);
    world.pass(2 * 3600);
    world.only(&awake);
    world.approve_all(&awake[1..]);
    world.run();
    let copy = |days| (Step::Copy, 1, vec![NEW], Some(days));
    assert_eq!(said(&mut world, OWNER, id), [copy(30), (Step::Share, 1, vec![G[3]], Some(7))]);
    assert_eq!(holdups(&mut world, OWNER, id)[1].people[0].trouble, Some(Trouble::Silent));
    world.only(&awake);
    world.pass_a_week();
    // It has more yeses than it needs.
    assert_eq!(world.call(OWNER, Node::questions).unwrap()[0].approvals, 4);
    assert_eq!(said(&mut world, OWNER, id), [copy(23)]);
    world.only(&[]);
    world.pass(23 * DAY_S);
    world.only(&awake);
    assert!(matches!(world.operation(OWNER, id), OperationState::Refused(_)));
}

#[test]
fn a_recovery_names_its_waiting_period_and_a_no() {
    let mut world = World::unfounded(2, |_| {});
    world.journal = world.found(OWNER, &[], &G, 2 * DAY_S);
    world.only(&ROSTER);
    world.only(&[]);
    let (id, journal) = (world.recover(NEW, &G[..2]), world.journal);
    let first = &holdups(&mut world, NEW, id)[0];
    assert!((first.step, first.needed) == (Step::Yes, 3) && first.code.is_some());
    world.wake(&[G[0], G[1], OWNER, G[2]]);
    let question = world.call(OWNER, Node::questions).unwrap()[0].id;
    world.call(G[2], |node| node.answer(journal, question, false)).unwrap();
    world.wake(&[G[2]]);
    let held = (Step::HeldYes, 2, G[..2].to_vec(), Some(2));
    assert_eq!(said(&mut world, NEW, id), [held, (Step::Yes, 1, G[2..].to_vec(), None)]);
    let last = holdups(&mut world, NEW, id).remove(1);
    assert_eq!(Vec::from_iter(last.people.iter().map(|it| it.has_declined)), [true, false, false]);
}

#[test]
fn an_objection_to_a_change_is_named_beside_the_lacking_yeses() {
    let mut world = World::new(2);
    let holders = world.call(OWNER, Node::holders).unwrap();
    let id = world.propose(OWNER, Operation::SetHolders(holders));
    world.run();
    let question = world.call(SECOND, Node::questions).unwrap().remove(0);
    world.call(SECOND, |node| node.object(question.id)).unwrap();
    world.run();
    assert_eq!(said(&mut world, OWNER, id), [(Step::Yes, 3, G.to_vec(), None)]);
    let Holdup { code, objections, .. } = holdups(&mut world, OWNER, id).remove(0);
    assert_eq!((code, objections), (Some(question.code), vec!["phone-1".into()]));
}

fn waiting_deletion() -> (World, OperationId) {
    let mut world = World::new(2);
    let id = world.propose(OWNER, Operation::Delete);
    world.run();
    world.approve_all(&G);
    world.run();
    assert!(world.done(OWNER, id));
    (world, id)
}

#[test]
fn a_deletion_names_its_wait_and_then_the_consent_or_the_second_yes() {
    let (mut world, id) = waiting_deletion();
    assert_eq!(said(&mut world, OWNER, id), [(Step::Wait, 0, vec![], Some(30))]);
    let elsewhere = world.call(SECOND, |node| node.waits_for(None)).unwrap();
    assert!(matches!(elsewhere[..], [Holdup { operation: None, step: Step::Wait, .. }]));
    world.pass(31 * DAY_S);
    world.only(&[&[OWNER], &G[..]].concat());
    world.approve_all(&G[..1]);
    world.run();
    let yeses = (Step::SecondYes, 2, G[1..].to_vec(), None);
    assert_eq!(said(&mut world, OWNER, id), [(Step::Consent, 1, vec![SECOND], None), yeses]);
    assert_eq!(holdups(&mut world, OWNER, id)[1].code, world.status(OWNER).release_code);
    world.only(&ROSTER);
    assert_eq!(world.status(OWNER).phase, Phase::Deleted);
    assert_eq!(holdups(&mut world, OWNER, id), []);
}

#[test]
fn an_objection_to_a_wait_is_named() {
    let (mut world, id) = waiting_deletion();
    world.only(&[SECOND]);
    world.propose(SECOND, Operation::CancelDeletion);
    world.run();
    world.wake(&[OWNER]);
    let all = holdups(&mut world, OWNER, id);
    assert!(
        matches!(&all[..], [Holdup { step: Step::Objection, objections, .. }] if *objections == ["phone-1"])
    );
}

#[test]
fn missing_facts_are_named_on_this_phone_and_on_a_newcomer() {
    let mut world = asleep();
    world.peers[NEW].node.as_mut().unwrap().set_metered(true);
    let id = replace_last(&mut world);
    world.only(&[&ROSTER[..], &[NEW]].concat());
    world.approve_all(&G);
    world.run();
    assert_eq!(said(&mut world, OWNER, id), [(Step::Copy, 1, vec![NEW], Some(30))]);

    world.only(&[]);
    world.peers[SECOND].disk.wipe();
    world.restart(SECOND);
    let id = world.propose(SECOND, Operation::Rotate);
    let lacking = &holdups(&mut world, SECOND, id)[0];
    assert_eq!((lacking.step, lacking.people.len()), (Step::Facts, 0));
    assert_eq!(said(&mut world, SECOND, id)[0].0, Step::Vote);
}
