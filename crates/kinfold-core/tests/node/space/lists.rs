//! A write lists the hashes of the pending writes and large values that it replaces (R1, R5).

use kinfold_core::limits::UNASKED_WAIT_S;
use kinfold_core::*;

use super::{DAY_S, pass_days, space};
use crate::consent::say_second_yeses;
use crate::world::*;

const TABLET: usize = SPARE[0];
const NEW: usize = SPARE[1];
const ALL: [usize; 8] = [OWNER, SECOND, TABLET, 2, 3, 4, 5, 6];

fn with_three_devices() -> World {
    let mut world = World::unfounded(1, |_| {});
    world.journal = world.found(OWNER, &[SECOND, TABLET], &GUARDIANS, 0);
    world.only(&ALL);
    world.only(&[]);
    world
}

fn latest(world: &mut World, phone: usize) -> Vec<Vec<u8>> {
    world.get(phone, "note", Scope::Latest).unwrap()
}

fn remove_tablet(world: &mut World) {
    let removal = world.propose(OWNER, Operation::RemoveDevice(world.peers[TABLET].key));
    world.only(&[&[OWNER][..], &GUARDIANS].concat());
    world.run_for(60_000);
    assert!(world.done(OWNER, removal));
}

pub fn set_metered(world: &mut World, phone: usize, is_metered: bool) {
    let set = |node: &mut Node| {
        node.set_metered(is_metered);
        Ok(())
    };
    world.call(phone, set).unwrap();
}

/// What a recovery shows, which reads only the facts that still have their bodies.
fn recovered(world: &mut World) -> Vec<Vec<u8>> {
    let recovery = world.recover(NEW, &GUARDIANS);
    world.only(&[&GUARDIANS[..], &[NEW]].concat());
    world.run_for(60_000);
    assert!(world.done(NEW, recovery));
    world.settled(NEW, "note")
}

/// The tablet's first draft is acknowledged, and its `later` ones become orphans. The second device knows
/// of neither, and has read them all.
fn with_drafts_of_which_only_the_first_settles(later: usize) -> (World, [Head; 2]) {
    let mut world = with_three_devices();
    let first = world.put(TABLET, "note", b"first");
    world.only(&[TABLET, SECOND]);
    world.only(&GUARDIANS);
    remove_tablet(&mut world);
    world.only(&[]);
    world.set_online(PHONES, false);
    let last = (0..later).map(|_| world.put(TABLET, "note", b"later")).max().unwrap();
    world.only(&[TABLET, SECOND]);
    assert!(!world.acked(SECOND, first));
    assert_eq!(latest(&mut world, SECOND), [b"later"]);
    (world, [first, last])
}

fn reconnect(world: &mut World) {
    world.only(&[]);
    world.set_online(PHONES, true);
    world.only(&ROSTER);
    world.run_for(60_000);
}

#[test]
fn an_edit_also_replaces_an_earlier_write_that_settles_without_the_later_ones() {
    for later in [1, 36, 37, 38, 39, 300] {
        let (mut world, [first, last]) = with_drafts_of_which_only_the_first_settles(later);
        let edit = world.put(SECOND, "note", b"edit");
        let next = world.put(SECOND, "note", b"next edit");
        assert!(next.seq - edit.seq <= 2, "the second edit lists all {later} again");
        reconnect(&mut world);
        assert!(world.acked(SECOND, first) && !world.acked(SECOND, last));
        for phone in [OWNER, SECOND] {
            assert_eq!(latest(&mut world, phone), [b"next edit"], "{later}");
            assert_eq!(world.status(phone).orphaned_saves, 0);
        }
        assert_eq!(recovered(&mut world), [b"next edit"]);
    }
}

#[test]
fn a_large_value_and_a_delete_replace_more_drafts_than_a_list_holds() {
    for instead in [None, Some(bytes(1, 100_000))] {
        let (mut world, _) = with_drafts_of_which_only_the_first_settles(60);
        match &instead {
            Some(value) => world.put(SECOND, "note", value),
            None => world.call(SECOND, |node| node.delete(&"note".into())).unwrap(),
        };
        reconnect(&mut world);
        assert!(world.settled(OWNER, "note") == Vec::from_iter(instead));
    }
}

