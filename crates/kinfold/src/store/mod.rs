//! The data folder: an ordered map with a checksum on every byte.
//!
//! | File | Holds |
//! | --- | --- |
//! | `store-tree` | the rows as of the last checkpoint |
//! | `store-header` | its header once more |
//! | `store-log`, `store-log-copy` | the commits since, twice |
//! | `store-damage` | where damage was met, until it is repaired |
//! | `store-aside` | the pages that a repair could not read, and that are tried again |
//! | `unreadable` | where a read failed, until it works or is taken for damage |
//! | `lock` | the lock; it is one byte long while a commit may be unsynced |
//!
//! A small commit adds one record to the log. A large one, or one that finds the log full, is a
//! checkpoint: it writes new pages into free blocks of the tree's file, and then a header that
//! names them.
//!
//! An error from the system fails the call, and is never taken for damage at once. A commit counts
//! only if every write worked, and its files still have their names.

mod aside;
mod blocks;
mod border;
mod changes;
#[cfg(feature = "relay")]
mod depot;
mod header;
mod log;
mod log_file;
mod merge;
mod page;
mod salvage;
mod sectors;
mod space;
mod tidy;
mod tree;
mod upgrade;

use std::ops::Bound;
use std::path::Path;
use std::sync::Arc;

use kinfold_core::{DiskError, KeyRange, Row, Store, Visitor, patch};

use self::blocks::{BLOCK_BYTES, readable};
use self::changes::{Key, Recent};
#[cfg(feature = "fuzzing")]
pub use self::depot::fuzzing::PIECES;
#[cfg(feature = "relay")]
pub(crate) use self::depot::{
    BinName, Change, OpenBin, Shelf, StoppedFolder, has_depot, open_noted_mailboxes,
};
#[cfg(feature = "relay")]
pub use self::depot::{FileDepot, open_mailboxes};
use self::log::Log;
use self::merge::{Edit, Leaves};
pub(crate) use self::page::{put_bytes, take_bytes};
pub(crate) use self::sectors::Sectors;
use self::space::Side;
use self::tidy::Tidying;
use self::tree::{LARGE_BYTES, Tree};
pub(crate) use self::upgrade::Fenced;
#[cfg(feature = "fuzzing")]
pub use self::upgrade::service::fuzzing::OLD_BACKUP;
#[cfg(feature = "relay")]
pub(crate) use self::upgrade::service::{OldBackup, OldPartition};
use self::upgrade::{BORDER_FILE, Import};
use crate::folder::{At, Folder, unless_full};

const TREE: &str = "store-tree";
/// A new tree's file, until it is whole.
const UNFINISHED: &str = "store-tree.unfinished";
const KEY_BYTES_MAX: usize = 2 << 10;
/// Uncommitted changes go into the tree once they take this much memory, or half the cache's. Their
/// commit is then a checkpoint, so that they are written only once.
const UNCOMMITTED_BYTES_FULL: usize = 256 << 10;
/// The tree takes in large rows once this many wait.
const LEAVES_FULL: usize = 256;

/// A [`Store`] in one folder. A small commit costs two syncs or a redo, and a checkpoint three. Opening, reading
/// and closing cost none.
pub struct FileStore {
    tree: Tree,
    log: Log,
    recent: Recent,
    /// Large rows that were written as they came, and that the tree has yet to name.
    leaves: Leaves,
    /// The first error, which every later call reports.
    state: Result<(), DiskError>,
    /// Whether the tree has changed since its last checkpoint.
    is_merged: bool,
    /// Whether the next commit completes a salvage.
    is_salvaged: bool,
    /// Whether the lock file says that a commit may be unsynced.
    is_marked: bool,
    tidying: Tidying,
    retry: Option<aside::Retry>,
    cache_bytes: usize,
    sectors: Arc<Sectors>,
    folder: Folder,
}

impl FileStore {
    /// Opens the store in `dir`, making both if they are missing. It keeps about `cache_bytes` of
    /// pages in memory. A store of 0.5.0 is first copied into today's files.
    ///
    /// Fails with [`DiskError::InUse`] if it is open already, here or in another process. A damaged
    /// store opens, and every call but [`Store::salvage`] then reports the damage.
    pub fn open(dir: &Path, cache_bytes: usize) -> Result<Self, DiskError> {
        Self::open_fencing(dir, cache_bytes, || Ok(()))
    }

