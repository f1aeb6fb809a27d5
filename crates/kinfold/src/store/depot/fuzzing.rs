//! The layers and leaves of a mailbox, as a depot or a cell hands them over once their checksums pass.
//!
//! The first byte of an input is how many of its pieces are leaves. The others are layers.

use std::sync::Arc;

use bytes::Bytes;
use kinfold_core::fuzzing::{FRAME_END, Target, split};
use kinfold_core::{Bin, DiskError, JournalId, Row, Store};
use parking_lot::Mutex;

use super::{Change, OpenBin, Shelf, lost};

const BIN: Bin = Bin::Mailbox(JournalId([1; 32]));

/// Reading gives rows or reports damage.
pub const PIECES: Target = Target {
    seeds: || seeds().expect("a shelf in memory takes every commit"),
    run: |input| assert!(matches!(read(input), Ok(_) | Err(DiskError::Damaged(_)))),
};

#[derive(Default)]
struct Pieces {
    leaves: Vec<Vec<u8>>,
    layers: Vec<Vec<u8>>,
}

/// The pieces after each of some commits that add, patch and delete rows.
fn seeds() -> Result<Vec<Vec<u8>>, DiskError> {
    let shelf = Arc::<Mutex<Pieces>>::default();
    let mut bin = OpenBin::open(shelf.clone(), BIN, 0, &[[]; 0])?;
    let run = (0..u8::MAX).map(|table| [table; 10]).find(|key| BIN.log_of(key).is_some());
    let (run, mut seeds) = (run.ok_or_else(lost)?, Vec::new());
    for round in 0..12 {
        bin.put(&[&run[..], &[round]].concat(), &[round; 4000])?;
        bin.put(b"summary", &[&[7; 20][..], &[round], &[8; 20]].concat())?;
        bin.put(&[round + 1], b"new")?;
        bin.delete(&[round], &[round, 0])?;
        bin.commit()?;
        let rows = bin.scan(&[], &[u8::MAX], usize::MAX)?;
        let Pieces { leaves, layers } = &*shelf.lock();
        let seed = [vec![leaves.len() as u8], [&leaves[..], layers].concat().join(FRAME_END)];
        assert_eq!(read(&seed.concat())?, rows);
        seeds.push(seed.concat());
    }
    assert!(shelf.lock().leaves.len() > 1);
    Ok(seeds)
}

fn read(input: &[u8]) -> Result<Vec<Row>, DiskError> {
    let (count, pieces) = input.split_first().ok_or_else(lost)?;
    let mut pieces = split(pieces).map(Vec::from);
    let leaves = pieces.by_ref().take((*count).into()).collect();
    let shelf = Arc::new(Mutex::new(Pieces { leaves, layers: Vec::new() }));
    let mut bin = OpenBin::open(shelf, BIN, 0, &Vec::from_iter(pieces))?;
    let rows = bin.scan(&[], &[u8::MAX], usize::MAX)?;
    rows.iter().take(50).try_for_each(|(key, _)| bin.get(key).map(drop))?;
    Ok(rows)
}

impl Shelf for Arc<Mutex<Pieces>> {
    fn layers_to_keep(&self, layer_bytes: &[usize]) -> usize {
        layer_bytes.len()
    }

    fn read_leaf(
        &mut self,
        place: u32,
        _: impl Iterator<Item = (u32, u64)>,
    ) -> Result<Bytes, DiskError> {
        self.leaf_at_hand(place).ok_or_else(lost)
    }

    fn leaf_at_hand(&mut self, place: u32) -> Option<Bytes> {
        self.lock().leaves.get(place as usize).cloned().map(Bytes::from)
    }

    fn commit(&mut self, change: Option<Change>) -> Result<(), DiskError> {
        let Some(Change { leaves, kept, pieces, .. }) = change else { return Ok(()) };
        let (mut held, mut new) = (self.lock(), pieces.into_iter());
        if let Some(places) = leaves {
            let leaf = |place: Option<u32>| match place {
                Some(place) => held.leaves.get(place as usize).cloned(),
                None => new.next(),
            };
            held.leaves = places.into_iter().map(leaf).collect::<Option<_>>().ok_or_else(lost)?;
        }
        held.layers.splice(usize::from(kept).., new);
        Ok(())
    }

    fn count(&self, _: u64, _: u64) {}
}
