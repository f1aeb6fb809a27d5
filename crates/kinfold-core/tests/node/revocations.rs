//! A guardian's stolen phone stops counting once its owner has removed it, or has recovered.

use kinfold_core::*;

use crate::world::*;

/// Bob's phone, which guards the world's identity.
const STOLEN: usize = GUARDIANS[0];
const BOBS_OTHER: usize = SPARE[0];
const THIEF: usize = SPARE[1];
const BOBS_GUARDIANS: [usize; 5] = [9, 10, 11, 12, 13];
const OTHERS: [usize; 4] = [3, 4, 5, 6];

/// A world in which the first guardian made its own identity after it was seated.
fn world_with_bob(relays: usize, devices: &[usize]) -> (World, JournalId) {
    let mut world = World::new(relays);
    let bob = world.found(STOLEN, devices, &BOBS_GUARDIANS, 0);
    world.run();
    (world, bob)
}

/// Runs Bob's side with the stolen phone, the ward and the ward's other guardians all offline.
fn bobs_side(world: &mut World) {
    world.only(&[&[BOBS_OTHER][..], &BOBS_GUARDIANS].concat());
}

fn remove(world: &mut World) {
    bobs_side(world);
    let removal = world.propose(BOBS_OTHER, Operation::RemoveDevice(world.peers[STOLEN].key));
    world.run();
    assert!(world.done(BOBS_OTHER, removal));
}

fn recover(world: &mut World, bob: JournalId) {
    let ward = std::mem::replace(&mut world.journal, bob);
    bobs_side(world);
    let recovery = world.recover(BOBS_OTHER, &BOBS_GUARDIANS[..3]);
    world.run();
    assert!(world.done(BOBS_OTHER, recovery));
    world.journal = ward;
}

fn is_revoked(world: &mut World, viewer: usize) -> bool {
    let (members, phone) = (world.status(viewer).members, world.peers[STOLEN].key);
    members.iter().any(|it| it.phone == phone && it.trouble == Some(Trouble::Revoked))
}

fn assert_all_learn_in_one_wake(world: &mut World) {
    for viewer in [OWNER, SECOND].into_iter().chain(OTHERS) {
        world.wake(&[viewer]);
        assert!(is_revoked(world, viewer), "phone {viewer} sees no revocation");
        assert!(world.peers[viewer].events.contains(&Event::Revoked(world.journal)));
    }
}

#[test]
fn after_a_removal_all_learn_in_one_wake_though_the_stolen_phone_stays_off() {
    let (mut world, _) = world_with_bob(5, &[BOBS_OTHER]);
    remove(&mut world);
    assert_all_learn_in_one_wake(&mut world);
}

#[test]
fn a_relay_that_stays_busy_with_the_thiefs_film_holds_no_revocation_back() {
    let (mut world, _) = world_with_bob(2, &[BOBS_OTHER]);
    world.only(&[STOLEN]);
    world.set_online(PHONES + 1, false);
    world.put(STOLEN, "film", &bytes(1, 3_000_000));
    world.run_for(2_000);
    world.only(&[]);
    world.set_online(PHONES + 1, true);
    world.peers[PHONES].config.limits.transfers_max = 0;
    world.restart(PHONES);
    world.propose(BOBS_OTHER, Operation::RemoveDevice(world.peers[STOLEN].key));
    bobs_side(&mut world);
    world.run_for(120_000);
    assert_all_learn_in_one_wake(&mut world);
}

#[test]
fn after_a_recovery_all_learn_in_one_wake_though_the_stolen_phone_stays_off() {
    let (mut world, bob) = world_with_bob(5, &[]);
    recover(&mut world, bob);
    assert_all_learn_in_one_wake(&mut world);
}

