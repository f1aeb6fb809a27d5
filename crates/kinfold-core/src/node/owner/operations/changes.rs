//! Proposing the change that an operation asks for, and following it to its commit (R9).

use std::collections::BTreeSet;

use super::{NO_ROOM, check};
use crate::journal::{Journal, Poll, Starter};
use crate::limits::DEVICE_PROPOSALS_MAX;
use crate::node::Owner;
use crate::node::env::record::{Intent, OpenOperation};
use crate::node::env::standing::MaySign;
use crate::proposal::{Change, HEEDS_BARS, Motion, Proposal, bar_nonce};
use crate::roster::{Device, Epoch};
use crate::statement::Body;
use crate::sync::Quota;
use crate::{Error, OperationId, OperationState, PeerKey, Result, SeatKey};

/// A device counts on this much less room for the chain than guardians do, or a 64th if that is more.
const SLACK_BYTES_MIN: u64 = 32 << 10;

impl OpenOperation {
    /// The nonce of its proposal in `epoch`.
    fn nonce_in(&self, epoch: &Epoch) -> u64 {
        match self.intent {
            Intent::RemoveDevice(phone) if epoch.device_on(phone).is_none() => bar_nonce(phone),
            Intent::SeatDevice(..) => self.nonce | HEEDS_BARS,
            _ => self.nonce,
        }
    }

    /// The same, but the rotation that withdraws a change must not be taken for it when it wins.
    pub(in crate::node) fn nonce_to_propose(&self, epoch: &Epoch) -> u64 {
        self.nonce_in(epoch) ^ u64::from(matches!(self.intent, Intent::Withdraw(_)))
    }
}

