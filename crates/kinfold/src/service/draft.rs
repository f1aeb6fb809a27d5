//! An open mailbox whose pieces are in a cell, and its commits until they are part of a swap.
//!
//! A head's older layers are *slabs*, which are stored as leaves are. The first slab is the *base*, and begins with the numbers
//! of the head's leaves. The *tail* is the other layers, each after its length. The newest is first, because PostgreSQL does
//! not log the end of a row again if that is unchanged. Each slab, layer of the tail and leaf ends in a checksum.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use kinfold_core::{Bin, DiskError, Draft, JournalId, PeerKey, Store, Wish};
use parking_lot::Mutex;
use tokio::runtime::{Handle, RuntimeFlavor};

use super::leaves::LeafName;
use super::postgres::{Shared, random};
use crate::store::{BinName, Change, OpenBin, Shelf, encode, put_bytes, take_bytes};

/// Each slab costs a cold mailbox a look-up, and each layer a little time to apply.
const SLABS_MAX: usize = 4;
const LAYERS_MAX: usize = SLABS_MAX + 11;
/// Two versions of a head's row then fit in one page, so an append touches no index.
const TAIL_BYTES_MAX: usize = 3_750;
/// A commit by which the mailbox grows more than by a receipt leaves room for the receipts that will follow.
const RECEIPT_BYTES: u64 = 256;
const TAIL_BYTES_FULL: usize = 2_500;
/// How much of one range of rows is fetched ahead.
const AHEAD_BYTES_MAX: u64 = 512 << 10;

const CHECKSUM_BYTES: usize = size_of::<u64>();

pub type Numbers = Vec<[u8; 8]>;

/// Some commits of one mailbox, as one change of its rows in the cell.
#[derive(Default)]
pub struct Edit {
    /// Whether all slabs and leaves from before it go. With no new list of slabs, the head goes too.
    pub wipes: bool,
    pub growth_bytes: i64,
    /// With a new list, `tail` takes the place of the old one. Otherwise it goes in front.
    pub slab_list: Option<Numbers>,
    pub tail: Vec<u8>,
    pub slabs: Pieces,
    pub leaves: Pieces,
    pub seats: BTreeMap<PeerKey, bool>,
}

#[derive(Default)]
pub struct Pieces {
    pub new: Vec<(LeafName, Bytes)>,
    pub dropped: Vec<LeafName>,
}

/// What [`Draft::take`] returns.
pub struct Taken {
    pub edit: Edit,
    pending: Arc<Mutex<Pending>>,
}

#[derive(Default)]
struct Pending {
    /// Those that the next commit takes along.
    seats: BTreeMap<PeerKey, bool>,
    edit: Option<Edit>,
    /// The leaves that the cell may not have.
    leaves: Vec<(LeafName, Bytes)>,
    /// The mailbox's size with that edit, and without.
    held_bytes: u64,
    taken_bytes: u64,
}

#[derive(Clone)]
pub struct CellDraft {
    store: Arc<Shared>,
    id: JournalId,
    pending: Arc<Mutex<Pending>>,
}

struct CellShelf {
    draft: CellDraft,
    slabs: Numbers,
    numbers: Numbers,
    /// Whether its first commit has yet to drop the rows that it replaces.
    wipes: bool,
    committed_bytes: u64,
    /// The slabs that it was opened on, and their list. Most later heads have the same, and in a storm the cache
    /// keeps nothing for more than a second.
    pinned: Vec<(LeafName, usize)>,
}

impl CellDraft {
    pub fn new(store: Arc<Shared>, id: JournalId, held_bytes: u64) -> Self {
        let pending = Pending { held_bytes, taken_bytes: held_bytes, ..Pending::default() };
        Self { store, id, pending: Arc::new(pending.into()) }
    }