/// Bob's phone takes its seat while the first two of `relays` serve, and Bob recovers on a phone that
/// came with none, after those two have been replaced. `awake` are online for the change.
fn recovered_after_new_relays(
    relays: usize,
    awake: &[usize],
    share_a_mailbox: bool,
) -> (World, JournalId) {
    let mut world = World::unfounded(relays, |_| {});
    let all = world.peers[OWNER].config.relays.clone();
    let give = |world: &mut World, phone: usize, list: &[Contact]| {
        let config = &mut world.peers[phone].config;
        (config.relays, config.direct) = (list.to_vec(), Direct::Never);
        config.is_list_signed = !list.is_empty();
        world.restart(phone);
    };
    (0..PHONES).for_each(|phone| give(&mut world, phone, &all[..2]));
    world.journal = world.found(OWNER, &[SECOND], &GUARDIANS, 0);
    let bob = world.found(STOLEN, &[], &BOBS_GUARDIANS, 0);
    world.only(&[&ROSTER[..], &BOBS_GUARDIANS].concat());
    world.only(&[]);
    (0..PHONES).for_each(|phone| give(&mut world, phone, &all[2..]));
    give(&mut world, BOBS_OTHER, &[]);
    world.only(&[&[OWNER], &OTHERS[..], &BOBS_GUARDIANS, awake].concat());
    world.run_for(30_000);
    let of = |id: JournalId| mailboxes(&id.0, &all[2..], 2);
    let are_shared = of(bob).iter().any(|it| of(world.journal).contains(it));
    assert_eq!(are_shared, share_a_mailbox, "only one way may lead to the ward's mailboxes");
    recover(&mut world, bob);
    (world, bob)
}

fn revokes_after_new_relays(relays: usize, awake: &[usize], share_a_mailbox: bool) {
    assert_all_learn_in_one_wake(&mut recovered_after_new_relays(relays, awake, share_a_mailbox).0);
}

#[test]
fn a_note_follows_its_wards_mailboxes_to_new_relays() {
    revokes_after_new_relays(12, &[STOLEN], false);
}

#[test]
fn a_note_that_names_only_former_relays_is_taken_to_those_of_the_recovery_link() {
    revokes_after_new_relays(4, &[], true);
}

#[test]
fn a_note_that_names_only_former_relays_reaches_a_ward_by_a_list_that_is_handed_over() {
    let (mut world, bob) = recovered_after_new_relays(12, &[], false);
    let list = world.peers[OWNER].config.relays.clone();
    let mailbox = mailboxes(&bob.0, &list, 2)[0].key;
    let hear = |node: &mut Node| {
        node.hear_of_relays(mailbox, list);
        Ok(())
    };
    world.call(BOBS_OTHER, hear).unwrap();
    world.run();
    assert_all_learn_in_one_wake(&mut world);
}

/// No relay hands Bob's phone a list here.
#[test]
fn a_revocation_that_reaches_no_mailbox_of_its_ward_can_be_passed_by_hand() {
    let (mut world, _) = recovered_after_new_relays(12, &[], false);
    world.wake(&[OWNER]);
    assert!(!is_revoked(&mut world, OWNER));
    let listed = world.call(BOBS_OTHER, Node::revocations).unwrap();
    assert!(!listed.is_empty());
    for revocation in listed {
        let pasted: Revocation = revocation.to_string().parse().unwrap();
        let mut misdirected = pasted.clone();
        misdirected.journal = world.own(BOBS_OTHER).unwrap();
        let taken = world.call(BOBS_OTHER, |node| node.take_revocation(&misdirected));
        assert!(matches!(taken, Err(Error::Refused(_))), "{taken:?}");
        world.call(OWNER, |node| node.take_revocation(&pasted)).unwrap();
    }
    assert_all_learn_in_one_wake(&mut world);
}

#[test]
fn a_thief_who_has_the_note_deleted_hides_nothing() {
    let (mut world, bob) = world_with_bob(2, &[]);
    // It drops its copy, which deletes the note. The thief could have kept the seat's key.
    let ward = world.journal;
    world.call(STOLEN, |node| node.resign_and_drop(ward)).unwrap();
    world.run();
    world.only(&[]);
    world.pass(31 * 24 * 3600);
    world.only(&[&[STOLEN][..], &BOBS_GUARDIANS].concat());
    recover(&mut world, bob);
    assert_eq!(world.call(BOBS_OTHER, Node::wards).unwrap(), []);
    assert_all_learn_in_one_wake(&mut world);
}

