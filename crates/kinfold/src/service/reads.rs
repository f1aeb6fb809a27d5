//! Reading heads and leaves: one query for each cell, and all cells at once.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures_util::future::join_all;
use itertools::Itertools;
use kinfold_core::{Cell, DiskError, HeadVersion, JournalId, Opened, Term};
use tokio_postgres::Row;

use super::draft::{CHECKSUM_BYTES, CellDraft, damaged, is_sound, split_base};
use super::leaves::LeafName;
use super::partitions::partition_of;
use super::postgres::{Shared, unavailable};
use super::session::{DEADLINE, column};
use crate::{Error, Result};

/// How long a read waits for a partition that is between two cells, and how often it tries.
const MOVE_WAIT: Duration = Duration::from_secs(1);
const MOVE_POLL: Duration = Duration::from_millis(20);

impl Shared {
    /// Has `ask` answer for the `names` that each cell serves, given their indexes. Returns the answers in the
    /// order of `names`.
    pub async fn by_cell<T>(
        &self,
        names: &[[u8; 32]],
        ask: impl AsyncFn(Cell, &[usize]) -> Result<Vec<T>>,
    ) -> Vec<Option<Result<T>>> {
        let places = names.iter().map(|name| self.place(name)).zip(0..);
        let groups = places
            .filter(|(it, _)| it.is_served)
            .map(|(it, index)| (it.cell, index))
            .into_group_map();
        let asked = join_all(groups.iter().map(|(cell, indexes)| ask(*cell, indexes))).await;
        let mut all = Vec::from_iter(names.iter().map(|_| None));
        for (indexes, answers) in groups.values().zip(asked) {
            match answers {
                Ok(answers) => {
                    indexes.iter().zip(answers).for_each(|(index, it)| all[*index] = Some(Ok(it)))
                }
                Err(error) => {
                    indexes.iter().for_each(|index| all[*index] = Some(Err(error.clone())))
                }
            }
        }
        all
    }

