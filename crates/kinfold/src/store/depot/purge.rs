//! Erasing the bytes of rows that are gone, by emptying every segment that is older than the request.

use std::sync::Arc;

use kinfold_core::DiskError;

use super::segments::{Segment, Segments};
use crate::folder::{At, Folder, open_private, unless_full};

/// It is there for as long as a purge goes on, so that the next opening takes that up.
const FILE: &str = "purging";
/// A purge moves this much at once, so that a small relay is done in one step.
const FIRST_BYTES: i64 = 8 << 20;
/// The rest takes this many steps: a week, at one each second.
const STEPS: u64 = 7 * 24 * 3600;

#[derive(Default)]
pub(super) struct Purge {
    is_asked: bool,
    /// The segments that start before this position are to go.
    end: Option<u64>,
    /// What it may still move.
    credit_bytes: i64,
}

impl Purge {
    pub fn open(folder: &Folder) -> Result<Self, DiskError> {
        Ok(Self { is_asked: folder.has(FILE)?, ..Self::default() })
    }

    pub fn ask(&mut self, folder: &Folder) -> Result<(), DiskError> {
        self.is_asked = true;
        let path = folder.path().join(FILE);
        unless_full(open_private(&path).map(drop).at(&path))
    }

    /// The segments to empty in this step.
    pub fn step(&mut self, log: &Segments) -> Result<Vec<Arc<Segment>>, DiskError> {
        if std::mem::take(&mut self.is_asked) {
            log.close_last();
            self.credit_bytes = if self.end.is_none() { FIRST_BYTES } else { self.credit_bytes };
            self.end = Some(log.end());
        }
        let Some(end) = self.end else { return Ok(Vec::new()) };
        let mut old = Vec::from_iter(log.all().into_iter().filter(|it| it.start < end));
        if old.is_empty() {
            self.end = None;
            log.folder.remove(FILE)?;
        }
        self.credit_bytes += (log.live_bytes() / STEPS + 1).cast_signed();
        old.retain(|segment| {
            let goes = self.credit_bytes > 0 || segment.live_bytes() == 0;
            self.credit_bytes -= if goes { segment.live_bytes().cast_signed() } else { 0 };
            goes
        });
        Ok(old)
    }
}
