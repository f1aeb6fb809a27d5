//! A guardian's shares of each epoch's data key, sealed to that epoch's devices.

use crate::crypto::threshold::Share;
use crate::journal::Journal;
use crate::limits::KEY_SHARES_PAGE_MAX;
use crate::node::Guardian;
use crate::node::env::shares::{Label, encode_peppered, handover_context, key_shares_context};
use crate::proposal::{Change, Proposal, ProposalId};
use crate::roster::Epoch;
use crate::rows::Table;
use crate::statement::{Body, Kind, Slot, Statement};
use crate::{Result, SeatKey};

impl Guardian<'_> {
    /// Gives the key shares of every epoch so far, and of the one that is decided.
    pub(super) fn give_key_shares(
        &mut self,
        journal: &mut Journal,
        decided: Option<&Epoch>,
    ) -> Result<()> {
        self.env.watch_for_lists(journal)?;
        let withholds = self.env.awaits_upgrade(journal, &journal.epoch)?;
        for number in journal.root.local.shared..journal.root.chain - u64::from(withholds) {
            let epoch = journal.epoch_at(&mut self.env.rows, number)?;
            self.share_epoch(journal, &epoch)?;
            journal.root.local.shared = number + 1;
            journal.dirty = true;
        }
        if journal.epoch.generation == journal.epoch.number
            && journal.epoch.dealt < journal.epoch.number
            && !withholds
        {
            // A recovery may still wait for shares that an unsaid statement has displaced.
            self.share_epoch(journal, &journal.epoch.clone())?;
        }
        match decided {
            // A new deal is in the store only once it is committed.
            Some(next)
                if next.dealt < next.number && !self.env.awaits_upgrade(journal, next)? =>
            {
                self.share_epoch(journal, next)
            }
            _ => Ok(()),
        }
    }

    /// If `won` is a deal, locks this guardian's share of `epoch` to the signature that opens the
    /// deal's wrap. The dealer can open it too, but the old group has no later key to give.
    pub(super) fn hand_over(
        &mut self,
        journal: &mut Journal,
        epoch: &Epoch,
        won: ProposalId,
        (seat, share): (SeatKey, &Share),
    ) -> Result<()> {
        if journal
            .item(&mut self.env.rows, Slot::new(epoch.number, Kind::Handover, seat, 0))?
            .is_some()
        {
            return Ok(());
        }
        let proposal = match epoch.number < journal.epoch.number {
            true => Some(journal.winner(&mut self.env.rows, epoch.number)?),
            false => journal.poll(&mut self.env.rows)?.proposals.remove(&won),
        };
        let Some(Change::Deal { deal, .. }) = proposal.as_ref().and_then(Proposal::change) else {
            return Ok(());
        };
        let label = Label::Wrap(epoch.number + 1);
        let to = (label.namespace(), &self.env.key_message(journal, label)?[..]);
        let plain = encode_peppered(share, self.env.pepper(journal, epoch, seat)?.as_ref());
        let context = handover_context(journal.id, seat);
        if let Some(locked) = deal.group.lock(&mut self.env.rng, to, &context, &plain) {
            self.env.vouch_for_handovers(journal)?;
            let has_earlier =
                self.env.vault.record(journal.id)?.guardian.handed.contains(&epoch.dealt);
            self.env.say(journal, seat, epoch.number, Body::Handover { locked, has_earlier })?;
        }
        Ok(())
    }

    /// Gives the handovers that 0.6.0 never gave, as far as it can still open those shares. It gives
    /// the last deal's again if that is lost while the new guardians take over.
    pub(super) fn hand_over_again(&mut self, journal: &mut Journal) -> Result<()> {
        let (mut dealt, row) = (journal.epoch.dealt, journal.key(Table::HandedOver));
        if dealt == 0 {
            return Ok(());
        }
        // The last deal that it has looked at.
        let seen = self.env.rows.get::<u64>(&row)?.unwrap_or(0);
        while dealt > seen || (dealt == journal.epoch.dealt && !journal.root.leavers_free) {
            let old = journal.epoch_at(&mut self.env.rows, dealt - 1)?;
            if let Some(me) = self.env.vault.record(journal.id)?.guardian_in(&old.circle)
                && let slot = Slot::new(old.number, Kind::Handover, me.1, 0)
                && journal.item(&mut self.env.rows, slot)?.is_none()
                && let deal = self.env.deal_at(journal, old.dealt)?
                && let Some(share) = self.env.open_share(journal.id, &deal, me)
            {
                let won = journal.winner(&mut self.env.rows, old.number)?.id();
                self.hand_over(journal, &old, won, (me.1, &share))?;
            }
            dealt = old.dealt;
        }
        if seen < journal.epoch.dealt {
            self.env.rows.put(&row, &journal.epoch.dealt)
        } else {
            Ok(())
        }
    }

    fn share_epoch(&mut self, journal: &mut Journal, epoch: &Epoch) -> Result<()> {
        let Some((index, seat)) = self.env.vault.record(journal.id)?.guardian_in(&epoch.circle)
        else {
            return Ok(());
        };
        // A device that is new, or meets a new group, needs every key since the deal.
        let needs_all = |joined: u64| [joined, epoch.dealt].contains(&epoch.number);
        let mut labels = vec![Label::Data(epoch.number)];
        if epoch.devices.iter().any(|device| needs_all(device.joined)) {
            labels.push(Label::Wrap(epoch.dealt));
            labels.extend((epoch.dealt..epoch.number).map(Label::Data));
        }
        for (page, labels) in (0..).zip(labels.chunks(KEY_SHARES_PAGE_MAX)) {
            let slot = Slot::new(epoch.number, Kind::KeyShares, seat, page);
            let given = journal.statement(&mut self.env.rows, slot)?;
            if given.as_ref().is_some_and(|given| !is_for_a_rival(given, epoch)) {
                continue;
            }
            let deal = self.env.deal_at(journal, epoch.dealt)?;
            let Some(share) = self.env.open_share(journal.id, &deal, (index, seat)) else { break };
            let mut partials = Vec::new();
            for &label in labels {
                let own = label == Label::Data(epoch.number);
                let message =
                    if own { epoch.state.0 } else { self.env.key_message(journal, label)? };
                partials.push((label, share.sign(label.namespace(), &message)));
            }
            let pepper = self.env.pepper(journal, epoch, seat)?;
            let context = key_shares_context(journal.id, seat, epoch.number);
            let sealed = epoch.devices.iter().filter_map(|device| {
                let count =
                    if needs_all(device.joined) { partials.len() } else { usize::from(page == 0) };
                let plain =
                    (count > 0).then(|| encode_peppered(&partials[..count], pepper.as_ref()))?;
                Some((device.seat.key, device.seat.seal.seal(&mut self.env.rng, &context, &plain)?))
            });
            let body = Body::KeyShares { page, sealed: sealed.collect() };
            if given.is_none() {
                self.env.say(journal, seat, epoch.number, body)?;
                continue;
            }
            // Key shares have no version, so it takes one to replace them.
            let version = self.env.vault.note_statement(journal.id, journal.root.chain)?;
            let again = Statement::new(seat, epoch.number, version, body);
            let again = again.sign(journal.id, self.env.vault.secret(seat)?);
            journal.keep_statement(&mut self.env.rows, &again)?;
        }
        Ok(())
    }
}

/// Whether `shares` are sealed to a device that `epoch` lacks, and so were made for a proposal that lost.
fn is_for_a_rival(shares: &Statement, epoch: &Epoch) -> bool {
    matches!(&shares.body, Body::KeyShares { sealed, .. }
        if sealed.iter().any(|(device, _)| epoch.device(*device).is_none()))
}
