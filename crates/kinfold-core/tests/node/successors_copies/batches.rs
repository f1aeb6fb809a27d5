//! A pass brings a batch whole or not at all (R1).

use super::*;

const FILM_BYTES: usize = 300_000;

/// The successor has a copy of a film. The second device has since renamed it, through all `names`.
fn with_a_renamed_film(names: &[&str]) -> World {
    let mut world = World::unfounded(0, |limits| limits.journal_bytes_max = 1_000_000);
    world.journal = world.found(OWNER, &[SECOND], &GUARDIANS, 0);
    world.put(OWNER, "film", &bytes(1, FILM_BYTES));
    meet(&mut world, &ROSTER, &[]);
    for (from, to) in ["film"].iter().chain(names).zip(names) {
        let put = KeyEdit::Put((*to).into(), bytes(1, FILM_BYTES));
        apply(&mut world, &[KeyEdit::Delete((*from).into()), put]);
    }
    succeed(&mut world);
    world
}

fn apply(world: &mut World, changes: &[KeyEdit]) {
    world.call(SECOND, |node| node.apply(changes, &[])).unwrap();
}

fn add_photo(world: &mut World) {
    let photo = KeyEdit::Put("photo".into(), bytes(2, 100_000));
    apply(world, &[KeyEdit::Put("album".into(), b"has the photo".into()), photo]);
}

fn names(world: &mut World, phone: usize, scope: Scope) -> Vec<&'static str> {
    let mut has_film =
        |key: &&str| world.get(phone, key, scope).unwrap().contains(&bytes(1, FILM_BYTES));
    ["film", "wedding", "party"].into_iter().filter(&mut has_film).collect()
}

/// The second device makes its pass. The guardians then fetch only its main lane.
fn join_with_metered_guardians(world: &mut World) {
    found(world);
    wake(world, &[OWNER]);
    meet(world, &[OWNER], &[SECOND]);
    set_metered(world, true);
    wake(world, &[SECOND, OWNER]);
}

fn set_metered(world: &mut World, is_metered: bool) {
    NEXT.iter().for_each(|it| world.peers[*it].node.as_mut().unwrap().set_metered(is_metered));
}

#[test]
fn a_rename_that_does_not_fit_leaves_the_old_name() {
    let mut world = with_a_renamed_film(&["wedding"]);
    world.put(OWNER, "other", &bytes(2, 500_000));
    join(&mut world);
    for phone in [OWNER, SECOND] {
        assert_eq!(names(&mut world, phone, Scope::Latest), ["film"]);
    }
    assert!(abandon(&mut world, SECOND).is_err());
}

#[test]
fn a_rename_whose_copy_waits_has_exactly_one_name_all_along() {
    for renames in [&["wedding"][..], &["wedding", "party"]] {
        let (mut world, last) = (with_a_renamed_film(renames), &renames[renames.len() - 1..]);
        join_with_metered_guardians(&mut world);
        assert_eq!(names(&mut world, SECOND, Scope::Latest), last);
        assert_eq!(names(&mut world, OWNER, Scope::Settled), ["film"]);
        set_metered(&mut world, false);
        wake(&mut world, &[SECOND, OWNER]);
        assert_eq!(names(&mut world, OWNER, Scope::Settled), last);
        abandon(&mut world, SECOND).unwrap();
    }
}

#[test]
fn a_rename_to_a_name_that_the_successor_has_taken_ends_the_old_one_last() {
    let mut world = with_a_renamed_film(&["wedding"]);
    world.put(OWNER, "wedding", b"her own");
    join_with_metered_guardians(&mut world);
    assert_eq!(names(&mut world, OWNER, Scope::Settled), ["film"]);
    set_metered(&mut world, false);
    wake(&mut world, &[SECOND, OWNER, SECOND]);
    assert_eq!(names(&mut world, OWNER, Scope::Settled), ["wedding"]);
    assert_eq!(world.settled(OWNER, "wedding").len(), 2);
}

#[test]
fn a_note_is_copied_with_the_photo_of_its_batch() {
    let mut world = with_a_renamed_film(&[]);
    add_photo(&mut world);
    join_with_metered_guardians(&mut world);
    assert!(world.settled(OWNER, "album").is_empty());
    set_metered(&mut world, false);
    wake(&mut world, &[SECOND, OWNER]);
    assert!(["album", "photo"].iter().all(|key| world.settled(OWNER, key).len() == 1));
}

