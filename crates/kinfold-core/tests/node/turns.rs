//! With one channel or one transfer to share, everyone still gets a turn (R16).

use crate::world::*;

const RELAY: usize = PHONES;

#[test]
fn peers_that_keep_asking_for_a_second_channel_still_give_up_their_first() {
    let mut world = World::new(1);
    world.found(7, &[], &GUARDIANS, 0);
    world.only(&[7, 2, 3, 4, 5, 6]);
    world.only(&[]);
    world.peers[RELAY].config.limits.channels_max = 1;
    world.restart(RELAY);
    world.only(&[2]);
    world.put(OWNER, "note", b"mine");
    world.only(&[2, OWNER]);
    world.run_for(30_000);
    assert_eq!(world.counters(RELAY).facts_stored, 1);
}

#[test]
fn a_phone_that_had_no_channel_to_spare_opens_its_journal_later() {
    let mut world = World::new(2);
    world.only(&[]);
    world.put(OWNER, "note", b"mine");
    world.peers[OWNER].config.limits.channels_max = 1;
    world.restart(OWNER);
    world.peers[RELAY + 1].disk.wipe();
    world.peers[RELAY].disk.wipe();
    [RELAY, RELAY + 1].into_iter().for_each(|relay| world.restart(relay));
    world.only(&[OWNER]);
    world.run_for(30_000);
    assert_eq!([RELAY, RELAY + 1].map(|relay| world.counters(relay).facts_stored), [1, 1]);
}

#[test]
fn a_pull_that_a_full_relay_keeps_repeating_does_not_keep_its_only_transfer() {
    let mut world = World::with_limits(1, |limits| limits.journal_bytes_max = 10_000);
    world.peers[RELAY].config.limits.transfers_max = 1;
    world.restart(RELAY);
    world.only(&[]);
    world.put(OWNER, "first", &bytes(1, 9_000));
    world.set_quota(&[SECOND], 100_000);
    world.put(SECOND, "second", &bytes(2, 12_000));
    world.wake(&[OWNER, SECOND]);
    world.run_for(30_000);
    assert_eq!(world.status(SECOND).facts, 2);
}

#[test]
fn a_full_relays_own_pull_does_not_crowd_out_the_summary_behind_it() {
    let mut world = World::new(1);
    world.only(&[OWNER]);
    world.put(OWNER, "first", &bytes(1, 9_000));
    world.run();
    world.only(&[]);
    // A guardian gets a save, and signs for it, while the relay is away.
    world.set_online(RELAY, false);
    world.put(SECOND, "second", &bytes(2, 12_000));
    world.only(&[SECOND, 2]);
    world.only(&[]);
    assert_eq!(world.status(2).facts, 1);
    let limits = &mut world.peers[RELAY].config.limits;
    (limits.journal_bytes_max, limits.window_bytes) = (10_000, 1);
    world.peers[RELAY].online = true;
    world.restart(RELAY);
    world.only(&[2]);
    world.run_for(30_000);
    assert!(world.counters(RELAY).full_sent > 0);
    assert_eq!((world.status(2).facts, world.counters(RELAY).busy_sent), (2, 0));
}
