//! A mailbox that has gone back is lost, on a folder and in a service, and a service has no downtime.

use kinfold_core::cluster::{SITES, SiteHealth};

use super::refills::*;
use super::*;
use crate::cells::{TWINS, founded, unfounded, wipe};

const LOST: [(Cause, Option<usize>); 1] = [(Cause::Refilling, Some(RELAY))];

impl World {
    /// Stands for a resumption with its memory, since relays that are `opened` at the same time are in the same run.
    pub fn reopen_as_at(&mut self, relay: usize, opened: Time) {
        self.only(&[]);
        let host = &mut self.peers[relay];
        let relay = RelayNode::open(host.disk.store(), host.config.limits.clone(), opened);
        host.relay = Some(relay.unwrap().into());
    }
}

/// Gives the cell's partitions a new generation, as `service init --lost` does.
fn renew(world: &mut World) {
    let goal = world.staffing(&[], [0].into()).map(kinfold_core::layout::Goal::Staff);
    world.command(goal);
    world.run_for(10_000);
    assert_eq!(world.command_outcome(), Some(&Ok(())));
}

fn assert_a_quorum_mends_it(world: &mut World) {
    assert_eq!(sync(world, SECOND), LOST);
    world.wake(&[2, 3, 4]);
    world.only(&[]);
    assert_eq!(sync(world, SECOND), []);
    assert_eq!(world.settled(SECOND, "note"), [b"new"]);
}

#[test]
fn a_phone_that_has_seen_a_later_version_notices_a_disk_that_was_put_back() {
    let mut world = World::new(1);
    world.only(&[]);
    let disk = world.peers[RELAY].disk.snapshot();
    // It has no acknowledged fact that the copy lacks.
    world.put(SECOND, "other", b"pending");
    assert_eq!(sync(&mut world, SECOND), []);
    world.put(SECOND, "other", b"too");
    world.restart(SECOND);
    save_without_the_second_device(&mut world);
    world.peers[RELAY].disk.restore_data(&disk);
    world.restart(RELAY);
    assert_a_quorum_mends_it(&mut world);
}

#[test]
fn so_it_does_if_another_has_raised_the_version_again() {
    let mut world = World::new(1);
    world.only(&[]);
    let disk = world.peers[RELAY].disk.snapshot();
    world.put(SECOND, "other", b"pending");
    assert_eq!(sync(&mut world, SECOND), []);
    world.only(&[]);
    world.pass(1);
    world.peers[RELAY].disk.restore_data(&disk);
    world.restart(RELAY);
    for byte in 0..9 {
        world.put(OWNER, "note", &[byte]);
        assert_eq!(sync(&mut world, OWNER), []);
    }
    assert_eq!(sync(&mut world, SECOND), LOST);
}

/// The relay has forgotten a version that the second device has seen, and the owner has raised it again.
fn with_a_resumed_relay() -> World {
    let mut world = World::new(1);
    let opened = world.time(RELAY);
    world.reopen_as_at(RELAY, opened);
    world.put(OWNER, "note", b"first");
    assert_eq!(sync(&mut world, OWNER), []);
    world.only(&[]);
    let disk = world.peers[RELAY].disk.snapshot();
    world.put(SECOND, "other", b"pending");
    assert_eq!(sync(&mut world, SECOND), []);
    world.only(&[]);
    world.peers[RELAY].disk.restore_data(&disk);
    world.reopen_as_at(RELAY, opened);
    for byte in 0..9 {
        world.put(OWNER, "note", &[byte]);
        assert_eq!(sync(&mut world, OWNER), []);
    }
    world
}

#[test]
fn so_it_does_if_the_relay_is_put_back_with_its_memory_and_its_clocks() {
    assert_eq!(sync(&mut with_a_resumed_relay(), SECOND), LOST);
}

#[test]
fn a_phone_notices_a_resumed_relay_that_has_restarted_since() {
    let mut world = with_a_resumed_relay();
    world.pass(1);
    world.restart(RELAY);
    assert_eq!(sync(&mut world, SECOND), LOST, "it goes unnoticed");
}

#[test]
fn restarts_cost_a_phone_that_has_slept_through_them_no_refill() {
    let mut world = World::new(1);
    assert_eq!(sync(&mut world, SECOND), []);
    for byte in 0..100 {
        world.only(&[]);
        world.pass(1);
        world.restart(RELAY);
        world.put(OWNER, "note", &[byte]);
        assert_eq!(sync(&mut world, OWNER), []);
    }
    assert_eq!(sync(&mut world, SECOND), []);
}

