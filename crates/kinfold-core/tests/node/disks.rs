//! Old, empty, damaged, full and failing disks (R13 to R15).

use kinfold_core::memory::{Fault, MemoryDisk, Point, Snapshot};
use kinfold_core::*;

use crate::world::*;

const NEW: usize = SPARE[0];
const RIVAL: usize = SPARE[1];

fn is_busy<T>(result: Result<T>) -> bool {
    matches!(result, Err(Error::Busy(_)))
}

#[test]
fn an_old_copy_of_a_device_writes_only_once_it_has_synced_and_both_facts_survive() {
    let mut world = World::new(2);
    let backup = world.peers[OWNER].disk.snapshot();
    let old = world.put(OWNER, "old", b"1");
    world.run();
    world.only(&[]);
    let unsent = world.put(OWNER, "unsent", b"2");
    world.peers[OWNER].disk.restore_data(&backup);
    world.restart(OWNER);

    assert!(is_busy(world.get(OWNER, "old", Scope::Settled)), "its view must not go back");
    assert!(world.acked(OWNER, old));
    assert!(is_busy(world.call(OWNER, |node| node.put(&"new".into(), b"3"))));
    world.wake(&[OWNER]);
    let new = world.put(OWNER, "new", b"3");
    world.only(&ROSTER);
    assert!(world.acked(OWNER, new));
    assert_eq!([world.settled(OWNER, "old"), world.settled(SECOND, "new")], [[b"1"], [b"3"]]);
    assert_eq!(world.call(OWNER, |node| node.save_state(&unsent)), Ok(SaveState::Lost));
    assert_eq!(world.status(OWNER).lost_facts, 1);
}

#[test]
fn a_cloned_device_forks_its_log_and_both_branches_survive() {
    let mut world = World::new(2);
    for n in 0..40 {
        world.put(OWNER, "early", &[n]);
    }
    world.run();
    // A block-level copy, which the vault cannot notice.
    let clone = world.peers[OWNER].disk.snapshot();
    world.only(&[OWNER]);
    world.put(OWNER, "original", b"1");
    world.run();
    world.only(&[]);
    world.peers[OWNER].disk = clone.to_disk();
    world.restart(OWNER);
    world.put(OWNER, "clone", b"2");
    world.put(OWNER, "clone", b"3");
    world.only(&ROSTER);

    assert_eq!(
        [world.settled(SECOND, "original"), world.settled(SECOND, "clone")],
        [[b"1"], [b"3"]]
    );
    assert_eq!(world.status(OWNER).phase, Phase::SeatLost);
    assert!(matches!(world.call(OWNER, |node| node.put(&"x".into(), b"")), Err(Error::Refused(_))));
    world.assert_equal(&ROSTER[1..]);
}

#[test]
fn a_fault_at_each_write_in_turn_loses_nothing_and_stops_nobody() {
    let errors = [DiskError::Full, DiskError::Failed("sync".into())];
    for (victim, point) in [(OWNER, Point::Write), (2, Point::Write)] {
        for turn in 0.. {
            let mut world = World::new(1);
            world.only(&[OWNER, 2, 3, 4]);
            let (after, lands) = (turn / 2, turn % 2 == 1);
            let error = errors[after as usize % 2].clone();
            world.peers[victim].disk.set_fault(Some(Fault { point, after, error, lands }));
            let first = world.call(OWNER, |node| node.put(&"first".into(), b"1"));
            let rotation = world.call(OWNER, |node| node.propose(Operation::Rotate));
            world.run();
            let hit = !world.peers[victim].failures.is_empty();
            world.peers[victim].disk.set_fault(None);

            let second = world.put(OWNER, "second", b"2");
            world.run();
            let context = format!("{point:?} {turn} of {victim}");
            assert!(world.acked(OWNER, second), "{context}");
            assert!(first.is_err() || world.settled(OWNER, "first") == [b"1"], "{context}");
            assert!(rotation.is_err() || world.done(OWNER, rotation.unwrap()), "{context}");
            world.assert_equal(&[OWNER, 2, 3, 4]);
            if !hit {
                assert!(turn > 0, "{context} never failed");
                break;
            }
        }
    }
}

