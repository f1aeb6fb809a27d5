//! The swaps of one group commit, as one call of the function `commit_1`.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use kinfold_core::{Cell, Committed, DiskError, HeadVersion, JournalId, Swap, Swapped};

use super::draft::{Edit, Pieces, Taken};
use super::postgres::{Shared, random, unavailable};
use super::session::{Query, Values};

/// A larger commit returns no slab, because every save would wait for those bytes. Any copy can send them afterwards.
const SLAB_SWAPS_MAX: usize = 48;

/// One array for each of the function's parameters.
#[derive(Default)]
struct Batch<'a> {
    ids: Vec<&'a [u8]>,
    generations: Vec<i64>,
    befores: Vec<i64>,
    afters: Vec<i64>,
    growths: Vec<i64>,
    wipes: Vec<bool>,
    slab_lists: Vec<Option<&'a [u8]>>,
    tails: Vec<&'a [u8]>,
    slabs: Columns<'a>,
    leaves: Columns<'a>,
    new_seats: Vec<Vec<u8>>,
    dropped_seats: Vec<Vec<u8>>,
    checked_ids: Vec<&'a [u8]>,
    checked_generations: Vec<i64>,
    checked_tags: Vec<i64>,
}

#[derive(Default)]
struct Columns<'a> {
    names: Vec<Vec<u8>>,
    pages: Vec<&'a [u8]>,
    dropped: Vec<Vec<u8>>,
}

struct Planned {
    id: JournalId,
    from: HeadVersion,
    to: HeadVersion,
    taken: Option<Box<Taken>>,
    held_bytes_max: u64,
}

impl Shared {
    pub fn commit(
        self: &Arc<Self>,
        number: Cell,
        swaps: Vec<Swap>,
    ) -> Result<Committed, DiskError> {
        let cell = self.cell(number);
        let link = cell.link().map_err(unavailable)?;
        let planned = swaps.into_iter().map(plan).collect::<Result<Vec<_>, _>>()?;
        let mut batch = Batch::default();
        planned.iter().for_each(|swap| batch.add(swap));
        let pieces = batch.tails.iter().chain(&batch.slabs.pages).chain(&batch.leaves.pages);
        let known = (planned.len() <= SLAB_SWAPS_MAX)
            .then(|| self.known_slabs(planned.iter().map(|swap| swap.id)));
        let bytes = pieces.map(|piece| piece.len()).sum();
        let held_bytes_max = self.cell_bytes_max(number, &planned)?;
        // No partition has generation 0, so those swaps lose.
        let sql = "select commit_1($1, $2, $3,
            case when holds_over_1($1, $22)
                then array(select case when growth > 0 then 0 else it end from unnest($4::bigint[], $7::bigint[]) swap (it, growth))
                else $4 end,
            $5, $6, $7, $8, $9, $10, $11, $12,
            $13, $14, $15, $16, $17, $18, $19, $20, $21)";
        let values: Values = &[
            &batch.ids,
            &batch.generations,
            &batch.befores,
            &batch.afters,
            &batch.growths,
            &batch.wipes,
            &batch.slab_lists,
            &batch.tails,
            &batch.slabs.names,
            &batch.slabs.pages,
            &batch.slabs.dropped,
            &batch.leaves.names,
            &batch.leaves.pages,
            &batch.leaves.dropped,
            &batch.new_seats,
            &batch.dropped_seats,
            &batch.checked_ids,
            &batch.checked_generations,
            &batch.checked_tags,
            &held_bytes_max,
        ];
        let read: Query = ("select * from lost_heads_1($1, $2)", &[&cell.writer, &known]);
        let (rows, term) =
            self.wait(cell.write(&link, sql, values, bytes, Some(read))).map_err(unavailable)?;
        let lost = rows.iter().skip(1).map(|row| self.found(row).map(|head| (head.id, head)));
        let mut lost = lost.collect::<Result<BTreeMap<_, _>, _>>().map_err(unavailable)?;
        let won =
            planned.iter().filter(|swap| !lost.contains_key(&swap.id)).flat_map(|swap| &swap.taken);
        let growth_bytes: i64 = won.map(|taken| taken.edit.growth_bytes).sum();
        // Until the next look at the cell's sums, which has them.
        cell.seen.lock().held_bytes += growth_bytes;
        self.held_bytes.fetch_add(growth_bytes, Relaxed);
        let swapped =
            planned.into_iter().map(|Planned { id, to, taken, .. }| match lost.remove(&id) {
                Some(head) if head.is_whole() => Swapped::Lost(self.opened(head, (number, term))),
                Some(_) => Swapped::Lost(None),
                None => {
                    taken.into_iter().for_each(|taken| taken.note_won(self, id));
                    Swapped::Won(to)
                }
            });
        let swapped = swapped.collect();
        Ok(Committed { term, swapped, relays: cell.seen.lock().relays as u64 })
    }

    /// The cell's part of what the store may hold for all these swaps to win, unless it is far below that.
    fn cell_bytes_max(&self, cell: Cell, planned: &[Planned]) -> Result<Option<i64>, DiskError> {
        let growth = |it: &Planned| it.taken.as_ref().map_or(0, |it| it.edit.growth_bytes);
        let growing = planned.iter().filter(|it| growth(it) > 0);
        let bytes_max = growing.clone().map(|it| it.held_bytes_max).min().map(i64::try_from);
        let Some(Ok(bytes_max)) = bytes_max else { return Ok(None) };
        self.wait(self.reserve(cell, bytes_max, growing.map(growth).sum())).map_err(unavailable)
    }
}

fn plan(Swap { id, from, edit, held_bytes_max }: Swap) -> Result<Planned, DiskError> {
    let foreign = |_| DiskError::Failed("an edit was made for another store".into());
    let taken = edit.map(|edit| edit.downcast::<Taken>().map_err(foreign)).transpose()?;
    let to = match taken.as_ref().map(|taken| &taken.edit) {
        None => from,
        Some(Edit { slab_list: None, wipes, .. }) if *wipes || from.tag == 0 => {
            HeadVersion { count: 0, tag: 0, ..from }
        }
        Some(_) => HeadVersion { count: from.count + 1, tag: random()?, ..from },
    };
    Ok(Planned { id, from, to, taken, held_bytes_max })
}

impl<'a> Columns<'a> {
    fn add(&mut self, Pieces { new, dropped }: &'a Pieces) {
        self.names.extend(new.iter().map(|(name, _)| name.to_bytes()));
        self.pages.extend(new.iter().map(|(_, page)| &page[..]));
        self.dropped.extend(dropped.iter().map(|name| name.to_bytes()));
    }
}

impl<'a> Batch<'a> {
    fn add(&mut self, Planned { id, from, to, taken, .. }: &'a Planned) {
        let Some(Taken { edit, .. }) = taken.as_deref() else {
            self.checked_ids.push(&id.0);
            self.checked_generations.push(from.generation as i64);
            self.checked_tags.push(from.tag as i64);
            return;
        };
        self.ids.push(&id.0);
        self.generations.push(from.generation as i64);
        self.befores.push(from.tag as i64);
        self.afters.push(to.tag as i64);
        self.growths.push(edit.growth_bytes);
        self.wipes.push(edit.wipes);
        self.slab_lists.push(edit.slab_list.as_ref().map(|list| list.as_flattened()));
        self.tails.push(&edit.tail);
        self.slabs.add(&edit.slabs);
        self.leaves.add(&edit.leaves);
        for (phone, is_seated) in &edit.seats {
            let seats = if *is_seated { &mut self.new_seats } else { &mut self.dropped_seats };
            seats.push([id.0, phone.0].concat());
        }
    }
}
