//! The plan of pushes, given the notes that links and mailboxes would leave.

mod cells;
mod lone;
mod visible;

use self::lone::Lone;
use super::PushReason::{Acknowledgement, Agreement, Receipt, Reminder};
use super::budget::Pace;
use super::question::Question;
use super::record::Need;
use super::*;
use crate::limits::Limits;
use crate::memory::MemoryDisk;
use crate::relay::depot::StoreDepot;

const HOUR_S: u64 = 3600;
const DAY_S: u64 = 24 * HOUR_S;
const RECEIPT: Need = Need::Receipt { journal: 0 };

fn phone(number: u32) -> PeerKey {
    PeerKey(Hash::of("phone", &number).0)
}

fn time(second: u64) -> Time {
    Time { monotonic_ms: second * 1000, ..Time::at(1_800_000_000 + second) }
}

fn lone() -> Lone {
    Lone::new(PushBudget::default())
}

fn wanted(need: Need) -> Event {
    Event::Change(Change::Wanted { need, is_spare: false, turns: None })
}

fn asked(journal: u64, id: u64, asker: u64, rank: MailboxRank) -> Event {
    wanted(Need::Question(Question::new(journal, id, asker, rank)))
}

fn heard(second: u64) -> Event {
    Event::Heard(Arc::new(Heard { at_ms: (second * 1000).into(), is_noted: true.into() }))
}

fn token(serial: u32) -> Option<PushToken> {
    Some(PushToken::Fcm { token: serial.to_string() })
}

fn registers(serial: u32) -> Event {
    Event::registering(Serial(serial), token(serial), Serial(serial).marked(false).0.into())
}

#[test]
fn a_phone_that_never_wakes_gets_its_budget_from_all_relays_together_and_then_no_more() {
    let pace = Pace::new(&PushBudget::default());
    for count in [1, 2, 3, 8] {
        let (keys, mut times) =
            (Vec::from_iter((0..count).map(|it| PeerKey([it; 32]))), Vec::new());
        for own in &keys {
            let relay = Lone { turns: Turns::among(*own, &keys), ..lone() };
            relay.note(0, 0, wanted(Need::Agreement));
            times.extend(relay.times(0..30 * HOUR_S, Agreement));
            assert_eq!(relay.waking().phones(), 0);
        }
        times.sort();
        let period =
            |at| Turns::among(keys[0], &keys).period(&pace, phone(0), time(at).wall_s * 1000);
        let in_one_period = |three: &[u64]| period(three[0]).end_ms == period(three[2]).end_ms;
        assert!(!times.windows(3).any(in_one_period), "{count} relays: {times:?}");
        assert!(count > 2 || times.windows(3).all(|three| three[2] - three[0] >= HOUR_S));
        assert!((44..=50).contains(&times.len()), "{count} relays: {times:?}");
    }
}

#[test]
fn a_relay_keeps_the_budget_through_restarts() {
    let (mut relay, mut times) = (lone(), Vec::new());
    for start in (0..2 * DAY_S).step_by(200) {
        relay.restart(start as u32 + 1);
        relay.note(0, start, wanted(Need::Agreement));
        times.extend(relay.times(start..start + 200, Agreement));
    }
    assert!(
        times.len() > 70 && times.windows(3).all(|three| three[2] - three[0] >= HOUR_S),
        "{times:?}"
    );
}

#[test]
fn a_planned_push_outlasts_a_restart() {
    let mut relay = lone();
    relay.note(0, 1, wanted(Need::Acknowledgement));
    assert_eq!(relay.pushes(1..3), []);
    relay.restart(1);
    let times = relay.times(3..HOUR_S, Acknowledgement);
    assert!(matches!(times[..], [..=96, ..=161]), "{times:?}");
}

#[test]
fn a_push_that_was_not_delivered_spends_no_turn() {
    let mut relay = Lone { fate: PushFate::Undelivered { retry_ms: 30_000 }, ..lone() };
    relay.note(0, 0, wanted(Need::Agreement));
    let tries = relay.times(0..600, Agreement);
    let waits = Vec::from_iter(tries.windows(2).map(|two| two[1] - two[0]));
    let is_about = |(wait, least): (&u64, u64)| (least..=least * 5 / 4 + 1).contains(wait);
    assert!(waits.len() == 5 && waits.iter().zip([30, 30, 40, 80, 160]).all(is_about), "{waits:?}");
    relay.fate = PushFate::Unknown;
    assert_eq!(relay.pushes(600..HOUR_S).len(), 2);
}

#[test]
fn the_second_push_follows_only_if_the_first_was_lost() {
    let keys = [0, 1].map(|it| PeerKey([it; 32]));
    let separate = || keys.map(|own| Lone { turns: Turns::among(own, &keys), ..lone() });
    for (arrives, expected) in [(true, 1), (false, 2)] {
        for relays in [Vec::from(separate()), vec![lone()]] {
            let count = |relay: &Lone| {
                relay.note(0, 0, wanted(Need::Acknowledgement));
                let first = relay.pushes(0..60).len();
                arrives.then(|| relay.note(0, 60, heard(60)));
                first + relay.pushes(60..600).len()
            };
            assert_eq!(relays.iter().map(count).sum::<usize>(), expected);
        }
    }
}

