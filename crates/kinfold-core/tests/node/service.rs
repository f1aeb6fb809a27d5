//! Six relays with one key, on one store in three sites. The cluster checks every frame that they send
//! against what the store has committed.

use kinfold_core::cluster::{FAILOVER_MS, Host, SITES, Service, SiteHealth, Trips};
use kinfold_core::limits::Limits;
use kinfold_core::*;

use crate::world::*;

pub const RELAYS: usize = 6;

/// A world with no identity yet. Phone `i` goes to relay `i % 6`, which is in site `i % 3`.
pub fn unfounded(cells: Cell) -> (World, Service) {
    let (mut world, service) = (World::unfounded(1, |_| {}), Service::audited(cells));
    let list = world.peers[OWNER].config.relays.clone();
    for _ in 1..RELAYS {
        world.add(Host::relay(list[0].key, Limits::relay(), list.clone()));
    }
    for index in 0..PHONES + RELAYS {
        let host = &mut world.peers[index];
        host.service = index.checked_sub(PHONES).map(|relay| (service.clone(), relay % SITES));
        (host.config.address, host.prefers) = (None, Some(PHONES + index % RELAYS));
        world.restart(index);
    }
    (world, service)
}

/// The same with an identity in cell 0, whose primary is in the owner's site.
pub fn founded(cells: Cell) -> (World, Service) {
    let (mut world, service) = unfounded(cells);
    world.journal = world.found(OWNER, &[SECOND], &GUARDIANS, 0);
    service.move_partition(world.journal, 0);
    world.only(&ROSTER);
    (world, service)
}

pub fn stored(world: &World, service: &Service) -> Vec<FactId> {
    tap::stored(service.rows(world.journal), world.journal, 0).unwrap().0
}

fn is_caught_up(world: &mut World, phone: usize) -> bool {
    world.call(phone, |node| Ok(node.is_caught_up())).unwrap()
}

/// Starts a `sync`.
fn sync(world: &mut World, phone: usize) {
    world.set_online(phone, true);
    let begin = |node: &mut Node| {
        node.set_hurry(true);
        node.begin_wake();
        Ok(())
    };
    world.call(phone, begin).unwrap();
}

fn busy_sent(world: &World) -> u64 {
    (PHONES..PHONES + RELAYS).map(|relay| world.counters(relay).busy_sent).sum()
}

#[test]
fn five_guardians_race_on_five_relays_and_none_is_told_busy() {
    let (mut world, service) = founded(1);
    service.take_trips();
    for round in 0..5 {
        let save = world.put(OWNER, "note", &[round]);
        world.run_for(100);
        assert!(world.acked(OWNER, save));
    }
    let rotation = world.propose(SECOND, Operation::Rotate);
    world.run();
    assert!(world.done(SECOND, rotation));
    world.assert_equal(&ROSTER);
    assert!(service.take_trips().lost_swaps >= 20);
    assert_eq!(busy_sent(&world), 0);
}

#[test]
fn a_save_and_its_receipts_reach_other_relays_phones_with_no_question_and_no_read() {
    let (mut world, service) = founded(1);
    service.take_trips();
    world.frames.clear();
    for round in 0..5 {
        let saves = [OWNER, SECOND].map(|phone| (phone, world.put(phone, "note", &[round])));
        world.run();
        assert!(saves.into_iter().all(|(phone, save)| world.acked(phone, save)));
    }
    world.assert_equal(&ROSTER);
    assert_eq!(service.take_trips().opens, 0);
    assert!(
        world.frames.iter().all(|(.., frame)| !tap::describe(frame).to_lowercase().contains("ask"))
    );
}

#[test]
fn no_save_under_a_new_key_overtakes_its_key_shares_and_keeps_a_device_from_saving() {
    for relay in 0..RELAYS {
        let (mut world, _) = founded(1);
        world.set_online(SECOND, false);
        world.peers[SECOND].prefers = Some(PHONES + relay);
        world.only(&ROSTER);
        // As on a slow link, all news is on its way before the device can ask for any.
        world.pause(SECOND);
        let rotation = world.propose(OWNER, Operation::Rotate);
        world.run_for(500);
        assert!(world.done(OWNER, rotation));
        world.put(OWNER, "note", b"under the new key");
        world.run_for(100);
        world.resume(SECOND);
        let end_us = world.now_us() + 100_000;
        while world.step_before(end_us).is_some() {
            assert!(!world.status(SECOND).keys_wait, "on relay {relay}");
        }
        world.run();
        world.assert_equal(&ROSTER);
    }
}

