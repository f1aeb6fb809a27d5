//! The last [`Stamp`] that each mailbox has given this phone, which its next question brings back.
//!
//! A new version is worth no sync of the disk, so it waits for a commit that something else needs. Losing it
//! leaves an older one, which proves less but nothing false.

use std::collections::BTreeMap;

use super::Net;
use super::channel::Channel;
use crate::journal::Journal;
use crate::node::Env;
use crate::rows::{Dirty, RowKey, Table};
use crate::wire::{Had, Stamp};
use crate::{JournalId, LinkId, PeerKey, Result};

/// Those that are not in their rows yet.
pub(in crate::node) type Unsaved = BTreeMap<(JournalId, PeerKey), Stamp>;

impl Net {
    pub(super) fn last_stamp(
        &mut self,
        env: &mut Env,
        journal: &Journal,
        link: LinkId,
    ) -> Result<Option<Stamp>> {
        let Some(relay) = self.stamper(journal, link) else { return Ok(None) };
        match self.stamps.get(&(journal.id, relay)) {
            Some(stamp) => Ok(Some(*stamp)),
            None => env.rows.get(&row(journal, relay)),
        }
    }

    /// The mailbox has taken the last one into account by now.
    pub(super) fn on_stamp(
        &mut self,
        env: &mut Env,
        journal: &Journal,
        link: LinkId,
        stamp: Stamp,
    ) -> Result<()> {
        let last = self.last_stamp(env, journal, link)?;
        if let Some(mailbox) = self.channel(journal.id, link).and_then(Channel::mailbox_mut) {
            mailbox.was_lost |= last.is_some_and(|it| it.generation != stamp.generation);
        }
        self.keep_stamp(journal, link, stamp);
        Ok(())
    }

    /// The same for a stamp whose generation shows no loss.
    pub(super) fn keep_stamp(&mut self, journal: &Journal, link: LinkId, stamp: Stamp) {
        if let Some(relay) = self.stamper(journal, link) {
            self.stamps.insert((journal.id, relay), stamp);
        }
    }

    /// Adds the journal's to the next commit, if there will be one anyway.
    pub(in crate::node) fn save_stamps(&mut self, env: &mut Env, journal: &Journal) -> Result<()> {
        let (id, dirty) = (journal.id, env.rows.dirty);
        if dirty > Dirty::No && journal.root.chain > 0 && self.has_part(env, id) {
            let of_journal = (id, PeerKey([0; 32]))..=(id, PeerKey([u8::MAX; 32]));
            for ((_, relay), stamp) in self.stamps.extract_if(of_journal.clone(), |_, _| true) {
                env.rows.put(&row(journal, relay), &stamp)?;
            }
            for ((_, relay), had) in self.had.extract_if(of_journal, |_, _| true) {
                let row = super::had::row(journal, relay);
                match had == Had::default() {
                    true => env.rows.delete(&row)?,
                    false => env.rows.put(&row, &had)?,
                }
            }
            env.rows.dirty = dirty;
        }
        Ok(())
    }

    pub(super) fn stamper(&mut self, journal: &Journal, link: LinkId) -> Option<PeerKey> {
        let channel = self.channel(journal.id, link)?;
        (channel.is_mailbox() && journal.root.chain > 0).then_some(channel.reader.peer)
    }
}

pub(super) fn row(journal: &Journal, relay: PeerKey) -> RowKey {
    journal.key(Table::Stamps).bytes(&relay.0[..8])
}
