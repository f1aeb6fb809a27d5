//! Visits against a disk that fails, and a relay that is killed.

mod backlogs;
mod pace;
mod slow_readers;
mod wakes;

use std::sync::atomic::{AtomicU8, AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, Barrier, OnceLock};

use super::{Bin, Blocking, Depot, Mailboxes, RelayNode, StoreDepot, Visit, lock};
use crate::limits::Limits;
use crate::memory::MemoryDisk;
use crate::puppets::{Band, Call};
use crate::{
    DialRank, DiskError, JournalId, KeyRange, LinkId, Output, PeerKey, Result, Row, Store, Time,
};

const NOW_S: u64 = 1_800_000_000;
const SYNC_FAILS: u8 = 1;
const COMMIT_MEETS_DAMAGE: u8 = 2;
const PUT_PANICS: u8 = 3;

/// A depot or a bin.
struct Faulty<T>(T, Arc<Probe>);

#[derive(Default)]
struct Probe {
    /// It happens once.
    fault: AtomicU8,
    /// The rows that were put since the last commit, and the most that there have been.
    uncommitted: AtomicU64,
    uncommitted_max: AtomicU64,
    commits: AtomicU64,
    /// How many more rows can be read without waiting.
    rows_at_hand: AtomicU64,
    /// If set, a sync waits here twice: once to say that it has begun, and once to go on.
    hang: OnceLock<Barrier>,
    losses: std::sync::Mutex<super::Losses>,
}

impl<T> Faulty<T> {
    fn fail(&self, fault: u8, error: DiskError) -> Result<(), DiskError> {
        self.1.fault.compare_exchange(fault, 0, SeqCst, SeqCst).map_or(Ok(()), |_| Err(error))
    }
}

impl Depot for Faulty<StoreDepot> {
    fn open(&self, bin: Bin) -> Result<Box<dyn Store>, DiskError> {
        Ok(Box::new(Faulty(self.0.open(bin)?, self.1.clone())))
    }

    fn forget(&self, bin: Bin) -> Result<(), DiskError> {
        self.0.forget(bin)
    }

    fn sync(&self) -> Result<(), DiskError> {
        self.1.hang.get().into_iter().for_each(|hang| _ = [hang.wait(), hang.wait()]);
        self.fail(SYNC_FAILS, DiskError::Failed("no sync".into())).and_then(|()| self.0.sync())
    }

    fn next_mailbox(&self, id: Option<JournalId>) -> Result<Option<JournalId>, DiskError> {
        self.0.next_mailbox(id)
    }

    fn take_losses(&self) -> super::Losses {
        std::mem::take(&mut lock(&self.1.losses))
    }

    fn mailbox_count(&self) -> Result<u64, DiskError> {
        self.0.mailbox_count()
    }

    fn held_bytes(&self) -> u64 {
        self.0.held_bytes()
    }
}

impl Store for Faulty<Box<dyn Store>> {
    fn get(&mut self, key: &[u8]) -> Result<Option<Vec<u8>>, DiskError> {
        self.0.get(key)
    }

    fn scan(&mut self, from: &[u8], to: &[u8], count: usize) -> Result<Vec<Row>, DiskError> {
        self.0.scan(from, to, count)
    }

    fn visit_at_hand(
        &mut self,
        from: &[u8],
        to: &[u8],
        visit: &mut crate::Visitor,
    ) -> Result<bool, DiskError> {
        let mut is_at_hand = true;
        self.0.visit(from, to, &mut |key, value| {
            is_at_hand =
                self.1.rows_at_hand.fetch_update(SeqCst, SeqCst, |it| it.checked_sub(1)).is_ok();
            is_at_hand && visit(key, value)
        })?;
        Ok(is_at_hand)
    }

    fn put(&mut self, key: &[u8], value: &[u8]) -> Result<(), DiskError> {
        self.fail(PUT_PANICS, DiskError::Full).expect("a bug");
        self.1.uncommitted_max.fetch_max(self.1.uncommitted.fetch_add(1, SeqCst) + 1, SeqCst);
        self.0.put(key, value)
    }

    fn delete(&mut self, from: &[u8], to: &[u8]) -> Result<(), DiskError> {
        self.0.delete(from, to)
    }

    fn commit(&mut self) -> Result<(), DiskError> {
        self.1.uncommitted.store(0, SeqCst);
        self.1.commits.fetch_add(1, SeqCst);
        self.fail(COMMIT_MEETS_DAMAGE, DiskError::Damaged("rot".into()))?;
        self.0.commit()
    }