    /// The same, and calls `fence` once a store of 0.5.0 is copied, while its files still count.
    /// That must keep 0.5.0 from going on, since it would find no store and begin a second.
    pub(crate) fn open_fencing(
        dir: &Path,
        cache_bytes: usize,
        fence: impl FnOnce() -> Result<(), DiskError>,
    ) -> Result<Self, DiskError> {
        let folder = Folder::open(dir)?;
        let sectors = Arc::new(Sectors::open(&folder)?);
        let is_marked = folder.lock_file().metadata().at(dir)?.len() > 0;
        let is_new = !folder.has(TREE)?;
        if is_new {
            create(&folder, &sectors)?;
        }
        let (tree, log, recent, state) = read(&folder, &sectors, cache_bytes, is_marked)?;
        let mut store = Self {
            tree,
            log,
            recent,
            leaves: Leaves::new(),
            state: Ok(()),
            is_merged: false,
            is_salvaged: false,
            is_marked: is_marked || is_new,
            tidying: Tidying::default(),
            retry: None,
            cache_bytes,
            sectors,
            folder,
        };
        if store.must_import_afresh(state.is_err())? {
            store.start_afresh()?;
        } else if let Err(damage) = state {
            return readable(store.run(|_| Err::<(), _>(damage))).map(|_| store);
        }
        let opened = store.run(|store| {
            if is_marked {
                // The tree's name may not be on disk either.
                store.folder.sync()?;
            }
            store.settle()?;
            if is_marked {
                unless_full(store.tree.cut_uncommitted())?;
            }
            store.import(fence)?;
            store.check().and_then(|()| store.part())
        });
        match opened {
            // A salvage would pass half a copy off as the store. The next opening starts it again.
            Err(DiskError::Damaged(why)) if store.must_import_afresh(true)? => {
                Err(DiskError::Failed(why))
            }
            opened => readable(opened).map(|_| store),
        }
    }

    /// Deletes a store that is closed. The tree goes first, and without it the rest means nothing.
    fn remove(dir: &Path) -> Result<(), DiskError> {
        let folder = Folder::open(dir)?;
        folder.remove(TREE).and_then(|()| folder.sync())?;
        log::FILES
            .iter()
            .chain(&[header::COPY, BORDER_FILE, aside::FILE])
            .try_for_each(|name| folder.remove(name))?;
        salvage::forget(&folder)
    }

    /// Writes the header and the log afresh where they are in doubt. A disk that is too full for that
    /// still serves reads, and the next write tries again.
    fn settle(&mut self) -> Result<(), DiskError> {
        unless_full(self.tree.settle())?;
        unless_full(self.log.settle(&self.folder))
    }

    /// Fails if damage is known without reading a page.
    fn check(&mut self) -> Result<(), DiskError> {
        self.check_length(self.tree.blocks.count()?)?;
        let Tree { blocks, header, unreadable_block, .. } = &mut self.tree;
        if let Some(bad) = self.sectors.bad() {
            *unreadable_block =
                (bad.name == TREE).then_some((bad.offset / BLOCK_BYTES as u64) as u32);
            return Err(DiskError::Damaged(format!(
                "{} has a bad sector",
                self.folder.path().join(&bad.name).display()
            )));
        }
        if header.is_suspect || salvage::noted(&self.folder)?.is_some() {
            return Err(blocks.damaged("awaits a repair"));
        }
        Ok(())
    }

    /// The scrub would take weeks to reach the end of a file that was cut short, and a guardian would
    /// give receipts meanwhile.
    fn check_length(&self, blocks: u64) -> Result<(), DiskError> {
        match self.is_salvaged || blocks >= self.tree.header.blocks.into() {
            true => Ok(()),
            false => Err(self.tree.blocks.damaged("is cut short")),
        }
    }

    /// Fails if the tree's file has been deleted, replaced or cut since it was opened.
    fn check_file(&mut self) -> Result<(), DiskError> {
        self.tree.check_file().and_then(|blocks| self.check_length(blocks))
    }

    fn run<T>(
        &mut self,
        action: impl FnOnce(&mut Self) -> Result<T, DiskError>,
    ) -> Result<T, DiskError> {
        self.state.clone()?;
        action(self).inspect_err(|error| {
            if let DiskError::Damaged(_) = error {
                // Without the note, a salvage still finds damage that lies near the start.
                let _ = salvage::note(&self.folder, self.tree.unreadable_block.unwrap_or(0));
            }
            self.state = Err(error.clone());
        })
    }

