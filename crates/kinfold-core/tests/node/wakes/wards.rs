//! Every member keeps a journal's home, and no other relay counts for that journal.

use super::refills::*;
use super::vouching::*;
use super::*;

const DAY_S: u64 = 24 * 3600;
const UNREACHABLE: [(Cause, Option<usize>); 2] =
    [(Cause::Unreachable, Some(RELAY)), (Cause::Unreachable, Some(RELAY + 1))];

fn other_relays(world: &World) -> Vec<Contact> {
    let contact = |it: usize| Contact { key: world.peers[it].key, address: Some("relay:1".into()) };
    Vec::from([THIRD, THIRD + 1].map(contact))
}

/// The apps of the first three guardians list other relays from now on.
fn with_new_apps() -> World {
    let mut world = with_another_app(&[], 0);
    for guardian in [2, 3, 4] {
        world.peers[guardian].config.relays = other_relays(&world);
        world.restart(guardian);
    }
    world
}

/// One wake that has caught up: how many mailboxes it is level with, and why not with the others.
fn report(world: &mut World, phone: usize) -> (usize, Vec<Cause>) {
    begin(world, phone);
    assert_eq!(end(world, phone, 60_000), (true, Vec::new()));
    let node = node(world, phone);
    let report = (node.level_mailboxes().len(), node.excused().iter().map(|it| it.cause).collect());
    world.set_online(phone, false);
    report
}

#[test]
fn guardians_whose_app_gets_other_relays_keep_those_of_their_ward() {
    let mut world = with_new_apps();
    let save = world.put(OWNER, "note", b"new");
    world.only(&ROSTER);
    assert!(world.acked(OWNER, save));
    world.only(&[]);
    set_shared_online(&mut world, false);
    world.peers[2].disk.wipe();
    world.restart(2);
    assert!(sync(&mut world, 2).starts_with(&UNREACHABLE));
}

#[test]
fn no_token_makes_them_leave_those() {
    let mut world = with_new_apps();
    world.wake(&[2, 3, 4]);
    let ward = std::mem::take(&mut world.peers[OWNER].config.relays);
    for first in [100u8, 110, 120] {
        let stranger =
            |n: u8| Contact { key: PeerKey([first + n; 32]), address: Some("gone:1".into()) };
        world.peers[OWNER].config.relays = (0..2).map(stranger).collect();
        world.restart(OWNER);
        world.enlist(OWNER, Role::Guardian, &[2, 3, 4]);
    }
    world.peers[OWNER].config.relays = ward;
    world.restart(OWNER);
    let save = world.put(OWNER, "note", b"new");
    world.only(&[OWNER, 2, 3, 4]);
    assert!(world.acked(OWNER, save));
}

#[test]
fn a_signed_list_does() {
    for was_kept in [false, true] {
        let mut world = if was_kept { with_new_apps() } else { with_another_app(&[], 0) };
        world.wake(&[2]);
        world.only(&[]);
        set_shared_online(&mut world, false);
        for phone in ROSTER {
            let list = other_relays(&world);
            node(&mut world, phone).set_signed_relays(list);
        }
        world.wake(&[2, 3, 4, 5]);
        world.only(&[]);
        assert_eq!(report(&mut world, 2).0, 2, "{was_kept}");
    }
}

#[test]
fn a_guardian_that_reaches_only_its_own_apps_relay_has_not_caught_up() {
    let mut world = with_a_guardians_own_relay();
    save_without_the_second_device(&mut world);
    set_shared_online(&mut world, false);
    assert_eq!(sync(&mut world, 6), UNREACHABLE);
}

#[test]
fn nor_has_one_that_reaches_only_a_spare_which_still_carries_its_receipts() {
    let mut world = with_a_third_relay(|_, config, all| config.spare_relays = all[2..].to_vec());
    set_shared_online(&mut world, false);
    save_without_the_second_device(&mut world);
    assert_eq!(sync(&mut world, 2), UNREACHABLE);
}

#[test]
fn no_other_relay_counts_however_long_the_home_has_been_dead() {
    let mut world = with_a_guardians_own_relay();
    set_shared_online(&mut world, false);
    for days in [29, 2, 400, 0] {
        assert_eq!(sync(&mut world, 6), UNREACHABLE);
        world.restart(6);
        world.pass(days * DAY_S);
    }
    set_shared_online(&mut world, true);
    assert_eq!(report(&mut world, 6), (2, Vec::new()));
}

