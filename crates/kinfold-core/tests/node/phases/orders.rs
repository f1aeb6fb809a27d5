//! One phone creates, accepts, recovers, abandons and resigns in any order, with no fault. What is
//! refused must have cost nothing, and the owner must never count on a key that the phone has erased.

use itertools::Itertools;
use kinfold_core::*;
use proptest::sample::select;

use self::Step::*;
use super::walks::{cancel_all, search, set_holders};
use super::{NEW, accept};
use crate::consent::deal;
use crate::deletion::pass_days;
use crate::world::*;

const WARD: usize = SPARE[1];
const OTHERS: [usize; 6] = [OWNER, 2, 3, 4, 5, 6];
const ALL: [usize; 8] = [OWNER, 2, 3, 4, 5, 6, NEW, WARD];

#[derive(Clone, Copy, Debug)]
enum Step {
    Create,
    /// The phone accepts, and the owner queues its seat.
    Accept(Role),
    /// It accepts a device's seat in another identity, whose owner never uses that.
    AcceptElsewhere,
    Recover,
    /// With a link from before the last guardian change.
    RecoverTooLate,
    Cancel,
    Abandon,
    Resign,
    Drop,
    /// The phone wakes alone.
    Wake,
    /// The owner and her guardians do all that they can without the phone.
    OthersWake,
}

#[rustfmt::skip]
const STEPS: &[Step] = &[
    Create, Accept(Role::Device), Accept(Role::Guardian), Accept(Role::Friend), AcceptElsewhere,
    Recover, RecoverTooLate, Cancel, Abandon, Resign, Drop, Wake, Wake, OthersWake,
];

struct Walk {
    world: World,
    /// Another identity, which the phone guards throughout.
    ward: JournalId,
    old_link: RecoveryLink,
    /// The requests that the phone's user has not given up.
    requests: Vec<(OperationId, Request)>,
    /// The owner's last addition of it as a device, unless its user has given that seat up.
    accepted: Option<OperationId>,
    /// Whether it has been a device of the owner, which a later seat may remove.
    was_device: bool,
}

impl Walk {
    /// A phone that `had_identity` has noted its ward there, and has then deleted that identity.
    fn new(had_identity: bool) -> Self {
        let mut world = World::unfounded(1, |_| {});
        let journal = world.found(OWNER, &[], &GUARDIANS, 0);
        let ward = world.found(WARD, &[], &[NEW, 3, 4, 5, 6], 0);
        world.journal = journal;
        world.put(OWNER, "note", b"hello");
        world.only(&ALL);
        let old_link = world.call(2, |node| node.recovery_link(journal)).unwrap();
        deal(&mut world, OWNER);
        if had_identity {
            let own = world.found(NEW, &[], &GUARDIANS, 0);
            world.run();
            crate::consent::agree(&mut world, NEW, Operation::Delete);
            pass_days(&mut world, 31, &ALL);
            assert_eq!(world.call(NEW, |node| node.status(own)).unwrap().phase, Phase::Deleted);
        }
        world.only(&[]);
        let (requests, accepted, was_device) = Default::default();
        Self { world, ward, old_link, requests, accepted, was_device }
    }

    fn take(&mut self, step: Step) {
        let before = self.shown();
        if let Err(error) = self.try_step(step) {
            assert_eq!(self.shown(), before, "{step:?} failed, and took effect: {error}");
        }
        self.was_device |= self.member().is_some_and(|it| it.role == Role::Device);
    }

    fn try_step(&mut self, step: Step) -> Result<()> {
        let (journal, key) = (self.world.journal, self.world.peers[NEW].key);
        let world = &mut self.world;
        match step {
            Create => drop(world.call(NEW, Node::create_identity)?),
            Accept(role) => {
                let acceptance = accept(world, NEW, role)?;
                world.call(OWNER, |node| node.admit(&acceptance)).unwrap();
                let operation = match role {
                    Role::Device => Operation::AddDevice(key),
                    _ => set_holders(world, Some(role)),
                };
                // An operation that is queued may have used this very seat.
                let queued = world.call(OWNER, |node| node.propose(operation));
                self.accepted = queued.ok().filter(|_| role == Role::Device);
            }
            AcceptElsewhere => {
                if world.own(SECOND).is_none() {
                    world.call(SECOND, Node::create_identity).unwrap();
                }
                let invitation = world.call(SECOND, |node| node.invite(Role::Device)).unwrap();
                world.call(NEW, |node| node.accept(&invitation))?;
            }
            Recover | RecoverTooLate => {
                let link = match step {
                    Recover => world.call(2, |node| node.recovery_link(journal)).unwrap(),
                    _ => self.old_link.clone(),
                };
                let (id, request) = world.call(NEW, |node| node.recover(&link))?;
                let state = world.operation(NEW, id);
                assert!(!matches!(state, OperationState::Refused(_)), "at once: {state:?}");
                self.requests.push((id, request));
            }
            Cancel => {
                cancel_all(world, NEW);
                self.requests.clear();
            }
            Abandon => {
                world.call(NEW, Node::abandon_identity)?;
                self.requests.clear();
            }
            Resign => world.call(NEW, |node| node.resign(journal))?,
            Drop => world.call(NEW, |node| node.resign_and_drop(journal))?,
            Wake => self.wake(&[NEW]),
            OthersWake => self.wake(&OTHERS),
        }
        self.accepted.take_if(|_| self.world.own(NEW) != Some(journal));
        Ok(())
    }