#[test]
fn riders_stay_as_long_as_the_drafts_that_they_hide_and_no_longer() {
    let (mut world, _) = with_drafts_of_which_only_the_first_settles(300);
    world.put(SECOND, "note", b"edit");
    reconnect(&mut world);
    let before = world.status(GUARDIANS[0]).bytes;
    for _ in 0..2 {
        compact_as_asked(&mut world);
        assert_eq!(world.settled(OWNER, "note"), [b"edit"]);
    }
    let freed_bytes = before - world.status(GUARDIANS[0]).bytes;
    assert!(freed_bytes > 260 * 80, "{freed_bytes} of {before}");
    assert_eq!(recovered(&mut world), [b"edit"]);
}

#[test]
fn no_note_waits_for_more_stuck_versions_of_a_film_than_a_list_holds() {
    let mut world = World::new(1);
    world.put(OWNER, "note", &bytes(0, 100_000));
    world.run();
    world.set_quota(&GUARDIANS, 500_000);
    let film = world.put(OWNER, "note", &bytes(1, 2_000_000));
    (0..45).for_each(|_| _ = world.put(OWNER, "note", &bytes(2, 70_000)));
    world.put(OWNER, "note", b"small");
    let later = world.put(OWNER, "bank", b"pin");
    world.run_for(60_000);
    assert!(world.acked(OWNER, later) && !world.acked(OWNER, film));
    assert_eq!(world.settled(OWNER, "note"), [b"small"]);
}

#[test]
fn no_note_waits_for_a_film_that_the_guardians_have_no_room_for() {
    for instead in [None, Some(&b"a note"[..])] {
        let mut world = World::new(1);
        let old = world.put(OWNER, "note", &bytes(1, 100_000));
        world.run();
        world.set_quota(&GUARDIANS, 500_000);
        let film = world.put(OWNER, "note", &bytes(2, 2_000_000));
        world.run_for(60_000);
        assert!(world.acked(OWNER, old) && !world.acked(OWNER, film));
        for phone in [OWNER, SECOND] {
            let save = match instead {
                Some(value) => world.put(phone, "note", value),
                None => world.call(phone, |node| node.delete(&"note".into())).unwrap(),
            };
            let later = world.put(phone, "bank", b"pin");
            world.run_for(60_000);
            assert!(world.acked(phone, save) && world.acked(phone, later), "{instead:?}");
            assert_eq!(world.settled(phone, "note"), Vec::from_iter(instead));
        }
        world.set_quota(&GUARDIANS, 1 << 24);
        world.only(&[]);
        world.only(&ROSTER);
        assert!(world.acked(OWNER, film));
        assert_eq!(recovered(&mut world), Vec::from_iter(instead));
    }
}

/// The tablet replaces the owner's film. The second device edits that note, and never gets the film.
fn with_a_film_that_only_the_tablet_has_replaced(film_is_acknowledged: bool) -> World {
    let mut world = with_three_devices();
    set_metered(&mut world, SECOND, true);
    world.put(OWNER, "note", &bytes(1, 200_000));
    world.only(&[&[OWNER][..], if film_is_acknowledged { &GUARDIANS } else { &[] }].concat());
    world.only(&[TABLET]);
    world.put(TABLET, "note", b"tablet");
    world.only(&[TABLET, SECOND]);
    assert_eq!(world.get(SECOND, "note", Scope::History).unwrap(), [b"tablet"]);
    world.put(SECOND, "note", b"edit");
    world.only(&[]);
    set_metered(&mut world, SECOND, false);
    world
}

#[test]
fn a_replaced_write_goes_in_one_compaction_with_all_that_its_list_hides() {
    let mut world = with_a_film_that_only_the_tablet_has_replaced(false);
    world.only(&ALL);
    assert_eq!(world.settled(OWNER, "note"), [b"edit"]);
    assert_eq!(space(&mut world, OWNER).reclaimable_bytes, 200_006);
    compact(&mut world, &ALL);
    assert!(world.get(OWNER, "note", Scope::History).unwrap() == [b"edit"]);
    assert_eq!(space(&mut world, OWNER).reclaimable_bytes, 0);
    assert_eq!(recovered(&mut world), [b"edit"]);
}

