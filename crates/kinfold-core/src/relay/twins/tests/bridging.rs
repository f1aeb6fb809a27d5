//! Passing on an offer that the third relay has missed, and only that.

use super::*;
use crate::relay::{CELL_WAIT_MS, TEND_MS};

/// By then a relay has done without the word of an offer's sender, or has noticed its silence.
const NOTICED_MS: u64 = CELL_WAIT_MS + TEND_MS + MOMENT_MS;

#[test]
fn an_offer_reaches_the_third_though_nobody_notices_that_its_sender_has_died() {
    let people = People::new(1);
    let (mut trio, (goods, head)) = (Trio::with(&people), save(&people, 0, None, 1));
    let listeners = [B, C].map(|site| trio.fetch(site, &people));
    trio.stall(A, C);
    assert!(trio.upload(A, &people, [goods]));
    trio.stall(A, B);
    trio.run(NOTICED_MS);
    assert!(listeners.iter().all(|phone| trio.was_shown(*phone, &people, head)));
}

#[test]
fn a_relay_whose_pull_has_died_with_one_twin_takes_the_goods_from_the_other() {
    let people = People::new(1);
    let (mut trio, (goods, head)) = (Trio::with(&people), chunks(&people, 2));
    trio.stalled.insert((A, C, TwinLane::Bulk));
    assert!(trio.upload(A, &people, goods) && !trio.holds(C, &people, head));
    trio.kill(A);
    trio.run(NOTICED_MS);
    assert!(trio.holds(C, &people, head));
}

#[test]
fn small_and_large_goods_go_round_a_broken_link_and_do_not_come_back() {
    let people = People::new(1);
    let (mut trio, (goods, head)) = (Trio::with(&people), save(&people, 0, None, 1));
    let listener = trio.fetch(A, &people);
    trio.cut(A, C);
    trio.run(NOTICED_MS);
    let before = trio.rounds();
    assert!(trio.upload(C, &people, [goods]) && trio.was_shown(listener, &people, head));
    let (goods, head) = chunks(&people, 2);
    assert!(trio.upload(A, &people, goods) && trio.holds(C, &people, head));
    trio.run(NOTICED_MS);
    let during = trio.rounds_since(before);
    trio.run(NOTICED_MS);
    assert_eq!(trio.rounds_since(before), during);
}

#[test]
fn nothing_is_passed_on_while_a_site_is_whole_away_or_catching_up() {
    let faults: [fn(&mut Trio); 3] = [
        |_| {},
        |trio| trio.kill(C),
        |trio| {
            trio.stalled.extend([A, B].map(|twin| (twin, C, TwinLane::Bulk)));
            trio.restart(C);
        },
    ];
    for fault in faults {
        let people = People::new(1);
        let mut trio = Trio::with(&people);
        fault(&mut trio);
        trio.run(MOMENT_MS);
        let (before, mut last) = (trio.rounds(), None);
        for body in 0..3 {
            let (goods, head) = save(&people, 0, last, body);
            assert!(trio.upload(A, &people, [goods]));
            last = Some(head);
            trio.run(NOTICED_MS);
        }
        assert_eq!(trio.rounds_since(before), [3, 0, 0]);
    }
}

#[test]
fn news_goes_round_a_broken_link_though_the_third_has_just_paused() {
    let people = People::new(1);
    let (mut trio, (goods, head)) = (Trio::with(&people), save(&people, 0, None, 1));
    trio.cut(A, C);
    trio.run(NOTICED_MS);
    trio.stall(B, C);
    assert!(trio.upload(A, &people, [goods]));
    trio.run(NOTICED_MS);
    trio.stalled.clear();
    trio.run(1_500);
    assert!(trio.holds(C, &people, head));
    let (goods, head) = save(&people, 0, Some(head), 2);
    assert!(trio.upload(A, &people, [goods]));
    trio.run(2 * NOTICED_MS);
    assert!(trio.holds(C, &people, head), "the third lacks it");
}
