//! Moving a phone to another (R19), and a phone that is restored without its vault.

use kinfold_core::memory::{Fault, MemoryDisk, Point, Snapshot};
use kinfold_core::*;

use crate::world::*;

/// Makes a step of a move as the library does: a node that it has spent is opened again.
fn step<T>(
    world: &mut World,
    phone: usize,
    step: impl FnOnce(&mut Node) -> Result<T>,
) -> Result<T> {
    let mut made = None;
    let flushed = world.call(phone, |node| {
        made = Some(step(node)?).map(|value| (value, node.is_spent()));
        Ok(())
    });
    match made {
        Some((value, true)) => Ok(value),
        made => flushed.map(|()| made.unwrap().0),
    }
}

fn parcel(world: &mut World, old: usize) -> Result<Vec<Vec<u8>>> {
    (0..).map_while(|index| world.call(old, |node| node.parcel_page(index)).transpose()).collect()
}

/// Says whether the new phone now has the whole parcel.
fn take(world: &mut World, new: usize, pages: &[Vec<u8>]) -> Result<bool> {
    let mut taken = Taken::More;
    for page in pages {
        taken = step(world, new, |node| node.move_in(page))?;
        if taken == Taken::Again {
            taken = step(world, new, |node| node.move_in(page))?;
        }
    }
    Ok(taken == Taken::Whole)
}

fn leave(world: &mut World, old: usize, new: usize) -> Result<Vec<Vec<u8>>> {
    let request = world.call(new, Node::request_move)?;
    step(world, old, |node| node.move_out(&request))?;
    parcel(world, old)
}

/// A whole move, or the rest of one.
fn finish(world: &mut World, old: usize, new: usize) -> Result<()> {
    if situation(world, new) != Situation::InUse {
        let pages = leave(world, old, new)?;
        assert!(take(world, new, &pages)?);
        let key = erase(world, old, new)?;
        unlock(world, new, &key)?;
    }
    Ok(())
}

/// Has the old phone erase its keys for the new one's receipt.
fn erase(world: &mut World, old: usize, new: usize) -> Result<MoveKey> {
    let receipt = world.call(new, Node::move_receipt)?;
    step(world, old, |node| node.move_finish(&receipt))?;
    world.call(old, |node| node.move_key())
}

fn unlock(world: &mut World, new: usize, key: &MoveKey) -> Result<()> {
    step(world, new, |node| node.move_unlock(key))
}

fn cancel(world: &mut World, phone: usize) -> Result<bool> {
    step(world, phone, Node::move_cancel)
}

/// A whole parcel goes to the new phone, and the old one stays frozen.
fn copy(world: &mut World, old: usize, new: usize) -> Vec<Vec<u8>> {
    let pages = leave(world, old, new).unwrap();
    assert!(take(world, new, &pages).unwrap());
    pages
}

fn put_back(world: &mut World, phone: usize, copy: &Snapshot) {
    world.peers[phone].disk.restore_everything(copy);
    world.restart(phone);
}

#[track_caller]
fn refusal<T: std::fmt::Debug>(result: Result<T>) -> String {
    match result {
        Err(Error::Refused(why)) => why,
        other => panic!("{other:?}"),
    }
}

fn situation(world: &mut World, phone: usize) -> Situation {
    world.call(phone, Node::situation).unwrap()
}

fn has_seat(disk: &MemoryDisk, journal: JournalId) -> bool {
    let (disk, config) = (disk.snapshot().to_disk(), Config::default());
    let node =
        Node::open_phone(disk.store(), disk.vault(), config, [0; 32], Time::default(), false);
    node.unwrap().status(journal).is_ok_and(|status| status.phase != Phase::SeatLost)
}

#[test]
fn three_guardians_move_while_the_owner_is_away_and_then_restore_everything() {
    let mut world = World::new(1);
    world.put(OWNER, "photo", &bytes(1, 2_500_000));
    world.only(&ROSTER);
    world.only(&[]);
    let moved = [SPARE[0], SPARE[1], SPARE[2]];
    for (old, new) in GUARDIANS.into_iter().zip(moved) {
        let key = world.peers[old].key;
        finish(&mut world, old, new).unwrap();
        assert_eq!((world.peers[new].key, situation(&mut world, old)), (key, Situation::MovedOut));
        world.wake(&[old, new]);
    }
    let save = world.put(OWNER, "note", b"later");
    world.wake(&[OWNER, moved[0], moved[1], moved[2], OWNER]);
    assert!(world.acked(OWNER, save));
    let status = world.status(OWNER);
    assert!(status.epoch == Some(0) && status.members.iter().all(|it| it.trouble.is_none()));

    let (phone, relay) = (SPARE[3], PHONES);
    world.peers[relay].disk.wipe();
    world.restart(relay);
    let recovery = world.recover(phone, &moved);
    world.only(&[phone, moved[0], moved[1], moved[2]]);
    world.run_for(60_000);
    assert!(world.done(phone, recovery));
    assert_eq!(world.settled(phone, "photo"), [bytes(1, 2_500_000)]);
    assert_eq!(world.settled(phone, "note"), [b"later"]);
}

