//! A model check of the moment at which a base is taken back (R16), on real nodes.
//!
//! Only guardian 4 holds the new device's base, and can pass on what that is above. Phones meet in every order, and
//! then that guardian is lost.

use std::collections::BTreeSet;

use itertools::Itertools;

use super::changes::with_a_base_above_rival_junk;
use super::closings::{NEW, lose};

const LEFT: [usize; 4] = [NEW, 2, 3, 5];

/// Returns whether the first base was taken back.
fn check(meetings: &[&[usize]], restarts: bool) -> bool {
    let (mut world, recovery) = with_a_base_above_rival_junk(true);
    let mut older = world.fact_ids(NEW);
    // The new device's own log is the last that it has started.
    let first = older.pop().unwrap();
    // The guardians that have held the first base and no later one, and so have vouched for it.
    let mut vouchers = BTreeSet::from([4]);
    for phones in meetings {
        world.only(phones);
        world.run_for(120_000);
        for guardian in [2, 3, 4, 5] {
            let mut bases = world.fact_ids(guardian);
            bases.retain(|fact| !older.contains(fact));
            vouchers.extend((bases == [first]).then_some(guardian));
        }
        let is_kept = world.fact_ids(NEW).contains(&first);
        assert!(is_kept || vouchers.len() < 3, "an acknowledged base is gone: {meetings:?}");
        if restarts {
            world.restart(NEW);
        }
    }
    lose(&mut world, &[4]);
    world.only(&LEFT);
    world.run_for(120_000);
    assert!(world.done(NEW, recovery), "the recovery never ends: {meetings:?}");
    assert_eq!(world.settled(NEW, "note"), [b"precious"], "{meetings:?}");
    let save = world.put(NEW, "note", b"again");
    world.run_for(120_000);
    assert!(world.acked(NEW, save), "a save follows a base that fits nowhere: {meetings:?}");
    let status = world.status(NEW);
    assert_eq!((status.pending_facts, status.lost_facts), (0, 0), "{meetings:?}");
    !world.fact_ids(NEW).contains(&first)
}

/// Every order of up to `most` of `meetings`.
fn check_orders(meetings: &[&[usize]], most: usize, restarts: bool) {
    let orders = (0..=most).flat_map(|count| meetings.iter().copied().permutations(count));
    let outcomes = BTreeSet::from_iter(orders.map(|order| check(&order, restarts)));
    assert_eq!(outcomes.len(), 2, "some orders take the base back, and some do not");
}

#[test]
fn no_order_of_meetings_takes_an_acknowledged_base_back_or_stalls_the_recovery() {
    check_orders(&[&[NEW, 3], &[NEW, 4], &[NEW, 5], &[4, 2, 3]], 3, false);
}

#[test]
fn a_base_that_comes_back_after_it_was_taken_back_holds_up_no_save_and_is_not_pending() {
    check(&[&[NEW, 5], &[NEW, 2], &[NEW, 3], &[NEW, 4]], false);
}

#[test]
#[ignore = "wider bounds"]
fn nor_does_any_order_of_four_meetings_of_two_phones() {
    for restarts in [false, true] {
        check_orders(&[&[NEW, 2], &[NEW, 3], &[NEW, 4], &[NEW, 5], &[4, 2], &[4, 3]], 4, restarts);
    }
}
