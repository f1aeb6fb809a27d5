//! What phones may expect of a service, whichever of its relays they dial.

use kinfold_core::cluster::SiteHealth;
use kinfold_core::*;

use super::{TWINS, founded, stored, wipe};
use crate::world::*;

pub fn is_caught_up(world: &mut World, phone: usize) -> bool {
    world.call(phone, |node| Ok(node.is_caught_up())).unwrap()
}

/// Starts a `sync`.
pub fn sync(world: &mut World, phone: usize) {
    world.set_online(phone, true);
    let begin = |node: &mut Node| {
        node.set_hurry(true);
        node.begin_wake();
        Ok(())
    };
    world.call(phone, begin).unwrap();
}

fn busy_sent(world: &World) -> u64 {
    TWINS.into_iter().map(|relay| world.counters(relay).busy_sent).sum()
}

#[test]
fn five_guardians_race_on_three_relays_and_none_is_told_busy() {
    let mut world = founded();
    for round in 0..5 {
        let save = world.put(OWNER, "note", &[round]);
        world.run_for(100);
        assert!(world.acked(OWNER, save));
    }
    let rotation = world.propose(SECOND, Operation::Rotate);
    world.run();
    assert!(world.done(SECOND, rotation));
    world.assert_equal(&ROSTER);
    assert_eq!(busy_sent(&world), 0);
}

#[test]
fn a_save_and_its_receipts_reach_other_relays_phones_with_no_question() {
    let mut world = founded();
    world.frames.clear();
    for round in 0..5 {
        let saves = [OWNER, SECOND].map(|phone| (phone, world.put(phone, "note", &[round])));
        world.run();
        assert!(saves.into_iter().all(|(phone, save)| world.acked(phone, save)));
    }
    world.assert_equal(&ROSTER);
    assert!(
        world.frames.iter().all(|(.., frame)| !tap::describe(frame).to_lowercase().contains("ask"))
    );
}

#[test]
fn a_cell_confirms_a_save_before_its_phone_would_probe() {
    let mut world = founded();
    world.only(&[OWNER]);
    world.run_for(5_000);
    world.put(OWNER, "note", b"hello");
    world.frames.clear();
    world.run_for(400);
    assert!(world.frames.iter().any(|(_, to, _)| *to == OWNER));
}

#[test]
fn no_save_under_a_new_key_overtakes_its_key_shares_and_keeps_a_device_from_saving() {
    for relay in TWINS {
        let mut world = founded();
        world.set_online(SECOND, false);
        world.peers[SECOND].prefers = Some(relay);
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
        let mut world = founded();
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
        assert!(stored(&world).contains(&save.unwrap().fact), "at {offset_ms} ms");
    }
}

#[test]
fn a_relay_stores_what_a_phone_sent_before_it_hung_up() {
    let mut world = founded();
    world.only(&[OWNER, SECOND]);
    let saves = [OWNER, SECOND].map(|phone| world.put(phone, "note", b"hello"));
    world.run_for(1);
    world.only(&[]);
    assert!(saves.iter().all(|save| stored(&world).contains(&save.fact)));
}

#[test]
fn saves_resume_within_5_s_of_a_site_s_loss_in_the_same_wake() {
    for site in [SiteHealth::Down, SiteHealth::Cut] {
        let mut world = founded();
        world.only(&[OWNER]);
        let photo = world.put(OWNER, "photo", &bytes(1, 300_000));
        world.run();
        world.set_site(0, site);
        world.frames.clear();
        let save = world.put(OWNER, "note", b"hello");
        ROSTER.into_iter().for_each(|phone| sync(&mut world, phone));
        world.run_for(5_000);
        assert!(world.acked(OWNER, save) && world.acked(OWNER, photo), "{site:?}");
        assert!(ROSTER.iter().all(|phone| is_caught_up(&mut world, *phone)), "{site:?}");
        let uploads = world.frames.iter().filter(|(from, ..)| *from < PHONES);
        assert!(uploads.map(|(.., frame)| frame.len()).sum::<usize>() < 50_000, "{site:?}");
    }
}

