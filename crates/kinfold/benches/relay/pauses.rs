//! How long confirmations pause when a site of a service dies, freezes or is cut off.
//!
//! Each phone connects, uploads one save, waits until that is confirmed, and begins again.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use itertools::Itertools;
use kinfold::Contact;
use kinfold::puppets::{Band, JOURNALS};
use kinfold_fleet::relaying::SITES;

use super::Bench;
use super::servers::{Program, Servers};
use super::sites::Sites;

/// They dial only the two other sites.
const PHONES: usize = 24;
const PACE: Duration = Duration::from_millis(50);
const LEAD_IN: Duration = Duration::from_secs(2);

/// When a save began, and when it was confirmed.
type Save = [Instant; 2];

impl Bench {
    /// Each fault lasts for `seconds`. It strikes the site of the primary, if there is one.
    pub fn pauses(&self, seconds: usize, program: Program) {
        let (Servers::Service(service), mut bands) = self.prepare(program, PHONES, |_, _| {})
        else {
            panic!("give the path of the `kinfold` program");
        };
        println!("site     saves  longest pause ms  p50 ms  p99 ms");
        for (turn, fate) in ["up", "down", "silent", "cut"].into_iter().enumerate() {
            let lost = service.primary().unwrap_or(turn % SITES);
            let (struck, saves) = self.strike(&service, (lost, fate), seconds, &mut bands);
            let saves = saves.concat().into_iter().filter(|[_, end]| *end >= struck).collect_vec();
            let ends = saves.iter().map(|[_, end]| *end).chain([struck]).sorted();
            let pause = ends.tuple_windows().map(|(last, next)| next - last).max().unwrap();
            let waits = saves.iter().map(|[start, end]| *end - *start).sorted().collect_vec();
            let [p50, p99] = [50, 99].map(|share| waits[waits.len() * share / 100].as_millis());
            let (count, pause) = (saves.len(), pause.as_millis());
            println!("{fate:6} {count:7} {pause:17} {p50:7} {p99:7}");
        }
    }

    /// Returns when the fault began, and each phone's saves.
    fn strike(
        &self,
        service: &Sites,
        (lost, fate): (usize, &str),
        seconds: usize,
        bands: &mut [Band],
    ) -> (Instant, Vec<Vec<Save>>) {
        let is_over = &AtomicBool::new(false);
        let save = |band: &mut Band, contact: Contact| {
            let turns = (0..JOURNALS).cycle().take_while(|_| !is_over.load(Relaxed));
            let save = |turn| {
                std::thread::sleep(PACE);
                let (call, start) = (band.save(|journal| (journal == turn).into()), Instant::now());
                [start, start + self.load.make(&contact, call)]
            };
            turns.map(save).collect()
        };
        std::thread::scope(|scope| {
            let phones = bands.iter_mut().enumerate().map(|(phone, band)| {
                let contact = service.contact_through((lost + 1 + phone % 2) % SITES);
                scope.spawn(move || save(band, contact))
            });
            let phones = phones.collect_vec();
            std::thread::sleep(LEAD_IN);
            let struck = Instant::now();
            service.set_site(lost, fate);
            std::thread::sleep(Duration::from_secs(seconds as u64));
            is_over.store(true, Relaxed);
            let saves = phones.into_iter().map(|phone| phone.join().unwrap()).collect();
            service.set_site(lost, "up");
            // TCP waits about as long again before it resends, and the next fault must not overlap that.
            std::thread::sleep(Duration::from_secs(2 * seconds as u64));
            service.await_whole();
            (struck, saves)
        })
    }
}