#[test]
fn an_edit_does_not_vouch_for_the_list_of_a_write_that_becomes_an_orphan() {
    let mut world = with_a_film_that_only_the_tablet_has_replaced(true);
    world.peers[PHONES].disk.wipe();
    world.restart(PHONES);
    remove_tablet(&mut world);
    world.only(&ROSTER);
    world.run_for(60_000);
    let mut values = world.settled(OWNER, "note");
    values.sort_by_key(Vec::len);
    assert!(
        values == [b"edit".to_vec(), bytes(1, 200_000)],
        "a film that the editor never saw is hidden"
    );
}

/// In pages of one, and with a restart after each if it `restarts`.
fn history(world: &mut World, phone: usize, restarts: bool) -> Vec<Head> {
    let mut saves = Vec::new();
    while let [version] =
        &world.call(phone, |it| it.history(&"note".into(), saves.last(), 1)).unwrap()[..]
    {
        saves.push(version.save);
        if restarts {
            world.restart(phone);
        }
    }
    saves
}

#[test]
fn the_history_has_each_write_before_those_that_it_replaces() {
    let mut world = World::new(1);
    world.only(&[OWNER, SECOND]);
    (0..20).for_each(|_| _ = world.put(OWNER, "other", b"more ancestors"));
    let mut saves = Vec::new();
    for phone in [OWNER, OWNER, SECOND, SECOND, OWNER, SECOND] {
        saves.insert(0, world.put(phone, "note", b"value"));
        world.run();
    }
    for (phone, restarts) in [(OWNER, false), (SECOND, true)] {
        assert_eq!(history(&mut world, phone, restarts), saves);
    }
}

#[test]
fn the_history_has_each_current_value_before_any_replaced_one() {
    let mut world = World::new(1);
    world.only(&[]);
    (0..3).for_each(|_| _ = world.put(OWNER, "other", b"more ancestors"));
    let [first, second, third] = [OWNER, OWNER, SECOND].map(|it| world.put(it, "note", b"value"));
    world.only(&ROSTER);
    for (phone, restarts) in [(OWNER, false), (SECOND, true)] {
        assert_eq!(history(&mut world, phone, restarts), [second, third, first]);
    }
}

#[test]
fn a_delete_of_a_key_with_many_pending_writes_is_still_small_enough_for_a_full_journal() {
    let mut world = World::new(1);
    world.only(&[OWNER, SECOND]);
    (0..200).for_each(|_| _ = world.put(OWNER, "note", b"value"));
    world.run();
    let [with_riders, bytes] = [(); 2].map(|()| {
        let before = space(&mut world, SECOND).used_bytes;
        world.call(SECOND, |node| node.delete(&"note".into())).unwrap();
        space(&mut world, SECOND).used_bytes - before
    });
    assert!((1_000..limits::DELETE_BYTES_MAX as u64).contains(&bytes), "{bytes}");
    assert!(with_riders - bytes < 200 * (200 - 38), "{with_riders}");
    world.only(&ROSTER);
    assert!(world.settled(OWNER, "note").is_empty());
}

#[test]
fn a_journal_that_is_full_of_one_keys_pending_drafts_takes_its_delete() {
    let mut world = World::with_limits(1, |limits| limits.journal_bytes_max = super::QUOTA_BYTES);
    world.only(&[OWNER, SECOND]);
    while world.call(OWNER, |node| node.put(&"note".into(), &bytes(1, 5_000))).is_ok() {}
    world.run();
    let delete = world.call(SECOND, |node| node.delete(&"note".into())).unwrap();
    world.only(&ROSTER);
    world.run_for(60_000);
    assert!(world.acked(SECOND, delete) && world.settled(OWNER, "note").is_empty());
}

#[test]
fn a_delete_of_many_small_drafts_leaves_a_full_journal_room_for_other_deletes() {
    let mut world = World::with_limits(1, |limits| limits.journal_bytes_max = super::QUOTA_BYTES);
    world.put(OWNER, "film", &bytes(1, 100_000));
    world.run();
    world.only(&[]);
    while world.call(OWNER, |node| node.put(&"note".into(), &bytes(2, 500))).is_ok() {}
    world.only(&[OWNER, SECOND]);
    let delete = |world: &mut World, key: &str| world.call(SECOND, |node| node.delete(&key.into()));
    assert!(matches!(delete(&mut world, "note"), Err(Error::Full { .. })));
    delete(&mut world, "film").unwrap();
    world.only(&ROSTER);
    world.run_for(60_000);
    delete(&mut world, "note").unwrap();
    world.run_for(60_000);
    assert!(["film", "note"].iter().all(|key| world.settled(OWNER, key).is_empty()));
}

