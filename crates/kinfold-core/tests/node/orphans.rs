//! What becomes of the saves that a removed device makes, once its phone is a device again.

use kinfold_core::memory::{Fault, Point};
use kinfold_core::*;

use crate::world::*;

const OTHERS: [usize; 6] = [OWNER, 2, 3, 4, 5, 6];

/// The second device is removed while it sleeps. Each key has the value `old`.
fn removed_while_away(keys: &[&str]) -> World {
    let mut world = World::new(1);
    for key in keys {
        world.put(OWNER, key, b"old");
    }
    world.run();
    world.only(&OTHERS);
    let phone = world.peers[SECOND].key;
    world.propose(OWNER, Operation::RemoveDevice(phone));
    world.run();
    world
}

fn add_again(world: &mut World, by: usize) {
    let phone = world.enlist(by, Role::Device, &[SECOND])[0];
    let added = world.propose(by, Operation::AddDevice(phone));
    world.run();
    assert!(world.done(by, added));
}

fn delete(world: &mut World, phone: usize, key: &str) {
    world.call(phone, |node| node.delete(&key.into())).unwrap();
}

#[test]
fn a_rename_that_is_saved_again_keeps_the_old_name_until_the_new_one_is_acknowledged() {
    let mut world = removed_while_away(&["old"]);
    add_again(&mut world, OWNER);
    let changes = [KeyEdit::Put("new".into(), bytes(1, 300_000)), KeyEdit::Delete("old".into())];
    world.call(SECOND, |node| node.apply(&changes, &[])).unwrap();
    for (is_metered, counts) in [(true, [1, 0]), (false, [0, 1])] {
        world.peers[SECOND].node.as_mut().unwrap().set_metered(is_metered);
        world.only(&ROSTER);
        world.run_for(60_000);
        assert_eq!(["old", "new"].map(|key| world.settled(OWNER, key).len()), counts);
    }
}

#[test]
fn the_delete_of_a_rename_stays_an_orphan_if_its_put_does() {
    let mut world = removed_while_away(&["old", "other"]);
    add_again(&mut world, OWNER);
    world.put(OWNER, "new", b"taken");
    world.run();
    for (from, to) in [("old", "new"), ("other", "free")] {
        let changes = [KeyEdit::Put(to.into(), b"old".into()), KeyEdit::Delete(from.into())];
        world.call(SECOND, |node| node.apply(&changes, &[])).unwrap();
    }
    world.only(&ROSTER);
    world.run_for(60_000);
    let settled = ["old", "new", "other", "free"].map(|key| world.settled(OWNER, key).concat());
    assert_eq!(settled, [&b"old"[..], b"taken", b"", b"old"]);
    assert_eq!(world.status(SECOND).orphaned_saves, 2);
}

#[test]
fn a_phone_that_was_added_again_while_away_saves_its_orphans_again_once() {
    let mut world = removed_while_away(&["changed", "deleted"]);
    add_again(&mut world, OWNER);
    let photo = bytes(1, 300_000);
    world.put(SECOND, "changed", &photo);
    world.put(SECOND, "changed", b"new");
    world.put(SECOND, "photo", b"a draft");
    world.put(SECOND, "photo", &photo);
    delete(&mut world, SECOND, "deleted");
    world.only(&ROSTER);
    for phone in [OWNER, SECOND] {
        for scope in [Scope::Settled, Scope::Latest] {
            assert_eq!(world.get(phone, "changed", scope).unwrap(), [b"new"]);
            assert_eq!(world.get(phone, "photo", scope).unwrap(), [&photo[..]]);
            assert!(world.get(phone, "deleted", scope).unwrap().is_empty());
        }
    }
    let facts = world.status(SECOND).facts;
    world.restart(SECOND);
    world.run();
    assert_eq!(world.status(SECOND).facts, facts);
    // No note descends from its large orphans, so it keeps those to itself.
    world.assert_equal(&OTHERS);
    assert_eq!(world.view(SECOND).unwrap().state, world.view(OWNER).unwrap().state);
}

