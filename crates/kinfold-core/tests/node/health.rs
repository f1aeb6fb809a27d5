//! What a device says about whether its owner could recover, and on what evidence.

use kinfold_core::*;

use crate::world::*;

const DAY_S: u64 = 24 * 3600;

fn health(world: &mut World) -> Health {
    world.call(OWNER, Node::health).unwrap()
}

/// How many guardians have met a challenge of the last hour.
fn fresh_proofs(world: &mut World) -> usize {
    let guardians = health(world).guardians;
    let since_s = 1_800_000_000 + world.now_ms() / 1000 - 3600;
    guardians.iter().filter(|guardian| guardian.proved_s >= Some(since_s)).count()
}

fn sleep(world: &mut World, seconds: u64) {
    world.only(&[]);
    world.run_for(seconds * 1000);
}

#[test]
fn a_new_identity_is_unknown_until_its_guardians_first_wakes_and_then_recoverable() {
    let mut world = World::unfounded(2, |_| {});
    world.call(OWNER, Node::create_identity).unwrap();
    assert_eq!(health(&mut world).recoverable, Some(false), "a draft has no guardians");
    world.journal = world.found(OWNER, &[], &GUARDIANS, 0);
    for wakes in [&[][..], &[OWNER], &[2, 3, OWNER]] {
        world.wake(wakes);
        let health = health(&mut world);
        assert_eq!((health.recoverable, health.evidence_age_s), (None, None));
    }
    world.wake(&[4, OWNER]);
    let health = health(&mut world);
    assert_eq!(health.recoverable, Some(true));
    assert!(health.evidence_age_s.unwrap() < 60);
}

#[test]
fn daily_wakes_keep_it_recoverable_and_three_days_without_a_quorum_make_it_unknown() {
    let mut world = World::new(2);
    world.put(OWNER, "note", b"hello");
    for day in 0..20 {
        sleep(&mut world, DAY_S - 3600 + 7200 * (day % 2));
        assert_eq!(health(&mut world).recoverable, Some(true), "before the wake of day {day}");
        world.wake(&[OWNER, 2, 3, 4, 5, 6]);
    }
    for day in 1..=40 {
        sleep(&mut world, DAY_S);
        world.wake(&[OWNER, 2, 3]);
        let health = health(&mut world);
        assert_eq!(health.recoverable, (day < 3).then_some(true), "on day {day}");
        assert_eq!(health.evidence_age_s.unwrap() / DAY_S, day);
    }
    world.wake(&[6, OWNER]);
    assert_eq!(health(&mut world).recoverable, Some(true));
}

#[test]
fn three_lost_seats_make_it_not_recoverable_however_fresh_their_proofs() {
    let mut world = World::new(2);
    for (guardian, recoverable) in [(2, true), (3, true), (4, false)] {
        let backup = world.peers[guardian].disk.snapshot();
        world.peers[guardian].disk.restore_everything(&backup);
        world.restart(guardian);
        world.run();
        assert_eq!(health(&mut world).recoverable, Some(recoverable));
    }
    assert_eq!(health(&mut world).evidence_age_s, None);
}

#[test]
fn guardians_prove_that_they_hold_the_data_and_one_that_is_away_does_not() {
    let mut world = World::new(2);
    world.put(OWNER, "photo", &bytes(1, 300_000));
    world.run();
    sleep(&mut world, 4 * DAY_S);
    world.only(&[OWNER, 2, 3]);
    assert_eq!((health(&mut world).recoverable, fresh_proofs(&mut world)), (None, 2));
    world.wake(&[6, OWNER]);
    assert_eq!((health(&mut world).recoverable, fresh_proofs(&mut world)), (Some(true), 3));
}

