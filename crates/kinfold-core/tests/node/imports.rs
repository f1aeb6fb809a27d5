//! Two relays stop, and their mailboxes go to a service that answers to both keys.

use std::sync::Arc;

use kinfold_core::cluster::{MemoryBucket, Service};
use kinfold_core::limits::Limits;
use kinfold_core::*;

use crate::wakes::sync;
use crate::world::*;

const RELAYS: [usize; 2] = [PHONES, PHONES + 1];
const PHOTO_BYTES: usize = 2_500_000;

/// Phones that cannot reach each other, all level with both relays.
fn before() -> (World, Service) {
    let mut world = World::new(2);
    world.put(OWNER, "first", &bytes(0, PHOTO_BYTES));
    world.run_for(60_000);
    world.only(&[]);
    for phone in 0..PHONES {
        world.peers[phone].config.direct = Direct::Never;
        world.restart(phone);
    }
    (world, Service::new(1))
}

/// The phone wakes while only `relay` is in reach.
fn mail(world: &mut World, phone: usize, relay: usize) {
    RELAYS.into_iter().for_each(|it| world.set_online(it, it == relay));
    world.only(&[phone]);
    world.run_for(20_000);
    world.only(&[]);
    RELAYS.into_iter().for_each(|it| world.set_online(it, true));
}

fn try_import(world: &mut World, service: &Service, relay: usize) -> Result<Imported> {
    import_as(world, service, relay, |_| {})
}

fn import_as(
    world: &mut World,
    service: &Service,
    relay: usize,
    change: fn(&mut Stopped),
) -> Result<Imported> {
    import_within(Limits::relay(), world, service, relay, change)
}

fn import_within(
    limits: Limits,
    world: &mut World,
    service: &Service,
    relay: usize,
    change: fn(&mut Stopped),
) -> Result<Imported> {
    let host = &world.peers[relay];
    let depot = StoreDepot::new(host.disk.snapshot().to_disk().store()).unwrap();
    let mailboxes = &Mailboxes::new(Box::new(depot), Limits::relay(), usize::MAX, 1);
    host.bucket.iter().for_each(|it| mailboxes.use_bucket(Arc::new(it.clone()), Keep::Always));
    let (key, relays) = (host.key, &host.config.relays);
    let mut from = Stopped { mailboxes, key, relays, is_earlier: false, was_imported: false };
    change(&mut from);
    let importer = Mailboxes::on(service.connect(0, 0), limits, usize::MAX, 1);
    importer.import(&from, world.journal, world.time(relay))
}

fn point_at(world: &mut World, service: &Service, relay: usize) {
    (world.peers[relay].service, world.peers[relay].bucket) = (Some((service.clone(), 0)), None);
    world.restart(relay);
}

pub fn import(world: &mut World, service: &Service, relay: usize) -> Imported {
    let imported = try_import(world, service, relay).unwrap();
    point_at(world, service, relay);
    imported
}

/// Three guardians acknowledge these saves of the two devices, before those have woken.
#[track_caller]
fn assert_carries_on(world: &mut World, saves: [Head; 2]) {
    world.frames.clear();
    for phone in [2, 3, 4, OWNER, SECOND] {
        assert_eq!(sync(world, phone), [], "phone {phone}");
    }
    assert!(world.acked(OWNER, saves[0]) && world.acked(SECOND, saves[1]));
    let uploads = world.frames.iter().filter(|(from, ..)| *from < PHONES);
    assert!(uploads.into_iter().all(|(.., frame)| tap::lineages(frame, world.journal).is_empty()));
}

fn split_mail(world: &mut World) -> [Head; 2] {
    [OWNER, SECOND].map(|device| {
        let save = world.put(device, &format!("photo-{device}"), &bytes(1, 300_000));
        mail(world, device, RELAYS[device]);
        save
    })
}

#[test]
fn mail_and_a_proposal_that_only_one_relay_has_need_no_upload_in_either_order() {
    for [first, second] in [RELAYS, [RELAYS[1], RELAYS[0]]] {
        let (mut world, service) = before();
        let saves = split_mail(&mut world);
        world.propose(SECOND, Operation::Rotate);
        mail(&mut world, SECOND, RELAYS[1]);
        assert_eq!(import(&mut world, &service, first), Imported::Copied);
        assert_eq!(import(&mut world, &service, second), Imported::Merged);
        assert_eq!(import(&mut world, &service, first), Imported::Known);
        let digest = tap::stored(service.rows(world.journal), world.journal, 0).unwrap().0;
        assert!(saves.iter().all(|save| digest.contains(&save.fact)));
        (0..5).for_each(|_| world.wake(&[2, 3, 4]));
        assert_eq!(world.status(2).epoch, Some(1));
        assert_carries_on(&mut world, saves);
    }
}

