//! How many saves a second one cell of real relays carries, and what it does beyond that.
//!
//! The load is open: phones come at random times, whether or not the last ones have been served. The ceiling is the
//! best 3 s of a rising load in which 99% of the confirmations and of the answers took under 300 ms.
//! [`Settings`] has what may follow the program's path. It needs Linux, and 16 cores.

mod phones;
mod relays;
mod tally;

use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use kinfold::puppets::JOURNALS;
use kinfold_fleet::relaying::SITES;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use serde::Deserialize;
use toml::{Table, Value};

use self::phones::Phones;
use self::relays::{LOST, Relays};
use self::tally::Row;
use crate::load::{Load, below};
use crate::pin;
use crate::size::size;

/// The first seconds have fewer saves than the rate, since a wake spreads its own.
const WARM_UP_S: usize = size(3, 0);
/// A rising load grows by this factor each second, and ends after so many late seconds in a row.
const GROWTH: f64 = 1.06;
const LATE_S_MAX: usize = 3;
const BURST_AT_S: usize = size(6, 1);
const RETURN_AT_S: usize = size(20, 1);

#[derive(Deserialize)]
#[serde(default, deny_unknown_fields)]
struct Settings {
    load: Shape,
    /// What befalls the third site: before the load, or with the burst.
    site: Fate,
    /// For each relay. The load has the rest, with the lost site's. If none is left, it shares them all.
    cores: usize,
    /// The saves a second of a steady load, and those at which a rising one starts.
    rate: f64,
    /// A burst comes at 80% of this rate, and has one guardian for every five of its saves.
    ceiling: f64,
    seconds: Option<usize>,
    mailboxes: usize,
    /// Two runs with one seed have the same phones at the same times.
    seed: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(rename_all = "lowercase")]
enum Shape {
    Rising,
    Steady,
    Burst,
    /// A steady load, amid which the killed site starts again and catches up.
    Return,
}

#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(rename_all = "lowercase")]
enum Fate {
    Up,
    Killed,
    Frozen,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            load: Shape::Rising,
            site: Fate::Killed,
            cores: 4,
            rate: size(2500.0, 50.0),
            ceiling: 0.0,
            seconds: None,
            mailboxes: size(45_000, 12 * JOURNALS),
            seed: below(u64::MAX),
        }
    }
}

impl Settings {
    fn parse(words: &[String]) -> Self {
        let entry = |word: &String| {
            let (name, value) = word.split_once('=').expect("SETTING=VALUE");
            (name.to_owned(), value.parse::<i64>().map_or(value.into(), Value::from))
        };
        let settings: Self = Table::from_iter(words.iter().map(entry)).try_into().unwrap();
        assert!(settings.saves_per_s(0.0) > 0.0, "a burst needs `ceiling`, and others `rate`");
        settings
    }

    fn saves_per_s(&self, at_s: f64) -> f64 {
        match self.load {
            Shape::Rising => self.rate * GROWTH.powf((at_s - WARM_UP_S as f64).max(0.0)),
            Shape::Steady | Shape::Return => self.rate,
            Shape::Burst => 0.8 * self.ceiling,
        }
    }

    fn seconds(&self) -> usize {
        let usual = match self.load {
            Shape::Rising => 50,
            Shape::Steady | Shape::Burst => 24,
            Shape::Return => 40,
        };
        self.seconds.unwrap_or(size(usual, 3))
    }

    /// The cores of each relay, and those of the load.
    fn share(&self, all: &[usize]) -> ([Vec<usize>; SITES], Vec<usize>) {
        let is_whole = self.site == Fate::Up || self.load == Shape::Return;
        let survivors = if is_whole { SITES } else { LOST };
        let rest = all.get(survivors * self.cores..).filter(|it| !it.is_empty()).unwrap_or(all);
        let of_relay = |site| {
            let own = all.iter().cycle().skip(site * self.cores).take(self.cores);
            own.copied().collect()
        };
        (std::array::from_fn(of_relay), rest.to_vec())
    }
}

pub fn run(program: &Path, words: &[String], home: &Path, cores: &[usize]) {
    let settings = Settings::parse(words);
    let (of_relays, of_load) = settings.share(cores);
    let files = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: files, maximum: files }).ok();
    let relays = Relays::start(program, home, &of_relays);
    pin(&of_load);
    let load = Load::new();
    let phones =
        Phones::found(&load, relays.contacts(), settings.mailboxes / JOURNALS, settings.seed);
    std::thread::sleep(Duration::from_millis(size(1000, 0)));
    if settings.load != Shape::Burst && settings.site != Fate::Up {
        relays.strike(settings.site);
        phones.shun(LOST);
    }
    println!("The load begins. The relays are the processes {:?}.", relays.ids());

    let start = Instant::now();
    let end = start + Duration::from_secs(settings.seconds() as u64);
    let rows = std::thread::scope(|scope| {
        scope.spawn(|| phones.come(start..end, |at_s| settings.saves_per_s(at_s)));
        let rows = watch(&settings, &relays, &phones, (start, end), cores);
        phones.stop_coming();
        rows
    });
    print!("{:?} load, site {:?}: ", settings.load, settings.site);
    let rows = &rows[WARM_UP_S..];
    if settings.load == Shape::Rising {
        tally::print_ceiling(rows);
    } else {
        let skipped = match settings.load {
            Shape::Burst => BURST_AT_S - WARM_UP_S,
            Shape::Return => RETURN_AT_S - WARM_UP_S,
            _ => rows.len() / 3,
        };
        phones.await_the_last();
        tally::print_steady(&rows[skipped..], settings.load != Shape::Steady);
        if settings.load == Shape::Return {
            tally::print_catching_up(&rows[skipped..]);
        }
        phones.tally.print_on_time(start + Duration::from_secs(WARM_UP_S as u64));
    }
    phones.tally.print_faults();
    load.runtime.shutdown_background();
}

/// Prints a row each second, until the trial is over.
fn watch(
    settings: &Settings,
    relays: &Relays,
    phones: &Arc<Phones>,
    (start, end): (Instant, Instant),
    cores: &[usize],
) -> Vec<Row> {
    let (mut rows, mut before) = (Vec::<Row>::new(), relays.read(cores, &Default::default()));
    println!("{}", Row::COLUMNS);
    for second in 1..=settings.seconds() {
        let due = start + Duration::from_secs(second as u64);
        std::thread::sleep(due.saturating_duration_since(Instant::now()));
        let tick = phones.tally.take_tick();
        if settings.load == Shape::Burst && second == BURST_AT_S {
            relays.strike(settings.site);
            phones.burst(settings.ceiling as usize / 5, end);
        }
        if settings.load == Shape::Return && second == RETURN_AT_S {
            relays.bring_back();
        }
        let now = relays.read(cores, &before);
        let row = Row { tick, used: now.since(&before) };
        println!("{second:2} {row}");
        rows.push(row);
        before = now;
        if settings.load == Shape::Rising && rows.get(WARM_UP_S..).is_some_and(tally::has_broken) {
            break;
        }
    }
    rows
}
