//! A cancel or an objection is never refused, lost or ignored, and every other wait ends (R17, R18).

mod leaving;
mod model;

use kinfold_core::*;

use crate::consent::say_second_yeses;
use crate::deletion::pass_days;
use crate::world::*;

const YES: [usize; 3] = [2, 3, 4];

/// `device` asks for `operation`, and a quorum says yes while it is offline. Nothing is committed yet.
fn approved(world: &mut World, device: usize, operation: Operation) -> OperationId {
    let id = world.propose(device, operation);
    world.only(&ROSTER);
    world.only(&[]);
    world.approve_all(&YES);
    id
}

fn deleting(world: &mut World) {
    approved(world, OWNER, Operation::Delete);
    pass_days(world, 0, &ROSTER);
    assert!(world.status(2).deleting_s.is_some());
}

/// Whether the identity is gone after `phones` have been online now and then for 40 days.
fn ends(world: &mut World, phones: &[usize]) -> bool {
    [0, 31, 9].into_iter().for_each(|days| pass_days(world, days, phones));
    world.status(2).phase == Phase::Deleted
}

/// The same, if the guardians then say yes again. While a device sleeps, only this shows that its no is heard.
fn ends_on_yeses(world: &mut World, phones: &[usize]) -> bool {
    ends(world, phones);
    say_second_yeses(world);
    world.status(2).phase == Phase::Deleted
}

fn cancel_late_through_a_wiped_relay(world: &mut World) {
    pass_days(world, 28, &[]);
    world.peers[PHONES].disk.wipe();
    world.restart(PHONES);
    world.propose(SECOND, Operation::CancelDeletion);
    world.wake(&[SECOND]);
}

/// A value that was overwritten, and whose compaction has just been committed.
fn compacting(world: &mut World) {
    world.put(OWNER, "photo", &bytes(1, 100_000));
    world.put(OWNER, "photo", b"overwritten");
    [0, 8, 22].into_iter().for_each(|days| pass_days(world, days, &ROSTER));
    assert_eq!(world.call(OWNER, Node::space).unwrap().waiting_bytes, 100_000);
}

fn is_compacted(world: &mut World) -> bool {
    !world.get(OWNER, "photo", Scope::History).unwrap().contains(&bytes(1, 100_000))
}

#[test]
fn a_cancel_counts_before_its_phone_has_heard_of_the_deletion() {
    for (device, is_committed) in [(OWNER, true), (SECOND, true), (OWNER, false), (SECOND, false)] {
        let mut world = World::new(1);
        approved(&mut world, OWNER, Operation::Delete);
        if is_committed {
            pass_days(&mut world, 0, &GUARDIANS);
        }
        let cancel = world.propose(device, Operation::CancelDeletion);
        world.wake(&[device]);
        assert!(!ends_on_yeses(&mut world, &GUARDIANS));
        assert!(!ends(&mut world, &ROSTER) && world.done(device, cancel));
        assert_eq!(world.status(2).deleting_s, None);
    }
}

#[test]
fn a_deletion_whose_operation_was_cancelled_does_not_end_the_identity() {
    let mut world = World::new(1);
    let deletion = approved(&mut world, OWNER, Operation::Delete);
    world.call(OWNER, |node| node.cancel(deletion)).unwrap();
    assert!(!ends(&mut world, &ROSTER));
    assert_eq!(world.status(2).deleting_s, None);
}

#[test]
fn an_objection_to_the_question_holds_while_its_device_sleeps() {
    let mut world = World::new(1);
    approved(&mut world, OWNER, Operation::Delete);
    let question = world.call(SECOND, Node::questions).unwrap().remove(0);
    world.call(SECOND, |node| node.object(question.id)).unwrap();
    world.wake(&[SECOND]);
    assert!(!ends_on_yeses(&mut world, &GUARDIANS));
    pass_days(&mut world, 0, &[OWNER, 2, 3, 4]);
    assert_eq!(world.status(2).deleting_s, None, "another device carries it through");
}

