//! Only a value's hash accounts for it, and only a firm write replaces it.

use super::marks::{former, is_refused, set_quota};
use super::*;

const THIEF: usize = SPARE[5];

/// `remover` has removed a thief. The `sleeper` knows only that he has deleted one value and replaced another.
fn robbed(remover: usize, sleeper: usize) -> World {
    let mut world = World::unfounded(0, |_| {});
    world.journal = world.found(OWNER, &[SECOND, THIEF], &GUARDIANS, 0);
    world.put(OWNER, "note", b"precious");
    world.put(OWNER, "pin", b"1234");
    meet(&mut world, &ROSTER, &[THIEF]);
    world.propose(remover, Operation::RemoveDevice(world.peers[THIEF].key));
    meet(&mut world, &GUARDIANS, &[remover]);
    delete(&mut world, THIEF, "note");
    world.put(THIEF, "pin", b"thief");
    meet(&mut world, &[THIEF], &[sleeper]);
    assert_eq!(world.get(sleeper, "pin", Scope::Latest).unwrap(), [b"thief"]);
    world
}

/// The same, with a successor that only its founder has joined.
fn with_a_thief(remover: usize, sleeper: usize) -> World {
    let mut world = robbed(remover, sleeper);
    succeed(&mut world);
    found(&mut world);
    wake(&mut world, &[OWNER]);
    world
}

fn assert_has_values(world: &mut World, phone: usize) {
    assert_eq!(world.settled(phone, "note"), [b"precious"]);
    assert_eq!(world.settled(phone, "pin"), [b"1234"]);
}

#[test]
fn a_value_that_only_an_orphan_had_replaced_is_copied_though_a_mark_covers_it() {
    let mut world = with_a_thief(SECOND, OWNER);
    wake(&mut world, &[SECOND, OWNER]);
    assert_has_values(&mut world, OWNER);
    abandon(&mut world, OWNER).unwrap();
}

#[test]
fn a_put_that_has_turned_firm_counts_as_pending_until_it_is_copied() {
    let mut world = World::new(0);
    world.only(&[]);
    world.put(SECOND, "pin", b"new");
    meet(&mut world, &[OWNER], &[SECOND]);
    found_alone(&mut world);
    assert_eq!(world.status(OWNER).pending_facts, 0);
    acknowledge_seconds(&mut world);
    assert!(world.status(OWNER).pending_facts > 0);
    assert!(is_refused(abandon(&mut world, OWNER)));
    assert_eq!(copy(&mut world, OWNER), Ok(1));
    wake(&mut world, &[OWNER]);
    assert_eq!(world.status(OWNER).pending_facts, 0);
    assert_eq!(world.settled(OWNER, "pin"), [b"new"]);
    assert_eq!(orphans(&mut world, OWNER), []);
}

#[test]
fn a_founder_that_has_missed_a_removal_makes_orphans_of_the_thiefs_writes() {
    let mut world = robbed(SECOND, OWNER);
    succeed(&mut world);
    found(&mut world);
    assert!(is_refused(abandon(&mut world, OWNER)));
    wake(&mut world, &[OWNER]);
    abandon(&mut world, OWNER).unwrap();
    assert_has_values(&mut world, OWNER);
    let listed = orphans(&mut world, OWNER).into_iter().map(|it| (it.bytes, it.device));
    let thief = world.peers[THIEF].key;
    assert_eq!(Vec::from_iter(listed), [(None, thief), (Some(5), thief)]);
}

#[test]
fn a_mark_that_has_passed_over_a_write_excuses_no_lost_former_journal() {
    let mut world = with_a_thief(SECOND, OWNER);
    fetch_again(&mut world, OWNER);
    for _ in 0..2 {
        assert!(is_refused(abandon(&mut world, OWNER)));
        copy(&mut world, OWNER).unwrap();
        wake(&mut world, &[OWNER]);
    }
}

