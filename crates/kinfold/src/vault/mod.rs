//! A vault in a folder, which notices when it is put back from a copy (R15).
//!
//! The folder holds one file, `vault.N`, where N counts the blobs stored so far. After each write the
//! file takes the next name. So an old copy gives itself away however it comes back:
//!
//! - Copied over the folder, it lies beside the newer file under its older name.
//! - In place of the newer file, it has another origin than the one written in it.
//! - As a hard link, it lies in another folder than the one written in it. Linked back into that folder,
//!   it is the newer file under an older name, since that file is never replaced.
//!
//! Renaming the folder or a parent, changing owners, modes or times, rebooting and updating the system
//! change none of that.

mod halves;
mod origin;
mod sealed;
mod slot;

use std::fs;
use std::path::{Path, PathBuf};

use kinfold_core::{DiskError, Vault, VaultContents};

use self::halves::Halves;
pub(crate) use self::origin::Origin;
use self::origin::{Place, tells_copies};
pub use self::sealed::SealedVault;
use self::slot::{FORMAT, Slot};
use crate::folder::{At, Folder, check_name, open_private, unless_full};

const PREFIX: &str = "vault.";
const UNFINISHED: &str = "unfinished";
/// The first format whose file is never replaced.
const FORMAT_IN_PLACE: u32 = 3;

/// A [`Vault`] in one folder, in the clear. On a phone, use a [`SealedVault`].
pub struct FileVault {
    /// `None` until the folder has been read, and after an error.
    found: Option<Found>,
    folder: Folder,
}

/// What the folder holds.
#[derive(Default)]
struct Found {
    /// The serial numbers in the names of its files, in order. More than one means a copy.
    names: Vec<u64>,
    /// The highest serial number in a name or a slot.
    serial: u64,
    /// The newest file, if its slot was written into that very file, in this very folder.
    original: Option<Halves>,
    /// Whether the name is known to be on disk. A process may have died before it synced that.
    is_synced: bool,
}

impl FileVault {
    /// Opens the vault in `dir`, making the folder if it is missing.
    ///
    /// Fails with [`DiskError::InUse`] if it is open already, here or in another process.
    pub fn open(dir: &Path) -> Result<Self, DiskError> {
        Ok(Self { found: None, folder: Folder::open(dir)? })
    }

    fn path(&self, serial: u64) -> PathBuf {
        self.folder.path().join(name_of(serial))
    }

    /// Reads the folder, and the newest slot of its newest file.
    fn read(&self) -> Result<(Found, Option<Slot>), DiskError> {
        let (dir, mut names) = (self.folder.path(), Vec::new());
        for entry in fs::read_dir(dir).at(dir)? {
            names.extend(entry.at(dir)?.file_name().to_str().and_then(serial_of));
        }
        names.sort_unstable();
        // After a failed sync, 0.6.0 could make an empty file under the name before.
        if let [before, _] = names[..]
            && fs::metadata(self.path(before)).at(dir)?.len() == 0
        {
            self.folder.remove(&name_of(names.remove(0)))?;
        }
        let Some(&named) = names.last() else { return Ok((Found::default(), None)) };
        let (halves, slot) = Halves::read(self.folder.drive(), &self.path(named), named)?;
        let (Place { file, folder }, lock) = (halves.place, self.folder.lock_file());
        let is_original = match slot.format {
            ..FORMAT_IN_PLACE if self.is_converted()? => false,
            1 => file.made_in_format_1(slot.mark, &halves.file, lock).at(dir)?,
            _ => file.made(slot.mark) && slot.folder_mark.is_none_or(|mark| folder.made(mark)),
        };
        let (serial, original) = (named.max(slot.serial), is_original.then_some(halves));
        Ok((Found { names, serial, original, is_synced: false }, Some(slot)))
    }

    /// Whether the folder has held [`FORMAT_IN_PLACE`] or a later one. Its lock is then as many bytes long as that
    /// number, also in a snapshot of hard links that was made before.
    fn is_converted(&self) -> Result<bool, DiskError> {
        Ok(self.folder.lock_file().metadata().at(self.folder.path())?.len()
            >= FORMAT_IN_PLACE.into())
    }

    fn note_converted(&self) -> Result<(), DiskError> {
        if self.is_converted()? {
            return Ok(());
        }
        unless_full(self.folder.lock_file().set_len(FORMAT_IN_PLACE.into()).at(self.folder.path()))
    }