#[test]
fn a_new_key_drops_no_cancel_and_stops_no_deletion() {
    for cancels in [true, false] {
        let mut world = World::new(1);
        deleting(&mut world);
        world.only(&[]);
        world.propose(OWNER, Operation::ReplaceKey);
        world.wake(&[OWNER, 2, 3, 4]);
        if cancels {
            world.propose(OWNER, Operation::CancelDeletion);
            world.wake(&[OWNER]);
        }
        assert!(!ends(&mut world, &GUARDIANS));
        assert!(!cancels || !ends_on_yeses(&mut world, &GUARDIANS));
        assert_eq!(ends(&mut world, &ROSTER), !cancels);
    }
}

#[test]
fn a_device_whose_seat_another_has_ended_need_not_object() {
    let mut world = World::new(1);
    deleting(&mut world);
    let phone = world.enlist(OWNER, Role::Device, &[SECOND])[0];
    let seating = world.propose(OWNER, Operation::AddDevice(phone));
    assert!(!ends(&mut world, &ROSTER) && world.done(OWNER, seating));
    let asked = world.call(2, Node::questions).unwrap().remove(0);
    assert!(asked.devices.iter().any(|it| it.is_removed && it.phone == phone));
}

#[test]
fn a_cancel_fits_a_chain_that_has_no_room_for_rotations() {
    let mut world = World::with_limits(1, |limits| limits.chain_bytes_max = 300_000);
    while let Ok(rotation) = world.call(OWNER, |node| node.propose(Operation::Rotate)) {
        world.run();
        _ = world.call(OWNER, |node| node.cancel(rotation));
    }
    deleting(&mut world);
    let cancel = world.propose(OWNER, Operation::CancelDeletion);
    assert!(!ends(&mut world, &ROSTER) && world.done(OWNER, cancel));
    let needless = world.propose(OWNER, Operation::CancelDeletion);
    world.run();
    assert!(matches!(world.operation(OWNER, needless), OperationState::Refused(_)));
}

#[test]
fn a_device_that_is_catching_up_can_cancel() {
    let mut world = World::new(1);
    world.put(SECOND, "photo", &bytes(1, 300_000));
    world.run();
    deleting(&mut world);
    world.only(&[]);
    world.peers[SECOND].disk.wipe();
    world.restart(SECOND);
    world.peers[SECOND].node.as_mut().unwrap().set_metered(true);
    world.propose(SECOND, Operation::CancelDeletion);
    world.wake(&[SECOND]);
    assert_eq!(world.status(SECOND).phase, Phase::CatchingUp);
    assert!(!ends_on_yeses(&mut world, &GUARDIANS));
}

#[test]
fn a_devices_own_cancelling_of_compactions_spares_a_deletion() {
    let mut world = World::with_limits(1, |limits| limits.journal_bytes_max = 250_000);
    compacting(&mut world);
    world.put(OWNER, "note", &bytes(2, 5_000));
    world.put(OWNER, "note", b"overwritten");
    [0, 50].into_iter().for_each(|days| pass_days(&mut world, days, &ROSTER));
    world.propose(OWNER, Operation::RemoveDevice(world.peers[SECOND].key));
    [0, 20].into_iter().for_each(|days| pass_days(&mut world, days, &ROSTER));
    deleting(&mut world);
    world.put(OWNER, "more", &bytes(3, 50_000));
    pass_days(&mut world, 21, &ROSTER);
    say_second_yeses(&mut world);
    assert!(is_compacted(&mut world), "so the journal has room, and the second could be cancelled");
    assert!(ends(&mut world, &ROSTER));
}

#[test]
fn a_metered_device_holds_a_release_back_until_it_has_fetched_enough_to_check() {
    for wakes_again in [true, false] {
        let mut world = World::new(1);
        world.peers[SECOND].node.as_mut().unwrap().set_metered(true);
        world.put(OWNER, "photo", &bytes(1, 100_000));
        world.put(OWNER, "photo", &bytes(2, 100_000));
        [0, 8, 22].into_iter().for_each(|days| pass_days(&mut world, days, &ROSTER));
        assert!(world.peers[SECOND].events.contains(&Event::CompactionWaits));
        assert!(world.status(SECOND).bytes < 100_000);
        let awake = [if wakes_again { SECOND } else { OWNER }, OWNER, 2, 3, 4];
        [70, 21].into_iter().for_each(|days| pass_days(&mut world, days, &awake));
        assert_eq!(is_compacted(&mut world), wakes_again);
        [14, 8].into_iter().for_each(|days| pass_days(&mut world, days, &awake));
        assert_eq!(is_compacted(&mut world), wakes_again);
        pass_days(&mut world, 0, &ROSTER);
        assert!(is_compacted(&mut world));
    }
}

