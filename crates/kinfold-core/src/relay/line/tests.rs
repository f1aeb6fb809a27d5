//! More guardians than three relays can serve. Each relay has one processor, on a virtual clock.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::task::{Wake, Waker};

use super::{DialRank, Line, Need, Ticket, Verdict, lock};
use crate::crypto::Rng;
use crate::limits::Limits;
use crate::memory::MemoryDisk;
use crate::puppets::{Band, Call, GUARDIANS};
use crate::sync::CROWD_MS;
use crate::{
    Bin, Blocking, Depot, DiskError, JournalId, Mailboxes, PeerKey, Store, StoreDepot, Time, Visit,
};

const RELAYS: usize = 3;
const BANDS: usize = 24;
const JOURNALS: usize = 4;
const PLACES: usize = 2;
/// A guardian costs each relay 50 ms: 2 for its handshake, 2 for its mailboxes and the rest for its facts.
const HANDSHAKE_US: u64 = 2_000;
const OPEN_US: u64 = 500;
const SENT_BYTES_PER_MS: u64 = 1_950;
const BEST_PER_S: u64 = 20;
const S: u64 = 1_000_000;
const WAKE_US: u64 = 60 * S;
/// Guardians come for this long, and the second half counts.
const TRIAL_US: u64 = 40 * S;

/// Counts the mailboxes that are read.
struct Counting(StoreDepot, Arc<AtomicU64>);

struct Relay {
    mailboxes: Arc<Mailboxes>,
    opened: Arc<AtomicU64>,
    /// When its processor has done all that it has begun.
    free_us: u64,
}

/// One phone's call to one relay.
struct Link {
    relay: usize,
    call: Call,
    rank: DialRank,
    visit: Option<Visit>,
    is_at_work: bool,
    /// What the phone has sent, and whether the visit has cause to work again besides.
    frames: Vec<Vec<u8>>,
    is_due: bool,
    is_resting: bool,
    began_us: u64,
    ended_us: Option<u64>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Step {
    Dial,
    AskAgain,
    Work,
    Answer,
    HangUp,
}

struct Alarm(usize, Arc<Mutex<Vec<usize>>>);

struct Crowd {
    relays: Vec<Relay>,
    links: Vec<Link>,
    steps: BTreeSet<(u64, Step, usize)>,
    woken: Arc<Mutex<Vec<usize>>>,
    rng: Rng,
    links_max: u64,
}

#[test]
fn an_overloaded_relay_keeps_its_pace_and_finishes_the_same_phones_as_the_others() {
    let (mut bands, mut uploads) = (Vec::new(), Vec::new());
    for number in 0..=BANDS {
        let (mut band, founding) = Band::found(number as u64, JOURNALS);
        uploads.extend([founding, band.save(|_| if number < BANDS { 70 } else { 1 })]);
        bands.push(band);
    }
    let uploads = uploads.iter_mut().map(|it| (PeerKey(it.phone.public()), it.take_frames(0)));
    let uploads = Vec::from_iter(uploads);
    for per_s in [30, 60, 200] {
        let mut crowd = Crowd::new(&uploads);
        let returners = TRIAL_US / S * per_s;
        for round in 0..returners {
            let [band, guardian, luck] =
                [BANDS, GUARDIANS, 256].map(|it| crowd.rng.below(it as u64) as usize);
            for relay in 0..RELAYS {
                crowd.add(
                    relay,
                    bands[band].rehearse(guardian, round),
                    luck as u8,
                    round * S / per_s,
                );
            }
        }
        // Ordinary wakes, each for one new fact in every journal, with the best luck.
        for second in 0..TRIAL_US / S {
            crowd.add(0, bands[BANDS].rehearse(second as usize % GUARDIANS, second), 0, second * S);
        }
        crowd.run(TRIAL_US);

        let (returns, wakes) = crowd.links.split_at(returners as usize * RELAYS);
        let ended = returns.chunks(RELAYS).filter_map(|links| {
            links.iter().try_fold(0, |last_us, link| Some(link.ended_us?.max(last_us)))
        });
        let caught_up = ended.filter(|at_us| *at_us >= TRIAL_US / 2).count() as u64;
        let best = BEST_PER_S * TRIAL_US / 2 / S;
        println!("{per_s}: {caught_up} of {best}, {} links", crowd.links_max);
        assert!((best * 85 / 100..=best).contains(&caught_up), "{caught_up} at {per_s} a second");
        assert!(wakes.iter().all(|it| it.ended_us.is_some_and(|at_us| at_us < it.began_us + S)));
        assert!(crowd.links_max <= 130 * PLACES as u64, "{} links", crowd.links_max);
    }
}

impl Crowd {
    fn new(uploads: &[(PeerKey, Vec<Vec<u8>>)]) -> Self {
        let relay = |_| {
            let (depot, opened) =
                (StoreDepot::new(MemoryDisk::default().store()), Arc::<AtomicU64>::default());
            let depot = Box::new(Counting(depot.unwrap(), Arc::clone(&opened)));
            let limits = Limits { cached_journals_max: 16, ..Limits::relay() };
            let (mailboxes, now) = (Mailboxes::new(depot, limits, usize::MAX, PLACES), Time::at(0));
            for (phone, frames) in uploads {
                let mut visit = Visit::new(&mailboxes, (*phone, DialRank(0)), None, now);
                frames.iter().for_each(|frame| visit.receive(frame, now));
                visit.work(now, Blocking::Allowed).unwrap();
            }
            mailboxes.sync(now).unwrap();
            opened.store(0, Relaxed);
            Relay { mailboxes, opened, free_us: 0 }
        };
        let (links, steps, woken) = Default::default();
        let (relays, rng) = ((0..RELAYS).map(relay).collect(), Rng::new([1; 32]));
        Self { relays, links, steps, woken, rng, links_max: 0 }
    }

