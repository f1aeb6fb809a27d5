//! The folder of a run, and the file copies behind `backup`, `restore` and `wipe`.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};

use crate::lock::Lock;
use crate::script::Fault;

/// Marks a folder as a run's, and is locked while one uses it.
const MARKER: &str = "fleet.lock";
const PHONES: &str = "phones";
const RELAYS: &str = "relays";
const HOSTS: &str = "hosts";
/// The folders in a phone's home.
const DATA: &str = "data";
const VAULT: &str = "vault";
const BACKUP: &str = "backup";

/// A folder that this run alone uses.
pub struct Folder {
    path: PathBuf,
    _lock: Lock,
}

impl Folder {
    /// Takes `path`, clearing what an earlier run left there and nothing else.
    pub fn claim(path: &Path) -> anyhow::Result<Self> {
        let parts = [PHONES, RELAYS, HOSTS].map(|part| path.join(part));
        if let Some(part) = parts.iter().find(|part| part.exists()) {
            ensure!(path.join(MARKER).exists(), "{part:?} exists, and no fleet run made it");
        }
        let lock = fs::create_dir_all(path).and_then(|()| File::create(path.join(MARKER)));
        let lock = lock.with_context(|| format!("cannot use the folder {path:?}"))?;
        let lock = Lock::take(lock).with_context(|| format!("another run is using {path:?}"))?;
        for part in &parts {
            remove(part)
                .and_then(|()| fs::create_dir(part))
                .with_context(|| format!("{part:?}"))?;
        }
        Ok(Self { path: path.into(), _lock: lock })
    }

    /// A phone's home goes by its place in the script, since a name may be any text.
    pub fn phone(&self, index: usize) -> PathBuf {
        self.path.join(PHONES).join(index.to_string())
    }

    pub fn relay(&self, index: usize) -> PathBuf {
        self.path.join(RELAYS).join(index.to_string())
    }

    pub fn service(&self) -> PathBuf {
        self.path.join(RELAYS).join("service")
    }

    pub fn host_history(&self, index: usize) -> PathBuf {
        self.path.join(HOSTS).join(format!("{index}.jsonl"))
    }
}

/// Does to the home of a closed phone what `fault` does to its disk.
pub fn suffer(home: &Path, fault: Fault) -> io::Result<()> {
    let backup = home.join(BACKUP);
    let copy_parts = |from: &Path, to: &Path, everything: bool| {
        copy(&from.join(DATA), &to.join(DATA))?;
        if everything && from.join(VAULT).exists() {
            copy(&from.join(VAULT), &to.join(VAULT))?;
        }
        Ok(())
    };
    match fault {
        Fault::Crash => Ok(()),
        Fault::Lose => remove(home),
        Fault::Wipe => remove(&home.join(DATA)),
        Fault::Backup { everything } => {
            remove(&backup).and_then(|()| copy_parts(home, &backup, everything))
        }
        Fault::Restore { everything } => copy_parts(&backup, home, everything),
    }
}

pub fn has_backup(home: &Path) -> bool {
    home.join(BACKUP).exists()
}

/// Removes a folder, if it is there.
pub fn remove(path: &Path) -> io::Result<()> {
    match fs::remove_dir_all(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => result,
    }
}

/// Makes `to` a file-by-file copy of the folder `from`, as a backup tool would.
fn copy(from: &Path, to: &Path) -> io::Result<()> {
    remove(to)?;
    fs::create_dir_all(to)?;
    for entry in fs::read_dir(from)? {
        let entry = entry?;
        let target = to.join(entry.file_name());
        if entry.file_type()?.is_dir() {
            copy(&entry.path(), &target)?;
        } else {
            fs::copy(entry.path(), target)?;
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_earlier_runs_files_are_cleared() {
        let dir = tempfile::tempdir().unwrap();
        let (theirs, kept) = (dir.path().join(PHONES), dir.path().join("script.jsonl"));
        fs::create_dir(&theirs).unwrap();
        fs::write(&kept, "").unwrap();
        assert!(Folder::claim(dir.path()).is_err() && theirs.exists());

        fs::remove_dir(&theirs).unwrap();
        let first = Folder::claim(dir.path()).unwrap();
        let home = first.phone(0);
        fs::create_dir(&home).unwrap();
        assert!(Folder::claim(dir.path()).is_err() && home.exists());

        drop(first);
        Folder::claim(dir.path()).unwrap();
        assert!(!home.exists() && kept.exists());
    }
}