    pub async fn open(self: &Arc<Self>, ids: &[JournalId]) -> Vec<Result<Opened, DiskError>> {
        let (start, mut all) = (Instant::now(), self.open_served(ids).await);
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
            let again =
                self.open_served(&Vec::from_iter(missing.iter().map(|index| ids[*index]))).await;
            missing.into_iter().zip(again).for_each(|(index, opened)| all[index] = opened);
        }
    }

    /// Fetches `later` with it. If it is gone or rotten, the newest head says whether it should be.
    pub fn read_leaf(
        &self,
        name: LeafName,
        later: impl Iterator<Item = LeafName>,
    ) -> Result<Bytes, DiskError> {
        let names = Vec::from_iter([name].into_iter().chain(later));
        let Some(fetched) = self.wait(self.fetch_leaves(&names)).swap_remove(0) else {
            return Err(DiskError::Replaced);
        };
        if let Some(page) = fetched.map_err(unavailable)? {
            return Ok(page);
        }
        let sql = "select base, (select page from leaves where name = $2) from heads
            where name = $1 and exists(select from served where number = partition_of($1))";
        let (LeafName(id, number), cell) = (name, self.cell(self.place(&name.0.0).cell));
        let (rows, _) =
            self.wait(cell.read(sql, &[&&id.0[..], &name.to_bytes()])).map_err(unavailable)?;
        let row = rows.first().ok_or(DiskError::Replaced)?;
        match (column(row, 0).map_err(unavailable)?, column(row, 1).map_err(unavailable)?) {
            (_, Some(page)) if is_sound(id, page) => Ok(Bytes::copy_from_slice(page)),
            (base, _) if split_base(id, base)?.0.contains(&number) => Err(damaged()),
            _ => Err(DiskError::Replaced),
        }
    }

    /// It asks any copy and then the primary, and caches the sound leaves that it finds.
    pub async fn fetch_leaves(&self, names: &[LeafName]) -> Vec<Option<Result<Option<Bytes>>>> {
        let ids = Vec::from_iter(names.iter().map(|name| name.0.0));
        self.by_cell(&ids, async |cell, indexes| {
            let cell = self.cell(cell);
            let sql =
                "select (select page from leaves where name = it) from unnest($1::bytea[]) it";
            let wanted = Vec::from_iter(indexes.iter().map(|index| names[*index].to_bytes()));
            let mut pages = vec![None; wanted.len()];
            let keep = |place: usize, row: Row| -> Result<_> {
                let page = column::<Option<&[u8]>>(&row, 0)?;
                let page = page
                    .filter(|page| is_sound(names[indexes[place]].0, page))
                    .map(Bytes::copy_from_slice);
                Ok(page.inspect(|page| self.leaves.keep(names[indexes[place]], page.clone())))
            };
            for (place, row) in
                cell.read_any(sql, &[&wanted]).await.into_iter().flatten().enumerate()
            {
                pages[place] = keep(place, row)?;
            }
            let missing = Vec::from_iter(pages.iter().positions(Option::is_none));
            if !missing.is_empty() {
                let wanted = Vec::from_iter(missing.iter().map(|place| &wanted[*place]));
                for (place, row) in
                    missing.into_iter().zip(cell.read_leaves(sql, &[&wanted]).await?)
                {
                    pages[place] = keep(place, row)?;
                }
            }
            Ok(pages)
        })
        .await
    }

    async fn open_served(self: &Arc<Self>, ids: &[JournalId]) -> Vec<Option<Result<Opened>>> {
        let names = Vec::from_iter(ids.iter().map(|id| id.0));
        let all = self.by_cell(&names, async |cell, indexes| {
            let wanted = Vec::from_iter(indexes.iter().map(|index| &names[*index][..]));
            // Most commits change only the tail, and each relay with a listener then reads the head again.
            let base_of = |index: &usize| self.leaves.get(LeafName::of_base(ids[*index]));
            let bases = Vec::from_iter(indexes.iter().map(|it| base_of(it).unwrap_or_default()));
            let checksums = bases.iter().map(|it| &it[it.len().saturating_sub(CHECKSUM_BYTES)..]);
            let sql = "select (select generation from served where number = partition_of(it.id)),
                    count, tag, held_bytes,
                    case when it.known = '' or base_sum <> it.known then base end, tail
                from unnest($1::bytea[], $2::bytea[]) with ordinality it(id, known, place)
                left join heads on name = it.id order by place";
            let (rows, term) =
                self.cell(cell).read(sql, &[&wanted, &Vec::from_iter(checksums)]).await?;
            let heads = indexes.iter().zip(rows).zip(&bases);
            heads
                .map(|((index, row), base)| self.opened(ids[*index], (cell, term), &row, base))
                .collect()
        });
        all.await.into_iter().map(|opened| opened?.transpose()).collect()
    }

    fn opened(
        self: &Arc<Self>,
        id: JournalId,
        (cell, term): (Cell, Term),
        row: &Row,
        known_base: &[u8],
    ) -> Result<Option<Opened>> {
        let number = |index| column::<Option<i64>>(row, index).map(|it| it.unwrap_or(0) as u64);
        let version = HeadVersion { generation: number(0)?, count: number(1)?, tag: number(2)? };
        if version.generation == 0 {
            return Ok(None);
        }
        if self.place(&id.0).generation != version.generation {
            self.partitions.write().places[partition_of(&id.0)].generation = version.generation;
        }
        let draft = Box::new(CellDraft::new(self.clone(), id));
        let base = column::<Option<&[u8]>>(row, 4)?;
        if let Some(base) = base.filter(|base| is_sound(id, base)) {
            self.leaves.keep(LeafName::of_base(id), Bytes::copy_from_slice(base));
        }
        let rows = match version.tag {
            0 => draft.empty_rows(),
            _ => draft.rows(number(3)?, base.unwrap_or(known_base), column(row, 5)?),
        };
        Ok(Some(Opened { cell, term, version, rows, draft }))
    }
}

/// One of the answers of [`Shared::by_cell`], as the core takes it.
pub fn or_unserved<T>(answer: Option<Result<T>>) -> Result<T, DiskError> {
    let unserved = || Err(Error::Io("no cell in reach serves the partition".into()));
    answer.unwrap_or_else(unserved).map_err(unavailable)
}