#[test]
fn a_new_key_or_the_removal_of_another_device_revokes_nothing() {
    let (mut world, _) = world_with_bob(2, &[BOBS_OTHER]);
    for operation in [Operation::ReplaceKey, Operation::RemoveDevice(world.peers[BOBS_OTHER].key)] {
        let id = world.propose(STOLEN, operation);
        world.run();
        assert!(world.done(STOLEN, id) && !is_revoked(&mut world, OWNER));
    }
}

#[test]
fn a_yes_that_the_stolen_phone_gave_before_no_longer_counts() {
    let (mut world, _) = world_with_bob(2, &[BOBS_OTHER]);
    world.only(&[STOLEN, THIEF]);
    let ward = world.journal;
    let link = world.call(STOLEN, |node| node.recovery_link(ward)).unwrap();
    let (theft, request) = world.call(THIEF, |node| node.recover(&link)).unwrap();
    world.approve(STOLEN, &request);
    world.run();
    remove(&mut world);
    [3, 4].into_iter().for_each(|guardian| world.approve(guardian, &request));
    world.only(&[THIEF, STOLEN, 3, 4, 5, 6]);
    assert_eq!(world.call(THIEF, Node::recovery_progress).unwrap().approvals, 2);
    assert_eq!(world.status(3).epoch, world.status(OWNER).epoch);
    world.approve(5, &request);
    world.run();
    assert!(world.done(THIEF, theft), "three who still count are enough");
}

#[test]
fn a_revoked_phone_acknowledges_no_save_and_answers_no_question() {
    let (mut world, _) = world_with_bob(2, &[BOBS_OTHER]);
    remove(&mut world);
    world.only(&[OWNER, STOLEN, 3, 4]);
    let save = world.put(OWNER, "note", b"hello");
    world.run();
    assert!(!world.acked(OWNER, save));
    assert_eq!(world.status(STOLEN).phase, Phase::Removed);
    let ward = world.journal;
    let link = world.call(3, |node| node.recovery_link(ward)).unwrap();
    let (_, request) = world.call(THIEF, |node| node.recover(&link)).unwrap();
    let question = world.call(STOLEN, |node| node.hand_request(&request)).unwrap();
    let answered = world.call(STOLEN, |node| node.answer(ward, question, true));
    assert!(matches!(answered, Err(Error::Refused(_))));
    world.wake(&[5, OWNER]);
    assert!(world.acked(OWNER, save));
}

#[test]
fn the_ward_seats_the_new_phone_and_the_old_one_lets_go() {
    let (mut world, _) = world_with_bob(2, &[BOBS_OTHER]);
    remove(&mut world);
    world.only(&(0..PHONES).collect::<Vec<_>>());
    let change = crate::agreement::change_guardians(&mut world, &OTHERS, &[BOBS_OTHER]);
    world.run();
    world.approve_all(&OTHERS[..3]);
    world.run();
    assert!(world.done(OWNER, change));
    assert!(world.status(OWNER).members.iter().all(|member| member.trouble.is_none()));
    world.wake(&[STOLEN]);
    assert_eq!((world.status(STOLEN).phase, world.status(STOLEN).facts), (Phase::Removed, 0));
}

#[test]
fn it_is_delivered_again_after_the_mailboxes_were_wiped_and_in_each_wake_for_good() {
    let (mut world, _) = world_with_bob(2, &[BOBS_OTHER]);
    remove(&mut world);
    world.only(&[]);
    for relay in PHONES..PHONES + 2 {
        world.peers[relay].disk.wipe();
        world.restart(relay);
    }
    world.wake(&[OWNER]);
    assert!(!is_revoked(&mut world, OWNER));
    world.wake(&[BOBS_OTHER, OWNER]);
    assert!(is_revoked(&mut world, OWNER));

    let ward = world.journal;
    let mut delivers = |after_s| {
        world.only(&[]);
        world.pass(after_s);
        world.frames.clear();
        world.wake(&[BOBS_OTHER]);
        world.frames.iter().any(|(_, _, frame)| frame.windows(32).any(|bytes| bytes == ward.0))
    };
    let days = Vec::from_iter((0..70).map(|_| [2 * 24 * 3600, 0].map(&mut delivers)));
    assert_eq!(days, [[true, true]; 70]);
}