#[test]
fn nor_do_those_of_a_cells_relays() {
    let mut world = founded();
    assert_eq!(sync(&mut world, SECOND), []);
    for byte in 0..100 {
        world.only(&[]);
        world.restart(TWINS[usize::from(byte) % SITES]);
        world.run_for(5_000);
        world.put(OWNER, "note", &[byte]);
        assert_eq!(sync(&mut world, OWNER), []);
    }
    assert_eq!(sync(&mut world, SECOND), []);
}

/// The service goes back past `step`, and then takes other saves, so only what `phone` has seen can show it.
fn assert_notices(phone: usize, step: impl Fn(&mut World)) {
    for is_put_back in [false, true] {
        let mut world = founded();
        world.only(&[]);
        let disks = TWINS.map(|twin| (twin, world.peers[twin].disk.snapshot()));
        step(&mut world);
        world.only(&[]);
        for (twin, disk) in disks.iter().filter(|_| is_put_back) {
            world.peers[*twin].disk.restore_blocks(disk);
        }
        TWINS.into_iter().for_each(|twin| world.restart(twin));
        world.run_for(5_000);
        for byte in 0..40 {
            world.put(OWNER, "note", &[byte]);
            assert_eq!(sync(&mut world, OWNER), []);
        }
        let expected = &LOST[..usize::from(is_put_back)];
        assert_eq!(sync(&mut world, phone), expected, "put back: {is_put_back}");
        world.wake(&[SECOND, 2, 3, 4]);
        world.only(&[]);
        assert_eq!(sync(&mut world, SECOND), [], "one refill is enough");
    }
}

#[test]
fn so_does_one_whose_save_was_only_pushed_and_confirmed() {
    assert_notices(SECOND, |world| {
        world.only(&[SECOND]);
        world.put(SECOND, "other", b"pending");
        world.run();
    });
}

#[test]
fn so_does_a_guardian_that_has_fetched_a_pending_save_and_restarted() {
    assert_notices(2, |world| {
        world.put(SECOND, "other", b"pending");
        world.wake(&[SECOND, 2]);
        world.only(&[]);
        world.restart(2);
    });
}

#[test]
fn so_does_one_that_has_seen_a_commit() {
    assert_notices(2, |world| {
        world.only(&[SECOND, 2, 3, 4]);
        world.propose(SECOND, Operation::Rotate);
        world.run_for(60_000);
    });
}

#[test]
fn so_does_a_device_that_was_closed_after_its_upload() {
    assert_notices(SECOND, |world| {
        world.put(SECOND, "other", b"pending");
        assert_eq!(sync(world, SECOND), []);
        world.only(&[]);
        world.peers[SECOND].node.take().unwrap().close().unwrap();
        world.restart(SECOND);
    });
}

#[test]
fn so_does_one_that_was_killed_after_its_upload() {
    assert_notices(SECOND, |world| {
        world.put(SECOND, "other", b"pending");
        assert_eq!(sync(world, SECOND), []);
        world.kill(SECOND);
        world.only(&[]);
        world.restart(SECOND);
    });
}

/// A guardian gives the mailbox a save that it has from the device itself. After `then`, the relay is resumed without it.
fn after_a_guardians_gift(then: impl FnOnce(&mut World)) -> World {
    let mut world = World::new(1);
    let opened = world.time(RELAY);
    world.reopen_as_at(RELAY, opened);
    assert_eq!(sync(&mut world, 2), []);
    world.only(&[]);
    let disk = world.peers[RELAY].disk.snapshot();
    world.set_online(RELAY, false);
    let save = world.put(SECOND, "other", b"pending");
    world.only(&[SECOND, 2]);
    world.run_for(30_000);
    world.only(&[]);
    world.set_online(RELAY, true);
    assert_eq!(sync(&mut world, 2), []);
    assert!(world.fact_ids(RELAY).contains(&save.fact));
    then(&mut world);
    world.only(&[]);
    world.peers[RELAY].disk.restore_data(&disk);
    world.reopen_as_at(RELAY, opened);
    for byte in 0..9 {
        world.put(OWNER, "note", &[byte]);
        assert_eq!(sync(&mut world, OWNER), []);
    }
    assert!(!world.fact_ids(RELAY).contains(&save.fact));
    world
}

#[test]
fn so_does_a_guardian_that_has_run_since_it_gave_the_facts() {
    assert_eq!(sync(&mut after_a_guardians_gift(|_| {}), 2), LOST);
}

#[test]
#[should_panic(expected = "it goes unnoticed\n  left: []")]
fn known_issue_a_guardian_that_was_killed_notices_the_loss_of_what_it_gave() {
    let mut world = after_a_guardians_gift(|world| {
        world.kill(2);
        world.restart(2);
    });
    assert_eq!(sync(&mut world, 2), LOST, "it goes unnoticed");
}

