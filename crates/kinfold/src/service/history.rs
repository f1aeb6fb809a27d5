//! The cells' [`History`]. A stamp names a cell, its origin, a row of its table `writers`, and a commit of that relay.

use std::sync::atomic::Ordering::SeqCst;

use itertools::Itertools;
use kinfold_core::{Cells, JournalId};

use super::Postgres;
use super::session::column;
use crate::Result;
use crate::bucket::{History, Stamp};

impl History for Postgres {
    fn stamp(&self, id: JournalId) -> Option<Stamp> {
        let cell = self.shared.cell(self.cell_of(id));
        let run = format!("{}.{}.{}", cell.copies.cell, cell.seen.lock().origin, cell.writer);
        Some(Stamp { run, count: cell.confirmed.load(SeqCst) as u64 })
    }

    /// Those of a cell that has left the service or was made anew count as its own. So do those of a writer whose row is lost.
    fn has_all(&self, stamps: &[Stamp]) -> Result<bool> {
        let sql = "select bool_and(
                count <= last_commit_1(id) or origin <> (select hashtext(origin) from cell)
                or (exists(select from former_writers where id = it.id and commits < 0)
                    and not exists(select from writers where id = it.id))
            ) from unnest($1::integer[], $2::bigint[], $3::bigint[]) it (origin, id, count)";
        for cell in &self.shared.cells {
            let (origins, writers, counts): (Vec<_>, Vec<_>, Vec<_>) = (stamps.iter())
                .filter_map(|Stamp { run, count }| {
                    let [_, origin, writer] = run
                        .split('.')
                        .collect_array()
                        .filter(|it: &[_; 3]| it[0] == cell.copies.cell)?;
                    Some((origin.parse::<i32>().ok()?, writer.parse::<i64>().ok()?, *count as i64))
                })
                .multiunzip();
            if writers.is_empty() {
                continue;
            }
            for row in self.shared.wait(cell.read(sql, &[&origins, &writers, &counts]))?.0 {
                if !column::<bool>(&row, 0)? {
                    return Ok(false);
                }
            }
        }
        Ok(true)
    }
}