    /// The same, also while the store waits for a salvage, which keeps all of the log.
    fn run_on_log(
        &mut self,
        action: impl FnOnce(&mut Self) -> Result<(), DiskError>,
    ) -> Result<(), DiskError> {
        readable(self.state.clone())?;
        action(self).inspect_err(|error| self.state = Err(error.clone()))
    }

    fn set(&mut self, key: &[u8], value: Option<&[u8]>) -> Result<(), DiskError> {
        self.merge_leaves_in(key, |it| it == key)?;
        // The next commit is a checkpoint anyway, so no log will want the row.
        if let Some(value) = value.filter(|it| self.is_merged && it.len() >= LARGE_BYTES) {
            let mut page = Vec::with_capacity(key.len() + value.len() + 2 * BLOCK_BYTES);
            [key, value].iter().for_each(|bytes| put_bytes(&mut page, bytes));
            self.leaves.insert(key.to_vec(), self.tree.write(&mut page, Side::of(key))?);
            return if self.leaves.len() < LEAVES_FULL { Ok(()) } else { self.merge(None) };
        }
        self.recent.set(key, value);
        if self.recent.uncommitted_bytes >= UNCOMMITTED_BYTES_FULL.max(self.cache_bytes / 2) {
            self.merge(None)?;
        }
        Ok(())
    }

    /// Call it before reading or changing the rows from `from` on, for as long as they are `within`.
    fn merge_leaves_in(
        &mut self,
        from: &[u8],
        within: impl Fn(&[u8]) -> bool,
    ) -> Result<(), DiskError> {
        let next = self.leaves.range::<[u8], _>((Bound::Included(from), Bound::Unbounded)).next();
        if next.is_some_and(|(key, _)| within(key)) { self.merge(None) } else { Ok(()) }
    }

    /// Moves the recent changes into the tree, and then deletes the rows in `cut`.
    fn merge(&mut self, cut: Option<(&[u8], &[u8])>) -> Result<(), DiskError> {
        let mut changes = self.recent.take();
        changes.retain(|key, _| !cut.is_some_and(|(from, to)| (from..to).contains(&&key[..])));
        self.begin_writing()?;
        self.is_merged = true;
        let leaves = std::mem::take(&mut self.leaves);
        self.tree.merge(Edit { cut, changes, leaves, ..Edit::default() })
    }

    fn checkpoint(&mut self) -> Result<(), DiskError> {
        self.check_file().and_then(|()| self.tree.check_header())?;
        self.merge(None)?;
        self.tree.checkpoint()?;
        self.tree.blocks.check_name()?;
        if !self.tree.header.is_parted {
            self.folder.remove(BORDER_FILE)?;
        }
        self.log.restart(self.tree.header.edition);
        self.is_merged = false;
        if std::mem::take(&mut self.is_salvaged) {
            if self.sectors.bad().is_some() {
                self.log.erase(&self.folder)?;
                self.sectors.forget(&self.folder)?;
            }
            salvage::forget(&self.folder)?;
        }
        Ok(())
    }

    /// Commits, and returns a redo instead of syncing if that takes at most `bytes_max`.
    fn commit_within(&mut self, bytes_max: usize) -> Result<Option<Vec<u8>>, DiskError> {
        if self.is_merged {
            return self.checkpoint().map(|()| None);
        }
        let record = self.recent.commit();
        if record.is_empty() {
            return Ok(None);
        }
        if self.log.end_with(&record) > self.tree.header.log_bytes_max.into() {
            return self.checkpoint().map(|()| None);
        }
        self.check_file()?;
        self.begin_writing()?;
        let redo = self.log.redo_of(&record).filter(|redo| redo.len() <= bytes_max);
        match self.log.append(&self.folder, &self.sectors, &record, redo.is_none()) {
            // The tree's file may have free blocks, and after a checkpoint the log starts again.
            Err(DiskError::Full) => self.checkpoint().map(|()| None),
            appended => appended.map(|()| redo),
        }
    }

    fn begin_writing(&mut self) -> Result<(), DiskError> {
        self.mark().and_then(|()| self.tree.settle())
    }

