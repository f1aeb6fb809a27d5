//! The entries that were appended to a blob. They follow its slot, in each half of the file.
//!
//! An entry takes whole cells of 4 KiB. A cell has an XXH3 of its other bytes (8), a length (2), both
//! little-endian, that much ciphertext, and zeros. The plaintext is a byte that is 1 in an entry's
//! last cell, and then a part of the entry.
//!
//! The key is the slot's own, so replacing the slot erases the log without a write to it. The checksum
//! of the cell before is authenticated too, so cells count only in their order.

use kinfold_core::crypto::{DataKey, Erased};
use xxhash_rust::xxh3::xxh3_64;

use super::halves::{BLOCK_BYTES, BLOCK_BYTES_MAX};
use super::reading::Reading;

/// The room of a log, in each half.
pub(super) const LOG_BYTES: usize = CELLS * BLOCK_BYTES;
const CELLS: usize = 32;
/// How many cells the largest block holds, and how many such blocks a log takes.
const CELLS_TOGETHER: usize = BLOCK_BYTES_MAX / BLOCK_BYTES;
const BLOCKS: usize = CELLS / CELLS_TOGETHER;
/// A longer entry would be written to both blocks of an earlier cell.
const ENTRY_CELLS_MAX: usize = BLOCKS - (CELLS_TOGETHER - 1);
const CHECKSUM_BYTES: usize = 8;
const PART_BYTES: usize = BLOCK_BYTES - CHECKSUM_BYTES - 2 - DataKey::OVERHEAD_BYTES - 1;

/// What a slot's key of the log is made from.
pub(super) type Secret = zeroize::Zeroizing<[u8; 32]>;

/// Where a log ends.
#[derive(Clone)]
pub(super) struct Log {
    key: DataKey,
    /// Its offset in each half.
    start: usize,
    pub cells: usize,
    last_checksum: [u8; CHECKSUM_BYTES],
}

/// A sound cell, and the half that does not have it.
pub(super) struct Cell {
    pub bytes: Vec<u8>,
    pub lacking: Option<usize>,
}

impl Log {
    /// The empty log after a slot of `slot_bytes`.
    pub fn new(secret: &Secret, slot_bytes: usize) -> Self {
        Self {
            key: DataKey::derive("kinfold 1 vault log", &secret[..]),
            start: slot_bytes.next_multiple_of(BLOCK_BYTES_MAX),
            cells: 0,
            last_checksum: [0; _],
        }
    }

    /// Where a cell lies in a half. Cells that share a block in one half share none in the other. So
    /// if a power cut destroys every block that is being written, each earlier cell keeps a copy.
    pub fn offset(&self, half: usize, cell: usize) -> usize {
        let place = if half == 0 { cell } else { cell % BLOCKS * CELLS_TOGETHER + cell / BLOCKS };
        self.start + place * BLOCK_BYTES
    }

    pub fn has_cell_at(&self, half: usize, offset: usize) -> bool {
        (0..self.cells).any(|cell| self.offset(half, cell) == offset)
    }

    /// The longest entry that fits, in halves of `half_bytes`.
    pub fn room_bytes(&self, half_bytes: usize) -> usize {
        match half_bytes >= self.start + LOG_BYTES && half_bytes.is_multiple_of(BLOCK_BYTES_MAX) {
            true => (CELLS - self.cells).min(ENTRY_CELLS_MAX) * PART_BYTES,
            false => 0,
        }
    }

    /// Goes past a new entry, and returns its cells.
    pub fn write(&mut self, entry: &[u8]) -> Vec<Vec<u8>> {
        let end = self.cells + entry.len().div_ceil(PART_BYTES);
        let write_cell = |part: &[u8]| {
            let plain = Erased([&[u8::from(self.cells + 1 == end)], part].concat());
            let cipher = self.key.encrypt(&self.last_checksum, &plain.0);
            let mut cell = Vec::with_capacity(BLOCK_BYTES);
            cell.resize(CHECKSUM_BYTES, 0);
            cell.extend((cipher.len() as u16).to_le_bytes());
            cell.extend(cipher);
            cell.resize(BLOCK_BYTES, 0);
            self.last_checksum = xxh3_64(&cell[CHECKSUM_BYTES..]).to_le_bytes();
            self.cells += 1;
            cell[..CHECKSUM_BYTES].copy_from_slice(&self.last_checksum);
            cell
        };
        entry.chunks(PART_BYTES).map(write_cell).collect()
    }

    /// Goes past the next entry, if each of its cells is in one of the halves. The cells that it
    /// finds are added to `cells`, also those of an entry that was cut short.
    pub fn read(&mut self, file: &mut Reading, cells: &mut Vec<Cell>) -> Option<Erased> {
        let (mut after, mut entry) = (self.clone(), Erased(Vec::new()));
        while after.cells < CELLS {
            let failures = file.failures.len();
            let mut found =
                [0, 1].map(|half| file.bytes(half, after.offset(half, after.cells), BLOCK_BYTES));
            let next = (0..).zip(&found).find_map(|(half, cell)| {
                let (length, rest) = checked(&cell.0)?.split_first_chunk()?;
                let cipher = rest.get(..u16::from_le_bytes(*length).into())?;
                Some((half, Erased(after.key.decrypt(&after.last_checksum, cipher)?)))
            });
            let Some((half, plain)) = next else {
                // Only a block that was never written, or that an earlier log has left, shows the end.
                let shows_end = |it: &[u8]| checked(it).is_some() || it == [0; BLOCK_BYTES];
                if !found.iter().any(|it| shows_end(&it.0)) {
                    file.unread_end = file.failures.get(failures).map(|(at, _)| *at);
                }
                return None;
            };
            let lacking = (found[0].0 != found[1].0).then_some(1 - half);
            let bytes = std::mem::take(&mut found[half].0);
            (after.cells, after.last_checksum) = (after.cells + 1, *bytes.first_chunk()?);
            cells.push(Cell { bytes, lacking });
            let (is_last, part) = plain.0.split_first()?;
            entry.0.extend_from_slice(part);
            if *is_last == 1 {
                *self = after;
                return Some(entry);
            }
        }
        None
    }
}

/// What follows the checksum, if `block` is a sound cell of this log or an earlier one.
pub(super) fn checked(block: &[u8]) -> Option<&[u8]> {
    let (checksum, rest) = block.split_first_chunk()?;
    (xxh3_64(rest) == u64::from_le_bytes(*checksum)).then_some(rest)
}
