//! Copies what can be read out of a damaged database.
//!
//! Rows are walked by SQLite's row number, so a damaged index loses nothing. Memory does not grow
//! with the store.

use std::path::Path;

use kinfold_core::DiskError;
use rusqlite::config::DbConfig;
use rusqlite::{Connection, OptionalExtension};

use super::bulk::{self, Bulk, Held};
use super::database::{self, Disk, PUT};
use super::log::Log;
use crate::folder::Folder;

const NEXT: &str = "SELECT rowid FROM rows WHERE rowid >= ?1 ORDER BY rowid LIMIT 1";
const PREVIOUS: &str = "SELECT rowid FROM rows WHERE rowid <= ?1 ORDER BY rowid DESC LIMIT 1";
const READ: &str = "SELECT key, value FROM rows WHERE rowid = ?1";
/// Inside damage, each probe skips this fraction of the distance covered so far.
const STRIDE_DIVISOR: i64 = 256;

/// Puts the readable rows of the database at `path` into `target`. Large values stay where
/// they are, and all else in their file becomes gaps.
pub(super) fn copy_rows(
    folder: &Folder,
    path: &Path,
    log: &Log,
    target: &Connection,
) -> Result<(), DiskError> {
    let source = database::connect(path)?;
    // Without this, SQLite refuses to read any of a file that is shorter than its header says.
    source.set_db_config(DbConfig::SQLITE_DBCONFIG_WRITABLE_SCHEMA, true).disk()?;
    if readable(source.table_exists(None, "rows").disk())? != Some(true)
        || readable(log.check_seal(&source))?.is_none()
    {
        return Ok(());
    }
    // The recent commits then still apply.
    database::set_edition(target, database::edition(&source)?)?;
    let mut copier = Copier { source: &source, target, folder, bulk: Bulk::default() };
    let (mut position, mut copied) = (1_i64, 0);
    loop {
        match copier.seek(NEXT, position)? {
            Some(None) => return copier.copy_back(position, copied),
            Some(Some(number)) => {
                if position > copied + 1 {
                    copier.copy_back(number - 1, copied)?;
                }
                copier.copy(number)?;
                (position, copied) = (number + 1, number);
            }
            None => match position.checked_add(1 + (position - copied) / STRIDE_DIVISOR) {
                Some(further) => position = further,
                None => return Ok(()),
            },
        }
    }
}

struct Copier<'a> {
    source: &'a Connection,
    target: &'a Connection,
    folder: &'a Folder,
    bulk: Bulk,
}

impl Copier<'_> {
    /// The nearest row's number: `None` if damage is in the way, `Some(None)` past the last row.
    fn seek(&self, query: &str, position: i64) -> Result<Option<Option<i64>>, DiskError> {
        let mut statement = self.source.prepare_cached(query).disk()?;
        readable(statement.query_row([position], |row| row.get(0)).optional().disk())
    }

    /// Copies the rows that a stride skipped: from `position` down to the damage, or to `copied`.
    fn copy_back(&mut self, mut position: i64, copied: i64) -> Result<(), DiskError> {
        while let Some(number) = self.seek(PREVIOUS, position)?.flatten().filter(|n| *n > copied) {
            self.copy(number)?;
            position = number - 1;
        }
        Ok(())
    }

    fn copy(&mut self, number: i64) -> Result<(), DiskError> {
        let mut statement = self.source.prepare_cached(READ).disk()?;
        let row = statement.query_row([number], |row| <(Vec<u8>, Held)>::try_from(row));
        let mut put = self.target.prepare_cached(PUT).disk()?;
        match readable(row.disk())? {
            Some((key, Held::Value(value))) => drop(put.execute((key, value)).disk()?),
            Some((key, Held::Extent(extent))) => {
                bulk::create_gaps(self.target)?;
                let whole = self.bulk.read(self.folder, Held::Extent(extent));
                if readable(whole.and_then(|_| bulk::occupy(self.target, extent)))?.is_some() {
                    put.execute((key, extent.to_string())).disk()?;
                }
            }
            None => {}
        }
        Ok(())
    }
}

/// `None` for damage. Any other error stops the salvage, since the rows may be fine.
fn readable<T>(result: Result<T, DiskError>) -> Result<Option<T>, DiskError> {
    match result {
        Err(DiskError::Damaged(_)) => Ok(None),
        result => result.map(Some),
    }
}
