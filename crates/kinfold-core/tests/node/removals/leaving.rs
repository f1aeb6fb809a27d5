//! A device whose removal has been asked for gets no facts (R11).

use itertools::{Itertools, iproduct};
use kinfold_core::*;

use super::{TABLET, remove};
use crate::cells;
use crate::world::*;

const STOLEN: usize = SECOND;
const NEAR: usize = PHONES;
const FAR: usize = PHONES + 1;
const PHOTO_BYTES: usize = 1_500_000;

fn has_read(world: &mut World, value: &[u8]) -> bool {
    world.get(STOLEN, "password", Scope::Latest).unwrap().iter().any(|it| it == value)
}

/// Whether the stolen device has been sent any run of the owner's phone since frame `first`.
fn was_sent_facts(world: &World, first: usize, owner: LogId) -> bool {
    let frames = world.frames[first..].iter().filter(|it| it.1 == STOLEN);
    frames
        .flat_map(|it| tap::lineages(&it.2, world.journal))
        .any(|it| it.place.0.seat == owner.seat)
}

/// Leaves these phones online, and the stolen one, with only these relays in reach.
fn meet(world: &mut World, phones: &[usize], relays: &[usize]) {
    world.only(&[]);
    [NEAR, FAR].into_iter().for_each(|it| world.set_online(it, relays.contains(&it)));
    world.only(&[&[STOLEN], phones].concat());
    world.run_for(30_000);
}

fn worlds() -> impl Iterator<Item = (&'static str, World)> {
    let one_down = || {
        let mut world = World::new(2);
        world.set_online(NEAR, false);
        world
    };
    let all: [(_, fn() -> World); 4] = [
        ("two relays", || World::new(2)),
        ("one is down", one_down),
        ("no relays", || World::new(0)),
        ("a service", cells::founded),
    ];
    all.into_iter().map(|(name, make)| (name, make()))
}

#[test]
fn the_stolen_device_never_gets_the_next_password_which_is_acknowledged_before_the_commit() {
    for (is_online, size) in iproduct!([true, false], [20, PHOTO_BYTES]) {
        for (name, mut world) in worlds() {
            let (case, secret) = ((name, is_online, size), bytes(7, size));
            world.only(if is_online { &[OWNER, STOLEN] } else { &[STOLEN] });
            let (first, removal) = (world.frames.len(), remove(&mut world, STOLEN));
            let save = world.put(OWNER, "password", &secret);
            for guardian in [2, 3, 4] {
                world.only(&[OWNER, STOLEN, guardian]);
                world.run_for(60_000);
            }
            assert!(world.acked(OWNER, save) && !world.done(OWNER, removal), "{case:?}");
            world.only(&ROSTER);
            world.run_for(60_000);
            assert!(world.done(OWNER, removal), "{case:?}");
            assert!(!was_sent_facts(&world, first, save.log), "{case:?}");
        }
    }
}

#[test]
fn a_wake_that_is_cut_at_any_frame_leaves_no_save_without_the_proposal() {
    for (is_behind, frames) in iproduct!([false, true], 0..40) {
        let mut world = World::new(2);
        if is_behind {
            // The near mailbox misses a commit, and so can take no proposal until it has that.
            world.set_online(NEAR, false);
            world.propose(OWNER, Operation::Rotate);
            world.run_for(60_000);
        }
        meet(&mut world, &[], &[FAR]);
        remove(&mut world, STOLEN);
        is_behind.then(|| world.only(&[OWNER]));
        world.only(&[]);
        world.put(OWNER, "password", b"new");
        world.set_online(NEAR, true);
        world.set_online(OWNER, true);
        world.run_frames(frames);
        world.vanish(OWNER);
        meet(&mut world, &[], &[NEAR, FAR]);
        assert!(!has_read(&mut world, b"new"), "{is_behind}, {frames}");
    }
}

