//! What is confirmed, shown and answered, and when (rules 3 and 4).

use super::*;
use crate::relay::mailbox::Replica;

#[test]
fn an_upload_is_confirmed_only_once_two_sites_have_synced_it() {
    for slow in [B, C] {
        let people = People::new(1);
        let (mut trio, (goods, head)) = (Trio::with(&people), save(&people, 0, None, 1));
        trio.stall(A, slow);
        let phone = trio.give(A, &people, [goods]);
        for _ in 0..MOMENT_MS {
            trio.run(1);
            assert!(!trio.is_confirmed(phone) || trio.synced_copies(&people, head) == 2);
        }
        assert!(trio.is_confirmed(phone), "it has waited for the slower twin");
    }
}

#[test]
fn an_upload_waits_for_the_sync_of_the_relay_and_for_that_of_its_twin() {
    for hung in [A, B] {
        let people = People::new(1);
        let mut trio = Trio::with(&people);
        trio.stall(A, C);
        trio.hung = Some(hung);
        let phone = trio.give(A, &people, [save(&people, 0, None, 1).0]);
        trio.run(MOMENT_MS);
        assert!(!trio.is_confirmed(phone));
        trio.hung = None;
        trio.run(MOMENT_MS);
        assert!(trio.is_confirmed(phone));
    }
}

/// That commit drops all facts, which a mailbox does in steps that commit by themselves.
#[test]
fn the_commit_that_ends_a_journal_is_synced_like_any_other() {
    let people = People::new(1);
    let mut trio = Trio::with(&people);
    let (deletion, epoch) = agreement(&people, &people.genesis.begin().unwrap(), Change::Delete);
    assert!(trio.upload(A, &people, deletion));
    assert!(trio.upload(A, &people, agreement(&people, &epoch, Change::End).0));
    Site::ALL.into_iter().for_each(|site| trio.kill(site));
    for site in Site::ALL {
        let relay = trio.open(site, &trio.disks[site.index()]);
        let read = |_: &mut _, it: &mut Replica| Ok(it.journal.epoch.has_ended());
        assert_eq!(relay.mailboxes().look_into(people.id, trio.now(), read), Ok(Some(true)));
    }
}

#[test]
fn a_relay_that_reaches_no_twin_confirms_nothing_and_sends_its_phones_elsewhere() {
    for is_noticed in [false, true] {
        let people = People::new(1);
        let mut trio = Trio::with(&people);
        match is_noticed {
            true => trio.isolate(A),
            false => [B, C].into_iter().for_each(|twin| trio.stall(A, twin)),
        }
        let idle = trio.dial(A, guardian(&people, 0));
        let phone = trio.give(A, &people, [save(&people, 0, None, 1).0]);
        trio.run(1_900);
        assert!(!trio.is_confirmed(phone) && !trio.has_heard(phone, is_elsewhere));
        trio.run(200);
        assert!(!trio.is_confirmed(phone));
        assert!(trio.has_heard(phone, is_elsewhere) && trio.has_heard(idle, is_elsewhere));

        trio.stalled.clear();
        is_noticed.then(|| trio.rejoin(A));
        trio.run(MOMENT_MS);
        assert!(trio.upload(A, &people, [save(&people, 1, None, 1).0]));
    }
}

#[test]
fn goods_that_a_relay_knows_are_confirmed_only_once_a_twin_has_them_too() {
    let people = People::new(1);
    let (mut trio, head) = (Trio::with(&people), save(&people, 0, None, 1).1);
    trio.isolate(A);
    assert!(!trio.upload(A, &people, [save(&people, 0, None, 1).0]));
    trio.restart(A);
    [B, C].into_iter().for_each(|twin| trio.stall(A, twin));
    assert!(trio.holds(A, &people, head));
    let phone = trio.give(A, &people, [save(&people, 0, None, 1).0]);
    trio.run(MOMENT_MS);
    assert!(!trio.is_confirmed(phone));
    trio.stalled.clear();
    trio.run(MOMENT_MS);
    assert!(trio.is_confirmed(phone) && trio.synced_copies(&people, head) >= 2);
}

