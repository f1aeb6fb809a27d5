//! The SQLite database inside a store: its format, settings and errors.

use std::path::Path;

use kinfold_core::DiskError;
use rusqlite::config::DbConfig;
use rusqlite::{Connection, ErrorCode, FileControl, MAIN_DB, OpenFlags};

use super::pages::{CHECKSUM_BYTES, PAGE_BYTES};
use super::vfs;

/// The version of the files' layout, kept in SQLite's `user_version`.
const FORMAT: u32 = 2;

/// Values stay out of the index, because SQLite loads a whole record to compare it with a key.
/// `OR FAIL` spares SQLite the journal that would let it undo a single statement. A row that names
/// an extent is left alone, because that must be released first.
pub(super) const PUT: &str = "INSERT OR FAIL INTO rows (key, value) VALUES (?1, ?2) \
                              ON CONFLICT (key) DO UPDATE SET value = ?2 WHERE typeof(value) = 'blob'";

/// Opens a database. Nothing is read yet, so this succeeds on a damaged one.
pub(super) fn connect(path: &Path) -> Result<Connection, DiskError> {
    let flags = OpenFlags::SQLITE_OPEN_READ_WRITE
        | OpenFlags::SQLITE_OPEN_CREATE
        | OpenFlags::SQLITE_OPEN_NO_MUTEX;
    let connection = Connection::open_with_flags_and_vfs(path, flags, vfs::name()?).disk()?;
    connection.set_db_config(DbConfig::SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, true).disk()?;
    connection.execute_batch("PRAGMA locking_mode = EXCLUSIVE").disk()?;
    Ok(connection)
}

/// Checks the format, and sets the database up for use.
pub(super) fn configure(connection: &Connection, cache_bytes: usize) -> Result<(), DiskError> {
    match connection.query_row("PRAGMA user_version", [], |row| row.get(0)).disk()? {
        FORMAT => {}
        1 => {
            let advice = "the store is from Kinfold 0.1.0: open it once with 0.5.0";
            return Err(DiskError::Failed(advice.into()));
        }
        0 => return Err(DiskError::Damaged("the store's file is empty".into())),
        other => {
            return Err(DiskError::Failed(format!(
                "the store has format {other}, and this version of Kinfold reads up to {FORMAT}"
            )));
        }
    }
    connection.execute_batch("PRAGMA synchronous = FULL; PRAGMA wal_autocheckpoint = 0").disk()?;
    set_cache(connection, cache_bytes)
}

/// A smaller cache frees its spare pages at once, and those of an open transaction with the commit.
pub(super) fn set_cache(connection: &Connection, bytes: usize) -> Result<(), DiskError> {
    connection.execute_batch(&format!("PRAGMA cache_size = {}", bytes / PAGE_BYTES)).disk()
}

/// The edition is kept in SQLite's `application_id`.
pub(super) fn edition(connection: &Connection) -> Result<u32, DiskError> {
    connection
        .query_row("PRAGMA application_id", [], |row| row.get(0))
        .map(i32::cast_unsigned)
        .disk()
}

pub(super) fn set_edition(connection: &Connection, edition: u32) -> Result<(), DiskError> {
    let edition = edition.cast_signed();
    let header = format!("PRAGMA user_version = {FORMAT}; PRAGMA application_id = {edition}");
    connection.execute_batch(&header).disk()
}

/// Writes a new database with the rows that `fill` puts in, and syncs it. It has no log meanwhile,
/// so it must not bear the store's name until this returns.
pub(super) fn create(
    path: &Path,
    fill: impl FnOnce(&Connection) -> Result<(), DiskError>,
) -> Result<(), DiskError> {
    let connection = connect(path)?;
    let page_size = format!("PRAGMA page_size = {PAGE_BYTES}; PRAGMA journal_mode = OFF");
    connection.execute_batch(&page_size).disk()?;
    let mut reserved = CHECKSUM_BYTES as _;
    connection.file_control(Some(MAIN_DB), FileControl::ReserveBytes(&mut reserved)).disk()?;
    let schema = format!(
        "PRAGMA synchronous = OFF; BEGIN; PRAGMA user_version = {FORMAT};
         CREATE TABLE rows (key BLOB UNIQUE, value BLOB)"
    );
    connection.execute_batch(&schema).disk()?;
    fill(&connection)?;
    connection.execute_batch("COMMIT; PRAGMA synchronous = FULL").disk()?;
    // This syncs the whole file, but only after its one row. `execute_batch` would miss a failure.
    connection.query_one("PRAGMA journal_mode = WAL", [], |_| Ok(())).disk()
}

/// Turns SQLite's error into a [`DiskError`].
pub(super) trait Disk<T> {
    fn disk(self) -> Result<T, DiskError>;
}

impl<T> Disk<T> for rusqlite::Result<T> {
    fn disk(self) -> Result<T, DiskError> {
        self.map_err(|error| match (error.sqlite_error_code(), vfs::take_error()) {
            (Some(ErrorCode::SystemIoFailure), Some(cause)) => cause,
            (Some(ErrorCode::DiskFull), _) => DiskError::Full,
            (Some(ErrorCode::DatabaseCorrupt | ErrorCode::NotADatabase), _) => {
                DiskError::Damaged(error.to_string())
            }
            _ => DiskError::Failed(error.to_string()),
        })
    }
}
