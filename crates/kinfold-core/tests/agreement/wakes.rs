//! What a commit costs in wakes, when guardians wake in turn and meet only through a mailbox.

use itertools::{Itertools, iproduct};

use crate::Vote;
use crate::mailbox::Mailbox;

fn mailbox(guardians: usize, threshold: usize) -> Mailbox {
    Mailbox::new(Vote::step, threshold, vec![Vote::NONE; guardians])
}

fn in_turn(order: &[usize]) -> impl Iterator<Item = usize> {
    order.iter().copied().cycle().take(100)
}

#[test]
fn a_plain_commit_takes_7_wakes_with_3_of_5_and_3_more_for_each_further_signer() {
    for (guardians, threshold, wakes) in [(5, 3, 7), (7, 4, 10), (9, 5, 13)] {
        for live in threshold..=guardians {
            let order = (0..live).collect_vec();
            let taken = mailbox(guardians, threshold).wakes_to_commit(in_turn(&order), |_| [0]);
            assert_eq!(taken, Some(wakes), "{threshold} of {guardians}, {live} live");
        }
    }
}

#[test]
fn a_split_of_2_to_1_takes_at_most_9_wakes_once_a_request_has_a_quorum() {
    let splits = [[0, 0, 1], [1, 1, 0]];
    let approved_by_all: [&[u8]; 3] = [&[0], &[1], &[0, 1]];
    for (split, approved, order) in iproduct!(splits, approved_by_all, (0..3).permutations(3)) {
        let mut mailbox = mailbox(5, 3);
        assert_eq!(mailbox.wakes_to_commit(in_turn(&order), |guardian| [split[guardian]]), None);
        mailbox.approvals.extend(approved.iter().map(|proposal| (*proposal, (0..3).collect())));
        let taken = mailbox.wakes_to_commit(in_turn(&order), |_| None).unwrap();
        assert!(taken <= 9, "{taken} wakes: {split:?}, then {approved:?}, in order {order:?}");
    }
}
