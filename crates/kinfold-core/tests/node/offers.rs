//! When a phone with facts for its mailboxes may end its wake.

use kinfold_core::*;

use crate::world::*;

#[test]
fn a_wake_is_not_idle_while_its_mailbox_waits_for_a_phone_that_vanished() {
    for is_saved_online in [false, true] {
        let mut world = World::new(1);
        world.only(&[OWNER, SECOND]);
        world.set_online(OWNER, is_saved_online);
        stall_mailbox(&mut world);
        let save = world.put(OWNER, "photo", &bytes(2, 300_000));
        world.set_online(OWNER, true);
        while !world.call(OWNER, |node| Ok(node.is_idle())).unwrap() {
            world.run_for(50);
        }
        world.only(&[]);
        world.wake(&[2, 3, 4]);
        world.only(&[]);
        world.set_online(OWNER, true);
        world.run();
        assert!(world.acked(OWNER, save));
    }
}

#[test]
fn a_device_does_not_wait_for_a_mailbox_to_take_what_is_acknowledged() {
    let mut world = World::new(2);
    world.only(&[SECOND]);
    world.set_online(PHONES + 1, false);
    stall_mailbox(&mut world);
    world.set_online(PHONES + 1, true);
    [2, 3, 4].into_iter().for_each(|guardian| world.set_online(guardian, true));
    world.run_for(100);
    let save = world.put(OWNER, "photo", &bytes(2, 300_000));
    assert!(sync_ms(&mut world, OWNER, |_, _| {}) < 2_000);
    assert!(world.acked(OWNER, save));
}

/// The second device vanishes amid an upload, so that the mailbox goes on waiting for it.
fn stall_mailbox(world: &mut World) {
    world.put(SECOND, "film", &bytes(1, 8_000_000));
    world.run_frames(6);
    world.vanish(SECOND);
    world.run_for(100);
}

#[test]
fn a_wake_is_not_idle_with_a_save_that_its_mailbox_dropped() {
    for (phone, is_busy) in [(SPARE[0], false), (OWNER, true)] {
        let mut world = World::new(1);
        world.set_online(PHONES, false);
        if is_busy {
            world.peers[PHONES].config.limits.channels_max = 2;
            world.restart(PHONES);
        } else {
            // The mailbox misses the commit that seats the phone.
            world.only(&[OWNER, phone, 2, 3, 4]);
            let key = world.enlist(OWNER, Role::Device, &[phone])[0];
            world.propose(OWNER, Operation::AddDevice(key));
            world.run();
        }
        world.only(&[]);
        world.set_online(PHONES, true);
        world.only(&[SECOND, 6]);
        stall_mailbox(&mut world);
        world.weather.delay_ms = 20;
        let mut save = None;
        sync_ms(&mut world, phone, |world, at_ms| match at_ms {
            10 => save = Some(world.put(phone, "note", b"pushed")),
            100 => world.set_online(6, false),
            _ => {}
        });
        world.run_for(20_000);
        world.wake(&[2, 3, 4]);
        world.only(&[]);
        sync_ms(&mut world, phone, |_, _| {});
        assert!(world.acked(phone, save.unwrap()), "phone {phone}");
    }
}

/// One hurried wake, with `during` every 5 ms. Returns how long it took to become idle.
fn sync_ms(world: &mut World, phone: usize, mut during: impl FnMut(&mut World, u64)) -> u64 {
    let start_ms = world.now_ms();
    world.peers[phone].node.as_mut().unwrap().set_hurry(true);
    world.set_online(phone, true);
    while !world.call(phone, |node| Ok(node.is_idle())).unwrap() {
        during(world, world.now_ms() - start_ms);
        world.run_for(5);
    }
    let took_ms = world.now_ms() - start_ms;
    world.set_online(phone, false);
    world.run_for(200);
    took_ms
}

#[test]
fn a_summary_that_crosses_a_small_save_costs_the_wake_no_wait() {
    for saved_ms in (0..60).step_by(10) {
        let mut world = World::new(2);
        world.only(&[]);
        world.weather.delay_ms = 20;
        world.put(SECOND, "a", b"to be fetched");
        sync_ms(&mut world, SECOND, |_, _| {});
        world.put(OWNER, "b", b"to be served");
        let push = |world: &mut World, at_ms| {
            if at_ms == saved_ms {
                world.put(OWNER, "c", b"to be pushed");
            }
        };
        assert!(sync_ms(&mut world, OWNER, push) <= 5 * 40);
    }
}

