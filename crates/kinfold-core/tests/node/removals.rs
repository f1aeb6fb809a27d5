//! The removal of a device waits for nothing that was queued before it, and ends in a commit.

mod leaving;
mod model;

use kinfold_core::limits::{APPROVALS_MAX, DEVICE_PROPOSALS_MAX, OPERATIONS_MAX};
use kinfold_core::*;

use crate::agreement::change_guardians;
use crate::world::*;

fn remove(world: &mut World, phone: usize) -> OperationId {
    world.propose(OWNER, Operation::RemoveDevice(world.peers[phone].key))
}

#[test]
fn a_removal_passes_an_unanswered_question_and_a_full_queue() {
    let asks: [&dyn Fn(&mut World) -> OperationId; 2] =
        [&|world| world.propose(OWNER, Operation::Compact), &|world| {
            change_guardians(world, &GUARDIANS[1..], &[SPARE[0]])
        }];
    for ask in asks {
        let mut world = World::new(1);
        let asked = ask(&mut world);
        world.run();
        let rest: Vec<_> =
            (1..OPERATIONS_MAX).map(|_| world.propose(OWNER, Operation::Rotate)).collect();
        let removal = remove(&mut world, SECOND);
        world.run();
        assert!(world.done(OWNER, removal));
        assert_eq!(
            (world.status(2).epoch.unwrap(), world.status(SECOND).phase),
            (1, Phase::Removed)
        );

        world.approve_all(&GUARDIANS);
        world.run_for(60_000);
        assert!(world.done(OWNER, asked) && rest.iter().all(|id| world.done(OWNER, *id)));
    }
}

#[test]
fn cancelled_questions_leave_room_for_a_removal() {
    let mut world = World::new(1);
    for _ in 0..2 * DEVICE_PROPOSALS_MAX {
        let change = change_guardians(&mut world, &GUARDIANS, &[]);
        world.run();
        world.call(OWNER, |node| node.cancel(change)).unwrap();
    }
    let removal = remove(&mut world, SECOND);
    world.run();
    assert!(world.done(OWNER, removal));
}

#[test]
fn a_removal_that_loses_to_the_guardian_change_that_it_passed_is_made_again() {
    let mut world = World::new(1);
    let change = change_guardians(&mut world, &GUARDIANS, &[]);
    world.run();
    world.only(&[]);
    world.only(&[OWNER]);
    world.set_online(PHONES, false);
    world.only(&[OWNER, 6]);
    let removal = remove(&mut world, SECOND);
    world.run();
    world.only(&[2, 3, 4]);
    world.approve_all(&[2, 3, 4]);
    world.run();
    assert_eq!(world.status(2).epoch.unwrap(), 1);
    world.set_online(PHONES, true);
    world.only(&[]);
    world.only(&[OWNER, 2, 3, 4]);
    assert!(world.done(OWNER, change) && world.done(OWNER, removal));
}

#[test]
fn a_removal_takes_the_adding_of_its_device_along() {
    let mut world = World::new(1);
    let phone = world.enlist(OWNER, Role::Device, &[SPARE[0]])[0];
    let compaction = world.propose(OWNER, Operation::Compact);
    let addition = world.propose(OWNER, Operation::AddDevice(phone));
    remove(&mut world, SPARE[0]);
    world.run();
    assert!(matches!(world.operation(OWNER, addition), OperationState::Refused(_)));
    world.call(OWNER, |node| node.cancel(compaction)).unwrap();
    world.run();

    world.only(&[OWNER]);
    let addition = world.propose(OWNER, Operation::AddDevice(phone));
    world.propose(OWNER, Operation::Compact);
    world.run();
    let removal = remove(&mut world, SPARE[0]);
    world.only(&ROSTER);
    assert!(matches!(world.operation(OWNER, addition), OperationState::Refused(_)));
    assert!(world.done(OWNER, removal));
    assert!(world.status(2).members.iter().all(|member| member.phone != phone));
}

