//! Reading the parts of the vault's file that are in use. Most of its log is not.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use kinfold_core::DiskError;
use kinfold_core::crypto::Erased;

use super::halves::BLOCK_BYTES;
use super::slot::Slot;

pub(super) struct Reading<'a> {
    pub file: &'a File,
    pub half_bytes: usize,
    /// The blocks that could not be read, by their offsets in the file.
    pub failures: Vec<(u64, io::Error)>,
    /// One of those, if the log may go on in it.
    pub unread_end: Option<u64>,
}

impl<'a> Reading<'a> {
    pub fn new(file: &'a File, half_bytes: usize) -> Self {
        Self { file, half_bytes, failures: Vec::new(), unread_end: None }
    }

    /// Fails if any block could not be read.
    pub fn check(&self, path: &Path) -> Result<(), DiskError> {
        self.failures.last().map_or(Ok(()), |(_, error)| {
            Err(DiskError::Failed(format!(
                "{}: {error}; if it can never be read again, move its folder away, and the phone \
                 opens as a restored one",
                path.display()
            )))
        })
    }

    /// Up to `count` bytes from `start` in a half, with ones in place of each block that cannot be read.
    pub fn bytes(&mut self, half: usize, start: usize, count: usize) -> Erased {
        let mut bytes = Erased(vec![0; count.min(self.half_bytes.saturating_sub(start))]);
        let offset = (half * self.half_bytes + start) as u64;
        if self.file.read_exact_at(&mut bytes.0, offset).is_err() {
            for (at, block) in (offset..).step_by(BLOCK_BYTES).zip(bytes.0.chunks_mut(BLOCK_BYTES))
            {
                if let Err(error) = self.file.read_exact_at(block, at) {
                    block.fill(u8::MAX);
                    self.failures.push((at, error));
                }
            }
        }
        bytes
    }

    /// The start of each half, in as many blocks as the longer of their slots says that it has.
    pub fn slots(&mut self) -> [Erased; 2] {
        let firsts = [0, 1].map(|half| self.bytes(half, 0, BLOCK_BYTES));
        match firsts.iter().filter_map(|first| Slot::claimed_bytes(&first.0)).max() {
            Some(bytes) if bytes > BLOCK_BYTES => {
                let bytes = bytes.min(self.half_bytes).next_multiple_of(BLOCK_BYTES);
                [0, 1].map(|half| self.bytes(half, 0, bytes))
            }
            _ => firsts,
        }
    }
}
