//! R5 on real nodes, in every order in which a lost save turns up and two devices write.
//! A put is a value unless a write's author had been shown it, or had made it and wrote without a condition.

use itertools::{Itertools, iproduct};
use kinfold_core::*;

use super::saves;
use crate::world::*;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    TurnsUp,
    OwnerWakes,
    OwnerWrites,
    SecondWrites,
}

/// Returns whether the owner wrote while its save was lost.
fn check(steps: &[Step], is_conditional: bool, deletes: bool) -> bool {
    let (mut world, key) = (World::new(1), Key::from("key"));
    world.only(&[]);
    let backup = world.peers[OWNER].disk.snapshot();
    let lost = world.put(OWNER, "key", b"lost");
    world.wake(&[OWNER, 2]);
    world.only(&[]);
    world.peers[OWNER].disk.restore_data(&backup);
    world.peers[PHONES].disk.wipe();
    [OWNER, PHONES].into_iter().for_each(|host| world.restart(host));
    world.wake(&[OWNER]);

    let (mut puts, mut replaced, mut was_lost) = (vec![lost], Vec::new(), false);
    for step in steps {
        world.only(&[]);
        match step {
            Step::TurnsUp => world.only(&[2]),
            Step::OwnerWakes => world.only(&[OWNER]),
            Step::SecondWrites => {
                world.only(&[SECOND]);
                replaced.extend(saves(&mut world, SECOND, "key"));
                puts.push(world.put(SECOND, "key", b"second"));
            }
            Step::OwnerWrites => {
                let read = saves(&mut world, OWNER, "key");
                was_lost = world.status(OWNER).lost_facts > 0;
                let write = world.call(OWNER, |node| match (is_conditional, deletes) {
                    (true, true) => node.delete_if(&key, &read),
                    (true, false) => node.put_if(&key, b"owner", &read),
                    (false, true) => node.delete(&key),
                    (false, false) => node.put(&key, b"owner"),
                });
                puts.extend(Some(write.unwrap()).filter(|_| !deletes));
                replaced.extend(read.into_iter().chain((!is_conditional).then_some(lost)));
            }
        }
        world.run_for(30_000);
    }
    world.only(&ROSTER);
    world.run_for(60_000);
    assert!(puts.iter().all(|put| world.acked(OWNER, *put)), "{steps:?}");
    puts.retain(|put| !replaced.contains(put));
    for phone in [OWNER, SECOND] {
        let values = saves(&mut world, phone, "key");
        assert!(values.iter().sorted().eq(puts.iter().sorted()), "{steps:?}: {values:?} {puts:?}");
    }
    was_lost
}

#[test]
fn only_a_write_without_a_condition_replaces_a_lost_save_that_it_was_not_shown() {
    let steps = [Step::TurnsUp, Step::OwnerWakes, Step::OwnerWrites, Step::SecondWrites];
    for (is_conditional, deletes) in iproduct!([false, true], [false, true]) {
        let orders = steps.into_iter().permutations(steps.len());
        assert!(orders.filter(|steps| check(steps, is_conditional, deletes)).count() > 0);
    }
}
