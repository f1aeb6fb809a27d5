//! A write that is not firm becomes an orphan, which hides nothing and accounts for nothing.

use super::marks::is_refused;
use super::*;

const THIRD: usize = SPARE[5];

/// Three devices hold the acknowledged `values`, and the quota is 1 MB.
fn with_values(values: &[(&str, &[u8])]) -> World {
    let mut world = World::unfounded(0, |limits| limits.journal_bytes_max = 1_000_000);
    world.journal = world.found(OWNER, &[SECOND, THIRD], &GUARDIANS, 0);
    values.iter().for_each(|(key, value)| _ = world.put(OWNER, key, value));
    meet(&mut world, &ROSTER, &[THIRD]);
    world
}

/// The founder has succeeded, having heard the second device's pending edit and delete.
fn with_orphans() -> World {
    let mut world = with_values(&[("pin", b"old"), ("secret", b"gone")]);
    world.put(SECOND, "pin", b"new");
    delete(&mut world, SECOND, "secret");
    meet(&mut world, &[OWNER], &[SECOND]);
    // The second device will lack this, as it does when its founder saves up to the end.
    world.put(OWNER, "last", b"unheard");
    found_alone(&mut world);
    assert_eq!(shown(&mut world), ["old", "gone"]);
    assert_eq!(listed(&mut world), [("pin".into(), Some(3)), ("secret".into(), None)]);
    world
}

fn shown(world: &mut World) -> [String; 2] {
    ["pin", "secret"].map(|key| String::from_utf8(world.settled(OWNER, key).concat()).unwrap())
}

fn listed(world: &mut World) -> Vec<(String, Option<u64>)> {
    orphans(world, OWNER).into_iter().map(|it| (it.key.name, it.bytes)).collect()
}

fn add(world: &mut World, device: usize) {
    let phone = world.enlist(OWNER, Role::Device, &[device])[0];
    world.propose(OWNER, Operation::AddDevice(phone));
    wake(world, &[OWNER, device, OWNER, device]);
}

fn decide(world: &mut World, how: fn(&mut Node, &Orphan) -> Result<Head>) {
    for orphan in orphans(world, OWNER) {
        world.call(OWNER, |node| how(node, &orphan)).unwrap();
    }
    wake(world, &[OWNER]);
    assert_eq!(listed(world), []);
}

#[test]
fn orphans_give_way_to_copies_once_their_phone_has_joined() {
    for abandons in [false, true] {
        let mut world = with_orphans();
        if abandons {
            abandon(&mut world, OWNER).unwrap();
        }
        add(&mut world, SECOND);
        assert_eq!(shown(&mut world), ["new", ""]);
        assert_eq!(listed(&mut world), []);
        assert_eq!(world.get(OWNER, "pin", Scope::History).unwrap(), [b"new", b"old"]);
        assert_eq!(abandon(&mut world, OWNER).is_ok(), !abandons);
        abandon(&mut world, SECOND).unwrap();
    }
}

#[test]
fn orphans_give_way_to_copies_once_their_writes_have_settled() {
    let mut world = with_orphans();
    acknowledge_seconds(&mut world);
    assert!(is_refused(abandon(&mut world, OWNER)));
    assert_eq!(copy(&mut world, OWNER), Ok(2));
    wake(&mut world, &[OWNER]);
    assert_eq!(shown(&mut world), ["new", ""]);
    assert_eq!(listed(&mut world), []);
    abandon(&mut world, OWNER).unwrap();
}

#[test]
fn a_discarded_orphan_is_not_listed_again_and_spares_no_copy() {
    for is_compacted in [false, true] {
        let mut world = with_orphans();
        decide(&mut world, Node::discard_orphan);
        if is_compacted {
            (0..2).for_each(|_| compact(&mut world, &[OWNER]));
            fetch_again(&mut world, OWNER);
            meet(&mut world, &[OWNER], &[SECOND]);
            assert_eq!(world.get(OWNER, "pin", Scope::History).unwrap(), [b"old"]);
        }
        copy(&mut world, OWNER).unwrap();
        assert_eq!(listed(&mut world), []);
        assert_eq!(shown(&mut world), ["old", "gone"]);
        add(&mut world, SECOND);
        assert_eq!(shown(&mut world), ["new", ""]);
    }
}