    /// The rows of the head that the cell has. The checksums of `pages` have been checked.
    pub fn rows(
        &self,
        slabs: Numbers,
        pages: &[Bytes],
        mut tail: &[u8],
    ) -> Result<Box<dyn Store>, DiskError> {
        let (base, middle) = pages.split_first().ok_or_else(damaged)?;
        let (numbers, first) = split_base(base)?;
        let mut layers =
            Vec::from_iter([first].into_iter().chain(middle.iter().map(|it| content(it))));
        while !tail.is_empty() {
            layers.insert(pages.len(), unseal(self.id, take_bytes(&mut tail).unwrap_or_default())?);
        }
        let held_bytes = self.pending.lock().held_bytes;
        self.open((slabs, pages, numbers), false, held_bytes, &layers)
    }

    pub fn empty_rows(&self) -> Result<Box<dyn Store>, DiskError> {
        self.open(Default::default(), false, 0, &[])
    }

    fn open(
        &self,
        (slabs, pages, numbers): (Numbers, &[Bytes], Numbers),
        wipes: bool,
        held_bytes: u64,
        layers: &[&[u8]],
    ) -> Result<Box<dyn Store>, DiskError> {
        let list = pages.first().map(|_| (LeafName::of_slab_list(self.id), slabs.concat().into()));
        let named = slabs.iter().map(|it| LeafName(self.id, *it)).zip(pages.iter().cloned());
        let pinned = Vec::from_iter(named.chain(list).map(|(name, page)| {
            let bytes = page.len();
            self.store.leaves.pin(name, page);
            (name, bytes)
        }));
        let (draft, committed_bytes) = (self.clone(), held_bytes);
        let shelf = CellShelf { draft, slabs, numbers, wipes, committed_bytes, pinned };
        Ok(Box::new(OpenBin::open(shelf, Bin::Mailbox(self.id), held_bytes, layers)?))
    }
}

impl Draft for CellDraft {
    fn seat(&mut self, phone: PeerKey, is_seated: bool) -> Result<(), DiskError> {
        self.pending.lock().seats.insert(phone, is_seated);
        Ok(())
    }

    fn forget(&mut self) -> Result<Box<dyn Store>, DiskError> {
        self.open(Default::default(), true, 0, &[])
    }

    fn take(&mut self) -> Option<kinfold_core::Edit> {
        let Pending { edit, held_bytes, taken_bytes, .. } = &mut *self.pending.lock();
        let mut edit = edit.take()?;
        edit.growth_bytes = *held_bytes as i64 - std::mem::replace(taken_bytes, *held_bytes) as i64;
        Some(Box::new(Taken { edit, pending: self.pending.clone() }))
    }
}

impl Taken {
    /// The cell has its slabs and leaves now, so they need only be cached.
    pub fn note_won(self, store: &Shared, id: JournalId) {
        let Edit { slab_list, slabs, leaves: Pieces { new, .. }, .. } = self.edit;
        new.iter()
            .chain(&slabs.new)
            .for_each(|(name, page)| store.leaves.keep(*name, page.clone()));
        slab_list.inspect(|list| store.note_slabs(id, list));
        self.pending.lock().leaves.retain(|(name, _)| new.iter().all(|(won, _)| won != name));
    }
}

impl CellShelf {
    fn name(&self, place: u32) -> Option<LeafName> {
        Some(LeafName(self.draft.id, *self.numbers.get(place as usize)?))
    }

    fn at_hand(&self, name: LeafName) -> Option<Bytes> {
        let pending = self.draft.pending.lock();
        let own = pending.leaves.iter().find(|(own, _)| *own == name).map(|(_, page)| page.clone());
        own.or_else(|| self.draft.store.leaves.get(name))
    }

    /// Those of the first few `leaves` that have to be fetched.
    fn to_fetch(
        &self,
        leaves: impl Iterator<Item = (u32, u64)>,
    ) -> impl Iterator<Item = (LeafName, u64)> {
        let mut before = 0;
        let first_few = leaves.take_while(move |(_, bytes)| {
            before += bytes;
            before - bytes < AHEAD_BYTES_MAX
        });
        let named = first_few.filter_map(|(place, bytes)| Some((self.name(place)?, bytes)));
        named.filter(|(name, _)| self.at_hand(*name).is_none())
    }

