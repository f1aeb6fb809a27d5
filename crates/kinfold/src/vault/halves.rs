//! The vault's file: two halves that each hold the newest blob and its log.
//!
//! For a new blob, one half is flushed before the other is touched. So a torn write leaves a whole blob,
//! a flipped bit costs nothing, and no key that was erased stays in the file. An entry of the log
//! replaces nothing, so both halves get it with one sync.

use std::cmp::Reverse;
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use kinfold_core::DiskError;
use kinfold_core::crypto::Erased;

use super::log::{self, LOG_BYTES, Log, Secret};
use super::origin::Place;
use super::reading::Reading;
use super::slot::Slot;
use crate::drive::Drive;
use crate::folder::{At, Inode, lay_out, unless_full, without_access_times, without_read_ahead};
use crate::store::Sectors;

/// Halves are whole blocks, so that the loss of one never hits both. The largest blocks are those of
/// F2FS under Android's pages of 16 KiB.
pub(super) const BLOCK_BYTES_MAX: usize = 16 << 10;
/// A write covers whole blocks of the usual size, so that none has to be read first.
pub(super) const BLOCK_BYTES: usize = 4 << 10;
static ZEROS: [u8; BLOCK_BYTES] = [0; _];

pub(super) struct Halves {
    pub file: File,
    pub inode: Inode,
    pub place: Place,
    half_bytes: usize,
    /// No byte of a slot lies in either half from here on, so a write can leave the rest alone.
    used_bytes: usize,
    /// `None` unless the file has a slot of today's format.
    log: Option<Log>,
    /// The blocks that each half is not known to have on disk, by their offsets in the file. The
    /// half to mend first comes first.
    unmatched: [Vec<(u64, Erased)>; 2],
}

/// The newest blob in a file.
pub(super) struct Newest {
    pub slot: Slot,
    pub entries: Vec<Erased>,
}

impl Newest {
    /// Each entry counts as a write.
    pub fn serial(&self) -> u64 {
        self.slot.serial.saturating_add(self.entries.len() as u64)
    }
}

impl Halves {
    /// Takes a file that has just been made.
    pub fn new(file: File, drive: &Drive, path: &Path) -> Result<Self, DiskError> {
        let place = Place::of(&file, drive).at(path)?;
        let inode = Inode::of(&file).at(path)?;
        Ok(Self {
            file,
            inode,
            place,
            half_bytes: 0,
            used_bytes: 0,
            log: None,
            unmatched: <_>::default(),
        })
    }

