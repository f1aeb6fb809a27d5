//! What a wake says that it came to, and what crosses a metered link.

use kinfold_core::*;

use crate::world::*;

mod bad_relays;
mod completeness;
mod generations;
mod lost_facts;
mod many_logs;
mod objects;
mod passes;
mod push_tokens;
mod refills;
mod vouching;
mod wards;
mod warrants;

const RELAY: usize = PHONES;
const PHOTO_BYTES: usize = 2_000_000;

fn node(world: &mut World, phone: usize) -> &mut Node {
    world.peers[phone].node.as_mut().unwrap()
}

fn meter(world: &mut World, phones: &[usize], metered: bool) {
    phones.iter().for_each(|phone| node(world, *phone).set_metered(metered));
}

/// Begins a wake as a runtime does.
fn begin(world: &mut World, phone: usize) {
    world.set_online(phone, true);
    let begin = |node: &mut Node| {
        node.set_hurry(true);
        node.begin_wake();
        Ok(())
    };
    world.call(phone, begin).unwrap();
}

/// Runs until the wake is over or `at_most_ms` have passed, and says whether it is over, and what
/// is left with which peer.
fn end(world: &mut World, phone: usize, at_most_ms: u64) -> (bool, Vec<(Cause, Option<usize>)>) {
    let end_ms = world.now_ms() + at_most_ms;
    while !node(world, phone).outcome().is_over && world.now_ms() < end_ms {
        world.run_for(10);
    }
    let Outcome { is_over, shortfalls } = node(world, phone).outcome();
    let index = |contact: Contact| world.peers.iter().position(|peer| peer.key == contact.key);
    (is_over, shortfalls.into_iter().map(|it| (it.cause, it.peer.and_then(index))).collect())
}

/// One whole wake, which must end by itself.
#[track_caller]
pub fn sync(world: &mut World, phone: usize) -> Vec<(Cause, Option<usize>)> {
    begin(world, phone);
    let (is_over, left) = end(world, phone, 60_000);
    assert!(is_over, "{left:?}");
    world.set_online(phone, false);
    left
}

#[test]
fn a_link_that_is_cut_at_any_frame_is_dialled_again_and_the_work_is_finished() {
    for frames in 0..40 {
        let mut world = World::new(1);
        world.only(&[]);
        world.put(OWNER, "photo", &bytes(1, PHOTO_BYTES));
        for phone in [OWNER, 2] {
            world.cut_after = Some(frames);
            assert_eq!(sync(&mut world, phone), [], "cut after {frames}");
        }
        assert!(world.status(2).bytes > PHOTO_BYTES as u64, "cut after {frames}");
    }
}

#[test]
fn a_relay_that_dies_in_a_transfer_is_dialled_while_time_remains() {
    let mut world = World::new(1);
    world.only(&[]);
    world.put(OWNER, "photo", &bytes(1, PHOTO_BYTES));
    begin(&mut world, OWNER);
    world.run_frames(8);
    world.set_online(RELAY, false);
    assert_eq!(end(&mut world, OWNER, 20_000), (false, vec![(Cause::Unreachable, Some(RELAY))]));
    world.set_online(RELAY, true);
    assert_eq!(end(&mut world, OWNER, 20_000), (true, vec![]));
    assert!(world.counters(RELAY).held_bytes > PHOTO_BYTES as u64);
}

#[test]
fn a_connected_phone_whose_link_died_in_silence_has_not_caught_up() {
    let mut world = World::new(1);
    world.only(&[OWNER]);
    assert!(node(&mut world, OWNER).is_caught_up());
    world.vanish(RELAY);
    begin(&mut world, OWNER);
    assert_eq!(end(&mut world, OWNER, 5_000), (false, vec![(Cause::OutOfTime, Some(RELAY))]));
    assert_eq!(end(&mut world, OWNER, 60_000), (true, vec![(Cause::Unreachable, Some(RELAY))]));
}

#[test]
fn one_mailbox_is_enough_and_without_any_both_are_named() {
    let mut world = World::new(2);
    world.only(&[]);
    world.set_online(RELAY, false);
    world.put(OWNER, "note", b"hi");
    assert_eq!(sync(&mut world, OWNER), []);
    world.set_online(RELAY + 1, false);
    let both = [RELAY, RELAY + 1].map(|relay| (Cause::Unreachable, Some(relay)));
    assert_eq!(sync(&mut world, OWNER), both);
}

#[test]
fn whoever_has_no_room_is_named_and_the_wake_ends() {
    for (full, phone, named) in [(RELAY, OWNER, Some(RELAY)), (2, 2, None)] {
        let mut world = World::new(1);
        world.only(&[]);
        world.peers[full].config.limits.journal_bytes_max = 200_000;
        world.restart(full);
        world.put(OWNER, "photo", &bytes(1, PHOTO_BYTES));
        if phone != OWNER {
            assert_eq!(sync(&mut world, OWNER), []);
        }
        assert_eq!(sync(&mut world, phone), [(Cause::Full, named)]);
    }
}

