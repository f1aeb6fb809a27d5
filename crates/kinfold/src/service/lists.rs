//! The lists of names that a service keeps. Each name is noted in the cell that serves its partition.

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use kinfold_core::{Cell, DiskError, JournalId};

use super::Postgres;
use super::cell::CellLine;
use super::partitions::{PARTITIONS, Place, partition_of};
use super::postgres::Shared;
use super::reads::or_unserved;
use super::session::column;
use super::watch::Seen;
use crate::Result;

const PAGE_JOURNALS: usize = 10_000;

/// A list of journals that a service keeps in its cells.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum List {
    /// Those that it refuses.
    Banned,
    /// Those that need no pass.
    Admitted,
    /// Not journals, but the keys of the stopped relays whose every mailbox it has imported.
    Imported,
}

/// One list, as a relay has last read each partition's part of it.
#[derive(Default)]
pub struct Followed {
    parts: BTreeMap<usize, (Source, Vec<[u8; 32]>)>,
    /// The cells in which the last read has failed, and that are in the log for that.
    failing: BTreeSet<Cell>,
}

/// The cell that served a partition, its generation, and the stamp of that cell's list.
type Source = (Cell, u64, i64);

impl List {
    fn table(self) -> &'static str {
        match self {
            Self::Banned => "banned",
            Self::Admitted => "admitted",
            Self::Imported => "imported",
        }
    }

    fn page(self) -> &'static str {
        match self {
            Self::Banned => "select names_1('banned', $1, $2)",
            Self::Admitted => "select names_1('admitted', $1, $2)",
            Self::Imported => "select names_1('imported', $1, $2)",
        }
    }

    fn stamp(self, seen: Seen) -> i64 {
        match self {
            Self::Banned => seen.banned_stamp,
            Self::Admitted => seen.admitted_stamp,
            Self::Imported => seen.imported_stamp,
        }
    }
}

impl Followed {
    /// Whether the part that would have this journal has been read.
    pub(crate) fn covers(&self, id: JournalId) -> bool {
        self.parts.contains_key(&partition_of(&id.0))
    }
}

impl Shared {
    pub fn require_lists(&self, id: JournalId) -> Result<(), DiskError> {
        match self.unread.read().iter().find(|(_, unread)| unread.contains(&partition_of(&id.0))) {
            Some((list, _)) => Err(DiskError::Unavailable(format!(
                "this relay has yet to read its cell's table `{}`",
                list.table()
            ))),
            None => Ok(()),
        }
    }
}

impl Postgres {
    /// The whole list, if it may have changed. A partition that no cell in reach serves keeps its last part.
    /// Until a partition has one, its mailboxes do not open.
    pub fn follow(
        &self,
        list: List,
        Followed { parts, failing }: &mut Followed,
    ) -> Option<Vec<JournalId>> {
        let mut has_changed = false;
        for (cell, line) in (0..).zip(&self.shared.cells) {
            let stamp = list.stamp(*line.seen.lock());
            let places = self.shared.partitions.read().places.clone();
            let source = |place: Place| (cell, place.generation, stamp);
            let due = Vec::from_iter(places.into_iter().enumerate().filter(|(number, place)| {
                (place.is_served && place.cell == cell)
                    && parts.get(number).is_none_or(|(last, _)| *last != source(*place))
            }));
            if due.is_empty() {
                continue;
            }
            let read = self.read(list, cell).inspect(|_| _ = failing.remove(&cell));
            if let Err(error) = &read
                && failing.insert(cell)
            {
                tracing::error!(%error, ?list, "keeping the last list");
            }
            let mut read = read.unwrap_or_default();
            for (number, place) in due {
                let Some(names) = read.remove(&number) else { continue };
                parts.insert(number, (source(place), names));
                has_changed = true;
            }
        }
        let unread = (0..PARTITIONS).filter(|number| !parts.contains_key(number)).collect();
        self.shared.unread.write().insert(list, unread);
        has_changed
            .then(|| parts.values().flat_map(|(_, names)| names).copied().map(JournalId).collect())
    }

