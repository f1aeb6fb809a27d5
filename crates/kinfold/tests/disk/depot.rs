//! A relay's depot against maps in memory: when sound, after a power loss, and damaged.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use kinfold::store::FileDepot;
use kinfold_core::crypto::Rng;
use kinfold_core::layout::Partition;
use kinfold_core::limits::PARTITIONS;
use kinfold_core::{Bin, Depot, DiskError, Indexed, JournalId, Losses, PeerKey, Store};
use tempfile::tempdir;

use crate::{END, Rows, flip_bit, length, pattern};

/// Pairs of bins share a shard, and a mailbox and a list share each name.
fn bin(number: u64) -> Bin {
    let mut name = [(number / 4 * 37) as u8; 32];
    name[24..].copy_from_slice(&(number / 2).to_be_bytes());
    if number.is_multiple_of(2) { Bin::Mailbox(JournalId(name)) } else { Bin::Seats(PeerKey(name)) }
}

fn key(table: u64, row: u64) -> Vec<u8> {
    [&[0, 0, 0, 0, 1, table as u8][..], &row.to_be_bytes()].concat()
}

fn read(depot: &FileDepot, number: u64) -> Result<Rows, DiskError> {
    Ok(depot.open(bin(number))?.scan(&[], END, usize::MAX)?.into_iter().collect())
}

fn held_bytes<'a>(bins: impl IntoIterator<Item = &'a Rows>) -> u64 {
    bins.into_iter().flatten().map(|(key, value)| (key.len() + value.len()) as u64).sum()
}

fn files(dir: &Path) -> BTreeMap<PathBuf, u64> {
    let paths = fs::read_dir(dir).unwrap().map(|entry| entry.unwrap().path());
    paths.map(|path| (path.clone(), length(&path))).collect()
}

/// Makes a few changes of every kind to both, and checks some reads.
fn change(store: &mut dyn Store, rows: &mut Rows, rng: &mut Rng) {
    for _ in 0..=rng.below(4) {
        let (table, row) = (rng.below(3), rng.below(60));
        let (from, to) =
            (key(table, row), key(table + rng.below(8) / 7, row + rng.below(3).pow(5)));
        match rng.below(12) {
            0 => {
                store.delete(&from, &to).unwrap();
                rows.retain(|key, _| !(&from..&to).contains(&key));
            }
            1..4 => {
                let (count, inside) = (
                    rng.below(9) as usize,
                    rows.iter().filter(|(key, _)| (&from..&to).contains(key)),
                );
                let found = store.scan(&from, &to, count).unwrap();
                assert!(found.iter().map(|(key, value)| (key, value)).eq(inside.take(count)));
                assert!(store.get(&from).unwrap().as_ref() == rows.get(&from));
            }
            kind => {
                let bytes = [0, 40, 300, 300, 1500, 1500, 9000, 70_000][rng.below(8) as usize];
                let mut value = pattern(rng.u64(), bytes);
                // A small edit of what was there, as to a summary.
                if let Some(old) = rows.get(&from).filter(|old| kind < 9 && old.len() > 20) {
                    let at = rng.below(old.len() as u64 - 2) as usize;
                    value = [&old[..at], &pattern(rng.u64(), kind as usize - 4), &old[at + 2..]]
                        .concat();
                }
                store.put(&from, &value).unwrap();
                rows.insert(from, value);
            }
        }
    }
}

fn commit_changes(depot: &FileDepot, number: u64, rows: &mut Rows, rng: &mut Rng) {
    let mut store = depot.open(bin(number)).unwrap();
    change(&mut *store, rows, rng);
    store.commit().unwrap();
}

#[test]
fn runs_that_fill_a_leaf_can_be_read_replaced_and_deleted_before_their_commit() {
    const RUNS: u64 = 12;
    let (dir, rng, mut rows) = (tempdir().unwrap(), &mut Rng::new([3; 32]), Rows::new());
    for _ in 0..40 {
        let depot = FileDepot::open(dir.path()).unwrap();
        assert!(read(&depot, 0).unwrap() == rows && depot.held_bytes() == held_bytes([&rows]));
        let mut store = depot.open(bin(0)).unwrap();
        for _ in 0..12 {
            let row = rng.below(8);
            let (from, to) = (key(RUNS, row), key(RUNS, row + 2));
            if let Some(&bytes) = [140_000, 140_000, 20_000, 300].get(rng.below(5) as usize) {
                let value = pattern(rng.u64(), bytes);
                store.put(&from, &value).unwrap();
                rows.insert(from, value);
            } else {
                store.delete(&from, &to).unwrap();
                rows.retain(|key, _| !(&from..&to).contains(&key));
            }
            assert!(Rows::from_iter(store.scan(&[], END, usize::MAX).unwrap()) == rows);
        }
        store.commit().and_then(|()| depot.sync()).unwrap();
    }
}