    fn salvage(&mut self) -> Result<Option<Vec<KeyRange>>, DiskError> {
        self.0.salvage()
    }
}

fn open(disk: &MemoryDisk) -> (Arc<Mailboxes>, Arc<Probe>) {
    open_with(disk, Limits::relay())
}

fn open_with(disk: &MemoryDisk, limits: Limits) -> (Arc<Mailboxes>, Arc<Probe>) {
    let probe = Arc::<Probe>::default();
    let depot = Faulty(StoreDepot::new(disk.store()).unwrap(), probe.clone());
    (Mailboxes::new(Box::new(depot), limits, usize::MAX, 4), probe)
}

/// Makes a call, in which no time passes.
fn make(mailboxes: &Arc<Mailboxes>, mut call: Call) -> Result<Call> {
    let (mut relay, link) = (RelayNode::of(mailboxes.clone(), Time::at(NOW_S)), LinkId(1));
    relay.link_up(link, PeerKey(call.phone.public()));
    while !call.is_over() && call.retry_ms().is_none() {
        let frames = call.take_frames(0);
        assert!(!frames.is_empty(), "the call is stuck");
        frames.iter().try_for_each(|frame| relay.handle_frame(link, frame))?;
        for output in relay.flush()? {
            let Output::Send(_, frame) = output else { panic!("the link ended") };
            call.receive(&frame, 0).unwrap();
        }
    }
    Ok(call)
}

fn found(mailboxes: &Arc<Mailboxes>, journals: usize) -> Band {
    let (band, call) = Band::found(0, journals);
    make(mailboxes, call).unwrap();
    band
}

/// A visit that has handled the first frames of `call`, and has yet to answer.
fn visit(mailboxes: &Arc<Mailboxes>, call: &mut Call) -> Visit {
    let (peer, now) = (PeerKey(call.phone.public()), Time::at(NOW_S));
    let mut visit = Visit::new(mailboxes, (peer, DialRank(0)), None, now);
    call.take_frames(0).iter().for_each(|frame| visit.receive(frame, now));
    visit.work(now, Blocking::Allowed).unwrap();
    visit
}

#[test]
fn a_confirmed_upload_outlives_the_relays_process() {
    let disk = MemoryDisk::default();
    let mailboxes = open(&disk).0;
    let mut band = found(&mailboxes, 1);
    make(&mailboxes, band.save(|_| 5)).unwrap();
    drop(mailboxes);
    assert_eq!(make(&open(&disk).0, band.fetch(0)).unwrap().counters.facts_stored, 5);
}

#[test]
fn a_mailbox_that_has_gone_back_keeps_its_facts_and_alone_counts_as_lost_from_then_on() {
    let (disk, now) = (MemoryDisk::default(), Time::at(NOW_S));
    let mailboxes = open(&disk).0;
    let mut band = found(&mailboxes, 2);
    make(&mailboxes, band.save(|_| 5)).unwrap();
    let (mailboxes, probe) = open(&disk);
    let first = mailboxes.depot.next_mailbox(None).unwrap();
    let ids = [first, mailboxes.depot.next_mailbox(first).unwrap()].map(Option::unwrap);
    lock(&probe.losses).add(Bin::Mailbox(ids[0]));
    mailboxes.heed_losses().and_then(|()| Ok(mailboxes.depot.sync()?)).unwrap();
    let mailboxes = open(&disk).0;
    let found = ids.map(|id| {
        let look = |_: &mut _, it: &mut super::mailbox::Replica| {
            let gaps = super::refill::Gaps::load(&mut it.rows, &mailboxes, id, now)?;
            Ok((
                it.journal.fact_count(),
                gaps.to_tell().worst.is_none_or(|it| it == crate::wire::Gap::Downtime),
            ))
        };
        mailboxes.look_into(id, now, look).unwrap().unwrap()
    });
    assert_eq!(found, [(5, false), (5, true)]);
}

#[test]
fn a_frame_is_not_confirmed_in_silence_if_any_of_it_was_refused() {
    let (mailboxes, now) = (open(&MemoryDisk::default()).0, Time::at(NOW_S));
    let mut call = found(&mailboxes, 1).save(|_| 5);
    let mut visit = Visit::new(&mailboxes, (PeerKey(call.phone.public()), DialRank(0)), None, now);
    let mut frame = call.take_frames(0).concat();
    *frame.last_mut().unwrap() ^= 1;
    visit.receive(&frame, now);
    visit.work(now, Blocking::Allowed).and_then(|_| mailboxes.sync(now)).unwrap();
    let answer = visit.take_frames(now).iter().try_for_each(|frame| call.receive(frame, 0));
    assert!(answer.as_ref().is_err_and(|it| it.contains("was answered Missed")), "{answer:?}");
}

