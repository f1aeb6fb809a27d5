//! The files that `put` and `import` read. Another program may be writing one meanwhile, and a mix
//! of its old and new bytes must never be saved.

use std::fs::{File, Metadata};
use std::io::{self, Read, Seek, SeekFrom};
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use kinfold::limits::VALUE_BYTES_MAX;

/// A spool keeps this much in memory.
const SPOOL_MEMORY_BYTES: usize = 1 << 20;

/// Reads a file, and fails in place of its end if the file changed meanwhile.
///
/// A file's times miss writes through a memory map, and those within one tick of the clock. So it
/// also reads the file a second time, and compares. Pipes and devices are read as they come.
pub struct Steady {
    file: File,
    /// For a plain file that has not ended: how it was at first, and where the reading began.
    began: Option<(Metadata, u64)>,
    hasher: blake3::Hasher,
}

impl Steady {
    pub fn new(mut file: File) -> io::Result<Self> {
        let found = file.metadata()?;
        let began =
            found.is_file().then(|| file.stream_position().map(|at| (found, at))).transpose()?;
        Ok(Self { file, began, hasher: blake3::Hasher::new() })
    }

    /// Its length if that is known, or else 0.
    pub fn expected_bytes(&self) -> u64 {
        self.began.as_ref().map_or(0, |(found, start)| found.len().saturating_sub(*start))
    }

    /// Whether it is a pipe or a device, whose bytes another program may still have to make.
    pub fn is_stream(&self) -> bool {
        self.began.is_none()
    }

    pub fn metadata(&self) -> io::Result<Metadata> {
        self.file.metadata()
    }

    /// The file, for a reading that need not be steady.
    pub fn into_file(self) -> File {
        self.file
    }

    fn check(&mut self) -> io::Result<()> {
        let Some((before, start)) = &self.began else { return Ok(()) };
        let mut differs = false;
        // Files such as those of /proc have no length, and are made afresh for each reading.
        if before.len() > 0 {
            self.file.seek(SeekFrom::Start(*start))?;
            let again = (&self.file).take(self.hasher.count() + 1);
            differs = hash(again)? != self.hasher.finalize();
        }
        let marks = |found: &Metadata| (found.len(), found.mtime(), found.mtime_nsec());
        if differs || marks(before) != marks(&self.file.metadata()?) {
            return Err(io::Error::new(
                io::ErrorKind::ResourceBusy,
                "it changed while it was read",
            ));
        }
        self.began = None;
        Ok(())
    }
}

/// Reads `stream` to its end, or to just past the longest value, and returns that with its length.
/// What does not fit in memory waits in `folder`, in a file with no name.
pub fn spool(stream: impl Read, folder: &Path) -> io::Result<(u64, impl Read + 'static)> {
    let mut spool = tempfile::spooled_tempfile_in(SPOOL_MEMORY_BYTES, folder);
    let bytes = io::copy(&mut stream.take(VALUE_BYTES_MAX + 1), &mut spool)?;
    spool.rewind().map(|()| (bytes, spool))
}

/// The hash of all that `reader` yields.
pub fn hash(mut reader: impl Read) -> io::Result<blake3::Hash> {
    let mut hasher = blake3::Hasher::new();
    io::copy(&mut reader, &mut hasher)?;
    Ok(hasher.finalize())
}

impl Read for Steady {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let bytes = self.file.read(buffer)?;
        if bytes == 0 && !buffer.is_empty() {
            self.check()?;
        } else if self.began.is_some() {
            self.hasher.update(&buffer[..bytes]);
        }
        Ok(bytes)
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::FileExt;

    use super::*;

    /// Reads half of a file, lets `change` at it, and reads the rest.
    fn read_around(change: impl Fn(&File)) -> io::Result<Vec<u8>> {
        let file = tempfile::NamedTempFile::new().unwrap();
        file.as_file().write_all_at(b"old old ", 0).unwrap();
        let (mut steady, mut bytes) = (Steady::new(file.reopen().unwrap()).unwrap(), vec![0; 4]);
        steady.read_exact(&mut bytes).unwrap();
        change(file.as_file());
        steady.read_to_end(&mut bytes).map(|_| bytes)
    }

    #[test]
    fn a_change_is_noticed_even_if_the_times_hide_it() {
        assert_eq!(read_around(|_| {}).unwrap(), b"old old ");
        let hidden = |file: &File| {
            let modified = file.metadata().unwrap().modified().unwrap();
            file.write_all_at(b"new new ", 0).unwrap();
            file.set_modified(modified).unwrap();
        };
        assert!(read_around(hidden).is_err());
        assert!(read_around(|file| file.set_len(4).unwrap()).is_err());
        assert!(read_around(|file| file.write_all_at(b"more", 8).unwrap()).is_err());
    }
}
