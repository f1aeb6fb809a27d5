//! Runs a script on real processes, sockets and disks.
//!
//! The runner starts the relays and the hosts as child processes. Each host drives its share of the
//! phones through the public library. The runner itself carries only what people pass by hand.

pub(crate) mod child;
mod clock;
pub(crate) mod folder;
pub mod handset;
pub(crate) mod host;
mod hosts;
mod pushes;
pub(crate) mod relays;
mod servers;
pub(crate) mod snapshot;
pub mod usage;

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, ensure};
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use itertools::Itertools;
use kinfold::Config;
use kinfold::crypto::Rng;

pub use self::child::raise_file_limit;
use self::clock::Clock;
use self::folder::Folder;
use self::hosts::Hosts;
use self::pushes::PushService;
use self::servers::Servers;
use self::usage::Meter;
use crate::history::{self, Writer};
use crate::relaying::Relaying;
use crate::script::{Action, Pushes, Script};

/// The pause between set-up and time 0, in which the last phones of the set-up close.
const LEAD_IN: Duration = Duration::from_millis(500);
/// How often the progress bar moves.
const TICK: Duration = Duration::from_millis(250);
/// How often pushes are passed on.
const PUSH_TICK: Duration = Duration::from_millis(10);

/// Where and how to run a script.
#[derive(Clone, Debug, clap::Args)]
pub struct Options {
    /// The folder for the phones' and relays' files. An earlier run's files there are replaced
    #[arg(long)]
    pub dir: PathBuf,
    /// The file to write the history to
    #[arg(long)]
    pub history: PathBuf,
    /// Script seconds that pass in a wall second
    #[arg(long, default_value_t = 1.0, value_parser = speed)]
    pub speed: f64,
    /// Processes that share the phones
    #[arg(long, default_value_t = 2, value_parser = clap::value_parser!(u16).range(1..=256))]
    pub hosts: u16,
    /// With `--cells`, also run an S3 server for large values. That needs SeaweedFS
    #[arg(long, requires = "cells")]
    pub bucket: bool,
    /// The relays
    #[command(flatten)]
    pub relaying: Relaying,
}

/// Runs `script` to its end and writes its history. Returns the most script seconds by which a
/// window's edge or a step was late.
///
/// This program must pass `fleet host` and `fleet relay` on to [`crate::command::run`].
pub fn run(script: &Script, options: &Options) -> anyhow::Result<f64> {
    raise_file_limit()?;
    let folder = Folder::claim(&options.dir)?;
    let mut history = Writer::create(&options.history)?;
    let service = script.has_pushes().then(PushService::start).transpose()?;
    let mail = service.as_ref().map(|service| service.settings(options.speed));
    let mut servers = servers::start(&folder, options, script, mail)?;
    let mailboxes = options.relaying.mailboxes.into();
    let config = Config { relays: servers.contacts()?, mailboxes, ..Config::default() };
    let mut hosts = Hosts::start(script, &folder, &config, options)?;

    let bar = progress("identities set up", script.identities.len() as u64)?;
    hosts.set_up(&script.identities, |count| bar.inc(count as u64)).context("set-up failed")?;
    drop(bar);

    servers.start_meters()?;
    let meter = Meter::start()?;
    play(script, Clock::starting_in(LEAD_IN, options.speed), &mut hosts, &mut *servers, service)?;

    let (mut stats, lag) = hosts.finish()?;
    stats.extend(servers.finish()?);
    stats.push(meter.read()?.event("runner".into()));
    let parts: Vec<_> = (0..options.hosts.into()).map(|host| folder.host_history(host)).collect();
    let last = merge(&parts, &mut history)?.max(script.end());
    stats.into_iter().try_for_each(|event| history.write(last, event))?;
    history.flush().with_context(|| format!("cannot write to {:?}", options.history))?;
    Ok(lag)
}

/// Carries letters and pushes until the script ends, and does its `relays`, `site` and `cells` lines on the way.
fn play(
    script: &Script,
    clock: Clock,
    hosts: &mut Hosts,
    servers: &mut dyn Servers,
    service: Option<PushService>,
) -> anyhow::Result<()> {
    let bar = progress("script seconds", script.end() as u64)?;
    let (mut pushes, mut rng) = (Pushes::LOST, Rng::new([0; 32]));
    let tick = if service.is_some() { PUSH_TICK } else { TICK };
    hosts.begin(clock)?;
    for step in script.steps.iter().filter(|step| step.action.phone().is_none()) {
        while clock.now() < step.at {
            hosts.serve(clock.until(step.at).min(tick))?;
            for phone in service.iter().flat_map(PushService::phones) {
                hosts.push(phone, pushes.draw(&mut rng, clock.now()))?;
            }
            bar.set_position(clock.now() as u64);
        }
        match step.action {
            Action::Relays { state, index } => servers.set_relays(state, index)?,
            Action::Site { index, state } => servers.set_site(index, state)?,
            Action::Cells { count } => servers.set_cells(count)?,
            Action::Pushes(changed) => pushes = changed,
            _ => {}
        }
    }
    Ok(())
}

/// Merges the hosts' histories by time and removes them. Returns the time of the last line.
fn merge(parts: &[impl AsRef<Path>], history: &mut Writer) -> anyhow::Result<f64> {
    let readers: Vec<_> = parts.iter().map(|part| history::read(part.as_ref())).try_collect()?;
    let time = |entry: &anyhow::Result<history::Entry>| entry.as_ref().map_or(0.0, |entry| entry.t);
    let mut last = 0.0;
    for entry in readers.into_iter().kmerge_by(|a, b| time(a) < time(b)) {
        let entry = entry?;
        last = entry.t;
        history.write(entry.t, entry.event)?;
    }
    parts.iter().try_for_each(std::fs::remove_file)?;
    Ok(last)
}

fn progress(unit: &'static str, total: u64) -> anyhow::Result<ProgressBar> {
    let style = ProgressStyle::with_template("{wide_bar} {pos}/{len} {msg}, {eta} left")?;
    let bar = ProgressBar::new(total).with_style(style).with_message(unit);
    Ok(bar.with_finish(ProgressFinish::AndClear))
}

fn speed(text: &str) -> anyhow::Result<f64> {
    let speed: f64 = text.parse()?;
    ensure!(speed.is_finite() && speed > 0.0, "it must be a number above 0");
    Ok(speed)
}
