//! Reading the files of 0.5.0.
//!
//! `store` is an [SQLite database](https://sqlite.org/fileformat2.html) whose table of keys and
//! values starts at page 2, and `store-wal` is its log. The last 8 bytes of each page are an XXH3,
//! seeded with the page's offset in its file. SQLite saw zeros there, so it cannot read these files
//! by itself. A value that is text names an extent of `store-bulk`. `store-recent` holds the newest
//! commits.

use std::collections::HashMap;
use std::fs::{self, File};
use std::io::ErrorKind;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use kinfold_core::DiskError;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::folder::{At, Folder};
use crate::store::blocks::{damaged, readable};
use crate::store::changes::Changes;
use crate::store::page::malformed;
use crate::store::sectors::Sectors;

pub(super) const FILES: [&str; 6] = [DATABASE, FINISHED, "store.unfinished", LOG, BULK, RECENT];
pub(super) const DATABASE: &str = "store";
/// A whole database that was about to replace the old one and its log.
pub(super) const FINISHED: &str = "store.finished";
const LOG: &str = "store-wal";
const BULK: &str = "store-bulk";
const RECENT: &str = "store-recent";

const PAGE_BYTES: usize = 4096;
const USABLE_BYTES: usize = PAGE_BYTES - 8;
const LOG_HEADER_BYTES: usize = 32;
const FRAME_HEADER_BYTES: usize = 24;
const FRAME_BYTES: usize = FRAME_HEADER_BYTES + PAGE_BYTES;
const INNER_PAGE: u8 = 5;
const LEAF_PAGE: u8 = 13;
const DEPTH_MAX: u8 = 20;
/// No row was longer.
const ROW_BYTES_MAX: usize = 2 << 20;

/// Takes a row's number, key and value, and whether nothing before it was lost.
type Visit<'a> = dyn FnMut(u64, &[u8], &[u8], bool) -> Result<(), DiskError> + 'a;

pub(super) struct OldStore {
    database: OldFile,
    log: OldFile,
    bulk: OldFile,
    recent: PathBuf,
    sectors: Arc<Sectors>,
    /// The pages that the log has replaced, each with its offset there.
    logged: HashMap<u32, u64>,
    /// What the recent commits must follow, or 0.
    edition: u32,
    /// False if the log lost pages while it was being moved. Two states would then mix.
    is_trusted: bool,
    /// Whether no damage has been met.
    pub is_whole: bool,
}

/// A file that may be missing.
struct OldFile(Option<File>, PathBuf, Arc<Sectors>);

impl OldStore {
    /// The store in `folder`, if it has one.
    pub fn open(folder: &Folder, sectors: &Arc<Sectors>) -> Result<Option<Self>, DiskError> {
        let open = |name| OldFile::open(folder.path().join(name), sectors.clone());
        let (database, log) = match open(FINISHED)? {
            OldFile(None, ..) => (open(DATABASE)?, open(LOG)?),
            finished => (finished, OldFile(None, folder.path().join(LOG), sectors.clone())),
        };
        if database.0.is_none() {
            return Ok(None);
        }
        let (logged, frames) = read_log(&log)?;
        // While a log was being moved, its file was one byte longer than its frames.
        let length =
            log.0.as_ref().map(File::metadata).transpose().at(&log.1)?.map(|file| file.len());
        let is_sealed =
            length.is_some_and(|length| length % FRAME_BYTES as u64 == frame_offset(0) + 1);
        let is_trusted = !is_sealed || length == Some(frame_offset(frames) + 1);
        let (bulk, recent) = (open(BULK)?, folder.path().join(RECENT));
        let mut store = Self {
            database,
            log,
            bulk,
            recent,
            sectors: sectors.clone(),
            logged,
            edition: 0,
            is_trusted,
            is_whole: false,
        };
        let Some(first) = readable(store.page(1))?.filter(|_| is_trusted) else {
            return Ok(Some(store));
        };
        if number_at(&first, 60, 4)? != 2 {
            let advice = "the store is from Kinfold 0.1.0: open it once with 0.5.0";
            return Err(DiskError::Failed(advice.into()));
        }
        (store.edition, store.is_whole) = (number_at(&first, 68, 4)?, true);
        Ok(Some(store))
    }

    /// Whether it has no row, as when 0.5.0 made it and then found that it cannot read the vault.
    pub fn is_empty(&mut self) -> Result<bool, DiskError> {
        let has_no_cell = |page: Vec<u8>| page[0] == LEAF_PAGE && page[3..5] == [0, 0];
        let is_bare = self.is_whole && readable(self.page(2))?.is_some_and(has_no_cell);
        Ok(is_bare && self.recent_changes()?.is_empty())
    }

    /// Visits the readable rows after number `after`, in the order of their numbers.
    pub fn visit_rows(&mut self, after: u64, visit: &mut Visit<'_>) -> Result<(), DiskError> {
        if self.is_trusted { self.visit_page(2, 0, after, visit) } else { Ok(()) }
    }

