//! Starting a service's servers in order, adding to them, and waiting until they are ready.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use itertools::Itertools;
use parking_lot::Mutex;

use super::folder::{Folder, Memory};
use super::network::{Dialler, Network};
use super::recipe::Recipe;
use super::relay::{self, Routes};
use super::secrets::Secrets;
use super::warden::{Order, Warden};
use super::{
    Layout, Plan, Port, Server, Service, Slot, State, Store, etcd, postgres, programs, seaweed,
};
use crate::relaying::SITES;
use crate::run::folder::remove;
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
        (plan.store == Store::Postgres).then(programs::check).transpose()?;
        plan.bucket.then(programs::check_bucket).transpose()?;
        crate::run::raise_file_limit()?;
        let (folder, network) = (Folder::claim(dir)?, Network::new()?);
        let Memory { layout, secrets } = settle(&folder, &network)?;
        let service = Self {
            kinfold: std::path::absolute(kinfold)?,
            store: plan.store,
            layout: layout.clone(),
            secrets,
            relay_settings: plan.relay_settings.clone(),
            slots: Mutex::default(),
            network,
            folder,
        };
        if plan.store == Store::Twins {
            return service.start_twins(&plan).map(|()| service);
        }
        for site in 0..SITES {
            let recipe = etcd::recipe(&layout, &service.secrets, site, false);
            service.add(Server::Etcd(site), recipe, &[layout.etcd_peers(site)])?;
        }
        if plan.bucket {
            service.add(Server::Bucket, seaweed::recipe(&layout, &service.secrets), &[])?;
        }
        service.set(&service.servers(|_| true), State::Up)?;
        for site in 0..SITES {
            let folder = service.folder(Server::Etcd(site));
            service.until(&[Server::Etcd(site)], || etcd::check(&layout, site, &folder))?;
        }
        service.add_cells(plan.cells)?;
        if plan.bucket {
            service.until(&[Server::Bucket], || seaweed::prepare(&layout))?;
        }
        if plan.relays > 0 {
            service.operate(&["init"])?;
            service.set_relays(plan.relays)?;
        }
        Ok(service)
    }

    /// Starts more cells, and names them in the relays' settings. A running relay has yet to read
    /// those.
    pub fn add_cells(&self, count: usize) -> anyhow::Result<()> {
        let cells = self.cells()..self.cells() + count;
        for (cell, site) in cells.clone().cartesian_product(0..SITES) {
            let (layout, copy) = (&self.layout, Server::Copy { cell, site });
            let (folder, extra) = (self.folder(copy), toml::Table::new());
            let recipe = postgres::recipe(layout, &self.secrets, (cell, site), &folder, &extra);
            self.add(copy, recipe, &[layout.postgres(cell, site), layout.patroni(cell, site)])?;
            self.set(&[copy], State::Up)?;
        }
        for cell in cells {
            self.await_copies(cell)?;
            let statements = postgres::admit_relays(&self.secrets);
            self.query(cell, self.primary(cell)?, postgres::ADMIN, &statements)?;
        }
        (0..self.relays()).try_for_each(|index| self.relay_settings(index).map(drop))
    }

    /// Starts each of the first `count` relays that is down, and waits until all of them are healthy.
    pub fn set_relays(&self, count: usize) -> anyhow::Result<()> {
        (0..count).try_for_each(|index| self.relay_settings(index).map(drop))?;
        self.set(&(0..count).map(Server::Relay).collect_vec(), State::Up)?;
        (0..count).try_for_each(|index| self.await_relay(index))
    }

    /// Writes a relay's settings, and returns their path. It does not start the relay.
    pub fn relay_settings(&self, index: usize) -> anyhow::Result<PathBuf> {
        if self.store == Store::Twins {
            return Ok(self.folder(Server::Relay(index)).join(relay::SETTINGS));
        }
        for new in self.relays()..=index {
            let door = self.layout.door(crate::relaying::site_of(new));
            self.add(Server::Relay(new), Recipe::default(), &[])?;
            self.network.lead(door, Server::Relay(new), self.layout.relay(new));
        }
        let (server, cells) = (Server::Relay(index), self.cells());
        let has_bucket = self.slots.lock().contains_key(&Server::Bucket);
        let Self { kinfold, layout, secrets, relay_settings: extra, .. } = self;
        let key_file = &self.folder.key_file();
        let common = relay::Common { kinfold, key_file, layout, secrets, extra };
        self.each::<_, ()>(&[server], |_, Slot { recipe, routes, .. }| {
            for cell in routes.cells.len()..cells {
                let [a, b, c] = std::array::from_fn(|site| {
                    let address = layout.postgres(cell, site).inner;
                    self.route(server, Server::Copy { cell, site }, address)
                });
                routes.cells.push([a?, b?, c?]);
            }
            if has_bucket && routes.bucket.is_none() {
                routes.bucket = Some(self.route(server, Server::Bucket, layout.bucket)?);
            }
            *recipe = relay::recipe(&common, index, routes)?;
            Ok(recipe.write(&self.folder(server))?)
        })?;
        Ok(self.folder(server).join(relay::SETTINGS))
    }

    /// Runs `kinfold service WORDS` with the first relay's settings, and returns what it printed.
    pub fn operate(&self, words: &[&str]) -> anyhow::Result<String> {
        match self.store {
            Store::Twins => relay::operate(&self.kinfold, &self.description_file(), words),
            Store::Postgres => relay::operate(&self.kinfold, &self.relay_settings(0)?, words),
        }
    }

    /// Kills a site, and starts it again with empty disks. It then refills from the others. On PostgreSQL
    /// both of them must be up, and [`Service::await_copies`] waits for that.
    pub fn empty_site(&self, site: usize) -> anyhow::Result<()> {
        let servers = self.servers(|server| server.site() == Some(site));
        if self.store == Store::Twins {
            return self.empty(&servers).and_then(|()| self.set(&servers, State::Up));
        }
        let others = self.servers(|it| matches!(it, Server::Etcd(other) if other != site));
        let can_refill = others.iter().all(|it| self.network.state(*it) == State::Up);
        ensure!(can_refill, "a site can be emptied only while both of the others are up");
        self.set(&servers, State::Down)?;
        servers.iter().try_for_each(|server| remove(&self.folder(*server)))?;
        let asked = (site + 1) % SITES;
        let folder = self.folder(Server::Etcd(asked));
        self.until(&others, || etcd::replace_member(&self.layout, asked, &folder, site))?;
        self.each::<_, ()>(&[Server::Etcd(site)], |_, slot| {
            slot.recipe = etcd::recipe(&self.layout, &self.secrets, site, true);
            Ok(())
        })?;
        self.set(&servers, State::Up)
    }

    /// Waits until a cell has a primary, and two standbys that could each replace it.
    pub fn await_copies(&self, cell: usize) -> anyhow::Result<()> {
        let copies = (0..SITES).map(|site| Server::Copy { cell, site }).collect_vec();
        let ask = |sql: &str| self.query(cell, self.primary(cell)?, postgres::ADMIN, sql);
        self.until(&copies, || postgres::check_standbys(&self.layout, cell, ask))
    }

    /// Waits until a relay says that it is healthy.
    pub fn await_relay(&self, index: usize) -> anyhow::Result<()> {
        self.until(&[Server::Relay(index)], || self.ask_relay(index, "health").map(drop))
    }

    fn cells(&self) -> usize {
        self.servers(|it| matches!(it, Server::Copy { site: 0, .. })).len()
    }

    fn relays(&self) -> usize {
        self.servers(|it| matches!(it, Server::Relay(_))).len()
    }

    /// Adds a server that is down, with a gate for each port that its peers dial.
    pub(super) fn add(&self, server: Server, recipe: Recipe, ports: &[Port]) -> anyhow::Result<()> {
        let warden = Warden::spawn(&self.kinfold)?;
        self.network.add(server, warden.id());
        let (routes, snapshot) = (Routes::default(), Snapshot::of(self.folder(server)));
        let slot = Slot { warden, recipe, routes, has_run: false, snapshot };
        self.slots.lock().insert(server, slot);
        for port in ports {
            self.network.lead(self.network.open(port.outer, Dialler::Peers)?, server, port.inner);
        }
        Ok(())
    }

    /// Opens a gate of its own for a relay, to a server that listens on `address`.
    fn route(&self, relay: Server, to: Server, address: SocketAddr) -> anyhow::Result<SocketAddr> {
        let gate = self.network.open((address.ip(), 0).into(), Dialler::Server(relay))?;
        self.network.lead(gate, to, address);
        Ok(gate)
    }

    /// Tries `step` until it works, unless one of the `servers` that it needs keeps dying.
    pub(super) fn until(
        &self,
        servers: &[Server],
        step: impl Fn() -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        await_step(&self.folder, step, || {
            let exits: Vec<_> =
                self.each(servers, |it, slot| Ok((slot.warden.ask(&Order::Report)?.exits, it)))?;
            exits.into_iter().max().context("no server is awaited")
        })
    }
}

/// Tries `step` until it works. `worst` gives the server that has died most often, and how often.
pub(super) fn await_step(
    folder: &Folder,
    step: impl Fn() -> anyhow::Result<()>,
    worst: impl Fn() -> anyhow::Result<(u32, Server)>,
) -> anyhow::Result<()> {
    let start = Instant::now();
    while let Err(error) = step() {
        let (exits, server) = worst()?;
        if exits >= EXITS_MAX || start.elapsed() > PATIENCE {
            let path = folder.of(server).join("log");
            // One that has never run has no log.
            let log = std::fs::read(&path).unwrap_or_default();
            let log = String::from_utf8_lossy(&log);
            // Python's tracebacks would push the cause out of sight.
            let end = log.lines().filter(|line| !line.starts_with("  ")).tail(LOG_LINES).join("\n");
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
    let secrets = Secrets::new(&layout)?;
    folder.remember(layout, secrets)
}