#[test]
fn a_guardian_that_lacks_only_the_newest_save_proves_nothing_until_it_has_it() {
    let mut world = World::unfounded(1, |_| {});
    world.journal = world.found(OWNER, &[SECOND, SPARE[0]], &GUARDIANS, 0);
    world.only(&(0..PHONES).collect::<Vec<_>>());
    for device in [OWNER, SECOND, SPARE[0]] {
        world.put(device, &format!("film {device}"), &bytes(1, 10_000_000));
        (0..200).for_each(|note| _ = world.put(device, &format!("note {note}"), b"old"));
        world.run();
    }
    let meter = |world: &mut World, metered| {
        world.peers[6].node.as_mut().unwrap().set_metered(metered);
        world.run();
    };
    meter(&mut world, true);
    world.put(OWNER, "photo", &bytes(2, 100_000));
    world.run_for(2 * 3_600_000);
    world.call(OWNER, Node::check_health).unwrap();
    for (metered, proofs) in [(true, 4), (false, 5)] {
        meter(&mut world, metered);
        assert_eq!(fresh_proofs(&mut world), proofs);
    }
}

#[test]
fn setting_the_clock_back_makes_no_proof_younger() {
    let mut world = World::new(2);
    sleep(&mut world, 10 * DAY_S);
    world.peers[OWNER].clock_s = -10 * DAY_S as i64;
    world.restart(OWNER);
    let health = health(&mut world);
    assert_eq!((health.recoverable, health.evidence_age_s.unwrap() / DAY_S), (None, 10));
}

#[test]
fn old_proofs_in_a_data_folder_that_was_put_back_do_not_pass_for_new_ones() {
    let mut world = World::new(0);
    sleep(&mut world, 10 * DAY_S);
    let backup = world.peers[OWNER].disk.snapshot();
    world.only(&[OWNER, SECOND]);
    world.only(&[]);
    world.peers[OWNER].disk.restore_data(&backup);
    world.restart(OWNER);
    let health = health(&mut world);
    assert_eq!((health.recoverable, health.evidence_age_s.unwrap() / DAY_S), (None, 10));
}

fn troubles(world: &mut World) -> Vec<Trouble> {
    health(world).guardians.iter().filter_map(|guardian| guardian.trouble).collect()
}

#[test]
fn a_data_folder_from_before_three_seats_were_lost_does_not_make_it_recoverable() {
    let mut world = World::new(2);
    let folder = world.peers[OWNER].disk.snapshot();
    for guardian in [2, 3, 4] {
        let backup = world.peers[guardian].disk.snapshot();
        world.peers[guardian].disk.restore_everything(&backup);
        world.restart(guardian);
    }
    world.run();
    world.only(&[]);
    world.peers[OWNER].disk.restore_data(&folder);
    world.restart(OWNER);
    assert_eq!(health(&mut world).recoverable, None);
    world.wake(&[OWNER]);
    assert_eq!(health(&mut world).recoverable, Some(false));
}

#[test]
fn an_old_data_folder_makes_no_guardian_silent() {
    for days_in_use in [0..9, 8..9] {
        let mut world = World::new(1);
        let folder = world.peers[OWNER].disk.snapshot();
        for day in 0..9 {
            sleep(&mut world, DAY_S);
            world.wake(&GUARDIANS);
            world.wake(if days_in_use.contains(&day) { &[OWNER] } else { &[] });
        }
        world.only(&[]);
        world.peers[OWNER].disk.restore_data(&folder);
        world.restart(OWNER);
        world.wake(&[OWNER]);
        assert_eq!(troubles(&mut world), []);
    }
}

#[test]
fn nor_does_it_end_a_guardians_silence() {
    let mut world = World::new(1);
    world.only(&[OWNER]);
    world.call(OWNER, Node::check_health).unwrap();
    let folder = world.peers[OWNER].disk.snapshot();
    for _ in 0..10 {
        world.wake(&[2, 3, 4, 5, OWNER]);
        sleep(&mut world, DAY_S);
    }
    world.wake(&[2, 3, 4, 5, OWNER]);
    assert_eq!(troubles(&mut world), [Trouble::Silent]);
    world.only(&[]);
    world.peers[OWNER].disk.restore_data(&folder);
    world.restart(OWNER);
    world.wake(&[OWNER]);
    assert_eq!(troubles(&mut world), [Trouble::Silent]);
}

#[test]
fn setting_the_clock_makes_no_guardian_silent() {
    for days in [-40, -8, 8, 40] {
        let mut world = World::new(1);
        world.only(&[OWNER]);
        world.call(OWNER, Node::check_health).unwrap();
        world.only(&[]);
        world.peers[OWNER].clock_s = days * DAY_S as i64;
        assert_eq!(troubles(&mut world), [], "{days}");
    }
}

