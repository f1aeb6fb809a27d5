//! What `as_of` rests on, and that nothing waits for the home.

use kinfold_core::memory::{MemoryDisk, Snapshot};

use super::*;

const DAY_S: u64 = 24 * 3600;

fn as_of(world: &mut World) -> Option<u64> {
    look_up(world, None).key_set.as_of
}

/// Whether `as_of` is from the last minutes.
fn is_fresh(world: &mut World) -> bool {
    as_of(world).is_some_and(|as_of| now_s(world) - as_of < 600)
}

#[test]
fn as_of_is_when_the_last_of_a_quorum_spoke() {
    let mut world = World::new(2);
    world.only(&[]);
    let founded = as_of(&mut world).unwrap();
    let mut woke_s = Vec::new();
    for guardian in GUARDIANS {
        world.pass(2 * DAY_S);
        woke_s.push(now_s(&world));
        world.wake(&[guardian]);
        world.only(&[]);
        let expected = woke_s.iter().nth_back(2).unwrap_or(&founded);
        assert!(as_of(&mut world).unwrap().abs_diff(*expected) < 5);
    }
    let found = look_up(&mut world, None);
    let objects =
        |days| found.objection(Duration::from_secs(days * DAY_S), now_s(&world)).is_some();
    assert!(objects(3) && !objects(5));
}

#[test]
fn words_outlast_a_restart_and_one_mailbox_is_enough() {
    let mut world = World::new(2);
    world.only(&[]);
    let before = as_of(&mut world);
    world.restart(RELAYS[0]);
    world.peers[RELAYS[1]].disk.wipe();
    world.restart(RELAYS[1]);
    assert!(before.is_some() && as_of(&mut world) == before);
}

#[test]
fn each_guardian_gives_each_mailbox_one_word_a_day_and_no_phone_gets_one() {
    let mut world = World::new(2);
    world.only(&[]);
    world.pass(DAY_S + 60);
    world.frames.clear();
    world.wake(&[2, 3, 4, 5, 6, OWNER, SECOND, 2, 3, 4]);
    assert!(is_fresh(&mut world));
    let words = world.frames.iter().map(|(_, to, it)| (to, tap::words(it, world.journal).len()));
    let words = Vec::from_iter(words.filter(|it| it.1 > 0));
    assert!(words.len() == 10 && words.iter().all(|(to, _)| RELAYS.contains(to)), "{words:?}");
}

#[test]
fn a_wake_gives_a_word_though_it_comes_earlier_than_the_day_before() {
    let mut world = World::new(2);
    for hours in [23, 8] {
        world.only(&[]);
        world.pass(hours * 3600);
        world.wake(&GUARDIANS);
        assert!(is_fresh(&mut world), "after {hours} hours");
    }
}

/// No rule can tell this guardian from one that has been switched off for those days (journal/as-of.md).
#[test]
#[should_panic = "as_of is after the removal"]
fn known_issue_as_of_stays_before_a_removal_though_a_guardians_clock_and_a_relays_were_ahead() {
    let mut world = World::new(1);
    world.only(&[]);
    for ahead_s in [10 * DAY_S as i64, -10 * DAY_S as i64] {
        [4, RELAYS[0]].iter().for_each(|it| world.peers[*it].clock_s += ahead_s);
        world.wake(if ahead_s > 0 { &[4] } else { &[] });
    }
    world.set_online(RELAYS[0], false);
    world.only(&[OWNER, 2, 3, 4]);
    remove_second(&mut world);
    world.only(&[]);
    let removed_s = now_s(&world);
    world.set_online(RELAYS[0], true);
    world.pass(11 * DAY_S);
    world.wake(&[5, 6]);
    assert!(as_of_at(&mut world, |_| {}) <= Some(removed_s), "as_of is after the removal");
}