#[test]
fn a_busy_guardian_is_pushed_evenly_and_costs_few_writes() {
    let (relay, mut times) = (lone(), Vec::new());
    for second in (0..DAY_S).step_by(60) {
        relay.note(0, second, wanted(Need::Receipt { journal: second }));
        times.extend(relay.times(second..second + 60, Receipt));
    }
    assert_eq!(times[..2], [5, 70]);
    assert!(
        times[3..].windows(2).all(|two| (two[1] - two[0]).abs_diff(HOUR_S / 2) < 10),
        "{times:?}"
    );
    assert!(times.len() >= 46 && relay.disk.version() < 3 * times.len() as u64);
}

#[test]
fn a_guardian_waits_for_its_beat_between_saves_but_not_for_an_agreement() {
    for (need, reason, range) in
        [(RECEIPT, Receipt, 106..1905), (Need::Agreement, Agreement, 105..106)]
    {
        let relay = lone();
        relay.note(0, 0, wanted(RECEIPT));
        assert_eq!(relay.times(0..30, Receipt), [5]);
        relay.note(0, 30, heard(30));
        assert_eq!(relay.pushes(30..100), []);
        relay.note(0, 100, wanted(need));
        assert!(range.contains(&relay.times(100..HOUR_S, reason)[0]));
    }
}

#[test]
fn a_phone_that_answers_or_is_no_longer_needed_gets_no_push() {
    let relay = lone();
    relay.note(1, 9, heard(9));
    [0, 1].into_iter().for_each(|number| relay.note(number, 10, wanted(Need::Agreement)));
    relay.note(2, 10, wanted(RECEIPT));
    assert_eq!(relay.pushes(10..11), []);
    relay.note(0, 11, heard(11));
    relay.note(2, 11, Event::Change(Change::Unwanted(RECEIPT)));
    let all = relay.pushes(11..HOUR_S);
    assert!(!all.is_empty() && all.iter().all(|(_, push)| push.phone == phone(1)), "{all:?}");
}

#[test]
fn an_idle_wake_and_the_same_token_again_write_nothing() {
    let relay = lone();
    let versions = [0, 100].map(|second| {
        relay.note(0, second, heard(second));
        relay.note(0, second, registers(1));
        relay.pushes(second..second + 100);
        relay.disk.version()
    });
    assert_eq!((relay.records(), versions[0]), (1, versions[1]));
}

#[test]
fn at_the_relays_rate_agreements_go_first() {
    let budget = PushBudget { pushes_per_s_max: 10, phone_gap_s: 300, ..PushBudget::default() };
    let relay = Lone::new(budget);
    (0..1000).for_each(|number| relay.note(number, 0, wanted(RECEIPT)));
    let mut all = relay.pushes(0..10);
    relay.note(1000, 10, wanted(Need::Agreement));
    all.extend(relay.pushes(10..120));
    assert_eq!(all.len(), 1001);
    assert!(all.windows(12).all(|pushes| pushes[0].0 < pushes[11].0));
    assert_eq!(all.iter().find(|(_, push)| push.phone == phone(1000)).unwrap().0, 15);
}

#[test]
fn after_an_outage_the_pushes_for_saves_are_spread_over_the_beat() {
    let mut relay = Lone::new(PushBudget { pushes: 1, ..PushBudget::default() });
    (0..6000).for_each(|number| relay.note(number, 0, wanted(RECEIPT)));
    relay.pushes(0..1);
    relay.restart(1);
    relay.note(6000, HOUR_S, wanted(Need::Agreement));
    let all = relay.pushes(HOUR_S..2 * HOUR_S + 10);
    assert_eq!(std::collections::BTreeSet::from_iter(all.iter().map(|it| it.1.phone)).len(), 6001);
    assert!(all.iter().any(|(at, push)| (*at, push.reason) == (HOUR_S + 5, Agreement)));
    let in_minute = |minute| all.iter().filter(|(at, _)| at / 60 == minute).count();
    assert!((60..120).map(in_minute).all(|count| count < 150));
}

#[test]
fn guardians_that_were_woken_together_do_not_stay_together() {
    let relay = lone();
    for number in 0..3000 {
        relay.note(number, 10, wanted(if number % 2 == 0 { RECEIPT } else { Need::Agreement }));
    }
    let all = relay.pushes(10..4 * HOUR_S);
    let in_minute = |minute| all.iter().filter(|(at, _)| at / 60 == minute).count();
    // All have their first pushes at once, and a fifth of them are just past a beat.
    assert!(all.len() > 20_000 && (10..240).map(in_minute).all(|count| count < 500));
}

