//! The benchmark of the main job: a real run of a generated script, with its history checked.

use std::collections::HashMap;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use anyhow::{Context, ensure};

use crate::generate::{Scenario, generate};
use crate::history::{self, Event};
use crate::relaying::Relaying;
use crate::run;

const SCENARIO: &str = include_str!("bench.toml");
const CHECKER: &str = include_str!("check_history.py");
/// The wall seconds by which the checker lets a host lag.
const SLACK_S: f64 = 0.1;

/// The size of the benchmark.
#[derive(Clone, Debug, clap::Args)]
pub struct Options {
    /// Identities, of about 3 phones each. Use 40 on two cores
    #[arg(long, default_value_t = 200)]
    pub identities: usize,
    /// Processes that share the phones
    #[arg(long, default_value_t = 2, value_parser = clap::value_parser!(u16).range(1..=256))]
    pub hosts: u16,
    /// The relays
    #[command(flatten)]
    pub relaying: Relaying,
    /// The seed of the script
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// Run in this folder, and keep the script and history there [default: a temporary folder]
    #[arg(long)]
    pub dir: Option<PathBuf>,
}

/// Runs the benchmark, and prints its figures last. It fails if a promise was broken.
pub fn run(options: &Options) -> anyhow::Result<()> {
    let python = Command::new("python3").arg("--version").output();
    python.context("the history's checker needs `python3` on the PATH")?;
    let (identities, seed) = (options.identities, options.seed);
    let script = generate(&Scenario { identities, seed, ..Scenario::parse(SCENARIO, &[])? })?;
    let temporary = tempfile::Builder::new().prefix("kinfold-bench-").tempdir()?;
    let dir = options.dir.clone().unwrap_or_else(|| temporary.path().into());
    fs::create_dir_all(&dir).with_context(|| format!("cannot use the folder {dir:?}"))?;
    let (script_file, history) = (dir.join("bench-script.jsonl"), dir.join("bench-history.jsonl"));
    script.write(File::create(&script_file)?)?;

    println!("{script}; {} hosts, {} relays", options.hosts, options.relaying.relays);
    let (hosts, relaying) = (options.hosts, options.relaying);
    let real = run::Options { dir, history, speed: 1.0, hosts, bucket: false, relaying };
    let lag = run::run(&script, &real)?;
    println!("hosts lagged by at most {lag:.3} s");
    print_processes(&real.history)?;

    let figures = check(&script_file, &real.history)?;
    let figure =
        |name: &str| figures.get(name).with_context(|| format!("no `{name}` was measured"));
    let (p50, p99) = (figure("p50_wait")?, figure("p99_wait")?);
    println!("on time: {:.2} % of {} saves", 100.0 * figure("on_time")?, figure("due")?);
    println!("p50 wait: {p50:.3} s (floor {:.3} s)", figure("p50_floor")?);
    println!("p99 wait: {p99:.3} s (floor {:.3} s)", figure("p99_floor")?);
    println!("peak memory: {:.1} MiB in the largest process", figure("peak_rss_mib")?);
    println!("acknowledged facts per CPU second: {:.1}", figure("acked")? / figure("cpu_seconds")?);
    Ok(())
}

fn print_processes(history: &Path) -> anyhow::Result<()> {
    for entry in history::read(history)? {
        if let Event::Stats { process, peak_rss_bytes, cpu_seconds, sent_bytes } = entry?.event {
            let [peak, sent] = [peak_rss_bytes, sent_bytes].map(|bytes| bytes as f64 / 1_048_576.0);
            println!("{process:8} {cpu_seconds:7.2} CPU s {peak:7.1} MiB peak {sent:7.1} MiB sent");
        }
    }
    Ok(())
}

/// Runs the checker, prints what it says, and returns the figures on its last line.
fn check(script: &Path, history: &Path) -> anyhow::Result<HashMap<String, f64>> {
    let mut checker = Command::new("python3");
    checker
        .args(["-I", "-c", CHECKER, "--slack", &SLACK_S.to_string(), "--"])
        .args([script, history]);
    let output = checker.stderr(Stdio::inherit()).output()?;
    let verdict = String::from_utf8_lossy(&output.stdout);
    print!("{verdict}");
    ensure!(output.status.success(), "the history does not pass its check");
    let pairs = verdict.lines().last().unwrap_or_default().split(' ');
    let figure = |pair: &str| {
        let (name, value) = pair.split_once('=')?;
        Some((name.to_owned(), value.parse().ok()?))
    };
    Ok(pairs.filter_map(figure).collect())
}
