//! A guardian's no belongs to the wait (R17, R18).

use super::*;

fn decline_all(world: &mut World, guardians: &[usize]) {
    for &guardian in guardians {
        let asked = world.call(guardian, Node::questions).unwrap();
        assert!(!asked.is_empty());
        for question in asked.into_iter().filter(|it| it.answer == Answer::Open) {
            world.call(guardian, |node| node.answer(question.journal, question.id, false)).unwrap();
        }
    }
}

/// A deletion whose end three guardians have declined, and to which the device has consented since.
fn with_a_declined_end() -> World {
    let mut world = founded(&[]);
    agree(&mut world, OWNER, Operation::Delete);
    pass_days(&mut world, 31, &GUARDIANS);
    decline_all(&mut world, &YES);
    pass_days(&mut world, 0, &ALONE);
    world
}

fn say_yes_to(world: &mut World, is_it: impl Fn(&&Question) -> bool) {
    for guardian in YES {
        for question in world.call(guardian, Node::questions).unwrap().iter().filter(&is_it) {
            world.call(guardian, |node| node.answer(question.journal, question.id, true)).unwrap();
        }
    }
    world.run_for(60_000);
}

fn commit(world: &mut World, operation: Operation) {
    let id = world.propose(OWNER, operation);
    world.run_for(60_000);
    say_yes_to(world, |it| matches!(it.subject, Subject::Holders { .. }));
    assert_eq!(world.status(OWNER).phase, Phase::Active);
    assert!(world.done(OWNER, id), "{:?}", world.operation(OWNER, id));
}

#[test]
fn a_no_to_the_end_outlasts_commits_restarts_and_data_folders_until_a_yes() {
    let mut world = with_a_declined_end();
    let holders = world.call(OWNER, Node::holders).unwrap();
    for operation in [Operation::Rotate, Operation::ReplaceKey, Operation::SetHolders(holders)] {
        commit(&mut world, operation);
        world.only(&[]);
        world.peers[2].disk.wipe();
        YES.into_iter().for_each(|guardian| world.restart(guardian));
        pass_days(&mut world, 40, &ALONE);
        for guardian in YES {
            assert_eq!(second_questions(&mut world, guardian)[0].answer, Answer::Declined);
        }
    }
    let code = second_questions(&mut world, 2).remove(0).code;
    assert_eq!(world.status(OWNER).release_code, Some(code));
    say_second_yeses(&mut world);
    assert_eq!(world.status(2).phase, Phase::Deleted);
}

#[test]
fn later_answers_push_no_no_out() {
    let mut world = with_a_declined_end();
    for _ in 0..20 {
        let asked = world.propose(OWNER, Operation::Compact);
        world.run_for(60_000);
        decline_all(&mut world, &YES);
        world.call(OWNER, |node| node.cancel(asked)).unwrap();
        world.run_for(60_000);
        assert_eq!(world.status(2).phase, Phase::Active);
    }
    assert_eq!(second_questions(&mut world, 2)[0].answer, Answer::Declined);
}

#[test]
fn a_guardian_that_replaces_one_who_said_no_asks_its_own_person() {
    let (mut world, newcomer) = (with_a_declined_end(), SPARE[0]);
    world.set_online(newcomer, true);
    let mut holders = world.call(OWNER, Node::holders).unwrap();
    holders.guardians.retain(|it| *it != world.peers[2].key);
    holders.guardians.extend(world.enlist(OWNER, Role::Guardian, &[newcomer]));
    commit(&mut world, Operation::SetHolders(holders));
    pass_days(&mut world, 40, &[OWNER, 3, 4, 5, 6, newcomer]);
    assert_eq!(second_questions(&mut world, newcomer)[0].answer, Answer::Open);
    world.approve_all(&[newcomer]);
    world.run_for(60_000);
    assert_eq!(world.status(3).phase, Phase::Deleted);
}

#[test]
fn a_no_ends_with_its_wait() {
    let mut world = with_a_declined_end();
    commit(&mut world, Operation::CancelDeletion);
    agree(&mut world, OWNER, Operation::DeleteFinally);
    pass_days(&mut world, 31, &GUARDIANS);
    assert_eq!(world.status(2).phase, Phase::Deleted);
}

