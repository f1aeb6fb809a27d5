//! Nothing is destroyed without the devices' consent, or else a second yes (R17, R18).

mod loose_ends;
mod noes;
mod waiting_period;

use kinfold_core::*;

use crate::deletion::pass_days;
use crate::world::*;

const YES: [usize; 3] = [2, 3, 4];
const ALONE: [usize; 6] = [OWNER, 2, 3, 4, 5, 6];
const THIEFS: usize = SPARE[0];
const QUOTA_BYTES: usize = 1 << 20;
const PHOTO_BYTES: usize = 100_000;

/// The app reads on each of `phones` that is a device.
pub fn use_apps(world: &mut World, phones: &[usize]) {
    for &phone in phones {
        if world.own(phone) == Some(world.journal) {
            _ = world.get(phone, "anything", Scope::Latest);
        }
    }
}

/// The guardians say yes to each release or end that they are asked about.
pub fn say_second_yeses(world: &mut World) {
    for guardian in YES {
        for question in second_questions(world, guardian) {
            world.call(guardian, |node| node.answer(question.journal, question.id, true)).unwrap();
        }
    }
    world.run_for(60_000);
}

/// `device` asks for `operation`, and the guardians that are online say yes.
pub fn agree(world: &mut World, device: usize, operation: Operation) {
    let id = world.propose(device, operation);
    world.run_for(60_000);
    world.approve_all(&YES);
    world.run_for(60_000);
    assert!(world.done(device, id), "{:?}", world.operation(device, id));
}

/// Has the guardians deal again, after which all present devices count.
pub fn deal(world: &mut World, device: usize) {
    let holders = world.call(device, Node::holders).unwrap();
    agree(world, device, Operation::SetHolders(holders));
}

fn second_questions(world: &mut World, phone: usize) -> Vec<Question> {
    let mut asked = world.call(phone, Node::questions).unwrap();
    asked.retain(|it| matches!(it.subject, Subject::Release { .. } | Subject::End));
    asked
}

fn founded(devices: &[usize]) -> World {
    let mut world = World::unfounded(1, |limits| limits.journal_bytes_max = QUOTA_BYTES as u64);
    world.journal = world.found(OWNER, devices, &GUARDIANS, 0);
    world.only(&Vec::from_iter(0..PHONES));
    world
}

/// Overwrites a photo beside `live_bytes` of other data, and waits until a compaction names it.
fn overwrite(world: &mut World, live_bytes: usize, phones: &[usize]) {
    world.put(OWNER, "kept", &bytes(2, live_bytes));
    world.put(OWNER, "photo", &bytes(1, PHOTO_BYTES));
    world.put(OWNER, "photo", b"overwritten");
    [0, 8].into_iter().for_each(|days| wake_unused(world, days, phones));
    assert_eq!(world.call(OWNER, Node::space).unwrap().waiting_bytes, PHOTO_BYTES as u64);
}

fn wake_unused(world: &mut World, days: u64, phones: &[usize]) {
    world.only(&[]);
    world.pass(days * 24 * 3600 + 10);
    world.only(phones);
    world.run_for(60_000);
}

fn has_photo(world: &mut World) -> bool {
    let held_bytes = world.status(2).bytes;
    let kept = world.settled(OWNER, "kept")[0].len();
    held_bytes > (kept + PHOTO_BYTES) as u64
}

fn add_device(world: &mut World, device: usize) {
    let phone = world.enlist(OWNER, Role::Device, &[device])[0];
    agree(world, OWNER, Operation::AddDevice(phone));
}

/// Each device's name, and whether it is new, removed, silent and objects.
fn marks(question: &Question) -> Vec<(&str, [bool; 4])> {
    let marks = |it: &DeviceNote| [it.is_new, it.is_removed, it.is_silent, it.objects];
    question.devices.iter().map(|it| (it.name.as_str(), marks(it))).collect()
}

pub fn causes(world: &mut World, phone: usize) -> Vec<Cause> {
    world.only(&[]);
    world.wake(&[phone]);
    let outcome = world.call(phone, |node| Ok(node.outcome())).unwrap();
    outcome.shortfalls.iter().map(|it| it.cause).collect()
}

