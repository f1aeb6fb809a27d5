//! What the store and the vault cost under a phone's loads, with real syncs.
//!
//! `cargo bench -p kinfold --bench disk [-- large]`. The files go in `TMPDIR`, which must be on a real disk.

mod size;

use std::error::Error;
use std::fs;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;
use std::time::Instant;

use kinfold::crypto::Rng;
use kinfold::store::FileStore;
use kinfold::vault::FileVault;
use kinfold::{Store, Vault};
use rustix::time::{ClockId, clock_gettime};
use tempfile::tempdir;

use self::size::size;

type Result<T = ()> = std::result::Result<T, Box<dyn Error>>;

const PHONE_CACHE_BYTES: usize = 1 << 20;
const JOURNALS: u64 = 30;
static VALUE: [u8; 128 << 10] = [0x5a; 128 << 10];

fn main() -> Result {
    if std::env::args().any(|word| word == "large") {
        return large();
    }
    phone()?;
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

/// A guardian's 1.5 GB in runs of one fact each, which is the most rows that it can have.
fn large() -> Result {
    const ROWS: u64 = size(3_350_000, 30_000);
    let dir = tempdir()?;
    let open = || FileStore::open(dir.path(), PHONE_CACHE_BYTES);
    let print_size = |rows: u64| -> Result {
        let (bytes, held) = (disk_bytes(dir.path())?, rows * (key(0, 0).len() as u64 + 436));
        println!(
            "{:<36}{:>9} MB, {:.2} times its rows",
            "on disk",
            bytes / 1_000_000,
            bytes as f64 / held as f64
        );
        Ok(())
    };
    let mut store = open()?;
    measure("large: fill, 5,000 rows a commit", 1, |_| {
        for row in 0..ROWS {
            store.put(&key(row % JOURNALS, row / JOURNALS), &VALUE[..436])?;
            if row % 5000 == 4999 {
                store.commit()?;
            }
        }
        Ok(())
    })?;
    drop(store);
    print_size(ROWS)?;
    let tree = fs::File::options().write(true).open(dir.path().join("store-tree"))?;
    tree.write_all_at(&[0; 8192], size(1_000_000_000, 9_000_000))?;
    measure("large: scrub up to some damage", 1, |_| {
        Ok(open()?.visit(&[], &[u8::MAX], &mut |_, _| true).err().map(drop).ok_or("no damage")?)
    })?;
    let mut store = open()?;
    measure("large: salvage", 1, |_| Ok(store.salvage().and_then(|_| store.commit())?))?;
    measure("large: drop 10 of 30 journals", 1, |_| {
        Ok(store.delete(&key(0, 0), &key(10, 0)).and_then(|()| store.commit())?)
    })?;
    let mut steps = 1;
    measure("large: tidy", 1, |_| {
        while !store.tidy()? {
            steps += 1;
        }
        Ok(())
    })?;
    println!("{:<36}{steps:>9}", "its steps");
    print_size(ROWS / 3 * 2)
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
    let rounds = size(rounds, rounds.min(2));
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