    /// The changes that are newer than the database. A record is the database's edition (4 bytes),
    /// its own length (4), its changes and an XXH3 (8) that is seeded with the one before. A change
    /// is the lengths of its key and value (4 each), and then both.
    pub fn recent_changes(&self) -> Result<Changes, DiskError> {
        let bytes = self.sectors.read_file(&self.recent)?;
        let (mut changes, mut rest, mut seed) = (Changes::new(), &bytes[..], 0);
        while let Some([edition, length]) = take_pair(&mut &rest[..])
            && edition == self.edition
            && let Some(record) = rest.split_off(..length as usize)
            && rest.split_off(..8) == Some(&xxh3_64_with_seed(record, seed).to_le_bytes())
        {
            seed = xxh3_64_with_seed(record, seed);
            let mut body = record.get(8..).unwrap_or_default();
            while let Some([key_bytes, value_bytes]) = take_pair(&mut body)
                && let Some(key) = body.split_off(..key_bytes as usize)
            {
                // A deleted row's value has the highest length, which no record can hold.
                let value = body.split_off(..value_bytes as usize);
                changes.insert(key.into(), value.map(<[u8]>::to_vec));
            }
        }
        Ok(changes)
    }

    fn visit_page(
        &mut self,
        number: u32,
        depth: u8,
        after: u64,
        visit: &mut Visit<'_>,
    ) -> Result<(), DiskError> {
        let page = self.page(number).and_then(|page| Ok((cells(&page)?, page)));
        let Some((cells, page)) = readable(page)?.filter(|_| depth < DEPTH_MAX) else {
            self.is_whole = false;
            return Ok(());
        };
        for cell in cells.into_iter().map(|start| &page[start..]) {
            if page[0] == INNER_PAGE {
                if take_varint(&mut cell.get(4..).unwrap_or_default())? > after {
                    self.visit_page(number_at(cell, 0, 4)?, depth + 1, after, visit)?;
                }
            } else if let Some((number, key, value)) = readable(self.row(cell))? {
                if number > after {
                    visit(number, &key, &value, self.is_whole)?;
                }
            } else {
                self.is_whole = false;
            }
        }
        match page[0] {
            INNER_PAGE => self.visit_page(number_at(&page, 8, 4)?, depth + 1, after, visit),
            _ => Ok(()),
        }
    }

    /// The number, key and value of the row in a leaf's `cell`.
    fn row(&self, mut cell: &[u8]) -> Result<(u64, Vec<u8>, Vec<u8>), DiskError> {
        let (length, number) = (take_varint(&mut cell)? as usize, take_varint(&mut cell)?);
        let (most, least) = (USABLE_BYTES - 35, (USABLE_BYTES - 12) * 32 / 255 - 23);
        let spilled = least + length.saturating_sub(least) % (USABLE_BYTES - 4);
        let local = [length, spilled].into_iter().find(|bytes| *bytes <= most).unwrap_or(least);
        let start = cell.get(..local).filter(|_| length <= ROW_BYTES_MAX);
        let mut record = start.ok_or_else(malformed)?.to_vec();
        let mut next = if local < length { number_at(cell, local, 4)? } else { 0 };
        while record.len() < length {
            let page = self.page(next)?;
            record.extend(page[4..].iter().take(length - record.len()));
            next = number_at(&page, 0, 4)?;
        }
        let mut rest = &record[..];
        let [_, key, value] = [(); 3].map(|()| take_varint(&mut rest));
        let (key, value) = (key?, value?);
        let key = rest.split_off(..key.saturating_sub(12) as usize / 2).ok_or_else(malformed)?;
        let is_text = value % 2 == 1;
        Ok((number, key.to_vec(), if is_text { self.large_value(rest)? } else { rest.to_vec() }))
    }

    /// `extent` gives the start, the length and the checksum, in decimal.
    fn large_value(&self, extent: &[u8]) -> Result<Vec<u8>, DiskError> {
        let text = String::from_utf8_lossy(extent);
        let numbers: Vec<u64> = text.split(' ').filter_map(|part| part.parse().ok()).collect();
        let [start, bytes, checksum] = numbers[..] else { return Err(malformed()) };
        let value = self.bulk.read(start, ROW_BYTES_MAX.min(bytes as usize))?;
        let is_sound = xxh3_64_with_seed(&value, start) == checksum;
        is_sound.then_some(value).ok_or_else(|| damaged(&self.bulk.1, start, "fails its checksum"))
    }

    fn page(&self, number: u32) -> Result<Vec<u8>, DiskError> {
        match self.logged.get(&number) {
            Some(offset) => self.log.page(*offset),
            None => self.database.page(u64::from(number.wrapping_sub(1)) * PAGE_BYTES as u64),
        }
    }
}

impl OldFile {
    fn open(path: PathBuf, sectors: Arc<Sectors>) -> Result<Self, DiskError> {
        match File::open(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(Self(None, path, sectors)),
            opened => Ok(Self(Some(opened.at(&path)?), path, sectors)),
        }
    }

