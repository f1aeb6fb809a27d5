//! What a relay's disk costs, on rows of the sizes that journals have, with real syncs. Linux only.
//!
//! `cargo bench -p kinfold --bench depot [-- trickle | many | cold | inbox]`. The files go in `TMPDIR`, which
//! must be on a real disk with 4 GB free.

#![allow(clippy::unwrap_used)]

mod size;

use std::fs::{self, File};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Instant;

use kinfold::store::FileDepot;
use kinfold_core::crypto::Rng;
use kinfold_core::{Bin, Depot, Hash, JournalId, Store};
use tempfile::tempdir;

use self::size::size;

/// A backlog of three days.
const BACKLOG_RUNS: u64 = 180;
/// A relay of 200,000 journals gets about this many commits between two syncs.
const SYNC_COMMITS: u64 = 500;
const READERS: usize = 16;

fn open(dir: &Path) -> Box<dyn Depot> {
    Box::new(FileDepot::open(dir).unwrap())
}

fn main() {
    let wanted = |name| std::env::args().any(|it| it == name) || std::env::args().count() <= 2;
    if wanted("trickle") {
        trickle();
    }
    if wanted("many") {
        many();
    }
    if wanted("cold") {
        cold();
    }
    if wanted("inbox") {
        [false, true].into_iter().for_each(inbox);
    }
}

/// A week of a few journals, so that every rewrite and all cleaning count. A day has 60 saves, and
/// four wakes of each of five guardians. Each save and each receipt is a commit of its own.
fn trickle() {
    const JOURNALS: u64 = size(1_000, 10);
    let (dir, rng) = (tempdir().unwrap(), &mut Rng::new([0; 32]));
    let depot = open(dir.path());
    (0..JOURNALS).for_each(|journal| found(&*depot, journal, 0, rng));
    let (cost, mut commits) = (Cost::start(), 0..);
    for step in 0..7 * 80 {
        for journal in 0..JOURNALS {
            let mut store = depot.open(bin(journal)).unwrap();
            match (step + journal) % 4 {
                3 => receipt(&mut *store, step / 4 % 5, rng),
                _ => save(&mut *store, step, rng),
            }
            store.commit().unwrap();
            if commits.next().unwrap() % SYNC_COMMITS == 0 {
                depot.tidy().unwrap();
            }
        }
    }
    depot.tidy().unwrap();
    cost.print("a week's saves, each", 7 * 60 * JOURNALS);
    print_room("after them", &*depot, dir.path());
    read_cold(
        depot,
        dir.path(),
        JOURNALS,
        7 * 80 - BACKLOG_RUNS * 4 / 3,
        "a backlog that trickled in",
    );
}

/// Saves all over 200,000 journals, each with five receipts.
fn many() {
    const JOURNALS: u64 = size(200_000, 1_000);
    const SAVES: u64 = size(100_000, 500);
    let (dir, rng) = (tempdir().unwrap(), &mut Rng::new([0; 32]));
    let depot = open(dir.path());
    (0..JOURNALS).for_each(|journal| found(&*depot, journal, 1, rng));
    depot.tidy().unwrap();
    for (name, commits) in [("a save and 5 receipts at once", 1), ("the same in 6 commits", 6)] {
        let cost = Cost::start();
        for round in 0..SAVES * commits / SYNC_COMMITS {
            let stage = round % commits;
            for index in 0..SYNC_COMMITS {
                let journal = (round / commits * SYNC_COMMITS + index) * 7919 % JOURNALS;
                let mut store = depot.open(bin(journal)).unwrap();
                for part in (0..6).filter(|part| commits == 1 || *part == stage) {
                    match part {
                        0 => save(&mut *store, commits, rng),
                        _ => receipt(&mut *store, part - 1, rng),
                    }
                }
                store.commit().unwrap();
            }
            depot.tidy().unwrap();
        }
        cost.print(name, SAVES);
    }
    drop(depot);
    evict(dir.path());
    let cost = Cost::start();
    let depot = open(dir.path());
    cost.print("a cold start", 1);
    (0..JOURNALS).filter(|it| it % 10 > 0).for_each(|it| depot.forget(bin(it)).unwrap());
    for _ in 0..60 {
        depot.tidy().unwrap();
    }
    print_room("after forgetting nine in ten, and 60 syncs", &*depot, dir.path());
}

