//! A successor for an identity that has lost its quorum (R20).

mod duties;

use kinfold_core::memory::{Fault, Point};
use kinfold_core::*;

use crate::consent::{agree, causes};
use crate::world::*;

/// The guardians who are left, and the successor's.
const LEFT: [usize; 2] = [GUARDIANS[0], GUARDIANS[1]];
const NEXT: [usize; 5] = [LEFT[0], LEFT[1], SPARE[0], SPARE[1], SPARE[2]];

fn succeed(world: &mut World, phone: usize) -> Result<Succeeded> {
    world.call(phone, |node| node.succeed(false))
}

/// Founds the successor that the owner has begun, with `devices`, and lets everyone meet.
fn found(world: &mut World, devices: &[usize]) {
    world.journal = world.own(OWNER).unwrap();
    let keys = world.enlist(OWNER, Role::Device, devices);
    let guardians = world.enlist(OWNER, Role::Guardian, &NEXT);
    let holders = Holders { guardians, friends: Vec::new(), threshold: 3, wait_s: 0 };
    world.call(OWNER, |node| node.found(&keys, &holders)).unwrap();
    meet(world, devices);
}

fn meet(world: &mut World, devices: &[usize]) {
    world.only(&[&NEXT[..], &[OWNER], devices].concat());
    world.run_for(60_000);
}

fn latest(world: &mut World, phone: usize, key: &str) -> Vec<Vec<u8>> {
    world.get(phone, key, Scope::Latest).unwrap()
}

fn delete(world: &mut World, phone: usize, key: &str) {
    world.call(phone, |node| node.delete(&key.into())).unwrap();
}

fn has_uncopied(world: &mut World, phone: usize) -> bool {
    world.call(phone, Node::former_journal).unwrap().unwrap().has_uncopied
}

#[test]
fn two_devices_with_two_guardians_left_reach_a_successor_with_every_value() {
    let mut world = World::new(1);
    let ward = world.found(SPARE[3], &[], &[OWNER, SECOND, SPARE[0], SPARE[1], SPARE[2]], 0);
    let (former, diary) = (world.status(OWNER).identity, Key::new("diary", "monday"));
    world.put(OWNER, "photo", &bytes(1, 300_000));
    world.put(OWNER, "empty", b"");
    let rain = world.call(SECOND, |node| node.put(&diary, b"rain")).unwrap();
    world.run();
    assert!(world.acked(SECOND, rain));
    let saved_s = world.call(OWNER, |node| node.get(&diary, Scope::Latest)).unwrap()[0].saved_s;
    world.only(&[]);
    world.pass(3600);
    world.put(OWNER, "pending", b"on the first");
    world.put(SECOND, "film", &bytes(2, 200_000));

    assert_eq!(succeed(&mut world, OWNER).unwrap().copied, 4);
    assert_eq!(succeed(&mut world, OWNER).unwrap().copied, 0);
    found(&mut world, &[SECOND]);
    for phone in [OWNER, SECOND] {
        assert_eq!(
            (world.status(phone).pending_facts, has_uncopied(&mut world, phone)),
            (0, false)
        );
        assert_eq!(world.call(phone, |node| node.status(ward)).unwrap().phase, Phase::Active);
        assert_eq!(world.call(phone, |node| Ok(node.outcome())).unwrap().shortfalls, []);
        world.call(phone, |node| node.abandon_former(false)).unwrap();
    }
    let (journal, identity) = (world.journal, world.status(OWNER).identity.unwrap());
    let chain = world.call(SECOND, |node| node.export_chain(journal)).unwrap();
    assert_eq!(chain.verify(identity).unwrap().former.map(|it| it.identity), former);

    let phone = SPARE[4];
    let recovery = world.recover(phone, &NEXT[2..]);
    world.only(&[&NEXT[2..], &[phone]].concat());
    world.run_for(60_000);
    assert!(world.done(phone, recovery));
    for (key, value) in [("photo", bytes(1, 300_000)), ("film", bytes(2, 200_000))] {
        assert!(world.settled(phone, key) == [value], "{key}");
    }
    assert_eq!(world.settled(phone, "pending"), [b"on the first"]);
    assert_eq!(world.settled(phone, "empty"), [b""]);
    let copy = world.call(phone, |node| node.get(&diary, Scope::Settled)).unwrap();
    assert_eq!((copy.len(), copy[0].saved_s), (1, saved_s));
    assert_eq!(world.call(phone, Node::wards).unwrap()[0].journal, ward);
}