#[test]
fn a_new_key_makes_no_guardian_silent_and_is_followed_by_a_challenge() {
    let mut world = World::new(1);
    world.only(&[OWNER]);
    world.call(OWNER, Node::check_health).unwrap();
    world.propose(OWNER, Operation::ReplaceKey);
    world.run();
    world.only(&GUARDIANS);
    sleep(&mut world, 8 * DAY_S);
    world.wake(&[OWNER]);
    assert_eq!(troubles(&mut world), []);
    world.wake(&[2, 3, 4, OWNER]);
    assert_eq!(health(&mut world).recoverable, Some(true));
}

#[test]
fn a_proof_from_after_a_copy_reported_the_seat_lost_outweighs_that() {
    let mut world = World::new(1);
    world.only(&[]);
    let (original, copy) = (world.peers[2].disk.clone(), world.peers[2].disk.snapshot());
    world.peers[2].disk = copy.to_disk();
    world.peers[2].disk.restore_everything(&copy);
    world.restart(2);
    world.wake(&[2, OWNER]);
    assert_eq!(troubles(&mut world), [Trouble::SeatLost]);
    world.only(&[]);
    world.peers[2].disk = original;
    world.restart(2);
    world.wake(&[OWNER, 2, OWNER]);
    assert_eq!(troubles(&mut world), []);
    // The original is lost too, and says so although there is a report already.
    world.peers[2].disk.restore_everything(&copy);
    world.restart(2);
    world.wake(&[2, OWNER]);
    assert_eq!(troubles(&mut world), [Trouble::SeatLost]);
}

#[test]
fn an_original_outweighs_each_report_of_its_copy_until_it_is_lost_itself() {
    for phone in [SECOND, GUARDIANS[0]] {
        let mut world = World::new(1);
        world.only(&[]);
        let (original, copy) =
            (world.peers[phone].disk.clone(), world.peers[phone].disk.snapshot());
        for is_copy in [true, false, true, false, true] {
            world.peers[phone].disk = if is_copy { copy.to_disk() } else { original.clone() };
            if is_copy {
                world.peers[phone].disk.restore_everything(&copy);
            }
            world.restart(phone);
            world.wake(&[phone, OWNER]);
            assert_eq!(world.status(OWNER).members.iter().any(|it| it.needs_seat), is_copy);
        }
    }
}

#[test]
fn no_proof_from_before_a_reboot_makes_it_recoverable() {
    let mut world = World::new(1);
    world.only(&[]);
    world.peers[OWNER].node = None;
    world.pass(10 * DAY_S);
    world.peers[OWNER].clock_s = -10 * DAY_S as i64;
    world.reboot(&[OWNER], 0);
    assert_eq!(health(&mut world).recoverable, None);
    world.wake(&[OWNER, 2, 3, 4, OWNER]);
    assert_eq!(health(&mut world).recoverable, Some(true));
}

#[test]
fn no_earlier_proof_passes_for_an_answer_to_a_check() {
    let mut world = World::new(1);
    let met =
        |world: &mut World| health(world).guardians.iter().filter(|it| it.has_met_last).count();
    assert_eq!(met(&mut world), 5);
    world.only(&[]);
    world.peers[OWNER].clock_s = -3600;
    world.call(OWNER, Node::check_health).unwrap();
    assert_eq!(met(&mut world), 0);
    world.wake(&[OWNER, 2, 3, OWNER]);
    assert_eq!(met(&mut world), 2);
}

fn each_trouble(world: &mut World) -> Vec<Option<Trouble>> {
    let guardians = health(world).guardians;
    let of = |phone: usize| guardians.iter().find(|it| it.phone == world.peers[phone].key).unwrap();
    GUARDIANS.map(|phone| of(phone).trouble).into()
}

fn set_room(world: &mut World, phone: usize, bytes: u64) {
    world.peers[phone].config.limits.total_bytes_max = bytes;
    world.restart(phone);
}

