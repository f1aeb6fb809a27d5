//! Large values, which lie in a file of their own so that they are written once and not twice.
//!
//! Such a row holds an [`Extent`] as text. A value goes into a gap, which no committed row names,
//! and is synced before the commit that names it. So a crash leaves only stray bytes in gaps.

use std::fmt;
use std::fs::File;
use std::io::ErrorKind;
use std::os::unix::fs::FileExt;

use kinfold_core::DiskError;
use rusqlite::types::{FromSql, FromSqlError, FromSqlResult, ValueRef};
use rusqlite::{Connection, OptionalExtension};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::database::Disk;
use super::pages::{PAGE_BYTES, read_exactly};
use super::syncer::Syncer;
use crate::folder::{At, Folder, open_private};

/// A shorter value stays in its row: the second sync would cost more than the second write.
pub(super) const BULK_BYTES_MIN: usize = 32 << 10;
/// A transaction starts a sync of its own accord each time that it has written this much.
const EARLY_SYNC_BYTES: usize = 4 << 20;
const FILE: &str = "store-bulk";
/// The last gap ends here, so the file grows when no other gap fits.
const END: i64 = 1 << 60;

/// The file, which is made for the first large value.
#[derive(Default)]
pub(super) struct Bulk {
    file: Option<File>,
    /// Whether the file and the table of gaps are known to exist.
    writable: bool,
    checked: bool,
    /// Written since the last sync began.
    unsynced_bytes: usize,
    syncer: Syncer,
    /// These become gaps with the commit. Until then a crash would bring their rows back.
    released: Vec<Extent>,
}

/// What a row holds.
pub(super) enum Held {
    Value(Vec<u8>),
    Extent(Extent),
}

/// Where a large value is.
#[derive(Clone, Copy)]
pub(super) struct Extent {
    start: i64,
    bytes: u32,
    checksum: u64,
}

impl Bulk {
    pub(super) fn read(&mut self, folder: &Folder, held: Held) -> Result<Vec<u8>, DiskError> {
        let extent = match held {
            Held::Value(value) => return Ok(value),
            Held::Extent(extent) => extent,
        };
        let (path, start) = (folder.path().join(FILE), extent.start.cast_unsigned());
        let file = match &mut self.file {
            Some(file) => file,
            closed => match File::open(&path) {
                Err(error) if error.kind() == ErrorKind::NotFound => {
                    return Err(DiskError::Damaged(format!("{} is missing", path.display())));
                }
                opened => closed.insert(opened.at(&path)?),
            },
        };
        let mut value = vec![0; extent.bytes as usize];
        read_exactly(file, &path, &mut value, start)?;
        if xxh3_64_with_seed(&value, start) != extent.checksum {
            let path = path.display();
            return Err(DiskError::Damaged(format!(
                "{path}: the value at byte {start} fails its checksum"
            )));
        }
        Ok(value)
    }

    /// Puts `value` in the smallest gap that fits. `connection` is in a transaction.
    pub(super) fn write(
        &mut self,
        folder: &Folder,
        connection: &Connection,
        value: &[u8],
    ) -> Result<Extent, DiskError> {
        let path = folder.path().join(FILE);
        let file = match &mut self.file {
            Some(file) if self.writable => file,
            file => {
                let file = file.insert(open_private(&path).at(&path)?);
                // A commit syncs only the file, so its name must be on disk before its first byte.
                if file.metadata().at(&path)?.len() == 0 {
                    folder.sync()?;
                }
                create_gaps(connection)?;
                self.writable = true;
                file
            }
        };
        let bytes = u32::try_from(value.len()).map_err(|_| DiskError::Full)?;
        let query = "SELECT start, bytes FROM gaps WHERE bytes >= ?1 ORDER BY bytes LIMIT 1";
        let (start, _) =
            find_gap(connection, query, blocks_bytes(bytes))?.ok_or(DiskError::Full)?;
        let extent =
            Extent { start, bytes, checksum: xxh3_64_with_seed(value, start.cast_unsigned()) };
        occupy(connection, extent)?;
        if self.unsynced_bytes >= EARLY_SYNC_BYTES {
            self.syncer.begin(file).at(&path)?;
            self.unsynced_bytes = 0;
        }
        self.unsynced_bytes += value.len();
        file.write_all_at(value, start.cast_unsigned()).at(&path)?;
        Ok(extent)
    }

    /// Fails if the file is too short for its values, as when a backup left it out. The scrub would
    /// take weeks to get there, and a guardian would give receipts for them meanwhile.
    pub(super) fn check_length(
        &mut self,
        folder: &Folder,
        connection: &Connection,
    ) -> Result<(), DiskError> {
        if std::mem::replace(&mut self.checked, true)
            || !connection.table_exists(None, "gaps").disk()?
        {
            return Ok(());
        }
        let path = folder.path().join(FILE);
        let length = match path.metadata() {
            Err(error) if error.kind() == ErrorKind::NotFound => 0,
            found => found.at(&path)?.len(),
        };
        let used = find_gap(connection, GAP_BEFORE, END)?.map_or(0, |(start, _)| start);
        if length.next_multiple_of(PAGE_BYTES as u64) < used.cast_unsigned() {
            return Err(DiskError::Damaged(format!("{} is cut short or missing", path.display())));
        }
        Ok(())
    }