#[test]
fn a_removal_follows_its_own_devices_addition_that_a_quorum_had_approved() {
    for (cancels, rotations) in [(false, 0), (true, 0), (true, DEVICE_PROPOSALS_MAX - 1)] {
        let mut world = World::new(1);
        world.only(&[]);
        let addition = add_tablet(&mut world, OWNER);
        world.wake(&[OWNER, 2, 3, 4]);
        cancels.then(|| world.call(OWNER, |node| node.cancel(addition)).unwrap());
        // These use up the epoch's proposals, so that no bar can follow.
        for _ in 0..rotations {
            let rotation = world.propose(OWNER, Operation::Rotate);
            world.wake(&[OWNER]);
            world.call(OWNER, |node| node.cancel(rotation)).unwrap();
        }
        let removal = remove(&mut world, TABLET);
        world.wake(&[OWNER]);
        world.only(&GUARDIANS);
        assert!(has_tablet(&mut world) && !world.done(OWNER, removal));
        world.only(&ROSTER);
        assert!(world.done(OWNER, removal) && !has_tablet(&mut world));
        assert_eq!(world.done(OWNER, addition), !cancels);
    }
}

#[test]
fn a_removal_follows_a_cancelled_addition_that_wins_all_the_same() {
    for cancels_first in [false, true] {
        let (mut world, tablet) = (World::new(1), SPARE[0]);
        let phone = world.enlist(OWNER, Role::Device, &[tablet])[0];
        world.only(&[OWNER]);
        let addition = world.propose(OWNER, Operation::AddDevice(phone));
        world.run();
        let removal = (!cancels_first).then(|| remove(&mut world, tablet));
        world.call(OWNER, |node| node.cancel(addition)).unwrap();
        let removal = removal.unwrap_or_else(|| remove(&mut world, tablet));
        world.run();
        world.only(&ROSTER);
        assert!(world.done(OWNER, removal), "{:?}", world.operation(OWNER, removal));
    }
}

#[test]
fn another_devices_addition_that_has_lost_an_epoch_does_not_outlive_the_removal() {
    for is_out_again in [false, true] {
        let (mut world, tablet) = (World::new(2), SPARE[0]);
        let phone = world.enlist(SECOND, Role::Device, &[tablet])[0];
        world.only(&[]);
        world.propose(OWNER, Operation::Rotate);
        world.wake(&[OWNER, 2, 3, 4]);
        world.propose(SECOND, Operation::AddDevice(phone));
        world.wake(&[SECOND, OWNER]);
        remove(&mut world, tablet);
        world.wake(&GUARDIANS.repeat(2));
        if is_out_again {
            // Each reaches another mailbox.
            for (device, dead) in [(SECOND, PHONES), (OWNER, PHONES + 1)] {
                world.only(&[]);
                world.set_online(dead, false);
                world.only(&[device]);
                world.run_for(60_000);
                world.only(&[]);
                world.set_online(dead, true);
            }
        }
        world.wake(&ROSTER.repeat(8));
        assert_eq!(world.status(2).epoch, Some(2));
        assert!(world.status(2).members.iter().all(|member| member.phone != phone));

        world.wake(&[tablet]);
        world.enlist(SECOND, Role::Device, &[tablet]);
        let addition = world.propose(SECOND, Operation::AddDevice(phone));
        world.wake(&ROSTER.repeat(8));
        assert!(world.done(SECOND, addition));
        assert!(world.status(2).members.iter().any(|member| member.phone == phone));
    }
}

const TABLET: usize = SPARE[0];

fn add_tablet(world: &mut World, device: usize) -> OperationId {
    let phone = world.enlist(device, Role::Device, &[TABLET])[0];
    world.propose(device, Operation::AddDevice(phone))
}

fn has_tablet(world: &mut World) -> bool {
    world.status(2).members.iter().any(|member| member.phone == world.peers[TABLET].key)
}

