//! Reading heads: one query for each cell, and all cells at once.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use itertools::Itertools;
use kinfold_core::{Cell, DiskError, HeadVersion, JournalId, Opened, Term};
use tokio::time::timeout;
use tokio_postgres::Row;

use super::draft::{CellDraft, Numbers, damaged};
use super::leaves::LeafName;
use super::partitions::partition_of;
use super::postgres::Shared;
use super::reads::or_unserved;
use super::session::{DEADLINE, column};
use super::together::Together;
use crate::{Error, Result};

/// How long a read waits for a partition that is between two cells, and how often it tries.
const MOVE_WAIT: Duration = Duration::from_secs(1);
const MOVE_POLL: Duration = Duration::from_millis(20);
/// The slabs of so many heads are worth a second round trip, which need not go to the primary.
const BATCH_HEADS_MIN: usize = 4;
/// Links that each want one head of a cell share this many queries at a time. After a failover thousands do at once.
pub const LONE_HEAD_READERS: usize = 3;

pub type LoneHeads = Together<JournalId, Result<(Vec<Row>, Term)>>;

/// A row of the type `found_head`.
pub struct Found<'a> {
    pub id: JournalId,
    version: HeadVersion,
    held_bytes: u64,
    slabs: Numbers,
    /// One for each of those, unless it is neither sent nor cached.
    pages: Vec<Option<Bytes>>,
    tail: &'a [u8],
}

impl Found<'_> {
    pub fn is_whole(&self) -> bool {
        self.pages.iter().all(Option::is_some)
    }

    fn lacking(&mut self) -> impl Iterator<Item = (LeafName, &mut Option<Bytes>)> {
        let names = self.slabs.iter().map(|number| LeafName(self.id, *number));
        names.zip(&mut self.pages).filter(|(_, page)| page.is_none())
    }
}

impl Shared {
    pub async fn open(self: &Arc<Self>, ids: &[JournalId]) -> Vec<Result<Opened, DiskError>> {
        let (start, mut all) = (Instant::now(), self.open_served(ids, true).await);
        loop {
            let missing = Vec::from_iter(all.iter().positions(Option::is_none));
            let is_moving = |index: &usize| {
                self.place(&ids[*index].0).is_served
                    || self.partitions.read().changed.elapsed() < DEADLINE
            };
            if start.elapsed() > MOVE_WAIT || !missing.iter().any(is_moving) {
                return all.into_iter().map(or_unserved).collect();
            }
            tokio::time::sleep(MOVE_POLL).await;
            let again = self
                .open_served(&Vec::from_iter(missing.iter().map(|index| ids[*index])), false)
                .await;
            missing.into_iter().zip(again).for_each(|(index, opened)| all[index] = opened);
        }
    }

    /// Notes the slabs that a head was last seen to have.
    pub fn note_slabs(&self, id: JournalId, slabs: &Numbers) {
        self.leaves.keep(LeafName::of_slab_list(id), slabs.concat().into());
    }

    /// The numbers of those that are still cached, for all these journals.
    pub fn known_slabs(&self, ids: impl Iterator<Item = JournalId>) -> Vec<u8> {
        let mut known = Vec::new();
        for id in ids {
            let list = self.leaves.get(LeafName::of_slab_list(id)).unwrap_or_default();
            let numbers = list.as_chunks().0.iter();
            known.extend(
                numbers.filter(|it| self.leaves.get(LeafName(id, **it)).is_some()).flatten(),
            );
        }
        known
    }

