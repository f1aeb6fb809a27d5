//! Large uploads, slow twins, full disks and bad frames (rule 9).

use super::super::wire::{End, Goods, Hello, Holds, Offer, Origin, TwinMessage, VERSION};
use super::*;
use crate::ids::encode;
use crate::limits::{TWIN_BULK_WINDOW_BYTES, TWIN_FRAME_BYTES_FULL, TWIN_QUEUE_BYTES_MAX};
use crate::relay::mailbox::Replica;
use crate::relay::{TwinEnd, TwinLink};

#[test]
fn chunks_take_the_bulk_lane_within_its_window_and_delay_no_other_journal() {
    let (people, others) = (People::new(1), People::new(2));
    let mut trio = Trio::with(&people);
    trio.found(&others);
    // No page is ever confirmed.
    trio.stalled.extend([B, C].map(|twin| (A, twin, TwinLane::Bulk)));
    let (goods, head) = chunks(&people, 2 * TWIN_BULK_WINDOW_BYTES / CHUNK_BYTES);
    let upload = trio.give(A, &people, goods);
    assert!(trio.upload(A, &others, [save(&others, 0, None, 1).0]) && !trio.is_confirmed(upload));
    let in_flight: usize = trio.wires[&(A, B, TwinLane::Bulk)].iter().map(Vec::len).sum();
    assert!(in_flight.abs_diff(TWIN_BULK_WINDOW_BYTES) < TWIN_FRAME_BYTES_FULL, "{in_flight}");

    trio.stalled.clear();
    trio.run(MOMENT_MS);
    assert!(trio.is_confirmed(upload));
    assert_eq!(trio.synced_copies(&people, head), 3);
    let carried = |wire| trio.carried_bytes[&wire];
    assert!(carried((A, B, TwinLane::Rounds)) < CHUNK_BYTES);
    assert!(carried((A, B, TwinLane::Bulk)) < 2 * TWIN_BULK_WINDOW_BYTES + CHUNK_BYTES);
    assert!(carried((B, A, TwinLane::Bulk)) < CHUNK_BYTES, "chunks have come back");
}

#[test]
fn a_link_whose_queue_is_full_ends() {
    let mut trio = Trio::new();
    let twins = trio.relay(A).mailboxes().twins.as_ref().unwrap();
    let frame = vec![0; TWIN_FRAME_BYTES_FULL];
    for queued in (0..=TWIN_QUEUE_BYTES_MAX).step_by(frame.len()) {
        let mut state = twins.state();
        let twin = state.twins.get_mut(&B).unwrap();
        assert!(twin.links.contains_key(&TwinLane::Rounds), "at {queued} bytes");
        twin.send_encoded(TwinLane::Rounds, &frame);
    }
    assert_eq!(trio.relay(A).take_twin_outputs(), [TwinOutput::Close(B, TwinLane::Rounds)]);
}

#[test]
fn a_link_ends_if_its_twin_owes_a_reply_for_long_but_not_if_it_is_idle() {
    let people = People::new(1);
    let mut trio = Trio::with(&people);
    trio.stall(A, C);
    trio.run(11_000);
    assert!(trio.wires.contains_key(&(A, C, TwinLane::Rounds)));
    assert!(trio.upload(A, &people, [save(&people, 0, None, 1).0]));
    trio.run(11_000);
    assert!(!trio.wires.contains_key(&(A, C, TwinLane::Rounds)));
    assert!(trio.wires.contains_key(&(A, B, TwinLane::Rounds)));
}

/// A link to B, of a relay like A.
fn lone_link(trio: &mut Trio) -> TwinLink {
    let (now, membership) = (trio.now(), trio.relay(A).mailboxes().membership().unwrap());
    let depot = crate::relay::StoreDepot::new(MemoryDisk::default().store()).unwrap();
    let relay = crate::Mailboxes::in_cell(Box::new(depot), Limits::relay(), 1 << 20, 1, membership);
    TwinLink::new(&relay, (B, TwinLane::Rounds, crate::Revision::OWN), None, now)
}

/// Why such a link has ended after `frames`.
fn end_after(trio: &mut Trio, frames: &[Vec<u8>]) -> Option<TwinEnd> {
    let link = lone_link(trio);
    frames.iter().for_each(|frame| _ = link.receive(frame, trio.now()).unwrap());
    link.end()
}

