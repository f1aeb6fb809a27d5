//! The sum of the machines' records.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use itertools::Itertools;
use strum::{EnumCount, IntoStaticStr};

use crate::scale::records::{self, Column, Count, Figures, PhaseFigures, Row};
use crate::scale::scenario::{Phase, Scenario};
use crate::scale::service;
use crate::sites::Server;

/// How far below a named folder output folders are looked for.
const DEPTH_MAX: usize = 3;

/// One run, as far as its machines' records are at hand.
#[derive(Default)]
pub struct Run {
    /// The scenario.
    pub scenario: Scenario,
    /// The number of machines that answered the roll call.
    pub machines: usize,
    /// How many of them are relays.
    pub relays: usize,
    /// How many cells they make, or 0 if they are separate.
    pub cells: usize,
    /// What each machine before the hosts is, and its rows.
    pub servers: Vec<(Server, Vec<Row>)>,
    /// How many did not answer.
    pub absent: usize,
    /// The output folder of each machine that has one, and how often it started.
    pub found: BTreeMap<usize, (PathBuf, u64)>,
    /// How many machines have each kind of processor.
    pub hardware: BTreeMap<String, u64>,
    /// The totals of each phase, and how many hosts finished it.
    pub phases: BTreeMap<usize, (PhaseFigures, usize)>,
    /// Broken promises.
    pub violations: BTreeMap<String, u64>,
    /// Failed calls.
    pub troubles: BTreeMap<String, u64>,
    /// By the time at which they ended.
    pub ticks: BTreeMap<u64, Tick>,
}

/// The rows of each kind of machine for one tick or more. Memory and disk are the largest one's.
#[derive(Clone, Copy, Default)]
pub struct Tick([Row; Kind::COUNT]);

/// What a machine is.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, EnumCount, IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
#[allow(missing_docs)]
pub enum Kind {
    Hosts,
    Relays,
    Bucket,
}

impl Run {
    /// Reads the output folders in and below `folders`. Of two for one machine, the later counts.
    pub fn load(folders: &[PathBuf]) -> anyhow::Result<Self> {
        let mut machines = BTreeMap::new();
        for folder in folders {
            find(folder, DEPTH_MAX, &mut machines)
                .with_context(|| format!("cannot read {folder:?}"))?;
        }
        let (_, first) =
            machines.values().next_back().context("no folder holds a machine's figures")?;
        let Figures { scenario, machines: count, relays, cells, absent, .. } = first.clone();
        let servers = service::servers(cells.min(count), relays.min(count));
        ensure!(servers.len() < count && scenario.tick_s > 0, "the figures are damaged");
        let servers = servers.into_iter().map(|server| (server, Vec::new())).collect();
        let mut run =
            Self { scenario, machines: count, relays, cells, servers, absent, ..Self::default() };
        for (folder, figures) in machines.into_values() {
            let same = (figures.machines, figures.scenario.seed) == (count, run.scenario.seed);
            ensure!(same, "{folder:?} belongs to another run");
            run.add(folder, figures)?;
        }
        Ok(run)
    }

    /// The name of a phase.
    pub fn name(&self, number: usize) -> String {
        self.scenario.phase(number).map_or("set-up".into(), Phase::to_string)
    }

    /// When a phase began and ended, in seconds since 1970.
    pub fn span(&self, number: usize) -> (u64, u64) {
        let (figures, _) = &self.phases[&number];
        let latest_s = self.ticks.keys().next_back().map_or(figures.start_s, |&time_s| time_s);
        let end_s = match self.scenario.phase(number) {
            Some(Phase::Load(load)) if !figures.cut_short => {
                latest_s.min(figures.start_s + load.seconds)
            }
            _ => {
                figures.end_s.map_or(latest_s, |end_s| end_s.next_multiple_of(self.scenario.tick_s))
            }
        };
        (figures.start_s, end_s.max(figures.start_s + 1))
    }

    /// The ticks of a phase.
    pub fn ticks_of(&self, number: usize) -> impl Iterator<Item = (u64, &Tick)> {
        let (start_s, end_s) = self.span(number);
        self.ticks.range(start_s + 1..=end_s).map(|(&time_s, tick)| (time_s, tick))
    }

    /// The sum of the ticks of a phase.
    pub fn usage(&self, number: usize) -> Tick {
        let mut sum = Tick::default();
        for (_, tick) in self.ticks_of(number) {
            sum.0.iter_mut().zip(&tick.0).for_each(|(sum, row)| add_row(sum, row));
        }
        sum
    }