#[test]
fn a_draft_moves_with_its_pending_saves_and_its_acceptances() {
    let (mut world, new) = (World::unfounded(1, |_| {}), SPARE[0]);
    world.journal = world.call(OWNER, Node::create_identity).unwrap();
    let save = world.put(OWNER, "note", b"pending");
    let guardians = world.enlist(OWNER, Role::Guardian, &GUARDIANS);
    finish(&mut world, OWNER, new).unwrap();
    assert!(matches!(world.call(OWNER, Node::create_identity), Err(Error::Refused(_))));
    assert!(matches!(world.get(OWNER, "note", Scope::Latest), Err(Error::Refused(_))));
    let holders = Holders { guardians, friends: Vec::new(), threshold: 3, wait_s: 0 };
    world.call(new, |node| node.found(&[], &holders)).unwrap();
    world.only(&[&GUARDIANS[..], &[new]].concat());
    assert!(world.acked(new, save));
    assert_eq!(world.settled(new, "note"), [b"pending"]);
}

#[test]
fn a_move_that_fails_at_any_sync_leaves_at_most_one_signer_and_can_be_finished() {
    let mut world = World::new(1);
    world.only(&[]);
    let save = world.put(OWNER, "photo", &bytes(2, 1_200_000));
    let (old, new, journal) = (OWNER, SPARE[0], world.journal);
    let before = [old, new].map(|phone| (phone, world.peers[phone].disk.snapshot()));
    for (victim, lands) in [(old, false), (old, true), (new, false), (new, true)] {
        for after in 0.. {
            for (phone, snapshot) in &before {
                world.peers[*phone].disk.restore_blocks(snapshot);
                world.restart(*phone);
            }
            let error = DiskError::Failed("the power failed".into());
            world.peers[victim].disk.set_fault(Some(Fault {
                point: Point::Sync,
                after,
                error,
                lands,
            }));
            let is_whole = finish(&mut world, old, new).is_ok();
            world.peers[victim].disk.set_fault(None);
            assert!(![old, new].iter().all(|it| has_seat(&world.peers[*it].disk, journal)));
            finish(&mut world, old, new).unwrap();
            assert!(!has_seat(&world.peers[old].disk, journal));
            assert_eq!(world.get(new, "photo", Scope::Latest).unwrap(), [bytes(2, 1_200_000)]);
            if is_whole {
                assert!(after > 1);
                break;
            }
        }
    }
    world.only(&[&GUARDIANS[..], &[new]].concat());
    assert!(world.acked(new, save));
}

#[test]
fn no_copy_of_either_phone_signs_after_a_move() {
    let mut world = World::new(1);
    world.only(&[]);
    let (old, new, twin) = (GUARDIANS[0], SPARE[0], SPARE[1]);
    let before = world.peers[old].disk.snapshot();
    let pages = leave(&mut world, old, new).unwrap();
    let [frozen, asked] = [old, new].map(|phone| world.peers[phone].disk.snapshot());
    assert!(!take(&mut world, new, &pages[..1]).unwrap());
    let arriving = world.peers[new].disk.snapshot();
    assert!(take(&mut world, new, &pages).unwrap());
    let locked = world.peers[new].disk.snapshot();
    let receipt = world.call(new, Node::move_receipt).unwrap();
    let key = erase(&mut world, old, new).unwrap();
    unlock(&mut world, new, &key).unwrap();
    refusal(take(&mut world, new, &pages));
    assert_eq!((world.status(new).phase, receipt.keeps_seats), (Phase::Active, true));

    for copy in [before, frozen] {
        put_back(&mut world, twin, &copy);
        refusal(step(&mut world, twin, |node| node.move_finish(&receipt)));
        refusal(parcel(&mut world, twin));
        assert_eq!(world.status(twin).phase, Phase::SeatLost);
    }
    for (copy, pages) in [(asked, &pages[..]), (arriving, &pages), (locked, &[])] {
        put_back(&mut world, twin, &copy);
        take(&mut world, twin, pages).unwrap();
        assert!(!world.call(twin, Node::move_receipt).unwrap().keeps_seats);
        unlock(&mut world, twin, &key).unwrap();
        assert_eq!(world.status(twin).phase, Phase::SeatLost);
    }
    // A copy of the phone that has finished is as good as the original.
    let finished = world.peers[old].disk.snapshot();
    put_back(&mut world, twin, &finished);
    refusal(cancel(&mut world, twin));
    assert_eq!(world.call(twin, |node| node.move_key()), Ok(key));
    assert_eq!(parcel(&mut world, twin).unwrap().len(), pages.len());
}

