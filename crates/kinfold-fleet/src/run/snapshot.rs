//! A copy of a server's folder that can be put back as a disk's snapshot would be: no file shows it.
//!
//! A relay tells a copied file by its inode and its time of birth. So the snapshot keeps each file
//! alive under a second name, beside its bytes, and writes those back into that very file.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use walkdir::WalkDir;

use super::folder::remove;

/// What a server has printed. It is not put back.
pub const LOG: &str = "log";

/// The newest copy of one folder. Its server must be frozen or dead during each call.
pub struct Snapshot {
    folder: PathBuf,
    /// Each folder comes before what is in it.
    paths: Vec<PathBuf>,
}

impl Snapshot {
    /// It has no copy yet.
    pub fn of(folder: PathBuf) -> Self {
        Self { folder, paths: Vec::new() }
    }

    pub fn take(&mut self) -> anyhow::Result<()> {
        remove(&self.store()).and_then(|()| fs::create_dir(self.store()))?;
        self.paths = self.list()?;
        for (number, path) in self.paths.iter().enumerate().filter(|(_, path)| path.is_file()) {
            let [file, bytes] = self.kept(number);
            let kept = fs::hard_link(path, file).and_then(|()| fs::copy(path, bytes));
            kept.with_context(|| format!("cannot copy {path:?}"))?;
        }
        Ok(())
    }

    pub fn put_back(&self) -> anyhow::Result<()> {
        ensure!(!self.paths.is_empty(), "there is no snapshot of {:?}", self.folder);
        for path in self.list()?.iter().rev() {
            if path.is_file() {
                fs::remove_file(path)?;
            } else if !self.paths.contains(path) {
                fs::remove_dir(path)?;
            }
        }
        for (number, path) in self.paths.iter().enumerate() {
            let [file, bytes] = self.kept(number);
            let put = match file.exists() {
                true => overwrite(&file, &bytes).and_then(|()| fs::hard_link(file, path)),
                false => fs::create_dir_all(path),
            };
            put.with_context(|| format!("cannot put {path:?} back"))?;
        }
        Ok(())
    }

    fn list(&self) -> Result<Vec<PathBuf>, walkdir::Error> {
        let entries = WalkDir::new(&self.folder).into_iter();
        let entries = entries.filter_entry(|it| it.path() != self.folder.join(LOG));
        entries.map(|entry| entry.map(walkdir::DirEntry::into_path)).collect()
    }

    fn store(&self) -> PathBuf {
        self.folder.with_extension("snapshot")
    }

    /// The second name of a file, and the copy of its bytes.
    fn kept(&self, number: usize) -> [PathBuf; 2] {
        ["file", "bytes"].map(|part| self.store().join(format!("{number}.{part}")))
    }
}

fn overwrite(file: &Path, bytes: &Path) -> io::Result<()> {
    io::copy(&mut File::open(bytes)?, &mut File::create(file)?).map(drop)
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::MetadataExt;

    use super::*;

    #[test]
    fn the_very_same_files_come_back_with_their_old_bytes() {
        let dir = tempfile::tempdir().unwrap();
        let path = |name: &str| dir.path().join("home").join(name);
        let state = |name| (fs::read(path(name)).unwrap(), fs::metadata(path(name)).unwrap().ino());
        fs::create_dir_all(path("data")).unwrap();
        let names = ["data/grown", "data/replaced", "removed"];
        names.iter().for_each(|name| fs::write(path(name), name).unwrap());
        let (before, mut snapshot) = (names.map(state), Snapshot::of(path("")));
        snapshot.take().unwrap();
        for _ in 0..2 {
            fs::create_dir(path("new")).unwrap();
            for name in ["data/grown", "data/next", "new/file", LOG] {
                fs::write(path(name), "a longer and later text").unwrap();
            }
            fs::rename(path("data/next"), path("data/replaced")).unwrap();
            fs::remove_file(path("removed")).unwrap();
            snapshot.put_back().unwrap();
            assert_eq!(names.map(state), before);
            assert!(!path("new").exists() && path(LOG).exists());
        }
    }
}
