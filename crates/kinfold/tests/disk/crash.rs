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

/// The child: commits, then stores the vault, then reports the round, as a phone does (R13).
#[test]
#[ignore = "the other tests run this in a process of its own"]
fn writer() {
    let Some(home) = env::var_os(HOME) else { return };
    println!("\nstopped: {:?}", write_rounds(home.as_ref()));
}

fn write_rounds(home: &Path) -> Result<(), DiskError> {
    let mut vault = FileVault::open(&home.join("vault"))?;
    vault.load()?;
    loop {
        let mut store = FileStore::open(&home.join("data"), 64 << 10)?;
        let last = store.get(&[0])?.map_or(0, |value| round_of(&value));
        println!("\nfound {last}");
        for round in last + 1..last + 4 {
            write_round(&mut store, round)?;
            vault.store(&value(round, 0))?;
            println!("\nround {round}");
            if round % 5 == 0 {
                store.salvage()?;
            }
            while round % 8 == 0 && !store.tidy()? {}
        }
    }
}

/// Checks each folder `<serial>-<reported round>` in the home, and that it takes the next round.
#[test]
#[ignore = "tools/check_power_loss.py runs this on what a power loss may leave"]
fn survivors() {
    let Some(home) = env::var_os(HOME) else { return };
    for data in fs::read_dir(home).unwrap().map(|entry| entry.unwrap().path()) {
        println!("\nchecking {}", data.display());
        let reported = data.to_str().unwrap().rsplit('-').next().unwrap().parse().unwrap();
        let round = whole_round(&data);
        assert!(round >= reported, "it has round {round}");
        write_round(&mut open(&data), round + 1).unwrap();
        assert_eq!(whole_round(&data), round + 1);
    }
}

fn write_round(store: &mut FileStore, round: u64) -> Result<(), DiskError> {
    (0..ROWS).try_for_each(|row| store.put(&[row as u8], &value(round, row)))?;
    store.commit()
}

fn whole_round(data: &Path) -> u64 {
    let rows = read_all(&mut open(data)).unwrap();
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
fn check(home: &Path, reported: u64) {
    let round = whole_round(&home.join("data"));
    let remembered = match FileVault::open(&home.join("vault")).unwrap().load().unwrap() {
        VaultContents::Empty => 0,
        VaultContents::Current(blob) => {
            assert!(blob == value(round_of(&blob), 0));
            round_of(&blob)
        }
        VaultContents::Copied(_) => panic!("a crash was taken for a copy"),
    };
    assert!(reported <= remembered && remembered <= round, "{reported} {remembered} {round}");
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
    write_round(&mut store, SMALL_ROUNDS + 1).unwrap();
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
