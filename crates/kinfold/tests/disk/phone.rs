//! A whole phone on the real store and vault. It has a draft, so no peer can make up for a loss.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::Path;
use std::rc::Rc;

use itertools::iproduct;
use kinfold::crypto::Rng;
use kinfold::vault::FileVault;
use kinfold::{DiskError, Store, Vault};
use kinfold_core::{BackupKey, Boot, Config, Error, Key, Node, Phase, Result, Scope, Time};
use tempfile::tempdir;

use crate::android::cut_at_each_call;
use crate::faults::fail_each_call;
use crate::faulty::{Call, Disk};
use crate::unreadable::set_age;
use crate::{flip_bit, length, open, pattern, read_all, shell};

/// The sixth byte of the key of a run's row.
const RUNS: u8 = 12;

fn open_phone(home: &Path, repair: bool) -> Result<Node> {
    open_phone_with(home, repair, [1; 32])
}

fn open_phone_with(home: &Path, repair: bool, seed: [u8; 32]) -> Result<Node> {
    let store = kinfold::store::FileStore::open(&home.join("data"), 64 << 10)?;
    let vault = FileVault::open(&home.join("vault"))?;
    let (config, now) = (Config::default(), Time::at(1_800_000_000));
    Node::open_phone(Box::new(store), Box::new(vault), config, seed, now, repair)
}

fn key(number: u64) -> Key {
    Key::new("", number.to_string())
}

fn save(phone: &mut Node, number: u64, value: &[u8]) -> Result<()> {
    phone.put(&key(number), value)?;
    phone.flush()?;
    Ok(())
}

fn with_draft(home: &Path) -> Node {
    let mut phone = open_phone(home, false).unwrap();
    phone.create_identity().unwrap();
    phone.flush().unwrap();
    phone
}

/// How many of `saved` are gone. The rest must be right, and the phone must have its seat.
fn count_gone(phone: &mut Node, saved: &BTreeMap<u64, Vec<u8>>) -> usize {
    let mut gone = 0;
    for (number, value) in saved {
        match &phone.get(&key(*number), Scope::Latest).unwrap()[..] {
            [] => gone += 1,
            [only] => assert!(phone.read(only).unwrap() == *value),
            _ => panic!("save {number} is there twice"),
        }
    }
    let status = phone.status(phone.own_journal().unwrap()).unwrap();
    assert_eq!(status.phase, Phase::Draft);
    assert!(gone == 0 || status.lost_facts > 0, "a loss is not reported");
    gone
}

fn seeds() -> impl Iterator<Item = Rng> {
    let seeds = std::env::var("KINFOLD_TEST_SEEDS").map_or(1, |seeds| seeds.parse().unwrap());
    (0..seeds).map(|seed| Rng::new([seed; 32]))
}

#[test]
fn an_error_in_any_call_costs_no_save_that_has_returned() {
    for mut rng in seeds() {
        let lengths = [30, 70_000, 3000].map(|bytes| (bytes + rng.below(bytes)) as usize);
        fail_each_call(|disk, start| {
            let (home, mut saved) = (tempdir().unwrap(), BTreeMap::new());
            drop(with_draft(home.path()));
            start();
            let mut held = None;
            for (number, bytes) in (0..).zip(lengths) {
                let (phone, value) = (held.take(), pattern(number, bytes));
                let phone = phone.map_or_else(|| open_phone(home.path(), false), Ok);
                match phone.and_then(|mut it| save(&mut it, number, &value).map(|()| it)) {
                    Ok(phone) => (held, _) = (Some(phone), saved.insert(number, value)),
                    Err(Error::Disk(DiskError::Full | DiskError::Failed(_))) => {}
                    Err(other) => panic!("{other}"),
                }
            }
            drop(held);
            disk.set_fault(None);
            ["data", "vault"].iter().for_each(|folder| disk.lose_power(&home.path().join(folder)));
            assert_eq!(count_gone(&mut open_phone(home.path(), false).unwrap(), &saved), 0);
        });
    }
}