#[test]
fn a_mailbox_that_is_busy_holds_up_no_others_reply() {
    let mut trio = Trio::new();
    let (link, now, lane) = (lone_link(&mut trio), trio.now(), TwinLane::Rounds);
    let receive = |message: &TwinMessage| link.receive(&encode(message), now).unwrap();
    let offer = |id| {
        TwinMessage::Offer(Offer { round: 1, id, digest: [1; 8], goods: Goods::default(), lane })
    };
    let differing = || {
        let frames = Vec::from_iter(std::iter::from_fn(|| link.take_frame()).flatten());
        let mut rest = &frames[..];
        let ids = std::iter::from_fn(|| TwinMessage::take(&mut rest)).filter_map(|it| match it {
            TwinMessage::Differs { id, .. } => Some(id),
            _ => None,
        });
        Vec::from_iter(ids)
    };
    let (busy, other) = (JournalId([1; 32]), JournalId([2; 32]));
    receive(&TwinMessage::Hello(
        Hello { version: VERSION, layout: 1, cell: 0, site: B, lane },
        Origin::Unknown,
        0,
    ));
    let mailbox = link.relay.cache.mailbox(busy);
    std::thread::scope(|threads| {
        let _held = mailbox.lock().unwrap();
        assert_eq!(receive(&offer(busy)), 1);
        threads.spawn(|| link.work(&|| now).unwrap());
        // The cache, this test and that thread.
        while Arc::strong_count(&mailbox) < 3 {
            std::thread::yield_now();
        }
        assert_eq!((receive(&offer(busy)), receive(&offer(other))), (0, 1));
        link.work(&|| now).unwrap();
        assert_eq!(differing(), [other]);
    });
    assert_eq!(differing(), [busy, busy]);
}

#[test]
fn a_link_ends_with_its_cause_unless_it_begins_with_the_twins_greeting() {
    let mut trio = Trio::new();
    let hello = |version, layout, site| {
        encode(&TwinMessage::Hello(
            Hello { version, layout, cell: 0, site, lane: TwinLane::Rounds },
            Origin::Unknown,
            0,
        ))
    };
    let (good, got) = (hello(VERSION, 1, B), encode(&TwinMessage::Got { bytes: 1 }));
    for (frames, end) in [
        (vec![good.clone()], None),
        (vec![hello(VERSION + 1, 1, B)], Some(TwinEnd::OtherVersion(VERSION + 1))),
        (vec![hello(VERSION, 2, B)], Some(TwinEnd::OtherLayout(2))),
        (vec![hello(VERSION, 1, C)], Some(TwinEnd::NoTwin)),
        (vec![got.clone()], Some(TwinEnd::Malformed)),
        (vec![good.clone(), got], Some(TwinEnd::Malformed)),
        (vec![good.clone(), good.clone()], Some(TwinEnd::Malformed)),
        (vec![good, vec![0xff; 3]], Some(TwinEnd::Malformed)),
    ] {
        assert_eq!(end_after(&mut trio, &frames), end);
    }
}

#[test]
fn a_reply_to_a_round_that_has_yet_to_begin_confirms_nothing() {
    let people = People::new(1);
    let mut trio = Trio::with(&people);
    [B, C].into_iter().for_each(|twin| trio.stall(A, twin));
    let phone = trio.give(A, &people, [save(&people, 0, None, 1).0]);
    trio.run(MOMENT_MS);
    let holds = TwinMessage::Holds(Holds { round: u64::MAX, id: people.id, equal: Some(Sure) });
    trio.relay(A).handle_twin_frame(B, TwinLane::Rounds, &encode(&holds)).unwrap();
    trio.run(MOMENT_MS);
    assert!(!trio.is_confirmed(phone));
}

