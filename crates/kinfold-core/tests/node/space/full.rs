//! A full journal always has a way out (R16).

use kinfold_core::*;

use super::{QUOTA_BYTES, space};
use crate::deletion::pass_days;
use crate::world::*;

/// Each device has saved three quarters of the quota before it heard of the other's saves.
fn overfilled(relays: usize, value_bytes: usize) -> (World, usize) {
    let mut world = World::with_limits(relays, |limits| limits.journal_bytes_max = QUOTA_BYTES);
    world.only(&[]);
    let count = QUOTA_BYTES as usize * 3 / 4 / (value_bytes + 100);
    for device in [OWNER, SECOND] {
        let put =
            |node: &mut Node, n| node.put(&key(device, n), &bytes(n as u8, value_bytes)).map(drop);
        world.call(device, |node| (0..count).try_for_each(|n| put(node, n))).unwrap();
    }
    (0..3).for_each(|_| world.wake(&ROSTER));
    pass_days(&mut world, 0, &ROSTER);
    (world, count)
}

fn key(device: usize, n: usize) -> Key {
    format!("{device}-{n}").as_str().into()
}

#[test]
fn either_device_can_delete_its_way_out_of_a_journal_that_two_have_overfilled() {
    for (relays, value_bytes) in [(1, 1_500), (2, 1_500), (2, 20_000), (2, 150_000), (0, 150_000)] {
        for device in [OWNER, SECOND] {
            let (mut world, count) = overfilled(relays, value_bytes);
            let put = world.call(device, |node| node.put(&"note".into(), &bytes(0, 100_000)));
            assert!(matches!(put, Err(Error::Full { .. })));
            let delete =
                |node: &mut Node| (0..count).map(|n| node.delete(&key(OWNER, n))).collect();
            let deletes: Vec<Head> = world.call(device, delete).unwrap();
            pass_days(&mut world, 0, &ROSTER);
            let case = (relays, value_bytes, device);
            assert!(relays == 0 || deletes.iter().all(|it| world.acked(device, *it)), "{case:?}");
            [8, 91, 1].into_iter().for_each(|days| pass_days(&mut world, days, &ROSTER));
            if relays > 0 {
                assert!(space(&mut world, device).used_bytes < QUOTA_BYTES, "{case:?}");
                world.assert_equal(&ROSTER);
                assert_eq!(world.settled(OWNER, &key(SECOND, count - 1).name).len(), 1);
            }
            assert!(world.settled(OWNER, &key(OWNER, 0).name).is_empty(), "{case:?}");
        }
    }
}

#[test]
fn a_delete_in_a_full_journal_replaces_the_pending_value_of_its_key_too() {
    let mut world = World::with_limits(1, |limits| limits.journal_bytes_max = QUOTA_BYTES);
    world.put(SECOND, "note", b"settled");
    world.run();
    world.only(&[]);
    world.put(OWNER, "film", &bytes(1, 1_000_000));
    world.put(SECOND, "note", &bytes(2, 500_000));
    pass_days(&mut world, 0, &[OWNER, 2, 3, 4]);
    pass_days(&mut world, 0, &ROSTER);
    world.call(SECOND, |node| node.delete(&"note".into())).unwrap();
    assert!(world.get(SECOND, "note", Scope::Latest).unwrap().is_empty());
    world.call(SECOND, |node| node.delete(&"film".into())).unwrap();
    for days in [0, 8, 91, 1] {
        pass_days(&mut world, days, &ROSTER);
        assert!(world.get(OWNER, "note", Scope::Latest).unwrap().is_empty());
    }
    assert_eq!(world.status(SECOND).pending_facts, 0);
}

#[test]
fn a_device_that_loses_its_data_folder_takes_its_spare_log_back_and_keeps_its_seat() {
    let (mut world, _) = overfilled(1, 20_000);
    for n in 0..2 {
        let delete = world.call(OWNER, |node| node.delete(&key(OWNER, n))).unwrap();
        world.run();
        world.peers[OWNER].disk.wipe();
        world.restart(OWNER);
        pass_days(&mut world, 0, &ROSTER);
        assert!(world.status(OWNER).phase == Phase::Active && world.acked(OWNER, delete));
    }
}