impl Owner<'_> {
    pub(super) fn advance_change(
        &mut self,
        journal: &mut Journal,
        operation: &OpenOperation,
        device: Option<Device>,
        may_sign: Option<MaySign>,
    ) -> Result<()> {
        let id = operation.id;
        if let Some(number) = self.won_in(journal, operation)? {
            let prior = journal.winner(&mut self.env.rows, number)?.prior;
            self.env.set_state(id, OperationState::Committed(prior));
            if let Intent::RemoveDevice(phone) = operation.intent {
                self.refuse_additions_before(journal, id, phone)?;
            }
            let done = match operation.intent {
                Intent::Deal(_) | Intent::Withdraw(_) => {
                    journal.epoch.number > number + 1
                        || journal.relievers(&mut self.env.rows)?.len() >= journal.epoch.quorum()
                }
                _ => device.is_none() || journal.root.local.newest_key >= Some(number + 2),
            };
            let mut end = OperationState::Done(prior);
            if done && matches!(operation.intent, Intent::CancelCompactions) {
                self.note_own_cancel(journal, number)?;
                if let Some(release) = self.release_in(journal, operation.first_epoch()..number)? {
                    end = OperationState::Refused(format!(
                        "it came too late for {}, whose values are dropped, but it has cancelled \
                         any deletion or other compaction that waited",
                        release.describe(None)
                    ));
                }
            }
            if done {
                self.erase_old_seats(journal)?;
                self.env.set_state(id, end);
            }
            return Ok(());
        }
        if let Some((number, _)) = operation.proposed.filter(|it| it.0 < journal.epoch.number) {
            let winner = journal.winner(&mut self.env.rows, number)?;
            if let Intent::Withdraw(why) = &operation.intent {
                self.env.set_state(id, OperationState::Refused(why.clone()));
                return Ok(());
            }
            // A change of guardians makes these no less urgent.
            let lasts =
                matches!(operation.intent, Intent::RemoveDevice(_) | Intent::CancelCompactions);
            if device.is_none() || (journal.epoch.generation > number && !lasts) {
                let why = format!("it lost to {}", winner.describe(self.env.card_key(journal.id)));
                return self.refuse_change(journal, operation, why);
            }
            if matches!(operation.intent, Intent::Delete)
                && self.env.has_removed_since(journal, number)?
            {
                let why = "a device has been removed since it was asked for, and may have objected";
                return self.refuse_change(journal, operation, why.into());
            }
        }
        let Some(device) = device else {
            let why = "this phone has been removed as a device since it was queued".into();
            return self.refuse_change(journal, operation, why);
        };
        if let Some(winner) = self.overtaken_by(journal, operation)? {
            let winner = match &operation.intent {
                Intent::SeatDevice(seat, _) if winner.bars(seat.phone()) => {
                    "that phone's removal".into()
                }
                _ => winner.describe(self.env.card_key(journal.id)),
            };
            let why = format!("it would undo {winner}, of which this phone had not heard");
            return self.refuse_change(journal, operation, why);
        }
        let is_out = operation.proposed.is_some_and(|(number, _)| number >= journal.epoch.number);
        if !is_out && may_sign.is_some() && self.adds_unwanted(journal, operation)? {
            let why = "another device has asked for that phone's removal, of which this phone had \
                       not heard";
            return self.refuse_change(journal, operation, why.into());
        }
        if self.joins_deletion(journal, id, may_sign)? {
            return Ok(());
        }
        let proposer = device.seat.key;
        let poll = journal.poll(&mut self.env.rows)?;
        if may_sign.is_some() && self.withdraw_if_stalled(journal, &poll, (operation, proposer))? {
            self.env.due.insert(journal.id);
            return Ok(());
        }
        let intent = self.withdraw_if_in_vain(journal, &poll, &operation.intent)?;
        let nonce = self.env.vault.own().open[0].nonce_to_propose(&journal.epoch);
        // Guardians are not asked about an outdated one, so it is made again.
        let made = poll.made_by(proposer).any(|(its, made)| its == nonce && !made.is_outdated());
        let proposals_left = DEVICE_PROPOSALS_MAX.saturating_sub(poll.made_by(proposer).count());
        if may_sign.is_none() || made {
            return Ok(());
        }
        if proposals_left == 0 {
            if !poll.has_place_for(proposer, &Change::Rotate) {
                return Ok(());
            }
            if !matches!(intent, Intent::Rotate | Intent::Withdraw(_) | Intent::RemoveDevice(_)) {
                return self.end_epoch(journal, &poll, proposer).map(drop);
            }
        }
        if matches!(intent, Intent::CancelCompactions) {
            self.object_to_destruction(journal)?;
            if journal.root.compactions.waiting.is_empty() && !self.may_propose_unasked(journal)? {
                return self.keep_cancel(journal, operation);
            }
        }
        // Others may have used the room since it was queued. One that is out already may still win.
        if matches!(intent, Intent::Rotate | Intent::SeatDevice(..) | Intent::RemoveDevice(_))
            && !is_out
            && !self.may_propose_unasked(journal)?
        {
            return self.refuse_change(journal, operation, NO_ROOM.into());
        }
        // Holders of 0.9.0 keep no place for a removal, so the last proposal that they take must not wait for people.
        let needs_yes = matches!(intent, Intent::Deal(_) | Intent::Compact | Intent::Delete);
        // Nor may people be asked about a proposal that a rotation is about to void.
        let rotates = poll.made_by(proposer).any(|(_, it)| it.change() == Some(&Change::Rotate));
        if (needs_yes
            && rotates
            && self.env.quota().beside(&poll).may_approve_unasked(journal, &self.env.rows))
            || matches!(&intent, Intent::Deal(circle) if self.put_off_for_seal_keys(journal, circle)?)
        {
            return Ok(());
        }
        if needs_yes && proposals_left == 1 && self.end_epoch(journal, &poll, proposer)? {
            return Ok(());
        }
        if let Intent::RemoveDevice(phone) = intent
            && journal.epoch.device_on(phone).is_none()
        {
            self.say_unwanted(journal, proposer, phone)?;
        }
        let change = match self.change(journal, &intent) {
            Ok(Some(change)) => Ok(change),
            Ok(None) => return Ok(()),
            Err(Error::Invalid(why)) => Err(why),
            Err(error) => return Err(error),
        };
        let prior = journal.epoch.state;
        let mut proposal = change
            .map(|change| Proposal { prior, motion: Motion::Change { proposer, nonce, change } });
        if let Ok(made) = &proposal {
            proposal = journal.admit(&mut self.env.rows, made)?.and(proposal);
        }
        match proposal {
            Err(why) => self.refuse_change(journal, operation, why)?,
            Ok(proposal) => {
                let number = journal.epoch.number;
                self.say_proposal(journal, proposer, proposal)?;
                self.env.vault.own_mut().open[0].proposed = Some((number, proposer));
                self.env.set_state(id, OperationState::Proposed(prior));
                if matches!(intent, Intent::Deal(_)) {
                    // Its wait for newcomers begins now.
                    self.env.due.insert(journal.id);
                    self.env.note_proposed(id)?;
                }
            }
        }
        Ok(())
    }

    /// Proposes a rotation that no operation has asked for, so that the next epoch begins. Says whether
    /// guardians have room to approve one.
    pub(super) fn end_epoch(
        &mut self,
        journal: &mut Journal,
        poll: &Poll,
        proposer: SeatKey,
    ) -> Result<bool> {
        let fits = self.env.quota().beside(poll).may_approve_unasked(journal, &self.env.rows);
        if fits {
            let motion = Motion::Change { proposer, nonce: 0, change: Change::Rotate };
            self.say_proposal(journal, proposer, Proposal { prior: journal.epoch.state, motion })?;
        }
        Ok(fits)
    }

    /// The epoch that ended with `operation`, if one has.
    pub(super) fn won_in(
        &mut self,
        journal: &Journal,
        operation: &OpenOperation,
    ) -> Result<Option<u64>> {
        if matches!(operation.intent, Intent::CancelCompactions) {
            // Each of the owner's devices proposes the last one, in any epoch, and that does for all.
            let open = self.env.vault.own().open.iter().skip_while(|it| it.id != operation.id);
            for it in open.filter(|it| matches!(it.intent, Intent::CancelCompactions)) {
                if let won @ Some(_) =
                    journal.cancelled_in(&mut self.env.rows, it.first_epoch(), it.nonce)?
                {
                    return Ok(won);
                }
            }
            return Ok(None);
        }
        let ended = operation.proposed.filter(|(number, _)| *number < journal.epoch.number);
        let Some((number, seat)) = ended else { return Ok(None) };
        let motion = journal.winner(&mut self.env.rows, number)?.motion;
        // An earlier release may have proposed it, under the plain nonce.
        let epoch = journal.epoch_at(&mut self.env.rows, number)?;
        let nonces = [operation.nonce_in(&epoch), operation.nonce];
        let is_it = |proposer, nonce| proposer == seat && nonces.contains(&nonce);
        Ok(matches!(motion, Motion::Change { proposer, nonce, .. } if is_it(proposer, nonce))
            .then_some(number))
    }

    /// Refuses this device's additions of `phone` that were asked for before `removal`, which has won.
    /// Those that were asked for later go ahead.
    fn refuse_additions_before(
        &mut self,
        journal: &Journal,
        removal: OperationId,
        phone: PeerKey,
    ) -> Result<()> {
        for operation in self.env.vault.own().open.clone() {
            if operation.id < removal
                && matches!(&operation.intent, Intent::SeatDevice(seat, _) if seat.phone() == phone)
                && self.won_in(journal, &operation)?.is_none()
            {
                let why = "that phone's removal has been asked for since".into();
                self.refuse_change(journal, &operation, why)?;
            }
        }
        Ok(())
    }

    /// Whether guardians will approve by themselves what this device proposes now. It stops before
    /// they do, since the proposal and its votes take room too.
    pub(in crate::node) fn may_propose_unasked(&mut self, journal: &Journal) -> Result<bool> {
        let mut limits = self.env.config.limits.clone();
        let slack_bytes = (limits.chain_bytes_max / 64).max(SLACK_BYTES_MIN);
        limits.chain_bytes_max -= slack_bytes.min(limits.chain_bytes_max / 4);
        let quota = Quota::of_phone(&limits, self.env.totals.bytes)
            .beside(&journal.poll(&mut self.env.rows)?);
        Ok(quota.may_approve_unasked(journal, &self.env.rows))
    }

    fn refuse_change(
        &mut self,
        journal: &Journal,
        operation: &OpenOperation,
        mut why: String,
    ) -> Result<()> {
        if let Intent::Deal(circle) = &operation.intent {
            why = self.env.forget_acceptances(journal, circle, why)?;
        }
        self.env.set_state(operation.id, OperationState::Refused(why));
        Ok(())
    }

    /// A device that lost its data folder proposes again, and may hold the closings by then.
    pub(in crate::node::owner) fn say_proposal(
        &mut self,
        journal: &mut Journal,
        proposer: SeatKey,
        proposal: Proposal,
    ) -> Result<()> {
        self.env.say(
            journal,
            proposer,
            journal.epoch.number,
            Body::Proposal(Box::new(proposal)),
        )?;
        journal.try_commit(&mut self.env.rows)
    }

    /// Withdraws the first operation if it is a guardian change with a newcomer that has lost its
    /// key, resigned or been revoked.
    ///
    /// The newcomer may have confirmed before that, so the change could still win. It is refused
    /// only once a rotation, or anything else, has won in its place.
    fn withdraw_if_in_vain(
        &mut self,
        journal: &Journal,
        poll: &Poll,
        intent: &Intent,
    ) -> Result<Intent> {
        let Intent::Deal(circle) = intent else { return Ok(intent.clone()) };
        let (mut gone, mut revoked) = (BTreeSet::new(), BTreeSet::new());
        for (id, key) in &poll.failed {
            // A refusal was signed by the phone that its own proposal names.
            if let Some(Change::Deal { circle: named, .. }) =
                poll.proposal(*id).and_then(Proposal::change)
                && let Some(seat) = named.guardians.iter().find(|seat| seat.key == *key)
                && circle.guardians.contains(seat)
                && journal.epoch.seat(seat.key).is_none()
            {
                self.env.forget_acceptance(journal, seat)?;
                let name = format!("{:?}", self.env.first_card(journal.id, seat).name);
                if journal.is_revoked(seat.key) { &mut revoked } else { &mut gone }.insert(name);
            }
        }
        let (names, what) = match revoked.is_empty() {
            true => (gone, "lost the key of the new seat or resigned"),
            false => (revoked, "had that phone removed"),
        };
        if names.is_empty() {
            return Ok(intent.clone());
        }
        let names = Vec::from_iter(names).join(" and ");
        let why = format!("{names} {what} after accepting, and must accept a new invitation");
        let withdraw = Intent::Withdraw(self.env.forget_acceptances(journal, circle, why)?);
        self.env.vault.own_mut().open[0].intent = withdraw.clone();
        Ok(withdraw)
    }

    /// The change that `intent` means on the current state, or `None` while a key is missing.
    fn change(&mut self, journal: &Journal, intent: &Intent) -> Result<Option<Change>> {
        check(journal, intent).map_err(Error::Invalid)?;
        self.env.check_not_late(journal, intent)?;
        Ok(match intent {
            Intent::Rotate | Intent::Withdraw(_) => Some(Change::Rotate),
            Intent::CancelCompactions => Some(Change::CancelCompactions),
            Intent::Delete => Some(Change::Delete),
            Intent::SeatDevice(seat, consent) => {
                let next = journal.epoch.devices_seated;
                if !journal.has_room_for_branch(&mut self.env.rows, next, Starter::Here)? {
                    let why = "a new seat could start no log: that takes a guardian change first, \
                               which may keep the same guardians";
                    return Err(Error::Invalid(why.into()));
                }
                Some(Change::SeatDevice(seat.clone(), *consent))
            }
            Intent::RemoveDevice(phone) => Some(match journal.epoch.device_on(*phone) {
                Some(device) => Change::RemoveDevice(device.seat.key),
                // Its nonce makes it a bar.
                None => Change::Rotate,
            }),
            Intent::Deal(circle) => {
                let heads = journal.heads(&mut self.env.rows, &journal.root.settled)?;
                self.deal(journal, circle)?.map(|(deal, _)| Change::Deal {
                    circle: circle.clone(),
                    deal,
                    heads,
                })
            }
            Intent::Compact if journal.root.local.indexed.covers(&journal.root.settled) => {
                Some(Change::Compact(self.asked_compaction(journal)?))
            }
            Intent::Compact | Intent::Recover { .. } => None,
        })
    }

    fn erase_old_seats(&mut self, journal: &Journal) -> Result<()> {
        for seat in self.env.vault.record(journal.id)?.seats.clone() {
            if journal.epoch.seat(seat).is_none() && journal.was_seated(&mut self.env.rows, seat)? {
                self.env.vault.record_mut(journal.id)?.erase_seat(seat);
            }
        }
        Ok(())
    }
}