#[test]
fn a_lone_device_frees_nothing_and_troubles_nobody_below_three_fifths_of_the_quota() {
    let mut world = founded(&[]);
    overwrite(&mut world, QUOTA_BYTES / 2 - 10_000, &ALONE);
    [91, 30, 400].into_iter().for_each(|days| pass_days(&mut world, days, &ALONE));
    assert!(has_photo(&mut world) && second_questions(&mut world, 2).is_empty());
    assert!(!world.call(OWNER, Node::space).unwrap().frees_unasked);

    world.put(OWNER, "more", &bytes(3, 20_000));
    world.run();
    let question = second_questions(&mut world, 2).remove(0);
    assert_eq!(question.subject, Subject::Release { waits: vec![1], facts: 3 });
    assert!(world.peers[2].events.contains(&Event::Asked(world.journal)));
    assert_eq!(world.status(OWNER).release_code, Some(question.code.clone()));
    let told = |world: &World| {
        let told = Event::YesesNeeded { code: question.code.clone() };
        world.peers[OWNER].events.iter().filter(|it| **it == told).count()
    };
    for (days, count) in [(0, 1), (1, 2), (13, 3)] {
        pass_days(&mut world, days, &ALONE);
        assert_eq!(told(&world), count);
    }
    say_second_yeses(&mut world);
    assert!(!has_photo(&mut world) && world.status(OWNER).release_code.is_none());
}

#[test]
fn a_device_in_a_drawer_is_no_witness_until_it_is_used() {
    let mut world = founded(&[SECOND]);
    use_apps(&mut world, &[SECOND]);
    overwrite(&mut world, 10, &ROSTER);
    for days in [91, 30] {
        use_apps(&mut world, &[OWNER]);
        world.call(SECOND, |node| Ok((node.space()?, node.wards()?))).unwrap();
        wake_unused(&mut world, days, &ROSTER);
        assert!(has_photo(&mut world));
    }
    world.put(SECOND, "note", b"");
    world.run_for(60_000);
    assert!(!has_photo(&mut world));
}

#[test]
fn devices_count_from_the_next_guardian_change_and_keep_that_with_a_new_key() {
    let (mut world, phones) = (founded(&[]), [OWNER, THIEFS, 2, 3, 4]);
    add_device(&mut world, THIEFS);
    overwrite(&mut world, 10, &phones);
    [0, 91, 30].into_iter().for_each(|days| pass_days(&mut world, days, &phones));
    assert!(has_photo(&mut world));
    world.set_online(THIEFS, false);
    world.propose(THIEFS, Operation::ReplaceKey);
    world.wake(&[THIEFS]);
    world.only(&ALONE);
    deal(&mut world, OWNER);
    assert!(has_photo(&mut world), "the new key has not consented");
    world.propose(THIEFS, Operation::ReplaceKey);
    pass_days(&mut world, 0, &phones);
    assert!(!has_photo(&mut world));
}

#[test]
fn the_question_shows_a_thiefs_device_and_the_one_that_he_removed_with_its_cancel() {
    let (mut world, phones) = (founded(&[SECOND]), [OWNER, THIEFS, 2, 3, 4]);
    overwrite(&mut world, QUOTA_BYTES * 3 / 5, &ROSTER);
    world.only(&phones);
    add_device(&mut world, THIEFS);
    world.only(&[]);
    world.propose(OWNER, Operation::RemoveDevice(world.peers[SECOND].key));
    world.wake(&[OWNER, 2, 3, 4]);
    world.propose(SECOND, Operation::CancelCompactions);
    world.wake(&[SECOND]);
    pass_days(&mut world, 0, &YES);
    // His program is an honest one, which carries that cancel out and then starts again.
    pass_days(&mut world, 0, &[OWNER, 2, 3, 4]);
    [8, 91].into_iter().for_each(|days| pass_days(&mut world, days, &[OWNER, 2, 3, 4]));
    let question = second_questions(&mut world, 2).remove(0);
    let expected = [
        ("phone-0", [false; 4]),
        ("phone-1", [false, true, false, true]),
        ("phone-7", [true, false, true, false]),
    ];
    assert_eq!(marks(&question), expected);
    pass_days(&mut world, 30, &phones);
    assert!(has_photo(&mut world));
}

