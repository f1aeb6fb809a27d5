//! The open load. A save brings 6 rounds and 2.4 receipts, as with the real phones of 0.10.0's first cells.
//!
//! Devices go through the bands in order. Guardians come to bands in which no device is at work, since a puppet
//! checks what it fetches against all that was uploaded. Beyond the ceiling, guardians wait in all of those. So a
//! device that finds none free goes to a spare band, to which no guardian comes.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use kinfold::crypto::Rng;
use kinfold::puppets::{Band, Call, GUARDIANS, JOURNALS};
use kinfold::{Contact, DialRank, Hash};
use kinfold_fleet::relaying::SITES;
use parking_lot::Mutex;
use rustix::process::{Resource, getrlimit};
use tokio::runtime::Handle;
use tokio::sync::Semaphore;
use tokio::time::{sleep, sleep_until, timeout};

use super::tally::{ON_TIME, Tally};
use crate::costs::WAKE_SAVES;
use crate::load::{self, Load, Pace, below, in_parallel};
use crate::net::tls::{Credentials, Socket, connect};
use crate::size::size;

/// The saves of one wake are spread over this time.
const SAVING: Duration = Duration::from_millis(size(3000, 300));
const SILENCE: Duration = Duration::from_secs(10);
/// A phone dials a second site beside one that is this slow.
const SECOND_DIAL: Duration = Duration::from_secs(1);
/// Each site's share of the dials.
const SITE_SHARES: [f64; SITES] = [0.40, 0.27, 0.33];
const GUARDIANS_PER_DEVICE: f64 = 0.4;
/// So many guardians of a band come within this time of each other, each through a relay of her own.
const TOGETHER: usize = 3;
const TOGETHER_MS: u64 = 250;
/// Devices wake in so many bands by turns.
const BANDS_AT_ONCE: usize = 20;
/// Enough for a device on each of 20,000 links.
const SPARE_BANDS: usize = size(700, 2);
/// How finely a share is drawn.
const SHARES: u64 = 1 << 30;
/// The open files that are not for links.
const SPARE_FILES: u64 = 500;

pub struct Phones {
    pub tally: Tally,
    runtime: Handle,
    contacts: [Contact; SITES],
    /// The site that was lost so long ago that phones no longer dial it.
    shunned: Mutex<Option<usize>>,
    /// The spare ones are last.
    bands: Vec<Kept>,
    devices_come: AtomicUsize,
    /// Decides who comes when.
    rng: Mutex<Rng>,
    /// One for each link that the limit on open files allows.
    links: Semaphore,
    is_over: AtomicBool,
}

struct Kept {
    band: Mutex<Band>,
    at_work: Mutex<AtWork>,
    /// Those of its guardians, and then its devices'.
    credentials: Vec<Credentials>,
}

#[derive(Default)]
struct AtWork {
    devices: [bool; JOURNALS],
    guardians: usize,
    visits: u64,
}

#[derive(Clone, Copy)]
enum Who {
    Device { journal: usize, saves: usize },
    Guardian { visit: u64 },
}

/// One phone's wake.
#[derive(Clone, Copy)]
struct Wake {
    band: usize,
    who: Who,
    due: Instant,
    /// When the trial ends.
    end: Instant,
}

impl Phones {
    /// Founds the bands, with five facts in each journal.
    pub fn found(load: &Load, contacts: [Contact; SITES], count: usize, seed: u64) -> Arc<Self> {
        let found = |number: &mut u64| {
            let (mut band, founding) = Band::found(*number, JOURNALS);
            let mut call = founding.followed_by(band.save(|_| 5));
            call.dials_again = true;
            let relay = contacts[*number as usize % SITES].clone();
            let made = load.runtime.spawn(async move {
                static PLACES: Semaphore = Semaphore::const_new(96);
                let _place = PLACES.acquire().await;
                load::make(&relay, call).await;
            });
            let places = (0..GUARDIANS).map(Some).chain([None]);
            let credentials = places.map(|it| Credentials::new(&band.phone(it))).collect();
            let at_work = AtWork { visits: *number, ..AtWork::default() };
            (Kept { band: band.into(), at_work: at_work.into(), credentials }, made)
        };
        let mut numbers = Vec::from_iter(0..(count + SPARE_BANDS) as u64);
        let bands = in_parallel(&mut numbers, found).into_iter();
        let bands = bands.map(|(kept, made)| load.runtime.block_on(made).map(|()| kept).unwrap());
        let files = getrlimit(Resource::Nofile).current.unwrap_or(1 << 20);
        Arc::new(Self {
            tally: Tally::default(),
            runtime: load.runtime.handle().clone(),
            contacts: contacts.clone(),
            shunned: None.into(),
            bands: bands.collect(),
            devices_come: 0.into(),
            rng: Rng::new(Hash::of("ceiling", &seed).0).into(),
            links: Semaphore::new(files.saturating_sub(SPARE_FILES).max(files / 2) as usize),
            is_over: false.into(),
        })
    }

