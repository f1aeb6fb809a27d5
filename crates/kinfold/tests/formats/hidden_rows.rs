//! The rows that 0.7.0 kept under another table's number get their own, all in one commit.

use std::collections::BTreeMap;

use kinfold::store::{FileDepot, FileStore};
use kinfold::vault::FileVault;
use kinfold_core::memory::{Fault, MemoryDisk, Point, Snapshot};
use kinfold_core::{
    Bin, Config, Depot, DiskError, Error, Node, Row, Situation, Store, Vault, VaultContents,
};

use crate::nodes::{NOW, Opening, exchange, open, open_relay};
use crate::{copy_of, fixtures};

/// A row's table in 0.7.0, the rest of its key there, and its table today.
const MOVES: [(u8, &[u8], u8); 10] = [
    (1, &[0], 47),
    (31, b"gaps", 32),
    (31, b"idle", 36),
    (31, b"needed", 80),
    (31, b"placing", 33),
    (31, b"settled", 81),
    (44, b"empty", 48),
    (60, b"pending", 64),
    (71, &[0; 8], 75),
    (71, &[0, 0, 0, 0, 0, 0, 0, 1], 76),
];

/// Values, by today's table.
type Found = BTreeMap<u8, Vec<u8>>;

/// Those of `rows` that are still hidden, and those that have their tables.
fn sort(rows: Vec<Row>) -> [Found; 2] {
    let [mut hidden, mut moved] = [Found::new(), Found::new()];
    for (key, value) in rows {
        for (old, rest, new) in MOVES {
            if key[5] == old && key[6..] == *rest {
                hidden.insert(new, value.clone());
            } else if key[5..] == [new] {
                moved.insert(new, value.clone());
            }
        }
    }
    [hidden, moved]
}

fn durable(disk: &MemoryDisk) -> Vec<Row> {
    disk.snapshot().rows().map(|(key, value)| (key.into(), value.into())).collect()
}

/// A phone of 0.7.0, with each such row that its fixture lacks added.
fn phone_of_0_7_0(name: &str) -> Snapshot {
    let (home, disk) = (copy_of(&fixtures().join("0.7.0").join(name)), MemoryDisk::default());
    let mut store = disk.store();
    store.put(b"\0\0\0\0\0\x2cempty", &[0]).unwrap();
    store.put(b"\0\0\0\0\x01\x3cpending", &[0, 1]).unwrap();
    store.put(b"\0\0\0\0\x01\x47\0\0\0\0\0\0\0\x01", &[1]).unwrap();
    let mut files = FileStore::open(&home.path().join("data"), 1 << 20).unwrap();
    for (key, value) in files.scan(&[], &[u8::MAX], usize::MAX).unwrap() {
        store.put(&key, &value).unwrap();
    }
    store.commit().unwrap();
    let contents = FileVault::open(&home.path().join("vault")).unwrap().load().unwrap();
    let VaultContents::Copied(blob) = contents else { panic!("a fixture is a copy") };
    disk.vault().store(&blob).unwrap();
    disk.snapshot()
}

fn open_on(disk: &MemoryDisk, vault: &MemoryDisk, repair: bool) -> Result<Node, Error> {
    Node::open_phone(disk.store(), vault.vault(), Config::default(), [1; 32], NOW, repair)
}

/// Opens the phone, and makes some change.
fn upgrade(disk: &MemoryDisk, repair: bool) -> Result<(), Error> {
    let mut phone = open_on(disk, disk, repair)?;
    phone.pack(b"luggage").and_then(|()| phone.close())
}

