//! An ordered map of small entries, packed into pages so that the store has a row for about thirty
//! of them. Entries are added and replaced, and never removed.
//!
//! A page is a row named by its last key, or by [`END`] if it is the last, so one lookup finds any
//! key. Each of its entries gives how much of the key before it is shared, the rest, and the value.

use std::cmp::Reverse;
use std::ops::Range;

use crate::Result;
use crate::limits::{INDEX_BATCH_BYTES, INDEX_SPILLS_MAX};
use crate::rows::{Dirty, RowKey, Rows, unreadable};

/// Sorts after every key.
const END: &[u8] = &[u8::MAX];
/// An entry starts with three lengths of two bytes.
const LENGTHS_BYTES: usize = 6;
/// Two pages then fit in 4 KiB of the disk. A save rewrites one, and a read copies one.
const PAGE_BYTES_FULL: usize = 1900;
/// A spill is only read from end to end, so its pages can be large.
const SPILL_PAGE_BYTES_FULL: usize = 64 << 10;

/// A place among the entries of the map under one prefix. It only moves forward.
pub(crate) struct Cursor {
    table: RowKey,
    /// The name of the page, or empty before the first.
    bound: Vec<u8>,
    page: Reader,
}

/// Entries on their way into a map. Adding them one by one would rewrite a page for each.
///
/// So they are sorted in batches, full batches are spilled to the store, and all are merged into
/// the map in one pass. Until then the map is as it was, and no read ever looks at a spill.
pub(crate) struct Loader {
    table: RowKey,
    scratch: RowKey,
    spills: Vec<Cursor>,
    bytes: Vec<u8>,
    /// Where in `bytes` each entry's key starts, its value starts, and it ends.
    entries: Vec<[u32; 3]>,
}

/// A spill or the batch in memory, after how many are newer.
type Source = Box<(usize, Cursor)>;

/// Reads a page.
#[derive(Default)]
struct Reader {
    bytes: Vec<u8>,
    /// That of the current entry, or empty past the last.
    key: Vec<u8>,
    value: Range<usize>,
}

/// Writes entries, in order, into one page or as many as they need.
struct Writer {
    table: RowKey,
    full_bytes: usize,
    bytes: Vec<u8>,
    /// The last key. After entries that were copied, only a start of it.
    last_key: Vec<u8>,
}

impl Cursor {
    pub fn new(table: RowKey) -> Self {
        Self { table, bound: Vec::new(), page: Reader::default() }
    }

    /// Moves to the first entry at or after `from`, and returns its key and value.
    pub fn seek(&mut self, rows: &mut Rows, from: &[u8]) -> Result<Option<(&[u8], &[u8])>> {
        if self.bound.is_empty() || (*self.bound < *from && self.bound != END) {
            self.load(rows, self.table.join(from))?;
        }
        self.page.skip_to(from)?;
        Ok(self.entry())
    }

    /// Moves on by one entry. It must have been at one.
    pub fn next(&mut self, rows: &mut Rows) -> Result<Option<(&[u8], &[u8])>> {
        self.page.advance()?;
        if self.entry().is_none() && self.bound != END {
            self.load(rows, self.table.join(&self.bound).next())?;
        }
        Ok(self.entry())
    }

    pub fn entry(&self) -> Option<(&[u8], &[u8])> {
        self.page.entry()
    }

    fn load(&mut self, rows: &mut Rows, from: RowKey) -> Result<()> {
        let found = rows.first_bytes(&from, &self.table.join(END).next())?;
        self.bound = found.as_ref().map_or(END, |(row, _)| row.after(&self.table)).to_vec();
        self.page = Reader::new(found.map(|(_, page)| page).unwrap_or_default())?;
        Ok(())
    }
}

impl Loader {
    /// Spills go under `scratch`.
    pub fn new(table: RowKey, scratch: RowKey) -> Self {
        Self { table, scratch, spills: Vec::new(), bytes: Vec::new(), entries: Vec::new() }
    }

    /// `key` is not empty and does not start with 255. It and `value` are each under 64 KiB.
    pub fn add(&mut self, rows: &mut Rows, key: &[u8], value: &[u8]) -> Result<()> {
        let (start, middle) = (self.bytes.len(), self.bytes.len() + key.len());
        self.bytes.extend_from_slice(key);
        self.bytes.extend_from_slice(value);
        self.entries.push([start, middle, self.bytes.len()].map(|offset| offset as u32));
        if self.bytes.len() < INDEX_BATCH_BYTES { Ok(()) } else { self.spill(rows) }
    }

