//! A depot keeps all that it has synced, or says what it has lost. What it never synced is no loss.

use std::fs;
use std::path::{Path, PathBuf};

use kinfold::store::FileDepot;
use kinfold_core::{Bin, Depot, DiskError, JournalId, Losses, Remains, Row};
use rustix::io::Errno;

use crate::faults::fail_each_call;
use crate::faulty::{Call, Disk};
use crate::{flip_bit, length, pattern, tempdir_in_memory, truncate};

const ONE: JournalId = JournalId([1; 32]);
const OTHER: JournalId = JournalId([2; 32]);

/// The depot as a relay starts it, and the folder's number.
fn start(dir: &Path) -> Result<(FileDepot, Option<u64>), DiskError> {
    let depot = FileDepot::open(dir)?;
    depot.prepare(None).map(|number| (depot, number))
}

fn commit(depot: &FileDepot, id: JournalId, key: u8, bytes: usize) -> Result<(), DiskError> {
    let mut rows = depot.open(Bin::Mailbox(id))?;
    rows.put(&[key], &pattern(key.into(), bytes)).and_then(|()| rows.commit())
}

fn has(depot: &FileDepot, id: JournalId, key: u8) -> bool {
    depot.open(Bin::Mailbox(id)).unwrap().get(&[key]).unwrap().is_some()
}

fn last_segment(dir: &Path) -> PathBuf {
    let paths = fs::read_dir(dir).unwrap().map(|entry| entry.unwrap().path());
    paths.filter(|it| it.file_name().unwrap().to_string_lossy().starts_with("log-")).max().unwrap()
}

/// Syncs a commit of each mailbox, and then one more of the first. Returns where the three begin, and the log ends.
fn with_three_records(dir: &Path) -> ([u64; 4], Option<u64>) {
    let (depot, number) = start(dir).unwrap();
    let mut places = [length(&last_segment(dir)); 4];
    for (key, id) in (1..).zip([ONE, OTHER, ONE]) {
        commit(&depot, id, key, 300).and_then(|()| depot.sync()).unwrap();
        places[usize::from(key)] = length(&last_segment(dir));
    }
    (places, number)
}

#[test]
fn what_is_synced_after_any_failed_call_outlasts_a_power_loss() {
    fail_each_call(|disk, begin| {
        let (dir, mut synced) = (tempdir_in_memory(), Vec::new());
        drop(start(dir.path()).unwrap());
        begin();
        for (key, bytes) in (0..).zip([300, 60_000, 300, 300, 300, 300, 300, 300]) {
            let save = |(depot, _)| commit(&depot, ONE, key, bytes).and_then(|()| depot.sync());
            synced.extend(start(dir.path()).and_then(save).ok().map(|()| key));
        }
        disk.set_fault(None);
        disk.lose_power(dir.path());
        let depot = FileDepot::open(dir.path()).unwrap();
        assert!(synced.iter().all(|key| has(&depot, ONE, *key)), "{synced:?}");
        assert_eq!(depot.take_losses(), Losses::default());
    });
}

#[test]
fn each_flipped_bit_in_a_synced_record_is_a_loss_of_its_mailbox_or_of_the_whole_folder() {
    let dir = tempdir_in_memory();
    let ((places, _), segment) = (with_three_records(dir.path()), last_segment(dir.path()));
    for (record, id) in places.windows(2).zip([ONE, OTHER, ONE]) {
        for at in record[0]..record[1] {
            flip_bit(&segment, 8 * at);
            let losses = FileDepot::open(dir.path()).unwrap().take_losses();
            let is_named = losses == Losses { mailboxes: vec![id], has_unnamed: false };
            assert!(is_named || (losses.has_unnamed && at < record[0] + 80), "{at}: {losses:?}");
            flip_bit(&segment, 8 * at);
        }
    }
}

#[test]
fn a_log_that_has_lost_its_synced_end_makes_the_folder_another_one_and_says_so_once() {
    for kept in 0..3 {
        let dir = tempdir_in_memory();
        let (places, before) = with_three_records(dir.path());
        truncate(&last_segment(dir.path()), places[kept]);
        let (depot, after) = start(dir.path()).unwrap();
        assert!(depot.take_losses().has_unnamed && after != before);
        depot.tidy().unwrap();
        drop(depot);
        let (depot, again) = start(dir.path()).unwrap();
        assert_eq!((depot.take_losses(), again), (Losses::default(), after));
    }
}