#[test]
fn a_device_that_has_spent_its_proposals_on_a_barred_phone_can_still_propose() {
    let stolen = World::new(1).peers[SECOND].key;
    for operation in [Operation::RemoveDevice(stolen), Operation::Rotate, Operation::ReplaceKey] {
        let mut world = World::new(1);
        remove(&mut world, TABLET);
        world.run();
        let phone = world.enlist(OWNER, Role::Device, &[TABLET])[0];
        for nonce in 0..DEVICE_PROPOSALS_MAX as u64 {
            world.call(OWNER, |node| liar::earlier::propose_addition(node, phone, nonce)).unwrap();
        }
        world.run();
        assert_eq!(world.status(2).epoch, Some(1));
        let asked = world.propose(OWNER, operation.clone());
        world.run();
        assert!(world.done(OWNER, asked) && !has_tablet(&mut world), "{operation:?}");
        let devices = world.status(2).members.into_iter().filter(|it| it.role == Role::Device);
        assert_eq!(devices.count() == 1, matches!(operation, Operation::RemoveDevice(_)));
    }
}

/// The second device's addition of the tablet is out, and is about to lose to a rotation.
fn with_a_losing_addition() -> World {
    let mut world = World::new(2);
    world.only(&[]);
    world.propose(OWNER, Operation::Rotate);
    world.wake(&[OWNER, 2, 3, 4]);
    add_tablet(&mut world, SECOND);
    world.wake(&[SECOND]);
    world
}

#[test]
fn an_addition_that_is_done_before_its_device_hears_of_the_removal_is_undone() {
    for undoer in [OWNER, SECOND] {
        let mut world = with_a_losing_addition();
        let removal = remove(&mut world, TABLET);
        world.wake(&GUARDIANS.repeat(2));
        for (phones, dead) in [(&ROSTER[..1], PHONES), (&ROSTER[1..], PHONES + 1)] {
            world.only(&[]);
            world.set_online(dead, false);
            world.only(phones);
            world.run_for(60_000);
            world.only(&[]);
            world.set_online(dead, true);
        }
        assert!(matches!(world.operation(OWNER, removal), OperationState::Proposed(_)));
        assert!(has_tablet(&mut world));
        world.only(&[&[undoer][..], &GUARDIANS].concat());
        assert!(!has_tablet(&mut world), "phone {undoer}");

        world.only(&[&[OWNER][..], &GUARDIANS].concat());
        assert!(world.done(OWNER, removal));

        // If the second device has not undone it, it wakes only once the tablet has turned up.
        world.wake(&[undoer]);
        world.wake(&[TABLET]);
        add_tablet(&mut world, undoer);
        world.only(&[&[undoer][..], &GUARDIANS].concat());
        world.only(&ROSTER);
        assert!(has_tablet(&mut world), "phone {undoer}");
    }
}

#[test]
fn a_removal_on_a_phone_that_is_online_stops_an_addition_that_has_lost_an_epoch() {
    let mut world = with_a_losing_addition();
    world.only(&[&[OWNER][..], &GUARDIANS].concat());
    let removal = remove(&mut world, TABLET);
    world.run();
    assert!(world.done(OWNER, removal));
    world.only(&ROSTER);
    assert_eq!(world.status(2).epoch, Some(2));
}

#[test]
fn an_older_data_folder_does_not_change_whether_an_adder_had_heard_of_the_removal() {
    for has_heard in [true, false] {
        let mut world = World::new(2);
        world.only(&[]);
        let backup = world.peers[SECOND].disk.snapshot();
        remove(&mut world, TABLET);
        world.only(&[&[OWNER][..], &GUARDIANS].concat());
        world.wake(if has_heard { &[SECOND] } else { &[] });
        add_tablet(&mut world, SECOND);
        world.run();
        world.only(&GUARDIANS);
        match has_heard {
            true => world.peers[SECOND].disk.restore_data(&backup),
            false => world.peers[SECOND].disk.wipe(),
        }
        world.restart(SECOND);
        world.only(&ROSTER);
        assert_eq!(has_tablet(&mut world), has_heard);
    }
}