#[test]
fn notes_that_an_outage_held_up_do_not_wait_for_the_answer_about_a_photo() {
    let mut world = founded();
    world.only(&[OWNER]);
    [1, 2].into_iter().for_each(|site| world.set_site(site, SiteHealth::Silent));
    world.put(OWNER, "photo", &bytes(1, 300_000));
    world.run_for(10_000);
    let notes = ["one", "two"].map(|key| world.put(OWNER, key, b"hello"));
    world.run_for(10_000);
    [1, 2].into_iter().for_each(|site| world.set_site(site, SiteHealth::Up));
    world.frames.clear();
    let end_us = world.now_us() + 5_000_000;
    while !world.frames.iter().any(|(.., frame)| tap::describe(frame).contains("done")) {
        assert!(world.now_us() < end_us);
        world.run_for(1);
    }
    let stored = stored(&world);
    assert!(notes.iter().all(|note| stored.contains(&note.fact)));
}

#[test]
fn a_site_that_is_cut_off_sends_even_idle_phones_to_another() {
    let mut world = founded();
    let links = |world: &World| world.counters(TWINS[1]).links;
    assert_eq!(links(&world), 2);
    world.set_site(1, SiteHealth::Cut);
    let save = world.put(OWNER, "note", b"hello");
    // Only a round shows it that it is cut off, so another of its phones asks.
    sync(&mut world, 4);
    world.run_for(5_000);
    assert_eq!(links(&world), 0);
    assert!(world.fact_ids(SECOND).contains(&save.fact));
}

#[test]
fn with_two_sites_lost_nobody_catches_up_until_one_is_back() {
    for lost in [&[1, 2][..], &[0, 1, 2]] {
        let mut world = founded();
        lost.iter().for_each(|site| world.set_site(*site, SiteHealth::Down));
        let save = world.put(OWNER, "note", b"hello");
        ROSTER.into_iter().for_each(|phone| sync(&mut world, phone));
        world.run_for(60_000);
        assert!(ROSTER.iter().all(|phone| !is_caught_up(&mut world, *phone)));
        assert!(!stored(&world).contains(&save.fact));
        [0, 1].into_iter().for_each(|site| world.set_site(site, SiteHealth::Up));
        world.run_for(60_000);
        assert!(world.acked(OWNER, save), "{lost:?}");
    }
}

#[test]
fn too_few_witnesses_of_a_wiped_cell_fall_silent_though_they_lack_a_photo() {
    let mut world = founded();
    world.only(&[OWNER]);
    world.put(OWNER, "photo", &bytes(1, 300_000));
    world.run();
    world.only(&[]);
    wipe(&mut world);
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

#[test]
fn after_a_cell_has_forgotten_their_mailbox_no_phone_catches_up_until_a_quorum_has_filled_it() {
    let mut world = founded();
    world.only(&[OWNER, GUARDIANS[0], GUARDIANS[1], GUARDIANS[2]]);
    let save = world.put(OWNER, "note", b"one");
    world.run();
    assert!(world.acked(OWNER, save));
    world.only(&[]);
    world.pass(92 * 24 * 3600);
    for twin in TWINS.repeat(3) {
        let mailboxes = world.peers[twin].relay.as_ref().unwrap().mailboxes();
        mailboxes.tend(world.time(twin)).unwrap();
        world.stir(twin);
        world.run();
    }
    assert_eq!(stored(&world), []);

    for phone in [GUARDIANS[3], GUARDIANS[4], SECOND] {
        sync(&mut world, phone);
        world.run();
        assert!(!is_caught_up(&mut world, phone));
    }
    world.only(&[GUARDIANS[0], GUARDIANS[3], GUARDIANS[4]]);
    world.only(&[]);
    sync(&mut world, SECOND);
    world.run();
    assert!(is_caught_up(&mut world, SECOND));
    assert_eq!(world.get(SECOND, "note", Scope::Latest).unwrap(), [b"one"]);
}