    /// Opens the file whose name has the serial number `named`, and reads its newest sound slot with
    /// its log. A log that cannot be read to its end is an error, unless it has all that the name says,
    /// and `sectors` has given that place up.
    pub fn read(
        drive: &Drive,
        path: &Path,
        named: u64,
        sectors: Option<Sectors>,
    ) -> Result<(Self, Newest), DiskError> {
        let file = File::options().read(true).write(true).open(path);
        let mut halves = Self::new(
            file.map(without_access_times).and_then(without_read_ahead).at(path)?,
            drive,
            path,
        )?;
        halves.half_bytes = halves.file.metadata().at(path)?.len() as usize / 2;
        let mut file = Reading::new(&halves.file, halves.half_bytes);
        let found = file.slots();
        let sound = [Slot::decode(&found[0].0)?, Slot::decode(&found[1].0)?];
        let are_sound = sound.iter().all(Option::is_some);
        let sound = (0_usize..).zip(sound).filter_map(|(half, slot)| Some((half, slot?)));
        let Some((half, slot)) = sound.min_by_key(|(_, slot)| Reverse(slot.serial)) else {
            file.check(path)?;
            return Err(DiskError::Damaged(format!("{} fails its checksum", path.display())));
        };
        halves.used_bytes = slot.bytes;
        halves.log = slot.secret.as_ref().map(|secret| Log::new(secret, slot.bytes));
        let (mut entries, mut cells, mut last_cells) = (Vec::new(), Vec::new(), 0..0);
        while let Some(entry) = halves.log.as_mut().and_then(|log| log.read(&mut file, &mut cells))
        {
            entries.push(entry);
            last_cells = last_cells.end..cells.len();
        }
        let newest = Newest { slot, entries };
        // The part that could not be read may have what the name says, and an error that passes must
        // cost no seat.
        if newest.serial() < named {
            file.check(path)?;
        }
        if let Some(at) = file.unread_end {
            match sectors.map(|it| it.read(&halves.file, path, &mut [0; BLOCK_BYTES], at)) {
                // A power cut can leave both cells of a new entry unreadable. The next one overwrites them.
                Some(Err(DiskError::Damaged(_))) => {}
                Some(Err(error)) => return Err(error),
                _ => file.check(path)?,
            }
        }
        // A write that is ahead of the name may be readable and yet not on disk, so a sound other half
        // must outlast its mending. In any other case it is the slot's own half that must not be torn.
        let is_slot_ahead = newest.slot.serial > named;
        let first = if is_slot_ahead && are_sound { half } else { 1 - half };
        halves.unmatched = [first, 1 - first].map(|to| {
            let slot = found[half].0[..newest.slot.bytes].chunks(BLOCK_BYTES);
            let blocks = (0..).step_by(BLOCK_BYTES).zip(found[to].0.chunks(BLOCK_BYTES)).zip(slot);
            let blocks = blocks.filter_map(|((at, found), start)| {
                let is_same = found.strip_prefix(start).is_some_and(|rest| ZEROS.starts_with(rest));
                (is_slot_ahead || !is_same)
                    .then(|| (at, [start, &ZEROS[start.len()..found.len()]].concat()))
            });
            let cells = cells.iter().enumerate().filter_map(|(index, cell)| {
                let is_doubted = newest.serial() > named && last_cells.contains(&index);
                let bytes = match index < last_cells.end {
                    true => (is_doubted || cell.lacking == Some(to)).then(|| cell.bytes.clone())?,
                    // An entry that was cut short must never be completed by a later one's cells.
                    false => ZEROS.into(),
                };
                let at = halves.log.as_ref()?.offset(to, index);
                (at + BLOCK_BYTES <= halves.half_bytes).then_some((at, bytes))
            });
            let all = blocks.chain(cells);
            all.map(|(at, bytes)| (halves.offset(to) + at as u64, Erased(bytes))).collect()
        });
        Ok((halves, newest))
    }

    pub fn needs_mending(&self) -> bool {
        self.unmatched.iter().any(|blocks| !blocks.is_empty())
    }

    /// Makes both halves hold the newest slot and its log on disk.
    fn mend(&mut self, drive: &Drive, path: &Path) -> Result<(), DiskError> {
        for blocks in self.unmatched.iter().filter(|blocks| !blocks.is_empty()) {
            let written = blocks.iter().try_for_each(|(at, it)| self.file.write_all_at(&it.0, *at));
            written.and_then(|()| self.flush(drive)).at(path)?;
        }
        self.unmatched = <_>::default();
        Ok(())
    }

