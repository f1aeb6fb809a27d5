//! A warden: the process that keeps one server, as a service manager would.
//!
//! It ends the server when its input closes, and so however its own parent dies.

use std::io::{self, BufReader};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{RecvTimeoutError, channel};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Context;
use rustix::process::{Pid, Signal, WaitOptions, getpid, kill_process, wait};
use serde::{Deserialize, Serialize};
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};

use super::recipe::Recipe;
use super::{Server, Service, State, family};
use crate::run::child;
use crate::run::usage::Usage;

/// How often it waits for the dead and measures the living.
const TICK: Duration = Duration::from_millis(250);
/// How long after a server's own exit it is started again.
const RESTART_DELAY: Duration = Duration::from_secs(1);
/// How long a server gets after SIGTERM, as under systemd.
const STOP_PATIENCE: Duration = Duration::from_secs(90);

/// What a warden is told. It answers each with its [`Status`], once it has done it.
#[derive(Serialize, Deserialize)]
pub enum Order {
    /// Let the server run in this folder. One that is alive keeps the recipe that it started with.
    Run(Recipe, PathBuf),
    Freeze,
    /// Send it SIGTERM, and wait until it has ended.
    Stop,
    Kill,
    /// Leave all that was used so far out of the usage.
    StartMeter,
    Report,
}

#[derive(Serialize, Deserialize)]
pub struct Status {
    /// Over all of the server's lives, without its sent bytes.
    pub usage: Usage,
    /// How often it has ended by itself since it was last told to run.
    pub exits: u32,
}

/// The hold on a warden. Dropping it waits until all of its server's processes are gone.
pub struct Warden {
    process: Child,
    answers: Box<dyn Iterator<Item = Status> + Send + Sync>,
}

impl Service {
    /// Sends a relay SIGTERM, and returns once it has ended. [`Service::set_relays`] starts it again.
    pub fn stop_relay(&self, index: usize) -> anyhow::Result<()> {
        let relay = [Server::Relay(index)];
        self.tell(&relay, &Order::Stop).and_then(|()| self.set(&relay, State::Down))
    }
}

impl Warden {
    /// Runs `kinfold fleet warden`.
    pub fn spawn(kinfold: &Path) -> anyhow::Result<Self> {
        let mut command = Command::new(kinfold);
        // In a group of its own, it outlives a signal to its parent's group, and can clean up.
        command.args(["fleet", "warden"]).process_group(0);
        let process = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn();
        let mut process = process.with_context(|| format!("cannot run {kinfold:?}"))?;
        let output = BufReader::new(process.stdout.take().context("no pipe")?);
        Ok(Self { process, answers: Box::new(child::messages(output)) })
    }

    pub fn id(&self) -> Pid {
        Pid::from_child(&self.process)
    }

    pub fn ask(&mut self, order: &Order) -> anyhow::Result<Status> {
        let sent = self.process.stdin.as_mut().and_then(|input| child::write(input, order).ok());
        sent.and_then(|()| self.answers.next()).context("a warden has stopped")
    }

    /// Tells it to end, without waiting.
    pub fn dismiss(&mut self) {
        self.process.stdin = None;
    }
}

impl Drop for Warden {
    fn drop(&mut self) {
        // This closes its input first, and fails only if it is gone already.
        let _ = self.process.wait();
    }
}

/// The body of a warden's process.
pub fn serve() -> anyhow::Result<()> {
    let signalled = Arc::new(AtomicBool::new(false));
    for signal in [SIGHUP, SIGINT, SIGTERM] {
        signal_hook::flag::register(signal, signalled.clone())?;
    }
    let (sender, orders) = channel();
    thread::spawn(move || child::orders().try_for_each(|order| sender.send(order).ok()));
    let mut ward = Ward::default();
    while !signalled.load(Ordering::Relaxed) {
        match orders.recv_timeout(TICK) {
            Ok(order) => child::write(&mut io::stdout(), &ward.obey(order)?)?,
            Err(RecvTimeoutError::Timeout) => ward.tend()?,
            Err(RecvTimeoutError::Disconnected) => break,
        }
    }
    Ok(())
}

/// The server, as its warden sees it.
#[derive(Default)]
struct Ward {
    recipe: Recipe,
    folder: PathBuf,
    should_run: bool,
    /// The process that the recipe started, until it has been waited for.
    first: Option<Pid>,
    exited: Option<Instant>,
    exits: u32,
    peak_rss_bytes: u64,
    unmetered_cpu_seconds: f64,
}

impl Ward {
    fn obey(&mut self, order: Order) -> io::Result<Status> {
        match order {
            Order::Run(recipe, folder) => {
                (self.recipe, self.folder) = (recipe, folder);
                (self.should_run, self.exited, self.exits) = (true, None, 0);
                signal_all(Signal::CONT);
            }
            Order::Freeze => self.freeze(),
            Order::Stop => self.stop(),
            Order::Kill => self.kill(),
            Order::StartMeter => {
                self.peak_rss_bytes = 0;
                self.unmetered_cpu_seconds = family::cpu_seconds(getpid());
            }
            Order::Report => {}
        }
        self.tend()?;
        let cpu_seconds = (family::cpu_seconds(getpid()) - self.unmetered_cpu_seconds).max(0.0);
        let usage = Usage { peak_rss_bytes: self.peak_rss_bytes, cpu_seconds, sent_bytes: 0 };
        Ok(Status { usage, exits: self.exits })
    }

    fn tend(&mut self) -> io::Result<()> {
        self.bury();
        let has_rested = self.exited.is_none_or(|at| at.elapsed() > RESTART_DELAY);
        if self.should_run && self.first.is_none() && has_rested {
            self.first = Some(Pid::from_child(&self.recipe.command(&self.folder)?.spawn()?));
        }
        self.peak_rss_bytes = self.peak_rss_bytes.max(family::resident_bytes(getpid()));
        Ok(())
    }

    /// Waits for each child that has ended. Returns whether any is left.
    fn bury(&mut self) -> bool {
        loop {
            match wait(WaitOptions::NOHANG) {
                Ok(Some((id, _))) if self.first == Some(id) => {
                    (self.first, self.exited) = (None, Some(Instant::now()));
                    self.exits += u32::from(self.should_run);
                }
                Ok(Some(_)) => {}
                Ok(None) => return true,
                Err(_) => return false,
            }
        }
    }

    fn freeze(&mut self) {
        self.should_run = false;
        signal_all(Signal::STOP);
    }

    fn stop(&mut self) {
        self.should_run = false;
        self.first.into_iter().for_each(|first| signal(first, Signal::TERM));
        let start = Instant::now();
        while self.bury() && start.elapsed() < STOP_PATIENCE {
            thread::sleep(Duration::from_millis(10));
        }
        self.kill();
    }

    /// All are frozen first, so that none sees another die and says goodbye.
    fn kill(&mut self) {
        self.freeze();
        while self.bury() {
            family::children(getpid()).into_iter().for_each(|child| signal(child, Signal::KILL));
            thread::sleep(Duration::from_millis(1));
        }
        self.recipe.litter.iter().for_each(|path| drop(std::fs::remove_file(path)));
    }
}

impl Drop for Ward {
    fn drop(&mut self) {
        self.kill();
    }
}

fn signal_all(which: Signal) {
    family::descend(getpid(), &mut |id| signal(id, which));
}

fn signal(id: Pid, which: Signal) {
    // It fails only for a process that has just ended.
    let _ = kill_process(id, which);
}
