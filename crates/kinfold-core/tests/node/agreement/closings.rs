//! Three live guardians finish a recovery whatever became of earlier commits and closings, and a
//! closing names nothing that a device wrote after its removal (R9, R13, R14).

use kinfold_core::*;

use super::leavers::{agree, propose_holders};
use crate::world::*;

pub const NEW: usize = SPARE[0];
const FIRST: usize = SPARE[6];
const DAY_S: u64 = 86_400;

/// An identity on two relays with one acknowledged save, and everyone offline.
pub fn with_a_note() -> World {
    let mut world = World::new(2);
    world.put(OWNER, "note", b"precious");
    world.run();
    world.only(&[]);
    world
}

pub fn lose(world: &mut World, phones: &[usize]) {
    world.only(&[]);
    phones.iter().for_each(|phone| world.lose(*phone));
}

/// Empties a phone's data folder, or a relay.
pub fn wipe(world: &mut World, node: usize) {
    world.peers[node].disk.wipe();
    world.restart(node);
}

pub fn wipe_relays(world: &mut World) {
    world.only(&[]);
    (PHONES..world.peers.len()).for_each(|relay| wipe(world, relay));
}

pub fn set_metered(world: &mut World, phone: usize) {
    world.peers[phone].metered = true;
    world.restart(phone);
}

#[track_caller]
pub fn assert_recovers(world: &mut World, guardians: &[usize]) {
    world.wake(&guardians.repeat(3));
    let recovery = world.recover(NEW, guardians);
    world.wake(&[guardians, &[NEW]].concat().repeat(8));
    assert!(world.done(NEW, recovery), "{:?}", world.call(NEW, Node::recovery_progress));
    assert_eq!(world.settled(NEW, "note"), [b"precious"]);
}

/// Wakes these guardians in turn until one has made the commit, and returns that one.
fn until_committed(world: &mut World, guardians: &[usize]) -> usize {
    let mut turns = guardians.repeat(4).into_iter();
    let last = turns.find(|guardian| {
        world.wake(&[*guardian]);
        world.status(*guardian).epoch == Some(1)
    });
    last.unwrap()
}

/// The story of hostile seed 70058798.
#[test]
fn a_stance_that_overtakes_a_lost_commit_still_says_yes_to_the_recovery_that_won() {
    let mut world = with_a_note();
    lose(&mut world, &[OWNER, SECOND]);
    world.recover(FIRST, &[2, 5, 6]);
    world.wake(&[6, 5, 2, 6, 5, 2, 5]);
    // Guardian 6 reaches only one relay. Guardian 5 hears of the commit there, and sends its
    // stance to the other relay before the commit.
    world.peers[6].config.relays.truncate(1);
    world.peers[6].config.is_list_signed = true;
    world.restart(6);
    world.set_online(6, true);
    while world.status(5).epoch == Some(0) {
        world.run_frames(1);
    }
    world.run_for(100);
    [5, 6, FIRST].into_iter().for_each(|phone| world.lose(phone));
    wipe(&mut world, PHONES);
    world.wake(&[2]);
    assert_eq!(world.status(2).epoch, Some(0));
    assert_recovers(&mut world, &[2, 3, 4]);
}

#[test]
fn a_commit_that_is_lost_with_its_makers_data_folder_is_made_again() {
    for others_closed in [true, false] {
        let mut world = with_a_note();
        world.recover(FIRST, &[2, 3, 4]);
        let maker = until_committed(&mut world, &[2, 3, 4]);
        let closers = Vec::from_iter([2, 3, 4].into_iter().filter(|it| *it != maker));
        let (live, lost) =
            if others_closed { (&closers[..], &[5, 6][..]) } else { (&[5, 6][..], &closers[..]) };
        lose(&mut world, &[&[OWNER, SECOND, FIRST], lost].concat());
        wipe_relays(&mut world);
        wipe(&mut world, maker);
        assert_recovers(&mut world, &[live, &[maker]].concat());
    }
}