#[test]
fn a_mailbox_that_does_not_fit_is_refused_and_takes_no_room() {
    let (mut world, service) = before();
    let mut import = |total_bytes_max| {
        let limits = Limits { total_bytes_max, ..Limits::relay() };
        import_within(limits, &mut world, &service, RELAYS[0], |_| {})
    };
    let refusal = import(PHOTO_BYTES as u64 - 1).unwrap_err().to_string();
    assert!(refusal.contains("raise `total_bytes_max`"), "{refusal}");
    assert!(service.connect(0, 0).held_bytes() < 10_000);
    assert_eq!(import(PHOTO_BYTES as u64 + 200_000), Ok(Imported::Copied));
}

#[test]
fn a_journal_is_not_current_until_both_mailboxes_are_in() {
    let (mut world, service) = before();
    let saves = split_mail(&mut world);
    import(&mut world, &service, RELAYS[0]);
    world.set_online(RELAYS[1], false);
    assert!(sync(&mut world, 5).contains(&(Cause::Refilling, Some(RELAYS[0]))));
    world.set_online(RELAYS[1], true);
    import(&mut world, &service, RELAYS[1]);
    assert_carries_on(&mut world, saves);
}

#[test]
fn the_gap_of_relays_that_one_phone_has_refilled_comes_along() {
    let (mut world, service) = before();
    for relay in RELAYS {
        world.peers[relay].disk.wipe();
        world.restart(relay);
    }
    world.only(&[6]);
    world.run_for(60_000);
    world.only(&[]);
    RELAYS.into_iter().for_each(|relay| _ = import(&mut world, &service, relay));
    assert!(matches!(sync(&mut world, OWNER)[..], [(Cause::Refilling, _), ..]));
    world.wake(&[2, 3, 4]);
    assert_eq!(sync(&mut world, OWNER), []);
}

#[test]
fn mail_comes_along_from_a_relay_that_has_let_go_of_facts_which_the_other_never_had() {
    for [first, second] in [RELAYS, [RELAYS[1], RELAYS[0]]] {
        let ((mut world, service), bucket) = (before(), MemoryBucket::default());
        bucket.state().keep = Keep::UntilHeld;
        world.peers[RELAYS[0]].bucket = Some(bucket.clone());
        world.restart(RELAYS[0]);
        world.put(OWNER, "let go", &bytes(2, 300_000));
        ROSTER.repeat(3).into_iter().for_each(|phone| mail(&mut world, phone, RELAYS[0]));
        assert!(bucket.uncondemned().is_empty() && world.counters(RELAYS[0]).held_bytes < 50_000);
        world.put(OWNER, "photo", &bytes(3, 300_000));
        mail(&mut world, OWNER, RELAYS[0]);
        assert_eq!(bucket.uncondemned().len(), 1);

        assert_eq!(import(&mut world, &service, first), Imported::Copied);
        assert_ne!(import(&mut world, &service, second), Imported::Incomplete);
        world.wake(&[2, 3, 4, SECOND]);
        assert!(world.settled(SECOND, "photo") == [bytes(3, 300_000)]);
    }
}

#[test]
fn an_import_that_is_cut_short_is_run_again_though_a_phone_has_filled_the_mailbox_since() {
    let (mut world, service) = before();
    let saves = split_mail(&mut world);
    service.set_hung(0, true);
    let cut_short = try_import(&mut world, &service, RELAYS[0]);
    assert!(matches!(cut_short, Err(Error::Disk(DiskError::Unavailable(_)))));
    service.set_hung(0, false);
    RELAYS.into_iter().for_each(|relay| point_at(&mut world, &service, relay));
    world.wake(&[5, 6, 2]);
    service.lose_answer(0, true);
    RELAYS
        .into_iter()
        .for_each(|it| assert_eq!(import(&mut world, &service, it), Imported::Merged));
    assert_carries_on(&mut world, saves);
}

