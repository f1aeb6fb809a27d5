//! The short cuts by which a relay serves a returning guardian, and how it takes a backlog in a crowd.

use super::*;

/// A band whose journals each have 10 rows of 40 facts.
fn behind(mailboxes: &Arc<Mailboxes>, journals: usize) -> Band {
    let mut band = found(mailboxes, journals);
    (0..10).for_each(|_| drop(make(mailboxes, band.save(|_| 40)).unwrap()));
    band
}

/// Makes a call as a real relay does. Returns how often that took a thread that may wait.
fn serve(mailboxes: &Arc<Mailboxes>, call: &mut Call) -> usize {
    let (now, mut waits) = (Time::at(NOW_S), 0);
    let mut visit = Visit::new(mailboxes, (PeerKey(call.phone.public()), DialRank(0)), None, now);
    while !call.is_over() {
        let frames = call.take_frames(0);
        assert!(!frames.is_empty(), "the call is stuck");
        frames.iter().for_each(|frame| visit.receive(frame, now));
        let mut ways = [Blocking::Avoided, Blocking::Lengthy, Blocking::Allowed].into_iter();
        let way = ways.find(|way| visit.work(now, *way).unwrap()).unwrap();
        waits += usize::from(way == Blocking::Allowed);
        mailboxes.sync(now).unwrap();
        visit.take_frames(now).iter().for_each(|frame| call.receive(frame, 0).unwrap());
    }
    waits
}

#[test]
fn a_device_that_was_refused_its_backlog_gets_in_line_though_it_saves_meanwhile() {
    let (mailboxes, now) =
        (open(&MemoryDisk::default()).0, Time { monotonic_ms: 1_300, ..Time::at(NOW_S) });
    let mut band = found(&mailboxes, 1);
    let device = PeerKey(band.save(|_| 100).phone.public());
    let mut visit = Visit::new(&mailboxes, (device, DialRank(0)), None, now);
    for mut call in [band.wake(0, 0), band.save(|_| 1), band.wake(0, 0)] {
        (1_000..=now.monotonic_ms).for_each(|at_ms| mailboxes.gate.note_wait(at_ms, 900));
        call.take_frames(0).iter().for_each(|frame| visit.receive(frame, now));
        visit.work(now, Blocking::Allowed).unwrap();
        visit.take_frames(now);
        assert_eq!(mailboxes.counters().busy_sent, 1);
    }
}

#[test]
fn a_backlog_is_whole_wherever_the_rows_at_hand_end() {
    let (mailboxes, probe) = open(&MemoryDisk::default());
    let band = behind(&mailboxes, 3);
    for rows in (0..30).chain([100]) {
        probe.rows_at_hand.store(rows, SeqCst);
        let mut call = band.rehearse(0, 0);
        let waits = serve(&mailboxes, &mut call);
        assert_eq!((call.counters.facts_stored, waits), (3 * 400, usize::from(rows < 30)));
    }
}

#[test]
fn a_backlogs_mailboxes_stay_in_memory_only_while_there_is_room_to_spare() {
    for (cached_journals_max, left) in [(12, 0), (100, 10)] {
        let disk = MemoryDisk::default();
        let mailboxes = open_with(&disk, Limits { cached_journals_max, ..Limits::relay() }).0;
        let mut band = behind(&mailboxes, 10);
        assert_eq!(mailboxes.cache.ids().count(), 10);
        let mut again = band.rehearse(0, 0);
        serve(&mailboxes, &mut band.fetch(0));
        assert_eq!(mailboxes.cache.ids().count(), left);
        // It still has the receipts.
        serve(&mailboxes, &mut again);
        assert_eq!(mailboxes.counters().statements_stored, 10);
    }
}