/// Whether the second device's edit of the owner's pending note descends from that.
fn edit_descends(world: &mut World) -> bool {
    world.only(&[OWNER, SECOND]);
    let put = world.put(OWNER, "note", b"first");
    world.run();
    world.frames.clear();
    world.put(SECOND, "note", b"edit");
    world.run();
    assert_eq!(latest(world, OWNER), [b"edit"]);
    let mut runs = world.frames.iter().flat_map(|it| tap::lineages(&it.2, world.journal));
    runs.any(|it| it.parents.contains(&put))
}

fn add_earlier(world: &mut World) -> Result<OperationId> {
    let phone = world.enlist_earlier(NEW);
    world.call(OWNER, |node| node.propose(Operation::AddDevice(phone)))
}

#[track_caller]
fn assert_too_early<T>(result: Result<T>) {
    assert!(matches!(result, Err(Error::Refused(why)) if why.contains("runs 0.9.0")));
}

#[test]
fn lists_begin_once_the_last_device_has_upgraded_and_then_no_earlier_one_is_seated() {
    let mut world = World::with_an_earlier_device(1);
    assert!(edit_descends(&mut world));
    world.only(&[&ROSTER[..], &[EARLIER]].concat());
    assert!(!edit_descends(&mut world));
    assert_too_early(add_earlier(&mut world));
}

#[test]
fn a_phone_of_an_earlier_release_recovers_and_gets_the_keys_once_it_says_that_it_reads_lists() {
    recover_to_an_earlier_release(World::new(1));
}

#[test]
fn wiped_guardians_remember_that_a_device_has_upgraded_since_it_was_seated() {
    let mut world = World::with_an_earlier_device(1);
    world.only(&[&ROSTER[..], &[EARLIER]].concat());
    recover_to_an_earlier_release(world);
}

fn recover_to_an_earlier_release(mut world: World) {
    world.put(OWNER, "note", &bytes(1, 100_000));
    world.put(OWNER, "note", b"small");
    world.run();
    let journal = world.journal;
    let link = world.call(GUARDIANS[0], |node| node.recovery_link(journal)).unwrap();
    world.only(&GUARDIANS);
    let (recovery, _) = world.call(NEW, |node| node.recover(&link)).unwrap();
    let request = world.call(NEW, liar::earlier::request).unwrap();
    for guardian in GUARDIANS {
        let question = world.call(guardian, |node| node.hand_request(&request)).unwrap();
        world.call(guardian, |node| node.answer(journal, question, true)).unwrap();
    }
    world.run_for(60_000);
    for guardian in &GUARDIANS[..3] {
        world.peers[*guardian].disk.wipe();
        world.restart(*guardian);
    }
    world.only(&GUARDIANS);
    world.run_for(60_000);
    assert!(GUARDIANS.iter().all(|it| world.status(*it).awaits_upgrade));
    world.only(&[NEW]);
    world.run_for(60_000);
    assert_eq!(world.status(NEW).phase, Phase::Recovering);
    assert!(world.get(NEW, "note", Scope::Latest).is_err());
    world.only(&[&GUARDIANS[..], &[NEW]].concat());
    world.run_for(60_000);
    assert!(world.done(NEW, recovery));
    assert_eq!(world.settled(NEW, "note"), [b"small"]);
    assert!(!world.status(GUARDIANS[0]).awaits_upgrade);
}

#[test]
fn an_only_device_adds_an_earlier_one_until_it_has_made_a_list() {
    for has_listed in [false, true] {
        let mut world = World::unfounded(1, |_| {});
        world.journal = world.found(OWNER, &[], &GUARDIANS, 0);
        world.put(OWNER, "note", &bytes(1, 100_000));
        if has_listed {
            world.put(OWNER, "note", b"small");
            assert_too_early(add_earlier(&mut world));
            continue;
        }
        world.only(&ROSTER);
        world.only(&[OWNER]);
        let addition = add_earlier(&mut world).unwrap();
        let film = world.put(OWNER, "note", &bytes(2, 100_000));
        world.put(OWNER, "note", b"small");
        world.only(&ROSTER);
        assert!(world.done(OWNER, addition));
        let mut runs = world.frames.iter().flat_map(|it| tap::lineages(&it.2, world.journal));
        assert!(runs.any(|it| it.parents.contains(&film)), "it lists while that addition is open");
    }
}