#[test]
fn a_device_that_has_missed_a_removal_ends_no_copy_for_the_thief() {
    let mut world = with_a_thief(OWNER, SECOND);
    abandon(&mut world, OWNER).unwrap();
    for _ in 0..2 {
        wake(&mut world, &[SECOND, OWNER]);
        assert_has_values(&mut world, OWNER);
        copy(&mut world, SECOND).unwrap();
    }
}

#[test]
fn a_thiefs_delete_is_not_firm_though_a_sleeper_has_saved_since() {
    let mut world = robbed(SECOND, OWNER);
    world.put(OWNER, "other", b"on top");
    meet(&mut world, &GUARDIANS, &[OWNER]);
    succeed(&mut world);
    join(&mut world);
    assert!(!world.settled(OWNER, "note").is_empty(), "the thief's delete is firm");
    assert_has_values(&mut world, OWNER);
}

/// The second device builds on the founder's pending copy, does `work`, and removes the founder.
fn with_an_orphaned_copy(work: impl FnOnce(&mut World)) -> World {
    let mut world = World::new(0);
    world.put(OWNER, "secret", b"gone");
    meet(&mut world, &ROSTER, &[]);
    assert_eq!(world.settled(SECOND, "secret"), [b"gone"]);
    succeed(&mut world);
    found(&mut world);
    set_quota(&mut world, &NEXT, 1);
    meet(&mut world, &NEXT[..2], &[OWNER]);
    meet(&mut world, &[OWNER], &[SECOND]);
    wake(&mut world, &[SECOND]);
    work(&mut world);
    world.propose(SECOND, Operation::RemoveDevice(world.peers[OWNER].key));
    wake(&mut world, &[SECOND]);
    set_quota(&mut world, &NEXT, 1 << 24);
    wake(&mut world, &[SECOND]);
    world
}

#[test]
fn a_deleted_copy_stays_so_though_it_then_becomes_an_orphan() {
    let mut world = with_an_orphaned_copy(|world| delete(world, SECOND, "secret"));
    assert_eq!(copy(&mut world, SECOND), Ok(0));
}

#[test]
fn a_joiners_edit_ends_the_old_copy_though_a_pending_write_hides_that_edit() {
    let mut world = World::unfounded(0, |_| {});
    world.journal = world.found(OWNER, &[SECOND, THIEF], &GUARDIANS, 0);
    world.put(OWNER, "pin", b"old");
    meet(&mut world, &ROSTER, &[THIEF]);
    for (phone, pin) in [(SECOND, b"new"), (THIEF, b"his")] {
        world.put(phone, "pin", pin);
        meet(&mut world, &[SECOND], &[THIEF]);
    }
    succeed(&mut world);
    join(&mut world);
    assert_eq!(world.settled(OWNER, "pin"), [b"new"]);
    let [his] = &orphans(&mut world, OWNER)[..] else { panic!("not one orphan") };
    assert_eq!(his.device, world.peers[THIEF].key);
}

/// The founder's copy of a film is an orphan, and it has made a pass between its two seats.
fn seated_again() -> World {
    let mut world = World::new(0);
    world.put(SECOND, "film", &bytes(1, 200_000));
    meet(&mut world, &ROSTER, &[]);
    succeed(&mut world);
    world.peers[OWNER].node.as_mut().unwrap().set_metered(true);
    join(&mut world);
    let phone = world.peers[OWNER].key;
    world.propose(SECOND, Operation::RemoveDevice(phone));
    wake(&mut world, &[SECOND]);
    world.enlist(SECOND, Role::Device, &[OWNER]);
    copy(&mut world, OWNER).unwrap();
    world.propose(SECOND, Operation::AddDevice(phone));
    world.peers[OWNER].node.as_mut().unwrap().set_metered(false);
    wake(&mut world, &[SECOND, OWNER, SECOND]);
    world
}

#[test]
fn a_device_that_is_seated_again_makes_its_copies_again() {
    let mut world = seated_again();
    assert!([OWNER, SECOND].iter().all(|it| is_refused(abandon(&mut world, *it))));
    world.call(OWNER, |node| node.succeed(false)).unwrap();
    wake(&mut world, &[OWNER, SECOND]);
    assert!(world.settled(SECOND, "film") == [bytes(1, 200_000)]);
    assert_eq!(orphans(&mut world, OWNER), []);
}

