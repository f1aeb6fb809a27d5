//! What a layout says, and what makes it sound.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::{Move, OldRelay, Partition, Partitions, Post, Site};
use crate::limits::{LAYOUT_NAME_BYTES_MAX, LAYOUT_RELAYS_MAX, PARTITIONS};
use crate::{Cell, Contact, Error, PeerKey, Result};

/// The highest number that every reader of TOML takes.
pub(super) const NUMBER_MAX: u64 = i64::MAX as u64;

/// The contents of a layout, which may not be sound yet.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Plan {
    /// The names of the three sites.
    pub sites: Vec<String>,
    /// Each cell needs one in each site.
    pub relays: Vec<PlannedRelay>,
    /// Each partition must be in exactly one.
    pub holdings: Vec<Holding>,
    /// The partitions that are on their way to another cell.
    pub moving: Option<Move>,
    /// The last [`LAYOUT_RELAYS_MAX`] relays that have left. One that dials is shown the layout, and stops.
    pub retired: Vec<Retired>,
    /// The old relays whose mailboxes it takes over.
    #[serde(default)]
    pub imports: Vec<OldRelay>,
}

/// A relay that has been removed or replaced.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Retired {
    /// No later relay may have it.
    pub name: String,
    /// Nor this.
    pub key: PeerKey,
}

/// A [`Post`] whose site is still a name.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PlannedRelay {
    /// Lowercase letters, digits, `_` and `-`.
    pub name: String,
    /// One of [`Plan::sites`].
    pub site: String,
    /// None if it only forwards.
    pub cell: Option<Cell>,
    /// Its own key.
    pub key: PeerKey,
    /// The `host:port` at which other relays reach it.
    pub address: String,
}

/// Some partitions, and the cell that holds them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Holding {
    /// Which ones.
    pub partitions: Partitions,
    /// The only cell that confirms for them.
    pub cell: Cell,
    /// From 1. It rises when these partitions may have lost what was confirmed.
    pub generation: u64,
}

impl Plan {
    /// The plan of a new service, whose cells get equal shares of the partitions.
    pub fn even(sites: Vec<String>, relays: Vec<PlannedRelay>) -> Self {
        let cells = BTreeSet::from_iter(relays.iter().filter_map(|relay| relay.cell));
        let count = cells.len().min(PARTITIONS);
        let share = |(index, cell)| Holding {
            partitions: Partitions::part(index, count),
            cell,
            generation: 1,
        };
        let holdings = (0..count).zip(cells).map(share).collect();
        Self { sites, relays, holdings, moving: None, retired: Vec::new(), imports: Vec::new() }
    }

    /// The same for relays with these keys and addresses, in the sites `a`, `b` and `c` by turns. Each three make
    /// a cell until there are `cells`, and the rest only forward. Relay `N` is named `relay-N`.
    pub fn in_turn(cells: usize, relays: impl IntoIterator<Item = (PeerKey, String)>) -> Self {
        let sites = ["a", "b", "c"].map(String::from);
        let relay = |(index, (key, address))| PlannedRelay {
            name: format!("relay-{index}"),
            site: sites[Site::in_turn(index).index()].clone(),
            cell: Cell::try_from(index / 3).ok().filter(|cell| usize::from(*cell) < cells),
            key,
            address,
        };
        Self::even(sites.to_vec(), relays.into_iter().enumerate().map(relay).collect())
    }

    /// Returns the relays, and the place of each partition's holding.
    pub(super) fn check(&self, service: PeerKey) -> Result<(Vec<Post>, Vec<u16>)> {
        if self.sites.len() != Site::ALL.len() {
            return refuse(format!("a service has three sites, and not {}", self.sites.len()));
        }
        self.sites.iter().try_for_each(|site| check_name("site", site))?;
        check_distinct("two sites have the name", &self.sites)?;
        if self.relays.len().max(self.retired.len()).max(self.imports.len()) > LAYOUT_RELAYS_MAX {
            return refuse(format!("a service has at most {LAYOUT_RELAYS_MAX} relays"));
        }
        let relays = self.relays.iter().map(|relay| self.post(relay, service));
        let relays = relays.collect::<Result<Vec<_>>>()?;
        check_distinct("two relays have the name", relays.iter().map(|it| &it.name))?;
        check_distinct("two relays have the key", relays.iter().map(|it| it.key))?;
        let addresses = relays.iter().map(|it| it.address.to_ascii_lowercase());
        check_distinct("two relays have the address", addresses)?;
        let cells = self.check_cells(&relays)?;
        let places = self.check_holdings(&cells)?;
        self.moving.iter().try_for_each(|moving| self.check_move(moving, &cells, &places))?;
        Ok((relays, places))
    }