#[test]
fn a_transfer_that_is_under_way_brings_no_later_save() {
    for (name, mut world) in worlds() {
        world.only(&[OWNER]);
        world.put(OWNER, "film", &bytes(1, 8 * PHOTO_BYTES));
        world.run_for(60_000);
        world.set_online(STOLEN, true);
        let is_fetching = |world: &World, first: usize| {
            world.frames[first..].iter().any(|it| it.1 == STOLEN && it.2.len() > 50_000)
        };
        let first = world.frames.len();
        while !is_fetching(&world, first) {
            world.run_frames(1);
        }
        world.hold_frames(STOLEN);
        remove(&mut world, STOLEN);
        world.put(OWNER, "password", b"new");
        world.run_for(1_500);
        world.release_frames();
        world.run_for(60_000);
        assert!(!has_read(&mut world, b"new"), "{name}");
    }
}

#[test]
fn nor_does_any_order_of_meetings() {
    let meetings: [(&[usize], &[usize]); 5] = [
        (&[OWNER], &[NEAR]),
        (&[OWNER, 2], &[]),
        (&[2], &[FAR]),
        (&[2, 3], &[]),
        (&[3], &[NEAR, FAR]),
    ];
    for order in meetings.iter().permutations(3) {
        let mut world = World::new(2);
        world.only(&[]);
        remove(&mut world, STOLEN);
        world.put(OWNER, "password", b"new");
        order.iter().for_each(|(phones, relays)| meet(&mut world, phones, relays));
        assert!(!has_read(&mut world, b"new"), "{order:?}");
    }
}

#[test]
fn a_leaving_device_still_saves_and_gets_no_facts_by_removing_its_remover() {
    let mut world = World::new(2);
    world.only(&[OWNER, STOLEN]);
    remove(&mut world, STOLEN);
    world.put(OWNER, "password", b"new");
    world.run();
    world.put(STOLEN, "note", b"still taken");
    world.run_for(60_000);
    assert_eq!(world.get(OWNER, "note", Scope::Latest).unwrap(), [b"still taken"]);
    assert!(!has_read(&mut world, b"new"));

    world.propose(STOLEN, Operation::RemoveDevice(world.peers[OWNER].key));
    world.run_for(60_000);
    assert!(!has_read(&mut world, b"new"), "he has read it");
}

/// The thief has the first phone here, and strikes first. His own rotation ends that epoch, and he sleeps.
fn cut_off_by_a_sleeper(mut world: World) -> World {
    world.only(&[]);
    world.propose(OWNER, Operation::Rotate);
    world.wake(&[OWNER, 2, 3, 4]);
    remove(&mut world, SECOND);
    world.put(OWNER, "password", b"new");
    world.wake(&[OWNER]);
    world.only(&GUARDIANS);
    world.run_for(60_000);
    assert_eq!(world.status(3).epoch, Some(1));
    world
}

#[test]
fn a_device_that_a_sleeper_has_cut_off_is_told_and_gets_all_back_by_removing_that_one() {
    for world in [World::new(2), cells::founded()] {
        let mut world = cut_off_by_a_sleeper(world);
        world.restart(SECOND);
        world.wake(&[SECOND]);
        let key = world.peers[SECOND].key;
        assert!(world.peers[SECOND].events.contains(&Event::Leaving(key)));
        assert!(world.status(SECOND).members.iter().any(|it| it.phone == key && it.leaving));
        assert!(!has_read(&mut world, b"new"));

        let removal = world.propose(SECOND, Operation::RemoveDevice(world.peers[OWNER].key));
        let save = world.put(SECOND, "note", b"hers");
        world.only(&ROSTER[1..]);
        world.run_for(60_000);
        assert!(world.done(SECOND, removal) && world.acked(SECOND, save));
        assert!(has_read(&mut world, b"new"));
    }
}

