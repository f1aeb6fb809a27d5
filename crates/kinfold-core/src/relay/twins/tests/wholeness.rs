//! A cell is whole only while any one relay may go.

use super::*;
use crate::relay::CELL_WAIT_MS;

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
fn a_twin_whose_disk_hangs_is_out_of_reach_whatever_it_says_until_it_has_synced() {
    let people = People::new(1);
    let mut trio = Trio::with(&people);
    [B, C].into_iter().for_each(|site| trio.relay(site).sync_delay_ms = 3 * CELL_WAIT_MS);
    trio.give(A, &people, [save(&people, 0, None, 1).0]);
    trio.run(CELL_WAIT_MS + MOMENT_MS);
    for site in [B, C] {
        trio.relay(site).sync_delay_ms = 0;
        trio.link(A, site);
        assert!((0..CELL_WAIT_MS / 2).all(|_| (trio.run(1), trio.figures(A).is_cut_off).1));
    }
    trio.run(CELL_WAIT_MS);
    assert!(trio.upload(A, &people, [save(&people, 1, None, 2).0]));
}

#[test]
fn a_relay_that_restarts_beside_a_hung_disk_becomes_sure() {
    let people = People::new(1);
    let (mut trio, (goods, head)) = (Trio::with(&people), save(&people, 0, None, 1));
    trio.relay(C).sync_delay_ms = 100 * CELL_WAIT_MS;
    assert!(trio.upload(A, &people, [goods]));
    trio.run(CELL_WAIT_MS);
    trio.restart(B);
    trio.run(MOMENT_MS);
    let phone = trio.fetch(B, &people);
    assert!(trio.was_shown(phone, &people, head) && !trio.is_doubted(phone));
    assert!(trio.figures(B).certainty == Sure && !trio.is_whole());
}