    /// Each dial takes up to 200 ms, so relays see the phones in different orders.
    fn add(&mut self, relay: usize, call: Call, luck: u8, began_us: u64) {
        self.steps.insert((began_us + self.rng.below(S / 5), Step::Dial, self.links.len()));
        self.steps.insert((began_us + WAKE_US, Step::HangUp, self.links.len()));
        self.links.push(Link {
            relay,
            rank: call.dial_rank(luck),
            call,
            visit: None,
            is_at_work: false,
            frames: Vec::new(),
            is_due: false,
            is_resting: false,
            began_us,
            ended_us: None,
        });
    }

    fn run(&mut self, until_us: u64) {
        while let Some((now_us, step, index)) = self.steps.pop_first().filter(|it| it.0 < until_us)
        {
            self.step(now_us, step, index);
            self.steps.extend(lock(&self.woken).drain(..).map(|index| (now_us, Step::Work, index)));
        }
    }

    fn step(&mut self, now_us: u64, step: Step, index: usize) {
        let (link, now_ms) = (&mut self.links[index], now_us / 1000);
        let (relay, now) =
            (&mut self.relays[link.relay], Time { monotonic_ms: now_ms, ..Time::at(0) });
        let mut plan = |at_us, step| _ = self.steps.insert((at_us, step, index));
        match (step, &mut link.visit) {
            (Step::Dial, _) if now_us >= link.began_us + WAKE_US => {}
            (Step::Dial, _) if !relay.mailboxes.takes_dial(link.rank, now) => {
                let wait_us = u64::from(CROWD_MS) * 1000;
                plan(now_us + wait_us + self.rng.below(2 * wait_us), Step::Dial);
            }
            (Step::Dial, _) => {
                let waker = Waker::from(Arc::new(Alarm(index, self.woken.clone())));
                let phone = PeerKey(link.call.phone.public());
                link.visit =
                    Some(Visit::new(&relay.mailboxes, (phone, link.rank), Some(waker), now));
                link.frames = link.call.take_frames(now_ms);
                self.links_max = self.links_max.max(relay.mailboxes.counters().links);
                plan(relay.spend(now_us, HANDSHAKE_US), Step::Work);
            }
            (_, None) => {}
            (Step::HangUp, _) => link.visit = None,
            (Step::AskAgain, _) => {
                link.call.ask_again(now_ms);
                (link.frames, link.is_resting) = (link.call.take_frames(now_ms), false);
                plan(now_us, Step::Work);
            }
            (Step::Work, _) if link.is_at_work => link.is_due = true,
            (Step::Work, Some(visit)) => {
                link.frames.drain(..).for_each(|frame| visit.receive(&frame, now));
                assert!(
                    visit.work(now, Blocking::Avoided).unwrap()
                        || visit.work(now, Blocking::Allowed).unwrap()
                );
                relay.mailboxes.sync(now).unwrap();
                link.is_at_work = true;
                match relay.opened.swap(0, Relaxed) * OPEN_US {
                    0 => plan(now_us, Step::Answer),
                    cost_us => plan(relay.spend(now_us, cost_us), Step::Answer),
                }
            }
            (Step::Answer, Some(visit)) => {
                for frame in visit.take_frames(now) {
                    relay.spend(now_us, frame.len() as u64 * 1000 / SENT_BYTES_PER_MS);
                    link.call.receive(&frame, now_ms).unwrap();
                }
                link.is_at_work = false;
                link.frames.extend(link.call.take_frames(now_ms));
                visit.next_timer().into_iter().for_each(|at_ms| plan(at_ms * 1000, Step::Work));
                if std::mem::take(&mut link.is_due) || !link.frames.is_empty() {
                    plan(now_us, Step::Work);
                }
                if let Some(wait_ms) = link.call.turned_away_ms().map(u64::from) {
                    link.visit = None;
                    link.call.link_again(now_ms);
                    plan(now_us + 1000 * (wait_ms + self.rng.below(2 * wait_ms)), Step::Dial);
                } else if link.call.is_over() {
                    (link.visit, link.ended_us) = (None, Some(relay.free_us.max(now_us)));
                } else if let Some(retry_ms) = link.call.retry_ms().filter(|_| !link.is_resting) {
                    let wait_ms = u64::from(retry_ms);
                    link.is_resting = true;
                    plan(now_us + 1000 * (wait_ms + self.rng.below(wait_ms)), Step::AskAgain);
                }
            }
        }
    }
}

impl Relay {
    /// Returns when that work is done.
    fn spend(&mut self, now_us: u64, cost_us: u64) -> u64 {
        self.free_us = self.free_us.max(now_us) + cost_us;
        self.free_us
    }
}

impl Wake for Alarm {
    fn wake(self: Arc<Self>) {
        lock(&self.1).push(self.0);
    }
}

impl Depot for Counting {
    fn open(&self, bin: Bin) -> Result<Box<dyn Store>, DiskError> {
        self.1.fetch_add(1, Relaxed);
        self.0.open(bin)
    }