#[test]
fn a_busy_mailbox_is_named_when_time_runs_out() {
    let mut world = World::new(1);
    world.only(&[]);
    world.put(OWNER, "photo", &bytes(1, PHOTO_BYTES));
    assert_eq!(sync(&mut world, OWNER), []);
    world.run();
    world.peers[RELAY].config.limits.transfers_max = 0;
    world.restart(RELAY);
    begin(&mut world, 2);
    assert_eq!(end(&mut world, 2, 5_000), (false, vec![(Cause::Busy, Some(RELAY))]));
}

#[test]
fn a_phone_that_is_only_invited_has_nothing_to_catch_up_with() {
    let mut world = World::new(1);
    world.only(&[]);
    world.enlist(OWNER, Role::Guardian, &[SPARE[0]]);
    assert_eq!(sync(&mut world, SPARE[0]), []);
}

#[test]
fn a_large_value_that_waits_on_either_side_is_a_shortfall() {
    let mut world = World::new(1);
    world.only(&[]);
    meter(&mut world, &[OWNER, 2], true);
    world.put(OWNER, "photo", &bytes(1, PHOTO_BYTES));
    assert_eq!(sync(&mut world, OWNER), [(Cause::Metered, Some(RELAY))]);
    meter(&mut world, &[OWNER], false);
    assert_eq!(sync(&mut world, OWNER), []);
    assert_eq!(sync(&mut world, 2), [(Cause::Metered, Some(RELAY))]);

    let mut world = World::new(0);
    world.only(&[2]);
    meter(&mut world, &[2], true);
    world.put(OWNER, "photo", &bytes(1, PHOTO_BYTES));
    world.put(OWNER, "note", b"hi");
    assert!(sync(&mut world, OWNER).contains(&(Cause::Metered, Some(2))));
}

/// Only three guardians are left, and two of them are metered and lack a photo that closings name.
fn two_of_three_metered(relays: usize) -> World {
    let mut world = World::new(relays);
    world.only(&[OWNER, 2, 3, 4]);
    meter(&mut world, &[5, 6], true);
    world.put(OWNER, "photo", &bytes(1, PHOTO_BYTES));
    world.run();
    let rotation = world.propose(OWNER, Operation::Rotate);
    world.run();
    assert!(world.done(OWNER, rotation));
    world.only(&[OWNER, 4, 5, 6]);
    assert_a_note_is_acknowledged(&mut world);
    assert!(world.status(5).bytes < 100_000, "a photo that holds nothing up was fetched");
    world
}

#[track_caller]
fn assert_a_note_is_acknowledged(world: &mut World) {
    let note = world.put(OWNER, "note", b"hi");
    world.run();
    assert!(world.acked(OWNER, note));
}

#[test]
fn metered_guardians_fetch_what_a_removal_needs_and_no_more() {
    for (relays, metered) in [(2, &[5, 6][..]), (2, &[OWNER, 4, 5, 6]), (0, &[OWNER, 4, 5, 6])] {
        let mut world = two_of_three_metered(relays);
        meter(&mut world, metered, true);
        let removal = world.propose(OWNER, Operation::RemoveDevice(world.peers[SECOND].key));
        world.run();
        assert!(world.done(OWNER, removal), "{relays} relays, {metered:?} metered");
        assert_a_note_is_acknowledged(&mut world);
        world.put(OWNER, "video", &bytes(2, PHOTO_BYTES));
        assert_a_note_is_acknowledged(&mut world);
        assert!(world.status(5).bytes < PHOTO_BYTES as u64 + 100_000);
    }
}

#[test]
fn metered_guardians_that_wake_in_turn_finish_a_rotation() {
    let mut world = two_of_three_metered(2);
    world.only(&[]);
    let rotation = world.propose(OWNER, Operation::Rotate);
    (0..5).for_each(|_| world.wake(&[OWNER, 4, 5, 6]));
    assert!(world.done(OWNER, rotation));
}

#[test]
fn deleting_a_large_value_stops_no_small_save() {
    let mut world = two_of_three_metered(2);
    world.call(OWNER, |node| node.delete(&"photo".into())).unwrap();
    assert_a_note_is_acknowledged(&mut world);

    meter(&mut world, &[OWNER], true);
    world.put(OWNER, "unsent", &bytes(2, 200_000));
    world.put(OWNER, "unsent", b"small after all");
    world.put(OWNER, "video", &bytes(3, PHOTO_BYTES));
    assert_a_note_is_acknowledged(&mut world);
    assert!(world.counters(RELAY).held_bytes < PHOTO_BYTES as u64 + 1_000_000);
}

