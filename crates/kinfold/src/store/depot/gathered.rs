//! Small records wait in memory for the next sync, and then go to their files together.
//!
//! So a commit makes no system call, and threads do not queue for one file's lock.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use kinfold_core::DiskError;
use parking_lot::Mutex;

use super::segments::Segment;

/// A larger record is worth a write of its own.
const RECORD_BYTES_MAX: usize = 48 << 10;
/// While this much of the log may be unwritten, each record is written at once.
const BEHIND_BYTES_MAX: u64 = 4 << 20;
const SPARE_BYTES_MAX: usize = 1 << 20;

/// The end of the log.
pub(super) struct Gathered {
    end: Mutex<End>,
    /// No record that begins before this position still waits.
    written_to: AtomicU64,
    /// Held while writing. The records of a write that has failed are gone, so every later one fails too.
    failure: Mutex<Option<DiskError>>,
}

pub(super) struct End {
    /// The position of the next record.
    pub at: u64,
    stretches: Vec<Stretch>,
    /// The room of a stretch that has been written. A new one would take a page fault for each few records.
    spare: Vec<u8>,
    /// The positions of the records that other threads are writing.
    pub writing: Vec<u64>,
}

impl End {
    /// Each record before this position has been written, has failed, or waits here.
    pub fn of_finished(&self) -> u64 {
        self.writing.first().copied().unwrap_or(self.at)
    }
}

/// Neighbouring records.
struct Stretch {
    segment: Arc<Segment>,
    at: u64,
    bytes: Vec<u8>,
}

impl Gathered {
    pub fn new(at: u64) -> Self {
        let end = End { at, stretches: Vec::new(), spare: Vec::new(), writing: Vec::new() }.into();
        Self { end, written_to: at.into(), failure: Mutex::default() }
    }

    pub fn end(&self) -> parking_lot::MutexGuard<'_, End> {
        self.end.lock()
    }

    /// Takes a record that has just been given its place. If not, the caller writes it.
    pub fn take(end: &mut End, (segment, at): (&Arc<Segment>, u64), record: &[u8]) -> bool {
        let first_at = end.stretches.first().map_or(at, |first| first.at);
        let fits = record.len() <= RECORD_BYTES_MAX && at - first_at < BEHIND_BYTES_MAX;
        match end.stretches.last_mut() {
            _ if !fits => {}
            Some(last) if last.at + last.bytes.len() as u64 == at && at > segment.start => {
                last.bytes.extend_from_slice(record)
            }
            _ => {
                let mut bytes = std::mem::take(&mut end.spare);
                record.clone_into(&mut bytes);
                end.stretches.push(Stretch { segment: segment.clone(), at, bytes });
            }
        }
        fits
    }

    /// Whether the record at position `at` may still wait.
    pub fn may_have(&self, at: u64) -> bool {
        at >= self.written_to.load(SeqCst)
    }

    /// Gives all that waits to `write`.
    pub fn write_all(
        &self,
        write: impl Fn(&Segment, u64, &[u8]) -> Result<(), DiskError>,
    ) -> Result<(), DiskError> {
        let mut failure = self.failure.lock();
        let (stretches, end) = {
            let mut end = self.end();
            (std::mem::take(&mut end.stretches), end.at)
        };
        *failure = failure
            .take()
            .or_else(|| stretches.iter().find_map(|it| write(&it.segment, it.at, &it.bytes).err()));
        if let Some(it) = stretches.into_iter().find(|it| it.bytes.capacity() <= SPARE_BYTES_MAX) {
            self.end().spare = it.bytes;
        }
        failure.clone().map_or(Ok(()), Err).inspect(|()| self.written_to.store(end, SeqCst))
    }
}