#[test]
fn deleting_an_orphaned_copy_ends_its_twin() {
    let mut world = seated_again();
    assert_eq!(copy(&mut world, SECOND), Ok(1));
    delete(&mut world, OWNER, "film");
    wake(&mut world, &[OWNER, SECOND, OWNER]);
    assert!([OWNER, SECOND].iter().all(|it| world.settled(*it, "film").is_empty()));
}

#[test]
fn a_copy_from_a_pass_that_was_cut_short_stays_deleted_after_a_compaction() {
    for is_killed in [false, true] {
        let mut world = World::new(0);
        world.only(&[]);
        succeed(&mut world);
        world.found(OWNER, &[], &NEXT, 0);
        world.put(SECOND, "secret", b"gone");
        ["video", "wedding"].iter().for_each(|it| _ = world.put(SECOND, it, &bytes(1, 4_500_000)));
        acknowledge_seconds(&mut world);
        if is_killed {
            cut_after_first_step(&mut world);
        } else {
            set_quota(&mut world, &[OWNER], 1 << 20);
            assert!(matches!(copy(&mut world, OWNER), Err(Error::Full { .. })));
            set_quota(&mut world, &[OWNER], 1 << 26);
        }
        delete(&mut world, OWNER, "secret");
        wake(&mut world, &[OWNER]);
        compact(&mut world, &[OWNER]);
        let phone = world.enlist(OWNER, Role::Device, &[SECOND])[0];
        world.propose(OWNER, Operation::AddDevice(phone));
        wake(&mut world, &[OWNER, SECOND]);
        assert_eq!(world.settled(SECOND, "wedding").len(), 1);
        assert!(world.get(SECOND, "secret", Scope::History).unwrap().is_empty());
    }
}

#[test]
fn a_joining_devices_delete_fits_in_a_full_successor() {
    let mut world = World::new(0);
    world.put(OWNER, "secret", b"gone");
    meet(&mut world, &ROSTER, &[]);
    delete(&mut world, SECOND, "secret");
    succeed(&mut world);
    world.put(OWNER, "film", &bytes(1, 1_050_000));
    set_quota(&mut world, &[SECOND], 1_000_000);
    join(&mut world);
    assert!(world.settled(OWNER, "secret").is_empty());
    abandon(&mut world, SECOND).unwrap();
}

fn cut_after_first_step(world: &mut World) {
    use kinfold_core::memory::{Fault, Point};
    for after in 0.. {
        let error = DiskError::Failed("the power failed".into());
        let fault = Fault { point: Point::Sync, after, error, lands: false };
        world.peers[OWNER].disk.set_fault(Some(fault));
        assert!(copy(world, OWNER).is_err());
        world.peers[OWNER].disk.set_fault(None);
        world.restart(OWNER);
        if !world.get(OWNER, "secret", Scope::Latest).unwrap().is_empty() {
            return;
        }
    }
}

/// Founds a further successor, with the first guardians.
fn succeed_again(world: &mut World, edit: impl FnOnce(&mut World)) {
    for phone in [OWNER, SECOND] {
        world.call(phone, |node| node.abandon_former(true)).unwrap();
    }
    succeed(world);
    edit(world);
    world.found(OWNER, &[SECOND], &GUARDIANS, 0);
    [OWNER, SECOND, OWNER].iter().for_each(|it| meet(world, &GUARDIANS, &[*it]));
}

#[test]
fn twins_are_one_value_in_a_further_successor_though_no_device_holds_both() {
    let (mut world, keys) = (World::new(0), ["same", "deleted before", "deleted after"]);
    world.only(&[]);
    succeed(&mut world);
    keys.iter().for_each(|key| _ = world.put(SECOND, key, b"old"));
    acknowledge_seconds(&mut world);
    found(&mut world);
    wake(&mut world, &[OWNER, SECOND]);
    assert_eq!(copy(&mut world, OWNER), Ok(3));
    delete(&mut world, SECOND, "deleted before");
    succeed_again(&mut world, |world| delete(world, OWNER, "deleted after"));
    assert_eq!(keys.map(|key| world.settled(OWNER, key).len()), [1, 0, 0]);
}

