//! One page's entries. Each gives how much of the key before it is shared, the rest, and the value.

use std::ops::Range;

use crate::Result;
use crate::rows::unreadable;

/// An entry starts with three lengths of two bytes.
const LENGTHS_BYTES: usize = 6;

/// Reads a page.
#[derive(Default)]
pub(super) struct Reader {
    pub bytes: Vec<u8>,
    /// That of the current entry, or empty past the last.
    pub key: Vec<u8>,
    pub value: Range<usize>,
}

impl Reader {
    pub fn new(bytes: Vec<u8>) -> Result<Self> {
        let mut reader = Self { bytes, key: Vec::with_capacity(128), value: 0..0 };
        reader.advance().map(|()| reader)
    }

    pub fn entry(&self) -> Option<(&[u8], &[u8])> {
        (!self.key.is_empty()).then(|| (&*self.key, &self.bytes[self.value.clone()]))
    }

    pub fn advance(&mut self) -> Result<()> {
        let start = self.value.end;
        if start == self.bytes.len() {
            self.key.clear();
            return Ok(());
        }
        let (shared, suffix, value) = self.parse(start).ok_or_else(unreadable)?;
        self.key.truncate(shared);
        self.key.extend_from_slice(&self.bytes[suffix]);
        self.value = value;
        Ok(())
    }

    /// Moves to the first entry at or after `target`, without making the keys on the way. Returns
    /// where the last entry that it passed ends, and how much of `target` that one's key shares.
    pub fn skip_to(&mut self, target: &[u8]) -> Result<(usize, usize)> {
        let (mut end, mut matched) = (self.value.end, shared_bytes(&self.key, target));
        if self.key.is_empty() || self.key.get(matched) >= target.get(matched) {
            return Ok((0, 0));
        }
        while end < self.bytes.len() {
            let (shared, suffix, value) = self.parse(end).ok_or_else(unreadable)?;
            // A key that shares more with the one before it also shares what made that one smaller.
            if shared <= matched {
                let (suffix, rest) = (&self.bytes[suffix], &target[shared..]);
                let more = shared_bytes(suffix, rest);
                if suffix.get(more) >= rest.get(more) {
                    break;
                }
                matched = shared + more;
            }
            end = value.end;
        }
        target[..matched].clone_into(&mut self.key);
        self.value = end..end;
        self.advance().map(|()| (end, matched))
    }

    /// Of the entry at `start`: how much of its key is shared, and where the rest and its value are.
    fn parse(&self, start: usize) -> Option<(usize, Range<usize>, Range<usize>)> {
        let (lengths, _) = self.bytes.get(start..)?.split_first_chunk::<LENGTHS_BYTES>()?;
        let length = |at: usize| usize::from(u16::from_le_bytes([lengths[at], lengths[at + 1]]));
        let (suffix, value) = (start + LENGTHS_BYTES, start + LENGTHS_BYTES + length(2));
        let end = value + length(4);
        (end <= self.bytes.len()).then(|| (length(0), suffix..value, value..end))
    }
}

pub(super) fn append(page: &mut Vec<u8>, last_key: &[u8], key: &[u8], value: &[u8]) {
    let shared = shared_bytes(last_key, key);
    for length in [shared, key.len() - shared, value.len()] {
        page.extend_from_slice(&(length as u16).to_le_bytes());
    }
    page.extend_from_slice(&key[shared..]);
    page.extend_from_slice(value);
}

fn shared_bytes(a: &[u8], b: &[u8]) -> usize {
    a.iter().zip(b).take_while(|(a, b)| a == b).count()
}
