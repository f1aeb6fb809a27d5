//! Making databases into a service's cells, and giving each partition to exactly one.

use itertools::Itertools;
use kinfold_core::PeerKey;

use super::held::{ANNOUNCE, Held, State, survey};
use super::lists::doubt_past;
use super::members::{note_emptied, require_whole};
use super::{ServiceOperator, hold};
use crate::service::partitions::RANDOM_BITS;
use crate::service::schema;
use crate::{Result, open_key_file};

impl ServiceOperator {
    /// Makes the service's key and each cell's tables, if they are missing. Partitions that no cell has, as at first
    /// or after a wipe, go to the cells that have none, with a new generation. Returns how many those were.
    ///
    /// The first time that it finds passes required, it notes the journals that are held, which never need one.
    pub async fn init(&self) -> Result<usize> {
        let (mut cells, mut are_blank) = (Vec::new(), Vec::new());
        for copies in &self.cells {
            let mut cell = hold(copies).await?;
            copies.check().await?;
            schema::create(cell.session()).await?;
            are_blank.push(cell.session().rows("select from cell", &[]).await?.is_empty());
            cells.push(cell);
        }
        let is_new = !are_blank.contains(&false);
        let is_first = is_new && !self.options.key_file.exists();
        let key = if is_new {
            PeerKey(open_key_file(&self.options.key_file)?.public())
        } else {
            self.key()?
        };
        let names = Vec::from_iter(self.cells.iter().map(|copies| &copies.cell));
        for (cell, name) in cells.iter_mut().zip(&names) {
            schema::is_cell(cell.session(), key, name).await?;
        }
        let members = require_whole(&mut cells, &self.lost).await?;
        let all = Vec::from_iter(members.all.iter().chain(names.iter().copied()).unique());
        // Any partition may come to any cell, with its past.
        let mut has_unknown_past = false;
        for cell in &mut cells {
            let sql = "select exists(select from cell where has_unknown_past)";
            has_unknown_past |= cell.session().value::<bool>(sql, &[]).await?;
        }
        for (cell, name) in cells.iter_mut().zip(&names) {
            let sql = "insert into cell (service, name, all_cells, has_unknown_past, origin)
                values ($1, $2, $3, $4, origin())
                on conflict (is_only) do update set all_cells = $3, has_unknown_past = $4";
            cell.change_with(sql, &[&&key.0[..], name, &all, &has_unknown_past]).await?;
        }
        note_emptied(&mut cells, &members.emptied).await?;

        let moves = self.outbid_lost(&mut cells).await?;
        let reopened = self.reopen_stranded(&mut cells, moves).await?;
        let owners = self.finish_moves(&mut cells).await?;
        let orphans = Vec::from_iter(owners.iter().positions(Option::is_none));
        if reopened + orphans.len() > 0 && self.options.has_kept_bans() {
            doubt_past(&mut cells).await?;
        }
        let takers = (0..cells.len()).min_set_by_key(|&cell| {
            let was_wiped = are_blank[cell] && members.all.contains(names[cell]);
            (members.emptied.contains(names[cell]), !was_wiped, owners.contains(&Some(cell)))
        });
        let mask = if is_first { -1i64 << RANDOM_BITS } else { -1 };
        for (cell, numbers) in
            takers.iter().zip(orphans.chunks(orphans.len().div_ceil(takers.len()).max(1)))
        {
            self.restore_bans(&mut cells[*cell], numbers).await?;
            let sql = format!(
                "insert into partitions select unnest(array{numbers:?}), 'open', null, {moves},
                    (select new_generation() & {mask}); {ANNOUNCE}"
            );
            cells[*cell].change(&sql).await?;
        }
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
        self.merge_lists(&mut cells).await?;
        Ok(reopened + orphans.len())
    }

    /// Returns a count of moves that no lost cell can claim if it returns. Each partition that was leaving for
    /// such a cell opens again with it, under a new generation, since that cell may have served it.
    async fn outbid_lost(&self, cells: &mut [Held]) -> Result<i32> {
        if self.lost.is_empty() {
            return Ok(0);
        }
        let firsts = Vec::from_iter(
            survey(cells).await?.into_iter().filter_map(|rows| rows.into_iter().next()),
        );
        let minutes = "select (extract(epoch from now()) / 60)::integer";
        let minutes = cells[0].session().value(minutes, &[]).await?;
        let moves = firsts.iter().map(|(_, part)| part.moves + 1).fold(minutes, i32::max);
        for (cell, part) in firsts {
            if matches!(&part.state, State::Leaving { to } if self.lost.contains(to)) {
                cells[cell].open(part.number, moves, None).await?;
            }
        }
        Ok(moves)
    }

    /// Empties and opens each partition of which only some rows have come, from a backup or from a cell that has
    /// been wiped since. Returns how many.
    async fn reopen_stranded(&self, cells: &mut [Held], moves_min: i32) -> Result<usize> {
        let all = survey(cells).await?;
        let firsts = all.iter().filter_map(|rows| rows.first());
        let stranded = Vec::from_iter(firsts.filter(|(_, part)| part.state == State::Arriving));
        for (cell, part) in &stranded {
            cells[*cell].empty(part.number).await?;
            self.restore_bans(&mut cells[*cell], &[part.number]).await?;
            cells[*cell].open(part.number, part.moves.max(moves_min), None).await?;
        }
        Ok(stranded.len())
    }
}
