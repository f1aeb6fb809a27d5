//! Other ways to build the store and the vault, to be measured against the chosen ones.

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::FileExt;
use std::panic::{self, AssertUnwindSafe};
use std::path::{Path, PathBuf};

use kinfold::crypto::Rng;
use kinfold::{DiskError, Row, Store, Vault, VaultContents};
use redb::{ReadableDatabase, ReadableTable, TableDefinition};
use rusqlite::{Connection, OptionalExtension};

use crate::{OpenStore, OpenVault, Result, key};

const ROWID: &str = "(key BLOB UNIQUE, value BLOB)";
const CLUSTERED: &str = "(key BLOB PRIMARY KEY, value BLOB) WITHOUT ROWID";

pub const STORES: [(&str, OpenStore); 5] = [
    ("redb", Redb::open),
    ("stock SQLite, WAL", |dir, cache| Stock::open(dir, cache, "WAL", ROWID)),
    ("stock SQLite, WAL, without rowid", |dir, cache| Stock::open(dir, cache, "WAL", CLUSTERED)),
    ("stock SQLite, DELETE", |dir, cache| Stock::open(dir, cache, "DELETE", ROWID)),
    ("stock SQLite, PERSIST", |dir, cache| Stock::open(dir, cache, "PERSIST", ROWID)),
];

pub const VAULTS: [(&str, OpenVault); 2] = [
    ("vault: a new file each time", |dir| Ok(Box::new(Replacing(dir.into())))),
    ("vault: in place, one sync (breaks R15)", |dir| {
        let file = File::options().create(true).truncate(false).write(true).open(dir.join("v"))?;
        Ok(Box::new(InPlace { file, dir: dir.into(), serial: 0 }))
    }),
];

/// Flips one bit at a time in a closed store, and counts what reading everything then gives.
pub fn flips(open: OpenStore) -> Result {
    let dir = tempfile::tempdir()?;
    let mut rng = Rng::new([0; 32]);
    let rows: Vec<Row> = (0..1000).map(|row| (key(0, row), rng.bytes::<300>().into())).collect();
    let mut store = open(dir.path(), 1 << 20)?;
    rows.iter().try_for_each(|(key, value)| store.put(key, value))?;
    store.commit()?;
    drop(store);
    let mut files = Vec::new();
    for entry in fs::read_dir(dir.path())? {
        let path = entry?.path();
        files.push((fs::read(&path)?, path));
    }
    files.sort_by_key(|(bytes, _)| std::cmp::Reverse(bytes.len()));
    let [mut unharmed, mut reported, mut wrong, mut panics] = [0; 4];
    panic::set_hook(Box::new(|_| {}));
    for _ in 0..1000 {
        files.iter().try_for_each(|(bytes, path)| fs::write(path, bytes))?;
        let mut bytes = files[0].0.clone();
        let bit = rng.below(bytes.len() as u64 * 8) as usize;
        bytes[bit / 8] ^= 1 << (bit % 8);
        fs::write(&files[0].1, bytes)?;
        let read =
            || -> Result<_> { Ok(open(dir.path(), 1 << 20)?.scan(&[], &[0xff], usize::MAX)?) };
        match panic::catch_unwind(AssertUnwindSafe(read)) {
            Ok(Ok(found)) if found == rows => unharmed += 1,
            Ok(Ok(_)) => wrong += 1,
            Ok(Err(_)) => reported += 1,
            Err(_) => panics += 1,
        }
    }
    drop(panic::take_hook());
    println!("  flips: {unharmed} unharmed, {reported} reported, {wrong} wrong, {panics} panics");
    Ok(())
}

fn failed(error: impl ToString) -> DiskError {
    DiskError::Failed(error.to_string())
}

type Disk<T> = std::result::Result<T, DiskError>;

struct Redb {
    writing: Option<redb::WriteTransaction>,
    database: redb::Database,
}

const TABLE: TableDefinition<&[u8], &[u8]> = TableDefinition::new("rows");

impl Redb {
    fn open(dir: &Path, cache_bytes: usize) -> Result<Box<dyn Store>> {
        fs::create_dir_all(dir)?;
        let database =
            redb::Builder::new().set_cache_size(cache_bytes).create(dir.join("store"))?;
        Ok(Box::new(Self { writing: None, database }))
    }

    fn table(&mut self) -> Disk<redb::Table<'_, &'static [u8], &'static [u8]>> {
        let writing = self.writing.take().map_or_else(|| self.database.begin_write(), Ok);
        self.writing.insert(writing.map_err(failed)?).open_table(TABLE).map_err(failed)
    }
}

fn range(
    table: &impl ReadableTable<&'static [u8], &'static [u8]>,
    from: &[u8],
    to: &[u8],
    count: usize,
) -> Disk<Vec<Row>> {
    let rows = table.range(from..to).map_err(failed)?.take(count);
    rows.map(|row| {
        row.map(|(key, value)| (key.value().into(), value.value().into())).map_err(failed)
    })
    .collect()
}