#[test]
fn the_owners_later_save_ends_an_orphan_and_spares_no_copy() {
    let mut world = with_orphans();
    ["pin", "secret"].iter().for_each(|key| _ = world.put(OWNER, key, b"later"));
    wake(&mut world, &[OWNER]);
    assert_eq!(listed(&mut world), []);
    copy(&mut world, OWNER).unwrap();
    assert_eq!(listed(&mut world), []);
    add(&mut world, SECOND);
    let mut pins = world.settled(OWNER, "pin");
    pins.sort();
    assert_eq!(pins, [&b"later"[..], b"new"]);
    assert_eq!(world.settled(OWNER, "secret"), [b"later"]);
}

#[test]
fn a_kept_orphan_is_not_copied_again_when_its_phone_joins() {
    let mut world = with_orphans();
    decide(&mut world, Node::keep_orphan);
    assert_eq!(shown(&mut world), ["new", ""]);
    world.put(OWNER, "pin", b"newer");
    add(&mut world, SECOND);
    assert_eq!(shown(&mut world), ["newer", ""]);
}

#[test]
fn a_kept_orphan_gives_way_to_its_phones_later_write_but_the_owners_edit_does_not() {
    for (is_deleted, is_edited) in [(false, false), (true, false), (true, true)] {
        let mut world = with_orphans();
        match is_deleted {
            true => delete(&mut world, SECOND, "pin"),
            false => _ = world.put(SECOND, "pin", b"later"),
        }
        decide(&mut world, Node::keep_orphan);
        if is_edited {
            world.put(OWNER, "pin", b"hers");
            wake(&mut world, &[OWNER]);
        }
        add(&mut world, SECOND);
        let pin = if is_edited {
            "hers"
        } else if is_deleted {
            ""
        } else {
            "later"
        };
        assert_eq!(shown(&mut world), [pin, ""]);
        abandon(&mut world, SECOND).unwrap();
    }
}

#[test]
fn a_kept_orphan_gives_way_though_its_phone_joins_before_it_hears_of_that() {
    for later in [Some("later"), None] {
        let mut world = with_orphans();
        match later {
            Some(pin) => _ = world.put(SECOND, "pin", pin.as_bytes()),
            None => delete(&mut world, SECOND, "pin"),
        }
        let phone = world.enlist(OWNER, Role::Device, &[SECOND])[0];
        world.propose(OWNER, Operation::AddDevice(phone));
        wake(&mut world, &[OWNER]);
        let orphan = orphans(&mut world, OWNER).remove(0);
        world.call(OWNER, |node| node.keep_orphan(&orphan)).unwrap();
        assert_eq!(world.get(OWNER, "pin", Scope::Latest).unwrap(), [b"new"]);
        wake(&mut world, &[SECOND, OWNER, SECOND, OWNER]);
        assert_eq!(shown(&mut world), [later.unwrap_or_default(), ""]);
        assert_eq!(listed(&mut world), []);
    }
}

#[test]
fn an_orphan_that_is_kept_over_its_phones_later_edit_stays() {
    let mut world = with_orphans();
    world.put(SECOND, "pin", b"later");
    let phone = world.enlist(OWNER, Role::Device, &[SECOND])[0];
    world.propose(OWNER, Operation::AddDevice(phone));
    wake(&mut world, &[OWNER]);
    meet(&mut world, &[OWNER], &[SECOND]);
    assert_eq!(world.get(OWNER, "pin", Scope::Latest).unwrap(), [b"later"]);
    let orphan = orphans(&mut world, OWNER).remove(0);
    world.call(OWNER, |node| node.keep_orphan(&orphan)).unwrap();
    wake(&mut world, &[SECOND, OWNER, SECOND, OWNER]);
    assert_eq!(shown(&mut world), ["new", ""]);
}

#[test]
fn a_joiners_film_is_copied_beside_its_orphan_and_saves_go_on() {
    let (mut world, film) = (with_values(&[]), bytes(1, 600_000));
    world.put(SECOND, "film", &film);
    world.put(SECOND, "note", b"after it");
    meet(&mut world, &[OWNER], &[SECOND]);
    found_alone(&mut world);
    add(&mut world, SECOND);
    assert!(world.settled(OWNER, "film") == [film]);
    assert_eq!(listed(&mut world), []);
    abandon(&mut world, SECOND).unwrap();
    let saves = [OWNER, SECOND].map(|it| world.put(it, "photo", &bytes(2, 100_000)));
    wake(&mut world, &[OWNER, SECOND, OWNER]);
    assert!(saves.iter().all(|it| world.acked(OWNER, *it)));
    let another = world.call(OWNER, |node| node.put(&"another".into(), &bytes(3, 300_000)));
    assert!(matches!(another, Err(Error::Full { .. })), "{another:?}");
}

