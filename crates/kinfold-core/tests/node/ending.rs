//! A write ends a fixed set of writes, so no replaced value returns and no renamed one loses both names (R5).

use kinfold_core::*;

use crate::deletion::pass_days;
use crate::space::lists::{compact, set_metered};
use crate::world::*;

const TABLET: usize = SPARE[0];
const LAPTOP: usize = SPARE[1];
const NEW: usize = SPARE[2];
const DEVICES: [usize; 4] = [OWNER, SECOND, TABLET, LAPTOP];
const NONE: [&str; 0] = [];

/// Four devices that sleep. Phones meet only directly, so that a test says who gets what.
fn family() -> World {
    let mut world = World::unfounded(1, |_| {});
    world.journal = world.found(OWNER, &DEVICES[1..], &GUARDIANS, 0);
    asleep(world)
}

/// The same with a fifth device, which runs 0.9.0 and never wakes.
fn mixed_family() -> World {
    asleep(World::with_an_earlier_device_among(&DEVICES[1..], 1))
}

fn asleep(mut world: World) -> World {
    with_guardians(&mut world, &DEVICES);
    world.set_online(PHONES, false);
    world
}

fn meet(world: &mut World, phones: &[usize]) {
    world.only(phones);
    world.run_for(60_000);
    world.only(&[]);
}

fn with_guardians(world: &mut World, devices: &[usize]) {
    meet(world, &[devices, &GUARDIANS].concat());
}

/// While they are, each large value stays pending.
fn set_guardians_metered(world: &mut World, is_metered: bool) {
    GUARDIANS.into_iter().for_each(|it| set_metered(world, it, is_metered));
}

fn large(name: &str) -> Vec<u8> {
    format!("{name}{}", " ".repeat(70_000)).into_bytes()
}

/// Moves `value` from "old" to `to`, in a batch that has a large value too if it `is_large`.
fn rename(world: &mut World, phone: usize, (to, value): (&str, &[u8]), is_large: bool) {
    let mut changes = vec![KeyEdit::Delete("old".into()), KeyEdit::Put(to.into(), value.into())];
    changes.extend(is_large.then(|| KeyEdit::Put("cover".into(), large("cover"))));
    world.call(phone, |node| node.apply(&changes, &[])).unwrap();
}

/// The values of "old".
fn shown(world: &mut World, phone: usize, scope: Scope) -> Vec<String> {
    let values = world.get(phone, "old", scope).unwrap();
    values.iter().map(|it| String::from_utf8_lossy(it).trim().into()).collect()
}

fn settled(world: &mut World, phone: usize) -> Vec<String> {
    shown(world, phone, Scope::Settled)
}

/// What a recovery shows, which has only the facts that are acknowledged and still have their bodies.
fn recovered(world: &mut World) -> Vec<String> {
    set_guardians_metered(world, false);
    world.only(&GUARDIANS);
    let recovery = world.recover(NEW, &GUARDIANS);
    with_guardians(world, &[NEW]);
    assert!(world.done(NEW, recovery));
    settled(world, NEW)
}

/// All devices hold the acknowledged `value`, and later large ones stay pending.
fn with_a_shared(value: &[u8]) -> World {
    share(family(), value)
}

fn share(mut world: World, value: &[u8]) -> World {
    world.put(OWNER, "old", value);
    with_guardians(&mut world, &DEVICES);
    set_guardians_metered(&mut world, true);
    world
}

#[test]
fn an_acknowledged_value_outlasts_its_pending_edit_and_rename() {
    for first in [large("first"), b"first".into()] {
        let mut world = with_a_shared(&first);
        world.put(TABLET, "old", &large("edit"));
        rename(&mut world, TABLET, ("new", &large("edit")), false);
        meet(&mut world, &[TABLET, OWNER]);
        world.put(OWNER, "old", b"note");
        with_guardians(&mut world, &[OWNER]);
        assert_eq!(shown(&mut world, OWNER, Scope::Latest), ["note"]);
        assert_eq!(settled(&mut world, OWNER), ["note", "first"]);
        assert_eq!(recovered(&mut world), ["note", "first"]);
    }
}

/// The tablet saves `count` values under the old name, and renames each in a batch that stays pending.
fn rotate(world: &mut World, count: usize, value: impl Fn(&str) -> Vec<u8>) -> Result<()> {
    for name in (0..count).map(|it| it.to_string()) {
        world.call(TABLET, |node| node.put(&"old".into(), &value(&name)))?;
        rename(world, TABLET, (&name, &value(&name)), true);
    }
    Ok(())
}

#[test]
fn no_value_loses_its_name_however_many_renames_are_pending() {
    for (value, count) in [(large as fn(&str) -> Vec<u8>, 1), (|it| it.into(), 13)] {
        let mut world = with_a_shared(&value("first"));
        rename(&mut world, TABLET, ("new", &value("first")), true);
        rotate(&mut world, 12, value).unwrap();
        meet(&mut world, &[TABLET, OWNER]);
        with_guardians(&mut world, &[OWNER]);
        world.put(OWNER, "old", b"note");
        with_guardians(&mut world, &[OWNER]);
        let values = settled(&mut world, OWNER);
        assert_eq!((&*values[0], values.len()), ("note", 1 + count), "{values:?}");
        assert!(values.contains(&"first".into()));
        set_guardians_metered(&mut world, false);
        with_guardians(&mut world, &[OWNER]);
        assert_eq!(settled(&mut world, OWNER), ["note"]);
    }
}

#[test]
fn a_save_that_cannot_spare_all_renamed_values_goes_behind_its_own_batches_or_is_refused() {
    let mut world = family();
    rotate(&mut world, 70, |it| it.into()).unwrap();
    assert_eq!(world.put(TABLET, "old", b"note").log.lane, Lane::Bulk);
    set_guardians_metered(&mut world, true);
    with_guardians(&mut world, &[TABLET, OWNER]);
    assert_eq!(settled(&mut world, OWNER).len(), 65);
    let refusal = world.call(OWNER, |node| node.put(&"old".into(), b"edit"));
    assert!(matches!(refusal, Err(Error::Refused(why)) if why.contains("sync that device")));
    set_guardians_metered(&mut world, false);
    with_guardians(&mut world, &[TABLET, OWNER]);
    assert_eq!(world.put(OWNER, "old", b"edit").log.lane, Lane::Main);
    assert_eq!(world.settled(OWNER, "0"), [b"0"]);
}

#[test]
fn a_rename_needs_no_spares_for_values_that_only_another_device_has_moved() {
    for has_draft in [false, true] {
        let mut world = family();
        rotate(&mut world, 70, |it| it.into()).unwrap();
        has_draft.then(|| world.put(TABLET, "old", b"draft"));
        meet(&mut world, &[TABLET, OWNER]);
        (!has_draft).then(|| world.put(OWNER, "old", b"draft"));
        rename(&mut world, OWNER, ("new", b"draft"), false);
        with_guardians(&mut world, &[TABLET, OWNER]);
        assert_eq!(settled(&mut world, OWNER), NONE);
        assert_eq!(["new", "69"].map(|it| world.settled(OWNER, it).len()), [1, 1]);
    }
}

