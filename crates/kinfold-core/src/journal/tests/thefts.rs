//! A thief who uses up all the logs and bytes that replicas will give, and the recovery after it.

use super::*;
use crate::fact::Base;
use crate::journal::Cut;
use crate::limits::{
    GENERATION_BRANCHES_MAX, HEADS_MAX, Limits, SEAT_BRANCHES_MAX, SEAT_LOGS_MAX,
    STATEMENT_BYTES_MAX,
};
use crate::statement::Stance;
use crate::sync::Quota;

const GUARDIANS: usize = 5;
const FROM_DEVICE: Admission = Admission { from: Giver::Other, ..Admission::UNLIMITED };
const FROM_RELAY: Admission = Admission { from: Giver::Relay, ..Admission::UNLIMITED };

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

/// While honest closings wait for facts, a relay offers forks that may lead to them.
#[test]
fn a_thief_and_a_bad_relay_cannot_block_a_recovery() {
    for facts in [1, 3] {
        let mut holders = Holders::new(3);
        (0..3).for_each(|index| _ = holders.start_log_of(9, index, FROM_DEVICE));
        holders.rotate_apart();
        for index in 0..3 {
            while holders.start_log_of(facts, index, FROM_RELAY) == Verdict::Stored {}
        }
        holders.spread_through_a_mailbox();
        holders.recover(Admission::UNLIMITED);
    }
}

/// Each wipe of a mailbox lets the thief fill it anew, and it offers all that while closings wait.
#[test]
fn a_thief_who_fills_a_mailbox_after_each_of_many_wipes_cannot_block_a_recovery() {
    let mut holders = Holders::new(3);
    (0..3).for_each(|index| _ = holders.start_log(index, FROM_DEVICE));
    holders.rotate_apart();
    for _ in 0..HEADS_MAX / SEAT_BRANCHES_MAX {
        holders.replicas.push(holders.people.replica());
        while holders.start_log(3, FROM_DEVICE) == Verdict::Stored {}
        let mut mailbox = holders.replicas.remove(3);
        holders.replicas.iter_mut().for_each(|guardian| guardian.pull_proven(&mut mailbox));
    }
    holders.spread_through_a_mailbox();
    holders.recover(Admission::UNLIMITED);
}

#[test]
fn a_step_proves_nothing_unless_it_ends_with_a_proven_head() {
    let (people, mut holders) = (People::new(1), Holders::new(1));
    let (first, below) = people.run(1, None, &[], &[1, 2]);
    let (second, named) = people.run(0, None, &[below], &[3, 4]);
    let Replica { rows, journal, .. } = &mut holders.replicas[0];
    journal.prove_named(rows, &[named]).unwrap();
    let (longer, other) =
        (people.run(0, None, &[below], &[3, 4, 5]).0, people.run(0, None, &[], &[3, 4]).0);
    let moved = Run { first: 2, previous: named.fact, ..second.clone() };
    for step in [&first, &longer, &other, &moved] {
        journal.take_step(rows, step).unwrap();
        assert_eq!(journal.untraced(rows, &[]).unwrap(), [named]);
    }
    for (step, left) in [(second, &[below][..]), (first, &[])] {
        journal.take_step(rows, &step).unwrap();
        assert_eq!(journal.untraced(rows, &[]).unwrap(), left);
    }
}

#[test]
fn a_bad_relay_that_gives_a_tail_with_each_named_fact_cannot_block_a_recovery() {
    recover_after_junk(|people, before, body| vec![people.run(0, before, &[], &[body, 9]).0]);
}

/// The thief also signs each fact of a named fork `with_junk` after it, which a relay gives along.
fn recover_after_junk(with_junk: impl Fn(&People, Option<Head>, u8) -> Vec<Run>) {
    let (mut holders, mut offers) = (Holders::new(3), Vec::new());
    for (index, guardian) in (0..).zip(&mut holders.replicas) {
        let mut last = None;
        for _ in 0..HEADS_MAX * 2 / 3 {
            let (run, head) = holders.people.run(0, last, &[], &[index]);
            offers.extend(with_junk(&holders.people, last.replace(head), index));
            assert_eq!(guardian.take(&run, FROM_DEVICE), Verdict::Stored);
        }
    }
    holders.rotate_apart();
    let mut mailbox = holders.mailbox();
    for guardian in &mut holders.replicas {
        guardian.trace(&mut mailbox);
        offers.iter().for_each(|run| _ = guardian.take(run, FROM_RELAY));
    }
    holders.spread_through_a_mailbox();
    holders.recover(Admission::UNLIMITED);
}

/// No guardian sees a new branch, but together they have five times as many after each rotation.
#[test]
fn a_thief_who_has_each_log_go_on_differently_at_each_guardian_cannot_block_a_recovery() {
    let mut holders = Holders::new(GUARDIANS);
    holders.start_log(0, FROM_DEVICE);
    for round in 0..6 {
        for (index, replica) in (0..).zip(&mut holders.replicas) {
            for tip in replica.journal.tips() {
                let junk = holders.people.run(0, Some(tip), &[], &[8 * round + index]).0;
                replica.take(&junk, FROM_DEVICE);
            }
        }
        let (proposal, proposed) = holders.people.propose(&holders.epoch(), Change::Rotate);
        holders.tell(&proposed);
        holders.commit(&proposal);
    }
    holders.recover(Admission::UNLIMITED);
}