#[test]
fn a_list_ends_a_stale_copy_in_a_further_successor_too() {
    let mut world = World::new(0);
    world.put(OWNER, "secret", b"old");
    meet(&mut world, &ROSTER, &[]);
    delete(&mut world, OWNER, "secret");
    succeed(&mut world);
    world.peers[SECOND].node.as_mut().unwrap().set_metered(true);
    join(&mut world);
    assert_eq!(copy(&mut world, SECOND), Ok(1));
    world.peers[SECOND].node.as_mut().unwrap().set_metered(false);
    succeed_again(&mut world, |_| {});
    assert!(world.settled(OWNER, "secret").is_empty());
}

#[test]
fn an_orphan_outlasts_another_phones_pending_discard() {
    let mut world = with_a_thief(SECOND, OWNER);
    copy(&mut world, OWNER).unwrap();
    wake(&mut world, &[OWNER, SECOND, OWNER]);
    let orphan = orphans(&mut world, SECOND).remove(0);
    world.call(SECOND, |node| node.discard_orphan(&orphan)).unwrap();
    abandon(&mut world, OWNER).unwrap();
    meet(&mut world, &[OWNER], &[SECOND]);
    succeed(&mut world);
    copy(&mut world, OWNER).unwrap();
    assert!(!former(&mut world, OWNER).has_uncopied);
    assert_eq!(orphans(&mut world, OWNER).len(), 2);
}

#[test]
fn a_further_successor_keeps_an_orphan_beside_the_copy_of_its_key() {
    let mut world = World::unfounded(0, |_| {});
    world.journal = world.found(OWNER, &[SECOND, THIEF], &GUARDIANS, 0);
    world.put(OWNER, "will", b"old");
    meet(&mut world, &ROSTER, &[THIEF]);
    succeed(&mut world);
    join(&mut world);
    world.put(THIEF, "will", &bytes(1, 500_000));
    meet(&mut world, &[THIEF], &[OWNER]);
    assert_eq!(copy(&mut world, OWNER), Ok(0));
    for phone in [OWNER, SECOND] {
        world.call(phone, |node| node.abandon_former(true)).unwrap();
    }
    set_quota(&mut world, &[OWNER], 300_000);
    world.call(SECOND, |node| node.succeed(true)).unwrap();
    world.journal = world.found(SECOND, &[OWNER], &GUARDIANS, 0);
    [SECOND, OWNER].iter().for_each(|it| meet(&mut world, &GUARDIANS, &[*it]));
    assert!(is_refused(abandon(&mut world, OWNER)));
    set_quota(&mut world, &[OWNER], 1 << 26);
    copy(&mut world, OWNER).unwrap();
    meet(&mut world, &GUARDIANS, &[OWNER]);
    assert_eq!(world.settled(OWNER, "will"), [b"old"]);
    assert_eq!(
        Vec::from_iter(orphans(&mut world, OWNER).iter().map(|it| it.bytes)),
        [Some(500_000)]
    );
}

#[test]
fn a_value_that_the_owner_has_replaced_on_another_device_is_no_orphan() {
    let (mut world, third) = (World::unfounded(0, |_| {}), SPARE[5]);
    world.journal = world.found(OWNER, &[SECOND, third], &GUARDIANS, 0);
    world.put(OWNER, "pin", b"old");
    meet(&mut world, &ROSTER, &[third]);
    succeed(&mut world);
    join(&mut world);
    world.put(SECOND, "pin", b"new");
    // The founder hears of a pending delete, and not of that put.
    delete(&mut world, third, "pin");
    meet(&mut world, &[OWNER], &[third]);
    succeed(&mut world);
    wake(&mut world, &[OWNER, SECOND, OWNER, SECOND]);
    assert_eq!(world.settled(OWNER, "pin"), [b"new"]);
    assert_eq!(Vec::from_iter(orphans(&mut world, OWNER).iter().map(|it| it.bytes)), [None]);
    assert_eq!(world.get(OWNER, "pin", Scope::History).unwrap(), [b"new", b"old"]);
}