#[test]
fn a_stream_of_saves_on_one_relay_keeps_out_no_save_on_another() {
    for offset_ms in 200..210 {
        let (mut world, service) = founded(1);
        world.only(&[OWNER, SECOND]);
        let mut save = None;
        for ms in 0..700 {
            if ms % 2 == 0 {
                world.put(OWNER, "stream", b"more");
            }
            if ms == offset_ms {
                save = Some(world.put(SECOND, "note", b"hello"));
            }
            world.run_for(1);
        }
        assert!(stored(&world, &service).contains(&save.unwrap().fact), "at {offset_ms} ms");
    }
}

#[test]
fn a_relay_stores_what_a_phone_sent_before_it_hung_up_though_the_swap_is_lost() {
    let (mut world, service) = founded(1);
    world.only(&[OWNER, SECOND]);
    let saves = [OWNER, SECOND].map(|phone| world.put(phone, "note", b"hello"));
    world.run_for(1);
    service.take_trips();
    world.only(&[]);
    assert!(service.take_trips().lost_swaps > 0);
    assert!(saves.iter().all(|save| stored(&world, &service).contains(&save.fact)));
}

/// Whether a guardian with several backlogs catches up at cold relays, and what that costs.
fn return_to_cold_relays(transfers_max: usize) -> (bool, Trips) {
    let (mut world, service) = unfounded(1);
    for ward in SPARE {
        world.found(ward, &[], &GUARDIANS, 0);
    }
    world.only(&Vec::from_iter(0..PHONES));
    world.only(&SPARE);
    for (ward, key) in SPARE.into_iter().flat_map(|ward| (0..80).map(move |key| (ward, key))) {
        world.put(ward, &key.to_string(), &bytes(key, 300));
    }
    world.run();
    world.only(&[]);
    for relay in PHONES..PHONES + RELAYS {
        world.peers[relay].config.limits.transfers_max = transfers_max;
        world.restart(relay);
    }
    service.take_trips();
    sync(&mut world, 3);
    world.run_for(500);
    (is_caught_up(&mut world, 3), service.take_trips())
}

#[test]
fn a_guardian_of_many_wards_costs_one_round_trip_for_heads_and_one_for_leaves() {
    let (has_caught_up, Trips { opens, reads, commits, lost_swaps }) = return_to_cold_relays(1);
    assert_eq!((has_caught_up, opens, reads, lost_swaps), (true, 1, 1, 0));
    assert!(commits <= 3, "{commits} commits");
}

#[test]
fn a_backlog_that_is_refused_costs_no_leaf() {
    let (has_caught_up, Trips { opens, reads, .. }) = return_to_cold_relays(0);
    assert_eq!((has_caught_up, opens, reads), (false, 1, 0));
}

#[test]
fn saves_resume_within_30_s_of_a_site_s_loss_in_the_same_wake() {
    for site in [SiteHealth::Down, SiteHealth::Cut] {
        let (mut world, service) = founded(1);
        world.only(&[OWNER]);
        let photo = world.put(OWNER, "photo", &bytes(1, 300_000));
        world.run();
        world.set_site(service.primary(0), site);
        world.frames.clear();
        let save = world.put(OWNER, "note", b"hello");
        ROSTER.into_iter().for_each(|phone| sync(&mut world, phone));
        for _ in 1..FAILOVER_MS / 1_000 {
            world.run_for(1_000);
            assert!(ROSTER.iter().all(|phone| !is_caught_up(&mut world, *phone)), "{site:?}");
        }
        world.run_for(31_000 - FAILOVER_MS);
        assert!(world.acked(OWNER, save) && world.acked(OWNER, photo), "{site:?}");
        assert!(ROSTER.iter().all(|phone| is_caught_up(&mut world, *phone)), "{site:?}");
        let uploads = world.frames.iter().filter(|(from, ..)| *from < PHONES);
        assert!(uploads.map(|(.., frame)| frame.len()).sum::<usize>() < 50_000, "{site:?}");
    }
}