#[test]
fn a_cut_at_any_call_leaves_a_restore_whole_or_not_begun() {
    let (old, secret) = (tempdir().unwrap(), BackupKey::generate(&mut Rng::new([2; 32])));
    let saved = BTreeMap::from([(0, 30), (1, 140_000), (2, 3000)].map(|(n, b)| (n, pattern(n, b))));
    let (mut old, mut file) = (with_draft(old.path()), Vec::new());
    saved.iter().for_each(|(number, value)| save(&mut old, *number, value).unwrap());
    let mut backup = old.begin_backup(&secret, &[]).unwrap();
    file.extend(std::iter::from_fn(|| old.backup_piece(&mut backup).unwrap()).flatten());
    let restore = |phone: &mut Node| -> Result<()> {
        let mut restore = phone.begin_restore(&secret)?;
        for piece in file.chunks(100_000) {
            phone.restore_piece(&mut restore, piece)?;
            phone.flush()?;
        }
        phone.finish_restore(restore)?;
        phone.flush().map(drop)
    };
    let found = RefCell::new(BTreeSet::new());
    for new_disk in [Disk::new, Disk::of_android] {
        cut_at_each_call(new_disk, |disk, rng| {
            let (home, fault) = (crate::tempdir_in_memory(), disk.take_fault());
            drop(open_phone_with(home.path(), false, [2; 32]).and_then(Node::close));
            disk.set_fault(fault);
            let returned =
                open_phone(home.path(), false).and_then(|mut it| restore(&mut it)).is_ok();
            disk.set_fault(None);
            ["data", "vault"].iter().for_each(|it| disk.cut_power(&home.path().join(it), rng));
            let mut phone = open_phone_with(home.path(), false, [3; 32]).unwrap();
            let is_whole = phone.own_journal().is_some();
            assert!(is_whole || !returned);
            if !is_whole {
                assert!(phone.journals().is_empty());
                restore(&mut phone).unwrap();
            }
            assert_eq!(count_gone(&mut phone, &saved), 0);
            found.borrow_mut().insert(is_whole);
        });
    }
    assert_eq!(found.into_inner().len(), 2);
}

#[test]
fn a_small_save_syncs_only_its_entry_and_the_vaults_name() {
    for disk in [Disk::new, Disk::of_android] {
        let (disk, home, syncs) = (disk(), tempdir().unwrap(), Rc::new(Cell::new(0)));
        save(&mut with_draft(home.path()), 1, b"the first").unwrap();
        let counted = syncs.clone();
        disk.set_fault(Some(Box::new(move |call, _| {
            counted.set(counted.get() + u32::from(call == Call::Sync));
            None
        })));
        let mut phone = open_phone(home.path(), false).unwrap();
        save(&mut phone, 0, b"value").and_then(|()| phone.close()).unwrap();
        assert_eq!(syncs.get(), 2);
    }
}

/// What happens to a phone after its power was cut, before it is opened again.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Then {
    Nothing,
    FlipInVault,
    Repair,
    Wipe,
    Restore,
}