#[test]
fn a_guardian_whose_view_rests_on_its_own_lost_receipt_gives_it_again() {
    let mut world = World::new(2);
    world.only(&[]);
    world.put(OWNER, "note", b"precious");
    world.wake(&[OWNER, 5, 6, 4]);
    let shown = world.view(4).unwrap();
    assert!(!shown.settled.is_empty());
    lose(&mut world, &[OWNER, SECOND, 2, 3]);
    wipe_relays(&mut world);
    wipe(&mut world, 4);
    assert!(matches!(world.view(4), Err(Error::Busy(_))));
    assert_recovers(&mut world, &[5, 6, 4]);
    assert!(world.view(4).is_ok());
}

/// Recovers on `phone` through guardians 2, 3 and 4 while the second relay is down. The stolen
/// phone then writes through that relay.
fn write_after_a_recovery(world: &mut World, phone: usize, guardians: &[usize]) -> OperationId {
    let recovery = world.recover(phone, guardians);
    world.set_online(PHONES + 1, false);
    world.only(guardians);
    world.only(&[]);
    world.set_online(PHONES, false);
    world.set_online(PHONES + 1, true);
    world.put(OWNER, "note", b"the thief's");
    world.wake(&[OWNER]);
    lose(world, &[OWNER]);
    world.set_online(PHONES, true);
    recovery
}

#[test]
fn a_late_closing_settles_nothing_that_a_removed_device_wrote_afterwards() {
    for late in GUARDIANS {
        let mut world = with_a_note();
        let closers = Vec::from_iter(GUARDIANS.into_iter().filter(|it| *it != late).take(3));
        let recovery = write_after_a_recovery(&mut world, NEW, &closers);
        world.wake(&[late]);
        assert_eq!(world.status(late).facts, 2);
        world.only(&[&GUARDIANS[..], &[NEW]].concat());
        assert!(world.done(NEW, recovery));
        assert_eq!(world.settled(NEW, "note"), [b"precious"]);
    }
}

#[test]
fn a_second_recovery_settles_nothing_that_a_device_wrote_after_the_first() {
    for guardians in [&GUARDIANS[..], &[2, 3, 4]] {
        let mut world = with_a_note();
        write_after_a_recovery(&mut world, FIRST, guardians);
        // A guardian that has not heard of the commit gives a receipt for it.
        world.set_online(PHONES, false);
        world.wake(&[6]);
        world.set_online(PHONES, true);
        world.wake(&GUARDIANS);
        assert_eq!(world.status(2).facts, 2);
        assert_recovers(&mut world, &[2, 3, 6]);
    }
}

#[test]
fn a_relay_that_stays_busy_with_what_a_lost_closer_has_named_delays_a_recovery_by_a_day() {
    assert_delays_a_recovery_by_a_day(|world| {
        world.peers[PHONES].config.limits.transfers_max = 0;
        world.restart(PHONES);
    });
}

#[test]
fn so_does_one_that_never_ends_its_answer() {
    assert_delays_a_recovery_by_a_day(|world| world.trickler = Some(PHONES));
}

fn assert_delays_a_recovery_by_a_day(spoil_relay: fn(&mut World)) {
    let mut world = with_a_note();
    world.set_online(PHONES + 1, false);
    world.put(OWNER, "film", &bytes(1, 3_000_000));
    world.wake(&[OWNER, 2]);
    lose(&mut world, &[OWNER, SECOND]);
    spoil_relay(&mut world);
    let recovery = world.recover(NEW, &[2, 3, 4]);
    until_committed(&mut world, &[2, 3, 4]);
    lose(&mut world, &[2]);
    world.set_online(PHONES + 1, true);
    for is_done in [false, true] {
        world.only(&[3, 4, 5, NEW]);
        world.trickle_for(300);
        assert_eq!(world.done(NEW, recovery), is_done);
        world.only(&[]);
        world.pass(DAY_S);
    }
    assert_eq!(world.settled(NEW, "note"), [b"precious"]);
}