#[test]
fn notes_that_a_failover_held_up_do_not_wait_for_the_answer_about_a_photo() {
    let (mut world, service) = founded(1);
    world.only(&[OWNER]);
    service.set_hung(0, true);
    world.put(OWNER, "photo", &bytes(1, 300_000));
    world.run_for(10_000);
    let notes = ["one", "two"].map(|key| world.put(OWNER, key, b"hello"));
    world.run_for(10_000);
    service.set_hung(0, false);
    world.frames.clear();
    let end_us = world.now_us() + 5_000_000;
    while !world.frames.iter().any(|(.., frame)| tap::describe(frame).contains("done")) {
        assert!(world.now_us() < end_us);
        world.run_for(1);
    }
    let stored = stored(&world, &service);
    assert!(notes.iter().all(|note| stored.contains(&note.fact)));
}

#[test]
fn a_site_that_is_cut_off_sends_even_idle_phones_to_another() {
    let (mut world, _) = founded(1);
    let links = |world: &World| [1, 4].map(|relay| world.counters(PHONES + relay).links);
    assert_eq!(links(&world), [1, 1]);
    world.set_site(1, SiteHealth::Cut);
    let save = world.put(OWNER, "note", b"hello");
    world.run_for(5_000);
    assert_eq!(links(&world), [0, 0]);
    assert!(world.fact_ids(SECOND).contains(&save.fact));
}

#[test]
fn with_two_sites_lost_nobody_catches_up_until_one_is_back() {
    for lost in [&[1, 2][..], &[0, 1, 2]] {
        let (mut world, service) = founded(1);
        lost.iter().for_each(|site| world.set_site(*site, SiteHealth::Down));
        let save = world.put(OWNER, "note", b"hello");
        ROSTER.into_iter().for_each(|phone| sync(&mut world, phone));
        world.run_for(60_000);
        assert!(ROSTER.iter().all(|phone| !is_caught_up(&mut world, *phone)));
        assert!(!stored(&world, &service).contains(&save.fact));
        [0, 1].into_iter().for_each(|site| world.set_site(site, SiteHealth::Up));
        world.run_for(60_000);
        assert!(world.acked(OWNER, save), "{lost:?}");
    }
}

#[test]
fn a_replaced_primary_that_serves_old_reads_lets_nobody_catch_up() {
    for is_cached in [true, false] {
        let (mut world, service) = founded(1);
        world.only(&[SECOND]);
        service.set_news_lost(is_cached);
        service.replace_primary(0);
        let save = world.put(SECOND, "note", b"hello");
        world.run();
        sync(&mut world, OWNER);
        world.run_for(10_000);
        assert!(!is_caught_up(&mut world, OWNER));
        service.heal();
        world.run_for(5_000);
        assert!(is_caught_up(&mut world, OWNER) && world.fact_ids(OWNER).contains(&save.fact));
    }
}

#[test]
fn a_cell_that_hangs_holds_up_no_other_journal_of_the_same_link() {
    const NEIGHBOUR: usize = SPARE[0];
    let (mut world, service) = founded(2);
    service.move_partition(world.found(NEIGHBOUR, &[], &GUARDIANS, 0), 1);
    world.only(&[&ROSTER[..], &[NEIGHBOUR]].concat());
    world.only(&[OWNER, NEIGHBOUR]);
    let [own, other] = [OWNER, NEIGHBOUR].map(|phone| world.put(phone, "note", b"hello"));
    service.set_hung(0, true);
    GUARDIANS.into_iter().for_each(|phone| sync(&mut world, phone));
    world.run_for(200);
    assert!(world.acked(NEIGHBOUR, other) && busy_sent(&world) == 0);
    world.run_for(CELL_WAIT_MS);
    assert!(!world.acked(OWNER, own) && busy_sent(&world) >= 6);
    service.set_hung(0, false);
    world.run_for(5_000);
    assert!(world.acked(OWNER, own));
}

