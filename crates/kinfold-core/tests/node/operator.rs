//! What an operator sees of a service, and does to it.

use std::sync::mpsc::{Receiver, Sender, channel};

use kinfold_core::*;

use crate::cells::{TWINS, founded, stored};
use crate::world::*;

const HOUR_S: u64 = 3600;
const RELAYS: usize = TWINS.len();

fn mailboxes(world: &World, relay: usize) -> &Mailboxes {
    world.peers[PHONES + relay].relay.as_ref().unwrap().mailboxes()
}

/// Restarts every relay, so that only the disks can know when a wait began. Returns the hours of the waits
/// that end from now on, and of those that are swept.
fn time_saves(world: &mut World) -> [Receiver<u64>; 2] {
    let [ended, swept] = [channel(), channel()];
    let into = |hours: Sender<u64>| move |seconds: u64| _ = hours.send(seconds / HOUR_S);
    for relay in 0..RELAYS {
        world.restart(PHONES + relay);
        mailboxes(world, relay).time_saves(into(ended.0.clone()), into(swept.0.clone()));
    }
    [ended.1, swept.1]
}

fn swept_hours(world: &mut World) -> u64 {
    let [_, swept] = time_saves(world);
    for relay in (0..RELAYS).chain(0..RELAYS) {
        mailboxes(world, relay).tend(world.time(PHONES + relay)).unwrap();
    }
    swept.try_recv().unwrap()
}

#[test]
fn a_wait_for_a_quorum_shows_while_it_lasts_and_is_counted_once_though_guardians_race() {
    let mut world = founded();
    world.only(&[]);
    let [ended, _] = time_saves(&mut world);
    for hours in [3, 30] {
        for key in ["one", "burst"] {
            world.put(OWNER, key, b"hello");
            world.set_online(OWNER, true);
            world.run_for(5_000);
        }
        world.only(&[]);
        world.pass(hours * HOUR_S);
    }
    assert_eq!((Vec::from_iter(ended.try_iter()), swept_hours(&mut world)), (vec![], 33));

    let [ended, _] = time_saves(&mut world);
    world.only(&ROSTER);
    assert_eq!((Vec::from_iter(ended.try_iter()), swept_hours(&mut world)), (vec![33, 30], 0));
}

#[test]
fn a_relay_that_leaves_stores_what_it_has_read_and_then_sends_its_phones_away() {
    let mut world = founded();
    world.only(&[OWNER, SECOND]);
    let saves = [OWNER, SECOND].map(|phone| world.put(phone, "note", b"hello"));
    world.run_for(1);
    for phone in [OWNER, SECOND] {
        world.peers[phone].prefers = Some(PHONES + RELAYS - 1);
        mailboxes(&world, phone % RELAYS).send_phones_away();
    }
    let has_left = |world: &World, phone: usize| world.counters(PHONES + phone % RELAYS).links == 0;
    for _ in 0..1_000 {
        world.run_for(1);
        for (phone, save) in [OWNER, SECOND].into_iter().zip(saves) {
            assert!(!has_left(&world, phone) || stored(&world).contains(&save.fact));
        }
    }
    assert_eq!(world.counters(PHONES + RELAYS - 1).links, 2);
}