#[test]
fn a_puppet_fetches_from_a_relay_that_has_stood_still() {
    let mailboxes = open(&MemoryDisk::default()).0;
    let mut band = found(&mailboxes, 1);
    make(&mailboxes, band.save(|_| 5)).unwrap();
    [0, 60].iter().for_each(|s| mailboxes.expect_within(1, Time::at(NOW_S).after_sleep(*s)));
    assert_eq!(make(&mailboxes, band.fetch(0)).unwrap().counters.facts_stored, 5);
}

#[test]
fn a_second_link_is_not_shown_an_upload_before_it_is_synced() {
    let mailboxes = open(&MemoryDisk::default()).0;
    let mut band = found(&mailboxes, 1);
    drop(visit(&mailboxes, &mut band.save(|_| 5)));
    let mut second = visit(&mailboxes, &mut band.fetch(0));
    let mut sent_bytes = || second.take_frames(Time::at(NOW_S)).concat().len();
    assert_eq!(sent_bytes(), 0);
    mailboxes.sync(Time::at(NOW_S)).unwrap();
    assert!(sent_bytes() > 0);
}

#[test]
fn what_a_question_notes_waits_for_another_change_but_not_for_long() {
    let (mailboxes, probe) = open(&MemoryDisk::default());
    let (mut band, now) = (found(&mailboxes, 1), Time::at(NOW_S));
    make(&mailboxes, band.save(|_| 5)).unwrap();
    let ends: [&dyn Fn() -> Result<()>; 3] = [
        &|| mailboxes.tend(Time { monotonic_ms: now.monotonic_ms + 2_000, ..now }),
        &|| mailboxes.close(now),
        &|| make(&mailboxes, band.clone().save(|_| 1)).map(drop),
    ];
    for (guardian, end) in ends.iter().enumerate() {
        drop(visit(&mailboxes, &mut band.rehearse(guardian, 0)));
        mailboxes.tend(now).unwrap();
        let commits = probe.commits.load(SeqCst);
        end().unwrap();
        assert_eq!(probe.commits.load(SeqCst), commits + 1);
    }
}

#[test]
fn no_sync_counts_after_one_has_failed() {
    let (mailboxes, probe) = open(&MemoryDisk::default());
    let mut band = found(&mailboxes, 1);
    probe.fault.store(SYNC_FAILS, SeqCst);
    assert!(make(&mailboxes, band.save(|_| 5)).is_err());
    assert!(mailboxes.sync(Time::at(NOW_S)).is_err());
}

#[test]
fn no_sync_counts_after_a_panic_and_only_its_journal_is_refused_afterwards() {
    let (disk, quarantine) = (MemoryDisk::default(), Arc::default());
    let (mailboxes, probe) = open(&disk);
    mailboxes.keep_quarantine(&quarantine);
    let (mut band, (mut other, founding)) = (found(&mailboxes, 1), Band::found(1, 1));
    make(&mailboxes, founding).unwrap();
    let _waits_for_the_sync = visit(&mailboxes, &mut band.save(|_| 5));
    probe.fault.store(PUT_PANICS, SeqCst);
    let save = std::panic::AssertUnwindSafe(|| drop(visit(&mailboxes, &mut band.save(|_| 5))));
    assert!(std::panic::catch_unwind(save).is_err());
    assert!(mailboxes.sync(Time::at(NOW_S)).is_err());

    let mailboxes = open(&disk).0;
    mailboxes.keep_quarantine(&quarantine);
    let is_busy = |band: &mut Band| make(&mailboxes, band.fetch(0)).unwrap().retry_ms().is_some();
    assert_eq!([is_busy(&mut band), is_busy(&mut other)], [true, false]);
}