#[test]
fn two_devices_that_are_left_after_a_removal_do_not_end_the_waits_from_before_it() {
    let (mut world, phones) = (founded(&[SECOND, THIEFS]), [OWNER, THIEFS, 2, 3, 4]);
    overwrite(&mut world, QUOTA_BYTES / 3, &phones);
    world.propose(SECOND, Operation::CancelCompactions);
    let removal = Operation::RemoveDevice(world.peers[SECOND].key);
    agree(&mut world, OWNER, removal);
    [0, 91, 30].into_iter().for_each(|days| pass_days(&mut world, days, &phones));
    assert!(has_photo(&mut world));
}

#[test]
fn a_wait_starts_again_if_a_third_device_gets_a_new_seat_during_it() {
    let third = SPARE[0];
    let (mut world, phones) = (founded(&[SECOND, third]), [OWNER, SECOND, third, 2, 3, 4, 5, 6]);
    overwrite(&mut world, 10, &phones);
    pass_days(&mut world, 60, &phones);
    add_device(&mut world, third);
    for (days, is_kept) in [(0, true), (8, true), (89, true), (10, false)] {
        [days, 0].into_iter().for_each(|days| pass_days(&mut world, days, &phones));
        use_apps(&mut world, &phones);
        assert_eq!(has_photo(&mut world), is_kept, "after {days} more days");
        assert!(second_questions(&mut world, 2).is_empty());
    }
}

#[test]
fn a_cancel_or_removal_that_is_never_committed_withholds_its_devices_consent() {
    for cancels in [true, false] {
        let mut world = founded(&[SECOND]);
        agree(&mut world, OWNER, Operation::Delete);
        pass_days(&mut world, 31, &ALONE);
        world.only(&[]);
        let removal = Operation::RemoveDevice(world.peers[OWNER].key);
        world.propose(SECOND, if cancels { Operation::CancelDeletion } else { removal });
        world.wake(&[SECOND]);
        assert!(!world.status(SECOND).cancel_may_be_late);
        world.wake(&[2]);
        let question = second_questions(&mut world, 2).remove(0);
        assert_eq!(marks(&question)[1], ("phone-1", [false, false, true, cancels]));
    }
}

#[test]
fn a_second_yes_is_taken_only_after_the_wait_and_overrules_no_objection() {
    for objects in [false, true] {
        let mut world = founded(&[]);
        agree(&mut world, OWNER, Operation::Delete);
        pass_days(&mut world, 29, &GUARDIANS);
        assert!(second_questions(&mut world, 2).is_empty());
        if objects {
            // Its proposal dies with the epoch, and only the objection is left.
            world.only(&[]);
            world.propose(OWNER, Operation::Rotate);
            world.wake(&[OWNER, 2, 3, 4]);
            world.propose(OWNER, Operation::CancelDeletion);
            world.wake(&[OWNER]);
        }
        [0, 2, 100].into_iter().for_each(|days| pass_days(&mut world, days, &GUARDIANS));
        let question = second_questions(&mut world, 2).remove(0);
        assert_eq!(marks(&question), [("phone-0", [false, false, true, objects])]);
        assert_eq!((question.subject, question.objections.len()), (Subject::End, objects.into()));
        say_second_yeses(&mut world);
        assert_eq!(world.status(2).phase == Phase::Deleted, !objects);
    }
}

#[test]
fn no_later_consent_overrules_a_guardians_no() {
    let mut world = founded(&[]);
    agree(&mut world, OWNER, Operation::Delete);
    pass_days(&mut world, 31, &GUARDIANS);
    for guardian in YES {
        let question = second_questions(&mut world, guardian).remove(0);
        world.call(guardian, |node| node.answer(question.journal, question.id, false)).unwrap();
    }
    pass_days(&mut world, 0, &ALONE);
    assert_eq!(world.status(2).phase, Phase::Active);
    say_second_yeses(&mut world);
    assert_eq!(world.status(2).phase, Phase::Deleted);
}

#[test]
fn an_objection_to_the_second_question_cancels_the_wait() {
    let mut world = founded(&[SECOND]);
    agree(&mut world, OWNER, Operation::Delete);
    pass_days(&mut world, 31, &ALONE);
    let question = second_questions(&mut world, OWNER).remove(0);
    assert_eq!(world.status(OWNER).release_code, Some(question.code));
    world.call(OWNER, |node| node.object(question.id)).unwrap();
    pass_days(&mut world, 0, &ROSTER);
    assert_eq!((world.status(2).phase, world.status(2).deleting_s), (Phase::Active, None));
}

