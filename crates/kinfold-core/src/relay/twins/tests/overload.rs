//! More questions than rounds can end in time.

use super::*;
use crate::DialRank;
use crate::limits::DOOR_QUESTIONS_IDLE;
use crate::sync::{BUSY_MS, CROWD_MS};

const QUARTER: usize = DOOR_QUESTIONS_IDLE / 4;
const WARDS: usize = 32;

impl Trio {
    /// Guardians dial A, and each asks about journals of its own, so many in all.
    fn crowd(&mut self, questions: usize) -> Vec<Phone> {
        let guardian = |_| {
            let phone = self.dial(A, PeerKey(crate::Hash::of("phone", &self.phones.len()).0));
            self.ask_about_wards(phone);
            phone
        };
        (0..questions / WARDS).map(guardian).collect()
    }

    fn ask_about_wards(&mut self, phone: Phone) {
        for ward in 0..WARDS {
            let id = JournalId(crate::Hash::of("ward", &(phone.0, ward)).0);
            self.say(phone, id, [question()]);
        }
    }

    /// Fills half of A's door. Then so many more guardians come with `rank` that its budget cannot keep all who are
    /// refused. Returns the wait that each of the others was given as its link ended.
    fn waits_of_the_evicted(&mut self, rank: DialRank) -> Vec<u32> {
        [B, C].into_iter().for_each(|twin| self.stall(twin, A));
        self.crowd(2 * QUARTER);
        self.run(MOMENT_MS);
        let budget = self.relay(A).mailboxes().budget.clone();
        budget.shrink_to(4 * budget.bytes());
        let mut guardian = |number: usize| {
            let phone = self.dial_with(rank, A, PeerKey(crate::Hash::of("refused", &number).0));
            self.ask_about_wards(phone);
            self.run(1);
            phone
        };
        let phones = Vec::from_iter((0..400).map(&mut guardian));
        self.run(1);
        let ended = phones.iter().map(|it| &self.phones[it.0]).filter(|it| it.is_closed);
        let wait = |line: &Line| match line.heard.last() {
            Some(Message::Busy { retry_ms }) => *retry_ms,
            other => panic!("{other:?}"),
        };
        let waits = Vec::from_iter(ended.map(wait));
        assert!((1..phones.len()).contains(&waits.len()), "{} have ended", waits.len());
        waits
    }

    /// How many of its questions were refused at the door.
    fn refusals(&self, phone: Phone) -> usize {
        let heard = self.phones[phone.0].heard.iter();
        heard.filter(|it| matches!(it, Message::Busy { retry_ms: BUSY_MS })).count()
    }

    fn count_refused(&self, crowd: &[Phone]) -> usize {
        crowd.iter().map(|phone| self.refusals(*phone)).sum()
    }
}

#[test]
fn a_crowd_is_refused_before_any_round_while_saves_and_a_devices_question_go_on() {
    let people = People::new(1);
    let mut trio = Trio::with(&people);
    let rounds = trio.figures(A).counts.rounds;
    [B, C].into_iter().for_each(|twin| trio.stall(twin, A));
    let crowd = trio.crowd(4 * QUARTER);
    trio.run(MOMENT_MS);
    assert_eq!(trio.figures(A).counts.rounds - rounds, 2 * QUARTER as u64);
    assert_eq!(trio.count_refused(&crowd), 2 * QUARTER);
    assert!(crowd.iter().all(|phone| [0, WARDS].contains(&trio.refusals(*phone))));

    let saver = trio.give(A, &people, [save(&people, 0, None, 1).0]);
    let asker = trio.ask(A, &people, device(&people, 0));
    trio.run(MOMENT_MS);
    trio.stalled.clear();
    trio.run(MOMENT_MS);
    assert!(trio.is_confirmed(saver) && trio.is_answered(asker));
    assert!(crowd.iter().all(|it| trio.is_confirmed(*it) == (trio.refusals(*it) == 0)));
}

#[test]
fn refused_guardians_for_whom_there_is_no_room_stay_away_with_the_crowd() {
    let mut trio = Trio::new();
    let waits = trio.waits_of_the_evicted(DialRank::new(false, 0));
    assert!(waits.iter().all(|it| *it == CROWD_MS), "they come straight back: {waits:?}");
    let (now, relay) = (trio.now(), trio.relay(A).mailboxes());
    let takes = [true, false].map(|waits| relay.takes_dial(DialRank::new(waits, u8::MAX), now));
    assert_eq!(takes, [true, false]);
}

