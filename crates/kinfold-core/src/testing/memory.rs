//! A disk in memory, for simulators and tests: a [`Store`] and a [`Vault`] that fail on demand.

use std::collections::BTreeMap;
use std::ops::Bound;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use serde_bytes::{ByteBuf, Bytes};

use crate::ids::{decode, encode};
use crate::{DiskError, KeyRange, Row, Store, Vault, VaultContents, Visitor};

/// The vault's log is short, so that short histories fill it.
const ENTRIES_MAX: usize = 8;
const ENTRY_BYTES_MAX: usize = 8 << 10;

/// One phone's or relay's data folder and vault. Clones are handles on the same disk, which
/// outlives the nodes that are opened on it.
#[derive(Clone, Default)]
pub struct MemoryDisk(Arc<Mutex<Disk>>);

/// What was durable on a disk at one moment. Taking and cloning one copies no values.
#[derive(Clone, Default)]
pub struct Snapshot {
    rows: Arc<Rows>,
    /// Names the last commit.
    edition: Edition,
    /// The blob, and then its entries.
    vault: Vec<Arc<[u8]>>,
    copied: bool,
}

/// One failure. From then on every write fails, until the store is opened again.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Fault {
    /// Which calls count.
    pub point: Point,
    /// How many of them succeed first.
    pub after: u32,
    /// What the failing call returns.
    pub error: DiskError,
    /// Whether the failing call takes effect anyway, like a sync that ends as the power does.
    pub lands: bool,
}

/// The calls at which a [`Fault`] can strike.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Point {
    /// Every call that changes the store or the vault.
    Write,
    /// Only the store's commits and the vault's writes.
    Sync,
}

impl MemoryDisk {
    /// Opens the store, as after a crash: writes that were not committed are gone.
    pub fn store(&self) -> Box<dyn Store> {
        let disk = &mut *self.lock();
        roll_back(&mut disk.now.rows, &std::mem::take(&mut disk.undo));
        disk.failed = None;
        Box::new(self.clone())
    }

    /// Takes back the last unsynced commits of a store that has just been opened, as a power loss
    /// does. How many varies from time to time. If the last one never reached the vault, a
    /// [`Fault`] has already said whether it stays.
    pub fn lose_unsynced(&self) {
        let disk = &mut *self.lock();
        if disk.awaits_entry {
            return;
        }
        let kept = disk.version as usize / 2 % disk.unsynced.len().max(1);
        for (edition, undo) in disk.unsynced.drain(..).skip(kept).rev() {
            roll_back(&mut disk.now.rows, &undo);
            disk.now.edition = edition;
            disk.version += 1;
        }
    }

    /// Opens the vault.
    pub fn vault(&self) -> Box<dyn Vault> {
        Box::new(self.clone())
    }

    /// What a phone would have left if the power failed now, once its vault had made up for the
    /// unsynced commits.
    pub fn snapshot(&self) -> Snapshot {
        let disk = self.lock();
        let mut snapshot = disk.now.clone();
        roll_back(&mut snapshot.rows, &disk.undo);
        snapshot
    }

    /// The same of the rows whose keys begin with `prefix`, at a cost that does not depend on the others.
    pub fn snapshot_of(&self, prefix: &[u8]) -> Snapshot {
        let disk = self.lock();
        let rows = disk.now.rows.range::<[u8], _>((Bound::Included(prefix), Bound::Unbounded));
        let rows = rows.take_while(|(key, _)| key.starts_with(prefix));
        let mut rows = Arc::new(rows.map(|(key, cell)| (key.clone(), cell.clone())).collect());
        let undo = disk.undo.iter().filter(|(key, _)| key.starts_with(prefix));
        roll_back(&mut rows, &Vec::from_iter(undo.cloned()));
        Snapshot { rows, ..Snapshot::default() }
    }

    /// How many rows it has, committed or not, and the bytes of their keys and values.
    pub fn size(&self) -> (usize, usize) {
        let rows = &self.lock().now.rows;
        (rows.len(), rows.iter().map(|(key, cell)| key.len() + cell.value.len()).sum())
    }

    /// How many ranges of rows have been visited.
    pub fn visits(&self) -> usize {
        self.lock().visits
    }

    /// Rises whenever what is durable changes.
    pub fn version(&self) -> u64 {
        self.lock().version
    }

    /// Has the vault say that it could not notice a copy, as on a file system that tells too little.
    pub fn set_blind(&self, is_blind: bool) {
        self.lock().is_blind = is_blind;
    }

    /// Empties the data folder. The vault stays.
    pub fn wipe(&self) {
        self.restore_data(&Snapshot::default());
    }

