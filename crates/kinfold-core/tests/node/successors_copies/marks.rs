//! A mark counts only with all its copies, and "all is copied" needs proof.

use super::*;

pub(super) fn former(world: &mut World, phone: usize) -> FormerJournal {
    world.call(phone, Node::former_journal).unwrap().unwrap()
}

pub(super) fn is_refused<T>(result: Result<T>) -> bool {
    matches!(result, Err(Error::Refused(_)))
}

pub(super) fn set_quota(world: &mut World, phones: &[usize], bytes: u64) {
    for &phone in phones {
        world.peers[phone].config.limits.journal_bytes_max = bytes;
        world.restart(phone);
    }
}

/// Both devices hold a film, and a key with two values.
fn with_a_film() -> World {
    let mut world = World::new(0);
    world.only(&[]);
    world.put(OWNER, "film", &bytes(1, 900_000));
    world.put(OWNER, "list", b"tea");
    world.put(SECOND, "list", b"milk");
    world.only(&ROSTER);
    world.run_for(60_000);
    world.only(&[]);
    world
}

#[test]
fn a_second_mark_waits_for_the_copies_of_the_first() {
    let mut world = with_a_film();
    succeed(&mut world);
    succeed(&mut world);
    found(&mut world);
    set_quota(&mut world, &NEXT, 300_000);
    wake(&mut world, &[OWNER, SECOND]);
    assert!(former(&mut world, OWNER).awaits_guardians);
    assert!(former(&mut world, SECOND).has_uncopied);

    // The first device is lost.
    set_quota(&mut world, &NEXT, 1 << 24);
    world.call(SECOND, |node| node.succeed(true)).unwrap();
    wake(&mut world, &[SECOND]);
    world.call(SECOND, |node| node.abandon_former(false)).unwrap();
    assert!(world.settled(SECOND, "film") == [bytes(1, 900_000)]);
}

#[test]
fn a_mark_waits_for_the_other_devices_copies_that_it_relies_on() {
    let mut world = with_a_film();
    succeed(&mut world);
    found(&mut world);
    set_quota(&mut world, &NEXT, 300_000);
    world.only(&[&NEXT[..], &[OWNER, SECOND]].concat());
    world.run_for(60_000);
    assert!(world.settled(SECOND, "film").is_empty());
    assert!(former(&mut world, SECOND).awaits_guardians);
    assert!(is_refused(world.call(SECOND, |node| node.abandon_former(false))));
}

#[test]
fn a_sleepers_mark_settles_nothing_of_a_thiefs() {
    let (mut world, third) = (with_a_film(), SPARE[5]);
    succeed(&mut world);
    join(&mut world);
    let phone = world.enlist(OWNER, Role::Device, &[third])[0];
    world.propose(OWNER, Operation::AddDevice(phone));
    wake(&mut world, &[OWNER, third, SECOND, OWNER]);
    let removal = world.propose(third, Operation::RemoveDevice(world.peers[OWNER].key));
    wake(&mut world, &[third]);
    assert!(world.done(third, removal));
    world.put(OWNER, "film", &bytes(2, 100_000));
    world.call(OWNER, |node| node.succeed(true)).unwrap();
    world.only(&[OWNER, SECOND]);
    world.only(&[]);
    world.call(SECOND, |node| node.succeed(true)).unwrap();
    wake(&mut world, &[SECOND, third]);
    assert!(world.settled(third, "film") == [bytes(1, 900_000)], "the thief's write has settled");
}

#[test]
fn a_mark_counts_no_more_once_a_copy_that_it_relies_on_is_an_orphan() {
    let mut world = with_a_film();
    succeed(&mut world);
    found(&mut world);
    set_quota(&mut world, &NEXT, 300_000);
    meet(&mut world, &NEXT, &[OWNER, SECOND]);
    assert!(former(&mut world, SECOND).awaits_guardians);
    world.propose(SECOND, Operation::RemoveDevice(world.peers[OWNER].key));
    wake(&mut world, &[SECOND]);
    set_quota(&mut world, &NEXT, 1 << 24);
    wake(&mut world, &[SECOND]);
    assert!(
        world.settled(SECOND, "film").is_empty(),
        "the mark has settled a removed device's copy"
    );
    assert!(former(&mut world, SECOND).has_uncopied);
    assert_eq!(copy(&mut world, SECOND), Ok(1));
    wake(&mut world, &[SECOND]);
    abandon(&mut world, SECOND).unwrap();
    assert!(world.settled(SECOND, "film") == [bytes(1, 900_000)]);
}

