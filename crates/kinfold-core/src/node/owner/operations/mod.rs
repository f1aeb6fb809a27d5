//! A device's operations, from the queue to done or refused (R9, R12).

mod objections;
mod overtaken;
mod removal;
mod stalled;
mod stuck_base;

use crate::journal::{Journal, Poll, Starter};
use crate::limits::{DEVICE_PROPOSALS_MAX, OPERATIONS_MAX};
use crate::node::home::record::{Intent, OpenOperation};
use crate::node::home::standing::MaySign;
use crate::node::seats::check_not_holder;
use crate::node::{Home, Owner};
use crate::proposal::{Change, Motion, Proposal};
use crate::roster::{Circle, Device, Seat};
use crate::statement::{Body, Kind, Section};
use crate::sync::Quota;
use crate::{Error, Event, OperationId, OperationState, Request, Result, SeatKey};

pub(in crate::node) const NO_ROOM: &str = "the identity's commits have used their room: a guardian change, even to the \
                       same guardians, allows a few more operations";
/// A device counts on this much less room for the chain than guardians do, or a 64th if that is more.
const SLACK_BYTES_MIN: u64 = 32 << 10;

impl Owner<'_> {
    pub(in crate::node) fn queue(&mut self, intent: Intent) -> OperationId {
        let journal = match &intent {
            Intent::Recover { request, .. } => Some(request.journal()),
            _ => self.home.own_journal(),
        };
        let chain =
            journal.and_then(|id| self.home.keeper.records().get(&id)).map_or(0, |it| it.chain);
        let (nonce, own) = (self.home.rng.u64(), self.home.keeper.own_mut());
        own.operations = own.operations.wrapping_add(1);
        let id = OperationId(own.operations);
        own.open.push(OpenOperation {
            id,
            nonce,
            intent,
            state: OperationState::Queued,
            proposed: None,
            chain,
        });
        id
    }

    pub(super) fn advance_operations(
        &mut self,
        journal: &mut Journal,
        may_sign: Option<MaySign>,
    ) -> Result<()> {
        self.home.dates_since(journal)?;
        self.put_urgent_first();
        while let Some(operation) = self.home.keeper.own().open.first().cloned() {
            match &operation.intent {
                Intent::Recover { request, .. } => {
                    self.advance_recovery(journal, &operation, request)?
                }
                _ => {
                    self.advance_change(journal, &operation, self.home.device(journal), may_sign)?
                }
            }
            if self.home.keeper.own().open.first().is_some_and(|first| first.id == operation.id) {
                return Ok(());
            }
        }
        if may_sign.is_some() { self.end_cancelled_change(journal) } else { Ok(()) }
    }

    /// Moves the removals of other devices to the front of the queue, since those may be stolen,
    /// and cancels behind them. An operation that seats such a device comes along, or it would undo the removal.
    fn put_urgent_first(&mut self) {
        let (open, own) = (&self.home.keeper.own().open, self.home.keeper.phone().public());
        let removes = |operation: &OpenOperation| match operation.intent {
            Intent::RemoveDevice(phone) if phone.0 != own => Some(phone),
            _ => None,
        };
        let urgent = open.iter().enumerate().filter(|(index, operation)| match &operation.intent {
            Intent::SeatDevice(seat, _) => {
                open[*index..].iter().any(|later| removes(later) == Some(seat.phone()))
            }
            _ => removes(operation).is_some(),
        });
        let urgent: Vec<_> = urgent.map(|(_, operation)| operation.id).collect();
        let can_wait = |it: &OpenOperation| {
            (!urgent.contains(&it.id), !matches!(it.intent, Intent::CancelCompactions))
        };
        if !open.is_sorted_by_key(can_wait) {
            self.home.keeper.own_mut().open.sort_by_key(can_wait);
        }
    }

    fn advance_recovery(
        &mut self,
        journal: &Journal,
        operation: &OpenOperation,
        request: &Request,
    ) -> Result<()> {
        let (id, epoch) = (operation.id, &journal.epoch);
        if journal.root.chain <= request.generation {
            return Ok(());
        }
        let committed = matches!(operation.state, OperationState::Committed(_));
        // An earlier request of its own, which it replaced or cancelled, may have won in its place.
        let (mut has_won, mut generation) = (false, request.generation);
        if let Some(Device { joined, .. }) = self.home.device(journal)
            && joined >= operation.chain.max(generation).max(1)
            && journal.winner(&mut self.home.rows, joined - 1)?.change().is_none()
        {
            (has_won, generation) =
                (true, journal.epoch_at(&mut self.home.rows, joined - 1)?.generation);
        }
        if epoch.generation == generation {
            let state = match check_not_holder(epoch, request.seat.phone()) {
                Ok(()) => OperationState::Proposed(epoch.state),
                Err(why) => {
                    self.home.keeper.record_mut(journal.id)?.stop_awaiting_seat();
                    OperationState::Refused(why)
                }
            };
            self.home.set_state(id, state);
            return Ok(());
        }
        // The epoch in which the request's generation ended.
        let mut last = journal.epoch_at(&mut self.home.rows, epoch.generation.saturating_sub(1))?;
        while last.generation > generation {
            last = journal.epoch_at(&mut self.home.rows, last.generation - 1)?;
        }
        if !committed {
            self.home.set_state(id, OperationState::Proposed(last.state));
        }
        if has_won || epoch.device(request.seat.key).is_some() {
            if !committed {
                self.home.keeper.device_mut(journal.id)?.win_recovery();
            }
            self.home.set_state(id, OperationState::Committed(last.state));
            if self.home.keeper.record(journal.id)?.device.ready {
                self.home.set_state(id, OperationState::Done(last.state));
            }
            return Ok(());
        }
        let seated = journal.was_seated(&mut self.home.rows, request.seat.key)?;
        let ended = if seated { epoch.removal.saturating_sub(1) } else { last.number };
        let winner = if epoch.number > 0 {
            journal.winner(&mut self.home.rows, ended)?.describe(self.home.card_key(journal.id))
        } else {
            "the genesis".into()
        };
        self.home.keeper.record_mut(journal.id)?.stop_awaiting_seat();
        self.home.set_state(id, OperationState::Refused(format!("it lost to {winner}")));
        Ok(())
    }

    pub(super) fn advance_change(
        &mut self,
        journal: &mut Journal,
        operation: &OpenOperation,
        device: Option<Device>,
        may_sign: Option<MaySign>,
    ) -> Result<()> {
        let id = operation.id;
        if let Some(number) = self.won_in(journal, operation)? {
            let prior = journal.winner(&mut self.home.rows, number)?.prior;
            self.home.set_state(id, OperationState::Committed(prior));
            let done = match operation.intent {
                Intent::Deal(_) | Intent::Withdraw(_) => {
                    journal.epoch.number > number + 1
                        || journal.taken_over_count(&mut self.home.rows)? >= journal.epoch.quorum()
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
                self.home.set_state(id, end);
            }
            return Ok(());
        }
        if let Some((number, _)) = operation.proposed.filter(|it| it.0 < journal.epoch.number) {
            let winner = journal.winner(&mut self.home.rows, number)?;
            if let Intent::Withdraw(why) = &operation.intent {
                self.home.set_state(id, OperationState::Refused(why.clone()));
                return Ok(());
            }
            // A change of guardians makes these no less urgent.
            let lasts =
                matches!(operation.intent, Intent::RemoveDevice(_) | Intent::CancelCompactions);
            if device.is_none() || (journal.epoch.generation > number && !lasts) {
                let why = format!("it lost to {}", winner.describe(self.home.card_key(journal.id)));
                return self.refuse_change(journal, operation, why);
            }
            if matches!(operation.intent, Intent::Delete)
                && self.home.has_removed_since(journal, number)?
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
            let winner = winner.describe(self.home.card_key(journal.id));
            let why = format!("it would undo {winner}, of which this phone had not heard");
            return self.refuse_change(journal, operation, why);
        }
        if self.joins_deletion(journal, id, may_sign)? {
            return Ok(());
        }
        let proposer = device.seat.key;
        let poll = journal.poll(&mut self.home.rows)?;
        if may_sign.is_some() && self.withdraw_if_stalled(journal, &poll, (operation, proposer))? {
            self.home.due.insert(journal.id);
            return Ok(());
        }
        let intent = self.withdraw_if_in_vain(journal, &poll, &operation.intent)?;
        // The rotation that withdraws a change must not be taken for it when it wins.
        let nonce = operation.nonce ^ u64::from(matches!(intent, Intent::Withdraw(_)));
        // Guardians are not asked about an outdated one, so it is made again.
        let made = poll.made_by(proposer).any(|(its, made)| its == nonce && !made.is_outdated());
        let proposals_left = DEVICE_PROPOSALS_MAX.saturating_sub(poll.made_by(proposer).count());
        if may_sign.is_none() || made || proposals_left == 0 {
            return Ok(());
        }
        if matches!(intent, Intent::CancelCompactions) {
            self.object_to_destruction(journal)?;
            if journal.root.compactions.waiting.is_empty() && !self.may_propose_unasked(journal)? {
                return self.keep_cancel(journal, operation);
            }
        }
        // Others may have used the room since it was queued. One that is out already may still win.
        if matches!(intent, Intent::Rotate | Intent::SeatDevice(..) | Intent::RemoveDevice(_))
            && operation.proposed.is_none_or(|(number, _)| number < journal.epoch.number)
            && !self.may_propose_unasked(journal)?
        {
            return self.refuse_change(journal, operation, NO_ROOM.into());
        }
        // The epoch's last proposal must not wait for people, or no removal could follow it. A
        // rotation ends the epoch, and the operation is proposed in the next.
        let needs_yes = matches!(intent, Intent::Deal(_) | Intent::Compact | Intent::Delete);
        // Nor may people be asked about a proposal that a rotation is about to void.
        let rotates = poll.made_by(proposer).any(|(_, it)| it.change() == Some(&Change::Rotate));
        if (needs_yes
            && rotates
            && self.home.quota().beside(&poll).may_approve_unasked(journal, &self.home.rows))
            || matches!(&intent, Intent::Deal(circle) if self.put_off_for_seal_keys(journal, circle)?)
        {
            return Ok(());
        }
        if needs_yes
            && proposals_left == 1
            && self.home.quota().beside(&poll).may_approve_unasked(journal, &self.home.rows)
        {
            let motion = Motion::Change { proposer, nonce: 0, change: Change::Rotate };
            return self.say_proposal(
                journal,
                proposer,
                Proposal { prior: journal.epoch.state, motion },
            );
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
            proposal = journal.admit(&mut self.home.rows, made)?.and(proposal);
        }
        match proposal {
            Err(why) => self.refuse_change(journal, operation, why)?,
            Ok(proposal) => {
                let number = journal.epoch.number;
                self.say_proposal(journal, proposer, proposal)?;
                self.home.keeper.own_mut().open[0].proposed = Some((number, proposer));
                self.home.set_state(id, OperationState::Proposed(prior));
                // Its wait for newcomers begins now.
                self.home.due.extend(matches!(intent, Intent::Deal(_)).then_some(journal.id));
            }
        }
        Ok(())
    }

    /// The epoch that ended with `operation`, if one has.
    fn won_in(&mut self, journal: &Journal, operation: &OpenOperation) -> Result<Option<u64>> {
        if matches!(operation.intent, Intent::CancelCompactions) {
            // Each of the owner's devices proposes the last one, in any epoch, and that does for all.
            let open = self.home.keeper.own().open.iter().skip_while(|it| it.id != operation.id);
            for it in open.filter(|it| matches!(it.intent, Intent::CancelCompactions)) {
                if let won @ Some(_) =
                    journal.cancelled_in(&mut self.home.rows, it.first_epoch(), it.nonce)?
                {
                    return Ok(won);
                }
            }
            return Ok(None);
        }
        let ended = operation.proposed.filter(|(number, _)| *number < journal.epoch.number);
        let Some((number, seat)) = ended else { return Ok(None) };
        let motion = journal.winner(&mut self.home.rows, number)?.motion;
        let is_it = |proposer, nonce| proposer == seat && nonce == operation.nonce;
        Ok(matches!(motion, Motion::Change { proposer, nonce, .. } if is_it(proposer, nonce))
            .then_some(number))
    }

    /// Whether guardians will approve by themselves what this device proposes now. It stops before
    /// they do, since the proposal and its votes take room too.
    pub(in crate::node) fn may_propose_unasked(&mut self, journal: &Journal) -> Result<bool> {
        let mut limits = self.home.config.limits.clone();
        let slack_bytes = (limits.chain_bytes_max / 64).max(SLACK_BYTES_MIN);
        limits.chain_bytes_max -= slack_bytes.min(limits.chain_bytes_max / 4);
        let quota = Quota::of_phone(&limits, self.home.totals.bytes)
            .beside(&journal.poll(&mut self.home.rows)?);
        Ok(quota.may_approve_unasked(journal, &self.home.rows))
    }

    fn refuse_change(
        &mut self,
        journal: &Journal,
        operation: &OpenOperation,
        mut why: String,
    ) -> Result<()> {
        if let Intent::Deal(circle) = &operation.intent {
            why = self.home.forget_acceptances(journal, circle, why)?;
        }
        self.home.set_state(operation.id, OperationState::Refused(why));
        Ok(())
    }

    /// A device that lost its data folder proposes again, and may hold the closings by then.
    pub(super) fn say_proposal(
        &mut self,
        journal: &mut Journal,
        proposer: SeatKey,
        proposal: Proposal,
    ) -> Result<()> {
        self.home.say(
            journal,
            proposer,
            journal.epoch.number,
            Body::Proposal(Box::new(proposal)),
        )?;
        journal.try_commit(&mut self.home.rows)
    }

    /// Withdraws the first operation if it is a guardian change with a newcomer that has lost its
    /// key or resigned. Its word does not say which.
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
        let section = Section::of(journal.epoch.number);
        let mut names = Vec::new();
        for said in journal.statements(&mut self.home.rows, section, Kind::Unready)? {
            // It was signed by the phone that its own proposal names.
            if let Body::Unready(id) = said.body
                && let Some(Change::Deal { circle: named, .. }) =
                    poll.proposal(id).and_then(Proposal::change)
                && let Some(seat) = named.guardians.iter().find(|seat| seat.key == said.author)
                && circle.guardians.contains(seat)
                && journal.epoch.seat(seat.key).is_none()
            {
                self.home.forget_acceptance(journal, seat)?;
                names.push(format!("{:?}", self.home.first_card(journal.id, seat).name));
            }
        }
        if names.is_empty() {
            return Ok(intent.clone());
        }
        names.sort();
        names.dedup();
        let why = format!(
            "{} lost the key of the new seat or resigned after accepting, and must accept a new \
             invitation",
            names.join(" and ")
        );
        let withdraw = Intent::Withdraw(self.home.forget_acceptances(journal, circle, why)?);
        self.home.keeper.own_mut().open[0].intent = withdraw.clone();
        Ok(withdraw)
    }

    /// The change that `intent` means on the current state, or `None` while a key is missing.
    fn change(&mut self, journal: &Journal, intent: &Intent) -> Result<Option<Change>> {
        check(journal, intent).map_err(Error::Invalid)?;
        self.home.check_not_late(journal, intent)?;
        Ok(match intent {
            Intent::Rotate | Intent::Withdraw(_) => Some(Change::Rotate),
            Intent::CancelCompactions => Some(Change::CancelCompactions),
            Intent::Delete => Some(Change::Delete),
            Intent::SeatDevice(seat, consent) => {
                let next = journal.epoch.devices_seated;
                if !journal.has_room_for_branch(&mut self.home.rows, next, Starter::Here)? {
                    let why = "a new seat could start no log: that takes a guardian change first, \
                               which may keep the same guardians";
                    return Err(Error::Invalid(why.into()));
                }
                Some(Change::SeatDevice(seat.clone(), *consent))
            }
            Intent::RemoveDevice(phone) => {
                let mut seats = journal.epoch.devices.iter().map(|device| &device.seat);
                seats.find(|seat| seat.phone() == *phone).map(|seat| Change::RemoveDevice(seat.key))
            }
            Intent::Deal(circle) => {
                let heads = journal.heads(&mut self.home.rows, &journal.root.settled)?;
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
        for seat in self.home.keeper.record(journal.id)?.seats.clone() {
            if journal.epoch.seat(seat).is_none()
                && journal.was_seated(&mut self.home.rows, seat)?
            {
                self.home.keeper.record_mut(journal.id)?.erase_seat(seat);
            }
        }
        Ok(())
    }
}

impl Home {
    pub(in crate::node) fn refuse_all(&mut self, why: &str) {
        while let Some(operation) = self.keeper.own().open.first() {
            self.set_state(operation.id, OperationState::Refused(why.into()));
        }
    }

    pub(in crate::node) fn set_state(&mut self, id: OperationId, state: OperationState) {
        let open = &self.keeper.own().open;
        let Some(index) = open.iter().position(|open| open.id == id && open.state != state) else {
            return;
        };
        let own = self.keeper.own_mut();
        own.open[index].state = state.clone();
        if let OperationState::Done(_) | OperationState::Refused(_) = state {
            own.open.remove(index);
            own.finished.drain(..own.finished.len().saturating_sub(OPERATIONS_MAX - 1));
            own.finished.push((id, state.clone()));
        }
        self.emit(Event::Operation(id, state));
    }
}

impl Intent {
    /// The seats that it would give or keep, but for those of other devices.
    pub(in crate::node) fn seats(&self) -> impl Iterator<Item = &Seat> + Clone {
        let (device, circle) = match self {
            Self::SeatDevice(seat, _) => (Some(seat), None),
            Self::Deal(circle) => (None, Some(circle)),
            _ => (None, None),
        };
        device.into_iter().chain(circle.into_iter().flat_map(Circle::seats))
    }
}

/// Says why `intent` would not give a valid roster now.
pub(in crate::node) fn check(journal: &Journal, intent: &Intent) -> Result<(), String> {
    let (epoch, devices) =
        (&journal.epoch, journal.epoch.devices.iter().map(|device| &device.seat));
    let without = |phone| devices.clone().filter(move |seat| seat.phone() != phone);
    match intent {
        Intent::Deal(circle) => circle.check(devices),
        Intent::SeatDevice(seat, _) => epoch.circle.check(without(seat.phone()).chain([seat])),
        Intent::RemoveDevice(phone) if without(*phone).count() == devices.len() => {
            Err("that phone is not one of the devices".into())
        }
        Intent::RemoveDevice(phone) => epoch.circle.check(without(*phone)),
        Intent::Delete if journal.deletion().is_some() => {
            Err("a deletion is waiting already".into())
        }
        Intent::Rotate
        | Intent::Delete
        | Intent::Compact
        | Intent::CancelCompactions
        | Intent::Recover { .. }
        | Intent::Withdraw(_) => Ok(()),
    }
}
