//! The command line of `kinfold fleet hostile`.

use std::fmt::Display;
use std::io::{self, Write};
use std::ops::Range;
use std::time::Instant;

use anyhow::{Context, ensure};
use indicatif::ProgressBar;

/// Which seeds to run, and how.
#[derive(Debug, clap::Args)]
pub struct Args {
    /// One seed, or the seeds from A up to but not including B
    #[arg(long, value_name = "A..B", default_value = "0..1000", value_parser = seeds)]
    seeds: Range<u64>,
    #[command(flatten)]
    trials: super::Trials,
    /// How many seeds run at once [default: one for each core]
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..))]
    threads: Option<u16>,
    /// Print every call, fault and answer of the first seed, and run no other
    #[arg(long)]
    trace: bool,
}

/// Prints a line. The exit code still gives the verdict if nobody reads it.
fn say(line: impl Display) {
    let _ = writeln!(io::stdout(), "{line}");
}

impl Args {
    /// Runs the seeds and prints each failure, then a summary. It fails if any seed does.
    pub fn run(self) -> anyhow::Result<()> {
        let started = Instant::now();
        let print = |seed, why: &str| say(format_args!("seed {seed}: {why}"));
        let summary = if self.trace {
            let summary = super::run_seed(self.trials, self.seeds.start, &mut |line| say(line));
            summary.failures.iter().for_each(|(seed, why)| print(*seed, why));
            summary
        } else {
            let progress = ProgressBar::new(self.seeds.end - self.seeds.start);
            let finished = |seed, failure: Option<&str>| {
                progress.inc(1);
                failure.inspect(|why| progress.suspend(|| print(seed, why)));
            };
            let pool =
                rayon::ThreadPoolBuilder::new().num_threads(self.threads.unwrap_or(0).into());
            let summary = pool.build()?.install(|| super::run(self.trials, self.seeds, finished));
            progress.finish_and_clear();
            summary
        };
        say(format_args!("{summary} seconds={:.1}", started.elapsed().as_secs_f64()));
        match summary.failures.keys().next() {
            None => Ok(()),
            Some(seed) => anyhow::bail!(
                "to see it: kinfold fleet hostile --kind {}{} --seeds {seed} --trace",
                self.trials.kind,
                if self.trials.cells { " --cells" } else { "" },
            ),
        }
    }
}

fn seeds(text: &str) -> anyhow::Result<Range<u64>> {
    let number = |text: &str| text.trim().parse::<u64>().context("a seed is a whole number");
    let range = match text.split_once("..") {
        Some((first, end)) => number(first)?..number(end)?,
        None => number(text).map(|seed| seed..seed.saturating_add(1))?,
    };
    ensure!(!range.is_empty(), "the range holds no seed");
    Ok(range)
}
