//! Why twins take each other's goods beyond all bounds, and why their digests need not match.
//!
//! Each order is played twice: once as twins do, and once with the bounds that a relay sets a guardian.

mod shuffled;

use super::refusals::commit;
use super::*;
use crate::limits::{DEVICE_PROPOSALS_MAX, Limits, SEAT_BRANCHES_MAX, SEAT_WRITERS_MAX};
use crate::statement::{Item, Section};
use crate::sync::{Access, Intake, Quota, Taken, Transfer, take_from_twin};
use crate::wire::Message;

#[test]
fn a_confirmed_save_crosses_though_a_thief_has_used_up_the_twins_branches() {
    let crosses = |bounds| {
        let people = People::new(1);
        let [mut a, _, mut x] = Twin::three(&people, bounds);
        let (fork, most) = (|n: u8| people.run(0, None, &[], &[n]), SEAT_BRANCHES_MAX as u8);
        a.upload((0..most).map(|n| Message::Run(fork(n).0)));
        x.upload((most..2 * most).map(|n| Message::Run(fork(n).0)));
        let (save, head) = people.run(1, None, &[fork(0).1], b"s");
        assert!(a.upload([Message::Run(save)]).has_stored);
        let crosses = a.level(&mut x) && x.holds(&head);
        // Twins' goods count against the thief's next ones.
        assert!(a.upload([Message::Run(fork(255).0)]).is_full);
        crosses
    };
    assert_eq!(BOTH.map(crosses), [true, false]);
}

#[test]
fn a_confirmed_save_crosses_though_a_thief_has_used_up_his_allotment_at_the_twin() {
    let crosses = |bounds| {
        let people = People::new(1);
        let [mut a, _, mut x] = Twin::three(&people, bounds);
        let [tip, _] = [(&mut a, 1), (&mut x, 2)].map(|(twin, byte)| {
            twin.limits.journal_bytes_max = 64 << 10;
            twin.fill(&people, byte).unwrap()
        });
        let (save, head) = people.run(1, None, &[tip], b"s");
        assert!(a.upload([Message::Run(save)]).has_stored);
        a.level(&mut x) && x.holds(&head)
    };
    assert_eq!(BOTH.map(crosses), [true, false]);
}

#[test]
fn what_a_twin_has_given_counts_against_what_phones_may_give() {
    let people = People::new(1);
    let [mut a, _, mut x] = Twin::three(&people, Bounds::None);
    (a.limits.journal_bytes_max, x.limits.journal_bytes_max) = (64 << 10, 64 << 10);
    (1..=SEAT_WRITERS_MAX as u8).for_each(|fork| _ = a.fill(&people, fork).unwrap());
    assert!(a.level(&mut x));
    // A run that has crossed as one with its neighbours may leave the room for small deletes unused.
    x.fill(&people, u8::MAX);
    assert!(x.replica.journal.root.bytes <= a.replica.journal.root.bytes + (64 << 10) / 16);
}

#[test]
fn a_confirmed_save_crosses_to_a_twin_that_takes_no_more_from_phones() {
    let crosses = |bounds| {
        let people = People::new(1);
        let [mut a, _, mut x] = Twin::three(&people, bounds);
        x.held_bytes = x.limits.reserved_bytes_max();
        let (save, head) = people.run(1, None, &[], b"s");
        a.upload([Message::Run(save), Message::Statement(people.receipt(0, 0, 1, &[head]))]);
        commit(&people, &mut a.replica, Change::Rotate, &[head]);
        a.level(&mut x) && x.holds(&head)
    };
    assert_eq!(BOTH.map(crosses), [true, false]);
}

#[test]
fn digests_match_after_a_thief_has_given_each_relay_all_the_proposals_that_it_takes() {
    let matches = |bounds| {
        let people = People::new(1);
        let mut all = Twin::three(&people, bounds);
        let epoch = people.genesis.begin().unwrap();
        let mut proposals = (0..).map(|nonce| people.proposal_of_thief(&epoch, nonce));
        for twin in &mut all {
            let taken = twin.upload(proposals.by_ref().take(DEVICE_PROPOSALS_MAX + 1));
            assert_eq!(taken.refused, 1);
        }
        let [a, b, x] = &mut all;
        a.level(b) && a.level(x) && b.level(x)
    };
    assert_eq!(BOTH.map(matches), [true, false]);
}