#[test]
fn a_phone_of_an_earlier_release_joins_only_if_all_orphans_are_its_own() {
    for author in [SECOND, THIRD] {
        let mut world = with_values(&[("pin", b"old")]);
        world.put(author, "pin", b"new");
        meet(&mut world, &[OWNER], &[author]);
        found_alone(&mut world);
        decide(&mut world, Node::discard_orphan);
        let phone = world.enlist_earlier(SECOND);
        let added = world.call(OWNER, |node| node.propose(Operation::AddDevice(phone)));
        assert_eq!(is_refused(added.map(drop)), author == THIRD);
    }
}

#[test]
fn an_orphan_of_a_write_that_its_phone_has_replaced_ends_as_that_joins() {
    let mut world = with_orphans();
    delete(&mut world, SECOND, "pin");
    world.put(SECOND, "secret", b"back");
    add(&mut world, SECOND);
    assert_eq!(shown(&mut world), ["", "back"]);
    assert_eq!(listed(&mut world), []);
}

#[test]
fn an_orphan_ends_in_a_further_successor_once_its_write_is_copied() {
    let mut world = with_orphans();
    let phone = world.enlist(OWNER, Role::Device, &[SECOND])[0];
    world.propose(OWNER, Operation::AddDevice(phone));
    wake(&mut world, &[OWNER, SECOND]);
    abandon(&mut world, OWNER).unwrap();
    abandon(&mut world, SECOND).unwrap();
    succeed(&mut world);
    assert_eq!(listed(&mut world).len(), 2);
    world.found(OWNER, &[SECOND], &GUARDIANS, 0);
    [OWNER, SECOND, OWNER].iter().for_each(|it| meet(&mut world, &GUARDIANS, &[*it]));
    assert_eq!(shown(&mut world), ["new", ""]);
    assert_eq!(listed(&mut world), []);
}

#[test]
fn one_phones_pending_write_hides_no_other_phones() {
    let mut world = with_values(&[("pin", b"old")]);
    for (phone, pin) in [(SECOND, &b"hers"[..]), (THIRD, b"a thief's")] {
        world.put(phone, "pin", pin);
        meet(&mut world, &[OWNER, SECOND], &[THIRD]);
    }
    found_alone(&mut world);
    let latest_first = world.call(OWNER, |node| node.orphans_of(&"pin".into())).unwrap();
    assert_eq!(Vec::from_iter(latest_first.iter().map(|it| it.bytes)), [Some(9), Some(4)]);
    assert_eq!(shown(&mut world), ["old", ""]);
}

#[test]
fn a_removed_phones_orphan_hides_no_pending_value_of_its_own() {
    let mut world = World::with_an_earlier_device(0);
    let phone = world.enlist(OWNER, Role::Device, &[THIRD])[0];
    world.propose(OWNER, Operation::AddDevice(phone));
    world.put(OWNER, "pin", b"old");
    meet(&mut world, &ROSTER, &[THIRD]);
    let edit = world.put(SECOND, "pin", b"edited");
    world.put(SECOND, "note", b"his");
    meet(&mut world, &[THIRD], &[SECOND]);
    // Beside an earlier release this descends from the edit, which so is no orphan.
    world.put(THIRD, "note", b"hers");
    delete(&mut world, SECOND, "pin");
    meet(&mut world, &[THIRD], &[SECOND]);
    world.propose(OWNER, Operation::RemoveDevice(world.peers[SECOND].key));
    meet(&mut world, &GUARDIANS, &[OWNER]);
    meet(&mut world, &[OWNER], &[THIRD]);
    let pins = world.call(OWNER, |node| node.get(&"pin".into(), Scope::Latest)).unwrap();
    assert_eq!((pins[0].save, pins[0].state), (edit, SaveState::Pending));
    assert_eq!(listed(&mut world), [("pin".into(), None)]);
    found_alone(&mut world);
    assert_eq!(shown(&mut world), ["old", ""]);
    let orphans = world.call(OWNER, |node| node.orphans_of(&"pin".into())).unwrap();
    assert_eq!(Vec::from_iter(orphans.iter().map(|it| it.bytes)), [None, Some(6)]);
}

