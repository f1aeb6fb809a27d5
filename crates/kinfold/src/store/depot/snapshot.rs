//! The index as a file, so that a start reads only the end of the log.
//!
//! The file is frames: [`MAGIC`], an XXH3 (8 bytes, little-endian), and, after their length, a [`Frame`] and the
//! digests of its entries.
//! Each frame says all that a start needs, so damage loses only the few bins in the frames that it hits.

use std::num::NonZeroU64;
use std::os::unix::fs::FileExt;

use kinfold_core::DiskError;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::index::{Entry, Name, SHARDS, Shard};
use super::segments::Segments;
use crate::folder::{At, Folder, open_private};
use crate::store::page::{encode, put_bytes, take_bytes};
use crate::store::sectors::Sectors;

const FILE: &str = "index";
const UNFINISHED: &str = "index.unfinished";
const MAGIC: &[u8; 8] = b"KFDEPOT\n";
/// The version of the depot's files. Versions 1 and 2 have no digests, in frames or in records.
/// Version 4 differs from 3 in its rows, which an earlier release would take for damaged.
const FORMAT: u32 = 4;
const FRAME_BINS_MAX: usize = 64;

#[derive(Serialize, Deserialize)]
struct Frame {
    format: u32,
    salt: u64,
    /// No shard lacks a record before this position.
    start: u64,
    shard: u8,
    /// This shard has all records before this position, and no others.
    end: u64,
    entries: Vec<(Name, Entry)>,
}

pub(super) struct Snapshot {
    /// Seeds the checksums of the log's records.
    pub salt: u64,
    /// Each shard, with the position from which it needs the log.
    pub shards: Vec<(Shard, u64)>,
    pub saved: Saved,
    /// Whether an earlier release wrote it.
    pub is_old: bool,
    /// Whether some frames are missing.
    pub is_damaged: bool,
}

/// The last snapshot: the position up to which it spares a start the log, and its own length.
#[derive(Clone, Copy)]
pub(super) struct Saved {
    pub start: u64,
    pub bytes: u64,
    /// A start from it has lost bins, and the next one would again.
    pub is_spoilt: bool,
}

impl Snapshot {
    /// `None` if there is no sound frame.
    pub fn read(folder: &Folder, sectors: &Sectors) -> Result<Option<Self>, DiskError> {
        let bytes = sectors.read_file(&folder.path().join(FILE))?;
        let (mut snapshot, mut rest, mut is_damaged) = (None, &bytes[..], false);
        let mut lacks_last_shard = false;
        while !rest.is_empty() {
            let Some(frame) = take_frame(&mut rest)? else {
                is_damaged = true;
                continue;
            };
            lacks_last_shard = frame.format >= 3 && frame.shard != u8::MAX;
            let Self { shards, .. } = snapshot.get_or_insert_with(|| Self {
                salt: frame.salt,
                shards: vec![(Shard::new(), frame.start); SHARDS],
                saved: Saved { start: frame.start, bytes: bytes.len() as u64, is_spoilt: false },
                is_old: frame.format < FORMAT,
                is_damaged: false,
            });
            let (shard, end) = &mut shards[usize::from(frame.shard)];
            shard.extend(frame.entries);
            *end = frame.end;
        }
        // Since version 3 the last shard always has a frame, so a file that was cut between two shows that.
        Ok(snapshot.map(|it| Self { is_damaged: is_damaged || lacks_last_shard, ..it }))
    }

    /// Writes an earlier release's file again, so that this release alone opens the depot. A full disk
    /// must not keep the relay from starting, and leaves that to the next snapshot.
    pub fn upgrade(
        salt: u64,
        shards: &[Mutex<Shard>],
        log: &Segments,
        old: Saved,
    ) -> Result<Saved, DiskError> {
        match Self::write(salt, shards, log) {
            Err(DiskError::Full) => log.folder.remove(UNFINISHED).map(|()| old),
            written => written,
        }
    }

    /// Replaces the file. Commits go on meanwhile, and wait only while their own shard is copied.
    pub fn write(salt: u64, shards: &[Mutex<Shard>], log: &Segments) -> Result<Saved, DiskError> {
        let (folder, mut saved) =
            (&log.folder, Saved { start: log.end(), bytes: 0, is_spoilt: false });
        let path = folder.path().join(UNFINISHED);
        folder.remove(UNFINISHED)?;
        let file = open_private(&path).at(&path)?;
        for (number, shard) in (0..=u8::MAX).zip(shards) {
            let shard = shard.lock();
            let (end, mut bins, mut bytes) = (log.end(), shard.iter(), Vec::new());
            // An empty shard needs a frame only if records came since the start. The first two
            // have one anyway, so that the salt is never lost with a single bit, and so has the last.
            let is_needed = matches!(number, 0 | 1 | u8::MAX) || end > saved.start;
            while bins.len() > 0 || (bytes.is_empty() && is_needed) {
                let entries =
                    bins.by_ref().take(FRAME_BINS_MAX).map(|(name, it)| (*name, it.clone()));
                let (start, entries) = (saved.start, Vec::from_iter(entries));
                let digests = Vec::from_iter(entries.iter().map(|(_, entry)| entry.digest));
                let frame = Frame { format: FORMAT, salt, start, shard: number, end, entries };
                let frame = encode(&(frame, digests));
                bytes.extend([*MAGIC, xxh3_64(&frame).to_le_bytes()].as_flattened());
                put_bytes(&mut bytes, &frame);
            }
            drop(shard);
            file.write_all_at(&bytes, saved.bytes).at(&path)?;
            saved.bytes += bytes.len() as u64;
        }
        file.sync_data().at(&path)?;
        // It must name no piece that a power loss could take.
        log.sync()?;
        folder.rename(UNFINISHED, FILE).map(|()| saved)
    }
}

fn decode_frame(bytes: &[u8]) -> Option<Frame> {
    let (mut frame, rest) = postcard::take_from_bytes::<Frame>(bytes).ok()?;
    if frame.format >= 3 {
        let digests: Vec<Option<NonZeroU64>> = postcard::from_bytes(rest).ok()?;
        frame.entries.iter_mut().zip(digests).for_each(|((_, entry), it)| entry.digest = it);
    }
    Some(frame)
}

/// Takes a sound frame off `rest`, or else one byte.
fn take_frame(rest: &mut &[u8]) -> Result<Option<Frame>, DiskError> {
    let sound = |mut after: &'_ [u8]| {
        let checksum = after.split_off(..8)?;
        let frame =
            take_bytes(&mut after).filter(|frame| checksum == xxh3_64(frame).to_le_bytes())?;
        Some((postcard::from_bytes::<u32>(frame).ok()?, decode_frame(frame), after.len()))
    };
    let (format, frame, left) =
        rest.strip_prefix(MAGIC).and_then(sound).unwrap_or((FORMAT, None, rest.len() - 1));
    *rest = &rest[rest.len() - left..];
    if !(1..=FORMAT).contains(&format) {
        let why = format!(
            "the mailboxes have format {format}, and this version of Kinfold reads {FORMAT}"
        );
        return Err(DiskError::Failed(why));
    }
    Ok(frame)
}
