//! An owner is told of each guardian that has failed, and no change waits for one that says so.

mod copies;
mod roles;
mod snapshots;

use kinfold_core::memory::Snapshot;
use kinfold_core::*;

use crate::agreement::change_guardians;
use crate::world::*;

const NEW: usize = SPARE[0];
const DAY_S: i64 = 24 * 3600;

fn put_back(world: &mut World, phone: usize, backup: &Snapshot) {
    world.peers[phone].disk.restore_everything(backup);
    world.restart(phone);
}

/// Changes the guardians, with a yes from 3, 4 and 5.
fn seat(world: &mut World, stay: &[usize], join: &[usize]) {
    let change = change_guardians(world, stay, join);
    world.run();
    world.approve_all(&[3, 4, 5]);
    world.run();
    assert!(world.done(OWNER, change), "{:?}", world.operation(OWNER, change));
}

/// Deals to the same guardians, of whom one sleeps throughout.
fn deal_past_a_sleeper(world: &mut World, guardians: &[usize]) {
    let change = change_guardians(world, guardians, &[]);
    for _ in 0..2 {
        world.run();
        world.approve_all(&[3, 4, 5]);
        world.pass_a_week();
    }
    assert!(world.done(OWNER, change), "{:?}", world.operation(OWNER, change));
}

/// The phones that the owner's status says to seat afresh.
fn unseated(world: &mut World) -> Vec<usize> {
    let members = world.status(OWNER).members;
    let needs_seat = |key| members.iter().any(|member| member.phone == key && member.needs_seat);
    (0..PHONES).filter(|phone| needs_seat(world.peers[*phone].key)).collect()
}

/// What the owner's status holds against each of the five guardians.
fn troubles(world: &mut World) -> Vec<Option<Trouble>> {
    let guardians = world.status(OWNER).members.into_iter().filter(|m| m.role == Role::Guardian);
    guardians.map(|guardian| guardian.trouble).collect()
}

fn set_day(world: &mut World, day: i64) {
    world.peers.iter_mut().for_each(|peer| peer.slept_s = (day * DAY_S) as u64);
}

#[test]
fn a_guardian_put_back_from_a_time_without_a_seat_tells_the_owner() {
    for (relays, phone) in [0, 2, 9].into_iter().flat_map(|relays| [(relays, NEW), (relays, 2)]) {
        let mut world = World::new(relays);
        if phone == 2 {
            seat(&mut world, &[3, 4, 5, 6], &[SPARE[1]]);
            assert_eq!(world.status(2).phase, Phase::Removed);
        }
        let backup = world.peers[phone].disk.snapshot();
        seat(&mut world, &[3, 4, 5, 6], &[phone]);
        assert!(unseated(&mut world).is_empty());

        world.set_online(phone, false);
        put_back(&mut world, phone, &backup);
        // Neither a restart nor the loss of the data folder makes it forget to ask.
        world.peers[phone].disk.wipe();
        world.restart(phone);
        match relays {
            0 => world.only(&[phone, OWNER]),
            _ => world.wake(&[phone, OWNER]),
        }
        assert_eq!(unseated(&mut world), [phone], "with {relays} relays");

        world.only(&[OWNER, 3, 4, 5, 6, phone]);
        seat(&mut world, &[3, 4, 5, 6], &[phone]);
        world.run_for(60_000);
        assert_eq!((unseated(&mut world), world.status(phone).phase), (vec![], Phase::Active));
    }
}

#[test]
fn forgotten_seats_are_found_on_a_relay_that_was_wiped_and_past_the_first_page() {
    let mut world = World::new(1);
    let backup = world.peers[NEW].disk.snapshot();
    let mut journals = Vec::new();
    for _ in 0..40 {
        world.peers[SPARE[1]].disk = Default::default();
        world.restart(SPARE[1]);
        journals.push(world.found(SPARE[1], &[], &[3, 4, 5, 6, NEW], 0));
        world.run();
    }
    world.only(&[]);
    put_back(&mut world, NEW, &backup);
    world.peers[PHONES].disk.wipe();
    world.restart(PHONES);
    world.wake(&[NEW, 3, NEW, 3]);
    for journal in journals {
        let members = world.call(3, |node| node.status(journal)).unwrap().members;
        assert!(members[5].needs_seat);
    }
    assert_eq!(world.call(NEW, |node| Ok(node.journals())), Ok(vec![]), "anyone can name a key");
}