    /// Whether it is time to merge. Each further spill would take more memory.
    pub fn is_full(&self) -> bool {
        self.spills.len() >= INDEX_SPILLS_MAX
    }

    /// Puts all that was added into the map. Only the pages that get an entry are read and written.
    /// `replaced` gets the key and value of each entry that a later one replaces.
    pub fn merge(
        &mut self,
        rows: &mut Rows,
        mut replaced: impl FnMut(&mut Rows, &[u8], &[u8]) -> Result<()>,
    ) -> Result<()> {
        let (spilled, mut batch, mut last_key) = (!self.spills.is_empty(), Vec::new(), &[][..]);
        for (key, value) in sorted(&self.bytes, &mut self.entries) {
            append(&mut batch, std::mem::replace(&mut last_key, key), key, value);
        }
        self.bytes.clear();
        let batch =
            Cursor { table: self.scratch.clone(), bound: END.to_vec(), page: Reader::new(batch)? };
        let newest_first = [batch].into_iter().chain(self.spills.drain(..).rev());
        let mut sources: Vec<_> = newest_first.enumerate().map(Box::new).collect();
        sources.retain(|source| source.1.entry().is_some());
        sources.sort_by(|a, b| rank(a).cmp(&rank(b)));

        let mut old = Cursor::new(self.table.clone());
        let mut writer = Writer::new(self.table.clone(), PAGE_BYTES_FULL);
        while let Some(first) = sources.first() {
            old.load(rows, self.table.join(&first.1.page.key))?;
            while let Some((key, value)) = sources.first().and_then(|first| first.1.entry())
                && (key <= &*old.bound || old.bound == END)
            {
                writer.copy(rows, &mut old.page, key)?;
                if let Some((_, value)) = old.page.entry().filter(|(held, _)| *held == key) {
                    replaced(rows, key, value)?;
                    old.page.advance()?;
                }
                if writer.last_key == key {
                    replaced(rows, key, value)?;
                } else {
                    writer.push(rows, key, value)?;
                }
                advance_first(rows, &mut sources)?;
            }
            writer.copy(rows, &mut old.page, END)?;
            writer.finish(rows, &old.bound)?;
        }
        if spilled { self.delete_spills(rows) } else { Ok(()) }
    }

    fn delete_spills(&self, rows: &mut Rows) -> Result<()> {
        rows.delete_range(&self.scratch, &self.scratch.clone().end())
    }

    fn spill(&mut self, rows: &mut Rows) -> Result<()> {
        // Spills mean nothing after a crash, so they are no reason to sync.
        let dirty = if rows.dirty == Dirty::Yes { Dirty::Yes } else { Dirty::Hearsay };
        if self.spills.is_empty() {
            // A crash may have left some.
            self.delete_spills(rows)?;
        }
        let table = self.scratch.clone().index(self.spills.len());
        let mut writer = Writer::new(table.clone(), SPILL_PAGE_BYTES_FULL);
        for (key, value) in sorted(&self.bytes, &mut self.entries) {
            writer.push(rows, key, value)?;
        }
        self.bytes.clear();
        writer.finish(rows, END)?;
        rows.dirty = dirty;
        let mut cursor = Cursor::new(table);
        cursor.seek(rows, &[])?;
        self.spills.push(cursor);
        Ok(())
    }
}

impl Reader {
    fn new(bytes: Vec<u8>) -> Result<Self> {
        let mut reader = Self { bytes, key: Vec::with_capacity(128), value: 0..0 };
        reader.advance().map(|()| reader)
    }

    fn entry(&self) -> Option<(&[u8], &[u8])> {
        (!self.key.is_empty()).then(|| (&*self.key, &self.bytes[self.value.clone()]))
    }

