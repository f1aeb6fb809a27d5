//! `kinfold fleet sim`: a script played by the production [`kinfold_core::Node`] in virtual time.

mod actors;
mod trace;
mod world;

use std::io::Write;
use std::path::PathBuf;

use anyhow::bail;
use kinfold_core::cluster::Agenda;
pub(crate) use kinfold_core::cluster::{HostId, MILLISECOND_US, SECOND_US, Weather};
use kinfold_core::crypto::Rng;
use kinfold_core::{Config, Hash, PushBudget};

pub(crate) use self::actors::Report;
use self::trace::Trace;
pub(crate) use self::world::{Settings, World};
use crate::history::{Event, Writer};
use crate::relaying::Relaying;
use crate::script::{Action, Pushes, Script, Window};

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
#[derive(Clone, Debug, clap::Args)]
pub struct Options {
    /// The source of every key and random choice. One seed gives one history
    #[arg(long, default_value_t = 0)]
    pub seed: u64,
    /// The relays
    #[command(flatten)]
    pub relaying: Relaying,
    /// Print each frame that this phone sends or gets, as it arrives
    #[arg(long, value_name = "PHONE")]
    pub trace: Option<String>,
}

impl Args {
    /// Plays the script and writes its history.
    pub fn run(self) -> anyhow::Result<()> {
        crate::history::check_apart(&self.history, &self.script)?;
        let script = Script::load(&self.script)?;
        self.options.relaying.check(&script)?;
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
    let Relaying { mailboxes, cells, .. } = options.relaying;
    let phone = Config { report_held: true, mailboxes: mailboxes.into(), ..Config::default() };
    let settings = Settings {
        seed: options.seed,
        relays: options.relaying.count(),
        cells: cells.map(|first| script.cells_max(first)),
        phone,
        direct: options.relaying.is_direct(),
        push_budget: script.has_pushes().then(PushBudget::default),
        ..Settings::default()
    };
    let trace = Trace::new(&script.phones, options.trace.as_deref())?;
    let mut world = World::new(&script.phones, settings, trace)?;
    if let Some(first) = cells.filter(|first| *first < script.cells_max(*first)) {
        world.balance_over(first);
        while world.command_outcome() != Some(&Ok(())) {
            anyhow::ensure!(world.step_before(u64::MAX).is_some(), "the cells were not laid out");
        }
    }
    world.set_up(&script.identities)?;
    world.weather.forget();
    let mut player = Player {
        zero_us: world.now_us(),
        world,
        script,
        history,
        edges: Agenda::default(),
        open_windows: vec![0; script.phones.len()],
        pushes: Pushes::LOST,
        rng: Rng::new(Hash::of("kinfold simulated pushes", &options.seed).0),
    };
    (0..script.phones.len()).for_each(|phone| player.await_window(phone, 0));
    for step in &script.steps {
        player.run_until(microseconds(step.at, f64::ceil))?;
        if let Action::Pushes(pushes) = step.action {
            player.pushes = pushes;
        }
        player.world.perform(step);
    }
    player.write_reports()
}

struct Player<'a, W: Write> {
    world: World<Trace>,
    /// When set-up ended.
    zero_us: u64,
    script: &'a Script,
    history: &'a mut Writer<W>,
    edges: Agenda<(HostId, Edge)>,
    /// For each phone, the windows that it is in: one of its own, and those that pushes gave it.
    open_windows: Vec<u32>,
    pushes: Pushes,
    rng: Rng,
}

/// The start or the end of a phone's own window with that index, or of one that a push gave it.
enum Edge {
    Start(usize),
    End(usize),
    Woken { until: f64 },
    Asleep,
}

impl<W: Write> Player<'_, W> {
    /// Lets all happen that comes before `script_us`, and passes the edges at that time too.
    fn run_until(&mut self, script_us: u64) -> anyhow::Result<()> {
        loop {
            self.write_reports()?;
            let until_us = self.edges.next_us().map_or(script_us, |edge_us| edge_us.min(script_us));
            if self.world.step_before(self.zero_us + until_us).is_none() {
                let Some((phone, edge)) = self.edges.next_before(script_us + 1) else {
                    return Ok(());
                };
                self.pass(phone, edge)?;
            }
        }
    }

    fn await_window(&mut self, phone: HostId, index: usize) {
        if let Some(window) = self.script.phones[phone].windows.get(index) {
            self.edges.add(start_us(window), (phone, Edge::Start(index)));
        }
    }

    fn pass(&mut self, phone: HostId, edge: Edge) -> anyhow::Result<()> {
        let (end, closing) = match edge {
            Edge::Start(index) => (self.script.phones[phone].windows[index].end, Edge::End(index)),
            Edge::Woken { .. } if self.world.is_lost(phone) => return Ok(()),
            Edge::Woken { until } => {
                let phone = self.world.name(phone).into();
                self.history.write(self.now(), Event::Woken { phone, until })?;
                (until, Edge::Asleep)
            }
            Edge::End(_) | Edge::Asleep => {
                self.open_windows[phone] -= 1;
                self.world.set_online(phone, self.open_windows[phone] > 0);
                if let Edge::End(index) = edge {
                    self.await_window(phone, index + 1);
                }
                return Ok(());
            }
        };
        self.open_windows[phone] += 1;
        self.world.set_online(phone, true);
        if end.is_finite() {
            self.edges.add(microseconds(end, f64::floor), (phone, closing));
        }
        Ok(())
    }

    fn write_reports(&mut self) -> anyhow::Result<()> {
        let t = self.now();
        self.world.weather.print(t)?;
        for (host, report) in self.world.take_reports() {
            if let Report::History(Event::Pushed { .. }) = report
                && let Some(window) = self.pushes.draw(&mut self.rng, t)
            {
                self.edges.add(start_us(&window), (host, Edge::Woken { until: window.end }));
            }
            match report {
                Report::History(event) => self.history.write(t, event)?,
                Report::Broken(why) => bail!("at {t} s, {}: {why}", self.world.name(host)),
            }
        }
        Ok(())
    }

    fn now(&self) -> f64 {
        (self.world.now_us() - self.zero_us) as f64 / SECOND_US as f64
    }
}

fn start_us(window: &Window) -> u64 {
    microseconds(window.start, f64::ceil)
}

/// Rounding keeps a phone from acting before a step's time, or outside a window.
fn microseconds(seconds: f64, round: fn(f64) -> f64) -> u64 {
    (round(seconds * SECOND_US as f64) as u64).min(TIME_US_MAX)
}
