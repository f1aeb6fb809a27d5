//! A search for traps. A phone and the people around it act in any order, and then it must find
//! each way out. A walk that fails is shrunk to the steps that matter.

use std::cell::RefCell;
use std::collections::BTreeSet;

use kinfold_core::memory::Snapshot;
use kinfold_core::*;
use proptest::sample::select;
use proptest::strategy::Strategy;
use proptest::test_runner::{self, RngAlgorithm, TestRng, TestRunner};

use self::Step::*;
use super::{NEW, accept};
use crate::world::*;

const WARD: usize = SPARE[1];
const OTHERS: [usize; 6] = [OWNER, 2, 3, 4, 5, 6];

/// A step that is refused changes nothing, and the walk goes on.
#[derive(Clone, Copy, Debug)]
enum Step {
    /// The phone accepts, and the owner never hears of that.
    Accept(Role),
    /// The phone accepts, and the owner admits it and asks for its seat.
    Offer(Role),
    /// The same, and the guardians say yes.
    Join(Role),
    /// The guardians answer all that is open, and the owner cancels what they decline.
    Vote(bool),
    Remove,
    Resign,
    AskToRecover,
    Object,
    Cancel,
    Abandon,
    Create,
    Save,
    /// The phone goes offline, or online again.
    Toggle,
    BackUp,
    PutBackData,
    PutBackAll,
    Wipe,
    DeleteIdentity,
}

#[derive(Clone, Copy, Debug)]
enum Exit {
    Seat(Role),
    Recover,
    StartOver,
}

#[rustfmt::skip]
const STEPS: &[Step] = &[
    Accept(Role::Device), Accept(Role::Guardian), Accept(Role::Friend), Offer(Role::Device),
    Offer(Role::Guardian), Join(Role::Device), Join(Role::Guardian), Join(Role::Friend),
    Vote(true), Vote(false), Remove, Remove, Resign, AskToRecover, Object, Cancel, Abandon, Create,
    Save, Toggle, BackUp, PutBackData, PutBackAll, Wipe,
];
const EXITS: &[Exit] =
    &[Exit::Seat(Role::Device), Exit::Seat(Role::Guardian), Exit::Recover, Exit::StartOver];

struct Walk {
    world: World,
    /// Another identity, which the phone guards.
    ward: JournalId,
    /// Whether something has happened that rightly ends that seat.
    may_lose_ward: bool,
    is_online: bool,
    backup: Snapshot,
    phases: BTreeSet<String>,
}

impl Walk {
    fn new() -> Self {
        let mut world = World::unfounded(1, |_| {});
        world.journal = world.found(OWNER, &[], &GUARDIANS, 0);
        let ward = world.found(WARD, &[], &[NEW, 3, 4, 5, 6], 0);
        world.put(OWNER, "note", b"hello");
        world.only(&[&OTHERS[..], &[NEW, WARD]].concat());
        world.set_online(WARD, false);
        let (backup, phases) = (world.peers[NEW].disk.snapshot(), BTreeSet::new());
        Self { world, ward, may_lose_ward: false, is_online: true, backup, phases }
    }

    fn take(&mut self, step: Step) {
        _ = self.try_step(step);
        self.world.set_online(NEW, self.is_online);
        self.world.run();
        if self.is_online {
            self.assert_catches_up();
        }
        let phase = self.world.own(NEW).and_then(|own| self.phase(own));
        let phases = phase.into_iter().chain(self.phase(self.world.journal));
        self.phases.extend(phases.map(|it| format!("{it:?}")));
    }