#[test]
fn a_second_device_adds_what_only_it_holds_and_brings_nothing_back() {
    // It is seated by the genesis, or by a commit after a removal.
    for is_late in [false, true] {
        let mut world = World::new(1);
        let keys = ["edited", "deleted", "both", "replaced", "removed", "gone", "large"];
        keys.iter().for_each(|key| _ = world.put(OWNER, key, b"v1"));
        world.run();
        world.only(&[]);
        world.put(OWNER, "replaced", b"v2");
        delete(&mut world, OWNER, "removed");
        ["edited", "both"].iter().for_each(|key| _ = world.put(SECOND, key, b"v2"));
        world.put(SECOND, "large", &bytes(3, 200_000));
        delete(&mut world, SECOND, "deleted");

        succeed(&mut world, OWNER).unwrap();
        world.put(OWNER, "both", b"v3");
        delete(&mut world, OWNER, "gone");
        if is_late {
            found(&mut world, &[]);
            world.propose(OWNER, Operation::ReplaceKey);
            meet(&mut world, &[]);
            let second = world.enlist(OWNER, Role::Device, &[SECOND])[0];
            world.propose(OWNER, Operation::AddDevice(second));
            meet(&mut world, &[SECOND]);
        } else {
            found(&mut world, &[SECOND]);
        }
        for _ in 0..2 {
            let values = keys.map(|key| world.settled(OWNER, key).concat());
            assert_eq!(values[..6], [&b"v2"[..], b"", b"v3v2", b"v2", b"", b""]);
            assert!(values[6] == bytes(3, 200_000));
            for phone in [OWNER, SECOND] {
                assert_eq!(succeed(&mut world, phone).unwrap().copied, 0);
            }
            meet(&mut world, &[SECOND]);
        }
        world.assert_equal(&[OWNER, SECOND]);
    }
}

#[test]
fn orphans_stay_orphans_beside_the_values_of_their_keys() {
    let mut world = World::new(1);
    world.only(&[]);
    let keys = ["a", "b", "c", "d"];
    for (key, sizes) in keys.iter().zip([(5, 5), (5, 900_000), (900_000, 5), (70_000, 200_000)]) {
        world.put(SECOND, key, &bytes(1, sizes.0));
        world.put(OWNER, key, &bytes(2, sizes.1));
    }
    world.put(OWNER, "only an orphan", b"thief");
    world.propose(SECOND, Operation::RemoveDevice(world.peers[OWNER].key));
    world.only(&[&GUARDIANS[..], &[SECOND]].concat());
    let owner = world.enlist(SECOND, Role::Device, &[OWNER])[0];
    world.propose(SECOND, Operation::AddDevice(owner));
    world.only(&ROSTER);
    world.run_for(60_000);
    assert_eq!(world.status(OWNER).orphaned_saves, 5);
    let before = keys.map(|key| latest(&mut world, OWNER, key));

    assert_eq!(succeed(&mut world, OWNER).unwrap().copied, 4);
    found(&mut world, &[]);
    assert_eq!(world.status(OWNER).orphaned_saves, 5);
    for (key, before) in keys.iter().zip(before) {
        assert!(world.settled(OWNER, key) == before[..1]);
        assert!(world.get(OWNER, key, Scope::History).unwrap() == before);
    }
    assert!(world.settled(OWNER, "only an orphan").is_empty());
    let orphan = world.call(OWNER, |node| node.last_orphan(&"only an orphan".into())).unwrap();
    world.call(OWNER, |node| node.keep_orphan(&orphan.unwrap())).unwrap();
    assert_eq!(latest(&mut world, OWNER, "only an orphan"), [b"thief"]);
    world.put(OWNER, "b", b"merged");
    assert_eq!(latest(&mut world, OWNER, "b"), [b"merged"]);
}

