//! Reads and writes agree on which writes are live, when seats end (R5).

mod losses;
mod model;

use kinfold_core::*;

use crate::world::*;

const OTHERS: [usize; 6] = [OWNER, 2, 3, 4, 5, 6];

fn latest(world: &mut World, phone: usize, key: &str) -> Vec<Vec<u8>> {
    world.get(phone, key, Scope::Latest).unwrap()
}

fn saves(world: &mut World, phone: usize, key: &str) -> Vec<Head> {
    let versions = world.call(phone, |node| node.get(&key.into(), Scope::Latest)).unwrap();
    versions.iter().map(|version| version.save).collect()
}

/// The guardians commit the second device's new key, and it has not heard of that.
fn replace_key(world: &mut World) {
    world.only(&[SECOND]);
    world.propose(SECOND, Operation::ReplaceKey);
    world.run();
    world.only(&GUARDIANS);
    world.only(&[]);
}

fn remove_second(world: &mut World) {
    world.only(&OTHERS);
    world.propose(OWNER, Operation::RemoveDevice(world.peers[SECOND].key));
    world.run();
}

fn add_second_again(world: &mut World) {
    let phone = world.enlist(OWNER, Role::Device, &[SECOND])[0];
    world.propose(OWNER, Operation::AddDevice(phone));
    world.run();
    world.only(&ROSTER);
}

/// The second device's large saves reach the owner's, and no guardian.
fn large_saves_stay_pending(world: &mut World, is_so: bool) {
    for guardian in GUARDIANS {
        world.peers[guardian].node.as_mut().unwrap().set_metered(is_so);
    }
}

#[test]
fn a_device_that_has_replaced_its_key_reads_its_own_saves() {
    let mut world = World::new(1);
    world.put(SECOND, "note", b"old");
    world.put(SECOND, "gone", b"old");
    world.run();
    replace_key(&mut world);
    world.put(SECOND, "note", b"new");
    world.call(SECOND, |node| node.delete(&"gone".into())).unwrap();
    world.wake(&[SECOND, OWNER]);
    for phone in [SECOND, OWNER] {
        assert_eq!(latest(&mut world, phone, "note"), [b"new"]);
        assert!(latest(&mut world, phone, "gone").is_empty());
        assert_eq!(world.status(phone).orphaned_saves, 0);
    }
}

#[test]
fn a_conditional_put_does_not_replace_an_edit_from_a_replaced_key_unseen() {
    let mut world = World::new(1);
    replace_key(&mut world);
    world.wake(&[OWNER]);
    world.only(&[]);
    let read = world.put(OWNER, "note", b"owner");
    world.put(SECOND, "note", b"second");
    world.wake(&[SECOND, OWNER]);
    let edit = world.call(OWNER, |node| node.put_if(&"note".into(), b"edit", &[read]));
    assert_eq!(edit, Err(Error::Conflict));
    world.only(&ROSTER);
    assert_eq!(world.settled(OWNER, "note").len(), 2);
}

#[test]
fn what_a_write_replaced_stays_replaced_when_its_author_adopts_it_later() {
    let mut world = World::new(1);
    large_saves_stay_pending(&mut world, true);
    world.put(SECOND, "deleted", &bytes(1, 100_000));
    world.put(SECOND, "edited", &bytes(2, 100_000));
    replace_key(&mut world);
    world.only(&OTHERS);
    let [deleted, edited] = ["deleted", "edited"].map(|key| saves(&mut world, OWNER, key));
    assert_eq!((deleted.len(), edited.len()), (1, 1));
    world.call(OWNER, |node| node.delete_if(&"deleted".into(), &deleted)).unwrap();
    world.call(OWNER, |node| node.put_if(&"edited".into(), b"first", &edited)).unwrap();
    world.put(OWNER, "edited", b"second");
    world.run();
    assert!(!world.acked(OWNER, edited[0]), "nothing of the old key may settle by this");
    large_saves_stay_pending(&mut world, false);
    world.only(&[]);
    world.only(&ROSTER);
    assert!(world.acked(OWNER, edited[0]));
    for phone in [OWNER, SECOND] {
        assert!(world.settled(phone, "deleted").is_empty());
        assert_eq!(world.settled(phone, "edited"), [b"second"]);
    }
}

#[test]
fn an_orphan_is_ended_only_by_a_write_whose_author_held_it() {
    let mut world = World::new(1);
    remove_second(&mut world);
    world.put(OWNER, "note", b"owner");
    world.put(SECOND, "note", b"found");
    add_second_again(&mut world);
    assert_eq!(latest(&mut world, SECOND, "note"), [b"owner", b"found"]);
    assert_eq!(world.status(SECOND).orphaned_saves, 1);
    world.put(SECOND, "note", b"merged");
    world.run();
    assert_eq!(latest(&mut world, OWNER, "note"), [b"merged"]);
    assert_eq!(world.status(SECOND).orphaned_saves, 0);
}

