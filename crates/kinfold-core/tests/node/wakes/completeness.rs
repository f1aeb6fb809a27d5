//! A device that is complete as of a time holds all that was acknowledged before it, whatever relays say.

use super::refills::*;
use super::vouching::{set_shared_online, with_a_third_relay};
use super::*;

const HOUR_S: u64 = 3600;

fn complete_s(world: &mut World, phone: usize) -> Option<u64> {
    node(world, phone).complete_as_of().map(|it| it.wall_s)
}

/// Has `phone` challenge its guardians an hour from now, in one wake.
fn ask(world: &mut World, phone: usize) -> Asked {
    world.only(&[]);
    world.pass(HOUR_S);
    let asked = world.call(phone, Node::ask_if_complete).unwrap();
    sync(world, phone);
    asked
}

fn is_complete(world: &mut World, phone: usize, asked: Asked) -> bool {
    world.only(&[]);
    sync(world, phone);
    node(world, phone).is_complete_since(asked)
}

/// The second device has slept through a save, which the mailboxes in its reach lack without knowing.
fn assert_dated_before_the_save(world: &mut World, before_s: Option<u64>) {
    assert!(before_s.is_some());
    let asked = ask(world, SECOND);
    assert!(world.settled(SECOND, "note").is_empty());
    // These two have slept too.
    world.wake(&[5, 6]);
    assert!(!is_complete(world, SECOND, asked));
    assert_eq!(complete_s(world, SECOND), before_s);

    world.wake(&[2]);
    assert!(is_complete(world, SECOND, asked));
    assert!(complete_s(world, SECOND) >= before_s.map(|it| it + HOUR_S));
    assert_eq!(world.get(SECOND, "note", Scope::Latest).unwrap(), [b"new"]);
}

#[test]
fn a_relay_that_was_cut_off_makes_no_device_complete() {
    let mut world = World::new(2);
    let before_s = complete_s(&mut world, SECOND);
    world.set_online(RELAY, false);
    save_without_the_second_device(&mut world);
    world.set_online(RELAY, true);
    world.set_online(RELAY + 1, false);
    assert_dated_before_the_save(&mut world, before_s);
}

#[test]
fn nor_do_relays_that_are_put_back_with_their_whole_disks() {
    let mut world = World::new(2);
    let before_s = complete_s(&mut world, SECOND);
    let disks = [RELAY, RELAY + 1].map(|relay| (relay, world.peers[relay].disk.snapshot()));
    save_without_the_second_device(&mut world);
    for (relay, disk) in disks {
        world.peers[relay].disk.restore_data(&disk);
        world.restart(relay);
    }
    assert_dated_before_the_save(&mut world, before_s);
}

#[test]
fn nor_does_a_relay_that_a_new_app_has_left_alone() {
    let mut world = World::new(2);
    let before_s = complete_s(&mut world, SECOND);
    super::vouching::leave_the_first_relay_alone(&mut world);
    assert_dated_before_the_save(&mut world, before_s);
}

#[test]
fn nor_do_mailboxes_that_were_down_while_a_save_went_through_a_spare() {
    let mut world = with_a_third_relay(|_, config, all| config.spare_relays = all[2..].to_vec());
    let before_s = complete_s(&mut world, SECOND);
    set_shared_online(&mut world, false);
    save_without_the_second_device(&mut world);
    [RELAY, RELAY + 1].into_iter().for_each(|relay| world.restart(relay));
    set_shared_online(&mut world, true);
    assert_dated_before_the_save(&mut world, before_s);
}

#[test]
fn a_device_is_not_complete_at_any_frame_before_it_holds_what_the_proofs_name() {
    let mut world = World::new(2);
    world.set_online(RELAY, false);
    world.only(&[OWNER, 2, 3, 4]);
    let photo = world.put(OWNER, "photo", &bytes(1, PHOTO_BYTES));
    world.run();
    world.only(&[]);
    world.set_online(RELAY, true);
    world.set_online(RELAY + 1, false);
    let asked = ask(&mut world, SECOND);
    world.wake(&[2, 3, 4]);
    world.only(&[]);
    begin(&mut world, SECOND);
    while !node(&mut world, SECOND).is_complete_since(asked) {
        world.run_frames(1);
    }
    assert!(world.fact_ids(SECOND).contains(&photo.fact));
}

