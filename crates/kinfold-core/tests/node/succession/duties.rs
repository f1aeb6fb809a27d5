//! What a successor owes to its former identity's removals and data.

use super::*;
use crate::deletion::pass_days;

#[test]
fn a_successor_goes_on_revoking_the_seats_of_a_removed_device() {
    const WARD: usize = SPARE[3];
    for (is_founded, commits_late) in [(false, false), (true, false), (true, true)] {
        let mut world = World::new(1);
        let ward = world.found(WARD, &[], &[SECOND, SPARE[4], SPARE[5], SPARE[6], GUARDIANS[4]], 0);
        world.run();
        let stolen = world.peers[SECOND].key;
        world.only(&[&GUARDIANS[..3 - usize::from(commits_late)], &[OWNER]].concat());
        let removal = world.propose(OWNER, Operation::RemoveDevice(stolen));
        world.run_for(60_000);
        assert_eq!(world.done(OWNER, removal), !commits_late);
        succeed(&mut world, OWNER).unwrap();
        if is_founded {
            found(&mut world, &[]);
            if commits_late {
                meet(&mut world, &GUARDIANS[2..]);
            }
            world.call(OWNER, |node| node.abandon_former(false)).unwrap();
        }
        // The ward's mailbox loses the revocation before any member has fetched it.
        world.only(&[]);
        world.peers[PHONES].disk.wipe();
        world.restart(PHONES);
        world.pass(3600);
        let is_revoked = |world: &mut World| {
            world.wake(&[WARD]);
            let members = world.call(WARD, |node| node.status(ward)).unwrap().members;
            members.iter().any(|it| it.phone == stolen && it.trouble == Some(Trouble::Revoked))
        };
        assert!(!is_revoked(&mut world));
        world.wake(&[OWNER]);
        world.run_for(60_000);
        assert!(is_revoked(&mut world), "founded: {is_founded}");
    }
}

#[test]
fn deleting_a_successor_erases_a_former_identity_only_once_that_is_abandoned() {
    let mut world = World::new(1);
    world.put(OWNER, "photo", &bytes(1, 300_000));
    world.run();
    // A first try leaves its copies too.
    succeed(&mut world, OWNER).unwrap();
    world.call(OWNER, Node::abandon_identity).unwrap();
    succeed(&mut world, OWNER).unwrap();
    found(&mut world, &[SECOND]);
    world.call(OWNER, |node| node.abandon_former(false)).unwrap();
    world.propose(OWNER, Operation::Delete);
    let awake = [&NEXT[..], &[OWNER, SECOND]].concat();
    for days in [0, 31, 8, 1] {
        pass_days(&mut world, days, &awake);
        world.approve_all(&NEXT);
        world.run_for(60_000);
    }
    assert_eq!([OWNER, SECOND].map(|it| world.status(it).phase), [Phase::Deleted; 2]);
    let has_photo = |world: &World, phone: usize| {
        world.peers[phone].disk.snapshot().rows().map(|(_, it)| it.len()).sum::<usize>() > 100_000
    };
    assert_eq!([OWNER, SECOND].map(|it| has_photo(&world, it)), [false, true]);
    assert!(world.call(SECOND, |node| node.abandon_former(false)).is_err());
    world.call(SECOND, |node| node.abandon_former(true)).unwrap();
    assert!(!has_photo(&world, SECOND));
    world.restart(SECOND);
    for journal in world.call(SECOND, |node| Ok(node.journals())).unwrap() {
        assert_eq!(world.call(SECOND, |node| node.status(journal)).unwrap().lost_facts, 0);
    }
}
