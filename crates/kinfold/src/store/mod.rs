//! The data folder: an ordered map in SQLite, with a checksum on every page.
//!
//! | File | Holds |
//! | --- | --- |
//! | `store` | the database |
//! | `store-wal` | the log of the newest commits, which stays between opens |
//! | `store-recent` | small commits that are newer still, until there are 64 KiB of them |
//! | `store-bulk` | the large values, if there are any |
//! | `lock` | the lock; it is one byte long while a commit may be unsynced |
//!
//! SQLite's own tools do not know the checksums, and would discard the log.

mod bulk;
mod database;
mod front;
mod log;
mod pages;
mod recent;
mod salvage;
mod syncer;
mod vfs;

use std::path::Path;

use kinfold_core::{DiskError, Row, Store};
use rusqlite::{Connection, OptionalExtension, Params};

use self::bulk::{BULK_BYTES_MIN, Bulk, Held};
use self::database::Disk;
pub use self::front::SqliteStore;
use self::log::Log;
use crate::folder::{At, Folder, open_private};

const DATABASE: &str = "store";
const LOG: &str = "store-wal";
/// A database that is being written, and means nothing yet.
const UNFINISHED: &str = "store.unfinished";
/// A whole database that is about to replace the old one and its log.
const FINISHED: &str = "store.finished";

/// The log is emptied before a write once it is longer than this, and than the cache.
const OPEN_LOG_BYTES_MAX: usize = 4 << 20;
/// Emptying it costs four syncs, so a log of a few large transactions may grow to this. Near 16 MiB,
/// SQLite's index of it would double.
const BULK_LOG_BYTES_MAX: usize = 14 << 20;
const BULK_TRANSACTIONS_MAX: u64 = 64;
/// The log is emptied on closing if it is longer than this, because each open reads all of it.
/// A store that wrote enough to empty it while open can afford to, whatever its length.
const CLOSED_LOG_BYTES_MAX: usize = 256 << 10;

/// The database with its log.
struct Engine {
    /// After any error, that error: SQLite may have dropped some of the uncommitted writes.
    connection: Result<Connection, DiskError>,
    bulk: Bulk,
    cache_bytes: usize,
    /// Whether it keeps only a quarter of that.
    passing: bool,
    /// Whether the lock file says that a commit may be unsynced.
    marked: bool,
    /// How many were begun since the store was opened or its log emptied.
    transactions: u64,
    /// Whether its log was emptied since it was opened.
    moved_log: bool,
    folder: Folder,
}

impl Engine {
    /// A damaged database opens, and every call but [`Store::salvage`] then reports the damage.
    fn open(dir: &Path, cache_bytes: usize) -> Result<Self, DiskError> {
        let folder = Folder::open(dir)?;
        let exists = |name| folder.path().join(name).try_exists().at(dir);
        if exists(FINISHED)? {
            // A kill may have kept its name from the disk, and the old log is about to go.
            folder.sync()?;
            install(&folder)?;
        } else if !exists(DATABASE)? {
            replace(&folder, |_| Ok(()))?;
        } else if !exists(LOG)? {
            start_log(&folder)?;
        }
        let marked = folder.lock_file().metadata().at(dir)?.len() > 0;
        let connection = match connect(&folder, cache_bytes, marked) {
            Err(damage @ DiskError::Damaged(_)) => Err(damage),
            result => Ok(result?),
        };
        Ok(Self {
            connection,
            bulk: Bulk::default(),
            cache_bytes,
            passing: false,
            marked,
            transactions: 0,
            moved_log: false,
            folder,
        })
    }

    fn run<T>(
        &mut self,
        action: impl FnOnce(&Connection) -> Result<T, DiskError>,
    ) -> Result<T, DiskError> {
        self.run_with_bulk(|connection, _, _| action(connection))
    }

    fn run_with_bulk<T>(
        &mut self,
        action: impl FnOnce(&Connection, &mut Bulk, &Folder) -> Result<T, DiskError>,
    ) -> Result<T, DiskError> {
        let result =
            action(self.connection.as_ref().map_err(Clone::clone)?, &mut self.bulk, &self.folder);
        if let Err(error) = &result {
            self.connection = Err(error.clone());
        }
        result
    }