/// The mailbox lacks a settled ancestor of the push, and waits for a phone that has vanished.
#[test]
fn a_wake_is_not_idle_with_a_push_whose_ancestor_the_mailbox_lacks() {
    let mut dropped = Vec::new();
    for (author, put_ms) in [(SPARE[0], 10), (OWNER, 10), (OWNER, 30), (OWNER, 45), (OWNER, 60)] {
        let mut world = World::new(1);
        let key = world.enlist(OWNER, Role::Device, &[SPARE[0]])[0];
        world.propose(OWNER, Operation::AddDevice(key));
        world.run();
        world.only(&[]);
        world.set_online(PHONES, false);
        world.only(&[OWNER, SPARE[0], 2, 3, 4]);
        let earlier = world.put(author, "earlier", b"settled");
        world.run();
        assert!(world.acked(author, earlier));
        world.only(&[]);
        world.set_online(PHONES, true);
        world.only(&[SECOND]);
        stall_mailbox(&mut world);
        world.weather.delay_ms = 20;
        let mut save = None;
        let took_ms = sync_ms(&mut world, OWNER, |world, at_ms| {
            if at_ms == put_ms {
                save = Some(world.put(OWNER, "note", b"pushed"));
            }
        });
        world.run_for(20_000);
        world.wake(&[2, 3, 4]);
        world.only(&[]);
        sync_ms(&mut world, OWNER, |_, _| {});
        if save.is_some_and(|save| !world.acked(OWNER, save)) {
            dropped.push((author, put_ms, took_ms));
        }
    }
    assert_eq!(dropped, []);
}

#[test]
fn a_wake_is_not_idle_with_a_push_whose_settled_parent_its_mailbox_lacks() {
    let mut world = World::new(2);
    // The first mailbox waits for a phone that vanished.
    world.only(&[SECOND]);
    world.set_online(PHONES + 1, false);
    stall_mailbox(&mut world);
    // A photo is acknowledged through the second, which then fails.
    world.set_online(PHONES + 1, true);
    [OWNER, 2, 3, 4].into_iter().for_each(|phone| world.set_online(phone, true));
    world.run_for(100);
    let photo = world.put(OWNER, "photo", &bytes(2, 300_000));
    world.run_for(1_500);
    assert!(world.acked(OWNER, photo));
    [OWNER, 2, 3, 4, PHONES + 1].into_iter().for_each(|peer| world.set_online(peer, false));
    // The owner replaces it with something small during a wake.
    world.weather.delay_ms = 20;
    let mut save = None;
    sync_ms(&mut world, OWNER, |world, at_ms| {
        if at_ms == 10 {
            save = Some(world.put(OWNER, "photo", b"small"));
        }
    });
    world.run_for(40_000);
    world.wake(&[2, 3, 4]);
    world.only(&[OWNER]);
    assert!(world.acked(OWNER, save.unwrap()));
}

/// A phone with one place, and two journals for its one mailbox.
#[test]
fn a_phone_that_gave_way_is_not_idle() {
    let mut world = World::new(1);
    let other = world.found(SPARE[0], &[], &[OWNER, 3, 4, 5, 6], 0);
    world.run();
    world.set_online(PHONES, false);
    world.only(&[OWNER, SPARE[0]]);
    world.put(SPARE[0], "photo", &bytes(2, 300_000));
    world.run_for(30_000);
    assert!(world.call(OWNER, |n| n.status(other)).unwrap().bytes > 300_000);
    world.only(&[]);
    world.peers[OWNER].config.limits.transfers_max = 1;
    world.restart(OWNER);
    world.put(OWNER, "film", &bytes(1, 30_000_000));
    world.set_online(PHONES, true);
    world.weather.delay_ms = 250;
    sync_ms(&mut world, OWNER, |_, _| {});
    world.weather.delay_ms = 0;
    world.only(&[]);
    world.only(&[2]);
    assert!(world.status(2).bytes > 30_000_000, "{}", world.status(2).bytes);
}
