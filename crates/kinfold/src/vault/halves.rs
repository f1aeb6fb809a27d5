//! The vault's file: two halves that each hold the newest blob, and then only zeros.
//!
//! One half is synced before the other is touched. So a torn write leaves a whole blob, a flipped bit
//! costs nothing, and no key that was erased stays in the file.

use std::cmp::Reverse;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;

use kinfold_core::DiskError;
use kinfold_core::crypto::Erased;

use super::origin::Origin;
use super::slot::Slot;
use crate::folder::{At, lay_out, without_read_ahead};

/// Halves are whole blocks, so that a write to one never touches the other.
const BLOCK_BYTES: usize = 4096;

pub(super) struct Halves {
    pub file: File,
    pub origin: Origin,
    half_bytes: usize,
    /// The half with the newest slot, and its bytes, unless both halves are known to hold them.
    unmatched: Option<(usize, Erased)>,
}

impl Halves {
    /// Takes a file that has just been made.
    pub fn new(file: File, path: &Path) -> Result<Self, DiskError> {
        let origin = Origin::of(&file).at(path)?;
        Ok(Self { file, origin, half_bytes: 0, unmatched: None })
    }

    /// Opens the file whose name has the serial number `named`, and reads its newest sound slot.
    pub fn read(path: &Path, named: u64) -> Result<(Self, Slot), DiskError> {
        let file = File::options().read(true).write(true).open(path);
        let mut halves = Self::new(file.and_then(without_read_ahead).at(path)?, path)?;
        halves.half_bytes = halves.file.metadata().at(path)?.len() as usize / 2;
        let (mut sound, mut failure) = (Vec::new(), None);
        for half in [0, 1] {
            let mut bytes = Erased(vec![0; halves.half_bytes]);
            match halves.file.read_exact_at(&mut bytes.0, halves.offset(half)).at(path) {
                Ok(()) => sound.extend(Slot::decode(&bytes.0)?.map(|slot| (half, bytes, slot))),
                Err(error) => failure = Some(error),
            }
        }
        let are_equal = matches!(&sound[..], [(_, one, _), (_, other, _)] if one.0 == other.0);
        let newest = sound.into_iter().min_by_key(|(_, _, slot)| Reverse(slot.serial));
        // Nothing has left the phone under a later slot than the name says. Without that slot, the
        // half that could not be read may have it, and an error that passes must cost no seat.
        let has_named = newest.as_ref().is_some_and(|(_, _, slot)| slot.serial >= named);
        failure.filter(|_| !has_named).map_or(Ok(()), Err)?;
        let damaged = || DiskError::Damaged(format!("{} fails its checksum", path.display()));
        let (half, bytes, slot) = newest.ok_or_else(damaged)?;
        // A slot that is ahead of the name may be readable and yet not on disk.
        halves.unmatched = (!are_equal || slot.serial > named).then_some((half, bytes));
        Ok((halves, slot))
    }

    /// Makes both halves hold the newest slot on disk.
    pub fn mend(&mut self, path: &Path) -> Result<(), DiskError> {
        if let Some((half, bytes)) = &self.unmatched {
            self.write_both(*half, &bytes.0).at(path)?;
        }
        self.unmatched = None;
        Ok(())
    }

    /// Replaces the blob. After an error, the file must be read again.
    pub fn write(&mut self, path: &Path, serial: u64, blob: &[u8]) -> Result<(), DiskError> {
        self.mend(path)?;
        if Slot::length(blob) > self.half_bytes {
            self.grow((Slot::length(blob) * 5 / 4).next_multiple_of(BLOCK_BYTES)).at(path)?;
        }
        let bytes = Slot::encode(serial, self.origin.mark(), blob, self.half_bytes)?;
        // The first half goes last, since only it stays in place as the file grows.
        self.write_both(1, &bytes.0).at(path)
    }

    /// The file grows in place. A new file would leave this one whole, and able to sign, wherever a
    /// backup has a hard link to it.
    fn grow(&mut self, half_bytes: usize) -> std::io::Result<()> {
        let (before, after) = (self.offset(2), 2 * half_bytes as u64);
        self.file.set_len(after)?;
        // Real blocks, not a hole, so that later writes fit on a full disk.
        if let Err(error) = lay_out(&self.file, before..after) {
            return self.file.set_len(before).and(Err(error));
        }
        self.half_bytes = half_bytes;
        Ok(())
    }

    fn write_both(&self, first: usize, bytes: &[u8]) -> std::io::Result<()> {
        [first, 1 - first].into_iter().try_for_each(|half| {
            self.file.write_all_at(bytes, self.offset(half))?;
            self.file.sync_data()
        })
    }

    fn offset(&self, half: usize) -> u64 {
        (half * self.half_bytes) as u64
    }
}