#[test]
fn it_does_so_though_another_device_has_filled_the_journal_meanwhile() {
    let mut world = World::with_limits(1, |limits| limits.journal_bytes_max = 4 << 20);
    world.put(OWNER, "deleted", b"old");
    world.run();
    world.only(&OTHERS);
    world.put(OWNER, "film", &bytes(1, 3_900_000));
    add_again(&mut world, OWNER);
    let photo = bytes(2, 3_900_000);
    world.put(SECOND, "photo", &photo);
    world.put(SECOND, "note", b"new");
    delete(&mut world, SECOND, "deleted");
    world.only(&ROSTER);
    world.run_for(60_000);
    assert!(world.settled(OWNER, "photo") == [photo]);
    assert_eq!(world.settled(OWNER, "note"), [b"new"]);
    assert!(world.settled(OWNER, "deleted").is_empty());
    assert_eq!(world.status(SECOND).pending_facts, 0);
    let refused = world.call(SECOND, |node| node.put(&"more".into(), b"new"));
    assert!(matches!(refused, Err(Error::Full { .. })), "{refused:?}");
}

/// An earlier invitation seats `phone` while its request is open. It then goes offline.
fn seated_while_it_asks(phone: usize) -> (World, OperationId, Request) {
    let mut world = World::new(1);
    let key = world.enlist(OWNER, Role::Device, &[phone])[0];
    let journal = world.journal;
    let link = world.call(2, |node| node.recovery_link(journal)).unwrap();
    let (recovery, request) = world.call(phone, |node| node.recover(&link)).unwrap();
    world.propose(OWNER, Operation::AddDevice(key));
    world.run();
    world.set_online(phone, false);
    (world, recovery, request)
}

#[test]
fn a_phone_saves_again_what_its_own_recovery_orphans_but_not_what_a_removal_did() {
    for was_stolen in [false, true] {
        let phone = SPARE[0];
        let (mut world, recovery, request) = seated_while_it_asks(phone);
        world.put(phone, "note", b"offline");
        if was_stolen {
            world.propose(OWNER, Operation::RemoveDevice(world.peers[phone].key));
            world.run();
        }
        [2, 3, 4].into_iter().for_each(|guardian| world.approve(guardian, &request));
        world.run();
        world.set_online(phone, true);
        world.run();
        assert!(world.done(phone, recovery));
        assert_eq!(world.settled(phone, "note").is_empty(), was_stolen);
    }
}

#[test]
fn a_phone_saves_nothing_again_from_before_it_last_asked_to_recover() {
    for (has_won, is_put_back) in [(false, false), (true, false), (false, true)] {
        let phone = SPARE[0];
        let (mut world, recovery, request) = seated_while_it_asks(phone);
        world.put(OWNER, "changed", b"old");
        world.put(OWNER, "deleted", b"old");
        world.only(&[OWNER, phone, 2, 3, 4]);
        world.only(&GUARDIANS);
        world.put(phone, "changed", b"thief");
        delete(&mut world, phone, "deleted");
        world.propose(OWNER, Operation::RemoveDevice(world.peers[phone].key));
        let backup = world.peers[phone].disk.snapshot();

        let link = world.call(2, |node| node.recovery_link(request.journal())).unwrap();
        assert!(matches!(world.call(phone, |node| node.recover(&link)), Err(Error::Refused(_))));
        world.call(phone, Node::disown_pending).unwrap();
        if has_won {
            [2, 3, 4].into_iter().for_each(|guardian| world.approve(guardian, &request));
            world.run();
            // The link is of the next generation, which the phone has not heard of.
            let link = world.call(2, |node| node.recovery_link(request.journal())).unwrap();
            assert!(world.call(phone, |node| node.recover(&link)).is_err());
        } else {
            assert_eq!(world.recover(phone, &[2, 3, 4]), recovery);
            world.run();
        }
        if is_put_back {
            world.peers[phone].disk.restore_data(&backup);
        } else {
            world.put(phone, "later", b"mine");
        }
        world.restart(phone);
        world.only(&[phone, 2, 3, 4]);
        assert!(world.done(phone, recovery));
        assert_eq!(world.settled(phone, "changed"), [b"old"]);
        assert_eq!(world.settled(phone, "deleted"), [b"old"]);
        assert_eq!(world.settled(phone, "later").is_empty(), is_put_back);
    }
}