#[test]
fn a_full_disk_gives_no_receipt_and_resumes_once_there_is_room() {
    let mut world = World::new(1);
    world.only(&[OWNER, 2, 3]);
    let save = world.put(OWNER, "note", b"hello");
    world.peers[4].disk.set_full(true);
    world.peers[4].backs_off = true;
    world.only(&[OWNER, 2, 3, 4]);
    assert_eq!(world.peers[4].failures, [DiskError::Full]);
    assert!(!world.acked(OWNER, save));
    world.peers[4].disk.set_full(false);
    world.restart(4);
    world.run();
    assert!(world.acked(OWNER, save));
}

#[test]
fn a_disk_that_has_filled_since_the_last_wake_still_shows_what_that_brought() {
    let mut world = World::new(1);
    world.put(SECOND, "note", b"hello");
    world.run_for(60_000);
    world.only(&[]);
    world.peers[OWNER].disk.set_full(true);
    world.peers[OWNER].backs_off = true;
    assert_eq!(world.get(OWNER, "note", Scope::Settled).expect("the read fails"), [b"hello"]);
}

/// The owner's phone has heard that a note is acknowledged, in a wake that goes on. Then its disk fills.
fn with_a_disk_that_fills_amid_a_wake(has_saved_since: bool) -> World {
    let mut world = World::new(1);
    world.run_for(60_000);
    world.hold_frames(GUARDIANS[0]);
    world.only(&[]);
    world.only(&ROSTER);
    world.put(SECOND, "note", b"hello");
    world.run_for(1_000);
    if has_saved_since {
        world.hold_frames(OWNER);
        world.put(OWNER, "other", b"");
    }
    world.peers[OWNER].disk.set_full(true);
    world.peers[OWNER].backs_off = true;
    world
}

#[test]
fn a_disk_that_fills_amid_a_wake_shows_all_that_it_has_stored() {
    let mut world = with_a_disk_that_fills_amid_a_wake(true);
    assert_eq!(world.get(OWNER, "note", Scope::Settled).expect("the read fails"), [b"hello"]);
}

#[test]
fn a_read_that_fails_with_the_news_of_a_wake_works_once_the_node_is_opened_again() {
    let mut world = with_a_disk_that_fills_amid_a_wake(false);
    assert_eq!(world.get(OWNER, "note", Scope::Settled), Err(DiskError::Full.into()));
    // The library does this within the call.
    world.restart(OWNER);
    world.get(OWNER, "note", Scope::Settled).expect("the read fails");
}

/// From now on the phone is offline, on a disk that it knows to be full.
fn fill_disk(world: &mut World, phone: usize) {
    world.run_for(60_000);
    world.only(&[]);
    world.peers[phone].node.as_mut().unwrap().set_free_bytes(Some(0));
    world.peers[phone].disk.set_full(true);
    world.peers[phone].backs_off = true;
}

#[test]
fn a_full_disk_fails_no_read_while_a_compaction_waits() {
    let mut world = World::new(1);
    world.put(OWNER, "note", b"old");
    world.put(OWNER, "note", b"new");
    world.run();
    assert_eq!(world.settled(SECOND, "note"), [b"new"]);
    let compaction = world.propose(OWNER, Operation::Compact);
    world.run();
    world.approve_all(&GUARDIANS);
    world.run();
    assert!(world.done(OWNER, compaction));
    fill_disk(&mut world, SECOND);
    assert_eq!(world.get(SECOND, "note", Scope::Settled).expect("the read fails"), [b"new"]);
}

#[test]
fn a_friend_with_a_full_disk_shows_the_roster_that_its_last_wake_brought() {
    let mut world = World::unfounded(1, |_| {});
    world.journal = world.call(OWNER, Node::create_identity).unwrap();
    let guardians = world.enlist(OWNER, Role::Guardian, &GUARDIANS);
    let friends = world.enlist(OWNER, Role::Friend, &[NEW]);
    let holders = Holders { threshold: 3, guardians, friends, wait_s: 0 };
    world.call(OWNER, |node| node.found(&[], &holders)).unwrap();
    world.only(&Vec::from_iter(0..PHONES));
    world.propose(OWNER, Operation::Rotate);
    fill_disk(&mut world, NEW);
    assert_eq!(world.status(NEW).epoch, Some(1));
}

