//! A child process writes until it is killed, or until its disk is full.

use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::time::Duration;
use std::{env, fs, thread};

use kinfold::store::FileStore;
use kinfold::vault::FileVault;
use kinfold::{DiskError, Store, Vault, VaultContents};
use tempfile::tempdir;

use crate::{open, pattern, read_all};

pub const HOME: &str = "KINFOLD_TEST_WRITER_HOME";
/// If set, five rounds in seven are small from the start.
const MIXED: &str = "KINFOLD_TEST_WRITER_MIXED";
const ROWS: u64 = 8;
/// Rounds from this one on are small enough for the log.
const SMALL_ROUNDS: u64 = 1 << 20;

/// Every row and the vault name the round that wrote them, and change size with it.
fn value(round: u64, row: u64) -> Vec<u8> {
    let is_small = round >= SMALL_ROUNDS || (env::var_os(MIXED).is_some() && round % 7 > 1);
    let length = (round * 7919 + row * 104_729) % if is_small { 4000 } else { 60_000 };
    [round.to_le_bytes().to_vec(), pattern(round + row, length as usize)].concat()
}

pub fn round_of(value: &[u8]) -> u64 {
    u64::from_le_bytes(*value.first_chunk().unwrap())
}

/// The child: commits, then writes the vault, then reports the round, as a phone does (R13).
#[test]
#[ignore = "the other tests run this in a process of its own"]
fn writer() {
    let Some(home) = env::var_os(HOME) else { return };
    println!("\nstopped: {:?}", write_rounds(home.as_ref()));
}

fn write_rounds(home: &Path) -> Result<(), DiskError> {
    let mut vault = FileVault::open(&home.join("vault"))?;
    loop {
        let (mut store, remembered) = open_store(home, &mut vault)?;
        let last = store.get(&[0])?.map_or(0, |value| round_of(&value));
        if last > remembered {
            write_round(&mut store, last, 0).and_then(|_| vault.store(&entry(last, None)))?;
        }
        println!("\nfound {last}");
        for round in last + 1..last + 4 {
            match write_round(&mut store, round, vault.room_bytes().saturating_sub(20))? {
                None => vault.store(&entry(round, None))?,
                redo => vault.append(&entry(round, redo))?,
            }
            println!("\nround {round}");
            if round % 5 == 0 {
                store.salvage()?;
            }
            while round % 8 == 0 && !store.tidy()? {}
        }
    }
}

/// What the vault gets for a round: its redo, or else its first value.
fn entry(round: u64, redo: Option<Vec<u8>>) -> Vec<u8> {
    postcard::to_stdvec(&(round, redo.ok_or_else(|| value(round, 0)))).unwrap()
}

/// The store with its redos made, and the vault's last round.
fn open_store(home: &Path, vault: &mut FileVault) -> Result<(FileStore, u64), DiskError> {
    let blob = match vault.load()? {
        VaultContents::Empty => Vec::new(),
        VaultContents::Current(blob) => blob,
        VaultContents::Copied(_) => panic!("a crash was taken for a copy"),
    };
    let mut store = FileStore::open(&home.join("data"), 64 << 10)?;
    let (mut rest, mut round) = (&blob[..], 0);
    while !rest.is_empty() {
        let redo: Result<Vec<u8>, Vec<u8>>;
        ((round, redo), rest) = postcard::take_from_bytes(rest).unwrap();
        match redo {
            Ok(redo) => store.redo(&redo)?,
            Err(first) => assert!(first == value(round, 0)),
        }
    }
    Ok((store, round))
}

/// Checks each folder `<serial>-<reported round>` in the home, and that it takes the next round.
#[test]
#[ignore = "tools/check_power_loss.py runs this on what a power loss may leave"]
fn survivors() {
    let Some(home) = env::var_os(HOME) else { return };
    for home in fs::read_dir(home).unwrap().map(|entry| entry.unwrap().path()) {
        println!("\nchecking {}", home.display());
        let reported = home.to_str().unwrap().rsplit('-').next().unwrap().parse().unwrap();
        // Only in the writer's own file and folder is a vault no copy.
        crate::shell(
            &home,
            "set -- vault/vault.*; [ -e $1 ] || exit 0; live=$(echo ../../vault/vault.*)
             cat $1 >$live; [ $live = ../../$1 ] || mv $live ../../$1; rm -r vault; ln -s ../../vault",
        );
        let (mut store, round) = check(&home, reported);
        write_round(&mut store, round + 1, 0).unwrap();
        drop(store);
        assert_eq!(check(&home, reported).1, round + 1);
    }
}