#[test]
fn a_halted_journal_has_a_successor_with_the_saves_of_both_sides() {
    let mut world = World::new(0);
    world.only(&[]);
    // Put back block by block, guardian 4 signs both sides.
    let before = world.peers[4].disk.snapshot();
    for side in [[OWNER, 2, 3, 4], [SECOND, 4, 5, 6]] {
        world.peers[4].disk.restore_blocks(&before);
        world.restart(4);
        world.propose(side[0], Operation::Rotate);
        world.only(&side);
        world.put(side[0], &format!("side {}", side[0]), b"saved");
        world.run();
        world.only(&[]);
    }
    world.only(&ROSTER);
    assert_eq!([OWNER, SECOND].map(|it| world.status(it).phase), [Phase::Halted; 2]);
    succeed(&mut world, OWNER).unwrap();
    found(&mut world, &[SECOND]);
    for key in ["side 0", "side 1"] {
        assert_eq!(world.settled(OWNER, key), [b"saved"], "{key}");
    }
}

#[test]
fn a_failure_at_any_write_leaves_the_former_identity_or_a_whole_successor() {
    let mut world = World::new(1);
    world.only(&[]);
    world.put(OWNER, "note", b"pending");
    world.put(OWNER, "photo", &bytes(1, 200_000));
    let disk = world.peers[OWNER].disk.clone();
    let before = disk.snapshot();
    for lands in [false, true] {
        for after in 0.. {
            disk.restore_blocks(&before);
            world.restart(OWNER);
            let error = DiskError::Failed("the power failed".into());
            disk.set_fault(Some(Fault { point: Point::Write, after, error, lands }));
            let is_whole = succeed(&mut world, OWNER).is_ok();
            disk.set_fault(None);
            world.restart(OWNER);
            for _ in 0..2 {
                assert_eq!(latest(&mut world, OWNER, "note"), [b"pending"]);
                assert!(latest(&mut world, OWNER, "photo") == [bytes(1, 200_000)]);
                succeed(&mut world, OWNER).unwrap();
            }
            if is_whole {
                assert!(after > 5);
                break;
            }
        }
    }
}

#[test]
fn a_copy_of_several_steps_that_is_cut_short_is_taken_back() {
    let mut world = World::new(1);
    world.only(&[]);
    let keys = ["a", "b", "c"];
    keys.iter().for_each(|key| _ = world.put(OWNER, key, &bytes(1, 4_500_000)));
    let (disk, held_bytes) = (world.peers[OWNER].disk.clone(), world.counters(OWNER).held_bytes);
    for after in 0.. {
        let error = DiskError::Failed("the power failed".into());
        disk.set_fault(Some(Fault { point: Point::Sync, after, error, lands: false }));
        drop(succeed(&mut world, OWNER));
        disk.set_fault(None);
        world.restart(OWNER);
        assert!(keys.iter().all(|key| latest(&mut world, OWNER, key) == [bytes(1, 4_500_000)]));
        if world.own(OWNER) != Some(world.journal) {
            assert!(after > 5);
            break;
        }
        assert!(world.counters(OWNER).held_bytes < held_bytes + 1000);
        world.restart(OWNER);
        for journal in world.call(OWNER, |node| Ok(node.journals())).unwrap() {
            assert_eq!(world.call(OWNER, |node| node.status(journal)).unwrap().lost_facts, 0);
        }
    }
}

#[test]
fn pending_saves_behind_a_damaged_one_are_copied_too() {
    let mut world = World::new(1);
    world.only(&[]);
    let before = Vec::from_iter(world.peers[OWNER].disk.snapshot().rows().map(|it| it.0.to_vec()));
    world.put(OWNER, "damaged", &bytes(1, 5000));
    let disk = world.peers[OWNER].disk.clone();
    let is_hit = |(key, value): (&[u8], &[u8])| value.len() > 5000 && !before.contains(&key.into());
    let hit =
        Vec::from_iter(disk.snapshot().rows().filter(|it| is_hit(*it)).map(|it| it.0.to_vec()));
    world.put(OWNER, "behind", b"sound");
    let rows = Vec::from_iter(disk.snapshot().rows().map(|it| it.0.to_vec()));
    for key in hit {
        disk.rot(rows.iter().position(|it| *it == key).unwrap() as u64);
    }
    world.scrub(OWNER);
    assert!(succeed(&mut world, OWNER).is_err());
    world.call(OWNER, |node| node.succeed(true)).unwrap();
    assert_eq!(
        ["damaged", "behind"].map(|key| latest(&mut world, OWNER, key).concat()),
        [&b""[..], b"sound"]
    );
}

