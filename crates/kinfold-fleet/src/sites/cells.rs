//! A service's relays: `kinfold relay`, with the folders that `kinfold service init` makes.

use std::fs;
use std::path::Path;

use itertools::Itertools;
use kinfold::cells::{Description, LocalRelay, SETTINGS, merge_settings};

use super::folder::Folder;
use super::recipe::Recipe;
use super::{Layout, Plan, Server, Service, State, family, seaweed};
use crate::run::folder::remove;
use crate::run::snapshot::LOG;

/// It opens the bucket. As a key, it outlasts an emptied disk.
const BUCKET_KEY: &str = "bucket.key";

/// Describes a service in `folder`, and has `init` make a folder there for each relay.
pub(super) fn lay_out(
    folder: &Folder,
    layout: &Layout,
    secret: &str,
    plan: &Plan,
) -> anyhow::Result<()> {
    let ports = |index| LocalRelay {
        listen: layout.relay(index),
        metrics: Some(layout.metrics(index)),
        relays_listen: layout.twins(index).inner,
        address: layout.twins(index).outer,
    };
    let mut description = Description::local(plan.cells, (0..plan.relays).map(ports));
    let name = seaweed::NAME;
    if plan.bucket {
        let url = format!("http://{}/{name}", layout.bucket_gate().outer);
        description.settings =
            toml::toml! { bucket = { url = url, credentials_file = BUCKET_KEY } };
    }
    merge_settings(&mut description.settings, plan.relay_settings.clone());
    description.init(folder.path())?;
    for index in (0..plan.relays).filter(|_| plan.bucket) {
        let text = format!("AWS_ACCESS_KEY_ID={name}\nAWS_SECRET_ACCESS_KEY={secret}\n");
        fs::write(folder.of(Server::Relay(index)).join(BUCKET_KEY), text)?;
    }
    Ok(description.save(&folder.description())?)
}

/// Leaves a relay that is not running only its keys, its settings and its layout.
pub(super) fn empty(folder: &Path) -> anyhow::Result<()> {
    for entry in fs::read_dir(folder)? {
        let path = entry?.path();
        let is_given = path.extension().is_some_and(|it| it == "key" || it == "toml");
        if path.is_dir() {
            remove(&path)?;
        } else if !is_given && !path.ends_with(LOG) {
            fs::remove_file(&path)?;
        }
    }
    Ok(())
}

impl Service {
    /// Kills relays, and leaves each only its keys, its settings and its layout.
    pub fn empty(&self, relays: &[Server]) -> anyhow::Result<()> {
        self.set(relays, State::Down)?;
        relays.iter().try_for_each(|relay| empty(&self.folder(*relay)))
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
    pub(super) fn of_relay(kinfold: &Path) -> Self {
        let mut recipe = Self::new(&format!("relay --config {SETTINGS}"), Vec::new());
        recipe.words.insert(0, kinfold.display().to_string());
        recipe
    }
}