/// R11 demands this wait, since nobody can tell which of the two is stolen.
#[test]
#[should_panic(expected = "it waits for the sleeper")]
fn known_issue_a_device_gets_facts_while_its_remover_sleeps() {
    let mut world = cut_off_by_a_sleeper(World::new(2));
    world.only(&ROSTER[1..]);
    world.pass_a_week();
    world.run_for(60_000);
    assert_eq!(world.status(SECOND).epoch, Some(1));
    assert_eq!(world.fact_ids(NEAR), world.fact_ids(OWNER));
    assert!(has_read(&mut world, b"new"), "it waits for the sleeper");
}

#[test]
fn so_does_one_that_has_lost_its_data_folder() {
    for mut world in [World::new(2), cells::founded()] {
        world.put(SECOND, "note", b"precious");
        world.run();
        assert_eq!(world.settled(SECOND, "note"), [b"precious"]);
        let mut world = cut_off_by_a_sleeper(world);
        world.peers[SECOND].disk.wipe();
        world.restart(SECOND);
        world.wake(&[SECOND]);
        assert_eq!(world.status(SECOND).phase, Phase::CatchingUp);

        let removal = world.propose(SECOND, Operation::RemoveDevice(world.peers[OWNER].key));
        world.only(&ROSTER[1..]);
        world.run_for(60_000);
        assert!(world.done(SECOND, removal));
        assert_eq!(world.settled(SECOND, "note"), [b"precious"]);
    }
}

#[test]
fn a_device_that_listens_gets_the_facts_once_its_removal_is_cancelled() {
    for world in [World::new(2), cells::founded()] {
        let mut world = cut_off_by_a_sleeper(world);
        world.only(&[SECOND]);
        world.run_for(600_000);
        assert!(!has_read(&mut world, b"new"));
        let (removal, _) = world.call(OWNER, |node| Ok(node.operations())).unwrap().remove(0);
        world.call(OWNER, |node| node.cancel(removal)).unwrap();
        world.set_online(OWNER, true);
        world.run_for(5_000);
        assert!(has_read(&mut world, b"new"));
    }
}

#[test]
fn nor_does_a_phone_that_it_proposes_as_a_guardian() {
    for ((is_first, is_cancelled), (name, mut world)) in iproduct!([true, false], [false, true])
        .flat_map(|it| worlds().map(move |world| (it, world)))
    {
        let newcomer = SPARE[0];
        world.only(&[OWNER, STOLEN, newcomer]);
        if is_cancelled {
            // Nobody can take a proposal back, so this removal is only in the letter.
            use_up_proposals(&mut world);
        }
        let mut holders = world.call(STOLEN, Node::holders).unwrap();
        holders.guardians[0] = world.enlist(STOLEN, Role::Guardian, &[newcomer])[0];
        let early = (!is_first).then(|| remove(&mut world, STOLEN));
        world.propose(STOLEN, Operation::SetHolders(holders));
        world.run_for(30_000);
        let removal = early.unwrap_or_else(|| remove(&mut world, STOLEN));
        let save = world.put(OWNER, "password", b"new");
        let has_save = |world: &mut World| {
            world.only(&[]);
            world.only(&[OWNER, STOLEN, newcomer]);
            world.run_for(60_000);
            let frames = world.frames.iter().filter(|it| it.1 == newcomer);
            frames
                .flat_map(|it| tap::lineages(&it.2, world.journal))
                .any(|it| it.chain.contains(&save.fact))
        };
        assert!(!has_save(&mut world), "{name}, {is_first}");
        if is_cancelled {
            world.call(OWNER, |node| node.cancel(removal)).unwrap();
        } else {
            world.propose(STOLEN, Operation::RemoveDevice(world.peers[OWNER].key));
        }
        assert_eq!(has_save(&mut world), is_cancelled, "{name}, {is_first}");
    }
}

/// Leaves the owner's phone no place for a proposal in this epoch.
fn use_up_proposals(world: &mut World) {
    for _ in 0..limits::DEVICE_PROPOSALS_MAX {
        let rotation = world.propose(OWNER, Operation::Rotate);
        world.run();
        world.call(OWNER, |node| node.cancel(rotation)).unwrap();
    }
}