/// A recovery commits through one relay. The other has missed that and, unless it `has_closings`, all
/// closings too. The thief writes through it, and a late guardian makes the commit again there.
fn after_a_second_commit(has_closings: bool) -> World {
    let mut world = with_a_note();
    let recovery = world.recover(NEW, &[2, 3, 4]);
    world.set_online(PHONES + 1, has_closings);
    world.wake(&[2, 3, 4, 2, 3, 4]);
    world.only(&[]);
    world.set_online(PHONES + 1, false);
    assert_eq!(until_committed(&mut world, &[2]), 2);
    world.only(&[]);
    world.set_online(PHONES, false);
    world.set_online(PHONES + 1, true);
    world.put(OWNER, "note", b"the thief's");
    world.wake(&[OWNER, 5, 4, 5, NEW]);
    assert!(world.status(5).epoch == Some(1) && world.status(5).facts > 1);
    world.set_online(PHONES, true);
    world.only(&[&GUARDIANS[..], &[NEW]].concat());
    assert!(world.done(NEW, recovery));
    world
}

#[test]
fn a_guardian_that_sees_a_closing_for_a_removal_vouches_for_no_more_of_that_device() {
    let mut world = after_a_second_commit(true);
    assert_eq!(world.settled(NEW, "note"), [b"precious"]);
    assert_eq!(world.call(NEW, Node::keys_to_review), Ok(Vec::new()));
}

#[test]
fn a_thiefs_write_that_a_late_closing_settles_is_listed_for_review() {
    let mut world = after_a_second_commit(false);
    assert_eq!(world.settled(NEW, "note"), [b"the thief's"]);
    assert_eq!(world.call(NEW, Node::keys_to_review), Ok(vec![Key::new("", "note")]));
    world.put(NEW, "note", b"precious");
    assert_eq!(world.call(NEW, Node::keys_to_review), Ok(Vec::new()));
}

#[test]
fn so_is_its_copy_in_a_successor() {
    let mut world = after_a_second_commit(false);
    world.only(&[]);
    world.put(NEW, "other", b"hers");
    world.call(NEW, |node| node.succeed(false)).unwrap();
    assert_eq!(world.call(NEW, Node::keys_to_review), Ok(vec![Key::new("", "note")]));
    world.put(NEW, "note", b"precious");
    assert_eq!(world.call(NEW, Node::keys_to_review), Ok(Vec::new()));
}

#[test]
fn so_is_a_write_with_the_key_that_he_had_replaced_before_his_removal() {
    let (mut world, remover) = (World::unfounded(2, |_| {}), SPARE[1]);
    world.journal = world.found(OWNER, &[SECOND, remover], &GUARDIANS, 0);
    let all = [&ROSTER[..], &[remover]].concat();
    world.put(OWNER, "honest", b"from before");
    world.only(&all);
    world.only(&[]);
    let old_key = world.peers[OWNER].disk.snapshot();
    world.set_online(PHONES + 1, false);
    world.propose(OWNER, Operation::ReplaceKey);
    // The second device takes two closings along.
    world.wake(&[OWNER, 2, 3, 4, 2, 3, 4, SECOND]);
    assert_eq!(world.status(SECOND).epoch, Some(0));
    let removal = world.propose(remover, Operation::RemoveDevice(world.peers[OWNER].key));
    world.only(&[remover, 2, 3, 4]);
    assert!(world.done(remover, removal));

    world.only(&[]);
    world.set_online(PHONES, false);
    world.set_online(PHONES + 1, true);
    world.peers[OWNER].disk.restore_blocks(&old_key);
    world.restart(OWNER);
    world.put(OWNER, "note", b"the thief's");
    world.wake(&[OWNER, 5, SECOND, 5, SECOND]);
    world.set_online(PHONES, true);
    world.only(&all[1..]);
    assert_eq!(world.settled(remover, "note"), [b"the thief's"]);
    assert_eq!(world.call(remover, Node::keys_to_review), Ok(vec![Key::new("", "note")]));
}

