//! What a visit to a mailbox reads and writes must not grow with the mailbox's age.

use std::fs;

use kinfold::store::FileDepot;
use kinfold_core::{Bin, Depot, JournalId, Store};
use tempfile::{TempDir, tempdir};

use crate::{END, Rows, length, pattern};

const BIN: Bin = Bin::Mailbox(JournalId([1; 32]));
const STATEMENTS: u8 = 8;
const RUNS: u8 = 12;

struct Mailbox {
    folder: TempDir,
    depot: FileDepot,
    rows: Rows,
    puts: u64,
}

impl Mailbox {
    fn new() -> Self {
        let folder = tempdir().unwrap();
        Self { depot: FileDepot::open(folder.path()).unwrap(), folder, rows: Rows::new(), puts: 0 }
    }

    fn open(&self) -> Box<dyn Store> {
        self.depot.open(BIN).unwrap()
    }

    /// One visit, which commits one row.
    fn put(&mut self, key: Vec<u8>, bytes: usize) {
        self.puts += 1;
        let (mut store, value) = (self.open(), pattern(self.puts, bytes));
        store.put(&key, &value).and_then(|()| store.commit()).unwrap();
        self.rows.insert(key, value);
    }

    fn file_bytes(&self) -> u64 {
        self.depot.sync().unwrap();
        fs::read_dir(self.folder.path()).unwrap().map(|it| length(&it.unwrap().path())).sum()
    }

    /// How much has ever been written to the log.
    fn log_end(&self) -> u64 {
        self.depot.sync().unwrap();
        let end = |entry: fs::DirEntry| {
            let start = u64::from_str_radix(entry.file_name().to_str()?.strip_prefix("log-")?, 16);
            Some(start.unwrap() + length(&entry.path()))
        };
        fs::read_dir(self.folder.path()).unwrap().flatten().filter_map(end).max().unwrap()
    }

    fn assert_whole_after_a_restart(self) {
        self.depot.sync().unwrap();
        drop(self.depot);
        let mut store = FileDepot::open(self.folder.path()).unwrap().open(BIN).unwrap();
        assert!(Rows::from_iter(store.scan(&[], END, usize::MAX).unwrap()) == self.rows);
    }
}

/// Section 0 has the standing statements, and each later one those of an epoch.
fn statement(section: u64, tag: u8) -> Vec<u8> {
    [&[0, 0, 0, 0, 1, STATEMENTS][..], &section.to_be_bytes(), &[tag]].concat()
}

fn run(log: u8, position: u64) -> Vec<u8> {
    [&[0, 0, 0, 0, 1, RUNS, 0, 0, 0, log][..], &position.to_be_bytes()].concat()
}

#[test]
fn a_standing_statement_shares_no_leaf_with_old_epochs() {
    let mut mailbox = Mailbox::new();
    mailbox.put(statement(0, 0), 300);
    for section in 1..=100 {
        (0..4).for_each(|tag| mailbox.put(statement(section, tag), 1500));
    }
    let before = mailbox.file_bytes();
    (0..10).for_each(|_| mailbox.put(statement(0, 0), 300));
    let written_bytes = mailbox.file_bytes() - before;
    assert!(written_bytes < 30_000, "{written_bytes}");
    // A late statement of an old epoch still finds its place.
    mailbox.put(statement(7, 9), 300);
    mailbox.assert_whole_after_a_restart();
}

#[test]
fn small_leaves_are_joined_so_that_their_list_stays_short() {
    let mut mailbox = Mailbox::new();
    (0..600).for_each(|position| mailbox.put(run((position % 3) as u8, position), 17_000));
    let memory_bytes = mailbox.open().memory_bytes();
    assert!(memory_bytes < 30_000, "{memory_bytes}");
    mailbox.assert_whole_after_a_restart();
}

#[test]
fn leaves_are_not_joined_across_a_row_of_the_head() {
    let mut mailbox = Mailbox::new();
    for position in 0..100 {
        mailbox.put(run(0, 2 * position + 2), 17_000);
        if position % 10 == 9 {
            mailbox.put(run(0, 2 * position - 1), 10);
        }
    }
    let mut store = mailbox.open();
    assert!(
        mailbox.rows.iter().all(|(key, value)| store.get(key).unwrap().as_ref() == Some(value))
    );
    drop(store);
    mailbox.assert_whole_after_a_restart();
}

#[cfg(target_os = "linux")]
#[test]
fn a_transfer_that_goes_to_and_fro_between_logs_reads_each_leaf_once_and_keeps_few() {
    let read_bytes = || {
        let counts = fs::read_to_string("/proc/thread-self/io").unwrap();
        counts.lines().find_map(|it| it.strip_prefix("rchar: ")?.parse::<u64>().ok()).unwrap()
    };
    let mut mailbox = Mailbox::new();
    let keys = Vec::from_iter((0..600).map(|position| run((position % 3) as u8, position)));
    keys.iter().for_each(|key| mailbox.put(key.clone(), 2000));
    let (mut store, before) = (mailbox.open(), read_bytes());
    for key in &keys {
        assert_eq!(store.get(key).unwrap().as_ref(), mailbox.rows.get(key));
        assert!(store.memory_bytes() < 600_000);
    }
    let read_bytes = read_bytes() - before;
    assert!(read_bytes < 1_300_000, "{read_bytes}");
}

#[test]
fn cleaning_does_not_move_old_facts_again_and_again() {
    let mut mailbox = Mailbox::new();
    let mut moved_bytes = 0;
    for position in 0..800 {
        mailbox.put(run(0, position), 40_000);
        (0..4).for_each(|_| mailbox.put(statement(0, 0), 25_000));
        if position % 4 == 0 {
            let end = mailbox.log_end();
            mailbox.depot.tidy().unwrap();
            moved_bytes += mailbox.log_end() - end;
            assert!(mailbox.file_bytes() < mailbox.depot.held_bytes() * 3 / 2 + (6 << 20));
        }
    }
    assert!(moved_bytes < mailbox.depot.held_bytes() * 3 / 2, "{moved_bytes}");
    mailbox.assert_whole_after_a_restart();
}