#[test]
fn a_round_that_a_broken_link_has_lost_is_repeated_on_the_next() {
    let people = People::new(1);
    let mut trio = Trio::with(&people);
    trio.isolate(A);
    let phone = trio.give(A, &people, [save(&people, 0, None, 1).0]);
    trio.run(MOMENT_MS);
    trio.link_rounds(A, B);
    trio.run(MOMENT_MS);
    assert!(trio.is_confirmed(phone));
}

#[test]
fn a_listener_gets_the_news_that_came_through_another_relay() {
    let people = People::new(1);
    let (mut trio, (goods, head)) = (Trio::with(&people), save(&people, 0, None, 1));
    let listeners = Site::ALL.map(|site| trio.fetch(site, &people));
    assert!(trio.upload(A, &people, [goods]));
    assert!(listeners.iter().all(|phone| trio.was_shown(*phone, &people, head)));
}

#[test]
fn a_twins_goods_are_not_shown_while_they_are_on_one_disk() {
    let people = People::new(1);
    let (mut trio, (goods, head)) = (Trio::with(&people), save(&people, 0, None, 1));
    let listener = trio.fetch(B, &people);
    trio.stall(A, C);
    trio.stall(B, C);
    trio.give(A, &people, [goods]);
    while !trio.holds(B, &people, head) {
        trio.run(1);
    }
    trio.kill(A);
    trio.run(MOMENT_MS);
    assert_eq!(trio.synced_copies(&people, head), 1);
    assert!(!trio.was_shown(listener, &people, head));
    trio.stalled.clear();
    trio.run(MOMENT_MS);
    assert!(trio.was_shown(listener, &people, head));
    assert_eq!(trio.synced_copies(&people, head), 2);
}

#[test]
fn an_answer_has_what_the_other_two_have_confirmed() {
    for silent in [A, B] {
        let people = People::new(1);
        let (mut trio, (goods, head)) = (Trio::with(&people), save(&people, 0, None, 1));
        trio.isolate(C);
        assert!(trio.upload(A, &people, [goods]));
        trio.rejoin(C);
        trio.stall(silent, C);
        let phone = trio.fetch(C, &people);
        assert!(trio.is_answered(phone) && trio.was_shown(phone, &people, head));
    }
}

#[test]
fn a_round_that_began_before_a_question_does_not_answer_it() {
    let people = People::new(1);
    let (mut trio, (goods, head)) = (Trio::with(&people), save(&people, 0, None, 1));
    trio.cut(A, C);
    trio.stall(B, C);
    let first = trio.fetch(C, &people);
    assert!(trio.upload(A, &people, [goods]));
    let second = trio.fetch(C, &people);
    assert!(!trio.is_answered(first) && !trio.is_answered(second));
    trio.stalled.clear();
    while !trio.is_answered(second) {
        trio.run(1);
    }
    assert!(trio.was_shown(second, &people, head));
}

/// The first device is removed by way of A and B, while C hears nothing.
fn removal_behind_cs_back(trio: &mut Trio, people: &People) {
    let removal = Change::RemoveDevice(people.genesis.devices[0].key);
    trio.isolate(C);
    let goods = agreement(people, &people.genesis.begin().unwrap(), removal).0;
    assert!(trio.upload(A, people, goods));
}

#[test]
fn a_removed_phone_reads_nothing_from_a_relay_that_has_missed_its_removal() {
    let people = People::new(1);
    let (mut trio, (goods, head)) = (Trio::with(&people), save(&people, 1, None, 1));
    assert!(trio.upload(A, &people, [goods]));
    removal_behind_cs_back(&mut trio, &people);
    let thief = trio.ask(C, &people, device(&people, 0));
    trio.run(MOMENT_MS);
    trio.rejoin(C);
    trio.run(MOMENT_MS);
    assert!(trio.is_answered(thief) && !trio.was_shown(thief, &people, head));
}