    fn forget(&self, bin: Bin) -> Result<(), DiskError> {
        self.0.forget(bin)
    }

    fn sync(&self) -> Result<(), DiskError> {
        self.0.sync()
    }

    fn next_mailbox(&self, id: Option<JournalId>) -> Result<Option<JournalId>, DiskError> {
        self.0.next_mailbox(id)
    }

    fn mailbox_count(&self) -> Result<u64, DiskError> {
        self.0.mailbox_count()
    }

    fn held_bytes(&self) -> u64 {
        self.0.held_bytes()
    }
}

#[test]
fn newcomers_do_not_keep_a_bad_rank_out_for_good() {
    let line = Line::new(Arc::new(crate::sync::Gate::new(&Limits::relay())), 1, false);
    let ticket =
        |rank, number| Ticket::new(&line, (PeerKey::default(), DialRank(rank)), number, None);
    let (mut unlucky, mut served) = (ticket(255, 0), ticket(128, 1));
    assert_eq!(served.ask(Need::Load, 0), Verdict::Go);
    // Each second, a newcomer is in line by the time that the one place is free.
    let gets_in = (1..60).any(|second| {
        let (mut newcomer, now_ms) = (ticket(128, second + 1), second * 1000);
        assert_eq!(newcomer.ask(Need::Load, now_ms), Verdict::Wait);
        unlucky.ask(Need::Load, now_ms);
        served.end_work(false, now_ms);
        served = newcomer;
        served.ask(Need::Load, now_ms) != Verdict::Go
    });
    assert!(gets_in && unlucky.ask(Need::Load, 60_000) == Verdict::Go);
}

#[test]
fn a_service_serves_the_worst_rank_whole_at_its_second_try() {
    let line = Line::new(Arc::new(crate::sync::Gate::new(&Limits::relay())), 1, true);
    let ticket = |rank| Ticket::new(&line, (PeerKey::default(), DialRank(rank)), rank.into(), None);
    let [mut unlucky, mut first, mut second, mut third] = [255, 128, 129, 130].map(ticket);
    assert_eq!(first.ask(Need::Load, 0), Verdict::Go);
    assert_eq!(unlucky.ask(Need::Load, 0), Verdict::Wait);
    let refused = Verdict::Refused { retry_ms: 1_000, is_crowd: false };
    assert_eq!(unlucky.ask(Need::Load, 2_000), refused);
    unlucky.end_work(false, 2_000);

    for waiter in [&mut second, &mut third, &mut unlucky] {
        assert_eq!(waiter.ask(Need::Load, 4_000), Verdict::Wait);
    }
    drop(first);
    assert_eq!(unlucky.ask(Need::Load, 4_000), Verdict::Go);
    // It has no place while its answers wait for their round.
    unlucky.end_work(false, 4_000);
    assert_eq!(second.ask(Need::Load, 4_000), Verdict::Go);
    assert_eq!(unlucky.ask(Need::Send, 4_100), Verdict::Wait);
    drop(second);
    assert_eq!(unlucky.ask(Need::Send, 4_100), Verdict::Go);
}

#[test]
fn a_burst_that_one_cell_keeps_is_no_crowd_for_six_at_the_same_share() {
    use crate::limits::{PLACE_REFUSED_MAX, PLACE_WAITERS_MAX};
    let sent_off = |cells: usize, links: usize| {
        let line = Line::new(Arc::new(crate::sync::Gate::new(&Limits::relay())), 1, true);
        line.note_cells(cells);
        let ticket = |it| Ticket::new(&line, (PeerKey::default(), DialRank(128)), it as u64, None);
        let mut tickets = Vec::from_iter((0..links).map(ticket));
        let verdicts = tickets.iter_mut().map(|it| it.ask(Need::Look, 0));
        verdicts.filter(|it| matches!(it, Verdict::Refused { is_crowd: true, .. })).count()
    };
    let kept = PLACE_WAITERS_MAX + PLACE_REFUSED_MAX;
    // One more has the place.
    assert_eq!([sent_off(1, kept + 1), sent_off(6, 6 * kept + 1)], [0, 0]);
    assert_eq!([sent_off(1, kept + 2), sent_off(6, 6 * kept + 2)], [1, 1]);
}