#[test]
fn a_final_deletion_outlasts_another_commit_and_needs_the_word_of_each_device() {
    let mut world = founded(&[SECOND]);
    let deletion = world.propose(OWNER, Operation::DeleteFinally);
    world.propose(SECOND, Operation::Rotate);
    world.run_for(60_000);
    world.approve_all(&YES);
    world.run_for(60_000);
    assert!(world.done(OWNER, deletion) && world.status(2).epoch == Some(2));
    let joined = world.propose(SECOND, Operation::DeleteFinally);
    world.run();
    assert!(world.done(SECOND, joined));
    for (days, phase) in [(29, Phase::Active), (2, Phase::Deleted)] {
        pass_days(&mut world, days, &GUARDIANS);
        assert_eq!(world.status(2).phase, phase);
    }
}

#[test]
fn a_consent_in_advance_fits_no_later_deletion() {
    let mut world = founded(&[SECOND]);
    agree(&mut world, SECOND, Operation::DeleteFinally);
    world.only(&ALONE);
    agree(&mut world, OWNER, Operation::CancelDeletion);
    agree(&mut world, OWNER, Operation::DeleteFinally);
    pass_days(&mut world, 0, &ROSTER);
    pass_days(&mut world, 31, &ALONE);
    assert_eq!(world.status(2).phase, Phase::Active);
}

#[test]
fn a_cancel_after_the_devices_own_consent_says_so_and_fails_each_wake_until_it_is_committed() {
    for way in 0..4 {
        let mut world = founded(&[]);
        match way {
            0 => agree(&mut world, OWNER, Operation::Delete),
            1 => agree(&mut world, OWNER, Operation::DeleteFinally),
            2 => {
                agree(&mut world, OWNER, Operation::Delete);
                pass_days(&mut world, 31, &GUARDIANS);
                world.wake(&[OWNER]);
                // Only its vault remembers that consent.
                world.only(&[]);
                world.peers[OWNER].disk.wipe();
            }
            _ => {
                let deletion = world.propose(OWNER, Operation::DeleteFinally);
                world.run();
                world.only(&[]);
                world.call(OWNER, |node| node.cancel(deletion)).unwrap();
            }
        }
        world.only(&[]);
        world.restart(OWNER);
        if way < 3 {
            world.propose(OWNER, Operation::CancelDeletion);
        }
        assert_eq!(world.status(OWNER).cancel_may_be_late, way > 0);
        let late = Vec::from_iter((way > 0).then_some(Cause::LateCancel));
        (0..2).for_each(|_| assert_eq!(causes(&mut world, OWNER), late, "{way}"));
        pass_days(&mut world, 0, &ALONE);
        assert_eq!((causes(&mut world, OWNER), world.status(2).deleting_s), (vec![], None));
        world.propose(OWNER, Operation::CancelDeletion);
        assert!(!world.status(OWNER).cancel_may_be_late, "that consent is spent");
    }
}

#[test]
fn the_owners_own_compaction_needs_a_second_yes_only_while_a_device_sleeps() {
    for devices in [&[][..], &[SECOND]] {
        let mut world = founded(devices);
        overwrite(&mut world, 10, &ALONE);
        agree(&mut world, OWNER, Operation::Compact);
        pass_days(&mut world, 31, &ALONE);
        assert_eq!(has_photo(&mut world), !devices.is_empty());
        assert!(second_questions(&mut world, 2).is_empty(), "the other device may yet wake");
        pass_days(&mut world, 7, &ALONE);
        say_second_yeses(&mut world);
        assert!(!has_photo(&mut world));
    }
}

