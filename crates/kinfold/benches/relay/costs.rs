//! The CPU of all servers together, for a returning guardian and for a save.
//!
//! They are two relays of one core each. With the path of the `kinfold` program they are a service of one cell and
//! three relays, which needs the programs of `./test-service` on PATH.

use std::path::Path;
use std::time::{Duration, Instant};

use kinfold::Contact;
use kinfold::puppets::{Band, Call, GUARDIANS, JOURNALS};
use tokio::task::JoinSet;

use super::Bench;
use super::load::{in_parallel, make};
use super::servers::Servers;
use crate::size::size;

pub const RETURNERS: usize = size(1_500, 5);
const RETURNERS_PER_S: f64 = 100.0;
/// That of two million people.
pub const PEAK_SAVES_PER_S: usize = size(1_389, 100);
const TRIAL_S: usize = size(30, 1);
/// The saves of ten wakes of devices, which are five on average.
const WAKE_SAVES: [usize; 10] = [3, 3, 3, 3, 3, 3, 3, 3, 3, 23];
/// A guardian's usual wake finds this many uploads in each journal, with this many facts each.
const NEW_UPLOADS: usize = 3;
const UPLOAD_FACTS: usize = 5;

/// When a phone wakes, and its call to each mailbox.
type Wake = (Duration, Vec<Call>);

impl Bench {
    pub fn cost_of_guardians(&self, count: usize, program: Option<&Path>) {
        let (mut servers, mut bands) =
            self.prepare(program, count / GUARDIANS, |relay, bands| self.fall_behind(relay, bands));
        let mailboxes = servers.contacts().len();
        let of_each = |guardian| in_parallel(&mut bands, |band| fetch(band, guardian, mailboxes));
        let wakes = spread((0..GUARDIANS).flat_map(of_each).collect(), RETURNERS_PER_S);
        let (count, before) = (wakes.len(), servers.used());
        self.while_evicting(Duration::from_secs(2), || self.play(&servers, wakes));
        servers.used().print(&before, count, "guardian");
    }

    /// A save's cost includes its share of its device's wake, and of the wakes in which five guardians fetch it.
    /// No journal is used twice, so none is in a cache when its phone wakes.
    pub fn cost_of_saves(&self, per_s: usize, program: Option<&Path>) {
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
        let rate = |count| count as f64 / TRIAL_S as f64;
        let mut wakes = spread((0..devices).map(wake).collect(), rate(devices));
        wakes.extend(spread(in_parallel(guarded, |it| fetch(it, 0, mailboxes)), rate(guardians)));
        wakes.sort_by_key(|(at, _)| *at);

        let before = servers.used();
        self.play(&servers, wakes);
        let after = servers.used();
        for relay in servers.contacts() {
            self.load.make_all(&relay, in_parallel(saving, |band| band.rehearse(0, 0)), 8);
        }
        after.print(&before, saves, "save");
    }

    /// Founds `count` bands in each mailbox, has `fill` give them their past, and starts the relays afresh.
    fn prepare(
        &self,
        program: Option<&Path>,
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

    /// Begins each wake at its time, whether or not the earlier ones have been served.
    fn play(&self, servers: &Servers, wakes: Vec<Wake>) {
        println!("playing {} wakes", wakes.len());
        let (start, mut made) = (Instant::now(), JoinSet::new());
        for (phone, (at, calls)) in wakes.into_iter().enumerate() {
            std::thread::sleep(at.saturating_sub(start.elapsed()));
            let relays = servers.contacts_of(phone).into_iter().cycle().skip(phone % calls.len());
            for (call, relay) in calls.into_iter().zip(relays) {
                made.spawn_on(async move { make(&relay, call).await }, self.load.runtime.handle());
            }
        }
        let made = self.load.runtime.block_on(made.join_all());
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

fn spread(wakes: Vec<Vec<Call>>, per_s: f64) -> Vec<Wake> {
    (0..).map(|index| Duration::from_secs_f64(f64::from(index) / per_s)).zip(wakes).collect()
}
