//! A relay keeps its key when it moves, so a phone tries every address that it has for the key.

use kinfold_core::*;

use crate::world::*;

const NEW: usize = SPARE[0];

/// Gives `phone` a list with the right keys at wrong addresses, and returns the right one.
fn mislead(world: &mut World, phone: usize) -> Vec<Contact> {
    let config = &mut world.peers[phone].config;
    let right = config.relays.clone();
    config.relays.iter_mut().for_each(|relay| relay.address = Some(cluster::address(SPARE[6])));
    config.direct = Direct::Never;
    right
}

#[test]
fn a_phone_whose_list_has_wrong_addresses_turns_to_those_of_its_app() {
    let mut world = World::new(2);
    world.peers[OWNER].config.spare_relays = mislead(&mut world, OWNER);
    world.restart(OWNER);
    let save = world.put(OWNER, "note", b"hello");
    world.run_for(30_000);
    assert!(world.acked(OWNER, save));
}

#[test]
fn a_recovery_finds_relays_that_have_moved_since_its_app_was_made() {
    let mut world = World::new(2);
    mislead(&mut world, NEW);
    world.restart(NEW);
    let recovery = world.recover(NEW, &GUARDIANS[..3]);
    world.run_for(30_000);
    assert!(world.done(NEW, recovery));
}

#[test]
fn a_guardian_with_other_relays_follows_those_of_its_ward_however_often_they_move() {
    let mut world = World::unfounded(2, |_| {});
    world.peers[2].config.relays.clear();
    world.peers[2].config.direct = Direct::Never;
    world.restart(2);
    let right = mislead(&mut world, OWNER);
    world.restart(OWNER);
    world.journal = world.found(OWNER, &[], &GUARDIANS, 0);
    let wrong = |relay: &Contact| Contact { address: Some(cluster::address(SPARE[5])), ..*relay };
    for relays in [right.iter().map(wrong).collect(), right] {
        world.peers[OWNER].config.relays = relays;
        world.restart(OWNER);
        world.enlist(OWNER, Role::Guardian, &[2]);
    }
    let save = world.put(OWNER, "note", b"hello");
    world.wake(&[OWNER, 2, 3, 4, OWNER]);
    assert!(world.acked(OWNER, save));
}

#[test]
fn an_invitation_does_not_cut_a_guardian_off_from_the_mailboxes_that_it_has() {
    let mut world = World::unfounded(2, |_| {});
    world.peers[2].config.relays.clear();
    world.peers[2].config.direct = Direct::Never;
    world.restart(2);
    world.journal = world.found(OWNER, &[SECOND], &GUARDIANS, 0);
    world.only(&ROSTER);
    world.only(&[]);
    for first in [100, 102] {
        let junk = |key| Contact { key: PeerKey([key; 32]), address: Some("junk:1".into()) };
        world.peers[SECOND].config.relays = vec![junk(first), junk(first + 1)];
        world.restart(SECOND);
        world.enlist(SECOND, Role::Guardian, &[2]);
    }
    let save = world.put(OWNER, "note", b"hello");
    world.wake(&[OWNER, 2, 3, 4, OWNER]);
    assert!(world.acked(OWNER, save));
}

#[test]
fn a_tokens_address_is_not_passed_on_once_the_listed_one_has_worked() {
    let mut world = World::new(2);
    world.only(&[]);
    mislead(&mut world, SECOND);
    world.restart(SECOND);
    world.enlist(SECOND, Role::Guardian, &[2]);
    let has_wrong = |world: &mut World| {
        let journal = world.journal;
        let link = world.call(2, |node| node.recovery_link(journal)).unwrap();
        format!("{link:?}").contains(&format!("{:?}", cluster::address(SPARE[6])))
    };
    assert!(has_wrong(&mut world));
    world.wake(&[2]);
    assert!(!has_wrong(&mut world));
}

#[test]
fn a_tokens_address_still_serves_when_the_listed_one_stops_working() {
    let mut world = World::new(2);
    world.only(&[]);
    let right = mislead(&mut world, 2);
    world.restart(2);
    world.enlist(OWNER, Role::Guardian, &[2]);
    let wrong = std::mem::replace(&mut world.peers[2].config.relays, right);
    world.restart(2);
    world.wake(&[2]);
    // Each relay is down for one wake, in which the other has news.
    for relay in [PHONES, PHONES + 1] {
        world.set_online(relay, false);
        world.put(OWNER, "news", b"some");
        world.wake(&[OWNER, 2]);
        world.set_online(relay, true);
    }
    world.peers[2].config.relays = wrong;
    world.restart(2);
    let save = world.put(OWNER, "note", b"hello");
    world.wake(&[OWNER, 3, 4]);
    world.only(&[2]);
    world.run_for(30_000);
    world.only(&[OWNER]);
    assert!(world.acked(OWNER, save));
}