#[test]
fn a_guardian_that_has_not_heard_of_a_waiting_period_keeps_to_it() {
    let mut world = with_a_note();
    propose_holders(&mut world, &GUARDIANS, &[], &[], 2 * DAY_S);
    super::leavers::agree_alone(&mut world, &[2, 3, 4]);
    world.only(&[]);
    let recovery = world.recover(NEW, &[2, 5, 6]);
    world.wake(&[2, 5, 6, NEW]);
    assert_eq!(world.call(NEW, Node::recovery_progress).unwrap().approvals, 0);
    world.pass(2 * DAY_S + 1);
    world.only(&[2, 5, 6, NEW]);
    assert!(world.done(NEW, recovery));
}

#[test]
fn the_wait_of_a_request_for_a_later_generation_begins_when_the_owner_can_see_it() {
    let mut world = with_a_note();
    propose_holders(&mut world, &GUARDIANS, &[], &[], 2 * DAY_S);
    agree(&mut world, &GUARDIANS);
    let journal = world.journal;
    let mut link = world.call(2, |node| node.recovery_link(journal)).unwrap();
    link.generation += 1;
    let (_, request) = world.call(NEW, |node| node.recover(&link)).unwrap();
    [2, 3, 4].into_iter().for_each(|guardian| world.approve(guardian, &request));
    world.pass(3 * DAY_S);
    world.wake(&GUARDIANS);

    propose_holders(&mut world, &GUARDIANS, &[], &[], 2 * DAY_S);
    agree(&mut world, &GUARDIANS);
    assert_eq!(world.status(OWNER).epoch, Some(2));
    let asked = world.call(OWNER, Node::questions).unwrap();
    assert_eq!(Vec::from_iter(asked.iter().map(|it| (it.id, it.approvals))), [(request.id(), 0)]);
}

#[test]
fn a_late_closing_does_not_stand_in_for_one_whose_photo_is_on_its_way() {
    let mut world = with_a_note();
    let recovery = world.recover(NEW, &[2, 3, 4]);
    world.set_online(PHONES + 1, false);
    world.wake(&[2, 3, 4, 2, 3, 4]);
    world.put(SECOND, "photo", &bytes(1, 5_000_000));
    world.wake(&[SECOND, 2, 3, 4]);
    world.only(&[]);
    world.set_online(PHONES, false);
    world.set_online(PHONES + 1, true);
    world.put(OWNER, "note", b"the thief's");
    world.wake(&[OWNER, 5, 6]);
    world.only(&[]);
    world.set_online(PHONES, true);
    // The late closings name the thief's write, and not the photo.
    [5, 6].into_iter().for_each(|late| set_metered(&mut world, late));
    world.wake(&GUARDIANS.repeat(2));
    world.wake(&[NEW, 2, 3, 4].repeat(3));
    assert!(world.done(NEW, recovery));
    assert_eq!(world.settled(NEW, "note"), [b"precious"]);
}

#[test]
fn a_waiting_period_begins_only_when_the_request_is_passed_on() {
    let mut world = with_a_note();
    propose_holders(&mut world, &GUARDIANS, &[], &[], DAY_S);
    agree(&mut world, &GUARDIANS);
    world.only(&[]);
    let recovery = world.recover(NEW, &[2, 3, 4]);
    for is_done in [false, true] {
        world.pass(2 * DAY_S);
        world.only(&[2, 3, 4, NEW]);
        assert_eq!(world.done(NEW, recovery), is_done);
        world.only(&[]);
    }
}

/// A recovery commits. Guardian 4 names the photo in its closing, gives it to nobody, and is lost.
fn commit_and_lose_the_photo(world: &mut World) -> OperationId {
    set_metered(world, 4);
    wipe_relays(world);
    world.wake(&[2, 3]);
    let recovery = world.recover(NEW, &[2, 3, 4]);
    until_committed(world, &[2, 3, 4]);
    lose(world, &[4]);
    world.wake(&[2, 3]);
    assert_eq!((world.status(2).epoch, world.status(2).facts), (Some(1), 1));
    wipe_relays(world);
    recovery
}

