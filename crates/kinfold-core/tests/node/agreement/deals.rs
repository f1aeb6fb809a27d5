//! A deal waits for a seal key, and then for a word on its share, from each guardian who stays (R10).

use kinfold_core::limits::SEAL_CHALLENGES_MAX;
use kinfold_core::memory::Snapshot;
use kinfold_core::*;

use super::change_guardians;
use super::closings::set_metered;
use crate::copies::opens_a_share;
use crate::world::*;

const DAY_S: u64 = 86_400;
const AWAKE: [usize; 5] = [OWNER, 2, 3, 4, 5];

/// The `awake` answer so many challenges that no other guardian's seal key is fresh.
fn outdate_the_others(world: &mut World, awake: &[usize]) {
    world.only(awake);
    for _ in 0..SEAL_CHALLENGES_MAX {
        world.call(OWNER, Node::check_health).unwrap();
        world.run();
    }
}

fn wake_after(world: &mut World, seconds: u64, phones: &[usize]) {
    world.only(&[]);
    world.pass(seconds);
    world.only(phones);
}

fn is_queued(world: &World, change: OperationId) -> bool {
    world.operation(OWNER, change) == OperationState::Queued
}

fn copy_of(world: &World, phone: usize) -> Snapshot {
    world.peers[phone].disk.snapshot()
}

#[test]
fn a_sleeper_holds_a_deal_up_for_a_week_at_each_step_whatever_the_clocks_say() {
    let mut world = World::new(2);
    outdate_the_others(&mut world, &AWAKE);
    let change = change_guardians(&mut world, &GUARDIANS, &[]);
    world.peers.iter_mut().for_each(|peer| peer.clock_s += 365 * DAY_S as i64);
    wake_after(&mut world, 7 * DAY_S - 3600, &AWAKE);
    assert!(is_queued(&world, change));
    wake_after(&mut world, 3600, &AWAKE);
    world.approve_all(&AWAKE[1..]);
    wake_after(&mut world, 7 * DAY_S - 3600, &AWAKE);
    assert_eq!(world.call(OWNER, Node::questions).unwrap()[0].approvals, 0);
    wake_after(&mut world, 3600, &AWAKE);
    assert!(world.done(OWNER, change));
}

/// A change that is proposed on day 17, behind an earlier one, and waits for a sleeper's word until day 24.
/// If `overwrites`, a compaction falls due on day 7, and gives way until day 21.
fn a_week_into_a_second_change(overwrites: bool) -> (World, OperationId) {
    let mut world = World::with_limits(2, |limits| limits.journal_bytes_max = 1 << 20);
    world.put(OWNER, "photo", &bytes(1, 100_000));
    world.put(OWNER, if overwrites { "photo" } else { "note" }, b"small");
    world.run();
    let first = change_guardians(&mut world, &GUARDIANS, &[]);
    world.run();
    wake_after(&mut world, 7 * DAY_S, &ROSTER);
    wake_after(&mut world, 10 * DAY_S, &AWAKE);
    let second = change_guardians(&mut world, &GUARDIANS, &[]);
    for _ in 0..2 {
        world.approve_all(&AWAKE[1..]);
        world.run();
    }
    assert!(world.done(OWNER, first) && !is_queued(&world, second));
    wake_after(&mut world, 4 * DAY_S + 3600, &AWAKE);
    world.approve_all(&AWAKE[1..]);
    wake_after(&mut world, 3 * DAY_S, &AWAKE);
    (world, second)
}

#[test]
fn a_second_change_waits_one_week_for_a_sleeper_also_beside_an_overdue_compaction() {
    for overwrites in [false, true] {
        let (mut world, change) = a_week_into_a_second_change(overwrites);
        assert!(world.done(OWNER, change), "its week has begun again");
        world.run_for(60_000);
        let waiting_bytes = world.call(OWNER, Node::space).unwrap().waiting_bytes;
        assert_eq!(waiting_bytes, if overwrites { 100_000 } else { 0 });
    }
}

#[test]
fn guardians_who_wake_days_apart_all_get_shares_that_their_old_vaults_do_not_open() {
    let mut world = World::new(2);
    let mut old = Vec::from([5, 6].map(|guardian| copy_of(&world, guardian)));
    outdate_the_others(&mut world, &AWAKE[..4]);
    let change = change_guardians(&mut world, &GUARDIANS, &[]);
    world.only(&AWAKE);
    for day in 0..6 {
        if day == 5 {
            old.extend([2, 3, 4].map(|guardian| copy_of(&world, guardian)));
        }
        wake_after(&mut world, DAY_S, &AWAKE[..4]);
        assert!(is_queued(&world, change));
    }
    world.only(&[OWNER, 6]);
    assert!(!is_queued(&world, change));
    world.only(&ROSTER);
    world.approve_all(&GUARDIANS);
    world.run();
    assert!(world.done(OWNER, change));
    assert!(!old.iter().any(|copy| opens_a_share(&mut world, copy)));
}