/// Phone 2 has its own addresses for the relays, and a token has given it others. Each of its dials
/// ends in `fail`. Returns how long after waking it first dials a token's address.
fn until_a_tokens_address(fail: fn(&mut Node, PeerKey)) -> u64 {
    let mut world = World::new(2);
    world.only(&[]);
    let own = mislead(&mut world, SECOND);
    world.peers[2].config.direct = Direct::Never;
    [SECOND, 2].into_iter().for_each(|phone| world.restart(phone));
    world.enlist(SECOND, Role::Guardian, &[2]);
    let (start, node) = (world.time(2), world.peers[2].node.as_mut().unwrap());
    node.set_online(true);
    for waited_ms in (0..60_000).step_by(100) {
        node.set_time(Time { monotonic_ms: start.monotonic_ms + waited_ms, ..start });
        for output in node.flush().unwrap() {
            match output {
                Output::Dial(relay) if own.contains(&relay) => fail(node, relay.key),
                Output::Dial(_) => return waited_ms,
                _ => {}
            }
        }
        assert!(!node.outcome().is_over, "the wake gave up with an address untried");
    }
    panic!("it never dials the token's address");
}

#[test]
fn a_tokens_address_waits_while_the_phones_own_hangs_up_but_not_for_good() {
    assert_eq!(until_a_tokens_address(Node::dial_failed), 100);
    assert_eq!(until_a_tokens_address(Node::dial_hung_up), 10_100);
}

#[test]
fn a_tokens_address_that_says_busy_or_drops_its_link_does_not_keep_the_phone() {
    let drop_link = |node: &mut Node, relay| {
        node.link_up(LinkId(u64::MAX), relay);
        node.link_down(LinkId(u64::MAX));
    };
    for fail in [Node::dial_refused, drop_link] {
        let mut world = World::new(1);
        world.only(&[]);
        let own = mislead(&mut world, SECOND).remove(0);
        world.peers[2].config.direct = Direct::Never;
        [SECOND, 2].into_iter().for_each(|phone| world.restart(phone));
        world.enlist(SECOND, Role::Guardian, &[2]);
        let (start, node) = (world.time(2), world.peers[2].node.as_mut().unwrap());
        node.set_online(true);
        node.flush().unwrap();
        node.dial_failed(own.key);
        node.flush().unwrap();
        fail(node, own.key);
        node.set_time(Time { monotonic_ms: start.monotonic_ms + 600_000, ..start });
        let mut outputs = node.flush().unwrap().into_iter();
        assert!(outputs.any(|it| matches!(it, Output::Dial(relay) if relay == own)));
    }
}

/// Wakes `phone` alone until it says that the wake is over, with the relays in reach but at
/// `old` addresses, where each dial ends in `fail`. Returns when the wake first had no shortfall.
fn short_wake(
    world: &mut World,
    phone: usize,
    old: &[Contact],
    fail: fn(&mut Node, PeerKey),
) -> u64 {
    wake_until(world, phone, old, fail, u64::MAX).unwrap()
}

/// The same, but the platform ends the wake after `window_ms`.
fn wake_until(
    world: &mut World,
    phone: usize,
    old: &[Contact],
    fail: fn(&mut Node, PeerKey),
    window_ms: u64,
) -> Option<u64> {
    world.only(&[]);
    let (start, key) = (world.time(phone), world.peers[phone].key);
    let (phones, relays) = world.peers.split_at_mut(PHONES);
    let node = phones[phone].node.as_mut().unwrap();
    let (mut links, mut caught_up_ms) = (Vec::new(), None);
    node.set_online(true);
    for waited_ms in (0..60_000).step_by(10) {
        node.set_time(Time { monotonic_ms: start.monotonic_ms + waited_ms, ..start });
        let outputs = node.flush().unwrap();
        let outcome = node.outcome();
        caught_up_ms = caught_up_ms.or(outcome.shortfalls.is_empty().then_some(waited_ms));
        if (outcome.is_over && outputs.is_empty()) || waited_ms >= window_ms {
            node.set_online(false);
            return caught_up_ms.filter(|_| waited_ms < window_ms || outcome.is_caught_up());
        }
        for output in outputs {
            match output {
                Output::Dial(relay) if old.contains(&relay) => fail(node, relay.key),
                Output::Dial(relay) => {
                    let index = relays.iter().position(|it| it.key == relay.key).unwrap();
                    let link = LinkId(u64::MAX - links.len() as u64);
                    relays[index].relay.as_mut().unwrap().link_up(link, key);
                    node.link_up(link, relay.key);
                    links.push((link, index));
                }
                Output::Errand(relay, _) if old.contains(&relay) => {
                    node.errand_ended(&relay, false)
                }
                Output::Errand(relay, frames) => {
                    let end = relays.iter_mut().find(|it| it.key == relay.key).unwrap();
                    let (end, link) = (end.relay.as_mut().unwrap(), LinkId(u64::MAX / 2));
                    end.link_up(link, key);
                    frames.iter().for_each(|frame| end.handle_frame(link, frame).unwrap());
                    end.flush().unwrap();
                    end.link_down(link);
                    node.errand_ended(&relay, true);
                }
                Output::Send(link, frame) => {
                    let index = links.iter().find(|it| it.0 == link).unwrap().1;
                    let relay = relays[index].relay.as_mut().unwrap();
                    relay.handle_frame(link, &frame).unwrap();
                    for output in relay.flush().unwrap() {
                        if let Output::Send(link, frame) = output {
                            node.handle_frame(link, &frame).unwrap();
                        }
                    }
                }
                _ => {}
            }
        }
    }
    panic!("the wake never ends");
}

