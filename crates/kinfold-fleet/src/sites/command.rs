//! `kinfold fleet sites`, which runs a service until it is stopped, and `kinfold fleet site`, which
//! makes one of its sites fail.

use std::io::{self, BufReader};
use std::os::unix::net::{UnixListener, UnixStream};
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;
use std::{env, fs, thread};

use anyhow::Context;
use clap::value_parser;
use serde::{Deserialize, Serialize};
use signal_hook::consts::{SIGINT, SIGTERM};

use super::{Plan, Service, State};
use crate::relaying::{CELLS_MAX, SITES};
use crate::run::child;

/// The socket in the service's folder. Both ends enter that folder, as a socket's path must be short.
const CONTROL: &str = "control";
const POLL: Duration = Duration::from_millis(100);

/// The command line of `kinfold fleet sites`.
#[derive(Debug, clap::Args)]
pub struct Serve {
    /// The service's folder. One that was made before is started again
    dir: PathBuf,
    /// Its cells, each with a relay in every site
    #[arg(long, default_value_t = 1, value_parser = value_parser!(u16).range(1..=CELLS_MAX))]
    cells: u16,
    /// Its relays. Each cell takes three, even if this is less
    #[arg(long, default_value_t = 3, value_parser = value_parser!(u16).range(..=256))]
    relays: u16,
    /// Also run an S3 server for large values. That needs SeaweedFS
    #[arg(long)]
    bucket: bool,
    /// Also stop when standard input ends, and so when a parent that holds it dies
    #[arg(long)]
    until_stdin_ends: bool,
}

/// The command line of `kinfold fleet site`.
#[derive(Debug, clap::Args)]
pub struct Strike {
    /// The service's folder
    dir: PathBuf,
    /// The site: 0, 1 or 2
    #[arg(value_parser = value_parser!(u8).range(..SITES as i64))]
    index: u8,
    fate: Fate,
}

#[derive(Clone, Copy, Debug, clap::ValueEnum, Serialize, Deserialize)]
enum Fate {
    /// Kill its servers, and keep their disks
    Down,
    /// Part it from the other sites, while phones still reach it
    Cut,
    /// Freeze its servers, and lose all packets to them
    Silent,
    /// End any of those
    Up,
    /// Start it again with empty disks
    Empty,
}

impl Serve {
    /// Prints the service's contact once it is ready.
    pub fn run(self) -> anyhow::Result<()> {
        let (cells, relays) = (self.cells.into(), usize::from(self.relays));
        let plan = Plan { bucket: self.bucket, ..Plan::of_twins(cells, relays.max(SITES * cells)) };
        let service = Service::start(&env::current_exe()?, &self.dir, plan)?;
        // Until here a signal ends this process at once, and the wardens clean up after it.
        let stopped = Arc::new(AtomicBool::new(false));
        for signal in [SIGINT, SIGTERM] {
            signal_hook::flag::register(signal, stopped.clone())?;
        }
        let input = self
            .until_stdin_ends
            .then(|| thread::spawn(|| io::copy(&mut io::stdin(), &mut io::sink())));
        env::set_current_dir(&self.dir)?;
        // An earlier start may have left one.
        let _ = fs::remove_file(CONTROL);
        let control = UnixListener::bind(CONTROL)?;
        control.set_nonblocking(true)?;
        println!("{}", service.contact()?);
        while !stopped.load(Ordering::Relaxed) && input.as_ref().is_none_or(|it| !it.is_finished())
        {
            match control.accept() {
                // A caller that goes away is no reason to stop.
                Ok((caller, _)) => drop(answer(&service, &caller)),
                Err(_) => thread::sleep(POLL),
            }
        }
        Ok(())
    }
}

impl Strike {
    /// Returns once the site has changed. Servers that it starts are not ready by then.
    pub fn run(self) -> anyhow::Result<()> {
        let service = env::set_current_dir(&self.dir).and_then(|()| UnixStream::connect(CONTROL));
        let service =
            service.with_context(|| format!("no service is running in {:?}", self.dir))?;
        child::write(&mut &service, &(self.index, self.fate))?;
        let done: Option<Result<(), String>> = child::messages(BufReader::new(&service)).next();
        done.context("the service has stopped")?.map_err(anyhow::Error::msg)
    }
}

fn answer(service: &Service, mut caller: &UnixStream) -> anyhow::Result<()> {
    caller.set_read_timeout(Some(Duration::from_secs(5)))?;
    let (site, fate) = child::messages(BufReader::new(caller)).next().context("no order came")?;
    let done = match fate {
        Fate::Down => service.set_site(site, State::Down),
        Fate::Cut => service.set_site(site, State::Cut),
        Fate::Silent => service.set_site(site, State::Silent),
        Fate::Up => service.set_site(site, State::Up),
        Fate::Empty => service.empty_site(site),
    };
    Ok(child::write(&mut caller, &done.map_err(|error| format!("{error:#}")))?)
}