#[test]
fn asking_to_recover_again_is_refused_while_it_would_orphan_a_save() {
    let phone = SPARE[0];
    let (mut world, recovery, request) = seated_while_it_asks(phone);
    let link = world.call(2, |node| node.recovery_link(request.journal())).unwrap();
    assert_eq!(world.call(phone, |node| node.recover(&link)).unwrap().0, recovery);
    world.put(phone, "note", b"honest");
    assert!(matches!(world.call(phone, |node| node.recover(&link)), Err(Error::Refused(_))));
    [2, 3, 4].into_iter().for_each(|guardian| world.approve(guardian, &request));
    world.run();
    world.only(&[phone, 2, 3, 4]);
    assert_eq!(world.settled(phone, "note"), [b"honest"]);
}

#[test]
fn orphans_are_counted_until_each_is_kept_or_discarded() {
    for keeps in [true, false] {
        let mut world = removed_while_away(&["changed", "deleted"]);
        let photo = bytes(1, 200_000);
        world.put(SECOND, "changed", b"a draft");
        world.put(SECOND, "changed", b"new");
        world.put(SECOND, "added", &photo);
        delete(&mut world, SECOND, "deleted");
        add_again(&mut world, OWNER);
        world.only(&ROSTER);
        let status = world.status(SECOND);
        assert_eq!((status.pending_facts, status.orphaned_saves), (0, 3));

        let orphans = world.call(SECOND, |node| node.orphans(None, 10)).unwrap();
        let rest = world.call(SECOND, |node| node.orphans(Some(&orphans[0].save), 10));
        assert_eq!(rest.unwrap(), orphans[1..]);
        let choose = if keeps { Node::keep_orphan } else { Node::discard_orphan };
        for orphan in &orphans {
            world.call(SECOND, |node| choose(node, orphan)).unwrap();
            assert_eq!(world.call(SECOND, |node| choose(node, orphan)), Err(Error::Conflict));
        }
        world.run();
        let status = world.status(SECOND);
        assert_eq!((status.pending_facts, status.orphaned_saves), (0, 0));
        let values = ["changed", "added", "deleted"].map(|key| world.settled(OWNER, key).concat());
        let expected: [&[u8]; 3] =
            if keeps { [b"new", &photo, b""] } else { [b"old", b"", b"old"] };
        assert!(values == expected);
    }
}

#[test]
fn a_status_never_looks_clear_while_a_save_of_an_earlier_seat_is_on_its_way() {
    let mut world = removed_while_away(&[]);
    add_again(&mut world, OWNER);
    world.put(SECOND, "note", b"mine");
    world.set_online(SECOND, true);
    while world.get(SECOND, "note", Scope::Settled).unwrap_or_default().is_empty() {
        let status = world.status(SECOND);
        assert!(status.phase != Phase::Active || status.pending_facts > 0, "{status:?}");
        assert!(world.now_ms() < 600_000);
        world.run_frames(1);
    }
}

#[test]
fn a_thief_gains_nothing_by_replacing_the_key_before_the_removal() {
    let mut world = World::new(1);
    world.put(OWNER, "note", b"old");
    world.run();
    world.only(&[SECOND]);
    world.propose(SECOND, Operation::ReplaceKey);
    world.run();
    world.only(&OTHERS);
    world.put(SECOND, "note", b"thief");
    world.propose(OWNER, Operation::RemoveDevice(world.peers[SECOND].key));
    world.run();
    add_again(&mut world, OWNER);
    world.put(SECOND, "other", b"hello");
    world.only(&ROSTER);
    assert_eq!(world.settled(OWNER, "other"), [b"hello"]);
    assert_eq!(world.settled(OWNER, "note"), [b"old"]);
}