#[test]
fn a_store_that_rots_or_is_lost_amid_a_move_is_fetched_again() {
    let mut world = World::new(1);
    let save = world.put(OWNER, "note", b"safe");
    world.only(&ROSTER);
    assert!(world.acked(OWNER, save));
    let mut phones = (GUARDIANS[0], SPARE[0]);
    for pick in 0..world.peers[phones.0].disk.size().0 as u64 + 1 {
        let (old, new) = phones;
        world.only(&[]);
        leave(&mut world, old, new).unwrap();
        if pick == 0 {
            world.peers[old].disk.wipe();
            world.restart(old);
        } else {
            world.peers[old].disk.rot(pick);
            assert!(matches!(parcel(&mut world, old), Err(Error::Disk(DiskError::Damaged(_)))));
        }
        finish(&mut world, old, new).unwrap();
        world.only(&[OWNER, new]);
        world.assert_equal(&[OWNER, new]);
        world.peers[old].disk = MemoryDisk::default();
        world.restart(old);
        phones = (new, old);
    }
}

#[test]
fn wrong_phones_and_wrong_pages_are_refused_and_nothing_is_lost() {
    let mut world = World::new(1);
    world.only(&[]);
    world.put(OWNER, "photo", &bytes(3, 1_200_000));
    let [new, other, ..] = SPARE;
    assert!(matches!(world.call(SECOND, Node::request_move), Err(Error::Refused(_))));
    assert!(matches!(parcel(&mut world, OWNER), Err(Error::Refused(_))));
    let (pages, again) =
        (leave(&mut world, OWNER, new).unwrap(), parcel(&mut world, OWNER).unwrap());
    assert!(matches!(leave(&mut world, OWNER, other), Err(Error::Refused(_))));
    assert!(matches!(take(&mut world, other, &pages), Err(Error::Invalid(_))));
    assert_eq!(situation(&mut world, other), Situation::New);

    let mut flipped = pages[1].clone();
    flipped[100] ^= 1;
    for wrong in [&flipped, &pages[2], &again[1], &b"hello".to_vec()] {
        assert!(take(&mut world, new, &[pages[0].clone(), wrong.clone()]).is_err());
        assert_eq!(situation(&mut world, new), Situation::MovingIn);
    }
    assert!(matches!(world.call(new, Node::create_identity), Err(Error::Refused(_))));
    let request = world.call(new, Node::request_move).unwrap();
    finish(&mut world, OWNER, new).unwrap();
    assert!(matches!(world.call(new, |node| node.move_out(&request)), Err(Error::Refused(_))));
    assert_eq!(world.get(new, "photo", Scope::Latest).unwrap(), [bytes(3, 1_200_000)]);
}

#[test]
fn a_restored_phone_says_so_and_creates_no_second_identity_unasked() {
    let mut world = World::new(1);
    world.put(OWNER, "note", b"safe");
    world.only(&ROSTER);
    let identity = world.status(OWNER).identity;
    let [recovers, abandons, moves, guardian, fresh, ..] = SPARE;
    for (phone, of) in [(recovers, OWNER), (abandons, OWNER), (moves, OWNER), (guardian, 2)] {
        world.peers[phone].disk = MemoryDisk::default();
        world.peers[phone].disk.restore_data(&world.peers[of].disk.snapshot());
        for _ in 0..2 {
            world.restart(phone);
            let identity = identity.filter(|_| of == OWNER);
            assert_eq!(situation(&mut world, phone), Situation::Restored { identity });
        }
    }
    assert_eq!(situation(&mut world, fresh), Situation::New);

    assert!(matches!(world.call(abandons, Node::create_identity), Err(Error::Refused(_))));
    world.call(abandons, Node::abandon_identity).unwrap();
    world.restart(abandons);
    world.call(abandons, Node::create_identity).unwrap();
    assert_eq!(situation(&mut world, abandons), Situation::InUse);

    finish(&mut world, OWNER, moves).unwrap();
    assert_eq!(world.settled(moves, "note"), [b"safe"]);

    let recovery = world.recover(recovers, &GUARDIANS);
    world.only(&[&GUARDIANS[..], &[recovers]].concat());
    world.run_for(60_000);
    assert!(world.done(recovers, recovery));
    assert_eq!(world.settled(recovers, "note"), [b"safe"]);
}

