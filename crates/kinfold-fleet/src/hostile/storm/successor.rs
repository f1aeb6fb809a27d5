//! A successor has every value of its former identity, and changes nothing there (R20).
//!
//! It is made on a copy of a device's disk, so it meets every state that the storm leaves.

use anyhow::{Context, Result, ensure};
use kinfold_core::memory::MemoryDisk;
use kinfold_core::{Error, JournalId, Key, Node};

use crate::hostile::truth;

/// Each key with its values in their order.
type Values = Vec<(Key, Vec<Vec<u8>>)>;

/// Says whether the phone on `disk` could make one.
pub(super) fn copies_all(disk: &MemoryDisk, journal: JournalId) -> Result<bool> {
    let tried = truth::read(disk, |node| {
        let before = (values(node)?, node.fact_ids(journal)?, node.status(journal)?.epoch);
        Ok(node.succeed(true).and_then(|_| {
            let after = (values(node)?, node.fact_ids(journal)?, node.status(journal)?.epoch);
            Ok((before, after))
        }))
    });
    let (before, after) = match tried {
        None | Some(Err(Error::Refused(_) | Error::Busy(_))) => return Ok(false),
        Some(tried) => tried.context("R20: a successor cannot be made")?,
    };
    let differs = before.0.iter().zip(&after.0).find(|(old, new)| old != new);
    let differs = differs.map(|((key, _), _)| key);
    ensure!(before.0 == after.0, "R20: a successor has other values, first at {differs:?}");
    ensure!(before == after, "R20: making a successor has changed the former journal");
    Ok(true)
}

/// Stale reads also give what is parked behind damage.
fn values(node: &mut Node) -> kinfold_core::Result<Values> {
    let mut all = Values::new();
    for entry in node.list_stale(None, usize::MAX)? {
        let values = entry.versions.iter().map(|version| {
            let chunks = (0..).map_while(|index| node.read_stale(version, index).transpose());
            chunks.collect::<kinfold_core::Result<Vec<_>>>().map(|chunks| chunks.concat())
        });
        let values = values.collect::<kinfold_core::Result<Vec<_>>>()?;
        all.push((entry.key, values));
    }
    Ok(all)
}
