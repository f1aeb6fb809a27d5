//! What an earlier release stored, with any value in one row or in the vault. Opening it runs the
//! migrations, which may refuse it but must not panic or hang.
//!
//! An input is which node (one byte), which row (two), and the value. Past the rows is the vault.

#![no_main]

use std::path::Path;
use std::sync::LazyLock;

use kinfold::store::FileStore;
use kinfold::vault::FileVault;
use kinfold_core::memory::MemoryDisk;
use kinfold_core::{
    Config, DiskError, Error, Node, Result, Row, Scope, Store, Time, Vault, VaultContents,
};
use kinfold_fuzz::Target;
use kinfold_fuzz::folders::{copy, releases};

const NOW: Time = Time::at(1_800_000_000);

static FIXTURES: LazyLock<Vec<Fixture>> = LazyLock::new(|| {
    let releases = releases();
    let homes = releases.iter().flat_map(|it| ["owner", "guardian", "relay"].map(|n| it.join(n)));
    // A relay has had no store since 0.6.0. The target `depot` takes those.
    homes
        .filter(|home| !home.join("data/mailboxes").exists())
        .map(|home| Fixture::read(&home))
        .collect()
});

kinfold_fuzz::fuzz!(Target { seeds, run });

struct Fixture {
    rows: Vec<Row>,
    /// A relay has none.
    vault: Option<Vec<u8>>,
}

fn seeds() -> Vec<Vec<u8>> {
    let seeds = FIXTURES.iter().zip(0u8..).flat_map(|(fixture, node)| {
        let values = fixture.rows.iter().map(|(_, value)| value).chain(&fixture.vault);
        values
            .zip(0u16..)
            .map(move |(value, row)| [&[node][..], &row.to_le_bytes(), value].concat())
    });
    seeds.collect()
}

fn run(input: &[u8]) {
    let Some((&[node, low, high], value)) = input.split_first_chunk() else { return };
    let fixture = &FIXTURES[usize::from(node) % FIXTURES.len()];
    let (disk, changed) = (MemoryDisk::default(), usize::from(u16::from_le_bytes([low, high])));
    let mut store = disk.store();
    for (row, (key, stored)) in fixture.rows.iter().enumerate() {
        store.put(key, if row == changed { value } else { stored }).unwrap();
    }
    store.commit().unwrap();
    if let Some(blob) = &fixture.vault {
        disk.vault().store(if changed < fixture.rows.len() { blob } else { value }).unwrap();
    }
    if let Err(Error::Disk(DiskError::Damaged(_))) = fixture.open(&disk, false) {
        drop(fixture.open(&disk, true));
    }
}

impl Fixture {
    fn read(home: &Path) -> Self {
        let (data, vault) = (copy(&home.join("data")), copy(&home.join("vault")));
        let mut store = FileStore::open(data.path(), 1 << 20).unwrap();
        let vault = match FileVault::open(vault.path()).unwrap().load().unwrap() {
            VaultContents::Current(blob) | VaultContents::Copied(blob) => Some(blob),
            VaultContents::Empty => None,
        };
        Self { rows: store.scan(&[], &[u8::MAX], usize::MAX).unwrap(), vault }
    }

    /// Opens the node, and has it read, write and go online.
    fn open(&self, disk: &MemoryDisk, repair: bool) -> Result<()> {
        let (store, config) = (disk.store(), Config::default());
        if self.vault.is_none() {
            let limits = kinfold::limits::Limits::relay();
            let relay = kinfold::RelayNode::open(MemoryDisk::default().store(), limits, NOW)?;
            relay.mailboxes().migrate_from_2(store)?;
            return relay.close();
        }
        let mut node = Node::open_phone(store, disk.vault(), config, [1; 32], NOW, repair)?;
        node.set_online(true);
        node.flush()?;
        for journal in node.journals() {
            node.status(journal)?;
            node.export_chain(journal)?;
        }
        if node.own_journal().is_some() {
            node.put(&"note".into(), b"new")?;
            for context in node.contexts()? {
                for entry in node.list(&context, "", None, 100, Scope::History)? {
                    entry.versions.iter().try_for_each(|version| node.read(version).map(drop))?;
                }
            }
        }
        node.close()
    }
}