#[test]
fn a_removal_that_loses_its_epoch_holds_again_before_the_next_save_leaves() {
    let mut world = World::new(2);
    world.only(&[]);
    world.propose(STOLEN, Operation::Rotate);
    world.wake(&[STOLEN, 2, 3, 4]);
    remove(&mut world, STOLEN);
    world.wake(&[OWNER, 2, 3, 4, 2, 3]);
    assert_eq!(world.status(3).epoch, Some(1));
    world.put(OWNER, "password", b"new");
    meet(&mut world, &[OWNER], &[NEAR, FAR]);
    assert!(!has_read(&mut world, b"new"));
}

#[test]
fn nor_does_a_mailbox_that_has_missed_the_commit_bring_a_save_from_before_it() {
    let mut world = World::new(2);
    world.only(&[]);
    world.set_online(FAR, false);
    let removal = remove(&mut world, STOLEN);
    world.wake(&[OWNER]);
    let save = world.put(OWNER, "password", b"new");
    world.wake(&[2, 3, 4].repeat(4));
    world.wake(&[OWNER]);
    assert!(world.done(OWNER, removal) && !world.acked(OWNER, save));

    meet(&mut world, &[], &[FAR]);
    let first = world.frames.len();
    world.set_online(OWNER, true);
    world.run_for(30_000);
    assert!(!was_sent_facts(&world, first, save.log));
    world.only(&GUARDIANS);
    world.wake(&[OWNER]);
    assert!(world.acked(OWNER, save));
}

#[test]
fn a_stolen_device_gets_no_later_save_though_its_own_proposal_beats_the_removal() {
    for first in [Operation::Rotate, Operation::ReplaceKey] {
        for (name, mut world) in worlds().filter(|it| it.0 != "no relays") {
            world.only(&[]);
            world.propose(STOLEN, first.clone());
            world.wake(&[STOLEN, 2, 3, 4]);
            remove(&mut world, STOLEN);
            world.put(OWNER, "password", b"new");
            world.wake(&[OWNER, 2, 3, 4, 2, 3]);
            assert_eq!(world.status(3).epoch, Some(1));
            for guardians in [&[][..], &GUARDIANS] {
                world.only(&[&[STOLEN], guardians].concat());
                world.run_for(60_000);
                assert!(!has_read(&mut world, b"new"), "he has read it: {name}, {first:?}");
            }
        }
    }
}

#[test]
fn nor_does_a_second_stolen_device_whose_removal_waits_behind_the_first() {
    for frames in 0..30 {
        let mut world = with_a_tablet();
        world.only(&[OWNER]);
        remove(&mut world, TABLET);
        world.run();
        world.only(&[]);
        remove(&mut world, STOLEN);
        world.put(OWNER, "password", b"new");
        world.set_online(OWNER, true);
        world.run_frames(frames);
        world.vanish(OWNER);
        meet(&mut world, &[], &[NEAR, FAR]);
        assert!(!has_read(&mut world, b"new"), "he has read it: {frames}");
    }
}

#[test]
fn nor_does_one_whose_remover_is_behind() {
    let mut world = World::new(2);
    world.only(&[]);
    world.set_online(NEAR, false);
    world.put(OWNER, "note", b"shown");
    world.wake(&[OWNER, 2, 3, 4]);
    world.only(&[]);
    remove(&mut world, STOLEN);
    world.put(OWNER, "password", b"new");
    let old = world.peers[OWNER].disk.snapshot();
    world.wake(&[OWNER]);
    assert_eq!(world.settled(OWNER, "note"), [b"shown"]);
    world.only(&[]);
    world.peers[OWNER].disk.restore_data(&old);
    world.restart(OWNER);
    // That mailbox has neither the removal nor the receipts that the owner's phone has lost.
    meet(&mut world, &[OWNER], &[NEAR]);
    assert_eq!(world.status(OWNER).phase, Phase::CatchingUp);
    assert!(!has_read(&mut world, b"new"), "he has read it");
    world.only(&[2, 3, 4]);
    world.run_for(60_000);
    world.only(&[SECOND, OWNER]);
    assert_eq!(world.settled(OWNER, "password"), [b"new"]);
}