    /// Replaces the blob and empties the log. The caller flushes the drive before the next write.
    /// After an error, the file must be read again.
    pub fn write(
        &mut self,
        drive: &Drive,
        path: &Path,
        serial: u64,
        blob: &[u8],
    ) -> Result<(), DiskError> {
        self.sweep(drive, path)?;
        let (slot_bytes, mut secret) = (Slot::length(blob), Secret::default());
        getrandom::fill(&mut *secret).map_err(|why| DiskError::Failed(why.to_string()))?;
        self.log = Some(Log::new(&secret, slot_bytes));
        let second_slot = self.half_bytes..self.half_bytes + self.used_bytes;
        if self.room_bytes() == 0 {
            // On a full disk, the vault does without a log.
            unless_full(self.grow(slot_bytes * 5 / 4 + LOG_BYTES).at(path))?;
        }
        if slot_bytes > self.half_bytes {
            self.grow(slot_bytes).at(path)?;
        }
        let written_bytes = self.used_bytes.max(slot_bytes).next_multiple_of(BLOCK_BYTES);
        let padded_bytes = written_bytes.min(self.half_bytes);
        let bytes = Slot::encode(serial, self.place, blob, &secret, padded_bytes)?;
        self.used_bytes = slot_bytes;
        // The first half goes last, since only it stays in place as the file grows.
        let write = |half| self.file.write_all_at(&bytes.0, self.offset(half));
        write(1).and_then(|()| self.flush(drive)).at(path)?;
        // If the file has grown, what was the second half now lies in the middle.
        let zeros = vec![0; second_slot.end.min(self.half_bytes).saturating_sub(second_slot.start)];
        self.file.write_all_at(&zeros, second_slot.start as u64).at(path)?;
        write(0).and_then(|()| self.file.sync_data()).at(path)
    }

    /// The longest entry that the log has room for.
    pub fn room_bytes(&self) -> usize {
        self.log.as_ref().map_or(0, |log| log.room_bytes(self.half_bytes))
    }

    /// Adds an entry to the log, on the terms of [`Self::write`].
    pub fn append(&mut self, drive: &Drive, path: &Path, entry: &[u8]) -> Result<(), DiskError> {
        self.mend(drive, path)?;
        let fits = (1..=self.room_bytes()).contains(&entry.len());
        let log = self.log.as_mut().filter(|_| fits).ok_or(DiskError::Full)?;
        for (index, cell) in (log.cells..).zip(log.write(entry)) {
            for half in [0, 1] {
                let offset = half * self.half_bytes + log.offset(half, index);
                self.file.write_all_at(&cell, offset as u64).at(path)?;
            }
        }
        self.file.sync_data().at(path)
    }

    /// Mends the file, and zeroes each block that is neither the slot's nor a cell of some log. A write
    /// that was cut short may have left keys there, which a later blob erases.
    pub fn sweep(&mut self, drive: &Drive, path: &Path) -> Result<(), DiskError> {
        self.mend(drive, path)?;
        let mut file = Reading::new(&self.file, self.half_bytes);
        let start = self.used_bytes.next_multiple_of(BLOCK_BYTES);
        self.unmatched = [0, 1].map(|half| {
            let rest = file.bytes(half, start, self.half_bytes);
            let blocks = (start..).step_by(BLOCK_BYTES).zip(rest.0.chunks(BLOCK_BYTES));
            let remains = blocks.filter(|(at, block)| {
                !self.log.as_ref().is_some_and(|log| log.has_cell_at(half, *at))
                    && !ZEROS.starts_with(block)
                    && log::checked(block).is_none()
            });
            let zeros = |(at, block): (_, &[u8])| {
                (self.offset(half) + at as u64, Erased(vec![0; block.len()]))
            };
            remains.map(zeros).collect()
        });
        self.mend(drive, path)
    }

    /// The file grows in place. A new file would leave this one whole wherever a backup has a hard
    /// link to it.
    fn grow(&mut self, half_bytes_min: usize) -> io::Result<()> {
        let half_bytes = half_bytes_min.max(self.half_bytes).next_multiple_of(BLOCK_BYTES_MAX);
        let (before, after) = (self.offset(2), 2 * half_bytes as u64);
        self.file.set_len(after)?;
        // Real blocks, not a hole, so that later writes fit on a full disk.
        if let Err(error) = lay_out(&self.file, before.next_multiple_of(BLOCK_BYTES as u64)..after)
        {
            return self.file.set_len(before).and(Err(error));
        }
        self.half_bytes = half_bytes;
        Ok(())
    }

    fn flush(&self, drive: &Drive) -> io::Result<()> {
        self.file.sync_data().and_then(|()| drive.flush())
    }

    fn offset(&self, half: usize) -> u64 {
        (half * self.half_bytes) as u64
    }
}