#[test]
fn a_backup_from_amid_a_move_is_made_whole_before_anything_rests_on_it() {
    for old in [OWNER, GUARDIANS[0]] {
        let (mut world, new) = (World::new(1), SPARE[0]);
        world.put(OWNER, "photo", &bytes(4, 2_500_000));
        world.run();
        world.only(&[]);
        let pages = leave(&mut world, old, new).unwrap();
        assert!(!take(&mut world, new, &pages[..2]).unwrap());
        let backup = world.peers[new].disk.snapshot();
        finish(&mut world, old, new).unwrap();
        world.peers[new].disk.restore_data(&backup);
        world.restart(new);
        assert_eq!(world.status(new).phase, Phase::CatchingUp);
        world.only(&[new, SECOND]);
        assert_eq!(world.fact_ids(new).len(), world.fact_ids(SECOND).len());
        assert!(old != OWNER || world.settled(new, "photo") == [bytes(4, 2_500_000)]);
    }
}

#[test]
fn rot_in_a_wards_journal_amid_a_move_costs_the_own_draft_nothing() {
    let (mut world, old, new) = (World::new(1), GUARDIANS[0], SPARE[0]);
    world.only(&[]);
    world.call(old, Node::create_identity).unwrap();
    world.put(old, "diary", b"alone");
    leave(&mut world, old, new).unwrap();
    let of_ward = world.peers[old].disk.snapshot().rows().position(|(key, _)| key[4] == 1);
    world.peers[old].disk.rot(of_ward.unwrap() as u64);
    assert!(parcel(&mut world, old).is_err());
    finish(&mut world, old, new).unwrap();
    assert_eq!(world.get(new, "diary", Scope::Latest).unwrap(), [b"alone"]);
}

#[test]
fn a_move_to_a_phone_with_other_relays_carries_the_mailboxes() {
    let (mut world, new) = (World::new(1), SPARE[0]);
    world.only(&[]);
    world.peers[new].config.relays.clear();
    world.restart(new);
    finish(&mut world, OWNER, new).unwrap();
    let save = world.put(new, "note", b"moved");
    world.wake(&[new, 2, 3, 4, new]);
    assert!(world.acked(new, save));
}

#[test]
fn another_vaults_data_folder_costs_no_seat() {
    let mut world = World::new(1);
    for note in 0..40 {
        world.put(OWNER, "note", &[note]);
    }
    world.only(&ROSTER);
    world.only(&[]);
    let (backup, moved, recovered) = (world.peers[OWNER].disk.snapshot(), SPARE[0], SPARE[1]);
    world.call(moved, Node::request_move).unwrap();
    world.peers[moved].disk.restore_data(&backup);
    world.restart(moved);
    finish(&mut world, OWNER, moved).unwrap();
    assert_eq!(world.status(moved).phase, Phase::Active);

    world.recover(recovered, &GUARDIANS);
    world.only(&[2, 3, 4, recovered]);
    world.peers[recovered].disk.restore_data(&backup);
    world.restart(recovered);
    world.only(&[2, 3, 4, recovered]);
    assert_eq!(world.settled(recovered, "note"), [[39]]);
    assert_eq!(world.peers[recovered].failures, []);
}

#[test]
fn a_phone_that_was_put_back_asks_afresh_and_keeps_the_seats() {
    let (mut world, new) = (World::new(1), SPARE[0]);
    world.call(new, Node::request_move).unwrap();
    world.peers[new].disk.restore_everything(&world.peers[new].disk.snapshot());
    world.restart(new);
    finish(&mut world, OWNER, new).unwrap();
    assert_eq!(world.status(new).phase, Phase::Active);
}

