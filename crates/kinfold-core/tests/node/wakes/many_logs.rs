//! What a phone is known to lack stays whole in a journal of more than 16 logs.

use super::*;

/// A device starts new logs after each lost data folder.
fn start_new_logs(world: &mut World) {
    world.peers[OWNER].disk.wipe();
    world.restart(OWNER);
    world.run();
}

#[test]
fn a_mailbox_that_starts_again_names_all_the_logs_that_it_has_let_go() {
    let mut world = World::new(1);
    for n in 0..16 {
        world.put(OWNER, "note", &[n]);
        world.run();
        start_new_logs(&mut world);
    }
    world.only(&[]);
    world.peers[RELAY].config.limits.total_bytes_max = 2_000_000;
    world.restart(RELAY);
    world.pass(31 * 24 * 3600);
    for n in 0..6 {
        world.put(OWNER, &format!("photo {n}"), &bytes(n, 400_000));
        (0..2).for_each(|_| world.wake(&[OWNER, 2, 3, 4]));
    }
    world.only(&[]);
    for _ in 0..2 {
        assert_eq!(sync(&mut world, SECOND), [(Cause::Missing, Some(RELAY))]);
    }
}

#[test]
fn a_metered_device_remembers_all_the_logs_in_which_large_values_wait() {
    let mut world = World::new(2);
    world.only(&[OWNER, 2, 3, 4]);
    for n in 0..16 {
        world.put(OWNER, &format!("photo {n}"), &bytes(n, 70_000));
        world.run();
        start_new_logs(&mut world);
    }
    // Only one mailbox ever holds the last.
    world.only(&[]);
    world.set_online(RELAY + 1, false);
    world.put(OWNER, "last", &bytes(16, 70_000));
    meter(&mut world, &[SECOND], true);
    world.wake(&[OWNER, SECOND]);
    world.set_online(RELAY, false);
    world.set_online(RELAY + 1, true);
    world.only(&[]);
    world.peers[OWNER].disk.wipe();
    world.restart(OWNER);
    // Small saves bring the others along.
    world.only(&[OWNER, 2, 3, 4]);
    (0..16).for_each(|n| _ = world.put(OWNER, &format!("photo {n}"), b"gone"));
    world.run();
    world.only(&[SECOND]);
    assert_eq!(world.settled(SECOND, "photo 15"), [b"gone"]);
    assert!(world.status(SECOND).large_values_wait);
}

#[test]
fn a_device_is_not_sent_back_the_part_of_its_old_keys_saves_that_it_has_given() {
    let mut world = World::new(1);
    world.only(&[OWNER]);
    world.propose(OWNER, Operation::ReplaceKey);
    world.run();
    // The other device signs the first base, which adopts nothing.
    world.only(&ROSTER[1..]);
    let photo = world.put(OWNER, "photo", &bytes(1, 4 * PHOTO_BYTES));
    world.only(&[]);
    world.set_online(OWNER, true);
    let stored = world.counters(RELAY).facts_stored;
    while world.counters(RELAY).facts_stored < stored + 30 {
        world.run_frames(1);
    }
    world.only(&[]);
    world.frames.clear();
    world.only(&ROSTER);
    let sent_back = world.frames.iter().filter(|(_, to, _)| *to == OWNER);
    assert!(sent_back.map(|(.., frame)| frame.len()).sum::<usize>() < PHOTO_BYTES / 4);
    assert!(world.acked(OWNER, photo));
}
