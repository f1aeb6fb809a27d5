//! Reading leaves: one query for each cell, and all cells at once.

use bytes::Bytes;
use futures_util::future::join_all;
use itertools::Itertools;
use kinfold_core::{Cell, DiskError};
use tokio_postgres::Row;

use super::draft::{damaged, is_sound, split_base};
use super::leaves::LeafName;
use super::postgres::{Shared, unavailable};
use super::session::column;
use crate::{Error, Result};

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
        let sql = "select coalesce(pages[1], ''), coalesce((select page from leaves where name = $2), absent_1('leaves', $2))
            from heads_1(array[$1::bytea], '') where tag is not null and generation is not null";
        let (LeafName(id, number), cell) = (name, self.cell(self.place(&name.0.0).cell));
        let (rows, _) =
            self.wait(cell.read(sql, &[&&id.0[..], &name.to_bytes()])).map_err(unavailable)?;
        let row = rows.first().ok_or(DiskError::Replaced)?;
        match (column(row, 0).map_err(unavailable)?, column(row, 1).map_err(unavailable)?) {
            (_, Some(page)) if is_sound(id, page) => Ok(Bytes::copy_from_slice(page)),
            (base, _) if !is_sound(id, base) || split_base(base)?.0.contains(&number) => {
                Err(damaged())
            }
            _ => Err(DiskError::Replaced),
        }
    }

    /// It asks any copy and then the primary, and caches the sound leaves that it finds.
    pub async fn fetch_leaves(&self, names: &[LeafName]) -> Vec<Option<Result<Option<Bytes>>>> {
        let sql = "select (select page from leaves where name = it) from unnest($1::bytea[]) it";
        self.fetch_pages(sql, names).await
    }

    pub fn keep_if_sound(&self, name: LeafName, page: &[u8]) -> Option<Bytes> {
        let page = is_sound(name.0, page).then(|| Bytes::copy_from_slice(page));
        page.inspect(|page| self.leaves.keep(name, page.clone()))
    }

    /// Fetches leaves or slabs, by a query that has one row for each name.
    pub async fn fetch_pages(
        &self,
        sql: &'static str,
        names: &[LeafName],
    ) -> Vec<Option<Result<Option<Bytes>>>> {
        let ids = Vec::from_iter(names.iter().map(|name| name.0.0));
        self.by_cell(&ids, async |cell, indexes| {
            let cell = self.cell(cell);
            let wanted = Vec::from_iter(indexes.iter().map(|index| names[*index].to_bytes()));
            let mut pages = vec![None; wanted.len()];
            let keep = |place: usize, row: Row| -> Result<_> {
                let page = column::<Option<&[u8]>>(&row, 0)?;
                Ok(page.and_then(|page| self.keep_if_sound(names[indexes[place]], page)))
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
}

/// One of the answers of [`Shared::by_cell`], as the core takes it.
pub fn or_unserved<T>(answer: Option<Result<T>>) -> Result<T, DiskError> {
    let unserved = || {
        Err(Error::Io("no cell of `service.cells` that is in reach serves the partition".into()))
    };
    answer.unwrap_or_else(unserved).map_err(unavailable)
}
