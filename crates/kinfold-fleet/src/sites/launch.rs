//! Starting a service's servers in order, and waiting until they are ready.

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, bail};
use itertools::Itertools;
use kinfold::cells::SETTINGS;
use parking_lot::Mutex;

use super::folder::{Folder, Memory};
use super::network::{Dialler, Network};
use super::recipe::Recipe;
use super::warden::{Order, Warden};
use super::{Layout, Plan, Port, Server, Service, Slot, State, cells, programs, seaweed};
use crate::relaying::{SITES, site_of};
use crate::run::snapshot::Snapshot;

/// How long a server may take to be ready before it counts as stuck.
const PATIENCE: Duration = Duration::from_secs(240);
const POLL: Duration = Duration::from_millis(250);
/// A server that has ended by itself this often will not be ready.
const EXITS_MAX: u32 = 5;
/// The lines of a stuck server's log that an error shows.
const LOG_LINES: usize = 12;

impl Service {
    /// Starts a service in `dir`, or the one that is there again, and waits until all of it is ready.
    /// `kinfold` is the program.
    pub fn start(kinfold: &Path, dir: &Path, plan: Plan) -> anyhow::Result<Self> {
        plan.bucket.then(programs::check_bucket).transpose()?;
        crate::run::raise_file_limit()?;
        let (folder, network) = (Folder::claim(dir)?, Network::new()?);
        let Memory { layout, bucket_secret } = settle(&folder, &network)?;
        cells::lay_out(&folder, &layout, &bucket_secret, &plan)?;
        let (kinfold, slots) = (std::path::absolute(kinfold)?, Mutex::default());
        let service = Self { kinfold, layout, slots, network, folder };
        let layout = &service.layout;
        if plan.bucket {
            let recipe = seaweed::recipe(layout, &bucket_secret);
            service.add(Server::Bucket, recipe, layout.bucket_gate())?;
            service.set(&[Server::Bucket], State::Up)?;
            service.until(Server::Bucket, || seaweed::prepare(layout))?;
        }
        for index in 0..plan.relays {
            let (relay, door) = (Server::Relay(index), layout.door(site_of(index)));
            service.add(relay, Recipe::of_relay(&service.kinfold), layout.twins(index))?;
            service.network.lead(door, relay, layout.relay(index));
        }
        service.set_relays(plan.relays).map(|()| service)
    }

    /// Starts each of the first `count` relays that is down, and waits until all of them are healthy.
    pub fn set_relays(&self, count: usize) -> anyhow::Result<()> {
        self.set(&(0..count).map(Server::Relay).collect_vec(), State::Up)?;
        (0..count).try_for_each(|index| self.await_relay(index))
    }

    /// The path of a relay's settings.
    pub fn relay_settings(&self, index: usize) -> PathBuf {
        self.folder(Server::Relay(index)).join(SETTINGS)
    }

    /// Runs `kinfold service WORDS` with the service's description, and returns what it printed.
    pub fn operate(&self, words: &[&str]) -> anyhow::Result<String> {
        let mut command = programs::command(&self.kinfold.to_string_lossy());
        let description = self.description_file();
        programs::output(command.arg("service").args(words).arg("--config").arg(description))
    }

    /// Kills a site, and starts it again with empty disks. It then refills from the others.
    pub fn empty_site(&self, site: usize) -> anyhow::Result<()> {
        let relays = self.servers(|server| server.site() == Some(site));
        self.empty(&relays).and_then(|()| self.set(&relays, State::Up))
    }

    /// Waits until a relay says that it is healthy.
    pub fn await_relay(&self, index: usize) -> anyhow::Result<()> {
        self.until(Server::Relay(index), || self.ask_relay(index, "health").map(drop))
    }

    /// Adds a server that is down, with a gate for the `port` that relays dial.
    fn add(&self, server: Server, recipe: Recipe, port: Port) -> anyhow::Result<()> {
        let (warden, snapshot) = (Warden::spawn(&self.kinfold)?, Snapshot::of(self.folder(server)));
        self.network.add(server, warden.id());
        self.slots.lock().insert(server, Slot { warden, recipe, snapshot });
        self.network.lead(self.network.open(port.outer, Dialler::Peers)?, server, port.inner);
        Ok(())
    }

    fn until(&self, server: Server, step: impl Fn() -> anyhow::Result<()>) -> anyhow::Result<()> {
        await_step((&self.folder, server), step, || {
            let mut slots = self.slots.lock();
            let slot = slots.get_mut(&server).context("there is no such server")?;
            Ok(slot.warden.ask(&Order::Report)?.exits)
        })
    }
}

/// Tries `step` until it works, unless `server` keeps dying. `exits` says how often it has.
pub(super) fn await_step(
    (folder, server): (&Folder, Server),
    step: impl Fn() -> anyhow::Result<()>,
    exits: impl Fn() -> anyhow::Result<u32>,
) -> anyhow::Result<()> {
    let start = Instant::now();
    while let Err(error) = step() {
        if exits()? >= EXITS_MAX || start.elapsed() > PATIENCE {
            let path = folder.of(server).join("log");
            // One that has never run has no log.
            let log = std::fs::read(&path).unwrap_or_default();
            let end = String::from_utf8_lossy(&log).lines().tail(LOG_LINES).join("\n");
            bail!("{server} is not ready: {error:#}\n{path:?} ends with:\n{end}");
        }
        std::thread::sleep(POLL);
    }
    Ok(())
}

/// Opens the doors: where the folder's service had them, or else at addresses that no service uses.
fn settle(folder: &Folder, network: &Network) -> anyhow::Result<Memory> {
    let open = |layout: &Layout| {
        (0..SITES).try_for_each(|site| network.open(layout.door(site), Dialler::Phones).map(drop))
    };
    if let Some(memory) = folder.recall()? {
        return open(&memory.layout).map(|()| memory);
    }
    // A random start leaves the addresses of a stopped service free, most likely.
    let count = Layout::NUMBERS.len();
    let skipped = getrandom::u32().map_err(anyhow::Error::msg)? as usize % count;
    let mut layouts = Layout::NUMBERS.cycle().skip(skipped).take(count).map(Layout::on_loopback);
    let layout =
        layouts.find(|it| open(it).is_ok()).context("port 7500 is not free on loopback")?;
    folder.remember(layout)
}