#[test]
fn the_cancel_of_a_device_that_then_sleeps_costs_one_more_wait() {
    let mut world = World::new(1);
    compacting(&mut world);
    world.only(&[]);
    world.propose(OWNER, Operation::Rotate);
    world.wake(&[OWNER, 2, 3, 4]);
    world.propose(SECOND, Operation::CancelCompactions);
    world.wake(&[SECOND]);
    [0, 8, 22].into_iter().for_each(|days| pass_days(&mut world, days, &[OWNER, 2, 3, 4]));
    for (days, is_gone) in [(61, false), (30, true)] {
        pass_days(&mut world, days, &ROSTER);
        assert_eq!(is_compacted(&mut world), is_gone);
    }
}

#[test]
fn a_yes_to_a_recovery_holds_the_end_back_for_thirty_days() {
    let mut world = World::new(1);
    deleting(&mut world);
    pass_days(&mut world, 20, &ROSTER);
    world.recover(SPARE[0], &[2, 3]);
    world.recover(SPARE[1], &[4]);
    for (days, phase) in [(0, Phase::Active), (29, Phase::Active), (1, Phase::Deleted)] {
        pass_days(&mut world, days, &ROSTER);
        assert_eq!(world.status(2).phase, phase);
    }
}

#[test]
fn guardians_that_all_leave_at_once_hand_their_wait_on() {
    let (mut world, all) = (World::new(1), Vec::from_iter(0..PHONES));
    deleting(&mut world);
    pass_days(&mut world, 25, &[]);
    let change = crate::agreement::change_guardians(&mut world, &[], &SPARE[..5]);
    world.wake(&[&[OWNER][..], &SPARE[..5], &YES].concat());
    world.approve_all(&YES);
    pass_days(&mut world, 0, &GUARDIANS);
    for (days, phase) in [(0, Phase::Active), (4, Phase::Active), (2, Phase::Deleted)] {
        pass_days(&mut world, days, &all);
        assert_eq!(world.status(SPARE[0]).phase, phase);
    }
    assert!(world.done(OWNER, change));
}

#[test]
fn an_objection_to_a_recovery_outlasts_the_removal_of_its_device() {
    let mut world = World::new(1);
    world.only(&[OWNER, SECOND, 2, 3, 4]);
    world.recover(SPARE[0], &[2]);
    world.run();
    let question = world.call(OWNER, Node::questions).unwrap()[0].id;
    world.call(OWNER, |node| node.object(question)).unwrap();
    world.run();
    world.propose(SECOND, Operation::RemoveDevice(world.peers[OWNER].key));
    world.run();
    world.wake(&[5]);
    assert_eq!(world.call(5, Node::questions).unwrap()[0].objections, ["phone-0 (removed since)"]);
}

#[test]
fn a_cancel_through_a_wiped_relay_holds_however_many_commits_its_phone_lacks() {
    let (mut world, others) = (World::new(1), [OWNER, 2, 3, 4, 5, 6]);
    let delete = |world: &mut World| {
        world.propose(OWNER, Operation::Delete);
        world.run();
        world.approve_all(&YES);
        world.run_for(60_000);
    };
    world.only(&others);
    world.propose(OWNER, Operation::CancelDeletion);
    world.run();
    delete(&mut world);
    cancel_late_through_a_wiped_relay(&mut world);
    assert!(!ends_on_yeses(&mut world, &GUARDIANS));
    pass_days(&mut world, 0, &others);
    assert_eq!(world.status(2).deleting_s, None);
    delete(&mut world);
    assert!(
        ends_on_yeses(&mut world, &GUARDIANS),
        "a cancel that was carried out stops no later deletion"
    );
}