#[test]
fn a_batch_moves_a_large_value_only_if_it_saves_the_same_contents() {
    for (cover, expected) in [("other", &NONE[..]), ("first", &["first"])] {
        let mut world = with_a_shared(&large("first"));
        let pages = [("old", "again"), ("cover", cover)];
        let batch = pages.map(|(key, it)| KeyEdit::Put(key.into(), large(it)));
        world.call(OWNER, |node| node.apply(&batch, &[])).unwrap();
        world.call(OWNER, |node| node.delete(&"old".into())).unwrap();
        with_guardians(&mut world, &[OWNER]);
        assert_eq!(recovered(&mut world), expected);
    }
}

#[test]
fn a_note_brings_no_settled_renames_over_a_metered_link() {
    let mut world = family();
    rotate(&mut world, 12, |it| it.into()).unwrap();
    with_guardians(&mut world, &[TABLET]);
    set_metered(&mut world, OWNER, true);
    world.put(TABLET, "old", b"note");
    with_guardians(&mut world, &[TABLET, OWNER]);
    assert_eq!(settled(&mut world, OWNER), ["note", "11", "10", "9", "8", "7", "6", "5", "4"]);
    assert!(world.settled(OWNER, "cover").is_empty());
}

#[test]
fn a_metered_sleeper_reads_unless_a_batch_lacks_one_of_its_own_writes() {
    for is_parted in [false, true] {
        let mut world = with_a_shared(b"value");
        set_guardians_metered(&mut world, false);
        world.put(OWNER, "todo", b"dropped");
        let deletes = ["a", "b"].map(|it| KeyEdit::Delete(it.into()));
        world.call(OWNER, |node| node.apply(&deletes, &[])).unwrap();
        world.put(OWNER, "todo", b"dropped too");
        rename(&mut world, OWNER, ("new", b"value"), false);
        world.put(OWNER, "todo", b"last");
        world.put(OWNER, if is_parted { "a" } else { "film" }, &large("scan"));
        compact_alone(&mut world, OWNER);
        set_metered(&mut world, LAPTOP, true);
        with_guardians(&mut world, &[LAPTOP]);
        assert_eq!(world.get(LAPTOP, "new", Scope::Settled).is_err(), is_parted);
    }
}

#[test]
fn a_renamed_value_stays_gone_though_a_second_rename_of_it_is_pending() {
    for first in [large("first"), b"first".into()] {
        let mut world = with_a_shared(&first);
        rename(&mut world, TABLET, ("pending", &first), true);
        rename(&mut world, OWNER, ("new", b"summary"), false);
        with_guardians(&mut world, &[OWNER, TABLET]);
        assert_eq!(settled(&mut world, OWNER), NONE);
        world.put(OWNER, "old", b"note");
        with_guardians(&mut world, &[OWNER]);
        assert_eq!(settled(&mut world, OWNER), ["note"]);
        assert_eq!(recovered(&mut world), ["note"]);
    }
}

#[test]
fn a_replaced_film_stays_gone_after_an_edit_by_a_device_that_never_had_it() {
    let mut world = family();
    world.put(OWNER, "old", &large("film"));
    with_guardians(&mut world, &[OWNER, TABLET, LAPTOP]);
    set_guardians_metered(&mut world, true);
    set_metered(&mut world, SECOND, true);
    rename(&mut world, TABLET, ("new", &large("film")), false);
    meet(&mut world, &[TABLET, OWNER]);
    for phone in [OWNER, LAPTOP] {
        world.put(phone, "old", b"note");
    }
    with_guardians(&mut world, &[OWNER, LAPTOP, SECOND]);
    assert_eq!(settled(&mut world, OWNER), ["note", "note"]);
    world.put(SECOND, "old", b"merged");
    with_guardians(&mut world, &[OWNER, SECOND]);
    assert_eq!(settled(&mut world, OWNER), ["merged"]);
}

#[test]
fn a_metered_device_shows_a_renamed_photo_until_it_has_the_rename() {
    let mut world = with_a_shared(&large("photo"));
    set_guardians_metered(&mut world, false);
    set_metered(&mut world, TABLET, true);
    rename(&mut world, OWNER, ("new", &large("photo")), false);
    with_guardians(&mut world, &[OWNER]);
    world.put(OWNER, "old", b"note");
    with_guardians(&mut world, &[OWNER, TABLET]);
    assert_eq!(settled(&mut world, TABLET), ["note", "photo"]);
    set_metered(&mut world, TABLET, false);
    with_guardians(&mut world, &[TABLET]);
    assert_eq!(settled(&mut world, TABLET), ["note"]);
}

#[test]
fn a_note_under_the_old_name_is_in_the_main_lane_and_so_has_a_second_copy() {
    let mut world = with_a_shared(&large("photo"));
    rename(&mut world, OWNER, ("new", &large("photo")), false);
    let batch = ["old", "other"].map(|it| KeyEdit::Put(it.into(), b"note".into()));
    let mut saves = world.call(OWNER, |node| node.apply(&batch, &[])).unwrap();
    saves.push(world.put(OWNER, "old", b"edit"));
    assert!(saves.iter().all(|it| it.log.lane == Lane::Main));
}

/// The tablet has saved more versions than a list holds, and the owner has replaced them by `value`.
/// Only the first was ever sent to the guardians.
fn with_riders(value: &[u8]) -> World {
    let mut world = family();
    world.put(TABLET, "old", &large("first"));
    meet(&mut world, &[TABLET, LAPTOP]);
    (0..45).for_each(|_| _ = world.put(TABLET, "old", &large("later")));
    meet(&mut world, &[TABLET, OWNER]);
    world.put(OWNER, "old", value);
    world.put(OWNER, "other", b"note");
    set_guardians_metered(&mut world, true);
    set_metered(&mut world, SECOND, true);
    with_guardians(&mut world, &[OWNER, SECOND]);
    world.call(SECOND, |node| node.delete(&"old".into())).unwrap();
    with_guardians(&mut world, &[SECOND]);
    set_guardians_metered(&mut world, false);
    world
}

/// The owner saves a film and 45 large versions, and deletes those under that `quota`. The metered tablet gets the delete.
fn with_many_deleted_versions(quota: Option<u64>) -> World {
    let mut world = with_a_shared(&large("first"));
    set_guardians_metered(&mut world, false);
    world.put(OWNER, "film", &large("film"));
    (0..45).for_each(|_| _ = world.put(OWNER, "old", &large("later")));
    with_guardians(&mut world, &[OWNER]);
    quota.into_iter().for_each(|it| world.set_quota(&[OWNER], it));
    world.call(OWNER, |node| node.delete(&"old".into())).unwrap();
    set_metered(&mut world, TABLET, true);
    with_guardians(&mut world, &[OWNER, TABLET]);
    assert_eq!(settled(&mut world, TABLET), NONE);
    assert!(world.settled(TABLET, "film").is_empty(), "the film has come");
    world
}

#[test]
#[should_panic(expected = "the film has come")]
fn known_issue_a_delete_brings_no_film_over_a_metered_link_though_the_journal_is_nearly_full() {
    with_many_deleted_versions(Some(3_800_000));
}

