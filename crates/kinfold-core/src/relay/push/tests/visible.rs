//! The bounds on visible pushes, against one asker and across separate relays.

use super::*;

const RANKS: [MailboxRank; 2] = [MailboxRank::First, MailboxRank::Later];
const WINDOW_S: u64 = 8 * HOUR_S;

/// When a relay shows which question, if it is asked one in each of these journals, 100 s apart.
fn shown(journals: &[u64], rank: impl Fn(u64) -> MailboxRank) -> Vec<(u64, Question)> {
    let (relay, mut all) = (lone(), Vec::new());
    for (second, &journal) in (0..).step_by(100).zip(journals) {
        relay.note(0, second, asked(journal, second, journal, rank(journal)));
        all.extend(relay.pushes(second..second + 100));
    }
    all.extend(relay.pushes(100 * journals.len() as u64..7 * DAY_S));
    all.iter().map(|(at, push)| (*at, push.sent.kind.question().unwrap())).collect()
}

#[test]
fn separate_relays_together_keep_the_bounds_and_each_shows_every_journal() {
    for journals in [vec![1], vec![1, 1, 1], Vec::from_iter((0..12).chain(0..12))] {
        let each = [0, 1].map(|relay| shown(&journals, |it| RANKS[(it as usize + relay) % 2]));
        for alone in &each {
            assert!(journals.iter().all(|journal| alone.iter().any(|it| it.1.journal == *journal)));
        }
        let all = each.concat();
        for &(start, question) in &all {
            let window = all.iter().filter(|(at, _)| (start..start + WINDOW_S).contains(at));
            assert_eq!(window.clone().filter(|it| it.1.is(question)).count(), 1, "{all:?}");
            assert!(window.clone().filter(|it| it.1.journal == question.journal).count() <= 2);
            assert!(window.count() <= 8);
        }
    }
}

#[test]
fn a_phone_that_has_woken_is_not_shown_a_question_again() {
    let relay = lone();
    relay.note(0, 0, asked(1, 1, 1, MailboxRank::Later));
    assert_eq!(relay.pushes(0..HOUR_S), []);
    relay.note(0, HOUR_S, heard(HOUR_S));
    assert_eq!(relay.pushes(HOUR_S..7 * DAY_S), []);
}

#[test]
fn the_second_mailbox_shows_a_question_at_once_unless_the_first_has_the_token_too() {
    for (is_shared, hours) in [(false, vec![0, 8]), (true, vec![8])] {
        let relay = lone();
        relay.note(0, 0, registers(Serial(1).marked(is_shared).0));
        relay.note(0, 0, asked(1, 1, 1, MailboxRank::Later));
        let times = relay.times(0..DAY_S, PushReason::Question);
        assert_eq!(Vec::from_iter(times.iter().map(|at| at / HOUR_S)), hours);
    }
}

#[test]
fn the_second_mailbox_shows_a_new_question_once_if_it_hears_that_it_is_alone() {
    let cases = [(true, 0, &[0][..]), (true, 20, &[0]), (false, 20, &[0, 8]), (true, 600, &[8])];
    for (is_shared, second, hours) in cases {
        let relay = lone();
        relay.note(0, 0, registers(Serial(1).marked(is_shared).0));
        relay.note(0, 0, asked(1, 1, 1, MailboxRank::Later));
        relay.note(0, 0, asked(2, 1, 1, MailboxRank::First));
        let mut all = relay.pushes(0..second);
        for second in [second, second + 10] {
            relay.note(0, second, Event::Alone { journal: 1 });
            all.extend(relay.pushes(second..second + 10));
        }
        all.extend(relay.pushes(second + 20..DAY_S));
        all.retain(|(_, push)| push.sent.kind.question().is_some_and(|it| it.journal == 1));
        assert_eq!(Vec::from_iter(all.iter().map(|it| it.0 / HOUR_S)), hours);
    }
}

#[test]
fn a_mailbox_shows_a_question_at_once_whichever_further_relays_its_list_names() {
    let relays = [0, 1, 2, 3].map(|it| crate::Contact { key: PeerKey([it; 32]), address: None });
    for (count, journal) in (2..=4).flat_map(|count| (0..40).map(move |it| (count, phone(it).0))) {
        let shows = |own: &&crate::Contact| {
            let (relay, rank) =
                (lone(), MailboxRank::of(own.key, JournalId(journal), &relays[..count]));
            relay.note(0, 0, registers(Serial(1).marked(true).0));
            relay.note(0, 0, asked(1, 1, 1, rank));
            !relay.pushes(0..10).is_empty()
        };
        let showing = relays[..2].iter().filter(shows).count();
        assert!(showing == 1 || (showing == 2 && count > 2), "{showing} with a list of {count}");
    }
}

#[test]
fn nothing_is_left_to_a_relay_that_is_new_since_the_phone_last_woke() {
    let relay = lone();
    relay.note(0, 0, registers(Serial(1).marked(true).0));
    relay.pushes(0..10);
    relay.list.store(u32::MAX, SeqCst);
    relay.note(0, 10, asked(1, 1, 1, MailboxRank::Later));
    assert_eq!(relay.times(10..HOUR_S, PushReason::Question), [15]);
}