fn cold() {
    const JOURNALS: u64 = size(12_000, 50);
    let (dir, rng) = (tempdir().unwrap(), &mut Rng::new([0; 32]));
    let depot = open(dir.path());
    (0..JOURNALS).for_each(|journal| found(&*depot, journal, BACKLOG_RUNS, rng));
    depot.tidy().unwrap();
    read_cold(depot, dir.path(), JOURNALS, 0, "a backlog that came at once");
}

/// Three days' saves in a mailbox for each journal, or else in an inbox for each of the journal's five
/// guardians and two other devices. Then each guardian of 30 journals reads its backlog, cold.
fn inbox(fans_out: bool) {
    const BANDS: u64 = size(40, 2);
    const JOURNALS: u64 = BANDS * 30;
    let (dir, rng) = (tempdir().unwrap(), &mut Rng::new([0; 32]));
    let name = if fans_out { "inboxes" } else { "mailboxes" };
    let devices = |journal| (0..2).map(move |device| BANDS * 5 + journal * 2 + device);
    let takers = |journal| match fans_out {
        true => (0..5).map(|it| journal / 30 * 5 + it).chain(devices(journal)).collect(),
        false => vec![journal],
    };
    let (depot, cost) = (open(dir.path()), Cost::start());
    let mut stores = Vec::from_iter((0..JOURNALS * 3).map(|it| depot.open(bin(it)).unwrap()));
    for save in 0..JOURNALS * BACKLOG_RUNS {
        let run = noise(440, rng);
        for taker in takers(save * 7919 % JOURNALS) {
            stores[taker as usize].put(&key(12, save), &run).unwrap();
            stores[taker as usize].commit().unwrap();
        }
        if save % SYNC_COMMITS == 0 {
            depot.tidy().unwrap();
        }
    }
    depot.tidy().unwrap();
    cost.print(&format!("{name}, a save"), JOURNALS * BACKLOG_RUNS);
    print_room(name, &*depot, dir.path());
    drop((stores, depot));

    let (depot, cost) = (open(dir.path()), Cost::start());
    let read = |guardian: u64| {
        let (band, mut runs) = (guardian / 5, 0);
        for it in if fans_out { guardian..guardian + 1 } else { band * 30..band * 30 + 30 } {
            runs +=
                depot.open(bin(it)).unwrap().scan(&key(12, 0), &key(13, 0), 9999).unwrap().len();
        }
        assert_eq!(runs as u64, 30 * BACKLOG_RUNS);
    };
    for guardian in 0..5 {
        evict(dir.path());
        std::thread::scope(|scope| {
            (0..BANDS).for_each(|band| drop(scope.spawn(move || read(band * 5 + guardian))));
        });
    }
    cost.print(&format!("{name}, a returning guardian"), BANDS * 5);
}

/// Reads each mailbox as a returning guardian has it read, with the pages evicted throughout.
fn read_cold(depot: Box<dyn Depot>, dir: &Path, journals: u64, from: u64, name: &str) {
    drop(depot);
    let (depot, next, is_done) = (open(dir), AtomicU64::new(0), AtomicBool::new(false));
    let read = || {
        while let index = next.fetch_add(1, Relaxed)
            && index < journals
        {
            let (mut store, mut runs) = (depot.open(bin(index * 7919 % journals)).unwrap(), 0);
            for key in [key(3, 0), key(3, 1)].into_iter().chain((0..5).map(|it| key(8, it))) {
                store.get(&key).unwrap().unwrap();
            }
            let mut count = |_: &[u8], _: &[u8]| {
                runs += 1;
                true
            };
            store.visit(&key(12, from), &key(13, 0), &mut count).unwrap();
            assert_eq!(runs, BACKLOG_RUNS);
        }
        is_done.store(true, Relaxed);
    };
    evict(dir);
    let cost = Cost::start();
    std::thread::scope(|scope| {
        (0..READERS).for_each(|_| drop(scope.spawn(read)));
        while !is_done.load(Relaxed) {
            std::thread::sleep(std::time::Duration::from_millis(50));
            evict(dir);
        }
    });
    cost.print(name, journals);
}