    fn post(&self, relay: &PlannedRelay, service: PeerKey) -> Result<Post> {
        let PlannedRelay { name, site, cell, key, address } = relay.clone();
        check_name("relay", &name)?;
        let Some(site) = self.sites.iter().position(|it| *it == site).map(Site::in_turn) else {
            let sites = self.sites.join(", ");
            return refuse(format!("relay {name} is in {site:?}, but the sites are {sites}"));
        };
        if key == service {
            return refuse(format!("relay {name} has the service's key, and needs its own"));
        }
        let contact = Contact { key, address: Some(address.clone()) };
        let is_one = contact.addresses().eq([address.as_str()]);
        if !is_one || !contact.is_dialable() || contact.address_of_nowhere().is_some() {
            return refuse(format!(
                "relay {name} needs one host:port at which other relays reach it, and not {address:?}"
            ));
        }
        Ok(Post { name, site, cell, key, address })
    }

    fn check_cells(&self, relays: &[Post]) -> Result<BTreeSet<Cell>> {
        let mut cells = BTreeMap::<Cell, [Option<&str>; 3]>::new();
        for (relay, cell) in relays.iter().filter_map(|relay| Some((relay, relay.cell?))) {
            let (name, index) = (&relay.name, relay.site.index());
            if let Some(other) = cells.entry(cell).or_default()[index].replace(name) {
                let site = &self.sites[index];
                return refuse(format!("cell {cell} has both {other} and {name} in site {site}"));
            }
        }
        for (cell, names) in &cells {
            if let Some((_, site)) = names.iter().zip(&self.sites).find(|it| it.0.is_none()) {
                return refuse(format!("cell {cell} has no relay in site {site}"));
            }
        }
        if cells.is_empty() {
            return refuse(
                "a service needs a cell: one relay in each site, with one `cell`".into(),
            );
        }
        Ok(cells.into_keys().collect())
    }

    fn check_holdings(&self, cells: &BTreeSet<Cell>) -> Result<Vec<u16>> {
        let mut places = vec![None; PARTITIONS];
        // Each holding fills a place, so the loop ends before the count can overflow.
        for (place, Holding { partitions, cell, generation }) in (0..).zip(&self.holdings) {
            if !cells.contains(cell) {
                return refuse(format!("cell {cell} holds {partitions}, but has no relays"));
            }
            if !(1..=NUMBER_MAX).contains(generation) {
                return refuse(format!("the generation of {partitions} must be from 1 to 2^63"));
            }
            let mut each = partitions.iter();
            if let Some(twice) = each.find(|it| places[it.index()].replace(place).is_some()) {
                return refuse(format!("partition {twice} is held twice"));
            }
        }
        let unheld = |partition| Error::Invalid(format!("no cell holds partition {partition}"));
        Partition::all().map(|it| places[it.index()].ok_or_else(|| unheld(it))).collect()
    }

    fn check_move(&self, moving: &Move, cells: &BTreeSet<Cell>, places: &[u16]) -> Result<()> {
        if let Some(cell) = [moving.from, moving.to].iter().find(|cell| !cells.contains(cell)) {
            return refuse(format!("cell {cell} takes part in a move, but has no relays"));
        }
        let holder = |it: Partition| self.holdings[usize::from(places[it.index()])].cell;
        let mut going = moving.partitions.iter().flat_map(|some| some.iter());
        let is_sound = moving.from != moving.to
            && (1..=PARTITIONS).contains(&moving.partitions.len())
            && going.all(|partition| holder(partition) == moving.holder());
        if is_sound {
            Ok(())
        } else {
            refuse(format!("the holdings do not go with a move of {moving}"))
        }
    }
}

pub(super) fn refuse<T>(why: String) -> Result<T> {
    Err(Error::Invalid(why))
}

/// A name becomes a folder's and a metric's label.
fn check_name(what: &str, name: &str) -> Result<()> {
    let is_plain = |byte: u8| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'_' | b'-');
    if name.bytes().all(is_plain) && (1..=LAYOUT_NAME_BYTES_MAX).contains(&name.len()) {
        return Ok(());
    }
    refuse(format!(
        "a {what}'s name is 1 to {LAYOUT_NAME_BYTES_MAX} lowercase letters, digits, `_` or `-`, and not {name:?}"
    ))
}

fn check_distinct<T: Ord + std::fmt::Display>(
    complaint: &str,
    values: impl IntoIterator<Item = T>,
) -> Result<()> {
    let mut seen = BTreeSet::new();
    match values.into_iter().find_map(|value| seen.replace(value)) {
        Some(value) => refuse(format!("{complaint} {value}")),
        None => Ok(()),
    }
}
