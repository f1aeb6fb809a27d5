//! A vault in a folder, which notices when it is put back from a copy (R15).
//!
//! The folder holds one file, `vault.N`, where N counts its blobs and their entries so far. After each
//! write the file takes the next name, and that is synced. So an old copy gives itself away however it
//! comes back:
//!
//! - Copied over the folder, it lies beside the newer file under its older name.
//! - In place of the newer file, it has another origin than the one written in it.
//! - As a hard link, it lies in another folder than the one written in it. Linked back into that folder,
//!   it is the newer file under an older name, since that file is never replaced. So it has forgotten nothing.
//!
//! Renaming the folder or a parent, changing owners, modes or times, rebooting and updating the system
//! change none of that.

mod halves;
mod log;
mod origin;
mod progress;
mod reading;
mod sealed;
mod slot;

use std::fs;
use std::path::{Path, PathBuf};

use kinfold_core::crypto::Erased;
use kinfold_core::{DiskError, Vault, VaultContents};

use self::halves::{Halves, Newest};
pub(crate) use self::origin::{Origin, is_linked_into};
use self::origin::{Place, tells_copies};
use self::progress::Progress;
pub use self::sealed::SealedVault;
use self::slot::FORMAT;
use crate::folder::{At, Folder, open_private, unless_full};
use crate::store::Sectors;

const PREFIX: &str = "vault.";
const UNFINISHED: &str = "unfinished";
/// The first format whose file is never replaced.
const FORMAT_IN_PLACE: u32 = 3;

/// A [`Vault`] in one folder, in the clear. On a phone, use a [`SealedVault`].
pub struct FileVault {
    /// `None` until the folder has been read, and after an error.
    found: Option<Found>,
    folder: Folder,
    /// Whether the folder's lock is another's.
    is_snapshot: bool,
}

/// What the folder holds.
#[derive(Default)]
struct Found {
    /// The serial numbers in the names of its files, in order. More than one means a copy.
    names: Vec<u64>,
    /// The highest serial number in a name or a file.
    serial: u64,
    /// The newest file, if its slot was written into that very file, in this very folder.
    original: Option<Halves>,
    /// Whether that file is also the only one, and has its own name. Otherwise its log takes no entry.
    is_current: bool,
}

impl FileVault {
    /// Opens the vault in `dir`, making the folder if it is missing.
    ///
    /// Fails with [`DiskError::InUse`] if it is open already, here or in another process.
    pub fn open(dir: &Path) -> Result<Self, DiskError> {
        let folder = Folder::open(dir)?;
        let is_snapshot = is_linked_into(folder.lock_file(), &folder).at(dir)?;
        Ok(Self { found: None, folder, is_snapshot })
    }

    fn path(&self, serial: u64) -> PathBuf {
        self.folder.path().join(name_of(serial))
    }

    /// Reads the folder, and the newest blob of its newest file.
    fn read(&self) -> Result<(Found, Option<Newest>), DiskError> {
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
        let progress = self.progress()?;
        // Only a name that was synced with each write can show that a bad sector hides none.
        let sectors = (progress >= Progress::Naming).then(|| Sectors::open(&self.folder));
        let (drive, path) = (self.folder.drive(), self.path(named));
        let (halves, newest) = Halves::read(drive, &path, named, sectors.transpose()?)?;
        let slot = &newest.slot;
        let (Place { file, folder }, lock) = (halves.place, self.folder.lock_file());
        let is_original = match slot.format {
            ..FORMAT_IN_PLACE if progress >= Progress::InPlace => false,
            // These have no mark of their folder.
            ..FORMAT
                if self.is_snapshot && is_linked_into(&halves.file, &self.folder).at(dir)? =>
            {
                false
            }
            1 => file.made_in_format_1(slot.mark, &halves.file, lock).at(dir)?,
            _ => file.made(slot.mark) && slot.folder_mark.is_none_or(|mark| folder.made(mark)),
        };
        // A file that is ahead of its name has forgotten nothing, however far ahead it is.
        // Earlier formats did not know their folder, so two ahead meant a link.
        let named_min = if slot.format < FORMAT { slot.serial.saturating_sub(1) } else { 0 };
        let own_names = named_min..=newest.serial();
        let is_current = is_original && names.len() == 1 && own_names.contains(&named);
        let (serial, original) = (named.max(newest.serial()), is_original.then_some(halves));
        Ok((Found { names, serial, original, is_current }, Some(newest)))
    }

    /// The same, and finishes a write that was cut short.
    fn read_and_finish(&self) -> Result<(Found, Option<Newest>), DiskError> {
        let (mut found, newest) = self.read()?;
        if let [named] = found.names[..]
            && let Some(mut halves) =
                found.original.take_if(|_| found.is_current && found.serial > named)
        {
            halves.sweep(self.folder.drive(), &self.path(named))?;
            found = self.finish(halves, named, found.serial)?;
        }
        Ok((found, newest))
    }

    /// What the folder holds. The caller puts that back once its write has worked.
    fn take_found(&mut self) -> Result<Found, DiskError> {
        self.found.take().map_or_else(|| Ok(self.read_and_finish()?.0), Ok)
    }

