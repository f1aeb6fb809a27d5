//! One relay of a full cell, held to 512 MB and under load: how long it takes to refill an empty disk, and to restart.
//!
//! The kernel's cache does not count toward that cap, so the files' pages are evicted each second.

pub mod backup;
pub mod crowd;

use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant, UNIX_EPOCH};

use itertools::Itertools;
use kinfold::cells::{Description, LocalRelay, Operator, RelayStatus, SETTINGS};
use kinfold::puppets::{Band, Call, GUARDIANS, JOURNALS};
use kinfold::{Certainty, Contact, RelayOptions};
use kinfold_fleet::ports::Ports;

use super::Bench;
use super::load::{below, in_parallel};
use super::process::{Process, Service};
use super::size::size;

pub const MAILBOXES: usize = size(200_000, 120);
/// A mailbox then has 20 KB on average.
pub const FACTS: usize = 54;
const MEMORY_BYTES_MAX: u64 = 512_000_000;
/// The relay on trial.
const TRIED: usize = 2;
/// The bands that are founded at a time, and those of all whose guardians come.
const BATCH_BANDS: usize = 128;
const VISITED_BANDS: usize = 500;
/// Each of so many phones makes one call after another, with this pause. One in four is a returning guardian.
const PHONES: usize = 16;
const PACE: Duration = Duration::from_millis(100);
const POLL: Duration = Duration::from_millis(100);
const EVICT_EVERY: Duration = Duration::from_secs(1);

struct Cell<'a> {
    bench: &'a Bench,
    operator: Operator,
    folders: Vec<PathBuf>,
}

impl Bench {
    /// A folder that an earlier run has filled is used again.
    pub fn cell(&self, mailboxes: usize, facts: usize) {
        let (cell, bands) = (Cell::open(self), mailboxes.div_ceil(JOURNALS));
        let mut relays = [0, 1, TRIED].map(|index| Some(cell.start(index)));
        cell.await_sure(0, relays[0].as_mut().unwrap());
        cell.await_sure(1, relays[1].as_mut().unwrap());
        relays[TRIED] = None;
        std::fs::remove_dir_all(cell.options(TRIED).data).unwrap();
        if cell.status(0).unwrap().mailboxes == 0 {
            cell.fill(bands, facts);
        }
        let visited = (0..bands as u64).step_by(bands.div_ceil(VISITED_BANDS));
        let visited = in_parallel(&mut visited.collect_vec(), |number| found(*number, facts).0);
        let RelayStatus { mailboxes, held_bytes, .. } = cell.status(0).unwrap();
        let file_bytes: u64 = self.files().map(|it| it.metadata().unwrap().len()).sum();
        let [held_mb, files_mb] = [held_bytes, file_bytes / 2].map(|it| it / 1_000_000);
        println!(
            "{mailboxes} mailboxes with {held_mb} MB, in {files_mb} MB of files on each relay"
        );

        println!("trial    open s  sure s  serves s  peak MiB  CPU s  saves  p99 ms  max ms");
        for trial in ["refill", "restart", "restart", "restart"] {
            relays[TRIED] = Some(cell.try_start(trial, relays[TRIED].take(), &visited));
        }
        assert_eq!(cell.status(TRIED).unwrap().mailboxes, cell.status(0).unwrap().mailboxes);
        relays[0] = None;
        let pulls = || cell.status(TRIED).unwrap().cell.unwrap().counts.pulls;
        let (before, calls) = (pulls(), visited.iter().map(visit).collect());
        self.load.make_all(&cell.contact(TRIED), calls, PHONES);
        let (checked, pulled) = (visited.len() * JOURNALS, pulls() - before);
        println!(
            "It has served each fact of {checked} mailboxes, and had to pull {pulled} of them"
        );
    }
}

impl<'a> Cell<'a> {
    fn open(bench: &'a Bench) -> Self {
        let file = bench.home.join("service.toml");
        if !file.exists() {
            let ports = |_| {
                let [listen, address] = [(); 2].map(|()| Ports::claim_for_good().unwrap());
                LocalRelay { listen, metrics: None, relays_listen: address, address }
            };
            let description = Description::local(1, (0..3).map(ports));
            description.init(&bench.home).and_then(|_| description.save(&file)).unwrap();
        }
        let relays = Description::load(&file).unwrap().relays;
        let folders = relays.iter().map(|it| bench.home.join(&it.name)).collect();
        Self { bench, operator: Operator::load(&file).unwrap().unwrap(), folders }
    }

