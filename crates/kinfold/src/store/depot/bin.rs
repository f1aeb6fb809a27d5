//! An open bin: its head in memory, and the leaves that hold the rest of a large one.
//!
//! A leaf is a [page](crate::store::page) of rows, and no row of the head lies between its first key and its last. So
//! a change there first takes the whole leaf back into the head. The head's first layer starts with
//! the list of leaves.

mod salvaging;
mod sealing;

use bytes::Bytes;
use kinfold_core::{Bin, DiskError, KeyRange, Row, Store, Visitor};
use smallvec::SmallVec;

use super::head::Head;
use super::shelf::{Change, Shelf};
use crate::store::page::{malformed, put_bytes, put_number, take_entry, take_number};

const LEAF_BYTES_FULL: usize = 128 << 10;
/// A transfer goes to and fro between the devices' logs, so one leaf of each stays in memory, up to this many.
const LEAVES_READ_MAX: usize = 8;
/// About what the two lengths of a row take in a leaf.
const LENGTHS_BYTES: usize = 4;
/// Most layers are smaller.
const LAYER_BYTES_USUAL: usize = 1000;
/// Keys that agree in this many bytes are of one table.
const TABLE_BYTES: usize = 6;

pub(crate) struct OpenBin<S: Shelf> {
    shelf: S,
    bin: Bin,
    head: Head,
    /// The length of each of the head's layers on disk.
    layer_bytes: Vec<usize>,
    leaves: Vec<Leaf>,
    /// The leaves that were read last, oldest first, each with its place on disk.
    leaves_read: Vec<(u32, Bytes)>,
    /// The keys and values of all rows: now, and at the last commit.
    held_bytes: u64,
    committed_bytes: u64,
    is_changed: bool,
    /// Whether the leaves are no longer those that the first layer lists.
    has_new_leaves: bool,
}

struct Leaf {
    first: LeafKey,
    last: LeafKey,
    held_bytes: u64,
    /// Which of the last commit's leaves it is, unless it is new.
    place: Option<u32>,
    /// Its rows, while it is new.
    page: Vec<u8>,
}

/// The keys of facts and statements fit in place, so a long list opens with no allocation for each.
type LeafKey = SmallVec<[u8; 24]>;

impl Leaf {
    fn new((first, last): (&[u8], &[u8]), held_bytes: u64, page: Vec<u8>) -> Self {
        let [first, last] = [first, last].map(LeafKey::from_slice);
        Self { first, last, held_bytes, place: None, page }
    }

    fn ends_like(&self, page: &[u8]) -> bool {
        rows_of(page).last().is_some_and(|(key, _)| *key == *self.last)
    }

    fn placed(&self) -> Option<(u32, u64)> {
        Some((self.place?, self.held_bytes))
    }
}

impl<S: Shelf> OpenBin<S> {
    /// The bin whose last commit left it with `held_bytes` and a head of these `layers`.
    pub fn open(
        shelf: S,
        bin: Bin,
        held_bytes: u64,
        layers: &[impl AsRef<[u8]>],
    ) -> Result<Self, DiskError> {
        let layer_bytes = Vec::from_iter(layers.iter().map(|layer| layer.as_ref().len()));
        let (mut head, mut leaves) =
            (Head::with_room(layer_bytes.iter().sum()), Vec::<Leaf>::new());
        for (index, layer) in layers.iter().map(AsRef::as_ref).enumerate() {
            let mut rest = layer;
            if index == 0 {
                leaves = take_list(&mut rest).ok_or_else(malformed)?;
            }
            let start = layer.len() - rest.len();
            head.add_layer(layer, start).ok_or_else(malformed)?;
        }
        number(&mut leaves);
        Ok(Self {
            shelf,
            bin,
            head,
            layer_bytes,
            leaves,
            leaves_read: Vec::new(),
            held_bytes,
            committed_bytes: held_bytes,
            is_changed: false,
            has_new_leaves: false,
        })
    }

    /// The first leaf that does not end before `key`.
    fn leaf_from(&self, key: &[u8]) -> usize {
        self.leaves.partition_point(|leaf| &leaf.last[..] < key)
    }