    /// Puts back the data folder of `snapshot`. The vault stays.
    pub fn restore_data(&self, snapshot: &Snapshot) {
        let mut disk = self.lock();
        disk.undo.clear();
        disk.unsynced.clear();
        // No redo fits it. One that did would only make it a later snapshot.
        (disk.now.rows, disk.now.edition) = (snapshot.rows.clone(), new_edition());
        disk.version += 1;
    }

    /// Puts back the data folder and a file copy of the vault, which the vault notices.
    pub fn restore_everything(&self, snapshot: &Snapshot) {
        self.restore_data(snapshot);
        self.lock().now = Snapshot { copied: true, ..snapshot.clone() };
    }

    /// Puts back both from a block-level snapshot, which the vault cannot notice.
    pub fn restore_blocks(&self, snapshot: &Snapshot) {
        self.restore_data(snapshot);
        self.lock().now = snapshot.clone();
    }

    /// Damages one durable row, chosen by `pick`, so that reading it fails. Returns its key.
    pub fn rot(&self, pick: u64) -> Option<Vec<u8>> {
        let durable = self.snapshot().rows;
        let index = pick.checked_rem(durable.len() as u64)?;
        let (key, cell) = durable.iter().nth(index as usize)?;
        let (key, rotten) = (key.clone(), Cell { rotten: true, ..cell.clone() });
        drop(durable);
        let disk = &mut *self.lock();
        // Only what is on the disk rots.
        if disk.unsynced.iter().flat_map(|(_, undo)| undo).any(|(written, _)| *written == key) {
            disk.unsynced.clear();
        }
        match disk.undo.iter_mut().find(|(written, _)| *written == key) {
            Some((_, before)) => *before = Some(rotten),
            None => drop(Arc::make_mut(&mut disk.now.rows).insert(key.clone(), rotten)),
        }
        disk.version += 1;
        Some(key.to_vec())
    }

    /// Arms `fault` in place of any earlier one. `None` disarms.
    pub fn set_fault(&self, fault: Option<Fault>) {
        self.lock().fault = fault;
    }

    /// While the disk is full, no row or vault can be written.
    pub fn set_full(&self, full: bool) {
        self.lock().full = full;
    }

    fn lock(&self) -> MutexGuard<'_, Disk> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Snapshot {
    /// A separate disk with these contents. Its vault cannot tell, as with a block-level copy.
    pub fn to_disk(&self) -> MemoryDisk {
        MemoryDisk(Arc::new(Mutex::new(Disk { now: self.clone(), ..Disk::default() })))
    }

    /// Whether reading some row fails.
    pub fn has_rot(&self) -> bool {
        self.rows.values().any(|cell| cell.rotten)
    }

    /// The rows as they were written, with any rot undone.
    pub fn without_rot(mut self) -> Self {
        if self.has_rot() {
            Arc::make_mut(&mut self.rows).values_mut().for_each(|cell| cell.rotten = false);
        }
        self
    }

    /// The rows that can be read, in order.
    pub fn rows(&self) -> impl Iterator<Item = (&[u8], &[u8])> {
        self.rows.iter().filter_map(|(key, cell)| Some((&**key, cell.read().ok()?)))
    }
}

impl Store for MemoryDisk {
    fn get(&mut self, key: &[u8]) -> Result<Option<Vec<u8>>, DiskError> {
        self.lock().now.rows.get(key).map(|cell| Ok(cell.read()?.to_vec())).transpose()
    }

    fn scan(&mut self, from: &[u8], to: &[u8], count: usize) -> Result<Vec<Row>, DiskError> {
        let disk = self.lock();
        let rows = between(&disk.now.rows, from, to).take(count);
        rows.map(|(key, cell)| Ok((key.to_vec(), cell.read()?.to_vec()))).collect()
    }

    fn visit(&mut self, from: &[u8], to: &[u8], visit: &mut Visitor) -> Result<(), DiskError> {
        let mut disk = self.lock();
        disk.visits += 1;
        for (key, cell) in between(&disk.now.rows, from, to) {
            if !visit(key, cell.read()?) {
                break;
            }
        }
        Ok(())
    }

    fn put(&mut self, key: &[u8], value: &[u8]) -> Result<(), DiskError> {
        let mut disk = self.lock();
        disk.require_room()?;
        let cell = Cell { value: value.into(), rotten: false };
        disk.write(Point::Write, |disk| disk.set(key.into(), Some(cell)))
    }

    fn delete(&mut self, from: &[u8], to: &[u8]) -> Result<(), DiskError> {
        self.lock().write(Point::Write, |disk| {
            let keys: Vec<_> = between(&disk.now.rows, from, to).map(|row| row.0.clone()).collect();
            keys.into_iter().for_each(|key| disk.set(key, None));
        })
    }

    fn commit(&mut self) -> Result<(), DiskError> {
        self.lock().write(Point::Sync, |disk| {
            if !disk.undo.is_empty() {
                disk.commit(new_edition());
                disk.unsynced.clear();
            }
        })
    }