#[test]
fn a_thief_who_succeeds_during_a_recovery_changes_nothing_and_guardians_are_warned() {
    let mut world = World::new(1);
    let (journal, phone) = (world.journal, SPARE[4]);
    world.put(OWNER, "note", b"mine");
    world.run();
    let recovery = world.recover(phone, &GUARDIANS[..3]);
    world.only(&[]);
    succeed(&mut world, OWNER).unwrap();
    world.put(OWNER, "note", b"the thief's");
    let invitation = world.call(OWNER, |node| node.invite(Role::Guardian)).unwrap();
    let review = |world: &mut World, phone| {
        let known = world.call(phone, |node| node.succession_of(&invitation)).unwrap().unwrap();
        (known.is_held, known.has_acted_since)
    };
    assert_eq!(
        [LEFT[0], SPARE[0]].map(|it| review(&mut world, it)),
        [(true, false), (false, false)]
    );

    world.only(&[&GUARDIANS[..], &[OWNER, phone]].concat());
    world.run_for(60_000);
    assert!(world.done(phone, recovery));
    assert_eq!(world.settled(phone, "note"), [b"mine"]);
    assert_eq!(world.call(phone, |node| node.export_chain(journal)).unwrap().commit_count(), 1);
    assert_eq!(review(&mut world, LEFT[0]), (true, true));
    world.put(phone, "note", b"later");
    world.run();
    succeed(&mut world, OWNER).ok();
    assert_eq!(latest(&mut world, OWNER, "note"), [b"the thief's"]);
}

#[test]
fn a_device_joins_only_a_successor_that_one_of_its_fellows_has_made() {
    let mut world = World::new(1);
    let (former, stranger) = (world.journal, SPARE[3]);
    world.found(stranger, &[], &GUARDIANS, 0);
    world.only(&[]);
    world.propose(OWNER, Operation::RemoveDevice(world.peers[SECOND].key));
    world.only(&[&GUARDIANS[..], &[OWNER]].concat());
    world.only(&[]);
    for other in [stranger, SECOND] {
        succeed(&mut world, other).unwrap();
        let invitation = world.call(other, |node| node.invite(Role::Device)).unwrap();
        let accepted = world.call(OWNER, |node| node.accept(&invitation));
        assert!(matches!(accepted, Err(Error::Refused(_))));
        assert_eq!(world.own(OWNER), Some(former));
    }
}

#[test]
fn a_phone_that_lacks_a_save_succeeds_only_in_part_and_adds_the_rest_later() {
    let mut world = World::new(1);
    world.put(SECOND, "photo", b"older");
    world.run();
    world
        .call(OWNER, |node| {
            node.set_metered(true);
            Ok(())
        })
        .unwrap();
    world.put(SECOND, "photo", &bytes(1, 200_000));
    world.run();
    world.only(&[]);
    world.restart(OWNER);
    assert!(matches!(succeed(&mut world, OWNER), Err(Error::Refused(it)) if it.contains("lacks")));
    world.call(OWNER, |node| node.succeed(true)).unwrap();
    assert_eq!(latest(&mut world, OWNER, "photo"), [b"older"]);

    world.wake(&[OWNER]);
    found(&mut world, &[]);
    assert!(has_uncopied(&mut world, OWNER));
    assert!(matches!(world.call(OWNER, |node| node.abandon_former(false)), Err(Error::Refused(_))));
    assert_eq!(succeed(&mut world, OWNER).unwrap().copied, 1);
    assert!(latest(&mut world, OWNER, "photo") == [bytes(1, 200_000)]);
}

#[test]
fn a_draft_that_loses_its_data_folder_copies_again() {
    let mut world = World::new(1);
    world.put(OWNER, "note", b"safe");
    world.run();
    world.only(&[]);
    succeed(&mut world, OWNER).unwrap();
    world.peers[OWNER].disk.wipe();
    world.restart(OWNER);
    assert!(succeed(&mut world, OWNER).is_err());
    world.wake(&[OWNER]);
    assert!(has_uncopied(&mut world, OWNER));
    succeed(&mut world, OWNER).unwrap();
    found(&mut world, &[]);
    assert_eq!(world.settled(OWNER, "note"), [b"safe"]);
}