#[test]
fn a_backup_does_not_bring_back_a_thiefs_acceptance() {
    let mut world = removed_while_away(&["note"]);
    let invitation = world.call(OWNER, |node| node.invite(Role::Device)).unwrap();
    world.call(SECOND, |node| node.accept(&invitation)).unwrap();
    delete(&mut world, SECOND, "note");
    let backup = world.peers[SECOND].disk.snapshot();
    add_again(&mut world, OWNER);
    world.peers[SECOND].disk.restore_data(&backup);
    world.restart(SECOND);
    world.only(&ROSTER);
    assert_eq!(world.settled(SECOND, "note"), [b"old"]);
}

#[test]
fn an_orphan_neither_replaces_a_newer_value_nor_undoes_a_delete() {
    let mut world = removed_while_away(&["changed", "deleted", "kept"]);
    world.put(OWNER, "changed", b"newer");
    delete(&mut world, OWNER, "deleted");
    add_again(&mut world, OWNER);
    world.put(SECOND, "changed", b"orphan");
    world.put(SECOND, "deleted", b"orphan");
    delete(&mut world, SECOND, "kept");
    world.put(OWNER, "kept", b"newer");
    world.run();
    world.only(&ROSTER);
    assert_eq!(world.settled(SECOND, "changed"), [b"newer"]);
    assert!(world.settled(SECOND, "deleted").is_empty());
    assert_eq!(world.settled(SECOND, "kept"), [b"newer"]);
}

#[test]
fn an_orphan_does_not_replace_a_newer_value_that_only_a_pending_base_names() {
    let mut world = removed_while_away(&["note"]);
    add_again(&mut world, OWNER);
    world.put(SECOND, "note", b"orphan");
    world.only(&[OWNER]);
    world.propose(OWNER, Operation::ReplaceKey);
    world.run();
    world.only(&GUARDIANS);
    let newer = world.put(OWNER, "note", b"newer");
    world.wake(&[OWNER, SECOND]);
    assert!(!world.acked(OWNER, newer));
    world.only(&ROSTER);
    assert_eq!(world.settled(OWNER, "note"), [b"newer"]);
}

#[test]
fn what_a_thief_wrote_stays_an_orphan_when_the_phone_is_found_and_added_again() {
    for hears_first in [true, false] {
        let mut world = removed_while_away(&["changed", "deleted"]);
        world.put(SECOND, "changed", b"thief");
        delete(&mut world, SECOND, "deleted");
        if hears_first {
            world.only(&ROSTER);
            assert_eq!(world.status(SECOND).phase, Phase::Removed);
        }
        add_again(&mut world, OWNER);
        world.put(SECOND, "other", b"hello");
        world.only(&ROSTER);
        let save = world.put(SECOND, "last", b"hello");
        world.run();
        assert!(world.acked(SECOND, save));
        assert_eq!(world.settled(OWNER, "other"), [b"hello"]);
        assert_eq!(world.settled(OWNER, "changed"), [b"old"]);
        assert_eq!(world.settled(OWNER, "deleted"), [b"old"]);
    }
}

#[test]
fn a_thief_gains_nothing_by_accepting_the_invitation_first() {
    for hears_first in [false, true] {
        let mut world = removed_while_away(&["note"]);
        // Anyone may use an invitation, and it is not signed, so a thief can also guess it.
        let invitation = world.call(OWNER, |node| node.invite(Role::Device)).unwrap();
        world.call(SECOND, |node| node.accept(&invitation)).unwrap();
        delete(&mut world, SECOND, "note");
        if hears_first {
            world.only(&ROSTER);
            world.only(&OTHERS);
        }
        add_again(&mut world, OWNER);
        if hears_first {
            world.only(&ROSTER);
        }
        world.put(SECOND, "other", b"hello");
        world.only(&ROSTER);
        assert_eq!(world.settled(OWNER, "other"), [b"hello"]);
        assert_eq!(world.settled(OWNER, "note"), [b"old"]);
    }
}