#[test]
fn a_full_journals_delete_ends_the_early_versions_that_its_list_has_no_room_for() {
    let mut world = with_a_shared(&large("first"));
    set_guardians_metered(&mut world, false);
    (0..55).for_each(|_| _ = world.put(OWNER, "old", &large("later")));
    with_guardians(&mut world, &[OWNER]);
    world.set_quota(&[OWNER], 3_900_000);
    assert!(matches!(world.call(OWNER, |it| it.put(&"more".into(), b"")), Err(Error::Full { .. })));
    let deletes = ["old", "note"].map(|it| KeyEdit::Delete(it.into()));
    world.call(OWNER, |node| node.apply(&deletes, &[])).unwrap();
    set_metered(&mut world, TABLET, true);
    with_guardians(&mut world, &[OWNER, TABLET]);
    assert_eq!(settled(&mut world, TABLET), NONE);
}

#[test]
fn a_delete_of_many_settled_versions_ends_them_all_and_brings_no_film_over_a_metered_link() {
    let mut world = with_many_deleted_versions(None);
    world.put(TABLET, "old", b"note");
    with_guardians(&mut world, &[OWNER, TABLET]);
    compact_alone(&mut world, OWNER);
    assert_eq!(world.call(OWNER, Node::space).unwrap().reclaimable_bytes, 0);
    assert_eq!(recovered(&mut world), ["note"]);
}

#[test]
fn a_rider_hides_nothing_for_a_device_that_lacked_its_write() {
    let mut world = with_riders(&large("final"));
    with_guardians(&mut world, &[LAPTOP]);
    assert_eq!(recovered(&mut world), ["first"]);
}

/// `phone` has what is replaced dropped, while the other devices sleep.
fn compact_alone(world: &mut World, phone: usize) {
    let phones = [&[phone], &GUARDIANS[..]].concat();
    world.only(&phones);
    world.propose(phone, Operation::Compact);
    world.run_for(60_000);
    world.approve_all(&GUARDIANS);
    world.run_for(60_000);
    compact(world, &phones);
    world.only(&[]);
    assert_eq!(world.call(phone, Node::space).unwrap().waiting_bytes, 0);
}

#[test]
fn a_compaction_goes_on_though_a_note_that_it_names_comes_to_hide_a_renamed_value() {
    let mut world = with_a_shared(b"draft");
    rename(&mut world, TABLET, ("new", b"draft"), true);
    meet(&mut world, &[TABLET, OWNER, SECOND]);
    for (phone, note) in [(OWNER, "first"), (SECOND, "second")] {
        world.put(phone, "old", note.as_bytes());
        with_guardians(&mut world, &[OWNER, SECOND]);
    }
    world.only(&[&[OWNER], &GUARDIANS[..]].concat());
    world.propose(OWNER, Operation::Compact);
    world.run_for(60_000);
    world.approve_all(&GUARDIANS);
    world.run_for(60_000);
    assert_eq!(world.call(OWNER, Node::space).unwrap().waiting_bytes, 5);
    set_guardians_metered(&mut world, false);
    [TABLET, LAPTOP, OWNER].into_iter().for_each(|it| with_guardians(&mut world, &[it]));
    pass_days(&mut world, 34, &[&DEVICES[..], &GUARDIANS].concat());
    let history = shown(&mut world, OWNER, Scope::History);
    assert_eq!(history, ["second", "draft"], "the compaction was cancelled");
    assert_eq!(recovered(&mut world), ["second"]);
}

#[test]
fn a_compaction_keeps_a_replaced_write_while_only_its_riders_end_another() {
    let mut world = family();
    world.put(TABLET, "old", &large("first"));
    meet(&mut world, &[TABLET, LAPTOP]);
    set_metered(&mut world, SECOND, true);
    (0..45).for_each(|_| _ = world.put(TABLET, "old", &large("later")));
    meet(&mut world, &[TABLET, OWNER]);
    world.put(OWNER, "old", b"note");
    ["1", "2"].into_iter().for_each(|it| _ = world.put(OWNER, "other", it.as_bytes()));
    meet(&mut world, &[OWNER, SECOND]);
    with_guardians(&mut world, &[SECOND]);
    world.put(SECOND, "old", b"edit");
    compact_alone(&mut world, SECOND);
    assert_eq!(world.get(SECOND, "other", Scope::History).unwrap(), [b"2"]);
    with_guardians(&mut world, &[LAPTOP]);
    assert_eq!(recovered(&mut world), ["edit"]);
}

#[test]
fn a_compaction_keeps_a_replaced_write_while_only_that_ends_a_spared_value() {
    let mut world = family();
    world.put(TABLET, "old", &large("film"));
    meet(&mut world, &[TABLET, OWNER, LAPTOP]);
    world.put(LAPTOP, "old", b"over the film");
    rename(&mut world, OWNER, ("new", &large("film")), false);
    meet(&mut world, &[LAPTOP, OWNER]);
    world.put(OWNER, "old", b"note");
    ["1", "2"].into_iter().for_each(|it| _ = world.put(OWNER, "other", it.as_bytes()));
    set_guardians_metered(&mut world, true);
    with_guardians(&mut world, &[LAPTOP, OWNER]);
    compact_alone(&mut world, OWNER);
    assert_eq!(world.get(OWNER, "other", Scope::History).unwrap(), [b"2"]);
    set_guardians_metered(&mut world, false);
    with_guardians(&mut world, &[TABLET]);
    assert_eq!(recovered(&mut world), ["note"]);
}

#[test]
fn what_one_release_has_hidden_stays_hidden_while_a_later_one_waits_for_a_film() {
    let mut world = with_a_shared(&large("scan"));
    set_guardians_metered(&mut world, false);
    world.put(SECOND, "old", &large("edit"));
    with_guardians(&mut world, &[SECOND, OWNER]);
    compact_alone(&mut world, OWNER);
    // This device never has the scan's body, so it does not list it.
    let phone = world.enlist(OWNER, Role::Device, &[NEW])[0];
    world.propose(OWNER, Operation::AddDevice(phone));
    with_guardians(&mut world, &[OWNER, NEW]);
    world.put(NEW, "old", b"note");
    compact_alone(&mut world, NEW);
    with_guardians(&mut world, &[LAPTOP]);
    assert_eq!(settled(&mut world, LAPTOP), ["note"]);
    ["1", "2"].into_iter().for_each(|it| _ = world.put(NEW, "film", &large(it)));
    compact_alone(&mut world, NEW);
    set_metered(&mut world, LAPTOP, true);
    with_guardians(&mut world, &[LAPTOP]);
    let values = world.call(LAPTOP, |node| node.get(&"old".into(), Scope::Settled)).unwrap();
    assert_eq!(Vec::from_iter(values.iter().map(|it| it.bytes)), [4]);
}

#[test]
fn a_sleeper_that_has_only_half_of_a_rename_says_that_it_is_catching_up() {
    let mut world = with_a_shared(b"draft");
    set_guardians_metered(&mut world, false);
    rename(&mut world, OWNER, ("new", b"draft"), false);
    world.put(OWNER, "new", &large("scan"));
    compact_alone(&mut world, OWNER);
    set_metered(&mut world, LAPTOP, true);
    with_guardians(&mut world, &[LAPTOP]);
    world.restart(LAPTOP);
    assert_eq!(world.get(LAPTOP, "new", Scope::Latest), Err(Error::Busy(Busy::CatchingUp)));
    set_metered(&mut world, LAPTOP, false);
    with_guardians(&mut world, &[LAPTOP]);
    assert!(world.settled(LAPTOP, "new") == [large("scan")] && settled(&mut world, LAPTOP) == NONE);
}