#[test]
fn what_a_crash_leaves_unwritten_before_later_records_is_never_a_loss() {
    let dir = tempdir_in_memory();
    let (_, number) = with_three_records(dir.path());
    for key in 0..40 {
        let (depot, again) = start(dir.path()).unwrap();
        assert_eq!((depot.take_losses(), again), (Losses::default(), number));
        // The small one waits in memory, and the large one is written behind its place.
        commit(&depot, ONE, 100, 300).and_then(|()| commit(&depot, OTHER, key, 50_000)).unwrap();
    }
    let (depot, _) = start(dir.path()).unwrap();
    assert!(!has(&depot, ONE, 100) && has(&depot, OTHER, 39));
}

#[test]
fn a_scrub_finds_rot_that_nothing_reads_and_drops_nothing() {
    let dir = tempdir_in_memory();
    let (depot, _) = start(dir.path()).unwrap();
    commit(&depot, ONE, 1, 100_000).and_then(|()| commit(&depot, OTHER, 1, 100_000)).unwrap();
    let scrub = || Vec::from_iter((0..20).flat_map(|_| depot.scrub().unwrap()));
    assert_eq!(scrub(), []);
    flip_bit(&last_segment(dir.path()), 8 * 150_000);
    let found = scrub();
    assert!(!found.is_empty() && found.iter().all(|it| *it == Bin::Mailbox(OTHER)), "{found:?}");
    assert_eq!(depot.mailbox_count(), Ok(2));
}

#[test]
fn a_folder_that_has_gone_back_stays_another_one_though_its_new_number_found_no_room() {
    let (disk, dir) = (Disk::new(), tempdir_in_memory());
    let (places, before) = with_three_records(dir.path());
    truncate(&last_segment(dir.path()), places[1]);
    disk.set_fault(Some(Box::new(|call, path| {
        (call == Call::Write && path.ends_with("origin.new")).then_some(Errno::NOSPC)
    })));
    let (depot, _) = start(dir.path()).unwrap();
    assert!(depot.take_losses().has_unnamed);
    depot.tidy().unwrap();
    drop(depot);
    disk.set_fault(None);
    assert_ne!(start(dir.path()).unwrap().1, before);
}

/// Syncs a mailbox of a cell that gets a run of each of these lengths. Returns the runs, and where their records begin.
fn with_runs(dir: &Path, lengths: &[usize]) -> (Vec<Row>, Vec<u64>) {
    let (depot, _) = start(dir).unwrap();
    let (mut rows, mut places) = (depot.open(Bin::Mailbox(ONE)).unwrap(), Vec::new());
    let run = |(seq, bytes): (u8, &usize)| {
        let key = [&[0, 0, 0, 0, 1, 12][..], &[0; 11], &[seq]].concat();
        (key, pattern(seq.into(), *bytes))
    };
    let runs = Vec::from_iter((1..).zip(lengths).map(run));
    for (key, value) in &runs {
        places.push(length(&last_segment(dir)));
        rows.put(&Bin::DIGEST_KEY, &[key[17]; 8]).and_then(|()| rows.put(key, value)).unwrap();
        rows.commit().and_then(|()| depot.sync()).unwrap();
    }
    (runs, places)
}

/// How many of these `runs` are neither among the rows nor the scraps. The rows are committed.
fn lost_after_salvage(depot: &FileDepot, runs: &[Row]) -> usize {
    let Remains { mut rows, mut scraps } = depot.salvage(Bin::Mailbox(ONE)).unwrap();
    rows.commit().unwrap();
    drop(rows);
    let kept = depot.open(Bin::Mailbox(ONE)).unwrap().scan(&[], &[u8::MAX], 99).unwrap();
    let held_bytes: usize = kept.iter().map(|(key, value)| key.len() + value.len()).sum();
    assert_eq!(depot.held_bytes(), held_bytes as u64);
    scraps.extend(kept);
    runs.iter().filter(|run| !scraps.contains(run)).count()
}