    fn read_leaf(&mut self, index: usize, may_wait: bool) -> Result<Option<Bytes>, DiskError> {
        let Some(place) = self.leaves[index].place else {
            return Ok(Some(Bytes::copy_from_slice(&self.leaves[index].page)));
        };
        if let Some((_, page)) = self.leaves_read.iter().find(|(read, _)| *read == place) {
            return Ok(Some(page.clone()));
        }
        let series = series_of(self.bin, &self.leaves[index].first);
        self.leaves_read
            .retain(|(_, page)| rows_of(page).take(1).all(|(key, _)| !key.starts_with(series)));
        self.leaves_read.drain(..self.leaves_read.len().saturating_sub(LEAVES_READ_MAX - 1));
        let log = self.bin.log_of(&self.leaves[index].first);
        let later = self.leaves[index + 1..]
            .iter()
            .take_while(|leaf| log.is_some_and(|log| leaf.first.starts_with(log)))
            .filter_map(Leaf::placed);
        let page = match may_wait {
            true => Some(self.shelf.read_leaf(place, later)?),
            false => self.shelf.leaf_at_hand(place),
        };
        if page.as_ref().is_some_and(|page| !self.leaves[index].ends_like(page)) {
            return Err(malformed());
        }
        self.leaves_read.extend(page.clone().map(|page| (place, page)));
        Ok(page)
    }

    /// Returns false if it has stopped at a leaf that is not at hand.
    fn walk(
        &mut self,
        (from, to): (&[u8], &[u8]),
        may_wait: bool,
        visit: &mut Visitor,
    ) -> Result<bool, DiskError> {
        let first = self.leaf_from(from);
        for index in first.. {
            let leaf = self.leaves.get(index).filter(|leaf| &leaf.first[..] < to && from < to);
            let start = if index == first { from } else { &self.leaves[index - 1].last };
            let end = leaf.map_or(to, |leaf| &leaf.first);
            let mut rows = self.head.rows(start).take_while(|(key, _)| *key < end);
            if !rows.all(|(key, value)| visit(key, value)) || leaf.is_none() {
                break;
            }
            drop(rows);
            let Some(page) = self.read_leaf(index, may_wait)? else { return Ok(false) };
            let rows = rows_of(&page).skip_while(|(key, _)| *key < from);
            if !rows.take_while(|(key, _)| *key < to).all(|(key, value)| visit(key, value)) {
                break;
            }
            // A leaf that was read through has been sent, and would only push heads out of the cache.
            let Leaf { last, place, .. } = &self.leaves[index];
            self.leaves_read.retain(|(read, _)| Some(*read) != *place || to <= &last[..]);
        }
        Ok(true)
    }

    /// Moves a leaf's rows into the head.
    fn take_leaf(&mut self, index: usize) -> Result<(), DiskError> {
        for (key, value) in rows_of(&self.read_leaf(index, true)?.ok_or_else(malformed)?) {
            self.head.set(key, Some(value));
        }
        self.leaves.remove(index);
        (self.is_changed, self.has_new_leaves) = (true, true);
        Ok(())
    }

    /// Returns its keys.
    fn drop_leaf(&mut self, index: usize) -> KeyRange {
        let leaf = self.leaves.remove(index);
        self.hold(self.held_bytes - leaf.held_bytes);
        (self.is_changed, self.has_new_leaves) = (true, true);
        leaf.first.to_vec()..=leaf.last.to_vec()
    }

    fn set(&mut self, key: &[u8], value: Option<&[u8]>) {
        let row_bytes = |bytes: Option<usize>| bytes.map_or(0, |bytes| (key.len() + bytes) as u64);
        let before = row_bytes(self.head.set(key, value));
        self.hold(self.held_bytes + row_bytes(value.map(<[u8]>::len)) - before);
        self.is_changed = true;
    }

    fn hold(&mut self, held_bytes: u64) {
        self.shelf.count(std::mem::replace(&mut self.held_bytes, held_bytes), held_bytes);
    }

    /// The keys and values of the head's rows.
    fn head_bytes(&self) -> usize {
        (self.held_bytes - self.leaves.iter().map(|leaf| leaf.held_bytes).sum::<u64>()) as usize
    }