#[test]
fn a_value_in_doubt_goes_once_the_owner_has_replaced_another_devices_copy() {
    let mut world = World::new(0);
    world.only(&[]);
    world.put(OWNER, "list", b"tea");
    world.put(SECOND, "list", b"milk");
    succeed(&mut world);
    // The mark is in the bulk lane, and so never leaves.
    world.peers[OWNER].node.as_mut().unwrap().set_metered(true);
    join(&mut world);
    copy(&mut world, SECOND).unwrap();
    assert_eq!(orphans(&mut world, SECOND).len(), 1);
    acknowledge_seconds(&mut world);
    assert_eq!(copy(&mut world, OWNER), Ok(1));
    world.put(OWNER, "list", b"coffee");
    wake(&mut world, &[OWNER, SECOND, OWNER]);
    assert_eq!(world.settled(OWNER, "list"), [b"coffee"]);
    assert_eq!(orphans(&mut world, OWNER), []);
}

/// The founder succeeds alone, after it has heard of the second device's pending `puts`.
fn set_aside(world: &mut World, puts: &[(&str, &[u8])]) {
    world.only(&[]);
    puts.iter().for_each(|(key, value)| _ = world.put(SECOND, key, value));
    meet(world, &[OWNER], &[SECOND]);
    found_alone(world);
    abandon(world, OWNER).unwrap();
}

#[test]
fn values_that_are_set_aside_can_be_read_and_outlast_the_keeping_of_one() {
    let (mut world, third) = (World::unfounded(0, |_| {}), SPARE[5]);
    world.journal = world.found(OWNER, &[SECOND, third], &GUARDIANS, 0);
    meet(&mut world, &ROSTER, &[third]);
    world.put(third, "b", b"milk");
    meet(&mut world, &[OWNER], &[third]);
    world.put(OWNER, "c", b"tea");
    set_aside(&mut world, &[("a", b"tea"), ("b", b"tea"), ("d", b"tea")]);
    let mut after = None;
    for key in [Some("a"), Some("b"), Some("c"), Some("d"), None] {
        let page = world.call(OWNER, |node| node.list("", "", after, 1, Scope::History)).unwrap();
        assert_eq!(page.first().map(|it| it.key.name.as_str()), key);
        after = key;
    }
    assert_eq!(world.call(OWNER, |node| node.last_orphan(&"b".into())), Err(Error::Conflict));
    let first = world.call(OWNER, |node| node.orphans_of(&"b".into())).unwrap().remove(0);
    world.call(OWNER, |node| node.keep_orphan(&first)).unwrap();
    let history = world.get(OWNER, "b", Scope::History).unwrap();
    assert!(history.contains(&b"tea".to_vec()) && history.contains(&b"milk".to_vec()));
}

#[test]
fn a_film_stays_in_doubt_until_the_save_that_keeps_it_has_left_the_phone() {
    let mut world = World::new(0);
    set_aside(&mut world, &[("film", &bytes(1, 300_000))]);
    for is_metered in [true, false] {
        let film = orphans(&mut world, OWNER).pop().expect("the film is lost");
        world.peers[OWNER].node.as_mut().unwrap().set_metered(is_metered);
        world.call(OWNER, |node| node.keep_orphan(&film)).unwrap();
        let note = world.put(OWNER, "note", b"later");
        wake(&mut world, &[OWNER]);
        assert!(world.acked(OWNER, note) && orphans(&mut world, OWNER).is_empty());
        world.peers[OWNER].disk.wipe();
        world.restart(OWNER);
        world.peers[OWNER].node.as_mut().unwrap().set_metered(false);
        wake(&mut world, &[OWNER]);
    }
    assert!(world.settled(OWNER, "film") == [bytes(1, 300_000)]);
    assert!(orphans(&mut world, OWNER).is_empty());
}

