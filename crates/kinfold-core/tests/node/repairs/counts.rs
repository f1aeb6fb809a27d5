//! A parked save that is kept counts once: in the quota, in reads, and in the count of lost facts.

use super::*;

const FILM_BYTES: usize = 1_500_000;

/// Damages the run that `hit` is in, which comes before `save`. Both are pending.
fn park_behind_a_lost_save(world: &mut World, save: impl Fn(&mut World)) {
    world.only(&[]);
    let row = put_one_to_hit(world);
    save(world);
    hit(world, OWNER, RUNS, row);
}

fn assert_film_counts_once(world: &mut World) {
    meet_and_keep(world, &ROSTER);
    assert!(world.settled(SECOND, "film") == [bytes(1, FILM_BYTES)]);
    for phone in ROSTER {
        let used_bytes = world.status(phone).bytes as usize;
        assert!(used_bytes < FILM_BYTES + 50_000, "phone {phone} counts {used_bytes} bytes");
    }
}

#[test]
fn a_large_value_that_is_kept_counts_once_and_fits_where_it_did() {
    let mut world = World::with_limits(1, |limits| limits.journal_bytes_max = 2_000_000);
    park_behind_a_lost_save(&mut world, |it| _ = it.put(OWNER, "film", &bytes(1, FILM_BYTES)));
    assert_film_counts_once(&mut world);
    assert_eq!(world.status(OWNER).lost_facts, 1);
    let note = world.put(OWNER, "note", b"small");
    world.run();
    assert!(world.acked(OWNER, note));
}

#[test]
fn a_streamed_value_that_is_kept_counts_once() {
    let mut world = World::new(1);
    park_behind_a_lost_save(&mut world, |world| {
        let stream = |node: &mut Node| {
            let mut upload = node.begin_put(&"film".into())?;
            node.write(&mut upload, &bytes(1, FILM_BYTES))?;
            node.finish_put(upload)
        };
        world.call(OWNER, stream).unwrap();
    });
    assert_film_counts_once(&mut world);
}

/// How many runs are under the first prefix, which is a parked one.
fn first_parked_runs(world: &World) -> usize {
    let rows = world.peers[OWNER].disk.snapshot();
    let prefixes = Vec::from_iter(rows.rows().filter(|it| it.0[5] == RUNS).map(|it| it.0[4]));
    prefixes.iter().take_while(|it| **it == prefixes[0]).count()
}

/// The save that keeps it follows `note`, which the second damage takes.
#[test]
fn a_large_value_that_is_kept_twice_counts_once() {
    let mut world = World::unfounded(1, |_| {});
    world.journal = world.call(OWNER, Node::create_identity).unwrap();
    let guardians = world.enlist(OWNER, Role::Guardian, &GUARDIANS);
    world.put(OWNER, "note", b"early");
    park_behind_a_lost_save(&mut world, |it| _ = it.put(OWNER, "film", &bytes(1, FILM_BYTES)));
    assert_eq!(keep_orphans(&mut world, OWNER), ["film"]);
    let note = first_parked_runs(&world);
    hit(&mut world, OWNER, RUNS, note);
    assert_eq!(keep_orphans(&mut world, OWNER), ["film"]);
    let holders = Holders { guardians, friends: Vec::new(), threshold: 3, wait_s: 0 };
    world.call(OWNER, |node| node.found(&[], &holders)).unwrap();
    world.only(&ROSTER);
    assert!(world.settled(OWNER, "film") == [bytes(1, FILM_BYTES)]);
    let status = world.status(OWNER);
    assert!((status.bytes as usize) < FILM_BYTES + 50_000, "it counts {} bytes", status.bytes);
    assert_eq!(status.lost_facts, 2);
}