#[test]
fn a_commit_with_no_answer_confirms_nothing_and_its_repeat_is_harmless() {
    for lands in [false, true] {
        let (mut world, service) = founded(1);
        world.only(&[OWNER]);
        service.lose_answer(0, lands);
        let save = world.put(OWNER, "note", b"hello");
        sync(&mut world, OWNER);
        world.run_for(CELL_WAIT_MS + 50);
        assert!(!is_caught_up(&mut world, OWNER));
        assert_eq!(stored(&world, &service).contains(&save.fact), lands);
        world.run();
        assert!(is_caught_up(&mut world, OWNER));
        assert_eq!(stored(&world, &service), world.fact_ids(OWNER));
    }
}

#[test]
fn lost_news_costs_only_time() {
    let (mut world, service) = founded(1);
    service.set_news_lost(true);
    let save = world.put(OWNER, "note", b"hello");
    world.run();
    assert!(!world.fact_ids(SECOND).contains(&save.fact));
    sync(&mut world, SECOND);
    world.run_for(100);
    assert!(world.fact_ids(SECOND).contains(&save.fact));
    world.run_for(125_000);
    assert!(world.acked(OWNER, save));
}

#[test]
fn a_leaf_that_another_relay_has_replaced_is_read_again_and_nothing_is_forgotten() {
    let mut cut_short = 0;
    for frames in 1..12 {
        let (mut world, service) = founded(1);
        world.only(&[OWNER]);
        let save = world.put(OWNER, "photo", &bytes(1, 2_000_000));
        world.run();
        world.only(&[]);
        service.set_news_lost(true);
        sync(&mut world, 3);
        world.run_frames(frames);
        service.replace_leaves(world.journal);
        world.run();
        assert!(is_caught_up(&mut world, 3) && world.fact_ids(3).contains(&save.fact));
        assert!(stored(&world, &service).contains(&save.fact));
        cut_short += busy_sent(&world);
    }
    assert!(cut_short > 0, "no transfer met a replaced leaf");
}

#[test]
fn a_partition_that_moves_loses_no_write() {
    let (mut world, service) = founded(2);
    for (ms, cell) in (0..12).zip([1, 0].into_iter().cycle()) {
        let save = world.put(OWNER, "note", b"hello");
        world.run_for(2 * ms);
        service.move_partition(world.journal, cell);
        world.run_for(200);
        assert!(world.acked(OWNER, save) && stored(&world, &service).contains(&save.fact));
    }
    assert_eq!(busy_sent(&world), 0);
}

#[test]
fn only_the_relay_with_the_lease_sweeps() {
    let (mut world, service) = founded(1);
    world.only(&[]);
    world.pass(91 * 24 * 3600);
    for relay in (PHONES..PHONES + RELAYS).rev() {
        assert!(service.held_bytes() > 0);
        let (now, node) = (world.time(relay), world.peers[relay].relay.as_ref().unwrap());
        (0..2).for_each(|_| node.mailboxes().tend(now).unwrap());
    }
    assert_eq!(service.held_bytes(), 0);
}

#[test]
fn a_relay_forgets_no_head_that_it_has_not_seen() {
    let (mut world, service) = founded(1);
    service.set_news_lost(true);
    world.only(&[SECOND]);
    let save = world.put(SECOND, "note", b"hello");
    world.run();
    world.only(&[]);
    let (now, node) = (world.time(PHONES + 2), world.peers[PHONES + 2].relay.as_ref().unwrap());
    node.mailboxes().forget(world.journal, now).and_then(|()| node.mailboxes().sync(now)).unwrap();
    assert!(stored(&world, &service).contains(&save.fact));
}

#[test]
fn too_few_witnesses_of_a_restored_store_fall_silent_though_they_lack_a_photo() {
    let (mut world, service) = founded(1);
    world.only(&[OWNER]);
    world.put(OWNER, "photo", &bytes(1, 300_000));
    world.run();
    world.only(&[]);
    service.restore(&service.back_up());
    for guardian in [2, 3] {
        let meter = |node: &mut Node| {
            node.set_metered(true);
            Ok(())
        };
        world.call(guardian, meter).unwrap();
        sync(&mut world, guardian);
    }
    world.frames.clear();
    world.run_for(10_000);
    let frames = world.frames.iter().map(|(.., frame)| tap::describe(frame));
    let said = frames.filter(|frame| frame.contains("Filled")).count();
    assert!((2..10).contains(&said), "{said} times");
}