#[test]
fn a_removal_that_cannot_be_proposed_in_this_epoch_holds_no_save_back() {
    let mut world = World::new(1);
    world.only(&[OWNER]);
    use_up_proposals(&mut world);
    let removal = remove(&mut world, STOLEN);
    let save = world.put(OWNER, "password", b"new");
    world.wake(&[OWNER, 2, 3, 4, OWNER]);
    assert_eq!(world.operation(OWNER, removal), OperationState::Queued);
    assert!(world.acked(OWNER, save));
    world.wake(&[STOLEN]);
    assert!(!has_read(&mut world, b"new"), "he has read it");
}

/// The tablet seats the second phone again, which is then stolen. Its rotation beats the owner's removal.
fn assert_reseated_thief_reads_nothing(world: &mut World) {
    let relays = [NEAR, FAR];
    let phone = world.enlist(TABLET, Role::Device, &[STOLEN])[0];
    let addition = world.propose(TABLET, Operation::AddDevice(phone));
    world.only(&[&ROSTER[1..], &[TABLET]].concat());
    world.run_for(60_000);
    assert!(world.done(TABLET, addition));
    world.only(&[]);
    let rotation = world.propose(STOLEN, Operation::Rotate);
    world.wake(&[STOLEN, 2, 3, 4]);
    let removal = remove(world, STOLEN);
    world.put(OWNER, "password", b"new");
    world.wake(&[OWNER, 2, 3, 4, 2, 3]);
    meet(world, &GUARDIANS, &relays);
    assert!(world.done(STOLEN, rotation));
    assert!(!has_read(world, b"new"), "he has read it");
    meet(world, &ROSTER, &relays);
    assert!(world.done(OWNER, removal));
}

fn with_a_tablet() -> World {
    let mut world = World::unfounded(2, |_| {});
    world.journal = world.found(OWNER, &[STOLEN, TABLET], &GUARDIANS, 0);
    world.only(&[&ROSTER[..], &[TABLET]].concat());
    world
}

#[test]
fn nor_does_one_that_was_removed_and_seated_again_while_its_remover_slept() {
    for first_remover in [TABLET, OWNER] {
        let mut world = with_a_tablet();
        world.only(&[first_remover]);
        world.propose(first_remover, Operation::RemoveDevice(world.peers[STOLEN].key));
        world.run();
        world.only(&[&ROSTER[1..], &[TABLET]].concat());
        world.run_for(60_000);
        assert_eq!(world.status(STOLEN).phase, Phase::Removed);
        assert_reseated_thief_reads_nothing(&mut world);
    }
}

#[test]
fn a_phone_is_added_again_only_once_a_sleepers_removal_of_it_has_ended() {
    let mut world = with_a_tablet();
    let awake = [&ROSTER[..], &[TABLET]].concat();
    world.only(&[]);
    remove(&mut world, STOLEN);
    world.wake(&[OWNER, 2, 3, 4]);
    world.propose(TABLET, Operation::RemoveDevice(world.peers[STOLEN].key));
    world.wake(&[TABLET]);
    world.only(&ROSTER);
    world.run_for(60_000);
    assert_eq!(world.status(STOLEN).phase, Phase::Removed);

    let phone = world.enlist(OWNER, Role::Device, &[STOLEN])[0];
    let refusal = world.call(OWNER, |node| node.propose(Operation::AddDevice(phone))).unwrap_err();
    assert!(matches!(&refusal, Error::Refused(why) if why.contains("still asks")), "{refusal}");
    world.only(&awake);
    world.run_for(60_000);
    let phone = world.enlist(OWNER, Role::Device, &[STOLEN])[0];
    let addition = world.propose(OWNER, Operation::AddDevice(phone));
    world.put(OWNER, "password", b"new");
    world.run_for(60_000);
    assert!(world.done(OWNER, addition) && has_read(&mut world, b"new"));
}

