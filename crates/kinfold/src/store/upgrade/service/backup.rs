//! The file that `service backup` wrote from PostgreSQL.
//!
//! It is [`MAGIC`], a version and the service's key, and then for each partition in turn its records and an empty one.
//! A record is its length in 4 bytes, its checksum in 8, the number of its table, and rows in the binary form of `COPY`.

use std::fs::File;
use std::io::ErrorKind;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;

use kinfold_core::layout::Partition;
use kinfold_core::limits::PARTITIONS;
use kinfold_core::{JournalId, PeerKey};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::partition::{Head, PartitionDepot, Span};
use crate::files::cannot;
use crate::{Error, Result};

pub(super) const MAGIC: &[u8; 23] = b"kinfold service backup\n";
/// Those of 0.8.0 and 0.9.0. The second has two more tables.
const VERSIONS: [u8; 2] = [1, 2];
/// The signature of `COPY`, no flags and no extension.
pub(super) const COPY_START: &[u8] = b"PGCOPY\n\xff\r\n\0\0\0\0\0\0\0\0\0";
/// Far more than a record's 64 leaves take. One record is in memory at a time.
const RECORD_BYTES_MAX: u32 = 256 << 20;

/// Reads one partition after the other.
pub(crate) struct OldBackup {
    file: Arc<File>,
    /// The key of its service.
    pub key: PeerKey,
    pub bytes: u64,
    pub read_bytes: u64,
    /// The number of the next partition.
    next: usize,
}

/// What one partition holds. Its mailboxes stay in the file.
pub(crate) struct OldPartition {
    number: usize,
    pub depot: PartitionDepot,
    pub push_records: Vec<(PeerKey, Vec<u8>)>,
    pub banned: Vec<JournalId>,
    pub admitted: Vec<JournalId>,
}

/// One column of one row, and where it lies in the file.
type Field<'a> = (&'a [u8], Span);

impl OldBackup {
    /// Whether the file is meant as a backup of any release, however little of it is there.
    pub fn is_in(path: &Path) -> bool {
        let mut start = [0; MAGIC.len()];
        let count = File::open(path).and_then(|file| file.read_at(&mut start, 0)).unwrap_or(0);
        (count > 0 && MAGIC.starts_with(&start[..count])) || start.starts_with(b"kinfold ")
    }

    pub fn open(path: &Path) -> Result<Self> {
        Self::of(File::open(path).map_err(cannot("open it"))?)
    }

    pub(super) fn of(file: File) -> Result<Self> {
        let bytes = file.metadata().map_err(cannot("read it"))?.len();
        let (key, read_bytes, next) = Default::default();
        let mut backup = Self { file: file.into(), key, bytes, read_bytes, next };
        if !MAGIC.starts_with(&backup.take(bytes.min(MAGIC.len() as u64) as usize)?) {
            let why = "it is no backup of a service on PostgreSQL. One of cells takes `kinfold service restore`";
            return Err(Error::Invalid(why.into()));
        }
        let [version] = backup.take_array()?;
        if !VERSIONS.contains(&version) {
            return Err(Error::Invalid(format!(
                "no release has written backups of version {version}"
            )));
        }
        backup.key = PeerKey(backup.take_array()?);
        Ok(backup)
    }

    /// There is none after the last.
    pub fn next_partition(&mut self) -> Result<Option<OldPartition>> {
        if self.next == PARTITIONS {
            let goes_on = format!("it ends at byte {}, but the file goes on", self.read_bytes);
            return (self.read_bytes == self.bytes).then_some(None).ok_or(Error::Invalid(goes_on));
        }
        let (number, depot) = (self.next, PartitionDepot::new(self.file.clone()));
        let (push_records, banned, admitted) = Default::default();
        let mut partition = OldPartition { number, depot, push_records, banned, admitted };
        loop {
            let at = self.read_bytes;
            let damaged =
                |why| Error::Invalid(format!("it is damaged: the record at byte {at} {why}"));
            let length = u32::from_le_bytes(self.take_array()?);
            let checksum = u64::from_le_bytes(self.take_array()?);
            if length > RECORD_BYTES_MAX {
                return Err(damaged("is too long"));
            }
            let record = self.take(length as usize)?;
            if xxh3_64_with_seed(&record, number as u64) != checksum {
                return Err(damaged("fails its checksum"));
            }
            if record.is_empty() {
                self.next += 1;
                return Ok(Some(partition));
            }
            partition.add(&record, self.read_bytes).ok_or_else(|| damaged("has unknown rows"))?;
        }
    }

    fn take_array<const N: usize>(&mut self) -> Result<[u8; N]> {
        self.take(N).map(|bytes| std::array::from_fn(|index| bytes[index]))
    }

    fn take(&mut self, count: usize) -> Result<Vec<u8>> {
        let cut = || {
            let (bytes, next) = (self.bytes, self.next);
            Error::Invalid(format!(
                "it is cut short: its {bytes} bytes have only {next} of the {PARTITIONS} partitions"
            ))
        };
        if self.read_bytes + count as u64 > self.bytes {
            return Err(cut());
        }
        let mut bytes = vec![0; count];
        self.file.read_exact_at(&mut bytes, self.read_bytes).map_err(|error| {
            match error.kind() {
                ErrorKind::UnexpectedEof => cut(),
                _ => cannot("read it")(error),
            }
        })?;
        self.read_bytes += count as u64;
        Ok(bytes)
    }
}

impl OldPartition {
    /// Takes a record that ends at byte `end` of the file.
    fn add(&mut self, record: &[u8], end: u64) -> Option<()> {
        let (&table, rest) = record.split_first()?;
        let mut rest = rest.strip_prefix(COPY_START)?;
        while let Ok(count) = usize::try_from(i16::from_be_bytes(take_array(&mut rest)?)) {
            let field = |_| {
                let length = u32::from_be_bytes(take_array(&mut rest)?);
                let at = end - rest.len() as u64;
                Some((rest.split_off(..length as usize)?, Span { at, length }))
            };
            self.add_row(table, &(0..count).map(field).collect::<Option<Vec<_>>>()?)?;
        }
        rest.is_empty().then_some(())
    }

    fn add_row(&mut self, table: u8, fields: &[Field]) -> Option<()> {
        let number = self.number;
        let name = |bytes: &[u8]| {
            <[u8; 32]>::try_from(bytes).ok().filter(|it| Partition::of(it).index() == number)
        };
        match (table, fields) {
            // Leaves and slabs.
            (0 | 1, [(its_name, _), (_, page)]) => {
                let (id, number) = its_name.split_last_chunk()?;
                self.depot.pages.insert((JournalId(name(id)?), *number), *page);
            }
            (2, [_count, _tag, _held_bytes, (id, _), (_, slabs), (_, tail)]) => {
                self.depot.heads.insert(JournalId(name(id)?), Head { slabs: *slabs, tail: *tail });
            }
            (4, [(phone, _), (record, _)]) => {
                self.push_records.push((PeerKey(name(phone)?), record.to_vec()));
            }
            (5, [(id, _)]) => self.banned.push(JournalId(name(id)?)),
            (6, [(id, _)]) => self.admitted.push(JournalId(name(id)?)),
            // Seats follow from the goods. The lifted bans and the imported relays served only imports into PostgreSQL.
            (3 | 7 | 8, [_]) => {}
            _ => return None,
        }
        Some(())
    }
}

fn take_array<const N: usize>(rest: &mut &[u8]) -> Option<[u8; N]> {
    rest.split_off(..N)?.try_into().ok()
}
