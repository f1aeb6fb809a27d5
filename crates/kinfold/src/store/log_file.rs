//! One of the log's two files.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use kinfold_core::DiskError;

use super::blocks::{BLOCK_BYTES, readable};
use super::sectors::Sectors;
use crate::folder::{
    At, Folder, Inode, lay_out, open_private, without_access_times, without_read_ahead,
};

/// A file grows by this many zeros, and is then only overwritten, so that most of its syncs have
/// no metadata to write.
const STEP_BYTES: u64 = 32 << 10;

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
        Ok(Self { path, open, length })
    }

    /// Has the next call look the file up by its name.
    pub fn close(&mut self) {
        self.open = None;
    }

    /// Extends `start`, which holds the file's first bytes, up to `end` or the end of the file. Damaged
    /// blocks are zeros.
    pub fn read_on(
        &self,
        sectors: &Sectors,
        start: &mut Vec<u8>,
        end: usize,
    ) -> Result<(), DiskError> {
        let end = self.length.min(end as u64).next_multiple_of(BLOCK_BYTES as u64);
        let known = start.len();
        start.resize(known.max(end.min(self.length) as usize), 0);
        self.open.as_ref().map_or(Ok(()), |(file, _)| {
            sectors.fill_around_damage(file, &self.path, &mut start[known..], known as u64)
        })
    }

    /// Whether the file of this name starts with `bytes`.
    pub fn starts_with(&self, sectors: &Sectors, bytes: &[u8]) -> Result<bool, DiskError> {
        Ok(sectors.read_file(&self.path)?.starts_with(bytes))
    }

    /// Whether it has `bytes` at `offset`.
    pub fn has(
        &mut self,
        sectors: &Sectors,
        bytes: &[u8],
        offset: usize,
    ) -> Result<bool, DiskError> {
        let (mut found, (file, _, path)) = (vec![0; bytes.len()], self.opened()?);
        let read = readable(sectors.read(file, path, &mut found, offset as u64))?;
        Ok(read.is_some() && found == bytes)
    }

    /// Reads its length again. Fails if it has been deleted or replaced.
    pub fn check_name(&mut self) -> Result<(), DiskError> {
        let (_, inode, path) = self.opened()?;
        self.length = inode.length_at(path)?;
        Ok(())
    }

    pub fn write(&mut self, bytes: &[u8], offset: usize) -> Result<(), DiskError> {
        let (before, end) = (self.length, (offset + bytes.len()) as u64);
        let after = if before < end { end.next_multiple_of(STEP_BYTES) } else { before };
        let (file, _, path) = self.opened()?;
        lay_out(file, before..after)
            .and_then(|()| file.write_all_at(bytes, offset as u64))
            .at(path)?;
        self.length = after;
        Ok(())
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
