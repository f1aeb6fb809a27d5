//! A guardian erases no key or fact that the chain may still need (R10).

mod failed;

use kinfold_core::*;

use super::closings::{NEW, assert_recovers, lose, set_metered, wipe, wipe_relays, with_a_note};
use crate::world::*;

const DAY_S: u64 = 86_400;
const FRIEND: usize = SPARE[1];
const NEWCOMER: usize = SPARE[2];

/// Proposes these holders. The `invited` guardians, and all friends, accept a fresh seat first.
pub fn propose_holders(
    world: &mut World,
    guardians: &[usize],
    invited: &[usize],
    friends: &[usize],
    wait_s: u64,
) -> OperationId {
    world.enlist(OWNER, Role::Guardian, invited);
    let friends = world.enlist(OWNER, Role::Friend, friends);
    let guardians = guardians.iter().map(|&phone| world.peers[phone].key).collect();
    let holders = Holders { guardians, friends, threshold: 3, wait_s };
    world.propose(OWNER, Operation::SetHolders(holders))
}

/// These guardians say yes, and stay online with the owner.
pub fn agree(world: &mut World, guardians: &[usize]) {
    world.only(&[&[OWNER], guardians].concat());
    world.approve_all(guardians);
    world.run();
}

/// The same, and they wait out the week in which the others do not wake.
pub fn agree_alone(world: &mut World, guardians: &[usize]) {
    agree(world, guardians);
    world.pass_a_week();
}

fn resign(world: &mut World, phone: usize) {
    let journal = world.journal;
    world.call(phone, |node| node.resign(journal)).unwrap();
}

/// A friend has confirmed its promotion, which has committed while it slept.
fn promoted_in_its_sleep() -> World {
    let mut world = with_a_note();
    propose_holders(&mut world, &GUARDIANS, &[], &[FRIEND], 0);
    agree(&mut world, &GUARDIANS);
    world.wake(&[FRIEND]);
    let change = propose_holders(&mut world, &[2, 3, 4, 5, FRIEND], &[FRIEND], &[], 0);
    world.wake(&[OWNER, FRIEND]);
    agree(&mut world, &GUARDIANS);
    assert!(world.done(OWNER, change));
    world
}

/// Guardians 2 and 3 close the open guardian change, and then 4. That one alone holds a photo,
/// names it, and is lost with the devices and guardian 5. So a take-over needs the closing of 6.
pub fn commit_with_a_lost_photo(world: &mut World) {
    let epoch = world.status(2).epoch.unwrap();
    world.wake(&[OWNER, 2, 3, 5]);
    world.pass_a_week();
    world.only(&[]);
    world.approve_all(&[2, 3, 5]);
    world.put(OWNER, "lost photo", &bytes(9, 300_000));
    world.wake(&[OWNER, 4]);
    lose(world, &[OWNER, SECOND]);
    wipe_relays(world);
    world.wake(&[2, 3, 5, 2, 3, 2]);
    lose(world, &[5]);
    assert_eq!(world.status(3).epoch, Some(epoch));
    set_metered(world, 4);
    world.wake(&[4, 2, 3]);
    lose(world, &[4]);
    assert_eq!(world.status(2).epoch, Some(epoch + 1));
}

#[test]
fn a_guardian_that_was_made_a_friend_and_resigns_keeps_the_facts_until_the_others_take_over() {
    let mut world = with_a_note();
    let change = propose_holders(&mut world, &[2, 3, 4, 5, NEWCOMER], &[NEWCOMER], &[6], 0);
    world.wake(&[OWNER, NEWCOMER]);
    agree_alone(&mut world, &[2, 3, 6]);
    world.wake(&[4]);
    assert!(!world.done(OWNER, change) || world.status(6).role == Role::Friend);
    resign(&mut world, 6);
    world.wake(&[6]);
    assert_eq!(world.status(6).facts, 1);
    world.wake(&[5, NEWCOMER, 6]);
    assert_eq!((world.status(6).phase, world.status(6).facts), (Phase::Removed, 0));
}