#[test]
fn a_removed_phone_gets_no_news_from_a_relay_that_has_missed_its_removal() {
    let people = People::new(1);
    let (mut trio, (goods, head)) = (Trio::with(&people), save(&people, 1, None, 1));
    let (thief, honest) = (trio.ask(C, &people, device(&people, 0)), trio.fetch(C, &people));
    removal_behind_cs_back(&mut trio, &people);
    let owner = trio.give(C, &people, [goods]);
    trio.run(MOMENT_MS);
    trio.rejoin(C);
    trio.run(MOMENT_MS);
    assert!(trio.is_confirmed(owner) && trio.was_shown(honest, &people, head));
    assert!(!trio.was_shown(thief, &people, head));
}

#[test]
fn a_page_that_was_written_for_a_phone_is_not_sent_once_its_round_has_brought_the_removal() {
    let people = People::new(1);
    let (mut trio, (goods, head)) = (Trio::with(&people), save(&people, 1, None, 1));
    trio.cut(A, C);
    trio.stall(B, C);
    let thief = trio.ask(C, &people, device(&people, 0));
    trio.run(MOMENT_MS);
    let removal = Change::RemoveDevice(people.genesis.devices[0].key);
    assert!(trio.upload(
        A,
        &people,
        agreement(&people, &people.genesis.begin().unwrap(), removal).0
    ));
    // The reply to the question's round is older than the removal, and the save is newer.
    trio.stall(C, B);
    trio.give(C, &people, [goods]);
    trio.run(MOMENT_MS);
    trio.stalled.remove(&(B, C, TwinLane::Rounds));
    trio.run(MOMENT_MS);
    trio.stalled.clear();
    trio.run(MOMENT_MS);
    assert!(trio.has_heard(thief, is_busy) && !trio.was_shown(thief, &people, head));
}

#[test]
fn a_relay_that_is_behind_opens_no_gap_for_what_its_twins_hold() {
    let people = People::new(1);
    let (mut trio, (goods, head)) = (Trio::with(&people), save(&people, 0, None, 1));
    trio.isolate(C);
    assert!(trio.upload(A, &people, [goods]));
    let phone = trio.dial(C, guardian(&people, 0));
    trio.say(phone, people.id, [Message::Outdated(vec![head]), question()]);
    trio.run(MOMENT_MS);
    trio.rejoin(C);
    trio.run(MOMENT_MS);
    assert!(trio.is_answered(phone));
    assert!(!trio.has_heard(phone, |it| matches!(it, Message::Refilling(_))));
}

#[test]
fn goods_behind_a_question_are_taken_even_if_the_phone_hangs_up() {
    let people = People::new(1);
    let (mut trio, (goods, head)) = (Trio::with(&people), save(&people, 0, None, 1));
    let phone = trio.give(A, &people, [question(), goods]);
    trio.run(1);
    trio.relay(A).link_down(LinkId(phone.0 as u64));
    trio.run(MOMENT_MS);
    assert_eq!(trio.synced_copies(&people, head), 3);
}

#[test]
fn a_listener_is_told_to_ask_if_its_news_was_lost_with_a_round() {
    let people = People::new(1);
    let (mut trio, (mut goods, _)) = (Trio::with(&people), chunks(&people, 1));
    let listener = trio.fetch(A, &people);
    trio.stalled.extend([B, C].map(|twin| (A, twin, TwinLane::Bulk)));
    let phone = trio.give(A, &people, goods.pop());
    trio.run(5_000);
    assert!(trio.has_heard(phone, is_busy) && !trio.has_heard(phone, is_elsewhere));
    assert!(trio.has_heard(listener, |it| matches!(it, Message::Missed)));
}