#[test]
fn a_phone_tells_a_peer_that_searches_only_of_the_journals_that_name_it() {
    let mut world = World::new(0);
    let backup = world.peers[NEW].disk.snapshot();
    let mut others = Vec::new();
    for _ in 0..20 {
        world.peers[SPARE[1]].disk = Default::default();
        world.restart(SPARE[1]);
        others.push(world.found(SPARE[1], &[], &[OWNER, 3, 4, 5, 6], 0));
        world.only(&[SPARE[1], OWNER]);
    }
    world.only(&[OWNER, 3, 4, 5, 6, NEW]);
    seat(&mut world, &[3, 4, 5, 6], &[NEW]);
    world.only(&[]);
    put_back(&mut world, NEW, &backup);
    world.frames.clear();
    world.only(&[NEW, OWNER]);
    assert_eq!(unseated(&mut world), [NEW]);
    for (.., frame) in world.frames.iter().filter(|(_, to, _)| *to == NEW) {
        assert!(others.iter().all(|other| frame.windows(32).all(|bytes| bytes != other.0)));
    }
}

#[test]
fn only_a_phone_that_was_put_back_searches_and_only_on_thirty_days() {
    let mut world = World::new(3);
    let asks = |world: &mut World| {
        world.only(&[]);
        world.frames.clear();
        world.wake(&[NEW]);
        !world.frames.is_empty()
    };
    assert!(!asks(&mut world));
    let backup = world.peers[NEW].disk.snapshot();
    put_back(&mut world, NEW, &backup);
    let weeks = (0..40).filter(|week| {
        set_day(&mut world, 7 * week);
        asks(&mut world)
    });
    assert_eq!(weeks.count(), 30);
}

#[test]
fn a_guardian_that_is_gone_shows_as_silent_without_anyone_asking() {
    let mut world = World::new(2);
    world.put(OWNER, "note", b"hello");
    world.run();
    for day in 1..=20 {
        set_day(&mut world, day);
        world.wake(&[OWNER, 2, 3, 4, 5]);
        let silent = (day >= 9).then_some(Trouble::Silent);
        assert_eq!(troubles(&mut world), [None, None, None, None, silent], "on day {day}");
    }
    world.wake(&[6, OWNER]);
    assert_eq!(troubles(&mut world), [None; 5]);
    // A device that has heard nothing vouches for no recovery, and after a month for nobody.
    set_day(&mut world, 45);
    assert_eq!(world.call(OWNER, Node::health).unwrap().recoverable, None);
    set_day(&mut world, 51);
    assert_eq!(troubles(&mut world), [Some(Trouble::Silent); 5]);
}

#[test]
fn a_device_that_stays_online_with_nothing_to_do_still_challenges() {
    let mut world = World::new(2);
    world.only(&[OWNER, 2, 3, 4, 5]);
    world.run_for(15 * DAY_S as u64 * 1000);
    assert_eq!(troubles(&mut world), [None, None, None, None, Some(Trouble::Silent)]);
}

#[test]
fn a_guardian_that_cannot_catch_up_is_reported_until_it_can() {
    let mut world = World::new(1);
    world.only(&[SECOND, 2]);
    world.put(SECOND, "note", b"only these two have it");
    world.run();
    world.only(&[]);
    for victim in [2, PHONES] {
        world.peers[victim].disk.wipe();
        world.restart(victim);
    }
    world.wake(&[OWNER, 2, OWNER]);
    assert_eq!((world.status(2).phase, unseated(&mut world)), (Phase::CatchingUp, vec![2]));
    assert_eq!(troubles(&mut world)[0], Some(Trouble::DataLost));

    world.wake(&[SECOND, OWNER]);
    assert_eq!(troubles(&mut world)[0], Some(Trouble::CatchingUp));
    assert!(unseated(&mut world).is_empty());
    world.wake(&[2, OWNER]);
    assert_eq!((world.status(2).phase, troubles(&mut world)[0]), (Phase::Active, None));
}

#[test]
fn a_change_ends_when_its_newcomer_says_that_it_lost_the_key() {
    // A present guardian that has accepted again is a newcomer too.
    for (relays, phone) in [0, 2, 9].into_iter().flat_map(|relays| [(relays, NEW), (relays, 2)]) {
        let mut world = World::new(relays);
        let backup = world.peers[phone].disk.snapshot();
        let mut guardians = [3, 4, 5, 6].map(|phone| world.peers[phone].key).to_vec();
        guardians.extend(world.enlist(OWNER, Role::Guardian, &[phone]));
        put_back(&mut world, phone, &backup);
        world.run();
        let holders = Holders { guardians, friends: Vec::new(), threshold: 3, wait_s: 0 };
        let change = world.propose(OWNER, Operation::SetHolders(holders));
        let later = world.propose(OWNER, Operation::Rotate);
        world.run_for(20_000);

        let state = world.operation(OWNER, change);
        let named = format!("\"phone-{phone}\" lost the key");
        assert!(
            matches!(&state, OperationState::Refused(why) if why.contains(&named)),
            "{state:?}"
        );
        assert!(world.done(OWNER, later));
        assert_eq!(world.call(3, Node::questions), Ok(vec![]));
        assert_eq!(world.call(OWNER, Node::admitted).unwrap().len(), 0);
        seat(&mut world, &[3, 4, 5, 6], &[phone]);
    }
}