    pub fn found<'a>(&self, row: &'a Row) -> Result<Found<'a>> {
        let number = |index| column::<Option<i64>>(row, index).map(|it| it.unwrap_or(0) as u64);
        let bytes = |index| column::<Option<&[u8]>>(row, index).map(Option::unwrap_or_default);
        let id = JournalId(bytes(0)?.try_into().unwrap_or_default());
        let version = HeadVersion { generation: number(1)?, count: number(2)?, tag: number(3)? };
        let slabs = bytes(5)?.as_chunks().0.to_vec();
        let names = slabs.iter().map(|number| LeafName(id, *number));
        let pages = names.zip(column::<Vec<Option<&[u8]>>>(row, 7)?).map(|(name, page)| {
            page.map_or_else(|| self.leaves.get(name), |page| self.keep_if_sound(name, page))
        });
        let pages = pages.collect();
        self.note_slabs(id, &slabs);
        Ok(Found { id, version, held_bytes: number(4)?, slabs, pages, tail: bytes(6)? })
    }

    /// Nothing unless `cell` serves it.
    pub fn opened(self: &Arc<Self>, found: Found, (cell, term): (Cell, Term)) -> Option<Opened> {
        let Found { id, version, held_bytes, slabs, pages, tail } = found;
        (version.generation != 0).then_some(())?;
        if self.place(&id.0).generation != version.generation {
            self.partitions.write().places[partition_of(&id.0)].generation = version.generation;
        }
        let draft = Box::new(CellDraft::new(self.clone(), id, held_bytes));
        let rows = match pages.into_iter().collect::<Option<Vec<_>>>() {
            _ if version.tag == 0 => draft.empty_rows(),
            Some(pages) => draft.rows(slabs, &pages, tail),
            None => Err(damaged()),
        };
        Some(Opened { cell, term, version, rows, draft })
    }

    /// Only a try that relies on no cache and no standby takes a slab that it lacks for lost.
    async fn open_served(
        self: &Arc<Self>,
        ids: &[JournalId],
        is_first_try: bool,
    ) -> Vec<Option<Result<Opened>>> {
        let names = Vec::from_iter(ids.iter().map(|id| id.0));
        let all = self.by_cell(&names, async |cell, indexes| {
            let wanted = Vec::from_iter(indexes.iter().map(|index| ids[*index]));
            let (rows, term) = match wanted[..] {
                _ if !is_first_try => self.read_heads(cell, &wanted, Some(Vec::new())).await?,
                [id] => self.read_lone_head(cell, id).await?,
                _ => {
                    let known = (wanted.len() < BATCH_HEADS_MIN)
                        .then(|| self.known_slabs(wanted.iter().copied()));
                    self.read_heads(cell, &wanted, known).await?
                }
            };
            let mut heads: Vec<_> = rows.iter().map(|row| self.found(row)).try_collect()?;
            let (names, places): (Vec<_>, Vec<_>) =
                heads.iter_mut().flat_map(Found::lacking).unzip();
            let sql = "select (select page from slabs where name = it) from unnest($1::bytea[]) it";
            for (place, page) in places.into_iter().zip(self.fetch_pages(sql, &names).await) {
                *place = page.transpose()?.flatten();
            }
            let opened = indexes.iter().zip(heads).map(|(index, head)| {
                let is_usable = head.id == ids[*index] && (head.is_whole() || !is_first_try);
                is_usable.then(|| self.opened(head, (cell, term)))?
            });
            Ok(opened.collect())
        });
        all.await.into_iter().map(|opened| opened?.transpose()).collect()
    }

    /// Its slabs come from the primary however many share the query, so that no save waits behind a backlog.
    async fn read_lone_head(&self, cell: Cell, id: JournalId) -> Result<(Vec<Row>, Term)> {
        let read = self.lone_heads[usize::from(cell)].ask(id, async |ids| {
            match self.read_heads(cell, &ids, Some(self.known_slabs(ids.iter().copied()))).await {
                Ok((rows, term)) => rows.into_iter().map(|row| Ok((vec![row], term))).collect(),
                Err(error) => vec![Err(error); ids.len()],
            }
        });
        let answer = timeout(self.cell(cell).copies.deadline, read).await.ok().flatten();
        answer.unwrap_or_else(|| Err(Error::Io("a read of heads has run out of time".into())))
    }

    async fn read_heads(
        &self,
        cell: Cell,
        ids: &[JournalId],
        known_slabs: Option<Vec<u8>>,
    ) -> Result<(Vec<Row>, Term)> {
        let ids = Vec::from_iter(ids.iter().map(|id| &id.0[..]));
        self.cell(cell).read("select * from heads_1($1, $2)", &[&ids, &known_slabs]).await
    }
}
