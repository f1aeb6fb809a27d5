//! `kinfold fleet sim`: a script played by the production [`kinfold_core::Node`] in virtual time.

mod agenda;
mod host;
mod network;
mod world;

use std::io::Write;
use std::path::PathBuf;

use anyhow::bail;
use kinfold_core::Config;

use self::agenda::Agenda;
pub(crate) use self::agenda::{MILLISECOND_US, SECOND_US};
pub(crate) use self::host::HostId;
pub(crate) use self::network::Weather;
pub(crate) use self::world::{Report, Settings, World};
use crate::history::Writer;
use crate::relaying::Relaying;
use crate::script::{Script, Window};

/// Later times count as this one, about 146,000 years, so that sums of times cannot overflow.
const TIME_US_MAX: u64 = 1 << 62;

/// The command line of `kinfold fleet sim`.
#[derive(Debug, clap::Args)]
pub struct Args {
    /// The script, in JSON Lines
    script: PathBuf,
    /// Where to write the history
    #[arg(long, value_name = "FILE")]
    history: PathBuf,
    #[command(flatten)]
    options: Options,
}

/// How to simulate a script.
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Options {
    /// The source of every key and random choice. One seed gives one history
    #[arg(long, default_value_t = 0)]
    pub seed: u64,
    /// The relays
    #[command(flatten)]
    pub relaying: Relaying,
}

impl Args {
    /// Plays the script and writes its history.
    pub fn run(self) -> anyhow::Result<()> {
        crate::history::check_apart(&self.history, &self.script)?;
        let script = Script::load(&self.script)?;
        let mut history = Writer::create(&self.history)?;
        run(&script, self.options, &mut history)?;
        Ok(history.flush()?)
    }
}

/// Sets up the script's identities, plays its steps and writes what the phones report.
pub fn run(
    script: &Script,
    options: Options,
    history: &mut Writer<impl Write>,
) -> anyhow::Result<()> {
    let Relaying { relays, mailboxes } = options.relaying;
    let phone = Config { report_held: true, mailboxes: mailboxes.into(), ..Config::default() };
    let settings =
        Settings { seed: options.seed, relays: relays.into(), phone, ..Settings::default() };
    let mut world = World::new(&script.phones, settings, Calm);
    world.set_up(&script.identities)?;
    let mut player = Player { zero_us: world.now_us(), world, history };

    // Each phone's next change: whether it comes online, and in which of its windows.
    let mut edges = Agenda::default();
    for (phone, spec) in script.phones.iter().enumerate() {
        if let Some(first) = spec.windows.first() {
            edges.add(start_us(first), (phone, 0, true));
        }
    }
    for step in &script.steps {
        let at_us = microseconds(step.at, f64::ceil);
        while let Some((phone, index, online)) = edges.next_before(at_us + 1) {
            player.run_until(edges.now_us())?;
            player.world.set_online(phone, online);
            let windows = &script.phones[phone].windows;
            if online && windows[index].end.is_finite() {
                edges.add(microseconds(windows[index].end, f64::floor), (phone, index, false));
            } else if let Some(next) = windows.get(index + 1) {
                edges.add(start_us(next), (phone, index + 1, true));
            }
        }
        player.run_until(at_us)?;
        player.world.perform(step);
    }
    player.write_reports()
}

/// A network that loses nothing.
struct Calm;

impl Weather for Calm {}

struct Player<'a, W: Write> {
    world: World<Calm>,
    /// When set-up ended.
    zero_us: u64,
    history: &'a mut Writer<W>,
}

impl<W: Write> Player<'_, W> {
    fn run_until(&mut self, script_us: u64) -> anyhow::Result<()> {
        loop {
            self.write_reports()?;
            if self.world.step_before(self.zero_us + script_us).is_none() {
                return Ok(());
            }
        }
    }

    fn write_reports(&mut self) -> anyhow::Result<()> {
        let t = (self.world.now_us() - self.zero_us) as f64 / SECOND_US as f64;
        for (host, report) in self.world.take_reports() {
            match report {
                Report::History(event) => self.history.write(t, event)?,
                Report::Broken(why) => bail!("at {t} s, {}: {why}", self.world.name(host)),
            }
        }
        Ok(())
    }
}

fn start_us(window: &Window) -> u64 {
    microseconds(window.start, f64::ceil)
}

/// Rounding keeps a phone from acting before a step's time, or outside a window.
fn microseconds(seconds: f64, round: fn(f64) -> f64) -> u64 {
    (round(seconds * SECOND_US as f64) as u64).min(TIME_US_MAX)
}