#[test]
fn a_cancelled_addition_of_an_earlier_release_holds_lists_back_while_it_can_win() {
    let mut world = World::unfounded(1, |_| {});
    world.journal = world.found(OWNER, &[], &GUARDIANS, 0);
    let film = world.put(OWNER, "note", &bytes(1, 100_000));
    world.only(&ROSTER);
    world.only(&[OWNER]);
    let addition = add_earlier(&mut world).unwrap();
    world.run();
    world.only(&[]);
    world.call(OWNER, |node| node.cancel(addition)).unwrap();
    world.put(OWNER, "note", b"small");
    world.only(&ROSTER);
    let mut runs = world.frames.iter().flat_map(|it| tap::lineages(&it.2, world.journal));
    assert!(runs.any(|it| it.parents.contains(&film)));
}

#[test]
fn an_edit_that_must_descend_settles_nothing_that_came_later_in_a_joined_run() {
    let mut world = World::with_an_earlier_device(1);
    world.only(&[]);
    let note = world.put(SECOND, "note", b"honest");
    let deletes = ["a", "b"].map(|it| KeyEdit::Delete(it.into()));
    let later = world.call(SECOND, |node| node.apply(&deletes, &[])).unwrap();
    world.put(SECOND, "iban", b"the thief's");
    world.only(&[OWNER, SECOND]);
    world.frames.clear();
    ["note", "a"].into_iter().for_each(|key| _ = world.put(OWNER, key, b"edit"));
    world.run();
    let runs = world.frames.iter().flat_map(|it| tap::lineages(&it.2, world.journal));
    let parents = runs.flat_map(|it| it.parents).filter(|it| it.log == note.log);
    assert_eq!(parents.max(), Some(note), "{later:?}");
    assert_eq!(world.get(SECOND, "a", Scope::Latest).unwrap(), [b"edit"]);
}

/// These `phones` meet until a compaction is released.
pub fn compact(world: &mut World, phones: &[usize]) {
    for wait_s in [7 * DAY_S, 21 * DAY_S, UNASKED_WAIT_S] {
        world.only(&[]);
        world.pass(wait_s);
        pass_days(world, 2, phones);
    }
    say_second_yeses(world);
    pass_days(world, 1, phones);
}

fn compact_as_asked(world: &mut World) {
    world.only(&ROSTER);
    world.propose(SECOND, Operation::Compact);
    world.run_for(60_000);
    world.approve_all(&GUARDIANS);
    world.run_for(60_000);
    compact(world, &ROSTER[1..]);
}

#[test]
fn a_device_that_has_slept_through_a_compaction_shows_no_value_that_it_dropped() {
    for forks in [false, true] {
        let mut world = with_three_devices();
        world.put(OWNER, "note", b"draft");
        world.wake(&[OWNER, TABLET]);
        world.only(&[OWNER, SECOND]);
        (0..60).for_each(|_| _ = world.put(OWNER, "note", b"later"));
        world.run();
        world.put(SECOND, "note", b"final");
        if forks {
            fork(&mut world);
        }
        compact_as_asked(&mut world);
        assert_eq!(world.get(SECOND, "note", Scope::History).unwrap(), [b"final"]);
        world.only(&ALL);
        world.run_for(60_000);
        assert_eq!(world.settled(TABLET, "note"), [b"final"], "{forks}");
        assert_eq!(latest(&mut world, TABLET), [b"final"]);
    }
}

/// The owner's phone saves a note that the second device gets. A snapshot of its disk then saves another at that position.
fn fork(world: &mut World) {
    let clone = world.peers[OWNER].disk.snapshot();
    world.put(OWNER, "forked", b"original");
    world.run();
    world.only(&[]);
    world.peers[OWNER].disk = clone.to_disk();
    world.restart(OWNER);
    world.put(OWNER, "forked", b"clone");
}