#[test]
fn a_guardian_that_names_facts_which_it_has_lost_lets_nobody_catch_up_without_them() {
    let mut world = World::new(0);
    world.only(&[OWNER, 2, 3, 4]);
    let save = world.put(OWNER, "note", b"hello");
    world.run();
    assert!(world.acked(OWNER, save));
    world.only(&[]);
    world.peers[2].disk.wipe();
    world.restart(2);
    let is_caught_up = |world: &mut World, phones: &[usize]| {
        world.only(&[]);
        world.only(phones);
        world.run_for(60_000);
        world.call(SECOND, |node| Ok(node.outcome().shortfalls.is_empty())).unwrap()
    };
    assert!(!is_caught_up(&mut world, &[SECOND, 2]));
    assert!(world.status(SECOND).members.iter().any(|it| it.trouble == Some(Trouble::DataLost)));
    assert!(!is_caught_up(&mut world, &[SECOND, 2]));
    assert!(is_caught_up(&mut world, &[SECOND, 2, 3]));
    assert!(is_caught_up(&mut world, &[SECOND, 2]));
}

#[test]
fn a_wiped_phone_or_relay_is_refilled_and_then_falls_silent() {
    for (relays, victim) in [(0, OWNER), (0, 2), (2, OWNER), (2, 2), (2, PHONES)] {
        let mut world = World::new(relays);
        for n in 0..20 {
            world.put(OWNER, &format!("key-{n}"), &bytes(n, 9_000 * usize::from(n)));
            world.propose(SECOND, Operation::Rotate);
            world.run();
        }
        world.assert_equal(&ROSTER);
        world.peers[victim].disk.wipe();
        world.restart(victim);
        assert!(victim == PHONES || world.status(victim).identity == world.status(3).identity);
        assert!(victim == PHONES || is_busy(world.view(victim)));
        world.run();
        world.assert_equal(&ROSTER);
        assert_eq!(world.settled(OWNER, "key-9"), [bytes(9, 81_000)]);
        let facts = [victim, 3].map(|host| {
            let facts = world.fact_ids(host);
            (std::collections::BTreeSet::from_iter(facts), world.counters(host).commits_applied)
        });
        assert_eq!(facts[0], facts[1]);
        // It has the bodies too. Its rows differ a little with how the runs were cut.
        assert!(world.counters(victim).held_bytes.abs_diff(world.counters(3).held_bytes) < 2_000);
        assert!(victim >= PHONES || world.status(victim).bytes == world.status(3).bytes);
        world.frames.clear();
        world.run_for(600_000);
        assert!(world.frames.is_empty());
    }
}

#[test]
fn a_rotten_row_is_noticed_never_served_and_repaired() {
    for (victim, pick) in (0..60).map(|pick| ([OWNER, 2, PHONES][pick as usize % 3], pick * 7 + 1))
    {
        let mut world = World::new(2);
        world.put(OWNER, "photo", &bytes(1, 300_000));
        world.propose(OWNER, Operation::Rotate);
        world.run();
        world.peers[victim].disk.rot(pick).unwrap();
        world.restart(victim);
        let read = world.get(OWNER, "photo", Scope::Settled);
        assert!(read.is_err() || read == Ok(vec![bytes(1, 300_000)]));
        world.scrub(victim);
        world.run();
        world.assert_equal(&ROSTER);
        assert_eq!(world.settled(OWNER, "photo"), [bytes(1, 300_000)]);
    }
}

#[test]
fn a_guardian_put_back_from_a_copy_never_helps_a_rival() {
    for everything in [false, true] {
        let mut world = World::new(0);
        let (journal, backup) = (world.journal, world.peers[4].disk.snapshot());
        let first = world.recover(NEW, &[2, 3, 4]);
        world.only(&[2, 3, 4, NEW]);
        assert!(world.done(NEW, first));
        world.only(&[]);
        let disk = &world.peers[4].disk;
        if everything {
            disk.restore_everything(&backup)
        } else {
            disk.restore_data(&backup)
        }
        world.restart(4);

        let link = world.call(5, |node| node.recovery_link(journal)).unwrap();
        let (second, request) = world.call(RIVAL, |node| node.recover(&link)).unwrap();
        [5, 6].into_iter().for_each(|guardian| world.approve(guardian, &request));
        let _ = world.call(4, |node| {
            node.hand_request(&request).and_then(|id| node.answer(journal, id, true))
        });
        world.only(&[4, 5, 6, RIVAL]);
        // With its own vault, it leads the others to the commit that it had helped to make.
        match world.operation(RIVAL, second) {
            OperationState::Proposed(_) => assert!(everything),
            state => assert!(!everything && matches!(state, OperationState::Refused(_))),
        }
        assert_eq!(world.status(5).epoch, Some(u64::from(!everything)));

        world.only(&[2, 3, 4, 5, 6, NEW, RIVAL]);
        assert!(matches!(world.operation(RIVAL, second), OperationState::Refused(_)));
        let needs_seat: Vec<_> =
            world.call(NEW, Node::health).unwrap().guardians.iter().map(|g| g.needs_seat).collect();
        assert_eq!(needs_seat, [false, false, everything, false, false]);
    }
}