/// The second device's pending note has replaced its acknowledged film. The founder has deleted that note before the
/// film came, and then succeeded.
fn with_a_film_behind_a_deleted_note() -> World {
    let (mut world, film) = (with_values(&[]), bytes(1, 200_000));
    world.put(SECOND, "pin", &film);
    meet(&mut world, &GUARDIANS, &[SECOND]);
    world.put(SECOND, "pin", b"note");
    world.peers[OWNER].node.as_mut().unwrap().set_metered(true);
    meet(&mut world, &[OWNER], &[SECOND]);
    delete(&mut world, OWNER, "pin");
    world.peers[OWNER].node.as_mut().unwrap().set_metered(false);
    meet(&mut world, &[OWNER], &[SECOND]);
    assert!(world.get(OWNER, "pin", Scope::Latest).unwrap().is_empty());
    found_alone(&mut world);
    assert!(world.settled(OWNER, "pin") == [film]);
    world
}

#[test]
fn a_film_behind_a_deleted_note_ends_once_that_notes_phone_has_joined() {
    let mut world = with_a_film_behind_a_deleted_note();
    add(&mut world, SECOND);
    assert_eq!((shown(&mut world), listed(&mut world)), Default::default());
}

#[test]
fn an_orphan_tells_that_a_deleted_note_had_replaced_a_film() {
    let mut world = with_a_film_behind_a_deleted_note();
    assert_eq!(listed(&mut world), [("pin".into(), None)]);
    decide(&mut world, Node::keep_orphan);
    assert_eq!(shown(&mut world), ["", ""]);
}

#[test]
fn a_film_ends_that_a_joiner_had_deleted_without_ever_holding_it() {
    let mut world = with_values(&[]);
    world.peers[THIRD].node.as_mut().unwrap().set_metered(true);
    world.put(OWNER, "pin", &bytes(1, 200_000));
    meet(&mut world, &ROSTER, &[]);
    world.put(SECOND, "pin", b"note");
    meet(&mut world, &GUARDIANS, &[SECOND, THIRD]);
    delete(&mut world, THIRD, "pin");
    meet(&mut world, &GUARDIANS, &[THIRD]);
    found_alone(&mut world);
    world.call(OWNER, |node| node.abandon_former(true)).unwrap();
    world.peers[THIRD].node.as_mut().unwrap().set_metered(false);
    add(&mut world, THIRD);
    assert!(world.settled(OWNER, "pin").is_empty());
}

#[test]
fn a_film_stays_replaced_though_its_first_copy_never_arrives() {
    for note in [None, Some(b"note")] {
        let mut world = with_values(&[]);
        world.put(SECOND, "pin", &bytes(1, 200_000));
        meet(&mut world, &GUARDIANS, &[SECOND, THIRD]);
        succeed(&mut world);
        world.peers[SECOND].node.as_mut().unwrap().set_metered(true);
        join(&mut world);
        assert_eq!(copy(&mut world, SECOND), Ok(1));
        let save = match note {
            Some(note) => world.put(SECOND, "pin", note),
            None => world.call(SECOND, |node| node.delete(&"pin".into())).unwrap(),
        };
        wake(&mut world, &[SECOND]);
        assert!(world.acked(SECOND, save));
        add(&mut world, THIRD);
        wake(&mut world, &[OWNER]);
        assert!(world.settled(OWNER, "pin") == Vec::from_iter(note));
    }
}

/// The founder has succeeded, having heard that the second device has renamed the secret, and `more`.
fn with_an_orphaned_rename(more: impl FnOnce(&mut World)) -> World {
    let mut world = with_values(&[("secret", b"text")]);
    let rename = [KeyEdit::Delete("secret".into()), KeyEdit::Put("pin".into(), b"text".into())];
    world.call(SECOND, |node| node.apply(&rename, &[])).unwrap();
    more(&mut world);
    meet(&mut world, &[OWNER], &[SECOND]);
    found_alone(&mut world);
    world
}

