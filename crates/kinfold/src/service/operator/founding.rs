//! Making databases into a service's cells, and giving each partition to exactly one.

use itertools::Itertools;
use kinfold_core::PeerKey;

use super::held::{ANNOUNCE, Held, State, survey};
use super::{ServiceOperator, hold};
use crate::service::partitions::RANDOM_BITS;
use crate::service::schema;
use crate::{Error, Result, open_key_file};

impl ServiceOperator {
    /// Makes the service's key and each cell's tables, if they are missing. Partitions that no cell has, as at first
    /// or after a wipe, go to the cells that have none, with a new generation. Returns how many those were.
    ///
    /// The first time that it finds passes required, it notes the journals that are held, which never need one.
    pub async fn init(&self) -> Result<usize> {
        let (mut cells, mut is_new) = (Vec::new(), true);
        for copies in &self.cells {
            let mut cell = hold(copies).await?;
            copies.check().await?;
            is_new &= cell.session().rows("select from cell", &[]).await?.is_empty();
            cells.push(cell);
        }
        let is_first = is_new && !self.key_file.exists();
        let key =
            if is_new { PeerKey(open_key_file(&self.key_file)?.public()) } else { self.key()? };
        for (cell, copies) in cells.iter_mut().zip(&self.cells) {
            schema::is_cell(cell.session(), key, &copies.cell).await?;
        }
        let names = Vec::from_iter(self.cells.iter().map(|copies| &copies.cell));
        for (cell, name) in cells.iter_mut().zip(&names) {
            let sql = "insert into cell (service, name, all_cells, origin) values ($1, $2, $3, origin())
                on conflict (is_only) do update set all_cells = array(select distinct unnest(cell.all_cells || $3))";
            cell.session().rows(sql, &[&&key.0[..], name, &names]).await?;
        }
        let given = self.give_partitions(&mut cells, is_first).await?;
        for cell in &mut cells {
            cell.session().rows("update cell set all_cells = $1", &[&names]).await?;
            if self.needs_passes {
                let sql = "insert into admitted select name from heads where not (select has_admitted from cell)
                    on conflict do nothing;
                    update cell set has_admitted = true, admitted_stamp = fresh() where not has_admitted";
                cell.session().script(sql).await?;
            }
            cell.change(ANNOUNCE).await?;
        }
        Ok(given)
    }

    async fn give_partitions(&self, cells: &mut [Held], is_first: bool) -> Result<usize> {
        let mut all = survey(cells).await?;
        let strays =
            all.iter_mut().flat_map(|rows| rows.extract_if(.., |it| it.1.state == State::Arriving));
        let mut strays = Vec::from_iter(strays);
        let orphans = Vec::from_iter(all.iter().positions(Vec::is_empty));
        for cell in cells.iter_mut().filter(|_| !orphans.is_empty()) {
            for name in
                cell.session().value::<Vec<String>>("select all_cells from cell", &[]).await?
            {
                self.index_of(&name)
                    .map_err(|error| Error::Invalid(format!("{error}, but the service has")))?;
            }
        }
        for rows in all.iter_mut().filter(|rows| rows.len() > 1) {
            if rows[0].1.moves == rows[1].1.moves {
                let (one, other) = (&cells[rows[0].0].name, &cells[rows[1].0].name);
                let why = format!(
                    "cells {one} and {other} were each made a service by itself: wipe the newer"
                );
                return Err(Error::Invalid(why));
            }
            strays.extend(rows.drain(1..));
        }
        for (index, part) in strays {
            cells[index].close(part.number, None).await?;
            cells[index].remove(part.number).await?;
        }
        let has_some = |cell: &usize| all.iter().flatten().any(|(index, _)| index == cell);
        let takers = (0..cells.len()).min_set_by_key(has_some);
        for (index, numbers) in
            takers.iter().zip(orphans.chunks(orphans.len().div_ceil(takers.len()).max(1)))
        {
            let sql = "insert into partitions select unnest($1::integer[]), 'open', null, 0, (select new_generation() & $2)";
            let mask = if is_first { -1i64 << RANDOM_BITS } else { -1 };
            let numbers = Vec::from_iter(numbers.iter().map(|number| *number as i32));
            cells[*index].session().rows(sql, &[&numbers, &mask]).await?;
        }
        Ok(orphans.len())
    }
}
