//! A device of 0.9.0 descends from the write that it edits, and so can settle a removed device's move (R5).
//!
//! If a save has dismissed the orphaned new name by then, the value has neither. Saving it again under the old one
//! could undo another device's edit, which the app has not asked for. So such a save is refused.

use crate::journal::Journal;
use crate::node::Owner;
use crate::node::owner::values::unsettled::unsettled_of_the_departed;
use crate::{Error, Key, Result};

impl Owner<'_> {
    /// Fails if a save of these `keys` is such a one.
    pub(in crate::node) fn check_ends_no_new_name(
        &mut self,
        journal: &mut Journal,
        keys: &[&Key],
    ) -> Result<()> {
        if unsettled_of_the_departed(journal).is_empty() {
            return Ok(());
        }
        let Some(earlier) = self.earlier_device(journal)? else { return Ok(()) };
        for key in keys {
            if let Some(old) = self.exposed_old_name(journal, (key, keys))? {
                let (_, device) = self.author(journal, earlier)?;
                return Err(Error::Refused(format!(
                    "an orphan has moved the value of {:?} to {:?}, and {device:?} could still \
                     settle that: keep or discard the orphan first, or upgrade that device and \
                     sync it",
                    old.name, key.name
                )));
            }
        }
        Ok(())
    }

    /// The number of a device that may run 0.9.0.
    pub(in crate::node) fn earlier_device(&mut self, journal: &Journal) -> Result<Option<u32>> {
        if self.may_list(journal)? {
            return Ok(None);
        }
        Ok(journal.first_to_upgrade(&mut self.env.rows)?.map(|it| it.number))
    }
}