#[test]
fn bins_behave_like_ordered_maps() {
    let (dir, rng) = (tempdir().unwrap(), &mut Rng::new([1; 32]));
    let mut bins = vec![Rows::new(); 8];
    for _ in 0..30 {
        let depot = FileDepot::open(dir.path()).unwrap();
        assert_eq!(depot.held_bytes(), held_bytes(&bins));
        for _ in 0..40 {
            let number = rng.below(8);
            let (committed, mut store) =
                (&mut bins[number as usize], depot.open(bin(number)).unwrap());
            let mut rows = committed.clone();
            for _ in 0..rng.below(20) {
                change(&mut *store, &mut rows, rng);
                if rng.below(3) > 0 {
                    store.commit().unwrap();
                    committed.clone_from(&rows);
                }
                if rng.below(20) == 0 {
                    depot.tidy().unwrap();
                }
            }
            drop(store);
            if rng.below(40) == 0 {
                depot.forget(bin(number)).unwrap();
                committed.clear();
            }
            assert!(read(&depot, number).unwrap() == *committed);
            assert_eq!(depot.held_bytes(), held_bytes(&bins));
        }
        let next = |id: &Option<_>| depot.next_mailbox(*id).unwrap().map(Some);
        let listed = std::iter::successors(Some(None), next).flatten().map(Bin::Mailbox);
        let held = (0..8).step_by(2).filter(|number| !bins[*number as usize].is_empty());
        assert!(listed.eq(held.map(bin)));
    }
}

#[test]
fn threads_commit_while_another_cleans() {
    commit_while_cleaning(|_| {}, |_| {});
}

#[test]
fn commits_that_are_gathered_can_be_read_at_once_and_are_in_the_files_after_a_sync() {
    commit_while_cleaning(|depot| _ = depot.prepare(None).unwrap(), |depot| depot.sync().unwrap());
}

#[test]
fn rows_at_hand_are_the_first_of_a_bins_rows() {
    let (dir, rng, mut rows) = (tempdir().unwrap(), &mut Rng::new([4; 32]), Rows::new());
    let depot = FileDepot::open(dir.path()).unwrap();
    depot.prepare(None).unwrap();
    for round in 0..400 {
        commit_changes(&depot, 0, &mut rows, rng);
        (round % 2 == 0).then(|| depot.sync().unwrap());
        let mut store = depot.open_at_hand(bin(0)).unwrap_or_else(|| depot.open(bin(0)).unwrap());
        if round % 3 == 0 {
            change(&mut *store, &mut rows, rng);
            store.commit().unwrap();
        }
        let mut left = rows.iter();
        let is_all = store.visit_at_hand(&[], END, &mut |key, value| {
            assert!(left.next().is_some_and(|row| (&row.0[..], &row.1[..]) == (key, value)));
            true
        });
        assert_eq!(is_all, Ok(left.next().is_none()));
    }
}

fn commit_while_cleaning(begin: fn(&FileDepot), end: fn(&FileDepot)) {
    let dir = tempdir().unwrap();
    let depot = FileDepot::open(dir.path()).unwrap();
    begin(&depot);
    let write = |number: u64| {
        let (mut rows, rng) = (Rows::new(), &mut Rng::new([number as u8; 32]));
        (0..1500).for_each(|_| commit_changes(&depot, number, &mut rows, rng));
        rows
    };
    let bins = std::thread::scope(|scope| {
        let writers = Vec::from_iter((0..6).map(|number| scope.spawn(move || write(number))));
        while !writers.iter().all(|writer| writer.is_finished()) {
            depot.tidy().unwrap();
        }
        Vec::from_iter(writers.into_iter().map(|writer| writer.join().unwrap()))
    });
    end(&depot);
    drop(depot);
    let depot = FileDepot::open(dir.path()).unwrap();
    assert!((0..).zip(&bins).all(|(number, rows)| read(&depot, number).unwrap() == *rows));
}

