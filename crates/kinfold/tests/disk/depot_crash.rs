//! A child process writes to a depot, or takes over a store of 0.5.0, until it is killed or its disk
//! is full.

use std::path::Path;
use std::time::Duration;
use std::{env, fs, thread};

use kinfold::limits::Limits;
use kinfold::store::{FileDepot, open_mailboxes};
use kinfold_core::{Bin, Depot, DiskError, JournalId, Store};
use tempfile::tempdir;

use crate::crash::{HOME, reported_round, round_of, spawn};
use crate::{END, Rows, pattern};

/// Each round replaces the rows of one bin, and adds a row to another, which cleaning has to move.
const BINS: [Bin; 2] = [Bin::Mailbox(JournalId([1; 32])), Bin::Mailbox(JournalId([2; 32]))];

fn row(round: u64, bytes: usize) -> Vec<u8> {
    [round.to_le_bytes().to_vec(), pattern(round, bytes)].concat()
}

fn rows_of(bin: usize, round: u64) -> Rows {
    match bin {
        _ if round == 0 => Rows::new(),
        0 => (0..3).map(|key| (vec![key], row(round, 150_000 + round as usize))).collect(),
        _ => (1..=round)
            .map(|round| ((!round).to_be_bytes()[1..].to_vec(), row(round, 200)))
            .collect(),
    }
}

/// The round that a bin is at. It must have all of that one.
fn whole_round(depot: &FileDepot, bin: usize) -> Result<(u64, Box<dyn Store>), DiskError> {
    let mut store = depot.open(BINS[bin])?;
    let rows = Rows::from_iter(store.scan(&[], END, usize::MAX)?);
    let round = rows.values().next().map_or(0, |value| round_of(value));
    assert!(rows == rows_of(bin, round));
    Ok((round, store))
}

/// Takes each bin one round further, and returns the lower of their rounds.
fn write_round(depot: &FileDepot) -> Result<u64, DiskError> {
    depot.tidy()?;
    let mut lowest = u64::MAX;
    for bin in 0..BINS.len() {
        let (round, mut store) = whole_round(depot, bin)?;
        rows_of(bin, round + 1)
            .iter()
            .take(3)
            .try_for_each(|(key, value)| store.put(key, value))?;
        store.commit()?;
        lowest = lowest.min(round + 1);
    }
    depot.sync().map(|()| lowest)
}

fn check(data: &Path, reported: u64) {
    let depot = FileDepot::open(data).unwrap();
    assert!((0..BINS.len()).all(|bin| whole_round(&depot, bin).unwrap().0 >= reported));
    write_round(&depot).unwrap();
}

#[test]
#[ignore = "the other tests run this in a process of its own"]
fn writer() {
    write_rounds(|_| Ok(()));
}

fn write_rounds(begin: fn(&FileDepot) -> Result<(), DiskError>) {
    let Some(home) = env::var_os(HOME) else { return };
    let write = || -> Result<(), DiskError> {
        let depot = FileDepot::open(&Path::new(&home).join("data"))?;
        begin(&depot)?;
        loop {
            println!("\nround {}", write_round(&depot)?);
        }
    };
    println!("\nstopped: {:?}", write());
}

/// Checks each folder `<serial>-<reported round>` in the home.
#[test]
#[ignore = "tools/check_power_loss.py runs this on what a power loss may leave"]
fn survivors() {
    let Some(home) = env::var_os(HOME) else { return };
    for data in fs::read_dir(home).unwrap().map(|entry| entry.unwrap().path()) {
        println!("\nchecking {}", data.display());
        check(&data, data.to_str().unwrap().rsplit('-').next().unwrap().parse().unwrap());
    }
}

#[test]
fn a_kill_at_any_moment_keeps_every_reported_round() {
    kill_often("depot_crash::writer");
}

/// The depot is prepared as a relay's is, so small commits wait in memory for the sync.
mod prepared {
    #[test]
    #[ignore = "the other tests run this in a process of its own"]
    fn writer() {
        super::write_rounds(|depot| depot.prepare(None).map(drop));
    }

    #[test]
    #[ignore = "tools/check_power_loss.py runs this on what a power loss may leave"]
    fn survivors() {
        super::survivors();
    }

    #[test]
    fn a_kill_at_any_moment_keeps_every_reported_round() {
        super::kill_often("depot_crash::prepared::writer");
    }
}