fn decide_on(world: &mut World, key: &str, how: fn(&mut Node, &Orphan) -> Result<Head>) -> bool {
    let orphan = world.call(OWNER, |node| node.last_orphan(&key.into())).unwrap().unwrap();
    let decided = world.call(OWNER, |node| how(node, &orphan));
    wake(world, &[OWNER]);
    decided.inspect_err(|error| assert_eq!(*error, Error::Conflict)).is_ok()
}

#[test]
fn the_orphans_of_a_rename_are_kept_together() {
    for (kept, note) in itertools::iproduct!(["secret", "pin"], ["", "new"]) {
        let mut world = with_an_orphaned_rename(|world| {
            (!note.is_empty()).then(|| world.put(SECOND, "secret", note.as_bytes()));
        });
        // The later note may be a thief's, so it must be chosen.
        let is_unasked = (kept, note) == ("pin", "new");
        assert_eq!(decide_on(&mut world, kept, Node::keep_orphan), !is_unasked);
        assert!(!is_unasked || decide_on(&mut world, "secret", Node::keep_orphan));
        assert_eq!(shown(&mut world), ["text", note]);
        assert_eq!(listed(&mut world), []);
    }
}

#[test]
fn keeping_a_rename_ends_no_concurrent_edit_of_the_old_name_unasked() {
    for editor in [OWNER, THIRD] {
        let mut world = with_an_orphaned_rename(|world| {
            world.put(editor, "secret", b"newer");
            meet(world, &GUARDIANS, &[editor, OWNER]);
        });
        assert_eq!(shown(&mut world), ["", "newer"]);
        assert!(!decide_on(&mut world, "pin", Node::keep_orphan), "the edit is gone");
        assert!(decide_on(&mut world, "secret", Node::discard_orphan));
        assert!(decide_on(&mut world, "pin", Node::keep_orphan));
        assert_eq!(shown(&mut world), ["text", "newer"]);
    }
}

#[test]
fn keeping_a_batch_ends_no_kept_orphan_of_another_phone_unasked() {
    let mut world = with_values(&[("secret", b"text")]);
    world.put(THIRD, "secret", b"hers");
    meet(&mut world, &[OWNER], &[THIRD]);
    found_alone(&mut world);
    decide(&mut world, Node::keep_orphan);
    let batch = ["secret", "pin"].map(|key| KeyEdit::Put(key.into(), b"his".into()));
    world.call(SECOND, |node| node.apply(&batch, &[])).unwrap();
    meet(&mut world, &[OWNER], &[SECOND]);
    copy(&mut world, OWNER).unwrap();
    assert!(!decide_on(&mut world, "pin", Node::keep_orphan), "her value is gone");
    assert_eq!(shown(&mut world), ["", "hers"]);
}

#[test]
fn a_kept_note_leaves_a_film_to_its_rename_that_never_came() {
    for (bytes_of_film, is_compacted) in itertools::iproduct!([100_000, 9], [false, true]) {
        let film = bytes(1, bytes_of_film);
        let mut world = with_values(&[("secret", &film)]);
        let [pin, cover] = [("pin", film.clone()), ("cover", bytes(2, 100_000))]
            .map(|(key, value)| KeyEdit::Put(key.into(), value));
        let rename = [KeyEdit::Delete("secret".into()), pin, cover];
        world.peers[SECOND].node.as_mut().unwrap().set_metered(true);
        world.call(SECOND, |node| node.apply(&rename, &[])).unwrap();
        world.put(SECOND, "secret", b"note");
        meet(&mut world, &[OWNER], &[SECOND]);
        found_alone(&mut world);
        assert_eq!(listed(&mut world), [("secret".into(), Some(4))]);
        assert!(decide_on(&mut world, "secret", Node::keep_orphan));
        if is_compacted {
            (0..2).for_each(|_| compact(&mut world, &[OWNER]));
            fetch_again(&mut world, OWNER);
        }
        assert!(world.settled(OWNER, "secret") == [&b"note"[..], &film]);
        assert_eq!(listed(&mut world), []);
        world.peers[SECOND].node.as_mut().unwrap().set_metered(false);
        add(&mut world, SECOND);
        assert_eq!(world.settled(OWNER, "secret"), [b"note"]);
        assert!(world.settled(OWNER, "pin") == [film]);
    }
}