#[test]
fn a_service_that_was_away_while_another_mailbox_took_saves_is_no_evidence_alone() {
    let (mut world, service) = before();
    import(&mut world, &service, RELAYS[0]);
    world.wake(&ROSTER);
    let save = world.put(OWNER, "note", b"new");
    [OWNER, 2, 3, 4, OWNER].into_iter().for_each(|phone| mail(&mut world, phone, RELAYS[1]));
    assert!(world.acked(OWNER, save));
    world.set_online(RELAYS[1], false);
    assert_ne!(sync(&mut world, SECOND), []);
    world.set_online(RELAYS[1], true);
    assert_eq!(sync(&mut world, SECOND), []);
    assert_eq!(world.settled(SECOND, "note"), [b"new"]);
}

#[test]
fn a_later_stamp_than_an_imported_mailbox_had_shows_that_it_had_gone_back() {
    let (mut world, service) = before();
    let disks = RELAYS.map(|relay| world.peers[relay].disk.snapshot());
    world.put(SECOND, "other", b"pending");
    assert_eq!(sync(&mut world, SECOND), []);
    world.only(&[]);
    for (relay, disk) in RELAYS.into_iter().zip(&disks) {
        world.peers[relay].disk.restore_data(disk);
        import(&mut world, &service, relay);
    }
    assert!(sync(&mut world, SECOND).contains(&(Cause::Refilling, Some(RELAYS[0]))));
}

#[test]
fn a_stamp_that_comes_before_its_relays_import_is_judged_by_that() {
    for has_gone_back in [false, true] {
        let (mut world, service) = before();
        // So that its generation is not also the other's.
        world.restart(RELAYS[1]);
        let disk = world.peers[RELAYS[1]].disk.snapshot();
        world.put(SECOND, "other", b"pending");
        assert_eq!(sync(&mut world, SECOND), []);
        world.only(&[]);
        has_gone_back.then(|| world.peers[RELAYS[1]].disk.restore_data(&disk));
        try_import(&mut world, &service, RELAYS[0]).unwrap();
        for relay in RELAYS {
            point_at(&mut world, &service, relay);
            let host = &mut world.peers[relay];
            host.relay.as_mut().unwrap().old_key = Some(host.key);
        }
        assert_ne!(sync(&mut world, SECOND), []);
        world.only(&[]);
        try_import(&mut world, &service, RELAYS[1]).unwrap();
        assert_eq!(sync(&mut world, OWNER).is_empty(), !has_gone_back);
    }
}

fn with_a_photo_that_the_first_relay_has_lost() -> (World, Service) {
    let ((mut world, service), bucket) = (before(), MemoryBucket::default());
    world.peers[RELAYS[0]].bucket = Some(bucket.clone());
    world.restart(RELAYS[0]);
    world.put(OWNER, "photo", &bytes(3, 300_000));
    RELAYS.into_iter().for_each(|relay| mail(&mut world, OWNER, relay));
    assert!(!std::mem::take(&mut bucket.state().objects).is_empty());
    (world, service)
}

#[test]
fn members_refill_what_an_imported_relays_bucket_has_lost() {
    let (mut world, service) = with_a_photo_that_the_first_relay_has_lost();
    world.set_online(RELAYS[1], false);
    assert_eq!(import(&mut world, &service, RELAYS[0]), Imported::Incomplete);
    [OWNER, SECOND].into_iter().for_each(|phone| mail(&mut world, phone, RELAYS[0]));
    assert!(
        world.get(SECOND, "photo", kinfold_core::Scope::Latest).unwrap() == [bytes(3, 300_000)]
    );
}

#[test]
fn a_value_that_the_first_relay_has_lost_comes_from_the_second() {
    let (mut world, service) = with_a_photo_that_the_first_relay_has_lost();
    assert_eq!(
        RELAYS.map(|it| import(&mut world, &service, it)),
        [Imported::Incomplete, Imported::Merged]
    );
    world.wake(&[2, 3, 4, SECOND]);
    assert!(world.settled(SECOND, "photo") == [bytes(3, 300_000)]);
}

#[test]
fn a_mailbox_of_50_mb_comes_along() {
    let (mut world, service) = before();
    world.put(OWNER, "film", &bytes(4, 50_000_000));
    world.only(&[OWNER]);
    world.run_for(600_000);
    world.only(&[]);
    assert_eq!(
        RELAYS.map(|it| import(&mut world, &service, it)),
        [Imported::Copied, Imported::Merged]
    );
    assert!(world.counters(RELAYS[0]).held_bytes > 50_000_000);
}