    pub fn shun(&self, site: usize) {
        *self.shunned.lock() = Some(site);
    }

    /// Has phones come at random, at the rate of saves that `saves_per_s` gives for each moment.
    pub fn come(self: &Arc<Self>, trial: Range<Instant>, saves_per_s: impl Fn(f64) -> f64) {
        let mean_saves = WAKE_SAVES.iter().sum::<usize>() as f64 / WAKE_SAVES.len() as f64;
        let (groups, mut at_s) = (GUARDIANS_PER_DEVICE / TOGETHER as f64, 0.0);
        while !self.is_over.load(Relaxed) {
            at_s += gap(self.below(SHARES)) / (saves_per_s(at_s) / mean_saves * (1.0 + groups));
            let due = trial.start + Duration::from_secs_f64(at_s);
            if due >= trial.end {
                break;
            }
            std::thread::sleep(due.saturating_duration_since(Instant::now()));
            if share(self.below(SHARES)) * (1.0 + groups) < groups {
                self.send_guardians(due, trial.end);
            } else {
                self.send_device(due, trial.end);
            }
        }
    }

    pub fn stop_coming(&self) {
        self.is_over.store(true, Relaxed);
    }

    pub fn burst(self: &Arc<Self>, guardians: usize, end: Instant) {
        let due = Instant::now();
        (0..guardians / TOGETHER).for_each(|_| self.send_guardians(due, end));
    }

    /// Waits until no wake is open that could still be on time.
    pub fn await_the_last(&self) {
        let start = Instant::now();
        while self.tally.open() > 0 && start.elapsed() < SAVING + ON_TIME {
            std::thread::sleep(Duration::from_millis(50));
        }
    }

    fn below(&self, end: u64) -> u64 {
        self.rng.lock().below(end)
    }

    /// How many bands have both devices and guardians.
    fn shared_bands(&self) -> usize {
        self.bands.len() - SPARE_BANDS
    }

    fn send_device(self: &Arc<Self>, due: Instant, end: Instant) {
        let (device, count) = (self.devices_come.fetch_add(1, Relaxed), self.shared_bands());
        let first = device / JOURNALS / BANDS_AT_ONCE * BANDS_AT_ONCE + device % BANDS_AT_ONCE;
        let journal = device / BANDS_AT_ONCE % JOURNALS;
        let saves = WAKE_SAVES[self.below(WAKE_SAVES.len() as u64) as usize];
        let claim = |band: &usize| {
            let mut at_work = self.bands[*band].at_work.lock();
            at_work.guardians == 0 && !std::mem::replace(&mut at_work.devices[journal], true)
        };
        let spares = (first..first + SPARE_BANDS).map(|it| count + it % SPARE_BANDS);
        match (first..first + count / 6).map(|it| it % count).chain(spares).find(claim) {
            Some(band) => self.send(Wake { band, who: Who::Device { journal, saves }, due, end }),
            None => self.tally.note_unsent(due, saves),
        }
    }

    fn send_guardians(self: &Arc<Self>, due: Instant, end: Instant) {
        let count = self.shared_bands();
        let first = self.devices_come.load(Relaxed) / JOURNALS + count / 6;
        let claim = |_| {
            let band = (first + self.below(count as u64 / 2) as usize) % count;
            let mut at_work = self.bands[band].at_work.lock();
            (!at_work.devices.contains(&true)).then(|| {
                at_work.guardians += TOGETHER;
                at_work.visits += TOGETHER as u64;
                (band, at_work.visits)
            })
        };
        let claimed = (0..20).find_map(claim);
        for index in 0..TOGETHER as u64 {
            let due = due + Duration::from_millis(self.below(TOGETHER_MS));
            match claimed.map(|(band, visits)| (band, Who::Guardian { visit: visits - index })) {
                Some((band, who)) => self.send(Wake { band, who, due, end }),
                None => self.tally.note_unsent(due, 0),
            }
        }
    }

