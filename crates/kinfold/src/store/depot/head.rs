//! A bin's newest and smallest rows, which are all in memory while it is open.
//!
//! On disk they are a few *layers*, each with the changes since the one before. A change is a key,
//! and then [`DELETED`], or [`WHOLE`] and a value, or [`PATCHED`] and a patch. A patched row is named
//! by just enough of its key: it is the first row from there on.

use std::ops::Range;

use crate::store::changes::{DELETED, PATCHED, WHOLE};
use crate::store::page::{put_bytes, put_number, take_bytes, take_number};
use crate::store::patch;

/// About what a mailbox's summary takes in all its layers.
const ROOM_BYTES: usize = 4 << 10;

#[derive(Default)]
pub(super) struct Head {
    /// The layers as they were read, and then every key and value since.
    bytes: Vec<u8>,
    /// By key, and for each key the newest first.
    versions: Vec<Version>,
    /// How many layers are on disk. Changes since then belong to the next.
    layers: usize,
}

/// What one layer says about one row.
#[derive(Clone)]
struct Version {
    key: Range<u32>,
    /// The [`start_of`] its key, which spares a search most looks at bytes that no cache holds.
    start: [u64; 2],
    value: Option<Range<u32>>,
    layer: u8,
}

impl Head {
    /// An empty one for layers of this size, their patched rows and a few changes.
    pub fn with_room(layer_bytes: usize) -> Self {
        let (bytes, versions) = (layer_bytes + layer_bytes.min(ROOM_BYTES), layer_bytes.min(32));
        Self { bytes: Vec::with_capacity(bytes), versions: Vec::with_capacity(versions), layers: 0 }
    }

    /// Adds the next layer, whose changes start at `start`. `None` if it is malformed.
    pub fn add_layer(&mut self, layer: &[u8], start: usize) -> Option<()> {
        let (mut at, end) = (self.bytes.len() + start, self.bytes.len() + layer.len());
        self.keep(layer);
        while at < end {
            let mut rest = &self.bytes[at..end];
            let place = |bytes: &[u8], rest: &[u8]| {
                ((end - rest.len() - bytes.len()) as u32)..(end - rest.len()) as u32
            };
            let key = place(take_bytes(&mut rest)?, rest);
            let kind = take_number(&mut rest)?;
            let value =
                if kind == DELETED { None } else { Some(place(take_bytes(&mut rest)?, rest)) };
            at = end - rest.len();
            let (index, start) = (self.find(self.at(&key)), start_of(self.at(&key)));
            let mut version = Version { key, start, value, layer: 0 };
            if kind == PATCHED {
                let old = self.versions.get(index)?.clone();
                let value = patch::apply(self.at(&old.value?), self.at(&version.value?))?;
                version = Version { value: Some(self.keep(&value)), ..old };
            }
            self.versions.insert(index, Version { layer: self.layers as u8, ..version });
        }
        self.layers += 1;
        Some(())
    }

    pub fn get(&self, key: &[u8]) -> Option<&[u8]> {
        let newest = self.versions.get(self.find(key)).filter(|it| self.at(&it.key) == key)?;
        Some(self.at(newest.value.as_ref()?))
    }

    /// The rows from `from` on, in order.
    pub fn rows(&self, from: &[u8]) -> impl Iterator<Item = (&[u8], &[u8])> {
        self.by_key(self.find(from)).filter_map(|versions| {
            Some((self.at(&versions[0].key), self.at(versions[0].value.as_ref()?)))
        })
    }

    /// Puts or deletes a row, and returns the length of the value that it had.
    pub fn set(&mut self, key: &[u8], value: Option<&[u8]>) -> Option<usize> {
        let (index, start, layer) = (self.find(key), start_of(key), self.layers as u8);
        let old = self.versions.get(index).filter(|old| self.at(&old.key) == key).cloned();
        let key = old.as_ref().map_or_else(|| self.keep(key), |old| old.key.clone());
        let version = Version { key, start, value: value.map(|value| self.keep(value)), layer };
        match old.as_ref().is_some_and(|old| old.layer == layer) {
            true => self.versions[index] = version,
            false => {
                // Doubling would leave most of that room unused for good.
                if self.versions.len() == self.versions.capacity() {
                    self.versions.reserve_exact(4 + self.versions.len() / 4);
                }
                self.versions.insert(index, version);
            }
        }
        old?.value.map(|value| value.len())
    }

    /// Drops the rows from `first` to `last` without a trace, so the next layer must keep no other.
    pub fn remove(&mut self, first: &[u8], last: &[u8]) {
        let start = self.find(first);
        let count = self.versions[start..].partition_point(|it| self.at(&it.key) <= last);
        self.versions.drain(start..start + count);
    }