#[test]
fn a_no_to_a_release_outlasts_commits_and_holds_up_no_later_release() {
    let mut world = founded(&[SECOND]);
    overwrite(&mut world, QUOTA_BYTES * 3 / 5, &ROSTER);
    [91, 8].into_iter().for_each(|days| pass_days(&mut world, days, &ALONE));
    decline_all(&mut world, &YES);
    pass_days(&mut world, 0, &ROSTER);
    commit(&mut world, Operation::Rotate);
    world.put(OWNER, "later", &bytes(3, 20_000));
    world.put(OWNER, "later", b"overwritten");
    [0, 8, 15, 91, 15].into_iter().for_each(|days| pass_days(&mut world, days, &ROSTER));
    assert_eq!(world.get(OWNER, "later", Scope::History).unwrap(), [b"overwritten"]);
    assert!(has_photo(&mut world));
    let code = world.status(OWNER).release_code.unwrap();
    say_yes_to(&mut world, |it| it.code == code);
    assert!(!has_photo(&mut world));
}

#[test]
fn a_no_is_refused_once_the_phone_has_approved_by_itself() {
    let mut world = founded(&[]);
    agree(&mut world, OWNER, Operation::DeleteFinally);
    pass_days(&mut world, 31, &[2]);
    world.propose(OWNER, Operation::CancelDeletion);
    pass_days(&mut world, 0, &[OWNER, 2]);
    let asked = second_questions(&mut world, 2).remove(0);
    assert_eq!(asked.answer, Answer::Approved);
    let declined = world.call(2, |node| node.answer(asked.journal, asked.id, false));
    assert!(matches!(declined, Err(Error::Refused(_))));
}

#[test]
fn a_newcomer_approves_by_itself_only_on_the_word_of_the_guardian_who_left() {
    for declines in [false, true] {
        let (mut world, newcomer) = (founded(&[]), SPARE[0]);
        agree(&mut world, OWNER, Operation::Delete);
        world.set_online(6, !declines);
        let mut holders = world.call(OWNER, Node::holders).unwrap();
        holders.guardians.retain(|it| *it != world.peers[6].key);
        holders.guardians.extend(world.enlist(OWNER, Role::Guardian, &[newcomer]));
        commit(&mut world, Operation::SetHolders(holders));
        pass_days(&mut world, 31, &[2, 3]);
        decline_all(&mut world, if declines { &[2, 3, 6] } else { &[2, 3] });
        pass_days(&mut world, 0, &[OWNER, 2, 3, 4, 5, 6, newcomer]);
        assert_eq!(world.status(4).phase == Phase::Active, declines);
    }
}

fn replace_three_guardians(world: &mut World) {
    let mut holders = world.call(OWNER, Node::holders).unwrap();
    holders.guardians.retain(|it| [2, 3].iter().any(|stays| *it == world.peers[*stays].key));
    holders.guardians.extend(world.enlist(OWNER, Role::Guardian, &SPARE[..3]));
    commit(world, Operation::SetHolders(holders));
}

/// Three guardians are replaced during a compaction's wait, and both devices stay in use.
fn is_freed_after_three_newcomers(is_leaver_lost: bool) -> bool {
    let mut world = founded(&[SECOND]);
    overwrite(&mut world, 10, &ROSTER);
    let phones = Vec::from_iter((0..=SPARE[2]).filter(|it| *it != 6 || !is_leaver_lost));
    world.only(&phones);
    replace_three_guardians(&mut world);
    [0, 91, 19].into_iter().for_each(|days| pass_days(&mut world, days, &phones));
    !has_photo(&mut world)
}

#[test]
fn space_comes_back_unasked_after_most_guardians_are_replaced() {
    assert!(is_freed_after_three_newcomers(false));
}

#[test]
fn newcomers_free_no_space_unasked_if_a_replaced_guardian_is_lost() {
    assert!(!is_freed_after_three_newcomers(true));
}

