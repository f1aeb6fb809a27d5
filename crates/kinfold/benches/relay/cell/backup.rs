//! A backup of a full cell, and its restore into an empty one, each beside phones that save.

use std::fs;
use std::path::Path;
use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Instant;

use itertools::Itertools;
use kinfold::cells::Operator;
use kinfold::puppets::{Band, JOURNALS};

use super::{Cell, PACE, PHONES, visit};
use crate::Bench;
use crate::load::below;
use crate::process::{self, Process};
use crate::size::size;

const FILE: &str = "backup";

impl Bench {
    pub fn backup(&self, mailboxes: usize, facts: usize) {
        let (cell, bands) = (Cell::open(self), mailboxes.div_ceil(JOURNALS));
        let mut relays = cell.start_all();
        cell.fill(bands, facts);
        println!(
            "command   MB      s   MB/s  CPU s  peak MiB  relays' CPU s  peak MiB  saves  p99 ms  max ms"
        );
        ["nothing", "backup"].into_iter().for_each(|verb| cell.time(verb, &mut relays));
        drop(relays);
        for path in self.home.read_dir().unwrap().map(|entry| entry.unwrap().path()) {
            if !path.ends_with(FILE) && !path.ends_with("service.key") {
                fs::remove_dir_all(&path).or_else(|_| fs::remove_file(&path)).unwrap();
            }
        }
        let cell = Cell::open(self);
        let mut relays = cell.start_all();
        cell.time("restore", &mut relays);
        // It fails unless each fact is there.
        let calls = (0..bands as u64).step_by(bands.div_ceil(10));
        let calls = calls.map(|number| visit(&super::found(number, facts).0));
        self.load.make_all(&cell.contact(0), calls.collect(), PHONES);
    }
}

impl Cell<'_> {
    fn start_all(&self) -> [Process; 3] {
        let mut relays = [0, 1, 2].map(|index| self.start(index));
        relays.iter_mut().enumerate().for_each(|(index, relay)| self.await_sure(index, relay));
        relays
    }

    /// Runs the command in a process of its own.
    fn time(&self, verb: &str, relays: &mut [Process; 3]) {
        let (load, home, is_over) = (&self.bench.load, &self.bench.home, &AtomicBool::new(false));
        let phone = |index| {
            let ((mut band, call), contact) =
                (Band::found(below(u64::MAX), JOURNALS), self.contact(index % 3));
            load.make(&contact, call);
            move || {
                let mut waits = Vec::new();
                for turn in (0..JOURNALS).cycle() {
                    waits.push(load.make(&contact, band.save(|journal| (journal == turn).into())));
                    if is_over.load(Relaxed) {
                        break;
                    }
                    std::thread::sleep(PACE);
                }
                waits
            }
        };
        let mut cpu_s = || relays.iter_mut().map(|it| it.read().cpu.as_secs_f64()).sum::<f64>();
        let phones = (0..PHONES).map(phone).collect_vec();
        let (before_s, start) = (cpu_s(), Instant::now());
        let (output, took_s, waits) = std::thread::scope(|scope| {
            let phones = phones.into_iter().map(|phone| scope.spawn(phone)).collect_vec();
            let mut command = Command::new(std::env::current_exe().unwrap());
            let output = command.args(["operator", verb]).arg(home).output();
            let took_s = start.elapsed().as_secs_f64();
            is_over.store(true, Relaxed);
            let waits = phones.into_iter().flat_map(|it| it.join().unwrap());
            (output.unwrap(), took_s, waits.sorted().collect_vec())
        });
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        let (used, relays_s) = (String::from_utf8_lossy(&output.stdout), cpu_s() - before_s);
        let peak = relays.iter_mut().map(|it| it.read().peak_bytes >> 20).max().unwrap();
        let megabytes = home.join(FILE).metadata().map_or(0, |it| it.len()) as f64 / 1e6;
        let [p99, max] = [99, 100].map(|it| waits[(waits.len() - 1) * it / 100].as_millis());
        let (rate, saves) = (megabytes / took_s, waits.len());
        println!(
            "{verb:7} {megabytes:4.0} {took_s:6.1} {rate:6.1} {used} {relays_s:14.1} {peak:9} {saves:6} {p99:7} {max:7}"
        );
    }
}

/// The child's side, on one thread as in `kinfold service`. It prints its CPU time and its peak of memory.
pub fn operate(verb: &str, home: &Path) {
    let mut operator = Operator::load(&home.join("service.toml")).unwrap().unwrap();
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let file = home.join(FILE);
    match verb {
        "backup" => _ = runtime.block_on(operator.backup(&file, |_| {})).unwrap(),
        "restore" => {
            assert_eq!(runtime.block_on(operator.restore(&file, |_| {})).unwrap().incomplete, 0)
        }
        _ => std::thread::sleep(size(50, 10) * PACE),
    }
    let status = fs::read_to_string("/proc/self/status").unwrap();
    let peak = status.lines().find_map(|it| it.strip_prefix("VmHWM:")?.split_whitespace().next());
    print!(
        "{:6.1} {:9}",
        process::cpu().as_secs_f64(),
        peak.unwrap().parse::<u64>().unwrap() >> 10
    );
}
