//! A pass brings a batch whole or not at all (R1).

use std::collections::{BTreeMap, BTreeSet};

use kinfold_core::crypto::Rng;

use super::*;

const FILM_BYTES: usize = 300_000;
const SEEDS: u8 = 9;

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

#[test]
fn an_edit_leaves_the_film_to_a_copied_rename_whose_old_name_was_used_again() {
    for (editor, is_taken) in itertools::iproduct!([OWNER, SECOND], [false, true]) {
        let mut world = with_a_renamed_film(&["wedding"]);
        world.put(SECOND, "film", b"none yet");
        if is_taken {
            world.put(OWNER, "wedding", b"her own");
        }
        join_with_metered_guardians(&mut world);
        meet(&mut world, &[OWNER], &[SECOND]);
        let edit = world.put(editor, "film", b"edit");
        wake(&mut world, &[editor, OWNER]);
        assert!(world.acked(editor, edit));
        assert_eq!(names(&mut world, OWNER, Scope::Settled), ["film"], "the film has no name");
        set_metered(&mut world, false);
        wake(&mut world, &[SECOND, OWNER]);
        assert_eq!(names(&mut world, OWNER, Scope::Settled), ["wedding"]);
        assert_eq!(world.settled(OWNER, "film"), [b"edit"]);
    }
}

#[test]
fn a_save_under_the_old_name_leaves_a_twin_that_the_rename_has_not_seen() {
    let mut world = with_a_renamed_film(&[]);
    world.set_quota(&ROSTER, 4_000_000);
    world.set_quota(&NEXT, 4_000_000);
    world.peers[SECOND].node.as_mut().unwrap().set_metered(true);
    join(&mut world);
    assert_eq!(copy(&mut world, SECOND), Ok(1));
    world.peers[SECOND].node.as_mut().unwrap().set_metered(false);
    let wedding = KeyEdit::Put("wedding".into(), bytes(1, FILM_BYTES));
    world.call(OWNER, |node| node.apply(&[KeyEdit::Delete("film".into()), wedding], &[])).unwrap();
    set_metered(&mut world, true);
    assert_save_leaves_film_to_rename(world);
}

#[test]
fn a_rename_is_copied_whole_though_hundreds_have_used_its_old_name() {
    let mut world = with_a_renamed_film(&["wedding"]);
    for n in 0..300 {
        world.put(SECOND, "film", b"draft");
        let put = KeyEdit::Put(n.to_string().as_str().into(), b"draft".into());
        apply(&mut world, &[KeyEdit::Delete("film".into()), put]);
    }
    assert_save_leaves_film(world);
}

fn assert_save_leaves_film(mut world: World) {
    join_with_metered_guardians(&mut world);
    assert_save_leaves_film_to_rename(world);
}

