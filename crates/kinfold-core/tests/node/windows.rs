//! Large copies: how much a link has in flight, and whose turn it is.

mod order;
mod progress;
mod uploads;

use kinfold_core::*;

use crate::world::*;

/// A relay 400 ms away, with a film whose guardians sleep.
fn far_from_a_film(change: impl Fn(&mut limits::Limits)) -> World {
    let mut world = World::with_limits(1, change);
    world.only(&[OWNER]);
    world.put(OWNER, "film", &bytes(2, 60_000_000));
    world.run();
    world.weather.delay_ms = 400;
    world
}

#[test]
fn a_far_copy_moves_several_mebibytes_in_a_round_trip() {
    let mut world = far_from_a_film(|_| {});
    world.set_online(2, true);
    world.run_for(20 * 800);
    assert!(world.status(2).bytes > 60_000_000);
}

#[test]
fn a_link_whose_window_is_set_to_a_mebibyte_never_has_more_in_flight() {
    let mut world = far_from_a_film(|limits| limits.link_window_bytes = 1 << 20);
    world.set_online(2, true);
    world.run_for(20 * 800);
    assert!((15_000_000..23_000_000).contains(&world.status(2).bytes));
}

/// A guardian fetches these many films from various relays through one queue, in a little more than
/// the time that their bytes need.
fn fetch_films(films: usize, film_bytes: usize, bytes_per_s: u64) -> World {
    let mut world = World::new(12);
    let owners = &SPARE[..films];
    let journals: Vec<_> = owners.iter().map(|it| world.found(*it, &[], &GUARDIANS, 0)).collect();
    world.run();
    world.only(&SPARE);
    for owner in owners {
        world.put(*owner, "film", &bytes(1, film_bytes));
        world.run();
        world.frames.clear();
    }
    world.weather.delay_ms = 25;
    world.weather.downlinks.insert(2, (bytes_per_s, 0));
    world.set_online(2, true);
    world.run_for((films * film_bytes) as u64 * 1_060 / bytes_per_s);
    for id in journals {
        assert!(world.call(2, |node| node.status(id)).unwrap().bytes > film_bytes as u64);
    }
    world
}

#[test]
fn links_that_share_a_slow_path_queue_no_more_than_their_first_windows() {
    assert!(fetch_films(4, 20_000_000, 1_000_000).weather.queued_ms_max < 5_000);
}

#[test]
fn a_pull_that_queues_behind_other_links_is_not_made_twice() {
    fetch_films(7, 6_000_000, 250_000);
    assert!(fetch_films(7, 2_400_000, 60_000).weather.queued_ms_max > 15_000);
}

#[test]
fn two_guardians_that_vanish_amid_a_copy_do_not_hold_a_phones_whole_window() {
    let mut world = World::new(0);
    world.only(&[OWNER]);
    world.put(OWNER, "film", &bytes(1, 30_000_000));
    world.weather.delay_ms = 100;
    for guardian in [2, 3] {
        world.set_online(guardian, true);
        while world.status(guardian).bytes < 6_000_000 {
            world.run_for(10);
        }
        world.vanish(guardian);
        world.run_for(500);
    }
    world.set_online(4, true);
    world.run_for(1_000);
    assert!(world.status(4).bytes > 1_000_000);
}

#[test]
fn long_copies_that_hold_every_place_give_way_in_turn_and_still_end() {
    for places in [1, 2] {
        let mut world = far_from_a_film(|limits| limits.transfers_max = places);
        world.weather.delay_ms = 500;
        (3..3 + places).for_each(|guardian| world.set_online(guardian, true));
        world.run_for(3_000);
        world.set_online(2, true);
        world.run_for(11_000);
        assert!(world.status(2).bytes > 1_000_000, "{places} places");
        assert!(world.status(3).bytes < 60_000_000);
        world.run_for(90_000);
        assert!((2..3 + places).all(|guardian| world.status(guardian).bytes > 60_000_000));
    }
}

