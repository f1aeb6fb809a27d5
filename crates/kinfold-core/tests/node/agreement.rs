//! Rotations, device changes, guardian changes and recoveries.

mod bases;
mod changes;
pub mod closings;
mod crowds;
mod deals;
mod leavers;
mod orders;
mod renewals;

use kinfold_core::*;

use crate::world::*;

const NEW: usize = SPARE[0];
const RIVAL: usize = SPARE[1];

pub fn change_guardians(world: &mut World, stay: &[usize], join: &[usize]) -> OperationId {
    let mut guardians: Vec<_> = stay.iter().map(|&phone| world.peers[phone].key).collect();
    guardians.extend(world.enlist(OWNER, Role::Guardian, join));
    let threshold = guardians.len() as u8 / 2 + 1;
    world.propose(
        OWNER,
        Operation::SetHolders(Holders { guardians, friends: Vec::new(), threshold, wait_s: 0 }),
    )
}

#[test]
fn a_commit_takes_seven_wakes_and_delays_no_save() {
    let mut world = World::new(2);
    let rotation = world.propose(OWNER, Operation::Rotate);
    world.wake(&[OWNER, 2, 3, 4, 5, 6]);
    // Guardian 6 has closed, so its receipt is for an epoch that does not exist yet.
    let save = world.put(OWNER, "note", b"hello");
    world.wake(&[OWNER, 6, 2, OWNER]);
    assert!(!world.done(OWNER, rotation));
    world.wake(&[3, OWNER]);
    assert!(world.done(OWNER, rotation) && world.acked(OWNER, save));
}

#[test]
fn a_closing_covers_a_save_that_waited_in_the_mailbox() {
    let mut world = World::new(2);
    world.propose(OWNER, Operation::Rotate);
    world.wake(&[OWNER, 2, 3, 4]);
    let save = world.put(OWNER, "photo", &bytes(1, 300_000));
    // Guardian 6 is the first to close, and has the votes some frames before it has the photo.
    world.wake(&[OWNER, 4, 5, 6, OWNER]);
    assert_eq!(world.view(OWNER).unwrap().epoch, 0);
    assert!(world.acked(OWNER, save));
}

#[test]
fn rival_operations_both_finish_one_after_the_other() {
    for relays in [0, 2] {
        let mut world = World::new(relays);
        let (a, b) =
            (world.propose(OWNER, Operation::Rotate), world.propose(SECOND, Operation::ReplaceKey));
        let save = world.put(SECOND, "note", b"hello");
        world.run();
        assert!(world.done(OWNER, a) && world.done(SECOND, b) && world.acked(SECOND, save));
        assert_eq!(world.view(OWNER).unwrap().epoch, 2);
        world.assert_equal(&ROSTER);
    }
}

#[test]
fn a_save_that_is_pending_when_its_device_changes_key_is_still_acknowledged() {
    let mut world = World::new(2);
    let replacement = world.propose(OWNER, Operation::ReplaceKey);
    world.only(&[OWNER]);
    world.only(&GUARDIANS);
    let save = world.put(OWNER, "note", b"from the old seat");
    world.only(&ROSTER);
    assert!(world.done(OWNER, replacement) && world.acked(OWNER, save));
}

#[test]
fn an_added_device_reads_everything_and_a_removed_one_nothing_new() {
    for relays in [0, 2] {
        let mut world = World::new(relays);
        for n in 0..3 {
            world.put(OWNER, &format!("key-{n}"), &[n]);
            world.propose(OWNER, Operation::Rotate);
            world.run();
        }
        let phone = world.enlist(OWNER, Role::Device, &[NEW])[0];
        assert!(matches!(world.get(NEW, "key-0", Scope::Latest), Err(Error::Busy(_))));
        world.propose(OWNER, Operation::AddDevice(phone));
        world.run_for(70_000);
        (0..3).for_each(|n| assert_eq!(world.settled(NEW, &format!("key-{n}")), [[n]]));

        world.set_online(SECOND, false);
        let removal = world.propose(NEW, Operation::RemoveDevice(world.peers[SECOND].key));
        world.run();
        assert!(world.done(NEW, removal));
        let late = world.put(SECOND, "key-0", b"late");
        let facts = world.status(SECOND).facts;
        world.put(OWNER, "secret", b"after");
        world.set_online(SECOND, true);
        world.run();
        assert_eq!(
            (world.status(SECOND).phase, world.status(SECOND).facts),
            (Phase::Removed, facts)
        );
        assert!(!world.acked(SECOND, late));
        assert!(matches!(
            world.call(SECOND, |node| node.put(&"x".into(), b"")),
            Err(Error::Refused(_))
        ));
        assert_eq!(world.settled(OWNER, "key-0"), [[0]]);
    }
}

