//! How far the log is known to be on disk. A start can so tell damage from what a crash has left unfinished.
//!
//! The file is an XXH3 (8 bytes, little-endian) and, after its length, a [`Synced`]. It is written after each sync of
//! the log, so it may say too little, and never says too much.

use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use kinfold_core::DiskError;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::folder::{Folder, open_private};
use crate::store::blocks::BLOCK_BYTES;
use crate::store::page::{encode, put_bytes, take_bytes};
use crate::store::sectors::Sectors;

const FILE: &str = "synced";
/// So many fit one sector, which a power loss does not tear.
const HOLES_MAX: usize = 24;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Synced {
    /// Each record that begins before this position was whole and on disk,
    pub to: u64,
    /// but for those that a crash or a failed write has left here.
    holes: Vec<Range<u64>>,
}

pub(super) struct SyncedFile {
    /// Without one, as on a full disk, the next start knows less.
    file: Option<File>,
    synced: Mutex<Synced>,
    is_unsynced: AtomicBool,
}

impl Synced {
    /// `None` if the file is damaged or missing. A folder of an earlier release has none.
    pub fn read(folder: &Folder, sectors: &Sectors) -> Result<Option<Self>, DiskError> {
        let decode = |bytes: &[u8]| {
            let (checksum, mut rest) = bytes.split_first_chunk()?;
            let sound = take_bytes(&mut rest).filter(|it| xxh3_64(it).to_le_bytes() == *checksum);
            postcard::from_bytes(sound?).ok()
        };
        Ok(decode(&sectors.read_start(&folder.path().join(FILE), BLOCK_BYTES)?))
    }

    /// How many of these positions it vouches for.
    pub fn bytes_of(&self, span: Range<u64>) -> u64 {
        let within = |it: &Range<u64>| {
            it.end.min(span.end).min(self.to).saturating_sub(it.start.max(span.start))
        };
        within(&span).saturating_sub(self.holes.iter().map(within).sum())
    }
}

impl SyncedFile {
    pub fn open(folder: &Folder, synced: Synced) -> Self {
        let open = || open_private(&folder.path().join(FILE)).ok();
        let file = (!folder.is_read_only).then(open).flatten();
        Self { file, synced: synced.into(), is_unsynced: false.into() }
    }

    /// Call it before the end of what is synced can pass that place.
    pub fn note_hole(&self, hole: Range<u64>) {
        let holes = &mut self.synced.lock().holes;
        let is_full = holes.len() >= HOLES_MAX;
        match holes.last_mut() {
            Some(last) if is_full || last.end >= hole.start => {
                *last = last.start.min(hole.start)..last.end.max(hole.end)
            }
            _ => holes.push(hole),
        }
    }

    /// No start will read the log before `start` again.
    pub fn forget_before(&self, start: u64) {
        self.synced.lock().holes.retain(|hole| hole.end > start);
    }

    /// Only one thread may call it at a time. If the write fails, the file says less or nothing.
    pub fn advance(&self, to: u64) {
        let mut synced = self.synced.lock();
        let Some(file) = self.file.as_ref().filter(|_| synced.to < to) else { return };
        synced.to = to;
        let encoded = encode(&*synced);
        drop(synced);
        let mut bytes = Vec::from(xxh3_64(&encoded).to_le_bytes());
        put_bytes(&mut bytes, &encoded);
        file.write_all_at(&bytes, 0).ok();
        self.is_unsynced.store(true, SeqCst);
    }

    /// Has the file outlast a power loss. No confirmation waits for that.
    pub fn sync(&self) {
        if self.is_unsynced.swap(false, SeqCst) {
            self.file.iter().for_each(|file| _ = file.sync_data());
        }
    }
}