    fn commit_unsynced(&mut self, bytes_max: usize) -> Result<Option<Vec<u8>>, DiskError> {
        let edition = new_edition();
        let Some(redo) = self.lock().redo(edition, bytes_max) else {
            return self.commit().map(|()| None);
        };
        self.lock().write(Point::Sync, |disk| {
            disk.commit(edition);
            disk.awaits_entry = true;
        })?;
        Ok(Some(redo))
    }

    fn redo(&mut self, redo: &[u8]) -> Result<(), DiskError> {
        let mut disk = self.lock();
        let redo = decode::<(Edition, Edition, Vec<(ByteBuf, Option<ByteBuf>)>)>(redo);
        if let Some((_, after, rows)) = redo.filter(|(before, ..)| *before == disk.now.edition) {
            for (key, value) in rows {
                let cell = value.map(|value| Cell { value: value[..].into(), rotten: false });
                disk.set(key[..].into(), cell);
            }
            disk.commit(after);
        }
        Ok(())
    }

    fn sync(&mut self) -> Result<(), DiskError> {
        let mut disk = self.lock();
        match disk.unsynced.is_empty() {
            true => Ok(()),
            false => disk.write(Point::Sync, |disk| disk.unsynced.clear()),
        }
    }

    fn salvage(&mut self) -> Result<Option<Vec<KeyRange>>, DiskError> {
        let mut lost = Vec::new();
        self.lock().write(Point::Write, |disk| {
            roll_back(&mut disk.now.rows, &std::mem::take(&mut disk.undo));
            let rotten = disk.now.rows.iter().filter(|(_, cell)| cell.rotten);
            for key in Vec::from_iter(rotten.map(|(key, _)| key.clone())) {
                lost.push(key.to_vec()..=key.to_vec());
                disk.set(key, None);
            }
        })?;
        Ok((!lost.is_empty()).then_some(lost))
    }
}

impl Vault for MemoryDisk {
    fn load(&mut self) -> Result<VaultContents, DiskError> {
        let disk = self.lock();
        Ok(match &disk.now.vault[..] {
            [] => VaultContents::Empty,
            parts if disk.now.copied => VaultContents::Copied(parts.concat()),
            parts => VaultContents::Current(parts.concat()),
        })
    }

    fn store(&mut self, blob: &[u8]) -> Result<(), DiskError> {
        let mut disk = self.lock();
        disk.require_room()?;
        disk.write(Point::Sync, |disk| {
            disk.now.vault = vec![blob.into()];
            disk.now.copied = false;
            disk.version += 1;
        })
    }

    fn room_bytes(&self) -> usize {
        let now = &self.lock().now;
        if (1..=ENTRIES_MAX).contains(&now.vault.len()) && !now.copied {
            ENTRY_BYTES_MAX
        } else {
            0
        }
    }

    fn append(&mut self, entry: &[u8]) -> Result<(), DiskError> {
        let mut disk = self.lock();
        disk.require_room()?;
        disk.write(Point::Sync, |disk| {
            disk.now.vault.push(entry.into());
            disk.awaits_entry = false;
            disk.version += 1;
        })
    }

    fn tells_copies(&mut self) -> Result<bool, DiskError> {
        Ok(!self.lock().is_blind)
    }
}

type Rows = BTreeMap<Arc<[u8]>, Cell>;
/// A key that was written since the last commit, and what it held before.
type Undo = (Arc<[u8]>, Option<Cell>);
type Edition = [u8; 8];

/// One that no disk has had. Editions are only compared, so their values change no seeded run.
fn new_edition() -> Edition {
    static NEXT: AtomicU64 = AtomicU64::new(1);
    NEXT.fetch_add(1, Ordering::Relaxed).to_le_bytes()
}

#[derive(Default)]
struct Disk {
    /// The contents with uncommitted writes applied.
    now: Snapshot,
    undo: Vec<Undo>,
    /// For each unsynced commit, the edition before it and what it has replaced.
    unsynced: Vec<(Edition, Vec<Undo>)>,
    awaits_entry: bool,
    version: u64,
    visits: usize,
    full: bool,
    fault: Option<Fault>,
    failed: Option<DiskError>,
    is_blind: bool,
}

impl Disk {
    /// Commits without a sync.
    fn commit(&mut self, edition: Edition) {
        let before = std::mem::replace(&mut self.now.edition, edition);
        self.unsynced.push((before, std::mem::take(&mut self.undo)));
        self.version += 1;
    }