#[test]
fn a_device_that_catches_up_on_a_metered_link_lets_the_space_come_back() {
    let mut world = World::new(1);
    world.put(OWNER, "photo", &bytes(1, 100_000));
    world.run();
    world.settled(SECOND, "photo");
    world.only(&[]);
    world.put(OWNER, "photo", b"overwritten");
    world.peers[SECOND].disk.wipe();
    world.restart(SECOND);
    world.peers[SECOND].node.as_mut().unwrap().set_metered(true);
    [0, 8, 22, 70, 21].into_iter().for_each(|days| pass_days(&mut world, days, &ROSTER));
    assert!(is_compacted(&mut world));
}

#[test]
fn a_cancel_ends_another_devices_request_for_a_deletion_but_not_its_own_later_one() {
    for is_proposed in [true, false] {
        let mut world = World::new(1);
        world.set_online(OWNER, is_proposed);
        let deletion = world.propose(OWNER, Operation::Delete);
        world.run();
        let cancel = world.propose(SECOND, Operation::CancelDeletion);
        let later = world.propose(SECOND, Operation::Delete);
        world.run();
        pass_days(&mut world, 0, &ROSTER);
        assert!(world.done(SECOND, cancel));
        assert!(matches!(world.operation(OWNER, deletion), OperationState::Refused(_)));
        assert!(matches!(world.operation(SECOND, later), OperationState::Proposed(_)));
    }
}

#[test]
fn a_cancel_holds_though_its_phones_new_key_has_won_unheard_before_the_deletion() {
    let (mut world, others) = (World::new(1), [OWNER, 2, 3, 4, 5, 6]);
    world.only(&[]);
    world.propose(SECOND, Operation::ReplaceKey);
    world.wake(&[SECOND]);
    pass_days(&mut world, 0, &others);
    world.propose(OWNER, Operation::Delete);
    world.run();
    world.approve_all(&YES);
    world.run_for(60_000);
    cancel_late_through_a_wiped_relay(&mut world);
    assert!(!ends_on_yeses(&mut world, &GUARDIANS));
}

#[test]
fn a_cancel_that_another_device_has_carried_out_spares_a_later_deletion() {
    let (mut world, others) = (World::new(1), [OWNER, 2, 3, 4, 5, 6]);
    approved(&mut world, OWNER, Operation::Delete);
    // The deletion wins the epoch in which the cancel is proposed.
    pass_days(&mut world, 0, &GUARDIANS);
    world.peers[PHONES].disk.wipe();
    world.restart(PHONES);
    world.only(&[]);
    let cancels = [(); 2].map(|()| world.propose(SECOND, Operation::CancelDeletion));
    world.wake(&[SECOND]);
    pass_days(&mut world, 0, &others);
    assert_eq!(world.status(2).deleting_s, None);
    world.propose(OWNER, Operation::Delete);
    world.run();
    world.approve_all(&YES);
    pass_days(&mut world, 0, &others);
    pass_days(&mut world, 5, &ROSTER);
    assert!(cancels.iter().all(|it| world.done(SECOND, *it)) && ends(&mut world, &ROSTER));
}

#[test]
fn a_devices_own_cancel_shields_its_request_from_no_other() {
    let mut world = World::new(1);
    world.set_online(SECOND, false);
    world.propose(SECOND, Operation::CancelCompactions);
    let deletion = world.propose(SECOND, Operation::Delete);
    world.propose(OWNER, Operation::CancelDeletion);
    world.run();
    pass_days(&mut world, 0, &ROSTER);
    assert!(matches!(world.operation(SECOND, deletion), OperationState::Refused(_)));
}

#[test]
fn an_objection_to_a_deletion_outlasts_its_epoch() {
    let mut world = World::new(1);
    let deletion = world.propose(OWNER, Operation::Delete);
    world.run();
    let question = world.call(SECOND, Node::questions).unwrap().remove(0);
    world.call(SECOND, |node| node.object(question.id)).unwrap();
    world.propose(SECOND, Operation::Rotate);
    pass_days(&mut world, 0, &ROSTER);
    assert!(matches!(world.operation(OWNER, deletion), OperationState::Refused(_)));
    assert!(world.call(2, Node::questions).unwrap().is_empty());
}