    fn send(self: &Arc<Self>, wake: Wake) {
        let (phones, Wake { band, who, due, .. }) = (self.clone(), wake);
        let (saves, takes) = match who {
            Who::Device { saves, .. } => (saves, SAVING),
            Who::Guardian { .. } => (0, Duration::ZERO),
        };
        let number = self.tally.note_coming(due, saves);
        self.runtime.spawn(async move {
            if due > Instant::now() {
                sleep_until(due.into()).await;
            }
            phones.tally.tick().lags.push(due.elapsed());
            let mut call = None;
            let is_done = phones.make(wake, &mut call).await;
            phones.tally.note_end(number, is_done.then(|| due.elapsed().saturating_sub(takes)));
            let mut at_work = phones.bands[band].at_work.lock();
            match who {
                // Nobody knows what the relays have of a journal whose call was left.
                Who::Device { journal, .. } => {
                    at_work.devices[journal] = !is_done && call.is_some()
                }
                Who::Guardian { .. } => at_work.guardians -= 1,
            }
        });
    }

    /// Returns whether it was done. A phone that cannot link before the trial ends costs no signature.
    async fn make(&self, Wake { band, who, due, end }: Wake, call: &mut Option<Call>) -> bool {
        let kept = &self.bands[band];
        let (guardian, pace) =
            (who.guardian(), Pace { saving: SAVING, silence: SILENCE, ..due.into() });
        let own = &kept.credentials[guardian.unwrap_or(GUARDIANS)];
        let rank = DialRank::new(guardian.is_none(), below(256) as u8);
        let (mut failures, mut last_site, mut last_save) = (0, None, None);
        loop {
            let Ok(link) = self.links.try_acquire() else {
                self.tally.tick().unsent += 1;
                return false;
            };
            let pause = match self.dial(own, rank, last_site).await {
                Ok((mut socket, site)) => {
                    let call = call.get_or_insert_with(|| who.call(&mut kept.band.lock()));
                    let busy = call.counters.busy_received;
                    let saved = || {
                        let mut tick = self.tally.tick();
                        tick.saves += 1;
                        if last_save.replace(Instant::now()).is_none() {
                            tick.answers.push(due.elapsed());
                        }
                    };
                    let ended = load::converse(&mut socket, call, pace, saved).await;
                    self.tally.tick().busy += call.counters.busy_received - busy;
                    match ended {
                        Ok(()) if call.turned_away_ms().is_none() => {
                            self.tally
                                .tick()
                                .confirmations
                                .extend(last_save.map(|it| it.elapsed()));
                            return true;
                        }
                        Err(error) if load::is_wrong_answer(&error) => {
                            self.tally.note_wrong_answer(error);
                            return false;
                        }
                        _ => (last_site, failures) = (Some(site), 0),
                    }
                    self.tally.tick().redials += 1;
                    load::pause_after_link(call, due)
                }
                Err(error) => {
                    self.tally.tick().redials += 1;
                    load::pause_after_dial(&error, &mut failures)
                }
            };
            drop(link);
            if Instant::now() + pause > end + ON_TIME {
                return false;
            }
            sleep(pause).await;
        }
    }

    /// As a phone does: the next site at once after a refusal, and a second beside a slow one.
    async fn dial(
        &self,
        own: &Credentials,
        rank: DialRank,
        last_site: Option<usize>,
    ) -> io::Result<(Socket, usize)> {
        let shunned = *self.shunned.lock();
        let mut sites = Vec::from_iter((0..SITES).filter(|it| Some(*it) != shunned));
        let draw = |site: usize| Duration::from_secs_f64(gap(below(SHARES)) / SITE_SHARES[site]);
        sites.sort_by_cached_key(|site| (Some(*site) == last_site, draw(*site)));
        let one = |site: usize| async move {
            let socket = load::dial(connect(own, &self.contacts[site], rank)).await?;
            Ok((socket, site))
        };
        let mut first = std::pin::pin!(one(sites[0]));
        let Ok(mut dialled) = timeout(SECOND_DIAL, &mut first).await else {
            return tokio::select! {
                Ok(won) = first => Ok(won),
                Ok(won) = one(sites[1]) => Ok(won),
                else => Err(io::ErrorKind::TimedOut.into()),
            };
        };
        for site in &sites[1..] {
            if dialled.is_err() {
                dialled = one(*site).await;
            }
        }
        dialled
    }
}

impl Who {
    fn guardian(self) -> Option<usize> {
        let Self::Guardian { visit } = self else { return None };
        Some(visit as usize % GUARDIANS)
    }

    fn call(self, band: &mut Band) -> Call {
        let mut call = match self {
            Self::Device { journal, saves } => band.wake(journal, saves),
            Self::Guardian { visit } => {
                let guardian = visit as usize % GUARDIANS;
                let call = band.rehearse(guardian, visit);
                band.note_held(guardian);
                call
            }
        };
        call.dials_again = true;
        call
    }
}

/// Above 0 and up to 1.
fn share(draw: u64) -> f64 {
    (draw + 1) as f64 / SHARES as f64
}

/// The time between two arrivals, whose mean is 1.
fn gap(draw: u64) -> f64 {
    share(draw).ln().abs()
}
