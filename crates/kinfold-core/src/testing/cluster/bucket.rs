//! A bucket in memory, for simulators and tests.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use crate::ids::decode;
use crate::journal::Segment;
use crate::{Bin, Bucket, Delivery, JournalId, Keep, Miss, ObjectName, Reader, Warrant};

/// Clones are handles on the same bucket. Each is of one store, which deletes only the objects that it has written.
#[derive(Clone, Default)]
pub struct MemoryBucket(Arc<Mutex<BucketState>>, u8);

/// What a [`MemoryBucket`] holds, and how it fails.
#[derive(Default)]
pub struct BucketState {
    /// All objects.
    pub objects: BTreeMap<(JournalId, ObjectName), Vec<u8>>,
    /// The warrants that stand.
    pub warrants: BTreeSet<Warrant>,
    /// What patrols have written down about their waits.
    pub waits: BTreeMap<u64, Vec<u8>>,
    /// What its relays are opened with.
    pub keep: Keep,
    /// Its relays know that it is out of reach.
    pub is_down: bool,
    /// While this is set, reads wait here.
    pub hung: Option<Vec<Delivery>>,
    /// The reads of these objects fail.
    pub unreadable: Vec<ObjectName>,
    /// The reads of these break off, and whether those of any new object would too.
    pub short: (Vec<ObjectName>, bool),
    /// Listings fail.
    pub hides_names: bool,
    /// Listings leave out these objects.
    pub unlisted: Vec<ObjectName>,
    /// The next write takes no effect, and gets no answer.
    pub hangs_next_write: bool,
    /// Writes take effect, and then seem to fail.
    pub hides_writes: bool,
    /// It runs once, after the next write and before its writer hears of that.
    pub after_write: Option<Box<dyn FnOnce() + Send>>,
    /// The stores whose objects a whole cell inherits, by their tags.
    pub former_stores: BTreeSet<u8>,
    /// The objects that a relay has deleted.
    pub deleted: Vec<ObjectName>,
    /// How many warrants have been left, whether or not they still stand.
    pub warrants_left: usize,
    /// How many objects have been written.
    pub writes: u64,
    /// How many reads it has answered.
    pub reads: u64,
    names: u64,
    numbers: u64,
}

impl MemoryBucket {
    /// The handle of the store with this tag, which begins the names of its objects.
    pub fn of_store(&self, tag: u8) -> Self {
        Self(self.0.clone(), tag)
    }

    /// Whether this handle's store has written the object.
    pub fn has_written(&self, name: &ObjectName) -> bool {
        name[0] == self.1
    }

    /// The object that a row of a mailbox names, if any.
    pub fn named_by(key: &[u8], row: &[u8]) -> Option<ObjectName> {
        Bin::Mailbox(JournalId::default()).log_of(key)?;
        decode::<Segment>(row)?.run.bodies.iter().find_map(|body| Some(body.away()?.object))
    }

    /// The objects that have no warrant.
    pub fn uncondemned(&self) -> BTreeMap<(JournalId, ObjectName), Vec<u8>> {
        let state = self.state();
        let mut objects = state.objects.clone();
        state.warrants.iter().for_each(|it| _ = objects.remove(&(it.journal, it.object)));
        objects
    }

    /// Locks it.
    pub fn state(&self) -> MutexGuard<'_, BucketState> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl BucketState {
    fn fresh_number(&mut self) -> u64 {
        self.numbers += 1;
        self.numbers
    }
}

impl Bucket for MemoryBucket {
    fn is_up(&self) -> bool {
        !self.state().is_down
    }

    fn probe(&self, _: JournalId) -> Result<(), Miss> {
        self.is_up().then_some(()).ok_or(Miss::OutOfReach)
    }

    fn fresh_name(&self, _: u64) -> Result<ObjectName, Miss> {
        let mut state = self.state();
        state.names += 1;
        Ok((u64::from(self.1) << 56 | state.names).to_be_bytes())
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
        if state.short.0.contains(&name) {
            return deliver(Err(Miss::Short));
        }
        let object = state.objects.get(&(id, name));
        let part = object.and_then(|it| it.get(range.start..range.end.min(it.len())));
        deliver(part.map(Vec::from).ok_or(Miss::Lost));
    }

    fn read_for(
        &self,
        _: Reader,
        id: JournalId,
        name: ObjectName,
        range: Range<usize>,
        deliver: Delivery,
    ) {
        self.read(id, name, range, deliver);
    }

    fn list(&self, id: JournalId) -> Result<Vec<ObjectName>, Miss> {
        let state = self.state();
        let all =
            state.objects.keys().filter(|(of, name)| *of == id && !state.unlisted.contains(name));
        if state.hides_names {
            Err(Miss::OutOfReach)
        } else {
            Ok(all.map(|(_, name)| *name).collect())
        }
    }

    fn deletable(
        &self,
        _: u64,
        twins: &[u64],
        names: &[ObjectName],
    ) -> Result<Vec<ObjectName>, Miss> {
        let state = self.state();
        let inherits =
            |name: &ObjectName| !twins.is_empty() && state.former_stores.contains(&name[0]);
        Ok(names.iter().copied().filter(|name| self.has_written(name) || inherits(name)).collect())
    }

    fn delete(&self, id: JournalId, names: &[ObjectName]) -> Result<(), Miss> {
        self.state().deleted.extend(names);
        self.state().objects.retain(|(of, name), _| *of != id || !names.contains(name));
        Ok(())
    }

    fn condemn(&self, journal: JournalId, names: &[ObjectName]) -> Result<(), Miss> {
        let mut state = self.state();
        state.warrants_left += names.len();
        for &object in names {
            let number = state.fresh_number();
            state.warrants.insert(Warrant { journal, object, number });
        }
        Ok(())
    }

    fn gives_bodies(&self, _: JournalId, _: u64) -> bool {
        !self.state().short.1
    }

    fn warrants(&self, of: Option<JournalId>) -> Result<Vec<Warrant>, Miss> {
        let state = self.state();
        let wanted = state.warrants.iter().filter(|it| of.is_none_or(|id| it.journal == id));
        if state.hides_names { Err(Miss::OutOfReach) } else { Ok(wanted.copied().collect()) }
    }

    fn withdraw(&self, warrants: &[Warrant]) -> Result<(), Miss> {
        self.state().warrants.retain(|it| !warrants.contains(it));
        Ok(())
    }

    fn waits(&self) -> Result<Vec<(u64, Vec<u8>)>, Miss> {
        Ok(self.state().waits.clone().into_iter().collect())
    }

    fn add_waits(&self, bytes: Vec<u8>) -> Result<(), Miss> {
        let mut state = self.state();
        let number = state.fresh_number();
        state.waits.insert(number, bytes);
        Ok(())
    }

    fn remove_waits(&self, numbers: &[u64]) -> Result<(), Miss> {
        self.state().waits.retain(|number, _| !numbers.contains(number));
        Ok(())
    }
}