#[test]
fn a_relay_that_is_resumed_with_its_memory_and_its_clocks_hides_no_removal_before_as_of() {
    let mut world = World::new(2);
    let opened = world.time(RELAYS[1]);
    world.reopen_as_at(RELAYS[1], opened);
    world.only(&ROSTER);
    world.set_online(RELAYS[0], false);
    let disk = world.peers[RELAYS[1]].disk.snapshot();
    world.only(&[OWNER, 2, 3, 4]);
    let asked_s = now_s(&world);
    remove_second(&mut world);
    world.only(&[]);
    world.peers[RELAYS[1]].disk.restore_data(&disk);
    world.reopen_as_at(RELAYS[1], opened);
    world.pass(2 * DAY_S);
    world.wake(&[5, 6, SECOND]);
    let set = look_up(&mut world, None).key_set;
    assert!(set.keys.len() == 2 && set.as_of.is_some_and(|it| it <= asked_s), "{set:?}");
}

#[test]
fn a_guardian_that_has_closed_gives_no_word_for_that_epoch() {
    let mut world = World::new(2);
    world.only(&[OWNER]);
    world.propose(OWNER, Operation::RemoveDevice(world.peers[SECOND].key));
    world.run();
    world.wake(&[2, 3, 4, 2, 3, 4]);
    world.only(&[]);
    let found = look_up(&mut world, None);
    assert_eq!(summary(&found), (0, 2, true, 1));
    assert!(found.doubts[0].contains("drops a device's key"), "{:?}", found.doubts);
    // Guardians 3 and 4 have closed, and so can help to a commit without another word.
    world.pass(2 * DAY_S);
    world.frames.clear();
    world.wake(&[3, 4]);
    assert!(world.frames.iter().all(|(.., it)| tap::words(it, world.journal).is_empty()));
    assert_eq!(summary(&look_up(&mut world, None)).0, 0);
}

#[test]
fn a_date_is_too_late_only_if_both_clocks_are_ahead_and_then_counts_for_nothing() {
    for ahead in [&GUARDIANS[..], &RELAYS, &[&GUARDIANS[..], &RELAYS].concat()] {
        let mut world = World::new(2);
        world.only(&[]);
        world.pass(2 * DAY_S);
        ahead.iter().for_each(|it| world.peers[*it].clock_s += 400 * DAY_S as i64);
        world.wake(&GUARDIANS);
        world.only(&[]);
        let spoke_s = now_s(&world);
        world.pass(3600);
        let found = as_of(&mut world);
        assert!(found <= Some(spoke_s) && found.is_some() == (ahead.len() < 7), "{ahead:?}");
        ahead.iter().for_each(|it| world.peers[*it].clock_s -= 400 * DAY_S as i64);
        world.pass(DAY_S);
        world.wake(&GUARDIANS);
        assert!(is_fresh(&mut world), "{ahead:?}");
    }
}

#[test]
fn a_mailbox_that_alters_or_repeats_words_gains_nothing() {
    let mut world = World::new(1);
    world.only(&[]);
    let founded = as_of_at(&mut world, |_| {}).unwrap();
    world.pass(2 * DAY_S);
    world.wake(&[2, 3]);
    world.only(&[]);
    let journal = world.journal;
    let latest = |words: &[tap::DailyWord]| *words.iter().max_by_key(|it| it.wall_s).unwrap();
    let repeated = as_of_at(&mut world, |frame| {
        tap::change_words(frame, journal, |words| words.extend([latest(words); 3]));
    });
    let redated = as_of_at(&mut world, |frame| {
        tap::change_words(frame, journal, |words| {
            let wall_s = latest(words).wall_s;
            words.iter_mut().for_each(|it| it.wall_s = wall_s);
        });
    });
    assert!(repeated.is_some_and(|it| it < founded + 600) && redated.is_none(), "{redated:?}");
}

fn as_of_at(world: &mut World, change: impl FnMut(&mut Vec<u8>)) -> Option<u64> {
    let look_up = begin(world, None);
    let inquiries = [inquire(world, &look_up, RELAYS[0], change)];
    look_up.finish(&inquiries, Some(&[])).unwrap().key_set.as_of
}

#[test]
fn a_recovery_and_a_new_key_end_at_once_while_the_whole_home_is_down() {
    let mut world = World::new(2);
    RELAYS.into_iter().for_each(|relay| world.set_online(relay, false));
    commit(&mut world, Operation::ReplaceKey);
    let recovery = world.recover(SPARE[0], &GUARDIANS);
    world.run_for(600_000);
    assert!(world.done(SPARE[0], recovery), "the recovery waits for the home");
}

