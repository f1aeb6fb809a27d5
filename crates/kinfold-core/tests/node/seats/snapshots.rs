//! What shows a phone that its whole disk was put back, and which seats that costs (R15).

use super::*;
use crate::agreement::closings::with_a_note;

const OTHER_OWNER: usize = SPARE[1];

fn put_disk_back(world: &mut World, phone: usize, snapshot: &Snapshot) {
    world.only(&[]);
    world.peers[phone].disk.restore_blocks(snapshot);
    world.restart(phone);
}

fn phase_in(world: &mut World, phone: usize, journal: JournalId) -> Phase {
    let first = std::mem::replace(&mut world.journal, journal);
    let phase = world.status(phone).phase;
    world.journal = first;
    phase
}

/// Founds an identity for `owner` that these phones guard. Its owner then sleeps.
fn found_another(world: &mut World, owner: usize, guardians: [usize; 5]) -> JournalId {
    let journal = world.found(owner, &[], &guardians, 0);
    world.only(&[&[owner][..], &guardians].concat());
    world.only(&[]);
    journal
}

#[test]
fn a_guardian_knows_its_forgotten_receipt_though_it_has_used_that_version_again() {
    for value in [bytes(1, 10), bytes(1, 200_000)] {
        let mut world = with_a_note();
        let snapshot = world.peers[2].disk.snapshot();
        world.set_online(PHONES, false);
        let save = world.put(OWNER, "film", &value);
        world.wake(&[OWNER, 2, 3, 4, OWNER]);
        assert!(world.acked(OWNER, save));
        put_disk_back(&mut world, 2, &snapshot);
        world.set_online(PHONES + 1, false);
        world.set_online(PHONES, true);
        // Its stance on the request takes the forgotten receipt's version.
        world.recover(NEW, &[2]);
        world.wake(&[2]);
        assert_eq!(world.status(2).phase, Phase::Active);
        world.set_online(PHONES + 1, true);
        world.wake(&[2]);
        assert_eq!(world.status(2).phase, Phase::SeatLost, "{} bytes", value.len());
    }
}

#[test]
fn a_receipt_from_before_a_lost_data_folder_costs_no_seat() {
    let mut world = with_a_note();
    let folder = world.peers[2].disk.snapshot();
    world.put(SECOND, "first", b"note");
    world.wake(&[SECOND, OWNER]);
    world.put(OWNER, "second", &bytes(1, 200_000));
    world.only(&ROSTER);
    world.propose(OWNER, Operation::Rotate);
    world.run();
    world.put(OWNER, "third", b"note");
    world.run();
    world.only(&[]);
    world.peers[2].disk.restore_data(&folder);
    world.restart(2);
    world.only(&ROSTER);
    assert_eq!(world.status(2).phase, Phase::Active);
}

#[test]
fn a_forgotten_receipt_for_one_ward_costs_every_seat() {
    let mut world = with_a_note();
    let other = found_another(&mut world, OTHER_OWNER, GUARDIANS);
    let own = found_another(&mut world, 2, [3, 4, 5, 6, 9]);
    let snapshot = world.peers[2].disk.snapshot();
    world.put(OWNER, "note", b"new");
    world.wake(&[OWNER, 2]);
    put_disk_back(&mut world, 2, &snapshot);
    let journals = [world.journal, other, own];
    assert_eq!(journals.map(|it| phase_in(&mut world, 2, it)), [Phase::Active; 3]);
    world.wake(&[2]);
    world.restart(2);
    assert_eq!(journals.map(|it| phase_in(&mut world, 2, it)), [Phase::SeatLost; 3]);
}

#[test]
#[should_panic(expected = "the snapshot's receipt has counted")]
fn known_issue_a_snapshot_signs_for_no_ward_before_anothers_proof_comes() {
    let mut world = with_a_note();
    let other = found_another(&mut world, OTHER_OWNER, GUARDIANS);
    let snapshot = world.peers[2].disk.snapshot();
    world.set_online(PHONES, false);
    world.put(OWNER, "note", b"new");
    world.wake(&[OWNER, 2]);
    put_disk_back(&mut world, 2, &snapshot);
    // The only mailbox with the forgotten receipt is away.
    world.set_online(PHONES + 1, false);
    world.set_online(PHONES, true);
    let save = world.put(OTHER_OWNER, "note", b"his");
    world.wake(&[OTHER_OWNER, 3, 4, OTHER_OWNER]);
    assert!(!world.acked(OTHER_OWNER, save));
    world.wake(&[2, OTHER_OWNER]);
    let has_counted = world.acked(OTHER_OWNER, save);
    world.set_online(PHONES + 1, true);
    world.wake(&[2]);
    assert_eq!(phase_in(&mut world, 2, other), Phase::SeatLost);
    assert!(!has_counted, "the snapshot's receipt has counted");
}

#[test]
fn it_spares_a_draft_which_nobody_could_seat_again() {
    let mut world = with_a_note();
    let snapshot = world.peers[2].disk.snapshot();
    world.put(OWNER, "note", b"new");
    world.wake(&[OWNER, 2]);
    put_disk_back(&mut world, 2, &snapshot);
    world.call(2, Node::create_identity).unwrap();
    world.wake(&[2]);
    assert_eq!(world.status(2).phase, Phase::SeatLost);
    world.call(2, |node| node.put(&"note".into(), b"mine")).unwrap();
}

#[test]
fn a_forgotten_save_of_its_own_costs_a_phone_its_seats_for_others() {
    let mut world = with_a_note();
    let ward = found_another(&mut world, OTHER_OWNER, [OWNER, 3, 4, 5, 6]);
    let snapshot = world.peers[OWNER].disk.snapshot();
    world.put(OWNER, "note", b"new");
    world.wake(&[OWNER]);
    put_disk_back(&mut world, OWNER, &snapshot);
    assert_eq!(phase_in(&mut world, OWNER, ward), Phase::Active);
    world.wake(&[OWNER]);
    assert_eq!(phase_in(&mut world, OWNER, ward), Phase::SeatLost);
}

#[test]
fn a_forgotten_genesis_costs_a_phone_its_seats_for_others() {
    let mut world = with_a_note();
    world.call(2, Node::create_identity).unwrap();
    let draft = world.peers[2].disk.snapshot();
    world.found(2, &[], &[7, 8, 9, 10, 11], 0);
    world.only(&[2, 7, 8, 9, 10, 11]);
    put_disk_back(&mut world, 2, &draft);
    assert_eq!(world.status(2).phase, Phase::Active);
    world.wake(&[2]);
    assert_eq!(world.status(2).phase, Phase::SeatLost);
}
