//! One relay with its default settings, in a process of its own, under returning guardians.
//!
//!     cargo bench -p kinfold --bench relay [-- PERCENT]
//!     cargo bench -p kinfold --bench relay -- cores [CORES]
//!     cargo bench -p kinfold --bench relay -- overload [GUARDIANS_A_SECOND...]
//!     cargo bench -p kinfold --bench relay -- slow [PHONES]
//!     cargo bench -p kinfold --bench relay -- guardians [COUNT [PROGRAM [CELLS]]]
//!     cargo bench -p kinfold --bench relay -- saves [SAVES_A_SECOND [PROGRAM [CELLS]]]
//!     cargo bench -p kinfold --bench relay -- pauses SECONDS PROGRAM
//!     cargo bench -p kinfold --bench relay -- burst GUARDIANS PROGRAM
//!     cargo bench -p kinfold --bench relay -- ceiling PROGRAM [SETTING=VALUE...]
//!     cargo bench -p kinfold --bench relay -- cell [MAILBOXES [FACTS_IN_EACH [FOLDER]]]
//!     cargo bench -p kinfold --bench relay -- backup [MAILBOXES [FACTS_IN_EACH]]
//!     cargo bench -p kinfold --bench relay -- crowd [DEVICES]
//!
//! Each guardian makes a new TLS connection, fetches 30 journals with 5,400 facts in all, checks
//! them, and gives 30 receipts, which the relay must store. One journal in ten has 11 times the facts
//! of the others. No guardian comes twice. The relay has 200,000 journals, or that share of them, and
//! they take about 5 GB in the temporary folder. It needs Linux, and at least 16 cores.

#![allow(clippy::unwrap_used)]

mod bare;
mod burst;
mod ceiling;
mod cell;
mod costs;
mod load;
#[allow(dead_code, unused_imports)]
mod net;
mod overload;
mod pauses;
#[allow(dead_code)]
#[path = "../network/process.rs"]
mod process;
mod servers;
mod sites;
#[path = "../size/mod.rs"]
mod size;
mod slow;

use std::fs::File;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::mpsc;
use std::time::{Duration, Instant};

use itertools::Itertools;
use kinfold::Contact;
use kinfold::limits::Limits;
use kinfold::puppets::{Band, Call, GUARDIANS, JOURNALS};
use kinfold_fleet::ports::Ports;
use rustix::fs::{Advice, fadvise};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

use self::load::{Load, in_parallel};
use self::process::{Process, Service, relay_contact};
use self::size::size;

/// The bands of 30 journals: all, and those with a backlog for each trial.
const BANDS: usize = size(6_667, 8);
const ONE_CORE_BANDS: usize = size(300, 1);
const EIGHT_CORES_BANDS: usize = size(1_200, 2);
const COLD_BANDS: usize = size(600, 2);
/// A backlog of three days arrives in this many uploads, between those of all other journals.
const UPLOADS: u64 = 12;
const RELAY_CORES_MAX: usize = 8;
const EVICT_EVERY: Duration = Duration::from_millis(100);
const COLUMNS: &str =
    "trial        guardians/s  relay ms  load ms  read KB  busy  p99 ms  peak MiB";

struct Bench {
    home: PathBuf,
    cores: Vec<usize>,
    load: Load,
}

struct Server {
    process: Process,
    contact: Contact,
}

