//! What repairs and restores still get wrong.

use super::*;

const SUMMARIES: u8 = 3;

/// The owner edits the other device's `pin` behind a save. Damage takes that save and `pin`'s log.
fn edit_of_a_lost_log(loses_summary: bool) -> Vec<Vec<u8>> {
    let mut world = World::new(1);
    world.put(SECOND, "pin", b"old");
    world.run();
    world.only(&[]);
    world.put(OWNER, "hit", b"lost");
    world.put(OWNER, "pin", b"new");
    let (rows, mut left) = (world.peers[OWNER].disk.snapshot(), runs(&world, OWNER) - 1);
    for (number, (key, _)) in (0..).zip(rows.rows()) {
        if (key[5] == RUNS && left > 0) || (key[5] == SUMMARIES && loses_summary) {
            left -= usize::from(key[5] == RUNS);
            world.peers[OWNER].disk.rot(number).unwrap();
        }
    }
    world.scrub(OWNER);
    world.only(&ROSTER);
    world.run_for(60_000);
    assert_eq!(world.status(OWNER).lost_facts, 1);
    world.settled(SECOND, "pin")
}

#[test]
#[should_panic = "the old value is back"]
fn known_issue_a_copy_replaces_a_value_whose_log_was_lost_with_the_summary() {
    assert_eq!(edit_of_a_lost_log(false), [b"new"]);
    assert_eq!(edit_of_a_lost_log(true), [b"new"], "the old value is back");
}

/// The owner replaces the other device's pending `pin`, which both then lose. A guardian has it.
fn edit_of_what_both_lost(next: impl Fn(&mut World)) -> BTreeSet<Vec<u8>> {
    let mut world = World::new(1);
    world.only(&[]);
    world.put(SECOND, "pin", b"old");
    world.wake(&[SECOND, OWNER, 6]);
    world.only(&[]);
    assert_eq!(latest(&mut world, OWNER, "pin"), [b"old"]);
    world.put(OWNER, "pin", b"new");
    wipe_relay(&mut world);
    [OWNER, SECOND].into_iter().for_each(|phone| hit(&mut world, phone, RUNS, 0));
    world.only(&ROSTER[..6]);
    next(&mut world);
    world.run_for(60_000);
    assert!(world.settled(SECOND, "pin").contains(&b"new".to_vec()), "it was not saved again");
    world.only(&ROSTER);
    world.run_for(60_000);
    world.settled(SECOND, "pin").into_iter().collect()
}

#[test]
#[should_panic = "the old value is back"]
fn known_issue_a_copy_replaces_a_value_that_both_devices_lost_and_a_guardian_brings_back() {
    let pins = edit_of_what_both_lost(|world| _ = world.put(SECOND, "other", b"any"));
    assert_eq!(pins, [b"new".to_vec()].into());
    let pins = edit_of_what_both_lost(|world| {
        world.call(SECOND, |node| node.put_if(&"pin".into(), b"default", &[])).unwrap();
    });
    assert_eq!(pins, [b"new".to_vec(), b"default".to_vec()].into(), "the old value is back");
}

#[test]
#[should_panic = "the deleted value is still stored"]
fn known_issue_a_compaction_takes_the_parked_runs_of_a_phones_removed_seat_along() {
    let mut world = World::new(1);
    world.set_online(SECOND, false);
    world.put(SECOND, "hit", b"lost");
    world.put(SECOND, "secret", b"x");
    hit(&mut world, SECOND, RUNS, 0);
    world.propose(OWNER, Operation::RemoveDevice(world.peers[SECOND].key));
    world.run();
    world.only(&ROSTER);
    let phone = world.enlist(OWNER, Role::Device, &[SECOND])[0];
    world.propose(OWNER, Operation::AddDevice(phone));
    world.run();
    world.put(SECOND, "secret", b"y");
    world.call(SECOND, |node| node.delete(&"secret".into())).unwrap();
    for _ in 0..28 + 90 {
        world.only(&[]);
        world.pass(24 * 3600);
        world.only(&ROSTER);
    }
    assert!(world.get(SECOND, "secret", Scope::History).unwrap().is_empty());
    let stale = world.call(SECOND, |node| node.list_stale(None, 9)).unwrap();
    assert!(stale.is_empty(), "the deleted value is still stored");
}

#[test]
#[should_panic = "the wake falls short"]
fn known_issue_a_draft_whose_vault_was_copied_back_can_sync() {
    let mut world = World::unfounded(1, |_| {});
    world.only(&[]);
    world.journal = world.call(OWNER, Node::create_identity).unwrap();
    world.put(OWNER, "note", b"draft");
    let shortfalls = |world: &mut World| {
        world.only(&[]);
        world.only(&[OWNER]);
        world.call(OWNER, |node| Ok(node.outcome().shortfalls)).unwrap()
    };
    assert!(shortfalls(&mut world).is_empty());
    world.peers[OWNER].disk.restore_everything(&world.peers[OWNER].disk.snapshot());
    world.restart(OWNER);
    let left = shortfalls(&mut world);
    assert!(left.is_empty(), "the wake falls short: {left:?}");
}
