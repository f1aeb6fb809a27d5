//! What a phone does for the journals of other people.

mod behind;
mod closing;
mod deals;
mod echoes;
mod grounds;
mod key_shares;
mod leave;
mod pending;
mod receipts;
mod room;
mod stance;
mod vote;
mod waits;

use crate::Result;
use crate::journal::Journal;
use crate::node::Env;
use crate::node::env::calm::Dutiful;
use crate::node::env::heard::Heard;
use crate::node::env::standing::MaySign;

/// A phone as a guardian or friend, for the length of one call.
pub(super) struct Guardian<'a> {
    pub env: &'a mut Env,
    pub heard: Heard,
}

impl Dutiful for Guardian<'_> {
    fn env(&mut self) -> &mut Env {
        self.env
    }

    fn was_calm(&self, journal: &Journal) -> bool {
        self.heard.is_calm && self.heard.journal == journal.id
    }
}

impl Guardian<'_> {
    /// A guardian's duties. It holds all that it has vouched for.
    pub(super) fn guard(&mut self, journal: &mut Journal, proof: MaySign) -> Result<()> {
        let record = self.env.vault.record(journal.id)?;
        if journal.root.chain == 0 || !record.is_holder() {
            return Ok(());
        }
        let mut decided = None;
        self.unless_calm(journal, |guardian, journal| {
            guardian.agree(journal, proof)?;
            if !journal.epoch.has_ended() {
                guardian.echo_removals(journal)?;
                guardian.tell_of_second_question(journal)?;
                decided = guardian.decided(journal)?;
                guardian.give_key_shares(journal, decided.as_ref())?;
            }
            Ok(())
        })?;
        if journal.epoch.has_ended() || self.is_to_drop(journal.id)? {
            return Ok(());
        }
        self.give_receipts(journal, decided.as_ref())?;
        if !self.env.prove(journal, self.heard.has_drained)? && self.heard.has_drained {
            self.give_bare_seal_keys(journal, proof)?;
        }
        Ok(())
    }

    /// Its part in agreement. Each step can complete a commit, after which there is more to do.
    fn agree(&mut self, journal: &mut Journal, proof: MaySign) -> Result<()> {
        let vouches = !self.is_to_drop(journal.id)?;
        loop {
            let chain = journal.root.chain;
            if vouches {
                self.close_past_epochs(journal)?;
            }
            self.hand_over_again(journal)?;
            self.publish_stance(journal)?;
            self.publish_waits(journal)?;
            self.confirm_deals(journal, proof)?;
            if vouches {
                self.vote(journal)?;
            }
            journal.try_commit(&mut self.env.rows)?;
            if journal.epoch.has_ended() || journal.root.chain == chain {
                return Ok(());
            }
        }
    }
}
