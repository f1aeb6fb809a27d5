//! More proposals, requests and objections than their lists hold (R6, R12).

use kinfold_core::*;

use crate::world::*;

#[test]
fn twelve_proposals_that_split_the_last_three_guardians_block_no_removal() {
    let (mut world, devices) = (World::unfounded(0, |_| {}), [OWNER, SECOND, SPARE[0]]);
    world.journal = world.found(OWNER, &devices[1..], &GUARDIANS, 0);
    world.only(&Vec::from_iter(0..PHONES));
    world.run_for(60_000);
    for (device, guardian) in devices.into_iter().zip([2, 3, 4]) {
        world.only(&[]);
        world.only(&[device, guardian]);
        for _ in 0..4 {
            let rotation = world.propose(device, Operation::Rotate);
            world.run_for(60_000);
            assert!(matches!(world.operation(device, rotation), OperationState::Proposed(_)));
            world.call(device, |node| node.cancel(rotation)).unwrap();
        }
    }
    for (device, guardian) in devices.into_iter().zip([3, 4, 2]) {
        world.only(&[]);
        world.only(&[device, guardian]);
        world.run_for(60_000);
    }
    world.only(&[]);
    let removal = world.propose(OWNER, Operation::RemoveDevice(world.peers[SECOND].key));
    world.only(&[OWNER, 2, 3, 4]);
    world.run_for(600_000);
    assert!(world.done(OWNER, removal), "{:?}", world.operation(OWNER, removal));
}

/// A new phone hands its request to `guardian`.
fn ask_anew(world: &mut World, guardian: usize) -> Request {
    let journal = world.journal;
    let link = world.call(guardian, |node| node.recovery_link(journal)).unwrap();
    let (_, request) = world.call(SPARE[0], |node| node.recover(&link)).unwrap();
    world.call(SPARE[0], Node::abandon_identity).unwrap();
    world.call(guardian, |node| node.hand_request(&request)).unwrap();
    request
}

fn question(world: &mut World, phone: usize, request: &Request) -> Question {
    let asked = world.call(phone, Node::questions).unwrap();
    asked.into_iter().find(|it| it.id == request.id()).unwrap()
}

#[test]
fn later_requests_push_out_no_guardians_no() {
    let mut world = World::new(1);
    let (journal, first) = (world.journal, ask_anew(&mut world, 3));
    world.run();
    world.call(2, |node| node.answer(journal, first.id(), false)).unwrap();
    for _ in 0..40 {
        let later = ask_anew(&mut world, 2);
        world.call(2, |node| node.answer(journal, later.id(), false)).unwrap();
    }
    assert_eq!(question(&mut world, 2, &first).answer, Answer::Declined);
    world.call(2, |node| node.hand_request(&first)).unwrap();
    assert_eq!(question(&mut world, 2, &first).answer, Answer::Declined);
    world.approve(2, &first);
    assert_eq!(question(&mut world, 2, &first).answer, Answer::Approved);
}

#[test]
fn a_full_list_refuses_an_objection_but_takes_a_cancel_and_drops_none() {
    let mut world = World::new(1);
    let mut taken = Vec::new();
    for guardian in [2, 3].repeat(10) {
        let request = ask_anew(&mut world, guardian);
        world.run();
        match world.call(OWNER, |node| node.object(request.id())) {
            Ok(()) => taken.push(request),
            Err(error) => assert!(matches!(error, Error::Refused(_)) && taken.len() > 10),
        }
    }
    let deletion = world.propose(SECOND, Operation::Delete);
    world.run();
    let asked = world.call(OWNER, Node::questions).unwrap();
    let asked = asked.iter().find(|it| it.subject == Subject::Deletion).unwrap();
    world.call(OWNER, |node| node.object(asked.id)).unwrap();
    world.run_for(60_000);
    assert!(matches!(world.operation(SECOND, deletion), OperationState::Refused(_)));
    for request in &taken {
        assert_eq!(question(&mut world, 4, request).objections, ["phone-0"]);
    }
}