fn main() {
    let arguments: Vec<_> = std::env::args().skip(1).filter(|word| word != "--bench").collect();
    if let [word, service] = &arguments[..]
        && word == "child"
    {
        let runtime = tokio::runtime::Runtime::new().unwrap();
        return match serde_json::from_str(service).unwrap() {
            Service { is_relay: true, .. } => runtime.block_on(process::serve(service)),
            service => runtime.block_on(bare::serve(service)),
        };
    }
    let folder = tempfile::tempdir().unwrap();
    let number = |word: &String| word.parse().expect("a number");
    let count_or = |usual| arguments.get(1).map_or(usual, number);
    if let [word, verb, home] = &arguments[..]
        && word == "operator"
    {
        return cell::backup::operate(verb, home.as_ref());
    }
    if let Some(word) = arguments.first().filter(|word| ["cell", "backup"].contains(&word.as_str()))
    {
        let home = arguments.get(3).map_or(folder.path().into(), PathBuf::from);
        let bench = Bench { home, cores: Vec::new(), load: Load::of_cell() };
        let run = if word == "cell" { Bench::cell } else { Bench::backup };
        return run(
            &bench,
            count_or(cell::MAILBOXES),
            arguments.get(2).map_or(cell::FACTS, number),
        );
    }
    if arguments.first().is_some_and(|word| word == "crowd") {
        let bench = Bench { home: folder.path().into(), cores: Vec::new(), load: Load::of_cell() };
        return bench.idle_crowd(count_or(cell::crowd::DEVICES));
    }
    let allowed = sched_getaffinity(None).unwrap();
    let cores = Vec::from_iter((0..CpuSet::MAX_CPU).filter(|core| allowed.is_set(*core)));
    if let [word, program, settings @ ..] = &arguments[..]
        && word == "ceiling"
    {
        return ceiling::run(program.as_ref(), settings, folder.path(), &cores);
    }
    if let [word, guardians, program] = &arguments[..]
        && word == "burst"
    {
        let bench = Bench { home: folder.path().into(), cores, load: Load::of_cell() };
        return bench.burst(number(guardians), program.as_ref());
    }
    // In a brief run the relay and the load may share cores.
    let cores = cores.repeat(size(1, 2 * RELAY_CORES_MAX));
    assert!(cores.len() >= 2 * RELAY_CORES_MAX, "the load needs as many cores as the relay");
    pin(&cores[RELAY_CORES_MAX..]);
    let bench = Bench { home: folder.path().into(), cores, load: Load::new() };
    let program =
        arguments.get(2).map(|path| (Path::new(path), arguments.get(3).map_or(1, number)));
    match arguments.first().map(String::as_str) {
        Some("overload") => bench.overload(arguments[1..].iter().map(number)),
        Some("cores") => bench.one_storm(count_or(1)),
        Some("slow") => bench.slow_readers(count_or(slow::PHONES)),
        Some("guardians") => bench.cost_of_guardians(count_or(costs::RETURNERS), program),
        Some("saves") => bench.cost_of_saves(count_or(costs::PEAK_SAVES_PER_S), program),
        Some("pauses") => bench.pauses(count_or(0), program),
        _ => bench.run(arguments.first().map_or(100, number)),
    }
}

impl Bench {
    fn run(&self, percent: usize) {
        let [all, one, eight, cold] =
            [BANDS, ONE_CORE_BANDS, EIGHT_CORES_BANDS, COLD_BANDS].map(|it| it * percent / 100);
        let mut bands = self.fill(all, one + eight + cold);
        let (one, rest) = bands.split_at_mut(one);
        let (eight, rest) = rest.split_at_mut(eight);
        let (cold, idle) = rest.split_at_mut(cold);

        println!("{COLUMNS}");
        let (one_core, bytes) = self.storm("one core", &mut self.start(true, 1), one, 8);
        let eight_cores = self.storm("eight cores", &mut self.start(true, 8), eight, 32).0;
        let bare_tls = bare::measure(&self.load, &mut self.start(false, 1), bytes);
        let cold = self.cold_storm(cold, idle);
        self.steady_saves(eight);
        println!(
            "one_core={one_core:.0} eight_cores={eight_cores:.0} cold={cold:.0} bare_tls={bare_tls:.0}"
        );
    }

    /// The first trial alone, on `cores`, with no idle journals beside it. It is quick enough to profile.
    fn one_storm(&self, cores: usize) {
        let mut bands = self.fill(ONE_CORE_BANDS, ONE_CORE_BANDS);
        println!("{COLUMNS}");
        let bytes = self.storm("storm", &mut self.start(true, cores), &mut bands, 4 + 4 * cores).1;
        bare::measure(&self.load, &mut self.start(false, 1), bytes);
    }