/// The relay must open its disk again, which ends every link.
#[test]
#[should_panic = "all mailboxes have ended"]
fn known_issue_a_journals_first_panic_leaves_the_other_journals_links_alone() {
    let (mailboxes, probe) = open(&MemoryDisk::default());
    let (mut band, (mut other, founding)) = (found(&mailboxes, 1), Band::found(1, 1));
    make(&mailboxes, founding).unwrap();
    probe.fault.store(PUT_PANICS, SeqCst);
    let save = std::panic::AssertUnwindSafe(|| drop(visit(&mailboxes, &mut band.save(|_| 5))));
    assert!(std::panic::catch_unwind(save).is_err());
    probe.fault.store(0, SeqCst);
    assert!(make(&mailboxes, other.save(|_| 5)).is_ok(), "all mailboxes have ended");
}

#[test]
fn a_relay_takes_no_dial_while_its_disk_hangs() {
    let (mailboxes, probe) = open(&MemoryDisk::default());
    let mut band = found(&mailboxes, 1);
    drop(visit(&mailboxes, &mut band.save(|_| 5)));
    let hang = probe.hang.get_or_init(|| Barrier::new(2));
    let after = |ms| Time { monotonic_ms: Time::at(NOW_S).monotonic_ms + ms, ..Time::at(NOW_S) };
    let takes_dials = || [5_000, 10_000].map(|ms| mailboxes.takes_dial(DialRank(0), after(ms)));
    let meanwhile = std::thread::scope(|scope| {
        scope.spawn(|| mailboxes.sync(after(0)).unwrap());
        (hang.wait(), takes_dials(), hang.wait()).1
    });
    assert_eq!([meanwhile, takes_dials()], [[true, false], [true, true]]);
}

#[test]
fn damage_that_a_commit_meets_costs_only_its_mailbox() {
    let (mailboxes, probe) = open(&MemoryDisk::default());
    let mut band = found(&mailboxes, 2);
    drop(visit(&mailboxes, &mut band.save(|_| 5)));
    probe.fault.store(COMMIT_MEETS_DAMAGE, SeqCst);
    assert_eq!((mailboxes.tend(Time::at(NOW_S)), mailboxes.journal_count()), (Ok(()), Ok(1)));
}

#[test]
fn a_link_ends_without_waiting_for_its_mailbox() {
    let mailboxes = open(&MemoryDisk::default()).0;
    let mut band = found(&mailboxes, 1);
    let visit = visit(&mailboxes, &mut band.save(|_| 5));
    let mailbox = mailboxes.cache.mailbox(mailboxes.next_journal(None).unwrap().unwrap());
    let stuck = lock(&mailbox);
    drop(visit);
    drop(stuck);
    mailboxes.tend(Time::at(NOW_S)).unwrap();
    assert!(!lock(&mailbox).has_listeners());
}

#[test]
fn a_relay_that_is_often_restarted_sweeps_all_its_mailboxes() {
    let disk = MemoryDisk::default();
    found(&open(&disk).0, 20);
    assert_eq!(open(&disk).0.journal_count(), Ok(20));
    // The first look starts each mailbox's 90 days.
    for start_s in (0..20).map(|start| start + start / 10 * 91 * 24 * 3600) {
        let mailboxes = open(&disk).0;
        (0..2).for_each(|_| mailboxes.tend(Time::at(NOW_S).after_sleep(start_s)).unwrap());
    }
    assert_eq!(open(&disk).0.journal_count(), Ok(0));
}

#[test]
fn an_idle_relay_is_not_busy_for_a_guardian_with_many_small_backlogs() {
    let mailboxes = open(&MemoryDisk::default()).0;
    let mut band = found(&mailboxes, 40);
    make(&mailboxes, band.save(|_| 60)).unwrap();
    let call = make(&mailboxes, band.fetch(0)).unwrap();
    assert_eq!((call.counters.busy_received, call.counters.facts_stored), (0, 40 * 60));
}

