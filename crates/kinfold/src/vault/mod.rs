//! A vault in a folder, which notices when it is put back from a copy (R15).
//!
//! The folder holds one file, `vault.N`, where N counts the blobs stored so far. Its two halves
//! take the blobs in turn, so a torn write leaves the last one whole. After each write the file
//! takes the next name. So an old copy gives itself away however it comes back:
//!
//! - Copied over the folder, it lies beside the newer file under its older name.
//! - In place of the newer file, it has another origin than the one written in it.
//!
//! Renaming a parent folder, changing owners, modes or times, rebooting and updating the system
//! change neither.

mod origin;
mod sealed;
mod slot;

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::Path;

use self::origin::Origin;
pub use self::sealed::SealedVault;
use self::slot::Slot;
use crate::folder::{At, Folder, lay_out, open_private, without_read_ahead};
use kinfold_core::{DiskError, Vault, VaultContents};

const PREFIX: &str = "vault.";
const UNFINISHED: &str = "unfinished";
/// Halves are whole blocks, so that a write to one never touches the other.
const BLOCK_BYTES: usize = 4096;

/// A [`Vault`] in one folder, in the clear. On a phone, use a [`SealedVault`].
pub struct FileVault {
    /// The serial numbers in the names of the folder's files, in order. More than one means a copy.
    serials: Vec<u64>,
    /// The newest file, once it is known to be no copy.
    current: Option<Current>,
    folder: Folder,
}

struct Current {
    file: File,
    origin: Origin,
    half_bytes: usize,
}

impl FileVault {
    /// Opens the vault in `dir`, making the folder if it is missing.
    ///
    /// Fails with [`DiskError::InUse`] if it is open already, here or in another process.
    pub fn open(dir: &Path) -> Result<Self, DiskError> {
        let folder = Folder::open(dir)?;
        let mut serials = Vec::new();
        for entry in fs::read_dir(dir).at(dir)? {
            serials.extend(entry.at(dir)?.file_name().to_str().and_then(serial_of));
        }
        serials.sort_unstable();
        Ok(Self { serials, current: None, folder })
    }

    /// Writes `blob` to a new file with room to grow, which replaces the file named `name`.
    fn write_new(&self, name: &str, serial: u64, blob: &[u8]) -> Result<Current, DiskError> {
        let path = self.folder.path().join(UNFINISHED);
        self.folder.remove(UNFINISHED)?;
        let file = open_private(&path).at(&path)?;
        let origin = Origin::of(&file).at(&path)?;
        let half_bytes = (Slot::length(blob) * 5 / 4).next_multiple_of(BLOCK_BYTES);
        // Real blocks, not a hole, so that later writes fit on a full disk.
        lay_out(&file, 0..2 * half_bytes as u64).at(&path)?;
        let current = Current { file, origin, half_bytes };
        self.write(&current, serial, blob)?;
        current.file.sync_all().at(&path)?;
        self.folder.rename(UNFINISHED, name)?;
        Ok(current)
    }

    fn write(&self, current: &Current, serial: u64, blob: &[u8]) -> Result<(), DiskError> {
        let bytes = Slot::encode(serial, current.origin.mark(), blob)?;
        let offset = serial % 2 * current.half_bytes as u64;
        current.file.write_all_at(&bytes.0, offset).at(self.folder.path())
    }
}

impl Vault for FileVault {
    /// If the newest blob is damaged and the one before it is not, that one comes back as `Copied`.
    fn load(&mut self) -> Result<VaultContents, DiskError> {
        self.current = None;
        let Some(&serial) = self.serials.last() else { return Ok(VaultContents::Empty) };
        let path = self.folder.path().join(name_of(serial));
        let file = open_private(&path).and_then(without_read_ahead).at(&path)?;
        let origin = Origin::of(&file).at(&path)?;
        let half_bytes = file.metadata().at(&path)?.len() as usize / 2;
        let Some(mut slot) = Slot::read_newest(&file, &path, half_bytes)? else {
            return Err(DiskError::Damaged(format!("{} fails its checksum", path.display())));
        };
        let is_original = match slot.format {
            1 => origin.made_in_format_1(slot.mark, &file, self.folder.lock_file()).at(&path)?,
            _ => origin.made(slot.mark),
        };
        if self.serials.len() > 1 || slot.serial < serial || !is_original {
            return Ok(VaultContents::Copied(std::mem::take(&mut slot.blob)));
        }
        self.current = Some(Current { file, origin, half_bytes });
        if slot.serial > serial {
            // A store was cut short, maybe before its sync. Finish it before anyone relies on it.
            self.store(&slot.blob)?;
        }
        Ok(VaultContents::Current(std::mem::take(&mut slot.blob)))
    }

    fn store(&mut self, blob: &[u8]) -> Result<(), DiskError> {
        let last = self.serials.last().copied();
        let serial = last.map_or(Some(1), |last| last.checked_add(1)).ok_or(DiskError::Full)?;
        let name = name_of(last.unwrap_or(serial));
        let current = match self.current.take() {
            Some(current) if Slot::length(blob) <= current.half_bytes => {
                self.write(&current, serial, blob)?;
                current.file.sync_data().at(self.folder.path())?;
                current
            }
            _ => self.write_new(&name, serial, blob)?,
        };
        for &copy in self.serials.iter().rev().skip(1) {
            self.folder.remove(&name_of(copy))?;
        }
        self.folder.rename(&name, &name_of(serial))?;
        self.serials = vec![serial];
        self.current = Some(current);
        Ok(())
    }
}

fn name_of(serial: u64) -> String {
    format!("{PREFIX}{serial}")
}

fn serial_of(name: &str) -> Option<u64> {
    name.strip_prefix(PREFIX)?.parse().ok().filter(|serial| name_of(*serial) == name)
}
