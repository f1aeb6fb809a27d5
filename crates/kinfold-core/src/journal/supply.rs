//! The parts of objects that one transfer has read, and the one that it waits for.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use super::{Away, Cut, ObjectName};
use crate::limits::DEVICES_MAX;

/// The logs of several devices take turns, and each lies elsewhere.
const READS_MAX: usize = DEVICES_MAX;

/// Why a bucket has not done what it was asked.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Miss {
    /// It is down, refuses or is silent, or is not the relay's bucket. That shows no loss.
    OutOfReach,
    /// It begins to give the object, and breaks off before the next byte.
    Short,
    /// It is the relay's bucket, and lacks those bytes.
    Lost,
}

/// A phone's stays empty, since it holds all its bodies.
#[derive(Default)]
pub(crate) struct Supply {
    /// The object and the bytes for want of which the last page has ended.
    pub wanted: Option<(ObjectName, Range<usize>)>,
    /// The objects without which the transfer goes on.
    pub missed: Vec<(ObjectName, Miss)>,
    /// Whether a page takes only the rows that the store has at hand, and whether it has ended for that.
    pub is_hasty: bool,
    pub has_stalled: bool,
    /// Whether bodies that are in objects go as their places. Only a twin takes those.
    pub sends_places: bool,
    /// Whether the facts that no guardian has named go last.
    pub sends_named_first: bool,
    /// If set, only the facts up to these ends of rows go.
    pub(super) ends: Option<Cut>,
    reads: VecDeque<Arc<Read>>,
}

/// Part of an object, which has been asked for.
pub(crate) struct Read {
    pub object: ObjectName,
    pub range: Range<usize>,
    /// The length of the row that it was made for. Its result may end after that, though the object goes on.
    pub first_bytes: usize,
    pub result: OnceLock<Result<Vec<u8>, Miss>>,
    /// Counts its range for as long as it lasts.
    pub all_bytes: Arc<AtomicUsize>,
}

impl Read {
    /// Up to here, it has the bytes or shows that they cannot be had.
    fn end(&self) -> usize {
        match self.result.get() {
            Some(Ok(bytes)) => self.range.start + bytes.len().max(self.first_bytes),
            _ => self.range.end,
        }
    }
}

impl Drop for Read {
    fn drop(&mut self) {
        self.all_bytes.fetch_sub(self.range.len(), Relaxed);
    }
}

impl Supply {
    pub fn add(&mut self, read: Arc<Read>) {
        self.reads.truncate(READS_MAX - 1);
        self.reads.push_front(read);
    }

    pub fn drop_reads(&mut self) {
        self.reads.clear();
    }

    pub fn is_waiting(&self) -> bool {
        self.reads.front().is_some_and(|read| read.result.get().is_none())
    }

    /// Whether it holds bytes that can be sent now.
    pub fn is_ready(&self) -> bool {
        !self.reads.is_empty() && !self.is_waiting() && self.wanted.is_none()
    }

    /// Runs `send` on the bodies of one row, if they have been read and are sound.
    pub(super) fn take<T>(&mut self, row: &[Away], send: impl FnOnce(&[&[u8]]) -> T) -> Option<T> {
        let object = row.first()?.object;
        let range = row.first()?.range().start..row.last()?.range().end;
        if self.missed.iter().any(|(missed, _)| *missed == object) {
            return None;
        }
        let has_it = |it: &Arc<Read>| {
            it.object == object && it.range.start <= range.start && range.end <= it.end()
        };
        let Some(read) = self.reads.iter().position(has_it).and_then(|it| self.reads.remove(it))
        else {
            self.wanted = Some((object, range));
            return None;
        };
        let bytes = read.result.get().map_or(Err(&Miss::OutOfReach), Result::as_ref);
        let sent = bytes.map_err(|miss| *miss).and_then(|bytes| {
            let bodies = row.iter().map(|away| away.find_in(bytes, read.range.start));
            let sent = send(&bodies.collect::<Option<Vec<_>>>().ok_or(Miss::Lost)?);
            // It stays only if it may have another such row.
            if range.end + range.len() <= read.range.start + bytes.len() {
                self.add(read.clone());
            }
            Ok(sent)
        });
        sent.map_err(|miss| self.missed.push((object, miss))).ok()
    }
}

#[test]
fn a_read_that_has_stopped_early_shows_no_loss() {
    let (object, hash) = ([1; 8], |bytes| crate::Hash(blake3::hash(&vec![0; bytes]).into()));
    let row = |at, bytes: u32| [Away { hash: hash(bytes as usize), object, at, bytes }];
    let (mut supply, all_bytes) = (Supply::default(), Arc::new(AtomicUsize::new(200)));
    let read = |range, first_bytes| {
        let (result, all_bytes) = (OnceLock::from(Ok(vec![0; 25])), all_bytes.clone());
        Arc::new(Read { object, range, first_bytes, result, all_bytes })
    };
    supply.add(read(0..100, 10));
    assert!(supply.take(&row(0, 10), |_| ()).is_some());
    assert!(supply.take(&row(10, 30), |_| ()).is_none());
    assert_eq!((supply.wanted.take(), &supply.missed[..]), (Some((object, 10..40)), &[][..]));

    supply.add(read(10..110, 30));
    assert!(supply.take(&row(10, 30), |_| ()).is_none());
    assert_eq!(supply.missed, [(object, Miss::Lost)]);
}
