//! Bytes that wait until a command has them all.

use std::fs::File;
use std::io::{self, BufRead, BufReader, Cursor, Read, Write};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

/// More than this waits in a file without a name.
const MEMORY_BYTES: usize = 4 << 20;

/// What the disk does not take stays in memory, since a read must need no room.
pub struct Spool {
    /// Where the file goes, until the disk has refused some.
    folder: Option<PathBuf>,
    file: Option<File>,
    file_bytes: u64,
    rest: Vec<u8>,
}

impl Spool {
    pub fn new(folder: PathBuf) -> Self {
        Self { folder: Some(folder), file: None, file_bytes: 0, rest: Vec::new() }
    }

    /// All that was written.
    pub fn into_reader(self) -> Box<dyn BufRead> {
        let rest = Cursor::new(self.rest);
        match self.file {
            Some(file) => Box::new(BufReader::new(file.take(self.file_bytes)).chain(rest)),
            None => Box::new(rest),
        }
    }

    fn move_to_disk(&mut self) -> io::Result<()> {
        let Some(folder) = &self.folder else { return Ok(()) };
        let file = match &mut self.file {
            Some(file) => file,
            none => none.insert(tempfile::tempfile_in(folder)?),
        };
        // The phone may need the room that a part has taken.
        let give_back = |_: &io::Error| drop(file.set_len(self.file_bytes));
        file.write_all_at(&self.rest, self.file_bytes).inspect_err(give_back)?;
        self.file_bytes += self.rest.len() as u64;
        self.rest.clear();
        Ok(())
    }
}

impl Write for Spool {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.rest.len() + bytes.len() > MEMORY_BYTES && self.move_to_disk().is_err() {
            self.folder = None;
        }
        self.rest.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_gives_back_all_whether_or_not_the_disk_takes_any() {
        let dir = tempfile::tempdir().unwrap();
        let bytes = Vec::from_iter((0..3 * MEMORY_BYTES).map(|it| (it % 251) as u8));
        for folder in [dir.path().to_owned(), dir.path().join("missing")] {
            let (mut spool, mut read) = (Spool::new(folder), Vec::new());
            bytes.chunks(100_000).for_each(|it| spool.write_all(it).unwrap());
            spool.into_reader().read_to_end(&mut read).unwrap();
            assert!(read == bytes);
        }
    }
}