#[test]
fn no_seat_that_is_accepted_after_the_request_blocks_the_move() {
    let (mut world, new) = (World::new(1), SPARE[0]);
    world.only(&[]);
    let pages = leave(&mut world, GUARDIANS[0], new).unwrap();
    let invitation = world.call(OWNER, |node| node.invite(Role::Guardian)).unwrap();
    assert!(matches!(world.call(new, |node| node.accept(&invitation)), Err(Error::Refused(_))));
    world.call(new, Node::abandon_identity).unwrap();
    world.call(new, |node| node.accept(&invitation)).unwrap();
    assert!(matches!(take(&mut world, new, &pages), Err(Error::Refused(_))));
    world.call(new, |node| node.resign(invitation.journal)).unwrap();
    assert!(take(&mut world, new, &pages).unwrap());
    let key = erase(&mut world, GUARDIANS[0], new).unwrap();
    unlock(&mut world, new, &key).unwrap();
    assert_eq!(world.status(new).phase, Phase::Active);
}

#[test]
fn a_restored_phone_names_its_last_identity_even_after_a_repair() {
    for new in SPARE {
        let mut world = World::new(1);
        world.put(OWNER, "note", b"theirs");
        world.propose(OWNER, Operation::RemoveDevice(world.peers[SECOND].key));
        world.run();
        world.call(SECOND, Node::abandon_identity).unwrap();
        (0..new).for_each(|_| world.restart(SECOND));
        world.journal = world.found(SECOND, &[], &GUARDIANS, 0);
        world.put(SECOND, "note", b"mine");
        let (identity, backup) =
            (world.status(SECOND).identity, world.peers[SECOND].disk.snapshot());
        world.peers[new].disk = MemoryDisk::default();
        world.peers[new].disk.restore_data(&backup);
        world.peers[new].disk.rot(backup.rows().count() as u64 - 1);
        world.restart(new);
        world.scrub(new);
        assert_eq!(situation(&mut world, new), Situation::Restored { identity });
    }
}

#[test]
fn a_move_to_a_phone_that_is_lost_is_cancelled_and_strands_no_save() {
    for takes in [false, true] {
        let (mut world, [lost, next, ..]) = (World::new(1), SPARE);
        world.only(&[]);
        let (save, key) = (world.put(OWNER, "note", b"pending"), world.peers[OWNER].key);
        let pages = leave(&mut world, OWNER, lost).unwrap();
        assert!(!takes || take(&mut world, lost, &pages).unwrap());
        world.peers[lost].disk = MemoryDisk::default();
        world.restart(lost);
        for why in [
            refusal(leave(&mut world, OWNER, next)),
            refusal(world.get(OWNER, "note", Scope::Latest)),
            refusal(world.call(OWNER, Node::request_move)),
            refusal(world.call(OWNER, |node| node.move_key())),
            refusal(take(&mut world, OWNER, &pages)),
        ] {
            assert!(why.contains("`move finish`") && why.contains("`move cancel`"), "{why}");
        }
        assert_eq!([true, false].map(|_| cancel(&mut world, OWNER).unwrap()), [true, false]);
        assert_eq!((world.peers[OWNER].key, world.status(OWNER).phase), (key, Phase::Active));
        finish(&mut world, OWNER, next).unwrap();
        world.only(&[&GUARDIANS[..], &[next]].concat());
        assert!(world.acked(next, save));
    }
}

#[test]
fn a_cancelled_parcel_and_its_receipt_are_of_no_use() {
    let (mut world, new) = (World::new(1), SPARE[0]);
    let void = copy(&mut world, OWNER, new);
    let receipt = world.call(new, Node::move_receipt).unwrap();
    cancel(&mut world, OWNER).unwrap();
    refusal(step(&mut world, OWNER, |node| node.move_finish(&receipt)));
    world.put(OWNER, "note", b"after the cancel");

    leave(&mut world, OWNER, new).unwrap();
    assert!(refusal(erase(&mut world, OWNER, new)).contains("another parcel"));
    let pages = copy(&mut world, OWNER, new);
    let key = erase(&mut world, OWNER, new).unwrap();
    assert!(take(&mut world, new, &void).unwrap());
    assert!(refusal(unlock(&mut world, new, &key)).contains("another parcel"));
    assert!(take(&mut world, new, &pages).unwrap());
    for _ in 0..2 {
        unlock(&mut world, new, &key).unwrap();
    }
    assert_eq!(world.get(new, "note", Scope::Latest).unwrap(), [b"after the cancel"]);
}