fn write_round(
    store: &mut FileStore,
    round: u64,
    redo_bytes_max: usize,
) -> Result<Option<Vec<u8>>, DiskError> {
    (0..ROWS).try_for_each(|row| store.put(&[row as u8], &value(round, row)))?;
    store.commit_unsynced(redo_bytes_max)
}

fn whole_round(store: &mut FileStore) -> u64 {
    let rows = read_all(store).unwrap();
    let round = rows.values().next().map_or(0, |value| round_of(value));
    assert!(round == 0 || rows.into_values().eq((0..ROWS).map(|row| value(round, row))));
    round
}

/// Starts `test` after the shell commands in `limits`.
pub fn spawn(
    test: &str,
    home: &Path,
    limits: &str,
) -> (Child, impl Iterator<Item = String> + use<>) {
    // Under emulation, this program runs only through Cargo's runner.
    let runner = env::var("CARGO_TARGET_AARCH64_UNKNOWN_LINUX_GNU_RUNNER").ok();
    let runner = runner.filter(|_| cfg!(target_arch = "aarch64")).unwrap_or_default();
    let mut child = Command::new("sh")
        .args([
            "-c",
            &format!("{limits} exec {runner} \"$0\" --exact {test} --ignored --nocapture"),
        ])
        .arg(env::current_exe().unwrap())
        .env(HOME, home)
        .stdout(Stdio::piped())
        .spawn()
        .unwrap();
    let lines = BufReader::new(child.stdout.take().unwrap()).lines().map(Result::unwrap);
    (child, lines)
}

pub fn reported_round(line: &str) -> Option<u64> {
    line.strip_prefix("round ")?.parse().ok()
}

/// Checks that one whole round is there, no older than `reported`.
fn check(home: &Path, reported: u64) -> (FileStore, u64) {
    let mut vault = FileVault::open(&home.join("vault")).unwrap();
    let (mut store, remembered) = open_store(home, &mut vault).unwrap();
    let round = whole_round(&mut store);
    assert!(reported <= remembered && remembered <= round, "{reported} {remembered} {round}");
    (store, round)
}

#[test]
fn a_kill_at_any_moment_keeps_every_reported_round() {
    kill_at_any_moment(tempdir().unwrap().path());
}

#[test]
fn a_kill_at_any_moment_keeps_every_small_round() {
    let home = tempdir().unwrap();
    let mut store = open(&home.path().join("data"));
    (0..ROWS).for_each(|row| store.put(&[row as u8], &value(SMALL_ROUNDS, row)).unwrap());
    store.commit().unwrap();
    let tree = || fs::read(home.path().join("data/store-tree")).unwrap();
    let before = tree();
    write_round(&mut store, SMALL_ROUNDS + 1, 0).unwrap();
    assert!(tree() == before, "such a round goes to the log alone");
    drop(store);
    kill_at_any_moment(home.path());
}

fn kill_at_any_moment(home: &Path) {
    let kills = env::var("KINFOLD_TEST_KILLS").map_or(60, |kills| kills.parse().unwrap());
    let mut reported = 0;
    for kill in 0..kills {
        let (mut child, lines) = spawn("crash::writer", home, "");
        let mut rounds = lines.filter_map(|line| reported_round(&line));
        // The other kills fall during start-up, which cleans up after the last kill.
        if kill % 2 == 1 {
            reported = rounds.next().expect("the writer can always write again");
            let second = FileStore::open(&home.join("vault"), 0);
            assert!(matches!(second, Err(DiskError::InUse(_))));
        }
        thread::sleep(Duration::from_micros(kill * 1237 % 20_000));
        child.kill().unwrap();
        child.wait().unwrap();
        reported = rounds.last().unwrap_or(reported);
        if kill % 3 != 0 {
            check(home, reported);
        }
    }
}

/// A limit on the size of files stands in for a full disk, which only root could arrange.
#[test]
fn a_full_disk_is_named_and_loses_nothing() {
    let home = tempdir().unwrap();
    let mut reported = 0;
    for blocks in (0..1000).step_by(23) {
        let (mut child, lines) =
            spawn("crash::writer", home.path(), &format!("trap '' XFSZ; ulimit -f {blocks};"));
        let lines: Vec<_> = lines.collect();
        child.wait().unwrap();
        assert!(lines.iter().any(|line| line == "stopped: Err(Full)"), "{lines:?}");
        reported = lines.iter().filter_map(|line| reported_round(line)).max().unwrap_or(reported);
        check(home.path(), reported);
    }
    assert!(reported > 0);
}
