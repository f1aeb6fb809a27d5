//! All that reads, converts or mends what an earlier release wrote.
//!
//! `Node` runs the steps below as it opens. What is needed later is a method that this folder adds to the part that needs it.

mod astray;
mod bindings;
mod contents_2;
mod contents_3;
#[allow(clippy::needless_update, reason = "the conversions hold for fields yet to come")]
mod contents_4;
mod dates;
mod folders;
mod hidden_rows;
mod lists;
mod moves;
mod notes;
mod old_discards;
pub(super) mod parcel_1;
mod rows_2;
mod rows_3;
mod signed;
mod stray_keys;

use super::Node;
use super::env::binding::{Alignment, OldRepair};
use crate::rows::{RowKey, Rows, STORE_VERSION, Table};
use crate::{Error, JournalId, Result};

impl Node {
    /// Gives the store today's version. Says whether it was 0.5.0's.
    pub(super) fn raise_version(&mut self, repair: bool) -> Result<bool> {
        let key = RowKey::new(0, Table::Version);
        let version = self.env.rows.get::<u32>(&key)?;
        let raise = |rows: &mut Rows| {
            hidden_rows::move_in_phone(rows, repair)?;
            rows.put(&key, &STORE_VERSION)
        };
        match version {
            Some(STORE_VERSION) => {}
            None | Some(2) => raise(&mut self.env.rows)?,
            // The next commit will do, so a full disk still serves reads.
            Some(3) => self.env.rows.with_next_commit(raise)?,
            Some(1) => {
                let advice = "the store is from Kinfold 0.1.0: open it once with 0.5.0";
                return Err(Error::Invalid(advice.into()));
            }
            Some(other) => {
                return Err(Error::Invalid(format!("store format {other} needs a newer Kinfold")));
            }
        }
        Ok(version == Some(2))
    }

    /// For a store of 0.5.0.
    pub(super) fn convert_old_store(&mut self, repair: bool) -> Result<()> {
        if repair || self.env.vault.old_repair() == OldRepair::Begun {
            // Today's code cannot read its summaries.
            self.repairer().begin_repairs(None)
        } else {
            rows_2::migrate(&mut self.env)
        }
    }

    /// Corrects what the stamps of an earlier release suggest. A store of 0.5.0 `is_migrated`.
    pub(super) fn realign_old_store(
        &mut self,
        mut alignment: Alignment,
        is_migrated: bool,
    ) -> Result<Alignment> {
        if alignment == Alignment::VaultStale
            && is_migrated
            && rows_2::is_another_phones_store(&mut self.env)?
        {
            alignment = Alignment::StoreBehind;
        }
        if alignment == Alignment::StoreWithoutSeats && self.shows_seats_lost()? {
            alignment = Alignment::VaultStale;
        }
        if is_migrated
            && alignment != Alignment::InStep
            && self.env.vault.old_repair() == OldRepair::Ended
        {
            // A copy from the middle of 0.5.0's repair lacks rows, and nothing in it says so.
            self.repairer().begin_repairs(None)?;
        }
        Ok(alignment)
    }

    /// Says whether the journal's rows must be distrusted, even if the store is in step with the vault.
    pub(super) fn upgrade_journal(&mut self, id: JournalId) -> Result<bool> {
        let mut is_doubtful = false;
        if self.env.vault.has_old_binding() {
            // 0.6.0 looked at an old folder only once it had repaired it, and kept any genesis.
            is_doubtful = self.env.standing(id).is_repairing()
                || self.with(id, |node, it| rows_3::has_other_genesis(&node.env, it))?;
            if !self.env.standing(id).is_repairing() {
                self.with(id, |node, it| rows_3::mend_if_cut_short(&mut node.env, it))?;
            }
            if !self.env.standing(id).is_repairing() {
                self.with(id, |node, it| rows_3::hold_open_deals(&mut node.env, it))?;
            }
        }
        if self.env.vault.is_upgrading() && !self.env.standing(id).is_repairing() {
            self.with(id, |node, journal| rows_3::upgrade_waits(&mut node.env, journal))?;
        }
        if self.env.vault.is_from_0_9() && !self.env.standing(id).is_repairing() {
            self.with(id, |node, journal| {
                // What 0.9.0 noted of a recovery's wait is never read, and no size includes it.
                let row = node.env.unattested_row(journal);
                let rows = &mut node.env.rows;
                if rows.first_bytes(&row, &row.clone().next())?.is_none() {
                    return Ok(());
                }
                rows.with_next_commit(|rows| rows.delete_range(&row, &row.clone().next()))
            })?;
        }
        Ok(is_doubtful)
    }

    /// The index of 0.5.0 showed the names of keys, so its bytes do not wait for a wake.
    pub(super) fn erase_old_index(&mut self) -> Result<()> {
        while self.env.totals.is_untidy {
            self.tidy()?;
        }
        Ok(())
    }
}