#[test]
fn a_copy_whose_turn_has_ended_asks_again_as_soon_after_its_last_turn_as_after_its_first() {
    let mut world = far_from_a_film(|limits| {
        (limits.transfers_max, limits.link_window_bytes) = (1, 256 << 10);
    });
    world.weather.delay_ms = 100;
    GUARDIANS[..3].iter().for_each(|guardian| world.set_online(*guardian, true));
    let (mut bytes, mut served_ms, mut turns) = (0, None, 0);
    while turns < 6 {
        world.frames.clear();
        world.run_for(100);
        let mut sent = world.frames.iter().filter(|(from, ..)| *from == 2);
        if sent.any(|(.., frame)| tap::describe(frame).contains("ask")) {
            turns += usize::from(served_ms.take().is_some());
        }
        if std::mem::replace(&mut bytes, world.status(2).bytes) < bytes {
            served_ms = Some(world.now_ms());
        }
        assert!(served_ms.is_none_or(|it| world.now_ms() < it + 7_000), "after turn {turns}");
        assert!(world.now_ms() < 600_000);
    }
}

#[test]
fn after_a_jam_on_its_path_a_phone_goes_on_fetching_from_only_one_of_those_that_it_has_asked() {
    let (mut world, film_bytes) =
        (World::with_limits(1, |it| it.link_window_bytes = 1 << 20), 20_000_000);
    world.peers[6].config.direct = Direct::Always;
    world.only(&ROSTER[..6]);
    world.restart(6);
    world.put(OWNER, "film", &bytes(2, film_bytes));
    world.run_for(20_000);
    world.frames.clear();
    world.weather.downlinks.insert(6, (1_000_000, 0));
    world.set_online(6, true);
    world.run_for(2_000);
    world.weather.downlinks.entry(6).and_modify(|(_, free_us)| *free_us += 14_000_000);
    world.run_for(300_000);
    assert!(world.status(6).bytes > film_bytes as u64);
    let fetched_bytes: usize =
        world.frames.iter().filter(|it| it.1 == 6).map(|it| it.2.len()).sum();
    assert!(fetched_bytes < film_bytes * 3 / 2, "{fetched_bytes}");
}

#[test]
fn phones_that_all_begin_to_give_in_a_jam_do_not_all_go_on() {
    let (mut world, film_bytes) =
        (World::with_limits(0, |it| it.link_window_bytes = 1 << 20), 20_000_000);
    world.only(&ROSTER[..6]);
    world.put(OWNER, "film", &bytes(2, film_bytes));
    world.run_for(20_000);
    world.frames.clear();
    let free_us = world.now_us() + 2_000_000;
    world.weather.downlinks.insert(6, (3_000_000, free_us));
    world.weather.passing_bytes = 8_000;
    world.set_online(6, true);
    world.run_for(300_000);
    assert!(world.status(6).bytes > film_bytes as u64);
    let fetched_bytes: usize =
        world.frames.iter().filter(|it| it.1 == 6).map(|it| it.2.len()).sum();
    assert!(fetched_bytes < film_bytes * 3 / 2, "{fetched_bytes}");
}

/// The one that is asked first falls silent. The other gives unasked, and is then asked too.
#[test]
fn a_phone_that_has_begun_to_give_a_film_does_not_also_answer_with_it() {
    let (mut world, film_bytes) = (World::new(0), 10_000_000);
    world.only(&ROSTER[..6]);
    world.put(OWNER, "film", &bytes(2, film_bytes));
    world.run_for(20_000);
    world.only(&[2, 3]);
    world.frames.clear();
    world.weather.downlinks.insert(6, (500_000, 0));
    world.set_online(6, true);
    let first = loop {
        world.run_frames(1);
        if let Some((from, ..)) = world.frames.iter().find(|it| it.1 == 6 && it.2.len() > 50_000) {
            break *from;
        }
    };
    world.hold_frames(first);
    world.run_for(120_000);
    assert!(world.status(6).bytes > film_bytes as u64);
    let from_other = world.frames.iter().filter(|it| it.1 == 6 && it.0 != first);
    let fetched_bytes: usize = from_other.map(|it| it.2.len()).sum();
    assert!(fetched_bytes < film_bytes * 5 / 4, "{fetched_bytes}");
}