    /// Founds `count` bands, and gives the first `behind` a backlog.
    fn fill(&self, count: usize, behind: usize) -> Vec<Band> {
        let (mut server, start) = (self.start(true, RELAY_CORES_MAX), Instant::now());
        let mut bands = self.found(&server.contact, count);
        self.fall_behind(&server.contact, &mut bands[..behind]);
        let (reading, journals) = (server.process.read(), count * JOURNALS);
        println!(
            "{journals} journals with {} facts took {:.0?} and {:.0?} of the relay's CPU: {} MB in files",
            reading.counters.facts_stored,
            start.elapsed(),
            reading.cpu,
            self.files().map(|it| it.metadata().unwrap().len()).sum::<u64>() / 1_000_000,
        );
        bands
    }

    fn found(&self, relay: &Contact, count: usize) -> Vec<Band> {
        in_parallel(&mut Vec::from_iter(0..count as u64), |number| {
            let (band, call) = Band::found(*number, JOURNALS);
            self.load.make(relay, call);
            band
        })
    }

    fn fall_behind(&self, relay: &Contact, bands: &mut [Band]) {
        for upload in 0..UPLOADS {
            let facts = |journal| {
                let total = if journal % 10 == 9 { 990 } else { 90 };
                total * (upload + 1) / UPLOADS - total * upload / UPLOADS
            };
            in_parallel(bands, |band| self.load.make(relay, band.save(facts)));
        }
    }

    /// Every guardian of `bands` returns, `at_once` at a time. Returns how many did so in a second,
    /// and the bytes that one sent and received.
    fn storm(
        &self,
        name: &str,
        server: &mut Server,
        bands: &mut [Band],
        at_once: usize,
    ) -> (f64, [u64; 2]) {
        // A band's guardians are far apart, so that none finds its journals in the relay's cache.
        let of_each = |guardian| in_parallel(bands, |band| band.fetch(guardian));
        let calls: Vec<Call> = (0..GUARDIANS).flat_map(of_each).collect();
        let (count, before) = (calls.len() as u64, server.process.read());
        let (read_bytes, load_cpu) = (server.process.disk_bytes().0, process::cpu());
        let start = Instant::now();
        let mut made = self.load.make_all(&server.contact, calls, at_once);
        let (per_s, after) = (count as f64 / start.elapsed().as_secs_f64(), server.process.read());
        let receipts = after.counters.statements_stored - before.counters.statements_stored;
        assert_eq!(receipts, count * JOURNALS as u64);

        made.sort_by_key(|(took, _)| *took);
        let each_ms = |cpu: Duration| cpu.as_secs_f64() * 1e3 / count as f64;
        println!(
            "{name:12} {per_s:11.0} {:9.2} {:8.2} {:8} {:5} {:7} {:9}",
            each_ms(after.cpu - before.cpu),
            each_ms(process::cpu() - load_cpu),
            (server.process.disk_bytes().0 - read_bytes) / count / 1000,
            after.counters.busy_sent - before.counters.busy_sent,
            made[made.len() * 99 / 100].0.as_millis(),
            after.peak_bytes >> 20,
        );
        let (_, last) = made[0];
        (per_s, [last.bytes_sent, last.bytes_received])
    }