#[test]
fn a_leavers_notice_does_not_run_out_before_a_quorum_has_taken_over() {
    for closers in [[4, 5, 6], [2, 4, 5]] {
        let mut world = with_a_note();
        resign(&mut world, 6);
        world.wake(&[6]);
        let newcomers = [SPARE[2], SPARE[3], SPARE[4]];
        propose_holders(&mut world, &[&[2, 3], &newcomers[..]].concat(), &newcomers, &[], 0);
        world.only(&[&[OWNER], &newcomers[..]].concat());
        agree_alone(&mut world, &closers);
        world.only(&[]);
        world.pass(40 * DAY_S);
        world.wake(&[6]);
        assert_eq!((world.status(6).epoch, world.status(6).facts), (Some(1), 1));
    }
}

#[test]
fn a_friend_that_slept_through_its_promotion_and_replacement_is_a_leaver() {
    let mut world = promoted_in_its_sleep();
    propose_holders(&mut world, &[2, 3, 4, 5, NEWCOMER], &[NEWCOMER], &[], 0);
    world.wake(&[OWNER, NEWCOMER]);
    agree_alone(&mut world, &[2, 3, 4]);
    world.wake(&[FRIEND]);
    assert_eq!((world.status(FRIEND).epoch, world.status(FRIEND).facts), (Some(3), 1));
    world.wake(&[5, NEWCOMER, FRIEND]);
    assert_eq!(world.status(FRIEND).facts, 0);
}

#[test]
fn a_friend_that_slept_through_its_promotion_resigns_with_notice() {
    let mut world = promoted_in_its_sleep();
    world.only(&[]);
    resign(&mut world, FRIEND);

    world.pass(40 * DAY_S);
    world.reboot(&[FRIEND], 0);
    world.wake(&[OWNER, FRIEND, OWNER]);
    let key = world.peers[FRIEND].key;
    let member = world.status(OWNER).members.into_iter().find(|it| it.phone == key).unwrap();
    assert_eq!(member.trouble, Some(Trouble::Resigned));
    lose(&mut world, &[OWNER, SECOND, 4, 5]);
    assert_recovers(&mut world, &[2, 3, FRIEND]);
}

#[test]
fn a_newcomer_that_resigns_has_the_change_refused_and_drops_its_copy() {
    let mut world = with_a_note();
    let change = propose_holders(&mut world, &[2, 3, 4, 5, NEWCOMER], &[NEWCOMER], &[], 0);
    world.wake(&[OWNER, NEWCOMER]);
    resign(&mut world, NEWCOMER);
    world.pass(100 * DAY_S);
    world.wake(&[NEWCOMER]);
    assert_eq!(world.status(NEWCOMER).facts, 1, "the change may still win");
    world.only(&[OWNER, NEWCOMER, 2, 3, 4]);
    assert!(matches!(world.operation(OWNER, change), OperationState::Refused(_)));
    world.only(&[]);
    world.wake(&[NEWCOMER]);
    assert_eq!(world.status(NEWCOMER).facts, 0);
}

#[test]
fn a_guardian_that_is_seated_afresh_and_loses_its_data_folder_still_closes_with_its_old_seat() {
    let mut world = with_a_note();
    propose_holders(&mut world, &GUARDIANS, &[6], &[], 0);
    world.wake(&[OWNER, 6]);
    commit_with_a_lost_photo(&mut world);
    wipe(&mut world, 6);
    assert_recovers(&mut world, &[2, 3, 6]);
    assert_eq!(world.status(NEW).epoch, Some(2));
}

#[test]
fn a_guardian_that_cannot_confirm_a_deal_keeps_the_key_that_opens_its_share() {
    let mut world = with_a_note();
    let third = world.enlist(OWNER, Role::Device, &[FRIEND])[0];
    world.propose(OWNER, Operation::AddDevice(third));
    let devices = [OWNER, SECOND, FRIEND];
    world.only(&[&devices[..], &GUARDIANS].concat());
    world.run_for(70_000);
    // With six logs, a challenge need not name the oldest.
    for device in [SECOND, FRIEND, OWNER] {
        world.put(device, "video", &bytes(1, 600_000));
        world.run();
        world.put(device, "small", b"");
        world.run();
    }
    world.only(&[&devices[..], &[2, 3, 4, 5]].concat());
    set_metered(&mut world, 6);
    world.put(SECOND, "photo", &bytes(2, 70_000));
    world.run();
    let change = propose_holders(&mut world, &GUARDIANS, &[], &[], 0);
    for _ in 0..40 {
        world.call(OWNER, Node::check_health).unwrap();
        world.wake(&[OWNER, 6]);
    }
    agree(&mut world, &GUARDIANS);
    assert!(world.done(OWNER, change));
    assert!(world.status(OWNER).members.iter().all(|member| member.trouble.is_none()));
}