#[test]
fn a_full_guardian_does_not_count_for_a_recovery() {
    for (full, is_acked) in [(&[2, 3, 4][..], false), (&[2], true)] {
        let mut world = World::new(1);
        full.iter().for_each(|phone| set_room(&mut world, *phone, 200_000));
        world.run();
        let photo = world.put(OWNER, "photo", &bytes(1, 900_000));
        world.run_for(60_000);
        assert_eq!(world.acked(OWNER, photo), is_acked);
        for lost in [5, 6] {
            let disk = world.peers[lost].disk.snapshot();
            world.peers[lost].disk.restore_everything(&disk);
            world.restart(lost);
        }
        world.run_for(60_000);
        assert_eq!(each_trouble(&mut world)[3..], [Some(Trouble::SeatLost); 2]);
        assert_eq!(health(&mut world).recoverable, None);
    }
}

#[test]
fn full_guardians_are_shown_until_they_hold_what_is_offered() {
    const FULL: Option<Trouble> = Some(Trouble::Full);
    for are_online in [false, true] {
        let mut world = World::new(2);
        [2, 3, 4].into_iter().for_each(|phone| set_room(&mut world, phone, 400_000));
        world.run();
        let round = |world: &mut World| match are_online {
            true => world.run_for(60_000),
            false => world.wake(&[OWNER, 2, 3, 4, 5, 6, OWNER]),
        };
        let mut last = None;
        for photo in 0..5 {
            last = Some(world.put(OWNER, &format!("photo{photo}"), &bytes(photo, 300_000)));
            round(&mut world);
        }
        for _ in 0..3 {
            assert_eq!(each_trouble(&mut world), [FULL, FULL, FULL, None, None]);
            let health = health(&mut world);
            assert!(health.lacks_room && health.margin == Margin::Whole, "{health:?}");
            round(&mut world);
        }
        set_room(&mut world, 2, 40_000_000);
        round(&mut world);
        assert_eq!(each_trouble(&mut world), [None, FULL, FULL, None, None]);
        assert!(!health(&mut world).lacks_room && world.acked(OWNER, last.unwrap()));
    }
}

#[test]
fn a_device_that_is_catching_up_calls_no_sound_guardian_silent() {
    let mut world = World::new(2);
    world.put(OWNER, "photo", &bytes(1, 300_000));
    world.run();
    sleep(&mut world, DAY_S + 60);
    world.wake(&[OWNER, 2, 3, 4, 5, 6]);
    world.peers[OWNER].disk.wipe();
    world.peers[OWNER].metered = true;
    world.restart(OWNER);
    for day in 0..35 {
        sleep(&mut world, DAY_S + 60);
        world.wake(&[OWNER, 2, 3, 4, 5, 6]);
        assert_eq!(world.status(OWNER).phase, Phase::CatchingUp);
        assert_eq!(each_trouble(&mut world), [None; 5], "on day {day}");
    }
}

#[test]
fn each_lost_guardian_narrows_the_margin_and_the_app_is_told() {
    let mut world = World::new(2);
    for (lost, margin) in [Margin::Whole, Margin::Reduced, Margin::NoneToSpare, Margin::QuorumGone]
        .into_iter()
        .enumerate()
    {
        for _ in 0..9 {
            sleep(&mut world, DAY_S + 60);
            world.peers[OWNER].events.clear();
            world.wake(&[&[OWNER], &GUARDIANS[lost..]].concat());
        }
        assert_eq!(health(&mut world).margin, margin);
        let told =
            world.peers[OWNER].events.iter().filter(|it| matches!(it, Event::GuardiansLost(_)));
        assert!(told.eq((lost > 0).then_some(&Event::GuardiansLost(margin))));
    }
}

#[test]
fn a_device_that_has_slept_for_months_counts_no_guardian_as_lost() {
    let mut world = World::new(2);
    world.run();
    sleep(&mut world, 100 * DAY_S);
    world.wake(&[OWNER]);
    assert_eq!(health(&mut world).margin, Margin::Whole);
}

#[test]
fn a_device_is_leaving_from_when_its_removal_is_asked_for() {
    let mut world = World::new(2);
    let other = world.peers[SECOND].key;
    let leaving = |world: &mut World, phone| {
        let members = world.status(phone).members.into_iter();
        let is_told = world.peers[phone].events.contains(&Event::Leaving(other));
        (Vec::from_iter(members.filter(|it| it.leaving).map(|it| it.phone)), is_told)
    };
    world.only(&[]);
    world.propose(OWNER, Operation::RemoveDevice(other));
    assert_eq!(leaving(&mut world, OWNER), (vec![other], true));
    assert_eq!(leaving(&mut world, SECOND), (vec![], false));
    world.wake(&[OWNER, SECOND]);
    assert_eq!(leaving(&mut world, SECOND), (vec![other], true));
    world.only(&[OWNER, 2, 3, 4]);
    world.run();
    assert_eq!(leaving(&mut world, OWNER).0, []);
}