#[test]
fn a_thiefs_proposals_at_three_relays_leave_room_for_the_votes_that_remove_him() {
    let people = People::new(1);
    let mut all = Twin::three(&people, Bounds::None);
    let epoch = people.genesis.begin().unwrap();
    let mut proposals = (0..).map(|nonce| people.proposal_of_thief(&epoch, nonce));
    for twin in &mut all {
        twin.upload(proposals.by_ref().take(DEVICE_PROPOSALS_MAX));
        // He has filled the three quarters that a thief can.
        twin.limits.chain_bytes_max =
            twin.replica.journal.size(&twin.replica.rows).chain_bytes * 4 / 3;
    }
    let [a, b, x] = &mut all;
    assert!(a.level(b) && a.level(x));
    let Replica { journal, rows, .. } = &a.replica;
    assert!(!Quota::of_relay(&a.limits, 0).has_room_for_commit(journal, rows));
    assert!(Quota::of_relay_in_cell(&a.limits, 0).has_room_for_commit(journal, rows));
}

#[test]
fn digests_match_after_a_liar_has_given_each_relay_two_closings() {
    let matches = |bounds| {
        let people = People::new(1);
        let [mut a, _, mut x] = Twin::three(&people, bounds);
        let epoch = people.genesis.begin().unwrap();
        let mut closings = (0..).map(|nonce| {
            let proposal = people.rotation(&epoch, nonce);
            Message::Statement(people.closing(0, &epoch, &proposal, &[]))
        });
        for twin in [&mut a, &mut x] {
            assert_eq!(twin.upload(closings.by_ref().take(3)).refused, 1);
        }
        a.level(&mut x)
    };
    assert_eq!(BOTH.map(matches), [true, false]);
}

#[test]
fn a_guardians_rival_receipts_keep_digests_apart_and_hold_up_no_save() {
    let people = People::new(1);
    let [mut a, _, mut x] = Twin::three(&people, Bounds::None);
    let saves = [0, 1].map(|device| people.run(device, None, &[], b"s"));
    for (twin, (save, head)) in [&mut a, &mut x].into_iter().zip(saves.clone()) {
        twin.upload([Message::Run(save), Message::Statement(people.receipt(0, 0, 1, &[head]))]);
    }
    assert!(!a.level(&mut x));
    assert!(saves.iter().all(|(_, head)| a.holds(head) && x.holds(head)));
    assert!(!a.pull(&mut x).has_missed && !x.pull(&mut a).has_missed);
}

#[test]
fn two_commits_keep_digests_apart_and_halt_both_twins() {
    let people = People::new(1);
    let [mut a, _, mut x] = Twin::three(&people, Bounds::None);
    commit(&people, &mut a.replica, Change::Rotate, &[]);
    commit(&people, &mut x.replica, Change::RemoveDevice(people.genesis.devices[1].key), &[]);
    assert!(!a.level(&mut x));
    assert!(a.replica.journal.root.halted && x.replica.journal.root.halted);
}

#[test]
fn forged_goods_that_got_into_one_relay_do_not_spread() {
    let people = People::new(1);
    let [mut a, _, mut x] = Twin::three(&people, Bounds::None);
    let (save, head) = people.run(0, None, &[], b"s");
    let forged = Statement { version: u64::MAX, ..people.receipt(0, 0, 1, &[head]) };
    a.upload([Message::Run(save.clone())]);
    assert_eq!(a.replica.hear(&forged), Verdict::Stored);
    assert!(!a.level(&mut x) && x.holds(&head));
    assert!(x.upload([Message::Statement(people.receipt(0, 0, 2, &[head]))]).has_stored);

    let altered = Run { bodies: vec![FactBody::Held(vec![9])], ..save };
    let taken = x.take(vec![Message::Run(altered)]);
    assert!(taken.is_forged && !taken.has_stored);
}

#[test]
fn a_receipt_may_come_ahead_of_its_facts_within_a_page() {
    let people = People::new(1);
    let [mut a, ..] = Twin::three(&people, Bounds::None);
    let (save, head) = people.run(0, None, &[], b"s");
    let receipts = || (0..3).map(|by| Message::Statement(people.receipt(by, 0, 1, &[head])));
    assert!(a.take(receipts().collect()).has_missed);
    assert!(!a.take(receipts().chain([Message::Run(save)]).collect()).has_missed);
    assert!(a.replica.is_settled(&head));
    assert!(a.take(vec![Message::Missed]).has_missed);
}

/// Which bounds a relay sets its twins.
#[derive(Clone, Copy)]
enum Bounds {
    None,
    AsForGuardians,
}

const BOTH: [Bounds; 2] = [Bounds::None, Bounds::AsForGuardians];

/// One relay's mailbox.
struct Twin {
    replica: Replica,
    bounds: Bounds,
    limits: Limits,
    held_bytes: u64,
}

impl Twin {
    fn three(people: &People, bounds: Bounds) -> [Self; 3] {
        [(); 3].map(|()| Self {
            replica: people.replica(),
            bounds,
            limits: Limits::relay(),
            held_bytes: 0,
        })
    }