/// Each named fact would then begin a branch.
#[test]
fn a_bad_relay_that_gives_junk_after_each_named_fact_cannot_block_a_recovery() {
    recover_after_junk(|people, before, body| {
        let (run, head) = people.run(0, before, &[], &[body]);
        vec![run, people.run(0, Some(head), &[], &[9]).0]
    });
}

#[test]
fn a_device_goes_on_saving_where_its_logs_have_come_after_all_of_a_thiefs() {
    let people = People::new(2);
    let (mut replica, owed) = (people.replica(), Admission { owed: true, ..Admission::UNLIMITED });
    let forks = (0..=GENERATION_BRANCHES_MAX as u8).map(|body| people.run(0, None, &[], &[body]));
    let (stolen, own) = (Vec::from_iter(forks), people.run(1, None, &[], &[0]));
    stolen.iter().chain([&own]).for_each(|(run, _)| _ = replica.take(run, owed));
    let junk = stolen.iter().map(|(_, tip)| people.run(0, Some(*tip), &[], &[9]).0);
    let taken = junk.filter(|run| replica.take(run, FROM_DEVICE) == Verdict::Stored).count();
    assert_eq!(taken, SEAT_BRANCHES_MAX + SEAT_LOGS_MAX);
    let mut last = own.1;
    for body in 0..9 {
        let (save, head) = people.run(1, Some(last), &[], &[body]);
        assert_eq!(replica.take(&save, FROM_DEVICE), Verdict::Stored);
        last = head;
    }
}

/// The thief can have closings name the orphans after all, and each guardian then takes all the others' too.
#[test]
fn all_guardians_shares_leave_room_on_a_phone_however_many_orphans_are_in_them() {
    let (mut holders, quota_bytes) = (Holders::new(3), 256 << 10);
    let total_bytes_max = 36 * quota_bytes;
    let limits = Limits { journal_bytes_max: quota_bytes, total_bytes_max, ..Limits::phone() };
    (0..7).for_each(|_| holders.change_seat());
    let base = holders.base(Vec::new());
    holders.replicas[0].run(&base);
    let tips = holders.replicas[0].journal.tips();
    (0..3).for_each(|guardian| holders.tell(&holders.people.receipt(guardian, 7, 1, &tips)));

    let (Holders { people, replicas, .. }, mut last) = (&mut holders, None);
    let (phone, mut verdict) = (&mut replicas[0], Verdict::Stored);
    while verdict == Verdict::Stored {
        let bodies = vec![FactBody::Held(vec![0; 16 << 10])];
        let mut orphan = Run { bodies, ..people.run(0, last, &[], &[0]).0 };
        last = Some(people.sign_run(&mut orphan));
        phone.journal.tally(&mut phone.rows);
        let terms = Quota::of_phone(&limits, 0).fact_terms(&phone.journal, &phone.rows);
        verdict = phone.take(&orphan, Admission { from: Giver::Relay, ..terms });
    }
    let all_bytes = GUARDIANS as u64 * phone.journal.root.bytes;
    let allowed = total_bytes_max / 3 * 2..=total_bytes_max / 4 * 3;
    assert!(allowed.contains(&all_bytes), "{} quotas", all_bytes / quota_bytes);
}

#[test]
fn a_recovery_follows_four_thefts_in_a_row_whose_logs_go_on_differently_everywhere() {
    let mut holders = Holders::new(GUARDIANS + 2);
    for _ in 0..4 {
        for _ in 0..3 {
            for index in 0..holders.replicas.len() {
                holders.extend_logs(index);
                while holders.start_log(index, FROM_DEVICE) == Verdict::Stored {}
            }
            holders.commit_change(Change::Rotate);
        }
        holders.commit_recovery();
    }
    holders.recover(Admission::UNLIMITED);
}

