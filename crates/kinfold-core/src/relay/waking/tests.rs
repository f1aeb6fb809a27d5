//! The plan of pushes, given the notes that mailboxes would leave.

use super::*;
use crate::{Contact, Hash};

const HOUR_S: u64 = 3600;

fn phone(number: u32) -> PeerKey {
    PeerKey(Hash::of("phone", &number).0)
}

fn time(second: u64) -> Time {
    Time { monotonic_ms: second * 1000, ..Time::at(1_800_000_000 + second) }
}

fn turns(place: u8, count: u8) -> Turns {
    let contact = |it| Contact { key: PeerKey([it; 32]), address: None };
    Turns::of(PeerKey([place; 32]), &Vec::from_iter((0..count).map(contact)))
}

fn relay(budget: PushBudget) -> Arc<Waking> {
    Waking::new(budget, false, time(0))
}

fn need(relay: &Waking, number: u32, need: Need, second: u64) {
    relay.note([Note::Need(phone(number), JournalId::default(), need, second * 1000, None)]);
}

/// Each push of a lone relay in these seconds, with its time.
fn pushes(relay: &Waking, seconds: std::ops::Range<u64>) -> Vec<(u64, PhonePush)> {
    let take = |at| relay.take(turns(0, 1), time(at)).into_iter().map(move |push| (at, push));
    seconds.flat_map(take).collect()
}

#[test]
fn a_phone_that_never_wakes_gets_its_budget_from_all_relays_together_and_then_no_more() {
    for count in [1, 2, 3, 8] {
        let relays = Vec::from_iter((0..count).map(|_| relay(PushBudget::default())));
        relays.iter().for_each(|relay| need(relay, 0, Need::Agreement, 0));
        let mut times = Vec::new();
        for second in (0..30 * HOUR_S).step_by(5) {
            for (place, relay) in (0..).zip(&relays) {
                times.extend(relay.take(turns(place, count), time(second)).iter().map(|_| second));
            }
        }
        let period =
            |at: &u64| turns(0, count).period(&PushBudget::default(), phone(0), time(*at).wall_s);
        let in_one_period = |three: &[u64]| period(&three[0]).start_s == period(&three[2]).start_s;
        assert!(!times.windows(3).any(in_one_period), "{count} relays: {times:?}");
        assert!(count > 2 || times.windows(3).all(|three| three[2] - three[0] >= HOUR_S));
        assert!((44..=50).contains(&times.len()), "{count} relays: {times:?}");
        assert!(relays.iter().all(|relay| relay.phones() == 0));
    }
}

#[test]
fn a_push_that_is_given_back_spends_no_turn() {
    let relay = relay(PushBudget::default());
    need(&relay, 0, Need::Agreement, 0);
    for start in (0..300).step_by(60) {
        assert_eq!(pushes(&relay, start..start + 60).len(), 1, "from second {start}");
        relay.give_back(phone(0));
    }
    assert_eq!(pushes(&relay, 300..HOUR_S / 2).len(), 2);
}

#[test]
fn the_second_relay_pushes_only_if_the_first_push_was_lost() {
    for (arrives, expected) in [(true, 1), (false, 2)] {
        let (relays, mut count) = ([(); 2].map(|()| relay(PushBudget::default())), 0);
        relays.iter().for_each(|relay| need(relay, 0, Need::Acknowledgement, 0));
        for second in 0..600 {
            count += (0..)
                .zip(&relays)
                .map(|(it, relay)| relay.take(turns(it, 2), time(second)).len())
                .sum::<usize>();
            if arrives && second == 70 {
                relays.iter().for_each(|relay| drop(relay.note_link(phone(0), second * 1000)));
            }
        }
        assert_eq!(count, expected);
    }
}

