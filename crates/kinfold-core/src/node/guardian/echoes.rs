//! Echoing the removals of a device that is getting a new key, for the devices that sleep meanwhile (R11).

use super::Guardian;
use crate::journal::{Dropping, Journal};
use crate::statement::Letter;
use crate::{PeerKey, Result};

impl Guardian<'_> {
    pub(super) fn echo_removals(&mut self, journal: &mut Journal) -> Result<()> {
        let record = self.env.vault.record(journal.id)?;
        let Some((_, seat)) = record.guardian_in(&journal.epoch.circle) else { return Ok(()) };
        let own = PeerKey(self.env.vault.phone().public());
        let echoes = journal.echoes_of(&mut self.env.rows, own)?;
        let open = Dropping { echoes, ..Dropping::default() };
        if open != journal.letter(&mut self.env.rows, seat, None)?.unwrap_or_default() {
            self.env.say(journal, seat, 0, open.body())?;
        }
        Ok(())
    }
}