    fn wake(&mut self, phones: &[usize]) {
        self.world.only(phones);
        self.world.approve_all(&GUARDIANS);
        self.world.run_for(20_000);
        self.world.only(&[]);
    }

    /// All that the phone's user can see of its identities.
    fn shown(&mut self) -> String {
        let journals = [Some(self.world.journal), Some(self.ward), self.world.own(NEW)];
        let phases = journals.map(|id| Some((id?, self.phase(id?))));
        format!("{phases:?} {:?}", self.world.call(NEW, |node| Ok(node.operations())))
    }

    fn phase(&mut self, journal: JournalId) -> Option<Phase> {
        self.world.call(NEW, |node| node.status(journal)).ok().map(|status| status.phase)
    }

    /// The phone, as the owner lists it.
    fn member(&mut self) -> Option<Member> {
        let key = self.world.peers[NEW].key;
        self.world.status(OWNER).members.into_iter().find(|it| it.phone == key)
    }

    /// Each of the owner's operations ends with no wait, and each seat works or is known not to.
    fn assert_seats_settle(&mut self) {
        let is_open = |it: &(_, OperationState)| {
            !matches!(it.1, OperationState::Done(_) | OperationState::Refused(_))
        };
        let operations = |world: &mut World| world.call(OWNER, |it| Ok(it.operations())).unwrap();
        let open = operations(&mut self.world).iter().filter(|it| is_open(it)).count();
        for _ in 0..open + 1 {
            self.wake(&ALL);
        }
        let operations = operations(&mut self.world);
        assert!(!operations.iter().any(is_open), "{operations:?}");
        let phase = self.phase(self.world.journal);
        // A friend promises nothing, and leaves without a word.
        if let Some(member) = self.member().filter(|it| it.role != Role::Friend) {
            let works = matches!(phase, Some(Phase::Active | Phase::Recovering));
            assert!(works || member.trouble.is_some(), "{phase:?}, and listed with no trouble");
            let is_added = self.accepted.is_some_and(|id| self.world.done(OWNER, id));
            assert!(works || !is_added, "{phase:?}, though it has given nothing up");
            self.was_device |= member.role == Role::Device;
        }
    }

    /// The guardians say yes to each request. It then is done if it has won, and else refused.
    fn assert_requests_end(&mut self) {
        for (id, request) in self.requests.clone() {
            for guardian in GUARDIANS {
                if let Ok(question) = self.world.call(guardian, |it| it.hand_request(&request)) {
                    _ = self
                        .world
                        .call(guardian, |it| it.answer(request.journal(), question, true));
                }
            }
            self.wake(&ALL);
            let has_won = self.world.status(OWNER).phase == Phase::Removed;
            match self.world.operation(NEW, id) {
                OperationState::Done(_) if has_won => {
                    return assert_eq!(self.world.settled(NEW, "note"), [b"hello"]);
                }
                OperationState::Refused(_) if !has_won => {}
                state => panic!("{state:?}, and it has won: {has_won}"),
            }
        }
    }

    fn assert_guards_its_ward(&mut self) {
        let ward = self.ward;
        let members = self.world.call(WARD, |node| node.status(ward)).unwrap().members;
        let phone = members.iter().find(|it| it.phone == self.world.peers[NEW].key).unwrap();
        assert_eq!((phone.trouble, self.phase(ward)), (None, Some(Phase::Active)));
    }
}

fn walk(had_identity: bool, steps: &[Step]) -> Walk {
    let mut walk = Walk::new(had_identity);
    steps.iter().for_each(|step| walk.take(*step));
    walk.assert_seats_settle();
    let was_device = walk.was_device;
    if !was_device {
        walk.assert_guards_its_ward();
    }
    walk.assert_requests_end();
    if !was_device {
        walk.assert_guards_its_ward();
    }
    walk
}

#[test]
fn the_first_recovery_on_a_phone_that_had_another_identity_is_done() {
    for (had_identity, first) in [(false, Create), (false, AcceptElsewhere), (true, Wake)] {
        let walk = walk(had_identity, &[first, Recover]);
        assert!(walk.world.done(NEW, walk.requests[0].0));
    }
}

#[test]
fn a_refused_recovery_keeps_the_seat_that_the_phone_had_accepted() {
    let mut walk = walk(false, &[Accept(Role::Device), RecoverTooLate, Wake]);
    assert_eq!(walk.world.settled(NEW, "note"), [b"hello"]);
}