#[test]
fn with_no_relay_it_goes_to_the_wards_phones() {
    let (mut world, _) = world_with_bob(0, &[BOBS_OTHER]);
    remove(&mut world);
    world.only(&[]);
    world.only(&[3, BOBS_GUARDIANS[0], BOBS_OTHER]);
    world.only(&[3, OWNER]);
    assert!(is_revoked(&mut world, OWNER));
}

#[test]
fn a_phone_whose_notes_never_left_it_gives_up_its_seats_when_it_hears_of_its_removal() {
    let mut world = World::new(2);
    world.only(&[]);
    let bob = world.found(BOBS_OTHER, &[STOLEN], &BOBS_GUARDIANS, 0);
    bobs_side(&mut world);
    world.only(&[STOLEN]);
    world.only(&[]);
    for relay in PHONES..PHONES + 2 {
        world.peers[relay].disk.wipe();
        world.restart(relay);
    }
    remove(&mut world);
    world.wake(&[OWNER]);
    assert!(!is_revoked(&mut world, OWNER));
    world.wake(&[STOLEN, OWNER]);
    assert_eq!(world.call(STOLEN, |node| node.status(bob)).unwrap().phase, Phase::Removed);
    assert!(is_revoked(&mut world, OWNER));
}

fn add_again(world: &mut World) {
    let key = world.enlist(BOBS_OTHER, Role::Device, &[STOLEN])[0];
    let addition = world.propose(BOBS_OTHER, Operation::AddDevice(key));
    bobs_side(world);
    assert!(world.done(BOBS_OTHER, addition));
}

/// Gives Bob's phone a fresh seat, and lets his other device deliver what it has to.
fn assert_a_fresh_seat_stays(world: &mut World) {
    let change = crate::agreement::change_guardians(world, &OTHERS, &[STOLEN]);
    world.only(&[&ROSTER[..], &BOBS_GUARDIANS].concat());
    world.approve_all(&OTHERS);
    world.run();
    assert!(world.done(OWNER, change));
    world.wake(&[BOBS_OTHER, OWNER]);
    assert!(!is_revoked(world, OWNER));
}

#[test]
fn a_seat_that_a_phone_accepts_before_it_hears_that_it_was_added_again_is_not_revoked() {
    let (mut world, _) = world_with_bob(2, &[BOBS_OTHER]);
    remove(&mut world);
    add_again(&mut world);
    assert_a_fresh_seat_stays(&mut world);
}

#[test]
fn a_seat_that_a_removed_phone_accepts_is_not_revoked_with_an_unused_one_from_before() {
    let mut world = World::unfounded(2, |_| {});
    world.journal = world.found(OWNER, &[SECOND], &[3, 4, 5, 6, SPARE[1]], 0);
    world.found(STOLEN, &[BOBS_OTHER], &BOBS_GUARDIANS, 0);
    world.only(&Vec::from_iter(0..PHONES));
    world.enlist(OWNER, Role::Guardian, &[STOLEN]);
    world.run();
    remove(&mut world);
    world.wake(&[STOLEN]);
    assert_a_fresh_seat_stays(&mut world);
}

#[test]
fn a_key_that_a_phone_offered_before_its_removal_is_not_offered_again() {
    let (mut world, _) = world_with_bob(2, &[BOBS_OTHER]);
    world.enlist(OWNER, Role::Guardian, &[STOLEN]);
    world.run();
    remove(&mut world);
    world.wake(&[STOLEN]);
    add_again(&mut world);
    world.only(&[&[STOLEN][..], &BOBS_GUARDIANS].concat());
    assert_a_fresh_seat_stays(&mut world);
}