/// What a recovery settles of the note, if a closer is lost with a photo of `author` that only it has,
/// and a late guardian gives a receipt for what the stolen phone writes after the commit.
fn note_after_a_late_receipt(author: usize, thiefs: &[u8]) -> Vec<Vec<u8>> {
    let mut world = with_a_note();
    let stolen = world.peers[OWNER].disk.snapshot();
    world.put(author, "photo", &bytes(1, 200_000));
    world.wake(&[author, 4]);
    lose(&mut world, &[SECOND, 6]);
    world.peers[OWNER].disk.restore_blocks(&stolen);
    world.restart(OWNER);
    let recovery = commit_and_lose_the_photo(&mut world);
    world.put(OWNER, "note", thiefs);
    world.wake(&[OWNER, 5, OWNER, 5]);
    assert!(world.status(5).epoch == Some(0) && world.status(5).facts > 1);
    lose(&mut world, &[OWNER]);
    world.wake(&[2, 3, 5, NEW].repeat(5));
    assert!(world.done(NEW, recovery));
    world.settled(NEW, "note")
}

#[test]
fn a_late_closing_stands_in_only_for_the_log_whose_fact_was_lost() {
    assert_eq!(note_after_a_late_receipt(SECOND, b"the thief's"), [b"precious"]);
    assert_eq!(note_after_a_late_receipt(OWNER, b"the thief's"), [b"precious"]);
}

/// The next test, as the three guardians that are left would see it without the trails. Here the late guardian's fact
/// was acknowledged, and the lost one is above it. So no rule may leave that fact out.
#[test]
fn a_late_closing_restores_an_acknowledged_save_below_a_fact_that_was_lost() {
    let mut world = with_a_note();
    let save = world.put(OWNER, "note", &bytes(2, 70_000));
    world.wake(&[OWNER, 5, 6]);
    wipe_relays(&mut world);
    world.put(OWNER, "photo", &bytes(1, 200_000));
    world.wake(&[OWNER, 4, 6, OWNER]);
    assert!(world.acked(OWNER, save));
    lose(&mut world, &[OWNER, SECOND, 6]);
    let recovery = commit_and_lose_the_photo(&mut world);
    world.wake(&[2, 3, 5, NEW].repeat(5));
    assert!(world.done(NEW, recovery));
    assert!(world.settled(NEW, "note") == [bytes(2, 70_000)]);
}

#[test]
fn a_late_closing_leaves_out_a_thiefs_fork_of_a_fact_that_was_lost() {
    let note = note_after_a_late_receipt(OWNER, &bytes(2, 70_000));
    assert!(note == [b"precious"], "the thief's write has settled");
}

#[test]
fn a_save_that_too_few_closings_name_stays_acknowledged_by_the_receipts_of_its_epoch() {
    let mut world = World::new(1);
    world.only(&[]);
    for guardian in [5, 6] {
        world.peers[guardian].node.as_mut().unwrap().set_metered(true);
    }
    let photo = bytes(1, 400_000);
    let save = world.put(OWNER, "photo", &photo);
    world.wake(&[OWNER, 2, 3, 4, OWNER]);
    assert!(world.acked(OWNER, save));
    let rotation = world.propose(OWNER, Operation::Rotate);
    (0..4).for_each(|_| world.wake(&[OWNER, 4, 5, 6]));
    assert!(world.done(OWNER, rotation) && !world.fact_ids(5).contains(&save.fact));
    world.wake(&[SECOND]);
    assert!(world.settled(SECOND, "photo") == [photo]);
}

#[test]
fn a_leavers_receipt_makes_no_quorum_with_those_of_the_next_epoch() {
    let mut world = World::new(0);
    world.only(&[OWNER, 3, 4, 5, 6, NEW]);
    let change = super::change_guardians(&mut world, &[3, 4, 5, 6], &[NEW]);
    for _ in 0..2 {
        world.run_for(60_000);
        world.approve_all(&[3, 4, 5]);
        world.pass_a_week();
    }
    assert!(world.done(OWNER, change));
    world.only(&[]);
    let save = world.put(SECOND, "note", b"late");
    world.only(&[SECOND, 2]);
    world.run_for(60_000);
    world.only(&[SECOND, 3, 4]);
    world.run_for(60_000);
    assert!([2, 3, 4].into_iter().all(|it| world.fact_ids(it).contains(&save.fact)));
    assert!(!world.acked(SECOND, save), "the other three guardians could recover without it");
}