    /// Makes `places` its leaves, of which `pages` are the new ones.
    fn change_leaves(
        &mut self,
        Pending { edit, leaves, .. }: &mut Pending,
        places: &[Option<u32>],
        pages: &[Vec<u8>],
    ) -> Result<(), DiskError> {
        let (edit, id, mut pages) = (edit.get_or_insert_default(), self.draft.id, pages.iter());
        let mut unused = Vec::from_iter(self.numbers.drain(..).map(Some));
        for place in places {
            let number = match place {
                Some(place) => {
                    unused.get_mut(*place as usize).and_then(Option::take).ok_or_else(damaged)?
                }
                None => {
                    let new = edit.leaves.add(id, pages.next().ok_or_else(damaged)?)?;
                    leaves.push(new.clone());
                    new.0.1
                }
            };
            self.numbers.push(number);
        }
        edit.leaves.dropped.extend(unused.into_iter().flatten().map(|number| LeafName(id, number)));
        Ok(())
    }

    /// The most that the tail may take after a commit that leaves the mailbox with `held_bytes`.
    fn tail_bytes_max(&self, held_bytes: u64) -> usize {
        if held_bytes > self.committed_bytes + RECEIPT_BYTES {
            TAIL_BYTES_FULL
        } else {
            TAIL_BYTES_MAX
        }
    }
}

impl Drop for CellShelf {
    fn drop(&mut self) {
        self.pinned.iter().for_each(|(name, _)| self.draft.store.leaves.unpin(*name));
    }
}

impl Pieces {
    fn add(&mut self, id: JournalId, bytes: &[u8]) -> Result<(LeafName, Bytes), DiskError> {
        let new = (LeafName(id, random()?.to_be_bytes()), Bytes::from(seal(id, bytes)));
        self.new.push(new.clone());
        Ok(new)
    }
}

impl Shelf for CellShelf {
    fn layers_to_keep(&self, layer_bytes: &[usize]) -> usize {
        if layer_bytes.len() < LAYERS_MAX { layer_bytes.len() } else { self.slabs.len() }
    }

    /// Receipts and summaries replace each other, so a tail may shrink enough once it is joined. If not, it becomes a slab.
    fn fewer_layers(&self, layer_bytes: &[usize], held_bytes: u64) -> Option<usize> {
        let tail = layer_bytes.get(self.slabs.len()..)?;
        match tail.len() {
            _ if tail.iter().sum::<usize>() <= self.tail_bytes_max(held_bytes) => None,
            1 => (self.slabs.len() == SLABS_MAX).then_some(1),
            _ => Some(self.slabs.len()),
        }
    }

    fn read_leaf(
        &mut self,
        place: u32,
        later: impl Iterator<Item = (u32, u64)>,
    ) -> Result<Bytes, DiskError> {
        let name = self.name(place).ok_or_else(damaged)?;
        let page = match self.at_hand(name) {
            Some(page) => page,
            None => {
                let later = self.to_fetch(later).map(|(name, _)| name);
                without_other_tasks(|| self.draft.store.read_leaf(name, later))?
            }
        };
        Ok(page.slice_ref(content(&page)))
    }

    fn leaf_at_hand(&mut self, place: u32) -> Option<Bytes> {
        self.at_hand(self.name(place)?).map(|page| page.slice_ref(content(&page)))
    }

    fn wish(&self, leaves: impl Iterator<Item = (u32, u64)>) -> Option<Wish> {
        let wanted = Vec::from_iter(self.to_fetch(leaves));
        (!wanted.is_empty()).then(|| Box::new(wanted) as Wish)
    }