    /// Loads the blob, and apart from it its entries.
    fn load_parts(&mut self) -> Result<(VaultContents, Vec<Erased>), DiskError> {
        self.found = None;
        self.folder.relock()?;
        let (mut found, newest) = self.read_and_finish()?;
        let (is_current, path) = (found.is_current, self.path(found.serial));
        if let Some(halves) = found.original.as_mut().filter(|it| is_current && it.needs_mending())
        {
            unless_full(halves.sweep(self.folder.drive(), &path))?;
        }
        self.found = Some(found);
        let Some(Newest { mut slot, entries }) = newest else {
            return Ok((VaultContents::Empty, Vec::new()));
        };
        if !is_current {
            return Ok((VaultContents::Copied(std::mem::take(&mut slot.blob.0)), entries));
        }
        match slot.format {
            // At once, so that it is bound to its folder, and no older program goes on beside this one.
            ..FORMAT => unless_full(self.store(&slot.blob.0))?,
            _ if self.progress()? == Progress::Named => {}
            _ => unless_full(self.folder.sync().and_then(|()| self.note(Progress::Named)))?,
        }
        Ok((VaultContents::Current(std::mem::take(&mut slot.blob.0)), entries))
    }

    /// Writes `blob` to a new file, which replaces the file named by `named`.
    fn write_new(&self, named: u64, serial: u64, blob: &[u8]) -> Result<Halves, DiskError> {
        let path = self.folder.path().join(UNFINISHED);
        self.folder.remove(UNFINISHED)?;
        let mut halves = Halves::new(open_private(&path).at(&path)?, self.folder.drive(), &path)?;
        halves.write(self.folder.drive(), &path, serial, blob)?;
        self.folder.rename(UNFINISHED, &name_of(named)).map(|()| halves)
    }

    /// Gives the file named by `named` the name of its last write.
    fn finish(&self, halves: Halves, named: u64, serial: u64) -> Result<Found, DiskError> {
        if self.progress()? == Progress::Named {
            self.note(Progress::Naming)?;
        }
        let (before, after) = (name_of(named), name_of(serial));
        self.folder.rename_unsynced(&before, &after)?;
        // Under its old name, the write is finished again before anything rests on it.
        self.folder.sync().inspect_err(|_| _ = self.folder.rename_unsynced(&after, &before))?;
        halves.inode.length_at(&self.path(serial))?;
        Ok(Found { names: vec![serial], serial, original: Some(halves), is_current: true })
    }
}

impl Vault for FileVault {
    /// If the newest blob or an entry is lost from both halves, what is left comes back as `Copied`.
    fn load(&mut self) -> Result<VaultContents, DiskError> {
        self.load_parts().map(|(contents, entries)| with_entries(contents, &entries))
    }

    fn store(&mut self, blob: &[u8]) -> Result<(), DiskError> {
        let Found { names, serial, original, .. } = self.take_found()?;
        let serial = serial.checked_add(1).ok_or(DiskError::Full)?;
        // Even the first file gets its own name only once it is surely in the folder.
        let (&named, copies) = names.split_last().unwrap_or((&0, &[]));
        let halves = match original {
            Some(mut halves) => halves
                .write(self.folder.drive(), &self.path(named), serial, blob)
                .map(|()| halves)?,
            None => self.write_new(named, serial, blob)?,
        };
        copies.iter().try_for_each(|copy| self.folder.remove(&name_of(*copy)))?;
        self.found = Some(self.finish(halves, named, serial)?);
        self.note(Progress::Named)
    }

    fn room_bytes(&self) -> usize {
        let current = self.found.as_ref().filter(|found| found.is_current);
        current.and_then(|found| found.original.as_ref()).map_or(0, Halves::room_bytes)
    }

    fn append(&mut self, entry: &[u8]) -> Result<(), DiskError> {
        let Found { serial: named, original: Some(mut halves), is_current: true, .. } =
            self.take_found()?
        else {
            return Err(DiskError::Full);
        };
        let serial = named.checked_add(1).ok_or(DiskError::Full)?;
        halves.append(self.folder.drive(), &self.path(named), entry)?;
        self.found = Some(self.finish(halves, named, serial)?);
        self.note(Progress::Named)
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

/// `contents` with `entries` at the end of its blob.
fn with_entries(mut contents: VaultContents, entries: &[Erased]) -> VaultContents {
    if let VaultContents::Current(blob) | VaultContents::Copied(blob) = &mut contents {
        // A vector that grew would leave a copy of the secrets behind.
        let start = Erased(std::mem::take(blob));
        *blob = Vec::from_iter([&start].into_iter().chain(entries).map(|it| &it.0[..])).concat();
    }
    contents
}

fn name_of(serial: u64) -> String {
    format!("{PREFIX}{serial}")
}

fn serial_of(name: &str) -> Option<u64> {
    name.strip_prefix(PREFIX)?.parse().ok().filter(|serial| name_of(*serial) == name)
}
