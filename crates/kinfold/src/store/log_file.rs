//! One of the log's two files.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use kinfold_core::DiskError;

use super::blocks::readable;
use super::sectors::Sectors;
use super::tree::LOG_BYTES_MAX;
use crate::folder::{
    At, Folder, Inode, lay_out, open_private, without_access_times, without_read_ahead,
};

/// A file grows by this many zeros, and is then only overwritten, so that most of its syncs have
/// no metadata to write.
const STEP_BYTES: u64 = 32 << 10;
/// No record lies past this. A longer file is damaged, and must not decide how much is read.
const LENGTH_MAX: u64 = LOG_BYTES_MAX as u64 + STEP_BYTES;
/// About how much is read at a time.
const READ_BYTES: usize = 16 << 10;

pub(super) struct LogFile {
    path: PathBuf,
    /// `None` while it is missing, or is to be found by its name again.
    open: Option<(File, Inode)>,
    /// As it was last seen or made.
    pub length: u64,
}

impl LogFile {
    /// A missing file is empty, and is made by the first write.
    pub fn open(path: PathBuf) -> Result<Self, DiskError> {
        let (open, length) = match File::options().read(true).write(true).open(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => (None, 0),
            file => file.and_then(prepare).map(|(open, length)| (Some(open), length)).at(&path)?,
        };
        Ok(Self { path, open, length: length.min(LENGTH_MAX) })
    }

    /// Has the next call look the file up by its name.
    pub fn close(&mut self) {
        self.open = None;
    }

    /// Extends `start`, which holds the file's first bytes, past `end` or to the end of the file.
    pub fn read_on(
        &self,
        sectors: &Sectors,
        start: &mut Vec<u8>,
        end: usize,
    ) -> Result<(), DiskError> {
        let (known, length) = (start.len(), self.length as usize);
        if known < end.min(length) {
            start.resize(end.min(length).next_multiple_of(READ_BYTES).min(length), 0);
            self.fill(sectors, &mut start[known..], known)?;
        }
        Ok(())
    }

    /// Up to `count` bytes from `offset`.
    pub fn read(
        &self,
        sectors: &Sectors,
        offset: usize,
        count: usize,
    ) -> Result<Vec<u8>, DiskError> {
        let mut bytes = vec![0; count.min((self.length as usize).saturating_sub(offset))];
        self.fill(sectors, &mut bytes, offset).map(|()| bytes)
    }

    /// Whether the file of this name starts with `bytes`.
    pub fn starts_with(&self, sectors: &Sectors, bytes: &[u8]) -> Result<bool, DiskError> {
        Ok(sectors.read_start(&self.path, bytes.len())? == bytes)
    }

    /// Whether it has `bytes` at `offset`.
    pub fn has(
        &mut self,
        sectors: &Sectors,
        bytes: &[u8],
        offset: usize,
    ) -> Result<bool, DiskError> {
        let mut room = vec![0; bytes.len().min(READ_BYTES)];
        for (at, part) in (offset as u64..).step_by(READ_BYTES).zip(bytes.chunks(READ_BYTES)) {
            let (found, (file, _, path)) = (&mut room[..part.len()], self.opened()?);
            if readable(sectors.read(file, path, found, at))?.is_none() || found != part {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Reads its length again. Fails if it has been deleted or replaced.
    pub fn check_name(&mut self) -> Result<(), DiskError> {
        let (_, inode, path) = self.opened()?;
        self.length = inode.length_at(path)?;
        Ok(())
    }

    /// Makes it at least `end` bytes long. Fails as [`Self::check_name`] does.
    pub fn reserve(&mut self, folder: &Folder, end: u64) -> Result<(), DiskError> {
        self.check_name()?;
        if self.length == 0 {
            // A commit syncs only the file, so its name must be on disk before its first byte.
            folder.sync()?;
        }
        let (before, after) = (self.length, end.next_multiple_of(STEP_BYTES));
        if before < end {
            let (file, _, path) = self.opened()?;
            lay_out(file, before..after).at(path)?;
            self.length = after;
        }
        Ok(())
    }

    pub fn write(&mut self, bytes: &[u8], offset: usize) -> Result<(), DiskError> {
        let (file, _, path) = self.opened()?;
        file.write_all_at(bytes, offset as u64).at(path)
    }

    pub fn sync(&mut self, folder: &Folder) -> Result<(), DiskError> {
        let (file, _, path) = self.opened()?;
        folder.drive().sync(file).at(path)
    }

    /// Removes all its bytes.
    pub fn erase(&mut self, folder: &Folder) -> Result<(), DiskError> {
        self.close();
        let (file, _, path) = self.opened()?;
        file.set_len(0).at(path)?;
        self.length = 0;
        self.sync(folder)
    }

    /// Damaged blocks are zeros.
    fn fill(&self, sectors: &Sectors, buffer: &mut [u8], offset: usize) -> Result<(), DiskError> {
        let Some((file, _)) = &self.open else { return Ok(()) };
        sectors.fill_around_damage(file, &self.path, buffer, offset as u64)
    }

    fn opened(&mut self) -> Result<(&File, Inode, &PathBuf), DiskError> {
        let open = || open_private(&self.path).and_then(prepare).map(|(open, _)| open);
        let opened = self.open.take().map_or_else(open, Ok).at(&self.path)?;
        let (file, inode) = self.open.insert(opened);
        Ok((file, *inode, &self.path))
    }
}

/// The file as the log uses it, and its length.
fn prepare(file: File) -> io::Result<((File, Inode), u64)> {
    let (found, file) = (file.metadata()?, without_read_ahead(without_access_times(file))?);
    Ok(((file, Inode::from(&found)), found.len()))
}