    /// Takes the goods of a device.
    fn upload(&mut self, goods: impl IntoIterator<Item = Message>) -> Taken {
        self.take_from_phone(PeerKey::default(), goods)
    }

    fn take_from_phone(
        &mut self,
        peer: PeerKey,
        goods: impl IntoIterator<Item = Message>,
    ) -> Taken {
        let Replica { journal, rows, .. } = &mut self.replica;
        let quota = Quota::of_relay_in_cell(&self.limits, self.held_bytes);
        let (access, parked, allocate) = (Access::Full, &mut Vec::new(), &mut || 1);
        let intake = Intake { journal, rows, quota, peer, access, parked, allocate, phone: None };
        let taken = intake.take(goods).unwrap();
        self.tidy();
        taken
    }

    /// Takes the goods of a twin.
    fn take(&mut self, goods: Vec<Message>) -> Taken {
        let Replica { journal, rows, .. } = &mut self.replica;
        if let Bounds::AsForGuardians = self.bounds {
            let guardian = journal.epoch.circle.guardians[0].phone();
            return self.take_from_phone(guardian, goods);
        }
        let quota = Quota::of_relay_in_cell(&self.limits, self.held_bytes);
        let taken = take_from_twin((journal, rows), quota, goods).unwrap();
        self.tidy();
        taken
    }

    fn tidy(&mut self) {
        let Replica { journal, rows, .. } = &mut self.replica;
        journal.news.clear();
        journal.compact(rows).unwrap();
        journal.tally(rows);
    }

    /// Has the first device save facts of `byte` until no more are taken, and returns the last.
    fn fill(&mut self, people: &People, byte: u8) -> Option<Head> {
        let mut tip = None;
        loop {
            let (next, head) = people.run(0, tip, &[], &[byte; 50]);
            if !self.upload([Message::Run(next)]).has_stored {
                return tip;
            }
            tip = Some(head);
        }
    }

    fn items(&mut self) -> Vec<Item> {
        let Replica { journal, rows, .. } = &mut self.replica;
        let sections = (0..=Section::of(journal.root.chain).0).map(Section);
        sections.flat_map(|it| journal.items(rows, it).unwrap()).collect()
    }

    fn pages(&mut self, mut transfer: Transfer) -> Vec<Message> {
        let (Replica { journal, rows, .. }, mut bytes) = (&mut self.replica, Vec::new());
        while !transfer.write_page(journal, rows, &mut bytes).unwrap() {}
        let (mut rest, mut goods) = (&bytes[..], Vec::new());
        while let Some((message, after)) = Message::read(rest) {
            goods.extend(message);
            rest = after;
        }
        goods
    }

    /// Takes what `from` holds: the commits first, since each drops statements that may be allowed again later.
    fn pull(&mut self, from: &mut Self) -> Taken {
        let chain = self.replica.journal.root.chain;
        let commits = self.take(from.pages(Transfer::new(chain, Vec::new(), None, None)));
        let held = self.items();
        let lacked = from.items().into_iter().filter(|it| !held.contains(it));
        let slots = Vec::from_iter(lacked.map(|it| it.slot));
        let holding = self.replica.journal.exact_holding(&mut self.replica.rows).unwrap();
        let facts = from.replica.journal.held_by(&mut from.replica.rows, &holding, true).unwrap();
        let mut goods = from.pages(Transfer::new(u64::MAX, slots.clone(), Some(facts), None));
        goods.extend(from.pages(Transfer::new(u64::MAX, slots, None, None)));
        let rest = self.take(goods);
        Taken { has_stored: rest.has_stored || commits.has_stored, ..rest }
    }

    /// Compares once, and says whether the digests then match.
    fn level(&mut self, other: &mut Self) -> bool {
        self.pull(other);
        other.pull(self);
        self.replica.journal.digest() == other.replica.journal.digest()
    }

    fn holds(&mut self, head: &Head) -> bool {
        self.replica.journal.find(&mut self.replica.rows, head).unwrap().is_some()
    }
}

impl People {
    fn rotation(&self, epoch: &Epoch, nonce: u64) -> Proposal {
        let proposer = self.genesis.devices[0].key;
        let motion = Motion::Change { proposer, nonce, change: Change::Rotate };
        Proposal { prior: epoch.state, motion }
    }

    fn proposal_of_thief(&self, epoch: &Epoch, nonce: u64) -> Message {
        let proposal = Box::new(self.rotation(epoch, nonce));
        Message::Statement(self.say(0, epoch.number, 1, Body::Proposal(proposal)))
    }
}