#[test]
fn a_guardian_with_a_stale_vault_is_seated_afresh() {
    let mut world = World::new(2);
    let backup = world.peers[2].disk.snapshot();
    world.peers[2].disk.restore_everything(&backup);
    world.restart(2);
    world.run();
    assert_eq!(world.status(2).phase, Phase::SeatLost);
    let change = crate::agreement::change_guardians(&mut world, &[3, 4, 5, 6], &[2]);
    world.run();
    world.approve_all(&[3, 4, 5]);
    world.run();
    assert!(world.done(OWNER, change));
    world.only(&[OWNER, 2, 3, 4]);
    let save = world.put(OWNER, "note", b"hello");
    world.run();
    assert!(world.acked(OWNER, save));
}

#[test]
fn a_guardian_that_lacks_what_exists_nowhere_is_seated_afresh() {
    let mut world = World::new(0);
    world.only(&[SECOND, 2]);
    world.put(SECOND, "note", b"only these two have it");
    world.run();
    world.only(&[]);
    world.peers[2].disk.wipe();
    world.restart(2);
    world.only(&[OWNER, 2, 3, 4, 5]);
    assert_eq!(world.status(2).phase, Phase::CatchingUp);
    let change = crate::agreement::change_guardians(&mut world, &[3, 4, 5, 6], &[2]);
    world.run();
    world.approve_all(&[3, 4, 5]);
    world.pass_a_week();
    assert!(world.done(OWNER, change));
    assert_eq!(world.status(2).phase, Phase::Active);
}

#[test]
fn a_wiped_device_learns_that_it_was_removed() {
    let mut world = World::new(1);
    world.put(SECOND, "note", b"hello");
    world.run();
    world.set_online(SECOND, false);
    let rotation = world.propose(SECOND, Operation::Rotate);
    world.peers[SECOND].disk.wipe();
    world.restart(SECOND);
    world.propose(OWNER, Operation::RemoveDevice(world.peers[SECOND].key));
    world.run();
    world.wake(&[SECOND]);
    assert_eq!(world.status(SECOND).phase, Phase::Removed);
    assert!(matches!(world.operation(SECOND, rotation), OperationState::Refused(_)));
}

#[test]
fn a_guardian_that_hears_a_receipt_of_its_own_that_it_forgot_stops_signing() {
    let mut world = World::new(2);
    let image = world.peers[2].disk.snapshot();
    world.put(OWNER, "note", b"hello");
    world.run();
    world.peers[2].disk = image.to_disk();
    world.restart(2);
    world.run();
    assert_eq!(world.status(2).phase, Phase::SeatLost);
}

#[test]
fn a_vote_that_a_crash_kept_from_the_vault_never_leaves_even_from_a_backup() {
    a_vote_from_between_the_syncs_never_leaves(MemoryDisk::restore_data, Phase::Active);
    a_vote_from_between_the_syncs_never_leaves(MemoryDisk::restore_everything, Phase::SeatLost);
}

fn a_vote_from_between_the_syncs_never_leaves(restore: fn(&MemoryDisk, &Snapshot), phase: Phase) {
    for after in 0.. {
        let mut world = World::new(1);
        world.only(&[OWNER]);
        world.propose(OWNER, Operation::Rotate);
        world.run();
        let (journal, error) = (world.journal, DiskError::Failed("power".into()));
        world.peers[2].disk.set_fault(Some(Fault {
            point: Point::Sync,
            after,
            error,
            lands: false,
        }));
        world.peers[2].backs_off = true;
        world.wake(&[2]);
        if world.peers[2].failures.is_empty() {
            assert!(after >= 2, "it never failed between the store and the vault");
            break;
        }
        world.only(&[]);
        let backup = world.peers[2].disk.snapshot();
        world.peers[2].disk.wipe();
        world.restart(2);
        restore(&world.peers[2].disk, &backup);
        world.restart(2);
        world.frames.clear();
        world.wake(&[2]);

        let sent = world.frames.iter().filter(|(from, ..)| *from == 2);
        let said: Vec<_> = sent.flat_map(|(.., frame)| tap::said(frame, journal)).collect();
        assert!(said.iter().all(|said| said.version > 1 << 16), "after {after}: {said:?}");
        assert_eq!(world.status(2).phase, phase);
    }
}