/// The owner's new key beats her removal, of which the far mailbox hears nothing. Then `saver` changes the password.
fn assert_new_key_hides_no_removal(mut world: World, saver: usize) -> (World, Head) {
    world.only(&[]);
    world.set_online(FAR, false);
    world.propose(OWNER, Operation::ReplaceKey);
    world.wake(&[OWNER, 2, 3, 4]);
    remove(&mut world, STOLEN);
    world.wake(&[OWNER, saver]);
    let save = world.put(saver, "password", b"new");
    world.run();
    world.wake(&[2, 3, 4, 2, 3]);
    assert_eq!(world.status(3).epoch, Some(1));
    world.set_online(FAR, true);
    world.only(&GUARDIANS);
    world.run_for(60_000);
    meet(&mut world, &[], &[FAR]);
    assert!(!has_read(&mut world, b"new"), "he has read it");
    (world, save)
}

#[test]
fn nor_does_a_mailbox_that_missed_the_letter_before_the_removers_new_key_won() {
    let (mut world, save) = assert_new_key_hides_no_removal(World::new(2), OWNER);
    meet(&mut world, &ROSTER, &[NEAR, FAR]);
    assert!(world.acked(OWNER, save) && !has_read(&mut world, b"new"));
}

#[test]
fn a_third_devices_save_is_kept_from_a_thief_though_the_removers_new_key_wins() {
    let (mut world, save) = assert_new_key_hides_no_removal(with_a_tablet(), TABLET);
    // The remover still sleeps.
    world.wake(&[TABLET]);
    assert!(world.acked(TABLET, save));
    meet(&mut world, &[&ROSTER[..], &[TABLET]].concat(), &[NEAR, FAR]);
    assert_eq!(world.status(STOLEN).phase, Phase::Removed);
    assert!(!has_read(&mut world, b"new"), "he has read it");
}

#[test]
fn so_is_one_that_it_makes_after_that_key_has_won_wherever_its_wake_is_cut() {
    for (is_wiped, frames) in iproduct!([false, true], (0..20).chain([1_000])) {
        let (mut world, _) = assert_new_key_hides_no_removal(with_a_tablet(), TABLET);
        meet(&mut world, &[TABLET], &[NEAR]);
        if is_wiped {
            world.peers[TABLET].disk.wipe();
            world.restart(TABLET);
            meet(&mut world, &[TABLET], &[NEAR]);
        }
        meet(&mut world, &[], &[]);
        world.peers[FAR].disk.wipe();
        world.restart(FAR);
        world.put(TABLET, "password", b"newer");
        meet(&mut world, &[], &[FAR]);
        world.set_online(TABLET, true);
        world.run_frames(frames);
        world.vanish(TABLET);
        meet(&mut world, &[], &[FAR]);
        assert!(!has_read(&mut world, b"newer"), "he has read it: {is_wiped}, {frames}");
    }
}

/// Only the guardians, or only the tablet, hear of the removal before the owner's new key has won.
#[test]
fn so_is_it_if_the_third_device_or_the_guardians_have_missed_the_letter() {
    for guardians_hear in [true, false] {
        let mut world = with_a_tablet();
        meet(&mut world, &[], &[NEAR]);
        world.only(&[]);
        world.propose(OWNER, Operation::ReplaceKey);
        world.wake(&[OWNER, 2, 3, 4]);
        remove(&mut world, STOLEN);
        if guardians_hear {
            world.wake(&[OWNER]);
        } else {
            meet(&mut world, &[OWNER, TABLET], &[]);
            meet(&mut world, &[], &[NEAR]);
            world.only(&[]);
        }
        world.wake(&[2, 3, 4, 2, 3]);
        assert_eq!(world.status(3).epoch, Some(1));
        world.put(TABLET, "password", b"new");
        world.wake(&[TABLET, 2, 3, 4]);
        meet(&mut world, &GUARDIANS, &[FAR]);
        assert!(!has_read(&mut world, b"new"), "he has read it: {guardians_hear}");
    }
}

