//! What a phone does for the journals of other people.

mod behind;
mod closing;
mod deals;
mod grounds;
mod key_shares;
mod leave;
mod pending;
mod receipts;
mod room;
mod stance;
mod vote;
mod waits;

use crate::journal::Journal;
use crate::node::Home;
use crate::node::home::heard::Heard;
use crate::{Result, Role};

/// A phone as a guardian or friend, for the length of one call.
pub(super) struct Guardian<'a> {
    pub home: &'a mut Home,
    pub heard: Heard,
}

impl Guardian<'_> {
    /// A guardian's duties. It has fetched, and holds all that it has vouched for.
    pub(super) fn guard(&mut self, journal: &mut Journal) -> Result<()> {
        let record = self.home.keeper.record(journal.id)?;
        if journal.root.chain == 0 || record.retired || record.role == Role::Device {
            return Ok(());
        }
        // Each of these can complete a commit, after which there is more to do.
        loop {
            let chain = journal.root.chain;
            self.close_past_epochs(journal)?;
            self.hand_over_again(journal)?;
            self.publish_stance(journal)?;
            self.publish_waits(journal)?;
            self.confirm_deals(journal)?;
            self.vote(journal)?;
            journal.try_commit(&mut self.home.rows)?;
            if journal.epoch.has_ended() {
                return Ok(());
            }
            if journal.root.chain == chain {
                break;
            }
        }
        self.tell_of_second_question(journal)?;
        let decided = self.decided(journal)?;
        self.give_key_shares(journal, decided.as_ref())?;
        self.give_receipts(journal, decided.as_ref())?;
        if !self.home.prove(journal, self.heard.has_drained)? && self.heard.has_drained {
            self.give_bare_seal_keys(journal)?;
        }
        Ok(())
    }
}
