//! Deleting an identity (R18).

use kinfold_core::*;

use crate::consent::{say_second_yeses, use_apps};
use crate::world::*;

const DAY_S: u64 = 24 * 3600;
const FRIEND: usize = SPARE[0];
const NEW: usize = SPARE[1];
const ROSTER: [usize; 8] = [0, 1, 2, 3, 4, 5, 6, FRIEND];
const RELAY: usize = PHONES;

/// After `days`, these phones wake, and the devices among them are used.
pub fn pass_days(world: &mut World, days: u64, phones: &[usize]) {
    world.only(&[]);
    world.pass(days * DAY_S + 10);
    world.only(phones);
    use_apps(world, phones);
    world.run_for(60_000);
}

/// An identity with a friend and a photo, whose deletion has its yeses.
fn deleting(relays: usize) -> World {
    let mut world = World::new(relays);
    let guardians = GUARDIANS.map(|guardian| world.peers[guardian].key).to_vec();
    let friends = world.enlist(OWNER, Role::Friend, &[FRIEND]);
    let holders = Holders { guardians, friends, threshold: 3, wait_s: 0 };
    world.put(OWNER, "photo", &bytes(1, 300_000));
    for operation in [Operation::SetHolders(holders), Operation::Delete] {
        let id = world.propose(OWNER, operation);
        world.run_for(60_000);
        assert!(!world.done(OWNER, id), "it needs yeses");
        world.approve_all(&[2, 3, 4]);
        world.run_for(60_000);
        assert!(world.done(OWNER, id));
    }
    world
}

/// The same, and both devices have consented in advance.
fn deleting_finally(relays: usize) -> World {
    let mut world = deleting(relays);
    [OWNER, SECOND]
        .into_iter()
        .for_each(|device| _ = world.propose(device, Operation::DeleteFinally));
    world.run_for(60_000);
    world
}

fn holds_photo(world: &World, peer: usize) -> bool {
    world.peers[peer].disk.snapshot().rows().map(|(_, value)| value.len()).sum::<usize>() > 100_000
}

#[track_caller]
fn assert_deleted(world: &mut World, phones: &[usize]) {
    for phone in phones {
        assert_eq!((phone, world.status(*phone).phase), (phone, Phase::Deleted));
        assert!(!holds_photo(world, *phone) && world.counters(*phone).held_bytes < 20_000);
    }
}

#[test]
fn a_mailbox_that_moves_while_a_deletion_waits_does_not_outlast_the_end() {
    let mut world = deleting(2);
    pass_days(&mut world, 25, &ROSTER);
    world.only(&[]);
    world.pass(3 * DAY_S);
    let list = [Contact { key: world.peers[RELAY + 1].key, address: None }];
    for relay in [RELAY, RELAY + 1] {
        let mailboxes = world.peers[relay].relay.as_ref().unwrap().mailboxes();
        mailboxes.follow_list(world.peers[relay].key, 1, &list);
        (0..2).for_each(|_| mailboxes.tend(world.time(relay)).unwrap());
    }
    assert!(!holds_photo(&world, RELAY) && holds_photo(&world, RELAY + 1));
}

#[test]
fn everyone_drops_the_data_after_thirty_days_though_no_device_wakes() {
    for relays in [0, 2] {
        let mut world = deleting_finally(relays);
        assert!(world.peers[SECOND].events.contains(&Event::DeletionWaits));
        pass_days(&mut world, 29, &ROSTER);
        assert!(world.status(SECOND).deleting_s.is_some() && holds_photo(&world, 2));
        pass_days(&mut world, 1, &[2, 3, 4]);
        assert_deleted(&mut world, &[2, 3, 4]);
        assert!((RELAY..RELAY + relays).all(|relay| !holds_photo(&world, relay)));

        pass_days(&mut world, 0, &ROSTER);
        assert_deleted(&mut world, &ROSTER);
        let journal = world.journal;
        assert!(ROSTER.iter().all(|it| world.peers[*it].events.contains(&Event::Deleted(journal))));
        assert!(matches!(world.get(OWNER, "photo", Scope::History), Err(Error::Refused(_))));
        assert!(matches!(
            world.call(OWNER, |node| node.put(&"a".into(), b"")),
            Err(Error::Refused(_))
        ));
        assert!(matches!(
            world.call(2, |node| node.recovery_link(journal)),
            Err(Error::Refused(_))
        ));
        assert!(
            ROSTER.iter().all(|it| world.call(*it, |node| Ok(node.is_caught_up())) == Ok(true))
        );
        assert!(world.call(OWNER, Node::create_identity).is_ok());
    }
}