    fn advance(&mut self) -> Result<()> {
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
    fn skip_to(&mut self, target: &[u8]) -> Result<(usize, usize)> {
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

impl Writer {
    fn new(table: RowKey, full_bytes: usize) -> Self {
        Self { table, full_bytes, bytes: Vec::new(), last_key: Vec::new() }
    }

    fn push(&mut self, rows: &mut Rows, key: &[u8], value: &[u8]) -> Result<()> {
        self.cut_full_pages(rows)?;
        append(&mut self.bytes, &self.last_key, key, value);
        key.clone_into(&mut self.last_key);
        Ok(())
    }

    /// Takes the entries of `page` that come before `until`.
    fn copy(&mut self, rows: &mut Rows, page: &mut Reader, until: &[u8]) -> Result<()> {
        let Some((key, value)) = page.entry().filter(|(key, _)| *key < until) else {
            return Ok(());
        };
        // The first follows another key than it did. The rest can be taken as they are.
        self.push(rows, key, value)?;
        let start = page.value.end;
        let (end, matched) = page.skip_to(until)?;
        self.bytes.extend_from_slice(&page.bytes[start..end]);
        until[..matched].clone_into(&mut self.last_key);
        Ok(())
    }

    /// Writes what is left, with the last page under the name `bound`.
    fn finish(&mut self, rows: &mut Rows, bound: &[u8]) -> Result<()> {
        self.cut_full_pages(rows)?;
        if self.bytes.len() > self.full_bytes {
            self.cut(rows, self.bytes.len() / 2)?;
        }
        rows.put_bytes(&self.table.join(bound), &self.bytes)?;
        self.bytes.clear();
        self.last_key.clear();
        Ok(())
    }

    /// Half a page is always kept back, so that no page comes out nearly empty.
    fn cut_full_pages(&mut self, rows: &mut Rows) -> Result<()> {
        while self.bytes.len() > self.full_bytes * 3 / 2 && self.cut(rows, self.full_bytes)? {}
        Ok(())
    }

    /// Writes the entries up to the one at `offset` as a page, unless that would be all of them.
    fn cut(&mut self, rows: &mut Rows, offset: usize) -> Result<bool> {
        let mut reader = Reader::new(std::mem::take(&mut self.bytes))?;
        while reader.value.end < offset {
            reader.advance()?;
        }
        let (row, end) = (self.table.join(&reader.key), reader.value.end);
        reader.advance()?;
        let Some((key, value)) = reader.entry() else {
            self.bytes = reader.bytes;
            return Ok(false);
        };
        self.bytes.reserve(reader.bytes.len());
        append(&mut self.bytes, &[], key, value);
        self.bytes.extend_from_slice(&reader.bytes[reader.value.end..]);
        rows.put_bytes(&row, &reader.bytes[..end]).map(|()| true)
    }
}

/// Drains `entries` in the order of their keys, and of equal keys the latest first.
fn sorted<'a>(
    bytes: &'a [u8],
    entries: &'a mut Vec<[u32; 3]>,
) -> impl Iterator<Item = (&'a [u8], &'a [u8])> {
    let part = |start: u32, end: u32| &bytes[start as usize..end as usize];
    entries.sort_unstable_by_key(|&[start, middle, _]| (part(start, middle), Reverse(start)));
    entries.drain(..).map(move |[start, middle, end]| (part(start, middle), part(middle, end)))
}

/// Moves the first of `sources` on, and keeps them in the order of their entries.
fn advance_first(rows: &mut Rows, sources: &mut Vec<Source>) -> Result<()> {
    if sources[0].1.next(rows)?.is_none() {
        sources.remove(0);
    } else {
        let passed = sources[1..].partition_point(|other| rank(other) < rank(&sources[0]));
        sources[..=passed].rotate_left(1);
    }
    Ok(())
}

fn rank(source: &Source) -> (&[u8], usize) {
    (&source.1.page.key, source.0)
}

fn append(page: &mut Vec<u8>, last_key: &[u8], key: &[u8], value: &[u8]) {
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

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::prelude::*;

    use super::*;
    use crate::memory::MemoryDisk;
    use crate::rows::Table;

    type Entries = Vec<(Vec<u8>, Vec<u8>)>;

    fn table() -> RowKey {
        RowKey::new(1, Table::Newest)
    }

    /// Loads each batch, and compares the map and what was replaced with a model.
    fn check(batches: &[Entries], probes: &[Vec<u8>]) -> MemoryDisk {
        let disk = MemoryDisk::default();
        let (mut rows, mut model) = (Rows::new(disk.store()), BTreeMap::new());
        for batch in batches {
            let (mut expected, mut found) = (Entries::new(), Entries::new());
            let mut note = |_: &mut Rows, key: &[u8], value: &[u8]| {
                found.push((key.to_vec(), value.to_vec()));
                Ok(())
            };
            let mut loader = Loader::new(table(), RowKey::new(1, Table::Spill));
            for (key, value) in batch {
                loader.add(&mut rows, key, value).unwrap();
                if loader.is_full() {
                    loader.merge(&mut rows, &mut note).unwrap();
                }
                expected
                    .extend(model.insert(key.clone(), value.clone()).map(|old| (key.clone(), old)));
            }
            loader.merge(&mut rows, &mut note).unwrap();
            expected.sort();
            found.sort();
            assert!(found == expected);
        }
        let mut cursor = Cursor::new(table());
        cursor.seek(&mut rows, &[]).unwrap();
        for (key, value) in &model {
            assert!(cursor.entry() == Some((key, value)));
            cursor.next(&mut rows).unwrap();
        }
        assert_eq!(cursor.entry(), None);

        let mut probes: Vec<_> = probes.iter().chain(model.keys().step_by(7)).collect();
        probes.sort();
        let mut forward = Cursor::new(table());
        for probe in probes {
            let expected =
                model.range(probe.clone()..).next().map(|(key, value)| (&**key, &**value));
            assert!(Cursor::new(table()).seek(&mut rows, probe).unwrap() == expected);
            assert!(forward.seek(&mut rows, probe).unwrap() == expected);
        }
        rows.commit().unwrap();
        assert!(disk.snapshot().rows().all(|(key, _)| key[5] == Table::Newest as u8));
        disk
    }

    fn key() -> impl Strategy<Value = Vec<u8>> {
        let part = || prop::collection::vec(prop::sample::select(vec![0, 1, 254]), 1..4);
        let middle = prop_oneof![9 => Just(0), 1 => 0..1100_usize];
        (part(), middle, part())
            .prop_map(|(start, middle, end)| [start, vec![1; middle], end].concat())
    }

    fn value() -> impl Strategy<Value = Vec<u8>> {
        let length = prop_oneof![50 => 0..80_usize, 1 => 0..25_000_usize];
        (any::<u8>(), length).prop_map(|(byte, length)| vec![byte; length])
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(64))]

        #[test]
        fn behaves_like_an_ordered_map(
            batches in prop::collection::vec(prop::collection::vec((key(), value()), 0..200), 0..8),
            probes in prop::collection::vec(key(), 50),
        ) {
            check(&batches, &probes);
        }
    }

