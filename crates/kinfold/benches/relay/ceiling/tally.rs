//! What the phones saw in each second, and the results that follow from it.

use std::fmt;
use std::io;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use itertools::Itertools;
use parking_lot::{Mutex, MutexGuard};

use super::LATE_S_MAX;
use super::relays::{LOST, Used};

/// A wake is on time if it ends this soon after its last save was due.
pub const ON_TIME: Duration = Duration::from_secs(3);
const P99_MS_MAX: f64 = 300.0;
const CEILING_S: usize = 3;
/// The load lags if one phone in a hundred begins later than this.
const LAG_MS_MAX: f64 = 100.0;

#[derive(Default)]
pub struct Tally {
    tick: Mutex<Tick>,
    wakes: Mutex<Vec<Wake>>,
    open: AtomicUsize,
    wrong_answers: Mutex<Vec<io::Error>>,
}

struct Wake {
    due: Instant,
    /// A guardian has 0.
    saves: usize,
    late: Option<Duration>,
}

/// One second.
#[derive(Default)]
pub struct Tick {
    /// The saves that were sent, and those whose wakes ended with all of them confirmed.
    pub saves: usize,
    saves_done: usize,
    guardians_done: usize,
    pub busy: u64,
    pub redials: usize,
    /// The wakes for which the load had no free journal or no file left.
    pub unsent: usize,
    open: usize,
    /// From a wake's last save to its confirmation.
    pub confirmations: Vec<Duration>,
    /// From when a device was due to the answer to its question.
    pub answers: Vec<Duration>,
    /// From when a phone was due to when the load began with it.
    pub lags: Vec<Duration>,
}

pub struct Row {
    pub tick: Tick,
    pub used: Used,
}

impl Tally {
    pub fn tick(&self) -> MutexGuard<'_, Tick> {
        self.tick.lock()
    }

    pub fn take_tick(&self) -> Tick {
        let mut tick = std::mem::take(&mut *self.tick());
        for times in [&mut tick.confirmations, &mut tick.answers, &mut tick.lags] {
            times.sort();
        }
        Tick { open: self.open(), ..tick }
    }

    pub fn open(&self) -> usize {
        self.open.load(Relaxed)
    }

    /// Returns the wake's number.
    pub fn note_coming(&self, due: Instant, saves: usize) -> usize {
        self.open.fetch_add(1, Relaxed);
        let mut wakes = self.wakes.lock();
        wakes.push(Wake { due, saves, late: None });
        wakes.len() - 1
    }

    /// A wake that was left has no time.
    pub fn note_end(&self, number: usize, late: Option<Duration>) {
        self.open.fetch_sub(1, Relaxed);
        let wake = &mut self.wakes.lock()[number];
        wake.late = late;
        if late.is_some() {
            let mut tick = self.tick();
            tick.saves_done += wake.saves;
            tick.guardians_done += usize::from(wake.saves == 0);
        }
    }

    pub fn note_unsent(&self, due: Instant, saves: usize) {
        self.note_end(self.note_coming(due, saves), None);
        self.tick().unsent += 1;
    }

    pub fn note_wrong_answer(&self, error: io::Error) {
        self.wrong_answers.lock().push(error);
    }

    /// A wake that was never sent, or is still open, counts as late.
    pub fn print_on_time(&self, from: Instant) {
        let wakes = self.wakes.lock();
        let percent = |weigh: fn(&Wake) -> usize| {
            let all = wakes.iter().filter(|it| it.due >= from);
            let on_time = all.clone().filter(|it| it.late.is_some_and(|late| late <= ON_TIME));
            100.0 * on_time.map(weigh).sum::<usize>() as f64 / all.map(weigh).sum::<usize>() as f64
        };
        let (saves, guardians) = (percent(|it| it.saves), percent(|it| (it.saves == 0).into()));
        print!(" saves_within_3s={saves:.2}% guardians_within_3s={guardians:.2}%");
    }

    /// Ends the line of results, and fails if any answer was wrong.
    pub fn print_faults(&self) {
        let wrong = self.wrong_answers.lock();
        println!(" wrong_answers={}", wrong.len());
        assert!(wrong.is_empty(), "{:.300}", wrong[0].to_string());
    }
}

impl Row {
    pub const COLUMNS: &str = " s  saves   done guard   rounds of each relay commits  pulls failed   busy redial \
        unsent   open | confirm p50 p99 | answer p50 p99 | cores: relays load foreign | lag p99";

    fn is_quick(&self) -> bool {
        [&self.tick.confirmations, &self.tick.answers].iter().all(|it| ms(it, 99) < P99_MS_MAX)
    }
}

