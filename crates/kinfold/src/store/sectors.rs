//! Telling a bad sector from a read error that passes.
//!
//! Both give the same error, and what is taken for damage is dropped for good. So a failed read fails
//! its call, and changes nothing but a note of its place. Each opening tries that place again. Only
//! once it has failed in several openings, minutes apart, do unreadable bytes count as damage.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use kinfold_core::DiskError;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::blocks::{BLOCK_BYTES, damaged, readable};
use super::page::encode;
use crate::folder::{At, Folder, is_bad_sector, open_private, unless_full, without_read_ahead};

/// The note. Its time of change is that of the first failure.
const FILE: &str = "unreadable";
/// A sector is bad once this many openings in a row have failed to read it,
const OPENINGS_MIN: u8 = 4;
/// and the first failure is this old.
const AGE_MIN: Duration = Duration::from_secs(120);
/// Once one sector is bad, any other is that fails this many reads in a row.
const TRIES: usize = 3;

/// Reads the files of one folder.
pub(crate) struct Sectors {
    note: PathBuf,
    /// The place that has turned out to be bad.
    bad: Mutex<Option<Place>>,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Place {
    /// The file's name.
    pub name: String,
    pub offset: u64,
    bytes: u32,
    openings: u8,
}

impl Sectors {
    /// Tries the place that failed last, if there is one.
    pub fn open(folder: &Folder) -> Result<Self, DiskError> {
        let sectors = Self { note: folder.path().join(FILE), bad: Mutex::default() };
        let since = match fs::metadata(&sectors.note).and_then(|note| note.modified()) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(sectors),
            since => since.at(&sectors.note)?,
        };
        let noted = fs::read(&sectors.note).ok();
        let place = noted.and_then(|bytes| postcard::from_bytes::<Place>(&bytes).ok());
        let Some(mut place) = place.filter(|place| place.fails(folder)) else {
            return sectors.forget(folder).map(|()| sectors);
        };
        let age = since.elapsed().unwrap_or_else(|ahead| ahead.duration());
        if place.openings < OPENINGS_MIN {
            place.openings += 1;
            unless_full(sectors.write_note(&place, since).at(&sectors.note))?;
        }
        *sectors.bad.lock() = (place.openings >= OPENINGS_MIN && age >= AGE_MIN).then_some(place);
        Ok(sectors)
    }

    pub fn bad(&self) -> Option<Place> {
        self.bad.lock().clone()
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
                        AGE_MIN.as_secs() / 60
                    )));
                }
                result => return result.at(path),
            }
        }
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
        let mut buffer = vec![0; bytes];
        self.fill_around_damage(file, path, &mut buffer, offset).map(|()| buffer)
    }

    /// The same for a whole file. One that is missing is empty.
    pub fn read_file(&self, path: &Path) -> Result<Vec<u8>, DiskError> {
        let file = match File::open(path).and_then(without_read_ahead) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Vec::new()),
            opened => opened.at(path)?,
        };
        self.read_around_damage(&file, path, file.metadata().at(path)?.len() as usize, 0)
    }

    fn note(&self, path: &Path, offset: u64, bytes: usize) {
        let name = path.file_name().unwrap_or_default().to_string_lossy().into_owned();
        if !self.note.exists() {
            // Without the note, the next failure is the first.
            let place = Place { name, offset, bytes: bytes as u32, openings: 1 };
            let _ = self.write_note(&place, SystemTime::now());
        }
    }

    fn write_note(&self, place: &Place, since: SystemTime) -> io::Result<()> {
        let mut file = open_private(&self.note)?;
        file.write_all(&encode(place))?;
        file.set_modified(since)
    }
}

impl Place {
    fn fails(&self, folder: &Folder) -> bool {
        let read = |file: File| file.read_exact_at(&mut vec![0; self.bytes as usize], self.offset);
        File::open(folder.path().join(&self.name))
            .and_then(read)
            .is_err_and(|it| is_bad_sector(&it))
    }
}