#[test]
fn a_phones_rows_move_with_the_version_wherever_a_crash_strikes() {
    for (name, lands) in
        [("owner", false), ("owner", true), ("guardian", false), ("guardian", true)]
    {
        let old = phone_of_0_7_0(name);
        let [all, _] = sort(durable(&old.to_disk()));
        assert!(all.len() >= 4, "{all:?}");
        for after in 0.. {
            let (disk, error) = (old.to_disk(), DiskError::Failed("the power is off".into()));
            disk.set_fault(Some(Fault { point: Point::Write, after, error, lands }));
            let has_crashed = upgrade(&disk, false).is_err();
            let rows = durable(&disk);
            match rows[0].1[..] {
                [3] => assert_eq!(sort(rows), [all.clone(), Found::new()]),
                _ => assert_eq!(sort(rows), [Found::new(), all.clone()]),
            }
            disk.set_fault(None);
            upgrade(&disk, false).unwrap();
            assert_eq!(sort(durable(&disk)), [Found::new(), all.clone()], "{name} after {after}");
            if !has_crashed {
                assert!(after as usize > 2 * all.len());
                break;
            }
        }
    }
}

#[test]
fn they_move_also_if_damage_has_taken_the_version_or_the_totals() {
    for row in [0, 1] {
        let disk = phone_of_0_7_0("guardian").to_disk();
        let [all, _] = sort(durable(&disk));
        disk.rot(row);
        upgrade(&disk, true).unwrap();
        assert_eq!(sort(durable(&disk)), [Found::new(), all]);
    }
}

/// So it can be read on a full disk.
#[test]
fn moving_them_asks_for_no_commit() {
    let disk = phone_of_0_7_0("friend").to_disk();
    let before = durable(&disk);
    open_on(&disk, &disk, false).unwrap().close().unwrap();
    let written = durable(&disk).into_iter().filter(|row| !before.contains(row));
    assert_eq!(Vec::from_iter(written.map(|(key, _)| key)), Vec::<Vec<u8>>::new());
}

#[test]
fn a_backup_without_its_vault_still_knows_that_its_identity_was_abandoned() {
    for is_abandoned in [false, true] {
        let disk = phone_of_0_7_0("owner").to_disk();
        if is_abandoned {
            let mut store = disk.store();
            store.put(&[0, 0, 0, 0, 0, 1, 0], &[0]).and_then(|()| store.commit()).unwrap();
        }
        let situation = open_on(&disk, &MemoryDisk::default(), false).unwrap().situation().unwrap();
        assert_eq!(matches!(situation, Situation::Restored { identity: Some(_) }), !is_abandoned);
    }
}

#[test]
fn a_mailboxs_rows_move_with_its_first_change() {
    let folder = copy_of(&fixtures().join("0.7.0"));
    let home = folder.path().join("relay");
    let add_and_sort = |added: &[&[u8]]| {
        let depot = FileDepot::open(&home.join("data/mailboxes")).unwrap();
        let mut bin = depot.open(Bin::Mailbox(depot.next_mailbox(None).unwrap().unwrap())).unwrap();
        added.iter().for_each(|key| bin.put(key, &[0]).unwrap());
        bin.commit().and_then(|()| depot.sync()).unwrap();
        sort(bin.scan(&[], &[u8::MAX], usize::MAX).unwrap())
    };
    let [mut all, _] = add_and_sort(&[b"\0\0\0\0\0\x1fneeded", b"\0\0\0\0\0\x1fsettled"]);
    assert!(all.keys().eq(&[32, 36, 80, 81]), "{all:?}");

    let mut owner = open(&folder.path().join("owner"), Opening::InPlace);
    assert!(!open_relay(&home).fact_ids(owner.own_journal().unwrap()).unwrap().is_empty());
    assert_eq!(add_and_sort(&[]), [all.clone(), Found::new()], "a read has written");

    let mut relay = open_relay(&home);
    exchange(&mut owner, &mut relay, &mut { NOW });
    relay.close().unwrap();
    let [hidden, mut moved] = add_and_sort(&[]);
    // The gaps name the relay's stint.
    assert_ne!(moved.remove(&32).unwrap(), all.remove(&32).unwrap());
    assert_eq!([hidden, moved], [Found::new(), all]);
}
