//! Reading a map.

use super::page::Reader;
use super::{END, Level};
use crate::Result;
use crate::ids::decode;
use crate::rows::{RowKey, Rows, missing, unreadable};

/// No map has more levels, since each page of a directory has two entries or more.
const HEIGHT_MAX: u8 = 40;

/// A place among the entries of the map under one prefix. It only moves forward.
pub(crate) struct Cursor {
    level: Level,
    above: Above,
    /// The last key of the page, [`END`] in the last page, or empty before the first.
    pub(super) bound: Vec<u8>,
    pub(super) number: u32,
    pub(super) page: Reader,
}

/// What tells a cursor its next page.
enum Above {
    /// It has not looked yet.
    Unknown,
    /// Its level has one page.
    Nothing,
    Directory(Box<Cursor>),
    /// It reads a spill, whose pages are numbered in order up to this one.
    Count(u32),
}

impl Cursor {
    pub fn new(table: RowKey) -> Self {
        Self::on(Level { table, height: 0 })
    }

    /// Moves to the first entry at or after `from`, and returns its key and value.
    pub fn seek(&mut self, rows: &mut Rows, from: &[u8]) -> Result<Option<(&[u8], &[u8])>> {
        if self.bound.is_empty() || (*self.bound < *from && self.bound != END) {
            self.load(rows, from)?;
        }
        self.page.skip_to(from)?;
        Ok(self.entry())
    }

    /// Moves on by one entry. It must have been at one.
    pub fn next(&mut self, rows: &mut Rows) -> Result<Option<(&[u8], &[u8])>> {
        self.page.advance()?;
        match self.above {
            _ if self.entry().is_some() => {}
            Above::Count(last) if self.number < last => self.read(rows, self.number + 1)?,
            _ if self.bound != END => self.load(rows, &[&self.bound[..], &[0]].concat())?,
            _ => {}
        }
        Ok(self.entry())
    }

    pub fn entry(&self) -> Option<(&[u8], &[u8])> {
        self.page.entry()
    }

    pub(super) fn on(level: Level) -> Self {
        Self { level, above: Above::Unknown, bound: Vec::new(), number: 0, page: Reader::default() }
    }

    /// At the start of sorted entries: those of `first`, then those of pages 1 to `last` of `level`.
    pub(super) fn over(level: Level, first: Vec<u8>, last: u32) -> Result<Self> {
        let page = Reader::new(first)?;
        Ok(Self { above: Above::Count(last), bound: END.to_vec(), page, ..Self::on(level) })
    }

    /// Moves to the start of the page in which `from` belongs. That is a later page than its own.
    pub(super) fn load(&mut self, rows: &mut Rows, from: &[u8]) -> Result<()> {
        if let Above::Unknown = self.above {
            self.find_top(rows)?;
        }
        let Above::Directory(directory) = &mut self.above else { return Ok(()) };
        let (bound, number) = match directory.seek(rows, from)? {
            Some((bound, number)) => (bound, decode(number).ok_or_else(unreadable)?),
            None => (END, 0),
        };
        bound.clone_into(&mut self.bound);
        self.read(rows, number)
    }

    fn read(&mut self, rows: &mut Rows, number: u32) -> Result<()> {
        let row = self.level.page(number);
        let (_, page) = rows
            .first_sealed(&row, &row.clone().next(), self.level.height > 0)?
            .ok_or_else(missing)?;
        (self.number, self.page) = (number, Reader::new(page)?);
        Ok(())
    }

    /// Reads the map's top page, and makes a cursor for each level from there down to its own.
    fn find_top(&mut self, rows: &mut Rows) -> Result<()> {
        let level = &self.level;
        let (height, page) = match rows.first_sealed(&level.table, &level.page(1), true)? {
            Some((row, page)) => {
                let height = row.after(&level.table).first().map(|byte| u8::MAX - 1 - byte);
                (height.filter(|height| *height <= HEIGHT_MAX).ok_or_else(unreadable)?, page)
            }
            None => (level.height, Vec::new()),
        };
        let page = Reader::new(page)?;
        let top =
            Self { above: Above::Nothing, bound: END.to_vec(), page, ..Self::on(level.at(height)) };
        *self = (level.height..height).rev().fold(top, |above, height| Self {
            above: Above::Directory(Box::new(above)),
            ..Self::on(level.at(height))
        });
        Ok(())
    }
}
