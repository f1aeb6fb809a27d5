//! A new seat and a kept orphan bring a batch whole or not at all, and leave a renamed value a name (R1, R11).

use kinfold_core::limits::BATCH_KEYS_MAX;
use kinfold_core::*;

use crate::world::*;

const OTHERS: [usize; 6] = [OWNER, 2, 3, 4, 5, 6];

type Story = fn(&mut World);

fn film() -> Vec<u8> {
    bytes(1, 100_000)
}

fn put(key: &str, value: &[u8]) -> KeyEdit {
    KeyEdit::Put(key.into(), value.to_vec())
}

fn apply(world: &mut World, phone: usize, changes: &[KeyEdit]) {
    world.call(phone, |node| node.apply(changes, &[])).unwrap();
}

fn rename(world: &mut World, from: &str, to: &str, value: &[u8]) {
    apply(world, SECOND, &[KeyEdit::Delete(from.into()), put(to, value)]);
}

fn names_of_film(world: &mut World) -> Vec<&'static str> {
    let has_film = |key: &&str| world.settled(OWNER, key).contains(&film());
    ["film", "wedding", "note", "spare"].into_iter().filter(has_film).collect()
}

fn set_guardians_metered(world: &mut World, is_metered: bool) {
    for guardian in GUARDIANS {
        world.peers[guardian].node.as_mut().unwrap().set_metered(is_metered);
    }
}

/// The second device is removed while it sleeps. The film and a note are acknowledged.
fn removed_while_away() -> World {
    let mut world = World::new(1);
    world.put(OWNER, "film", &film());
    world.put(OWNER, "note", b"old");
    remove_while_away(&mut world);
    world
}

fn remove_while_away(world: &mut World) {
    world.run();
    world.only(&OTHERS);
    world.propose(OWNER, Operation::RemoveDevice(world.peers[SECOND].key));
    world.run();
}

fn add_again(world: &mut World) {
    let phone = world.enlist(OWNER, Role::Device, &[SECOND])[0];
    world.propose(OWNER, Operation::AddDevice(phone));
    world.run();
}

/// From now on, what the second device saves will be repeated by its new seat.
fn seated_while_away() -> World {
    let mut world = removed_while_away();
    add_again(&mut world);
    world
}

/// The second device makes `saves` that stay orphans, and then gets a new seat.
fn with_orphans(saves: impl FnOnce(&mut World)) -> World {
    let mut world = removed_while_away();
    saves(&mut world);
    add_again(&mut world);
    meet(&mut world);
    world
}

fn meet(world: &mut World) {
    world.only(&ROSTER);
    world.run_for(60_000);
}

fn orphans(world: &mut World) -> Vec<String> {
    let orphans = world.call(SECOND, |node| node.orphans(None, usize::MAX)).unwrap();
    let mut names = Vec::from_iter(orphans.into_iter().map(|it| it.key.name));
    names.sort();
    names
}

fn decide(
    world: &mut World,
    key: &str,
    choice: fn(&mut Node, &Orphan) -> Result<Head>,
) -> Result<Head> {
    let orphan = world.call(SECOND, |node| node.last_orphan(&key.into())).unwrap().unwrap();
    world.call(SECOND, |node| choice(node, &orphan))
}

