//! Which blocks of the tree's file are in use.
//!
//! The largest blocks of a file system have 16 KiB, so four of the store's are lost or torn together.
//! Such a **group** holds pages of only one [`Side`], so it never has both copies of anything. And
//! nothing is written into a group that has the header, or second copies of the last checkpoint.

use std::ops::Range;

use kinfold_core::BORDER_KEY;

/// The header's two copies come first.
const HEADER_BLOCKS: u32 = 2;

/// Neighbouring blocks, by their numbers in the file.
pub(super) type Extent = Range<u32>;

/// Which of two copies a page may hold.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Side {
    First,
    /// A page with only rows before the border, or the copy of the pages that cross it.
    Second,
}

impl Side {
    /// The side of a page that ends with the key `last`.
    pub fn of(last: &[u8]) -> Self {
        if last < &BORDER_KEY[..] { Self::Second } else { Self::First }
    }
}

/// Hands out the lowest free blocks, so that the file's end empties first. A block that the last
/// checkpoint used stays taken until the next, because a crash would bring that checkpoint back.
#[derive(Default)]
pub(super) struct Space {
    /// A bit for each block that is in use.
    used: Vec<u64>,
    /// The same, as of the last checkpoint.
    saved: Vec<u64>,
    /// The blocks of either that are the header's, or on the second side.
    second: Vec<u64>,
    /// By side: no block below this one is free.
    lowest: [u32; 2],
    /// How many blocks of the last checkpoint were released since.
    pub released_blocks: u32,
}

impl Space {
    /// The space of a checkpoint that uses `extents`. Those of the second side are yet to be taken as such.
    pub fn of(extents: impl IntoIterator<Item = Extent>) -> Self {
        let mut space = Self::default();
        space.take(0..HEADER_BLOCKS, Side::Second);
        extents.into_iter().for_each(|extent| space.take(extent, Side::First));
        space.save();
        space
    }

    /// Takes `count` blocks, wherever they are.
    pub fn allocate(&mut self, count: u32, side: Side) -> Vec<Extent> {
        let mut extents: Vec<Extent> = Vec::new();
        for _ in 0..count {
            let block = self.free_from(self.lowest[side as usize], side);
            self.take(block..block + 1, side);
            self.lowest[side as usize] = block + 1;
            match extents.last_mut() {
                Some(last) if last.end == block => last.end += 1,
                _ => extents.push(block..block + 1),
            }
        }
        extents
    }

    /// Takes `count` neighbouring blocks, on the first side.
    pub fn allocate_together(&mut self, count: u32) -> Extent {
        let free_from = |block| self.free_from(block, Side::First);
        let mut start = free_from(self.lowest[Side::First as usize]);
        while let Some(taken) = (start..start + count).find(|block| free_from(*block) != *block) {
            start = free_from(taken);
        }
        self.take(start..start + count, Side::First);
        start..start + count
    }

    pub fn take(&mut self, extent: Extent, side: Side) {
        if side == Side::Second {
            set(&mut self.second, extent.clone());
        }
        set(&mut self.used, extent);
    }

    pub fn release(&mut self, extent: Extent) {
        self.lowest = self.lowest.map(|lowest| lowest.min(extent.start));
        for block in extent {
            clear(&mut self.used, block);
            match has(&self.saved, block) {
                true => self.released_blocks += 1,
                false => clear(&mut self.second, block),
            }
        }
    }

    /// Notes a checkpoint, which frees what was released before it.
    pub fn save(&mut self) {
        self.saved.clone_from(&self.used);
        self.second.iter_mut().zip(&self.used).for_each(|(second, used)| *second &= used);
        (self.lowest, self.released_blocks) = ([0; 2], 0);
    }

    /// Whether `block` shares its group with the header, or with a page of the first side.
    pub fn is_exposed(&self, block: u32) -> bool {
        let index = block as usize / 64;
        let first = word(&self.used, index) & !word(&self.second, index);
        groups(first | u64::from(index == 0)) & 1 << (block % 64) != 0
    }

