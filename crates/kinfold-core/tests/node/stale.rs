//! What a phone shows once its home or data folder has been put back (promise 2, R15).

use kinfold_core::*;

use crate::world::*;
/// What a phone says of the journal, or `None` for each part that it declines to show.
#[derive(Debug)]
struct Shown {
    phase: Phase,
    epochs: [Option<u64>; 3],
    rosters: [Option<usize>; 3],
    note: [Option<Vec<Vec<u8>>>; 3],
}

fn shown(world: &mut World, phone: usize) -> Shown {
    let (journal, status) = (world.journal, world.status(phone));
    let chain = world.call(phone, |node| node.export_chain(journal)).ok();
    let chain = chain.map(|chain| chain.verify(status.identity.unwrap()).unwrap().epoch);
    let holders = world.call(phone, Node::holders).ok().map(|it| it.guardians.len());
    let health = world.call(phone, Node::health).ok().map(|it| it.guardians.len());
    let scopes = [Scope::Settled, Scope::Latest, Scope::History];
    Shown {
        phase: status.phase,
        epochs: [status.epoch, chain, world.view(phone).ok().map(|view| view.epoch)],
        rosters: [Some(status.members.len()).filter(|count| *count > 0), holders, health],
        note: scopes.map(|scope| world.get(phone, "note", scope).ok()),
    }
}

/// Takes a device and a guardian out of the roster and back in, with a new note at each step, and
/// calls `at_step` before and after each.
fn leave_and_return(world: &mut World, mut at_step: impl FnMut(&mut World)) {
    let steps: [fn(&mut World); 6] = [
        |world| _ = world.propose(OWNER, Operation::RemoveDevice(world.peers[SECOND].key)),
        |world| _ = crate::agreement::change_guardians(world, &[3, 4, 5, 6], &[SPARE[0]]),
        |world| _ = world.enlist(OWNER, Role::Device, &[SECOND]),
        |world| _ = world.propose(OWNER, Operation::AddDevice(world.peers[SECOND].key)),
        |world| {
            _ = crate::agreement::change_guardians(world, &[3, 4, 5, 6, SPARE[0]], &[2, SPARE[1]])
        },
        |world| _ = world.propose(OWNER, Operation::Rotate),
    ];
    at_step(world);
    for (number, step) in (0..).zip(steps) {
        step(world);
        world.run();
        at_step(world);
        world.approve_all(&[3, 4, 5]);
        world.put(OWNER, "note", &[number]);
        world.run_for(30_000);
    }
}

#[test]
fn nothing_that_a_phone_shows_goes_back_whatever_phase_its_copy_is_from() {
    for (phone, is_whole_home) in [(SECOND, true), (SECOND, false), (2, true), (2, false)] {
        let (mut world, mut copies, mut phases) = (World::new(1), Vec::new(), Vec::new());
        leave_and_return(&mut world, |world| {
            phases.push(shown(world, phone).phase);
            copies.push(world.peers[phone].disk.snapshot());
        });
        assert!(
            [Phase::Active, Phase::Removed, Phase::Invited].iter().all(|it| phases.contains(it))
        );
        let last = shown(&mut world, phone);
        assert_eq!((last.phase, last.epochs), (Phase::Active, [Some(5); 3]));
        let newest = world.peers[phone].disk.snapshot();

        for (step, copy) in copies.iter().enumerate() {
            world.only(&[]);
            let disk = &world.peers[phone].disk;
            disk.restore_blocks(&newest);
            if is_whole_home {
                disk.restore_everything(copy)
            } else {
                disk.restore_data(copy)
            }
            world.restart(phone);
            for is_synced in [false, true] {
                let now = shown(&mut world, phone);
                let context = format!("{phone} from step {step}, synced: {is_synced}: {now:?}");
                let expected = match (is_whole_home, is_synced) {
                    (true, _) => Phase::SeatLost,
                    (false, false) if now.epochs[2].is_none() => Phase::CatchingUp,
                    (false, _) => Phase::Active,
                };
                assert_eq!(now.phase, expected, "{context}");
                assert!(is_same_or_hidden(&now.epochs, &last.epochs), "{context}");
                assert!(is_same_or_hidden(&now.rosters, &last.rosters), "{context}");
                assert!(is_same_or_hidden(&now.note, &last.note), "{context}");
                // What it says from here would make the next copy look older than it is.
                let relay = world.peers[PHONES].disk.snapshot();
                world.wake(&[phone]);
                world.only(&[]);
                world.peers[PHONES].disk.restore_data(&relay);
                world.restart(PHONES);
            }
        }
    }
}