/// The owner's `compact` of a note has served its wait, and she has its code. That of a photo is a week behind.
fn with_a_code_for_the_first_of_two_waits() -> World {
    let mut world = founded(&[SECOND]);
    world.put(OWNER, "kept", b"old");
    world.put(OWNER, "kept", b"new");
    wake_unused(&mut world, 0, &ALONE);
    agree(&mut world, OWNER, Operation::Compact);
    world.put(OWNER, "photo", &bytes(1, PHOTO_BYTES));
    world.put(OWNER, "photo", b"overwritten");
    pass_days(&mut world, 8, &ALONE);
    agree(&mut world, OWNER, Operation::Compact);
    [23, 7].into_iter().for_each(|days| pass_days(&mut world, days, &ALONE));
    assert!(world.status(OWNER).release_code.is_some());
    world
}

#[test]
fn a_code_that_is_left_unused_gives_way_to_one_for_all_waits_that_are_due() {
    let mut world = with_a_code_for_the_first_of_two_waits();
    let code = world.status(OWNER).release_code;
    [1, 12].into_iter().for_each(|days| pass_days(&mut world, days, &ALONE));
    assert_eq!(world.status(OWNER).release_code, code);
    pass_days(&mut world, 2, &ALONE);
    let wider = world.status(OWNER).release_code;
    pass_days(&mut world, 30, &ALONE);
    assert_eq!(world.status(OWNER).release_code, wider);
    say_second_yeses(&mut world);
    assert!(!has_photo(&mut world) && world.status(OWNER).release_code.is_none());
}

#[test]
fn a_code_with_a_yes_stays_though_it_leaves_a_wait_out() {
    let mut world = with_a_code_for_the_first_of_two_waits();
    let (code, asked) = (world.status(OWNER).release_code, second_questions(&mut world, 2));
    world.call(2, |node| node.answer(asked[0].journal, asked[0].id, true)).unwrap();
    [1, 12, 30].into_iter().for_each(|days| pass_days(&mut world, days, &ALONE));
    assert_eq!(world.status(OWNER).release_code, code);
}

#[test]
fn a_question_that_nobody_answers_holds_a_release_with_consent_back_only_for_two_weeks() {
    let (mut world, phones) = (founded(&[SECOND]), [OWNER, SECOND, 2, 3, 4, 5, 6]);
    add_device(&mut world, THIEFS);
    // In a journal with more room, the removal would cancel the wait.
    world.put(OWNER, "kept", b"old");
    world.put(OWNER, "kept", &bytes(2, QUOTA_BYTES * 2 / 5));
    world.run();
    agree(&mut world, OWNER, Operation::Compact);
    let removal = Operation::RemoveDevice(world.peers[THIEFS].key);
    agree(&mut world, OWNER, removal);
    world.put(OWNER, "photo", &bytes(1, PHOTO_BYTES));
    world.put(OWNER, "photo", b"overwritten");
    [0, 8, 31, 60].into_iter().for_each(|days| pass_days(&mut world, days, &phones));
    assert!(has_photo(&mut world) && world.status(OWNER).release_code.is_some());
    pass_days(&mut world, 15, &phones);
    assert!(!has_photo(&mut world) && world.status(OWNER).release_code.is_some());
}

/// Ten years of one device with a quota of 256 units, 50 of them live. It overwrites `units(year)`
/// each week, and its owner asks the guardians a week after she is told to. Returns how often.
fn ask_for_ten_years(units: impl Fn(u64) -> f64, compacts_until: u64) -> usize {
    let (mut world, phones, mut asked) = (founded(&[]), [OWNER, 2, 3, 4], 0);
    let unit_bytes = QUOTA_BYTES / 256;
    world.put(OWNER, "kept", &bytes(0, 50 * unit_bytes));
    for week in 0..522 {
        let value = bytes(week as u8, (units(week / 52) * unit_bytes as f64) as usize);
        let saved = world.call(OWNER, |node| node.put(&"database".into(), &value));
        assert!(saved.is_ok(), "week {week}: {saved:?}");
        if week < compacts_until * 52 && week % 8 == 0 {
            agree(&mut world, OWNER, Operation::Compact);
        }
        world.run();
        let Status { release_code: code, bytes: used_bytes, .. } = world.status(OWNER);
        let is_filling = used_bytes >= QUOTA_BYTES as u64 / 5 * 3;
        assert!(
            code.is_none() || is_filling || compacts_until > 0,
            "week {week}: it asks too soon"
        );
        pass_days(&mut world, 7, &phones);
        if code.is_some() {
            assert_eq!(world.status(OWNER).release_code, code, "week {week}: the code is void");
            say_second_yeses(&mut world);
            asked += 1;
        }
        world.frames.clear();
    }
    asked
}