    fn scattered(number: u64, keys: u64) -> Vec<u8> {
        (number.wrapping_mul(0x9e37_79b9_7f4a_7c15) % keys).to_string().into_bytes()
    }

    #[test]
    fn the_latest_value_wins_across_spills_and_merges() {
        let count = (INDEX_SPILLS_MAX + 4) * INDEX_BATCH_BYTES / 8000;
        let entry = |number: u64| (scattered(number, 900), number.to_le_bytes().repeat(1000));
        check(&[(0..count as u64).map(entry).collect()], &[]);
    }

    #[test]
    fn the_spills_of_a_loader_that_never_merged_are_not_taken_for_new_ones() {
        let mut rows = Rows::new(MemoryDisk::default().store());
        let mut load = |first: u8| {
            let mut loader = Loader::new(table(), RowKey::new(1, Table::Spill));
            (0..200).for_each(|last| loader.add(&mut rows, &[first, last], &[0; 8000]).unwrap());
            loader
        };
        drop(load(2));
        load(1).merge(&mut rows, |_, _, _| panic!("no key came twice")).unwrap();
        assert_eq!(Cursor::new(table()).seek(&mut rows, &[2]), Ok(None));
    }

    #[test]
    fn entries_that_come_one_by_one_leave_no_page_nearly_empty() {
        let batch = |number| vec![(scattered(number, u64::MAX), vec![7; 40])];
        let snapshot = check(&(0..3000).map(batch).collect::<Vec<_>>(), &[]).snapshot();
        let sizes = PAGE_BYTES_FULL / 3..=PAGE_BYTES_FULL;
        assert!(snapshot.rows().all(|(_, page)| sizes.contains(&page.len())));
    }
}