#[test]
fn abandoning_the_draft_goes_back_to_the_former_identity_with_its_operations() {
    let mut world = World::new(1);
    world.only(&[]);
    let (save, operation) =
        (world.put(OWNER, "note", b"old"), world.propose(OWNER, Operation::ReplaceKey));
    succeed(&mut world, OWNER).unwrap();
    assert!(matches!(world.call(OWNER, |node| node.abandon_former(true)), Err(Error::Refused(_))));
    assert!(matches!(world.call(OWNER, |node| node.save_state(&save)), Err(Error::Refused(_))));
    assert!(matches!(world.call(OWNER, Node::create_identity), Err(Error::Refused(_))));
    world.call(OWNER, Node::abandon_identity).unwrap();
    assert_eq!(
        (world.own(OWNER), world.call(OWNER, Node::former_journal)),
        (Some(world.journal), Ok(None))
    );
    world.only(&ROSTER);
    assert!(world.acked(OWNER, save) && world.done(OWNER, operation));
}

#[test]
fn values_that_do_not_fit_leave_the_phone_as_it_was() {
    let mut world = World::new(1);
    world.only(&[]);
    ["one", "two"].iter().for_each(|key| _ = world.put(OWNER, key, &bytes(1, 200_000)));
    let held_bytes = world.counters(OWNER).held_bytes;
    world.peers[OWNER].config.limits.journal_bytes_max = 300_000;
    world.restart(OWNER);
    assert!(matches!(succeed(&mut world, OWNER), Err(Error::Refused(it)) if it.contains("quota")));
    assert_eq!(world.own(OWNER), Some(world.journal));
    assert!(world.counters(OWNER).held_bytes < held_bytes + 1000);
    delete(&mut world, OWNER, "one");
    assert_eq!(succeed(&mut world, OWNER).unwrap().copied, 1);
}

/// The owner's deletion is agreed and its wait is over. Nobody is online.
fn about_to_be_deleted() -> World {
    let mut world = World::new(1);
    agree(&mut world, OWNER, Operation::Delete);
    for _ in 0..31 {
        world.only(&[]);
        world.pass(24 * 3600);
        world.only(&[OWNER, LEFT[0]]);
    }
    world.approve_all(&LEFT[..1]);
    world.run();
    world.only(&[]);
    world
}

#[test]
fn a_cancel_that_is_set_aside_is_still_said_and_fails_each_wake_if_it_is_late() {
    for canceller in [OWNER, SECOND] {
        let mut world = about_to_be_deleted();
        world.only(&[SECOND]);
        world.only(&[]);
        world.propose(canceller, Operation::CancelDeletion);
        if canceller == OWNER {
            let refusal = succeed(&mut world, OWNER);
            assert!(matches!(refusal, Err(Error::Refused(it)) if it.contains("cancel")));
        }
        world.call(OWNER, |node| node.succeed(true)).unwrap();
        let invitation = world.call(OWNER, |node| node.invite(Role::Device)).unwrap();
        world.call(SECOND, |node| node.accept(&invitation)).unwrap();
        assert!(causes(&mut world, canceller).contains(&Cause::LateCancel));

        world.only(&GUARDIANS);
        world.approve_all(&GUARDIANS);
        world.run_for(60_000);
        assert_eq!(world.status(LEFT[1]).phase, Phase::Active);
    }
}

#[test]
fn a_cancel_that_has_not_left_fails_each_wake_and_keeps_the_former_identity() {
    for (operation, cancel) in [
        (Operation::Delete, Operation::CancelDeletion),
        (Operation::Compact, Operation::CancelCompactions),
    ] {
        let mut world = World::new(0);
        world.put(OWNER, "photo", &bytes(1, 100_000));
        delete(&mut world, OWNER, "photo");
        world.run();
        agree(&mut world, OWNER, operation);
        world.only(&[]);
        world.propose(OWNER, cancel);
        world.call(OWNER, |node| node.succeed(true)).unwrap();
        // No guardian of the successor holds the former journal.
        world.found(OWNER, &[], &SPARE[..5], 0);
        world.only(&[&SPARE[..5], &[OWNER]].concat());
        world.run_for(60_000);
        assert_ne!(world.call(OWNER, |node| Ok(node.outcome())).unwrap().shortfalls, []);
        let refusal = world.call(OWNER, |node| node.abandon_former(false));
        assert!(matches!(refusal, Err(Error::Refused(it)) if it.contains("cancel")));

        // The other device hears the objection, and commits the cancel.
        world.only(&ROSTER);
        world.run_for(60_000);
        assert_eq!(world.call(SECOND, Node::space).unwrap().waiting_bytes, 0);
        assert_eq!(world.status(SECOND).deleting_s, None);
        world.call(OWNER, |node| node.abandon_former(false)).unwrap();
    }
}

