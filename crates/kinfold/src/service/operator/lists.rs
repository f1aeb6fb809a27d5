//! The journals that need no pass, and the banned ones. No phone can refill those lists, so files beside the key have copies.

use std::collections::BTreeSet;

use kinfold_core::JournalId;

use super::ServiceOperator;
use super::held::Held;
use crate::Result;
use crate::service::partitions::partition_of;
use crate::service::session::column;

const BATCH_JOURNALS: usize = 10_000;
const ADD: &str = "with added as (
        insert into admitted select id from unnest($1::bytea[]) id
        where (select true from served where number = partition_of(id)) on conflict do nothing returning 1
    ) update cell set admitted_stamp = fresh() where exists(select from added)";

impl ServiceOperator {
    /// Gives the files all that the cells have, and the cells all the admitted journals that the file has.
    pub(super) async fn merge_lists(&self, cells: &mut [Held]) -> Result<()> {
        self.options.keep_bans(|_| true, bans(cells).await?);
        let held = names(cells, "select name from admitted").await?;
        for journals in self.options.keep_admitted(&held)?.chunks(BATCH_JOURNALS) {
            let ids = Vec::from_iter(journals.iter().map(|id| &id.0[..]));
            for cell in cells.iter_mut() {
                cell.change_with(ADD, &[&ids]).await?;
            }
        }
        Ok(())
    }

    /// Puts back the bans of partitions that are about to start empty. The copy may have missed a lift, so it must
    /// never ban a journal that has a mailbox.
    pub(super) async fn restore_bans(&self, cell: &mut Held, numbers: &[usize]) -> Result<()> {
        ban(cell, numbers, &self.options.kept_bans()?).await
    }
}

/// Call it before partitions lose rows, among which may be lifts and imports. Any partition may come to any cell.
pub async fn doubt_past(cells: &mut [Held]) -> Result<()> {
    for cell in cells {
        cell.change("update cell set has_unknown_past = true").await?;
    }
    Ok(())
}

/// The bans that stand.
pub async fn bans(cells: &mut [Held]) -> Result<BTreeSet<JournalId>> {
    let sql = "select name from banned where partition_of(name) in (select number from served)";
    names(cells, sql).await.map(BTreeSet::from_iter)
}

/// Bans those of the `journals` that are in these partitions, which are about to open.
pub async fn ban(cell: &mut Held, numbers: &[usize], journals: &BTreeSet<JournalId>) -> Result<()> {
    let banned = journals.iter().filter(|id| numbers.contains(&partition_of(&id.0)));
    for ids in Vec::from_iter(banned.map(|id| &id.0[..])).chunks(BATCH_JOURNALS) {
        let sql = "insert into banned select unnest($1::bytea[]) on conflict do nothing";
        cell.session().rows(sql, &[&ids]).await?;
    }
    Ok(())
}

async fn names(cells: &mut [Held], sql: &'static str) -> Result<Vec<JournalId>> {
    let mut all = Vec::new();
    for cell in cells {
        for row in cell.session().rows(sql, &[]).await? {
            all.extend(column::<&[u8]>(&row, 0)?.try_into().map(JournalId));
        }
    }
    Ok(all)
}
