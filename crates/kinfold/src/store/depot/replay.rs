//! Reading the end of the log at a start. It steps over all that is no whole record, so that costs only the bins
//! whose records it was.
//!
//! | A record that is | Before the [synced](Synced) end | After it |
//! | --- | --- | --- |
//! | Whole | Counts | Counts, and is written afresh. After a failed sync, the system may still show what the disk lacks. |
//! | Not whole | Is a loss | Was never confirmed |

use std::ops::Range;

use kinfold_core::{DiskError, Losses};

use super::index::{Header, Name, Shard};
use super::segments::{Segment, Segments};
use super::synced::Synced;
use crate::folder::unless_full;

/// A record is longer than its name. Anything shorter was left out on purpose.
const LEFT_OUT_BYTES_MAX: u64 = size_of::<Name>() as u64;

/// What a start has stepped over.
#[derive(Default)]
pub(super) struct Skipped {
    /// The bins that have gone back to an earlier commit.
    pub losses: Losses,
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
}

/// Applies the records from position `from` on.
pub(super) fn replay(
    (log, synced): (&Segments, Option<&Synced>),
    from: u64,
    salt: u64,
    shards: &mut [(Shard, u64)],
) -> Result<Skipped, DiskError> {
    let mut replay = Replay { log, salt, shards, synced, end: from, skipped: Skipped::default() };
    for segment in log.all().iter().filter(|segment| segment.end() > from) {
        replay.read(segment, from.max(segment.start))?;
    }
    replay.pass(log.end()..log.end());
    Ok(replay.skipped)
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
            let (shard, needs_from) = &mut self.shards[header.name.shard()];
            let is_needed = at >= *needs_from;
            if header.has_whole_pieces(&rest[start..]) {
                if is_needed && header.fits(shard) {
                    header.apply(shard, at + start as u64);
                }
                if doubted.contains(&at) && !self.log.folder.is_read_only {
                    let written =
                        self.log.write_afresh(segment, at, &rest[..(place.end - at) as usize]);
                    // All of an earlier release's log is in doubt, and a full disk must not stop its upgrade.
                    if self.synced.is_some() { written } else { unless_full(written) }?;
                }
            } else {
                self.skipped.is_any = true;
                let was_whole = self.synced.map(|it| it.bytes_of(at..at + 1) > 0);
                if is_needed && was_whole != Some(false) {
                    self.skipped.losses.add(header.name.into());
                }
                // Later records may lie where the rest of a torn one should have.
                if was_whole != Some(true) {
                    at += 1;
                    continue;
                }
            }
            at = place.end;
            self.pass(place);
        }
        Ok(())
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
