//! What a guardian change, a vote or a recovery waits for, and how each of those waits ends.

use kinfold_core::*;

use super::closings::{NEW, lose, set_metered, with_a_note};
use super::leavers::{agree, propose_holders};
use crate::world::*;

const DAY_S: u64 = 86_400;
const NEWCOMER: usize = SPARE[2];

#[test]
fn a_change_whose_newcomer_never_wakes_is_refused_in_time() {
    for (holds_up_another, days) in [(true, 7), (false, 30)] {
        let mut world = with_a_note();
        let change = propose_holders(&mut world, &[2, 3, 4, 5, NEWCOMER], &[NEWCOMER], &[], 0);
        let rotation = holds_up_another.then(|| world.propose(OWNER, Operation::Rotate));
        agree(&mut world, &GUARDIANS);
        for wait_s in [(days - 1) * DAY_S, 2 * DAY_S] {
            assert!(matches!(world.operation(OWNER, change), OperationState::Proposed(_)));
            world.only(&[]);
            world.pass(wait_s);
            world.only(&ROSTER);
        }
        let state = world.operation(OWNER, change);
        assert!(
            matches!(&state, OperationState::Refused(why) if why.contains("phone-9")),
            "{state:?}"
        );
        assert!(rotation.is_none_or(|id| world.done(OWNER, id)));
    }
}

#[test]
fn the_newcomer_of_a_cancelled_change_gets_no_more_facts() {
    let mut world = with_a_note();
    let change = propose_holders(&mut world, &[2, 3, 4, 5, NEWCOMER], &[NEWCOMER], &[], 0);
    world.only(&[OWNER, NEWCOMER, 2, 3, 4]);
    world.call(OWNER, |node| node.cancel(change)).unwrap();
    world.run();
    world.put(OWNER, "later", b"");
    world.run();
    assert_eq!(world.status(NEWCOMER).facts, 1);
}

#[test]
fn a_device_with_a_new_key_deals_only_once_its_guardians_have_given_it_seal_keys() {
    let mut world = with_a_note();
    // No other device has any to lend it.
    let second = world.peers[SECOND].key;
    world.propose(OWNER, Operation::RemoveDevice(second));
    world.only(&ROSTER);
    world.only(&[]);
    let replacement = world.propose(OWNER, Operation::ReplaceKey);
    world.wake(&[OWNER]);
    world.only(&GUARDIANS);
    let change = propose_holders(&mut world, &GUARDIANS, &[], &[], 0);
    world.wake(&[OWNER, 2, 3, OWNER]);
    assert!(world.done(OWNER, replacement));
    assert_eq!(world.operation(OWNER, change), OperationState::Queued);
    world.wake(&[4, OWNER]);
    agree(&mut world, &GUARDIANS);
    assert!(world.done(OWNER, change));
}

#[test]
fn a_recovered_or_added_device_has_seal_keys_after_one_wake_of_each_guardian() {
    for recovers in [true, false] {
        let mut world = with_a_note();
        if recovers {
            world.recover(NEW, &[2, 3, 4]);
        } else {
            let phone = world.enlist(OWNER, Role::Device, &[NEW])[0];
            world.propose(OWNER, Operation::AddDevice(phone));
            world.wake(&[OWNER]);
        }
        world.only(&GUARDIANS);
        world.wake(&[NEW]);
        world.wake(&[2, 3, 4, 5, 6, NEW]);
        let guardians = Vec::from_iter(GUARDIANS.map(|phone| world.peers[phone].key));
        let holders = Holders { guardians, friends: Vec::new(), threshold: 3, wait_s: 0 };
        let change = world.propose(NEW, Operation::SetHolders(holders));
        assert!(matches!(world.operation(NEW, change), OperationState::Proposed(_)), "{recovers}");
    }
}