    /// Adds these journals to a list or takes them off it, and says whether that changed anything.
    pub fn set_listed(&self, list: List, journals: &[JournalId], is_listed: bool) -> Result<bool> {
        let answers = self.ask_about(journals, async |cell, ids| {
            let sql = "select set_listed_2($1, $2, $3, $4, $5)";
            let row = cell.call(sql, &[&list.table(), &ids, &is_listed]).await?;
            Ok(column::<Option<bool>>(&row, 0)?.map_or(Vec::new(), |it| vec![it; ids.len()]))
        })?;
        Ok(answers.contains(&true))
    }

    /// Bans the journals of an old relay's list, but for those whose ban the service has lifted. Returns the
    /// ones that are banned now.
    pub fn import_bans(&self, journals: &[JournalId]) -> Result<BTreeSet<JournalId>> {
        let answers = self.ask_about(journals, async |cell, ids| {
            column(&cell.call("select import_bans_1($1, $2, $3)", &[&ids]).await?, 0)
        })?;
        Ok(journals.iter().zip(answers).filter(|it| it.1).map(|(id, _)| *id).collect())
    }

    pub(super) fn has_ban(&self, journal: JournalId) -> Result<bool> {
        let sql = "select exists(select from banned where name = $1) from served where number = partition_of($1)";
        self.ask_primary(sql, journal)
    }

    fn ask_primary(&self, sql: &'static str, name: JournalId) -> Result<bool> {
        let answers = self.ask_about(&[name], async |cell, ids| {
            cell.read(sql, &[&ids[0]]).await?.0.iter().map(|row| column(row, 0)).collect()
        })?;
        Ok(answers.contains(&true))
    }

    /// Has `ask` answer for the journals that each cell serves. It gives no answers if the cell no longer does.
    fn ask_about(
        &self,
        journals: &[JournalId],
        ask: impl AsyncFn(&CellLine, Vec<&[u8]>) -> Result<Vec<bool>>,
    ) -> Result<Vec<bool>> {
        let mut answers = Vec::new();
        for journals in journals.chunks(PAGE_JOURNALS) {
            let names = Vec::from_iter(journals.iter().map(|id| id.0));
            let asked = self.shared.by_cell(&names, async |cell, indexes| {
                ask(self.shared.cell(cell), indexes.iter().map(|it| &names[*it][..]).collect())
                    .await
            });
            for answer in self.shared.wait(asked) {
                answers.push(or_unserved(answer)?);
            }
        }
        Ok(answers)
    }

    /// The names of each partition that the cell has served throughout. Any others are a move's copies, which no lift reaches.
    fn read(&self, list: List, cell: Cell) -> Result<BTreeMap<usize, Vec<[u8; 32]>>> {
        let (before, mut names) = (self.served(cell)?, Vec::new());
        loop {
            let page = self.shared.names(cell, list.page(), names.last().copied(), PAGE_JOURNALS);
            let page = self.shared.wait(page)?;
            names.extend(&page);
            if page.len() < PAGE_JOURNALS {
                break;
            }
        }
        let mut names = names.into_iter().into_group_map_by(partition_of);
        let part =
            |&(number, ..): &(usize, _, _)| (number, names.remove(&number).unwrap_or_default());
        Ok(before.intersection(&self.served(cell)?).map(part).collect())
    }

    /// A partition that has closed and opened again has more moves, or another generation.
    fn served(&self, cell: Cell) -> Result<BTreeSet<(usize, i32, i64)>> {
        let sql = "select number, moves, generation from served";
        let (rows, _) = self.shared.wait(self.shared.cell(cell).read(sql, &[]))?;
        let read = |row| Ok((column::<i32>(row, 0)? as usize, column(row, 1)?, column(row, 2)?));
        rows.iter().map(read).collect()
    }
}
