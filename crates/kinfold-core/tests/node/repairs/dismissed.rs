//! A save that its device has lost and replaced stays replaced, whatever replaces that edit (R5).

use super::*;

/// The owner edits the note, and the second device edits it again while that is pending. Both are then acknowledged.
fn edit_on_both(world: &mut World, guardians: &[usize]) {
    world.only(&[OWNER, SECOND]);
    world.run_for(60_000);
    let edit = world.put(OWNER, "note", b"new");
    world.run_for(60_000);
    assert!(latest(world, SECOND, "note") == [b"new"] && !world.acked(SECOND, edit));
    world.put(SECOND, "note", b"end");
    world.only(&[&[OWNER, SECOND], guardians].concat());
    world.run_for(60_000);
}

#[test]
fn a_parked_save_becomes_no_orphan() {
    let mut world = World::new(1);
    world.only(&[]);
    let row = put_one_to_hit(&mut world);
    world.put(OWNER, "note", b"old");
    hit(&mut world, OWNER, RUNS, row);
    edit_on_both(&mut world, &GUARDIANS);
    assert_eq!(latest(&mut world, OWNER, "note"), [b"end"]);
    assert_eq!(counts(&mut world, OWNER), (0, 0, 1));
}

#[test]
fn a_lost_save_that_turns_up_after_its_phones_removal_is_no_orphan() {
    let (mut world, [keeper, others @ ..]) = (World::new(0), GUARDIANS);
    let empty = world.peers[OWNER].disk.snapshot();
    world.only(&[OWNER, keeper]);
    let lost = world.put(OWNER, "note", b"old");
    world.run();
    world.only(&[]);
    world.peers[OWNER].disk.restore_data(&empty);
    world.restart(OWNER);
    world.only(&[&[OWNER], &others[..]].concat());
    world.run_for(60_000);
    edit_on_both(&mut world, &others);
    world.propose(SECOND, Operation::RemoveDevice(world.peers[OWNER].key));
    world.run_for(60_000);
    world.only(&[&[SECOND], &GUARDIANS[..]].concat());
    world.run_for(60_000);
    let journal = world.journal;
    assert!(world.call(SECOND, |node| node.fact_ids(journal)).unwrap().contains(&lost.fact));
    assert_eq!(latest(&mut world, SECOND, "note"), [b"end"]);
    world.call(SECOND, |node| node.succeed(true)).unwrap();
    assert_eq!(world.call(SECOND, |node| node.orphans(None, usize::MAX)).unwrap(), []);
}