    /// How many layers the next commit leaves as they are.
    fn layers_to_keep(&self) -> usize {
        let (layers, head_bytes) = (&self.layer_bytes, self.head_bytes());
        let is_mostly_gone =
            layers.iter().sum::<usize>() > 2 * head_bytes + 64 * self.leaves.len() + 4096;
        if self.has_new_leaves || is_mostly_gone { 0 } else { self.shelf.layers_to_keep(layers) }
    }

    /// The layer that goes on top of the first `kept`.
    fn write_layer(&mut self, kept: usize) -> Vec<u8> {
        let mut layer = Vec::with_capacity(LAYER_BYTES_USUAL);
        if kept == 0 {
            layer.reserve(self.head_bytes() * 9 / 8);
            put_list(&mut layer, &self.leaves);
        }
        self.head.write_layer(kept, &mut layer);
        self.layer_bytes.splice(kept.., [layer.len()]);
        layer
    }
}

impl<S: Shelf> Store for OpenBin<S> {
    fn get(&mut self, key: &[u8]) -> Result<Option<Vec<u8>>, DiskError> {
        if self.leaves.get(self.leaf_from(key)).is_none_or(|leaf| key < &leaf.first[..]) {
            return Ok(self.head.get(key).map(Vec::from));
        }
        Ok(self.scan(key, &[key, &[0]].concat(), 1)?.pop().map(|(_, value)| value))
    }

    fn scan(&mut self, from: &[u8], to: &[u8], count: usize) -> Result<Vec<Row>, DiskError> {
        crate::store::scan(self, from, to, count)
    }

    fn visit(&mut self, from: &[u8], to: &[u8], visit: &mut Visitor) -> Result<(), DiskError> {
        self.walk((from, to), true, visit).map(drop)
    }

    fn visit_at_hand(
        &mut self,
        from: &[u8],
        to: &[u8],
        visit: &mut Visitor,
    ) -> Result<bool, DiskError> {
        self.walk((from, to), false, visit)
    }

    fn is_resident(&self) -> bool {
        self.leaves.is_empty()
    }

    fn memory_bytes(&self) -> usize {
        let listed = |leaf: &Leaf| size_of::<Leaf>() + leaf.page.len();
        let read = self.leaves_read.iter().map(|(_, page)| page.len()).sum::<usize>();
        size_of::<Self>()
            + self.head.memory_bytes()
            + self.shelf.memory_bytes()
            + self.leaves.iter().map(listed).sum::<usize>()
            + read
    }

    fn put(&mut self, key: &[u8], value: &[u8]) -> Result<(), DiskError> {
        let index = self.leaf_from(key);
        if self.leaves.get(index).is_some_and(|leaf| &leaf.first[..] <= key) {
            self.take_leaf(index)?;
        }
        if value.len() < LEAF_BYTES_FULL
            || self.bin.log_of(key).is_none()
            || self.head.get(key).is_some()
        {
            self.set(key, Some(value));
            return Ok(());
        }
        // The next commit would only copy it out of the head again.
        let held_bytes = (key.len() + value.len()) as u64;
        let mut page = Vec::with_capacity(held_bytes as usize + LENGTHS_BYTES);
        [key, value].iter().for_each(|bytes| put_bytes(&mut page, bytes));
        self.leaves.insert(index, Leaf::new((key, key), held_bytes, page));
        self.hold(self.held_bytes + held_bytes);
        (self.is_changed, self.has_new_leaves) = (true, true);
        Ok(())
    }

    fn delete(&mut self, from: &[u8], to: &[u8]) -> Result<(), DiskError> {
        let index = self.leaf_from(from);
        while let Some(leaf) =
            self.leaves.get(index).filter(|leaf| &leaf.first[..] < to && from < to)
        {
            if from <= &leaf.first[..] && &leaf.last[..] < to {
                self.drop_leaf(index);
            } else {
                self.take_leaf(index)?;
            }
        }
        let rows = self.head.rows(from).take_while(|(key, _)| *key < to);
        Vec::from_iter(rows.map(|(key, _)| key.to_vec()))
            .iter()
            .for_each(|key| self.set(key, None));
        Ok(())
    }