#[test]
fn a_phone_that_waits_for_its_save_is_not_sent_off_with_them() {
    let mut trio = Trio::new();
    let waits = trio.waits_of_the_evicted(DialRank::new(true, u8::MAX));
    assert!(waits.iter().all(|it| *it == BUSY_MS), "{waits:?}");
    let now = trio.now();
    assert!(trio.relay(A).mailboxes().takes_dial(DialRank::new(false, u8::MAX), now));
}

#[test]
fn a_wake_that_has_begun_goes_ahead_of_those_that_have_not() {
    let mut trio = Trio::new();
    let begun = trio.crowd(WARDS)[0];
    trio.run(MOMENT_MS);
    [B, C].into_iter().for_each(|twin| trio.stall(twin, A));
    trio.crowd(2 * QUARTER);
    trio.run(MOMENT_MS);
    let new = trio.crowd(WARDS)[0];
    trio.ask_about_wards(begun);
    trio.run(MOMENT_MS);
    assert_eq!([begun, new].map(|phone| trio.refusals(phone)), [0, WARDS]);
}

#[test]
fn a_save_is_stored_and_reaches_the_twins_though_the_question_behind_it_is_refused() {
    let people = People::new(1);
    let mut trio = Trio::with(&people);
    [B, C].into_iter().for_each(|twin| trio.stall(twin, A));
    let greedy = trio.dial(A, guardian(&people, 0));
    for number in 0..DOOR_QUESTIONS_IDLE {
        let phone = if number < 2 * QUARTER { greedy } else { trio.dial(A, guardian(&people, 1)) };
        let goods = save(&people, 0, None, 2).0;
        trio.say(phone, JournalId(crate::Hash::of("ward", &number).0), [goods, question()]);
    }
    trio.run(MOMENT_MS);
    let (goods, head) = save(&people, 0, None, 1);
    let phone = trio.give(A, &people, [goods, question()]);
    trio.run(MOMENT_MS);
    assert_eq!((trio.refusals(phone), trio.synced_copies(&people, head)), (1, 3));
}

#[test]
fn the_door_widens_with_the_questions_that_pass_and_narrows_a_second_later() {
    let mut trio = Trio::new();
    let mut refused_of = |questions, pause_ms| {
        let crowd = trio.crowd(questions);
        trio.run(pause_ms);
        trio.count_refused(&crowd)
    };
    for _ in 0..3 {
        assert_eq!(refused_of(2 * QUARTER, MOMENT_MS), 0);
    }
    assert_eq!(refused_of(3 * QUARTER, 1_000 + MOMENT_MS), 0);
    assert_eq!(refused_of(3 * QUARTER, MOMENT_MS), QUARTER);
}

#[test]
fn after_late_rounds_the_door_lets_few_wait_and_widens_again_in_a_calm() {
    let mut trio = Trio::new();
    let refused_of = |trio: &mut Trio, pause_ms| {
        let crowd = trio.crowd(QUARTER);
        trio.run(pause_ms);
        trio.count_refused(&crowd)
    };
    for (stall_ms, refused) in [(1_500, 0), (2_050, QUARTER - WARDS)] {
        [B, C].into_iter().for_each(|twin| trio.stall(twin, A));
        trio.crowd(WARDS);
        trio.run(stall_ms);
        trio.stalled.clear();
        trio.run(1_200);
        assert_eq!(refused_of(&mut trio, 15_000), refused);
    }
    assert_eq!(refused_of(&mut trio, MOMENT_MS), 0);
}

#[test]
fn a_round_that_is_late_for_a_slow_sync_does_not_narrow_the_door() {
    let people = People::new(1);
    let mut trio = Trio::with(&people);
    trio.relay(A).sync_delay_ms = 2_500;
    let phone = trio.give(A, &people, [save(&people, 0, None, 1).0, question()]);
    trio.run(MOMENT_MS);
    trio.relay(A).sync_delay_ms = 0;
    trio.run(2_500);
    let crowd = trio.crowd(QUARTER);
    trio.run(MOMENT_MS);
    assert!(trio.has_heard(phone, is_busy) && trio.count_refused(&crowd) == 0);
}