fn give(world: &mut World, phone: usize, relays: &[Contact]) {
    let config = &mut world.peers[phone].config;
    (config.relays, config.direct) = (relays.to_vec(), Direct::Never);
    world.restart(phone);
}

fn at_old_address(relay: &Contact) -> Contact {
    Contact { key: relay.key, address: Some(cluster::address(SPARE[6])) }
}

#[test]
fn a_relay_that_the_ward_does_not_use_excuses_no_untried_address() {
    let mut world = World::unfounded(2, |_| {});
    let all = world.peers[OWNER].config.relays.clone();
    let old = [at_old_address(&all[0])];
    (0..PHONES).for_each(|phone| give(&mut world, phone, &all[..1]));
    give(&mut world, 2, &[old[0].clone(), all[1].clone()]);
    world.only(&[]);
    world.journal = world.found(OWNER, &[], &GUARDIANS, 0);
    let save = world.put(OWNER, "note", b"hello");
    world.wake(&[OWNER, 3, 4]);
    assert!(short_wake(&mut world, 2, &old, Node::dial_hung_up) > 10_000);
    world.wake(&[OWNER]);
    assert!(world.acked(OWNER, save));
}

/// A tablet that lists a ward's relays at old addresses removes a phone, in four wakes of up to `window_ms`.
/// Returns whether the ward has the revocation, and whether the last wake has caught up.
fn revoke_past_old_addresses(fail: fn(&mut Node, PeerKey), window_ms: u64) -> (bool, bool) {
    let (stolen, tablet, bobs_guardians) = (GUARDIANS[0], SPARE[0], [9, 10, 11, 12, 13]);
    let mut world = World::unfounded(4, |_| {});
    let all = world.peers[OWNER].config.relays.clone();
    let old = Vec::from_iter(all[..2].iter().map(at_old_address));
    (0..PHONES).for_each(|phone| give(&mut world, phone, &all[..2]));
    for phone in bobs_guardians.into_iter().chain([stolen]) {
        give(&mut world, phone, &all[2..]);
    }
    give(&mut world, tablet, &old);
    world.found(stolen, &[tablet], &bobs_guardians, 0);
    world.journal = world.found(OWNER, &[], &GUARDIANS, 0);
    world.only(&[&[OWNER, tablet][..], &GUARDIANS, &bobs_guardians].concat());
    world.only(&[]);
    let (removed, mut is_caught_up) = (world.peers[stolen].key, false);
    world.propose(tablet, Operation::RemoveDevice(removed));
    for _ in 0..4 {
        is_caught_up = wake_until(&mut world, tablet, &old, fail, window_ms).is_some();
        assert!(is_caught_up || window_ms < u64::MAX);
        world.only(&bobs_guardians);
    }
    world.wake(&[OWNER]);
    let members = world.status(OWNER).members;
    let has = members.iter().any(|it| it.phone == removed && it.trouble == Some(Trouble::Revoked));
    (has, is_caught_up)
}

#[test]
fn a_wake_lasts_until_a_revocation_has_tried_the_addresses_of_its_note() {
    for fail in [Node::dial_failed, Node::dial_hung_up] {
        assert_eq!(revoke_past_old_addresses(fail, u64::MAX), (true, true));
    }
}

#[test]
fn a_phone_leaves_its_link_to_a_relay_to_which_a_new_list_gives_another_address() {
    let mut world = World::new(2);
    let right = mislead(&mut world, OWNER);
    let moved = std::mem::replace(&mut world.peers[OWNER].config.relays, right);
    world.restart(OWNER);
    world.only(&[OWNER]);
    let set = |node: &mut Node| {
        node.set_relays(moved.clone());
        Ok(())
    };
    world.call(OWNER, set).unwrap();
    let stored = world.counters(PHONES).facts_stored;
    world.put(OWNER, "note", b"hello");
    world.run();
    assert_eq!(world.counters(PHONES).facts_stored, stored, "the old machine was given the save");
}

#[test]
fn wakes_of_under_ten_seconds_take_a_revocation_past_an_address_that_hangs_up() {
    assert_eq!(revoke_past_old_addresses(Node::dial_hung_up, 8_000), (true, true));
}