fn kill_often(writer: &str) {
    let (home, mut reported) = (tempdir().unwrap(), 0);
    for kill in 0..40 {
        let (mut child, lines) = spawn(writer, home.path(), "");
        let mut rounds = lines.filter_map(|line| reported_round(&line));
        if kill % 4 > 0 {
            reported = rounds.next().expect("the writer can always write again");
        }
        thread::sleep(Duration::from_micros(kill * 1237 % 20_000));
        child.kill().and_then(|()| child.wait()).unwrap();
        reported = rounds.last().unwrap_or(reported);
        check(&home.path().join("data"), reported);
    }
}

/// A limit on the size of files stands in for a full disk, which only root could arrange.
#[test]
fn a_full_disk_is_named_and_loses_nothing() {
    let (home, mut reported) = (tempdir().unwrap(), 0);
    for blocks in (0..2000).step_by(97) {
        let limits = format!("trap '' XFSZ; ulimit -f {blocks};");
        let (mut child, lines) = spawn("depot_crash::writer", home.path(), &limits);
        let lines: Vec<_> = lines.collect();
        child.wait().unwrap();
        assert!(lines.iter().any(|line| line == "stopped: Err(Full)"), "{lines:?}");
        reported = lines.iter().filter_map(|line| reported_round(line)).max().unwrap_or(reported);
        check(&home.path().join("data"), reported);
    }
    assert!(reported > 0);
}

#[test]
#[ignore = "another test runs this in a process of its own"]
fn migrator() {
    let Some(home) = env::var_os(HOME) else { return };
    println!("\nround 0");
    println!(
        "\nstopped: {:?}",
        open_mailboxes(home.as_ref(), Limits::relay(), 1 << 20, 1).map(drop)
    );
}

#[test]
fn a_migration_that_is_cut_short_loses_nothing() {
    let migrated = |cut: &dyn Fn(&Path)| {
        let data = tempdir().unwrap();
        let old =
            Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/formats/fixtures/0.5.0/relay/data");
        for file in fs::read_dir(old).unwrap().map(Result::unwrap) {
            fs::copy(file.path(), data.path().join(file.file_name())).unwrap();
        }
        cut(data.path());
        drop(open_mailboxes(data.path(), Limits::relay(), 1 << 20, 1).unwrap());
        assert!(
            ["store", "store-wal", "store-tree"].iter().all(|it| !data.path().join(it).exists())
        );
        let depot = FileDepot::open(&data.path().join("mailboxes")).unwrap();
        let ids = std::iter::successors(depot.next_mailbox(None).unwrap(), |id| {
            depot.next_mailbox(Some(*id)).unwrap()
        });
        let rows = |id| depot.open(Bin::Mailbox(id)).unwrap().scan(&[], END, usize::MAX).unwrap();
        (Vec::from_iter(ids.map(rows)), depot.held_bytes())
    };
    let whole = migrated(&|_| {});
    assert!(whole.1 > 10_000);
    for step in 0..60 {
        let kill = |data: &Path| {
            let (mut child, mut lines) = spawn("depot_crash::migrator", data, "");
            lines.find_map(|line| reported_round(&line)).unwrap();
            thread::sleep(Duration::from_micros(step * step * 10));
            child.kill().and_then(|()| child.wait()).unwrap();
        };
        let fill = |data: &Path| {
            let limits = format!("trap '' XFSZ; ulimit -f {};", step * 6);
            let (mut child, lines) = spawn("depot_crash::migrator", data, &limits);
            lines.for_each(drop);
            child.wait().unwrap();
        };
        assert!(migrated(&kill) == whole && migrated(&fill) == whole, "step {step}");
    }
}

#[test]
fn a_migration_does_not_copy_again_what_an_earlier_try_has_copied() {
    let data = tempdir().unwrap();
    let old = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/formats/fixtures/0.5.0/relay/data");
    // Each try is as if it was killed just before it removed the old store.
    let logged_bytes = [(); 2].map(|()| {
        for file in fs::read_dir(&old).unwrap().map(Result::unwrap) {
            fs::copy(file.path(), data.path().join(file.file_name())).unwrap();
        }
        drop(open_mailboxes(data.path(), Limits::relay(), 1 << 20, 1).unwrap());
        crate::length(&data.path().join("mailboxes/log-0000000000000000"))
    });
    assert!(logged_bytes[0] > 10_000 && logged_bytes[1] < logged_bytes[0] + 100);
}