#[test]
fn a_rotten_leaf_of_a_cells_mailbox_costs_only_its_rows_though_a_start_meets_it_first() {
    let (dir, bin) = (tempdir_in_memory(), Bin::Mailbox(ONE));
    let (runs, _) = with_runs(dir.path(), &[200_000; 3]);
    flip_bit(&last_segment(dir.path()), 8 * 100_000);
    let (depot, _) = start(dir.path()).unwrap();
    assert_eq!(lost_after_salvage(&depot, &runs[1..]), 0, "the sound rows are gone");
    assert_eq!(depot.take_losses().mailboxes, [ONE]);
    depot.sync().unwrap();
    drop(depot);
    let (depot, _) = start(dir.path()).unwrap();
    assert_eq!(depot.take_losses(), Losses::default());
    for (key, value) in &runs[1..] {
        assert!(depot.open(bin).unwrap().get(key).unwrap().as_ref() == Some(value), "{key:?}");
    }
}

#[test]
fn a_flipped_bit_anywhere_costs_a_cells_small_mailbox_one_run_at_most() {
    let original = tempdir_in_memory();
    let (runs, places) = with_runs(original.path(), &[40, 40, 40, 40]);
    for at in places[0]..length(&last_segment(original.path())) {
        let dir = tempdir_in_memory();
        for file in fs::read_dir(original.path()).unwrap().map(Result::unwrap) {
            (file.file_name() != "reserve")
                .then(|| fs::copy(file.path(), dir.path().join(file.file_name())).unwrap());
        }
        flip_bit(&last_segment(dir.path()), 8 * at);
        let depot = FileDepot::open(dir.path()).unwrap();
        assert_ne!(depot.take_losses(), Losses::default(), "{at}");
        assert!(lost_after_salvage(&depot, &runs) <= 1, "{at}");
    }
}

#[test]
fn a_cells_mailbox_keeps_its_leaves_if_its_head_rots_and_its_head_if_a_file_goes() {
    for is_head_rotten in [true, false] {
        let dir = tempdir_in_memory();
        let (runs, _) = with_runs(dir.path(), &[600_000, 600_000, 200_000, 200_000, 40]);
        let paths = fs::read_dir(dir.path()).unwrap().map(|entry| entry.unwrap().path());
        let first = paths.filter(|it| it.to_string_lossy().contains("log-")).min().unwrap();
        match is_head_rotten {
            true => flip_bit(&last_segment(dir.path()), 8 * length(&last_segment(dir.path())) - 1),
            false => fs::remove_file(first).unwrap(),
        }
        let (depot, _) = start(dir.path()).unwrap();
        assert_eq!(depot.scrub(), Ok(vec![Bin::Mailbox(ONE)]));
        assert_eq!(lost_after_salvage(&depot, &runs), if is_head_rotten { 0 } else { 2 });
    }
}

#[test]
fn a_rotten_leaf_of_a_cells_mailbox_costs_only_its_rows_though_cleaning_meets_it_first() {
    for is_cleaned in [false, true] {
        let (dir, bin) = (tempdir_in_memory(), Bin::Mailbox(ONE));
        let (depot, _) = start(dir.path()).unwrap();
        let mut rows = depot.open(bin).unwrap();
        rows.put(&Bin::DIGEST_KEY, &[1; 8]).and_then(|()| rows.commit()).unwrap();
        drop(rows);
        (1..=3).for_each(|key| commit(&depot, ONE, key, 200_000).unwrap());
        depot.sync().unwrap();
        let spoilt = last_segment(dir.path());
        flip_bit(&spoilt, 8 * 100_000);
        if is_cleaned {
            depot.purge().unwrap();
            (0..20).for_each(|_| depot.tidy().unwrap());
            assert!(!spoilt.exists());
        }
        assert!((0..20).any(|_| depot.scrub().unwrap() == [bin]));

        let mut rows = depot.open(bin).unwrap();
        assert_eq!(rows.salvage(), Ok(Some(vec![vec![1]..=vec![1]])));
        assert_eq!(depot.take_losses().mailboxes, [ONE][..usize::from(is_cleaned)]);
        rows.commit().and_then(|()| depot.tidy()).unwrap();
        drop((rows, depot));
        let (depot, _) = start(dir.path()).unwrap();
        assert_eq!([1, 2, 3].map(|key| has(&depot, ONE, key)), [false, true, true]);
        assert!((0..20).all(|_| depot.scrub().unwrap().is_empty()));
    }
}
