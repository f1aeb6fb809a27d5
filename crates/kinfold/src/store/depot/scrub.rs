//! Reading all pieces in turn. Twins compare only their indexes, so rot would otherwise show when a copy is needed.

use std::collections::BTreeSet;
use std::ops::Bound;
use std::time::{Duration, Instant};

use kinfold_core::{Bin, DiskError};
use parking_lot::Mutex;

use super::Shared;
use super::index::{Action, CHECKSUM_BYTES, Entry, Name, Piece};
use crate::store::blocks::{BLOCK_BYTES, readable};

/// One step reads this much, or more if all would take over [`STEPS_MAX`]: two weeks, at one each second.
const STEP_BYTES_MIN: u64 = 4 << 20;
const STEPS_MAX: u64 = 14 * 24 * 3600;
/// A slow disk takes more steps, since the relay's other chores wait meanwhile.
const STEP_TIME_FULL: Duration = Duration::from_millis(50);

/// A **stump** stands for a piece that cleaning could not read. No sound piece is as short, and it reads as damaged.
const STUMP: [u8; 1] = [u8::MAX];

/// The bins in which a start or a cleaning has met damage since the last step.
pub(super) type Suspects = Mutex<BTreeSet<Name>>;

/// A place in the index.
pub(super) struct Scrub {
    /// The last bin that was begun, and those of its pieces that are left.
    last: Option<Name>,
    left: Vec<Piece>,
    /// Those of a suspect, which come first.
    urgent: Vec<(Name, Piece)>,
}

impl Scrub {
    /// It begins anywhere, or a relay that is often restarted would never get to the last bins.
    pub fn new() -> Self {
        let shard = getrandom::u32().unwrap_or(0) as u8;
        Self { last: Some(Name(false, [shard; 32])), left: Vec::new(), urgent: Vec::new() }
    }

    /// Returns the bins in which it has met damage.
    pub fn step(&mut self, depot: &Shared) -> Result<Vec<Bin>, DiskError> {
        let mut left_bytes = STEP_BYTES_MIN.max(depot.log.live_bytes() / STEPS_MAX);
        let (start, mut damaged) = (Instant::now(), BTreeSet::new());
        while left_bytes > 0 && start.elapsed() < STEP_TIME_FULL {
            let Some((name, piece)) = self.next(depot) else { break };
            left_bytes = left_bytes.saturating_sub(piece.bytes.max(BLOCK_BYTES as u32).into());
            let segment = depot.log.find(piece.at);
            // One that its bin has dropped meanwhile may be gone.
            if (is_stump(&piece) || readable(depot.read(name, segment.as_ref(), piece))?.is_none())
                && depot.has(name, |it| it.pieces.contains(&piece))
            {
                tracing::warn!(
                    position = { piece.at },
                    "part of the log is damaged, so twins refill its mailbox"
                );
                damaged.insert(name);
                if self.last == Some(name) {
                    self.left.clear();
                }
                self.urgent.clear();
            }
        }
        Ok(damaged.into_iter().map(Bin::from).collect())
    }

    /// `None` once at the end of the index.
    fn next(&mut self, depot: &Shared) -> Option<(Name, Piece)> {
        while self.urgent.is_empty()
            && let Some(name) = { depot.suspects.lock().pop_first() }
        {
            let shard = depot.shards[name.shard()].lock();
            self.urgent
                .extend(shard.get(&name).iter().flat_map(|it| &it.pieces).map(|it| (name, *it)));
        }
        if let Some(urgent) = self.urgent.pop() {
            return Some(urgent);
        }
        while self.left.is_empty() {
            let mut after = self.last.map_or(Bound::Unbounded, Bound::Excluded);
            let mut shards = depot.shards[self.last.take().map_or(0, Name::shard)..].iter();
            let (name, pieces) = shards.find_map(|shard| {
                let range = (std::mem::replace(&mut after, Bound::Unbounded), Bound::Unbounded);
                shard.lock().range(range).next().map(|(name, it)| (*name, it.pieces.to_vec()))
            })?;
            (self.last, self.left) = (Some(name), pieces);
        }
        self.last.zip(self.left.pop())
    }
}

impl Shared {
    /// Lets a piece go that cannot be read. Its bin goes too, unless a relay of a cell can salvage the rest.
    pub(super) fn give_up(&self, name: Name, piece: Piece) -> Result<(), DiskError> {
        if !self.has(name, |it| it.is_salvaged() && it.pieces.contains(&piece)) {
            return self.forget(name, Some(piece));
        }
        self.note_lost(name);
        self.record(name, Action::Move(piece.at), &[STUMP.into()])?;
        self.suspects.lock().insert(name);
        Ok(())
    }

    fn has(&self, name: Name, is_so: impl FnOnce(&Entry) -> bool) -> bool {
        self.shards[name.shard()].lock().get(&name).is_some_and(is_so)
    }
}

fn is_stump(piece: &Piece) -> bool {
    piece.bytes as usize == STUMP.len() + CHECKSUM_BYTES
}