impl Store for Redb {
    fn get(&mut self, key: &[u8]) -> Disk<Option<Vec<u8>>> {
        Ok(self.scan(key, &[key, &[0]].concat(), 1)?.pop().map(|(_, value)| value))
    }

    fn scan(&mut self, from: &[u8], to: &[u8], count: usize) -> Disk<Vec<Row>> {
        if self.writing.is_some() {
            return range(&self.table()?, from, to, count);
        }
        let reading = self.database.begin_read().map_err(failed)?;
        range(&reading.open_table(TABLE).map_err(failed)?, from, to, count)
    }

    fn put(&mut self, key: &[u8], value: &[u8]) -> Disk<()> {
        self.table()?.insert(key, value).map(drop).map_err(failed)
    }

    fn delete(&mut self, from: &[u8], to: &[u8]) -> Disk<()> {
        self.table()?.retain_in(from..to, |_, _| false).map_err(failed)
    }

    fn commit(&mut self) -> Disk<()> {
        self.writing.take().map_or(Ok(()), |writing| writing.commit().map_err(failed))
    }

    fn salvage(&mut self) -> Disk<()> {
        self.writing = None;
        self.database.check_integrity().map(drop).map_err(failed)
    }
}

/// SQLite on its own files, with no checksums.
struct Stock(Connection);

impl Stock {
    fn open(dir: &Path, cache_bytes: usize, mode: &str, table: &str) -> Result<Box<dyn Store>> {
        fs::create_dir_all(dir)?;
        let connection = Connection::open(dir.join("store"))?;
        connection.execute_batch(&format!(
            "PRAGMA locking_mode = EXCLUSIVE; PRAGMA journal_mode = {mode};
             PRAGMA synchronous = FULL; PRAGMA cache_size = {};
             CREATE TABLE IF NOT EXISTS rows {table}",
            cache_bytes / 4096
        ))?;
        Ok(Box::new(Self(connection)))
    }

    fn write(&mut self, statement: &str, arguments: [&[u8]; 2]) -> rusqlite::Result<()> {
        if self.0.is_autocommit() {
            self.0.execute_batch("BEGIN")?;
        }
        self.0.prepare_cached(statement)?.execute(arguments).map(drop)
    }
}

impl Store for Stock {
    fn get(&mut self, key: &[u8]) -> Disk<Option<Vec<u8>>> {
        let mut statement =
            self.0.prepare_cached("SELECT value FROM rows WHERE key = ?1").map_err(failed)?;
        statement.query_row([key], |row| row.get(0)).optional().map_err(failed)
    }

    fn scan(&mut self, from: &[u8], to: &[u8], count: usize) -> Disk<Vec<Row>> {
        let query = "SELECT key, value FROM rows WHERE key >= ?1 AND key < ?2 ORDER BY key";
        let mut statement = self.0.prepare_cached(query).map_err(failed)?;
        let rows = statement.query_map([from, to], |row| Row::try_from(row)).map_err(failed)?;
        rows.take(count).map(|row| row.map_err(failed)).collect()
    }

    fn put(&mut self, key: &[u8], value: &[u8]) -> Disk<()> {
        let statement = "INSERT INTO rows VALUES (?1, ?2) ON CONFLICT DO UPDATE SET value = ?2";
        self.write(statement, [key, value]).map_err(failed)
    }

    fn delete(&mut self, from: &[u8], to: &[u8]) -> Disk<()> {
        self.write("DELETE FROM rows WHERE key >= ?1 AND key < ?2", [from, to]).map_err(failed)
    }

    fn commit(&mut self) -> Disk<()> {
        if self.0.is_autocommit() { Ok(()) } else { self.0.execute_batch("COMMIT").map_err(failed) }
    }

    fn salvage(&mut self) -> Disk<()> {
        Err(failed("without checksums, good rows cannot be told from bad"))
    }
}

/// The system calls of a vault that writes a new file each time, and renames it over the old.
struct Replacing(PathBuf);

impl Vault for Replacing {
    fn load(&mut self) -> Disk<VaultContents> {
        fs::read(self.0.join("v")).map(VaultContents::Current).map_err(failed)
    }

    fn store(&mut self, blob: &[u8]) -> Disk<()> {
        let mut file = File::create(self.0.join("new")).map_err(failed)?;
        file.metadata()
            .and_then(|_| file.write_all(blob))
            .and_then(|()| file.sync_all())
            .map_err(failed)?;
        fs::rename(self.0.join("new"), self.0.join("v")).map_err(failed)?;
        File::open(&self.0).and_then(|dir| dir.sync_all()).map_err(failed)
    }
}

/// The system calls of a vault that only overwrites one half of its file: the floor.
struct InPlace {
    file: File,
    dir: PathBuf,
    serial: u64,
}

impl Vault for InPlace {
    fn load(&mut self) -> Disk<VaultContents> {
        fs::read(self.dir.join("v")).map(VaultContents::Current).map_err(failed)
    }

    fn store(&mut self, blob: &[u8]) -> Disk<()> {
        self.serial += 1;
        let offset = self.serial % 2 * (64 << 10);
        self.file.write_all_at(blob, offset).and_then(|()| self.file.sync_data()).map_err(failed)
    }
}
