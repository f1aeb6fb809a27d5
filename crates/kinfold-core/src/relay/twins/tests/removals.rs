//! A save that was given behind a removal reaches no twin without it, even while neither is confirmed (R11).

use super::*;
use crate::limits::TWIN_BULK_WINDOW_BYTES;
use crate::proposal::{Motion, Proposal};
use crate::statement::{Body, Logs};

/// Each way in which a phone loses the journal's facts: its key, and the goods that do that.
fn removals(people: &People) -> [(PeerKey, Vec<Message>); 3] {
    let epoch = people.genesis.begin().unwrap();
    let change = Change::RemoveDevice(people.genesis.devices[0].key);
    let committed = agreement(people, &epoch, change.clone()).0;
    let motion = Motion::Change { proposer: people.genesis.devices[1].key, nonce: 0, change };
    let proposed =
        people.say(1, 0, 1, Body::Proposal(Proposal { prior: epoch.state, motion }.into()));
    let revoked = people.say(people.genesis.devices.len(), 0, 0, Body::Revoked);
    [
        (guardian(people, 0), vec![Message::Statement(revoked)]),
        (device(people, 0), vec![Message::Statement(proposed)]),
        (device(people, 0), committed),
    ]
}

impl Trio {
    /// Whether that phone gets the fact from C, once A has died.
    fn shows(&mut self, people: &People, thief: PeerKey, head: Head) -> bool {
        self.kill(A);
        self.stalled.clear();
        self.run(MOMENT_MS);
        let thief = self.ask(C, people, thief);
        self.run(MOMENT_MS);
        assert!(self.is_answered(thief));
        self.was_shown(thief, people, head)
    }
}

#[test]
fn a_save_is_not_offered_without_a_removal_whose_offer_was_lost() {
    let people = People::new(1);
    let shown = removals(&people).map(|(thief, removal)| {
        let (mut trio, (goods, head)) = (Trio::with(&people), save(&people, 1, None, 1));
        trio.isolate(A);
        let owner = trio.give(A, &people, removal);
        trio.run(MOMENT_MS);
        trio.link(A, C);
        // Their greetings cross, and C's pull never reaches A.
        trio.run(2);
        trio.stall(C, A);
        trio.say(owner, people.id, [goods]);
        trio.run(MOMENT_MS);
        trio.shows(&people, thief, head)
    });
    assert_eq!(shown, [false; 3]);
}

#[test]
fn a_long_gift_brings_no_later_save_without_the_removal() {
    let people = People::new(1);
    let shown = removals(&people).map(|(thief, removal)| {
        let (mut trio, (goods, head)) = (Trio::with(&people), save(&people, 1, None, 1));
        trio.cut(A, B);
        trio.stalled.insert((A, C, TwinLane::Bulk));
        trio.give(A, &people, chunks(&people, 2 * TWIN_BULK_WINDOW_BYTES / CHUNK_BYTES).0);
        trio.run(MOMENT_MS);
        trio.stalled.insert((A, C, TwinLane::Rounds));
        trio.give(A, &people, removal.into_iter().chain([goods]));
        trio.run(MOMENT_MS);
        trio.stalled.remove(&(A, C, TwinLane::Bulk));
        trio.run(MOMENT_MS);
        trio.shows(&people, thief, head)
    });
    assert_eq!(shown, [false; 3]);
}

