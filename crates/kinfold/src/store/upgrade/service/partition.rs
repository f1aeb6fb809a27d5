//! The mailboxes of one partition of an old backup. Only the places of their pieces are in memory.
//!
//! A head's older layers are *slabs*. The first begins with the numbers of the head's leaves. The *tail* is the other
//! layers, the newest first, each after its length. Each slab, leaf and layer of the tail ends in a checksum.

use std::collections::BTreeMap;
use std::fs::File;
use std::ops::Bound::{Excluded, Unbounded};
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use bytes::Bytes;
use kinfold_core::{Bin, Depot, DiskError, JournalId, Stint, Store};

use crate::store::{BinName, Change, OpenBin, Shelf, take_bytes};

/// It counts for so much that no change in memory takes it below zero. Nothing reads it.
const HELD_BYTES: u64 = 1 << 48;
/// No release wrote more than 15.
const LAYERS_MAX: usize = 64;

/// Some bytes of the file.
#[derive(Clone, Copy)]
pub(super) struct Span {
    pub at: u64,
    pub length: u32,
}

pub(super) struct Head {
    /// Their numbers.
    pub slabs: Span,
    pub tail: Span,
}

pub(crate) struct PartitionDepot {
    file: Arc<File>,
    pub(super) heads: BTreeMap<JournalId, Head>,
    /// Slabs and leaves, by their numbers.
    pub(super) pages: BTreeMap<(JournalId, [u8; 8]), Span>,
}

struct Leaves {
    file: Arc<File>,
    name: BinName,
    places: Vec<Option<Span>>,
}

impl PartitionDepot {
    pub(super) fn new(file: Arc<File>) -> Self {
        Self { file, heads: BTreeMap::new(), pages: BTreeMap::new() }
    }
}

impl Depot for PartitionDepot {
    fn open(&self, bin: Bin) -> Result<Box<dyn Store>, DiskError> {
        let Bin::Mailbox(id) = bin else { return Err(read_only()) };
        let (head, name) = (self.heads.get(&id).ok_or_else(damaged)?, BinName::from(bin));
        let place = |number: &[u8; 8]| self.pages.get(&(id, *number)).copied();
        let (numbers, tail) = (read(&self.file, head.slabs)?, read(&self.file, head.tail)?);
        let slabs = numbers.as_chunks().0.iter().take(LAYERS_MAX);
        let slabs = slabs.map(|number| read_piece(&self.file, name, place(number)));
        let slabs = slabs.collect::<Result<Vec<_>, _>>()?;
        let (base, middle) = slabs.split_first().ok_or_else(damaged)?;
        let (leaves, first): (Vec<[u8; 8]>, _) =
            postcard::take_from_bytes(base).map_err(|_| damaged())?;
        let mut layers =
            Vec::from_iter([first].into_iter().chain(middle.iter().map(Vec::as_slice)));
        let mut tail = &tail[..];
        while !tail.is_empty() && layers.len() < LAYERS_MAX {
            let layer = take_bytes(&mut tail).and_then(|piece| name.open(piece));
            layers.insert(slabs.len(), layer.ok_or_else(damaged)?);
        }
        if layers.len() == LAYERS_MAX {
            return Err(damaged());
        }
        let places = leaves.iter().map(place).collect();
        let shelf = Leaves { file: self.file.clone(), name, places };
        Ok(Box::new(OpenBin::open(shelf, bin, HELD_BYTES, &layers)?))
    }

    fn stint(&self) -> Stint {
        Stint { folder: 0, id: 0 }
    }

    fn forget(&self, _: Bin) -> Result<(), DiskError> {
        Err(read_only())
    }

    fn sync(&self) -> Result<(), DiskError> {
        Err(read_only())
    }

    fn next_mailbox(&self, id: Option<JournalId>) -> Result<Option<JournalId>, DiskError> {
        Ok(self.heads.range((id.map_or(Unbounded, Excluded), Unbounded)).next().map(|it| *it.0))
    }

    fn mailbox_count(&self) -> Result<u64, DiskError> {
        Ok(self.heads.len() as u64)
    }

    fn held_bytes(&self) -> u64 {
        self.pages.values().map(|page| u64::from(page.length)).sum()
    }
}

impl Shelf for Leaves {
    fn layers_to_keep(&self, layer_bytes: &[usize]) -> usize {
        layer_bytes.len()
    }

    fn read_leaf(
        &mut self,
        place: u32,
        _: impl Iterator<Item = (u32, u64)>,
    ) -> Result<Bytes, DiskError> {
        let span = self.places.get(place as usize).copied().flatten();
        read_piece(&self.file, self.name, span).map(Bytes::from)
    }

    fn leaf_at_hand(&mut self, _: u32) -> Option<Bytes> {
        None
    }

    fn commit(&mut self, _: Option<Change>) -> Result<(), DiskError> {
        Err(read_only())
    }

    fn count(&self, _: u64, _: u64) {}
}

fn read_piece(file: &File, name: BinName, span: Option<Span>) -> Result<Vec<u8>, DiskError> {
    name.opened(read(file, span.ok_or_else(damaged)?)?).ok_or_else(damaged)
}

fn read(file: &File, Span { at, length }: Span) -> Result<Vec<u8>, DiskError> {
    let mut bytes = vec![0; length as usize];
    let failed = |error| DiskError::Failed(format!("cannot read the backup: {error}"));
    file.read_exact_at(&mut bytes, at).map(|()| bytes).map_err(failed)
}

fn damaged() -> DiskError {
    DiskError::Damaged("part of a mailbox is missing from the backup, or fails its checksum".into())
}

fn read_only() -> DiskError {
    DiskError::Failed("a backup is only read".into())
}