#[test]
fn a_rename_to_a_name_that_the_successor_has_taken_has_exactly_one_name_all_along() {
    let mut world = with_a_renamed_film(&["wedding"]);
    world.put(OWNER, "wedding", b"her own");
    join_with_metered_guardians(&mut world);
    assert_eq!(names(&mut world, SECOND, Scope::Latest), ["wedding"], "the film has both names");
}

#[test]
fn a_save_under_the_old_name_leaves_the_film_to_a_copied_rename() {
    assert_save_leaves_film(with_a_renamed_film(&["wedding"]));
}

#[test]
fn a_save_under_the_old_name_leaves_the_film_to_a_rename_beside_another_value() {
    let mut world = with_a_renamed_film(&["wedding"]);
    world.put(OWNER, "wedding", b"her own");
    assert_save_leaves_film(world);
}

fn assert_save_leaves_film(mut world: World) {
    join_with_metered_guardians(&mut world);
    meet(&mut world, &[OWNER], &[SECOND]);
    assert_eq!(names(&mut world, OWNER, Scope::Latest), ["wedding"]);
    assert_eq!(names(&mut world, OWNER, Scope::Settled), ["film"]);
    let note = world.put(OWNER, "film", b"note");
    wake(&mut world, &[OWNER]);
    assert!(world.acked(OWNER, note));
    assert_eq!(names(&mut world, OWNER, Scope::Settled), ["film"], "the film has no name");
    set_metered(&mut world, false);
    wake(&mut world, &[SECOND, OWNER]);
    assert_eq!(names(&mut world, OWNER, Scope::Settled), ["wedding"]);
    assert_eq!(world.settled(OWNER, "film"), [b"note"]);
}

#[test]
fn a_new_seat_leaves_the_copy_of_a_rename_to_the_next_pass() {
    let mut world = with_a_renamed_film(&["wedding"]);
    join_with_metered_guardians(&mut world);
    let phone = world.peers[SECOND].key;
    world.propose(OWNER, Operation::RemoveDevice(phone));
    wake(&mut world, &[OWNER]);
    world.enlist(OWNER, Role::Device, &[SECOND]);
    world.propose(OWNER, Operation::AddDevice(phone));
    wake(&mut world, &[OWNER, SECOND, OWNER]);
    assert_eq!(names(&mut world, OWNER, Scope::Settled), ["film"]);
    set_metered(&mut world, false);
    copy(&mut world, SECOND).unwrap();
    wake(&mut world, &[SECOND, OWNER]);
    assert_eq!(names(&mut world, OWNER, Scope::Settled), ["wedding"]);
    assert_eq!(world.settled(OWNER, "wedding").len(), 1);
}

#[test]
fn the_founder_copies_a_note_with_the_photo_of_its_batch() {
    let mut world = World::new(0);
    add_photo(&mut world);
    assert_founder_copies_whole(world);
}

/// The founder copies an album and a photo of one batch, and the guardians fetch only its main lane.
fn assert_founder_copies_whole(mut world: World) {
    meet(&mut world, &ROSTER, &[]);
    succeed(&mut world);
    set_metered(&mut world, true);
    found(&mut world);
    wake(&mut world, &[OWNER]);
    let has_album = world.settled(OWNER, "album").contains(&b"has the photo".to_vec());
    let has_photo = !world.settled(OWNER, "photo").is_empty();
    assert_eq!(has_album, has_photo, "half of the batch is acknowledged");
    set_metered(&mut world, false);
    wake(&mut world, &[OWNER]);
    assert!(["album", "photo"].iter().all(|key| !world.settled(OWNER, key).is_empty()));
}

#[test]
#[should_panic(expected = "half of the batch is acknowledged")]
fn known_issue_a_batch_is_copied_whole_though_one_of_its_keys_has_two_values() {
    let mut world = World::new(0);
    world.only(&[]);
    world.put(OWNER, "album", b"concurrent");
    add_photo(&mut world);
    assert_founder_copies_whole(world);
}

#[test]
#[should_panic(expected = "half of the batch is acknowledged")]
fn known_issue_batches_are_copied_whole_though_they_tie_more_keys_than_one_holds() {
    let mut world = World::new(0);
    for page in 0..2 {
        let keys = (0..200).map(|it| format!("caption {page} {it}")).chain(["album".into()]);
        apply(
            &mut world,
            &Vec::from_iter(keys.map(|it| KeyEdit::Put(it.as_str().into(), vec![1]))),
        );
    }
    add_photo(&mut world);
    assert_founder_copies_whole(world);
}
