//! `kinfold fleet hostile`: random workloads under every kind of fault, each from one seed.
//!
//! A trial is a storm, in which the promises are checked at each step, and then a calm, in which
//! all but the guardians that a roster can spare are healed and everything has to finish.

mod batches;
mod buckets;
mod calm;
mod cells;
mod check;
mod command;
mod consent;
mod deletion;
mod dice;
mod edits;
mod layouts;
mod ledger;
mod lies;
mod life;
mod months;
mod moving;
mod people;
mod plan;
mod releases;
mod renames;
mod repairs;
mod seating;
mod storm;
mod trial;
mod truth;
mod weather;
mod weeks;

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};

use rayon::prelude::*;

use self::batches::Batches;
pub use self::command::Args;
use self::renames::Renames;
use self::trial::Trial;

/// What a seed draws its trial from.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, clap::ValueEnum, strum::Display)]
#[strum(serialize_all = "lowercase")]
pub enum Kind {
    /// Every fault, and honest software
    #[default]
    Honest,
    /// Also a stolen device with altered software, a lying guardian, or both
    Liars,
    /// Also the smallest limits on links, transfers and a relay's disk
    Narrow,
    /// Mostly faults of one phone's disk, one on top of another
    Disks,
    /// Every fault, while the owner deletes the identity
    Deletes,
    /// Every fault, while people move to new phones
    Moves,
    /// Every fault, while users edit the same keys and devices lose their seats
    Edits,
    /// Every fault, while damage hits the pending saves of users who edit the same keys
    Repairs,
    /// Devices lose edits, edit on, and are put back from a snapshot of the whole disk.
    Snapshots,
    /// One of those three or the next, while apps make batches and follow `changes`
    Batches,
    /// Edits or months, while users save and rename under two hot names on metered links
    Renames,
    /// A few faults, and then months of short wakes and large values
    Months,
    /// A few faults, and then people who say no or whose phones change roles
    People,
    /// A few faults, and then a wait during which devices sleep, cancel unheard or are removed
    Consent,
    /// Every fault, while half the phones run a later release with a new hint and a new statement
    Releases,
    /// Every fault, while relays move large values to buckets that fail too
    Buckets,
    /// Every fault of a service whose relays send pushes
    Pushes,
}

/// Which trials to run.
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Trials {
    /// What the seeds draw from
    #[arg(long, value_enum, default_value_t)]
    pub kind: Kind,
    /// Make the relays one or two cells in three sites, and let those and the links between them fail too
    #[arg(long, alias = "service")]
    pub cells: bool,
}

/// What a range of seeds did.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Summary {
    /// Each seed that failed, and why.
    pub failures: BTreeMap<u64, String>,
    /// How often each kind of call, fault and answer occurred.
    pub counts: BTreeMap<&'static str, u64>,
}

/// Runs each seed, on all cores. `finished` hears of each as it ends, with why it failed if it did.
pub fn run(
    trials: impl Into<Trials>,
    seeds: Range<u64>,
    finished: impl Fn(u64, Option<&str>) + Sync,
) -> Summary {
    let trials = trials.into();
    let run = |seed| {
        let summary = run_seed(trials, seed, &mut |_| {});
        finished(seed, summary.failures.get(&seed).map(String::as_str));
        summary
    };
    seeds.par_bridge().map(run).reduce(Summary::default, Summary::merge)
}

/// Runs one seed, and tells `trace` of each thing that is done or reported.
pub fn run_seed(
    trials: impl Into<Trials>,
    seed: u64,
    trace: &mut dyn FnMut(fmt::Arguments<'_>),
) -> Summary {
    let trials: Trials = trials.into();
    let batches = (trials.kind == Kind::Batches).then(|| Batches::draw(seed));
    let renames = (trials.kind == Kind::Renames).then(|| Renames::draw(seed));
    let kind = batches.as_ref().map(|it| it.kind).or(renames.as_ref().map(|it| it.kind));
    let kind = kind.unwrap_or(trials.kind);
    let mut counts = BTreeMap::from([("seeds", 1)]);
    let trial = AssertUnwindSafe(|| {
        let mut trial = Trial::set_up(Trials { kind, ..trials }, seed, &mut counts, trace)?;
        (trial.batches, trial.renames) = (batches, renames);
        renames::begin(&mut trial)?;
        if kind == Kind::Deletes {
            return deletion::run(&mut trial).and_then(|()| cells::end_equal(&mut trial));
        }
        storm::run(&mut trial)?;
        if kind == Kind::Months {
            months::short_wakes(&mut trial)?;
        }
        if kind == Kind::Releases {
            releases::speak_amid_faults(&mut trial)?;
        }
        if kind == Kind::Buckets {
            buckets::save_amid_faults(&mut trial)?;
        }
        calm::run(&mut trial, kind)?;
        cells::end_equal(&mut trial)
    });
    let failure = match catch_unwind(trial) {
        Ok(result) => result.err().map(|error| format!("{error:#}")),
        Err(_) => Some("it panicked".into()),
    };
    Summary { failures: failure.map(|why| (seed, why)).into_iter().collect(), counts }
}

impl From<Kind> for Trials {
    fn from(kind: Kind) -> Self {
        Self { kind, cells: false }
    }
}

impl Summary {
    fn merge(mut self, other: Self) -> Self {
        self.failures.extend(other.failures);
        for (kind, count) in other.counts {
            *self.counts.entry(kind).or_default() += count;
        }
        self
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "violations={}", self.failures.len())?;
        self.counts.iter().try_for_each(|(kind, count)| write!(f, " {kind}={count}"))
    }
}
