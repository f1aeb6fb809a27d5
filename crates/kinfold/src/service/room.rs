//! Keeping all cells together within `total_bytes_max`, though each commits by itself.
//!
//! A relay first reserves the room in the cell of its commit, and only then reads what the others hold and have
//! reserved. So of two commits in different cells, at least one counts the other.

use std::time::Duration;

use futures_util::future::join_all;
use kinfold_core::Cell;
use tokio::time::sleep;

use super::cell::CellLine;
use super::postgres::Shared;
use super::session::column;
use crate::Result;

/// No cell takes this much before a relay hears of it. So with more room, commits need not take turns.
const SLACK_BYTES_MAX: i64 = 8 << 30;
/// A bound that every cell passes, so that the swaps which take room lose.
const NO_ROOM: Option<i64> = Some(-1);
/// If two commits count each other, the one in the earlier cell waits a little for the other to give up.
const YIELD_POLLS: usize = 8;
const YIELD_POLL: Duration = Duration::from_millis(10);

/// What one cell holds, and what commits under way have reserved there.
struct Usage {
    held_bytes: i64,
    reserved_bytes: i64,
    /// Or else it is out of reach, and this is what it last said.
    is_fresh: bool,
}

impl Shared {
    /// The most that `cell` may hold before a commit that adds `growth_bytes`, if all cells may hold `bytes_max` before
    /// it. `None` if they are far below that.
    pub async fn reserve(
        &self,
        cell: Cell,
        bytes_max: i64,
        growth_bytes: i64,
    ) -> Result<Option<i64>> {
        let held_bytes: i64 = self.cells.iter().map(|it| it.seen.lock().held_bytes).sum();
        if (bytes_max - held_bytes) / self.cells.len() as i64 >= SLACK_BYTES_MAX {
            return Ok(None);
        }
        if self.cells.len() == 1 {
            return Ok(Some(bytes_max));
        }
        let (line, index) = (self.cell(cell), usize::from(cell));
        // A commit that cannot win must not keep out those that can.
        if self.usage(index).await.is_none_or(|all| Usage::sum(&all) > bytes_max) {
            return Ok(NO_ROOM);
        }
        line.call("select reserve_1($1, $2, $3)", &[&growth_bytes]).await?;
        for _ in 0..YIELD_POLLS {
            let Some(all) = self.usage(index).await else { break };
            let slack_bytes = bytes_max - Usage::sum(&all);
            if slack_bytes >= 0 {
                // Other relays may still reach a cell that this one cannot, so that keeps a share.
                let shares = 1 + all.iter().filter(|it| !it.is_fresh).count() as i64;
                return Ok(Some(all[index].held_bytes + slack_bytes / shares));
            }
            if slack_bytes + all[index..].iter().map(|it| it.reserved_bytes).sum::<i64>() < 0 {
                break;
            }
            sleep(YIELD_POLL).await;
        }
        Ok(NO_ROOM)
    }

    /// One for each cell, unless one that is in reach does not answer. The commit itself checks its `own`.
    async fn usage(&self, own: usize) -> Option<Vec<Usage>> {
        let ask = async |(index, cell): (usize, &CellLine)| {
            if index != own && cell.link().is_ok() {
                return Usage::read(cell).await;
            }
            let held_bytes = cell.seen.lock().held_bytes;
            Some(Usage { held_bytes, reserved_bytes: 0, is_fresh: index == own })
        };
        join_all(self.cells.iter().enumerate().map(ask)).await.into_iter().collect()
    }
}

impl Usage {
    async fn read(cell: &CellLine) -> Option<Self> {
        let sql = "select sum(held_bytes)::bigint,
            coalesce(sum(reserved_bytes) filter (where reserved_until > clock_timestamp()), 0)::bigint from writers";
        let row = cell.read(sql, &[]).await.ok()?.0.pop()?;
        let (held_bytes, reserved_bytes) = (column(&row, 0).ok()?, column(&row, 1).ok()?);
        Some(Self { held_bytes, reserved_bytes, is_fresh: true })
    }

    fn sum(all: &[Self]) -> i64 {
        all.iter().map(|it| it.held_bytes + it.reserved_bytes).sum()
    }
}
