//! Receipts, closings, take-overs and bases across epochs (R3 to R5, R9 to R11).
//!
//! Five guardians fetch any facts at any time, and give every receipt and closing that the rules
//! allow. What those settle, who has taken over, and what a closing or base names are all asked of
//! the journal.

mod guardians;
mod replicas;

use self::guardians::Guardians;
use super::stage::Operation::{self, *};
use super::{Broken, search};

const SURVIVES: Broken = "a recovery's base is above every fact that is ever settled";
const FORWARD: Broken = "no step unsettles a fact";
const ONE_STATE: Broken = "a new replica that is given what another holds shows the same";
const PROGRESS: Broken =
    "the recovery can finish though the devices and any two guardians are lost";
const ACCEPTED: Broken = "no honest statement or base is refused";

/// A fact that a device of the genesis may write at any time. It follows the first fact, if it is
/// `after` it: in the same log, or as a parent.
#[derive(Clone, Copy)]
struct Write {
    device: u32,
    after: bool,
}

const FIRST: Write = Write { device: 1, after: false };
const NEXT: Write = Write { device: 1, after: true };
const FORK: Write = FIRST;
const OTHER: Write = Write { device: 0, after: false };
const ABOVE: Write = Write { device: 0, after: true };

#[derive(Clone, Copy)]
struct Story {
    /// It ends in a recovery.
    script: &'static [Operation],
    writes: &'static [Write],
    /// Whether one guardian also signs a second receipt that may take back its first.
    liar: bool,
    /// Whether a guardian may pass over a closing that it could give, as in a long catch-up.
    skips: bool,
    trap: Option<Trap>,
}

#[derive(Clone, Copy, PartialEq)]
enum Trap {
    OneReceiptForEachGuardian,
    NewestReceiptWins,
    CountLaterReceipts,
    SkipTakeOver,
    LockLeaversOut,
    BaseWithoutReceipts,
    RetireWithoutABase,
    LateClosingWithoutReceipts,
}

fn story(script: &'static [Operation], writes: &'static [Write]) -> Story {
    Story { script, writes, liar: false, skips: false, trap: None }
}

fn check(story: Story) -> Result<(), Broken> {
    search(Guardians::new(story))
}

fn with(trap: Trap, story: Story) -> Result<(), Broken> {
    check(Story { trap: Some(trap), ..story })
}

#[test]
fn every_state_of_a_recovery() {
    assert_eq!(check(story(&[Recover], &[FIRST, NEXT])), Ok(()));
}

#[test]
fn every_state_of_a_rotation_and_a_recovery() {
    assert_eq!(check(Story { skips: true, ..story(&[Rotate, Recover], &[FIRST]) }), Ok(()));
}

#[test]
fn every_state_of_a_guardian_change_and_a_recovery() {
    assert_eq!(check(story(&[Replace(1), Recover], &[FIRST])), Ok(()));
}

#[test]
fn every_state_of_two_recoveries_with_no_fact_but_the_bases() {
    assert_eq!(check(story(&[Recover, Recover], &[])), Ok(()));
}

#[test]
fn every_state_with_a_guardian_that_takes_a_receipt_back() {
    assert_eq!(check(Story { liar: true, ..story(&[Recover], &[FIRST]) }), Ok(()));
}

#[test]
fn keeping_one_receipt_for_each_guardian_unsettles_a_fact() {
    let story = story(&[Recover, Recover], &[FIRST]);
    assert_eq!(with(Trap::OneReceiptForEachGuardian, story), Err(ONE_STATE));
}

#[test]
fn keeping_the_newest_receipt_lets_a_guardian_unsettle_a_fact() {
    let story = Story { liar: true, ..story(&[Recover], &[FIRST]) };
    assert_eq!(with(Trap::NewestReceiptWins, story), Err(ONE_STATE));
}

#[test]
fn counting_receipts_from_later_epochs_loses_a_fact() {
    assert_eq!(with(Trap::CountLaterReceipts, story(&[Recover], &[FIRST])), Err(SURVIVES));
}