#[test]
fn a_cut_at_any_call_costs_no_save_and_what_a_wipe_or_restore_then_takes_is_reported() {
    use Then::*;
    let sequels = [Nothing, FlipInVault, Repair, Wipe, Restore];
    for (new_disk, then) in iproduct!([Disk::new, Disk::of_android], sequels) {
        cut_at_each_call(new_disk, |disk, rng| {
            let (home, mut saved) = (crate::tempdir_in_memory(), BTreeMap::new());
            let (home, fault) = (home.path(), disk.take_fault());
            let cut =
                |rng: &mut Rng| ["data", "vault"].map(|it| disk.cut_power(&home.join(it), rng));
            drop(with_draft(home));
            shell(home, "cp -r data backup");
            disk.set_fault(fault);
            // The third is too large for a redo, and a reboot empties the log.
            let _ = (0..).zip([30, 3000, 12_000, 30, 30]).try_for_each(|(number, bytes)| {
                let mut phone = open_phone(home, false)?;
                if number == 4 {
                    phone.set_time(Time {
                        boot: Boot { id: 2, up_ms: 0 },
                        ..Time::at(1_800_000_000)
                    });
                }
                let value = pattern(number, bytes);
                save(&mut phone, number, &value).map(|()| drop(saved.insert(number, value)))
            });
            cut(rng);
            match then {
                Nothing | Repair => {}
                FlipInVault => {
                    // A torn write may have left one copy, so the flip comes after the mending.
                    FileVault::open(&home.join("vault")).unwrap().load().unwrap();
                    let vault = crate::copies::file_in(&home.join("vault"));
                    flip_bit(&vault, rng.below(8 * (40 << 10)));
                }
                Wipe => shell(home, "rm -r data"),
                Restore => shell(home, "rm -r data; mv backup data"),
            }
            let mut phone = open_phone(home, then == Repair).unwrap();
            finish_repairs(&mut phone);
            let gone = count_gone(&mut phone, &saved);
            if matches!(then, Wipe | Restore) {
                return;
            }
            saved.insert(9, b"between two cuts".into());
            save(&mut phone, 9, &saved[&9]).unwrap();
            drop(phone);
            cut(rng);
            let gone = gone + count_gone(&mut open_phone(home, false).unwrap(), &saved);
            assert_eq!(gone, 0, "{then:?}");
        });
    }
}

fn finish_repairs(phone: &mut Node) {
    while phone.next_timer().is_some_and(|at| at <= Time::at(1_800_000_000).monotonic_ms) {
        phone.flush().unwrap();
    }
}

#[test]
fn damage_to_any_page_costs_only_the_saves_in_it() {
    for mut rng in seeds() {
        let (home, mut saved) = (tempdir().unwrap(), BTreeMap::new());
        let (home, mut tables) = (home.path(), BTreeSet::new());
        let mut phone = with_draft(home);
        for number in 0..12 {
            let bytes = if number % 6 == 5 { 66_000 } else { rng.below(2000) as usize };
            saved.insert(number, pattern(number, bytes));
            save(&mut phone, number, &saved[&number]).unwrap();
        }
        drop(phone);
        let rows = read_all(&mut open(&home.join("data"))).unwrap();
        shell(
            home,
            "cp -r data sound; cp vault/vault.* bytes; ln vault/vault.* file; ls vault >name",
        );
        let tree = home.join("data/store-tree");
        for block in 2..length(&tree).div_ceil(4096) {
            // As a snapshot of the disk would put them back.
            shell(home, "rm -r data vault/vault.*; cp -r sound data; cat bytes >file");
            shell(home, "ln file vault/$(grep vault name)");
            // Near the start, since a page need not fill its block.
            flip_bit(&tree, block * 4096 * 8 + rng.below(64 * 8));
            shell(home, "cp -r data probe");
            let mut probe = open(&home.join("probe"));
            let is_damaged = read_all(&mut probe).is_err();
            drop(probe);
            let mut probe = open(&home.join("probe"));
            probe.salvage().unwrap();
            let left = read_all(&mut probe).unwrap();
            let hit = Vec::from_iter(rows.keys().filter(|key| !left.contains_key(*key)));
            tables.extend(hit.iter().map(|key| key[5]));
            drop(probe);
            fs::remove_dir_all(home.join("probe")).unwrap();

            drop(read_all(&mut open(&home.join("data"))));
            let gone = count_gone(&mut open_phone(home, is_damaged).unwrap(), &saved);
            assert!(gone <= hit.iter().filter(|key| key[5] == RUNS).count(), "block {block}");
        }
        assert_eq!(tables, rows.keys().map(|key| key[5]).collect(), "a kind of row was never hit");
    }
}