#[test]
fn so_does_one_that_has_none_of_it_and_a_later_note_under_the_old_name() {
    for (writer, renames) in [(OWNER, 0), (TABLET, 0), (OWNER, 2)] {
        let mut world = with_a_shared(b"draft");
        set_guardians_metered(&mut world, false);
        rename(&mut world, OWNER, ("new", b"draft"), false);
        world.put(OWNER, "new", &large("scan"));
        with_guardians(&mut world, &[OWNER, writer]);
        for _ in 0..renames {
            world.put(writer, "old", b"another");
            rename(&mut world, writer, ("new", b"another"), false);
            world.put(OWNER, "new", &large("scan"));
        }
        ["first", "note"].iter().for_each(|it| _ = world.put(writer, "old", it.as_bytes()));
        with_guardians(&mut world, &[OWNER, writer]);
        compact_alone(&mut world, OWNER);
        set_metered(&mut world, LAPTOP, true);
        with_guardians(&mut world, &[LAPTOP]);
        assert_eq!(world.get(LAPTOP, "old", Scope::Latest), Err(Error::Busy(Busy::CatchingUp)));
        set_metered(&mut world, LAPTOP, false);
        with_guardians(&mut world, &[LAPTOP]);
        assert!(world.settled(LAPTOP, "new") == [large("scan")]);
        assert_eq!(settled(&mut world, LAPTOP), ["note"]);
    }
}

#[test]
fn a_sleeper_has_a_name_for_a_photo_whose_rename_comes_without_bodies_after_the_note() {
    let mut world = with_a_shared(&large("photo"));
    set_guardians_metered(&mut world, false);
    rename(&mut world, OWNER, ("new", &large("photo")), false);
    world.put(OWNER, "old", b"note");
    world.put(OWNER, "new", &bytes(1, 2_000_000));
    compact_alone(&mut world, OWNER);
    set_metered(&mut world, LAPTOP, true);
    with_guardians(&mut world, &[LAPTOP]);
    set_metered(&mut world, LAPTOP, false);
    assert_photo_keeps_a_name(&mut world);
}

/// The laptop reads after each frame, until it has the new name. The old one has a note.
fn assert_photo_keeps_a_name(world: &mut World) {
    [LAPTOP, GUARDIANS[0]].into_iter().for_each(|it| world.set_online(it, true));
    let count = |world: &mut World, key: &str| {
        world.call(LAPTOP, |node| node.get(&key.into(), Scope::Settled)).map(|it| it.len())
    };
    while count(world, "new") != Ok(1) {
        world.run_frames(1);
        let counts = ["old", "new"].map(|key| count(world, key));
        assert_ne!(counts, [Ok(1), Ok(0)], "the photo has no name");
    }
}

/// The sleeping laptop refuses each read that would show the old name, until it has an unmetered link.
fn assert_sleeper_waits(world: &mut World) {
    set_metered(world, LAPTOP, true);
    with_guardians(world, &[LAPTOP]);
    let (old, busy) = (Key::from("old"), Some(Error::Busy(Busy::CatchingUp)));
    for restarts in [false, true] {
        restarts.then(|| world.restart(LAPTOP));
        for scope in [Scope::Latest, Scope::Settled, Scope::History] {
            assert_eq!(world.get(LAPTOP, "old", scope).err(), busy);
            assert_eq!(
                world.call(LAPTOP, |node| node.list(&old.context, "", None, 9, scope)).err(),
                busy
            );
            assert_eq!(world.get(LAPTOP, "new", scope).map(|it| it.len()), Ok(0));
        }
        assert_eq!(world.call(LAPTOP, |node| node.history(&old, None, 9)).err(), busy);
        assert_eq!(world.call(LAPTOP, |node| node.changes(None, 9)).err(), busy);
    }
    set_metered(world, LAPTOP, false);
    with_guardians(world, &[LAPTOP]);
    assert_eq!(world.settled(LAPTOP, "new").len(), 1);
    assert_eq!(settled(world, LAPTOP), ["note"]);
}

#[test]
fn a_sleeper_waits_if_an_earlier_release_has_used_the_old_name_again() {
    for is_edited in [false, true] {
        let mut world = with_a_shared(b"draft");
        set_guardians_metered(&mut world, false);
        rename(&mut world, OWNER, ("new", b"draft"), false);
        with_guardians(&mut world, &[OWNER]);
        world.call(OWNER, |node| liar::earlier::put(node, &"old".into(), b"note")).unwrap();
        is_edited.then(|| world.put(OWNER, "old", b"note"));
        world.put(OWNER, "new", &large("scan"));
        compact_alone(&mut world, OWNER);
        assert_sleeper_waits(&mut world);
    }
}

#[test]
fn a_sleeper_waits_for_a_large_rename_if_the_value_was_dropped_before_a_note_could_spare_it() {
    let mut world = with_a_shared(b"draft");
    set_guardians_metered(&mut world, false);
    rename(&mut world, OWNER, ("new", b"draft"), true);
    compact_alone(&mut world, OWNER);
    let phone = world.enlist(OWNER, Role::Device, &[NEW])[0];
    world.propose(OWNER, Operation::AddDevice(phone));
    with_guardians(&mut world, &[OWNER, NEW]);
    world.put(NEW, "old", b"note");
    with_guardians(&mut world, &[NEW]);
    assert_sleeper_waits(&mut world);
}

#[test]
fn a_rename_that_comes_without_bodies_ends_no_spared_photo_before_its_replacement_has_come() {
    let mut world = with_a_shared(&large("photo"));
    set_guardians_metered(&mut world, false);
    rename(&mut world, OWNER, ("new", &large("photo")), false);
    world.put(OWNER, "old", b"note");
    with_guardians(&mut world, &[OWNER, TABLET]);
    world.put(TABLET, "new", &bytes(1, 2_000_000));
    with_guardians(&mut world, &[OWNER, TABLET]);
    compact_alone(&mut world, OWNER);
    set_metered(&mut world, LAPTOP, true);
    with_guardians(&mut world, &[LAPTOP]);
    assert_eq!(settled(&mut world, LAPTOP), ["note", "photo"]);
    set_metered(&mut world, LAPTOP, false);
    assert_photo_keeps_a_name(&mut world);
    with_guardians(&mut world, &[LAPTOP]);
    assert_eq!(settled(&mut world, LAPTOP), ["note"]);
}

#[test]
fn a_metered_sleeper_shows_the_edits_of_a_note_that_was_never_renamed() {
    let mut world = with_a_shared(b"first");
    set_guardians_metered(&mut world, false);
    for (phone, note) in [(OWNER, "second"), (TABLET, "third"), (OWNER, "last")] {
        world.put(phone, "old", note.as_bytes());
        with_guardians(&mut world, &[OWNER, TABLET]);
    }
    world.put(OWNER, "film", &large("film"));
    compact_alone(&mut world, OWNER);
    set_metered(&mut world, LAPTOP, true);
    with_guardians(&mut world, &[LAPTOP]);
    assert_eq!(settled(&mut world, LAPTOP), ["last"]);
}