#[test]
fn one_device_that_overwrites_a_megabyte_a_day_is_never_stopped_by_the_quota() {
    let asked = ask_for_ten_years(|_| 7.0, 0);
    assert!((30..80).contains(&asked), "{asked}");
}

#[test]
fn nor_is_one_that_overwrites_little_and_it_seldom_asks() {
    let asked = ask_for_ten_years(|_| 0.42, 0);
    assert!((1..=3).contains(&asked), "{asked}");
}

#[test]
fn nor_is_one_that_turns_busy_after_quiet_years_or_gives_up_compacting() {
    ask_for_ten_years(|year| if year < 8 { 0.01 } else { 7.0 }, 0);
    ask_for_ten_years(|_| 7.0, 3);
}

#[test]
fn a_device_says_that_its_cancel_after_its_own_consent_may_be_late() {
    let mut world = founded(&[]);
    agree(&mut world, OWNER, Operation::DeleteFinally);
    world.only(&[]);
    world.propose(OWNER, Operation::CancelDeletion);
    assert!(world.status(OWNER).cancel_may_be_late);
    pass_days(&mut world, 31, &GUARDIANS);
    assert_eq!(world.status(2).phase, Phase::Deleted);
}

#[test]
fn a_cancel_that_the_chain_has_no_room_for_stops_a_deletion_that_turns_up_later() {
    let mut world = World::with_limits(1, |limits| limits.chain_bytes_max = 300_000);
    while let Ok(rotation) = world.call(OWNER, |node| node.propose(Operation::Rotate)) {
        world.run();
        _ = world.call(OWNER, |node| node.cancel(rotation));
    }
    world.only(&ALONE);
    agree(&mut world, OWNER, Operation::Delete);
    world.only(&[]);
    world.peers[PHONES].disk.wipe();
    world.restart(PHONES);
    let cancel = world.propose(SECOND, Operation::CancelDeletion);
    world.wake(&[SECOND]);
    assert!(matches!(world.operation(SECOND, cancel), OperationState::Refused(_)));
    [1, 31].into_iter().for_each(|days| pass_days(&mut world, days, &ROSTER));
    assert_eq!((world.status(2).phase, world.status(2).deleting_s), (Phase::Active, None));
}

#[test]
fn a_cancel_blocks_second_yeses_though_its_devices_new_key_wins_while_it_sleeps() {
    let mut world = founded(&[SECOND]);
    agree(&mut world, OWNER, Operation::Delete);
    world.only(&[]);
    world.propose(SECOND, Operation::ReplaceKey);
    world.wake(&[SECOND, 2, 3, 4]);
    world.propose(SECOND, Operation::CancelDeletion);
    world.wake(&[SECOND]);
    [0, 31].into_iter().for_each(|days| pass_days(&mut world, days, &GUARDIANS));
    say_second_yeses(&mut world);
    assert_eq!((world.status(2).phase, world.status(2).epoch), (Phase::Active, Some(2)));
    pass_days(&mut world, 0, &ALONE);
    assert_eq!(world.status(2).deleting_s, None, "the other device carries it out");
}

#[test]
fn a_cancel_is_late_once_a_guardian_has_approved_the_end() {
    let mut world = founded(&[]);
    agree(&mut world, OWNER, Operation::Delete);
    pass_days(&mut world, 31, &[2]);
    world.approve_all(&[2]);
    world.run();
    world.propose(OWNER, Operation::CancelDeletion);
    assert_eq!(causes(&mut world, OWNER), [Cause::LateCancel]);
}

#[test]
fn guardians_that_resign_can_take_a_drop_back_and_still_make_a_quorum() {
    let mut world = founded(&[]);
    let journal = world.journal;
    world.only(&[]);
    for guardian in YES {
        world.call(guardian, |node| node.resign_and_drop(journal)).unwrap();
        world.call(guardian, |node| node.resign(journal)).unwrap();
    }
    pass_days(&mut world, 0, &ALONE);
    assert!(YES.iter().all(|it| world.status(*it).phase == Phase::Active));
    assert_eq!(world.call(OWNER, Node::health).unwrap().margin, Margin::NoneToSpare);
}
