//! A bucket in memory, for simulators and tests.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use crate::ids::decode;
use crate::journal::Segment;
use crate::{Bin, Bucket, Delivery, JournalId, Keep, Miss, ObjectName};

/// Clones are handles on the same bucket.
#[derive(Clone, Default)]
pub struct MemoryBucket(Arc<Mutex<BucketState>>);

/// What a [`MemoryBucket`] holds, and how it fails.
#[derive(Default)]
pub struct BucketState {
    /// All objects.
    pub objects: BTreeMap<(JournalId, ObjectName), Vec<u8>>,
    /// What its relays are opened with.
    pub keep: Keep,
    /// Its relays know that it is out of reach.
    pub is_down: bool,
    /// While this is set, reads wait here.
    pub hung: Option<Vec<Delivery>>,
    /// The reads of these objects fail.
    pub unreadable: Vec<ObjectName>,
    /// Listings fail.
    pub hides_names: bool,
    /// The next write takes no effect, and gets no answer.
    pub hangs_next_write: bool,
    /// Writes take effect, and then seem to fail.
    pub hides_writes: bool,
    /// It runs once, after the next write and before its writer hears of that.
    pub after_write: Option<Box<dyn FnOnce() + Send>>,
    /// The objects that a relay has deleted.
    pub deleted: Vec<ObjectName>,
    /// How many objects have been written.
    pub writes: u64,
    /// How many reads it has answered.
    pub reads: u64,
    names: u64,
}

impl MemoryBucket {
    /// The object that a row of a mailbox names, if any.
    pub fn named_by(key: &[u8], row: &[u8]) -> Option<ObjectName> {
        Bin::Mailbox(JournalId::default()).log_of(key)?;
        decode::<Segment>(row)?.run.bodies.iter().find_map(|body| Some(body.away()?.object))
    }

    /// Locks it.
    pub fn state(&self) -> MutexGuard<'_, BucketState> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Bucket for MemoryBucket {
    fn is_up(&self) -> bool {
        !self.state().is_down
    }

    fn probe(&self) -> Result<(), Miss> {
        self.is_up().then_some(()).ok_or(Miss::OutOfReach)
    }

    fn fresh_name(&self, _: u64) -> Result<ObjectName, Miss> {
        let mut state = self.state();
        state.names += 1;
        Ok(state.names.to_be_bytes())
    }

    fn put(&self, id: JournalId, name: ObjectName, bytes: Vec<u8>, deliver: Delivery<()>) {
        let mut state = self.state();
        if std::mem::take(&mut state.hangs_next_write) {
            return;
        }
        assert!(state.objects.insert((id, name), bytes).is_none(), "a name is written twice");
        state.writes += 1;
        let (after_write, is_hidden) = (state.after_write.take(), state.hides_writes);
        drop(state);
        after_write.into_iter().for_each(|run| run());
        deliver(if is_hidden { Err(Miss::OutOfReach) } else { Ok(()) });
    }

    fn read(&self, id: JournalId, name: ObjectName, range: Range<usize>, deliver: Delivery) {
        let mut state = self.state();
        if let Some(hung) = &mut state.hung {
            return hung.push(deliver);
        }
        state.reads += 1;
        if state.unreadable.contains(&name) {
            return deliver(Err(Miss::OutOfReach));
        }
        let object = state.objects.get(&(id, name));
        let part = object.and_then(|it| it.get(range.start..range.end.min(it.len())));
        deliver(part.map(Vec::from).ok_or(Miss::Lost));
    }

    fn list(&self, id: JournalId) -> Result<Vec<ObjectName>, Miss> {
        if self.state().hides_names {
            return Err(Miss::OutOfReach);
        }
        Ok(self.state().objects.keys().filter(|(of, _)| *of == id).map(|(_, name)| *name).collect())
    }

    fn delete(&self, id: JournalId, _: u64, names: &[ObjectName]) -> Result<(), Miss> {
        self.state().deleted.extend(names);
        self.state().objects.retain(|(of, name), _| *of != id || !names.contains(name));
        Ok(())
    }
}