/// The smallest store has both copies of a run in one leaf, and the largest has three levels.
#[test]
fn a_flip_in_any_block_costs_no_small_pending_save() {
    for (count, bytes, blocks_max) in [(1, 10, 100), (40, 2_000, 100), (700, 2_000, 12)] {
        let (home, mut saved) = (tempdir().unwrap(), BTreeMap::new());
        let (data, mut phone) = (home.path().join("data"), with_draft(home.path()));
        for number in 0..count {
            saved.insert(number, pattern(number, bytes));
            save(&mut phone, number, &saved[&number]).unwrap();
        }
        drop(phone);
        let mut store = open(&data);
        while !store.tidy().unwrap() {}
        drop(store);
        let tree = fs::read(data.join("store-tree")).unwrap();
        // The copy of the pages that cross the border has their bytes, though not at the start of a block.
        let starts = BTreeSet::from_iter(tree.chunks(4096).map(|block| &block[..64]));
        let elsewhere = tree.windows(64).enumerate().filter(|(at, _)| at % 4096 > 0);
        let shared = BTreeSet::from_iter(elsewhere.filter_map(|(_, it)| starts.get(it).copied()));
        let is_shared = |block: &[u8]| block[..64] != [0; 64] && shared.contains(&block[..64]);
        let blocks = (0..).zip(tree.chunks(4096)).skip(2);
        assert!(blocks.clone().any(|(_, it)| is_shared(it)), "no page of the border was found");
        let step = (tree.len() as u64 / 4096).div_ceil(blocks_max);
        let blocks = Vec::from_iter(blocks.filter(|(at, it)| at % step == 0 || is_shared(it)));
        let files = fs::read_dir(&data).unwrap().map(|entry| entry.unwrap().path());
        let files = Vec::from_iter(files.map(|it| (fs::read(&it).unwrap(), it)));
        let vault = FileVault::open(&home.path().join("vault")).unwrap().load().unwrap();
        let kinfold::VaultContents::Current(vault) = vault else { panic!("the vault is a copy") };
        for (block, _) in blocks {
            files.iter().for_each(|(bytes, path)| fs::write(path, bytes).unwrap());
            FileVault::open(&home.path().join("vault"))
                .and_then(|mut it| it.load().and_then(|_| it.store(&vault)))
                .unwrap();
            flip_bit(&data.join("store-tree"), block * 4096 * 8 + 100);
            let sound =
                open_phone(home.path(), false).and_then(|mut it| it.scrub(u64::MAX).map(|_| it));
            let mut phone = sound.or_else(|_| open_phone(home.path(), true)).unwrap();
            finish_repairs(&mut phone);
            assert_eq!(count_gone(&mut phone, &saved), 0, "block {block} of {count} saves");
            assert_eq!(phone.status(phone.own_journal().unwrap()).unwrap().orphaned_saves, 0);
        }
    }
}

#[test]
fn a_pending_value_is_back_once_its_bad_sector_can_be_read_again() {
    for stays_open in [false, true] {
        let (disk, home) = (Disk::new(), tempdir().unwrap());
        let (home, data) = (home.path(), home.path().join("data"));
        let mut saved = BTreeMap::from([0, 1].map(|number| (number, pattern(number, 900_000))));
        let mut phone = with_draft(home);
        saved.iter().for_each(|(number, value)| save(&mut phone, *number, value).unwrap());
        phone.close().unwrap();
        disk.spoil_sector(&data.join("store-tree"), 500_000);
        for _ in 0..4 {
            assert!(open_phone(home, false).and_then(|mut it| it.scrub(u64::MAX)).is_err());
            set_age(&data, 60);
        }
        let mut phone = open_phone(home, true).unwrap();
        assert_eq!(count_gone(&mut phone, &saved), 1);
        saved.insert(2, pattern(2, 900_000));
        save(&mut phone, 2, &saved[&2]).unwrap();
        disk.recover();
        if stays_open {
            phone.set_online(true);
        } else {
            phone.close().unwrap();
            phone = open_phone(home, false).unwrap();
        }
        phone.flush().unwrap();
        assert_eq!(count_gone(&mut phone, &saved), 0);
        let status = phone.status(phone.own_journal().unwrap()).unwrap();
        assert_eq!((status.lost_facts, status.orphaned_saves), (0, 0));
    }
}