#[test]
fn the_later_of_two_lost_seats_has_the_last_word() {
    let mut world = removed_while_away(&["note"]);
    add_again(&mut world, OWNER);
    world.put(SECOND, "note", b"first");
    world.wake(&[SECOND]);
    world.only(&[]);
    let recovery = world.recover(SPARE[0], &[2, 3, 4]);
    world.only(&[SPARE[0], 2, 3, 4]);
    assert!(world.done(SPARE[0], recovery));
    add_again(&mut world, SPARE[0]);
    world.put(SECOND, "note", b"second");
    world.only(&[SPARE[0], SECOND, 2, 3, 4]);
    assert_eq!(world.settled(SPARE[0], "note"), [b"second"]);
}

#[test]
fn a_crash_at_any_sync_neither_loses_an_orphan_nor_saves_it_twice() {
    for turn in 0.. {
        let mut world = removed_while_away(&[]);
        add_again(&mut world, OWNER);
        world.put(SECOND, "note", b"mine");
        world.put(SECOND, "photo", &bytes(1, 70_000));
        let (after, lands, error) = (turn / 2, turn % 2 == 1, DiskError::Failed("power".into()));
        world.peers[SECOND].disk.set_fault(Some(Fault { point: Point::Sync, after, error, lands }));
        world.only(&ROSTER);
        assert_eq!(world.settled(OWNER, "note"), [b"mine"]);
        assert_eq!(world.get(OWNER, "note", Scope::History).unwrap().len(), 2);
        assert_eq!(world.settled(OWNER, "photo"), [bytes(1, 70_000)]);
        if world.peers[SECOND].failures.is_empty() {
            break;
        }
    }
}

/// The owner does all that docs/guardians.md says. The thief has only cancelled the request.
#[test]
fn a_thief_gains_nothing_by_cancelling_the_request() {
    let phone = SPARE[0];
    let (mut world, recovery, request) = seated_while_it_asks(phone);
    world.put(OWNER, "changed", b"old");
    world.put(OWNER, "deleted", b"old");
    world.only(&[OWNER, phone, 2, 3, 4]);
    world.only(&GUARDIANS);
    world.put(phone, "changed", b"thief");
    delete(&mut world, phone, "deleted");
    world.call(phone, |node| node.cancel(recovery)).unwrap();
    world.propose(OWNER, Operation::RemoveDevice(world.peers[phone].key));
    [2, 3, 4].into_iter().for_each(|guardian| world.approve(guardian, &request));
    world.run();
    let link = world.call(2, |node| node.recovery_link(request.journal())).unwrap();
    assert!(world.call(phone, |node| node.recover(&link)).is_err());
    world.only(&[phone, 2, 3, 4]);
    world.run();
    assert_eq!(world.settled(phone, "changed"), [b"old"]);
    assert_eq!(world.settled(phone, "deleted"), [b"old"]);
}

/// The thief accepts, so the note is for another seat. Then the old request wins.
#[test]
fn a_thief_gains_nothing_by_cancelling_and_accepting() {
    let phone = SPARE[0];
    let (mut world, recovery, request) = seated_while_it_asks(phone);
    world.put(OWNER, "changed", b"old");
    world.only(&[OWNER, phone, 2, 3, 4]);
    world.only(&GUARDIANS);
    world.call(phone, |node| node.cancel(recovery)).unwrap();
    let invitation = world.call(OWNER, |node| node.invite(Role::Device)).unwrap();
    world.call(phone, |node| node.accept(&invitation)).unwrap();
    world.put(phone, "changed", b"thief");
    [2, 3, 4].into_iter().for_each(|guardian| world.approve(guardian, &request));
    world.run();
    world.only(&[phone, 2, 3, 4]);
    assert_eq!(world.settled(phone, "changed"), [b"old"]);
}