#[test]
fn a_refused_recovery_keeps_the_key_of_a_cancelled_request_that_can_still_win() {
    let mut walk = Walk::new(false);
    walk.take(Recover);
    let (_, request) = walk.requests[0].clone();
    [Cancel, RecoverTooLate, Wake].into_iter().for_each(|step| walk.take(step));
    GUARDIANS.iter().for_each(|guardian| walk.world.approve(*guardian, &request));
    walk.wake(&ALL);
    assert_eq!(walk.world.settled(NEW, "note"), [b"hello"]);
}

#[test]
fn a_refused_recovery_revokes_no_seat_that_an_earlier_identity_had_noted() {
    walk(true, &[RecoverTooLate, Wake, RecoverTooLate, Wake]);
}

#[test]
fn a_removed_device_still_shows_its_data_once_its_recovery_has_lost() {
    let mut world = World::new(1);
    world.put(OWNER, "note", b"hello");
    world.run();
    world.propose(OWNER, Operation::RemoveDevice(world.peers[SECOND].key));
    world.run();
    let lost = world.recover(SECOND, &[2]);
    world.recover(NEW, &GUARDIANS);
    world.run();
    assert!(matches!(world.operation(SECOND, lost), OperationState::Refused(_)));
    assert_eq!(world.settled(SECOND, "note"), [b"hello"]);
}

#[test]
fn a_removed_device_shows_its_data_once_it_has_cancelled_its_recovery_which_may_yet_win() {
    let mut world = World::new(1);
    world.put(OWNER, "note", b"hello");
    world.run();
    world.propose(OWNER, Operation::RemoveDevice(world.peers[SECOND].key));
    world.run();
    world.put(OWNER, "later", b"hello");
    let journal = world.journal;
    let link = world.call(2, |node| node.recovery_link(journal)).unwrap();
    let (_, request) = world.call(SECOND, |node| node.recover(&link)).unwrap();
    cancel_all(&mut world, SECOND);
    world.run();
    assert_eq!(world.status(SECOND).phase, Phase::Removed);
    assert_eq!(world.settled(SECOND, "note"), [b"hello"]);
    GUARDIANS.iter().for_each(|guardian| world.approve(*guardian, &request));
    world.run_for(60_000);
    world.wake(&[SECOND]);
    world.run_for(60_000);
    assert_eq!(world.status(SECOND).phase, Phase::Active);
    assert_eq!(world.settled(SECOND, "later"), [b"hello"]);
}

#[test]
fn a_device_of_the_genesis_works_though_it_has_asked_twice_to_recover() {
    let mut world = World::unfounded(1, |_| {});
    world.only(&OTHERS);
    let journal = world.found(OWNER, &[SECOND], &GUARDIANS, 0);
    world.journal = journal;
    world.put(OWNER, "note", b"hello");
    world.run();
    for _ in 0..2 {
        let link = world.call(2, |node| node.recovery_link(journal)).unwrap();
        world.call(SECOND, |node| node.recover(&link)).unwrap();
        cancel_all(&mut world, SECOND);
    }
    world.only(&ROSTER);
    world.run_for(60_000);
    assert_eq!(world.get(SECOND, "note", Scope::Settled), Ok(vec![b"hello".into()]));
}

#[test]
fn a_link_that_the_phone_knows_to_be_outdated_changes_nothing() {
    let walk = walk(false, &[RecoverTooLate, Wake, AcceptElsewhere, RecoverTooLate]);
    assert_eq!(walk.world.own(NEW), walk.world.own(SECOND));
}

#[test]
fn no_change_waits_for_a_newcomer_that_has_dropped_its_seat_whatever_it_does_next() {
    let nexts: [&[Step]; 4] = [
        &[Accept(Role::Device)],
        &[Accept(Role::Device), Abandon],
        &[RecoverTooLate, Wake],
        &[Accept(Role::Friend), Resign],
    ];
    for next in nexts {
        walk(false, &[&[Accept(Role::Guardian), Wake, Drop, Wake][..], next].concat());
    }
}

#[test]
fn the_owner_is_told_of_a_device_that_gave_up_its_seat_before_it_got_it() {
    for step in [Abandon, Create, AcceptElsewhere] {
        let member = walk(false, &[Accept(Role::Device), step]).member().unwrap();
        assert_eq!(member.trouble, Some(Trouble::SeatLost));
    }
}

#[test]
fn every_order_of_create_accept_recover_and_abandon_ends_well() {
    for steps in [Create, Accept(Role::Device), Recover, Abandon].into_iter().permutations(4) {
        walk(false, &steps);
    }
}

#[test]
fn any_calls_and_wakes_end_well() {
    let walks = (proptest::bool::weighted(0.2), proptest::collection::vec(select(STEPS), 2..10));
    search(&walks, |(had_identity, steps)| drop(walk(had_identity, &steps)));
}