#[test]
fn a_guardian_put_back_from_a_snapshot_hears_both_mailboxes_before_it_votes() {
    let mut world = with_a_note();
    world.propose(OWNER, Operation::Rotate);
    world.wake(&[OWNER]);
    let snapshot = world.peers[2].disk.snapshot();
    world.set_online(PHONES, false);
    world.wake(&[2]);
    world.only(&[]);
    world.set_online(PHONES, true);
    world.peers[2].disk.restore_blocks(&snapshot);
    world.restart(2);
    world.frames.clear();
    // Only the slower mailbox has the vote that it has forgotten.
    world.hold_frames(PHONES + 1);
    world.set_online(2, true);
    world.run_for(3_000);
    let mut sent = world.frames.iter().filter(|(from, ..)| *from == 2);
    assert!(!sent.any(|(.., frame)| tap::describe(frame).contains("Vote")));
    world.release_frames();
    world.run();
    assert_eq!(world.status(2).phase, Phase::SeatLost);
}

#[test]
fn it_hears_its_forgotten_receipt_of_a_large_value_on_a_metered_link() {
    let mut world = with_a_note();
    let snapshot = world.peers[2].disk.snapshot();
    world.put(OWNER, "film", &[7; 200_000]);
    world.wake(&[OWNER, 2, 3, 4]);
    world.peers[2].disk.restore_blocks(&snapshot);
    set_metered(&mut world, 2);
    world.wake(&[2]);
    assert_eq!(world.status(2).phase, Phase::SeatLost);
}

#[test]
fn it_knows_its_forgotten_vote_whatever_it_has_signed_while_that_mailbox_was_away() {
    for has_voted_again in [false, true] {
        let mut world = with_a_note();
        let snapshot = world.peers[2].disk.snapshot();
        world.set_online(PHONES, false);
        world.propose(OWNER, Operation::Rotate);
        world.wake(&[OWNER, 3, 4, 2]);
        world.only(&[]);
        world.peers[2].disk.restore_blocks(&snapshot);
        world.restart(2);
        world.set_online(PHONES + 1, false);
        world.set_online(PHONES, true);
        has_voted_again.then(|| world.propose(SECOND, Operation::Rotate));
        // Its receipts use up the version that the forgotten vote has.
        for _ in 0..5 {
            world.put(SECOND, "other", b"note");
            world.wake(&[SECOND, 2]);
        }
        assert_eq!(world.status(2).phase, Phase::Active);
        world.set_online(PHONES + 1, true);
        world.wake(&[2]);
        assert_eq!(world.status(2).phase, Phase::SeatLost, "{has_voted_again}");
    }
}

#[test]
fn a_mailbox_that_never_answers_holds_up_no_commit() {
    let mut world = with_a_note();
    let rotation = world.propose(OWNER, Operation::Rotate);
    world.hold_frames(PHONES + 1);
    world.only(&[OWNER, 2, 3, 4]);
    world.run_for(15_000);
    assert!(world.done(OWNER, rotation));
}

#[test]
fn a_snapshot_that_signs_again_stops_the_journal_once_both_commits_meet() {
    let mut world = World::new(0);
    world.only(&[]);
    let snapshot = world.peers[4].disk.snapshot();
    let done = [[OWNER, 2, 3, 4], [SECOND, 4, 5, 6]].map(|side| {
        world.peers[4].disk.restore_blocks(&snapshot);
        world.restart(4);
        let rotation = world.propose(side[0], Operation::Rotate);
        world.only(&side);
        world.only(&[]);
        world.done(side[0], rotation)
    });
    assert_eq!(done, [true, true]);
    world.only(&ROSTER);
    assert_eq!([OWNER, SECOND].map(|it| world.status(it).phase), [Phase::Halted; 2]);
}

/// A recovery whose base names facts that only a lost guardian had, with the others full. The
/// guardians that are `left` then meet the new phone.
fn with_a_base_that_fits_nowhere(left: &[usize]) -> (World, OperationId) {
    with_a_stuck_base(left, false)
}

/// The same. If `is_vouched`, the guardian that is lost has given a receipt for the base.
fn with_a_stuck_base(left: &[usize], is_vouched: bool) -> (World, OperationId) {
    let (mut world, recovery) = with_a_base_above_rival_junk(is_vouched);
    lose(&mut world, &[4]);
    world.only(&[left, &[NEW]].concat());
    world.run_for(120_000);
    (world, recovery)
}