#[test]
fn a_recovery_follows_eight_thefts_in_a_row_with_no_base_between() {
    let mut holders = Holders::new(GUARDIANS + 2);
    for _ in 0..8 {
        for _ in 0..2 {
            holders.change_seat();
            for index in 0..holders.replicas.len() {
                while holders.start_log(index, FROM_DEVICE) == Verdict::Stored {}
            }
        }
        holders.commit_recovery();
    }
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

    /// The same for the first device, with this many `facts`, each in a run of its own.
    fn start_log_of(&mut self, facts: u8, replica: usize, terms: Admission) -> Verdict {
        let mut verdict = self.start_log(replica, terms);
        let mut last = self.replicas[replica].journal.root.branches.last().map(|it| it.tip);
        for body in 1..facts {
            if verdict == Verdict::Stored {
                let (run, head) = self.people.run(0, last, &[], &[body]);
                (verdict, last) = (self.replicas[replica].take(&run, terms), Some(head));
            }
        }
        verdict
    }

    /// Has each log of the device go on with a fact that no other call gives.
    fn extend_logs(&mut self, replica: usize) {
        for tip in self.replicas[replica].journal.tips() {
            let first = self.first_fact(Vec::new(), Vec::new(), None);
            let mut run = Run { first: tip.seq + 1, previous: tip.fact, ..first };
            let head = Head { seq: run.first, fact: run.ids(self.people.id)[0], ..tip };
            run.signature = self.secret.sign(&head.digest(self.people.id));
            (tip.log == run.log).then(|| self.replicas[replica].take(&run, FROM_DEVICE));
        }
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
        // The relays go first, while the closings still wait.
        for from in (0..self.replicas.len()).rev() {
            let mut sender = self.replicas.remove(from);
            for (index, replica) in self.replicas.iter_mut().enumerate() {
                match (from, index) {
                    (..GUARDIANS, _) => replica.pull(&mut sender),
                    (_, ..GUARDIANS) => replica.pull_proven(&mut sender),
                    _ => replica.pull_on(FROM_DEVICE, &mut sender),
                }
            }
            self.replicas.insert(from, sender);
        }
    }

    /// An honest mailbox to which each guardian has given all that it holds.
    fn mailbox(&mut self) -> Replica {
        let mut mailbox = self.people.replica();
        let Replica { rows, journal, .. } = &mut self.replicas[0];
        for number in 1..journal.root.chain {
            let commit = journal.beginning(rows, number).unwrap();
            mailbox.journal.offer_beginning(&mut mailbox.rows, number, &commit, || 1).unwrap();
        }
        self.replicas.iter_mut().for_each(|guardian| mailbox.pull(guardian));
        mailbox
    }

    fn spread_through_a_mailbox(&mut self) {
        let mut mailbox = self.mailbox();
        self.replicas.iter_mut().for_each(|guardian| guardian.pull_proven(&mut mailbox));
    }

    fn change_seat(&mut self) {
        let (epoch, proposer, next) =
            (self.epoch(), SeatKey(self.secret.public()), self.new_secret());
        let seat = Seat { card: epoch.device(proposer).unwrap().seat.card.clone(), ..seat(&next) };
        let change = Change::SeatDevice(seat.clone(), next.sign(&seat.consent(self.people.id)));
        self.commit_change(change);
        self.secret = next;
    }

    fn commit_change(&mut self, change: Change) {
        let (epoch, proposer) = (self.epoch(), SeatKey(self.secret.public()));
        let proposal =
            Proposal { prior: epoch.state, motion: Motion::Change { proposer, nonce: 0, change } };
        let body = Body::Proposal(Box::new(proposal.clone()));
        self.tell(
            &Statement::new(proposer, epoch.number, 1, body).sign(self.people.id, &self.secret),
        );
        self.commit(&proposal);
    }

    fn commit_recovery(&mut self) {
        let epoch = self.epoch();
        self.secret = self.new_secret();
        let request = self.people.request(&epoch, &self.secret);
        let stance = Stance { requests: vec![(request.clone(), Some(true))], ..Stance::default() };
        self.tell(&self.people.say(DEVICES, 0, epoch.number + 1, Body::Stance(stance)));
        self.commit(&Proposal { prior: epoch.state, motion: Motion::Recover(request) });
    }

    /// Recovers to a new device, and requires every replica to take its base and a second log.
    fn recover(&mut self, terms: Admission) {
        self.commit_recovery();
        let (base, save) = (self.base(Vec::new()), self.first_fact(vec![1], Vec::new(), None));
        for replica in &mut self.replicas {
            assert_eq!(replica.take(&base, terms), Verdict::Stored);
            assert_eq!(replica.take(&save, FROM_DEVICE), Verdict::Stored);
        }
    }
}

impl Replica {
    fn pull(&mut self, guardian: &mut Replica) {
        self.pull_on(Admission::UNLIMITED, guardian);
    }

    fn pull_proven(&mut self, mailbox: &mut Replica) {
        self.trace(mailbox);
        self.pull_on(FROM_RELAY, mailbox);
    }

    fn trace(&mut self, mailbox: &mut Replica) {
        let (Self { rows, journal, .. }, mut asked) = (self, Vec::new());
        journal.prove_named(rows, &[]).unwrap();
        while let heads = journal.untraced(rows, &[]).unwrap()
            && heads != asked
        {
            let trail = mailbox.journal.trail(&mut mailbox.rows, &heads).unwrap();
            trail.iter().for_each(|step| journal.take_step(rows, step).unwrap());
            asked = heads;
        }
    }

    fn pull_on(&mut self, terms: Admission, from: &mut Replica) {
        let (mut theirs, tips) = (Cut::default(), self.journal.tips());
        let shared = from.journal.branches().filter(|(_, b)| tips.binary_search(&b.tip).is_ok());
        shared.for_each(|(tip, _)| _ = theirs.raise(tip));
        for run in super::runs_for(&from.journal, &mut from.rows, &mut theirs) {
            self.take(&run, terms);
        }
    }
}