#[test]
fn a_power_loss_leaves_each_bin_at_one_of_its_commits_since_the_last_sync() {
    let (dir, rng) = (tempdir().unwrap(), &mut Rng::new([2; 32]));
    let (mut bins, mut lost_some) = (vec![Rows::new(); 6], 0);
    for _ in 0..60 {
        let depot = FileDepot::open(dir.path()).unwrap();
        depot.tidy().unwrap();
        let (synced, mut states) =
            (files(dir.path()), Vec::from_iter(bins.iter().map(|it| vec![it.clone()])));
        for _ in 0..40 {
            let number = rng.below(6);
            commit_changes(&depot, number, &mut bins[number as usize], rng);
            states[number as usize].push(bins[number as usize].clone());
        }
        drop(depot);
        for (path, end) in files(dir.path()) {
            let (start, mut bytes) =
                (synced.get(&path).copied().unwrap_or(0), fs::read(&path).unwrap());
            for _ in 0..rng.below(4) {
                let at = (start + rng.below(end - start + 1)) as usize;
                bytes.iter_mut().skip(at).take(512 - at % 512).for_each(|byte| *byte = 0);
            }
            bytes.truncate((start + rng.below(3 * (end - start) + 1)) as usize);
            fs::write(&path, bytes).unwrap();
        }
        let depot = FileDepot::open(dir.path()).unwrap();
        for ((number, rows), states) in (0..).zip(&mut bins).zip(states) {
            *rows = read(&depot, number).unwrap();
            assert!(states.contains(rows));
            lost_some += u32::from(states.last() != Some(rows));
        }
    }
    assert!(lost_some > 30);
}

#[test]
fn a_flipped_bit_costs_only_the_bins_that_it_hits() {
    const BINS: u64 = 600;
    let (dir, rng) = (tempdir().unwrap(), &mut Rng::new([3; 32]));
    let depot = FileDepot::open(dir.path()).unwrap();
    let mut states = vec![vec![Rows::new()]; BINS as usize];
    for round in 0..3 {
        for (number, states) in (0..).zip(&mut states) {
            let (mut store, mut rows) = (depot.open(bin(number)).unwrap(), states[round].clone());
            rows.insert(key(0, round as u64), pattern(number, 300));
            rows.iter().for_each(|(key, value)| store.put(key, value).unwrap());
            store.commit().unwrap();
            states.push(rows);
        }
        if round == 1 {
            // Room that comes back makes a snapshot, so the last round alone is replayed.
            let mut store = depot.open(bin(BINS)).unwrap();
            (0..4).for_each(|row| store.put(&[row], &pattern(0, 1 << 20)).unwrap());
            store
                .commit()
                .and_then(|()| depot.forget(bin(BINS)))
                .and_then(|()| depot.tidy())
                .unwrap();
        }
    }
    drop(depot);
    assert!(length(&dir.path().join("index")) > BINS * 40);
    for (path, bytes) in files(dir.path()).into_iter().filter(|(_, bytes)| *bytes > 0) {
        for _ in 0..25 {
            let bit = rng.below(bytes * 8);
            flip_bit(&path, bit);
            let depot = FileDepot::open(dir.path()).unwrap();
            let is_hit = |(number, states): &(u64, &Vec<Rows>)| match read(&depot, *number) {
                Ok(rows) => states.iter().position(|state| *state == rows).unwrap() < 3,
                Err(error) => matches!(error, DiskError::Damaged(_)) || panic!("{error}"),
            };
            let hit = (0..).zip(&states).filter(is_hit).count();
            assert!(hit <= if path.ends_with("index") { 4 } else { 1 }, "{hit} bins, {path:?}");
            flip_bit(&path, bit);
        }
    }
}