#[test]
fn guardians_that_lack_a_photo_on_a_metered_link_are_neither_silent_nor_proved() {
    let mut world = World::new(2);
    world.only(&[OWNER, 2, 3, 4]);
    world.put(OWNER, "photo", &bytes(1, 200_000));
    world.run();
    world.only(&[]);
    for phone in [5, 6] {
        world.peers[phone].metered = true;
        world.restart(phone);
    }
    for _ in 0..32 {
        sleep(&mut world, DAY_S + 60);
        world.wake(&[OWNER, 2, 3, 5, 6, OWNER]);
    }
    assert_eq!(each_trouble(&mut world), [None, None, Some(Trouble::Silent), None, None]);
    let health = health(&mut world);
    assert_eq!((health.margin, health.recoverable), (Margin::Reduced, None));
    assert_eq!(fresh_proofs(&mut world), 2);
    let complete = world.call(OWNER, |node| Ok(node.complete_as_of())).unwrap();
    assert!(complete.unwrap().age_s < 3600);
}

#[test]
fn guardians_that_have_long_been_full_still_count_as_full() {
    const FULL: Option<Trouble> = Some(Trouble::Full);
    let mut world = World::new(2);
    let fill = |world: &mut World, phones: &[usize], name| {
        phones.iter().for_each(|phone| set_room(world, *phone, 400_000));
        world.put(OWNER, name, &bytes(1, 1_000_000));
        world.wake(&[OWNER, 2, 3, 4, 5, 6, OWNER]);
    };
    fill(&mut world, &[2, 3], "first");
    for _ in 0..10 {
        sleep(&mut world, DAY_S + 60);
        world.wake(&[OWNER, 2, 3, 4, 5, 6, OWNER]);
    }
    assert_eq!(each_trouble(&mut world), [FULL, FULL, None, None, None]);
    assert!(!health(&mut world).lacks_room);
    fill(&mut world, &[4], "second");
    assert!(health(&mut world).lacks_room);

    let journal = world.journal;
    world.call(2, |node| node.resign(journal)).unwrap();
    world.wake(&[2, OWNER]);
    assert_eq!(each_trouble(&mut world), [Some(Trouble::Resigned), FULL, FULL, None, None]);
    assert!(health(&mut world).lacks_room);
}

#[test]
fn a_clock_that_was_ahead_dates_no_proof_and_no_completeness_in_the_future() {
    let mut world = World::new(2);
    world.only(&[]);
    world.peers[OWNER].clock_s = 30 * DAY_S as i64;
    world.wake(&[OWNER, 2, 3, 4, 5, 6, OWNER]);
    let answered_s = 1_800_000_000 + world.now_ms() / 1000;
    world.peers[OWNER].clock_s = 0;
    for days in [0, 31] {
        sleep(&mut world, days * DAY_S);
        let complete = world.call(OWNER, |node| Ok(node.complete_as_of())).unwrap();
        assert!(complete.unwrap().wall_s <= answered_s);
        let guardians = health(&mut world).guardians;
        assert!(guardians.iter().all(|it| it.proved_s.unwrap() <= answered_s));
    }
}

#[test]
fn a_guardian_whose_disk_was_full_says_so_before_it_fetches_and_takes_that_back_with_room() {
    let mut world = World::new(1);
    world.only(&[OWNER]);
    world.put(OWNER, "photo", &bytes(1, 300_000));
    world.run();
    world.only(&[]);
    // A metered link keeps the photo away, as a disk without room for it would.
    for (metered, trouble) in [(true, Some(Trouble::Full)), (false, None)] {
        world.peers[2].metered = metered;
        world.restart(2);
        world.peers[2].node.as_mut().unwrap().note_full_disk();
        world.wake(&[2, OWNER]);
        assert_eq!(each_trouble(&mut world), [trouble, None, None, None, None]);
    }
}