#[test]
fn every_three_guardians_restore_everything_and_no_two_restore_anything() {
    for set in (0..32u32).filter(|set| matches!(set.count_ones(), 2 | 3)) {
        let approvers: Vec<_> = GUARDIANS.into_iter().filter(|g| set >> (g - 2) & 1 == 1).collect();
        let mut world = World::new(set as usize % 2 * 2);
        world.only(&[OWNER, 2, 3, 4]);
        let first = world.put(OWNER, "first", &bytes(1, 200_000));
        world.run();
        world.only(&[OWNER, 4, 5, 6]);
        let second = world.put(OWNER, "second", b"two");
        world.run();
        assert!(world.acked(OWNER, first) && world.acked(OWNER, second));

        let recovery = world.recover(NEW, &approvers);
        world.only(&[&approvers[..], &[NEW]].concat());
        let mut heard = world.frames.iter().filter(|(_, to, _)| *to == NEW);
        let has_shares = heard.any(|(.., frame)| tap::describe(frame).contains("KeyShares"));
        assert_eq!(has_shares, approvers.len() == 3);
        if approvers.len() == 3 {
            assert!(
                world.done(NEW, recovery),
                "{approvers:?}: {:?}",
                world.operation(NEW, recovery)
            );
            assert_eq!(world.settled(NEW, "first"), [bytes(1, 200_000)]);
            assert_eq!(world.settled(NEW, "second"), [b"two"]);
        } else {
            let refusal = world.get(NEW, "second", Scope::Latest).unwrap_err().to_string();
            assert!(refusal.contains("2 of 3 guardians"), "{refusal}");
            assert_eq!(world.status(NEW).facts, 0);
        }
    }
}

#[test]
fn of_two_recoveries_that_split_three_guardians_exactly_one_wins() {
    let mut world = World::new(2);
    world.put(OWNER, "note", b"hello");
    world.run();
    world.only(&[]);
    let (a, b) = (world.recover(NEW, &[2, 3]), world.recover(RIVAL, &[4]));
    world.wake(&[2, 3, 4, 2, 3]);
    world.approve_all(&[2, 3, 4]);
    world.wake(&[2, 3, 4, 2, 3, 4, 2, 3, 4, 2, 3, 4, NEW, RIVAL, 2, 3, 4, NEW, RIVAL]);
    let (winner, loser, lost) = if world.done(NEW, a) { (NEW, RIVAL, b) } else { (RIVAL, NEW, a) };
    assert_eq!(world.settled(winner, "note"), [b"hello"]);
    let OperationState::Refused(why) = world.operation(loser, lost) else { panic!("both won") };
    assert!(why.contains(&format!("phone-{winner}")), "{why}");
    assert!(world.get(loser, "note", Scope::Latest).is_err());
}

#[test]
fn all_five_guardians_change_at_once_and_the_new_ones_restore_everything() {
    for relays in [0, 2] {
        let mut world = World::new(relays);
        world.put(OWNER, "before", b"1");
        world.propose(OWNER, Operation::Rotate);
        world.run();
        let change = change_guardians(&mut world, &[], &SPARE[2..]);
        world.run_for(70_000);
        assert!(!world.done(OWNER, change), "nothing approves a guardian change by default");
        world.approve_all(&GUARDIANS);
        let racing = world.put(SECOND, "during", b"2");
        world.run();
        assert!(world.done(OWNER, change) && world.acked(SECOND, racing));
        assert_eq!((world.status(2).phase, world.status(2).facts), (Phase::Removed, 0));

        let recovery = world.recover(NEW, &SPARE[4..]);
        world.only(&[&SPARE[4..], &[NEW]].concat());
        assert!(world.done(NEW, recovery));
        assert_eq!(
            (world.settled(NEW, "before"), world.settled(NEW, "during")),
            (vec![b"1".to_vec()], vec![b"2".to_vec()])
        );
    }
}

#[test]
fn a_recovery_that_dies_at_any_step_loses_nothing_for_the_next() {
    for wakes in 0..12 {
        let mut world = World::new(2);
        world.put(OWNER, "note", b"hello");
        world.run();
        world.only(&[]);
        world.recover(NEW, &[2, 3, 4]);
        world.wake(&[2, 3, 4, 2, 3, 4, 2, NEW, 3, 4, NEW, 2][..wakes]);
        world.only(&[2, 3, 4]);
        let second = world.recover(RIVAL, &[2, 3, 4]);
        world.only(&[2, 3, 4, RIVAL]);
        assert!(world.done(RIVAL, second), "after {wakes} wakes");
        assert_eq!(world.settled(RIVAL, "note"), [b"hello"]);
    }
}