/// The same before guardian 4 is lost.
pub fn with_a_base_above_rival_junk(is_vouched: bool) -> (World, OperationId) {
    let mut world = World::with_limits(1, |limits| limits.journal_bytes_max = 500_000);
    world.set_online(PHONES, false);
    // No closing waits for a home that has been gone for this long.
    world.pass_a_week();
    world.put(OWNER, "note", b"precious");
    world.run();
    // A thief with both devices fills guardian 4 with other facts than the rest, and more than they would take.
    world.set_quota(&[OWNER, 4], 1_000_000);
    for (device, guardians, count) in [(OWNER, &[4][..], 900_000), (SECOND, &[2, 3, 5], 450_000)] {
        world.only(&[&[device], guardians].concat());
        world.put(device, "junk", &bytes(device as u8, count));
        world.run();
    }
    world.set_quota(&[4], 500_000);
    lose(&mut world, &[OWNER, SECOND, 6]);
    [2, 3, 4].into_iter().for_each(|guardian| set_metered(&mut world, guardian));
    let recovery = world.recover(NEW, &[2, 3, 4]);
    world.only(&[2, 3, 4]);
    for guardian in [2, 3, 4] {
        world.peers[guardian].metered = false;
        world.only(&[]);
        world.restart(guardian);
        world.only(&[guardian, NEW]);
    }
    if is_vouched {
        world.only(&[]);
        world.peers[4].config.limits.journal_bytes_max *= 2;
        world.restart(4);
        world.only(&[4, NEW]);
        world.run_for(120_000);
        assert_eq!(world.fact_ids(4).len(), world.fact_ids(NEW).len(), "it holds the base");
    }
    (world, recovery)
}

#[test]
fn a_recovery_whose_base_fits_nowhere_ends_with_a_base_from_other_closings() {
    for has_relay in [false, true] {
        let (mut world, recovery) =
            with_a_base_that_fits_nowhere(if has_relay { &[] } else { &[2, 3, 5] });
        if has_relay {
            world.set_online(PHONES, true);
            (0..5).for_each(|_| world.wake(&[2, 3, 5, NEW]));
            world.only(&[2, 3, 5, NEW]);
        }
        assert!(world.done(NEW, recovery), "the first recovery never ends");
        assert_eq!(world.settled(NEW, "note"), [b"precious"]);
        assert!(world.settled(NEW, "junk") == [bytes(SECOND as u8, 450_000)]);
        let save = world.put(NEW, "note", b"again");
        world.run();
        let status = world.status(NEW);
        assert!(world.acked(NEW, save));
        assert_eq!((status.pending_facts, status.lost_facts, status.orphaned_saves), (0, 0, 1));
    }
}

#[test]
fn a_base_that_fits_nowhere_is_replaced_though_the_lost_guardian_vouched_for_it() {
    let (mut world, recovery) = with_a_stuck_base(&[2, 3], true);
    world.only(&[2, 3, 5]);
    world.only(&[2, 3, NEW]);
    world.run_for(120_000);
    // The other three guardians may hold the first base, so it stays beside the second.
    assert_eq!((world.done(NEW, recovery), world.status(NEW).pending_facts), (false, 2));
    world.only(&[2, 3, 5, NEW]);
    world.run_for(120_000);
    assert!(world.done(NEW, recovery));
    assert_eq!(world.settled(NEW, "note"), [b"precious"]);
    let save = world.put(NEW, "note", b"again");
    world.run();
    assert!(world.acked(NEW, save));
    assert_eq!((world.status(NEW).pending_facts, world.status(NEW).lost_facts), (0, 0));
}

#[test]
fn a_phone_whose_base_no_longer_fits_anywhere_can_ask_to_recover_again() {
    let (mut world, recovery) = with_a_base_that_fits_nowhere(&[2, 3]);
    assert!(!world.done(NEW, recovery));
    let journal = world.journal;
    let link = world.call(2, |node| node.recovery_link(journal)).unwrap();
    let refusal = world.call(NEW, |node| node.recover(&link)).unwrap_err().to_string();
    assert!(refusal.contains("abandon"), "{refusal}");
    world.call(NEW, Node::abandon_identity).unwrap();
    world.only(&[2, 3, 5, NEW]);
    let recovery = world.recover(NEW, &[2, 3, 5]);
    world.run_for(120_000);
    assert!(world.done(NEW, recovery));
    assert_eq!(world.settled(NEW, "note"), [b"precious"]);
}
