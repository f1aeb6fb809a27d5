//! One server of a service whose others run on other machines.

use std::fs::{self, File};
use std::path::Path;

use rustix::fs::{Advice, fadvise};
use walkdir::{DirEntry, WalkDir};

use super::folder::Folder;
use super::launch::await_step;
use super::recipe::Recipe;
use super::relay::{self, Routes};
use super::warden::{Order, Warden};
use super::{Layout, Secrets, Server, ask_relay, etcd, postgres, programs, seaweed};
use crate::relaying::SITES;
use crate::run::usage::Usage;

/// What all servers of such a service must agree on.
pub struct Shared<'a> {
    pub layout: &'a Layout,
    pub secrets: Secrets,
    pub cells: usize,
    /// The service's key, as in a key file.
    pub key: String,
    /// Added to each relay's settings.
    pub relay_settings: &'a toml::Table,
    /// Added to each PostgreSQL's.
    pub postgres_settings: &'a toml::Table,
}

/// It ends when this is dropped, or when this process dies. Every call may block.
pub struct Lone<'a> {
    server: Server,
    shared: Shared<'a>,
    recipe: Recipe,
    warden: parking_lot::Mutex<Warden>,
    folder: Folder,
}

impl<'a> Lone<'a> {
    /// Writes the server's settings in `dir`. It does not run yet.
    pub fn new(server: Server, dir: &Path, shared: Shared<'a>) -> anyhow::Result<Self> {
        programs::check(server == Server::Bucket)?;
        let (kinfold, folder) = (&std::env::current_exe()?, Folder::claim(dir)?);
        let (layout, secrets, own) = (shared.layout, &shared.secrets, folder.of(server));
        fs::write(folder.authority(), &secrets.authority)?;
        let recipe = match server {
            Server::Bucket => seaweed::recipe(layout, secrets),
            Server::Etcd(site) => etcd::recipe(layout, secrets, site, false),
            Server::Copy { cell, site } => {
                postgres::recipe(layout, secrets, (cell, site), &own, shared.postgres_settings)
            }
            Server::Relay(index) => {
                let (key_file, extra) = (&folder.key_file(), shared.relay_settings);
                fs::write(key_file, &shared.key)?;
                let copies = |cell| std::array::from_fn(|site| layout.postgres(cell, site).outer);
                let cells = (0..shared.cells).map(copies).collect();
                let common = relay::Common { kinfold, key_file, layout, secrets, extra };
                relay::recipe(&common, index, &Routes { cells, bucket: Some(layout.bucket) })?
            }
        };
        recipe.write(&own)?;
        Ok(Self { server, shared, recipe, warden: Warden::spawn(kinfold)?.into(), folder })
    }

    /// Starts it in a service that is new. The first relay makes the tables, and the others wait.
    pub fn found(&self) -> anyhow::Result<()> {
        let Shared { layout, secrets, cells, .. } = &self.shared;
        match self.server {
            Server::Bucket => {
                self.run()?;
                self.until(|| seaweed::prepare(layout))?;
            }
            Server::Relay(0) => {
                for cell in 0..*cells {
                    let ask = |sql: &str| self.query(cell, cell % SITES, sql);
                    self.until(|| postgres::check_standbys(layout, cell, ask))?;
                    ask(&postgres::admit_relays(secrets))?;
                }
                let settings = self.folder.of(self.server).join(relay::SETTINGS);
                relay::operate(&std::env::current_exe()?, &settings, &["init"])?;
            }
            Server::Relay(_) => self.until(|| ask_relay(layout, 0, "health").map(drop))?,
            Server::Copy { cell, site } => {
                self.run()?;
                self.until(|| self.query(cell, site, "SELECT").map(drop))?;
            }
            Server::Etcd(_) => {}
        }
        self.run()
    }

    /// Starts it, unless it runs.
    pub fn run(&self) -> anyhow::Result<()> {
        let order = Order::Run(self.recipe.clone(), self.folder.of(self.server));
        self.warden.lock().ask(&order).map(drop)
    }

    pub fn kill(&self) -> anyhow::Result<()> {
        self.warden.lock().ask(&Order::Kill).map(drop)
    }

    /// Has a copy write its pages out, so that it reads few at its next start.
    pub fn checkpoint(&self) -> anyhow::Result<()> {
        let Server::Copy { cell, site } = self.server else { return Ok(()) };
        self.query(cell, site, "CHECKPOINT").map(drop)
    }

    /// Drops its files from the kernel's cache.
    pub fn uncache(&self) -> anyhow::Result<()> {
        self.files().try_for_each(|entry| {
            let file = File::open(entry.path())?;
            file.sync_data()?;
            Ok(fadvise(file, 0, None, Advice::DontNeed)?)
        })
    }

    /// What it has used so far, without its sent bytes.
    pub fn usage(&self) -> anyhow::Result<Usage> {
        Ok(self.warden.lock().ask(&Order::Report)?.usage)
    }

    /// The size of its files.
    pub fn disk_bytes(&self) -> u64 {
        self.files().flat_map(|entry| entry.metadata()).map(|it| it.len()).sum()
    }

    /// The metrics of a relay that answers.
    pub fn metrics(&self) -> Option<String> {
        let Server::Relay(index) = self.server else { return None };
        ask_relay(self.shared.layout, index, "metrics").ok()
    }

    /// Files come and go while it runs.
    fn files(&self) -> impl Iterator<Item = DirEntry> {
        let entries = WalkDir::new(self.folder.of(self.server)).into_iter().flatten();
        entries.filter(|entry| entry.file_type().is_file())
    }

    fn query(&self, cell: usize, site: usize, sql: &str) -> anyhow::Result<String> {
        let (address, secrets) = (self.shared.layout.postgres(cell, site), &self.shared.secrets);
        postgres::query(address.outer, secrets, &self.folder.authority(), postgres::ADMIN, sql)
    }

    fn until(&self, step: impl Fn() -> anyhow::Result<()>) -> anyhow::Result<()> {
        let exits = || Ok((self.warden.lock().ask(&Order::Report)?.exits, self.server));
        await_step(&self.folder, step, exits)
    }
}