#[test]
fn a_phone_with_a_full_journal_still_saves_the_revocation_of_a_new_seat() {
    let (mut world, _) = overfilled(1, 20_000);
    world.found(SPARE[0], &[], &[SECOND, 3, 4, 5, 6], 0);
    pass_days(&mut world, 0, &Vec::from_iter(0..PHONES));
    world.propose(OWNER, Operation::RemoveDevice(world.peers[SECOND].key));
    pass_days(&mut world, 0, &[OWNER, SPARE[0], 2, 3, 4]);
    let health = world.call(SPARE[0], Node::health).unwrap();
    assert_eq!(health.guardians[0].trouble, Some(Trouble::Revoked));
}

/// The second device was removed with a film that it had not sent, and is back.
fn with_orphan(film_bytes: usize, other_bytes: usize) -> World {
    let mut world = World::with_limits(2, |limits| limits.journal_bytes_max = QUOTA_BYTES);
    world.only(&[OWNER, 2, 3, 4, 5, 6]);
    world.peers[SECOND].config.limits.journal_bytes_max = QUOTA_BYTES.max(2 * film_bytes as u64);
    world.restart(SECOND);
    world.put(SECOND, "film", &bytes(1, film_bytes));
    world.propose(OWNER, Operation::RemoveDevice(world.peers[SECOND].key));
    world.run();
    world.put(OWNER, "other", &bytes(2, other_bytes));
    let phone = world.enlist(OWNER, Role::Device, &[SECOND])[0];
    world.propose(OWNER, Operation::AddDevice(phone));
    world.run();
    pass_days(&mut world, 0, &ROSTER);
    world
}

/// So long that it does not fit beside 700,000 bytes, though a quota of it counts against the reserve.
const LONG_FILM_BYTES: usize = 1_700_000;

#[test]
fn orphans_leave_the_quota_on_every_replica_once_a_base_has_settled() {
    let mut world = World::with_limits(1, |limits| limits.journal_bytes_max = QUOTA_BYTES);
    world.only(&[]);
    world.put(SECOND, "film", &bytes(1, 700_000));
    world.wake(&[SECOND, OWNER]);
    world.only(&[]);
    // The guardians hear of the film only after the removal.
    let relay = world.peers[PHONES].disk.snapshot();
    world.peers[PHONES].disk.wipe();
    world.restart(PHONES);
    world.peers[OWNER].disk.wipe();
    world.restart(OWNER);
    pass_days(&mut world, 0, &[OWNER, 2, 3, 4, 5, 6]);
    world.propose(OWNER, Operation::RemoveDevice(world.peers[SECOND].key));
    world.run_for(60_000);
    world.peers[PHONES].disk.restore_blocks(&relay);
    world.restart(PHONES);
    pass_days(&mut world, 1, &[OWNER, 2, 3, 4, 5, 6]);
    assert_eq!(world.status(OWNER).orphaned_saves, 1);
    for phone in [OWNER, 2] {
        world.restart(phone);
        assert!(world.status(phone).bytes < 10_000, "{phone}");
    }
    let album = world.put(OWNER, "album", &bytes(2, 900_000));
    world.run_for(60_000);
    assert!(world.acked(OWNER, album));
}

#[test]
fn an_orphan_that_does_not_fit_again_leaves_no_chunk() {
    let mut world = with_orphan(500_000, 10_000);
    let used_bytes = space(&mut world, SECOND).used_bytes;
    world.peers[SECOND].config.limits.journal_bytes_max = used_bytes + 500_100;
    world.restart(SECOND);
    let orphan = world.call(SECOND, |node| node.orphans(None, 1)).unwrap().remove(0);
    let kept = world.call(SECOND, |node| node.keep_orphan(&orphan));
    assert!(matches!(kept, Err(Error::Full { .. })));
    assert_eq!(space(&mut world, SECOND).used_bytes, used_bytes);
}