fn assert_save_leaves_film_to_rename(mut world: World) {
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

/// The founder copies all that the second device has saved, and the guardians fetch only its main lane.
fn found_with_metered_guardians(world: &mut World) {
    meet(world, &ROSTER, &[]);
    succeed(world);
    set_metered(world, true);
    found(world);
    wake(world, &[OWNER]);
}

/// The album and the photo are of one batch.
fn assert_founder_copies_whole(mut world: World) {
    found_with_metered_guardians(&mut world);
    let has_album = world.settled(OWNER, "album").contains(&b"has the photo".to_vec());
    let has_photo = !world.settled(OWNER, "photo").is_empty();
    assert_eq!(has_album, has_photo, "half of the batch is acknowledged");
    set_metered(&mut world, false);
    wake(&mut world, &[OWNER]);
    assert!(["album", "photo"].iter().all(|key| !world.settled(OWNER, key).is_empty()));
}

#[test]
fn a_batch_is_copied_whole_though_one_of_its_keys_has_two_values() {
    let mut world = World::new(0);
    world.only(&[]);
    world.put(OWNER, "album", b"concurrent");
    add_photo(&mut world);
    assert_founder_copies_whole(world);
}

#[test]
fn concurrent_batches_are_each_copied_whole_and_keep_their_order() {
    for (early, late) in [(OWNER, SECOND), (SECOND, OWNER)] {
        let mut world = World::new(0);
        world.only(&[]);
        let put = |key: &str, value: &[u8]| KeyEdit::Put(key.into(), value.into());
        let notes = [put("album", b"notes"), put("tag", b"notes"), put("note", b"text")];
        let photo =
            [put("photo", &bytes(2, 100_000)), put("tag", b"photo"), put("album", b"photo")];
        (0..20).for_each(|_| _ = world.put(late, "busy", b""));
        world.call(early, |node| node.apply(&photo, &[])).unwrap();
        world.call(late, |node| node.apply(&notes, &[])).unwrap();
        meet(&mut world, &ROSTER, &[]);
        let shown = |world: &mut World| ["album", "tag"].map(|it| world.settled(OWNER, it));
        let before = shown(&mut world);
        found_with_metered_guardians(&mut world);
        assert_eq!(shown(&mut world), [[b"notes"]; 2]);
        assert_eq!(["note", "photo"].map(|it| world.settled(OWNER, it).len()), [1, 0]);
        set_metered(&mut world, false);
        wake(&mut world, &[OWNER]);
        assert_eq!(shown(&mut world), before);
    }
}

#[test]
fn a_batch_follows_a_twin_of_another_devices_pending_copy() {
    let (mut world, album) = (World::new(0), bytes(2, 100_000));
    world.only(&[]);
    put_all(&mut world, ["album".into(), "caption".into()], b"text");
    meet(&mut world, &[OWNER], &[SECOND]);
    world.put(OWNER, "album", &album);
    succeed(&mut world);
    meet(&mut world, &GUARDIANS, &[OWNER]);
    meet(&mut world, &[OWNER], &[SECOND]);
    set_metered(&mut world, true);
    join_with_metered_guardians(&mut world);
    assert_eq!(world.get(SECOND, "caption", Scope::Latest).unwrap(), [b"text"]);
    assert!(world.settled(OWNER, "caption").is_empty(), "it is there without its album");
    set_metered(&mut world, false);
    wake(&mut world, &[SECOND, OWNER, SECOND, OWNER]);
    assert!(world.settled(OWNER, "album") == [album]);
    assert_eq!(world.settled(OWNER, "caption"), [b"text"]);
}

#[test]
fn a_batch_is_copied_whole_though_one_of_its_keys_has_nine_values() {
    let mut world = World::new(0);
    world.only(&[]);
    let snapshot = world.peers[SECOND].disk.snapshot();
    for n in 0..8 {
        world.put(SECOND, "album", &[n]);
        world.only(&[OWNER, SECOND]);
        world.only(&[]);
        world.peers[SECOND].disk.restore_blocks(&snapshot);
        world.restart(SECOND);
    }
    add_photo(&mut world);
    world.only(&[OWNER, SECOND]);
    meet(&mut world, &GUARDIANS, &[OWNER]);
    let before = world.get(OWNER, "album", Scope::Latest).unwrap();
    assert_eq!(before.len(), 9);
    set_metered(&mut world, true);
    found_alone(&mut world);
    let has_album = world.settled(OWNER, "album").contains(&b"has the photo".to_vec());
    let has_photo = !world.settled(OWNER, "photo").is_empty();
    assert_eq!(has_album, has_photo, "half of the batch is acknowledged");
    set_metered(&mut world, false);
    wake(&mut world, &[OWNER]);
    let albums = world.settled(OWNER, "album");
    assert!(albums.contains(&b"has the photo".to_vec()) && albums[0] == before[0]);
    assert_eq!((albums.len(), world.settled(OWNER, "photo").len()), (8, 1));
    let kept = BTreeSet::from_iter(world.get(OWNER, "album", Scope::History).unwrap());
    assert_eq!((kept, orphans(&mut world, OWNER).len()), (BTreeSet::from_iter(before), 1));
}

#[test]
#[should_panic(expected = "a part of the renames is acknowledged")]
fn known_issue_hundreds_of_chained_renames_are_copied_whole_though_each_saves_an_index() {
    assert_chain_is_copied_whole(true);
}

#[test]
fn renames_are_copied_whole_though_each_of_hundreds_takes_the_name_that_the_last_has_freed() {
    assert_chain_is_copied_whole(false);
}

fn assert_chain_is_copied_whole(has_index: bool) {
    let mut world = with_a_renamed_film(&[]);
    let name = |n: usize| if n == 0 { "film".into() } else { n.to_string() };
    put_all(&mut world, (1..=200).map(name), b"text");
    put_all(&mut world, (201..=300).map(name), b"text");
    let mut value = bytes(1, FILM_BYTES);
    for (from, to) in (0..=300).map(name).zip(["wedding".into()].into_iter().chain((0..).map(name)))
    {
        let put = KeyEdit::Put(to.as_str().into(), std::mem::replace(&mut value, b"text".into()));
        let mut changes = vec![KeyEdit::Delete(from.as_str().into()), put];
        changes.extend(has_index.then(|| KeyEdit::Put("index".into(), from.into())));
        apply(&mut world, &changes);
    }
    join_with_metered_guardians(&mut world);
    assert!(world.settled(OWNER, "index").is_empty(), "a part of the renames is acknowledged");
    assert_eq!(names(&mut world, OWNER, Scope::Settled), ["film"]);
    assert_eq!(world.settled(OWNER, "film").len(), 1, "a part of the renames is acknowledged");
    set_metered(&mut world, false);
    wake(&mut world, &[SECOND, OWNER]);
    assert_eq!(names(&mut world, OWNER, Scope::Settled), ["wedding"]);
    assert!((0..300).all(|it| world.settled(OWNER, &name(it)) == [b"text"]));
    assert!(world.settled(OWNER, "300").is_empty());
    abandon(&mut world, SECOND).unwrap();
}

#[test]
fn the_rest_of_a_batch_is_copied_whole_behind_its_value_in_doubt() {
    let mut world = World::new(0);
    world.only(&[]);
    world.put(OWNER, "list", b"tea");
    let put = |key: &str, value: &[u8]| KeyEdit::Put(key.into(), value.into());
    apply(
        &mut world,
        &[put("list", b"milk"), put("album", b"text"), put("photo", &bytes(2, 100_000))],
    );
    succeed(&mut world);
    // The founder's mark is in the bulk lane, and so never leaves.
    world.peers[OWNER].node.as_mut().unwrap().set_metered(true);
    join(&mut world);
    set_metered(&mut world, true);
    copy(&mut world, SECOND).unwrap();
    for count in [0, 1] {
        wake(&mut world, &[SECOND]);
        assert_eq!(["album", "photo"].map(|it| world.settled(SECOND, it).len()), [count; 2]);
        assert_eq!(world.call(SECOND, |node| node.orphans(None, 9)).unwrap().len(), 1);
        set_metered(&mut world, false);
    }
}

#[test]
fn batches_are_copied_whole_though_they_tie_more_keys_than_one_holds() {
    let mut world = World::new(0);
    add_captions(&mut world);
    add_photo(&mut world);
    assert_founder_copies_whole(world);
}

fn put_all(world: &mut World, keys: impl IntoIterator<Item = String>, value: &[u8]) {
    let puts = keys.into_iter().map(|it| KeyEdit::Put(it.as_str().into(), value.into()));
    apply(world, &Vec::from_iter(puts));
}

/// Two batches that share the album, and together have more keys than one holds.
fn add_captions(world: &mut World) {
    for page in 0..2 {
        let captions = (0..200).map(|it| format!("caption {page} {it}"));
        put_all(world, captions.chain(["album".into()]), b"text");
    }
}

#[test]
fn batches_that_have_travelled_in_one_run_are_not_tied_by_that() {
    let mut world = World::new(0);
    world.only(&[]);
    world.put(OWNER, "tag", b"concurrent");
    put_all(&mut world, ["tag".into(), "label".into()], b"text");
    put_all(&mut world, ["album".into(), "photo".into()], b"has the photo");
    world.put(SECOND, "photo", &bytes(2, 100_000));
    assert_founder_copies_whole(world);
}

#[test]
fn the_rest_of_a_batch_follows_what_has_replaced_a_part_of_it_and_nothing_else() {
    let photo = || KeyEdit::Put("photo".into(), bytes(2, 100_000));
    let rename = [KeyEdit::Delete("sketch".into()), photo()];
    for (first, later) in [("photo", &[photo()][..]), ("sketch", &rename)] {
        let mut world = World::new(0);
        put_all(&mut world, ["about", "album", first].map(String::from), b"text");
        add_captions(&mut world);
        apply(&mut world, later);
        found_with_metered_guardians(&mut world);
        assert!(world.settled(OWNER, "about").is_empty(), "it is there without its {first}");
        assert_eq!(world.settled(OWNER, "caption 0 0"), [b"text"]);
        set_metered(&mut world, false);
        wake(&mut world, &[OWNER]);
        assert_eq!(world.settled(OWNER, "about"), [b"text"]);
    }
}

#[test]
fn a_rename_among_many_batches_has_exactly_one_name_all_along() {
    for is_saved_again in [false, true] {
        let mut world = with_a_renamed_film(&[]);
        let wedding = || KeyEdit::Put("wedding".into(), bytes(1, FILM_BYTES));
        let album = KeyEdit::Put("album".into(), Vec::new());
        apply(&mut world, &[KeyEdit::Delete("film".into()), wedding(), album]);
        add_captions(&mut world);
        if is_saved_again {
            world.set_quota(&ROSTER, 4_000_000);
            world.set_quota(&NEXT, 4_000_000);
            apply(&mut world, &[wedding()]);
        }
        assert_save_leaves_film(world);
    }
}

#[test]
fn batches_wait_for_a_later_one_whose_key_the_successor_has_taken() {
    let mut world = with_a_renamed_film(&[]);
    world.put(OWNER, "album", b"her own");
    add_captions(&mut world);
    add_photo(&mut world);
    join_with_metered_guardians(&mut world);
    assert!(world.settled(OWNER, "caption 0 0").is_empty());
    set_metered(&mut world, false);
    wake(&mut world, &[SECOND, OWNER]);
    assert_eq!(world.settled(OWNER, "caption 0 0"), [b"text"]);
    assert_eq!(world.settled(OWNER, "album").len(), 2);
}

/// Each key's last step and value, and the keys of each step.
#[derive(Default)]
struct Story {
    last: BTreeMap<String, (u8, Vec<Vec<u8>>)>,
    steps: Vec<Vec<String>>,
}

impl Story {
    /// Saves and deletes a few keys at a time. Some values are large, and some batches have the album.
    fn tell(world: &mut World, phone: usize, rng: &mut Rng) -> Self {
        let mut story = Self::default();
        for step in 0..12 {
            let keys = (0..=rng.below(3)).map(|_| rng.below(20).to_string());
            let keys = Vec::from_iter(BTreeSet::from_iter(keys));
            let keys = [keys, vec!["album".into(); rng.below(2) as usize]].concat();
            let mut changes = Vec::new();
            for key in &keys {
                let value = bytes(step, phone + if rng.below(8) == 0 { 70_000 } else { 9 });
                let is_put = changes.is_empty() || key == "album" || rng.below(3) > 0;
                changes.push(match is_put {
                    true => KeyEdit::Put(key.as_str().into(), value.clone()),
                    false => KeyEdit::Delete(key.as_str().into()),
                });
                story.last.insert(key.clone(), (step, Vec::from_iter(is_put.then_some(value))));
            }
            world.call(phone, |node| node.apply(&changes, &[])).unwrap();
            story.steps.push(keys);
        }
        story
    }

    /// Returns how many keys are not as the story has left them.
    fn assert_whole(&self, world: &mut World, has_had_all_keys: bool) -> usize {
        let mut lacking = BTreeSet::from_iter(self.last.keys());
        lacking.retain(|key| world.settled(OWNER, key) != self.last[*key].1);
        for (key, (step, value)) in self.last.iter().filter(|it| !lacking.contains(it.0)) {
            let keys = &self.steps[usize::from(*step)];
            let shows = has_had_all_keys || !value.is_empty();
            let lacked = keys.iter().find(|it| shows && lacking.contains(it));
            assert_eq!(lacked, None, "{key} of step {step} is there without it");
        }
        lacking.len()
    }
}

#[test]
fn no_story_of_one_device_shows_a_part_of_a_batch() {
    let mut unfinished = 0;
    for (seed, is_joiner) in itertools::iproduct!(0..SEEDS, [false, true]) {
        eprintln!("seed {seed}, joiner: {is_joiner}");
        let mut world = World::new(0);
        world.only(&[]);
        if is_joiner {
            (0..20).for_each(|key| _ = world.put(OWNER, &key.to_string(), b"old"));
            meet(&mut world, &ROSTER, &[]);
        }
        add_captions(&mut world);
        let story = Story::tell(&mut world, SECOND, &mut Rng::new([seed; 32]));
        if is_joiner {
            succeed(&mut world);
            join_with_metered_guardians(&mut world);
        } else {
            found_with_metered_guardians(&mut world);
        }
        unfinished += usize::from(story.assert_whole(&mut world, is_joiner) > 0);
        set_metered(&mut world, false);
        wake(&mut world, &[SECOND, OWNER]);
        assert_eq!(story.assert_whole(&mut world, is_joiner), 0);
    }
    assert!(unfinished > SEEDS.into());
}

#[test]
fn concurrent_batches_of_two_devices_lose_no_value_and_bring_none_back() {
    for (seed, order) in itertools::iproduct!(0..3, ["founder", "joiner", "successor"]) {
        eprintln!("seed {seed}, {order}");
        let (mut world, rng) = (World::new(0), &mut Rng::new([seed; 32]));
        (0..20).for_each(|key| _ = world.put(OWNER, &key.to_string(), b"old"));
        meet(&mut world, &ROSTER, &[]);
        let second = Story::tell(&mut world, SECOND, rng);
        if order == "successor" {
            succeed(&mut world);
        }
        let first = Story::tell(&mut world, OWNER, rng);
        match order {
            "founder" => found_with_metered_guardians(&mut world),
            "joiner" => {
                succeed(&mut world);
                join_with_metered_guardians(&mut world);
            }
            _ => join_with_metered_guardians(&mut world),
        }
        set_metered(&mut world, false);
        wake(&mut world, &[OWNER, SECOND, OWNER, SECOND, OWNER]);
        for key in first.last.keys().chain(second.last.keys()) {
            let last = [&first, &second].into_iter().filter_map(|it| it.last.get(key));
            let (mut wanted, mut shown) =
                (Vec::from_iter(last.flat_map(|it| it.1.clone())), world.settled(OWNER, key));
            [&mut wanted, &mut shown].into_iter().for_each(|it| it.sort());
            assert!(shown == wanted, "{key} has {} values, not {}", shown.len(), wanted.len());
        }
        assert_eq!(orphans(&mut world, OWNER), []);
        [OWNER, SECOND].into_iter().for_each(|it| abandon(&mut world, it).unwrap());
    }
}

#[test]
fn a_joiners_rename_keeps_one_name_though_the_founder_has_saved_under_the_old_one() {
    let mut world = World::new(0);
    world.put(OWNER, "film", &bytes(1, FILM_BYTES));
    meet(&mut world, &ROSTER, &[]);
    let wedding = KeyEdit::Put("wedding".into(), bytes(1, FILM_BYTES));
    apply(&mut world, &[KeyEdit::Delete("film".into()), wedding]);
    meet(&mut world, &[OWNER], &[SECOND]);
    world.put(OWNER, "film", b"note");
    succeed(&mut world);
    join_with_metered_guardians(&mut world);
    assert_eq!(names(&mut world, OWNER, Scope::Settled), ["film"], "the film has no name");
    set_metered(&mut world, false);
    wake(&mut world, &[SECOND, OWNER]);
    assert_eq!(names(&mut world, OWNER, Scope::Settled), ["wedding"]);
    assert_eq!(world.settled(OWNER, "film"), [b"note"]);
}

#[test]
fn a_pending_film_that_another_joiner_has_renamed_stays_away_from_its_note() {
    let (mut world, third) = (World::unfounded(0, |_| {}), SPARE[5]);
    world.journal = world.found(OWNER, &[SECOND, third], &GUARDIANS, 0);
    meet(&mut world, &ROSTER, &[third]);
    world.put(third, "film", &bytes(1, FILM_BYTES));
    meet(&mut world, &[SECOND], &[third]);
    let wedding = KeyEdit::Put("wedding".into(), bytes(1, FILM_BYTES));
    apply(&mut world, &[KeyEdit::Delete("film".into()), wedding]);
    world.put(SECOND, "film", b"note");
    succeed(&mut world);
    let devices = world.enlist(OWNER, Role::Device, &[SECOND, third]);
    let guardians = world.enlist(OWNER, Role::Guardian, &NEXT);
    let holders = Holders { guardians, friends: Vec::new(), threshold: 3, wait_s: 0 };
    world.call(OWNER, |node| node.found(&devices, &holders)).unwrap();
    wake(&mut world, &[OWNER, SECOND, third, OWNER, SECOND, third, OWNER]);
    assert_eq!(names(&mut world, OWNER, Scope::Settled), ["wedding"]);
    assert_eq!(world.settled(OWNER, "film"), [b"note"]);
}

#[test]
fn renames_of_more_small_values_than_a_run_holds_are_copied_whole() {
    let (mut world, page) = (World::new(0), |n: usize| bytes(n as u8, 60_000));
    let name = |n: usize| n.to_string();
    (0..4).for_each(|n| _ = world.put(OWNER, &name(n), &page(n)));
    meet(&mut world, &ROSTER, &[]);
    for n in (0..4).rev() {
        let put = KeyEdit::Put(name(n + 1).as_str().into(), page(n));
        apply(&mut world, &[KeyEdit::Delete(name(n).as_str().into()), put]);
    }
    succeed(&mut world);
    join_with_metered_guardians(&mut world);
    for (first, none) in [(0, 4), (1, 0)] {
        assert!((0..4).all(|n| world.settled(OWNER, &name(first + n)) == [page(n)]));
        assert!(world.settled(OWNER, &name(none)).is_empty());
        set_metered(&mut world, false);
        wake(&mut world, &[SECOND, OWNER]);
    }
}