#[test]
fn a_relay_with_no_room_for_the_end_drops_the_data_too() {
    for total_bytes_max in [1_000, 100_000] {
        let mut world = deleting(1);
        // It may not let this photo go, since the guardians are metered and do not fetch it.
        world.only(&[OWNER]);
        world.put(OWNER, "other photo", &bytes(2, 300_000));
        world.run();
        for guardian in GUARDIANS {
            world.peers[guardian].metered = true;
            world.restart(guardian);
        }
        world.peers[RELAY].config.limits.total_bytes_max = total_bytes_max;
        world.restart(RELAY);
        for _ in 0..5 {
            pass_days(&mut world, 5, &ROSTER);
        }
        assert!(holds_photo(&world, RELAY));
        pass_days(&mut world, 5, &ROSTER);
        assert_deleted(&mut world, &ROSTER);
        assert!(!holds_photo(&world, RELAY), "with room for {total_bytes_max} bytes");
    }
}

#[test]
fn an_objection_a_removal_or_a_recovery_keeps_the_identity() {
    for way in 0..3 {
        let mut world = deleting(1);
        pass_days(&mut world, 29, &ROSTER);
        match way {
            0 => world.propose(SECOND, Operation::CancelDeletion),
            1 => world.propose(SECOND, Operation::RemoveDevice(world.peers[OWNER].key)),
            _ => world.recover(NEW, &[2, 3, 4]),
        };
        let device = if way == 2 { NEW } else { SECOND };
        let phones = [OWNER, device, 2, 3, 4, 5, 6];
        pass_days(&mut world, 0, &phones);
        pass_days(&mut world, 100, &phones);
        assert_eq!(world.settled(device, "photo"), [bytes(1, 300_000)]);
        assert_eq!(world.status(2).deleting_s, None);
    }
}

#[test]
fn an_objection_holds_although_a_thiefs_rotation_beats_it_and_its_device_sleeps() {
    let mut world = deleting(1);
    world.only(&[OWNER]);
    world.propose(OWNER, Operation::Rotate);
    world.wake(&[OWNER, 2, 3, 4, SECOND]);
    world.propose(SECOND, Operation::CancelDeletion);
    world.run();
    pass_days(&mut world, 0, &GUARDIANS);
    pass_days(&mut world, 60, &GUARDIANS);
    say_second_yeses(&mut world);
    assert!(world.status(2).deleting_s.is_some() && holds_photo(&world, 2));
    pass_days(&mut world, 0, &ROSTER);
    assert_eq!((world.status(2).phase, world.status(2).deleting_s), (Phase::Active, None));
}

#[test]
fn a_device_that_objected_before_the_yeses_cancels_it() {
    let mut world = World::new(1);
    world.propose(OWNER, Operation::Delete);
    world.run();
    let question = world.call(SECOND, Node::questions).unwrap().remove(0);
    assert_eq!(question.subject, Subject::Deletion);
    world.call(SECOND, |node| node.object(question.id)).unwrap();
    world.approve_all(&[2, 3, 4]);
    world.run_for(60_000);
    assert_eq!((world.status(2).epoch, world.status(2).deleting_s), (Some(2), None));
}