#[test]
fn a_large_orphan_stays_on_its_phone_and_fills_no_other() {
    let mut world = with_orphan(700_000, 700_000);
    assert_eq!(world.get(SECOND, "film", Scope::Latest).unwrap(), [bytes(1, 700_000)]);
    let note = world.put(OWNER, "note", &bytes(3, 100_000));
    [0, 1].into_iter().for_each(|days| pass_days(&mut world, days, &ROSTER));
    assert!(world.acked(OWNER, note) && world.status(2).facts < world.status(SECOND).facts - 10);
    for phone in ROSTER {
        let shortfalls = world.call(phone, |node| Ok(node.outcome().shortfalls)).unwrap();
        assert!(shortfalls.is_empty(), "{phone}: {shortfalls:?}");
    }
}

#[test]
fn an_orphan_that_goes_with_the_data_folder_is_reported_lost_unless_it_was_discarded() {
    for is_discarded in [false, true] {
        let mut world = with_orphan(500_000, 10);
        if is_discarded {
            let orphan = world.call(SECOND, |node| node.orphans(None, 1)).unwrap().remove(0);
            world.call(SECOND, |node| node.discard_orphan(&orphan)).unwrap();
            world.run();
        }
        world.peers[SECOND].disk.wipe();
        world.restart(SECOND);
        pass_days(&mut world, 0, &ROSTER);
        let status = world.status(SECOND);
        assert_eq!((status.phase, status.pending_facts), (Phase::Active, 0));
        assert_eq!(status.lost_facts == 0, is_discarded);
    }
}

/// The second device has made `deletes` behind a film that does not fit, before it heard that the
/// journal was full and that the first device had put one key at the same time.
fn with_stuck_deletes(deletes: &[&str]) -> World {
    let mut world = World::with_limits(1, |limits| limits.journal_bytes_max = QUOTA_BYTES);
    world.put(OWNER, "album", &bytes(1, 500_000));
    world.put(OWNER, "note", b"old");
    world.run();
    world.only(&[SECOND, 2, 3, 4, 5, 6]);
    world.put(SECOND, "both", b"old");
    world.put(OWNER, "both", b"new");
    world.run();
    world.only(&[OWNER, 2, 3, 4, 5, 6]);
    world.put(OWNER, "other", &bytes(2, 450_000));
    world.run();
    world.put(SECOND, "film", &bytes(3, 450_000));
    world.put(SECOND, "film", b"see the album");
    for &key in deletes {
        world.call(SECOND, |node| node.delete(&key.into())).unwrap();
    }
    world
}

#[test]
fn a_delete_gets_past_a_put_that_does_not_fit_and_replaces_only_what_it_saw() {
    let mut world = with_stuck_deletes(&["album", "both", "note"]);
    world.put(SECOND, "note", b"later");
    pass_days(&mut world, 0, &ROSTER);
    assert!(world.settled(OWNER, "album").is_empty());
    let facts = world.status(SECOND).facts;
    world.restart(SECOND);
    pass_days(&mut world, 1, &ROSTER);
    assert_eq!(world.status(SECOND).facts, facts, "each is repeated once");
    [8, 91, 1].into_iter().for_each(|days| pass_days(&mut world, days, &ROSTER));
    assert_eq!(world.status(SECOND).pending_facts, 0);
    assert_eq!(world.settled(OWNER, "both"), [b"new"]);
    assert_eq!(world.settled(OWNER, "note"), [b"later"]);
    assert_eq!(world.settled(OWNER, "film"), [b"see the album"]);
}

#[test]
fn the_delete_of_a_rename_is_never_repeated_without_its_put() {
    for is_batch in [false, true] {
        let mut world = with_stuck_deletes(&[]);
        let changes = [KeyEdit::Put("moved".into(), b"old".into()), KeyEdit::Delete("note".into())];
        for batch in changes.chunks(if is_batch { 2 } else { 1 }) {
            world.call(SECOND, |node| node.apply(batch, &[])).unwrap();
        }
        let main = world.put(SECOND, "later", b"note").log;
        world.frames.clear();
        world.only(&[OWNER, SECOND]);
        world.run_for(60_000);
        let is_spare = |log: LogId| log != main && (log.seat, log.lane) == (main.seat, main.lane);
        let mut runs = world.frames.iter().flat_map(|it| tap::lineages(&it.2, world.journal));
        assert_eq!(runs.any(|it| is_spare(it.place.0)), !is_batch);
    }
}