    fn commit(&mut self, change: Option<Change>) -> Result<(), DiskError> {
        let (id, pending) = (self.draft.id, self.draft.pending.clone());
        let pending = &mut *pending.lock();
        if !pending.seats.is_empty() {
            pending.edit.get_or_insert_default().seats.append(&mut pending.seats);
        }
        if std::mem::take(&mut self.wipes) || change.as_ref().is_some_and(|it| it.pieces.is_empty())
        {
            let seats = pending.edit.take().unwrap_or_default().seats;
            pending.edit = Some(Edit { wipes: true, seats, ..Edit::default() });
            (pending.leaves, pending.held_bytes, self.slabs, self.numbers) = Default::default();
        }
        let Some(Change { held_bytes, leaves, kept, pieces, .. }) = change else { return Ok(()) };
        let (kept, tail_bytes_max) = (usize::from(kept), self.tail_bytes_max(held_bytes));
        // From here on it is for the cell to count them.
        self.count(held_bytes, self.committed_bytes);
        (self.committed_bytes, pending.held_bytes) = (held_bytes, held_bytes);
        let Some((layer, pages)) = pieces.split_last() else { return Ok(()) };
        leaves.map_or(Ok(()), |places| self.change_leaves(pending, &places, pages))?;
        let edit = pending.edit.get_or_insert_default();
        let older = std::mem::take(&mut edit.tail);
        let is_append = kept > self.slabs.len();
        if kept < self.slabs.len().max(1) || layer.len() > tail_bytes_max {
            let start = if kept == 0 { encode(&self.numbers) } else { Vec::new() };
            edit.slabs.dropped.extend(self.slabs.drain(kept..).map(|number| LeafName(id, number)));
            self.slabs.push(edit.slabs.add(id, &[&start[..], layer].concat())?.0.1);
        } else {
            put_bytes(&mut edit.tail, &seal(id, layer));
        }
        match is_append {
            true => edit.tail.extend(older),
            false => edit.slab_list = Some(self.slabs.clone()),
        }
        Ok(())
    }

    fn memory_bytes(&self) -> usize {
        self.pinned.iter().map(|(_, bytes)| bytes).sum()
    }

    fn count(&self, before: u64, after: u64) {
        self.draft.store.held_bytes.fetch_add(after as i64 - before as i64, Relaxed);
    }
}

/// The numbers of a head's leaves, and its first layer.
pub fn split_base(base: &[u8]) -> Result<(Numbers, &[u8]), DiskError> {
    postcard::take_from_bytes(content(base)).map_err(|_| damaged())
}

/// A piece's checksum is checked when it arrives.
fn content(piece: &[u8]) -> &[u8] {
    &piece[..piece.len() - CHECKSUM_BYTES]
}

pub fn is_sound(id: JournalId, piece: &[u8]) -> bool {
    unseal(id, piece).is_ok()
}

pub fn damaged() -> DiskError {
    DiskError::Damaged("part of a mailbox is missing from its cell, or fails its checksum".into())
}

/// A save is taken on a thread that serves other links too, and may set off a trim or a compaction that reads a leaf.
/// Those links then move to another thread.
fn without_other_tasks<T>(wait: impl FnOnce() -> T) -> T {
    match Handle::try_current().map(|runtime| runtime.runtime_flavor()) {
        Ok(RuntimeFlavor::MultiThread) => tokio::task::block_in_place(wait),
        _ => wait(),
    }
}

fn seal(id: JournalId, bytes: &[u8]) -> Vec<u8> {
    let mut piece = Vec::with_capacity(bytes.len() + CHECKSUM_BYTES);
    BinName::from(Bin::Mailbox(id)).seal(bytes, &mut piece);
    piece
}

fn unseal(id: JournalId, piece: &[u8]) -> Result<&[u8], DiskError> {
    BinName::from(Bin::Mailbox(id)).open(piece).ok_or_else(damaged)
}