#[test]
fn a_waiting_period_lets_the_owner_object_and_a_guardian_withdraw() {
    let mut world = World::unfounded(2, |_| {});
    world.journal = world.found(OWNER, &[SECOND], &GUARDIANS, 600);
    world.only(&[&ROSTER[..], &[NEW]].concat());
    let (journal, recovery) = (world.journal, world.recover(NEW, &[2, 3, 4]));
    world.run();
    let question = world.call(OWNER, Node::questions).unwrap().remove(0);
    world.call(OWNER, |node| node.object(question.id)).unwrap();
    world.run();
    let seen = world.call(4, Node::questions).unwrap().remove(0);
    assert_eq!((seen.objections, seen.approvals), (vec!["phone-0".to_string()], 0));
    world.call(4, |node| node.answer(journal, question.id, false)).unwrap();
    world.run_for(700_000);
    assert_eq!(world.call(NEW, Node::recovery_progress).unwrap().approvals, 2);
    assert!(world.call(2, |node| node.answer(journal, question.id, false)).is_err());

    world.approve_all(&[5]);
    world.run_for(700_000);
    assert!(world.done(NEW, recovery));
}

#[test]
fn an_exported_chain_leads_from_the_identity_to_its_devices() {
    let mut world = World::new(1);
    world.propose(OWNER, Operation::Rotate);
    world.run();
    world.recover(NEW, &[2, 3, 4]);
    world.run();
    let (journal, identity) = (world.journal, world.status(2).identity.unwrap());
    let chain = world.call(2, |node| node.export_chain(journal)).unwrap();
    let summary = chain.verify(identity).unwrap();
    assert_eq!((summary.epoch, summary.devices[0].name.as_str()), (2, "phone-7"));
    assert!(chain.verify(IdentityId([7; 32])).is_err());
}

#[test]
fn a_recovered_guardian_knows_whom_it_guarded() {
    let mut world = World::new(1);
    let ward = world.journal;
    world.journal = world.found(2, &[], &SPARE[2..], 0);
    world.run();
    world.set_online(2, false);
    world.recover(NEW, &SPARE[2..5]);
    world.run();
    let wards = world.call(NEW, Node::wards).unwrap();
    assert_eq!(
        wards.iter().map(|w| (w.journal, w.role)).collect::<Vec<_>>(),
        [(ward, Role::Guardian)]
    );
    assert!(world.call(NEW, Node::contexts).unwrap().is_empty());
    world.call(NEW, |node| node.accept(&wards[0])).unwrap();
    assert!(world.call(NEW, Node::wards).unwrap().is_empty());
}

#[test]
fn an_owner_can_read_out_the_code_of_their_own_change() {
    let mut world = World::new(2);
    change_guardians(&mut world, &[2, 3, 4, 5], &[NEW]);
    world.wake(&[OWNER, 2]);
    let [own, asked] = [OWNER, 2].map(|phone| world.call(phone, Node::questions).unwrap());
    assert_eq!((own.len(), &own[0].code), (1, &asked[0].code));
    let (journal, id) = (own[0].journal, own[0].id);
    assert!(world.call(OWNER, |node| node.answer(journal, id, true)).is_err());
}

#[test]
fn a_guardian_change_that_is_dealt_again_is_asked_again() {
    let mut world = World::new(2);
    let change = change_guardians(&mut world, &[2, 3, 4, 5], &[NEW]);
    world.run();
    world.approve_all(&[2, 3]);
    let first = world.call(OWNER, Node::questions).unwrap().remove(0);
    world.propose(SECOND, Operation::Rotate);
    world.run();
    world.approve_all(&[4]);
    world.run();
    let second = world.call(2, Node::questions).unwrap().pop().expect("the change is still open");
    assert_eq!((second.answer, second.approvals), (Answer::Open, 1));
    assert_ne!(second.code, first.code);
    world.approve_all(&[2, 3]);
    world.run();
    assert!(world.done(OWNER, change));
}

#[test]
fn a_device_that_was_added_and_removed_in_its_sleep_can_be_added_again() {
    let mut world = World::new(2);
    world.put(OWNER, "note", b"hello");
    world.only(&ROSTER);
    let phone = world.peers[NEW].key;
    for operation in
        [Operation::AddDevice(phone), Operation::RemoveDevice(phone), Operation::AddDevice(phone)]
    {
        if let Operation::AddDevice(_) = operation {
            world.enlist(OWNER, Role::Device, &[NEW]);
        }
        let id = world.propose(OWNER, operation);
        world.run();
        assert!(world.done(OWNER, id));
    }
    world.wake(&[NEW]);
    assert_eq!(world.settled(NEW, "note"), [b"hello"]);
}

