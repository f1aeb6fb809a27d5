//! Keeps a machine's figures while it runs, and writes them out each tick.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, ensure};
use parking_lot::Mutex;

use super::clock;
use super::records::{self, Column, Count, Figures, PhaseFigures, Row, Wait};

/// The most different violations or troubles that are kept. Further ones are only counted.
const MESSAGES_MAX: usize = 20;
/// The unit of `/proc/stat`.
const JIFFY_MS: u64 = 10;
/// The columns that are read as running totals.
const TOTALS: [Column; 5] = [
    Column::CpuMs,
    Column::MachineCpuMs,
    Column::SentBytes,
    Column::MachineSentBytes,
    Column::MachineReceivedBytes,
];

/// One machine's figures.
pub struct Meter {
    path: PathBuf,
    series: File,
    /// The figures, and whether they have changed since they were stored.
    figures: Mutex<(Figures, bool)>,
    /// The tick in progress.
    row: Mutex<Row>,
    /// The process's running totals at the last tick.
    totals: Mutex<Row>,
}

impl Meter {
    /// Carries on with the figures in `folder`, or starts with `fresh`.
    pub fn open(folder: &Path, fresh: Figures) -> anyhow::Result<Arc<Self>> {
        let path = folder.join(records::FIGURES_FILE);
        let old: Figures = records::load(&path)?.unwrap_or_else(|| fresh.clone());
        let run = |it: &Figures| (it.index, it.machines, it.relays, it.cells, it.scenario.seed);
        // Bands are set up in order, so a run can go on with the first ones.
        let same = run(&old) == run(&fresh) && fresh.scenario.identities <= old.scenario.identities;
        ensure!(same, "{folder:?} holds the output of another run or machine");
        let (scenario, hardware) = (fresh.scenario, hardware());
        let figures = Figures { scenario, hardware, starts: old.starts + 1, ..old };
        let series = records::open_lines(&folder.join(records::SERIES_FILE))?;
        let (figures, totals) = (Mutex::new((figures, true)), Mutex::new(usage()?));
        let meter = Self { path, series, figures, row: Mutex::default(), totals };
        meter.store()?;
        Ok(Arc::new(meter))
    }

    /// Adds to the tick in progress.
    pub fn add(&self, column: Column, amount: u64) {
        self.row.lock()[column as usize] += amount;
    }

    /// Changes the figures of a phase.
    pub fn edit<T>(&self, phase: usize, edit: impl FnOnce(&mut PhaseFigures) -> T) -> T {
        self.change(|figures| edit(figures.phases.entry(phase).or_default()))
    }

    /// Ends a phase now, if it has begun.
    pub fn cut_short(&self, phase: usize) {
        self.change(|figures| {
            if let Some(begun) = figures.phases.get_mut(&phase) {
                (begun.cut_short, begun.end_s) = (true, Some(clock::now_ms() / 1000));
            }
        });
    }

    /// Adds to a count.
    pub fn count(&self, phase: usize, count: Count, amount: u64) {
        self.edit(phase, |figures| *figures.counts.entry(count).or_default() += amount);
    }

    /// Records a wait.
    pub fn time(&self, phase: usize, wait: Wait, wait_ms: u64) {
        self.edit(phase, |figures| figures.waits.entry(wait).or_default().record(wait_ms, 1));
    }

    /// Records a broken promise.
    pub fn violation(&self, what: String) {
        self.change(|figures| tally(&mut figures.violations, what));
    }

    /// Records a failed call.
    pub fn trouble(&self, error: &anyhow::Error) {
        self.change(|figures| tally(&mut figures.troubles, format!("{error:#}")));
    }

    /// How many violations this machine has seen.
    pub fn violations(&self) -> u64 {
        self.figures.lock().0.violations.values().sum()
    }

    /// Writes the figures out, if they have changed.
    pub fn store(&self) -> anyhow::Result<()> {
        let mut figures = self.figures.lock();
        if std::mem::take(&mut figures.1) { records::store(&self.path, &figures.0) } else { Ok(()) }
    }

    /// Waits for the end of the tick in progress, and returns it in seconds since 1970.
    pub async fn next_tick(tick_s: u64) -> u64 {
        let time_s = (clock::now_ms() / 1000 + 1).next_multiple_of(tick_s);
        clock::sleep_until(time_s * 1000 + 1).await;
        time_s
    }

    /// Ends the tick in progress, and writes everything out.
    pub fn end_tick(&self, time_s: u64) -> anyhow::Result<()> {
        let now = usage()?;
        let before = std::mem::replace(&mut *self.totals.lock(), now);
        let mut row = std::mem::take(&mut *self.row.lock());
        for column in TOTALS {
            row[column as usize] += now[column as usize].saturating_sub(before[column as usize]);
        }
        row[Column::ResidentKib as usize] += now[Column::ResidentKib as usize];
        row[Column::TimeS as usize] = time_s;
        records::append(&self.series, &row)?;
        self.store()
    }

    fn change<T>(&self, change: impl FnOnce(&mut Figures) -> T) -> T {
        let mut figures = self.figures.lock();
        figures.1 = true;
        change(&mut figures.0)
    }
}

fn tally(messages: &mut BTreeMap<String, u64>, message: String) {
    let kept = messages.len() < MESSAGES_MAX || messages.contains_key(&message);
    *messages.entry(if kept { message } else { "others".into() }).or_default() += 1;
}

/// The running totals of this process and machine.
fn usage() -> anyhow::Result<Row> {
    let numbers = |path: &str| {
        let text = fs::read_to_string(path).with_context(|| format!("cannot read {path}"))?;
        let words = text.lines().next().unwrap_or_default().split_whitespace();
        anyhow::Ok(words.filter_map(|word| word.parse().ok()).collect::<Vec<u64>>())
    };
    let [user, nice, system, _idle, _waiting, hard, soft, ..] = numbers("/proc/stat")?[..] else {
        anyhow::bail!("/proc/stat has too few columns");
    };
    let pages = *numbers("/proc/self/statm")?.get(1).context("/proc/self/statm is empty")?;
    let cpu = rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime);
    let mut row = Row::default();
    row[Column::CpuMs as usize] = (cpu.tv_sec * 1000 + cpu.tv_nsec / 1_000_000) as u64;
    row[Column::MachineCpuMs as usize] = (user + nice + system + hard + soft) * JIFFY_MS;
    row[Column::ResidentKib as usize] = pages * rustix::param::page_size() as u64 / 1024;
    row[Column::SentBytes as usize] = kinfold::process_traffic().sent_bytes;
    // A tunnel's bytes show on two interfaces, so they are not added up.
    let interfaces = fs::read_to_string("/proc/net/dev").context("cannot read /proc/net/dev")?;
    for (column, field) in [(Column::MachineReceivedBytes, 0), (Column::MachineSentBytes, 8)] {
        let bytes =
            |line: &str| line.split_once(':')?.1.split_whitespace().nth(field)?.parse().ok();
        row[column as usize] = interfaces.lines().filter_map(bytes).max().unwrap_or(0);
    }
    Ok(row)
}

fn hardware() -> String {
    let about = fs::read_to_string("/proc/cpuinfo").unwrap_or_default();
    let model = about.lines().find_map(|line| line.strip_prefix("model name")?.split_once(':'));
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    format!("{cores} x {}", model.map_or("unknown processor", |(_, model)| model.trim()))
}