/// While the metered laptop slept, an earlier release has made that many `edits`, and a compaction has run.
fn with_earlier_edits(edits: usize) -> World {
    let mut world = family();
    world.put(OWNER, "contacts", b"bob");
    world.put(OWNER, "old", b"first");
    with_guardians(&mut world, &DEVICES);
    for _ in 0..edits {
        world.call(OWNER, |node| liar::earlier::put(node, &"old".into(), b"note")).unwrap();
    }
    world.put(OWNER, "film", &large("film"));
    compact_alone(&mut world, OWNER);
    set_metered(&mut world, LAPTOP, true);
    with_guardians(&mut world, &[LAPTOP]);
    world
}

#[test]
fn a_metered_sleeper_shows_an_earlier_releases_edit_if_nothing_before_it_was_dropped() {
    let mut world = with_earlier_edits(1);
    assert_eq!(settled(&mut world, LAPTOP), ["note"]);
    world.call(LAPTOP, |node| node.changes(None, 9)).unwrap();
}

#[test]
fn a_metered_sleeper_reads_other_keys_while_one_may_have_lost_a_rename() {
    let (mut world, context) = (with_earlier_edits(3), Key::from("old").context);
    assert_eq!(world.get(LAPTOP, "contacts", Scope::Settled), Ok(vec![b"bob".into()]));
    let listed = world.call(LAPTOP, |node| node.list(&context, "c", None, 9, Scope::Settled));
    assert_eq!(listed.map(|it| it.len()), Ok(1));
}

#[test]
#[should_panic(expected = "the note waits for the film")]
fn known_issue_a_metered_sleeper_shows_a_note_that_an_earlier_release_has_edited_thrice() {
    let mut world = with_earlier_edits(3);
    assert!(world.get(LAPTOP, "old", Scope::Settled).is_ok(), "the note waits for the film");
}

#[test]
fn a_sleeper_reads_on_if_no_value_that_it_had_was_renamed_while_it_slept() {
    for is_seen in [false, true] {
        let mut world = family();
        world.put(OWNER, "old", b"draft");
        rename(&mut world, OWNER, ("new", b"draft"), false);
        world.put(OWNER, "old", b"first");
        is_seen.then(|| with_guardians(&mut world, &DEVICES));
        world.put(OWNER, "new", &large("scan"));
        world.put(OWNER, "old", b"note");
        compact_alone(&mut world, OWNER);
        set_metered(&mut world, LAPTOP, true);
        with_guardians(&mut world, &[LAPTOP]);
        assert_eq!(settled(&mut world, LAPTOP), ["note"]);
    }
}

#[test]
fn a_release_hides_a_spared_photo_only_once_its_rename_has_come() {
    let mut world = with_a_shared(&large("photo"));
    set_guardians_metered(&mut world, false);
    set_metered(&mut world, LAPTOP, true);
    rename(&mut world, OWNER, ("new", &large("photo")), false);
    world.put(OWNER, "old", b"note");
    compact_alone(&mut world, OWNER);
    with_guardians(&mut world, &[LAPTOP]);
    assert_eq!(settled(&mut world, LAPTOP), ["note", "photo"]);
}

#[test]
fn the_history_has_a_write_before_one_that_it_dismisses_by_place() {
    let mut world = family();
    world.put(TABLET, "old", &large(&format!("first{}", " ".repeat(500_000))));
    meet(&mut world, &[TABLET, OWNER]);
    world.propose(OWNER, Operation::RemoveDevice(world.peers[TABLET].key));
    set_guardians_metered(&mut world, true);
    with_guardians(&mut world, &[OWNER]);
    ["second", "third"].into_iter().for_each(|it| _ = world.put(OWNER, "old", it.as_bytes()));
    assert_eq!(shown(&mut world, OWNER, Scope::History), ["third", "second", "first"]);
}

#[test]
fn an_edit_repeats_the_hashes_of_its_ancestors_so_that_a_compaction_can_drop_those() {
    let mut world = family();
    world.put(OWNER, "old", &large("film"));
    meet(&mut world, &[OWNER, TABLET]);
    world.put(TABLET, "old", b"note");
    set_guardians_metered(&mut world, true);
    set_metered(&mut world, LAPTOP, true);
    with_guardians(&mut world, &[TABLET, LAPTOP]);
    world.put(LAPTOP, "old", b"edit");
    with_guardians(&mut world, &[LAPTOP]);
    assert_eq!(world.call(LAPTOP, Node::space).unwrap().reclaimable_bytes, 4);
}

#[test]
fn a_delete_in_a_full_journal_leaves_a_renamed_photo_its_name_and_holds_up_no_note() {
    let mut world = with_a_shared(&large("photo"));
    rename(&mut world, OWNER, ("new", &large("photo")), false);
    world.put(OWNER, "old", b"note");
    with_guardians(&mut world, &[OWNER]);
    world.set_quota(&[OWNER], 140_000);
    assert!(matches!(
        world.call(OWNER, |it| it.put(&"more".into(), b"x")),
        Err(Error::Full { .. })
    ));
    let delete = world.call(OWNER, |node| node.delete(&"old".into())).unwrap();
    world.set_quota(&[OWNER], 1 << 24);
    let later = world.put(OWNER, "later", b"note");
    with_guardians(&mut world, &[OWNER]);
    assert!(world.acked(OWNER, delete) && world.acked(OWNER, later));
    assert_eq!(settled(&mut world, OWNER), ["photo"]);
}

#[test]
fn two_values_keep_their_order_when_a_later_write_spares_one_of_them() {
    for (renamer, other) in [(OWNER, SECOND), (SECOND, OWNER)] {
        let mut world = family();
        [(OWNER, "one"), (SECOND, "two")]
            .into_iter()
            .for_each(|(phone, it)| _ = world.put(phone, "old", it.as_bytes()));
        rename(&mut world, renamer, ("new", b"value"), true);
        meet(&mut world, &[renamer, TABLET]);
        set_guardians_metered(&mut world, true);
        world.put(TABLET, "old", b"note");
        with_guardians(&mut world, &[renamer, other]);
        let before = settled(&mut world, other);
        with_guardians(&mut world, &[TABLET, other]);
        assert_eq!(settled(&mut world, other), [&["note".into()], &before[..]].concat());
    }
}

#[test]
fn a_spare_of_its_own_ancestor_puts_no_value_before_one_with_more_ancestors() {
    let mut world = with_a_shared(b"first");
    set_guardians_metered(&mut world, false);
    rename(&mut world, OWNER, ("new", b"first"), true);
    world.put(OWNER, "old", b"note");
    (0..9).for_each(|it| _ = world.put(TABLET, "other", &[it]));
    world.put(TABLET, "old", b"edit");
    with_guardians(&mut world, &[OWNER, TABLET]);
    assert_eq!(settled(&mut world, OWNER), ["edit", "note"]);
}

fn pending(world: &mut World, phone: usize) -> Vec<String> {
    let entries =
        world.call(phone, |node| node.list_pending(&"".into(), None, 9, Scope::Latest)).unwrap().0;
    entries.into_iter().map(|it| it.key.name).collect()
}

