//! The journals that need no pass. No phone can refill that list, so a file beside the key has a copy.

use kinfold_core::JournalId;

use super::ServiceOperator;
use super::held::Held;
use crate::Result;
use crate::service::session::column;

const BATCH_JOURNALS: usize = 10_000;
const ADD: &str = "with added as (
        insert into admitted select id from unnest($1::bytea[]) id
        where (select true from served where number = partition_of(id)) on conflict do nothing returning 1
    ) update cell set admitted_stamp = fresh() where exists(select from added)";

impl ServiceOperator {
    /// Gives the file all that the cells have, and the cells all that the file has.
    pub(super) async fn merge_admitted(&self, cells: &mut [Held]) -> Result<()> {
        let mut held = Vec::new();
        for cell in cells.iter_mut() {
            for row in cell.session().rows("select name from admitted", &[]).await? {
                held.extend(column::<&[u8]>(&row, 0)?.try_into().map(JournalId));
            }
        }
        for journals in self.options.keep_admitted(&held)?.chunks(BATCH_JOURNALS) {
            let ids = Vec::from_iter(journals.iter().map(|id| &id.0[..]));
            for cell in cells.iter_mut() {
                cell.change_with(ADD, &[&ids]).await?;
            }
        }
        Ok(())
    }
}