#[test]
fn a_change_that_lost_leaves_no_acceptance_to_hold_up_the_next() {
    let mut world = World::new(2);
    world.set_online(2, false);
    let loser = change_guardians(&mut world, &[3, 4, 5, 6], &[2]);
    world.run();
    let same = world.call(SECOND, Node::holders).unwrap();
    let winner = world.propose(SECOND, Operation::SetHolders(same));
    world.run();
    world.approve_all(&[3, 4, 5]);
    world.pass_a_week();
    assert!(world.done(SECOND, winner));
    assert!(matches!(world.operation(OWNER, loser), OperationState::Refused(_)));
    deal_past_a_sleeper(&mut world, &GUARDIANS);
}

#[test]
fn an_acceptance_holds_up_no_change_once_another_device_has_seated_its_phone() {
    let mut world = World::new(2);
    let cancelled = change_guardians(&mut world, &[3, 4, 5, 6], &[NEW]);
    world.call(OWNER, |node| node.cancel(cancelled)).unwrap();
    world.propose(OWNER, Operation::Rotate);
    world.run();
    let mut holders = world.call(SECOND, Node::holders).unwrap();
    holders.guardians[0] = world.enlist(SECOND, Role::Guardian, &[NEW])[0];
    let winner = world.propose(SECOND, Operation::SetHolders(holders));
    world.run();
    world.approve_all(&[3, 4, 5]);
    world.run();
    assert!(world.done(SECOND, winner));
    world.set_online(NEW, false);
    deal_past_a_sleeper(&mut world, &[NEW, 3, 4, 5, 6]);
}

#[test]
fn an_acceptance_that_was_admitted_during_a_change_outlives_it() {
    let mut world = World::new(2);
    let backup = world.peers[NEW].disk.snapshot();
    let change = change_guardians(&mut world, &[3, 4, 5, 6], &[NEW]);
    world.run();
    world.only(&[]);
    world.approve_all(&[3, 4, 5]);
    put_back(&mut world, NEW, &backup);
    world.enlist(OWNER, Role::Guardian, &[NEW]);
    world.only(&[OWNER, 3, 4, 5, 6]);
    assert!(world.done(OWNER, change));
    assert_eq!(world.call(OWNER, Node::admitted).unwrap().len(), 1);
}

#[test]
fn a_withdrawn_change_leaves_no_acceptance_to_hold_up_the_next() {
    let mut world = World::new(2);
    world.set_online(2, false);
    let backup = world.peers[NEW].disk.snapshot();
    world.set_online(NEW, false);
    let withdrawn = change_guardians(&mut world, &[3, 4, 5], &[2, NEW]);
    put_back(&mut world, NEW, &backup);
    world.set_online(NEW, true);
    world.run_for(20_000);
    let OperationState::Refused(why) = world.operation(OWNER, withdrawn) else { panic!() };
    assert!(why.ends_with("\"phone-2\" gets a new seat only if admitted again"), "{why}");
    deal_past_a_sleeper(&mut world, &GUARDIANS);
}

#[test]
fn a_change_that_wins_though_its_newcomer_lost_the_key_is_not_called_refused() {
    let mut world = World::new(2);
    let backup = world.peers[NEW].disk.snapshot();
    let change = change_guardians(&mut world, &[3, 4, 5, 6], &[NEW]);
    world.run();
    world.only(&[]);
    world.approve_all(&[3, 4, 5]);
    put_back(&mut world, NEW, &backup);
    world.wake(&[3, 4, 5, NEW, OWNER]);
    assert!(matches!(world.operation(OWNER, change), OperationState::Proposed(_)));
    world.only(&[OWNER, 3, 4, 5, 6, NEW]);
    assert!(world.done(OWNER, change));
    assert_eq!(unseated(&mut world), [NEW]);
}

#[test]
fn a_recovery_with_too_few_approvers_holds_up_no_second_try() {
    let mut world = World::new(2);
    let first = world.recover(NEW, &[2, 3]);
    world.run();
    let second = world.recover(NEW, &[4, 5, 6]);
    world.run();
    assert!(first == second && world.done(NEW, second));
}