    /// Appends to `out` one layer that takes the place of the changes since, and of all layers but
    /// the first `kept`.
    pub fn write_layer(&mut self, kept: usize, out: &mut Vec<u8>) {
        // The versions that stay move down to `end`, over those that have been read.
        let (mut at, mut end, mut patch) = (0, 0_usize, Vec::new());
        while let Some(all) = { self.by_key(at).next() } {
            let newer = all.iter().take_while(|it| usize::from(it.layer) >= kept).count();
            let (old, older) =
                (all.get(newer).and_then(|it| it.value.as_ref()), at + newer..at + all.len());
            if newer > 0 && (all[0].value.is_some() || old.is_some()) {
                let before = end.checked_sub(1).map(|last| self.at(&self.versions[last].key));
                self.write_change(&all[0], old, before, (&mut patch, out));
                self.versions[end] = Version { layer: kept as u8, ..all[0].clone() };
                end += 1;
            }
            if end < older.start {
                older.clone().zip(end..).for_each(|(from, to)| self.versions.swap(from, to));
            }
            (at, end) = (older.end, end + older.len());
        }
        self.versions.truncate(end);
        self.versions.shrink_to(2 * end);
        self.layers = kept + 1;
        self.drop_garbage();
    }

    pub fn memory_bytes(&self) -> usize {
        self.bytes.capacity() + self.versions.capacity() * size_of::<Version>()
    }

    fn write_change(
        &self,
        new: &Version,
        old: Option<&Range<u32>>,
        key_before: Option<&[u8]>,
        (patch, out): (&mut Vec<u8>, &mut Vec<u8>),
    ) {
        let (key, value) = (self.at(&new.key), new.value.as_ref().map(|value| self.at(value)));
        let is_patched =
            old.zip(value).is_some_and(|(old, value)| patch::make_into(patch, self.at(old), value));
        let (key, kind, value) = match (is_patched, value) {
            (true, _) => {
                let enough = key_before.map_or(0, |before| patch::common_bytes(before, key) + 1);
                (&key[..enough], PATCHED, Some(&patch[..]))
            }
            (false, Some(_)) => (key, WHOLE, value),
            (false, None) => (key, DELETED, None),
        };
        put_bytes(out, key);
        put_number(out, kind);
        value.into_iter().for_each(|value| put_bytes(out, value));
    }

    /// Frees the bytes that no version names, once they are the greater part.
    fn drop_garbage(&mut self) {
        let used = |it: &Version| it.key.len() + it.value.as_ref().map_or(0, Range::len);
        let used_bytes: usize = self.versions.iter().map(used).sum();
        if self.bytes.len() > 2 * used_bytes {
            let old = std::mem::replace(&mut self.bytes, Vec::with_capacity(used_bytes));
            let mut versions = std::mem::take(&mut self.versions);
            for place in versions.iter_mut().flat_map(|it| it.value.iter_mut().chain([&mut it.key]))
            {
                *place = self.keep(&old[place.start as usize..place.end as usize]);
            }
            self.versions = versions;
        }
    }

    fn by_key(&self, from: usize) -> impl Iterator<Item = &[Version]> {
        self.versions[from..].chunk_by(|one, next| {
            one.layer > next.layer
                && one.start == next.start
                && self.at(&one.key) == self.at(&next.key)
        })
    }

    /// The place of the first version whose key is not below `key`.
    fn find(&self, key: &[u8]) -> usize {
        let start = start_of(key);
        let is_below =
            |it: &Version| it.start < start || (it.start == start && self.at(&it.key) < key);
        match self.versions.last() {
            Some(last) if is_below(last) => self.versions.len(),
            _ => self.versions.partition_point(is_below),
        }
    }

    fn at(&self, place: &Range<u32>) -> &[u8] {
        &self.bytes[place.start as usize..place.end as usize]
    }

    fn keep(&mut self, bytes: &[u8]) -> Range<u32> {
        // Doubling would nearly double the memory of a mailbox that has just been read.
        if self.bytes.capacity() - self.bytes.len() < bytes.len() {
            self.bytes.reserve_exact(bytes.len() + self.bytes.len() / 4);
        }
        self.bytes.extend_from_slice(bytes);
        (self.bytes.len() - bytes.len()) as u32..self.bytes.len() as u32
    }
}

/// The first 16 bytes of a key, as numbers. A greater key never has smaller ones. Statements agree in their first 13.
fn start_of(key: &[u8]) -> [u64; 2] {
    let number = |bytes: &[u8]| match bytes.first_chunk() {
        Some(first) => u64::from_be_bytes(*first),
        None => bytes.iter().rfold(0, |rest, byte| rest >> 8 | u64::from(*byte) << 56),
    };
    [number(key), number(key.get(8..).unwrap_or_default())]
}