#[test]
fn a_cancel_that_fails_at_any_sync_can_be_repeated() {
    let (mut world, new) = (World::new(1), SPARE[0]);
    world.only(&[]);
    world.put(OWNER, "note", b"pending");
    copy(&mut world, OWNER, new);
    for (phone, ends) in [(OWNER, Situation::InUse), (new, Situation::New)] {
        let before = world.peers[phone].disk.snapshot();
        for (after, lands) in (0..3).flat_map(|after| [(after, false), (after, true)]) {
            let (disk, error) = (world.peers[phone].disk.clone(), DiskError::Full);
            disk.restore_blocks(&before);
            world.restart(phone);
            disk.set_fault(Some(Fault { point: Point::Sync, after, error, lands }));
            drop(cancel(&mut world, phone));
            disk.set_fault(None);
            world.restart(phone);
            cancel(&mut world, phone).unwrap();
            assert_eq!(situation(&mut world, phone), ends);
            assert_eq!(has_seat(&disk, world.journal), phone == OWNER);
        }
    }
    assert_eq!(world.get(OWNER, "note", Scope::Latest).unwrap(), [b"pending"]);
}

#[test]
fn a_new_phone_that_loses_any_row_gives_no_receipt_and_takes_no_key() {
    let (mut world, new) = (World::new(1), SPARE[0]);
    world.only(&[]);
    world.put(OWNER, "note", b"pending");
    let pages = copy(&mut world, OWNER, new);
    let key = erase(&mut world, OWNER, new).unwrap();
    let disk = world.peers[new].disk.clone();
    for pick in 0..=disk.size().0 as u64 {
        match pick {
            0 => disk.wipe(),
            _ => drop(disk.rot(pick)),
        }
        world.restart(new);
        assert!(world.call(new, Node::move_receipt).is_err());
        assert!(refusal(unlock(&mut world, new, &key)).contains("parcel again"));
        assert_eq!(situation(&mut world, new), Situation::MovingIn);
        assert!(take(&mut world, new, &pages).unwrap());
    }
    unlock(&mut world, new, &key).unwrap();
    assert_eq!(world.get(new, "note", Scope::Latest).unwrap(), [b"pending"]);
}

#[test]
fn a_new_phone_that_cancels_too_late_takes_the_parcel_again() {
    let (mut world, [new, other, ..]) = (World::new(1), SPARE);
    world.only(&[]);
    world.put(OWNER, "note", b"pending");
    copy(&mut world, OWNER, new);
    let key = erase(&mut world, OWNER, new).unwrap();
    refusal(cancel(&mut world, OWNER));
    assert!(cancel(&mut world, new).unwrap());
    // Neither later requests nor a parcel for one of them make it forget the first.
    let later = leave(&mut world, GUARDIANS[0], new).unwrap();
    assert!(refusal(take(&mut world, new, &later)).contains("another phone"));
    for _ in 0..9 {
        assert!(cancel(&mut world, new).unwrap());
        world.call(new, Node::request_move).unwrap();
    }
    let pages = parcel(&mut world, OWNER).unwrap();
    assert!(take(&mut world, new, &pages).unwrap());
    refusal(unlock(&mut world, other, &key));
    unlock(&mut world, new, &key).unwrap();
    assert_eq!(world.status(new).phase, Phase::Active);
    assert_eq!(world.get(new, "note", Scope::Latest).unwrap(), [b"pending"]);
}

#[test]
fn a_new_phone_that_cancels_too_late_and_moves_on_hands_its_secret_on() {
    let (mut world, [new, next, ..]) = (World::new(1), SPARE);
    world.only(&[]);
    world.put(OWNER, "note", b"pending");
    let pages = copy(&mut world, OWNER, new);
    let key = erase(&mut world, OWNER, new).unwrap();
    assert!(cancel(&mut world, new).unwrap());
    world.call(new, Node::create_identity).unwrap();
    finish(&mut world, new, next).unwrap();
    world.call(next, Node::abandon_identity).unwrap();
    assert!(take(&mut world, next, &pages).unwrap());
    unlock(&mut world, next, &key).unwrap();
    assert_eq!(world.get(next, "note", Scope::Latest).unwrap(), [b"pending"]);
}