    fn read(&self, offset: u64, length: usize) -> Result<Vec<u8>, DiskError> {
        let (mut bytes, path): (_, &Path) = (vec![0; length], &self.1);
        let file = self.0.as_ref().ok_or_else(|| damaged(path, offset, "is missing"))?;
        self.2.read(file, path, &mut bytes, offset).map(|()| bytes)
    }

    /// A page without its checksum.
    fn page(&self, offset: u64) -> Result<Vec<u8>, DiskError> {
        let mut page = self.read(offset, PAGE_BYTES)?;
        let checksum = page.split_off(USABLE_BYTES);
        let is_sound = checksum == xxh3_64_with_seed(&page, offset).to_le_bytes();
        is_sound.then_some(page).ok_or_else(|| damaged(&self.1, offset, "fails its checksum"))
    }
}

/// A number that changes whenever one of the files does.
pub(super) fn fingerprint(folder: &Folder) -> Result<u64, DiskError> {
    FILES.iter().try_fold(0, |seed, name| {
        let marks = match fs::metadata(folder.path().join(name)) {
            Err(error) if error.kind() == ErrorKind::NotFound => [0; 3],
            found => found
                .map(|it| [it.len().cast_signed(), it.ctime(), it.ctime_nsec()])
                .at(folder.path())?,
        };
        Ok(xxh3_64_with_seed(marks.map(i64::to_le_bytes).as_flattened(), seed))
    })
}

/// The offset of each page's last committed frame, and how many frames are committed.
fn read_log(log: &OldFile) -> Result<(HashMap<u32, u64>, u64), DiskError> {
    let (mut logged, mut open, mut committed) = (HashMap::new(), Vec::new(), 0);
    let Some(header) = readable(log.read(0, LOG_HEADER_BYTES))? else { return Ok((logged, 0)) };
    let word = if header[3] % 2 == 1 { u32::from_be_bytes } else { u32::from_le_bytes };
    // SQLite's running checksum, which says whether it now equals `expected`.
    let mut sums = [0_u32; 2];
    let mut add = |bytes: &[u8], expected: &[u8]| {
        for pair in bytes.as_chunks().0.chunks_exact(2) {
            sums[0] = sums[0].wrapping_add(word(pair[0])).wrapping_add(sums[1]);
            sums[1] = sums[1].wrapping_add(word(pair[1])).wrapping_add(sums[0]);
        }
        sums.map(u32::to_be_bytes).as_flattened() == expected
    };
    let is_sound = add(&header[..24], &header[24..]);
    for frame in (0..).take_while(|_| is_sound) {
        let offset = frame_offset(frame) + FRAME_HEADER_BYTES as u64;
        let start = readable(log.read(frame_offset(frame), FRAME_HEADER_BYTES))?;
        let Some((start, page)) = start.zip(readable(log.page(offset))?) else { break };
        let summed = [&start[..8], &page, &[0; PAGE_BYTES - USABLE_BYTES]].concat();
        if start[8..16] != header[16..24] || !add(&summed, &start[16..]) {
            break;
        }
        open.push((number_at(&start, 0, 4)?, offset));
        if number_at(&start, 4, 4)? != 0 {
            logged.extend(open.drain(..));
            committed = frame + 1;
        }
    }
    Ok((logged, committed))
}

fn frame_offset(frame: u64) -> u64 {
    LOG_HEADER_BYTES as u64 + frame * FRAME_BYTES as u64
}

/// Where each cell of a table's page starts.
fn cells(page: &[u8]) -> Result<Vec<usize>, DiskError> {
    let first = match page[0] {
        INNER_PAGE => 12,
        LEAF_PAGE => 8,
        _ => return Err(malformed()),
    };
    let starts =
        (0..number_at(page, 3, 2)? as usize).map(|cell| number_at(page, first + 2 * cell, 2));
    starts.map(|start| Ok(USABLE_BYTES.min(start? as usize))).collect()
}

/// A big-endian number.
fn number_at(bytes: &[u8], start: usize, length: usize) -> Result<u32, DiskError> {
    let bytes = bytes.get(start..start + length).ok_or_else(malformed)?;
    Ok(bytes.iter().fold(0, |number, byte| number << 8 | u32::from(*byte)))
}

/// SQLite's varint, short of its ninth byte, which no length or row number reaches.
fn take_varint(bytes: &mut &[u8]) -> Result<u64, DiskError> {
    let last = bytes.iter().take(8).position(|byte| *byte < 0x80).ok_or_else(malformed)?;
    let digits = bytes.split_off(..=last).ok_or_else(malformed)?;
    Ok(digits.iter().fold(0, |number, byte| number << 7 | u64::from(byte & 0x7f)))
}

/// Two little-endian numbers.
fn take_pair(bytes: &mut &[u8]) -> Option<[u32; 2]> {
    let (numbers, _) = bytes.split_off(..8)?.as_chunks();
    Some([numbers[0], numbers[1]].map(u32::from_le_bytes))
}