    fn fill(&self, bands: usize, facts: usize) {
        let (start, load) = (Instant::now(), &self.bench.load);
        for (turn, batch) in (0..bands as u64).chunks(BATCH_BANDS).into_iter().enumerate() {
            let calls = in_parallel(&mut batch.collect_vec(), |number| found(*number, facts).1);
            load.make_all(&self.contact(turn % 2), calls, PHONES);
            eprint!("\r{}% filled in {:.0?} ", 100 * turn * BATCH_BANDS / bands, start.elapsed());
        }
        eprintln!();
    }

    /// Kills the relay on trial if it runs, starts it, and waits until it has confirmed a save as a sure one.
    fn try_start(&self, trial: &str, running: Option<Process>, visited: &[Band]) -> Process {
        let (load, is_over) = (&self.bench.load, &AtomicBool::new(false));
        // A puppet saves without asking first, so it stays with the relay that has confirmed its founding.
        let new_band = |index: usize| {
            let (band, call) = Band::found(below(u64::MAX), JOURNALS);
            load.make(&self.contact(index % 2), call);
            band
        };
        let (mut probe, bands) = (new_band(0), (0..PHONES).map(new_band).collect_vec());
        let phone = |(index, mut band): (usize, Band)| {
            let (contact, mut waits) = (self.contact(index % 2), Vec::new());
            for turn in (0..JOURNALS).cycle() {
                if index < PHONES / 4 {
                    load.make(&contact, visit(&visited[below(visited.len() as u64) as usize]));
                } else {
                    waits.push(load.make(&contact, band.save(|journal| (journal == turn).into())));
                }
                if is_over.load(Relaxed) {
                    break;
                }
                std::thread::sleep(PACE);
            }
            waits
        };
        std::thread::scope(|scope| {
            let phones = bands.into_iter().enumerate().map(|it| scope.spawn(move || phone(it)));
            let phones = phones.collect_vec();
            std::thread::sleep(size(50, 1) * PACE);
            drop(running);
            let timed = scope.spawn(|| {
                self.bench.while_evicting(EVICT_EVERY, || {
                    let start = Instant::now();
                    let (mut relay, open) = (self.start(TRIED), start.elapsed());
                    self.await_sure(TRIED, &mut relay);
                    let sure = start.elapsed();
                    load.make(&self.contact(TRIED), probe.save(|_| 1));
                    (relay, [open, sure, start.elapsed()].map(|it| it.as_secs_f64()))
                })
            });
            let timed = timed.join();
            is_over.store(true, Relaxed);
            let (mut relay, [open, sure, serves]) = timed.unwrap();
            let waits = phones.into_iter().flat_map(|it| it.join().unwrap()).sorted().collect_vec();
            let [p99, max] = [99, 100].map(|it| waits[(waits.len() - 1) * it / 100].as_millis());
            let (reading, saves) = (relay.read(), waits.len());
            let (peak, cpu) = (reading.peak_bytes >> 20, reading.cpu.as_secs());
            println!(
                "{trial:7} {open:7.1} {sure:7.1} {serves:9.1} {peak:9} {cpu:6} {saves:6} {p99:7} {max:7}"
            );
            relay
        })
    }

    fn start(&self, index: usize) -> Process {
        let RelayOptions { listen: address, limits, .. } = self.options(index);
        let memory_bytes_max = if index == TRIED { MEMORY_BYTES_MAX } else { u64::MAX };
        let home = self.folders[index].clone();
        Process::start(&Service { is_relay: true, home, address, limits, memory_bytes_max })
    }

    /// It fails if the relay dies, as it does at its cap.
    fn await_sure(&self, index: usize, relay: &mut Process) {
        let is_sure = |it: RelayStatus| it.cell.is_some_and(|it| it.certainty == Certainty::Sure);
        while !self.status(index).is_some_and(is_sure) {
            relay.read();
            std::thread::sleep(POLL);
        }
    }

    fn status(&self, index: usize) -> Option<RelayStatus> {
        self.bench.load.runtime.block_on(self.operator.status()).swap_remove(index).status
    }

    fn options(&self, index: usize) -> RelayOptions {
        RelayOptions::load(&self.folders[index].join(SETTINGS)).unwrap()
    }

    fn contact(&self, index: usize) -> Contact {
        let address = Some(self.options(index).listen.to_string());
        Contact { key: self.operator.layout().service(), address }
    }
}

/// The call founds it, and gives it so many facts for each journal on average. One in ten has 11 times those of the others.
fn found(number: u64, facts: usize) -> (Band, Call) {
    let (mut band, founding) = Band::found(number, JOURNALS);
    let saves =
        band.save(|journal| (facts * if journal % 10 == 9 { 11 } else { 1 }).div_ceil(2) as u64);
    (band, founding.followed_by(saves))
}

/// A guardian fetches and checks all facts, and gives newer receipts than any before.
fn visit(band: &Band) -> Call {
    let round = UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
    band.rehearse(below(GUARDIANS as u64) as usize, round)
}