#[test]
fn a_revoked_seat_fails_no_wake_and_is_never_called_active() {
    let (mut world, _) = world_with_bob(2, &[BOBS_OTHER]);
    remove(&mut world);
    add_again(&mut world);
    world.put(OWNER, "note", b"hello");
    world.wake(&[STOLEN, OWNER, STOLEN]);
    assert_eq!(world.call(STOLEN, |node| Ok(node.outcome().shortfalls)).unwrap(), []);
    world.enlist(OWNER, Role::Guardian, &[STOLEN]);
    assert_eq!(world.status(STOLEN).phase, Phase::Invited);
}

/// A world in which Bob's phone has accepted a seat, and was removed before the ward used that.
fn removed_before_the_founding() -> (World, Holders) {
    let mut world = World::unfounded(2, |_| {});
    world.found(STOLEN, &[BOBS_OTHER], &BOBS_GUARDIANS, 0);
    world.journal = world.call(OWNER, Node::create_identity).unwrap();
    let guardians = world.enlist(OWNER, Role::Guardian, &GUARDIANS);
    world.only(&(0..PHONES).collect::<Vec<_>>());
    remove(&mut world);
    (world, Holders { guardians, friends: Vec::new(), threshold: 3, wait_s: 0 })
}

/// Whether a seat that the mailboxes hear of `days` after the removal is revoked by a wake `later_s`
/// after that. The ward gives it on the invitation's last day, and then stays offline.
fn is_a_late_seat_revoked(days: u64, later_s: u64) -> bool {
    let (mut world, holders) = removed_before_the_founding();
    let wake_after = |world: &mut World, passed_s| {
        world.only(&[]);
        world.pass(passed_s);
        world.wake(&[BOBS_OTHER]);
    };
    (0..29).for_each(|_| wake_after(&mut world, 24 * 3600));
    world.call(OWNER, |node| node.found(&[], &holders)).unwrap();
    (29..days).for_each(|_| wake_after(&mut world, 24 * 3600));
    world.wake(&[OWNER]);
    wake_after(&mut world, later_s);
    world.wake(&[OWNER]);
    is_revoked(&mut world, OWNER)
}

#[test]
fn a_seat_that_is_given_long_after_the_removal_is_revoked_too() {
    assert!(is_a_late_seat_revoked(70, 24 * 3600));
}

#[test]
fn a_seat_that_is_given_long_after_the_removal_is_revoked_in_the_next_wake() {
    assert!(is_a_late_seat_revoked(59, 0), "it still counts");
}

#[test]
fn a_seat_that_appears_over_60_days_after_the_removal_is_revoked_in_the_next_wake() {
    assert!(is_a_late_seat_revoked(70, 0), "it still counts");
}

#[test]
fn a_device_that_stays_online_delivers_again_in_each_wake_and_by_itself() {
    for is_asked in [true, false] {
        let (mut world, holders) = removed_before_the_founding();
        world.call(OWNER, |node| node.found(&[], &holders)).unwrap();
        world.only(&[OWNER, BOBS_OTHER]);
        if is_asked {
            let begin = |node: &mut Node| {
                node.begin_wake();
                Ok(())
            };
            world.call(BOBS_OTHER, begin).unwrap();
        }
        world.run_for(if is_asked { 4_000 } else { 11 * 60_000 });
        assert!(is_revoked(&mut world, OWNER), "{is_asked}");
    }
}

#[test]
fn a_wiped_mailbox_that_the_stolen_phone_has_refilled_passes_it_no_save() {
    let (mut world, _) = world_with_bob(1, &[BOBS_OTHER]);
    remove(&mut world);
    world.wake(&[OWNER]);
    world.only(&[]);
    world.peers[PHONES].disk.wipe();
    world.restart(PHONES);
    world.wake(&[STOLEN]);
    let before = world.fact_ids(STOLEN).len();
    world.put(OWNER, "note", b"hello");
    world.weather.delay_ms = 200;
    world.only(&[STOLEN, OWNER]);
    assert_eq!(world.fact_ids(STOLEN).len(), before);
}