#[test]
fn a_deletion_that_is_taken_back_unheard_fails_each_wake_of_the_successor() {
    let mut world = World::new(0);
    let deletion = world.propose(OWNER, Operation::Delete);
    world.run();
    world.only(&[]);
    world.call(OWNER, |node| node.cancel(deletion)).unwrap();
    world.call(OWNER, |node| node.succeed(true)).unwrap();
    world.found(OWNER, &[], &SPARE[..5], 0);
    world.restart(OWNER);
    for former_guardians in [&[][..], &GUARDIANS] {
        world.only(&[]);
        world.only(&[&SPARE[..5], former_guardians, &[OWNER]].concat());
        world.run_for(60_000);
        let shortfalls = world.call(OWNER, |node| Ok(node.outcome())).unwrap().shortfalls;
        assert_eq!(shortfalls.is_empty(), !former_guardians.is_empty(), "{shortfalls:?}");
    }
}

#[test]
fn the_former_identity_is_kept_until_the_copies_are_acknowledged() {
    let mut world = World::new(1);
    world.put(OWNER, "note", b"safe");
    world.run();
    world.only(&[]);
    succeed(&mut world, OWNER).unwrap();
    let guardians = world.enlist(OWNER, Role::Guardian, &NEXT);
    let holders = Holders { guardians, friends: Vec::new(), threshold: 3, wait_s: 0 };
    world.call(OWNER, |node| node.found(&[], &holders)).unwrap();
    let refusal = world.call(OWNER, |node| node.abandon_former(false));
    assert!(matches!(refusal, Err(Error::Refused(it)) if it.contains("acknowledged")));
    meet(&mut world, &[]);
    world.call(OWNER, |node| node.abandon_former(false)).unwrap();
}

#[test]
fn own_saves_that_do_not_fit_in_the_successor_stay_pending() {
    let mut world = World::with_limits(1, |limits| limits.journal_bytes_max = 1 << 20);
    world.only(&[]);
    world.put(OWNER, "film", &bytes(1, 600_000));
    world.put(SECOND, "photo", &bytes(2, 600_000));
    succeed(&mut world, OWNER).unwrap();
    found(&mut world, &[SECOND]);
    assert!(latest(&mut world, SECOND, "photo").is_empty());
    assert!(world.status(SECOND).pending_facts > 0);
    world.call(SECOND, |node| node.abandon_former(true)).unwrap();
    assert_eq!(world.status(SECOND).pending_facts, 0);
}

#[test]
fn a_save_that_goes_with_a_data_folder_is_reported_as_lost_unless_it_was_copied() {
    for is_copied in [false, true] {
        let mut world = World::new(1);
        world.only(&[]);
        world.put(SECOND, "note", b"only here");
        succeed(&mut world, OWNER).unwrap();
        let keys = world.enlist(OWNER, Role::Device, &[SECOND]);
        let guardians = world.enlist(OWNER, Role::Guardian, &NEXT);
        let holders = Holders { guardians, friends: Vec::new(), threshold: 3, wait_s: 0 };
        world.call(OWNER, |node| node.found(&keys, &holders)).unwrap();
        world.journal = world.own(OWNER).unwrap();
        if is_copied {
            meet(&mut world, &[SECOND]);
            world.only(&[]);
        }
        world.peers[SECOND].disk.wipe();
        world.restart(SECOND);
        meet(&mut world, &[SECOND]);
        let status = world.status(SECOND);
        assert_eq!((status.pending_facts, status.lost_facts), (0, u64::from(!is_copied)));
    }
}