#[test]
fn a_metered_device_signs_the_base_of_its_removal() {
    let mut world = World::new(2);
    meter(&mut world, &[OWNER], true);
    world.put(SECOND, "photo", &bytes(1, PHOTO_BYTES));
    world.run();
    let removal = world.propose(OWNER, Operation::RemoveDevice(world.peers[SECOND].key));
    world.run();
    assert!(world.done(OWNER, removal));
    assert_eq!(world.settled(OWNER, "photo"), [bytes(1, PHOTO_BYTES)]);
    assert_a_note_is_acknowledged(&mut world);
}

#[test]
fn a_save_that_a_busy_relay_turns_away_does_not_put_the_answers_out_of_step() {
    // The second question is asked while the first answer is on its way, and needs its own.
    assert_eq!(steps_around_a_refused_save(250_000), ["ask", "Busy", "ask", "done", "done", "ask"]);
    // If the first answer still waits for credit, the second takes its place.
    assert_eq!(steps_around_a_refused_save(400_000), ["ask", "Busy", "ask", "done", "ask", "done"]);
}

fn steps_around_a_refused_save(photo_bytes: usize) -> Vec<String> {
    let mut world = World::new(1);
    world.only(&[SECOND]);
    world.put(SECOND, "photo", &bytes(1, photo_bytes));
    world.run();
    world.only(&[]);
    world.peers[RELAY].config.limits.total_bytes_max = world.counters(RELAY).held_bytes;
    world.restart(RELAY);
    world.put(OWNER, "note", &bytes(2, 20_000));
    world.weather.downlinks.insert(OWNER, (100_000, 0));
    world.frames.clear();
    assert_eq!(sync(&mut world, OWNER), [(Cause::Full, Some(RELAY))]);

    let frames = Vec::from_iter(world.frames.iter().map(|(.., frame)| tap::describe(frame)));
    let words = frames.iter().flat_map(|frame| frame.split(' '));
    let steps = words.filter(|word| ["ask", "Busy", "done"].contains(word)).take(6);
    steps.map(String::from).collect()
}

#[test]
fn a_fact_that_was_named_is_missed_however_many_logs_came_before_it() {
    let mut world = World::new(2);
    world.only(&[OWNER, 2, 3, 4]);
    world.set_online(RELAY + 1, false);
    // A device starts new logs after each lost data folder.
    for round in 0..9 {
        world.put(OWNER, &format!("note {round}"), b"hi");
        world.put(OWNER, &format!("photo {round}"), &bytes(round, 70_000));
        world.run();
        world.peers[OWNER].disk.wipe();
        world.restart(OWNER);
        world.run();
    }
    world.put(OWNER, "film", &bytes(9, 4 * PHOTO_BYTES));
    world.run();
    world.only(&[]);
    begin(&mut world, SECOND);
    while world.status(SECOND).bytes < PHOTO_BYTES as u64 {
        world.run_frames(1);
    }
    world.set_online(RELAY, false);
    world.set_online(RELAY + 1, true);
    let left = vec![(Cause::Refilling, Some(RELAY + 1)), (Cause::Unreachable, Some(RELAY))];
    assert_eq!(end(&mut world, SECOND, 60_000), (false, left));
}

#[test]
fn in_each_wake_one_crawling_link_gives_way_to_the_other() {
    let mut world = World::new(2);
    world.only(&[]);
    world.weather.delay_ms = 4_000;
    for wake in 0..2 {
        begin(&mut world, 2);
        world.run_for(100);
        let is_own = |link: &LinkId| world.peer(2, *link).is_some_and(|peer| peer >= RELAY);
        for link in Vec::from_iter((0..1_000).map(LinkId).filter(is_own)) {
            node(&mut world, 2).note_arriving(link, 100);
        }
        assert_eq!(world.counters(2).links, 1, "wake {wake}");
        world.stir(2);
        world.run_for(120_000);
        // The phone stays online.
        [RELAY, RELAY + 1].into_iter().for_each(|relay| world.set_online(relay, false));
        world.run_for(10_000);
        [RELAY, RELAY + 1].into_iter().for_each(|relay| world.set_online(relay, true));
    }
}

#[test]
fn a_large_value_that_waits_on_a_metered_peer_is_not_called_missing() {
    let mut world = World::new(0);
    world.only(&[OWNER]);
    meter(&mut world, &[OWNER], true);
    world.put(OWNER, "photo", &bytes(1, PHOTO_BYTES));
    assert_eq!(sync(&mut world, 2), [(Cause::Metered, Some(OWNER))]);
}