#[test]
fn room_comes_back_after_bins_are_forgotten_and_rows_deleted() {
    let dir = tempdir().unwrap();
    let depot = FileDepot::open(dir.path()).unwrap();
    for (row, number) in (0..20).flat_map(|row| (0..100).map(move |number| (row, number))) {
        let mut store = depot.open(bin(number)).unwrap();
        store.put(&key(0, row), &pattern(row, 20_000)).and_then(|()| store.commit()).unwrap();
    }
    for kept in [20, 0] {
        for number in 0..100 {
            if number >= kept {
                depot.forget(bin(number)).unwrap();
            } else {
                let mut store = depot.open(bin(number)).unwrap();
                store.delete(&key(0, 0), &key(0, 10)).and_then(|()| store.commit()).unwrap();
            }
        }
        depot.tidy().unwrap();
        let (taken, held) = (files(dir.path()).values().sum::<u64>(), depot.held_bytes());
        assert_eq!(held, kept * 10 * 20_014);
        assert!(taken <= held * 8 / 5 + (2 << 20), "{taken} bytes for {held}");
    }
}

#[test]
fn a_large_bin_is_not_read_whole() {
    let dir = tempdir().unwrap();
    let depot = FileDepot::open(dir.path()).unwrap();
    let mut store = depot.open(bin(0)).unwrap();
    for row in 0..20_000 {
        store.put(&key(0, 0), &pattern(row, 1000)).unwrap();
        store.put(&key(12, row), &pattern(row, 1000)).unwrap();
        if row % 100 == 99 {
            store.commit().unwrap();
            assert!(!store.is_resident());
        } else if row == 5 {
            store.commit().unwrap();
            assert!(store.is_resident());
        }
    }
    drop(store);
    let mut store = depot.open(bin(0)).unwrap();
    assert_eq!(store.get(&key(0, 0)), Ok(Some(pattern(19_999, 1000))));
    assert!(store.memory_bytes() < 200 << 10);
    assert_eq!(store.get(&key(12, 777)), Ok(Some(pattern(777, 1000))));
    assert!(store.memory_bytes() < 400 << 10);
}

#[test]
fn a_second_open_is_refused_until_the_last_bin_closes() {
    let dir = tempdir().unwrap();
    let store = FileDepot::open(dir.path()).unwrap().open(bin(0)).unwrap();
    assert!(matches!(FileDepot::open(dir.path()), Err(DiskError::InUse(_))));
    drop(store);
    FileDepot::open(dir.path()).unwrap();
}

#[test]
fn a_purge_erases_forgotten_rows_from_files_that_are_mostly_in_use_even_after_a_restart() {
    let (dir, secret) = (tempdir().unwrap(), pattern(7, 64));
    let depot = FileDepot::open(dir.path()).unwrap();
    for (number, value) in [(0, pattern(1, 200_000)), (2, secret.clone())] {
        let mut store = depot.open(bin(number)).unwrap();
        store.put(b"key", &value).and_then(|()| store.commit()).unwrap();
    }
    let has_secret = || {
        let mut contents = files(dir.path()).into_keys().map(|path| fs::read(path).unwrap());
        contents.any(|bytes| bytes.windows(secret.len()).any(|it| it == secret))
    };
    depot.forget(bin(2)).and_then(|()| depot.tidy()).unwrap();
    assert!(has_secret());
    depot.purge().unwrap();
    drop(depot);
    let depot = FileDepot::open(dir.path()).unwrap();
    depot.tidy().unwrap();
    assert!(!has_secret() && read(&depot, 0).unwrap()[&b"key"[..]] == pattern(1, 200_000));
    assert_eq!(depot.mailbox_count(), Ok(1));
}

/// Gives mailbox `number` this digest and a row of so many bytes.
fn commit_digest(depot: &FileDepot, number: u64, digest: u8, bytes: usize) -> Indexed {
    let Bin::Mailbox(id) = bin(2 * number) else { unreachable!() };
    let mut store = depot.open(Bin::Mailbox(id)).unwrap();
    store.put(&key(1, 0), &vec![digest; bytes]).unwrap();
    store.put(&Bin::DIGEST_KEY, &[digest; 8]).unwrap();
    store.commit().unwrap();
    Indexed { id, digest: Some([digest; 8]) }
}

fn assert_lists(depot: &FileDepot, all: &BTreeMap<JournalId, Indexed>) {
    let mut sums = vec![0u64; PARTITIONS];
    for listed in all.values() {
        let sum = &mut sums[Partition::of(&listed.id.0).index()];
        *sum = sum.wrapping_add(listed.term());
    }
    assert_eq!(depot.partition_sums().unwrap(), sums);
    for (first, last) in [(0, 255), (37, 111), (38, 110), (74, 74)] {
        let (ids, mut listed) = (JournalId([first; 32])..=JournalId([last; 32]), Vec::new());
        depot.list(ids.clone(), &mut |it| listed.push(it)).unwrap();
        assert_eq!(listed, Vec::from_iter(all.range(ids).map(|(_, it)| *it)));
    }
}