#[test]
fn a_copy_that_is_put_back_is_dropped_again() {
    for is_whole in [false, true] {
        let mut world = deleting(1);
        let copies = [OWNER, 2].map(|phone| (phone, world.peers[phone].disk.snapshot()));
        pass_days(&mut world, 30, &ROSTER);
        world.only(&[]);
        for (phone, copy) in &copies {
            world.peers[*phone].node = None;
            match is_whole {
                true => world.peers[*phone].disk.restore_everything(copy),
                false => world.peers[*phone].disk.restore_data(copy),
            }
            world.restart(*phone);
        }
        assert!(world.get(OWNER, "photo", Scope::Latest).is_err());
        pass_days(&mut world, 0, &[OWNER, 2]);
        assert_deleted(&mut world, &[OWNER, 2]);
    }
}

#[test]
fn whoever_deletes_their_identity_still_guards_their_wards() {
    let mut world = deleting(1);
    // Without the pin, the ward has no fact to add to the bytes below.
    let invitation =
        world.call(NEW, |node| node.create_identity().and_then(|_| node.invite(Role::Guardian)));
    let text = world.call(OWNER, |node| node.accept(&invitation?)).unwrap().to_string();
    let unpinned = text.split_once("-kinfold-pin-").unwrap().0.parse().unwrap();
    world.call(NEW, |node| node.admit(&unpinned)).unwrap();
    let ward = world.found(NEW, &[], &[OWNER, 3, 4, 5, 6], 0);
    let all = Vec::from_iter(0..PHONES);
    pass_days(&mut world, 0, &all);
    pass_days(&mut world, 30, &all);
    assert_eq!(world.status(OWNER).phase, Phase::Deleted);
    assert!(!holds_photo(&world, OWNER) && world.counters(OWNER).held_bytes < 20_056);
    world.only(&[NEW, OWNER, 3, 4]);
    let save = world.put(NEW, "note", b"still guarded");
    world.run();
    assert!(world.acked(NEW, save));
    assert_eq!(world.call(OWNER, |node| node.status(ward)).unwrap().phase, Phase::Active);
}

#[test]
fn a_phone_that_was_away_refills_a_wiped_relay_only_until_another_wakes() {
    let mut world = deleting_finally(1);
    pass_days(&mut world, 30, &[2, 3, 4]);
    pass_days(&mut world, 400, &[]);
    world.peers[RELAY].disk.wipe();
    world.restart(RELAY);
    pass_days(&mut world, 0, &[OWNER, 6]);
    assert!(holds_photo(&world, RELAY));
    let before = world.counters(2).bytes_received;
    pass_days(&mut world, 0, &[2]);
    assert!(!holds_photo(&world, RELAY));
    assert!(world.counters(2).bytes_received - before < 5_000, "it fetches none of the data");
    pass_days(&mut world, 0, &[OWNER, 6]);
    assert_deleted(&mut world, &[OWNER, 6]);
}

#[test]
fn a_holder_that_had_left_keeps_nothing_from_a_data_folder_that_is_put_back() {
    let mut world = deleting(1);
    let (journal, copy) = (world.journal, world.peers[FRIEND].disk.snapshot());
    world.call(FRIEND, |node| node.resign(journal)).unwrap();
    world.run_for(60_000);
    assert!(!holds_photo(&world, FRIEND));
    world.only(&[]);
    world.peers[FRIEND].node = None;
    world.peers[FRIEND].disk.restore_data(&copy);
    world.restart(FRIEND);
    pass_days(&mut world, 0, &[FRIEND]);
    assert!(!holds_photo(&world, FRIEND));
}

#[test]
fn a_cancel_outlasts_the_loss_of_every_mailbox_while_its_device_sleeps() {
    let mut world = deleting(1);
    world.only(&[]);
    world.propose(OWNER, Operation::CancelDeletion);
    world.wake(&[OWNER]);
    world.peers[RELAY].disk.wipe();
    world.restart(RELAY);
    pass_days(&mut world, 31, &GUARDIANS);
    assert_ne!(world.status(2).phase, Phase::Deleted, "the cancel was lost");
}