    /// The kinds of machine that it has.
    pub fn kinds(&self) -> impl Iterator<Item = Kind> {
        (0..=self.servers.len()).map(|machine| self.kind(machine)).sorted().dedup()
    }

    /// A count of a phase.
    pub fn count(&self, number: usize, count: Count) -> u64 {
        self.phases.get(&number).and_then(|(it, _)| it.counts.get(&count)).map_or(0, |&it| it)
    }

    /// The identities at home on the hosts whose records show that they finished set-up.
    pub fn identities(&self) -> f64 {
        let hosts = self.phases.get(&0).map_or(0, |(_, finished)| *finished);
        hosts as f64 * f64::from(self.scenario.identities)
    }

    /// How many violations there were.
    pub fn violation_count(&self) -> u64 {
        self.violations.values().sum()
    }

    /// How many acknowledged facts the largest audit covered.
    pub fn audited_facts(&self) -> u64 {
        self.phases.keys().map(|&it| self.count(it, Count::FactsAudited)).max().unwrap_or(0)
    }

    fn kind(&self, machine: usize) -> Kind {
        match self.servers.get(machine) {
            None => Kind::Hosts,
            Some((Server::Relay(_), _)) => Kind::Relays,
            Some((Server::Bucket, _)) => Kind::Bucket,
        }
    }

    fn add(&mut self, folder: PathBuf, figures: Figures) -> anyhow::Result<()> {
        let rows = records::load_lines::<Row>(&folder.join(records::SERIES_FILE))?;
        let kind = self.kind(figures.index) as usize;
        for row in &rows {
            add_row(&mut self.ticks.entry(row[Column::TimeS as usize]).or_default().0[kind], row);
        }
        if let Some((_, kept)) = self.servers.get_mut(figures.index) {
            *kept = rows;
        }
        for (number, phase) in figures.phases {
            let (sum, finished) = self.phases.entry(number).or_default();
            sum.start_s = sum.start_s.max(phase.start_s);
            sum.end_s = sum.end_s.max(phase.end_s);
            sum.cut_short |= phase.cut_short;
            *finished += usize::from(phase.end_s.is_some() && !phase.cut_short);
            add_counts(&mut sum.counts, phase.counts);
            phase
                .waits
                .iter()
                .for_each(|(&wait, more)| sum.waits.entry(wait).or_default().merge(more));
            for (wait, timeline) in phase.timelines {
                let sum = sum.timelines.entry(wait).or_default();
                timeline.iter().for_each(|(&at_s, more)| sum.entry(at_s).or_default().merge(more));
            }
        }
        add_counts(&mut self.violations, figures.violations);
        add_counts(&mut self.troubles, figures.troubles);
        add_counts(&mut self.hardware, [(figures.hardware, 1)]);
        self.found.insert(figures.index, (folder, figures.starts));
        Ok(())
    }
}

impl Tick {
    /// A column of one kind of machine.
    pub fn of(&self, kind: Kind, column: Column) -> f64 {
        self.0[kind as usize][column as usize] as f64
    }

    /// A column of the hosts.
    pub fn of_hosts(&self, column: Column) -> f64 {
        self.of(Kind::Hosts, column)
    }

    /// A column of all machines.
    pub fn of_all(&self, column: Column) -> f64 {
        self.0.iter().map(|row| row[column as usize] as f64).sum()
    }
}

fn find(
    folder: &Path,
    depth: usize,
    into: &mut BTreeMap<usize, (PathBuf, Figures)>,
) -> anyhow::Result<()> {
    if let Some(figures) = records::load::<Figures>(&folder.join(records::FIGURES_FILE))? {
        into.insert(figures.index, (folder.to_owned(), figures));
    } else if depth > 0 {
        for entry in folder.read_dir()? {
            let path = entry?.path();
            if path.is_dir() {
                find(&path, depth - 1, into)?;
            }
        }
    }
    Ok(())
}

fn add_row(sum: &mut Row, row: &Row) {
    let sizes = [Column::ResidentKib, Column::DiskBytes].map(|it| it as usize);
    for (column, (sum, &more)) in sum.iter_mut().zip(row).enumerate() {
        *sum = if sizes.contains(&column) { more.max(*sum) } else { sum.saturating_add(more) };
    }
}

fn add_counts<K: Ord>(sum: &mut BTreeMap<K, u64>, more: impl IntoIterator<Item = (K, u64)>) {
    more.into_iter().for_each(|(key, count)| *sum.entry(key).or_default() += count);
}