/// Three films, which fill over half of the quota, are in doubt. Returns how many cannot be kept.
fn keep_films_in_doubt() -> (World, usize) {
    let mut world = World::with_limits(0, |limits| limits.journal_bytes_max = 1_000_000);
    let film = bytes(1, 190_000);
    set_aside(&mut world, &["a", "b", "c"].map(|key| (key, &film[..])));
    let mut left = orphans(&mut world, OWNER);
    left.retain(|it| world.call(OWNER, |node| node.keep_orphan(it)).is_err());
    (world, left.len())
}

#[test]
#[should_panic = "keeping takes the room again"]
fn known_issue_values_in_doubt_can_all_be_kept_though_they_fill_half_the_quota() {
    assert_eq!(keep_films_in_doubt().1, 0, "keeping takes the room again");
}

#[test]
fn a_value_in_doubt_that_did_not_fit_can_be_read_and_is_kept_after_a_compaction() {
    let (mut world, _) = keep_films_in_doubt();
    wake(&mut world, &[OWNER]);
    compact(&mut world, &[OWNER]);
    for orphan in orphans(&mut world, OWNER) {
        assert!(world.get(OWNER, &orphan.key.name, Scope::History).unwrap() == [bytes(1, 190_000)]);
        world.call(OWNER, |node| node.keep_orphan(&orphan)).unwrap();
    }
    wake(&mut world, &[OWNER]);
    assert!(["a", "b", "c"].iter().all(|key| world.settled(OWNER, key) == [bytes(1, 190_000)]));
}

/// The founder wakes in a journal that is past what holders take, and then loses its data folder.
fn assert_outlasts_an_overfilled_wake(world: &mut World, key: &str) {
    let phones = [&NEXT[..], &[OWNER]].concat();
    set_quota(world, &phones, 50_000);
    wake(world, &[OWNER]);
    world.peers[OWNER].disk.wipe();
    set_quota(world, &phones, 1 << 26);
    wake(world, &[OWNER]);
    assert_eq!(world.settled(OWNER, key).len() + orphans(world, OWNER).len(), 1, "it is lost");
}

#[test]
fn an_overfilled_successor_ends_no_orphan_before_its_write_is_copied() {
    let mut world = World::new(0);
    world.only(&[]);
    world.put(SECOND, "film", &bytes(1, 300_000));
    meet(&mut world, &[OWNER], &[SECOND]);
    found_alone(&mut world);
    acknowledge_seconds(&mut world);
    succeed(&mut world);
    assert_outlasts_an_overfilled_wake(&mut world, "film");
}

#[test]
fn an_overfilled_successor_ends_no_doubt_before_its_value_is_kept() {
    let mut world = World::new(0);
    set_aside(&mut world, &[("will", &bytes(1, 60_000))]);
    let will = orphans(&mut world, OWNER).remove(0);
    world.call(OWNER, |node| node.keep_orphan(&will)).unwrap();
    assert_outlasts_an_overfilled_wake(&mut world, "will");
}

#[test]
fn an_overfilled_successor_discards_a_value_in_doubt_though_its_key_has_a_pending_save() {
    let mut world = World::new(0);
    set_aside(&mut world, &[("film", &bytes(1, 300_000))]);
    world.put(OWNER, "film", &bytes(2, 60_000));
    let film = orphans(&mut world, OWNER).remove(0);
    world.call(OWNER, |node| node.discard_orphan(&film)).unwrap();
    let phones = [&NEXT[..], &[OWNER]].concat();
    set_quota(&mut world, &phones, 50_000);
    wake(&mut world, &[OWNER]);
    world.peers[OWNER].disk.wipe();
    set_quota(&mut world, &phones, 1 << 26);
    wake(&mut world, &[OWNER]);
    assert!(orphans(&mut world, OWNER).is_empty());
}