    /// The same while the files' pages are being evicted, and others upload one save each.
    fn cold_storm(&self, bands: &mut [Band], idle: &mut [Band]) -> f64 {
        let (mut server, is_over) = (self.start(true, RELAY_CORES_MAX), AtomicBool::new(false));
        let contact = server.contact.clone();
        std::thread::scope(|scope| {
            let uploads = scope.spawn(|| {
                let mut times = Vec::new();
                for (turn, band) in (0..JOURNALS).cartesian_product(0..idle.len()) {
                    // A brief storm can be over before the first upload.
                    let is_over = is_over.load(Relaxed);
                    if is_over && !times.is_empty() {
                        break;
                    }
                    if is_over || self.load.is_storming() {
                        let call = idle[band].save(|journal| (journal == turn).into());
                        times.push(self.load.make(&contact, call));
                    }
                    std::thread::sleep(Duration::from_millis(5));
                }
                times.sort();
                times
            });
            let per_s =
                self.while_evicting(EVICT_EVERY, || self.storm("cold", &mut server, bands, 64).0);
            is_over.store(true, Relaxed);
            let times = uploads.join().unwrap();
            let [p50, p99] = [50, 99].map(|share| times[times.len() * share / 100]);
            let count = times.len();
            println!(
                "{count} small uploads meanwhile, with their handshakes: p50 {p50:.1?}, p99 {p99:.1?}"
            );
            per_s
        })
    }

    /// One more save in each journal of `bands`, and then each guardian's wake and receipts.
    fn steady_saves(&self, bands: &mut [Band]) {
        let mut server = self.start(true, RELAY_CORES_MAX);
        let (cpu, written_bytes) = (server.process.read().cpu, server.process.disk_bytes().1);
        for guardian in [None].into_iter().chain((0..GUARDIANS).map(Some)) {
            let call = |band: &mut Band| match guardian {
                None => band.save(|_| 1),
                Some(guardian) => band.fetch(guardian),
            };
            self.load.make_all(&server.contact, in_parallel(bands, call), 8);
        }
        let saves = (bands.len() * JOURNALS) as u32;
        println!(
            "a save and its 5 receipts, each synced apart: {:.0?} of CPU and {} bytes written",
            (server.process.read().cpu - cpu) / saves,
            (server.process.disk_bytes().1 - written_bytes) / u64::from(saves),
        );
    }

    /// Starts the relay, or else the bare server, on cores that the load does not use.
    fn start(&self, is_relay: bool, cores: usize) -> Server {
        self.start_in(self.home.clone(), is_relay, cores)
    }

    fn start_in(&self, home: PathBuf, is_relay: bool, cores: usize) -> Server {
        let address = Ports::claim_for_good().unwrap();
        let (contact, limits) = (relay_contact(&home, address), Limits::relay());
        let service = Service { is_relay, home, address, limits, memory_bytes_max: u64::MAX };
        Server { process: self.on_cores(cores, || Process::start(&service)), contact }
    }

    /// Keeps the processes that `start` starts on the first `cores`.
    fn on_cores<T>(&self, cores: usize, start: impl FnOnce() -> T) -> T {
        pin(&self.cores[..cores]);
        let started = start();
        pin(&self.cores[RELAY_CORES_MAX..]);
        started
    }

    /// Drops the servers' files from the kernel's cache, before `work` and during it.
    fn while_evicting<T>(&self, every: Duration, work: impl FnOnce() -> T) -> T {
        let evict = || self.files().for_each(|it| fadvise(it, 0, None, Advice::DontNeed).unwrap());
        evict();
        std::thread::scope(|scope| {
            let (_working, end) = mpsc::channel::<()>();
            scope.spawn(move || {
                while end.recv_timeout(every) == Err(mpsc::RecvTimeoutError::Timeout) {
                    evict();
                }
            });
            work()
        })
    }

    /// The servers' files, but for any that they have just deleted.
    fn files(&self) -> impl Iterator<Item = File> {
        fn list(path: PathBuf) -> Vec<PathBuf> {
            match path.read_dir() {
                Ok(entries) => entries.flatten().flat_map(|entry| list(entry.path())).collect(),
                Err(_) => vec![path],
            }
        }
        list(self.home.clone()).into_iter().flat_map(File::open)
    }
}

/// Keeps this thread, and those that it starts, on `cores`.
fn pin(cores: &[usize]) {
    let mut set = CpuSet::new();
    cores.iter().for_each(|core| set.set(*core));
    sched_setaffinity(None, &set).unwrap();
}