#[test]
fn a_key_is_pending_while_its_renames_delete_is() {
    let mut world = with_a_shared(&large("photo"));
    rename(&mut world, TABLET, ("new", &large("photo")), false);
    meet(&mut world, &[TABLET, OWNER]);
    world.put(OWNER, "old", b"note");
    with_guardians(&mut world, &[OWNER]);
    assert_eq!(pending(&mut world, OWNER), ["new", "old"]);
}

/// The owner holds what the tablet has saved since its removal.
fn with_orphans(save: impl FnOnce(&mut World)) -> World {
    let mut world = with_a_shared(b"own");
    world.propose(OWNER, Operation::RemoveDevice(world.peers[TABLET].key));
    save(&mut world);
    meet(&mut world, &[TABLET, LAPTOP]);
    with_guardians(&mut world, &[OWNER]);
    with_guardians(&mut world, &[OWNER, LAPTOP]);
    world
}

#[test]
fn a_key_is_pending_while_it_has_an_orphaned_delete() {
    let mut world = with_orphans(|world| {
        world.call(TABLET, |node| node.delete(&"old".into())).unwrap();
    });
    assert_eq!(pending(&mut world, LAPTOP), ["old"]);
}

#[test]
fn the_history_begins_with_what_shows() {
    let mut world = with_orphans(|world| {
        ["1", "2"].into_iter().for_each(|it| _ = world.put(TABLET, "old", it.as_bytes()));
    });
    assert_eq!(shown(&mut world, LAPTOP, Scope::Latest), ["own", "2"]);
    assert_eq!(shown(&mut world, LAPTOP, Scope::History), ["own", "2", "1"]);
}

#[test]
fn a_value_that_only_a_pending_write_has_replaced_never_comes_first() {
    let mut world = family();
    world.put(OWNER, "old", &large(&format!("first{}", " ".repeat(500_000))));
    with_guardians(&mut world, &[OWNER]);
    meet(&mut world, &[OWNER, TABLET]);
    world.put(TABLET, "old", b"second");
    set_metered(&mut world, LAPTOP, true);
    meet(&mut world, &[TABLET, LAPTOP]);
    world.put(LAPTOP, "old", b"third");
    world.propose(OWNER, Operation::RemoveDevice(world.peers[TABLET].key));
    with_guardians(&mut world, &[OWNER]);
    with_guardians(&mut world, &[OWNER, LAPTOP]);
    assert_eq!(settled(&mut world, OWNER), ["third", "first"]);
}

#[test]
fn nor_does_it_after_edits_by_a_device_that_lacks_that_write_too() {
    let mut world = family();
    world.put(TABLET, "old", &large(&format!("first{}", " ".repeat(4_000_000))));
    meet(&mut world, &[OWNER, TABLET]);
    with_guardians(&mut world, &[TABLET]);
    world.put(OWNER, "old", &large("second"));
    [OWNER, LAPTOP].into_iter().for_each(|it| world.set_online(it, true));
    while shown(&mut world, LAPTOP, Scope::Latest).is_empty() {
        world.run_frames(1);
    }
    world.only(&[]);
    assert_eq!(shown(&mut world, LAPTOP, Scope::History), ["second"], "the link is cut in time");
    world.put(LAPTOP, "old", b"third");
    [LAPTOP, SECOND].into_iter().for_each(|it| set_metered(&mut world, it, true));
    with_guardians(&mut world, &[LAPTOP, SECOND]);
    for edit in ["fourth", "fifth"] {
        world.put(SECOND, "old", edit.as_bytes());
        with_guardians(&mut world, &[TABLET, SECOND]);
        assert_eq!(settled(&mut world, TABLET), [edit, "first"]);
    }
}

#[test]
fn a_removed_devices_batch_settles_whole_if_an_earlier_release_has_edited_a_part() {
    for is_edited in [false, true] {
        let mut world = family();
        let batch = ["a", "b", "c"].map(|it| KeyEdit::Put(it.into(), b"batch".into()));
        world.call(TABLET, |node| node.apply(&batch, &[])).unwrap();
        world.put(TABLET, "later", b"note");
        meet(&mut world, &[TABLET, LAPTOP]);
        let key = if is_edited { "b" } else { "other" };
        world.call(LAPTOP, |node| liar::earlier::put(node, &key.into(), b"edit")).unwrap();
        world.propose(OWNER, Operation::RemoveDevice(world.peers[TABLET].key));
        with_guardians(&mut world, &[OWNER]);
        with_guardians(&mut world, &[OWNER, LAPTOP]);
        let counts = ["a", "c", "later"].map(|it| world.settled(OWNER, it).len());
        assert_eq!(counts, [is_edited.into(), is_edited.into(), 0]);
        assert_eq!(world.settled(OWNER, key), [b"edit"]);
    }
}

/// The tablet is removed while a batch of an index and `rest` is pending. An earlier release on the laptop has edited
/// that index, and has yet to say so.
fn with_an_edited_orphan(rest: &[KeyEdit]) -> World {
    let mut world = with_a_shared(b"will");
    set_guardians_metered(&mut world, false);
    let batch = [&[KeyEdit::Put("index".into(), b"1".into())], rest].concat();
    remove_and_edit(&mut world, &batch);
    world
}

fn remove_and_edit(world: &mut World, batch: &[KeyEdit]) {
    world.call(TABLET, |node| node.apply(batch, &[])).unwrap();
    meet(world, &[TABLET, LAPTOP]);
    world.propose(OWNER, Operation::RemoveDevice(world.peers[TABLET].key));
    with_guardians(world, &[OWNER]);
    world.call(LAPTOP, |node| liar::earlier::put(node, &"index".into(), b"edit")).unwrap();
}

fn will_renamed() -> [KeyEdit; 2] {
    [KeyEdit::Put("new".into(), b"will".into()), KeyEdit::Delete("old".into())]
}

#[test]
fn a_value_keeps_its_name_if_an_edit_settles_a_part_of_its_rename_and_the_new_name_is_discarded() {
    assert_will_outlasts_a_discard(with_an_edited_orphan(&will_renamed()));
}

#[test]
fn a_value_keeps_its_name_though_the_part_before_its_discarded_rename_has_a_swap() {
    let mut world = with_a_shared(b"will");
    set_guardians_metered(&mut world, false);
    world.put(OWNER, "a", b"first");
    world.put(OWNER, "b", b"second");
    with_guardians(&mut world, &DEVICES);
    let puts = [("a", "second"), ("b", "first"), ("index", "1")];
    let puts = puts.map(|(key, value)| KeyEdit::Put(key.into(), value.into()));
    remove_and_edit(&mut world, &[&puts[..], &will_renamed()].concat());
    assert_will_outlasts_a_discard(world);
}

/// The second device keeps or discards the orphan of `name`.
fn decide(
    world: &mut World,
    name: &str,
    choose: fn(&mut Node, &Orphan) -> Result<Head>,
) -> Result<Head> {
    world.call(SECOND, |node| {
        let orphan = node.orphans_of(&name.into())?.pop().expect("an orphan");
        choose(node, &orphan)
    })
}