#[test]
fn a_device_that_has_used_up_its_logs_outlives_a_removal_and_replaces_its_key() {
    let mut world = World::new(1);
    for _ in 0..limits::SEAT_BRANCHES_MAX {
        world.put(OWNER, "note", b"kept");
        world.run();
        world.peers[OWNER].disk.wipe();
        world.restart(OWNER);
        world.only(&[OWNER, 2, 3, 4]);
    }
    let refused = world.call(OWNER, |node| node.put(&"note".into(), b"one too many"));
    assert!(matches!(refused, Err(Error::Refused(_))), "{refused:?}");
    for operation in [Operation::RemoveDevice(world.peers[SECOND].key), Operation::ReplaceKey] {
        let id = world.propose(OWNER, operation);
        world.run();
        assert!(world.done(OWNER, id));
    }
    let save = world.put(OWNER, "note", b"again");
    world.run();
    assert!(world.acked(OWNER, save));
}

#[test]
fn a_closing_that_a_crash_kept_from_the_vault_does_not_leave_inside_a_commit() {
    let mut failures = 0;
    for after in 0..12 {
        let mut world = World::new(1);
        world.only(&[OWNER]);
        world.propose(OWNER, Operation::Rotate);
        world.wake(&[OWNER, 2, 3, 4, 2, 3, 4]);
        world.only(&[]);
        let (journal, error) = (world.journal, DiskError::Failed("power".into()));
        let fault = Fault { point: Point::Sync, after, error, lands: false };
        world.peers[2].disk.set_fault(Some(fault));
        world.peers[2].backs_off = true;
        world.wake(&[2]);
        world.only(&[]);
        world.peers[2].disk.set_fault(None);
        let backup = world.peers[2].disk.snapshot();
        failures += usize::from(!world.peers[2].failures.is_empty());
        world.peers[2].disk.wipe();
        world.restart(2);
        world.wake(&[2]);
        assert_eq!(world.view(2).unwrap().epoch, 1);
        world.only(&[]);
        world.peers[2].disk.restore_data(&backup);
        world.restart(2);
        world.peers[PHONES].disk.wipe();
        world.restart(PHONES);
        world.wake(&[2]);

        let said = world.frames.iter().flat_map(|(.., frame)| tap::said(frame, journal));
        let closings = said.filter(|said| matches!(said.word, tap::Word::Closing(..)));
        let closings: std::collections::BTreeSet<_> =
            closings.map(|s| (s.author, s.version)).collect();
        assert_eq!(closings.len(), 3, "after {after}: {closings:?}");
    }
    assert!(failures >= 2);
}

#[test]
fn a_fact_that_a_crash_kept_from_the_vault_does_not_cost_the_seat() {
    let mut world = World::new(1);
    world.only(&[]);
    let error = DiskError::Failed("power".into());
    let fault = Fault { point: Point::Sync, after: 1, error, lands: false };
    world.peers[SECOND].disk.set_fault(Some(fault));
    world.peers[SECOND].backs_off = true;
    assert!(world.call(SECOND, |node| node.put(&"note".into(), b"hello")).is_err());
    let backup = world.peers[SECOND].disk.snapshot();
    world.peers[SECOND].disk.wipe();
    world.restart(SECOND);
    world.peers[SECOND].disk.restore_data(&backup);
    world.restart(SECOND);
    world.wake(&[SECOND]);
    world.only(&[]);
    world.peers[SECOND].disk.wipe();
    world.restart(SECOND);
    world.only(&ROSTER);
    assert_eq!(world.status(SECOND).phase, Phase::Active);
}

#[test]
fn a_guardian_whose_vault_is_from_before_its_new_seat_keeps_the_data_and_tells_the_owner() {
    let mut world = World::new(2);
    world.put(OWNER, "note", b"hello");
    world.run();
    let backup = world.peers[2].disk.snapshot();
    crate::agreement::change_guardians(&mut world, &[3, 4, 5, 6], &[2]);
    world.run();
    world.approve_all(&[3, 4, 5]);
    world.run();
    world.peers[2].disk.restore_everything(&backup);
    world.restart(2);
    world.run();
    assert_eq!(
        (world.status(2).phase, world.status(2).epoch, world.status(2).facts),
        (Phase::SeatLost, None, 1)
    );
    assert!(world.call(OWNER, Node::health).unwrap().guardians[4].needs_seat);
}
