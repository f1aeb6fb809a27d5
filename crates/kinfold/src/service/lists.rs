//! The journals that a service bans, and those that need no pass there. Each is noted in its own cell.

use std::collections::BTreeMap;

use kinfold_core::{Cell, JournalId};

use super::Postgres;
use super::reads::or_unserved;
use super::session::column;
use crate::Result;

const PAGE_JOURNALS: usize = 10_000;

/// A list of journals that a service keeps in its cells.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum List {
    /// Those that it refuses.
    Banned,
    /// Those that need no pass.
    Admitted,
}

/// One list as a relay has last read it from each cell, with the stamp that it had.
#[derive(Default)]
pub struct Followed(BTreeMap<Cell, (i64, Vec<[u8; 32]>)>);

impl Postgres {
    /// The whole list, if it has changed. A cell that is out of reach keeps its last part.
    pub fn follow(&self, list: List, followed: &mut Followed) -> Option<Vec<JournalId>> {
        let mut has_changed = false;
        for (number, cell) in (0..).zip(&self.shared.cells) {
            let (seen, known) = (*cell.seen.lock(), followed.0.entry(number).or_default());
            let stamp = if list == List::Banned { seen.banned_stamp } else { seen.admitted_stamp };
            if stamp != known.0
                && let Ok(names) = self.read(list, number)
            {
                (*known, has_changed) = ((stamp, names), true);
            }
        }
        has_changed.then(|| {
            followed.0.values().flat_map(|(_, names)| names).copied().map(JournalId).collect()
        })
    }

    /// Adds these journals to a list or takes them off it, and says whether that changed anything.
    pub fn set_listed(&self, list: List, journals: &[JournalId], is_listed: bool) -> Result<bool> {
        let mut has_changed = false;
        for journals in journals.chunks(PAGE_JOURNALS) {
            let names = Vec::from_iter(journals.iter().map(|id| id.0));
            let write = self.shared.by_cell(&names, async |cell, indexes| {
                let ids = Vec::from_iter(indexes.iter().map(|index| &names[*index][..]));
                let (cell, sql) =
                    (self.shared.cell(cell), "select set_listed_1($1, $2, $3, $4, $5)");
                let row = cell.call(sql, &[&(list == List::Banned), &ids, &is_listed]).await?;
                Ok(column::<Option<bool>>(&row, 0)?.map_or(Vec::new(), |it| vec![it; ids.len()]))
            });
            for answer in self.shared.wait(write) {
                has_changed |= or_unserved(answer)?;
            }
        }
        Ok(has_changed)
    }

    fn read(&self, list: List, cell: Cell) -> Result<Vec<[u8; 32]>> {
        let sql = match list {
            List::Banned => "select name from banned where name > $1 order by name limit $2",
            List::Admitted => "select name from admitted where name > $1 order by name limit $2",
        };
        let mut names = Vec::new();
        loop {
            let page = self.shared.wait(self.shared.names(
                cell,
                sql,
                names.last().copied(),
                PAGE_JOURNALS,
            ))?;
            names.extend(&page);
            if page.len() < PAGE_JOURNALS {
                return Ok(names);
            }
        }
    }
}
