//! The last [`Stamp`] that each mailbox has given this phone, which its next question brings back.
//!
//! A new version is worth no sync of the disk, so it waits for a commit that something else needs. Losing it
//! leaves an older one, which proves less but nothing false.

use std::collections::BTreeMap;

use super::Net;
use crate::journal::Journal;
use crate::node::Home;
use crate::rows::{Dirty, RowKey, Table};
use crate::wire::Stamp;
use crate::{JournalId, LinkId, PeerKey, Result};

/// Those that are not in their rows yet.
pub(in crate::node) type Unsaved = BTreeMap<(JournalId, PeerKey), (RowKey, Stamp)>;

impl Net {
    pub(super) fn last_stamp(
        &mut self,
        home: &mut Home,
        journal: &Journal,
        link: LinkId,
    ) -> Result<Option<Stamp>> {
        let Some((relay, row)) = self.stamp_row(journal, link) else { return Ok(None) };
        match self.stamps.get(&(journal.id, relay)) {
            Some((_, stamp)) => Ok(Some(*stamp)),
            None => home.rows.get(&row),
        }
    }

    /// The mailbox has taken the last one into account by now.
    pub(super) fn on_stamp(&mut self, journal: &Journal, link: LinkId, stamp: Stamp) {
        if let Some((relay, row)) = self.stamp_row(journal, link) {
            self.stamps.insert((journal.id, relay), (row, stamp));
        }
    }

    /// Call it before each commit.
    pub(in crate::node) fn save_stamps(&mut self, home: &mut Home) -> Result<()> {
        if home.rows.dirty == Dirty::No || home.keeper.moving().is_frozen() {
            return Ok(());
        }
        for ((id, _), (row, stamp)) in std::mem::take(&mut self.stamps) {
            if self.has_part(home, id) && !home.is_repairing(id) {
                home.rows.put(&row, &stamp)?;
            }
        }
        Ok(())
    }

    fn stamp_row(&mut self, journal: &Journal, link: LinkId) -> Option<(PeerKey, RowKey)> {
        let relay = self.channel(journal.id, link).filter(|it| it.is_mailbox)?.reader.peer;
        (journal.root.chain > 0).then(|| (relay, journal.key(Table::Stamps).bytes(&relay.0[..8])))
    }
}