/// A sleeping guardian has the save that is hit, but none of those behind it.
fn lost_facts_once_the_hit_save_is_back(loses_last: bool) -> u64 {
    let mut world = World::new(1);
    world.only(&[]);
    let row = put_one_to_hit(&mut world);
    world.wake(&[OWNER, 6]);
    world.only(&[]);
    wipe_relay(&mut world);
    world.put(OWNER, "note", b"sound");
    world.put(OWNER, "photo", &bytes(1, 200_000));
    let backup = world.peers[OWNER].disk.snapshot();
    if loses_last {
        world.put(OWNER, "last", b"lost");
        world.peers[OWNER].disk.restore_data(&backup);
        world.restart(OWNER);
    }
    hit(&mut world, OWNER, RUNS, row);
    meet_and_keep(&mut world, &ROSTER[..6]);
    assert_eq!(world.status(OWNER).lost_facts, 1 + u64::from(loses_last));
    world.only(&ROSTER);
    world.run_for(60_000);
    assert_eq!(["hit", "note", "photo"].map(|key| world.settled(OWNER, key).len()), [1; 3]);
    world.status(OWNER).lost_facts
}

#[test]
fn a_damaged_save_that_comes_back_is_no_longer_lost() {
    assert_eq!([false, true].map(lost_facts_once_the_hit_save_is_back), [0, 1]);
}

/// A sleeping guardian has the save that kept it, and a backup then brings the parked rows back.
#[test]
fn a_large_value_that_is_kept_twice_around_a_restore_hides_no_copy() {
    let mut world = World::new(1);
    park_behind_a_lost_save(&mut world, |it| _ = it.put(OWNER, "film", &bytes(1, FILM_BYTES)));
    let backup = world.peers[OWNER].disk.snapshot();
    world.wake(&[OWNER, 2, 3, 4, OWNER]);
    world.only(&[]);
    assert_eq!(keep_orphans(&mut world, OWNER), ["film"]);
    world.wake(&[OWNER, 6]);
    world.only(&[]);
    wipe_relay(&mut world);
    world.peers[OWNER].disk.restore_data(&backup);
    world.restart(OWNER);
    assert_eq!(meet_and_keep(&mut world, &ROSTER[..6]), ["film"]);
    world.only(&ROSTER);
    world.run_for(60_000);
    let space = world.call(OWNER, Node::space).unwrap();
    let shown = world.settled(SECOND, "film").len() * FILM_BYTES;
    assert!(shown > 0 && space.used_bytes - space.reclaimable_bytes < shown as u64 + 50_000);
    world.put(SECOND, "film", b"edit");
    world.run();
    assert_eq!(latest(&mut world, OWNER, "film"), [b"edit"]);
}

#[test]
fn a_damaged_save_that_comes_back_after_a_killed_wake_is_no_longer_lost() {
    for after in 0..8 {
        let mut world = World::new(1);
        park_behind_a_lost_save(&mut world, |world| {
            world.wake(&[OWNER, 6]);
            world.only(&[]);
            wipe_relay(world);
            for film in 0..3 {
                world.put(OWNER, &format!("title {film}"), b"small");
                world.put(OWNER, &format!("film {film}"), &bytes(film, FILM_BYTES));
            }
        });
        world.wake(&[OWNER, 2, 3, 4]);
        wake_and_kill(&mut world, after);
        meet_and_keep(&mut world, &ROSTER[..6]);
        world.only(&ROSTER);
        assert_eq!(["hit", "title 2", "film 2"].map(|it| world.settled(OWNER, it).len()), [1; 3]);
        assert_eq!(world.status(OWNER).lost_facts, 0, "a save that is back counts as lost");
    }
}

/// The receipts come first, then the chunks, and the parked edit is in before it comes again.
#[test]
fn a_parked_run_that_is_taken_in_amid_a_fetch_is_acknowledged_in_that_wake() {
    let earlier = (0..3).map(|nth| (nth, World::with_an_earlier_device(1)));
    // Among upgraded devices the edit lists the photo, and may come without it.
    for (nth, mut world) in earlier.chain((0..2).map(|nth| (nth, World::new(1)))) {
        world.only(&[]);
        world.put(SECOND, "early", b"small");
        world.put(SECOND, "photo", &bytes(1, 70_000));
        world.put(SECOND, "photo", b"edit");
        world.wake(&[SECOND, OWNER]);
        world.wake(&[SECOND, 2, 3, 4]);
        world.only(&[]);
        hit(&mut world, OWNER, RUNS, nth);
        world.only(&[OWNER]);
        assert!(world.settled(OWNER, "photo") == [b"edit"], "run {nth}");
    }
}