#[test]
fn a_guardian_rests_between_saves_but_not_for_an_agreement() {
    let relay = relay(PushBudget::default());
    for number in [0, 1] {
        drop(relay.note_link(phone(number), 0));
        need(&relay, number, Need::Receipt, 10);
    }
    need(&relay, 1, Need::Agreement, 10);
    let first = |number| {
        move |(at, push): &(u64, PhonePush)| {
            (push.phone == phone(number)).then_some((*at, push.reason))
        }
    };
    let pushes = pushes(&relay, 10..HOUR_S);
    let (at, reason) = pushes.iter().find_map(first(0)).unwrap();
    assert!((15 * 60..=45 * 60).contains(&at) && reason == PushReason::Receipt);
    assert_eq!(pushes.iter().find_map(first(1)), Some((15, PushReason::Agreement)));
}

#[test]
fn a_phone_that_answers_on_its_link_or_is_no_longer_needed_gets_no_push() {
    let relay = relay(PushBudget::default());
    let [answers, _dead] = [0, 1].map(|number| relay.note_link(phone(number), 0));
    [0, 1].into_iter().for_each(|number| need(&relay, number, Need::Agreement, 10));
    answers.set(11_000);
    need(&relay, 2, Need::SpareReceipt, 10);
    let mut all = pushes(&relay, 10..100);
    need(&relay, 2, Need::NoReceipt, 100);
    all.extend(pushes(&relay, 100..HOUR_S));
    assert!(!all.is_empty() && all.iter().all(|(_, push)| push.phone == phone(1)), "{all:?}");
}

#[test]
fn at_the_relays_rate_agreements_go_first() {
    let relay = relay(PushBudget { pushes_per_s_max: 10, ..PushBudget::default() });
    (0..1000).for_each(|number| need(&relay, number, Need::Receipt, 0));
    let mut all = pushes(&relay, 0..10);
    need(&relay, 1000, Need::Agreement, 10);
    all.extend(pushes(&relay, 10..120));
    assert_eq!(all.len(), 1001);
    assert!(all.windows(12).all(|pushes| pushes[0].0 < pushes[11].0));
    assert_eq!(all.iter().find(|(_, push)| push.phone == phone(1000)).unwrap().0, 15);
}

#[test]
fn after_a_restart_the_pushes_for_saves_are_spread_over_an_hour() {
    let relay = Waking::new(PushBudget { pushes: 1, ..PushBudget::default() }, true, time(0));
    (0..6000).for_each(|number| need(&relay, number, Need::Receipt, 0));
    need(&relay, 6000, Need::Agreement, 0);
    let all = pushes(&relay, 0..HOUR_S + 1);
    assert_eq!(all.len(), 6001);
    assert!(all.contains(&(5, PhonePush { phone: phone(6000), reason: PushReason::Agreement })));
    let in_minute = |minute| all.iter().filter(|(at, _)| at / 60 == minute).count();
    assert!((0..60).map(in_minute).all(|count| count < 150));
}

#[test]
fn guardians_that_were_woken_together_do_not_stay_together() {
    let relay = relay(PushBudget::default());
    for number in 0..3000 {
        drop(relay.note_link(phone(number), 0));
        need(&relay, number, if number % 2 == 0 { Need::Receipt } else { Need::Agreement }, 10);
    }
    let all = pushes(&relay, 10..4 * HOUR_S);
    let in_minute = |minute| all.iter().filter(|(at, _)| at / 60 == minute).count();
    // The agreements have their first pushes at once, and a fifth of them are just past a beat.
    assert!(all.len() > 20_000 && (10..240).map(in_minute).all(|count| count < 500));
}

#[test]
fn strangers_and_saves_leave_room_for_agreements() {
    let relay = relay(PushBudget { phones_max: 80, ..PushBudget::default() });
    (0..100).for_each(|number| drop(relay.note_link(phone(number), 0)));
    (100..200).for_each(|number| need(&relay, number, Need::Receipt, 0));
    (200..300).for_each(|number| need(&relay, number, Need::Agreement, 0));
    let all = pushes(&relay, 0..10);
    let agreements = all.iter().filter(|(_, push)| push.reason == PushReason::Agreement).count();
    assert_eq!((relay.phones(), all.len(), agreements), (80, 40, 10));
}