#[test]
fn strangers_and_saves_leave_room_for_agreements() {
    let relay = Lone::new(PushBudget { phones_max: 80, ..PushBudget::default() });
    (0..100).for_each(|number| relay.note(number, 0, heard(0)));
    (100..200).for_each(|number| relay.note(number, 0, wanted(RECEIPT)));
    relay.pushes(0..1);
    (200..300).for_each(|number| relay.note(number, 1, wanted(Need::Agreement)));
    let all = relay.pushes(1..10);
    assert_eq!((all.len(), all.iter().filter(|it| it.1.reason == Agreement).count()), (80, 10));
}

#[test]
fn strangers_get_records_at_a_bounded_rate_and_for_a_month() {
    let relay = lone();
    (0..2000).for_each(|number| relay.note(number, 0, registers(1)));
    relay.pushes(0..1);
    assert_eq!(relay.records(), 1000);
    relay.pushes(32 * DAY_S..32 * DAY_S + 10);
    assert_eq!(relay.records(), 0);
}

#[test]
fn a_late_word_that_a_token_is_dead_drops_no_newer_one() {
    for (newer, for_ms, kept) in [(None, 0, None), (Some(2), 0, token(2)), (None, 60_000, token(1))]
    {
        let relay = lone();
        relay.note(0, 0, registers(1));
        relay.note(0, 0, wanted(Need::Agreement));
        relay.pushes(0..1);
        let push = relay.relay.plan_pushes(Turns::ALL, time(5)).unwrap().remove(0);
        newer.inspect(|serial| relay.note(0, 6, registers(*serial)));
        relay.pushes(6..7);
        relay.waking().report(push, PushFate::Dead { for_ms }, 7_000);
        assert_eq!(relay.pushes(7..HOUR_S)[0].1.token, kept);
    }
}

#[test]
fn a_registration_from_an_earlier_link_overwrites_no_later_one() {
    for (later, gap_s) in [None, token(2)].into_iter().flat_map(|it| [(it.clone(), 0), (it, 1)]) {
        let relay = lone();
        relay.note(0, 0, Event::registering(Serial(2), later.clone(), 2));
        relay.pushes(0..gap_s);
        relay.note(0, gap_s, registers(1));
        relay.note(0, gap_s, wanted(Need::Agreement));
        assert_eq!(relay.pushes(gap_s..10)[0].1.token, later);
    }
}

#[test]
fn a_question_is_shown_once_and_outside_the_budget() {
    let relay = lone();
    relay.note(0, 0, wanted(Need::Agreement));
    assert_eq!(relay.pushes(0..100).len(), 2);
    for (second, shown) in [(100, vec![105]), (1000, vec![])] {
        relay.note(0, second, asked(1, 1, 1, MailboxRank::Only));
        assert_eq!(relay.times(second..second + 900, PushReason::Question), shown);
    }
    let later = relay.pushes(1900..HOUR_S + 1800);
    assert!(
        !later.is_empty()
            && later.iter().all(|(_, it)| it.reason == Agreement && it.follows_visible)
    );
}

#[test]
fn a_flood_of_questions_is_bounded_and_hides_no_other_journals() {
    for (journals, most) in [(1, 6), (100, 24)] {
        let (relay, mut shown) = (lone(), 0);
        let ask = |second, journal| {
            relay.note(0, second, asked(journal, second, journal, MailboxRank::Only))
        };
        for minute in 0..23 * 60 {
            ask(minute * 60, minute % journals);
            shown += relay.pushes(minute * 60..minute * 60 + 60).len();
        }
        assert_eq!(shown, most);
        ask(23 * HOUR_S, 1000);
        assert!(journals > 1 || relay.pushes(23 * HOUR_S..23 * HOUR_S + 6).len() == 1);
    }
}

#[test]
fn a_guardian_that_sleeps_for_days_is_reminded_weekly_while_saves_wait() {
    for end in [heard(20 * DAY_S), Event::Change(Change::Unwanted(RECEIPT))] {
        let relay = lone();
        relay.note(0, 0, wanted(RECEIPT));
        let times = relay.times(0..20 * DAY_S, Reminder);
        assert_eq!(Vec::from_iter(times.iter().map(|at| at / DAY_S)), [3, 10, 17]);
        assert!(times.windows(2).all(|two| two[1] - two[0] >= 7 * DAY_S));
        relay.note(0, 20 * DAY_S, end);
        assert_eq!(relay.pushes(20 * DAY_S..30 * DAY_S), []);
    }
}

#[test]
#[should_panic(expected = "pushes in an hour")]
fn known_issue_a_phones_budget_outlasts_a_wipe_of_a_relays_folder() {
    let mut times = Vec::new();
    for start in [0, HOUR_S / 4] {
        let empty = lone();
        empty.note(0, start, wanted(Need::Agreement));
        times.extend(empty.times(start..start + HOUR_S / 4, Agreement));
    }
    assert!(times.len() <= 2, "{} pushes in an hour", times.len());
}