/// The thief replaces the key, and the owner's own acceptance follows a committed removal.
#[test]
fn a_removal_of_a_twice_replaced_key_adopts_nothing() {
    let mut world = World::new(1);
    world.put(OWNER, "note", b"old");
    world.run();
    world.propose(SECOND, Operation::ReplaceKey);
    world.run();
    world.only(&[SECOND]);
    world.propose(SECOND, Operation::ReplaceKey);
    world.run();
    world.only(&OTHERS);
    world.put(SECOND, "note", b"thief");
    world.only(&[]);
    let recovery = world.recover(SPARE[0], &[2, 3, 4]);
    world.only(&[SPARE[0], 2, 3, 4]);
    assert!(world.done(SPARE[0], recovery));
    add_again(&mut world, SPARE[0]);
    world.put(SECOND, "other", b"hello");
    world.only(&[SPARE[0], SECOND, 2, 3, 4]);
    assert_eq!(world.settled(SPARE[0], "other"), [b"hello"]);
    assert_eq!(world.settled(SPARE[0], "note"), [b"old"]);
}

/// Offline, the thief queues the addition of a phone of their own.
#[test]
fn a_thiefs_queued_operation_does_not_outlive_the_removal() {
    let (mut world, thief) = (removed_while_away(&["secret"]), SPARE[1]);
    world.set_online(thief, false);
    let key = world.enlist(SECOND, Role::Device, &[thief])[0];
    let queued = world.propose(SECOND, Operation::AddDevice(key));
    add_again(&mut world, OWNER);
    world.only(&ROSTER);
    world.set_online(thief, true);
    world.run();
    let read = world.get(thief, "secret", Scope::Settled);
    assert!(!world.done(SECOND, queued), "the thief's phone reads {read:?}");
}

#[test]
fn a_thiefs_queued_operation_does_not_outlive_the_recovery() {
    let (phone, thief) = (SPARE[0], SPARE[1]);
    let (mut world, recovery, _) = seated_while_it_asks(phone);
    world.put(OWNER, "secret", b"old");
    world.set_online(thief, false);
    let key = world.enlist(phone, Role::Device, &[thief])[0];
    let queued = world.propose(phone, Operation::AddDevice(key));
    world.propose(OWNER, Operation::RemoveDevice(world.peers[phone].key));
    world.run();
    world.wake(&[phone]);
    assert_eq!(world.recover(phone, &[2, 3, 4]), recovery);
    world.only(&[phone, thief, 2, 3, 4]);
    world.run();
    assert!(world.done(phone, recovery));
    let read = world.get(thief, "secret", Scope::Settled);
    assert!(!world.done(phone, queued), "the thief's phone reads {read:?}");
}

#[test]
fn a_thiefs_queued_operation_is_refused_through_crashes_wipes_and_restores() {
    for turn in 0.. {
        let (mut world, thief) = (removed_while_away(&["secret"]), SPARE[1]);
        world.set_online(thief, false);
        let key = world.enlist(SECOND, Role::Device, &[thief])[0];
        world.propose(SECOND, Operation::Rotate);
        let queued = world.propose(SECOND, Operation::AddDevice(key));
        add_again(&mut world, OWNER);
        world.put(SECOND, "note", b"mine");
        let backup = world.peers[SECOND].disk.snapshot();
        if turn == 0 {
            world.peers[SECOND].disk.wipe();
            world.restart(SECOND);
        } else {
            let (after, lands) = ((turn - 1) / 2, turn % 2 == 1);
            let error = DiskError::Failed("power".into());
            world.peers[SECOND].disk.set_fault(Some(Fault {
                point: Point::Sync,
                after,
                error,
                lands,
            }));
        }
        world.only(&ROSTER);
        world.run();
        let failed = !world.peers[SECOND].failures.is_empty();
        world.peers[SECOND].disk.set_fault(None);
        assert!(matches!(world.operation(SECOND, queued), OperationState::Refused(_)), "{turn}");
        assert!(turn == 0 || world.settled(OWNER, "note") == [b"mine"]);
        for wipes in [false, true] {
            if wipes {
                world.peers[SECOND].disk.wipe()
            } else {
                world.peers[SECOND].disk.restore_data(&backup)
            }
            world.restart(SECOND);
            world.run();
            assert_eq!(world.settled(SECOND, "secret"), [b"old"]);
            let rotation = world.propose(SECOND, Operation::Rotate);
            world.run();
            assert!(world.done(SECOND, rotation));
        }
        assert!(!world.peers[SECOND].events.iter().any(|e| matches!(e, Event::SeatLost(_))));
        if turn > 0 && !failed {
            break;
        }
    }
}

