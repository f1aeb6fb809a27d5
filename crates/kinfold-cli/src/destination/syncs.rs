//! Bringing many files to the disk for the price of one sync.

use std::fs::File;
use std::io;
use std::os::unix::fs::MetadataExt;

use super::file::Inode;

/// Up to this many are synced one by one. Syncing a whole disk also waits for what other programs wrote.
const SINGLY_MAX: usize = 16;

/// Files and folders whose changes a power cut could still undo.
#[derive(Default)]
pub struct Unsynced {
    /// All of them, or once they are many, at least one on each disk.
    files: Vec<(Inode, File)>,
}

impl Unsynced {
    pub fn add(&mut self, file: &File) -> io::Result<()> {
        let inode = file.metadata().map(|it| (it.dev(), it.ino()))?;
        let covers = |other: &Inode| *other == inode || (self.are_many() && other.0 == inode.0);
        if !self.files.iter().any(|(other, _)| covers(other)) {
            self.files.push((inode, file.try_clone()?));
        }
        Ok(())
    }

    pub fn sync(&mut self) -> io::Result<()> {
        let (are_many, mut files) = (self.are_many(), std::mem::take(&mut self.files));
        if !are_many {
            return files.iter().try_for_each(|(_, file)| file.sync_all());
        }
        files.sort_by_key(|((disk, _), _)| *disk);
        files.dedup_by_key(|((disk, _), _)| *disk);
        Ok(files.iter().try_for_each(|(_, file)| rustix::fs::syncfs(file))?)
    }

    fn are_many(&self) -> bool {
        self.files.len() > SINGLY_MAX
    }
}
