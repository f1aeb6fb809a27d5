//! Adding entries to a map.

use std::cmp::Reverse;

use super::page::{Reader, append};
use super::{Cursor, END, Level};
use crate::Result;
use crate::ids::encode;
use crate::limits::{INDEX_BATCH_BYTES, INDEX_SPILLS_MAX};
use crate::rows::{Dirty, RowKey, Rows, unreadable};

/// Two pages then fit in 4 KiB of the disk. A save rewrites one, and a read opens one on each level.
pub(super) const PAGE_BYTES_FULL: usize = 1900;
/// A spill is only read from end to end, so its pages can be large.
const SPILL_PAGE_BYTES_FULL: usize = 64 << 10;

/// Entries on their way into a map. Adding them one by one would rewrite a page for each.
///
/// So they are sorted in batches, full batches are spilled to the store, and all are merged into
/// the map in one pass. Until then the map is as it was, and no read ever looks at a spill.
pub(crate) struct Loader {
    level: Level,
    scratch: RowKey,
    spills: Vec<Cursor>,
    bytes: Vec<u8>,
    /// Where in `bytes` each entry's key starts, its value starts, and it ends.
    entries: Vec<[u32; 3]>,
}

/// Is given the key and value of an entry that a later one replaces.
type Replaced<'a> = dyn FnMut(&mut Rows, &[u8], &[u8]) -> Result<()> + 'a;

/// A spill or the batch in memory, after how many are newer.
type Source = Box<(usize, Cursor)>;

/// Writes entries, in order, into one page or as many as they need.
struct Writer {
    bytes: Vec<u8>,
    /// The last key. After entries that were copied, only a start of it.
    last_key: Vec<u8>,
    /// The highest number of a page on this level, once it has added one.
    last_number: Option<u32>,
    level: Level,
    /// The pages that it added, on their way into the level above.
    directory: Loader,
}

impl Loader {
    /// Spills go under `scratch`.
    pub fn new(table: RowKey, scratch: RowKey) -> Self {
        Self::on(Level { table, height: 0 }, scratch)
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
    pub fn merge(&mut self, rows: &mut Rows, replaced: &mut Replaced<'_>) -> Result<()> {
        let (spilled, mut batch, mut last_key) = (!self.spills.is_empty(), Vec::new(), &[][..]);
        for (key, value) in sorted(&self.bytes, &mut self.entries) {
            append(&mut batch, std::mem::replace(&mut last_key, key), key, value);
        }
        self.bytes.clear();
        let batch = Cursor::over(self.level.clone(), batch, 0)?;
        let newest_first = [batch].into_iter().chain(self.spills.drain(..).rev());
        let mut sources: Vec<_> = newest_first.enumerate().map(Box::new).collect();
        sources.retain(|source| source.1.entry().is_some());
        sources.sort_by(|a, b| rank(a).cmp(&rank(b)));

        let mut old = Cursor::on(self.level.clone());
        let mut writer = Writer::new(self.level.clone(), &self.scratch);
        while let Some(first) = sources.first() {
            old.load(rows, &first.1.page.key)?;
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
            writer.finish(rows, old.number)?;
        }
        // Only now, since `old` found its pages by the directory as it was.
        if let Some(last_number) = writer.last_number {
            rows.put(&self.level.last_number(), &last_number)?;
            writer.directory.merge(rows, &mut |_, _, _| Ok(()))?;
        }
        if spilled { self.delete_spills(rows) } else { Ok(()) }
    }

    fn on(level: Level, scratch: RowKey) -> Self {
        Self { level, scratch, spills: Vec::new(), bytes: Vec::new(), entries: Vec::new() }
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
        let level = Level { table: self.scratch.clone().index(self.spills.len()), height: 0 };
        let (mut first, mut page, mut last_key, mut number) = (None, Vec::new(), &[][..], 0);
        let mut entries = sorted(&self.bytes, &mut self.entries).peekable();
        while let Some((key, value)) = entries.next() {
            append(&mut page, std::mem::replace(&mut last_key, key), key, value);
            if page.len() >= SPILL_PAGE_BYTES_FULL || entries.peek().is_none() {
                let page = std::mem::take(&mut page);
                if first.is_some() {
                    number += 1;
                    rows.put_sealed(&level.page(number), &page)?;
                }
                first.get_or_insert(page);
                last_key = &[];
            }
        }
        drop(entries);
        self.bytes.clear();
        rows.dirty = dirty;
        self.spills.push(Cursor::over(level, first.unwrap_or_default(), number)?);
        Ok(())
    }
}

impl Writer {
    fn new(level: Level, scratch: &RowKey) -> Self {
        let directory = Loader::on(level.at(level.height + 1), scratch.join(END));
        Self { bytes: Vec::new(), last_key: Vec::new(), last_number: None, level, directory }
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

    /// Writes what is left, and gives the last page the `number` of the one that it replaces.
    fn finish(&mut self, rows: &mut Rows, number: u32) -> Result<()> {
        self.cut_full_pages(rows)?;
        if self.bytes.len() > PAGE_BYTES_FULL {
            self.cut(rows, self.bytes.len() / 2)?;
        }
        rows.put_sealed(&self.level.page(number), &self.bytes)?;
        self.bytes.clear();
        self.last_key.clear();
        Ok(())
    }

    /// Half a page is always kept back, so that no page comes out nearly empty.
    fn cut_full_pages(&mut self, rows: &mut Rows) -> Result<()> {
        while self.bytes.len() > PAGE_BYTES_FULL * 3 / 2 && self.cut(rows, PAGE_BYTES_FULL)? {}
        Ok(())
    }

    /// Writes the entries up to the one at `offset` as a new page, unless that would leave too few.
    /// Each page of a directory has two, however long they are, or the levels would never end.
    fn cut(&mut self, rows: &mut Rows, offset: usize) -> Result<bool> {
        let is_directory = self.level.height > 0;
        let mut reader = Reader::new(std::mem::take(&mut self.bytes))?;
        if is_directory {
            reader.advance()?;
        }
        while reader.value.end < offset {
            reader.advance()?;
        }
        let (bound, end) = (reader.key.clone(), reader.value.end);
        reader.advance()?;
        let has_rest = !is_directory || reader.value.end < reader.bytes.len();
        let Some((key, value)) = reader.entry().filter(|_| has_rest) else {
            self.bytes = reader.bytes;
            return Ok(false);
        };
        self.bytes.reserve(reader.bytes.len());
        append(&mut self.bytes, &[], key, value);
        self.bytes.extend_from_slice(&reader.bytes[reader.value.end..]);

        let last = match self.last_number {
            Some(last) => last,
            None => rows.get(&self.level.last_number())?.unwrap_or(0),
        };
        let number = *self.last_number.insert(last.checked_add(1).ok_or_else(unreadable)?);
        rows.put_sealed(&self.level.page(number), &reader.bytes[..end])?;
        self.directory.add(rows, &bound, &encode(&number)).map(|()| true)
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
