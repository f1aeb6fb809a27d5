//! Where the pieces of one open bin live: in a folder's log, or in a database.
//!
//! A shelf knows a bin only as numbered leaves and a stack of layers. What they hold is the business of
//! [`OpenBin`](super::OpenBin).

use bytes::Bytes;
use kinfold_core::DiskError;

pub(crate) trait Shelf: Send {
    /// How many of the layers with these lengths the next commit leaves as they are.
    fn layers_to_keep(&self, layer_bytes: &[usize]) -> usize;

    /// The same once that commit has made the last of them, and left the bin with `held_bytes`, if it is fewer.
    fn fewer_layers(&self, _layer_bytes: &[usize], _held_bytes: u64) -> Option<usize> {
        None
    }

    /// One of the last commit's leaves. `later` has the place and size of those that are likely to be
    /// wanted next, in order.
    fn read_leaf(
        &mut self,
        place: u32,
        later: impl Iterator<Item = (u32, u64)>,
    ) -> Result<Bytes, DiskError>;

    /// The same, if that neither waits nor fails.
    fn leaf_at_hand(&mut self, place: u32) -> Option<Bytes>;

    /// Several of them, unless they cannot be read, or there is no room to write them again.
    fn leaves_to_join(&mut self, _places: &[u32]) -> Option<Vec<Vec<u8>>> {
        None
    }

    /// Applies `change`, if the rows have one, on top of the last commit. After a failure, no later one counts.
    fn commit(&mut self, change: Option<Change>) -> Result<(), DiskError>;

    /// What it keeps in memory for as long as the bin is open.
    fn memory_bytes(&self) -> usize {
        0
    }

    /// Notes that the bin's rows, committed or not, went from `before` to `after` bytes.
    fn count(&self, before: u64, after: u64);
}

/// One commit of a bin.
pub(crate) struct Change {
    /// The keys and values of all its rows.
    pub held_bytes: u64,
    /// Its row under [`Bin::DIGEST_KEY`](kinfold_core::Bin::DIGEST_KEY).
    pub digest: Option<[u8; 8]>,
    /// If the leaves changed: for each, which of the earlier ones it is, unless it is new. No layer
    /// stays then.
    pub leaves: Option<Vec<Option<u32>>>,
    /// How many layers stay.
    pub kept: u8,
    /// The new leaves, and then one layer. With none, the bin is empty.
    pub pieces: Vec<Vec<u8>>,
}