fn assert_will_outlasts_a_discard(mut world: World) {
    // The second device gets the batch before any guardian has settled the edit, and then acts alone.
    with_guardians(&mut world, &[SECOND]);
    meet(&mut world, &[SECOND, LAPTOP]);
    decide(&mut world, "new", Node::discard_orphan).unwrap();
    with_guardians(&mut world, &[OWNER, LAPTOP]);
    with_guardians(&mut world, &[OWNER, SECOND, LAPTOP]);
    assert_eq!(world.settled(OWNER, "index"), [b"edit"]);
    assert_eq!(recovered(&mut world), ["will"]);
}

fn put(key: &str, value: &[u8]) -> KeyEdit {
    KeyEdit::Put(key.into(), value.into())
}

/// The second device has the tablet's `batches` as orphans. The laptop has edited a later index, which will settle them.
fn with_orphans_that_will_settle(will: &[u8], batches: &[Vec<KeyEdit>]) -> World {
    leave_orphans(mixed_family(), will, batches)
}

fn leave_orphans(family: World, will: &[u8], batches: &[Vec<KeyEdit>]) -> World {
    let mut world = share(family, will);
    set_guardians_metered(&mut world, false);
    world.put(OWNER, "other", b"list");
    with_guardians(&mut world, &DEVICES);
    for batch in batches {
        world.call(TABLET, |node| node.apply(batch, &[])).unwrap();
    }
    meet(&mut world, &[TABLET, SECOND]);
    // It is in the same lane as they are.
    remove_and_edit(&mut world, &[put("index", &[will, b"'s index"].concat())]);
    with_guardians(&mut world, &[SECOND]);
    world
}

#[test]
fn a_value_keeps_its_old_name_if_its_move_settles_after_the_new_name_was_discarded() {
    let delete = |key: &str| KeyEdit::Delete(key.into());
    let moves = [
        vec![will_renamed().into()],
        vec![vec![put("new", b"will"), put("old", b"fresh")]],
        vec![vec![put("new", b"will"), put("other", b"fresh"), put("old", b"list")]],
        vec![vec![put("step", b"will"), delete("old")], vec![put("new", b"will"), delete("step")]],
        vec![vec![put("old", b"edit")], vec![put("new", b"edit"), delete("old")]],
        vec![will_renamed().into(), vec![put("new", b"edit")], vec![put("old", b"fresh")]],
    ];
    for (case, batches) in moves.iter().enumerate() {
        let mut world = with_orphans_that_will_settle(b"will", batches);
        decide(&mut world, "new", Node::discard_orphan).unwrap();
        with_guardians(&mut world, &[OWNER, SECOND, LAPTOP]);
        assert_eq!(world.settled(OWNER, "index"), [b"edit"]);
        assert_eq!(world.settled(OWNER, "new").len(), 0);
        assert!(recovered(&mut world).contains(&"will".into()), "case {case}");
    }
}

#[test]
fn no_save_ends_an_orphaned_new_name_while_an_earlier_release_may_settle_the_move() {
    for batch in [will_renamed(), [put("new", b"will"), put("old", b"fresh")]] {
        let (mut world, new) =
            (with_orphans_that_will_settle(b"will", &[batch.into()]), Key::from("new"));
        let used_bytes = world.call(SECOND, Node::space).unwrap().used_bytes;
        for saved in [
            world.call(SECOND, |node| node.delete(&new).map(drop)),
            world.call(SECOND, |node| node.put(&new, b"note").map(drop)),
            world.call(SECOND, |node| node.put(&new, &large("film")).map(drop)),
            world.call(SECOND, |node| node.apply(&[put("a", b""), put("new", b"")], &[]).map(drop)),
        ] {
            assert!(
                matches!(&saved, Err(Error::Refused(why)) if why.contains("\"old\"")),
                "{saved:?}"
            );
        }
        assert_eq!(world.call(SECOND, Node::space).unwrap().used_bytes, used_bytes);
    }
}

#[test]
fn an_orphaned_new_name_is_free_once_either_name_is_decided_or_all_devices_have_upgraded() {
    let ways_out: [fn(&mut World); 5] = [
        |world| _ = decide(world, "new", Node::discard_orphan).unwrap(),
        |world| _ = decide(world, "old", Node::discard_orphan).unwrap(),
        |world| _ = world.put(SECOND, "old", b"edit"),
        |world| rename(world, SECOND, ("new", b"will"), false),
        |world| with_guardians(world, &[SECOND, EARLIER]),
    ];
    for way_out in ways_out {
        let mut world = with_orphans_that_will_settle(b"will", &[will_renamed().into()]);
        way_out(&mut world);
        world.put(SECOND, "new", b"note");
    }
    let mut world =
        with_orphans_that_will_settle(b"will", &[vec![put("new", b"junk"), put("old", b"")]]);
    world.put(SECOND, "new", b"note");
}

#[test]
fn a_batch_reads_no_history_of_its_own_keys_to_look_for_moves() {
    let batch = |serial: u8| Vec::from_iter((0..8).map(|it| put(&it.to_string(), &[it, serial])));
    let [unguarded, guarded] = [family(), mixed_family()].map(|mut world| {
        (0..200).for_each(|it| _ = world.call(OWNER, |node| node.apply(&batch(it), &[])).unwrap());
        let world = leave_orphans(world, b"will", &[batch(254)]);
        crate::counting::bytes_read(&world, SECOND, |node| {
            _ = node.apply(&batch(255), &[]).unwrap()
        })
    });
    assert!(guarded <= 3 * unguarded, "{guarded} bytes, against {unguarded}");
}

#[test]
#[should_panic(expected = "each key reads the whole batch")]
fn known_issue_a_batch_reads_an_orphaned_one_once_to_look_for_moves() {
    let batch = |serial: u8| Vec::from_iter((0..200).map(|it| put(&it.to_string(), &[it, serial])));
    let [unguarded, guarded] = [family(), mixed_family()].map(|family| {
        let world = leave_orphans(family, b"will", &Vec::from_iter((0..8).map(batch)));
        crate::counting::bytes_read(&world, SECOND, |node| _ = node.apply(&batch(9), &[]).unwrap())
    });
    assert!(guarded <= 3 * unguarded, "each key reads the whole batch: {guarded}, {unguarded}");
}

/// The second device discards a rename's new name. It has missed the owner's delete of the old one.
fn assert_discard_undoes_no_delete(family: World) {
    let mut world = leave_orphans(family, b"will", &[will_renamed().into()]);
    world.call(OWNER, |node| node.delete(&"old".into())).unwrap();
    with_guardians(&mut world, &[OWNER]);
    decide(&mut world, "new", Node::discard_orphan).unwrap();
    with_guardians(&mut world, &[OWNER, SECOND]);
    assert_eq!(settled(&mut world, OWNER), NONE, "the deleted value is back");
}

#[test]
fn the_discard_of_a_new_name_undoes_no_delete_of_the_old_one() {
    assert_discard_undoes_no_delete(family());
}

#[test]
#[should_panic(expected = "the deleted value is back")]
fn known_issue_a_discard_undoes_no_delete_though_a_device_has_yet_to_upgrade() {
    assert_discard_undoes_no_delete(mixed_family());
}