/// A model check: every `count` puts and deletes that wait behind the film, of a key that the other
/// device has put meanwhile and of one that it has not. Both end as they would in a journal with room.
fn check_stuck_writes(count: u8) {
    for puts in 0..1u8 << count {
        let (mut world, mut last) = (with_stuck_deletes(&["album"]), None);
        for (index, key) in itertools::iproduct!(0..count, ["both", "note"]) {
            last = (puts >> index & 1 == 1).then(|| vec![index]);
            match &last {
                Some(value) => _ = world.put(SECOND, key, value),
                None => _ = world.call(SECOND, |node| node.delete(&key.into())).unwrap(),
            }
        }
        for days in [0, 8, 91, 1] {
            pass_days(&mut world, days, &ROSTER);
            assert!(world.settled(OWNER, "both").contains(&b"new".to_vec()), "{puts:b}");
        }
        assert_eq!(world.settled(OWNER, "note"), last.as_slice(), "{puts:b}");
        let mut both = world.settled(OWNER, "both");
        both.retain(|value| value != b"new");
        assert_eq!(both, last.as_slice(), "{puts:b}");
    }
}

#[test]
fn repeated_deletes_change_no_outcome_of_two_stuck_writes() {
    check_stuck_writes(2);
}

#[test]
#[ignore = "wider bounds"]
fn repeated_deletes_change_no_outcome_of_four_stuck_writes() {
    check_stuck_writes(4);
}

#[test]
fn a_repeated_delete_does_not_replace_a_put_that_the_spare_log_already_follows() {
    let mut world = with_stuck_deletes(&["both"]);
    // With room in its own eyes, it repeats nothing yet.
    world.peers[SECOND].config.limits.journal_bytes_max = QUOTA_BYTES * 5 / 4;
    world.restart(SECOND);
    world.put(OWNER, "last", b"");
    pass_days(&mut world, 0, &ROSTER);
    world.call(SECOND, |node| node.delete(&"last".into())).unwrap();
    world.peers[SECOND].config.limits.journal_bytes_max = QUOTA_BYTES;
    world.restart(SECOND);
    pass_days(&mut world, 0, &ROSTER);
    assert!(world.settled(OWNER, "last").is_empty());
    assert!(world.settled(OWNER, "both").contains(&b"new".to_vec()));
}

#[test]
fn a_device_takes_no_second_helping_of_a_recoverys_room() {
    const NEW: usize = SPARE[0];
    let fill = |world: &mut World, device, name: &str| {
        let put = |n| {
            world
                .call(device, |it| it.put(&format!("{name}{n}").as_str().into(), &bytes(1, 20_000)))
        };
        (0..).map(put).take_while(Result::is_ok).count()
    };
    for fault in ["wipe", "rot", "another device"] {
        let mut world = World::with_limits(1, |limits| limits.journal_bytes_max = QUOTA_BYTES);
        fill(&mut world, OWNER, "old");
        world.run();
        world.only(&[NEW, 2, 3, 4, 5, 6]);
        world.recover(NEW, &[2, 3, 4]);
        let phones = [NEW, SPARE[1], 2, 3, 4, 5, 6];
        pass_days(&mut world, 0, &phones);
        let phone = world.enlist(NEW, Role::Device, &[SPARE[1]])[0];
        world.propose(NEW, Operation::AddDevice(phone));
        pass_days(&mut world, 0, &phones);
        world.only(&[NEW, 2, 3, 4, 5, 6]);
        assert!(fill(&mut world, NEW, "new") > 10);
        world.run();
        match fault {
            "wipe" => world.peers[NEW].disk.wipe(),
            "rot" => _ = world.peers[NEW].disk.rot(11).unwrap(),
            _ => {}
        }
        world.restart(NEW);
        world.scrub(NEW);
        pass_days(&mut world, 0, &phones);
        let device = if fault == "another device" { SPARE[1] } else { NEW };
        fill(&mut world, device, "more");
        pass_days(&mut world, 0, &phones);
        assert_eq!(world.status(device).pending_facts, 0, "{fault}");
    }
}

