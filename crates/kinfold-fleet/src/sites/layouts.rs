//! Changing the layout of a service of twins while it runs.

use std::collections::BTreeSet;
use std::fs;
use std::path::PathBuf;
use std::thread::JoinHandle;
use std::time::Duration;

use anyhow::Context;
use kinfold::Cell;
use kinfold::cells::{Description, Operator};
use kinfold::layout::Goal;
use tokio::sync::oneshot;

use super::{Server, Service, State};

/// Between two runs of a command that fails, as one does while a site is away.
const RETRY: Duration = Duration::from_millis(500);

/// A `service balance` that is run until it succeeds. Dropping this kills it.
pub struct Balancing {
    thread: JoinHandle<()>,
    _alive: oneshot::Sender<()>,
}

impl Balancing {
    /// Returns once it has succeeded.
    pub fn wait(self) {
        self.thread.join().ok();
    }
}

impl Service {
    /// The file for `kinfold service --config`.
    pub fn description_file(&self) -> PathBuf {
        self.folder.description()
    }

    /// Begins to give the first `count` cells equal shares of the partitions, and any others none.
    pub fn balance_over(&self, count: Cell) -> anyhow::Result<Balancing> {
        let operator = Operator::load(&self.description_file())?.context("it has no layout")?;
        let goal = Goal::Balance(operator.layout().cells().split_off(&count));
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let (_alive, killed) = oneshot::channel();
        let run = async move || {
            while let Err(error) = operator.carry_out(goal.clone(), |_| {}).await {
                eprintln!("balancing again: {error}");
                tokio::time::sleep(RETRY).await;
            }
        };
        let thread = std::thread::spawn(move || {
            runtime.block_on(async {
                tokio::select! {
                    () = run() => {}
                    _ = killed => {}
                }
            })
        });
        Ok(Balancing { thread, _alive })
    }

    /// Destroys the relays with these indices, and starts new ones at their addresses, under new names and keys.
    pub fn replace(&self, indices: &[usize], lost: BTreeSet<Cell>) -> anyhow::Result<()> {
        let relays = Vec::from_iter(indices.iter().copied().map(Server::Relay));
        self.empty(&relays)?;
        let mut description = Description::load(&self.description_file())?;
        indices.iter().for_each(|index| description.relays[*index].name += "n");
        description.save(&self.description_file())?;
        description.init_after_loss(self.folder.path(), lost, |_| {})?;
        for index in indices {
            for entry in fs::read_dir(self.folder.path().join(&description.relays[*index].name))? {
                let entry = entry?;
                fs::rename(
                    entry.path(),
                    self.folder(Server::Relay(*index)).join(entry.file_name()),
                )?;
            }
        }
        self.set(&relays, State::Up)
    }
}