#[test]
fn a_phone_that_has_left_reads_no_trouble_from_stances() {
    let (mut world, friend) = (world_with_bob(1, &[BOBS_OTHER]).0, SPARE[1]);
    let set_friends = |world: &mut World, friends| {
        let guardians = GUARDIANS.map(|guardian| world.peers[guardian].key).into();
        let holders = Holders { guardians, friends, threshold: 3, wait_s: 0 };
        let change = world.propose(OWNER, Operation::SetHolders(holders));
        world.run();
        world.approve_all(&OTHERS);
        world.run();
        assert!(world.done(OWNER, change));
    };
    let friends = world.enlist(OWNER, Role::Friend, &[friend]);
    set_friends(&mut world, friends);
    remove(&mut world);
    world.wake(&[friend]);
    assert!(is_revoked(&mut world, friend));
    world.only(&ROSTER);
    set_friends(&mut world, Vec::new());
    // More commits than fit a frame.
    for _ in 0..150 {
        world.propose(OWNER, Operation::Rotate);
        world.run();
    }
    world.wake(&[friend]);
    let Status { phase, members, .. } = world.status(friend);
    assert_eq!(phase, Phase::Removed);
    assert!(members.iter().all(|member| member.trouble != Some(Trouble::BadShare)));
}

#[test]
fn a_device_that_is_added_after_a_removal_delivers_its_revocations_too() {
    let (mut world, holders) = removed_before_the_founding();
    let key = world.enlist(BOBS_OTHER, Role::Device, &[THIEF])[0];
    world.propose(BOBS_OTHER, Operation::AddDevice(key));
    world.only(&[&[BOBS_OTHER, THIEF][..], &BOBS_GUARDIANS].concat());
    world.call(OWNER, |node| node.found(&[], &holders)).unwrap();
    world.wake(&[OWNER, THIEF, OWNER]);
    assert!(is_revoked(&mut world, OWNER));
}

#[test]
fn a_phone_that_is_removed_before_it_has_noted_a_seat_gives_that_up_when_it_hears() {
    let mut world = World::unfounded(2, |_| {});
    world.found(STOLEN, &[BOBS_OTHER], &BOBS_GUARDIANS, 0);
    world.only(&(0..PHONES).collect::<Vec<_>>());
    world.only(&[]);
    world.journal = world.found(OWNER, &[], &GUARDIANS, 0);
    world.wake(&[OWNER]);
    remove(&mut world);
    world.wake(&[STOLEN, STOLEN, OWNER]);
    assert!(is_revoked(&mut world, OWNER));
}

#[test]
fn members_and_a_revoked_phone_that_stays_online_come_to_rest_without_a_relay() {
    for (rotations, is_ahead) in [(0, false), (0, true), (3, false), (3, true)] {
        let (mut world, _) = world_with_bob(0, &[BOBS_OTHER]);
        world.only(&[OWNER, STOLEN]);
        // The stolen phone holds facts and receipts that the others will no longer take from it.
        world.put(OWNER, "photo", &bytes(1, if is_ahead { 200_000 } else { 1 }));
        world.run();
        remove(&mut world);
        world.only(&[&[BOBS_OTHER, SECOND][..], &OTHERS].concat());
        assert!(is_revoked(&mut world, SECOND));
        for _ in 0..rotations {
            world.propose(SECOND, Operation::Rotate);
            world.run();
        }
        let before = world.counters(SECOND).bytes_received;
        world.only(&[&[STOLEN, SECOND][..], &OTHERS].concat());
        world.run_for(20_000);
        let fetched_bytes = world.counters(SECOND).bytes_received - before;
        assert!(fetched_bytes < 100_000, "it fetched {fetched_bytes} bytes that it cannot take");
        world.frames.clear();
        world.run_for(20_000);
        assert_eq!(world.frames.len(), 0, "{rotations} rotations, {is_ahead}");
        let outcome = world.peers[SECOND].node.as_ref().unwrap().outcome();
        assert!(outcome.is_over && outcome.is_caught_up(), "{outcome:?}");
    }
}