    /// Notes that a commit may have neither a sync nor a redo, until the store is closed. The mark
    /// needs no sync: after a power loss, whatever can be read is on disk.
    fn mark(&mut self) -> Result<(), DiskError> {
        if !self.is_marked {
            self.folder.lock_file().set_len(1).at(self.folder.path())?;
            self.is_marked = true;
        }
        Ok(())
    }
}

impl Store for FileStore {
    fn get(&mut self, key: &[u8]) -> Result<Option<Vec<u8>>, DiskError> {
        self.run(|store| {
            store.merge_leaves_in(key, |it| it == key)?;
            if let Some(value) = store.recent.get(key) {
                return Ok(value.clone());
            }
            let (mut found, mut next) = (None, Key::from(key));
            next.push(0);
            store.tree.scan(key, &next, &mut |_, value| {
                found = Some(value.to_vec());
                false
            })?;
            Ok(found)
        })
    }

    fn scan(&mut self, from: &[u8], to: &[u8], count: usize) -> Result<Vec<Row>, DiskError> {
        scan(self, from, to, count)
    }

    fn visit(&mut self, from: &[u8], to: &[u8], visit: &mut Visitor) -> Result<(), DiskError> {
        self.run(|store| {
            store.merge_leaves_in(from, |it| it < to)?;
            let Self { tree, recent, .. } = store;
            let mut from = from;
            for newer in recent.rows(from, to).map(Some).chain([None]) {
                let mut older =
                    |key: &[u8], value: &[u8]| recent.get(key).is_some() || visit(key, value);
                let goes_on = tree.scan(from, newer.map_or(to, |(key, _)| key), &mut older)?;
                match newer {
                    Some((key, value)) if goes_on && visit(key, value) => from = key,
                    _ => break,
                }
            }
            Ok(())
        })
    }

    fn put(&mut self, key: &[u8], value: &[u8]) -> Result<(), DiskError> {
        self.run(|store| store.set(key, Some(value)))
    }

    fn delete(&mut self, from: &[u8], to: &[u8]) -> Result<(), DiskError> {
        self.run(|store| {
            if to.strip_suffix(&[0]) == Some(from) {
                return store.set(from, None);
            }
            // A few rows go one by one, which spares the commit a checkpoint.
            let (mut keys, mut bytes) = (Vec::new(), 0);
            store.visit(from, to, &mut |key, value| {
                keys.push(key.to_vec());
                bytes += key.len() + value.len();
                bytes < LARGE_BYTES
            })?;
            match bytes < LARGE_BYTES {
                true => keys.iter().try_for_each(|key| store.set(key, None)),
                false => store.merge(Some((from, to))),
            }
        })
    }

    fn commit(&mut self) -> Result<(), DiskError> {
        self.commit_unsynced(0).map(drop)
    }

    fn commit_unsynced(&mut self, bytes_max: usize) -> Result<Option<Vec<u8>>, DiskError> {
        self.run(|store| store.commit_within(bytes_max))
    }

    fn redo(&mut self, redo: &[u8]) -> Result<(), DiskError> {
        self.run_on_log(|store| store.log.redo(redo, &mut store.recent))
    }

    fn sync(&mut self) -> Result<(), DiskError> {
        self.run_on_log(|store| match store.log.is_unsynced {
            true => store.mark().and_then(|()| store.log.sync(&store.folder, &store.sectors)),
            false => Ok(()),
        })
    }

    fn salvage(&mut self) -> Result<Option<Vec<KeyRange>>, DiskError> {
        // A read that met damage has left a note, unless the disk is full.
        let (met, noted) = (self.state.is_err(), salvage::noted(&self.folder)?);
        // The log is read again, so it must have what was redone.
        if self.log.is_unsynced {
            self.sync()?;
        }
        let has_header;
        (self.tree, self.log, self.recent, has_header) =
            read(&self.folder, &self.sectors, self.cache_bytes, self.is_marked)?;
        self.leaves.clear();
        (self.state, self.is_merged, self.is_salvaged) = (Ok(()), true, true);
        self.run(|store| {
            store.begin_writing()?;
            store
                .tree
                .mend_border(store.sectors.read_file(&store.folder.path().join(BORDER_FILE))?)?;
            let (suspects, has_aside) = (noted.unwrap_or_default(), store.folder.has(aside::FILE)?);
            let (mut lost, unread) = store.tree.salvage(&suspects, has_aside)?;
            store.set_aside(unread)?;
            if std::mem::take(&mut store.tree.header.is_suspect) || has_header.is_err() {
                lost = vec![Vec::new()..=vec![u8::MAX; KEY_BYTES_MAX]];
            }
            Ok((met || !lost.is_empty()).then_some(lost))
        })
    }

