//! Showing a twin's offer with no round, and what a save then costs.

use super::*;
use crate::relay::Revision;

/// A cell in which each site has a guardian that listens.
fn with_listeners(people: &People) -> (Trio, [Phone; 3]) {
    let mut trio = Trio::with(people);
    let listeners = Site::ALL.map(|site| trio.ask(site, people, guardian(people, site.index())));
    trio.run(MOMENT_MS);
    (trio, listeners)
}

#[test]
fn a_save_and_each_receipt_take_one_round_wherever_their_listeners_are() {
    for gap_ms in [0, 3, MOMENT_MS] {
        let people = People::new(1);
        let ((mut trio, listeners), (goods, head)) =
            (with_listeners(&people), save(&people, 0, None, 1));
        let owner = trio.ask(A, &people, device(&people, 0));
        trio.run(MOMENT_MS);
        let before = trio.rounds();
        trio.say(owner, people.id, [goods]);
        trio.run(MOMENT_MS);
        assert!(listeners.iter().all(|phone| trio.was_shown(*phone, &people, head)));
        assert_eq!(trio.rounds_since(before), [1, 0, 0]);

        for (index, phone) in listeners.into_iter().enumerate() {
            let receipt = people.receipt(index, 0, 1, &[head]);
            trio.say(phone, people.id, [Message::Statement(receipt)]);
            trio.run(gap_ms);
        }
        trio.run(MOMENT_MS);
        let heard = trio.phones[owner.0].heard.iter();
        assert_eq!(heard.filter(|it| matches!(it, Message::Statement(_))).count(), 3);
        trio.run(5_000);
        assert_eq!(trio.rounds_since(before), [2, 1, 1], "receipts {gap_ms} ms apart");
    }
}

#[test]
fn an_offer_is_shown_only_once_two_sites_have_synced_it() {
    for hung in [A, B] {
        let people = People::new(1);
        let ((mut trio, listeners), (goods, head)) =
            (with_listeners(&people), save(&people, 0, None, 1));
        [A, B].into_iter().for_each(|site| trio.stall(site, C));
        trio.relay(hung).sync_delay_ms = 50;
        trio.give(A, &people, [goods]);
        for _ in 0..MOMENT_MS {
            trio.run(1);
            let is_shown = trio.was_shown(listeners[1], &people, head);
            assert!(!is_shown || trio.synced_copies(&people, head) == 2);
        }
        assert!(trio.was_shown(listeners[1], &people, head));
    }
}

#[test]
fn the_other_two_show_an_offer_whose_sender_does_not_sync_it() {
    let people = People::new(1);
    let ((mut trio, listeners), (goods, head)) =
        (with_listeners(&people), save(&people, 0, None, 1));
    trio.relay(A).sync_delay_ms = 60_000;
    trio.give(A, &people, [goods]);
    trio.run(3 * MOMENT_MS);
    assert!(listeners[1..].iter().all(|phone| trio.was_shown(*phone, &people, head)));
    assert_eq!(trio.synced_copies(&people, head), 2);
}

/// A guardian change lets its newcomer read, until another change wins.
#[test]
fn a_relay_that_has_missed_a_commit_shows_no_offer_to_the_phone_that_it_shuts_out() {
    let people = People::new(1);
    let (mut trio, (goods, head)) = (Trio::with(&people), save(&people, 1, None, 1));
    let (epoch, mut circle) = (people.genesis.begin().unwrap(), people.genesis.circle.clone());
    circle.guardians[4] = People::new(2).genesis.circle.guardians[0].clone();
    let (newcomer, deal) = (circle.guardians[4].phone(), people.genesis.deal.clone());
    let proposal = people.propose(&epoch, Change::Deal { circle, deal, heads: Vec::new() }).1;
    assert!(trio.upload(A, &people, [Message::Statement(proposal)]));
    let (newcomer, honest) = (trio.ask(C, &people, newcomer), trio.fetch(C, &people));
    let (earlier, earlier_head) = save(&people, 0, None, 1);
    assert!(trio.upload(A, &people, [earlier]));
    assert!(trio.was_shown(newcomer, &people, earlier_head));

    trio.stall(B, C);
    trio.stalled.insert((A, C, TwinLane::Bulk));
    assert!(trio.upload(B, &people, agreement(&people, &epoch, Change::Rotate).0));
    // C's pull is slower than the offer and both syncs.
    trio.stall(C, A);
    assert!(trio.upload(A, &people, [goods]));
    trio.stalled.clear();
    trio.run(MOMENT_MS);
    assert!(trio.was_shown(honest, &people, head) && !trio.was_shown(newcomer, &people, head));
}

#[test]
fn a_twin_of_the_first_revision_is_lent_nothing() {
    let people = People::new(1);
    let ((mut trio, listeners), (goods, head)) =
        (with_listeners(&people), save(&people, 0, None, 1));
    trio.cut(A, B);
    for (from, to, lane) in both_ways(A, B) {
        trio.wires.insert((from, to, lane), VecDeque::new());
        trio.relay(from).twin_up_in(Revision::FIRST, to, lane);
    }
    trio.run(MOMENT_MS);
    let before = trio.rounds();
    assert!(trio.upload(A, &people, [goods]));
    assert!(listeners.iter().all(|phone| trio.was_shown(*phone, &people, head)));
    assert_eq!(trio.rounds_since(before), [1, 1, 1]);
}