    /// Notes the large values with `from <= key < to`, whose rows are about to go.
    pub(super) fn release(
        &mut self,
        connection: &Connection,
        from: &[u8],
        to: &[u8],
    ) -> Result<(), DiskError> {
        let query =
            "SELECT value FROM rows WHERE key >= ?1 AND key < ?2 AND typeof(value) = 'text'";
        let mut statement = connection.prepare_cached(query).disk()?;
        for extent in statement.query_map([from, to], |row| row.get(0)).disk()? {
            self.released.push(extent.disk()?);
        }
        Ok(())
    }

    /// The last step of a transaction before its commit.
    pub(super) fn finish(
        &mut self,
        folder: &Folder,
        connection: &Connection,
    ) -> Result<(), DiskError> {
        for extent in std::mem::take(&mut self.released) {
            vacate(connection, extent)?;
        }
        match &self.file {
            Some(file) if std::mem::take(&mut self.unsynced_bytes) > 0 => {
                let synced = self.syncer.finish().and_then(|()| file.sync_data());
                synced.at(&folder.path().join(FILE))
            }
            _ => Ok(()),
        }
    }
}

impl Extent {
    fn end(self) -> i64 {
        self.start + blocks_bytes(self.bytes)
    }

    fn parse(text: &str) -> Option<Self> {
        let mut parts = text.split(' ');
        Some(Self {
            start: parts.next()?.parse().ok().filter(|start| (0..END).contains(start))?,
            bytes: parts.next()?.parse().ok()?,
            checksum: parts.next()?.parse().ok()?,
        })
    }
}

impl fmt::Display for Extent {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} {} {}", self.start, self.bytes, self.checksum)
    }
}

impl FromSql for Extent {
    fn column_result(column: ValueRef<'_>) -> FromSqlResult<Self> {
        Self::parse(column.as_str()?).ok_or(FromSqlError::InvalidType)
    }
}

impl FromSql for Held {
    fn column_result(column: ValueRef<'_>) -> FromSqlResult<Self> {
        match column {
            ValueRef::Blob(value) => Ok(Self::Value(value.to_vec())),
            _ => Extent::column_result(column).map(Self::Extent),
        }
    }
}

/// Makes the table of gaps if it is missing, with the whole file as one gap.
pub(super) fn create_gaps(connection: &Connection) -> Result<(), DiskError> {
    if connection.table_exists(None, "gaps").disk()? {
        return Ok(());
    }
    let schema = "CREATE TABLE gaps (start INTEGER PRIMARY KEY, bytes INTEGER);
         CREATE INDEX sizes ON gaps (bytes)";
    connection.execute_batch(schema).disk()?;
    set_gap(connection, 0, END)
}

/// Takes `extent` out of the gap that it lies in.
pub(super) fn occupy(connection: &Connection, extent: Extent) -> Result<(), DiskError> {
    let gap = find_gap(connection, GAP_BEFORE, extent.start)?;
    let Some((start, end)) = gap.filter(|(_, end)| *end >= extent.end()) else {
        return Err(DiskError::Damaged(format!("two values lie at byte {}", extent.start)));
    };
    set_gap(connection, start, extent.start)?;
    set_gap(connection, extent.end(), end)
}

const GAP_BEFORE: &str =
    "SELECT start, bytes FROM gaps WHERE start <= ?1 ORDER BY start DESC LIMIT 1";

/// Makes `extent` a gap, joined with those on either side.
fn vacate(connection: &Connection, extent: Extent) -> Result<(), DiskError> {
    let before =
        find_gap(connection, GAP_BEFORE, extent.start)?.filter(|(_, end)| *end == extent.start);
    let after =
        find_gap(connection, GAP_BEFORE, extent.end())?.filter(|(start, _)| *start == extent.end());
    set_gap(connection, extent.end(), extent.end())?;
    let start = before.map_or(extent.start, |(start, _)| start);
    set_gap(connection, start, after.map_or(extent.end(), |(_, end)| end))
}

/// The start and end of the gap that `query` selects.
fn find_gap(
    connection: &Connection,
    query: &str,
    argument: i64,
) -> Result<Option<(i64, i64)>, DiskError> {
    let mut statement = connection.prepare_cached(query).disk()?;
    let gap =
        statement.query_row([argument], |row| <(i64, i64)>::try_from(row)).optional().disk()?;
    Ok(gap.map(|(start, bytes)| (start, start + bytes)))
}

/// Replaces any gap that begins at `start`.
fn set_gap(connection: &Connection, start: i64, end: i64) -> Result<(), DiskError> {
    connection
        .prepare_cached("DELETE FROM gaps WHERE start = ?1")
        .disk()?
        .execute([start])
        .disk()?;
    if start < end {
        let insert = "INSERT OR FAIL INTO gaps VALUES (?1, ?2)";
        connection.prepare_cached(insert).disk()?.execute([start, end - start]).disk()?;
    }
    Ok(())
}

/// Extents are whole blocks, so that a torn write never harms a neighbour.
fn blocks_bytes(bytes: u32) -> i64 {
    u64::from(bytes).next_multiple_of(PAGE_BYTES as u64).cast_signed()
}