#[test]
fn a_list_that_leaves_a_service_alone_opens_a_gap_unless_it_has_taken_the_other_over() {
    for case in 0..8 {
        let [has_key, is_imported, knows_old_list] = [1, 2, 4].map(|bit| case & bit != 0);
        let (mut world, service) = before();
        let (list, key) = (world.peers[OWNER].config.relays.clone(), world.peers[RELAYS[0]].key);
        import(&mut world, &service, RELAYS[0]);
        if knows_old_list {
            mailboxes_of(&world, RELAYS[0]).follow_list(key, 1, &list);
        }
        world.wake(&ROSTER);
        world.only(&[]);
        if is_imported {
            try_import(&mut world, &service, RELAYS[1]).unwrap();
        }
        let (kept, left): (Vec<_>, Vec<_>) = list.into_iter().partition(|it| it.key == key);
        let relay = mailboxes_of(&world, RELAYS[0]);
        relay.answer_for(Vec::from_iter(has_key.then_some(left[0].key)));
        relay.follow_list(key, 2, &kept);
        let config = &mut world.peers[SECOND].config;
        (config.relays, config.is_list_signed) = (kept, true);
        world.restart(SECOND);
        assert_eq!(sync(&mut world, SECOND).is_empty(), has_key && is_imported, "case {case}");
    }
}

fn mailboxes_of(world: &World, relay: usize) -> &Mailboxes {
    world.peers[relay].relay.as_ref().unwrap().mailboxes()
}

#[track_caller]
fn assert_needs_a_quorum(world: &mut World) {
    assert!(matches!(sync(world, OWNER)[..], [(Cause::Refilling, _), ..]));
    world.wake(&[2, 3, 4]);
    assert_eq!(sync(world, OWNER), []);
}

#[test]
fn a_copy_that_turns_out_to_be_earlier_costs_one_refill() {
    let (mut world, service) = before();
    RELAYS.into_iter().for_each(|relay| _ = import(&mut world, &service, relay));
    let again =
        |world: &mut World| import_as(world, &service, RELAYS[0], |it| it.is_earlier = true);
    again(&mut world).unwrap();
    assert_needs_a_quorum(&mut world);
    assert_eq!(again(&mut world), Ok(Imported::Known));
    assert_eq!(sync(&mut world, OWNER), []);
}

#[test]
fn a_mailbox_that_the_service_has_dropped_does_not_come_back_as_current() {
    let (mut world, service) = before();
    for relay in RELAYS {
        import_as(&mut world, &service, relay, |it| it.was_imported = true).unwrap();
        point_at(&mut world, &service, relay);
    }
    assert_needs_a_quorum(&mut world);
}

#[test]
fn an_idle_mailbox_outlasts_the_sweep_of_a_relay_that_has_yet_to_get_the_old_key() {
    let (mut world, service) = before();
    import(&mut world, &service, RELAYS[0]);
    let list = world.peers[OWNER].config.relays.clone();
    mailboxes_of(&world, RELAYS[0]).follow_list(PeerKey([9; 32]), 1, &list);
    let mut later = world.time(RELAYS[0]);
    for (days, is_kept) in [(30, true), (70, false)] {
        let ms = days * 24 * 3_600_000;
        (later.wall_s, later.monotonic_ms) = (later.wall_s + ms / 1000, later.monotonic_ms + ms);
        later.boot.up_ms += ms;
        let relay = mailboxes_of(&world, RELAYS[0]);
        (0..4).for_each(|_| relay.tend(later).and_then(|()| relay.close(later)).unwrap());
        assert_eq!(relay.next_journal(None).unwrap().is_some(), is_kept);
    }
}

#[test]
fn a_mailbox_that_has_lost_its_partner_since_it_was_last_asked_is_out_of_date() {
    let (mut world, service) = before();
    let (list, key) = (world.peers[OWNER].config.relays.clone(), world.peers[RELAYS[0]].key);
    mailboxes_of(&world, RELAYS[0]).follow_list(key, 1, &list);
    world.put(OWNER, "note", b"old");
    world.wake(&ROSTER);
    world.only(&[]);
    world.set_online(RELAYS[1], false);
    for peer in ROSTER.into_iter().chain([RELAYS[0]]) {
        let config = &mut world.peers[peer].config;
        config.relays.retain(|it| it.key == key);
        config.is_list_signed = true;
        world.restart(peer);
    }
    import(&mut world, &service, RELAYS[0]);
    assert_needs_a_quorum(&mut world);
}