#[test]
fn a_removed_devices_unacknowledged_copy_is_made_again() {
    let mut world = with_a_film();
    world.put(OWNER, "a note", b"only in the former journal");
    meet(&mut world, &ROSTER, &[]);
    succeed(&mut world);
    found(&mut world);
    // The guardians take no fact, and the second device gets the small copies but no mark.
    set_quota(&mut world, &NEXT, 1);
    world.peers[OWNER].node.as_mut().unwrap().set_metered(true);
    world.only(&[&NEXT[..2], &[OWNER]].concat());
    world.only(&[OWNER, SECOND]);
    world.only(&[]);
    let hide = |world: &mut World, guardians: &[usize]| {
        world.only(&[guardians, &[SECOND]].concat());
        world.run_for(60_000);
    };
    hide(&mut world, &NEXT);
    world.propose(SECOND, Operation::RemoveDevice(world.peers[OWNER].key));
    hide(&mut world, &NEXT);
    set_quota(&mut world, &NEXT, 1 << 24);
    wake(&mut world, &[SECOND]);
    assert!(orphans(&mut world, SECOND).iter().any(|it| it.key.name == "a note"));
    world.call(SECOND, |node| node.succeed(true)).unwrap();
    wake(&mut world, &[SECOND]);
    assert_eq!(world.settled(SECOND, "a note"), [b"only in the former journal"]);
}

#[test]
fn an_empty_former_journal_is_no_proof_that_all_is_copied() {
    for is_asked in [false, true] {
        let mut world = World::new(0);
        world.only(&[&GUARDIANS[..], &[SECOND]].concat());
        let note = world.put(SECOND, "note", b"precious");
        world.run();
        assert!(world.acked(SECOND, note));
        world.only(&[]);
        succeed(&mut world);
        found(&mut world);
        wake(&mut world, &[OWNER]);
        fetch_again(&mut world, SECOND);
        if is_asked {
            world.call(SECOND, |node| node.succeed(true)).unwrap();
            wake(&mut world, &[SECOND]);
        }
        assert!(former(&mut world, SECOND).has_uncopied);
        assert!(world.status(SECOND).pending_facts > 0);
        assert!(is_refused(world.call(SECOND, |node| node.abandon_former(false))));

        world.only(&[&GUARDIANS[..2], &NEXT, &[SECOND]].concat());
        world.run_for(60_000);
        assert!(world.status(SECOND).pending_facts > 0);
        assert!(is_refused(world.call(SECOND, |node| node.abandon_former(false))));
        world.call(SECOND, |node| node.succeed(false)).unwrap();
        wake(&mut world, &[SECOND]);
        assert_eq!(world.settled(SECOND, "note"), [b"precious"]);
        world.call(SECOND, |node| node.abandon_former(false)).unwrap();
    }
}

#[test]
fn a_device_that_has_copied_all_needs_no_former_journal_to_know_it() {
    let mut world = World::new(0);
    world.put(SECOND, "note", b"acknowledged");
    world.run();
    world.only(&[]);
    world.put(SECOND, "list", b"pending");
    succeed(&mut world);
    join(&mut world);
    fetch_again(&mut world, SECOND);
    assert_eq!(world.status(SECOND).pending_facts, 0);
    world.call(SECOND, |node| node.abandon_former(false)).unwrap();
}

#[test]
fn a_wake_that_leaves_saves_unfetched_is_remembered() {
    // A film, or notes.
    for (count, size) in [(1, 3_000_000), (50, 60_000)] {
        let mut world = World::new(1);
        world.only(&[SECOND]);
        (0..count).for_each(|it| _ = world.put(SECOND, &it.to_string(), &bytes(it, size)));
        world.run();
        world.only(&[]);
        world.weather.downlinks.insert(OWNER, (200_000, 0));
        world.wake(&[OWNER]);
        world.only(&[]);
        world.restart(OWNER);
        assert!((100_000..2_000_000).contains(&world.status(OWNER).bytes));
        assert!(is_refused(world.call(OWNER, |node| node.succeed(false))));

        world.weather.downlinks.clear();
        world.wake(&[OWNER]);
        world.call(OWNER, |node| node.succeed(false)).unwrap();
        assert_eq!(
            world.call(OWNER, |node| node.orphans(None, 100)).unwrap().len(),
            usize::from(count)
        );
    }
}
