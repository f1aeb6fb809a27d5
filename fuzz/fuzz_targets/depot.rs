//! Damage to the files of a relay's depot, as each release wrote it and this one has added to it.
//! A mailbox is then as one of its commits left it, or reports the damage and can be forgotten.
//!
//! The first byte of an input picks the release.

#![no_main]

use std::path::Path;

use kinfold::store::FileDepot;
use kinfold_core::{Bin, Depot, DiskError, JournalId, Row};
use kinfold_fuzz::Target;
use kinfold_fuzz::folders::{copy, damage, edits, releases};

const OWN: JournalId = JournalId([1; 32]);
const ROUNDS: u8 = 8;

kinfold_fuzz::fuzz!(Target { seeds, run: |input| run(input).expect("damage stops the depot") });

fn seeds() -> Vec<Vec<u8>> {
    itertools::iproduct!(0..6, edits()).map(|(first, edit)| [vec![first], edit].concat()).collect()
}

fn run(input: &[u8]) -> Result<(), DiskError> {
    let Some((first, edits)) = input.split_first() else { return Ok(()) };
    let mut depots = Vec::from_iter(releases().iter().map(|it| it.join("relay/data/mailboxes")));
    depots.retain(|folder| folder.exists());
    let folder = copy(&depots[usize::from(first / 2) % depots.len()]);
    if first % 2 == 1 {
        write(folder.path())?;
    }
    damage(&[folder.path()], edits);
    let depot = FileDepot::open(folder.path())?;
    depot.prepare(None)?;
    let mut last = None;
    while let Some(id) = depot.next_mailbox(last)? {
        let bin = Bin::Mailbox(id);
        match depot.open(bin).and_then(|mut store| store.scan(&[], &[u8::MAX], usize::MAX)) {
            Ok(read) => assert!(id != OWN || (1..=ROUNDS).any(|round| read == rows(round))),
            Err(DiskError::Damaged(_)) => depot.forget(bin)?,
            Err(other) => return Err(other),
        }
        last = Some(id);
    }
    depot.tidy()?;
    drop(depot);
    write(folder.path())
}

fn rows(round: u8) -> Vec<Row> {
    (0..round).map(|key| (vec![key], [vec![key; 300], vec![round]].concat())).collect()
}

fn write(folder: &Path) -> Result<(), DiskError> {
    let depot = FileDepot::open(folder)?;
    depot.prepare(None)?;
    for round in 1..=ROUNDS {
        let mut store = depot.open(Bin::Mailbox(OWN))?;
        rows(round).iter().try_for_each(|(key, value)| store.put(key, value))?;
        store.commit()?;
    }
    depot.sync()
}
