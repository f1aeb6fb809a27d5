//! What the store and the vault cost under the loads of a phone and a relay, with real syncs.
//!
//! `cargo bench -p kinfold --bench disk`. The files go in `TMPDIR`, which must be on a real disk.

use std::error::Error;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::Instant;

use kinfold::crypto::Rng;
use kinfold::store::FileStore;
use kinfold::vault::FileVault;
use kinfold::{Store, Vault};
use rustix::time::{ClockId, clock_gettime};
use tempfile::tempdir;

type Result<T = ()> = std::result::Result<T, Box<dyn Error>>;

const PHONE_CACHE_BYTES: usize = 1 << 20;
const RELAY_CACHE_BYTES: usize = 64 << 20;
const JOURNALS: u64 = 30;
static VALUE: [u8; 128 << 10] = [0x5a; 128 << 10];

fn main() -> Result {
    phone()?;
    relay()?;
    import()?;
    vault()
}

fn phone() -> Result {
    let dir = tempdir()?;
    let home = |number: u64| dir.path().join(number.to_string());
    measure("create", 50, |round| Ok(FileStore::open(&home(round), PHONE_CACHE_BYTES).map(drop)?))?;
    println!("{:<36}{:>9} KiB", "empty, on disk", disk_bytes(&home(0))? >> 10);
    let mut store = FileStore::open(&home(0), PHONE_CACHE_BYTES)?;
    for row in 0..JOURNALS * 200 {
        store.put(&key(row % JOURNALS, row / JOURNALS), &VALUE[..1000 + row as usize % 2000])?;
    }
    store.commit()?;
    drop(store);
    let wake = |round: u64, commits: u64| -> Result {
        let mut store = FileStore::open(&home(0), PHONE_CACHE_BYTES)?;
        for row in 0..JOURNALS * 2 {
            store.get(&key(row / 2, row % 2))?.ok_or("a row is missing")?;
        }
        for step in round * 8..round * 8 + commits * 4 {
            store.put(&key(step % JOURNALS, 0), &VALUE[..1500 + step as usize % 99])?;
            store.put(&key(step % JOURNALS, 1000 + step), &VALUE[..600])?;
            if step % 4 == 3 {
                store.commit()?;
            }
        }
        Ok(())
    };
    measure("wake: 60 reads", 1000, |round| wake(round, 0))?;
    measure("wake: 60 reads, 2 commits of 8 rows", 300, |round| wake(round, 2))?;
    let mut store = FileStore::open(&home(0), PHONE_CACHE_BYTES)?;
    measure("commit of 2 rows", 1000, |round| {
        store.put(&key(0, 0), &VALUE[..1500 + round as usize % 99])?;
        store.put(&key(0, 100_000 + round), &VALUE[..400])?;
        Ok(store.commit()?)
    })
}

fn relay() -> Result {
    let dir = tempdir()?;
    let mut store = FileStore::open(dir.path(), RELAY_CACHE_BYTES)?;
    let journals = 100_000;
    (0..journals).try_for_each(|journal| store.put(&key(journal, 0), &VALUE[..1500]))?;
    store.commit()?;
    let mut rng = Rng::new([0; 32]);
    measure("relay: commit of 200 journals", 200, |round| {
        for _ in 0..200 {
            let journal = rng.below(journals);
            store.get(&key(journal, 0))?;
            store.put(&key(journal, 0), &VALUE[..1400 + rng.below(200) as usize])?;
            store.put(&key(journal, 1 + round), &VALUE[..600])?;
        }
        Ok(store.commit()?)
    })
}

fn import() -> Result {
    let dir = tempdir()?;
    let mut rng = Rng::new([0; 32]);
    for (name, rows, bytes, shuffled) in [
        ("import: 100,000 rows, in order", 100_000, 80, false),
        ("import: 100,000 rows, shuffled", 100_000, 80, true),
        ("import: 50 MiB in 128 KiB rows", 400, VALUE.len(), false),
    ] {
        measure(name, 3, |round| {
            let mut store =
                FileStore::open(&dir.path().join(format!("{name}{round}")), PHONE_CACHE_BYTES)?;
            for row in 0..rows {
                store.put(&key(0, if shuffled { rng.u64() } else { row }), &VALUE[..bytes])?;
            }
            Ok(store.commit()?)
        })?;
    }
    Ok(())
}

fn vault() -> Result {
    for kibibytes in [3, 40] {
        let dir = tempdir()?;
        let mut vault = FileVault::open(dir.path())?;
        let blob = &VALUE[..kibibytes << 10];
        measure(&format!("vault: store {kibibytes} KiB"), 500, |_| Ok(vault.store(blob)?))?;
        drop(vault);
        measure(&format!("vault: open and load {kibibytes} KiB"), 500, |_| {
            Ok(FileVault::open(dir.path())?.load().map(drop)?)
        })?;
    }
    Ok(())
}

fn key(journal: u64, row: u64) -> Vec<u8> {
    [&(journal as u32).to_be_bytes()[..], &row.to_be_bytes()].concat()
}

fn disk_bytes(dir: &Path) -> Result<u64> {
    fs::read_dir(dir)?.map(|entry| Ok(entry?.metadata()?.blocks() * 512)).sum()
}

/// Prints the mean time of a round, and the part of it that this thread spent on a core.
fn measure(name: &str, rounds: u64, round: impl FnMut(u64) -> Result) -> Result {
    let cpu_s = || {
        let time = clock_gettime(ClockId::ThreadCPUTime);
        time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
    };
    let (start, start_cpu_s) = (Instant::now(), cpu_s());
    (0..rounds).try_for_each(round)?;
    let [wall_ms, cpu_ms] =
        [start.elapsed().as_secs_f64(), cpu_s() - start_cpu_s].map(|s| s * 1e3 / rounds as f64);
    println!("{name:<36}{wall_ms:>9.3} ms {cpu_ms:>9.3} ms CPU");
    Ok(())
}