    /// The blocks in use, in order.
    pub fn extents(&self) -> Vec<Extent> {
        let (mut extents, mut end) = (Vec::new(), 0);
        let used = |index: usize| word(&self.used, index);
        let words = self.used.len();
        while let Some(start) = first_bit(end, words, used) {
            end = first_bit(start, words, |index| !used(index)).unwrap_or(words as u32 * 64);
            extents.push(start..end);
        }
        extents
    }

    /// How many blocks are in use, or lie in a group of the second side.
    pub fn used_blocks(&self) -> u32 {
        self.count(&self.used)
    }

    /// Whether those are more than at the last checkpoint.
    pub fn has_grown(&self) -> bool {
        self.used_blocks() > self.count(&self.saved)
    }

    /// The block after the last one in use.
    pub fn end(&self) -> u32 {
        let last = self.used.iter().enumerate().rfind(|(_, word)| **word != 0);
        last.map_or(0, |(index, word)| (index as u32 + 1) * 64 - word.leading_zeros())
    }

    fn count(&self, bits: &[u64]) -> u32 {
        let words = bits.iter().enumerate();
        words.map(|(index, it)| (it | groups(it & word(&self.second, index))).count_ones()).sum()
    }

    fn free_from(&self, block: u32, side: Side) -> u32 {
        let free = |index| {
            let [used, saved, second] =
                [&self.used, &self.saved, &self.second].map(|bits| word(bits, index));
            let shunned = if side == Side::First { second } else { saved | (used & !second) };
            !(used | saved | groups(shunned))
        };
        first_bit(block, usize::MAX, free).unwrap_or(block)
    }
}

/// All the blocks of each group that has one of `blocks`.
fn groups(blocks: u64) -> u64 {
    ((blocks | blocks >> 1 | blocks >> 2 | blocks >> 3) & 0x1111_1111_1111_1111) * 0xf
}

fn word(bits: &[u64], index: usize) -> u64 {
    bits.get(index).copied().unwrap_or(0)
}

fn has(bits: &[u64], block: u32) -> bool {
    word(bits, block as usize / 64) & 1 << (block % 64) != 0
}

fn set(bits: &mut Vec<u64>, extent: Extent) {
    bits.resize(bits.len().max(extent.end.div_ceil(64) as usize), 0);
    let mut block = extent.start;
    while block < extent.end {
        let count = (64 - block % 64).min(extent.end - block);
        bits[block as usize / 64] |= (u64::MAX >> (64 - count)) << (block % 64);
        block += count;
    }
}

fn clear(bits: &mut [u64], block: u32) {
    if let Some(word) = bits.get_mut(block as usize / 64) {
        *word &= !(1 << (block % 64));
    }
}

/// The first bit from `from` on that is set, in `words` words.
fn first_bit(from: u32, words: usize, word: impl Fn(usize) -> u64) -> Option<u32> {
    let first = from as usize / 64;
    (first..words).find_map(|index| {
        let bits = word(index) & if index == first { u64::MAX << (from % 64) } else { u64::MAX };
        (bits != 0).then(|| index as u32 * 64 + bits.trailing_zeros())
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_block_of_the_last_checkpoint_is_not_reused_before_the_next() {
        let mut space = Space::of([6..70, 71..128]);
        space.release(10..12);
        assert_eq!(space.allocate(4, Side::First), [4..6, 70..71, 128..129]);
        space.release(5..6);
        assert_eq!(space.allocate_together(2), 129..131);
        assert_eq!(space.allocate(2, Side::First), [5..6, 131..132]);
        assert_eq!((space.extents(), space.end()), (vec![0..2, 4..10, 12..132], 132));
        space.save();
        assert_eq!(space.allocate(3, Side::First), [10..12, 132..133]);
    }

    #[test]
    fn a_group_has_one_side_and_none_with_saved_second_copies_is_written() {
        let mut space = Space::of([]);
        let sides = [Side::First, Side::Second, Side::First, Side::Second];
        assert_eq!(sides.map(|side| space.allocate(1, side)[0].start), [4, 8, 5, 9]);
        space.save();
        space.release(8..10);
        assert_eq!(sides.map(|side| space.allocate(2, side)[0].start), [6, 12, 16, 14]);
        space.save();
        assert_eq!(space.allocate(5, Side::First), [8..12, 18..19]);
    }
}