#[test]
fn metered_guardians_fetch_what_they_need_to_take_over() {
    let mut world = with_a_note();
    let newcomers = [SPARE[2], SPARE[3], SPARE[4]];
    let guardians = [&[2, 3], &newcomers[..]].concat();
    let change = propose_holders(&mut world, &guardians, &newcomers, &[], 0);
    world.only(&[&[OWNER], &newcomers[..]].concat());
    world.only(&[OWNER]);
    newcomers.iter().for_each(|phone| set_metered(&mut world, *phone));
    world.put(OWNER, "photo", &bytes(1, 300_000));
    agree_alone(&mut world, &[4, 5, 6]);
    world.wake(&[&newcomers[..], &[OWNER]].concat());
    assert!(world.done(OWNER, change));
}

#[test]
fn a_metered_guardian_or_leaver_fetches_for_a_late_closing_that_a_take_over_needs() {
    for last in [6, NEWCOMER] {
        let mut world = with_a_note();
        set_metered(&mut world, 6);
        world.put(OWNER, "photo", &bytes(1, 300_000));
        world.only(&[OWNER, 2, 3, 4, 5]);
        world.propose(OWNER, Operation::Rotate);
        world.run();
        let invited = Vec::from_iter((last != 6).then_some(last));
        propose_holders(&mut world, &[2, 3, 4, 5, last], &invited, &[], 0);
        world.wake(&[OWNER, NEWCOMER]);
        commit_with_a_lost_photo(&mut world);
        world.wake(&[6]);
        assert_recovers(&mut world, &[2, 3, last]);
    }
}

#[test]
fn a_late_closing_that_a_take_over_needs_outlives_a_later_closing_and_the_data_folder() {
    let mut world = with_a_note();
    propose_holders(&mut world, &[2, 3, 4, NEWCOMER, 6], &[NEWCOMER], &[], 0);
    world.wake(&[OWNER, NEWCOMER]);
    commit_with_a_lost_photo(&mut world);
    // These three decide, and cannot close. Guardian 6 then closes both epochs in one wake.
    world.recover(FRIEND, &[2, 3, NEWCOMER]);
    world.only(&[2, 3, NEWCOMER]);
    world.wake(&[6]);
    wipe_relays(&mut world);
    wipe(&mut world, 6);
    assert_recovers(&mut world, &[2, 3, 6]);
}

#[test]
fn a_newcomer_that_has_resigned_does_not_leave_on_the_word_of_a_wiped_relay() {
    let mut world = with_a_note();
    propose_holders(&mut world, &[2, 3, 4, 5, NEWCOMER], &[NEWCOMER], &[], 0);
    world.wake(&[OWNER, NEWCOMER]);
    world.only(&[]);
    resign(&mut world, NEWCOMER);
    agree(&mut world, &GUARDIANS);
    world.only(&[]);
    world.pass(31 * DAY_S);
    wipe(&mut world, PHONES + 1);
    world.hold_frames(PHONES);
    world.wake(&[NEWCOMER]);
    world.release_frames();
    world.run();
    assert_eq!((world.status(NEWCOMER).phase, world.status(NEWCOMER).facts), (Phase::Active, 1));
}

#[test]
fn a_founding_guardian_that_had_first_accepted_as_a_friend_resigns_with_notice() {
    let mut world = World::unfounded(2, |_| {});
    world.call(OWNER, Node::create_identity).unwrap();
    world.enlist(OWNER, Role::Friend, &[6]);
    world.journal = world.found(OWNER, &[], &GUARDIANS, 0);
    resign(&mut world, 6);
    world.wake(&[OWNER, 6, OWNER]);
    assert!(world.status(OWNER).members.iter().any(|it| it.trouble == Some(Trouble::Resigned)));
}

#[test]
fn guardians_hand_over_to_others_though_the_home_is_down() {
    let mut world = World::new(2);
    propose_holders(&mut world, &[2, 3, 4, 5, NEWCOMER], &[NEWCOMER], &[], 0);
    world.run();
    (PHONES..PHONES + 2).for_each(|relay| world.set_online(relay, false));
    world.approve_all(&GUARDIANS);
    world.run_for(60_000);
    assert_eq!(world.status(2).epoch, Some(1));
}
