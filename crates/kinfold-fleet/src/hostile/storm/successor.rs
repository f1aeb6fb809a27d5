//! A successor shows exactly the firm values of its former identity, lists the others as orphans, and
//! changes nothing there (R20).
//!
//! It is made on a copy of a device's disk, so it meets every state that the storm leaves.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, ensure};
use kinfold_core::memory::MemoryDisk;
use kinfold_core::{Error, JournalId, Key, Node, SaveState, Scope, Version};

use crate::hostile::renames::OldNames;
use crate::hostile::truth;

type Values = Vec<Vec<u8>>;

/// What a device has of one key, in the former journal and then in the successor.
#[derive(Default)]
struct Compared {
    /// The values that show and are settled or the device's own pending ones, and those that are not.
    firm: Values,
    open: Values,
    /// These two are missing if the device can read only stale data.
    settled: Option<Values>,
    own_pending: Option<Values>,
    /// The values in the history that are not acknowledged.
    unsettled: Values,
    shown: Values,
    /// A delete has no value.
    orphans: Vec<Option<Vec<u8>>>,
}

/// Says whether the phone on `disk` could make one.
pub(super) fn copies_all(
    disk: &MemoryDisk,
    journal: JournalId,
    old_names: Option<&OldNames>,
) -> Result<bool> {
    let tried = truth::read(disk, |node| {
        let (mut keys, status) = (read_former(node)?, node.status(journal)?);
        let before = (node.fact_ids(journal)?, status.epoch);
        Ok(node.succeed(true).and_then(|_| {
            read_successor(node, &mut keys)?;
            let after = (node.fact_ids(journal)?, node.status(journal)?.epoch);
            Ok((keys, status.pending_facts > 0, before == after))
        }))
    });
    let (keys, has_pending, is_unchanged) = match tried {
        None | Some(Err(Error::Refused(_) | Error::Busy(_))) => return Ok(false),
        Some(tried) => tried.context("R20: a successor cannot be made")?,
    };
    // A rename's delete that a firm write has followed is no orphan, so only its new name tells of it.
    let orphaned = keys.iter().filter(|(_, it)| !it.orphans.is_empty());
    let renamed = BTreeSet::from_iter(orphaned.filter_map(|(key, _)| old_names?.get(key)));
    for (key, compared) in keys {
        compared
            .check(has_pending, renamed.contains(&key))
            .with_context(|| format!("R20: a successor's {key:?} with {}", compared.lengths()))?;
    }
    ensure!(is_unchanged, "R20: making a successor has changed the former journal");
    Ok(true)
}

impl Compared {
    fn lengths(&self) -> String {
        let [firm, open, shown] =
            [&self.firm, &self.open, &self.shown].map(|it| Vec::from_iter(it.iter().map(Vec::len)));
        let orphans = Vec::from_iter(self.orphans.iter().map(|it| it.as_ref().map(Vec::len)));
        format!("lengths {shown:?} and orphans {orphans:?}, of {firm:?} firm and {open:?} not")
    }

    /// No read shows whether one of the device's own pending writes is a delete of this key.
    fn check(&self, has_pending: bool, may_be_renamed: bool) -> Result<()> {
        let mut firm = self.firm.iter().peekable();
        let uncovered =
            Vec::from_iter(self.shown.iter().filter(|it| firm.next_if_eq(it).is_none()));
        ensure!(firm.next().is_none(), "lacks a firm value, or has them in another order");
        let is_orphan = |value| self.orphans.iter().flatten().any(|it| it == value);
        ensure!(self.open.iter().all(is_orphan), "lacks the orphan of a value that is not firm");
        ensure!(
            uncovered.is_empty() || !self.orphans.is_empty() || may_be_renamed,
            "shows a replaced value, and no orphan has replaced it"
        );
        let (Some(settled), Some(own)) = (&self.settled, &self.own_pending) else { return Ok(()) };
        let is_firm = |value: &&Vec<u8>| settled.contains(value) || own.contains(value);
        ensure!(uncovered.iter().all(is_firm), "shows a value that is not firm");
        let is_open = |value| self.unsettled.contains(value);
        ensure!(self.orphans.iter().flatten().all(is_open), "lists a settled value as an orphan");
        ensure!(has_pending || self.shown == *settled, "has other values than the settled ones");
        Ok(())
    }
}

/// Stale reads also give what is parked behind damage.
fn read_former(node: &mut Node) -> kinfold_core::Result<BTreeMap<Key, Compared>> {
    let (phone, mut keys) = (node.card()?.contact.key, BTreeMap::<Key, Compared>::new());
    let is_own_pending = |it: &Version| it.state == SaveState::Pending && it.device == phone;
    for entry in node.list_stale(None, usize::MAX)? {
        let compared = keys.entry(entry.key).or_default();
        for version in &entry.versions {
            let is_firm = version.state == SaveState::Acknowledged || is_own_pending(version);
            if is_firm { &mut compared.firm } else { &mut compared.open }
                .push(value(node, version)?);
        }
    }
    let Ok(in_history) = keys_in_history(node) else { return Ok(keys) };
    for key in in_history {
        let mut own = node.get(&key, Scope::History)?;
        own.retain(|it| it.state != SaveState::Acknowledged);
        let unsettled = values(node, &own)?;
        own.retain(is_own_pending);
        let settled = node.get(&key, Scope::Settled)?;
        let compared = keys.entry(key).or_default();
        compared.settled = Some(values(node, &settled)?);
        compared.own_pending = Some(values(node, &own)?);
        compared.unsettled = unsettled;
    }
    Ok(keys)
}

fn read_successor(node: &mut Node, keys: &mut BTreeMap<Key, Compared>) -> kinfold_core::Result<()> {
    for entry in node.list_stale(None, usize::MAX)? {
        keys.entry(entry.key).or_default().shown = values(node, &entry.versions)?;
    }
    for orphan in node.orphans(None, usize::MAX)? {
        let history = node.get(&orphan.key, Scope::History)?;
        let put = history.iter().find(|it| it.save == orphan.save);
        let value = put.map(|it| value(node, it)).transpose()?;
        keys.entry(orphan.key).or_default().orphans.push(value);
    }
    Ok(())
}

fn keys_in_history(node: &mut Node) -> kinfold_core::Result<BTreeSet<Key>> {
    let mut keys = BTreeSet::new();
    for context in node.contexts_within(Scope::History)? {
        let entries = node.list(&context, "", None, usize::MAX, Scope::History)?;
        keys.extend(entries.into_iter().map(|it| it.key));
    }
    Ok(keys)
}

fn values(node: &mut Node, versions: &[Version]) -> kinfold_core::Result<Values> {
    versions.iter().map(|it| value(node, it)).collect()
}

fn value(node: &mut Node, version: &Version) -> kinfold_core::Result<Vec<u8>> {
    let chunks = (0..).map_while(|index| node.read_stale(version, index).transpose());
    chunks.collect::<kinfold_core::Result<Vec<_>>>().map(|chunks| chunks.concat())
}
