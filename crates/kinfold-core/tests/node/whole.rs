//! Reading once a recovery is whole, and what its progress says of each guardian.

use kinfold_core::RecoveryStep::{Closed, Declined, HoldsBase, Voted, Yes};
use kinfold_core::*;

use crate::world::*;

const NEW: usize = SPARE[0];
const QUORUM: [usize; 3] = [2, 3, 4];

/// Both devices are lost, with a note and a photo that only [`QUORUM`] has acknowledged.
fn recovering() -> (World, OperationId) {
    let mut world = World::new(2);
    world.only(&[OWNER, 2, 3, 4]);
    world.put(OWNER, "photo", &bytes(1, 300_000));
    world.put(OWNER, "note", b"old");
    let save = world.put(OWNER, "note", b"new");
    world.run();
    assert!(world.acked(OWNER, save));
    world.only(&[]);
    let recovery = world.recover(NEW, &QUORUM);
    (world, recovery)
}

fn progress(world: &mut World) -> RecoveryProgress {
    world.call(NEW, Node::recovery_progress).unwrap()
}

fn steps(world: &mut World) -> Vec<RecoveryStep> {
    progress(world).guardians.iter().map(|it| it.step).collect()
}

fn is_recovering<T>(result: Result<T>) -> bool {
    matches!(result, Err(Error::Busy(Busy::Recovering(_))))
}

/// Wakes one guardian at a time, to and fro, with the new phone online. Returns how many it took.
fn wake_until(world: &mut World, mut is_enough: impl FnMut(&mut World) -> bool) -> usize {
    let mut order = [2, 3, 4, 3].into_iter().cycle().take(20);
    let wakes = order.position(|guardian| {
        world.only(&[NEW, guardian]);
        is_enough(world)
    });
    world.only(&[NEW]);
    wakes.unwrap() + 1
}

fn make_whole(world: &mut World) {
    for phone in [2, 3, 4, NEW].into_iter().cycle().take(40) {
        if !progress(world).whole {
            assert!(is_recovering(world.get(NEW, "note", Scope::Restored)));
            world.wake(&[phone]);
        }
    }
    assert!(progress(world).whole);
}

#[test]
fn a_recovery_reads_after_seven_wakes_of_guardians_and_is_done_after_nine() {
    let (mut world, recovery) = recovering();
    let (mut wakes, mut read_at) = (0, None);
    for guardian in QUORUM.into_iter().cycle().take(20) {
        if !world.done(NEW, recovery) {
            world.only(&[NEW, guardian]);
            wakes += 1;
            let read = world.get(NEW, "note", Scope::Restored);
            read_at = read_at.or((read == Ok(vec![b"new".to_vec()])).then_some(wakes));
        }
    }
    assert_eq!((read_at, wakes), (Some(7), 9));
}

#[test]
fn a_whole_recovery_reads_what_it_will_when_it_is_done_and_allows_nothing_else() {
    let (mut world, recovery) = recovering();
    make_whole(&mut world);
    let told = world.peers[NEW].events.iter().filter(|it| **it == Event::RecoveryWhole).count();
    assert_eq!(told, 1);
    let read =
        |world: &mut World, scope| ["note", "photo"].map(|it| world.get(NEW, it, scope).ok());
    let expected = [Some(vec![b"new".to_vec()]), Some(vec![bytes(1, 300_000)])];
    assert!(read(&mut world, Scope::Restored) == expected);
    world.only(&[]);
    world.restart(NEW);
    assert!(read(&mut world, Scope::Restored) == expected);
    let listed = world.call(NEW, |node| node.list("", "", None, 9, Scope::Restored));
    assert_eq!(listed.unwrap().len(), 2);

    for scope in [Scope::Latest, Scope::Settled, Scope::History] {
        assert!(is_recovering(world.get(NEW, "note", scope)));
    }
    assert!(is_recovering(world.view(NEW)));
    assert!(is_recovering(world.call(NEW, |node| node.put(&"note".into(), b"early"))));

    wake_until(&mut world, |world| world.done(NEW, recovery));
    assert!([Scope::Restored, Scope::Latest].iter().all(|it| read(&mut world, *it) == expected));
}

#[test]
fn a_whole_recovery_whose_data_folder_is_put_back_reads_all_or_nothing() {
    let (mut world, recovery) = recovering();
    let mut copies = Vec::new();
    wake_until(&mut world, |world| {
        copies.push(world.peers[NEW].disk.snapshot());
        progress(world).whole
    });
    world.only(&[]);
    let newest = copies.pop().unwrap();
    for copy in &copies {
        world.peers[NEW].disk.restore_blocks(&newest);
        world.peers[NEW].disk.restore_data(copy);
        world.restart(NEW);
        assert!(is_recovering(world.get(NEW, "note", Scope::Restored)));
    }
    wake_until(&mut world, |world| world.done(NEW, recovery));
    assert_eq!(world.get(NEW, "note", Scope::Restored), Ok(vec![b"new".to_vec()]));
}

#[test]
fn on_a_metered_link_it_is_not_whole_until_the_photo_has_come() {
    let (mut world, _) = recovering();
    world.peers[NEW].metered = true;
    world.restart(NEW);
    (0..4).for_each(|_| world.wake(&[2, 3, 4, NEW]));
    let waiting = progress(&mut world);
    assert!(waiting.large_values_wait && !waiting.whole);
    assert!(is_recovering(world.get(NEW, "note", Scope::Restored)));
    world.peers[NEW].metered = false;
    world.restart(NEW);
    world.wake(&[NEW]);
    assert!(world.get(NEW, "photo", Scope::Restored) == Ok(vec![bytes(1, 300_000)]));
}

#[test]
fn progress_says_how_far_each_guardian_has_come() {
    let (mut world, recovery) = recovering();
    let journal = world.journal;
    let link = world.call(5, |node| node.recovery_link(journal)).unwrap();
    let (_, request) = world.call(NEW, |node| node.recover(&link)).unwrap();
    let question = world.call(5, |node| node.hand_request(&request)).unwrap();
    world.call(5, |node| node.answer(journal, question, false)).unwrap();
    world.wake(&[5, 2, NEW]);
    let none = RecoveryStep::None;
    assert_eq!(steps(&mut world), [Yes, none, none, Declined, none]);
    assert_eq!(progress(&mut world).guardians[0].name, "phone-2");

    let mut seen = Vec::new();
    wake_until(&mut world, |world| {
        world.done(NEW, recovery) || {
            seen.push(steps(world));
            false
        }
    });
    for step in [Voted, Closed, HoldsBase] {
        assert!(seen.iter().flatten().any(|it| *it == step), "{step:?}: {seen:?}");
    }
    assert!(seen.iter().all(|steps| steps[3..] == [Declined, none]), "{seen:?}");
}