    /// Fails if an earlier call did.
    fn check(&mut self) -> Result<(), DiskError> {
        self.run(|_| Ok(()))
    }

    /// Works on other files of the store. A failure counts as the database's own.
    fn in_folder<T>(
        &mut self,
        action: impl FnOnce(&Folder) -> Result<T, DiskError>,
    ) -> Result<T, DiskError> {
        self.run_with_bulk(|_, _, folder| action(folder))
    }

    /// The number that tells the database's state from all its others, or 0 if it has none yet.
    fn edition(&mut self) -> Result<u32, DiskError> {
        self.run(database::edition)
    }

    /// Gives the open transaction its edition.
    fn set_edition(&mut self, edition: u32) -> Result<(), DiskError> {
        self.run(|connection| database::set_edition(connection, edition))
    }

    fn is_marked(&self) -> bool {
        self.marked
    }

    /// Comes before each write. Notes that a commit may be unsynced, until the store is closed.
    fn mark(&mut self) -> Result<(), DiskError> {
        self.run_with_bulk(|connection, bulk, folder| bulk.check_length(folder, connection))?;
        if !self.marked {
            self.in_folder(|folder| folder.lock_file().set_len(1).at(folder.path()))?;
            self.marked = true;
        }
        Ok(())
    }

    /// Begins a transaction, unless one is open.
    fn begin(&mut self) -> Result<(), DiskError> {
        self.mark()?;
        if !self.is_writing()? {
            let bulk = self.transactions < BULK_TRANSACTIONS_MAX;
            let log_bytes_max = if bulk { BULK_LOG_BYTES_MAX } else { OPEN_LOG_BYTES_MAX };
            self.move_log(log_bytes_max.max(self.cache_bytes))?;
            self.transactions += 1;
            self.execute("BEGIN", [])?;
        }
        Ok(())
    }

    fn is_writing(&mut self) -> Result<bool, DiskError> {
        self.run(|connection| Ok(!connection.is_autocommit()))
    }

    fn execute(&mut self, statement: &str, arguments: impl Params) -> Result<usize, DiskError> {
        self.run(|connection| {
            connection.prepare_cached(statement).disk()?.execute(arguments).disk()
        })
    }

    fn move_log(&mut self, log_bytes_max: usize) -> Result<(), DiskError> {
        let log = log_in(&self.folder);
        if self.run(|connection| log.move_if_over(connection, log_bytes_max))? {
            (self.transactions, self.moved_log) = (0, true);
        }
        Ok(())
    }

    /// With uncommitted writes this is like a crash: the mark stays.
    fn close(&mut self) -> Result<(), DiskError> {
        if self.is_writing()? {
            return Ok(());
        }
        self.move_log(if self.moved_log { 0 } else { CLOSED_LOG_BYTES_MAX })?;
        self.folder.lock_file().set_len(0).at(self.folder.path())
    }
}

impl Store for Engine {
    fn get(&mut self, key: &[u8]) -> Result<Option<Vec<u8>>, DiskError> {
        self.run_with_bulk(|connection, bulk, folder| {
            let query = "SELECT value FROM rows WHERE key = ?1";
            let mut statement = connection.prepare_cached(query).disk()?;
            let held = statement.query_row([key], |row| row.get(0)).optional().disk()?;
            held.map(|held| bulk.read(folder, held)).transpose()
        })
    }

    fn scan(&mut self, from: &[u8], to: &[u8], count: usize) -> Result<Vec<Row>, DiskError> {
        self.run_with_bulk(|connection, bulk, folder| {
            let query = "SELECT key, value FROM rows WHERE key >= ?1 AND key < ?2 ORDER BY key";
            let mut statement = connection.prepare_cached(query).disk()?;
            let rows = statement.query_map([from, to], |row| <(_, Held)>::try_from(row)).disk()?;
            let mut read = |(key, held)| Ok((key, bulk.read(folder, held)?));
            rows.take(count).map(|row| row.disk().and_then(&mut read)).collect()
        })
    }