#[test]
fn small_saves_among_large_ones_become_orphans_over_a_metered_link_whatever_is_killed() {
    for after in 0..8 {
        let mut world = World::new(1);
        park_behind_a_lost_save(&mut world, |world| {
            for film in 0..3 {
                world.put(OWNER, &format!("film {film}"), &bytes(film, FILM_BYTES));
                world.put(OWNER, &format!("title {film}"), b"small");
            }
        });
        world.peers[OWNER].metered = true;
        world.restart(OWNER);
        world.wake(&[OWNER, 2, 3, 4]);
        wake_and_kill(&mut world, after);
        meet_and_keep(&mut world, &ROSTER);
        assert_eq!(world.settled(SECOND, "title 2"), [b"small"], "killed after {after} syncs");
    }
}

/// Only the first chunk of the film names the draft.
#[test]
fn a_small_value_that_a_large_one_replaced_is_no_orphan() {
    let mut world = World::new(1);
    park_behind_a_lost_save(&mut world, |world| {
        world.put(OWNER, "note", b"small");
        world.put(OWNER, "film", b"draft");
        world.put(OWNER, "film", &bytes(1, FILM_BYTES));
    });
    world.only(&ROSTER);
    assert_eq!(world.status(OWNER).orphaned_saves, 2);
    assert_film_counts_once(&mut world);
    assert_eq!(world.get(SECOND, "film", Scope::History).unwrap().len(), 1);
}

#[test]
fn the_history_has_the_orphans_behind_a_damaged_save() {
    let mut world = World::new(1);
    world.put(OWNER, "will", b"old");
    world.only(&ROSTER);
    world.only(&[]);
    let lost = put_one_to_hit(&mut world);
    world.put(OWNER, "will", b"new");
    world.put(OWNER, "pin", b"1234");
    hit(&mut world, OWNER, RUNS, lost);
    world.only(&ROSTER);
    world.run_for(60_000);
    assert_eq!(world.get(OWNER, "will", Scope::History).unwrap(), [b"new", b"old"]);
    let listed = world.call(OWNER, |node| node.list("", "", None, 9, Scope::History)).unwrap();
    assert_eq!(Vec::from_iter(listed.iter().map(|it| &it.key.name)), ["pin", "will"]);
    let kinfold_core::Entry { key, versions, .. } = &listed[1];
    for (at, after) in versions.iter().enumerate() {
        let rest = world.call(OWNER, |node| node.history(key, Some(&after.save), 9));
        assert_eq!(rest.unwrap(), versions[at + 1..]);
    }
}

#[test]
fn the_history_has_another_devices_later_values_before_an_orphan_behind_a_damaged_save() {
    let mut world = World::new(1);
    world.put(OWNER, "will", b"1");
    world.only(&ROSTER);
    park_behind_a_lost_save(&mut world, |it| _ = it.put(OWNER, "will", b"2"));
    world.only(&ROSTER);
    for (will, history) in [(b"3", &b"321"[..]), (b"4", b"4231")] {
        world.run_for(60_000);
        world.put(SECOND, "will", will);
        world.run_for(60_000);
        assert_eq!(world.get(OWNER, "will", Scope::History).unwrap().concat(), history);
    }
}

#[test]
fn the_history_has_an_orphan_before_the_value_that_it_replaced_whatever_the_clocks_say() {
    let mut world = World::new(1);
    world.peers[SECOND].clock_s = 600;
    world.put(SECOND, "will", b"1");
    world.only(&ROSTER);
    world.put(OWNER, "note", b"follows the will");
    world.only(&ROSTER);
    park_behind_a_lost_save(&mut world, |it| _ = it.put(OWNER, "will", b"2"));
    world.only(&ROSTER);
    assert_eq!(world.get(OWNER, "will", Scope::History).unwrap().concat(), b"21");
}
