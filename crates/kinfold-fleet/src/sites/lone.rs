//! One server of a service whose others run on other machines.

use std::fs::{self, File};
use std::path::Path;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use itertools::Itertools;
use kinfold::cells::{NEW_CELL, SETTINGS};
use rustix::fs::{Advice, fadvise};
use walkdir::{DirEntry, WalkDir};

use super::folder::Folder;
use super::launch::await_step;
use super::recipe::Recipe;
use super::warden::{Order, Warden};
use super::{Layout, Plan, Server, ask_relay, cells, programs, seaweed};
use crate::run::usage::Usage;

/// The name and text of each file in the folder that `kinfold service init` makes for a relay.
pub type Files = Vec<(String, String)>;

/// It ends when this is dropped, or when this process dies. Every call may block.
pub struct Lone<'a> {
    server: Server,
    layout: &'a Layout,
    recipe: Recipe,
    warden: parking_lot::Mutex<Warden>,
    is_frozen: AtomicBool,
    folder: Folder,
}

impl<'a> Lone<'a> {
    /// The S3 server, which does not run yet. Its machine is the operator's, so `dir` also gets the description of
    /// the service with this `key`, and the relays' folders.
    pub fn bucket(dir: &Path, layout: &'a Layout, plan: &Plan, key: &str) -> anyhow::Result<Self> {
        programs::check_bucket()?;
        let folder = Folder::claim(dir)?;
        let secret =
            folder.recall()?.map_or_else(|| folder.remember(layout.clone()), Ok)?.bucket_secret;
        fs::write(folder.key_file(), key)?;
        cells::lay_out(&folder, layout, &secret, plan)?;
        Self::new(Server::Bucket, layout, seaweed::recipe(layout, &secret), folder)
    }

    /// A relay, which does not run yet. It keeps any files of an earlier start that `files` lacks.
    pub fn relay(
        dir: &Path,
        layout: &'a Layout,
        index: usize,
        files: Files,
    ) -> anyhow::Result<Self> {
        let recipe = Recipe { files, ..Recipe::of_relay(&std::env::current_exe()?) };
        Self::new(Server::Relay(index), layout, recipe, Folder::claim(dir)?)
    }

    /// Whether the relay with this index has been given its files in `dir`.
    pub fn has_files(dir: &Path, index: usize) -> bool {
        dir.join(Server::Relay(index).to_string()).join(SETTINGS).exists()
    }

    /// On the operator's machine: what the relay with this index needs.
    pub fn files_for(&self, index: usize) -> anyhow::Result<Files> {
        let read = |entry: std::io::Result<fs::DirEntry>| {
            let entry = entry?;
            Ok((entry.file_name().display().to_string(), fs::read_to_string(entry.path())?))
        };
        let files: Files = fs::read_dir(self.folder.of(Server::Relay(index)))?
            .map(read)
            .collect::<anyhow::Result<_>>()?;
        // The settings come last, and so show that a folder is whole.
        Ok(files.into_iter().sorted_by_key(|(name, _)| name == SETTINGS).collect())
    }

    /// There too, once that relay has started: a machine that takes its place must be filled by its twins.
    pub fn note_started(&self, index: usize) -> anyhow::Result<()> {
        let path = self.folder.of(Server::Relay(index)).join(NEW_CELL);
        Ok(path.exists().then(|| fs::remove_file(path)).transpose().map(drop)?)
    }

    /// Starts it, and waits until an S3 server has its bucket.
    pub fn start(&self) -> anyhow::Result<()> {
        self.run()?;
        let exits = || Ok(self.warden.lock().ask(&Order::Report)?.exits);
        let step = || match self.server {
            Server::Relay(index) => ask_relay(self.layout, index, "metrics").map(drop),
            Server::Bucket => seaweed::prepare(self.layout),
        };
        await_step((&self.folder, self.server), step, exits)
    }

    /// Lets it run, whether it is dead or frozen.
    pub fn run(&self) -> anyhow::Result<()> {
        self.tell(&Order::Run(self.recipe.clone(), self.folder.of(self.server)))
    }

    pub fn kill(&self) -> anyhow::Result<()> {
        self.tell(&Order::Kill)
    }

    pub fn freeze(&self) -> anyhow::Result<()> {
        self.tell(&Order::Freeze)
    }

    /// Kills a relay, and leaves it only what it was given.
    pub fn empty(&self) -> anyhow::Result<()> {
        self.kill().and_then(|()| cells::empty(&self.folder.of(self.server)))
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
        (!self.is_frozen.load(Relaxed)).then(|| ask_relay(self.layout, index, "metrics").ok())?
    }

    fn new(
        server: Server,
        layout: &'a Layout,
        recipe: Recipe,
        folder: Folder,
    ) -> anyhow::Result<Self> {
        recipe.write(&folder.of(server))?;
        let warden = Warden::spawn(&std::env::current_exe()?)?.into();
        Ok(Self { server, layout, recipe, warden, is_frozen: false.into(), folder })
    }

    fn tell(&self, order: &Order) -> anyhow::Result<()> {
        self.is_frozen.store(matches!(order, Order::Freeze), Relaxed);
        self.warden.lock().ask(order).map(drop)
    }

    /// Files come and go while it runs.
    fn files(&self) -> impl Iterator<Item = DirEntry> {
        let entries = WalkDir::new(self.folder.of(self.server)).into_iter().flatten();
        entries.filter(|entry| entry.file_type().is_file())
    }
}
