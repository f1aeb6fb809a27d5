//! The [`Shelf`] of a bin whose pieces are in a folder's log.

use std::sync::Arc;

use kinfold_core::{Bin, DiskError};

use super::index::Commit;
use super::{Change, OpenBin, Shared, Shelf};

/// The head has at most this many layers, each of which costs a cold mailbox one read. Fewer would
/// have rows rewritten more often: see journal/relay-store.md.
const LAYERS_MAX: usize = 6;

pub(super) struct Logged {
    depot: Arc<Shared>,
    bin: Bin,
    /// The last commit's state, or 0.
    state: u32,
}

impl Logged {
    pub fn open(depot: Arc<Shared>, bin: Bin) -> Result<OpenBin<Self>, DiskError> {
        let (state, held_bytes, layers) = depot.read_head(bin)?;
        OpenBin::open(Self { depot, bin, state }, bin, held_bytes, &layers)
    }

    pub fn open_at_hand(depot: Arc<Shared>, bin: Bin) -> Option<OpenBin<Self>> {
        let (state, held_bytes, layers) =
            depot.peek(bin, |it| Some((it.state, it.held_bytes, it.split().1.to_vec())))?;
        let layers = layers.into_iter().map(|piece| depot.read_at_hand(bin, piece));
        let layers = layers.collect::<Option<Vec<_>>>()?;
        OpenBin::open(Self { depot, bin, state }, bin, held_bytes, &layers).ok()
    }
}

impl Shelf for Logged {
    /// When there are too many, the newest ones join, back to one that is larger than all of those
    /// together. So a row is seldom rewritten.
    fn layers_to_keep(&self, layers: &[usize]) -> usize {
        if layers.len() < LAYERS_MAX {
            return layers.len();
        }
        let is_larger = |kept: &usize| layers[kept - 1] > layers[*kept..].iter().sum();
        (1..LAYERS_MAX - 1).rev().find(is_larger).unwrap_or(0)
    }

    fn read_leaf(
        &mut self,
        place: u32,
        _: impl Iterator<Item = (u32, u64)>,
    ) -> Result<Vec<u8>, DiskError> {
        self.depot.read_leaf(self.bin, self.state, place)
    }

    fn leaf_at_hand(&mut self, place: u32) -> Option<Vec<u8>> {
        let piece = self.depot.peek(self.bin, |entry| entry.leaf(self.state, place))?;
        self.depot.read_at_hand(self.bin, piece)
    }

    fn commit(&mut self, change: Option<Change>) -> Result<(), DiskError> {
        let Some(Change { held_bytes, leaves, kept, pieces }) = change else { return Ok(()) };
        // After a failure the disk has another state than this, so nothing more can be committed.
        let after = std::mem::replace(&mut self.state, u32::MAX);
        let commit = Commit { after, held_bytes, leaves, kept };
        self.state = self.depot.commit(self.bin, commit, &pieces)?;
        Ok(())
    }

    fn count(&self, before: u64, after: u64) {
        self.depot.count(before, after);
    }
}