#[test]
fn an_orphan_for_which_others_have_no_room_fails_no_wake() {
    let mut world = with_orphan(LONG_FILM_BYTES, 700_000);
    // One guardian has room for the film, and fetches it from its phone.
    world.peers[6].config.limits.journal_bytes_max = 2 * QUOTA_BYTES;
    world.restart(6);
    for has_relays in [false, true] {
        (PHONES..PHONES + 2).for_each(|relay| world.set_online(relay, has_relays));
        [0, 1].into_iter().for_each(|days| pass_days(&mut world, days, &ROSTER));
        assert!(world.status(2).bytes > QUOTA_BYTES / 8 * 9);
        world.assert_equal(&ROSTER);
        for phone in ROSTER {
            let shortfalls = world.call(phone, |node| Ok(node.outcome().shortfalls)).unwrap();
            assert!(shortfalls.is_empty(), "{has_relays} {phone}: {shortfalls:?}");
        }
    }
}

/// The second device's film has reached one guardian, which then slept through that device's removal.
fn with_orphan_on_a_guardian() -> World {
    let mut world = World::with_limits(1, |limits| limits.journal_bytes_max = QUOTA_BYTES);
    world.set_online(PHONES, false);
    // No closing waits for a home that has been gone for this long.
    world.pass_a_week();
    world.only(&[SECOND, 6]);
    world.put(SECOND, "film", &bytes(1, 700_000));
    world.run_for(60_000);
    world.only(&[OWNER, 2, 3, 4, 5]);
    world.propose(OWNER, Operation::RemoveDevice(world.peers[SECOND].key));
    world.put(OWNER, "other", &bytes(2, 700_000));
    world.run_for(60_000);
    world
}

fn causes(world: &mut World, phone: usize) -> Vec<Cause> {
    let shortfalls = world.call(phone, |node| Ok(node.outcome().shortfalls)).unwrap();
    shortfalls.iter().map(|it| it.cause).collect()
}

#[test]
fn a_full_phone_takes_a_guardians_orphans_or_says_that_it_has_no_room() {
    let mut world = with_orphan_on_a_guardian();
    world.peers[5].config.limits.total_bytes_max = QUOTA_BYTES * 5 / 4;
    world.restart(5);
    world.peers[6].config.limits.journal_bytes_max = 2 * QUOTA_BYTES;
    world.restart(6);
    pass_days(&mut world, 0, &[OWNER, 2, 3, 4, 6]);
    assert!(world.get(OWNER, "film", Scope::Latest).unwrap() == [bytes(1, 700_000)]);
    assert_eq!((world.status(OWNER).orphaned_saves, causes(&mut world, OWNER)), (1, vec![]));
    world.assert_equal(&[OWNER, 2, 3, 4, 6]);
    pass_days(&mut world, 0, &[5, 6]);
    assert!(causes(&mut world, 5).contains(&Cause::Full));
}

#[test]
fn an_orphan_that_only_its_device_offers_takes_no_reserve_and_fails_no_wake() {
    let mut world = with_orphan(LONG_FILM_BYTES, 700_000);
    (PHONES..PHONES + 2).for_each(|relay| world.set_online(relay, false));
    [0, 1].into_iter().for_each(|days| pass_days(&mut world, days, &ROSTER));
    assert!(world.status(2).bytes <= QUOTA_BYTES / 8 * 9);
    assert!(world.status(2).facts < world.status(SECOND).facts);
    ROSTER.into_iter().for_each(|phone| assert_eq!(causes(&mut world, phone), [], "{phone}"));
}