#[test]
fn a_leaver_that_hears_of_the_wait_only_with_the_change_still_clears_it() {
    let mut world = founded(&[SECOND]);
    let all = Vec::from_iter(0..=SPARE[2]);
    overwrite(&mut world, 10, &Vec::from_iter(ROSTER.into_iter().filter(|it| *it != 6)));
    world.only(&Vec::from_iter(all.iter().copied().filter(|it| *it != 6)));
    replace_three_guardians(&mut world);
    [0, 0, 91, 19].into_iter().for_each(|days| pass_days(&mut world, days, &all));
    assert!(!has_photo(&mut world));
}

#[test]
fn leavers_that_wake_only_after_the_take_over_still_clear_the_wait() {
    // The frames after which their first wake is cut.
    for frames in [2, 4, 6, 1_000] {
        let (mut world, leavers) = (founded(&[]), [5, 6]);
        world.put(OWNER, "note", b"held");
        agree(&mut world, OWNER, Operation::Delete);
        let mut holders = world.call(OWNER, Node::holders).unwrap();
        holders.guardians.retain(|it| leavers.iter().all(|leaver| *it != world.peers[*leaver].key));
        holders.guardians.extend(world.enlist(OWNER, Role::Guardian, &SPARE[..2]));
        leavers.into_iter().for_each(|leaver| world.set_online(leaver, false));
        commit(&mut world, Operation::SetHolders(holders));
        for leaver in leavers {
            world.only(&[]);
            world.set_online(leaver, true);
            world.run_frames(frames);
            world.vanish(leaver);
            pass_days(&mut world, 1, &[leaver]);
        }
        assert_eq!(world.status(5).facts, 0);
        // Two who stay are asleep, so the end needs both newcomers.
        [31, 1]
            .into_iter()
            .for_each(|days| pass_days(&mut world, days, &[OWNER, 2, SPARE[0], SPARE[1]]));
        assert_eq!(world.status(2).phase, Phase::Deleted, "cut after {frames} frames");
    }
}

fn set_guardians(world: &mut World, stay: &[usize], join: &[usize], threshold: u8) {
    let mut guardians = Vec::from_iter(stay.iter().map(|phone| world.peers[*phone].key));
    guardians.extend(world.enlist(OWNER, Role::Guardian, join));
    let holders = Holders { guardians, friends: Vec::new(), threshold, wait_s: 0 };
    let id = world.propose(OWNER, Operation::SetHolders(holders));
    world.run_for(60_000);
    for &guardian in stay {
        for question in world.call(guardian, Node::questions).unwrap() {
            if matches!(question.subject, Subject::Holders { .. }) {
                world.call(guardian, |it| it.answer(question.journal, question.id, true)).unwrap();
            }
        }
    }
    world.run_for(60_000);
    assert_eq!(world.status(OWNER).phase, Phase::Active);
    assert!(world.done(OWNER, id), "{:?}", world.operation(OWNER, id));
}

#[test]
fn no_guardian_change_makes_enough_noes_too_few() {
    let seven = [&GUARDIANS[..], &SPARE[..2]].concat();
    let all = [&seven[..], &[OWNER]].concat();
    // Only adding, and only removing.
    for (first, threshold, noes, stay, join, next) in [
        (&[][..], 3, &seven[..3], &seven[..5], &seven[5..], 4),
        (&seven[5..], 4, &seven[..4], &seven[2..], &[], 3),
    ] {
        let mut world = founded(&[]);
        set_guardians(&mut world, &GUARDIANS, first, threshold);
        world.propose(OWNER, Operation::Delete);
        world.run_for(60_000);
        world.approve_all(&GUARDIANS);
        world.run_for(60_000);
        pass_days(&mut world, 31, &seven);
        decline_all(&mut world, noes);
        pass_days(&mut world, 0, &all);
        set_guardians(&mut world, stay, join, next);
        let now = [stay, join].concat();
        // A second change does not make them forget the first.
        set_guardians(&mut world, &now, &[], next);
        pass_days(&mut world, 40, &all);
        assert_eq!(world.status(6).phase, Phase::Active);
        world.approve_all(&Vec::from_iter(now.into_iter().filter(|it| !noes.contains(it))));
        world.run_for(60_000);
        assert_eq!(world.status(6).phase, Phase::Deleted);
    }
}