#[test]
fn digests_and_their_sums_outlast_cleaning_and_restarts() {
    let (dir, mut all) = (tempdir().unwrap(), BTreeMap::new());
    for round in 1..=3 {
        let depot = FileDepot::open(dir.path()).unwrap();
        assert_lists(&depot, &all);
        assert_eq!(depot.take_losses(), Losses::default());
        for number in (0..40).filter(|number| number % round == 0) {
            let listed = commit_digest(&depot, number, round as u8, 200_000);
            all.insert(listed.id, listed);
        }
        let (forgotten, _) = all.pop_last().unwrap();
        depot.forget(Bin::Mailbox(forgotten)).unwrap();
        // The second start reads them from the index, and the others from the log too.
        if round == 1 {
            depot.purge().unwrap();
            (0..20).for_each(|_| depot.tidy().unwrap());
        }
        depot.sync().unwrap();
        assert_lists(&depot, &all);
    }
}

#[test]
fn a_depot_reports_each_mailbox_that_it_drops_and_any_damage_to_its_index() {
    let dir = tempdir().unwrap();
    let depot = FileDepot::open(dir.path()).unwrap();
    let listed = commit_digest(&depot, 1, 1, 200_000);
    depot.sync().unwrap();
    let is_log = |path: &PathBuf| path.file_name().unwrap().to_string_lossy().starts_with("log-");
    flip_bit(&files(dir.path()).into_keys().find(is_log).unwrap(), 100_000);
    commit_digest(&depot, 2, 1, 10);
    depot.purge().unwrap();
    (0..20).for_each(|_| depot.tidy().unwrap());
    assert_eq!(depot.take_losses(), Losses { mailboxes: vec![listed.id], has_unnamed: false });
    let read = depot.open(Bin::Mailbox(listed.id)).and_then(|mut it| it.scan(&[], &[u8::MAX], 9));
    assert!(matches!(read, Err(DiskError::Damaged(_))));
    assert_eq!(depot.scrub(), Ok(vec![Bin::Mailbox(listed.id)]));
    assert_eq!(depot.mailbox_count().unwrap(), 2, "it is kept for the salvage");
    depot.forget(Bin::Mailbox(listed.id)).unwrap();
    assert_eq!(depot.mailbox_count().unwrap(), 1);
    drop(depot);

    let index = dir.path().join("index");
    let sound = fs::read(&index).unwrap();
    let last_frame = sound.windows(8).rposition(|it| it == b"KFDEPOT\n").unwrap();
    let mut flipped = sound.clone();
    flipped[last_frame / 2] ^= 1;
    for (bytes, is_damaged) in [(&sound[..], false), (&flipped, true), (&sound[..last_frame], true)]
    {
        fs::write(&index, bytes).unwrap();
        assert_eq!(FileDepot::open(dir.path()).unwrap().take_losses().has_unnamed, is_damaged);
    }
}

#[test]
fn a_loss_is_told_at_each_start_until_it_has_been_taken_and_the_depot_tidied() {
    let spoil_index = |folder: &Path| flip_bit(&folder.join("index"), 10);
    let lose_log = |folder: &Path| {
        let is_log = |it: &PathBuf| it.file_name().unwrap().to_string_lossy().starts_with("log-");
        files(folder).into_keys().filter(is_log).for_each(|it| fs::remove_file(it).unwrap());
    };
    for spoil in [spoil_index as fn(&Path), lose_log] {
        let dir = tempfile::tempdir().unwrap();
        let open = || FileDepot::open(dir.path()).unwrap();
        let depot = open();
        commit_digest(&depot, 1, 1, 200_000);
        // So that the index names it.
        depot.purge().unwrap();
        (0..20).for_each(|_| depot.tidy().unwrap());
        drop(depot);
        spoil(dir.path());
        open().tidy().unwrap();
        let depot = open();
        assert_ne!(depot.take_losses(), Losses::default());
        commit_digest(&depot, 1, 2, 10);
        depot.tidy().unwrap();
        drop(depot);
        let depot = open();
        assert_eq!((depot.take_losses(), depot.mailbox_count()), (Losses::default(), Ok(1)));
    }
}