#[test]
fn a_sleepers_unwanted_addition_costs_the_phone_no_seat_that_it_was_given_later() {
    let mut world = with_a_losing_addition();
    remove(&mut world, TABLET);
    let others = [&[OWNER][..], &GUARDIANS].concat();
    world.only(&others);
    let addition = add_tablet(&mut world, OWNER);
    world.run();
    assert!(world.done(OWNER, addition));
    world.only(&ROSTER);
    assert!(has_tablet(&mut world));
}

#[test]
fn an_addition_that_had_not_left_its_device_does_not_outlive_the_removal() {
    for was_device in [false, true] {
        let mut world = World::new(2);
        if was_device {
            add_tablet(&mut world, SECOND);
            world.run();
            world.only(&[SECOND]);
            world.propose(SECOND, Operation::RemoveDevice(world.peers[TABLET].key));
            world.run();
            world.only(&GUARDIANS);
            world.wake(&[TABLET]);
        }
        world.only(&[]);
        let addition = add_tablet(&mut world, SECOND);
        remove(&mut world, TABLET);
        world.wake(&[OWNER]);
        world.only(&ROSTER);
        assert!(matches!(world.operation(SECOND, addition), OperationState::Refused(_)));
        assert!(!has_tablet(&mut world));
    }
}

#[test]
fn a_bar_outlasts_its_remover() {
    let mut world = World::new(2);
    world.only(&[]);
    let addition = add_tablet(&mut world, SECOND);
    remove(&mut world, TABLET);
    world.propose(OWNER, Operation::RemoveDevice(world.peers[OWNER].key));
    world.only(&[&[OWNER][..], &GUARDIANS].concat());
    assert_eq!(world.status(OWNER).phase, Phase::Removed);
    world.only(&ROSTER);
    assert!(matches!(world.operation(SECOND, addition), OperationState::Refused(_)));
    assert!(!has_tablet(&mut world));
}

#[test]
fn an_addition_goes_ahead_behind_its_own_devices_removal_even_a_cancelled_one() {
    for cancels in [false, true] {
        let mut world = World::new(1);
        world.only(&[OWNER]);
        let removal = remove(&mut world, TABLET);
        world.run();
        cancels.then(|| world.call(OWNER, |node| node.cancel(removal)).unwrap());
        let addition = add_tablet(&mut world, OWNER);
        world.only(&ROSTER);
        assert!(world.done(OWNER, addition) && has_tablet(&mut world));
    }
}

#[test]
fn guardians_that_have_spent_their_free_approvals_on_barred_additions_meet_on_the_bar() {
    let (mut world, adders) = (World::unfounded(1, |_| {}), [SECOND, SPARE[1]]);
    world.journal = world.found(OWNER, &adders, &GUARDIANS, 0);
    world.only(&[&ROSTER[..], &adders].concat());
    world.only(&[]);
    for device in adders {
        for _ in 0..APPROVALS_MAX / 4 {
            let addition = add_tablet(&mut world, device);
            world.wake(&[device]);
            world.call(device, |node| node.cancel(addition)).unwrap();
        }
    }
    world.wake(&[2, 3]);
    let removal = remove(&mut world, TABLET);
    world.only(&[OWNER, 2, 3, 4]);
    assert!(world.done(OWNER, removal));
    assert_eq!(world.status(2).epoch, Some(1));
}

#[test]
fn a_phone_that_a_recovery_has_replaced_shows_its_settled_values_beside_an_orphan() {
    let mut world = World::new(1);
    world.put(OWNER, "note", b"one");
    world.run();
    world.only(&[SPARE[0], 2, 3, 4]);
    world.recover(SPARE[0], &[2, 3, 4]);
    world.run_for(60_000);
    world.put(OWNER, "note", b"two");
    world.only(&[OWNER]);
    assert_eq!(world.status(OWNER).phase, Phase::Removed);
    assert_eq!(world.settled(OWNER, "note"), [b"one"]);
}

/// How a sleeper gets a third device's saves, and not the commit of its removal.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Way {
    WipedRelays,
    CutOffRelay,
    Directly,
}

const WAYS: [Way; 3] = [Way::WipedRelays, Way::CutOffRelay, Way::Directly];