    /// The uncommitted writes, if they fit.
    fn redo(&self, edition: Edition, bytes_max: usize) -> Option<Vec<u8>> {
        let (mut rows, mut room_bytes) = (BTreeMap::new(), bytes_max);
        for (key, _) in &self.undo {
            let value = self.now.rows.get(key).map(|cell| Bytes::new(&cell.value));
            if rows.insert(Bytes::new(key), value).is_none() {
                room_bytes = room_bytes.checked_sub(key.len() + value.map_or(0, |it| it.len()))?;
            }
        }
        Some(encode(&(self.now.edition, edition, rows))).filter(|redo| redo.len() <= bytes_max)
    }

    fn require_room(&mut self) -> Result<(), DiskError> {
        if self.full { Err(self.failed.insert(DiskError::Full).clone()) } else { Ok(()) }
    }

    fn write(&mut self, point: Point, change: impl FnOnce(&mut Self)) -> Result<(), DiskError> {
        if let Some(error) = &self.failed {
            return Err(error.clone());
        }
        let counts = |fault: &Fault| fault.point == Point::Write || point == Point::Sync;
        if let Some(fault) = self.fault.take_if(|fault| counts(fault) && fault.after == 0) {
            if fault.lands {
                change(self);
            }
            return Err(self.failed.insert(fault.error).clone());
        }
        if let Some(fault) = self.fault.as_mut().filter(|fault| counts(fault)) {
            fault.after -= 1;
        }
        change(self);
        Ok(())
    }

    fn set(&mut self, key: Arc<[u8]>, cell: Option<Cell>) {
        let before = replace(&mut self.now.rows, key.clone(), cell);
        self.undo.push((key, before));
    }
}

#[derive(Clone)]
struct Cell {
    value: Arc<[u8]>,
    rotten: bool,
}

impl Cell {
    fn read(&self) -> Result<&[u8], DiskError> {
        if self.rotten {
            return Err(DiskError::Damaged("a row fails its checksum".into()));
        }
        Ok(&self.value)
    }
}

fn replace(rows: &mut Arc<Rows>, key: Arc<[u8]>, cell: Option<Cell>) -> Option<Cell> {
    match cell {
        Some(cell) => Arc::make_mut(rows).insert(key, cell),
        None => Arc::make_mut(rows).remove(&key),
    }
}

fn roll_back(rows: &mut Arc<Rows>, undo: &[Undo]) {
    for (key, before) in undo.iter().rev() {
        replace(rows, key.clone(), before.clone());
    }
}

fn between<'a>(
    rows: &'a Rows,
    from: &[u8],
    to: &[u8],
) -> impl Iterator<Item = (&'a Arc<[u8]>, &'a Cell)> + use<'a> {
    rows.range::<[u8], _>((Bound::Included(from), Bound::Excluded(to.max(from))))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn disk_with(key: &[u8]) -> (MemoryDisk, Box<dyn Store>) {
        let disk = MemoryDisk::default();
        let mut store = disk.store();
        store.put(key, b"old").unwrap();
        store.commit().unwrap();
        (disk, store)
    }

    #[test]
    fn only_committed_writes_are_durable() {
        let (disk, mut store) = disk_with(b"a");
        store.delete(b"a", b"b").unwrap();
        store.put(b"c", b"new").unwrap();
        assert_eq!(store.scan(b"", b"z", 9).unwrap(), [(b"c".to_vec(), b"new".to_vec())]);
        assert_eq!(disk.snapshot().rows().collect::<Vec<_>>(), [(&b"a"[..], &b"old"[..])]);
        assert_eq!(disk.store().scan(b"", b"z", 9).unwrap(), [(b"a".to_vec(), b"old".to_vec())]);
    }

    #[test]
    fn a_failed_sync_may_land_and_is_never_retried() {
        for lands in [false, true] {
            let (disk, mut store) = disk_with(b"a");
            let error = DiskError::Failed("sync".into());
            disk.set_fault(Some(Fault { point: Point::Sync, after: 0, error, lands }));
            store.put(b"b", b"new").unwrap();
            assert!(store.commit().is_err());
            assert!(store.commit().is_err());
            assert_eq!(disk.store().get(b"b").unwrap().is_some(), lands);
        }
    }

    #[test]
    fn a_rotten_row_fails_reads_until_it_is_salvaged() {
        let (disk, mut store) = disk_with(b"a");
        assert_eq!(disk.rot(7), Some(b"a".to_vec()));
        assert!(matches!(store.scan(b"", b"z", 9), Err(DiskError::Damaged(_))));
        store.salvage().unwrap();
        assert_eq!(store.get(b"a"), Ok(None));
    }

    #[test]
    fn a_vault_notices_a_file_copy_until_it_is_written() {
        let disk = MemoryDisk::default();
        disk.vault().store(b"one").unwrap();
        disk.restore_everything(&disk.snapshot());
        assert!(matches!(disk.vault().load(), Ok(VaultContents::Copied(_))));
        disk.vault().store(b"two").unwrap();
        assert!(matches!(disk.vault().load(), Ok(VaultContents::Current(_))));
    }
}
