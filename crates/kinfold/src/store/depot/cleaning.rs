//! Giving room back: moving what still counts out of the emptiest segments, and deleting them.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use kinfold_core::{DiskError, Losses};

use super::Shared;
use super::index::{Action, Name, Piece};
use super::segments::{SEGMENT_BYTES_MIN, Segment};
use super::snapshot::{Saved, Snapshot};
use crate::folder::unless_full;
use crate::store::blocks::readable;

/// One cleaning moves about this much at most.
const MOVED_BYTES_FULL: u64 = 32 << 20;
/// Once the files are too large, cleanings go on until they have freed this many segments more. What they move then
/// fills segments of its own. Among new records, most of which soon die, it would be moved again and again.
const FURTHER_SEGMENTS: u64 = 16;
/// A start reads this many times the snapshot's length of the log at most, or [`REPLAY_BYTES_MIN`].
const REPLAY_SNAPSHOTS: u64 = 16;
const REPLAY_BYTES_MIN: u64 = 64 << 20;

impl Shared {
    /// Syncs the log. The files stay within one and a half times what the bins name, and closer if the disk `is_short`.
    pub(super) fn clean_and_sync(
        &self,
        saved: &mut Saved,
        is_short: bool,
    ) -> Result<(), DiskError> {
        let mut emptied = self.emptiest(*saved, is_short);
        emptied.extend(self.purge.lock().step(&self.log)?);
        // Room comes back without either step too, as whole segments die.
        unless_full(self.evacuate(&emptied))?;
        let is_long =
            self.log.end() - saved.start > REPLAY_BYTES_MIN.max(REPLAY_SNAPSHOTS * saved.bytes);
        // Until the losses have been taken, the old file is all that tells of them.
        let is_spoilt = saved.is_spoilt && *self.losses.lock() == Losses::default();
        if is_long || is_spoilt || emptied.iter().any(|segment| segment.end() > saved.start) {
            let write = || Snapshot::write(self.salt, &self.shards, &self.log);
            let written = self.log.reserve.back(&self.log.folder, write);
            unless_full(written.map(|written| *saved = written))?;
        }
        // The records that ended their pieces must be on disk before they go, and a start must not
        // need their own. The log's end is read first, since the last segment may grow meanwhile.
        let end = self.log.end();
        let is_dead =
            |it: &Arc<Segment>| it.end() < end && it.end() <= saved.start && it.live_bytes() == 0;
        let dead = Vec::from_iter(self.log.all().into_iter().filter(is_dead));
        self.log.synced.forget_before(saved.start);
        self.log.sync()?;
        self.log.synced.sync();
        // Removing one opens its file, which stays open until the segment is dropped.
        drop(emptied);
        dead.into_iter().try_for_each(|segment| self.log.remove(&segment))?;
        if self.log.reserve.is_in_use() { self.lay_reserve(*saved) } else { Ok(()) }
    }

    /// Keeps room for emptying one segment, and for the snapshot that lets it go.
    pub(super) fn lay_reserve(&self, saved: Saved) -> Result<(), DiskError> {
        self.log.reserve.lay(&self.log.folder, self.log.full_bytes() + 2 * saved.bytes)
    }

    /// The segments to empty now, if the files are too large.
    fn emptiest(&self, saved: Saved, is_short: bool) -> Vec<Arc<Segment>> {
        let mut all = self.log.all();
        // A segment that a start would read can go only after a snapshot, which must be worth it.
        let newer = all.iter().filter(|segment| segment.end() > saved.start);
        if newer.map(|segment| segment.dead_bytes()).sum::<u64>() < 4 * saved.bytes {
            all.retain(|segment| segment.end() <= saved.start);
        }
        let bytes: u64 = all.iter().map(|segment| segment.dead_bytes()).sum();
        let bytes_max = self.log.live_bytes() / 2 + 2 * SEGMENT_BYTES_MIN;
        let further = (FURTHER_SEGMENTS * self.log.full_bytes()).min(bytes_max / 2);
        let is_begun = bytes > bytes_max || self.is_cleaning.load(Relaxed);
        let mut excess = if is_begun { bytes.saturating_sub(bytes_max - further) } else { 0 };
        let mut moved_bytes_full = MOVED_BYTES_FULL;
        if self.log.reserve.is_spent() || (is_short && excess == 0) {
            // All that is dead should go, and there is room to move one segment's pieces at most.
            all.retain(|it| it.dead_bytes() > it.live_bytes().max(SEGMENT_BYTES_MIN / 16));
            (excess, moved_bytes_full) = (bytes, 1);
        }
        all.sort_by_cached_key(|it| it.live_bytes() * 1024 / it.bytes().max(1));
        let mut moved = 0;
        let is_needed = |segment: &Arc<Segment>| {
            let is_needed = excess > 0 && moved < moved_bytes_full;
            if is_needed {
                excess = excess.saturating_sub(segment.dead_bytes());
                moved += segment.live_bytes();
            }
            is_needed
        };
        let emptiest = Vec::from_iter(all.into_iter().take_while(is_needed));
        self.is_cleaning.store(excess > 0 && moved >= moved_bytes_full, Relaxed);
        if emptiest.iter().any(|segment| segment.end() == self.log.end()) {
            self.log.close_last();
        }
        emptiest
    }

    fn evacuate(&self, segments: &[Arc<Segment>]) -> Result<(), DiskError> {
        for segment in segments.iter().filter(|segment| segment.live_bytes() > 0) {
            let (span, mut pieces) = (segment.start..segment.end(), Vec::<(Name, Piece)>::new());
            for shard in &self.shards {
                for (name, entry) in &*shard.lock() {
                    let inside = entry.pieces.iter().filter(|piece| span.contains(&{ piece.at }));
                    pieces.extend(inside.map(|piece| (*name, *piece)));
                }
            }
            pieces.sort_unstable_by_key(|(_, piece)| piece.at);
            for (name, piece) in pieces {
                // A record that no longer fits is not written: its bin has dropped that piece.
                match readable(self.read(name, Some(segment), piece))? {
                    Some(bytes) => drop(self.record(name, Action::Move(piece.at), &[bytes])?),
                    None => self.give_up(name, piece)?,
                }
            }
        }
        Ok(())
    }
}

#[test]
fn a_disk_that_is_short_gets_back_even_a_little_room() {
    use kinfold_core::{Bin, Depot, JournalId};

    let dir = tempfile::tempdir().unwrap();
    let depot = super::FileDepot::open(dir.path()).unwrap();
    let bin = |number| Bin::Mailbox(JournalId([number; 32]));
    for number in 0..60 {
        let mut rows = depot.open(bin(number)).unwrap();
        rows.put(b"key", &[number; 100_000]).and_then(|()| rows.commit()).unwrap();
    }
    (0..20).for_each(|number| depot.forget(bin(number)).unwrap());
    let dead_bytes_after = |is_short| {
        for _ in 0..4 {
            depot.shared.clean_and_sync(&mut depot.saved.lock(), is_short).unwrap();
        }
        depot.shared.log.all().iter().map(|it| it.dead_bytes()).sum::<u64>()
    };
    assert!(dead_bytes_after(false) > 1_900_000);
    assert!(dead_bytes_after(true) < 100_000);
}