fn found(depot: &dyn Depot, journal: u64, runs: u64, rng: &mut Rng) {
    let mut store = depot.open(bin(journal)).unwrap();
    let receipts = (0..5).map(|guardian| (key(8, guardian), 150));
    for (key, length) in
        [(key(3, 0), 700), (key(3, 1), 1300), (key(5, 0), 1900)].into_iter().chain(receipts)
    {
        store.put(&key, &noise(length, rng)).unwrap();
    }
    (0..runs).for_each(|run| save(&mut *store, run, rng));
    store.commit().unwrap();
}

/// A run with a value of 256 B, and the summary's new tip and counts.
fn save(store: &mut dyn Store, run: u64, rng: &mut Rng) {
    store.put(&key(12, run), &noise(440, rng)).unwrap();
    scribble(store, &key(3, 0), &[(5, 34), (640, 2), (690, 2)], rng);
}

/// A receipt's new version, head and signature, and what the summary says of it.
fn receipt(store: &mut dyn Store, guardian: u64, rng: &mut Rng) {
    scribble(store, &key(8, guardian), &[(33, 2), (48, 102)], rng);
    let at = guardian as usize;
    scribble(store, &key(3, 0), &[(60, 1), (70 + 6 * at, 1), (200 + 50 * at, 11)], rng);
}

fn scribble(store: &mut dyn Store, key: &[u8], places: &[(usize, usize)], rng: &mut Rng) {
    let mut value = store.get(key).unwrap().unwrap();
    for (at, length) in places {
        value[*at..at + length].copy_from_slice(&noise(*length, rng));
    }
    store.put(key, &value).unwrap();
}

fn noise(length: usize, rng: &mut Rng) -> Vec<u8> {
    std::iter::repeat_with(|| rng.u64().to_le_bytes()).flatten().take(length).collect()
}

fn bin(journal: u64) -> Bin {
    Bin::Mailbox(JournalId(Hash::of("journal", &journal).0))
}

/// Runs have keys of 18 bytes, and summaries and statements longer ones.
fn key(table: u8, row: u64) -> Vec<u8> {
    let rest = if table == 12 { 4 } else { 20 };
    [&[0, 0, 0, 0, 1, table][..], &row.to_be_bytes(), &[7; 20][..rest]].concat()
}

fn each_file(dir: &Path, visit: &mut dyn FnMut(&Path)) {
    for path in fs::read_dir(dir).into_iter().flatten().flatten().map(|entry| entry.path()) {
        if path.is_dir() { each_file(&path, visit) } else { visit(&path) }
    }
}

fn evict(dir: &Path) {
    each_file(dir, &mut |path| {
        #[cfg(target_os = "linux")]
        if let Ok(file) = File::open(path) {
            rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::DontNeed).unwrap();
        }
    });
}

fn print_room(name: &str, depot: &dyn Depot, dir: &Path) {
    let mut bytes = 0;
    each_file(dir, &mut |path| bytes += path.metadata().map_or(0, |file| file.blocks() * 512));
    println!(
        "{name}: {} MB on disk for {} MB held",
        bytes / 1_000_000,
        depot.held_bytes() / 1_000_000
    );
}

/// What the process has used.
struct Cost(Instant, [f64; 5]);

impl Cost {
    fn start() -> Self {
        let text = ["io", "status"]
            .map(|it| fs::read_to_string(format!("/proc/self/{it}")).unwrap())
            .concat();
        let field = |name| {
            let line = text.lines().find_map(|line| line.strip_prefix(name)).unwrap();
            line.trim_end_matches("kB").trim().parse::<f64>().unwrap()
        };
        let cpu = rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime);
        let [written, read, reads, kib] =
            ["write_bytes:", "read_bytes:", "syscr:", "RssAnon:"].map(field);
        Self(
            Instant::now(),
            [written, read, reads, kib, cpu.tv_sec as f64 * 1e6 + cpu.tv_nsec as f64 / 1e3],
        )
    }

    fn print(self, name: &str, count: u64) {
        let (now, count) = (Self::start(), count as f64);
        let [written, read, reads, _, cpu_us] =
            std::array::from_fn(|it| (now.1[it] - self.1[it]) / count);
        let (wall_us, mib) = ((now.0 - self.0).as_secs_f64() * 1e6 / count, now.1[3] / 1024.0);
        println!(
            "{name}: {written:.0} B written, {read:.0} B from the disk, {reads:.1} reads, {cpu_us:.0} us of CPU, \
             {wall_us:.0} us; the process has {mib:.0} MiB"
        );
    }
}