#[test]
fn closing_without_a_take_over_loses_a_fact() {
    assert_eq!(with(Trap::SkipTakeOver, story(&[Replace(1), Recover], &[FIRST])), Err(SURVIVES));
}

#[test]
fn locking_leavers_out_at_the_commit_deadlocks() {
    assert_eq!(with(Trap::LockLeaversOut, story(&[Replace(1), Recover], &[FIRST])), Err(PROGRESS));
}

#[test]
fn a_base_that_settles_without_receipts_is_lost_to_a_second_recovery() {
    assert_eq!(with(Trap::BaseWithoutReceipts, story(&[Recover, Recover], &[])), Err(SURVIVES));
}

#[test]
fn retiring_a_removed_devices_log_before_a_base_is_above_it_loses_a_fact() {
    assert_eq!(with(Trap::RetireWithoutABase, story(&[Remove, Recover], &[FIRST])), Err(SURVIVES));
}

#[test]
fn a_late_closing_that_leaves_out_a_removed_devices_receipted_fact_unsettles_it() {
    assert_eq!(with(Trap::LateClosingWithoutReceipts, story(&[Recover], &[FIRST])), Err(FORWARD));
}

mod wide {
    use super::*;

    #[test]
    #[ignore = "takes minutes"]
    fn a_fork() {
        assert_eq!(check(story(&[Recover], &[FIRST, FORK])), Ok(()));
    }

    #[test]
    #[ignore = "takes minutes"]
    fn three_facts() {
        assert_eq!(check(story(&[Recover], &[FIRST, NEXT, ABOVE])), Ok(()));
    }

    #[test]
    #[ignore = "takes minutes"]
    fn a_liar_and_two_devices() {
        assert_eq!(check(Story { liar: true, ..story(&[Recover], &[FIRST, OTHER]) }), Ok(()));
    }

    #[test]
    #[ignore = "takes minutes"]
    fn a_liar_and_a_rotation() {
        assert_eq!(check(Story { liar: true, ..story(&[Rotate, Recover], &[FIRST]) }), Ok(()));
    }

    #[test]
    #[ignore = "takes minutes"]
    fn a_rotation_and_two_facts() {
        assert_eq!(check(story(&[Rotate, Recover], &[FIRST, NEXT])), Ok(()));
    }

    #[test]
    #[ignore = "takes minutes"]
    fn two_rotations() {
        assert_eq!(
            check(Story { skips: true, ..story(&[Rotate, Rotate, Recover], &[FIRST]) }),
            Ok(())
        );
    }

    #[test]
    #[ignore = "takes minutes"]
    fn a_removal() {
        assert_eq!(check(story(&[Remove, Recover], &[FIRST])), Ok(()));
    }

    #[test]
    #[ignore = "takes minutes"]
    fn two_recoveries() {
        assert_eq!(check(story(&[Recover, Recover], &[FIRST])), Ok(()));
    }

    #[test]
    #[ignore = "takes minutes"]
    fn three_recoveries_with_no_fact_but_the_bases() {
        assert_eq!(check(story(&[Recover, Recover, Recover], &[])), Ok(()));
    }

    #[test]
    #[ignore = "takes minutes"]
    fn a_guardian_change_with_closings_passed_over() {
        assert_eq!(check(Story { skips: true, ..story(&[Replace(1), Recover], &[FIRST]) }), Ok(()));
    }

    #[test]
    #[ignore = "takes minutes"]
    fn three_newcomers() {
        assert_eq!(check(story(&[Replace(3), Recover], &[FIRST])), Ok(()));
    }

    #[test]
    #[ignore = "takes minutes"]
    fn five_newcomers() {
        assert_eq!(check(story(&[Replace(5), Recover], &[FIRST])), Ok(()));
    }

    #[test]
    #[ignore = "takes minutes"]
    fn a_guardian_change_and_a_rotation() {
        assert_eq!(check(story(&[Replace(1), Rotate, Recover], &[FIRST])), Ok(()));
    }
}