#[test]
fn proofs_of_guardians_that_have_closed_the_epoch_count_only_with_its_commit() {
    let mut world = World::new(1);
    world.only(&[]);
    world.propose(OWNER, Operation::Rotate);
    world.wake(&[OWNER, 2, 3, 4, 5, 6]);
    let asked = ask(&mut world, SECOND);
    world.wake(&[6, 2]);
    world.only(&[]);
    // Two have closed. A third answers through a relay that has lost all their votes.
    wipe(&mut world, RELAY);
    world.wake(&[5]);
    let epoch = world.view(5).unwrap().epoch;
    assert!(!is_complete(&mut world, SECOND, asked) || world.view(SECOND).unwrap().epoch > epoch);
    world.wake(&[6, 2, 3, 4, 5]);
    assert!(is_complete(&mut world, SECOND, asked));
    assert_eq!(world.view(SECOND).unwrap().epoch, 1);
}

#[test]
fn the_time_is_that_of_the_oldest_challenge_in_the_quorum() {
    let mut world = World::new(2);
    let mut times_s = Vec::new();
    for guardian in [2, 3, 4, 5] {
        ask(&mut world, OWNER);
        times_s.push(world.time(OWNER).wall_s);
        world.wake(&[guardian, OWNER]);
    }
    let Completeness { wall_s, age_s, .. } = node(&mut world, OWNER).complete_as_of().unwrap();
    assert!((times_s[1] - 2..=times_s[1]).contains(&wall_s));
    assert!((2 * HOUR_S..2 * HOUR_S + 60).contains(&age_s));
    // A clock that is set back makes it no younger.
    world.peers[OWNER].clock_s -= 2 * HOUR_S as i64;
    world.restart(OWNER);
    world.run();
    assert!(node(&mut world, OWNER).complete_as_of().unwrap().age_s >= age_s);
}

#[test]
fn a_data_folder_that_is_put_back_is_only_as_complete_as_it_was() {
    let mut world = World::new(2);
    let (before_s, old) = (complete_s(&mut world, SECOND), world.peers[SECOND].disk.snapshot());
    save_without_the_second_device(&mut world);
    let asked = ask(&mut world, SECOND);
    world.wake(&[2, 3, 4]);
    assert!(is_complete(&mut world, SECOND, asked));
    world.peers[SECOND].disk.restore_data(&old);
    world.restart(SECOND);
    world.only(&[]);
    assert!(complete_s(&mut world, SECOND) <= before_s);
    assert!(is_complete(&mut world, SECOND, asked));
}

#[test]
fn on_a_metered_link_it_leaves_out_large_values_and_says_so() {
    let mut world = World::new(2);
    let before = node(&mut world, SECOND).complete_as_of().unwrap();
    world.only(&[OWNER, 2, 3, 4]);
    world.put(OWNER, "note", b"new");
    world.put(OWNER, "photo", &bytes(1, PHOTO_BYTES));
    world.run();
    meter(&mut world, &[SECOND], true);
    let asked = ask(&mut world, SECOND);
    world.wake(&[2, 3, 4]);
    assert!(is_complete(&mut world, SECOND, asked));
    let small = node(&mut world, SECOND).complete_as_of().unwrap();
    assert!(small.lacks_large_values && small.wall_s > before.wall_s);

    meter(&mut world, &[SECOND], false);
    assert_eq!(complete_s(&mut world, SECOND), Some(before.wall_s));
    assert!(!node(&mut world, SECOND).is_complete_since(asked));
    assert!(is_complete(&mut world, SECOND, asked));
    let whole = node(&mut world, SECOND).complete_as_of().unwrap();
    assert!(!whole.lacks_large_values && whole.wall_s == small.wall_s);
}

#[test]
fn a_recovery_is_complete_when_it_is_done_and_takes_nine_wakes_of_guardians() {
    let (mut world, new) = (World::new(2), SPARE[0]);
    save_without_the_second_device(&mut world);
    let recovery = world.recover(new, &[2, 3, 4]);
    let wakes = [2, 3, 4].into_iter().cycle().take(20).position(|guardian| {
        assert_eq!(complete_s(&mut world, new), None);
        world.only(&[guardian, new]);
        world.done(new, recovery)
    });
    assert_eq!(wakes.map(|it| it + 1), Some(9));
    assert!(complete_s(&mut world, new).is_some());
}

#[test]
fn only_a_device_of_a_founded_identity_can_ask() {
    let mut world = World::new(1);
    assert!(matches!(world.call(2, Node::ask_if_complete), Err(Error::NotFound(_))));
    world.call(2, Node::create_identity).unwrap();
    assert!(matches!(world.call(2, Node::ask_if_complete), Err(Error::Refused(_))));
    world.only(&[OWNER, 2, 3, 4]);
    world.propose(OWNER, Operation::RemoveDevice(world.peers[SECOND].key));
    world.run();
    world.wake(&[SECOND]);
    assert!(matches!(world.call(SECOND, Node::ask_if_complete), Err(Error::Refused(_))));
    assert_eq!(complete_s(&mut world, SECOND), None);
}
