//! The vault's file: two halves that each hold the newest blob, and then only zeros.
//!
//! One half is flushed before the other is touched. So a torn write leaves a whole blob, a flipped bit
//! costs nothing, and no key that was erased stays in the file.

use std::cmp::Reverse;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;

use kinfold_core::DiskError;
use kinfold_core::crypto::Erased;

use super::origin::Place;
use super::slot::Slot;
use crate::drive::Drive;
use crate::folder::{At, lay_out, unless_full, without_read_ahead};

/// Halves are whole blocks, so that the loss of one never hits both. The largest blocks are those of
/// F2FS under Android's pages of 16 KiB.
const BLOCK_BYTES_MAX: usize = 16 << 10;
/// A write covers whole blocks of the usual size, so that none has to be read first.
const BLOCK_BYTES: usize = 4 << 10;

pub(super) struct Halves {
    pub file: File,
    pub place: Place,
    half_bytes: usize,
    /// Both halves hold only zeros from here on, which a write can leave alone.
    used_bytes: usize,
    /// The half to mend first, and the newest slot's bytes, unless both halves are known to hold them.
    unmatched: Option<(usize, Erased)>,
}

impl Halves {
    /// Takes a file that has just been made.
    pub fn new(file: File, drive: &Drive, path: &Path) -> Result<Self, DiskError> {
        let place = Place::of(&file, drive).at(path)?;
        Ok(Self { file, place, half_bytes: 0, used_bytes: 0, unmatched: None })
    }

    /// Opens the file whose name has the serial number `named`, and reads its newest sound slot.
    pub fn read(drive: &Drive, path: &Path, named: u64) -> Result<(Self, Slot), DiskError> {
        let file = File::options().read(true).write(true).open(path);
        let mut halves = Self::new(file.and_then(without_read_ahead).at(path)?, drive, path)?;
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
        let are_sound = sound.len() == 2;
        let newest = sound.into_iter().min_by_key(|(_, _, slot)| Reverse(slot.serial));
        // Nothing has left the phone under a later slot than the name says. Without that slot, the
        // half that could not be read may have it, and an error that passes must cost no seat.
        let has_named = newest.as_ref().is_some_and(|(_, _, slot)| slot.serial >= named);
        failure.filter(|_| !has_named).map_or(Ok(()), Err)?;
        let damaged = || DiskError::Damaged(format!("{} fails its checksum", path.display()));
        let (half, bytes, slot) = newest.ok_or_else(damaged)?;
        halves.used_bytes = bytes.0.iter().rposition(|byte| *byte != 0).map_or(0, |last| last + 1);
        // A slot that is ahead of the name may be readable and yet not on disk, so a sound other half
        // must outlast its write. In any other case it is the slot's own half that must not be torn.
        let is_ahead = slot.serial > named;
        let first = if is_ahead && are_sound { half } else { 1 - half };
        halves.unmatched = (!are_equal || is_ahead).then_some((first, bytes));
        Ok((halves, slot))
    }

    /// Makes both halves hold the newest slot on disk.
    pub fn mend(&mut self, drive: &Drive, path: &Path) -> Result<(), DiskError> {
        if let Some((first, bytes)) = &self.unmatched {
            self.write_both(drive, *first, &bytes.0).and_then(|()| drive.flush()).at(path)?;
        }
        self.unmatched = None;
        Ok(())
    }

    /// Replaces the blob. The caller flushes the drive before the next write. After an error, the
    /// file must be read again.
    pub fn write(
        &mut self,
        drive: &Drive,
        path: &Path,
        serial: u64,
        blob: &[u8],
    ) -> Result<(), DiskError> {
        self.mend(drive, path)?;
        let slot_bytes = Slot::length(blob);
        if slot_bytes > self.half_bytes {
            self.grow(slot_bytes * 5 / 4).at(path)?;
        } else if !self.half_bytes.is_multiple_of(BLOCK_BYTES_MAX) {
            // Format 3 had smaller blocks.
            unless_full(self.grow(self.half_bytes).at(path))?;
        }
        let written_bytes = self.used_bytes.max(slot_bytes).next_multiple_of(BLOCK_BYTES);
        let bytes = Slot::encode(serial, self.place, blob, written_bytes.min(self.half_bytes))?;
        self.used_bytes = slot_bytes;
        // The first half goes last, since only it stays in place as the file grows.
        self.write_both(drive, 1, &bytes.0).at(path)
    }

    /// The file grows in place. A new file would leave this one whole wherever a backup has a hard
    /// link to it.
    fn grow(&mut self, half_bytes_min: usize) -> std::io::Result<()> {
        let half_bytes = half_bytes_min.next_multiple_of(BLOCK_BYTES_MAX);
        let (before, after) = (self.offset(2), 2 * half_bytes as u64);
        self.file.set_len(after)?;
        // Real blocks, not a hole, so that later writes fit on a full disk.
        if let Err(error) = lay_out(&self.file, before.next_multiple_of(BLOCK_BYTES as u64)..after)
        {
            return self.file.set_len(before).and(Err(error));
        }
        // What was the second half now lies in the middle.
        self.used_bytes += self.half_bytes;
        self.half_bytes = half_bytes;
        Ok(())
    }

    fn write_both(&self, drive: &Drive, first: usize, bytes: &[u8]) -> std::io::Result<()> {
        let write = |half| {
            self.file.write_all_at(bytes, self.offset(half)).and_then(|()| self.file.sync_data())
        };
        write(first).and_then(|()| drive.flush()).and_then(|()| write(1 - first))
    }

    fn offset(&self, half: usize) -> u64 {
        (half * self.half_bytes) as u64
    }
}