#[test]
fn a_device_that_comes_back_after_a_recovery_leaves_its_old_saves_orphans() {
    let mut world = World::new(1);
    world.only(&[]);
    let save = world.put(OWNER, "note", b"the recovery never saw this");
    let recovery = world.recover(SPARE[0], &[2, 3, 4]);
    world.only(&[SPARE[0], 2, 3, 4]);
    assert!(world.done(SPARE[0], recovery));
    let back = world.enlist(SPARE[0], Role::Device, &[OWNER])[0];
    world.propose(SPARE[0], Operation::AddDevice(back));
    world.only(&[OWNER, SPARE[0], 2, 3, 4]);
    let next = world.put(OWNER, "other", b"hello");
    world.run();
    assert!(world.acked(OWNER, next));
    assert_eq!(world.call(OWNER, |node| node.save_state(&save)), Ok(SaveState::Orphaned));
}

#[test]
fn a_phone_that_is_added_while_its_request_is_open_works_and_the_request_can_still_win() {
    for wins in [false, true] {
        let mut world = World::new(1);
        world.put(OWNER, "note", b"hello");
        let phone = world.enlist(OWNER, Role::Device, &[NEW])[0];
        let recovery = world.recover(NEW, &[2, 3]);
        world.propose(OWNER, Operation::AddDevice(phone));
        world.run();
        let save = world.put(NEW, "more", b"mine");
        world.run();
        assert!(world.acked(NEW, save) && !world.done(NEW, recovery));
        if wins {
            world.approve_all(&[4]);
        } else {
            world.call(NEW, |node| node.cancel(recovery)).unwrap();
        }
        let rotation = world.propose(NEW, Operation::Rotate);
        world.run();
        assert!(world.done(NEW, rotation) && world.done(NEW, recovery) == wins);
        assert_eq!(world.settled(NEW, "note"), [b"hello"]);
        assert_eq!(world.settled(NEW, "more"), [b"mine"]);
    }
}

#[test]
fn a_device_that_does_not_know_of_its_seat_is_not_locked_out_by_asking_to_recover() {
    let mut world = World::unfounded(1, |_| {});
    world.journal = world.found(OWNER, &[SECOND], &GUARDIANS, 0);
    world.put(OWNER, "note", b"hello");
    world.only(&[OWNER, 2, 3, 4]);
    world.recover(SECOND, &[2]);
    world.only(&[]);
    world.peers[OWNER].disk.wipe();
    world.restart(OWNER);
    let journal = world.journal;
    let link = world.call(2, |node| node.recovery_link(journal)).unwrap();
    let asked = world.call(OWNER, |node| node.recover(&link));
    assert_eq!(asked.err(), Some(Error::Busy(Busy::CatchingUp)));
    world.only(&ROSTER);
    for phone in [OWNER, SECOND] {
        assert_eq!(world.settled(phone, "note"), [b"hello"]);
    }
}

#[test]
fn two_commits_stop_the_journal_and_its_devices_still_read_everything() {
    let mut world = World::new(0);
    world.put(OWNER, "note", b"hello");
    world.run();
    world.only(&[]);
    // Put back block by block, guardian 4 signs both sides as a liar would.
    let before = world.peers[4].disk.snapshot();
    for side in [[OWNER, 2, 3, 4], [SECOND, 4, 5, 6]] {
        world.peers[4].disk.restore_blocks(&before);
        world.restart(4);
        let rotation = world.propose(side[0], Operation::Rotate);
        world.only(&side);
        assert!(world.done(side[0], rotation));
        world.only(&[]);
    }
    world.only(&ROSTER);
    world.peers[SECOND].disk.wipe();
    world.restart(SECOND);
    world.only(&[SECOND, 5]);
    for device in [OWNER, SECOND] {
        let status = world.status(device);
        assert_eq!(status.phase, Phase::Halted);
        let lied = status.members.iter().filter(|member| member.trouble == Some(Trouble::Lied));
        assert_eq!(Vec::from_iter(lied.map(|member| member.phone)), [world.peers[4].key]);
        assert_eq!(world.settled(device, "note"), [b"hello"]);
    }
}

#[test]
fn a_newcomer_whose_copy_a_rival_commit_cuts_short_goes_on_without_waiting_for_a_stall() {
    let mut world = World::new(1);
    world.put(OWNER, "photo", &bytes(1, 8 << 20));
    let change = change_guardians(&mut world, &GUARDIANS[..4], &[NEW]);
    (0..10_000).find(|_| {
        world.run_frames(1);
        world.counters(NEW).bytes_received > 1 << 20
    });
    world.hold_frames(NEW);
    let rotation = world.propose(SECOND, Operation::Rotate);
    world.run_for(2_000);
    assert!(world.done(SECOND, rotation) && world.counters(NEW).bytes_received < 4 << 20);
    world.release_frames();
    world.approve_all(&GUARDIANS);
    world.run();
    assert!(world.done(OWNER, change));
}