#[test]
fn a_compaction_hides_no_value_at_the_same_position_of_another_fork() {
    let mut world = with_three_devices();
    world.only(&[OWNER, SECOND]);
    let clone = world.peers[OWNER].disk.snapshot();
    world.put(OWNER, "note", b"original");
    world.only(&ALL);
    world.only(&[]);
    world.peers[OWNER].disk = clone.to_disk();
    world.restart(OWNER);
    world.put(OWNER, "note", b"clone");
    world.put(SECOND, "note", b"edit");
    world.only(&ROSTER[1..]);
    world.propose(SECOND, Operation::Compact);
    world.run_for(60_000);
    world.approve_all(&GUARDIANS);
    world.run_for(60_000);
    compact(&mut world, &ROSTER[1..]);
    assert_eq!(world.get(SECOND, "note", Scope::History).unwrap(), [b"edit"]);
    world.only(&ALL);
    world.run_for(60_000);
    for phone in [SECOND, TABLET] {
        let mut values = latest(&mut world, phone);
        values.sort();
        assert_eq!(values, [&b"clone"[..], b"edit"]);
    }
}

#[test]
fn a_deleted_film_is_freed_though_it_lists_an_orphan() {
    let mut world = with_three_devices();
    remove_tablet(&mut world);
    world.only(&[]);
    world.set_online(PHONES, false);
    world.put(TABLET, "note", b"thief");
    world.only(&[TABLET, SECOND]);
    assert_eq!(latest(&mut world, SECOND), [b"thief"]);
    world.only(&[]);
    world.put(SECOND, "note", &bytes(1, 200_000));
    world.set_online(PHONES, true);
    world.only(&ROSTER);
    world.run_for(60_000);
    world.call(SECOND, |node| node.delete(&"note".into())).unwrap();
    world.run_for(60_000);
    assert_eq!(space(&mut world, OWNER).reclaimable_bytes, 200_000);
    compact(&mut world, &ROSTER);
    assert!(world.status(GUARDIANS[0]).bytes < 10_000);
    assert!(recovered(&mut world).is_empty());
}

/// The tablet's note has replaced its film, which nobody else has, and the second device has deleted that note and
/// a pending draft. The tablet is then removed, its film arrives as an orphan, and a compaction drops what it can.
/// Returns what a recovery shows.
fn after_a_replaced_film_has_come_as_an_orphan(has_note_settled: bool) -> Vec<Vec<u8>> {
    let mut world = with_three_devices();
    set_metered(&mut world, TABLET, true);
    let film = world.put(TABLET, "note", &bytes(1, 100_000));
    let note = world.put(TABLET, "note", b"note");
    if has_note_settled {
        world.only(&ALL);
        world.only(&[]);
    }
    let draft = world.put(TABLET, "note", b"draft");
    world.only(&[TABLET, SECOND]);
    assert_eq!(world.acked(SECOND, note), has_note_settled);
    assert!(!world.acked(SECOND, draft) && !world.fact_ids(SECOND).contains(&film.fact));
    world.call(SECOND, |node| node.delete(&"note".into())).unwrap();
    world.only(&ALL);
    assert!(world.acked(SECOND, draft));
    let [awake @ .., sleeper] = GUARDIANS;
    world.only(&[&[OWNER][..], &awake].concat());
    world.propose(OWNER, Operation::RemoveDevice(world.peers[TABLET].key));
    world.run_for(60_000);
    world.only(&[]);
    world.set_online(PHONES, false);
    set_metered(&mut world, TABLET, false);
    world.only(&[TABLET, sleeper]);
    reconnect(&mut world);
    assert!(world.fact_ids(sleeper).contains(&film.fact) && !world.acked(OWNER, film));
    assert!(latest(&mut world, OWNER).is_empty());
    compact_as_asked(&mut world);
    assert!(recovered(&mut world).is_empty());
    assert!(world.fact_ids(NEW).contains(&film.fact));
    latest(&mut world, NEW)
}

#[test]
fn a_delete_repeats_the_list_of_a_settled_write_that_a_pending_one_follows() {
    assert!(after_a_replaced_film_has_come_as_an_orphan(true).is_empty(), "the film is back");
}

#[test]
#[should_panic(expected = "the film is back")]
fn known_issue_an_orphan_stays_replaced_though_a_compaction_drops_the_only_write_that_ends_it() {
    assert!(after_a_replaced_film_has_come_as_an_orphan(false).is_empty(), "the film is back");
}
