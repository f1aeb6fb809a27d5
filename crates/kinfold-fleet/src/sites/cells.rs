//! A service of twins: `kinfold relay` alone, with the folders that `kinfold service init` makes.

use std::fs;

use itertools::Itertools;
use kinfold::cells::{Description, LocalRelay, SETTINGS};

use super::recipe::Recipe;
use super::{Server, Service, State, family};
use crate::relaying::site_of;
use crate::run::folder::remove;
use crate::run::snapshot::LOG;

impl Service {
    /// Lays the relays out, starts them, and waits until all are healthy.
    pub(super) fn start_twins(&self, cells: usize, relays: usize) -> anyhow::Result<()> {
        let layout = &self.layout;
        let ports = |index| LocalRelay {
            listen: layout.relay(index),
            metrics: Some(layout.metrics(index)),
            relays_listen: layout.twins(index).inner,
            address: layout.twins(index).outer,
        };
        let mut description = Description::local(cells, (0..relays).map(ports));
        description.settings = self.relay_settings.clone();
        description.init(self.folder.path())?;
        description.save(&self.description_file())?;
        for index in 0..relays {
            let (relay, door) = (Server::Relay(index), layout.door(site_of(index)));
            self.add(relay, Recipe::of_relay(&self.kinfold, Vec::new()), &[layout.twins(index)])?;
            self.network.lead(door, relay, layout.relay(index));
        }
        self.set(&self.servers(|_| true), State::Up)?;
        (0..relays).try_for_each(|index| self.await_relay(index))
    }

    /// Kills relays, and leaves each only its keys, its settings and its layout.
    pub fn empty(&self, relays: &[Server]) -> anyhow::Result<()> {
        self.set(relays, State::Down)?;
        for relay in relays {
            for entry in fs::read_dir(self.folder(*relay))? {
                let path = entry?.path();
                let is_given = path.extension().is_some_and(|it| it == "key" || it == "toml");
                if path.is_dir() {
                    remove(&path)?;
                } else if !is_given && !path.ends_with(LOG) {
                    fs::remove_file(&path)?;
                }
            }
        }
        Ok(())
    }

    /// Copies the disks of a site's relays, which stand still meanwhile.
    pub fn snapshot_site(&self, site: usize) -> anyhow::Result<()> {
        let relays = self.servers(|it| it.site() == Some(site));
        self.each::<_, ()>(&relays, |_, slot| {
            family::descend(slot.warden.id(), &mut family::freeze);
            slot.snapshot.take()
        })?;
        let running = relays.into_iter().map(|it| (it, self.state(it))).collect_vec();
        let mut running = running.into_iter().filter(|(_, state)| state.is_running());
        running.try_for_each(|(relay, state)| self.set(&[relay], state))
    }

    /// Starts a site again on its newest snapshot.
    pub fn put_site_back(&self, site: usize) -> anyhow::Result<()> {
        let relays = self.servers(|it| it.site() == Some(site));
        self.set(&relays, State::Down)?;
        self.each::<_, ()>(&relays, |_, slot| slot.snapshot.put_back())?;
        self.set(&relays, State::Up)
    }

    /// Has the packets that one relay sends to another lost, or ends that.
    pub fn set_parted(&self, from: Server, to: Server, is_parted: bool) -> anyhow::Result<()> {
        Ok(self.network.set_parted(from, to, is_parted)?)
    }
}

impl Recipe {
    /// `kinfold relay`, with the settings in its folder.
    pub(super) fn of_relay(kinfold: &std::path::Path, files: Vec<(&str, String)>) -> Self {
        let mut recipe = Self::new(&format!("relay --config {SETTINGS}"), files);
        recipe.words.insert(0, kinfold.display().to_string());
        Self { keeps_root: true, ..recipe }
    }
}