    fn try_step(&mut self, step: Step) -> Result<()> {
        let (journal, key) = (self.world.journal, self.world.peers[NEW].key);
        let world = &mut self.world;
        match step {
            Accept(role) => drop(accept(world, NEW, role)?),
            Offer(role) => {
                let acceptance = accept(world, NEW, role)?;
                world.call(OWNER, |node| node.admit(&acceptance))?;
                let operation = match role {
                    Role::Device => Operation::AddDevice(key),
                    _ => set_holders(world, Some(role)),
                };
                // A new seat takes the place of the old one, and ends those that it held for others.
                self.may_lose_ward |= seat(world) == Some(Role::Device);
                world.call(OWNER, |node| node.propose(operation))?;
            }
            Join(role) => {
                self.try_step(Offer(role))?;
                self.world.run();
                self.try_step(Vote(true))?;
            }
            Vote(yes) => {
                for guardian in GUARDIANS {
                    for question in world.call(guardian, Node::questions)? {
                        // A recovery that wins leaves no owner to go on with.
                        let yes = yes && (question.subject != Subject::Recovery || guardian < 4);
                        _ = world.call(guardian, |node| node.answer(journal, question.id, yes));
                    }
                }
                if !yes {
                    world.run();
                    cancel_all(world, OWNER);
                }
            }
            Remove => {
                let operation = match seat(world) {
                    None => return Ok(()),
                    Some(Role::Device) => Operation::RemoveDevice(key),
                    Some(_) => set_holders(world, None),
                };
                self.may_lose_ward |= matches!(operation, Operation::RemoveDevice(_));
                world.call(OWNER, |node| node.propose(operation))?;
                world.run();
                self.try_step(Vote(true))?;
            }
            Resign => world.call(NEW, |node| node.resign(journal))?,
            AskToRecover => {
                let link = world.call(2, |node| node.recovery_link(journal))?;
                let (_, request) = world.call(NEW, |node| node.recover(&link))?;
                for guardian in GUARDIANS {
                    world.call(guardian, |node| node.hand_request(&request))?;
                }
            }
            Object => {
                for question in world.call(OWNER, Node::questions)? {
                    world.call(OWNER, |node| node.object(question.id))?;
                }
            }
            Cancel => cancel_all(world, NEW),
            Abandon => world.call(NEW, Node::abandon_identity)?,
            Create => drop(world.call(NEW, Node::create_identity)?),
            Save => drop(world.call(NEW, |node| node.put(&"mine".into(), b"text"))?),
            Toggle => self.is_online = !self.is_online,
            BackUp => self.backup = world.peers[NEW].disk.snapshot(),
            PutBackData | PutBackAll | Wipe => {
                let disk = &world.peers[NEW].disk;
                match step {
                    PutBackData => disk.restore_data(&self.backup),
                    PutBackAll => disk.restore_everything(&self.backup),
                    _ => disk.wipe(),
                }
                self.may_lose_ward |= matches!(step, PutBackAll);
                world.restart(NEW);
            }
            DeleteIdentity => {
                world.propose(OWNER, Operation::Delete);
                world.run();
                world.approve_all(&GUARDIANS);
                world.run();
                self.pass_month();
            }
        }
        Ok(())
    }

    fn pass_month(&mut self) {
        crate::deletion::pass_days(&mut self.world, 31, &[&OTHERS[..], &[NEW]].concat());
    }

    fn phase(&mut self, journal: JournalId) -> Option<Phase> {
        self.world.call(NEW, |node| node.status(journal)).ok().map(|status| status.phase)
    }

    /// Everyone is online, so nothing is left to wait for.
    fn assert_catches_up(&mut self) {
        let mut left = Vec::new();
        for _ in 0..2 {
            self.world.set_online(NEW, false);
            self.world.set_online(NEW, true);
            self.world.run();
            left = self.world.call(NEW, |node| Ok(node.outcome().shortfalls)).unwrap();
            // No relay knows a draft that has lost its key.
            let due = (Cause::Denied, Some(Phase::SeatLost));
            left.retain(|it| it.journals.iter().any(|id| (it.cause, self.phase(*id)) != due));
            if left.is_empty() {
                break;
            }
        }
        let phase = self.phase(self.world.journal);
        assert!(left.is_empty() && phase != Some(Phase::CatchingUp), "{phase:?} {left:?}");
    }

    /// Gives up whatever stands in the way of `step`. It is never told to wait, as all are online.
    fn insist(&mut self, step: Step) {
        let Err(refusal) = self.try_step(step) else { return };
        assert!(matches!(refusal, Error::Refused(_)), "{refusal}");
        self.take(Resign);
        self.take(Abandon);
        if self.try_step(step).is_err() {
            // A guardian that may have a seat stays until it is told to drop its copy.
            let journal = self.world.journal;
            self.world.call(NEW, |node| node.resign_and_drop(journal)).unwrap();
            self.pass_month();
            self.try_step(step).unwrap();
        }
    }

    /// Does only what the manual says: ends what is open, gives up the seat, and takes the new one.
    fn leave(&mut self, exit: Exit) {
        let journal = self.world.journal;
        self.is_online = true;
        cancel_all(&mut self.world, OWNER);
        self.take(Cancel);
        // A change that was cancelled too late may yet seat it.
        (0..2).for_each(|_| self.take(Remove));
        match exit {
            Exit::Seat(role) => {
                self.insist(Accept(role));
                self.try_step(Join(role)).unwrap();
                self.take(Save);
                let (phase, status) = (self.phase(journal), self.world.status(OWNER));
                let operations = self.world.call(OWNER, |node| Ok(node.operations()));
                assert_eq!(
                    (phase, seat(&mut self.world)),
                    (Some(Phase::Active), Some(role)),
                    "{operations:?}"
                );
                assert!(status.members.iter().all(|it| !it.needs_seat), "{:?}", status.members);
                assert_eq!(status.pending_facts, 0);
                self.world.assert_equal(&[OWNER, NEW]);
                if role == Role::Device {
                    assert_eq!(self.world.settled(NEW, "note"), [b"hello"]);
                }
            }
            Exit::Recover => {
                self.insist(AskToRecover);
                let recovery = self.world.recover(NEW, &GUARDIANS);
                self.world.run();
                assert!(
                    self.world.done(NEW, recovery),
                    "{:?}",
                    self.world.operation(NEW, recovery)
                );
                assert_eq!(self.world.settled(NEW, "note"), [b"hello"]);
            }
            Exit::StartOver => {
                self.take(Abandon);
                let own = self.world.call(NEW, Node::create_identity).unwrap();
                self.world.found(NEW, &[], &GUARDIANS, 0);
                let save = self.world.put(NEW, "note", b"anew");
                self.world.run();
                assert!(self.phase(own) == Some(Phase::Active) && self.world.acked(NEW, save));
            }
        }
        assert!(self.may_lose_ward || self.phase(self.ward) == Some(Phase::Active));
    }
}

