//! A phone and a copy of its vault that are online at once.

use super::*;

#[test]
fn an_original_that_stays_online_has_the_last_word_once_its_copy_is_gone() {
    let (mut world, other) = (World::new(1), SPARE[0]);
    world.only(&[]);
    let copy = world.peers[SECOND].disk.snapshot();
    (world.peers[other].disk, world.peers[other].key) = (copy.to_disk(), world.peers[SECOND].key);
    world.peers[other].disk.restore_everything(&copy);
    for phone in [OWNER, SECOND, other] {
        world.peers[phone].config.direct = Direct::Never;
        world.restart(phone);
    }
    for online in [&[OWNER, SECOND, other][..], &[OWNER, SECOND]] {
        world.only(online);
        world.run_for(60_000);
        let shows_as_lost = world.status(OWNER).members.iter().any(|it| it.needs_seat);
        assert_eq!(shows_as_lost, online.contains(&other));
    }
}

#[test]
fn everyone_sees_who_has_the_last_word_though_the_copy_is_from_before_the_seat() {
    let mut world = World::new(1);
    let journal = world.journal;
    world.found(SPARE[2], &[], &[NEW, 3, 4, 5, 6], 0);
    world.journal = journal;
    world.only(&[]);
    let (original, copy) = (world.peers[NEW].disk.clone(), world.peers[NEW].disk.snapshot());
    world.only(&[&ROSTER[..], &[NEW]].concat());
    seat(&mut world, &GUARDIANS[1..], &[NEW]);
    world.only(&[]);
    for is_copy in [true, false, true, false] {
        world.peers[NEW].disk = if is_copy { copy.to_disk() } else { original.clone() };
        if is_copy {
            world.peers[NEW].disk.restore_everything(&copy);
        }
        world.restart(NEW);
        world.wake(&[NEW, OWNER, GUARDIANS[1]].repeat(2));
        for phone in [OWNER, GUARDIANS[1]] {
            let shows_as_lost = world.status(phone).members.iter().any(|it| it.needs_seat);
            assert_eq!(shows_as_lost, is_copy, "phone {phone}");
        }
    }
}
