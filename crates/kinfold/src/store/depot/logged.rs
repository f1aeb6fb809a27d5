//! The [`Shelf`] of a bin whose pieces are in a folder's log.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use kinfold_core::{Bin, DiskError};

use super::index::{Action, Commit};
use super::{Change, OpenBin, Shared, Shelf};

/// The head has at most this many layers, each of which costs a cold mailbox one read. Fewer would
/// have rows rewritten more often: see journal/relay-store.md.
const LAYERS_MAX: usize = 6;
const AHEAD_LEAVES_MAX: usize = 8;

pub(super) struct Logged {
    depot: Arc<Shared>,
    bin: Bin,
    /// The last commit's state, or 0.
    state: u32,
    /// The leaf after the last that it has waited for, and those that the disk has been asked for.
    next_place: u32,
    asked: Range<u32>,
}

impl Logged {
    pub fn open(depot: Arc<Shared>, bin: Bin) -> Result<OpenBin<Self>, DiskError> {
        // That spares the hints which make the reads of a cold bin overlap.
        if let Some(open) = Self::open_at_hand(depot.clone(), bin) {
            return Ok(open);
        }
        let (state, held_bytes, layers) = depot.read_head(bin)?;
        OpenBin::open(Self::new(depot, bin, state), bin, held_bytes, &layers)
    }

    pub fn open_at_hand(depot: Arc<Shared>, bin: Bin) -> Option<OpenBin<Self>> {
        let (state, held_bytes, layers) =
            depot.peek(bin, |it| Some((it.state, it.held_bytes, it.split().1.to_vec())))?;
        let layers = layers.into_iter().map(|piece| depot.read_at_hand(bin, piece));
        let layers = layers.collect::<Option<Vec<_>>>()?;
        OpenBin::open(Self::new(depot, bin, state), bin, held_bytes, &layers).ok()
    }

    pub fn new(depot: Arc<Shared>, bin: Bin, state: u32) -> Self {
        Self { depot, bin, state, next_place: u32::MAX, asked: 0..0 }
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
        later: impl Iterator<Item = (u32, u64)>,
    ) -> Result<Bytes, DiskError> {
        // Only the second leaf in a row shows a backlog.
        if std::mem::replace(&mut self.next_place, place + 1) == place {
            for (place, _) in later.take(AHEAD_LEAVES_MAX).filter(|it| !self.asked.contains(&it.0))
            {
                self.depot.log.ask_for(self.depot.peek(self.bin, |it| it.leaf(self.state, place)));
            }
            self.asked = place..place + 1 + AHEAD_LEAVES_MAX as u32;
        }
        self.depot.read_leaf(self.bin, self.state, place).map(Bytes::from)
    }

    fn leaf_at_hand(&mut self, place: u32) -> Option<Bytes> {
        let piece = self.depot.peek(self.bin, |entry| entry.leaf(self.state, place))?;
        self.depot.read_at_hand(self.bin, piece).map(Bytes::from)
    }

    fn leaves_to_join(&mut self, places: &[u32]) -> Option<Vec<Vec<u8>>> {
        let Self { depot, bin, state, .. } = self;
        if depot.log.reserve.is_spent() {
            return None;
        }
        depot
            .log
            .ask_for(places.iter().filter_map(|at| depot.peek(*bin, |it| it.leaf(*state, *at))));
        places.iter().map(|place| depot.read_leaf(*bin, *state, *place).ok()).collect()
    }

    fn commit(&mut self, change: Option<Change>) -> Result<(), DiskError> {
        let Some(Change { held_bytes, digest, leaves, kept, pieces }) = change else {
            return Ok(());
        };
        // After a failure the disk has another state than this, so nothing more can be committed.
        let after = std::mem::replace(&mut self.state, u32::MAX);
        let commit = Commit { after, held_bytes, leaves, kept };
        let action = match digest {
            Some(digest) => Action::Digested(commit, digest),
            None => Action::Commit(commit),
        };
        self.state = self.depot.commit(self.bin, action, &pieces)?;
        Ok(())
    }

    fn count(&self, before: u64, after: u64) {
        self.depot.count(before, after);
    }
}
