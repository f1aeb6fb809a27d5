//! What an operator writes about a service: its sites, its relays and their settings.

use std::net::SocketAddr;
use std::path::Path;

use kinfold_core::layout::{Plan, PlannedRelay};
use kinfold_core::{Cell, PeerKey};
use serde::{Deserialize, Serialize};
use toml::{Table, Value};

use super::SETTINGS;
use crate::{BucketOptions, RelayOptions, Result, files};

/// The file from which [`init`](Self::init) makes a service.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Description {
    /// The names of the three sites.
    pub sites: Vec<String>,
    /// What all relays have in their settings. Relative paths start from each relay's own folder.
    #[serde(default, skip_serializing_if = "Table::is_empty")]
    pub settings: Table,
    /// Each cell needs one in each site.
    pub relays: Vec<DescribedRelay>,
}

/// One relay of a [`Description`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DescribedRelay {
    /// Lowercase letters, digits, `_` and `-`. Its folder gets this name.
    pub name: String,
    /// One of the description's sites.
    pub site: String,
    /// None if it only forwards.
    pub cell: Option<Cell>,
    /// The `host:port` at which other relays reach it.
    pub address: String,
    /// Settings that take the place of those which all relays have.
    #[serde(default, skip_serializing_if = "Table::is_empty")]
    pub settings: Table,
}

/// The ports of a relay on this machine.
#[derive(Clone, Copy, Debug)]
pub struct LocalRelay {
    /// Where it listens for phones.
    pub listen: SocketAddr,
    /// Where it serves `/metrics` and `/health`.
    pub metrics: Option<SocketAddr>,
    /// Where it listens for other relays.
    pub relays_listen: SocketAddr,
    /// Where they dial it, which differs if something forwards in between.
    pub address: SocketAddr,
}

impl Description {
    /// Reads a TOML file.
    pub fn load(path: &Path) -> Result<Self> {
        files::read_toml(path)
    }

    /// Whether the file is meant as a description, and not as a relay's settings.
    pub fn is_in(path: &Path) -> Result<bool> {
        let table: Table = files::read_toml(path)?;
        let first_relay = table.get("relays").and_then(|relays| relays.get(0));
        Ok(table.contains_key("sites") || first_relay.is_some_and(Value::is_table))
    }

    /// Writes it as a TOML file, atomically.
    pub fn save(&self, path: &Path) -> Result<()> {
        files::replace(path, &files::to_toml(self)?)
    }

    /// A service on one machine, whose relays are named and placed as by [`Plan::in_turn`].
    pub fn local(cells: usize, relays: impl IntoIterator<Item = LocalRelay>) -> Self {
        let relays = Vec::from_iter(relays);
        let addresses = relays.iter().map(|it| (PeerKey::default(), it.address.to_string()));
        let plan = Plan::in_turn(cells, addresses);
        let describe = |(planned, ports): (PlannedRelay, LocalRelay)| {
            let entry = |name: &str, at: SocketAddr| (name.to_owned(), Value::from(at.to_string()));
            let mut settings = Table::from_iter([entry("listen", ports.listen)]);
            settings.extend(ports.metrics.map(|at| entry("metrics", at)));
            let cells = Table::from_iter([entry("listen", ports.relays_listen)]);
            settings.insert("cells".into(), cells.into());
            let PlannedRelay { name, site, cell, address, .. } = planned;
            DescribedRelay { name, site, cell, address, settings }
        };
        let relays = plan.relays.into_iter().zip(relays).map(describe).collect();
        Self { sites: plan.sites, settings: Table::new(), relays }
    }

    /// The bucket of its first relay, if it was read from `path`.
    pub(super) fn bucket(&self, path: &Path) -> Result<Option<BucketOptions>> {
        let Some(relay) = self.relays.first() else { return Ok(None) };
        let mut table = self.settings.clone();
        merge_settings(&mut table, relay.settings.clone());
        table.retain(|key, _| key == "bucket");
        let settings = path.with_file_name(&relay.name).join(SETTINGS);
        Ok(RelayOptions::parse(&settings, &files::to_toml(&table)?)?.bucket)
    }

    /// The plan of a new service whose relays have these own keys.
    pub(super) fn plan(&self, keys: impl IntoIterator<Item = PeerKey>) -> Plan {
        let planned = |(relay, key): (&DescribedRelay, PeerKey)| {
            let DescribedRelay { name, site, cell, address, .. } = relay.clone();
            PlannedRelay { name, site, cell, key, address }
        };
        Plan::even(self.sites.clone(), self.relays.iter().zip(keys).map(planned).collect())
    }
}

/// Lays `settings` over `table`. Tables that both have are merged likewise.
pub fn merge_settings(table: &mut Table, settings: Table) {
    for (key, value) in settings {
        match (table.get_mut(&key), value) {
            (Some(Value::Table(inner)), Value::Table(value)) => merge_settings(inner, value),
            (_, value) => drop(table.insert(key, value)),
        }
    }
}