fn is_same_or_hidden<T: PartialEq>(now: &[Option<T>], before: &[Option<T>]) -> bool {
    now.iter().zip(before).all(|(now, before)| now.is_none() || now == before)
}

#[test]
fn an_epoch_that_only_status_showed_does_not_go_back() {
    let mut world = World::new(1);
    world.only(&[OWNER, 2, 3, 4]);
    let copy = world.peers[SECOND].disk.snapshot();
    world.propose(OWNER, Operation::Rotate);
    world.run();
    world.wake(&[SECOND]);
    world.only(&[]);
    assert_eq!(world.status(SECOND).epoch, Some(1));
    world.peers[SECOND].disk.restore_data(&copy);
    world.restart(SECOND);
    assert_eq!((world.status(SECOND).phase, world.status(SECOND).epoch), (Phase::CatchingUp, None));
    world.wake(&[SECOND]);
    assert_eq!(world.status(SECOND).epoch, Some(1));
}

/// Every key and value that `list_stale` gives, a key at a time.
fn stale_values(world: &mut World, phone: usize) -> Result<Vec<(Key, Vec<u8>)>> {
    world.call(phone, |node| {
        let mut values: Vec<(Key, Vec<u8>)> = Vec::new();
        while let Some(entry) = node.list_stale(values.last().map(|(key, _)| key), 1)?.pop() {
            let chunks =
                (0..).map_while(|index| node.read_stale(&entry.versions[0], index).transpose());
            values.push((entry.key, chunks.collect::<Result<Vec<_>>>()?.concat()));
        }
        Ok(values)
    })
}

#[test]
fn an_owner_gets_the_data_out_though_every_vault_is_suspected() {
    let mut world = World::new(1);
    let values = vec![
        (Key::from("note"), b"mine".to_vec()),
        (Key::new("photos", "a"), bytes(1, 200_000)),
        (Key::new("photos", "b"), Vec::new()),
    ];
    for (key, value) in &values {
        world.call(OWNER, |node| node.put(key, value)).unwrap();
        world.propose(OWNER, Operation::Rotate);
        world.run();
    }
    world.only(&[]);
    for phone in ROSTER {
        let disk = &world.peers[phone].disk;
        disk.restore_everything(&disk.snapshot());
        world.restart(phone);
    }
    assert_eq!(world.get(OWNER, "note", Scope::Latest), Err(Error::Busy(Busy::SeatLost)));
    assert_eq!(stale_values(&mut world, OWNER).as_ref(), Ok(&values));

    // The vault has erased no key, so even a lost data folder can be fetched and opened again.
    world.peers[SECOND].disk.wipe();
    world.restart(SECOND);
    world.only(&ROSTER);
    assert_eq!(stale_values(&mut world, SECOND).as_ref(), Ok(&values));
    assert!(matches!(
        world.call(SECOND, |node| node.put(&"x".into(), b"")),
        Err(Error::Refused(_))
    ));
}

#[test]
fn a_recovery_that_is_not_done_shows_nothing_even_as_stale() {
    let mut world = World::new(1);
    world.put(OWNER, "note", b"mine");
    world.recover(SPARE[0], &[2, 3]);
    world.run();
    assert!(matches!(stale_values(&mut world, SPARE[0]), Err(Error::Busy(Busy::Recovering(_)))));
}

#[test]
fn a_copy_from_before_the_journal_shows_no_epoch_until_it_is_seated_again() {
    let (mut world, phone) = (World::new(1), SPARE[0]);
    let copy = world.peers[phone].disk.snapshot();
    for epoch in [1, 2] {
        world.enlist(OWNER, Role::Device, &[phone]);
        let status = world.status(phone);
        assert_eq!((status.phase, status.epoch.is_none()), (Phase::Invited, epoch == 2));
        world.propose(OWNER, Operation::AddDevice(world.peers[phone].key));
        world.run_for(30_000);
        let status = world.status(phone);
        assert_eq!((status.phase, status.epoch), (Phase::Active, Some(epoch)));
        world.peers[phone].disk.restore_everything(&copy);
        world.restart(phone);
    }
}