/// The phone's role in the owner's roster.
fn seat(world: &mut World) -> Option<Role> {
    let members = world.status(OWNER).members;
    members.iter().find(|it| it.phone == world.peers[NEW].key).map(|it| it.role)
}

/// The five guardians, and the phone in `role`.
pub fn set_holders(world: &World, role: Option<Role>) -> Operation {
    let phone = |wanted| Vec::from_iter((role == Some(wanted)).then_some(world.peers[NEW].key));
    let guardians = [&GUARDIANS.map(|it| world.peers[it].key)[..], &phone(Role::Guardian)].concat();
    let threshold = guardians.len() as u8 / 2 + 1;
    Operation::SetHolders(Holders { guardians, friends: phone(Role::Friend), threshold, wait_s: 0 })
}

pub fn cancel_all(world: &mut World, phone: usize) {
    for (id, _) in world.call(phone, |node| Ok(node.operations())).unwrap() {
        _ = world.call(phone, |node| node.cancel(id));
    }
}

/// Returns the phases that the phone went through.
fn walk(steps: &[Step], exit: Exit) -> BTreeSet<String> {
    let mut walk = Walk::new();
    steps.iter().for_each(|step| walk.take(*step));
    walk.leave(exit);
    walk.phases
}

#[test]
fn a_restored_phone_whose_acceptance_is_never_used_does_not_wait_for_data() {
    let (device, guardian) = (Role::Device, Role::Guardian);
    for steps in [
        &[Offer(guardian), Vote(false), PutBackData][..],
        &[Join(device), Save, Accept(device), Remove, PutBackData],
        &[Join(device), Save, Toggle, Remove, Accept(device), Toggle, Wipe],
        &[Join(guardian), Remove, Accept(guardian)],
        &[Join(guardian), Accept(guardian), Remove, Wipe],
    ] {
        EXITS.iter().for_each(|exit| drop(walk(steps, *exit)));
    }
}

#[test]
fn a_phone_that_has_abandoned_an_invitation_can_accept_it_again() {
    walk(&[Accept(Role::Device), Abandon], Exit::Seat(Role::Device));
}

#[test]
fn a_guardian_that_accepts_again_and_resigns_is_not_said_to_have_lost_its_key() {
    let mut walk = Walk::new();
    for step in [Join(Role::Guardian), Toggle, Offer(Role::Guardian), Resign, Toggle] {
        walk.take(step);
    }
    let operations = walk.world.call(OWNER, |node| Ok(node.operations())).unwrap();
    let Some((_, OperationState::Refused(why))) = operations.iter().max_by_key(|it| it.0) else {
        panic!("{operations:?}")
    };
    assert!(why.contains("resigned"), "{why}");
}

/// Takes the same `walks` each time. `WALKS` and `WALKS_SEED` (0 to 255) make it search further.
pub fn search<Walks: Strategy>(walks: &Walks, walk: impl Fn(Walks::Value)) {
    let env = |name| std::env::var(name).ok().and_then(|it| it.parse::<u32>().ok());
    let config = test_runner::Config {
        cases: env("WALKS").unwrap_or(40),
        failure_persistence: None,
        ..Default::default()
    };
    let seed = [env("WALKS_SEED").unwrap_or(0) as u8; 32];
    let rng = TestRng::from_seed(RngAlgorithm::ChaCha, &seed);
    let found = TestRunner::new_with_rng(config, rng).run(walks, |it| {
        walk(it);
        Ok(())
    });
    found.unwrap_or_else(|trap| panic!("{trap}"));
}

#[test]
fn every_walk_has_a_way_out() {
    let walks = (proptest::collection::vec(select(STEPS), 1..14), select(EXITS));
    let phases = RefCell::new(BTreeSet::new());
    search(&walks, |(steps, exit)| {
        let seen = walk(&steps, exit);
        phases.borrow_mut().extend(seen);
    });
    let mut phases = phases.into_inner();
    phases
        .extend(walk(&[Join(Role::Device), Toggle, Wipe, Toggle, DeleteIdentity], Exit::StartOver));
    // All but `Halted`, which takes a guardian that lies.
    let all = "Active CatchingUp Deleted Draft Invited Recovering Removed SeatLost";
    assert_eq!(Vec::from_iter(phases).join(" "), all);
}