#[test]
fn so_does_a_kept_delete_or_batch_also_if_the_film_is_another_phones_pending_copy() {
    let stories: [fn(&mut World); 2] = [
        |world| delete(world, SECOND, "secret"),
        |world| {
            let batch = [KeyEdit::Delete("secret".into()), KeyEdit::Put("tea".into(), b"1".into())];
            world.call(SECOND, |node| node.apply(&batch, &[])).unwrap();
        },
    ];
    for (story, keeper) in itertools::iproduct!(stories, [OWNER, THIRD]) {
        let film = bytes(1, 100_000);
        let mut world = with_values(&[("secret", &film)]);
        let rename = [KeyEdit::Delete("secret".into()), KeyEdit::Put("pin".into(), film.clone())];
        world.peers[SECOND].node.as_mut().unwrap().set_metered(true);
        world.call(SECOND, |node| node.apply(&rename, &[])).unwrap();
        world.put(SECOND, "secret", b"note");
        story(&mut world);
        meet(&mut world, &[OWNER], &[SECOND]);
        succeed(&mut world);
        NEXT.iter().for_each(|it| world.peers[*it].node.as_mut().unwrap().set_metered(true));
        let devices = world.enlist(OWNER, Role::Device, &[THIRD]);
        let guardians = world.enlist(OWNER, Role::Guardian, &NEXT);
        let holders = Holders { guardians, friends: Vec::new(), threshold: 3, wait_s: 0 };
        world.call(OWNER, |node| node.found(&devices, &holders)).unwrap();
        (0..2).for_each(|_| meet(&mut world, &NEXT, &[OWNER, THIRD]));
        let orphan = world.call(keeper, |it| it.last_orphan(&"secret".into())).unwrap().unwrap();
        world.call(keeper, |node| node.keep_orphan(&orphan)).unwrap();
        NEXT.iter().for_each(|it| world.peers[*it].node.as_mut().unwrap().set_metered(false));
        wake(&mut world, &[keeper, OWNER, THIRD, OWNER]);
        assert!(world.settled(OWNER, "secret") == [film], "the film has no name");
        assert_eq!(listed(&mut world), []);
    }
}

#[test]
fn the_orphans_of_a_wide_batch_take_little_room_and_are_kept_together() {
    let mut world = with_values(&[]);
    let keys = Vec::from_iter((0..256).map(|it| it.to_string()));
    let puts = Vec::from_iter(keys.iter().map(|it| KeyEdit::Put(it.as_str().into(), b"v".into())));
    world.call(SECOND, |node| node.apply(&puts, &[])).unwrap();
    meet(&mut world, &[OWNER], &[SECOND]);
    found_alone(&mut world);
    let taken_bytes = world.status(OWNER).bytes;
    assert!(taken_bytes < 256 * 1024, "they take {taken_bytes} bytes");
    assert!(decide_on(&mut world, "0", Node::discard_orphan));
    (0..2).for_each(|_| compact(&mut world, &[OWNER]));
    abandon(&mut world, OWNER).unwrap();
    succeed(&mut world);
    let orphan = orphans(&mut world, OWNER).remove(0);
    world.call(OWNER, |node| node.keep_orphan(&orphan)).unwrap();
    assert_eq!(listed(&mut world), []);
    let values = keys.iter().map(|it| world.get(OWNER, it, Scope::Latest).unwrap().len());
    assert_eq!(values.sum::<usize>(), 255);
}

#[test]
fn the_orphaned_delete_of_a_rename_is_not_kept_without_its_put() {
    let mut world = with_an_orphaned_rename(|_| {});
    assert!(decide_on(&mut world, "pin", Node::discard_orphan));
    assert!(!decide_on(&mut world, "secret", Node::keep_orphan));
    assert_eq!(shown(&mut world), ["", "text"]);
}

#[test]
fn a_joiner_makes_an_orphan_of_a_third_phones_edit_whatever_commits_it_has_missed() {
    for has_missed_commit in [false, true] {
        let mut world = with_values(&[("pin", b"old")]);
        if has_missed_commit {
            world.propose(OWNER, Operation::Rotate);
            meet(&mut world, &GUARDIANS, &[OWNER]);
        }
        succeed(&mut world);
        world.put(THIRD, "pin", b"new");
        meet(&mut world, &[SECOND], &[THIRD]);
        join(&mut world);
        assert_eq!(shown(&mut world), ["old", ""]);
        assert_eq!(listed(&mut world), [("pin".into(), Some(3))]);
        abandon(&mut world, SECOND).unwrap();
    }
}