#[test]
fn a_receipt_that_a_commit_has_voided_before_any_sync_is_shown_to_nobody() {
    let (people, logs) = (People::new(1), Logs::BulkOf(0));
    let change = Change::RemoveDevice(people.genesis.devices[0].key);
    let mut goods = agreement(&people, &people.genesis.begin().unwrap(), change).0;
    let last = goods.pop().unwrap();
    // A guardian that has closed speaks in the next epoch, of a device that this will lack.
    let receipt = Body::Receipt { logs, heads: Vec::new() };
    let receipt = people.say(people.genesis.devices.len(), 1, 9, receipt);
    let mut trio = Trio::with(&people);
    assert!(trio.upload(A, &people, goods));
    let listener = trio.ask(B, &people, device(&people, 1));
    trio.run(MOMENT_MS);
    trio.stall(B, A);
    trio.stall(B, C);
    trio.give(B, &people, [Message::Statement(receipt.clone())]);
    let asker = trio.ask(B, &people, guardian(&people, 1));
    trio.run(1);
    assert!(trio.upload(A, &people, [last]));
    trio.stalled.clear();
    trio.run(MOMENT_MS);
    let is_it = |it: &Message| matches!(it, Message::Statement(it) if *it == receipt);
    assert_eq!([listener, asker].map(|phone| trio.has_heard(phone, is_it)), [false; 2]);
    assert!(trio.has_heard(listener, |it| matches!(it, Message::Changed(_))));
}

/// That to remove the first device.
fn proposal(people: &People) -> Vec<Message> {
    let [_, (_, proposal), _] = removals(people);
    proposal
}

/// Whether the phone has heard the fact, but not the proposal before it.
fn lacks_proposal_before(trio: &Trio, people: &People, phone: Phone, head: Head) -> bool {
    let is_proposal =
        |it: &Message| matches!(it, Message::Statement(it) if matches!(it.body, Body::Proposal(_)));
    let mut before = trio.phones[phone.0].heard.iter().take_while(|it| !is_proposal(it));
    before.any(|it| it.run().is_some_and(|it| it.ids(people.id).contains(&head.fact)))
}

#[test]
fn a_push_is_not_sent_once_its_round_has_brought_a_proposed_removal() {
    let people = People::new(1);
    let (mut trio, (goods, head)) = (Trio::with(&people), save(&people, 1, None, 1));
    let (thief, honest) = (trio.ask(C, &people, device(&people, 0)), trio.fetch(C, &people));
    trio.isolate(C);
    assert!(trio.upload(A, &people, proposal(&people)));
    let owner = trio.give(C, &people, [goods]);
    trio.run(MOMENT_MS);
    trio.rejoin(C);
    trio.run(MOMENT_MS);
    assert!(trio.is_confirmed(owner) && !trio.was_shown(thief, &people, head));
    // A guardian would pass the save on.
    assert!(trio.has_heard(honest, |it| matches!(it, Message::Changed(_))));
    trio.say(honest, people.id, [question()]);
    trio.run(MOMENT_MS);
    assert!(trio.was_shown(honest, &people, head));
    assert!(!lacks_proposal_before(&trio, &people, honest, head));
}

#[test]
fn an_answer_is_not_sent_once_its_round_has_brought_a_proposed_removal() {
    let people = People::new(1);
    let thief = device(&people, 0);
    let leaks =
        [(thief, false), (thief, true), (guardian(&people, 0), false)].map(|(key, gives)| {
            let (mut trio, (goods, head)) = (Trio::with(&people), save(&people, 1, None, 1));
            trio.cut(A, C);
            trio.stall(B, C);
            let asker = trio.dial(C, key);
            let behind = proposal(&people).into_iter().filter(|_| gives);
            trio.say(asker, people.id, [question()].into_iter().chain(behind));
            trio.run(MOMENT_MS);
            assert!(trio.upload(A, &people, proposal(&people)));
            // The reply to the question's round is older than the proposal, and the save is newer.
            trio.stall(C, B);
            trio.give(C, &people, [goods]);
            trio.run(MOMENT_MS);
            trio.stalled.remove(&(B, C, TwinLane::Rounds));
            trio.run(MOMENT_MS);
            trio.stalled.clear();
            trio.run(MOMENT_MS);
            assert!(trio.has_heard(asker, is_busy) || trio.is_answered(asker));
            lacks_proposal_before(&trio, &people, asker, head)
        });
    assert_eq!(leaks, [false; 3]);
}
