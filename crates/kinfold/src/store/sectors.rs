//! Telling a bad sector from a read error that passes.
//!
//! Both give the same error, and what is taken for damage is cut out of the store. So a failed read fails
//! its call, and changes nothing but a note of its place. Each opening tries that place again. Only
//! once it has failed in several openings, minutes apart, do unreadable bytes count as damage.
//!
//! A bad sector is small. So a file of which nothing can be read is never given up, and the store never
//! gives up both copies of anything. Calls then fail for as long as the error lasts.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use kinfold_core::DiskError;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::blocks::{BLOCK_BYTES, damaged, readable};
use super::page::encode;
use super::upgrade::BORDER_FILE;
use super::{header, log};
use crate::driver::Clock;
use crate::folder::{At, Folder, is_bad_sector, open_private, unless_full, without_read_ahead};
use crate::phone::LIST_FILE;

/// The note.
const FILE: &str = "unreadable";
/// A sector is bad once this many openings in a row have failed to read it,
const OPENINGS_MIN: u8 = 4;
/// and the first failure is this old, by a clock that nobody can set.
const AGE_MS_MIN: i64 = 120_000;
/// Once one sector is bad, any other is that fails this many reads in a row.
const TRIES: usize = 3;
/// So many blocks of a file are tried, to see whether any of it can be read.
const PROBES: u64 = 64;

/// Reads the files of one folder.
pub(crate) struct Sectors {
    note: PathBuf,
    /// The place that has turned out to be bad.
    bad: Mutex<Option<Place>>,
    /// How many reads were given up.
    given_up: AtomicU64,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Place {
    /// The file's name.
    pub name: String,
    pub offset: u64,
    bytes: u32,
    openings: u8,
    /// How long the machine had been up at the first failure.
    #[serde(with = "postcard::fixint::le")]
    up_ms: i64,
}

impl Sectors {
    /// Tries the place that failed last, if there is one.
    pub fn open(folder: &Folder) -> Result<Self, DiskError> {
        let note = folder.path().join(FILE);
        let sectors = Self { note, bad: Mutex::default(), given_up: AtomicU64::new(0) };
        // A note that cannot be read only makes the wait begin again.
        let place = match fs::read(&sectors.note) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(sectors),
            noted => noted.ok().and_then(|bytes| postcard::from_bytes::<Place>(&bytes).ok()),
        };
        let Some(mut place) = place.filter(|place| place.fails(folder)) else {
            return sectors.forget(folder).map(|()| sectors);
        };
        // After a restart, at least as much time has passed as either says.
        let now_ms = up_ms();
        let age_ms = if now_ms < place.up_ms { now_ms } else { now_ms - place.up_ms };
        if place.openings < OPENINGS_MIN {
            place.openings += 1;
            unless_full(sectors.write_note(&place).at(&sectors.note))?;
        }
        *sectors.bad.lock() =
            (place.openings >= OPENINGS_MIN && age_ms >= AGE_MS_MIN).then_some(place);
        Ok(sectors)
    }

    pub fn bad(&self) -> Option<Place> {
        self.bad.lock().clone()
    }

    /// Rises with each read that is given up, which tells a bad sector from other damage.
    pub fn given_up(&self) -> u64 {
        self.given_up.load(Relaxed)
    }

    /// Nothing rests on the bad sector any more.
    pub fn forget(&self, folder: &Folder) -> Result<(), DiskError> {
        *self.bad.lock() = None;
        folder.remove(FILE)
    }

    /// Fills `buffer`. Bytes that are missing or lie in a bad sector are damage.
    pub fn read(
        &self,
        file: &File,
        path: &Path,
        buffer: &mut [u8],
        offset: u64,
    ) -> Result<(), DiskError> {
        for _ in 0..TRIES {
            match file.read_exact_at(buffer, offset) {
                Err(error) if error.kind() == ErrorKind::UnexpectedEof => {
                    return Err(damaged(path, offset, "is cut off"));
                }
                Err(error) if is_bad_sector(&error) && self.bad().is_some() => {}
                Err(error) if is_bad_sector(&error) => {
                    self.note(path, offset, buffer.len());
                    return Err(DiskError::Failed(format!(
                        "{}: {error}; if that lasts for {} minutes, it is repaired as damage",
                        path.display(),
                        AGE_MS_MIN / 60_000
                    )));
                }
                result => return result.at(path),
            }
        }
        if !is_kept_twice(path) && !has_readable_block(file).at(path)? {
            return Err(unreadable(path));
        }
        self.given_up.fetch_add(1, Relaxed);
        Err(damaged(path, offset, "cannot be read"))
    }