#[test]
fn a_reminder_replaces_no_question_that_its_provider_may_still_keep() {
    let relay = lone();
    relay.note(0, 0, wanted(RECEIPT));
    relay.pushes(0..DAY_S);
    relay.note(0, DAY_S, asked(1, 1, 1, MailboxRank::Only));
    let times = relay.times(DAY_S..20 * DAY_S, Reminder);
    assert_eq!(Vec::from_iter(times.iter().map(|at| at / DAY_S)), [8, 15]);
}

#[test]
fn safari_gets_only_visible_pushes() {
    for (host, gets_silent) in
        [("web.PUSH.apple.com:443", false), ("push.test/.push.apple.com", true)]
    {
        let (relay, endpoint) = (lone(), format!("https://{host}/a"));
        let token =
            PushToken::WebPush { endpoint, p256dh: format!("B{:A<86}", ""), auth: "A".repeat(22) };
        relay.note(0, 0, Event::registering(Serial(1), Some(token), 1));
        relay.note(0, 0, wanted(RECEIPT));
        let reasons = Vec::from_iter(relay.pushes(0..4 * DAY_S).iter().map(|it| it.1.reason));
        assert_eq!((reasons.contains(&Receipt), reasons.last()), (gets_silent, Some(&Reminder)));
    }
}

#[test]
fn new_questions_do_not_put_off_the_second_mailbox() {
    let (relay, mut times) = (lone(), Vec::new());
    for second in (0..DAY_S).step_by(HOUR_S as usize) {
        relay.note(0, second, asked(1, second, 1, MailboxRank::Later));
        times.extend(relay.times(second..second + HOUR_S, PushReason::Question));
    }
    assert_eq!(times.first().map(|at| at / HOUR_S), Some(8));
}

#[test]
fn questions_past_the_bounds_wait() {
    assert_eq!(shown(&Vec::from_iter(0..40), |_| MailboxRank::Only).len(), 40);
}

#[test]
fn one_phone_hides_no_question_of_another() {
    let (relay, thief, friend) = (lone(), 1, 2);
    for journal in 0..200 {
        relay.note(0, journal * 10, asked(journal, 1, thief, MailboxRank::Only));
        relay.pushes(journal * 10..journal * 10 + 10);
    }
    // He passes the friend's question on first, and then asks another in the same journal.
    for (id, asker) in [(2, thief), (2, friend), (3, thief)] {
        relay.note(0, HOUR_S, asked(50, id, asker, MailboxRank::Only));
    }
    assert_eq!(relay.times(HOUR_S..2 * HOUR_S, PushReason::Question), [HOUR_S + 5]);
}

#[test]
fn separate_relays_take_turns_at_the_weekly_reminder() {
    let keys = [0, 1].map(|it| PeerKey([it; 32]));
    let each = keys.map(|own| {
        let relay = Lone { turns: Turns::among(own, &keys), ..lone() };
        relay.note(0, 0, wanted(RECEIPT));
        relay.times(0..30 * DAY_S, Reminder)
    });
    let mut times = each.concat();
    times.sort();
    assert_eq!(Vec::from_iter(times.iter().map(|at| at / DAY_S)), [3, 10, 17, 24]);
    assert!(times.windows(2).all(|two| two[1] - two[0] >= 7 * DAY_S));
}

#[test]
fn tries_of_unknown_fate_do_not_hold_their_own_question_back() {
    for (outage_s, tries_max) in [(600, 4), (WINDOW_S, 14)] {
        let mut relay = Lone { fate: PushFate::Unknown, ..lone() };
        relay.note(0, 0, asked(1, 1, 1, MailboxRank::Only));
        assert!(relay.pushes(0..outage_s).len() <= tries_max);
        relay.fate = PushFate::Delivered;
        let times = relay.times(outage_s..DAY_S, PushReason::Question);
        assert!(times.len() == 1 && times[0] <= outage_s + outage_s.min(HOUR_S), "{times:?}");
    }
}

#[test]
#[should_panic(expected = "it was sent again")]
fn known_issue_a_provider_that_delivers_and_answers_502_gets_a_question_once() {
    let relay = Lone { fate: PushFate::Unknown, ..lone() };
    relay.note(0, 0, asked(1, 1, 1, MailboxRank::Only));
    assert_eq!(relay.times(0..10, PushReason::Question).len(), 1);
    assert_eq!(relay.times(10..WINDOW_S, PushReason::Question), [0; 0], "it was sent again");
}

#[test]
#[should_panic(expected = "no mailbox has shown it")]
fn known_issue_a_question_is_shown_at_once_though_no_phone_sees_the_first_mailbox_fail() {
    let second = lone();
    second.note(0, 0, registers(Serial(1).marked(true).0));
    second.note(0, 0, asked(1, 1, 1, MailboxRank::Later));
    let times = second.times(0..DAY_S, PushReason::Question);
    assert!(times[0] < HOUR_S, "no mailbox has shown it");
}