#[test]
fn an_echo_ends_when_the_remover_cancels_though_the_third_device_sleeps() {
    let (mut world, _) = assert_new_key_hides_no_removal(with_a_tablet(), TABLET);
    let operations = world.call(OWNER, |node| Ok(node.operations())).unwrap();
    let removal = operations.iter().map(|it| it.0).max_by_key(|it| it.0).unwrap();
    world.call(OWNER, |node| node.cancel(removal)).unwrap();
    meet(&mut world, &ROSTER, &[NEAR, FAR]);
    assert!(has_read(&mut world, b"new"));
}

/// The owner's new key is out. One guardian echoes her removal and then sleeps, and she cancels it.
fn cancelled_behind_an_echo() -> World {
    let mut world = with_a_tablet();
    world.only(&[]);
    world.propose(OWNER, Operation::ReplaceKey);
    world.wake(&[OWNER, 2, 3, 4]);
    let removal = remove(&mut world, STOLEN);
    world.wake(&[OWNER, 6]);
    world.call(OWNER, |node| node.cancel(removal)).unwrap();
    world.wake(&[OWNER]);
    world
}

#[test]
fn an_old_echo_does_not_revive_a_removal_that_was_cancelled_before_the_new_key_won() {
    let mut world = cancelled_behind_an_echo();
    world.wake(&[2, 3, 4, 2, 3]);
    assert_eq!(world.status(3).epoch, Some(1));
    world.put(TABLET, "password", b"new");
    meet(&mut world, &[&GUARDIANS[..], &[TABLET]].concat(), &[NEAR, FAR]);
    assert!(has_read(&mut world, b"new"));
}

#[test]
#[should_panic(expected = "the tablet keeps it back")]
fn known_issue_a_device_that_has_missed_the_cancel_heeds_no_old_echo() {
    let mut world = cancelled_behind_an_echo();
    world.wake(&[2, 3, 4, 2, 3]);
    assert_eq!(world.status(3).epoch, Some(1));
    meet(&mut world, &[&GUARDIANS[..], &[TABLET]].concat(), &[NEAR, FAR]);
    meet(&mut world, &[TABLET], &[]);
    world.put(TABLET, "password", b"new");
    world.run_for(30_000);
    assert!(has_read(&mut world, b"new"), "the tablet keeps it back");
}

#[test]
fn a_mailbox_that_has_only_the_cancel_heeds_the_echo_of_a_further_removal() {
    let mut world = cancelled_behind_an_echo();
    world.set_online(FAR, false);
    remove(&mut world, STOLEN);
    world.wake(&[OWNER, TABLET]);
    world.put(TABLET, "password", b"new");
    world.wake(&[TABLET, 2, 3, 4, 2, 3]);
    assert_eq!(world.status(3).epoch, Some(1));
    meet(&mut world, &GUARDIANS, &[FAR]);
    assert!(!has_read(&mut world, b"new"), "he has read it");
}

#[test]
fn a_save_that_waited_for_the_removers_new_key_leaves_though_another_proposal_wins() {
    let mut world = World::new(2);
    world.only(&[]);
    world.propose(STOLEN, Operation::Rotate);
    world.wake(&[STOLEN, 2, 3, 4]);
    world.propose(OWNER, Operation::ReplaceKey);
    world.wake(&[OWNER]);
    remove(&mut world, STOLEN);
    let save = world.put(OWNER, "password", b"new");
    world.run_for(600_000);
    world.only(&ROSTER);
    world.run_for(60_000);
    assert!(world.acked(OWNER, save) && !has_read(&mut world, b"new"));
}
