//! A guardian whose whole disk is put back from a snapshot forgets its vote, and cannot tell.
//!
//! Two decisions need 2t − n such guardians, since that many are in both quorums.

use kinfold_core::Holders;
use stateright::{Checker, HasDiscoveries, Model};

use crate::model::{Agreement, CONTESTED, DECIDES, ONE_DECISION, Search, VOTES_RISE};
use crate::{Proposal, exhaust, rivals};

fn forgetting(
    forgetful: usize,
    (threshold, guardians): (usize, usize),
    ballot_max: (u64, Proposal),
) -> Agreement {
    let checked = vec![ONE_DECISION, VOTES_RISE, DECIDES, CONTESTED];
    Agreement { forgetful, checked, ..rivals(guardians, threshold, ballot_max) }
}

fn by_default(guardians: usize) -> (usize, usize) {
    (Holders::default_threshold(guardians).into(), guardians)
}

#[test]
fn the_default_thresholds_leave_two_guardians_to_spare() {
    assert_eq!([5, 6, 7, 8, 9].map(by_default), [(3, 5), (4, 6), (5, 7), (5, 8), (6, 9)]);
}

#[test]
fn every_state_of_4_of_6_in_three_ballots_with_a_guardian_that_forgets() {
    exhaust(forgetting(1, by_default(6), (2, 0)));
}

#[test]
fn every_state_of_larger_rosters_in_two_ballots_with_a_guardian_that_forgets() {
    (7..=9).for_each(|guardians| exhaust(forgetting(1, by_default(guardians), (1, 1))));
}

#[test]
fn two_proposals_win_if_all_that_two_quorums_share_forget() {
    for (forgetful, roster) in [(1, (3, 5)), (1, (4, 7)), (1, (5, 9)), (2, (4, 6))] {
        let model = Agreement { search: Search::Exact, ..forgetting(forgetful, roster, (1, 1)) };
        let checker = model.checker().finish_when(HasDiscoveries::AnyFailures);
        checker.spawn_dfs().join().assert_any_discovery(ONE_DECISION);
    }
}

#[test]
#[ignore = "needs over 3 CPU hours and 12 GB"]
fn every_state_of_4_of_6_in_four_ballots_with_a_guardian_that_forgets() {
    exhaust(forgetting(1, by_default(6), (2, 1)));
}