#[test]
fn a_phone_that_may_read_only_the_commits_holds_up_no_wake() {
    let mut world = World::new(0);
    world.recover(SPARE[0], &[2]);
    world.only(&[OWNER, 2, 3, 4, SPARE[0]]);
    for phone in [2, OWNER] {
        assert_eq!(sync(&mut world, phone), []);
    }
}

/// The relay will crash `after` so many syncs of its disk.
fn crash_relay(world: &mut World, after: u32) {
    let (point, error) = (memory::Point::Sync, DiskError::Failed("crash".into()));
    world.peers[RELAY].disk.set_fault(Some(memory::Fault { point, after, error, lands: false }));
}

#[test]
fn a_relay_that_crashes_just_after_storing_a_request_still_pushes_the_owner() {
    // The first fault comes too late to strike.
    for after in [u32::MAX].into_iter().chain(0..20) {
        let mut world = World::new(1);
        world.only(&[]);
        world.peers[RELAY].push_budget = Some(PushBudget::default());
        world.restart(RELAY);
        world.recover(SPARE[0], &[2]);
        crash_relay(&mut world, after);
        world.only(&[2]);
        world.run_for(3_600_000);
        let fault = if after == u32::MAX { "at all" } else { "after the crash" };
        assert!(world.apps.pushed.contains(&OWNER), "no push {fault}");
    }
}

fn send_pushes(world: &mut World) {
    world.only(&[]);
    for relay in RELAY..world.peers.len() {
        world.peers[relay].push_budget = Some(PushBudget::default());
        world.restart(relay);
    }
}

#[test]
fn a_relay_that_crashes_just_after_storing_a_save_still_pushes_the_guardians() {
    // The first fault comes too late to strike.
    for after in [u32::MAX].into_iter().chain(0..20) {
        let mut world = World::new(1);
        send_pushes(&mut world);
        world.put(OWNER, "note", b"text");
        crash_relay(&mut world, after);
        world.only(&[OWNER]);
        world.run_for(3_600_000);
        assert!(node(&mut world, OWNER).is_caught_up());
        let fault = if after == u32::MAX { "at all" } else { "after the crash" };
        assert!(GUARDIANS.iter().any(|it| world.apps.pushed.contains(it)), "no push {fault}");
    }
}

#[test]
fn a_guardian_that_brings_a_question_says_whether_the_other_mailbox_is_down_or_silent() {
    let faults = [("none", false), ("restart", false), ("down", true), ("silent", true)];
    for (fault, expected) in faults.into_iter().chain([("wipe", true)]) {
        let mut world = World::new(2);
        world.only(&[]);
        // It takes each mailbox's stamp.
        world.wake(&[2]);
        world.only(&[]);
        if fault == "wipe" {
            world.peers[RELAY].disk.wipe();
        }
        // The others close its gap, and it begins a generation.
        if matches!(fault, "restart" | "wipe") {
            world.run_for(5_000);
            world.restart(RELAY);
            world.put(OWNER, "note", b"since");
            world.only(&[OWNER, 3, 4, 5, 6]);
            world.only(&[]);
        }
        world.recover(SPARE[0], &[2]);
        match fault {
            "down" => world.set_online(RELAY, false),
            "silent" => world.hold_frames(RELAY),
            _ => {}
        }
        world.frames.clear();
        world.set_online(2, true);
        world.run_for(10_000);
        let mut sent = world.frames.iter().filter(|(from, to, _)| (*from, *to) == (2, RELAY + 1));
        let says_so = |frame: &[u8]| tap::describe(frame).to_lowercase().contains("alone");
        assert_eq!(sent.any(|(.., frame)| says_so(frame)), expected, "{fault}");
    }
}

#[test]
fn a_service_pushes_the_owner_whenever_the_relay_that_took_a_request_dies() {
    for steps in 0..40 {
        let mut world = crate::cells::founded();
        send_pushes(&mut world);
        world.recover(SPARE[0], &[2]);
        world.set_online(2, true);
        world.step(1_000, steps);
        world.restart(RELAY + 2);
        world.run_for(120_000);
        world.wake(&[3]);
        world.run_for(2 * 3_600_000);
        assert!(world.apps.pushed.contains(&OWNER), "after {steps} steps");
    }
}

#[test]
fn a_restart_pushes_nobody_who_has_seen_the_request() {
    for mut world in [World::new(1), crate::cells::founded()] {
        send_pushes(&mut world);
        world.recover(SPARE[0], &[2]);
        world.wake(&[2, OWNER]);
        world.run_for(2 * 3_600_000);
        world.pass(9 * 3600);
        send_pushes(&mut world);
        world.apps.pushed.clear();
        world.wake(&[3]);
        world.run_for(2 * 3_600_000);
        assert!(!world.apps.pushed.contains(&OWNER));
    }
}