/// The third device deletes `will` and overwrites `iban`, after its removal if it `is_stolen`. The sleeper
/// then saves `key`.
fn with_a_save_on_top(way: Way, is_stolen: bool, key: &str, value: &[u8]) -> World {
    let (mut world, third) = (World::unfounded(2, |_| {}), SPARE[0]);
    world.journal = world.found(OWNER, &[SECOND, third], &GUARDIANS, 0);
    ["will", "iban"].into_iter().for_each(|key| _ = world.put(OWNER, key, b"first"));
    world.only(&[&ROSTER[..], &[third]].concat());
    world.only(&[&[OWNER][..], &GUARDIANS].concat());
    world.set_online(PHONES, false);
    let removal = is_stolen.then(|| remove(&mut world, third));
    world.run_for(60_000);
    assert!(removal.is_none_or(|it| world.done(OWNER, it)));
    world.only(&[]);
    world.set_online(PHONES, way != Way::Directly);
    world.set_online(PHONES + 1, way == Way::WipedRelays);
    for relay in (PHONES..PHONES + 2).filter(|_| way == Way::WipedRelays) {
        world.peers[relay].disk.wipe();
        world.restart(relay);
    }
    world.call(third, |node| node.delete(&"will".into())).unwrap();
    world.put(third, "iban", b"third");
    world.only(&[third, SECOND]);
    world.only(&[]);
    world.restart(SECOND);
    assert_eq!(world.get(SECOND, "iban", Scope::Latest).unwrap(), [b"third"]);
    let save = world.put(SECOND, key, value);
    (PHONES..PHONES + 2).for_each(|relay| world.set_online(relay, true));
    world.only(&ROSTER);
    world.run_for(60_000);
    assert!(world.acked(SECOND, save));
    world
}

fn will_and_iban(world: &mut World, phone: usize) -> [Vec<u8>; 2] {
    ["will", "iban"].map(|key| world.settled(phone, key).concat())
}

fn save_on_top(way: Way, is_stolen: bool, key: &str) -> [Vec<u8>; 2] {
    will_and_iban(&mut with_a_save_on_top(way, is_stolen, key, b"second"), OWNER)
}

#[test]
fn a_sleepers_save_of_another_key_settles_nothing_of_a_thiefs() {
    for way in WAYS {
        assert_eq!(save_on_top(way, true, "other"), [b"first"; 2], "{way:?}");
    }
}

#[test]
fn nor_does_a_large_one_or_a_wipe_or_a_recovery_afterwards() {
    for (way, size) in itertools::iproduct!(WAYS, [6, 200_000]) {
        let mut world = with_a_save_on_top(way, true, "other", &bytes(1, size));
        world.peers[OWNER].disk.wipe();
        world.restart(OWNER);
        world.run_for(60_000);
        assert_eq!(will_and_iban(&mut world, OWNER), [b"first"; 2], "{way:?}, {size}");
        let recovery = world.recover(SPARE[1], &GUARDIANS);
        world.only(&[&GUARDIANS[..], &[SPARE[1]]].concat());
        world.run_for(60_000);
        assert!(world.done(SPARE[1], recovery));
        assert_eq!(will_and_iban(&mut world, SPARE[1]), [b"first"; 2], "{way:?}, {size}");
        assert!(world.settled(SPARE[1], "other") == [bytes(1, size)]);
    }
}

#[test]
fn an_honest_devices_saves_settle_all_the_same_and_the_sleeper_replaces_them() {
    for way in WAYS {
        assert_eq!(save_on_top(way, false, "other"), [&b""[..], b"third"], "{way:?}");
        assert_eq!(save_on_top(way, false, "iban"), [&b""[..], b"second"], "{way:?}");
    }
}

#[test]
fn a_sleepers_edit_of_a_thiefs_value_settles_none_of_his_writes() {
    for way in WAYS {
        assert_eq!(save_on_top(way, true, "iban"), [&b"first"[..], b"second"], "{way:?}");
    }
}
