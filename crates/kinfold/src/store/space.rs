//! Which blocks of the tree's file are in use.

use std::ops::Range;

/// The header's two copies come first.
const HEADER_BLOCKS: u32 = 2;

/// Neighbouring blocks, by their numbers in the file.
pub(super) type Extent = Range<u32>;

/// Hands out the lowest free blocks, so that the file's end empties first. A block that the last
/// checkpoint used stays taken until the next, because a crash would bring that checkpoint back.
#[derive(Default)]
pub(super) struct Space {
    /// A bit for each block that is in use.
    used: Vec<u64>,
    /// The same, as of the last checkpoint.
    saved: Vec<u64>,
    /// No block below this one is free.
    lowest: u32,
    /// How many blocks of the last checkpoint were released since.
    pub released_blocks: u32,
}

impl Space {
    /// The space of a checkpoint that uses `extents`.
    pub fn of(extents: impl IntoIterator<Item = Extent>) -> Self {
        let mut space = Self::default();
        space.take(0..HEADER_BLOCKS);
        extents.into_iter().for_each(|extent| space.take(extent));
        space.save();
        space
    }

    /// Takes `count` blocks, wherever they are.
    pub fn allocate(&mut self, count: u32) -> Vec<Extent> {
        let mut extents: Vec<Extent> = Vec::new();
        for _ in 0..count {
            let block = self.free_from(self.lowest);
            self.take(block..block + 1);
            self.lowest = block + 1;
            match extents.last_mut() {
                Some(last) if last.end == block => last.end += 1,
                _ => extents.push(block..block + 1),
            }
        }
        extents
    }

    /// Takes `count` neighbouring blocks.
    pub fn allocate_together(&mut self, count: u32) -> Extent {
        let mut start = self.free_from(self.lowest);
        while let Some(taken) = (start..start + count).find(|block| !self.is_free(*block)) {
            start = self.free_from(taken);
        }
        self.take(start..start + count);
        start..start + count
    }

    pub fn take(&mut self, extent: Extent) {
        let words = self.used.len().max(extent.end.div_ceil(64) as usize);
        self.used.resize(words, 0);
        let mut block = extent.start;
        while block < extent.end {
            let count = (64 - block % 64).min(extent.end - block);
            self.used[block as usize / 64] |= (u64::MAX >> (64 - count)) << (block % 64);
            block += count;
        }
    }

    pub fn release(&mut self, extent: Extent) {
        self.lowest = self.lowest.min(extent.start);
        for block in extent {
            self.released_blocks += u32::from(has(&self.saved, block));
            if let Some(word) = self.used.get_mut(block as usize / 64) {
                *word &= !(1 << (block % 64));
            }
        }
    }

    /// Notes a checkpoint, which frees what was released before it.
    pub fn save(&mut self) {
        self.saved.clone_from(&self.used);
        (self.lowest, self.released_blocks) = (0, 0);
    }

    /// The blocks in use, in order.
    pub fn extents(&self) -> Vec<Extent> {
        let (mut extents, mut end) = (Vec::new(), 0);
        let used = |index: usize| self.used.get(index).copied().unwrap_or(0);
        let words = self.used.len();
        while let Some(start) = first_bit(end, words, used) {
            end = first_bit(start, words, |index| !used(index)).unwrap_or(words as u32 * 64);
            extents.push(start..end);
        }
        extents
    }

    pub fn used_blocks(&self) -> u32 {
        self.used.iter().map(|word| word.count_ones()).sum()
    }

    /// Whether more blocks are in use than at the last checkpoint.
    pub fn has_grown(&self) -> bool {
        self.used_blocks() > self.saved.iter().map(|word| word.count_ones()).sum()
    }

    /// The block after the last one in use.
    pub fn end(&self) -> u32 {
        let last = self.used.iter().enumerate().rfind(|(_, word)| **word != 0);
        last.map_or(0, |(index, word)| (index as u32 + 1) * 64 - word.leading_zeros())
    }

    fn is_free(&self, block: u32) -> bool {
        !has(&self.used, block) && !has(&self.saved, block)
    }

    fn free_from(&self, block: u32) -> u32 {
        let word = |bits: &[u64], index: usize| bits.get(index).copied().unwrap_or(0);
        let free = |index| !(word(&self.used, index) | word(&self.saved, index));
        first_bit(block, usize::MAX, free).unwrap_or(block)
    }
}

fn has(bits: &[u64], block: u32) -> bool {
    bits.get(block as usize / 64).is_some_and(|word| word & 1 << (block % 64) != 0)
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
        let mut space = Space::of([4..70, 71..128]);
        space.release(10..12);
        assert_eq!(space.allocate(4), [2..4, 70..71, 128..129]);
        space.release(3..4);
        assert_eq!(space.allocate_together(2), 129..131);
        assert_eq!(space.allocate(2), [3..4, 131..132]);
        assert_eq!((space.extents(), space.end()), (vec![0..10, 12..132], 132));
        space.save();
        assert_eq!(space.allocate(3), [10..12, 132..133]);
    }
}