#[test]
#[should_panic(expected = "it goes unnoticed\n  left: []")]
fn known_issue_a_guardian_that_was_closed_notices_the_loss_of_what_it_gave() {
    let mut world = after_a_guardians_gift(|world| {
        world.peers[2].node.take().unwrap().close().unwrap();
        world.restart(2);
    });
    assert_eq!(sync(&mut world, 2), LOST, "it goes unnoticed");
}

#[test]
fn a_phone_notices_a_whole_cell_that_is_put_back_unannounced() {
    for is_put_back in [false, true] {
        let mut world = crate::cells::founded();
        world.only(&[]);
        let disks = crate::cells::TWINS.map(|twin| (twin, world.peers[twin].disk.snapshot()));
        world.put(SECOND, "other", b"pending");
        assert_eq!(sync(&mut world, SECOND), []);
        world.only(&[]);
        for (twin, disk) in disks.iter().filter(|_| is_put_back) {
            world.peers[*twin].disk.restore_blocks(disk);
        }
        disks.iter().for_each(|(twin, _)| world.restart(*twin));
        world.run_for(120_000);
        assert_eq!(sync(&mut world, OWNER), []);
        let causes = Vec::from_iter(sync(&mut world, SECOND).into_iter().map(|it| it.0));
        assert_eq!(causes, [Cause::Refilling][..usize::from(is_put_back)]);
        world.wake(&[2, 3, 4]);
        world.only(&[]);
        assert_eq!(sync(&mut world, SECOND), []);
    }
}

#[test]
fn a_new_version_costs_no_write() {
    let mut world = World::new(1);
    world.only(&[]);
    world.put(OWNER, "note", b"new");
    let before = world.counters(OWNER).store_commits;
    assert_eq!(sync(&mut world, OWNER), []);
    assert_eq!(world.counters(OWNER).store_commits, before + 1, "it notes its upload");
    assert_eq!(sync(&mut world, OWNER), []);
    assert_eq!(world.counters(OWNER).store_commits, before + 1);
}

#[test]
fn nor_does_it_cost_a_phone_that_uploads_nothing_any() {
    let mut world = World::new(2);
    world.only(&[]);
    world.put(OWNER, "note", b"new");
    world.set_online(RELAY, false);
    // It has the settled save from the other relay.
    for phone in [OWNER, 2, 3, 4, 5, 6, OWNER, SECOND] {
        sync(&mut world, phone);
        world.only(&[]);
    }
    world.set_online(RELAY, true);
    let before = world.peers[RELAY].disk.snapshot();
    assert_eq!(sync(&mut world, OWNER), []);
    assert!(before.rows().ne(world.peers[RELAY].disk.snapshot().rows()), "it has a new version");
    world.only(&[]);
    let before = world.counters(SECOND).store_commits;
    assert_eq!(sync(&mut world, SECOND), []);
    assert_eq!(world.counters(SECOND).store_commits, before);
}

#[test]
fn nor_does_it_cost_a_guardian_that_uploads_nothing_any() {
    let mut world = World::new(2);
    world.only(&[]);
    world.put(OWNER, "note", b"new");
    world.set_online(RELAY, false);
    [OWNER, GUARDIANS[0]].into_iter().for_each(|phone| _ = sync(&mut world, phone));
    world.only(&[]);
    world.set_online(RELAY, true);
    let before = world.peers[RELAY].disk.snapshot();
    assert_eq!(sync(&mut world, OWNER), []);
    assert!(before.rows().ne(world.peers[RELAY].disk.snapshot().rows()), "it has a new version");
    world.only(&[]);
    let before = world.counters(GUARDIANS[0]).store_commits;
    assert_eq!(sync(&mut world, GUARDIANS[0]), []);
    assert_eq!(world.counters(GUARDIANS[0]).store_commits, before);
}

/// A stolen device that brings false stamps, or a bad relay, can do the same and no more.
#[test]
fn a_recovery_ends_though_its_mailbox_is_lost_anew_before_each_wake() {
    let mut world = founded();
    save_without_the_second_device(&mut world);
    let recovery = world.recover(SPARE[0], &[2, 3, 4]);
    for phone in [2, 3, 4, SPARE[0]].repeat(6) {
        world.only(&[]);
        renew(&mut world);
        assert_ne!(sync(&mut world, phone), []);
    }
    assert!(world.done(SPARE[0], recovery));
    assert_eq!(world.settled(SPARE[0], "note"), [b"new"]);
}

