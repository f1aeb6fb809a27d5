//! What is left of a damaged bin.
//!
//! A small mailbox lies in one or two pieces, so one bad bit must not cost a whole piece. Signed rows need no checksum.
//! Those are searched for in each piece that is given up, and their relay checks them.

use std::sync::Arc;

use kinfold_core::limits::SCRAP_BYTES_MAX;
use kinfold_core::{Bin, DiskError, Remains, Row};

use super::index::Name;
use super::logged::Logged;
use super::{OpenBin, Shared};
use crate::store::blocks::readable;
use crate::store::changes::WHOLE;
use crate::store::page::{take_bytes, take_number};

/// How a piece has its rows.
#[derive(Clone, Copy, PartialEq)]
enum Form {
    Layer,
    Leaf,
}

pub(super) fn of(depot: &Arc<Shared>, bin: Bin) -> Result<Remains, DiskError> {
    let name = Name::from(bin);
    let entry = depot.shards[name.shard()].lock().get(&name).cloned();
    let (state, held_bytes, leaves) =
        entry.map_or((0, 0, 0), |it| (it.state, it.held_bytes, it.split().0.len() as u32));
    let (rows, places, is_head_lost) = match readable(Logged::open(depot.clone(), bin))? {
        Some(mut rows) => {
            let lost = rows.drop_bad_leaves()?;
            (rows, Vec::from_iter(lost.into_iter().map(|(place, _)| place)), false)
        }
        None => {
            let shelf = Logged::new(depot.clone(), bin, state);
            let mut rows = OpenBin::open(shelf, bin, held_bytes, &[[]; 0])?;
            rows.list_leaves(leaves).map(|places| (rows, places, true))?
        }
    };
    // Cleaning may have moved them meanwhile.
    let entry = depot.shards[name.shard()].lock().get(&name).cloned();
    let (leaves, layers) = entry.as_ref().map_or((&[][..], &[][..]), |it| it.split());
    let layers = layers.iter().filter(|_| is_head_lost).map(|layer| (*layer, Form::Layer));
    let leaves = places.iter().filter_map(|at| Some((*leaves.get(*at as usize)?, Form::Leaf)));
    let (mut scraps, mut scrap_bytes) = (Vec::new(), 0);
    // The newest facts are the likeliest to have no other copy.
    for (piece, form) in layers.chain(leaves.rev()) {
        let bytes = readable(depot.log.read_around_damage(piece))?.unwrap_or_default();
        let found = signed_rows(bin, form, &bytes);
        scrap_bytes += found.iter().map(|(_, value)| value.len()).sum::<usize>();
        if scrap_bytes > SCRAP_BYTES_MAX {
            break;
        }
        scraps.extend(found);
    }
    // The sort is stable, so a row's later values still follow its earlier ones.
    scraps.sort_by(|one: &Row, other| one.0.cmp(&other.0));
    Ok(Remains { rows: Box::new(rows), scraps })
}

fn signed_rows(bin: Bin, form: Form, mut bytes: &[u8]) -> Vec<Row> {
    let take_row = |rest: &mut &[u8]| {
        let key = take_bytes(rest).filter(|key| bin.is_signed(key))?;
        (form == Form::Leaf || take_number(rest)? == WHOLE).then_some(())?;
        Some((key.to_vec(), take_bytes(rest)?.to_vec()))
    };
    let mut rows = Vec::new();
    while let [_, next @ ..] = bytes {
        match take_row(&mut bytes) {
            Some(row) => rows.push(row),
            None => bytes = next,
        }
    }
    rows
}
