//! A cell is whole only while any one relay may go.

use super::*;
use crate::relay::CELL_WAIT_MS;
use crate::{TwinEnd, TwinLink};

impl Trio {
    fn is_whole(&mut self) -> bool {
        Site::ALL.into_iter().all(|site| self.figures(site).is_whole())
    }
}

#[test]
fn a_cell_is_not_whole_until_a_relay_that_was_full_has_caught_up() {
    let people = People::new(1);
    let (mut trio, (goods, head)) = (Trio::with(&people), save(&people, 0, None, 1));
    assert!(trio.is_whole());
    trio.full[C.index()].store(true, std::sync::atomic::Ordering::Relaxed);
    assert!(trio.upload(A, &people, [goods]));
    trio.run(CELL_WAIT_MS);
    assert!(!trio.is_whole());
    trio.full[C.index()].store(false, std::sync::atomic::Ordering::Relaxed);
    let becomes_whole = (0..10 * CELL_WAIT_MS).any(|_| (trio.run(1), trio.is_whole()).1);
    assert!(becomes_whole && trio.holds(C, &people, head));
}

#[test]
fn a_cell_is_not_whole_while_a_twin_that_keeps_speaking_ends_each_round_late() {
    let people = People::new(1);
    let (mut trio, mut last) = (Trio::with(&people), None);
    for body in 0..3 {
        trio.stall(C, A);
        let (goods, head) = save(&people, 0, last, body);
        assert!(trio.upload(A, &people, [goods]));
        trio.run(CELL_WAIT_MS);
        trio.stalled.clear();
        trio.run(MOMENT_MS);
        assert!(!trio.is_whole() && !trio.figures(A).confirms_with(C));
        last = Some(head);
    }
    trio.run(3 * CELL_WAIT_MS);
    assert!(trio.is_whole());
}

#[test]
fn a_relay_whose_disk_hangs_greets_no_twin() {
    let mut trio = Trio::new();
    let (mut now, relay) = (trio.now(), trio.relay(C).mailboxes().clone());
    let end =
        |now| TwinLink::new(&relay, (A, TwinLane::Rounds, crate::Revision::OWN), None, now).end();
    relay.urge_round();
    let joined = relay.begin_commit(now).unwrap().unwrap();
    now.monotonic_ms += CELL_WAIT_MS;
    assert_eq!(end(now), Some(TwinEnd::Hung));
    relay.end_commit(joined);
    assert_eq!(end(now), None);
}
