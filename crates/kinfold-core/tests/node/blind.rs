//! Phones whose platform tells too little: about its files, or about its restarts.

use kinfold_core::*;

use crate::world::*;

#[test]
fn a_vault_that_could_not_notice_a_copy_takes_no_new_seat() {
    let (mut world, new) = (World::new(1), SPARE[0]);
    let journal = world.journal;
    let invitation = world.call(OWNER, |node| node.invite(Role::Guardian)).unwrap();
    let link = world.call(GUARDIANS[0], |node| node.recovery_link(journal)).unwrap();
    [OWNER, new].into_iter().for_each(|phone| world.peers[phone].disk.set_blind(true));
    let results = [
        world.call(new, Node::create_identity).map(drop),
        world.call(new, |node| node.accept(&invitation)).map(drop),
        world.call(new, |node| node.recover(&link)).map(drop),
        world.call(new, Node::request_move).map(drop),
        world.call(OWNER, |node| node.propose(Operation::ReplaceKey)).map(drop),
    ];
    for result in results {
        assert!(
            matches!(&result, Err(Error::Refused(why)) if why.contains("inodes")),
            "{result:?}"
        );
    }
    assert_eq!(world.call(new, |node| Ok(node.journals())), Ok(Vec::new()));

    let save = world.put(OWNER, "note", b"it keeps the seat that it has");
    world.run();
    assert!(world.acked(OWNER, save));
}

/// A cluster's first run of a machine has no name, like every run on Apple's systems.
#[test]
fn where_runs_have_no_names_time_that_only_the_wall_clock_counted_is_a_restart() {
    let recoverable = |world: &mut World| world.call(OWNER, Node::health).unwrap().recoverable;
    let mut world = World::new(1);
    world.only(&[]);
    for (off_s, expected) in [(10, Some(true)), (3600, None)] {
        world.peers[OWNER].clock_s = off_s;
        world.restart(OWNER);
        assert_eq!(recoverable(&mut world), expected);
    }
    world.wake(&[OWNER, 2, 3, 4, OWNER]);
    assert_eq!(recoverable(&mut world), Some(true));
}
