//! Phones of a later release among peers of this one.

use kinfold_core::liar::later;
use kinfold_core::*;

use crate::world::*;

const RELAY: usize = PHONES;

fn send(world: &mut World, phone: usize, journal: JournalId, is_hint: bool) {
    assert!(world.call(phone, |node| Ok(later::send(node, journal, is_hint))).unwrap() > 0);
}

fn greet(world: &mut World, phone: usize, text: &str) {
    let journal = world.journal;
    assert_eq!(world.call(phone, |node| later::greet(node, journal, text)), Ok(true));
    world.run();
}

fn greetings(world: &mut World, phone: usize) -> Vec<String> {
    let journal = world.journal;
    world.call(phone, |node| later::greetings(node, journal)).unwrap()
}

/// Each cause that holds up a journal in the phone's wake, with its peer.
fn shortfalls(world: &World, phone: usize) -> Vec<(Cause, Option<PeerKey>, Vec<JournalId>)> {
    let outcome = world.peers[phone].node.as_ref().unwrap().outcome();
    assert!(outcome.is_over);
    let plain = |it: Shortfall| (it.cause, it.peer.map(|peer| peer.key), it.journals);
    outcome.shortfalls.into_iter().map(plain).collect()
}

/// Without this, a phone that its mailbox fails would also report each phone that it then dials.
fn never_dial_phones(world: &mut World, phone: usize) {
    world.peers[phone].config.direct = Direct::Never;
    world.restart(phone);
}

#[test]
fn a_new_hint_is_skipped_by_relays_and_phones() {
    for relays in [0, 1] {
        let mut world = World::new(relays);
        let journal = world.journal;
        for phone in ROSTER {
            send(&mut world, phone, journal, true);
        }
        let save = world.put(OWNER, "note", b"hi");
        world.run();
        assert!(world.acked(OWNER, save));
        assert!(ROSTER.iter().all(|phone| shortfalls(&world, *phone).is_empty()));
        assert!((0..PHONES + relays).all(|host| world.counters(host).refused == 0));
    }
}

#[test]
fn a_new_statement_passes_through_an_older_relay_and_its_restart() {
    let mut world = World::new(1);
    world.only(&[OWNER]);
    greet(&mut world, OWNER, "first");
    greet(&mut world, OWNER, "second");
    world.only(&[]);
    world.restart(RELAY);
    world.only(&[SECOND]);
    assert_eq!(greetings(&mut world, SECOND), ["second"]);
    world.assert_equal(&[OWNER, SECOND]);
}

#[test]
fn a_new_statement_passes_through_an_older_phone_and_outlasts_a_commit() {
    let mut world = World::new(0);
    world.only(&[OWNER, 2]);
    greet(&mut world, OWNER, "hello");
    world.only(&[]);
    world.restart(2);
    world.only(&[SECOND, 2, 3, 4]);
    let rotation = world.propose(SECOND, Operation::Rotate);
    world.run();
    assert!(world.done(SECOND, rotation));
    assert_eq!(greetings(&mut world, SECOND), ["hello"]);
}

#[test]
fn a_new_message_fails_one_journal_and_leaves_the_link_to_the_others() {
    let mut world = World::new(1);
    let (journal, other) = (world.journal, world.found(SPARE[0], &[], &GUARDIANS, 0));
    world.run();
    never_dial_phones(&mut world, 2);
    world.only(&[OWNER, SPARE[0], 2, 3, 4]);
    let links = world.counters(RELAY).links;
    send(&mut world, 2, journal, false);
    let saves = [OWNER, SPARE[0]].map(|owner| (owner, world.put(owner, "note", b"hi")));
    world.run();
    assert_eq!(saves.map(|(owner, save)| world.acked(owner, save)), [false, true], "{other:?}");
    assert_eq!(world.counters(RELAY).links, links);

    // A new wake on that link learns the same, and then sends nothing more.
    world.peers[2].node.as_mut().unwrap().begin_wake();
    world.stir(2);
    world.run();
    let relay = Some(world.peers[RELAY].key);
    assert_eq!(shortfalls(&world, 2), [(Cause::AnotherVersion, relay, vec![journal])]);
    let frames = world.frames.len();
    world.run_for(20_000);
    assert_eq!(world.frames.len(), frames);

    world.only(&[OWNER]);
    world.only(&[OWNER, 2]);
    assert!(world.acked(OWNER, saves[0].1));
}

#[test]
fn each_of_two_phones_says_which_is_older_though_they_hold_the_same() {
    let mut world = World::new(0);
    world.only(&[]);
    world.only(&[OWNER, 2]);
    let journal = world.journal;
    send(&mut world, OWNER, journal, false);
    world.run();
    for (phone, peer, cause) in [(OWNER, 2, Cause::AnotherVersion), (2, OWNER, Cause::NeedsUpgrade)]
    {
        let named = (cause, Some(world.peers[peer].key), vec![journal]);
        assert!(shortfalls(&world, phone).contains(&named), "{:?}", shortfalls(&world, phone));
    }
}

#[test]
fn a_phone_goes_round_a_mailbox_that_does_not_understand_it() {
    let mut world = World::new(1);
    let journal = world.journal;
    send(&mut world, OWNER, journal, false);
    let save = world.put(OWNER, "note", b"hi");
    world.run();
    assert!(world.acked(OWNER, save));
}
