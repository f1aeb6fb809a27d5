//! A thief who uses up all the logs and bytes that replicas will give, and the recovery after it.

use super::*;
use crate::fact::Base;
use crate::journal::Cut;
use crate::limits::{HEADS_MAX, SEAT_BRANCHES_MAX, STATEMENT_BYTES_MAX};
use crate::statement::Stance;

const GUARDIANS: usize = 5;
const FROM_DEVICE: Admission = Admission { from: Giver::Other, ..Admission::UNLIMITED };

/// Honest guardians and then relays, and the one device that is in use.
struct Holders {
    people: People,
    replicas: Vec<Replica>,
    secret: SigningSecret,
    serial: u32,
}

#[test]
fn a_thief_who_gives_each_replica_other_logs_from_seat_after_seat_cannot_block_a_recovery() {
    let mut holders = Holders::new(GUARDIANS + 2);
    for seats in [70, 2, 2] {
        for _ in 0..seats {
            for index in 0..holders.replicas.len() {
                while holders.start_log(index, FROM_DEVICE) == Verdict::Stored {}
            }
            holders.change_seat();
        }
        holders.recover(Admission::UNLIMITED);
    }
}

/// While honest closings wait for facts, a replica must take from a relay whatever may lead to them.
#[test]
#[should_panic(expected = "cannot close epoch")]
fn known_issue_a_thief_and_a_bad_relay_cannot_block_a_recovery() {
    let mut holders = Holders::new(3);
    (0..3).for_each(|index| _ = holders.start_log(index, FROM_DEVICE));
    holders.rotate_apart();
    for index in 0..3 {
        while holders.start_log(index, Admission::UNLIMITED) == Verdict::Stored {}
    }
    holders.spread();
    holders.recover(Admission::UNLIMITED);
}

/// Each wipe of a mailbox lets the thief fill it anew, and it passes all that on while closings wait.
#[test]
#[should_panic(expected = "cannot close epoch")]
fn known_issue_a_thief_who_fills_a_mailbox_after_each_of_many_wipes_cannot_block_a_recovery() {
    let mut holders = Holders::new(3);
    (0..3).for_each(|index| _ = holders.start_log(index, FROM_DEVICE));
    holders.rotate_apart();
    for _ in 0..HEADS_MAX / SEAT_BRANCHES_MAX {
        holders.replicas.push(holders.people.replica());
        while holders.start_log(3, FROM_DEVICE) == Verdict::Stored {}
        let mut mailbox = holders.replicas.remove(3);
        holders.replicas.iter_mut().for_each(|guardian| guardian.pull(&mut mailbox));
    }
    holders.spread();
    holders.recover(Admission::UNLIMITED);
}

#[test]
fn a_base_that_fits_nowhere_has_a_replacement_however_many_heads_the_closings_name() {
    let mut holders = Holders::new(4);
    let owed = Admission { owed: true, ..Admission::UNLIMITED };
    for count in [4].repeat(HEADS_MAX / 4).into_iter().chain([1]) {
        let fork = holders.first_fact(Vec::new(), Vec::new(), None);
        holders.replicas[..count].iter_mut().for_each(|replica| _ = replica.take(&fork, owed));
    }
    holders.rotate_apart();
    let theirs = holders.replicas[1].journal.tips();
    let Replica { rows, journal, .. } = &mut holders.replicas[0];
    let theirs = journal.find_held(rows, &theirs).unwrap().ancestors;
    let (base, parents) = journal.plan_base_within(rows, 1, &theirs).unwrap().expect("no plan");
    let base = holders.first_fact(Vec::new(), parents, Some(base));
    assert_eq!(holders.replicas[1].take(&base, owed), Verdict::Stored);
}

#[test]
fn a_lying_guardian_that_fills_every_replica_alike_leaves_a_recovery_its_logs() {
    let mut holders = Holders::new(3);
    let epoch = holders.epoch();
    let (proposal, _) = holders.people.propose(&epoch, Change::Rotate);
    let (mut fork, _) = holders.people.run(0, None, &[], &[0]);
    let never = Head { log: fork.log, seq: 9, fact: FactId([9; 32]) };
    holders.tell(&holders.people.closing(4, &epoch, &proposal, &[never]));
    for serial in 0..HEADS_MAX {
        fork.bodies = vec![FactBody::Held(serial.to_le_bytes().into())];
        holders.people.sign_run(&mut fork);
        holders.replicas.iter_mut().for_each(|replica| _ = replica.run(&fork));
    }
    holders.recover(Admission::UNLIMITED);
}

#[test]
fn a_thiefs_bases_do_not_use_up_the_room_for_a_recoverys_base() {
    let mut holders = Holders::new(GUARDIANS);
    let full = |holders: &Holders| Admission {
        room_bytes: 0,
        reserve_bytes: (4 * STATEMENT_BYTES_MAX as u64)
            .saturating_sub(holders.replicas[0].journal.root.bytes),
        ..FROM_DEVICE
    };
    holders.change_seat();
    for bytes in (6..20).rev().flat_map(|shift| [1 << shift; 7]) {
        let (base, terms) = (holders.base(vec![0; bytes]), full(&holders));
        holders.replicas.iter_mut().for_each(|replica| _ = replica.take(&base, terms));
    }
    holders.recover(full(&holders));
}

impl Holders {
    fn new(count: usize) -> Self {
        let people = People::new(1);
        let replicas = (0..count).map(|_| people.replica()).collect();
        Self { people, replicas, secret: People::new(1).secrets.remove(0), serial: 0 }
    }