/// A real bin keeps in memory the rows that it has changed, and their neighbours, until it commits.
#[test]
fn forgetting_and_refilling_change_few_rows_between_commits() {
    const RUNS: usize = 60;
    let disk = MemoryDisk::default();
    let upload = |mailboxes: &Arc<Mailboxes>, band: &mut Band| {
        for _ in 0..RUNS {
            drop(visit(mailboxes, &mut band.save(|_| 200)));
            mailboxes.sync(Time::at(NOW_S)).unwrap();
        }
    };
    let mailboxes = open(&disk).0;
    let mut band = found(&mailboxes, 1);
    upload(&mailboxes, &mut band);

    let total_bytes_max = mailboxes.counters().held_bytes;
    let (mailboxes, probe) = open_with(&disk, Limits { total_bytes_max, ..Limits::relay() });
    for guardian in 0..3 {
        band.fetch(guardian);
        drop(visit(&mailboxes, &mut band.fetch(guardian)));
    }
    mailboxes.sync(Time::at(NOW_S)).unwrap();
    assert!(mailboxes.counters().held_bytes < total_bytes_max / 100);
    assert!(probe.uncommitted_max.load(SeqCst) < RUNS as u64 / 2);

    let (mailboxes, probe) = open(&disk);
    upload(&mailboxes, &mut band);
    drop(visit(&mailboxes, &mut band.fetch(4)));
    upload(&mailboxes, &mut Band::found(0, 1).0);
    assert_eq!(
        make(&mailboxes, band.rehearse(3, 0)).unwrap().counters.facts_stored,
        2 * 200 * RUNS as u64
    );
    assert!(probe.uncommitted_max.load(SeqCst) < RUNS as u64 / 2);
}

#[test]
fn a_mailbox_that_the_list_has_moved_goes_sooner_than_a_deletion_ends() {
    let contact = |key| crate::Contact { key: PeerKey([key; 32]), address: None };
    for (list, left) in [(vec![], 1), (vec![contact(1), contact(2)], 1), (vec![contact(2)], 0)] {
        let mailboxes = open(&MemoryDisk::default()).0;
        found(&mailboxes, 1);
        mailboxes.follow_list(contact(1).key, 1, &list);
        for day in [0, 0, 29, 29] {
            mailboxes.tend(Time::at(NOW_S).after_sleep(day * 24 * 3600)).unwrap();
        }
        assert_eq!(mailboxes.journal_count(), Ok(left));
    }
}

#[test]
fn a_wrong_wall_clock_neither_hastens_nor_delays_the_end_of_an_unasked_mailbox() {
    for wall_s in [NOW_S + 400 * 24 * 3600, NOW_S - 400 * 24 * 3600] {
        let mailboxes = open(&MemoryDisk::default()).0;
        found(&mailboxes, 1);
        (0..2).for_each(|_| mailboxes.tend(Time::at(NOW_S)).unwrap());
        for (day, left) in [(0, 1), (89, 1), (91, 0)] {
            let now = Time::at(wall_s).after_sleep(day * 24 * 3600);
            (0..2).for_each(|_| mailboxes.tend(now).unwrap());
            assert_eq!(mailboxes.journal_count(), Ok(left), "day {day}");
        }
    }
}

#[test]
fn an_unasked_mailbox_goes_though_its_machine_restarts_twice_a_day() {
    let mailboxes = open(&MemoryDisk::default()).0;
    found(&mailboxes, 1);
    for id in 1..=190 {
        let boot = crate::Boot { id, up_ms: 0 };
        let now = Time { boot, ..Time::at(NOW_S + id * 12 * 3600) }.after_sleep(12 * 3600);
        (0..2).for_each(|_| mailboxes.tend(now).unwrap());
        assert!(id > 179 || mailboxes.journal_count() == Ok(1), "boot {id}");
    }
    assert_eq!(mailboxes.journal_count(), Ok(0));
}

#[test]
fn a_relay_waits_for_more_chunks_unless_their_sender_waits_for_it() {
    use crate::fact::{FactBody, Run};
    use crate::samples;
    use crate::wire::{Awaits, Header, Message};
    let (relay, now) = (open_with(&MemoryDisk::default(), Limits::relay()).0, Time::at(NOW_S));
    let frame = |awaits, message: Message| {
        let mut frame = Header { awaits, received_bytes: 0, credit_kib: 0 }.encode().to_vec();
        [Message::For(samples::JOURNAL), message].iter().for_each(|it| it.write(&mut frame));
        frame
    };
    for awaits in [Awaits::Soon, Awaits::Now] {
        let mut visit = Visit::new(&relay, (PeerKey([1; 32]), DialRank(0)), None, now);
        // A fast link earns more credit.
        for _ in 0..32 {
            visit.receive(&frame(Awaits::Now, Message::Filler(vec![0; 60_000])), now);
            visit.work(now, Blocking::Allowed).unwrap();
            visit.take_frames(now);
        }
        let bodies = vec![FactBody::Held(vec![0; crate::limits::CHUNK_BYTES]); 2];
        let run = Run { bodies, parents: Vec::new(), base: None, ..samples::run() };
        visit.receive(&frame(awaits, Message::Run(run)), now);
        assert_eq!(visit.gather_chunks(), awaits == Awaits::Soon);
    }
}