#[test]
fn a_thiefs_acceptances_do_not_outlive_the_removal() {
    [false, true].into_iter().for_each(admit_after_a_thief);
}

fn admit_after_a_thief(hears: bool) {
    let mut world = removed_while_away(&[]);
    let invitation = world.call(SECOND, |node| node.invite(Role::Guardian)).unwrap();
    for _ in 0..72 {
        world.peers[SPARE[1]].disk = Default::default();
        world.peers[SPARE[1]].online = false;
        world.restart(SPARE[1]);
        let acceptance = world.call(SPARE[1], |node| node.accept(&invitation)).unwrap();
        world.call(SECOND, |node| node.admit(&acceptance)).unwrap();
    }
    let backup = world.peers[SECOND].disk.snapshot();
    if hears {
        world.wake(&[SECOND]);
        world.only(&OTHERS);
    }
    add_again(&mut world, OWNER);
    world.only(&ROSTER);
    let acceptance = world.call(SPARE[2], |node| node.accept(&invitation)).unwrap();
    world.call(SECOND, |node| node.admit(&acceptance)).unwrap();
    assert_eq!(world.call(SECOND, Node::admitted).unwrap().len(), 1);
    world.peers[SECOND].disk.restore_data(&backup);
    world.restart(SECOND);
    world.run();
    assert_eq!(world.call(SECOND, Node::admitted).unwrap().len(), 0);
}

#[test]
fn a_thiefs_objection_does_not_outlive_the_removal() {
    let mut world = World::new(1);
    world.recover(SPARE[0], &[2]);
    world.run();
    world.only(&OTHERS);
    let question = world.call(SECOND, Node::questions).unwrap()[0].id;
    world.call(SECOND, |node| node.object(question)).unwrap();
    world.propose(OWNER, Operation::RemoveDevice(world.peers[SECOND].key));
    world.run();
    add_again(&mut world, OWNER);
    world.only(&ROSTER);
    assert_eq!(world.call(2, Node::questions).unwrap()[0].objections, Vec::<String>::new());
}

/// The seat that it is given is not the one that it last accepted.
#[test]
fn an_erased_seat_is_not_taken_for_a_forgotten_one() {
    let mut world = World::new(1);
    world.set_online(6, false);
    world.only(&[OWNER, 2, 3, 4]);
    world.propose(OWNER, Operation::RemoveDevice(world.peers[SECOND].key));
    world.run();
    let key = world.enlist(OWNER, Role::Device, &[SECOND])[0];
    world.propose(OWNER, Operation::AddDevice(key));
    world.run();
    let invitation = world.call(OWNER, |node| node.invite(Role::Device)).unwrap();
    world.call(SECOND, |node| node.accept(&invitation)).unwrap();
    world.only(&[SECOND]);
    world.only(&[]);
    world.peers[SECOND].disk.wipe();
    world.restart(SECOND);
    world.set_online(PHONES, false);
    world.only(&[SECOND, 6]);
    world.run_for(60_000);
    assert!(!world.peers[SECOND].events.iter().any(|e| matches!(e, Event::SeatLost(_))));
}

/// The thief queues an addition, and the owner adds the phone again before the removal commits.
#[test]
fn a_thiefs_operation_is_refused_if_the_new_seat_comes_right_behind_the_removal() {
    let (mut world, thief) = (World::new(1), SPARE[1]);
    world.only(&[]);
    let key = world.enlist(SECOND, Role::Device, &[thief])[0];
    let queued = world.propose(SECOND, Operation::AddDevice(key));
    world.propose(OWNER, Operation::RemoveDevice(world.peers[SECOND].key));
    let phone = world.enlist(OWNER, Role::Device, &[SECOND])[0];
    world.propose(OWNER, Operation::AddDevice(phone));
    world.only(&OTHERS);
    world.only(&ROSTER);
    assert!(matches!(world.operation(SECOND, queued), OperationState::Refused(_)));
}