#[test]
fn a_wiped_mailbox_is_no_evidence_however_long_it_has_waited() {
    let mut world = World::new(2);
    save_without_the_second_device(&mut world);
    wipe_both(&mut world);
    assert_eq!(sync(&mut world, SECOND), BOTH);
    world.pass(400 * DAY_S);
    assert_eq!(sync(&mut world, SECOND), BOTH);
    // It fails no guardian's wake, but that one does not vouch for it either.
    assert_eq!(report(&mut world, 5), (0, vec![Cause::Refilling; 2]));
    assert_eq!(sync(&mut world, SECOND), BOTH);
    world.wake(&[2, 3, 4]);
    world.only(&[]);
    assert_eq!(report(&mut world, SECOND), (2, Vec::new()));
    assert_eq!(world.settled(SECOND, "note"), [b"new"]);
}

#[test]
fn a_request_that_was_withdrawn_fails_no_wake_once_guardians_have_heard_so() {
    let mut world = World::new(2);
    let deletion = world.propose(OWNER, Operation::Delete);
    world.run();
    world.call(OWNER, |node| node.cancel(deletion)).unwrap();
    world.run();
    world.only(&[]);
    world.set_online(RELAY + 1, false);
    assert_eq!(report(&mut world, OWNER), (1, vec![Cause::Unreachable]));
}

fn set_apps(world: &mut World, phones: &[usize], relays: &[Contact]) {
    for &phone in phones {
        world.peers[phone].config.relays = relays.to_vec();
        world.peers[phone].config.direct = Direct::Never;
        world.restart(phone);
    }
}

/// Every phone's app has gone from the first two relays to the other two, and the first two run on.
fn with_all_moved() -> World {
    let mut world = with_another_app(&[], 0);
    let relays = other_relays(&world);
    set_apps(&mut world, &ROSTER, &relays);
    world.only(&ROSTER);
    world.only(&[]);
    world
}

fn set_others_online(world: &mut World, is_online: bool) {
    [THIRD, THIRD + 1].into_iter().for_each(|relay| world.set_online(relay, is_online));
}

#[test]
fn new_apps_do_not_move_the_home_for_devices_either() {
    let mut world = with_all_moved();
    set_others_online(&mut world, false);
    save_without_the_second_device(&mut world);
    assert_eq!(report(&mut world, SECOND), (2, vec![Cause::Unreachable; 2]));
    assert_eq!(world.settled(SECOND, "note"), [b"new"]);
    set_others_online(&mut world, true);
    set_shared_online(&mut world, false);
    [SECOND, 2]
        .into_iter()
        .for_each(|phone| assert!(sync(&mut world, phone).ends_with(&UNREACHABLE)));
    let save = world.put(OWNER, "note", b"newer");
    world.only(&ROSTER);
    assert!(world.acked(OWNER, save), "their own relays still carry saves");
}

#[test]
fn nor_do_their_relays_make_a_wiped_home_current() {
    let mut world = with_all_moved();
    set_others_online(&mut world, false);
    save_without_the_second_device(&mut world);
    set_others_online(&mut world, true);
    wipe_both(&mut world);
    sync(&mut world, 6);
    assert_eq!(sync(&mut world, SECOND), BOTH);
}

#[test]
fn a_device_that_uses_a_guardians_own_relay_does_not_make_it_enough() {
    let mut world = with_a_guardians_own_relay();
    let relays = world.peers[6].config.relays.clone();
    set_apps(&mut world, &[OWNER, SECOND], &relays);
    world.only(&ROSTER);
    world.only(&[]);
    set_shared_online(&mut world, false);
    assert_eq!(sync(&mut world, 6), UNREACHABLE);
}

#[test]
fn two_failures_with_30_days_of_sleep_between_them_are_no_outage() {
    let mut world = with_a_guardians_own_relay();
    for _ in 0..2 {
        set_shared_online(&mut world, false);
        assert!(!sync(&mut world, 6).is_empty(), "caught up without its ward's mailboxes");
        set_shared_online(&mut world, true);
        world.pass(31 * DAY_S);
    }
}

/// Has `phone` follow a list of `relays` that `operator` has signed.
fn follow(world: &mut World, phone: usize, operator: u8, relays: &[Contact]) {
    let config = &mut world.peers[phone].config;
    (config.operator, config.is_list_signed) = (Some(PeerKey([operator; 32])), true);
    set_apps(world, &[phone], relays);
}

