//! A page of the tree: entries in the order of their keys.
//!
//! An entry is a key and a value, each after its length as a varint. A leaf's entries are rows. An
//! inner page has one for each child: its first key, and then its last key and its address.

use kinfold_core::DiskError;
pub(crate) use kinfold_core::patch::{put_bytes, put_number, take_bytes, take_number};
use serde::Serialize;

use super::blocks::Address;

const ENTRIES_USUAL: usize = 48;

pub(super) struct Page {
    bytes: Vec<u8>,
    /// Where each entry starts.
    starts: Vec<u32>,
}

/// A page as its parent names it.
pub(super) struct Child<'a> {
    pub first: &'a [u8],
    pub last: &'a [u8],
    pub address: Address,
    /// How many levels lie below it: 0 for a leaf.
    pub height: u8,
}

impl Page {
    pub fn parse(bytes: Vec<u8>) -> Result<Self, DiskError> {
        let (mut starts, mut rest) = (Vec::with_capacity(ENTRIES_USUAL), &bytes[..]);
        while !rest.is_empty() {
            starts.push((bytes.len() - rest.len()) as u32);
            take_entry(&mut rest).ok_or_else(malformed)?;
        }
        Ok(Self { bytes, starts })
    }

    /// What it takes in memory.
    pub fn weight_bytes(&self) -> usize {
        self.bytes.len() + 4 * self.starts.capacity()
    }

    /// The entries from the last one whose key is not above `key`.
    pub fn entries_near(&self, key: &[u8]) -> impl Iterator<Item = (&[u8], &[u8])> {
        let key_at = |start: u32| take_bytes(&mut &self.bytes[start as usize..]);
        let index = self.starts.partition_point(|start| key_at(*start) <= Some(key));
        let start = index.checked_sub(1).map_or(0, |index| self.starts[index]);
        let mut rest = &self.bytes[start as usize..];
        std::iter::from_fn(move || take_entry(&mut rest))
    }

    /// The same of an inner page, which has `height`.
    pub fn children_near(
        &self,
        key: &[u8],
        height: u8,
    ) -> impl Iterator<Item = Result<Child<'_>, DiskError>> {
        self.entries_near(key).map(move |(first, value)| Child::decode(first, value, height - 1))
    }
}

impl<'a> Child<'a> {
    /// The top page, below which any key may lie.
    pub fn root((address, height): (Address, u8)) -> Self {
        Self { first: &[], last: &[u8::MAX; super::KEY_BYTES_MAX], address, height }
    }

    pub fn decode(first: &'a [u8], value: &'a [u8], height: u8) -> Result<Self, DiskError> {
        let (last, address) = postcard::from_bytes(value).map_err(|_| malformed())?;
        Ok(Self { first, last, address, height })
    }

    /// The value of its entry in its parent.
    pub fn value(&self) -> Vec<u8> {
        encode(&(self.last, &self.address))
    }
}

pub(crate) fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_extend(value, Vec::new()).unwrap_or_default()
}

pub(super) fn take_entry<'a>(rest: &mut &'a [u8]) -> Option<(&'a [u8], &'a [u8])> {
    Some((take_bytes(rest)?, take_bytes(rest)?))
}

pub(super) fn malformed() -> DiskError {
    DiskError::Damaged("a page of the store cannot be decoded".into())
}