#[test]
fn a_cancel_holds_on_a_phone_that_was_added_again_unheard() {
    let (mut world, others) = (World::new(1), [OWNER, 2, 3, 4, 5, 6]);
    world.only(&others);
    world.propose(OWNER, Operation::RemoveDevice(world.peers[SECOND].key));
    world.run();
    let phone = world.enlist(OWNER, Role::Device, &[SECOND])[0];
    for operation in [Operation::AddDevice(phone), Operation::Delete] {
        world.propose(OWNER, operation);
        world.run();
    }
    world.approve_all(&YES);
    pass_days(&mut world, 0, &others);
    assert!(world.status(2).deleting_s.is_some());
    let cancel = world.propose(SECOND, Operation::CancelDeletion);
    assert!(!ends(&mut world, &ROSTER) && world.done(SECOND, cancel));
}

#[test]
fn a_device_that_hears_late_of_a_deletion_shows_the_guardians_date() {
    let mut world = World::new(1);
    approved(&mut world, OWNER, Operation::Delete);
    pass_days(&mut world, 0, &GUARDIANS);
    let date_s = world.status(2).deleting_s.unwrap();
    pass_days(&mut world, 28, &[SECOND]);
    assert!(world.status(SECOND).deleting_s.unwrap().abs_diff(date_s) < 3600);
}

#[test]
fn a_removal_goes_before_a_cancel() {
    let mut world = World::new(1);
    world.only(&[]);
    world.propose(OWNER, Operation::CancelDeletion);
    world.propose(OWNER, Operation::RemoveDevice(world.peers[SECOND].key));
    world.wake(&[OWNER]);
    pass_days(&mut world, 0, &GUARDIANS);
    world.wake(&[SECOND]);
    assert_eq!(world.status(SECOND).phase, Phase::Removed);
}

#[test]
fn a_removal_ends_the_request_for_a_deletion_that_the_removed_device_may_have_cancelled() {
    let mut world = World::new(1);
    let deletion = world.propose(OWNER, Operation::Delete);
    world.run();
    world.propose(OWNER, Operation::RemoveDevice(world.peers[SECOND].key));
    pass_days(&mut world, 0, &ROSTER);
    assert!(matches!(world.operation(OWNER, deletion), OperationState::Refused(_)));
}

#[test]
fn guardians_with_no_room_for_a_cancel_approve_no_end() {
    for cancels in [true, false] {
        let mut world = World::new(1);
        world.put(OWNER, "photo", &bytes(1, 300_000));
        world.run();
        deleting(&mut world);
        world.only(&[]);
        let set_room = |world: &mut World, total_bytes_max| {
            for guardian in YES {
                world.peers[guardian].config.limits.total_bytes_max = total_bytes_max;
                world.restart(guardian);
            }
        };
        set_room(&mut world, 100_000);
        world.propose(OWNER, if cancels { Operation::CancelDeletion } else { Operation::Rotate });
        world.wake(&[OWNER]);
        pass_days(&mut world, 31, &YES);
        world.only(&[]);
        set_room(&mut world, 1 << 30);
        assert!(!ends(&mut world, &YES));
        assert_eq!(ends_on_yeses(&mut world, &YES), !cancels);
    }
}

#[test]
fn a_cancel_that_comes_too_late_for_a_release_is_refused() {
    for is_late in [true, false] {
        let mut world = World::new(1);
        compacting(&mut world);
        pass_days(&mut world, 91, &[]);
        world.wake(&YES);
        world.wake(&[SECOND, OWNER]);
        if is_late {
            world.wake(&YES);
        }
        world.only(&[]);
        assert!(!is_compacted(&mut world));
        let cancel = world.propose(OWNER, Operation::CancelCompactions);
        world.wake(&[OWNER]);
        pass_days(&mut world, 0, &ROSTER);
        assert_eq!(is_compacted(&mut world), is_late);
        match world.operation(OWNER, cancel) {
            OperationState::Refused(why) => assert!(is_late && why.contains("release"), "{why}"),
            _ => assert!(!is_late && world.done(OWNER, cancel)),
        }
    }
}