#[test]
fn guardians_that_stay_online_speak_as_newcomers_and_again_each_day() {
    let mut world = World::new(2);
    let newcomers = &SPARE[..5];
    let guardians = world.enlist(OWNER, Role::Guardian, newcomers);
    let holders = Holders { threshold: 3, guardians, friends: Vec::new(), wait_s: 0 };
    world.propose(OWNER, Operation::SetHolders(holders));
    world.run_for(60_000);
    world.approve_all(&GUARDIANS);
    for _ in 0..4 {
        world.run_for(60_000);
        assert_eq!(summary(&look_up(&mut world, None)), (1, 2, true, 0));
        assert!(is_fresh(&mut world));
        world.pass(3 * DAY_S);
        world.only(newcomers);
        world.set_online(OWNER, true);
    }
}

#[test]
fn words_outlast_a_mailbox_that_starts_again_for_a_phone_that_lacks_what_it_let_go() {
    let mut world = crate::forgetting::small_relay();
    crate::forgetting::save_photos(&mut world, &ROSTER, &[]);
    world.only(&[]);
    let before = as_of_at(&mut world, |_| {});
    world.peers[SECOND].disk.wipe();
    world.restart(SECOND);
    world.wake(&[SECOND]);
    let read = world.get(SECOND, "photo-0", Scope::Settled);
    assert_eq!(read, Err(Error::Busy(Busy::CatchingUp)), "the mailbox had kept it");
    assert!(before.is_some());
    assert_eq!(as_of_at(&mut world, |_| {}), before);
}

/// Guardians 2, 3 and 4 commit a removal past the only relay, and 4 is then put back. It wakes with 5 and 6.
fn stays_before_the_removal(put_back: fn(&MemoryDisk, &Snapshot)) -> bool {
    let mut world = World::new(1);
    world.set_online(RELAYS[0], false);
    world.only(&[OWNER, 2, 3, 4]);
    let old = world.peers[4].disk.snapshot();
    remove_second(&mut world);
    world.only(&[]);
    let removed_s = now_s(&world);
    put_back(&world.peers[4].disk, &old);
    world.restart(4);
    world.set_online(RELAYS[0], true);
    world.pass(2 * DAY_S);
    world.wake(&[4, 5, 6, 4]);
    let look_up = begin(&mut world, None);
    let inquiries = [inquire(&mut world, &look_up, RELAYS[0], |_| {})];
    let set = look_up.finish(&inquiries, Some(&[])).unwrap().key_set;
    set.keys.len() == 1 || set.as_of <= Some(removed_s)
}

#[test]
fn a_guardian_whose_folders_are_put_back_past_its_closing_gives_no_word() {
    assert!(stays_before_the_removal(MemoryDisk::restore_data));
    assert!(stays_before_the_removal(MemoryDisk::restore_everything));
}

#[test]
fn a_snapshot_that_is_cut_off_from_its_closing_speaks_as_a_sleeper_does() {
    assert!(!stays_before_the_removal(MemoryDisk::restore_blocks));
}

#[test]
fn twins_that_had_different_words_are_equal_after_a_deletion() {
    use crate::cells::{TWINS, founded};
    use crate::deletion::pass_days;
    for is_away in [false, true] {
        let mut world = founded();
        world.propose(OWNER, Operation::Delete);
        world.run_for(60_000);
        world.approve_all(&GUARDIANS);
        world.run_for(60_000);
        is_away.then(|| world.set_site(2, cluster::SiteHealth::Down));
        [31, 1].into_iter().for_each(|days| pass_days(&mut world, days, &ROSTER));
        assert!(sign(&mut world, OWNER).is_err(), "it is not deleted");
        world.only(&[]);
        world.set_site(TWINS.len() - 1, cluster::SiteHealth::Up);
        world.run_for(600_000);
        assert_eq!(world.unequal_twins(cluster::Compared::All), None, "{is_away}");
    }
}
