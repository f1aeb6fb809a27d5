//! A cell takes no more than each of its disks can hold.

use super::*;
use crate::limits::DELETE_BYTES_MAX;

const LIMIT_BYTES: u64 = 75 * CHUNK_BYTES as u64;

/// A cell with so many journals, whose bulk lanes stand still.
fn narrow(journals: u8) -> (Trio, Vec<People>) {
    let limits = Limits { total_bytes_max: LIMIT_BYTES, ..Limits::relay() };
    let mut trio = Trio::within([(); 3].map(|()| limits.clone()));
    let all = Vec::from_iter((1..=journals).map(People::new));
    all.iter().for_each(|people| trio.found(people));
    trio.stalled.extend(trio.wires.keys().filter(|wire| wire.2 == TwinLane::Bulk));
    (trio, all)
}

#[test]
fn a_burst_on_all_three_relays_takes_the_cell_little_further_than_its_limit() {
    let (mut trio, all) = narrow(45);
    for (people, site) in all.iter().zip(Site::ALL.into_iter().cycle()) {
        trio.upload(site, people, chunks(people, 5).0);
    }
    trio.stalled.clear();
    trio.run(1_000);
    for site in Site::ALL {
        let bytes = trio.relay(site).mailboxes().depot.held_bytes();
        assert!((LIMIT_BYTES / 2..LIMIT_BYTES * 9 / 8).contains(&bytes), "it holds {bytes} bytes");
    }
}

#[test]
fn large_uploads_wait_for_the_twins_and_go_on_though_the_earlier_phones_have_gone() {
    let (mut trio, all) = narrow(2);
    assert!(!trio.upload(A, &all[0], chunks(&all[0], 30).0));
    let phone = trio.give(A, &all[1], chunks(&all[1], 5).0);
    trio.run(MOMENT_MS);
    assert!(trio.has_heard(phone, is_busy), "{:?}", trio.phones[phone.0].heard);
    assert!(trio.upload(A, &all[1], [save(&all[1], 1, None, 1).0]));

    // The twins then get the first upload by catching up, which tells its relay nothing.
    trio.isolate(A);
    trio.run(5_000);
    trio.stalled.clear();
    [B, C].into_iter().for_each(|site| trio.link(A, site));
    for _ in 0..25 {
        trio.run(1_000);
        let now = trio.now();
        trio.relay(A).mailboxes().tend(now).unwrap();
    }
    assert!(trio.upload(A, &all[1], chunks(&all[1], 5).0));
}

#[test]
fn a_restore_stops_at_the_limit() {
    let people = People::new(1);
    let mut trio = Trio::with(&people);
    trio.give(A, &people, chunks(&people, 120).0);
    trio.run(1_000);
    let (entries, mut small) = (trio.backup(A, &people), narrow(0).0);
    small.stalled.clear();
    for entry in entries {
        small.restore(A, &[entry]);
    }
    let bytes = small.relay(A).mailboxes().depot.held_bytes();
    assert!((LIMIT_BYTES..LIMIT_BYTES * 3 / 2).contains(&bytes), "it holds {bytes} bytes");
}

#[test]
fn a_cell_at_its_limit_takes_deletes_but_no_more_than_their_room() {
    let (mut trio, all) = narrow(20);
    trio.stalled.clear();
    for people in &all[1..] {
        trio.give(A, people, chunks(people, 5).0);
        trio.run(1_000);
    }
    let mut count_taken = |index, bytes| {
        let phone = trio.dial(A, device(&all[0], index));
        let (people, mut last) = (&all[0], None);
        let is_taken = |_: &usize| {
            let mut run = people.run(index, last, &[], &[0]).0;
            run.bodies = vec![FactBody::Held(vec![7; bytes])];
            last = Some(people.sign_run(&mut run));
            trio.say(phone, people.id, [Message::Run(run)]);
            trio.run(MOMENT_MS);
            assert!(trio.phones[phone.0].session.is_confirmed());
            !trio.has_heard(phone, |it| matches!(it, Message::Full { .. }))
        };
        (0..1_000).take_while(is_taken).count()
    };
    count_taken(1, 2 * DELETE_BYTES_MAX);
    let deletes = count_taken(0, DELETE_BYTES_MAX / 2);
    assert!((100..1_000).contains(&deletes), "{deletes}");
    let bytes = trio.relay(A).mailboxes().depot.held_bytes();
    assert!(bytes < LIMIT_BYTES + LIMIT_BYTES / 15, "it holds {bytes} bytes");
}

#[test]
fn a_relay_whose_disk_has_no_room_can_hold_no_more_than_it_does() {
    let mut trio = narrow(1).0;
    let relay = trio.relay(A).mailboxes().clone();
    assert_eq!(relay.capacity_bytes(), LIMIT_BYTES);
    trio.full[A.index()].store(true, SeqCst);
    assert_eq!(relay.capacity_bytes(), relay.depot.held_bytes());
}

#[test]
#[should_panic(expected = "the guardian has no answer")]
fn known_issue_a_mailbox_answers_though_both_twins_disks_have_filled_amid_its_upload() {
    let (mut trio, all) = narrow(1);
    trio.upload(A, &all[0], chunks(&all[0], 5).0);
    trio.full.iter().for_each(|it| it.store(true, SeqCst));
    trio.stalled.clear();
    trio.run(10_000);
    let phone = trio.fetch(A, &all[0]);
    assert!(trio.is_answered(phone), "the guardian has no answer");
}