impl fmt::Display for Row {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { tick, used } = self;
        let Tick { saves, saves_done, guardians_done, busy, redials, unsent, open, .. } = tick;
        write!(f, "{saves:6} {saves_done:6} {guardians_done:5}  ")?;
        write!(
            f,
            "{:7} {:7}",
            used.relays.iter().map(|it| it.rounds).format(""),
            used.relays[0].commits
        )?;
        write!(f, " {:6} {:6}", used.sum(|it| it.pulls), used.sum(|it| it.failed_rounds))?;
        write!(f, " {busy:6} {redials:6} {unsent:6} {open:6} |")?;
        write!(f, " {:8.0} {:6.0} |", ms(&tick.confirmations, 50), ms(&tick.confirmations, 99))?;
        write!(f, " {:7.0} {:6.0} |", ms(&tick.answers, 50), ms(&tick.answers, 99))?;
        write!(f, "   {:.1}", used.relays.iter().map(|it| it.cpu_s).format(" "))?;
        write!(f, " {:4.1} {:7.1} | {:7.0}", used.load_s, used.foreign_s, ms(&tick.lags, 99))
    }
}

/// Whether a rising load has passed the ceiling.
pub fn has_broken(rows: &[Row]) -> bool {
    rows.iter().rev().take_while(|it| !it.is_quick()).count() >= LATE_S_MAX
}

pub fn print_ceiling(rows: &[Row]) {
    let quick = rows.windows(CEILING_S).filter(|it| it.iter().all(Row::is_quick));
    let best = quick.max_by_key(|it| it.iter().map(|row| row.tick.saves).sum::<usize>());
    match best {
        Some(best) => print_means(best),
        None => print!("saves/s=none foreign_cores={:.1}", mean(rows, |it| it.used.foreign_s)),
    }
    print!(" reached={}", has_broken(rows));
    print_lag(rows);
}

/// The rows of a burst or a return begin with it.
pub fn print_steady(rows: &[Row], has_event: bool) {
    print_means(rows);
    let times = rows.iter().flat_map(|it| &it.tick.confirmations).copied().sorted().collect_vec();
    print!(" saves_done/s={:.0}", mean(rows, |it| it.tick.saves_done as f64));
    print!(" guardians_done/s={:.0}", mean(rows, |it| it.tick.guardians_done as f64));
    print!(" p50_ms={:.0} p99_ms={:.0}", ms(&times, 50), ms(&times, 99));
    if has_event {
        match rows.iter().rev().take_while(|it| it.is_quick()).count() {
            ..CEILING_S => print!(" quick_after_s=never"),
            quick => print!(" quick_after_s={}", rows.len() - quick),
        }
    }
    print_lag(rows);
}

pub fn print_catching_up(rows: &[Row]) {
    match rows.iter().position(|it| it.used.relays[LOST].is_sure) {
        Some(seconds) => print!(" sure_after_s={}", seconds + 1),
        None => print!(" sure_after_s=never"),
    }
}

fn print_means(rows: &[Row]) {
    let saves = mean(rows, |it| it.tick.saves as f64);
    let rounds = mean(rows, |it| it.used.sum(|it| it.rounds));
    let cores = mean(rows, |it| it.used.relays[0].cpu_s);
    print!("saves/s={saves:.0} rounds/s={rounds:.0} first_relay_cores={cores:.2}");
    print!(" its_us_a_save={:.0}", cores * 1e6 / saves);
    print!(" load_cores={:.1}", mean(rows, |it| it.used.load_s));
    print!(" foreign_cores={:.1}", mean(rows, |it| it.used.foreign_s));
}

/// Says how far the load fell short of being open.
fn print_lag(rows: &[Row]) {
    let lagged = rows.iter().filter(|it| ms(&it.tick.lags, 99) > LAG_MS_MAX).count();
    let unsent: usize = rows.iter().map(|it| it.tick.unsent).sum();
    print!(" load_lagged_s={lagged} unsent_wakes={unsent}");
}

fn mean(rows: &[Row], of: impl Fn(&Row) -> f64) -> f64 {
    rows.iter().map(of).sum::<f64>() / rows.len().max(1) as f64
}

/// It is no number if there are no times, so such a second is not quick.
fn ms(sorted: &[Duration], percent: usize) -> f64 {
    let time = sorted.get(sorted.len().saturating_sub(1) * percent / 100);
    time.map_or(f64::NAN, |it| it.as_secs_f64() * 1e3)
}