#[test]
fn an_orphan_replaces_the_earlier_orphan_in_the_other_lane() {
    let (mut world, photo) = (World::new(1), bytes(1, 100_000));
    remove_second(&mut world);
    world.put(SECOND, "grew", b"draft");
    world.put(SECOND, "grew", &photo);
    world.put(SECOND, "dropped", &photo);
    world.call(SECOND, |node| node.delete(&"dropped".into())).unwrap();
    add_second_again(&mut world);
    assert!(latest(&mut world, SECOND, "grew") == [photo]);
    assert!(latest(&mut world, SECOND, "dropped").is_empty());
    assert_eq!(world.status(SECOND).orphaned_saves, 2);
}

#[test]
fn discarding_an_orphan_drops_no_concurrent_value() {
    let mut world = World::new(1);
    world.only(&[]);
    world.put(OWNER, "note", b"one");
    world.put(SECOND, "note", b"two");
    world.only(&ROSTER);
    remove_second(&mut world);
    world.put(SECOND, "note", b"junk");
    add_second_again(&mut world);
    let orphans = world.call(SECOND, |node| node.orphans(None, 9)).unwrap();
    assert_eq!(world.call(SECOND, |node| node.discard_orphan(&orphans[0])), Err(Error::Conflict));
    world.run();
    assert_eq!(world.settled(OWNER, "note").len(), 2);
}

#[test]
fn a_removal_that_takes_a_value_back_is_a_change() {
    let mut world = World::new(1);
    world.put(OWNER, "note", b"first");
    large_saves_stay_pending(&mut world, true);
    world.run();
    world.put(SECOND, "note", &bytes(1, 100_000));
    world.run();
    assert_eq!(latest(&mut world, OWNER, "note")[0].len(), 100_000);
    world.peers[OWNER].events.clear();
    remove_second(&mut world);
    assert_eq!(latest(&mut world, OWNER, "note")[0], b"first");
    assert!(world.peers[OWNER].events.contains(&Event::Changed(Some(vec!["note".into()]))));
}

#[test]
fn a_removed_phone_counts_its_unsafe_saves_while_it_waits_for_a_seat() {
    for (recovers, is_lost) in [(true, false), (true, true), (false, false), (false, true)] {
        let mut world = World::new(1);
        remove_second(&mut world);
        let backup = world.peers[SECOND].disk.snapshot();
        world.put(SECOND, "note", b"only here");
        if is_lost {
            world.peers[SECOND].disk.restore_data(&backup);
            world.restart(SECOND);
        }
        world.wake(&[SECOND]);
        match recovers {
            true => drop(world.recover(SECOND, &[2])),
            false => drop(world.enlist(OWNER, Role::Device, &[SECOND])),
        }
        let Status { pending_facts, orphaned_saves, lost_facts, .. } = world.status(SECOND);
        assert_eq!(pending_facts + orphaned_saves + lost_facts, 1, "{recovers} {is_lost}");
    }
}

#[test]
fn a_stolen_phone_that_is_seated_afresh_with_no_removal_adopts_nothing_from_before() {
    let mut world = World::new(1);
    world.put(OWNER, "note", b"old");
    world.run();
    world.only(&OTHERS);
    world.put(SECOND, "note", b"thief");
    let phone = world.enlist(OWNER, Role::Device, &[SECOND])[0];
    world.put(SECOND, "later", b"mine");
    world.propose(OWNER, Operation::AddDevice(phone));
    world.run();
    world.only(&ROSTER);
    assert_eq!(world.settled(OWNER, "note"), [b"old"]);
    assert_eq!(world.settled(OWNER, "later"), [b"mine"]);
    assert_eq!(world.status(SECOND).orphaned_saves, 1);
}

#[test]
fn a_save_of_a_replaced_key_that_a_backup_brings_back_is_acknowledged() {
    let mut world = World::new(1);
    replace_key(&mut world);
    let save = world.put(SECOND, "note", b"pending");
    let backup = world.peers[SECOND].disk.snapshot();
    world.peers[SECOND].disk.wipe();
    world.restart(SECOND);
    world.only(&[SECOND, 2, 3, 4]);
    world.only(&[]);
    world.peers[SECOND].disk.restore_data(&backup);
    world.restart(SECOND);
    world.only(&[SECOND, 2, 3, 4]);
    assert!(world.acked(SECOND, save));
}

#[test]
fn a_save_from_before_its_devices_removal_is_acknowledged_and_names_that_device() {
    let mut world = World::new(1);
    world.only(&OTHERS);
    let save = world.put(SECOND, "note", b"thief");
    world.only(&ROSTER);
    assert!(world.acked(OWNER, save));
    let versions = world.call(OWNER, |node| node.get(&Key::new("", "note"), Scope::Settled));
    assert_eq!(versions.unwrap()[0].device, world.peers[SECOND].key);
}