#[test]
fn a_service_that_was_wiped_is_no_evidence() {
    let mut world = founded();
    save_without_the_second_device(&mut world);
    wipe(&mut world);
    assert_a_quorum_mends_it(&mut world);
}

#[test]
fn guardians_that_stay_online_mend_a_wipe() {
    let mut world = founded();
    world.only(&GUARDIANS);
    world.run_for(60_000);
    wipe(&mut world);
    world.set_online(OWNER, true);
    world.run_for(60_000);
    assert_eq!(sync(&mut world, OWNER), []);
}

#[test]
fn relays_of_a_service_that_were_down_or_paused_have_missed_nothing() {
    let mut world = founded();
    world.set_online(RELAY + SECOND, false);
    save_without_the_second_device(&mut world);
    for relay in RELAY..world.peers.len() {
        world.restart(relay);
        world.set_online(relay, true);
    }
    world.run_for(5_000);
    let now = world.time(RELAY + SECOND);
    world.peers[RELAY + SECOND].relay.as_ref().unwrap().mailboxes().expect_within(2_000, now);
    world.pass(3);
    world.frames.clear();
    assert_eq!(sync(&mut world, SECOND), []);
    let said = String::from_iter(
        world.frames.iter().map(|(.., frame)| kinfold_core::tap::describe(frame)),
    );
    assert!(said.contains("Service") && !said.contains("Refilling"), "{said}");
    assert_eq!(world.settled(SECOND, "note"), [b"new"]);
}

#[test]
fn a_site_that_is_cut_off_sends_its_phones_to_one_that_has_the_save() {
    let mut world = founded();
    world.only(&[]);
    world.set_site(SECOND % SITES, SiteHealth::Cut);
    world.only(&[OWNER, 2, 3, 5]);
    let save = world.put(OWNER, "note", b"new");
    world.run_for(5_000);
    assert!(world.acked(OWNER, save));
    world.only(&[]);
    assert_eq!(sync(&mut world, SECOND), []);
    assert_eq!(world.settled(SECOND, "note"), [b"new"]);
}

#[test]
fn a_first_guardian_does_not_take_a_wiped_service_for_a_drafts() {
    let mut world = unfounded();
    world.only(&[]);
    world.journal = world.found(OWNER, &[], &GUARDIANS, 0);
    assert_eq!(sync(&mut world, 5), [(Cause::Denied, Some(RELAY))]);
    world.wake(&[OWNER, 2, 3, 4]);
    world.only(&[]);
    world.pass(1);
    wipe(&mut world);
    assert_eq!(sync(&mut world, 6), [(Cause::Denied, Some(RELAY))]);
}

#[test]
fn a_save_that_a_full_mailbox_has_turned_away_is_no_loss() {
    for (is_cell, is_live, count) in
        itertools::iproduct!([false, true], [false, true], [300, 3_000, 30_000])
    {
        let mut world = if is_cell { crate::cells::founded() } else { World::new(1) };
        let relays = Vec::from_iter(RELAY..world.peers.len());
        world.only(&[]);
        world.set_quota(&relays, 20 * count as u64 + 20_000);
        world.run_for(120_000);
        world.wake(&[2, 3, 4, OWNER]);
        let mut causes = Vec::new();
        for n in 0..150 {
            world.put(OWNER, &format!("note-{n}"), &bytes(n, count));
            match is_live {
                true => world.only(&[OWNER]),
                false => causes.extend(sync(&mut world, OWNER)),
            }
        }
        world.only(&[]);
        causes.extend(sync(&mut world, OWNER));
        causes.dedup();
        assert_eq!(causes, [(Cause::Full, Some(RELAY))], "{is_cell} {is_live} {count}");
        assert!(!sync(&mut world, SECOND).contains(&LOST[0]), "{is_cell} {is_live} {count}");
    }
}

#[test]
fn nor_is_a_push_that_is_cut_off_or_held_back_by_a_metered_link() {
    for (frames, is_metered) in itertools::iproduct!(0..6, [false, true]) {
        let mut world = World::new(1);
        world.only(&[OWNER]);
        world.peers[OWNER].node.as_mut().unwrap().set_metered(is_metered);
        for (n, count) in [(0, 10), (1, 2_000_000), (2, 10)] {
            world.put(OWNER, &format!("note-{n}"), &bytes(n, count));
            world.run_frames(frames);
        }
        world.hold_frames(OWNER);
        world.put(OWNER, "last", b"lost on its way");
        world.run();
        world.vanish(OWNER);
        world.take_frames();
        world.release_frames();
        for phone in [OWNER, SECOND, OWNER] {
            assert!(!sync(&mut world, phone).contains(&LOST[0]), "{frames} {is_metered}");
        }
    }
}