    fn put(&mut self, key: &[u8], value: &[u8]) -> Result<(), DiskError> {
        self.begin()?;
        if value.len() < BULK_BYTES_MIN {
            if self.execute(database::PUT, [key, value])? == 0 {
                self.delete(key, &[key, &[0]].concat())?;
                self.execute(database::PUT, [key, value])?;
            }
            return Ok(());
        }
        self.delete(key, &[key, &[0]].concat())?;
        let extent =
            self.run_with_bulk(|connection, bulk, folder| bulk.write(folder, connection, value))?;
        self.execute(database::PUT, (key, extent.to_string())).map(drop)
    }

    fn delete(&mut self, from: &[u8], to: &[u8]) -> Result<(), DiskError> {
        self.begin()?;
        self.run_with_bulk(|connection, bulk, _| bulk.release(connection, from, to))?;
        self.execute("DELETE FROM rows WHERE key >= ?1 AND key < ?2", [from, to]).map(drop)
    }

    fn commit(&mut self) -> Result<(), DiskError> {
        if self.is_writing()? {
            self.run_with_bulk(|connection, bulk, folder| bulk.finish(folder, connection))?;
            self.execute("COMMIT", [])?;
        }
        Ok(())
    }

    /// Needs room for a second copy of the database. A crash leaves the old store or the new one.
    fn salvage(&mut self) -> Result<(), DiskError> {
        self.connection = Err(DiskError::Failed("the store's salvage did not finish".into()));
        (self.bulk, self.passing) = (Bulk::default(), false);
        let damaged = self.folder.path().join(DATABASE);
        replace(&self.folder, |target| {
            salvage::copy_rows(&self.folder, &damaged, &log_in(&self.folder), target)
        })?;
        self.connection = Ok(connect(&self.folder, self.cache_bytes, false)?);
        Ok(())
    }

    fn set_passing(&mut self, passing: bool) -> Result<(), DiskError> {
        if std::mem::replace(&mut self.passing, passing) == passing {
            return Ok(());
        }
        let bytes = if passing { self.cache_bytes / 4 } else { self.cache_bytes };
        self.run(|connection| database::set_cache(connection, bytes))
    }
}

impl Drop for Engine {
    fn drop(&mut self) {
        if self.marked {
            // On failure the mark stays, and the next open does this work.
            let _ = self.close();
        }
    }
}

fn connect(folder: &Folder, cache_bytes: usize, marked: bool) -> Result<Connection, DiskError> {
    let connection = database::connect(&folder.path().join(DATABASE))?;
    database::configure(&connection, cache_bytes)?;
    log_in(folder).check_seal(&connection)?;
    if marked {
        // The last commit may have been cut before its sync, or its sync may have failed. It can
        // then be read and yet not be on disk, so it is written afresh before anyone relies on it.
        folder.remove(UNFINISHED)?;
        folder.sync()?;
        match log_in(folder).move_unsynced(&connection) {
            // The log is synced before it is moved. A full disk must not stop reads.
            Ok(_) | Err(DiskError::Full) => {}
            Err(error) => return Err(error),
        }
    }
    Ok(connection)
}

fn log_in(folder: &Folder) -> Log {
    Log(folder.path().join(LOG))
}

/// Atomically replaces the database, if there is one, by one with the rows that `fill` puts in.
fn replace(
    folder: &Folder,
    fill: impl FnOnce(&Connection) -> Result<(), DiskError>,
) -> Result<(), DiskError> {
    folder.remove(UNFINISHED)?;
    if let Err(error) = database::create(&folder.path().join(UNFINISHED), fill) {
        folder.remove(UNFINISHED)?;
        return Err(error);
    }
    // After a kill, the mark makes the next open sync these names before it commits under them.
    let (lock, path) = (folder.lock_file(), folder.path());
    let mark = lock.metadata().at(path)?.len();
    lock.set_len(1).at(path)?;
    folder.rename(UNFINISHED, FINISHED)?;
    install(folder)?;
    lock.set_len(mark).at(path)
}

/// The old log must be gone for good before the new database could meet it.
fn install(folder: &Folder) -> Result<(), DiskError> {
    start_log(folder)?;
    folder.rename(FINISHED, DATABASE)
}

/// Puts an empty log in place. A commit syncs only the file, so its name must be on disk already.
fn start_log(folder: &Folder) -> Result<(), DiskError> {
    folder.remove(LOG)?;
    open_private(&folder.path().join(LOG)).at(folder.path())?;
    folder.sync()
}