#[test]
fn goods_of_an_unknown_kind_are_never_said_to_be_held() {
    let people = People::new(1);
    let mut trio = Trio::with(&people);
    // A later release in A has taken a kind of goods that B does not know.
    let goods = Goods { messages: &[4, 0x80, 0x01], ..Goods::default() };
    let (id, digest, lane) = (people.id, [1; 8], TwinLane::Rounds);
    trio.stall(B, A);
    let mut reply = |message: &TwinMessage| {
        trio.relay(B).handle_twin_frame(A, lane, &encode(message)).unwrap();
        trio.run(MOMENT_MS);
        Vec::from_iter(trio.wires.get_mut(&(B, A, lane)).unwrap().drain(..).flatten())
    };
    let frame = reply(&TwinMessage::Offer(Offer { round: 1, id, digest, goods, lane }));
    let mut rest = &frame[..];
    assert!(matches!(TwinMessage::take(&mut rest), Some(TwinMessage::Differs { .. })));
    let Some(TwinMessage::Want(want)) = TwinMessage::take(&mut rest) else { panic!("no pull") };
    let end =
        Some((End::Sent { holding: want.holding, shelved: 0, slip: Default::default() }, Sure));
    assert_eq!(reply(&TwinMessage::Page { id, pull: want.pull, goods, end }), b"");
}

#[test]
fn full_disks_go_on_answering_and_agreeing_and_one_alone_makes_way() {
    let people = People::new(1);
    let (mut trio, (goods, head)) = (Trio::with(&people), save(&people, 0, None, 1));
    assert!(trio.upload(A, &people, [goods]));
    trio.full[C.index()].store(true, SeqCst);
    let (goods, later) = save(&people, 0, Some(head), 1);
    assert!(trio.upload(A, &people, [goods]) && !trio.holds(C, &people, later));
    let phone = trio.fetch(C, &people);
    assert!(trio.has_heard(phone, is_elsewhere));

    trio.full.iter().for_each(|it| it.store(true, SeqCst));
    let phone = trio.fetch(A, &people);
    assert!(trio.is_answered(phone) && trio.was_shown(phone, &people, later));
    let deletion = agreement(&people, &people.genesis.begin().unwrap(), Change::Delete).0;
    let phone = trio.give(B, &people, deletion);
    trio.run(MOMENT_MS);
    // A full relay also asks its phones what they hold, with `Missed`.
    let Line { session, heard, .. } = &trio.phones[phone.0];
    assert!(session.is_confirmed() && !heard.iter().any(is_busy), "{heard:?}");
    let now = trio.now();
    for site in [A, B] {
        let read = |_: &mut _, it: &mut Replica| Ok(it.journal.epoch.number);
        assert_eq!(trio.relay(site).mailboxes().look_into(people.id, now, read), Ok(Some(1)));
    }
}

#[test]
fn a_mailbox_that_is_busy_holds_up_no_others_round_and_confirms_nothing_meanwhile() {
    let (people, others) = (People::new(1), People::new(2));
    let mut trio = Trio::with(&people);
    trio.found(&others);
    let (goods, head) = save(&people, 0, None, 1);
    let phone = trio.give(A, &people, [goods]);
    trio.run(1);
    let mailbox = trio.relay(A).mailboxes().cache.mailbox(people.id);
    let (has_ended, end) = std::sync::mpsc::channel::<()>();
    let is_locked = std::sync::Barrier::new(2);
    std::thread::scope(|scope| {
        // A round that waited for the lock would get it only after this time, and confirm the first save too.
        let (mailbox, is_locked) = (&mailbox, &is_locked);
        scope.spawn(move || {
            let _locked = mailbox.lock();
            is_locked.wait();
            end.recv_timeout(std::time::Duration::from_secs(20)).ok();
        });
        is_locked.wait();
        assert!(trio.upload(A, &others, [save(&others, 0, None, 1).0]));
        assert!(!trio.is_confirmed(phone));
        drop(has_ended);
    });
    trio.run(MOMENT_MS);
    assert!(trio.is_confirmed(phone) && trio.synced_copies(&people, head) == 3);
}

#[test]
fn a_relay_takes_no_save_that_neither_twin_has_room_for_and_goes_on_answering() {
    let people = People::new(1);
    let mut trio = Trio::with(&people);
    trio.full[1..].iter().for_each(|it| it.store(true, SeqCst));
    trio.run(MOMENT_MS);
    let phone = trio.give(A, &people, [save(&people, 0, None, 1).0]);
    trio.run(MOMENT_MS);
    assert!(trio.has_heard(phone, |it| matches!(it, Message::Full { .. })));
    let phone = trio.fetch(A, &people);
    assert!(trio.is_answered(phone));
}
