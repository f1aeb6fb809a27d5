//! Reading the end of the log at a start. It steps over all that is no whole record, so that costs only the bins
//! whose records it was.
//!
//! | A record that is | Before the [synced](Synced) end | After it |
//! | --- | --- | --- |
//! | Whole | Counts | Counts, and is written afresh. After a failed sync, the system may still show what the disk lacks. |
//! | Not whole | Is a loss | Was never confirmed |
//!
//! A lone relay's mailbox goes back to before a loss. That of a cell goes on, since it may have the last copy of a later
//! save. It is left with pieces that read as damaged, and its relay salvages the rest.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use kinfold_core::{DiskError, JournalId, Losses};

use super::index::{Action, Entry, Header, Name, Piece, Shard};
use super::segments::{Segment, Segments};
use super::synced::Synced;
use crate::folder::unless_full;

/// A record is longer than its name. Anything shorter was left out on purpose.
const LEFT_OUT_BYTES_MAX: u64 = size_of::<Name>() as u64;

/// What a start has stepped over.
#[derive(Default)]
pub(super) struct Skipped {
    /// The bins that have gone back to an earlier commit, or are damaged.
    pub losses: Losses,
    /// The latter.
    pub damaged: BTreeSet<Name>,
    /// Whether there was anything that may have been a record, synced or not.
    pub is_any: bool,
}

struct Replay<'a> {
    log: &'a Segments,
    salt: u64,
    /// Each with the position from which it needs the log.
    shards: &'a mut [(Shard, u64)],
    synced: Option<&'a Synced>,
    /// Where the last record ended.
    end: u64,
    skipped: Skipped,
    /// The pieces that were applied though they fail their checksums.
    rotten: BTreeMap<Name, Vec<Piece>>,
    /// The bins that have gone on after a commit that is lost. Nothing says what that had replaced.
    broken: BTreeSet<Name>,
}

/// Applies the records from position `from` on.
pub(super) fn replay(
    (log, synced): (&Segments, Option<&Synced>),
    from: u64,
    salt: u64,
    shards: &mut [(Shard, u64)],
) -> Result<Skipped, DiskError> {
    let (skipped, rotten, broken) = Default::default();
    let mut replay = Replay { log, salt, shards, synced, end: from, skipped, rotten, broken };
    for segment in log.all().iter().filter(|segment| segment.end() > from) {
        replay.read(segment, from.max(segment.start))?;
    }
    replay.pass(log.end()..log.end());
    Ok(replay.finish())
}

impl Replay<'_> {
    fn read(&mut self, segment: &Segment, from: u64) -> Result<(), DiskError> {
        let doubted = self.synced.map_or(0, |it| it.to)..;
        segment.doubt();
        let (bytes, mut at) = (segment.read_to_end(from)?, from);
        while let Some(rest @ [first, ..]) = bytes.get((at - from) as usize..) {
            let Some((header, start)) = Header::decode(rest, self.salt ^ at) else {
                self.skipped.is_any |= *first != 0;
                at += 1;
                continue;
            };
            let place = at..at + (start + header.pieces_bytes()) as u64;
            let (shard, needs_from) = &self.shards[header.name.shard()];
            let (is_needed, pieces) = (at >= *needs_from, &rest[start..]);
            let is_salvaged = matches!(header.action, Action::Digested(..))
                || shard.get(&header.name).is_some_and(Entry::is_salvaged);
            let is_whole = header.has_whole_pieces(pieces);
            let was_whole = self.synced.map(|it| it.bytes_of(at..at + 1) > 0);
            let counts = is_whole
                || (is_salvaged
                    && was_whole == Some(true)
                    && header.pieces_bytes() <= pieces.len());
            self.skipped.is_any |= !is_whole;
            if is_needed && !counts && was_whole != Some(false) {
                self.skipped.losses.add(header.name.into());
            }
            // Later records may lie where the rest of a torn one should have.
            if !is_whole && was_whole != Some(true) {
                at += 1;
                continue;
            }
            if is_whole && doubted.contains(&at) && !self.log.folder.is_read_only {
                let written =
                    self.log.write_afresh(segment, at, &rest[..(place.end - at) as usize]);
                // All of an earlier release's log is in doubt, and a full disk must not stop its upgrade.
                if self.synced.is_some() { written } else { unless_full(written) }?;
            }
            self.pass(place.clone());
            if is_needed && counts {
                self.apply(&header, at + start as u64, (!is_whole).then_some(pieces));
            }
            at = place.end;
        }
        Ok(())
    }

    /// Applies a record whose pieces begin `at` that position. If any is rotten, it is given their `bytes`.
    fn apply(&mut self, header: &Header, at: u64, bytes: Option<&[u8]>) {
        let (name, (shard, _)) = (header.name, &mut self.shards[header.name.shard()]);
        if !header.fits(shard) {
            let follows_damage = self.skipped.losses.has_unnamed
                || self.skipped.losses.mailboxes.contains(&JournalId(name.1))
                || self.rotten.contains_key(&name);
            if !(follows_damage && matches!(header.action, Action::Digested(..))) {
                return;
            }
            self.broken.insert(name);
        }
        let added = header.apply(shard, at).added;
        if let Some(bytes) = bytes {
            let of = |it: &Piece| &bytes[(it.at - at) as usize..][..it.bytes as usize];
            let rotten = added.into_iter().filter(|piece| name.open(of(piece)).is_none());
            self.rotten.entry(name).or_default().extend(rotten);
        }
    }

    /// Rot in a piece that a later record has replaced costs nothing.
    fn finish(mut self) -> Skipped {
        for name in BTreeSet::from_iter(self.rotten.keys().chain(&self.broken)) {
            let Some(entry) = self.shards[name.shard()].0.get_mut(name) else { continue };
            let is_rotten = |it: &Piece| self.rotten.get(name).is_some_and(|all| all.contains(it));
            if self.broken.contains(name) {
                entry.pieces = [&entry.pieces[..], &[Piece::MISSING]].concat().into();
                entry.layers += 1;
            } else if !entry.pieces.iter().any(is_rotten) {
                continue;
            }
            self.skipped.losses.add((*name).into());
            self.skipped.damaged.insert(*name);
        }
        self.skipped
    }

    /// Goes past the record in this `place`, and whatever lies before it.
    fn pass(&mut self, place: Range<u64>) {
        let between = std::mem::replace(&mut self.end, place.end)..place.start;
        if between.end.saturating_sub(between.start) <= LEFT_OUT_BYTES_MAX {
            return;
        }
        self.skipped.is_any = true;
        let (synced_bytes, to) =
            self.synced.map_or((0, 0), |it| (it.bytes_of(between.clone()), it.to));
        self.skipped.losses.has_unnamed |= synced_bytes > LEFT_OUT_BYTES_MAX;
        if between.end > to {
            self.log.synced.note_hole(between.start.max(to)..between.end);
        }
    }
}
