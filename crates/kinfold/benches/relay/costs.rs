//! The CPU of all servers together, for a returning guardian and for a save.
//!
//! They are two relays of one core each. With the path of the `kinfold` program they are a service with three
//! relays for each cell.

use std::ops::Range;
use std::time::{Duration, Instant};

use kinfold::Contact;
use kinfold::puppets::{Band, Call, GUARDIANS, JOURNALS};
use tokio::task::JoinSet;

use super::Bench;
use super::load::{in_parallel, make};
use super::servers::{Program, Servers};
use crate::size::size;

pub const RETURNERS: usize = size(1_500, 5);
const CELL_RETURNERS_AT_ONCE: usize = 8;
/// So many of each band's guardians find the servers' files in the kernel's cache, and the others do not.
const WARM_GUARDIANS: usize = 4;
const EVICT_EVERY: Duration = Duration::from_secs(2);
/// That of two million people.
pub const PEAK_SAVES_PER_S: usize = size(1_389, 100);
const TRIAL_S: usize = size(30, 1);
/// The saves of ten wakes of devices, which are five on average.
pub const WAKE_SAVES: [usize; 10] = [3, 3, 3, 3, 3, 3, 3, 3, 3, 23];
/// A guardian's usual wake finds this many uploads in each journal, with this many facts each.
const NEW_UPLOADS: usize = 3;
const UPLOAD_FACTS: usize = 5;

/// When a phone wakes, and its call to each mailbox.
type Wake = (Duration, Vec<Call>);

impl Bench {
    pub fn cost_of_guardians(&self, count: usize, program: Program) {
        let (mut servers, mut bands) =
            self.prepare(program, count / GUARDIANS, |relay, bands| self.fall_behind(relay, bands));
        let mailboxes = servers.contacts().len();
        let at_once = CELL_RETURNERS_AT_ONCE * program.map_or(1, |(_, cells)| cells);
        let mut storm = |guardians: Range<usize>, name| {
            let of_each = |guardian| {
                in_parallel(&mut bands, |it| (Duration::ZERO, fetch(it, guardian, mailboxes)))
            };
            let wakes = Vec::from_iter(guardians.flat_map(of_each));
            let (count, before) = (wakes.len(), servers.used());
            self.play(&servers, wakes, at_once * mailboxes);
            servers.used().print(&before, count, name);
        };
        storm(0..WARM_GUARDIANS, "guardian");
        self.while_evicting(EVICT_EVERY, || storm(WARM_GUARDIANS..GUARDIANS, "evicted"));
    }

    /// A save's cost includes its share of its device's wake, and of the wakes in which five guardians fetch it.
    /// No journal is used twice, so none is in a cache when its phone wakes.
    pub fn cost_of_saves(&self, per_s: usize, program: Program) {
        let devices = per_s * TRIAL_S / WAKE_SAVES.iter().sum::<usize>() * WAKE_SAVES.len();
        let saves: usize = WAKE_SAVES.iter().cycle().take(devices).sum();
        let guardians = saves * GUARDIANS / (JOURNALS * NEW_UPLOADS * UPLOAD_FACTS);
        let count = guardians + devices.div_ceil(JOURNALS);
        let (mut servers, mut bands) = self.prepare(program, count, |relay, bands| {
            in_parallel(bands, |band| {
                self.load.make(relay, band.save(|journal| 40 + 2 * journal as u64));
                (0..GUARDIANS).for_each(|guardian| _ = self.load.make(relay, band.fetch(guardian)));
                for _ in 0..NEW_UPLOADS {
                    self.load.make(relay, band.save(|_| UPLOAD_FACTS as u64));
                }
            });
        });
        let ((guarded, saving), mailboxes) =
            (bands.split_at_mut(guardians), servers.contacts().len());
        let wake = |device: usize| {
            let (journal, band) = (device / saving.len(), &mut saving[device % saving.len()]);
            let wake = |band: &mut Band| band.wake(journal, WAKE_SAVES[device % WAKE_SAVES.len()]);
            let mut calls = Vec::from_iter((1..mailboxes).map(|_| wake(&mut band.clone())));
            calls.push(wake(band));
            calls
        };
        let mut wakes = spread((0..devices).map(wake).collect());
        wakes.extend(spread(in_parallel(guarded, |band| fetch(band, 0, mailboxes))));
        wakes.sort_by_key(|(at, _)| *at);

        let before = servers.used();
        self.play(&servers, wakes, usize::MAX);
        let after = servers.used();
        for relay in servers.contacts() {
            self.load.make_all(&relay, in_parallel(saving, |band| band.rehearse(0, 0)), 8);
        }
        after.print(&before, saves, "save");
    }

    /// Founds `count` bands in each mailbox, has `fill` give them their past, and starts the relays afresh.
    pub(super) fn prepare(
        &self,
        program: Program,
        count: usize,
        fill: impl Fn(&Contact, &mut [Band]) + Sync,
    ) -> (Servers, Vec<Band>) {
        let servers = Servers::start(self, program);
        let mut alike = in_parallel(&mut servers.contacts(), |relay| {
            let mut bands = self.found(relay, count);
            fill(relay, &mut bands);
            bands
        });
        (servers.restart(self), alike.remove(0))
    }

    /// Begins each wake at its time, or once fewer than `calls_max` calls are open.
    fn play(&self, servers: &Servers, wakes: Vec<Wake>, calls_max: usize) {
        println!("playing {} wakes", wakes.len());
        let (start, runtime) = (Instant::now(), self.load.runtime.handle());
        let (mut open, mut made) = (JoinSet::new(), Vec::new());
        for (at, calls) in wakes {
            std::thread::sleep(at.saturating_sub(start.elapsed()));
            for (call, relay) in calls.into_iter().zip(servers.contacts()) {
                if open.len() >= calls_max {
                    made.push(runtime.block_on(open.join_next()).unwrap().unwrap());
                }
                open.spawn_on(async move { make(&relay, call).await }, runtime);
            }
        }
        made.extend(runtime.block_on(open.join_all()));
        let busy: u64 = made.iter().map(|(_, counters)| counters.busy_received).sum();
        let longest = made.iter().map(|(took, _)| *took).max().unwrap();
        println!(
            "they took {:.1?}, the longest {longest:.1?}, with {busy} `busy`",
            start.elapsed()
        );
    }
}

/// A guardian fetches from one mailbox, compares with any other, and gives its receipts to each.
fn fetch(band: &mut Band, guardian: usize, mailboxes: usize) -> Vec<Call> {
    (0..mailboxes).map(|_| band.fetch(guardian)).collect()
}

/// Evenly over the trial.
fn spread(wakes: Vec<Vec<Call>>) -> Vec<Wake> {
    let gap = Duration::from_secs(TRIAL_S as u64) / wakes.len() as u32;
    (0..).map(|index| gap * index).zip(wakes).collect()
}