#[test]
fn a_locked_phone_takes_no_other_phones_parcel() {
    let (mut world, new) = (World::new(1), SPARE[0]);
    world.only(&[]);
    world.put(OWNER, "note", b"pending");
    copy(&mut world, OWNER, new);
    let key = erase(&mut world, OWNER, new).unwrap();
    let other = leave(&mut world, SECOND, new).unwrap();
    assert!(refusal(take(&mut world, new, &other)).contains("another phone"));
    unlock(&mut world, new, &key).unwrap();
    assert_eq!(world.get(new, "note", Scope::Latest).unwrap(), [b"pending"]);
}

#[test]
fn a_new_phone_that_fails_at_any_sync_after_its_cancel_is_no_copy() {
    let (mut world, new) = (World::new(1), SPARE[0]);
    let pages = copy(&mut world, OWNER, new);
    let (disk, locked) = (world.peers[new].disk.clone(), world.peers[new].disk.snapshot());
    for after in 0..8 {
        disk.restore_blocks(&locked);
        world.restart(new);
        let error = DiskError::Failed("the power failed".into());
        disk.set_fault(Some(Fault { point: Point::Sync, after, error, lands: false }));
        drop(cancel(&mut world, new));
        disk.set_fault(None);
        world.restart(new);
        assert!(take(&mut world, new, &pages).unwrap());
        assert!(world.call(new, Node::move_receipt).unwrap().keeps_seats, "{after}");
    }
}

#[test]
fn a_restored_phone_still_says_so_after_a_move_to_it_is_cancelled() {
    let (mut world, [abandons, recovers, ..]) = (World::new(1), SPARE);
    let (identity, backup) = (world.status(OWNER).identity, world.peers[OWNER].disk.snapshot());
    for new in [abandons, recovers] {
        world.peers[new].disk.restore_data(&backup);
        world.restart(new);
        copy(&mut world, OWNER, new);
        assert_eq!([OWNER, new].map(|phone| cancel(&mut world, phone)), [Ok(true), Ok(true)]);
        assert_eq!(situation(&mut world, new), Situation::Restored { identity });
        refusal(world.call(new, Node::create_identity));
    }
    world.recover(recovers, &GUARDIANS[..1]);
    for phone in [abandons, recovers] {
        world.call(phone, Node::abandon_identity).unwrap();
        world.call(phone, Node::create_identity).unwrap();
    }
}

#[test]
fn a_new_phone_that_was_put_back_starts_again_and_keeps_the_seats() {
    let (mut world, new) = (World::new(1), SPARE[0]);
    copy(&mut world, OWNER, new);
    let locked = world.peers[new].disk.snapshot();
    put_back(&mut world, new, &locked);
    assert!(!world.call(new, Node::move_receipt).unwrap().keeps_seats);
    assert_eq!([OWNER, new].map(|phone| cancel(&mut world, phone)), [Ok(true), Ok(true)]);
    finish(&mut world, OWNER, new).unwrap();
    assert_eq!(world.status(new).phase, Phase::Active);
}

#[test]
fn rot_that_a_frozen_phone_has_met_is_mended_after_a_cancel() {
    let (mut world, old) = (World::new(1), GUARDIANS[0]);
    world.put(OWNER, "note", b"safe");
    world.run();
    for pick in 0..world.peers[old].disk.size().0 as u64 {
        world.only(&[]);
        leave(&mut world, old, SPARE[0]).unwrap();
        world.peers[old].disk.rot(pick);
        assert!(parcel(&mut world, old).is_err());
        cancel(&mut world, old).unwrap();
        world.only(&[OWNER, old]);
        world.assert_equal(&[OWNER, old]);
        assert_eq!(world.status(old).phase, Phase::Active);
    }
}

#[test]
fn a_push_token_comes_along_with_neither_a_move_nor_an_old_data_folder() {
    let (mut world, token) = (World::new(1), PushToken::Fcm { token: "old".into() });
    for phone in [2, 3] {
        world.call(phone, |node| node.set_push_token(&token)).unwrap();
    }
    copy(&mut world, 2, SPARE[0]);
    finish(&mut world, 2, SPARE[0]).unwrap();
    let folder = world.peers[3].disk.snapshot();
    world.call(3, Node::remove_push_token).unwrap();
    world.kill(3);
    world.peers[3].disk.restore_data(&folder);
    world.restart(3);
    let kept = [SPARE[0], 3].map(|phone| world.call(phone, Node::push_status).unwrap().provider);
    assert_eq!(kept, [None; 2]);
}