#[test]
fn only_the_list_of_the_homes_own_operator_moves_it() {
    for (operator, left) in [(1, &[][..]), (2, &UNREACHABLE)] {
        let (mut world, friend) = (with_another_app(&[SPARE[0]], 0), SPARE[0]);
        let (first, later) = (world.peers[OWNER].config.relays.clone(), other_relays(&world));
        follow(&mut world, OWNER, 1, &first);
        // It never sees a list with the first relays.
        world.enlist(OWNER, Role::Friend, &[friend]);
        follow(&mut world, friend, operator, &later);
        ROSTER.into_iter().for_each(|phone| follow(&mut world, phone, 1, &later));
        set_shared_online(&mut world, false);
        world.only(&ROSTER);
        world.only(&[]);
        assert_eq!(sync(&mut world, friend), left);
        // A phone that cannot follow that list hears of the move from a token.
        world.enlist(OWNER, Role::Friend, &[friend]);
        assert_eq!(sync(&mut world, friend), []);
    }
}

/// An earlier release leaves the same in a vault as a list with no relays does.
#[test]
fn guardians_that_do_not_know_the_home_say_so_until_a_token_names_it() {
    let mut world = with_another_app(&[], 0);
    let others = other_relays(&world);
    for guardian in GUARDIANS {
        node(&mut world, guardian).set_signed_relays(Vec::new());
        sync(&mut world, guardian);
    }
    set_apps(&mut world, &GUARDIANS, &others);
    let save = world.put(OWNER, "note", b"new");
    world.only(&ROSTER);
    world.only(&[]);
    assert_eq!(sync(&mut world, 2), [THIRD, THIRD + 1].map(|it| (Cause::NotHome, Some(it))));
    world.enlist(OWNER, Role::Guardian, &[2, 3, 4]);
    world.wake(&[2, 3, 4, OWNER]);
    assert!(world.acked(OWNER, save));
    assert_eq!(sync(&mut world, 2), []);
}

#[test]
fn a_guardian_that_takes_its_own_relay_for_the_home_misses_nothing_if_a_device_has_used_that() {
    let mut world = with_a_guardians_own_relay();
    let [home, own] = [OWNER, 6].map(|phone| world.peers[phone].config.relays.clone());
    for relays in [&own, &home] {
        set_apps(&mut world, &[OWNER], relays);
        sync(&mut world, OWNER);
    }
    set_apps(&mut world, &[6], &home);
    sync(&mut world, 6);
    node(&mut world, 6).set_signed_relays(Vec::new());
    sync(&mut world, 6);
    set_apps(&mut world, &[6], &own);
    save_without_the_second_device(&mut world);
    assert_eq!(sync(&mut world, 6), [(Cause::Refilling, Some(THIRD))]);
    assert_eq!(world.status(6).facts, world.status(OWNER).facts, "it lacks the save");
    world.enlist(OWNER, Role::Guardian, &[6]);
    assert_eq!(sync(&mut world, 6), []);
}

#[test]
fn guardians_keep_the_mailboxes_that_their_ward_has_moved_to() {
    let mut world = with_all_moved();
    set_shared_online(&mut world, false);
    let gone = Contact { key: PeerKey([100; 32]), address: Some("gone:1".into()) };
    set_apps(&mut world, &GUARDIANS, &[gone]);
    let save = world.put(OWNER, "note", b"new");
    world.only(&ROSTER);
    assert!(world.acked(OWNER, save));
}

#[test]
fn a_guardian_that_cannot_dial_its_wards_new_relay_gets_each_save_or_fails_its_wake() {
    let mut world = with_a_guardians_own_relay();
    let relays = world.peers[6].config.relays.clone();
    set_apps(&mut world, &[OWNER], &relays);
    for days in [29, 2, 0] {
        set_shared_online(&mut world, false);
        world.put(OWNER, "note", b"new");
        assert_eq!([OWNER, 2].map(|it| sync(&mut world, it)), [UNREACHABLE; 2]);
        set_shared_online(&mut world, true);
        assert_eq!([OWNER, 2].map(|it| sync(&mut world, it)), [[]; 2]);
        assert_eq!(world.status(2).facts, world.status(OWNER).facts);
        world.restart(2);
        world.pass(days * DAY_S);
    }
}