#[test]
fn a_deal_never_passes_over_a_quorum() {
    let mut world = World::new(2);
    outdate_the_others(&mut world, &[OWNER, 2, 3]);
    let change = change_guardians(&mut world, &GUARDIANS, &[]);
    wake_after(&mut world, 40 * DAY_S, &[OWNER, 2, 3]);
    assert!(is_queued(&world, change));
    world.only(&[OWNER, 2, 3, 4]);
    assert!(!is_queued(&world, change));
}

#[test]
fn a_deal_does_not_wait_for_a_guardian_that_it_removes() {
    let mut world = World::new(2);
    outdate_the_others(&mut world, &[&AWAKE[..], &[SPARE[0]]].concat());
    let change = change_guardians(&mut world, &AWAKE[1..], &[SPARE[0]]);
    world.run();
    world.approve_all(&[2, 3, 4]);
    world.run();
    assert!(world.done(OWNER, change));
}

#[test]
fn a_metered_guardian_that_lacks_a_photo_holds_no_deal_up_and_gets_a_fresh_share() {
    let mut world = World::new(2);
    let old = copy_of(&world, 6);
    set_metered(&mut world, 6);
    world.put(OWNER, "photo", &bytes(1, 300_000));
    world.run();
    outdate_the_others(&mut world, &ROSTER);
    let change = change_guardians(&mut world, &GUARDIANS, &[]);
    world.run();
    assert!(world.status(6).bytes < 300_000);
    world.approve_all(&[2, 3, 4]);
    world.run();
    assert!(world.done(OWNER, change));
    let new = copy_of(&world, 6);
    assert!(opens_a_share(&mut world, &new) && !opens_a_share(&mut world, &old));
}

#[test]
fn health_names_a_guardian_that_a_deal_passed_over_until_the_next_deal() {
    let mut world = World::new(2);
    let old = copy_of(&world, 6);
    outdate_the_others(&mut world, &AWAKE);
    let change = change_guardians(&mut world, &GUARDIANS, &[]);
    world.pass_a_week();
    world.approve_all(&AWAKE[1..]);
    world.pass_a_week();
    assert!(world.done(OWNER, change));
    let named = |world: &mut World| {
        let guardians = world.call(OWNER, Node::health).unwrap().guardians.into_iter();
        Vec::from_iter(guardians.filter(|it| it.was_passed_over).map(|it| it.phone))
    };
    assert!(opens_a_share(&mut world, &old));
    assert_eq!(named(&mut world), [world.peers[6].key]);

    world.only(&ROSTER);
    let change = change_guardians(&mut world, &GUARDIANS, &[]);
    world.run();
    world.approve_all(&GUARDIANS);
    world.run();
    assert!(world.done(OWNER, change));
    assert_eq!(named(&mut world), []);
}

#[test]
fn a_deal_waits_neither_for_a_lost_seat_nor_for_a_guardian_that_cannot_catch_up() {
    let mut world = World::new(0);
    let old = copy_of(&world, 5);
    world.only(&[SECOND, 5]);
    world.put(SECOND, "note", b"only these two have it");
    world.run();
    world.only(&[]);
    world.peers[5].disk.wipe();
    let backup = copy_of(&world, 6);
    world.peers[6].disk.restore_everything(&backup);
    [5, 6].into_iter().for_each(|guardian| world.restart(guardian));
    outdate_the_others(&mut world, &[OWNER, 2, 3, 4, 5, 6]);
    assert_eq!([5, 6].map(|it| world.status(it).phase), [Phase::CatchingUp, Phase::SeatLost]);
    let change = change_guardians(&mut world, &GUARDIANS, &[]);
    world.run();
    world.approve_all(&[2, 3, 4]);
    world.run();
    assert!(world.done(OWNER, change));
    let new = copy_of(&world, 5);
    assert!(opens_a_share(&mut world, &new) && !opens_a_share(&mut world, &old));
}

#[test]
fn a_deal_waits_for_a_guardian_that_has_answered_its_copys_report() {
    let mut world = World::new(1);
    world.only(&[]);
    let (original, copy) = (world.peers[6].disk.clone(), copy_of(&world, 6));
    let copied = copy.to_disk();
    copied.restore_everything(&copy);
    for disk in [copied, original] {
        world.peers[6].disk = disk;
        world.restart(6);
        world.wake(&ROSTER.repeat(3));
        world.only(&[]);
    }
    let change = change_guardians(&mut world, &GUARDIANS, &[]);
    world.only(&AWAKE);
    assert!(!is_queued(&world, change));
    world.approve_all(&AWAKE[1..]);
    world.run();
    assert!(!world.done(OWNER, change));
    world.only(&ROSTER);
    assert!(world.done(OWNER, change));
}

#[test]
fn a_deal_does_not_wait_for_a_guardian_that_is_put_back_from_before_its_seat() {
    let mut world = World::unfounded(2, |_| {});
    let backup = copy_of(&world, 6);
    world.journal = world.found(OWNER, &[SECOND], &GUARDIANS, 0);
    world.only(&ROSTER);
    world.peers[6].disk.restore_everything(&backup);
    world.restart(6);
    outdate_the_others(&mut world, &ROSTER);
    let change = change_guardians(&mut world, &GUARDIANS, &[]);
    world.run();
    world.approve_all(&[2, 3, 4]);
    world.run();
    assert!(world.done(OWNER, change));
}