#[test]
fn another_phones_pending_value_is_not_firm_though_a_note_follows_and_spares_it() {
    let mut world = with_values(&[]);
    let film = bytes(1, 100_000);
    let save = world.put(THIRD, "secret", &film);
    meet(&mut world, &GUARDIANS[..1], &[THIRD]);
    // The base descends from what that guardian's closing names, and no other guardian gets either.
    world.peers[OWNER].node.as_mut().unwrap().set_metered(true);
    world.propose(OWNER, Operation::RemoveDevice(world.peers[SECOND].key));
    for guardian in GUARDIANS[..3].iter().cycle().take(20) {
        if world.status(OWNER).epoch == Some(0) {
            meet(&mut world, &[*guardian], &[OWNER]);
        }
    }
    world.peers[OWNER].node.as_mut().unwrap().set_metered(false);
    meet(&mut world, &GUARDIANS[..1], &[OWNER]);
    assert_eq!(world.status(OWNER).epoch, Some(1));
    let rename = [KeyEdit::Delete("secret".into()), KeyEdit::Put("pin".into(), film)];
    world.call(THIRD, |node| node.apply(&rename, &[])).unwrap();
    meet(&mut world, &[OWNER], &[THIRD]);
    world.put(OWNER, "secret", b"note");
    assert!(!world.acked(OWNER, save));
    found_alone(&mut world);
    assert!(world.settled(OWNER, "secret") == [b"note"], "it shows a value that is not firm");
    assert_eq!(listed(&mut world), ["pin", "secret"].map(|it| (it.into(), Some(100_000))));
}

#[test]
fn a_removed_joiners_own_writes_are_orphans() {
    let mut world = with_values(&[("pin", b"old"), ("secret", b"gone")]);
    world.propose(THIRD, Operation::RemoveDevice(world.peers[SECOND].key));
    meet(&mut world, &GUARDIANS, &[THIRD]);
    world.put(SECOND, "pin", b"new");
    delete(&mut world, SECOND, "secret");
    succeed(&mut world);
    found(&mut world);
    meet(&mut world, &GUARDIANS, &[SECOND]);
    wake(&mut world, &[OWNER, SECOND, OWNER]);
    assert_eq!(shown(&mut world), ["old", "gone"]);
    assert_eq!(listed(&mut world), [("pin".into(), Some(3)), ("secret".into(), None)]);
    decide(&mut world, Node::keep_orphan);
    assert_eq!(shown(&mut world), ["new", ""]);
}

#[test]
fn a_pending_edit_or_delete_of_a_film_takes_no_room_for_that_film() {
    let film = bytes(1, 450_000);
    let mut world = with_values(&[("deleted", &film), ("edited", &film)]);
    found_alone(&mut world);
    delete(&mut world, SECOND, "deleted");
    world.put(SECOND, "edited", b"new");
    meet(&mut world, &[OWNER], &[SECOND]);
    succeed(&mut world);
    wake(&mut world, &[OWNER]);
    abandon(&mut world, OWNER).unwrap();
    assert!(["deleted", "edited"].iter().all(|key| world.settled(OWNER, key) == [&film[..]]));
    decide(&mut world, Node::keep_orphan);
    assert!(world.settled(OWNER, "deleted").is_empty());
    assert_eq!(world.settled(OWNER, "edited"), [b"new"]);
}

#[test]
fn firm_writes_get_room_before_orphans() {
    let mut world = with_values(&[("secret", b"gone")]);
    succeed(&mut world);
    world.put(OWNER, "film", &bytes(1, 500_000));
    world.put(THIRD, "a thief's", &bytes(2, 400_000));
    meet(&mut world, &[SECOND], &[THIRD]);
    world.put(SECOND, "wedding", &bytes(3, 400_000));
    delete(&mut world, SECOND, "secret");
    join(&mut world);
    assert!(world.settled(OWNER, "wedding") == [bytes(3, 400_000)]);
    assert!(world.settled(OWNER, "secret").is_empty());
    assert!(is_refused(abandon(&mut world, SECOND)));
    // What comes later is copied only when the owner asks.
    world.put(THIRD, "later", b"a thief's too");
    meet(&mut world, &[SECOND], &[THIRD]);
    wake(&mut world, &[SECOND, OWNER]);
    assert_eq!(listed(&mut world), []);
}