    /// Writes `blob` to a new file, which replaces the file named by `named`.
    fn write_new(&self, named: u64, serial: u64, blob: &[u8]) -> Result<Halves, DiskError> {
        let path = self.folder.path().join(UNFINISHED);
        self.folder.remove(UNFINISHED)?;
        let mut halves = Halves::new(open_private(&path).at(&path)?, self.folder.drive(), &path)?;
        halves.write(self.folder.drive(), &path, serial, blob)?;
        self.folder.rename(UNFINISHED, &name_of(named)).map(|()| halves)
    }

    /// Reads the folder, and finishes a store that was cut short. Another on top of that would
    /// leave its slot two ahead of the name, which means a copy.
    fn read_after_failure(&self) -> Result<Found, DiskError> {
        let mut found = self.read()?.0;
        if let [named] = found.names[..]
            && found.serial.checked_sub(named) == Some(1)
            && let Some(mut halves) = found.original.take()
        {
            halves.mend(self.folder.drive(), &self.path(named))?;
            return self.finish(halves, named, found.serial);
        }
        Ok(found)
    }

    /// Gives the file named by `named` the name of its newest slot.
    fn finish(&self, halves: Halves, named: u64, serial: u64) -> Result<Found, DiskError> {
        self.folder.rename(&name_of(named), &name_of(serial))?;
        check_name(&self.path(serial), &halves.file)?;
        Ok(Found { names: vec![serial], serial, original: Some(halves), is_synced: true })
    }
}

impl Vault for FileVault {
    /// If the newest blob is lost from both halves and an older one is there, that comes back as
    /// `Copied`.
    fn load(&mut self) -> Result<VaultContents, DiskError> {
        self.found = None;
        self.folder.relock()?;
        let (mut found, slot) = self.read()?;
        let Some(mut slot) = slot else {
            self.found = Some(found);
            return Ok(VaultContents::Empty);
        };
        // A store that was cut short leaves its slot one ahead of the name, and never more.
        let named = match found.names[..] {
            [named] if matches!(slot.serial.checked_sub(named), Some(0 | 1)) => Some(named),
            _ => None,
        };
        let Some((named, mut halves)) =
            named.and_then(|named| Some((named, found.original.take()?)))
        else {
            self.found = Some(found);
            return Ok(VaultContents::Copied(std::mem::take(&mut slot.blob)));
        };
        if slot.serial > named {
            halves.mend(self.folder.drive(), &self.path(named))?;
            self.found = Some(self.finish(halves, named, slot.serial)?);
        } else {
            unless_full(halves.mend(self.folder.drive(), &self.path(named)))?;
            self.found = Some(Found { original: Some(halves), ..found });
        }
        match slot.format {
            // At once, so that it is bound to its folder, and no older program goes on beside this one.
            ..FORMAT => unless_full(self.store(&slot.blob))?,
            _ => self.note_converted()?,
        }
        Ok(VaultContents::Current(std::mem::take(&mut slot.blob)))
    }

    fn store(&mut self, blob: &[u8]) -> Result<(), DiskError> {
        let Found { names, serial, original, is_synced } = match self.found.take() {
            Some(found) => found,
            None => self.read_after_failure()?,
        };
        if !is_synced {
            // Or a power loss could leave the slot two ahead of the name, which means a copy.
            self.folder.sync()?;
        }
        let serial = serial.checked_add(1).ok_or(DiskError::Full)?;
        let (&named, copies) = names.split_last().unwrap_or((&serial, &[]));
        let halves = match original {
            Some(mut halves) => halves
                .write(self.folder.drive(), &self.path(named), serial, blob)
                .map(|()| halves)?,
            None => self.write_new(named, serial, blob)?,
        };
        copies.iter().try_for_each(|copy| self.folder.remove(&name_of(*copy)))?;
        self.found = Some(self.finish(halves, named, serial)?);
        self.note_converted()
    }

    fn unlock(&mut self) {
        self.found = None;
        self.folder.unlock();
    }

    fn tells_copies(&mut self) -> Result<bool, DiskError> {
        tells_copies(&self.folder).at(self.folder.path())
    }

    fn is_file(&self) -> bool {
        true
    }
}

fn name_of(serial: u64) -> String {
    format!("{PREFIX}{serial}")
}

fn serial_of(name: &str) -> Option<u64> {
    name.strip_prefix(PREFIX)?.parse().ok().filter(|serial| name_of(*serial) == name)
}
