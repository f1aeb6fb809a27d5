//! Ground truth: what a phone would find on its disk if the power failed now.
//!
//! It is read by opening a node on a copy, so it owes nothing to what the running node believes.
//! Rot that the phone has not noticed is left out: it counts against the fault budget instead.

use std::collections::BTreeSet;

use kinfold_core::memory::MemoryDisk;
use kinfold_core::tap::{self, Said, StoredRun};
use kinfold_core::{
    Bin, Config, Depot, FactId, JournalId, Node, Result, Scope, Status, StoreDepot, Time, Version,
};

/// The facts of `journal` that are durable on `disk`.
pub(super) fn facts(disk: &MemoryDisk, journal: JournalId) -> BTreeSet<FactId> {
    read(disk, |node| node.fact_ids(journal)).into_iter().flatten().collect()
}

/// The durable status of `journal`, if `disk` has one.
pub(super) fn status(disk: &MemoryDisk, journal: JournalId) -> Option<Status> {
    read(disk, |node| node.status(journal))
}

/// The closings of `epoch` that are durable on `disk`.
pub(super) fn closings(disk: &MemoryDisk, journal: JournalId, epoch: u64) -> Vec<Said> {
    read(disk, |node| tap::stored_closings(node, journal, epoch)).unwrap_or_default()
}

/// What is durable on a phone or a relay.
pub(super) struct Holdings {
    pub(super) facts: BTreeSet<FactId>,
    /// How many guardians' closings it has of the epoch that was asked about.
    pub(super) closings: usize,
}

/// Reads the data folder alone, as a phone's and then as a relay's.
pub(super) fn holdings(disk: &MemoryDisk, journal: JournalId, epoch: u64) -> Holdings {
    let copy = disk.snapshot().without_rot().to_disk();
    let bin = StoreDepot::new(copy.store()).and_then(|depot| depot.open(Bin::Mailbox(journal)));
    let stores = [Some(copy.store()), bin.ok()].into_iter().flatten();
    let mut held = Holdings { facts: BTreeSet::new(), closings: 0 };
    for (facts, closings) in stores.filter_map(|store| tap::stored(store, journal, epoch).ok()) {
        held.facts.extend(facts);
        held.closings += closings;
    }
    held
}

/// What all facts on a phone's `disk` weigh. Its status leaves orphans out.
pub(super) fn fact_bytes(disk: &MemoryDisk, journal: JournalId) -> u64 {
    read(disk, |node| tap::fact_bytes(node, journal)).unwrap_or(0)
}

/// The values of `key` in `scope` that are durable on `disk`.
pub(super) fn versions(disk: &MemoryDisk, key: &str, scope: Scope) -> Vec<Version> {
    read(disk, |node| node.get(&key.into(), scope)).unwrap_or_default()
}

/// The facts whose last sound copy on `disk` was the row `key`, which has rotted.
pub(super) fn facts_lost_with(disk: &MemoryDisk, journal: JournalId, key: &[u8]) -> Vec<FactId> {
    let (sound, all) = (disk.snapshot(), disk.snapshot().without_rot());
    let runs = all.rows().filter_map(|(first, row)| {
        let copies = [first.to_vec(), tap::second_copy_key(journal, first, row)?];
        let is_among = |key: &[u8]| copies.iter().any(|copy| copy == key);
        let is_lost = is_among(key) && !sound.rows().any(|(key, _)| is_among(key));
        tap::run_in_row(first, row).filter(|_| is_lost)
    });
    runs.flat_map(|run| run.facts).collect()
}

/// The runs on a phone's `disk`.
pub(super) fn runs(disk: &MemoryDisk) -> Vec<StoredRun> {
    let rows = disk.snapshot().without_rot();
    rows.rows().filter_map(|(key, row)| tap::run_in_row(key, row)).collect()
}

/// The one that holds `fact`.
pub(super) fn run_of(disk: &MemoryDisk, fact: FactId) -> Option<StoredRun> {
    runs(disk).into_iter().find(|it| it.facts.contains(&fact))
}

/// The bytes of the rows on a relay's `disk`, with those that it has not synced.
pub(super) fn relay_bytes(disk: &MemoryDisk) -> u64 {
    let (rows, bytes) = disk.size();
    (bytes - rows * StoreDepot::PREFIX_BYTES) as u64
}

/// Makes a call on a node that is opened on a copy of `disk`.
pub(super) fn read<T>(disk: &MemoryDisk, read: impl FnOnce(&mut Node) -> Result<T>) -> Option<T> {
    let (copy, config, now) =
        (disk.snapshot().without_rot().to_disk(), Config::default(), Time::default());
    let node = Node::open_phone(copy.store(), copy.vault(), config, [0; 32], now, false);
    node.and_then(|mut node| read(&mut node)).ok()
}
