//! The waits of R12 and R15 on real nodes, in every order and with every state of the mailboxes.

use itertools::{Itertools, iproduct};
use kinfold_core::*;

use super::closings::{NEW, with_a_note};
use super::leavers::{agree, propose_holders};
use crate::world::*;

const WAIT_S: u64 = 86_400;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Step {
    /// The other guardians commit the change that sets the wait, and begins the request's generation.
    Change,
    Yes,
    Wake,
    Pass,
}

/// Returns whether the yes counted by the end of `steps`.
fn check_wait(steps: &[Step]) -> bool {
    let mut world = with_a_note();
    // The change waits out its week for guardian 2 before the first step, and then needs only yeses.
    propose_holders(&mut world, &GUARDIANS, &[], &[], WAIT_S);
    world.only(&[OWNER, 3, 4, 5]);
    world.pass_a_week();
    let journal = world.journal;
    let mut link = world.call(2, |node| node.recovery_link(journal)).unwrap();
    link.generation += 1;
    let (_, request) = world.call(NEW, |node| node.recover(&link)).unwrap();
    let (mut is_shown, mut has_passed, mut counts) = (false, false, Vec::new());
    for step in steps.iter().chain(&[Step::Wake, Step::Pass, Step::Wake]) {
        world.only(&[]);
        match step {
            Step::Change => agree(&mut world, &[3, 4, 5]),
            Step::Yes => world.approve(2, &request),
            Step::Wake => world.only(&[2]),
            Step::Pass => {
                world.pass(WAIT_S + 60);
                has_passed |= is_shown;
            }
        }
        world.only(&[OWNER]);
        let mut asked = world.call(OWNER, Node::questions).unwrap();
        asked.retain(|question| question.subject == Subject::Recovery);
        is_shown = !asked.is_empty();
        counts.push(asked.iter().any(|question| question.approvals > 0));
        assert!(has_passed || counts.last() == Some(&false), "{steps:?}");
    }
    assert_eq!(counts.last(), Some(&true), "{steps:?}");
    counts[steps.len() - 1]
}

#[test]
fn a_yes_counts_only_once_the_owner_could_see_the_request_for_the_whole_wait() {
    let steps = [Step::Change, Step::Yes, Step::Wake, Step::Wake, Step::Pass];
    let orders = steps.into_iter().permutations(steps.len()).unique();
    assert!(orders.filter(|steps| check_wait(steps)).count() > 0);
}

#[test]
fn a_snapshot_votes_again_only_if_no_mailbox_that_answers_in_time_has_its_vote() {
    let (first, second) = (Some(PHONES), Some(PHONES + 1));
    let relays = [None, first, second];
    for (missed, slow, down) in iproduct!(relays, relays, relays) {
        let mut world = with_a_note();
        world.propose(OWNER, Operation::Rotate);
        world.wake(&[OWNER]);
        let snapshot = world.peers[2].disk.snapshot();
        missed.into_iter().for_each(|relay| world.set_online(relay, false));
        world.wake(&[2]);
        world.only(&[]);
        missed.into_iter().for_each(|relay| world.set_online(relay, true));
        down.into_iter().for_each(|relay| world.set_online(relay, false));
        world.peers[2].disk.restore_blocks(&snapshot);
        world.restart(2);
        world.frames.clear();
        slow.into_iter().for_each(|relay| world.hold_frames(relay));
        world.set_online(2, true);
        world.run_for(3_000);
        world.release_frames();
        world.run_for(10_000);
        let is_told = [first, second].iter().any(|relay| ![missed, down].contains(relay));
        let mut sent = world.frames.iter().filter(|(from, ..)| *from == 2);
        let has_voted = sent.any(|(.., frame)| tap::describe(frame).contains("Vote"));
        let is_lost = world.status(2).phase == Phase::SeatLost;
        assert_eq!(is_lost, is_told, "{missed:?} {slow:?} {down:?}");
        assert!(is_told || has_voted, "{missed:?} {slow:?} {down:?}");
    }
}