    fn commit(&mut self) -> Result<(), DiskError> {
        if !std::mem::take(&mut self.is_changed) {
            return self.shelf.commit(None);
        }
        if self.seal() {
            self.join_leaves();
        }
        let new = self.leaves.iter_mut().filter(|leaf| leaf.place.is_none());
        let mut pieces = Vec::from_iter(new.map(|leaf| std::mem::take(&mut leaf.page)));
        let mut layer = self.write_layer(self.layers_to_keep());
        while let Some(kept) = self.shelf.fewer_layers(&self.layer_bytes, self.held_bytes) {
            layer = self.write_layer(kept);
        }
        let kept = (self.layer_bytes.len() - 1) as u8;
        pieces.push(layer);
        let leaves = std::mem::take(&mut self.has_new_leaves)
            .then(|| self.leaves.iter().map(|leaf| leaf.place).collect());
        if leaves.is_some() {
            number(&mut self.leaves);
            self.leaves_read.clear();
        }
        let is_empty = self.leaves.is_empty() && self.head.rows(&[]).next().is_none();
        let pieces = if is_empty { Vec::new() } else { pieces };
        // The row is alone in its table, so it never goes to a leaf.
        let digest = self.head.get(&Bin::DIGEST_KEY).and_then(|row| row.try_into().ok());
        let held_bytes = self.held_bytes;
        self.shelf.commit(Some(Change { held_bytes, digest, leaves, kept, pieces }))?;
        if is_empty {
            (self.head, self.layer_bytes) = Default::default();
        }
        self.committed_bytes = self.held_bytes;
        Ok(())
    }

    /// Drops the leaves that cannot be read. It cannot undo a write, so call it first.
    fn salvage(&mut self) -> Result<Option<Vec<KeyRange>>, DiskError> {
        if self.is_changed {
            return Err(DiskError::Failed("a mailbox with changes cannot be salvaged".into()));
        }
        let lost = Vec::from_iter(self.drop_bad_leaves()?.into_iter().map(|(_, keys)| keys));
        Ok((!lost.is_empty()).then_some(lost))
    }
}

impl<S: Shelf> Drop for OpenBin<S> {
    fn drop(&mut self) {
        self.hold(self.committed_bytes);
    }
}

/// How the keys begin that may share a leaf with `key`: those of its log, or else of its table.
fn series_of(bin: Bin, key: &[u8]) -> &[u8] {
    bin.log_of(key).or(key.get(..TABLE_BYTES)).unwrap_or(key)
}

fn put_list(out: &mut Vec<u8>, leaves: &[Leaf]) {
    put_number(out, leaves.len());
    for leaf in leaves {
        [&leaf.first, &leaf.last].iter().for_each(|key| put_bytes(out, key));
        put_number(out, leaf.held_bytes as usize);
    }
}

fn take_list(bytes: &mut &[u8]) -> Option<Vec<Leaf>> {
    let count = take_number(bytes)?;
    // A leaf takes three bytes at least.
    let mut leaves = Vec::with_capacity(count.min(bytes.len() / 3));
    for _ in 0..count {
        leaves.push(Leaf::new(take_entry(bytes)?, take_number(bytes)? as u64, Vec::new()));
    }
    Some(leaves)
}

fn rows_of(mut leaf: &[u8]) -> impl Iterator<Item = (&[u8], &[u8])> {
    std::iter::from_fn(move || take_entry(&mut leaf))
}

fn number(leaves: &mut [Leaf]) {
    (0..).zip(leaves).for_each(|(place, leaf)| leaf.place = Some(place));
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_list_of_leaves_has_the_bytes_that_earlier_releases_gave_it() {
        let (long, mut list) = ([7; 130], Vec::new());
        let leaves = [((&b"a"[..], &b"bc"[..]), 5), ((&long[..], &long[..]), 300_000)];
        put_list(&mut list, &leaves.map(|(keys, bytes)| Leaf::new(keys, bytes, Vec::new())));
        assert_eq!(list, crate::store::page::encode(&&leaves[..]));
        let read = take_list(&mut &list[..]).unwrap();
        assert!(read.iter().map(|it| ((&it.first[..], &it.last[..]), it.held_bytes)).eq(leaves));
    }
}