#[test]
fn a_revocation_outlives_a_guardians_data_folder_and_the_mailboxes() {
    let (mut world, _) = world_with_bob(2, &[BOBS_OTHER]);
    remove(&mut world);
    world.wake(&[3]);
    world.only(&[]);
    for host in [3, PHONES, PHONES + 1] {
        world.peers[host].disk.wipe();
        world.restart(host);
    }
    // Only phones that have not heard of it are left to refill them.
    world.only(&[STOLEN, 3, 4]);
    assert!(is_revoked(&mut world, 3) && is_revoked(&mut world, 4));
}

#[test]
fn a_removed_phone_gives_up_its_seats_though_it_has_accepted_another_as_a_device() {
    for accepts_afresh in [false, true] {
        let mut world = World::new(2);
        world.only(&[]);
        world.found(BOBS_OTHER, &[STOLEN], &BOBS_GUARDIANS, 0);
        bobs_side(&mut world);
        world.wake(&[STOLEN]);
        world.only(&[]);
        for relay in PHONES..PHONES + 2 {
            world.peers[relay].disk.wipe();
            world.restart(relay);
        }
        world.enlist(BOBS_OTHER, Role::Device, &[STOLEN]);
        remove(&mut world);
        if accepts_afresh {
            world.enlist(OWNER, Role::Guardian, &[STOLEN]);
        }
        world.wake(&[OWNER, STOLEN, OWNER]);
        assert_eq!(is_revoked(&mut world, OWNER), !accepts_afresh);
    }
}

#[test]
fn notes_take_turns_so_that_a_thousand_of_a_thiefs_keep_no_other_out() {
    let mut world = World::unfounded(2, |limits| limits.journals_max = 2000);
    world.found(STOLEN, &[BOBS_OTHER], &BOBS_GUARDIANS, 0);
    world.journal = world.call(OWNER, Node::create_identity).unwrap();
    let mut junk = world.call(OWNER, |node| node.invite(Role::Friend)).unwrap();
    let flood = |node: &mut Node| {
        (0..limits::WARD_NOTES_MAX as u64).try_for_each(|number| {
            junk.journal = JournalId([0; 32]);
            junk.journal.0[24..].copy_from_slice(&number.to_be_bytes());
            node.accept(&junk).map(drop)
        })
    };
    world.call(STOLEN, flood).unwrap();
    let bobs_phones = [&[STOLEN, BOBS_OTHER][..], &BOBS_GUARDIANS].concat();
    world.only(&bobs_phones);
    world.found(OWNER, &[], &GUARDIANS, 0);
    world.only(&[&[OWNER][..], &bobs_phones].concat());
    remove(&mut world);
    world.wake(&[OWNER]);
    assert!(!is_revoked(&mut world, OWNER), "one wake took all the notes");
    world.wake(&[BOBS_OTHER, OWNER]);
    assert!(is_revoked(&mut world, OWNER));
}

#[test]
fn a_revocation_goes_to_all_of_a_relays_addresses_at_once_and_none_is_remembered() {
    let (mut world, _) = world_with_bob(1, &[BOBS_OTHER]);
    // The relay's old machine runs on with its key, and only the tablet's app still names it.
    let key = world.peers[PHONES].key;
    let old = world.add(cluster::Host::relay(key, limits::Limits::relay(), Vec::new()));
    remove(&mut world);
    world.only(&[]);
    world.set_online(old, true);
    let config = &mut world.peers[BOBS_OTHER].config;
    config.relays = vec![Contact { key, address: Some(cluster::address(old)) }];
    world.restart(BOBS_OTHER);
    let ward = world.journal;
    for _ in 0..2 {
        world.frames.clear();
        world.only(&[BOBS_OTHER, BOBS_GUARDIANS[0]]);
        let sent_to = |relay| {
            let sent = world.frames.iter().filter(move |it| (it.0, it.1) == (BOBS_OTHER, relay));
            Vec::from_iter(sent.map(|it| tap::describe(&it.2)))
        };
        let revokes = |frame: &String| frame.contains(&format!("{ward:.4}:; Disown"));
        assert!(sent_to(old).iter().any(revokes));
        assert!(matches!(&sent_to(PHONES)[..], [only] if revokes(only)), "{:?}", sent_to(PHONES));
        world.only(&[]);
    }
}

