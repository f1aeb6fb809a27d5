//! The cells' [`History`]. A stamp names a cell, a row of its table `writers`, and a commit of that relay.

use std::sync::atomic::Ordering::SeqCst;

use kinfold_core::{Cells, JournalId};

use super::Postgres;
use super::session::column;
use crate::Result;
use crate::bucket::{History, Stamp};

impl History for Postgres {
    fn stamp(&self, id: JournalId) -> Option<Stamp> {
        let cell = self.shared.cell(self.cell_of(id));
        let run = format!("{}.{}", cell.copies.cell, cell.writer);
        Some(Stamp { run, count: cell.confirmed.load(SeqCst) as u64 })
    }

    /// Those of a cell that has left the service count as its own.
    fn has_all(&self, stamps: &[Stamp]) -> Result<bool> {
        let sql = "select bool_and(count <= last_commit_1(id)) from unnest($1::bigint[], $2::bigint[]) it (id, count)";
        for cell in &self.shared.cells {
            let (writers, counts): (Vec<_>, Vec<_>) = (stamps.iter())
                .filter_map(|Stamp { run, count }| {
                    let (_, writer) = run.split_once('.').filter(|it| it.0 == cell.copies.cell)?;
                    Some((writer.parse::<i64>().ok()?, *count as i64))
                })
                .unzip();
            if writers.is_empty() {
                continue;
            }
            for row in self.shared.wait(cell.read(sql, &[&writers, &counts]))?.0 {
                if !column::<bool>(&row, 0)? {
                    return Ok(false);
                }
            }
        }
        Ok(true)
    }
}