#[test]
fn a_founder_that_has_lost_its_copies_counts_them_as_pending_and_copies_again() {
    let mut world = World::new(1);
    world.put(OWNER, "note", b"safe");
    world.run();
    world.only(&[]);
    world.put(SECOND, "list", b"only here");
    succeed(&mut world, OWNER).unwrap();
    world.peers[OWNER].disk.wipe();
    world.restart(OWNER);
    world.wake(&[OWNER]);
    found(&mut world, &[SECOND]);
    assert!([OWNER, SECOND].iter().all(|it| world.status(*it).pending_facts > 0));
    let refusal = succeed(&mut world, SECOND);
    assert!(matches!(refusal, Err(Error::Refused(it)) if it.contains("first device")));
    succeed(&mut world, OWNER).unwrap();
    meet(&mut world, &[SECOND]);
    assert_eq!(world.settled(SECOND, "note"), [b"safe"]);
    assert_eq!(world.settled(OWNER, "list"), [b"only here"]);
    assert_eq!([OWNER, SECOND].map(|it| world.status(it).pending_facts), [0, 0]);
}

#[test]
fn a_device_joins_after_the_founder_has_abandoned_the_former_identity_or_was_recovered() {
    for inviter in [OWNER, SPARE[4]] {
        let mut world = World::new(1);
        world.only(&[]);
        world.put(SECOND, "note", b"only here");
        succeed(&mut world, OWNER).unwrap();
        found(&mut world, &[]);
        world.call(OWNER, |node| node.abandon_former(false)).unwrap();
        if inviter != OWNER {
            world.recover(inviter, &NEXT[2..]);
            meet(&mut world, &[inviter]);
        }
        let second = world.enlist(inviter, Role::Device, &[SECOND])[0];
        world.propose(inviter, Operation::AddDevice(second));
        meet(&mut world, &[SECOND, SPARE[4]]);
        assert_eq!(world.settled(inviter, "note"), [b"only here"]);
    }
}

#[test]
fn a_device_joins_whether_or_not_the_founders_open_change_of_key_commits() {
    for commits in [false, true] {
        let mut world = World::new(1);
        let former = world.journal;
        world.only(&[]);
        world.propose(OWNER, Operation::ReplaceKey);
        world.wake(&[OWNER]);
        succeed(&mut world, OWNER).unwrap();
        found(&mut world, &[]);
        world.call(OWNER, |node| node.abandon_former(false)).unwrap();
        if commits {
            world.only(&[&GUARDIANS[..], &[SECOND]].concat());
            world.run_for(60_000);
        }
        world.only(&[]);
        let epoch = world.call(SECOND, |node| node.status(former)).unwrap().epoch;
        assert_eq!(epoch, Some(commits.into()));
        let invitation = world.call(OWNER, |node| node.invite(Role::Device)).unwrap();
        let text = invitation.to_string();
        let (for_0_8_0, _) = text.split_once("-kinfold-claims-").unwrap();
        assert_eq!(for_0_8_0.parse::<Invitation>().unwrap().to_string(), for_0_8_0);
        assert_eq!(text.parse(), Ok(invitation));
        world.put(SECOND, "note", b"only here");
        let second = world.enlist(OWNER, Role::Device, &[SECOND])[0];
        world.propose(OWNER, Operation::AddDevice(second));
        meet(&mut world, &[SECOND]);
        assert_eq!(world.settled(OWNER, "note"), [b"only here"]);
    }
}

/// Every phone holds the same if the removal was a thief's, and the delete the owner's.
#[test]
fn a_thiefs_delete_on_a_phone_that_is_removed_and_then_joins_hides_no_value() {
    let mut world = World::new(1);
    world.put(OWNER, "will", b"precious");
    world.run();
    world.only(&[&GUARDIANS[..], &[OWNER]].concat());
    world.propose(OWNER, Operation::RemoveDevice(world.peers[SECOND].key));
    world.run();
    delete(&mut world, SECOND, "will");
    succeed(&mut world, OWNER).unwrap();
    found(&mut world, &[SECOND]);
    succeed(&mut world, SECOND).unwrap();
    meet(&mut world, &[SECOND]);
    for phone in [OWNER, SECOND] {
        assert_eq!(latest(&mut world, phone, "will"), [b"precious"]);
    }
}
