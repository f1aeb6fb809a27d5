//! A device that has not heard of its own new key can still cancel, across a guardian change (R17).

use kinfold_core::*;

use super::closings::wipe_relays;
use super::leavers::{agree, propose_holders};
use crate::consent::say_second_yeses;
use crate::deletion::pass_days;
use crate::world::*;

const OTHERS: [usize; 6] = [OWNER, 2, 3, 4, 5, 6];

fn deal(world: &mut World) {
    let change = propose_holders(world, &GUARDIANS, &[], &[], 0);
    agree(world, &GUARDIANS);
    assert!(world.done(OWNER, change));
}

fn delete(world: &mut World) {
    world.propose(OWNER, Operation::Delete);
    agree(world, &GUARDIANS);
    assert!(world.status(2).deleting_s.is_some());
}

#[test]
fn a_cancel_by_an_old_key_holds_across_a_guardian_change() {
    for (steps, cancels) in itertools::iproduct!([[deal, delete], [delete, deal]], [false, true]) {
        let mut world = World::new(1);
        world.only(&[]);
        world.propose(SECOND, Operation::ReplaceKey);
        world.wake(&[SECOND]);
        pass_days(&mut world, 0, &OTHERS);
        steps.iter().for_each(|step| step(&mut world));
        pass_days(&mut world, 28, &[]);
        if cancels {
            wipe_relays(&mut world);
            world.propose(SECOND, Operation::CancelDeletion);
            world.wake(&[SECOND]);
        }
        [0, 31, 9].into_iter().for_each(|days| pass_days(&mut world, days, &GUARDIANS));
        let asked = world.call(2, Node::questions).unwrap().remove(0);
        assert_eq!((asked.subject, asked.devices[1].is_silent), (Subject::End, true));
        if cancels {
            say_second_yeses(&mut world);
        }
        pass_days(&mut world, 0, &ROSTER);
        assert_eq!(world.status(2).phase == Phase::Deleted, !cancels, "cancels: {cancels}");
    }
}
