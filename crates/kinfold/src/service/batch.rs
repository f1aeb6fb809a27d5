//! The swaps of one group commit, as one call of the function `commit_1`.

use kinfold_core::{Committed, DiskError, HeadVersion, JournalId, Swap};

use super::cell::CellLine;
use super::draft::{Edit, Taken};
use super::postgres::{Shared, random, unavailable};
use super::session::{Values, column};

/// One array for each of the function's parameters.
#[derive(Default)]
struct Batch<'a> {
    ids: Vec<&'a [u8]>,
    generations: Vec<i64>,
    befores: Vec<i64>,
    afters: Vec<i64>,
    sizes: Vec<Option<i64>>,
    wipes: Vec<bool>,
    bases: Vec<Option<&'a [u8]>>,
    tails: Vec<&'a [u8]>,
    leaf_names: Vec<Vec<u8>>,
    pages: Vec<&'a [u8]>,
    dropped_leaves: Vec<Vec<u8>>,
    new_seats: Vec<Vec<u8>>,
    dropped_seats: Vec<Vec<u8>>,
    checked_ids: Vec<&'a [u8]>,
    checked_generations: Vec<i64>,
    checked_tags: Vec<i64>,
}

struct Planned {
    id: JournalId,
    from: HeadVersion,
    to: HeadVersion,
    taken: Option<Box<Taken>>,
}

impl Shared {
    pub fn commit(&self, cell: &CellLine, swaps: Vec<Swap>) -> Result<Committed, DiskError> {
        let link = cell.link().map_err(unavailable)?;
        let planned = swaps.into_iter().map(plan).collect::<Result<Vec<_>, _>>()?;
        let mut batch = Batch::default();
        planned.iter().for_each(|swap| batch.add(swap));
        let pieces = batch.bases.iter().flatten().chain(&batch.tails).chain(&batch.pages);
        let bytes = pieces.map(|piece| piece.len()).sum();
        let sql = "select commit_1($1, $2, $3, $4, $5, $6, $7, $8, $9, $10, $11, $12, $13, $14, $15, $16, $17, $18)";
        let values: Values = &[
            &batch.ids,
            &batch.generations,
            &batch.befores,
            &batch.afters,
            &batch.sizes,
            &batch.wipes,
            &batch.bases,
            &batch.tails,
            &batch.leaf_names,
            &batch.pages,
            &batch.dropped_leaves,
            &batch.new_seats,
            &batch.dropped_seats,
            &batch.checked_ids,
            &batch.checked_generations,
            &batch.checked_tags,
        ];
        let (row, term) = self.wait(cell.write(&link, sql, values, bytes)).map_err(unavailable)?;
        let mut lost: Vec<&[u8]> = column(&row, 0).map_err(unavailable)?;
        lost.sort_unstable();
        let has_won = |swap: &Planned| lost.binary_search(&&swap.id.0[..]).is_err();
        let changed = planned.iter().filter(|swap| swap.from != swap.to && has_won(swap));
        cell.outbox.add(changed.map(|swap| (swap.id, swap.to.count)));
        let versions = planned.into_iter().map(|swap| {
            has_won(&swap).then(|| {
                swap.taken.into_iter().for_each(|taken| taken.note_won(self));
                swap.to
            })
        });
        Ok(Committed { term, versions: versions.collect() })
    }
}

fn plan(Swap { id, from, edit }: Swap) -> Result<Planned, DiskError> {
    let foreign = |_| DiskError::Failed("an edit was made for another store".into());
    let taken = edit.map(|edit| edit.downcast::<Taken>().map_err(foreign)).transpose()?;
    let to = match taken.as_ref().map(|taken| &taken.edit) {
        None => from,
        Some(Edit { base: None, wipes, .. }) if *wipes || from.tag == 0 => {
            HeadVersion { count: 0, tag: 0, ..from }
        }
        Some(_) => HeadVersion { count: from.count + 1, tag: random()?, ..from },
    };
    Ok(Planned { id, from, to, taken })
}

impl<'a> Batch<'a> {
    fn add(&mut self, Planned { id, from, to, taken }: &'a Planned) {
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
        self.sizes.push(edit.held_bytes.map(|bytes| bytes as i64));
        self.wipes.push(edit.wipes);
        self.bases.push(edit.base.as_deref().or(edit.replaces_tail.then_some(&[])));
        self.tails.push(&edit.tail);
        self.leaf_names.extend(edit.new_leaves.iter().map(|(name, _)| name.to_bytes()));
        self.pages.extend(edit.new_leaves.iter().map(|(_, page)| &page[..]));
        self.dropped_leaves.extend(edit.dropped_leaves.iter().map(|name| name.to_bytes()));
        for (phone, is_seated) in &edit.seats {
            let seats = if *is_seated { &mut self.new_seats } else { &mut self.dropped_seats };
            seats.push([id.0, phone.0].concat());
        }
    }
}