    fn has_set_aside(&mut self) -> Result<bool, DiskError> {
        self.run(|store| store.folder.has(aside::FILE))
    }

    fn regain(&mut self) -> Result<Option<Vec<Row>>, DiskError> {
        self.run(Self::regain_page)
    }

    fn give_up_set_aside(&mut self) -> Result<(), DiskError> {
        self.run(Self::free_aside)
    }

    fn recheck(&mut self) -> Result<(), DiskError> {
        self.run(|store| {
            store.tree.forget_pages();
            store.check_file().and_then(|()| store.tree.check_header())?;
            store.log.check(&store.sectors)?;
            if !store.is_merged {
                // No read of rows meets the border's copy, or the list of the blocks in use.
                let Tree { header, blocks, .. } = &store.tree;
                header
                    .space
                    .iter()
                    .chain(&header.border)
                    .try_for_each(|it| blocks.read(it).map(drop))?;
            }
            store.settle()
        })
    }

    fn tidy(&mut self) -> Result<bool, DiskError> {
        self.run(|store| {
            store.begin_writing()?;
            if !store.recent.is_empty() || store.is_merged {
                store.checkpoint()?;
            }
            let root = store.tree.header.root.clone();
            let is_done = store.tree.tidy(&mut store.tidying)?;
            // The list of the blocks in use may lie at the file's end too.
            if is_done || store.tree.header.root != root {
                store.checkpoint()?;
            }
            if is_done {
                store.tree.trim()?;
                store.log.erase(&store.folder)?;
            }
            Ok(is_done)
        })
    }
}

impl Drop for FileStore {
    fn drop(&mut self) {
        if !self.log.is_kept_twice() {
            self.log.is_settled = false;
            let _ = self.run(|store| {
                store.check_file().and_then(|()| store.mark())?;
                store.log.settle(&store.folder)
            });
        }
        if self.is_marked && self.state.is_ok() && self.tree.is_settled && self.log.is_settled {
            // On failure the mark stays, which costs the next opening a few syncs.
            let _ = self.folder.lock_file().set_len(0);
        }
    }
}

/// The first `count` rows of a visit.
fn scan(
    store: &mut dyn Store,
    from: &[u8],
    to: &[u8],
    count: usize,
) -> Result<Vec<Row>, DiskError> {
    let mut rows = Vec::new();
    store.visit(from, if count == 0 { from } else { to }, &mut |key, value| {
        rows.push((key.to_vec(), value.to_vec()));
        rows.len() < count
    })?;
    Ok(rows)
}

/// Puts an empty tree in place, whole or not at all.
fn create(folder: &Folder, sectors: &Arc<Sectors>) -> Result<(), DiskError> {
    let import = Import::begin(folder, sectors)?;
    folder.remove(UNFINISHED)?;
    let mut tree = Tree::open(folder, UNFINISHED, sectors.clone(), 0)?;
    tree.header.import = import;
    tree.checkpoint()?;
    // After a kill, the mark makes the next opening sync the name before it commits under it.
    folder.lock_file().set_len(1).at(folder.path())?;
    folder.rename(UNFINISHED, TREE)
}

/// Reads the header and the log. If the header is damaged, the store is empty and the last part says so.
///
/// With `is_marked`, the last commit may have been cut before its sync, or its sync may have failed. It
/// can then be read and yet not be on disk, so it must be written afresh before anyone relies on it.
fn read(
    folder: &Folder,
    sectors: &Arc<Sectors>,
    cache_bytes: usize,
    is_marked: bool,
) -> Result<(Tree, Log, Recent, Result<(), DiskError>), DiskError> {
    let mut tree = Tree::open(folder, TREE, sectors.clone(), cache_bytes)?;
    let state = tree.read_header();
    readable(state.clone())?;
    let (mut log, recent) = Log::open(folder, sectors, tree.header.edition, is_marked)?;
    tree.is_settled &= !is_marked;
    log.is_settled &= !is_marked;
    Ok((tree, log, recent, state))
}
