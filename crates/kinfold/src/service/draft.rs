//! An open mailbox whose pieces are in a cell, and its commits until they are part of a swap.
//!
//! A head's *base* is the numbers of its leaves, a random number, and its first layer. Its *tail* is the other layers, each after
//! its length. The newest is first, because PostgreSQL does not log the end of a row again if that is unchanged.
//! The base, each layer of the tail and each leaf end in a checksum.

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

/// Each layer costs a cold mailbox a little time to apply.
const LAYERS_MAX: usize = 12;
/// How much of one range of rows is fetched ahead.
const AHEAD_BYTES_MAX: u64 = 512 << 10;

pub const CHECKSUM_BYTES: usize = size_of::<u64>();

type Numbers = Vec<[u8; 8]>;

/// Some commits of one mailbox, as one change of its rows in the cell.
#[derive(Default)]
pub struct Edit {
    /// Whether all leaves from before it go. With no new base, the head goes too.
    pub wipes: bool,
    pub held_bytes: Option<u64>,
    pub base: Option<Vec<u8>>,
    /// Whether `tail` takes the place of the old one, as it does with a new base. Otherwise it goes in front.
    pub replaces_tail: bool,
    pub tail: Vec<u8>,
    pub new_leaves: Vec<(LeafName, Bytes)>,
    pub dropped_leaves: Vec<LeafName>,
    pub seats: BTreeMap<PeerKey, bool>,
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
}

#[derive(Clone)]
pub struct CellDraft {
    store: Arc<Shared>,
    id: JournalId,
    pending: Arc<Mutex<Pending>>,
}

struct CellShelf {
    draft: CellDraft,
    numbers: Numbers,
    /// Whether its first commit has yet to drop the rows that it replaces.
    wipes: bool,
    committed_bytes: u64,
}

impl CellDraft {
    pub fn new(store: Arc<Shared>, id: JournalId) -> Self {
        Self { store, id, pending: Arc::default() }
    }

    /// The rows of the head that the cell has.
    pub fn rows(
        &self,
        held_bytes: u64,
        base: &[u8],
        mut tail: &[u8],
    ) -> Result<Box<dyn Store>, DiskError> {
        let (numbers, first) = split_base(self.id, base)?;
        let mut layers = vec![first];
        while !tail.is_empty() {
            layers.insert(1, unseal(self.id, take_bytes(&mut tail).unwrap_or_default())?);
        }
        self.open(numbers, false, held_bytes, &layers)
    }

    pub fn empty_rows(&self) -> Result<Box<dyn Store>, DiskError> {
        self.open(Vec::new(), false, 0, &[])
    }

    fn open(
        &self,
        numbers: Numbers,
        wipes: bool,
        held_bytes: u64,
        layers: &[&[u8]],
    ) -> Result<Box<dyn Store>, DiskError> {
        let shelf = CellShelf { draft: self.clone(), numbers, wipes, committed_bytes: held_bytes };
        Ok(Box::new(OpenBin::open(shelf, Bin::Mailbox(self.id), held_bytes, layers)?))
    }
}

impl Draft for CellDraft {
    fn seat(&mut self, phone: PeerKey, is_seated: bool) -> Result<(), DiskError> {
        self.pending.lock().seats.insert(phone, is_seated);
        Ok(())
    }

    fn forget(&mut self) -> Result<Box<dyn Store>, DiskError> {
        self.open(Vec::new(), true, 0, &[])
    }

    fn take(&mut self) -> Option<kinfold_core::Edit> {
        let edit = self.pending.lock().edit.take()?;
        Some(Box::new(Taken { edit, pending: self.pending.clone() }))
    }
}

impl Taken {
    /// The cell has its leaves now, so they need only be cached.
    pub fn note_won(self, store: &Shared) {
        let new = self.edit.new_leaves;
        new.iter().for_each(|(name, page)| store.leaves.keep(*name, page.clone()));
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
                    let name = LeafName(id, random()?.to_be_bytes());
                    let page = Bytes::from(seal(id, pages.next().ok_or_else(damaged)?));
                    edit.new_leaves.push((name, page.clone()));
                    leaves.push((name, page));
                    name.1
                }
            };
            self.numbers.push(number);
        }
        edit.dropped_leaves.extend(unused.into_iter().flatten().map(|number| LeafName(id, number)));
        Ok(())
    }
}

impl Shelf for CellShelf {
    /// Two versions of a head's row then fit in one page, so an append touches no index.
    const TAIL_BYTES_MAX: usize = 3_500;

    fn layers_to_keep(layer_bytes: &[usize]) -> usize {
        if layer_bytes.len() < LAYERS_MAX { layer_bytes.len() } else { 1 }
    }

    fn read_leaf(
        &mut self,
        place: u32,
        later: impl Iterator<Item = (u32, u64)>,
    ) -> Result<Vec<u8>, DiskError> {
        let name = self.name(place).ok_or_else(damaged)?;
        let page = match self.at_hand(name) {
            Some(page) => page,
            None => {
                let later = self.to_fetch(later).map(|(name, _)| name);
                without_other_tasks(|| self.draft.store.read_leaf(name, later))?
            }
        };
        // Its checksum was checked when it arrived.
        Ok(page[..page.len() - CHECKSUM_BYTES].into())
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
            pending.edit =
                Some(Edit { wipes: true, held_bytes: Some(0), seats, ..Edit::default() });
            pending.leaves.clear();
            self.numbers.clear();
        }
        let Some(Change { held_bytes, leaves, kept, pieces }) = change else { return Ok(()) };
        // From here on it is for the cell to count them.
        self.count(held_bytes, self.committed_bytes);
        self.committed_bytes = held_bytes;
        let Some((layer, pages)) = pieces.split_last() else { return Ok(()) };
        leaves.map_or(Ok(()), |places| self.change_leaves(pending, &places, pages))?;
        let edit = pending.edit.get_or_insert_default();
        edit.held_bytes = Some(held_bytes);
        if kept <= 1 {
            (edit.replaces_tail, edit.tail) = (true, Vec::new());
        }
        if kept == 0 {
            // Relays tell bases apart by their checksums, so no phone may be able to choose one.
            let start = encode(&(&self.numbers, random()?));
            edit.base = Some(seal(id, &[&start[..], layer].concat()));
        } else {
            let older = std::mem::take(&mut edit.tail);
            put_bytes(&mut edit.tail, &seal(id, layer));
            edit.tail.extend(older);
        }
        Ok(())
    }

    fn count(&self, before: u64, after: u64) {
        self.draft.store.held_bytes.fetch_add(after as i64 - before as i64, Relaxed);
    }
}

/// The numbers of a head's leaves, and its first layer.
pub fn split_base(id: JournalId, base: &[u8]) -> Result<(Numbers, &[u8]), DiskError> {
    let split = postcard::take_from_bytes::<(Numbers, u64)>(unseal(id, base)?);
    split.map(|((numbers, _), layer)| (numbers, layer)).map_err(|_| damaged())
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