    /// The same, with zeros in place of each block that is damaged.
    pub fn fill_around_damage(
        &self,
        file: &File,
        path: &Path,
        buffer: &mut [u8],
        offset: u64,
    ) -> Result<(), DiskError> {
        if readable(self.read(file, path, buffer, offset))?.is_none() {
            for (at, block) in (offset..).step_by(BLOCK_BYTES).zip(buffer.chunks_mut(BLOCK_BYTES)) {
                readable(self.read(file, path, block, at))?.unwrap_or_else(|| block.fill(0));
            }
        }
        Ok(())
    }

    /// The same into a new buffer.
    pub fn read_around_damage(
        &self,
        file: &File,
        path: &Path,
        bytes: usize,
        offset: u64,
    ) -> Result<Vec<u8>, DiskError> {
        let mut buffer = Vec::new();
        buffer.try_reserve_exact(bytes).map_err(|_| {
            DiskError::Failed(format!(
                "{} is too long to read, so its length is damaged",
                path.display()
            ))
        })?;
        buffer.resize(bytes, 0);
        self.fill_around_damage(file, path, &mut buffer, offset).map(|()| buffer)
    }

    /// The same for a whole file. One that is missing is empty.
    pub fn read_file(&self, path: &Path) -> Result<Vec<u8>, DiskError> {
        self.read_start(path, usize::MAX)
    }

    /// The same up to `bytes_max`, since a file's length may be damaged too.
    pub fn read_start(&self, path: &Path, bytes_max: usize) -> Result<Vec<u8>, DiskError> {
        let file = match File::open(path).and_then(without_read_ahead) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Vec::new()),
            opened => opened.at(path)?,
        };
        let bytes = file.metadata().at(path)?.len().min(bytes_max as u64);
        self.read_around_damage(&file, path, bytes as usize, 0)
    }

    fn note(&self, path: &Path, offset: u64, bytes: usize) {
        let name = path.file_name().unwrap_or_default().to_string_lossy().into_owned();
        if !self.note.exists() {
            // Without the note, the next failure is the first.
            let place = Place { name, offset, bytes: bytes as u32, openings: 1, up_ms: up_ms() };
            let _ = self.write_note(&place);
        }
    }

    fn write_note(&self, place: &Place) -> io::Result<()> {
        open_private(&self.note)?.write_all(&encode(place))
    }
}

/// The error for more than a bad sector.
pub(super) fn unreadable(path: &Path) -> DiskError {
    DiskError::Failed(format!(
        "too much of {} cannot be read for a repair, so nothing was changed; if that lasts, put a \
         copy in its place that has zeros for those parts, or remove it",
        path.display()
    ))
}

/// Whether another file, or each relay, has all that this one has.
fn is_kept_twice(path: &Path) -> bool {
    log::FILES
        .iter()
        .chain(&[header::COPY, BORDER_FILE, LIST_FILE])
        .any(|name| path.ends_with(name))
}

fn has_readable_block(file: &File) -> io::Result<bool> {
    let blocks = file.metadata()?.len().div_ceil(BLOCK_BYTES as u64);
    let mut probes = (0..blocks).step_by(blocks.div_ceil(PROBES).max(1) as usize);
    Ok(probes.any(|block| file.read_exact_at(&mut [0], block * BLOCK_BYTES as u64).is_ok()))
}

fn up_ms() -> i64 {
    Clock::new(0).now().boot.up_ms.cast_signed()
}

impl Place {
    fn fails(&self, folder: &Folder) -> bool {
        let read = |file: File| file.read_exact_at(&mut vec![0; self.bytes as usize], self.offset);
        File::open(folder.path().join(&self.name))
            .and_then(read)
            .is_err_and(|it| is_bad_sector(&it))
    }
}