    fn epoch(&self) -> Epoch {
        self.replicas[0].journal.epoch.clone()
    }

    fn tell(&mut self, statement: &Statement) {
        self.replicas.iter_mut().for_each(|replica| _ = replica.statement(statement));
    }

    fn new_secret(&mut self) -> SigningSecret {
        self.serial += 1;
        SigningSecret::from_bytes(Hash::of("secret", &self.serial).0)
    }

    /// The first fact of a log of the device, which no other call gives.
    fn first_fact(&mut self, body: Vec<u8>, parents: Vec<Head>, base: Option<Base>) -> Run {
        self.serial += 1;
        let seat = self.epoch().device(SeatKey(self.secret.public())).unwrap().number;
        let log = LogId { seat, stream: 0, lane: Lane::Main };
        let bodies = vec![FactBody::Held([&self.serial.to_le_bytes(), &body[..]].concat())];
        let mut run = Run { log, parents, base, bodies, ..self.people.run(0, None, &[], &[0]).0 };
        let head = Head { log, seq: 1, fact: run.ids(self.people.id)[0] };
        run.signature = self.secret.sign(&head.digest(self.people.id));
        run
    }

    fn start_log(&mut self, replica: usize, terms: Admission) -> Verdict {
        let run = self.first_fact(Vec::new(), Vec::new(), None);
        self.replicas[replica].take(&run, terms)
    }

    fn base(&mut self, body: Vec<u8>) -> Run {
        let Replica { rows, journal, .. } = &mut self.replicas[0];
        let epoch = journal.epoch.number;
        let closings = journal.take_over(rows, epoch).unwrap().expect("it cannot take over");
        let parents = journal.base_parents(rows, &closings, 0).unwrap();
        self.first_fact(body, parents, Some(Base { epoch, closings }))
    }

    /// Each guardian closes on all that it holds, and then everyone offers everyone everything.
    fn commit(&mut self, proposal: &Proposal) {
        let epoch = self.epoch();
        let guardians = self.replicas.iter_mut().take(GUARDIANS).enumerate();
        let closings = guardians.map(|(index, Replica { rows, journal, .. })| {
            let taken_over = journal.take_over(rows, epoch.number).unwrap().is_some();
            assert!(taken_over, "guardian {index} cannot close epoch {}", epoch.number);
            self.people.closing(index, &epoch, proposal, &journal.tips())
        });
        Vec::from_iter(closings).iter().for_each(|closing| self.tell(closing));
        assert_eq!(self.epoch().number, epoch.number + 1);
        self.spread();
    }

    /// Each guardian closes a rotation on what it holds, and gets no other's facts.
    fn rotate_apart(&mut self) {
        let epoch = self.epoch();
        let (proposal, proposed) = self.people.propose(&epoch, Change::Rotate);
        self.tell(&proposed);
        for index in 0..self.replicas.len() {
            let tips = self.replicas[index].journal.tips();
            self.tell(&self.people.closing(index, &epoch, &proposal, &tips));
        }
        assert_eq!(self.epoch().number, 1);
    }

    fn spread(&mut self) {
        // The relays go first, while the closings still wait and would let their forks in.
        for from in (0..self.replicas.len()).rev() {
            let mut sender = self.replicas.remove(from);
            self.replicas.iter_mut().for_each(|replica| replica.pull(&mut sender));
            self.replicas.insert(from, sender);
        }
    }

    fn change_seat(&mut self) {
        let (epoch, proposer, next) =
            (self.epoch(), SeatKey(self.secret.public()), self.new_secret());
        let seat = Seat { card: epoch.device(proposer).unwrap().seat.card.clone(), ..seat(&next) };
        let change = Change::SeatDevice(seat.clone(), next.sign(&seat.consent(self.people.id)));
        let proposal =
            Proposal { prior: epoch.state, motion: Motion::Change { proposer, nonce: 0, change } };
        let body = Body::Proposal(Box::new(proposal.clone()));
        self.tell(
            &Statement::new(proposer, epoch.number, 1, body).sign(self.people.id, &self.secret),
        );
        self.commit(&proposal);
        self.secret = next;
    }

    /// Recovers to a new device, and requires every replica to take its base and a second log.
    fn recover(&mut self, terms: Admission) {
        let epoch = self.epoch();
        self.secret = self.new_secret();
        let request = self.people.request(&epoch, &self.secret);
        let stance = Stance { requests: vec![(request.clone(), Some(true))], ..Stance::default() };
        self.tell(&self.people.say(DEVICES, 0, epoch.number + 1, Body::Stance(stance)));
        self.commit(&Proposal { prior: epoch.state, motion: Motion::Recover(request) });

        let (base, save) = (self.base(Vec::new()), self.first_fact(vec![1], Vec::new(), None));
        for replica in &mut self.replicas {
            assert_eq!(replica.take(&base, terms), Verdict::Stored);
            assert_eq!(replica.take(&save, FROM_DEVICE), Verdict::Stored);
        }
    }
}

impl Replica {
    fn pull(&mut self, from: &mut Replica) {
        let (mut theirs, tips) = (Cut::default(), self.journal.tips());
        let shared = from.journal.branches().filter(|(_, b)| tips.binary_search(&b.tip).is_ok());
        shared.for_each(|(tip, _)| _ = theirs.raise(tip));
        for run in super::runs_for(&from.journal, &mut from.rows, &mut theirs) {
            self.run(&run);
        }
    }
}
