//! A successor shows each firm value of a damaged device, whether that is parked or held (R20).

use super::*;

/// The second device's `changes` are acknowledged, and the owner's concurrent note is parked. Returns the notes that her
/// successor shows, and how many orphans it lists.
fn succeed_with_a_parked_note(changes: &[KeyEdit]) -> (Vec<Vec<u8>>, usize) {
    let mut world = World::new(0);
    world.only(&[&[SECOND], &GUARDIANS[..]].concat());
    let saves = world.call(SECOND, |node| node.apply(changes, &[])).unwrap();
    world.run_for(60_000);
    world.only(&[]);
    let row = put_one_to_hit(&mut world);
    world.put(OWNER, "note", b"parked");
    world.only(&[OWNER, SECOND]);
    world.run_for(60_000);
    world.only(&[]);
    assert!(world.acked(OWNER, saves[0]));
    hit(&mut world, OWNER, RUNS, row);
    world.call(OWNER, |node| node.succeed(true)).unwrap();
    let orphans = world.call(OWNER, |node| node.orphans(None, usize::MAX)).unwrap();
    (latest(&mut world, OWNER, "note"), orphans.len())
}

fn put(key: &str) -> KeyEdit {
    KeyEdit::Put(key.into(), b"held".into())
}

#[test]
fn a_successor_shows_a_value_beside_a_parked_one() {
    let (notes, orphans) = succeed_with_a_parked_note(&[put("note")]);
    assert_eq!((notes, orphans), (vec![b"parked".to_vec(), b"held".to_vec()], 0));
}

#[test]
#[should_panic(expected = "the acknowledged value is an orphan")]
fn known_issue_a_successor_shows_a_batchs_value_beside_a_parked_one() {
    let (notes, orphans) = succeed_with_a_parked_note(&[put("note"), put("title")]);
    assert_eq!(notes[0], b"parked");
    assert_eq!(notes.len() + orphans, 2, "a value is lost");
    assert_eq!(orphans, 0, "the acknowledged value is an orphan");
}