#[test]
fn a_revoked_guardian_misses_nothing_that_it_may_no_longer_fetch() {
    let mut left = Vec::new();
    for (has_lost_folder, has_heard) in itertools::iproduct!([false, true], [false, true]) {
        let (mut world, _) = world_with_bob(2, &[BOBS_OTHER]);
        world.put(OWNER, "note", b"held");
        world.run();
        remove(&mut world);
        world.put(OWNER, "note", b"later");
        assert_all_learn_in_one_wake(&mut world);
        if has_heard {
            world.wake(&[STOLEN]);
        }
        world.only(&[]);
        if has_lost_folder {
            world.peers[STOLEN].disk.wipe();
            world.restart(STOLEN);
        }
        left.push([(); 2].map(|()| crate::wakes::sync(&mut world, STOLEN)).concat());
    }
    assert_eq!(left, [[]; 4]);
}

#[test]
fn nor_does_one_that_is_revoked_after_a_mailbox_has_named_what_it_lacks() {
    let (mut world, _) = world_with_bob(2, &[BOBS_OTHER]);
    world.peers[STOLEN].node.as_mut().unwrap().set_metered(true);
    world.put(OWNER, "film", &bytes(1, 400_000));
    world.run_for(60_000);
    world.propose(BOBS_OTHER, Operation::RemoveDevice(world.peers[STOLEN].key));
    world.run_for(60_000);
    assert!(is_revoked(&mut world, STOLEN));
    assert_eq!(world.peers[STOLEN].node.as_mut().unwrap().outcome().shortfalls, []);
}

/// Bob's phone has confirmed a seat in a guardian change that has no yes yet.
fn confirmed_as_a_newcomer() -> (World, OperationId) {
    let mut world = World::unfounded(2, |_| {});
    world.journal = world.found(OWNER, &[SECOND], &[3, 4, 5, 6, SPARE[1]], 0);
    world.found(STOLEN, &[BOBS_OTHER], &BOBS_GUARDIANS, 0);
    world.only(&Vec::from_iter(0..PHONES));
    world.only(&[]);
    let change = crate::agreement::change_guardians(&mut world, &OTHERS, &[STOLEN]);
    world.only(&[&[OWNER, STOLEN][..], &OTHERS, &BOBS_GUARDIANS].concat());
    (world, change)
}

#[test]
fn a_change_whose_newcomer_is_revoked_is_refused() {
    let (mut world, change) = confirmed_as_a_newcomer();
    world.only(&[]);
    world.approve_all(&OTHERS);
    world.wake(&[3, 4]);
    remove(&mut world);
    world.only(&OTHERS);
    assert_eq!(world.status(3).epoch, Some(0));
    world.only(&[&[OWNER][..], &OTHERS].concat());
    let state = world.operation(OWNER, change);
    assert!(matches!(state, OperationState::Refused(why) if why.contains("phone-2")));
}

#[test]
fn a_revoked_newcomer_is_seated_as_revoked_if_the_change_was_accepted() {
    let (mut world, _) = confirmed_as_a_newcomer();
    world.only(&[]);
    world.approve_all(&OTHERS);
    world.wake(&[3, 4, 5]);
    remove(&mut world);
    // This device gets the proposal and the revocation in one answer.
    world.wake(&[SECOND]);
    world.only(&[]);
    for relay in PHONES..PHONES + 2 {
        world.peers[relay].disk.wipe();
        world.restart(relay);
    }
    world.only(&OTHERS);
    world.wake(&[SECOND, OWNER]);
    assert!(is_revoked(&mut world, OWNER));
}

#[test]
fn a_newcomer_stays_revoked_when_its_change_is_proposed_again_in_the_next_epoch() {
    let (mut world, change) = confirmed_as_a_newcomer();
    remove(&mut world);
    world.propose(SECOND, Operation::Rotate);
    world.only(&[&[SECOND][..], &OTHERS].concat());
    assert_eq!(world.status(3).epoch, Some(1));
    world.only(&[&[OWNER][..], &OTHERS].concat());
    assert!(matches!(world.operation(OWNER, change), OperationState::Refused(_)));
}