#[test]
fn half_a_swap_is_not_completed_together_with_a_rename_whose_new_name_may_be_deleted() {
    let mut world = with_a_shared(b"will");
    set_guardians_metered(&mut world, false);
    world.put(OWNER, "index", b"first");
    world.put(OWNER, "other", b"second");
    with_guardians(&mut world, &DEVICES);
    let swap = [put("index", b"second"), put("other", b"first")];
    remove_and_edit(&mut world, &[swap, will_renamed()].concat());
    with_guardians(&mut world, &[SECOND]);
    meet(&mut world, &[SECOND, LAPTOP]);
    assert_eq!(world.call(SECOND, |node| node.orphans_of(&"new".into())).unwrap().len(), 1);
    world.call(SECOND, |node| node.delete(&"new".into())).unwrap();
    with_guardians(&mut world, &[OWNER, LAPTOP]);
    with_guardians(&mut world, &[OWNER, SECOND, LAPTOP]);
    assert_eq!(world.settled(OWNER, "index"), [b"edit"]);
    assert_eq!(recovered(&mut world), ["will"]);
}

/// All devices have upgraded, and an edit from before that is on its way.
fn assert_old_name_outlasts(end: fn(&mut World)) {
    let mut world = leave_orphans(family(), b"will", &[will_renamed().into()]);
    end(&mut world);
    with_guardians(&mut world, &[OWNER, SECOND, LAPTOP]);
    assert_eq!(world.settled(OWNER, "index"), [b"edit"]);
    assert_eq!(recovered(&mut world), ["will"], "the value has neither name");
}

#[test]
#[should_panic(expected = "the value has neither name")]
fn known_issue_a_value_keeps_its_old_name_if_its_orphaned_new_name_is_deleted() {
    assert_old_name_outlasts(|world| {
        _ = world.call(SECOND, |it| it.delete(&"new".into())).unwrap()
    });
}

#[test]
#[should_panic(expected = "the value has neither name")]
fn known_issue_so_it_does_if_that_name_is_discarded() {
    assert_old_name_outlasts(|world| _ = decide(world, "new", Node::discard_orphan).unwrap());
}

#[test]
fn the_other_half_of_a_discarded_swap_stays_an_orphan_that_cannot_be_kept() {
    let swap = vec![put("other", b"will"), put("old", b"list")];
    let mut world = with_orphans_that_will_settle(b"will", &[swap]);
    decide(&mut world, "other", Node::discard_orphan).unwrap();
    with_guardians(&mut world, &[SECOND]);
    assert_eq!(shown(&mut world, SECOND, Scope::Latest), ["will", "list"]);
    assert_eq!(decide(&mut world, "old", Node::keep_orphan), Err(Error::Conflict));
    decide(&mut world, "old", Node::discard_orphan).unwrap();
    with_guardians(&mut world, &[OWNER, SECOND, LAPTOP]);
    assert_eq!(world.settled(OWNER, "other"), [b"list"]);
    assert_eq!(recovered(&mut world), ["will"]);
}

#[test]
fn the_discard_of_a_new_name_settles_only_behind_the_large_value_under_the_old_one() {
    for names in [&["new"][..], &["old", "new"]] {
        let rename = vec![put("new", &large("will")), KeyEdit::Delete("old".into())];
        let mut world = with_orphans_that_will_settle(&large("will"), &[rename]);
        for name in names {
            decide(&mut world, name, Node::discard_orphan).unwrap();
        }
        set_guardians_metered(&mut world, true);
        with_guardians(&mut world, &[SECOND]);
        set_guardians_metered(&mut world, false);
        with_guardians(&mut world, &[OWNER, LAPTOP]);
        let left = ["old", "new"].map(|it| world.settled(OWNER, it));
        assert_eq!(left.concat(), [large("will")], "after the discard of {names:?}");
    }
}

#[test]
fn the_last_name_of_an_acknowledged_value_is_not_discarded() {
    let mut world = with_a_shared(b"will");
    set_guardians_metered(&mut world, false);
    let batch = [put("old", b"fresh"), put("index", b"1"), put("page", b"2"), put("new", b"will")];
    remove_and_edit(&mut world, &batch);
    // No batch is completed once a part of its rest has been decided.
    with_guardians(&mut world, &[SECOND]);
    world.put(LAPTOP, "page", b"own");
    with_guardians(&mut world, &[SECOND, LAPTOP]);
    assert_eq!(settled(&mut world, SECOND), ["fresh"]);
    assert_eq!(decide(&mut world, "new", Node::discard_orphan), Err(Error::Conflict));
    decide(&mut world, "new", Node::keep_orphan).unwrap();
}

#[test]
fn a_removed_devices_swap_is_completed_if_an_edit_has_settled_its_first_half() {
    let mut world = with_a_shared(b"will");
    set_guardians_metered(&mut world, false);
    world.put(OWNER, "index", b"list");
    with_guardians(&mut world, &DEVICES);
    let swap = [("index", b"will"), ("old", b"list")];
    let swap = swap.map(|(key, value)| KeyEdit::Put(key.into(), value.into()));
    remove_and_edit(&mut world, &swap);
    with_guardians(&mut world, &[OWNER, LAPTOP]);
    let values = recovered(&mut world);
    assert!(values == ["will"] || values == ["list"], "the old name has {values:?}");
    assert_eq!(values, ["list"], "half of the swap is settled");
}

#[test]
#[should_panic(expected = "a part of the batch is settled")]
fn known_issue_a_removed_devices_rename_settles_whole_if_an_earlier_release_has_edited_its_index() {
    let mut world = with_an_edited_orphan(&will_renamed());
    with_guardians(&mut world, &[OWNER, LAPTOP]);
    assert_eq!(world.settled(OWNER, "index"), [b"edit"]);
    assert_eq!(world.settled(OWNER, "new").len(), 1, "a part of the batch is settled");
}

#[test]
#[should_panic(expected = "a part of the batch is settled")]
fn known_issue_a_removed_devices_batch_never_shows_in_part_though_an_earlier_release_has_edited_it()
{
    let mut world = with_an_edited_orphan(&[KeyEdit::Put("page".into(), b"text".into())]);
    [OWNER, LAPTOP].into_iter().chain(GUARDIANS).for_each(|it| world.set_online(it, true));
    while world.get(OWNER, "index", Scope::Settled).unwrap_or_default().is_empty() {
        world.run_frames(1);
    }
    assert_eq!(world.settled(OWNER, "page").len(), 1, "a part of the batch is settled");
}

#[test]
fn a_note_that_ends_lost_saves_can_be_dropped_once_another_device_has_replaced_it() {
    let mut world = family();
    world.put(OWNER, "old", b"lost");
    meet(&mut world, &[OWNER, LAPTOP]);
    world.peers[OWNER].disk.wipe();
    world.restart(OWNER);
    with_guardians(&mut world, &[OWNER]);
    world.put(OWNER, "old", b"note");
    meet(&mut world, &[OWNER, TABLET]);
    world.put(TABLET, "old", b"edit");
    with_guardians(&mut world, &[OWNER, TABLET]);
    assert_eq!(world.call(TABLET, Node::space).unwrap().reclaimable_bytes, 4);
    compact_alone(&mut world, TABLET);
    with_guardians(&mut world, &[LAPTOP]);
    assert_eq!(recovered(&mut world), ["edit"]);
}
