//! A mailbox that changes on all three relays during each of their syncs.

use super::*;

/// A phone in each site saves one fact after the other, each a few times in a sync.
struct Writers {
    people: People,
    trio: Trio,
    phones: [Phone; 3],
    heads: [Option<Head>; 3],
    turns: usize,
}

impl Writers {
    fn new(sync_ms: u64) -> Self {
        let people = People::new(1);
        let mut trio = Trio::with(&people);
        let phones = Site::ALL.map(|site| trio.dial(site, device(&people, site.index())));
        Site::ALL.into_iter().for_each(|site| trio.relay(site).sync_delay_ms = sync_ms);
        Self { people, trio, phones, heads: [None; 3], turns: 0 }
    }

    fn run(&mut self, syncs: u64) {
        for _ in 0..6 * syncs {
            self.turn();
        }
    }

    fn turn(&mut self) {
        let index = self.turns % 3;
        let (goods, head) = save(&self.people, index, self.heads[index], self.turns as u8);
        (self.heads[index], self.turns) = (Some(head), self.turns + 1);
        self.trio.say(self.phones[index], self.people.id, [goods]);
        let pause_ms = self.trio.relay(A).sync_delay_ms / 6;
        self.trio.run(pause_ms);
    }

    fn ask(&mut self) -> Phone {
        self.trio.ask(A, &self.people, guardian(&self.people, 0))
    }
}

#[test]
fn a_round_of_a_hot_mailbox_waits_for_one_sync_of_a_twin_and_not_for_two() {
    const SYNC_MS: u64 = 200;
    let (mut writers, mut waits) = (Writers::new(SYNC_MS), Vec::new());
    let mut asked = (writers.ask(), writers.trio.now_ms);
    for _ in 0..240 {
        writers.turn();
        if writers.trio.is_answered(asked.0) {
            waits.push(writers.trio.now_ms - asked.1);
            asked = (writers.ask(), writers.trio.now_ms);
        }
    }
    // With a late comparison before each pull, these wakes last as long as twelve syncs.
    assert!(waits.len() > 3 && waits[1..].iter().all(|ms| *ms <= 10 * SYNC_MS), "{waits:?}");
}

#[test]
fn however_slow_all_three_disks_are_a_question_waits_for_its_answer() {
    for sync_ms in [700, 1_500] {
        let mut writers = Writers::new(sync_ms);
        writers.run(6);
        for _ in 0..4 {
            let phone = writers.ask();
            writers.run(12);
            writers.turn();
            let trio = &writers.trio;
            assert!(trio.is_answered(phone) && !trio.has_heard(phone, is_busy), "{sync_ms} ms");
        }
    }
}

#[test]
fn a_relay_whose_syncs_are_only_just_long_is_late_though_nobody_looks_meanwhile() {
    let mut writers = Writers::new(510);
    writers.run(6);
    Site::ALL.into_iter().for_each(|site| writers.trio.relay(site).sync_delay_ms = 0);
    writers.trio.run(600);
    let now = writers.trio.now();
    assert_eq!(writers.trio.relay(A).mailboxes().share(now), crate::relay::lateness::Share::NONE);
}

#[test]
#[should_panic(expected = "it must begin again")]
fn known_issue_a_question_waits_for_its_answer_though_all_three_disks_have_only_just_become_slow() {
    let mut writers = Writers::new(2_500);
    let phone = writers.ask();
    writers.run(2);
    assert!(!writers.trio.has_heard(phone, is_busy), "it must begin again");
}

#[test]
fn once_the_disks_are_quick_again_a_phone_waits_no_longer_than_before() {
    let mut writers = Writers::new(700);
    writers.run(6);
    Site::ALL.into_iter().for_each(|site| writers.trio.relay(site).sync_delay_ms = 0);
    writers.trio.run(30_000);
    [B, C].into_iter().for_each(|twin| writers.trio.stall(twin, A));
    let phone = writers.ask();
    writers.trio.run(crate::CELL_WAIT_MS + 1);
    assert!(writers.trio.has_heard(phone, is_busy));
}

#[test]
fn a_phone_that_keeps_saving_gets_a_large_value() {
    let mut writers = Writers::new(200);
    let (goods, head) = chunks(&writers.people, 4);
    writers.trio.give(B, &writers.people, goods);
    writers.run(6);
    let phone = writers.phones[0];
    writers.trio.say(phone, writers.people.id, [question()]);
    writers.run(30);
    assert!(writers.trio.was_shown(phone, &writers.people, head));
}

#[test]
fn a_phone_that_keeps_saving_hears_that_it_must_ask_again() {
    let mut writers = Writers::new(200);
    let (phone, id) = (writers.phones[0], writers.people.id);
    writers.trio.say(phone, id, [question()]);
    writers.run(12);
    writers.trio.phones[phone.0].heard.clear();
    writers.trio.relay(A).mailboxes().locked(id, |mailbox| mailbox.have_all_compare());
    writers.run(6);
    assert!(writers.trio.has_heard(phone, |it| matches!(it, Message::Missed)));
}