/// Each story ends with the film under the name that goes with it, and with a note under its old one.
fn stories() -> [(Story, &'static str); 5] {
    let reuse = |world: &mut World| {
        rename(world, "film", "wedding", &film());
        world.put(SECOND, "film", b"new");
    };
    let swap = |world: &mut World| {
        rename(world, "film", "spare", &film());
        rename(world, "note", "film", b"old");
        rename(world, "spare", "note", &film());
    };
    let chain = |world: &mut World| {
        rename(world, "film", "spare", &film());
        world.put(SECOND, "film", b"new");
        rename(world, "spare", "wedding", &film());
    };
    let twice_reused = |world: &mut World| {
        rename(world, "film", "spare", &film());
        rename(world, "spare", "wedding", &film());
        world.put(SECOND, "spare", b"new");
    };
    let at_once =
        |world: &mut World| apply(world, SECOND, &[put("film", b"new"), put("wedding", &film())]);
    [
        (reuse, "wedding"),
        (swap, "note"),
        (chain, "wedding"),
        (at_once, "wedding"),
        (twice_reused, "wedding"),
    ]
}

/// The guardians acknowledge only notes, among them an edit under the old name. Then they get all.
fn assert_film_moves(world: &mut World, name: &str) {
    meet(world);
    assert_eq!(names_of_film(world), ["film"]);
    for editor in [OWNER, SECOND] {
        let edit = world.put(editor, "film", b"edit");
        meet(world);
        assert!(world.acked(editor, edit));
        assert_eq!(names_of_film(world), ["film"], "an edit has taken the film's last name");
    }
    set_guardians_metered(world, false);
    meet(world);
    assert_eq!(names_of_film(world), [name]);
    assert_eq!(world.settled(OWNER, "film"), [b"edit"]);
    assert_eq!(orphans(world), [""; 0]);
}

#[test]
fn a_new_seat_leaves_a_renamed_film_a_name_though_its_old_one_is_used_again() {
    for (story, name) in stories() {
        let mut world = seated_while_away();
        story(&mut world);
        set_guardians_metered(&mut world, true);
        assert_film_moves(&mut world, name);
    }
}

#[test]
fn a_batch_that_moves_a_film_and_uses_its_old_name_leaves_it_one() {
    let mut world = World::new(1);
    world.put(OWNER, "film", &film());
    world.run();
    set_guardians_metered(&mut world, true);
    apply(&mut world, SECOND, &[put("film", b"new"), put("wedding", &film())]);
    assert_film_moves(&mut world, "wedding");
}

#[test]
fn a_new_seat_leaves_all_of_a_batch_if_another_device_has_written_a_part() {
    for taken in ["cash", "bank"] {
        let mut world = seated_while_away();
        apply(&mut world, SECOND, &[put("cash", b"60"), put("bank", b"40")]);
        apply(&mut world, SECOND, &[put("tea", b"1"), put("milk", b"2")]);
        world.put(OWNER, taken, b"95");
        world.run();
        meet(&mut world);
        let settled = ["cash", "bank", "tea", "milk"].map(|it| world.settled(OWNER, it).concat());
        assert_eq!(settled.concat(), b"9512");
        assert_eq!(orphans(&mut world), ["bank", "cash"]);
    }
}

#[test]
fn a_new_seat_leaves_a_note_that_would_end_a_film_whose_rename_stays_an_orphan() {
    let mut world = removed_while_away();
    rename(&mut world, "film", "wedding", &film());
    add_again(&mut world);
    world.put(SECOND, "film", b"new");
    meet(&mut world);
    assert_eq!(names_of_film(&mut world), ["film"]);
    assert_eq!(orphans(&mut world), ["film", "wedding"]);
}

#[test]
fn a_new_seat_repeats_more_tied_keys_than_a_batch_holds_behind_their_index() {
    let mut world = seated_while_away();
    let caption = |page, it| format!("caption {page} {it}");
    for page in 0..2 {
        let captions = (1..BATCH_KEYS_MAX).map(|it| put(&caption(page, it), &bytes(2, 200)));
        apply(&mut world, SECOND, &Vec::from_iter(captions.chain([put("album", b"text")])));
    }
    apply(&mut world, SECOND, &[put("album", b"has the film"), put("wedding", &film())]);
    set_guardians_metered(&mut world, true);
    for (album, films) in [("text", 0), ("has the film", 1)] {
        meet(&mut world);
        assert_eq!(world.settled(OWNER, "album"), [album.as_bytes()]);
        let keys = ["wedding".into(), caption(0, 1), caption(1, 1)];
        assert_eq!(keys.map(|it| world.settled(OWNER, &it).len()), [films, 1, 1]);
        set_guardians_metered(&mut world, false);
    }
    assert_eq!(orphans(&mut world), [""; 0]);
}

/// The second device saves three notes and then a film, each in a batch with an index.
fn with_notes_and_a_film() -> World {
    let mut world = seated_while_away();
    for n in ["0", "1", "2"] {
        apply(&mut world, SECOND, &[put(n, b"text"), put("index", n.as_bytes())]);
    }
    apply(&mut world, SECOND, &[put("wedding", &film()), put("index", b"3")]);
    world
}

#[test]
fn notes_that_a_new_seat_repeats_wait_for_no_later_film_of_their_index() {
    let mut world = with_notes_and_a_film();
    set_guardians_metered(&mut world, true);
    for (index, films) in [(b"2", 0), (b"3", 1)] {
        meet(&mut world);
        assert!(["0", "1", "2"].iter().all(|it| world.settled(OWNER, it) == [b"text"]));
        assert_eq!(world.settled(OWNER, "index"), [index]);
        assert_eq!(world.settled(OWNER, "wedding").len(), films);
        assert_eq!(world.get(SECOND, "index", Scope::Latest).unwrap(), [b"3"]);
        assert_eq!(orphans(&mut world), [""; 0]);
        set_guardians_metered(&mut world, false);
    }
}

#[test]
fn their_index_keeps_its_last_word_as_an_orphan_if_the_film_cannot_be_repeated() {
    let mut world = with_notes_and_a_film();
    world.put(OWNER, "wedding", b"taken");
    world.run();
    meet(&mut world);
    assert!(["0", "1", "2"].iter().all(|it| world.settled(OWNER, it) == [b"text"]));
    assert_eq!(world.get(SECOND, "index", Scope::Latest).unwrap(), [b"2", b"3"]);
    assert_eq!(orphans(&mut world), ["index", "wedding"]);
}

#[test]
fn a_new_seat_repeats_its_saves_in_steps_that_outlast_a_kill() {
    const SAVES: usize = 10_000;
    let mut world = seated_while_away();
    let puts = |node: &mut Node| {
        (0..SAVES).try_for_each(|n| node.put(&Key::new("many", n.to_string()), b"").map(drop))
    };
    world.call(SECOND, puts).unwrap();
    let count = |world: &mut World, phone, scope, state| {
        let entries = world.call(phone, |node| node.list("many", "", None, SAVES, scope));
        let versions = entries.into_iter().flatten().flat_map(|it| it.versions);
        versions.filter(|it| it.state == state && it.save.log.seat > 1).count()
    };
    world.set_online(SECOND, true);
    let mut repeated = 0;
    while repeated == 0 {
        world.run_frames(1);
        repeated = count(&mut world, SECOND, Scope::Latest, SaveState::Pending);
    }
    assert!(repeated < SAVES, "all were repeated in one step");
    world.restart(SECOND);
    assert!(count(&mut world, SECOND, Scope::Latest, SaveState::Pending) >= repeated);
    meet(&mut world);
    assert_eq!(count(&mut world, OWNER, Scope::History, SaveState::Acknowledged), SAVES);
    assert_eq!(orphans(&mut world), [""; 0]);
}

/// The second device saves more than one step repeats.
fn save_long_films(world: &mut World) {
    (0..3).for_each(|n| _ = world.put(SECOND, &format!("long {n}"), &bytes(n, 3_000_000)));
}

/// The second device's wake ends as soon as its new seat has repeated the save of "first".
fn take_first_step(world: &mut World) {
    world.set_online(SECOND, true);
    let is_repeated = |node: &mut Node| {
        let versions = node.get(&"first".into(), Scope::Latest).unwrap_or_default();
        Ok(versions.iter().any(|it| it.save.log.seat > 1))
    };
    while !world.call(SECOND, is_repeated).unwrap() {
        world.run_frames(1);
    }
}

#[test]
fn a_new_seat_repeats_no_delete_whose_new_name_was_discarded_between_two_steps() {
    for is_edited in [false, true] {
        let mut world = seated_while_away();
        world.put(SECOND, "first", b"text");
        save_long_films(&mut world);
        rename(&mut world, "film", "wedding", &film());
        is_edited.then(|| world.put(SECOND, "wedding", &bytes(9, 120_000)));
        take_first_step(&mut world);
        decide(&mut world, "wedding", Node::discard_orphan).unwrap();
        meet(&mut world);
        assert_eq!(names_of_film(&mut world), ["film"]);
        assert_eq!(world.settled(OWNER, "long 2").len(), 1);
    }
}

#[test]
fn no_step_ends_between_a_stand_in_and_the_last_word_of_its_index() {
    let mut world = seated_while_away();
    apply(&mut world, SECOND, &[put("first", b"text"), put("index", b"older")]);
    save_long_films(&mut world);
    apply(&mut world, SECOND, &[put("wedding", &film()), put("index", b"newer")]);
    take_first_step(&mut world);
    assert_eq!(world.get(SECOND, "index", Scope::Latest).unwrap(), [b"newer"]);
}

#[test]
fn a_new_seat_repeats_more_renames_of_one_name_than_a_run_holds() {
    let mut world = seated_while_away();
    rename(&mut world, "film", "wedding", &film());
    for n in 0..600 {
        world.put(SECOND, "film", b"draft");
        rename(&mut world, "film", &n.to_string(), b"draft");
    }
    set_guardians_metered(&mut world, true);
    for (name, drafts) in [("film", 0), ("wedding", 1)] {
        meet(&mut world);
        assert_eq!(names_of_film(&mut world), [name]);
        assert_eq!(["0", "599"].map(|it| world.settled(OWNER, it).len()), [drafts; 2]);
        set_guardians_metered(&mut world, false);
    }
}

#[test]
#[should_panic(expected = "the renames stay orphans")]
fn known_issue_a_new_seat_repeats_600_renames_that_each_take_the_name_that_the_last_has_freed() {
    let (mut world, name) = (World::new(1), |n: usize| n.to_string());
    (1..=600).for_each(|n| _ = world.put(SECOND, &name(n), b"page"));
    remove_while_away(&mut world);
    add_again(&mut world);
    (1..=600).for_each(|n| rename(&mut world, &name(n), &name(n - 1), b"page"));
    meet(&mut world);
    assert!(orphans(&mut world).is_empty(), "the renames stay orphans");
}

#[test]
fn keeping_the_old_name_of_a_film_keeps_its_new_one() {
    let only_renamed: Story = |world| rename(world, "film", "wedding", &film());
    let [reuse, swap, _, at_once, _] = stories();
    for (story, name) in [(only_renamed, "wedding"), reuse, swap, at_once] {
        let mut world = with_orphans(story);
        set_guardians_metered(&mut world, true);
        // A swap's last rename is later than the one to the old name.
        if name == "note" {
            assert_eq!(decide(&mut world, "film", Node::keep_orphan), Err(Error::Conflict));
        }
        decide(&mut world, if name == "note" { name } else { "film" }, Node::keep_orphan).unwrap();
        assert_film_moves(&mut world, name);
    }
}

#[test]
fn keeping_one_put_of_a_batch_keeps_the_others_and_an_app_may_keep_those_too() {
    let mut world = with_orphans(|it| apply(it, SECOND, &[put("cash", b"60"), put("bank", b"40")]));
    let listed = world.call(SECOND, |node| node.orphans(None, 9)).unwrap();
    let first = world.call(SECOND, |node| node.keep_orphan(&listed[0])).unwrap();
    assert_eq!(orphans(&mut world), [""; 0]);
    let second = world.call(SECOND, |node| node.keep_orphan(&listed[1])).unwrap();
    assert_eq!((first.log, first.seq.abs_diff(second.seq)), (second.log, 1));
    meet(&mut world);
    assert_eq!(["cash", "bank"].map(|it| world.settled(OWNER, it).concat()), [b"60", b"40"]);
}

#[test]
fn keeping_a_batch_keeps_no_later_orphan_unasked() {
    let mut world = with_orphans(|world| {
        apply(world, SECOND, &[put("cash", b"60"), put("bank", b"40")]);
        world.put(SECOND, "bank", b"a thief's");
    });
    assert_eq!(decide(&mut world, "cash", Node::keep_orphan), Err(Error::Conflict));
    assert_eq!(orphans(&mut world), ["bank", "cash"]);
    decide(&mut world, "bank", Node::discard_orphan).unwrap();
    decide(&mut world, "cash", Node::keep_orphan).unwrap();
    meet(&mut world);
    assert_eq!(["cash", "bank"].map(|it| world.settled(OWNER, it).concat()), [&b"60"[..], b""]);
}

#[test]
fn the_earlier_of_two_renames_is_kept_behind_the_later() {
    let [_, _, (chain, name), ..] = stories();
    let mut world = with_orphans(chain);
    set_guardians_metered(&mut world, true);
    assert_eq!(decide(&mut world, "film", Node::keep_orphan), Err(Error::Conflict));
    for key in ["wedding", "film"] {
        decide(&mut world, key, Node::keep_orphan).unwrap();
    }
    assert_film_moves(&mut world, name);
}

#[test]
fn the_delete_of_a_rename_cannot_be_kept_once_its_put_is_discarded() {
    let mut world = with_orphans(|world| rename(world, "film", "wedding", &film()));
    decide(&mut world, "wedding", Node::discard_orphan).unwrap();
    assert_eq!(decide(&mut world, "film", Node::keep_orphan), Err(Error::Conflict));
    meet(&mut world);
    assert_eq!(names_of_film(&mut world), ["film"]);
}

fn keep_among(world: &mut World, key: &str, chosen: &[&str]) {
    let orphan = world.call(SECOND, |node| node.last_orphan(&key.into())).unwrap().unwrap();
    let chosen = chosen.iter().map(|it| Key::from(*it)).collect();
    world.call(SECOND, |node| node.keep_orphan_among(&orphan, &chosen)).unwrap();
    assert_eq!(orphans(world), [""; 0]);
}

#[test]
fn keeping_a_rename_keeps_no_later_write_of_the_freed_name_unasked() {
    let later = [put("note", b"a thief's"), put("iban", b"a thief's")];
    for count in [1, 2] {
        let mut world = with_orphans(|world| {
            rename(world, "note", "letter", b"old");
            apply(world, SECOND, &later[..count]);
        });
        assert_eq!(decide(&mut world, "letter", Node::keep_orphan), Err(Error::Conflict));
        keep_among(&mut world, "letter", &["note"]);
    }
}

#[test]
fn keeping_a_rename_ends_no_newer_value_of_the_old_name_unasked() {
    let mut world = with_orphans(|world| {
        rename(world, "note", "letter", b"old");
        world.put(OWNER, "note", b"newer");
        world.run();
    });
    assert_eq!(decide(&mut world, "letter", Node::keep_orphan), Err(Error::Conflict));
    decide(&mut world, "note", Node::discard_orphan).unwrap();
    decide(&mut world, "letter", Node::keep_orphan).unwrap();
    meet(&mut world);
    assert_eq!(
        ["note", "letter"].map(|it| world.settled(OWNER, it).concat()).concat(),
        b"newerold"
    );
}

#[test]
fn another_value_of_the_same_length_does_not_stand_for_a_renamed_one() {
    let mut world = with_orphans(|world| {
        rename(world, "note", "pin", b"old");
        world.put(OWNER, "pin", b"111");
        world.run();
    });
    decide(&mut world, "pin", Node::discard_orphan).unwrap();
    assert_eq!(decide(&mut world, "note", Node::keep_orphan), Err(Error::Conflict));
}

#[test]
fn renames_of_more_small_values_than_a_run_holds_cross_whole() {
    let names = ["note", "first", "second", "third", "fourth"];
    let page = |n: usize| bytes(n as u8, 60_000);
    for is_kept in [false, true] {
        let mut world = World::new(1);
        (0..4).for_each(|n| _ = world.put(OWNER, names[n], &page(n + 1)));
        world.run();
        world.only(&OTHERS);
        world.propose(OWNER, Operation::RemoveDevice(world.peers[SECOND].key));
        world.run();
        (!is_kept).then(|| add_again(&mut world));
        (0..4).rev().for_each(|n| rename(&mut world, names[n], names[n + 1], &page(n + 1)));
        world.put(SECOND, "note", &page(0));
        is_kept.then(|| add_again(&mut world));
        set_guardians_metered(&mut world, true);
        meet(&mut world);
        is_kept.then(|| keep_among(&mut world, "note", &names));
        assert_eq!(orphans(&mut world), [""; 0]);
        meet(&mut world);
        assert!(names.map(|it| world.settled(OWNER, it).concat())[..4] == [1, 2, 3, 4].map(page));
        set_guardians_metered(&mut world, false);
        meet(&mut world);
        assert!(names.map(|it| world.settled(OWNER, it).concat()) == [0, 1, 2, 3, 4].map(page));
        world.call(OWNER, |node| node.succeed(true)).unwrap();
        world.journal = world.own(OWNER).unwrap();
        world.found(OWNER, &[], &GUARDIANS, 0);
        meet(&mut world);
        assert!(names.map(|it| world.settled(OWNER, it).concat()) == [0, 1, 2, 3, 4].map(page));
    }
}

#[test]
fn a_small_value_that_has_crossed_as_a_chunk_keeps_a_name_when_a_batch_of_puts_moves_it() {
    let names = ["note", "first", "second", "third", "fourth"];
    let page = |n: usize| bytes(n as u8, 60_000);
    for (archived, expected) in
        [(page(2), vec![b"edit".into(), page(2)]), (page(9), vec![b"edit".into()])]
    {
        let mut world = World::new(1);
        (0..4).for_each(|n| _ = world.put(OWNER, names[n], &page(n + 1)));
        world.run();
        world.only(&OTHERS);
        world.propose(OWNER, Operation::RemoveDevice(world.peers[SECOND].key));
        world.run();
        add_again(&mut world);
        (0..4).rev().for_each(|n| rename(&mut world, names[n], names[n + 1], &page(n + 1)));
        world.put(SECOND, "note", &page(0));
        meet(&mut world);
        assert!(world.settled(OWNER, "second") == [page(2)]);
        set_guardians_metered(&mut world, true);
        apply(&mut world, OWNER, &[put("archive", &archived), put("second", &film())]);
        world.put(OWNER, "second", b"edit");
        meet(&mut world);
        assert!(world.settled(OWNER, "archive").is_empty());
        assert!(world.settled(OWNER, "second") == expected, "{} values", expected.len());
    }
}

#[test]
fn a_kept_note_leaves_a_film_to_a_removed_phones_rename_that_never_came() {
    let mut world = removed_while_away();
    rename(&mut world, "film", "wedding", &film());
    world.put(SECOND, "film", b"new");
    world.peers[SECOND].node.as_mut().unwrap().set_metered(true);
    add_again(&mut world);
    meet(&mut world);
    let note = world.call(OWNER, |node| node.last_orphan(&"film".into())).unwrap().unwrap();
    world.call(OWNER, |node| node.keep_orphan(&note)).unwrap();
    meet(&mut world);
    assert!(world.settled(OWNER, "film") == [b"new".into(), film()]);
}
