//! Which devices' keys are on their way out. A look-up doubts those, and a leaving device gets no facts (R11).
//!
//! A proposal ends with its epoch, and its device may sleep for long before it makes it again. So each
//! device also says in a letter which keys its open operations will drop. That letter goes with its seat, so the other
//! devices and the guardians *echo* the removals of one that is getting a new key.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::Journal;
use crate::limits::{DEVICES_MAX, ECHOES_MAX, OPERATIONS_MAX};
use crate::proposal::{Change, Motion};
use crate::roster::{Device, Epoch};
use crate::rows::{RowKey, Rows, Table};
use crate::statement::{Body, Item, Kind, Letter, Section, Slot, Topic};
use crate::{Hash, PeerKey, Result, Role};

#[derive(Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Dropping {
    /// Its device's open operations that drop a key.
    pub drops: Vec<KeyDrop>,
    /// Rises when `drops` changes. The letter's version would not do: two removers would echo each other without end.
    pub edition: u64,
    pub echoes: BTreeSet<Echo>,
}

impl Letter for Dropping {
    const TOPIC: Topic = Topic::DROPPING;
    const AUTHORS: &[Role] = &[Role::Device, Role::Guardian];
}

#[derive(PartialEq, Serialize, Deserialize)]
pub(crate) struct KeyDrop {
    pub phone: PeerKey,
    /// The phone goes, under whatever key. Otherwise it gets a new key.
    pub removes: bool,
    /// The epoch in which that was asked for, or the one after its device last won that phone's removal.
    pub since: u64,
}

/// Another device's removal. It counts while that device has yet to wake in its new seat, unless a later edition of
/// its letter is known.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Echo {
    by: PeerKey,
    of: PeerKey,
    /// The first epoch of that seat.
    joined: u64,
    edition: u64,
}

/// The removals of other phones that a device has in its vault.
pub(crate) struct QueuedRemovals {
    pub by: PeerKey,
    pub drops: Vec<KeyDrop>,
}

/// A removal that a device has asked for, and that has not ended.
#[derive(Clone, Copy)]
pub(crate) struct Removal {
    pub by: PeerKey,
    /// It may have no seat, or none yet.
    pub of: PeerKey,
    /// The proposal or letter that says so, unless that has gone with an earlier seat.
    pub said: Option<Item>,
    /// What repeats it, if the remover's letter has gone with its seat or is about to.
    echo: Option<Echo>,
}

/// The removals that were last worked out, since each run that is passed on asks for them.
#[derive(Default)]
pub(super) struct KnownRemovals(RefCell<Option<(Grounds, Vec<Removal>)>>);

/// What removals follow from: the roster's state, the sum of the proposals, letters and revocations, and how
/// many devices have woken in their seats.
type Grounds = (Hash, u64, usize);

impl Journal {
    /// The open removals. Each lasts until it is committed, or its device gives it up or leaves.
    pub fn removals(&self, rows: &mut Rows) -> Result<Vec<Removal>> {
        if let Some(known) = self.removals_at_hand() {
            return Ok(known);
        }
        let mut open = self.removals_in_letters(rows)?;
        open.extend(self.removals_in_echoes(rows, &open)?);
        for said in self.statements(rows, Section::of(self.epoch.number), Kind::Proposal)? {
            if let Body::Proposal(proposal) = &said.body
                && let Some(of) = proposal.removed_phone(&self.epoch)
                && let Some(by) = self.epoch.device(said.author).map(|it| it.seat.phone())
            {
                open.push(Removal { by, of, said: self.item(rows, said.slot())?, echo: None });
            }
        }
        self.known_removals.0.replace(Some((self.grounds_of_removals(), open.clone())));
        Ok(open)
    }

    /// The same, if no row need be read for that.
    pub fn removals_at_hand(&self) -> Option<Vec<Removal>> {
        let known = self.known_removals.0.borrow();
        known.as_ref().filter(|it| it.0 == self.grounds_of_removals()).map(|it| it.1.clone())
    }

    /// What the phone `own` has to echo.
    pub fn echoes_of(&self, rows: &mut Rows, own: PeerKey) -> Result<BTreeSet<Echo>> {
        let others = self.removals(rows)?.into_iter().filter(|it| ![it.of, own].contains(&it.by));
        // The leaving device keeps nothing from itself.
        let all = BTreeSet::from_iter(others.filter(|it| it.of != own).filter_map(|it| it.echo));
        let latest = BTreeMap::from_iter(all.into_iter().map(|it| ((it.by, it.of, it.joined), it)));
        Ok(latest.into_values().take(ECHOES_MAX).collect())
    }

    /// Whether this device's letter lacks a removal that it has queued or has to echo, or may go with its seat
    /// when this epoch ends. A peer could then get a later save without hearing of it.
    pub fn has_unsaid_removal(&self, rows: &mut Rows) -> Result<bool> {
        let Some(queued) = &self.queued_removals else { return Ok(false) };
        let Some(device) = self.epoch.device_on(queued.by) else { return Ok(false) };
        let echoes = self.echoes_of(rows, queued.by)?;
        if queued.drops.is_empty() && echoes.is_empty() {
            return Ok(false);
        }
        let said = self.letter::<Dropping>(rows, device.seat.key, None)?.unwrap_or_default();
        Ok(!echoes.is_subset(&said.echoes)
            || queued.drops.iter().any(|it| !said.drops.contains(it))
            || (!queued.drops.is_empty() && self.has_proposed_new_key(rows, device)?))
    }

    /// Tells whether epoch `number` ended with a proposal of the phone `by` that removed or barred a given phone.
    pub fn removal_by(
        &self,
        rows: &mut Rows,
        number: u64,
        by: PeerKey,
    ) -> Result<impl Fn(PeerKey) -> bool + use<>> {
        let (winner, epoch) = (self.winner(rows, number)?, self.epoch_at(rows, number)?);
        let is_its = matches!(winner.motion, Motion::Change { proposer, .. }
            if epoch.device(proposer).is_some_and(|it| it.seat.phone() == by));
        Ok(move |of| is_its && (winner.removed_phone(&epoch) == Some(of) || winner.bars(of)))
    }

    /// Whether something that drops a device's key is open, and needs no further yes or wait.
    pub fn is_dropping_a_key(&self, rows: &mut Rows) -> Result<bool> {
        let (poll, epoch) = (self.poll(rows)?, &self.epoch);
        let mut eligible = poll.eligible(self).into_iter().filter_map(|id| poll.proposal(id));
        if eligible.any(|it| epoch.follow(it).is_ok_and(|next| next.removal > epoch.number))
            || self.removals(rows)?.iter().any(|it| epoch.device_on(it.of).is_some())
        {
            return Ok(true);
        }
        let mut drops = Vec::new();
        for device in &epoch.devices {
            drops.extend(self.dropping_by(rows, device)?.drops);
        }
        // In its first epoch, a new key counts only once it has its approvals.
        Ok(epoch.devices.iter().any(|device| {
            let named = drops.iter().filter(|it| it.phone == device.seat.phone() && !it.removes);
            let last = named.map(|it| it.since).max();
            last.is_some_and(|since| (device.joined..epoch.number).contains(&since))
        }))
    }

    /// What `device` has last said. Its earlier seat speaks for it until it has woken in this one.
    pub fn dropping_by(&self, rows: &mut Rows, device: &Device) -> Result<Dropping> {
        let said = match self.has_yet_to_wake(rows, device)? {
            true => rows.get(&self.inherited_key(device))?,
            false => self.letter(rows, device.seat.key, None)?,
        };
        Ok(said.unwrap_or_default())
    }

    /// Call it as the `old` epoch ends, while its letters are there. A letter goes with its seat, but a
    /// phone that gets a new key goes on with its operations.
    pub(super) fn pass_on_dropping(&self, rows: &mut Rows, old: &Epoch) -> Result<()> {
        for before in old.devices.iter().filter(|it| !self.epoch.has_device(it.number)) {
            let said = self.statement(rows, Dropping::TOPIC.slot(before.seat.key, None))?;
            let mut said = match said.and_then(|said| Dropping::read(&said, old)) {
                Some(said) => said,
                // Editions are compared only within one seat.
                None => Dropping { edition: 0, ..self.dropping_by(rows, before)? },
            };
            if said.drops.iter().all(|it| it.phone == before.seat.phone()) {
                said.drops.clear();
            }
            rows.delete(&self.inherited_key(before))?;
            if let Some(device) = self.epoch.device_on(before.seat.phone())
                && said != Dropping::default()
                // A recovery ends all that the earlier seat had begun.
                && self.epoch.generation == old.generation
            {
                rows.put(&self.inherited_key(device), &said)?;
            }
        }
        Ok(())
    }

    /// Whether a commit has seated `device`, and nothing shows that it has heard of that.
    fn has_yet_to_wake(&self, rows: &mut Rows, device: &Device) -> Result<bool> {
        let seat = device.seat.key;
        Ok(device.joined > 0
            && self.item(rows, Dropping::TOPIC.slot(seat, None))?.is_none()
            && self.item(rows, Slot::new(0, Kind::Challenge, seat, 0))?.is_none())
    }

    fn has_proposed_new_key(&self, rows: &mut Rows, device: &Device) -> Result<bool> {
        let phone = device.seat.phone();
        Ok(self.poll(rows)?.made_by(device.seat.key).any(
            |(_, it)| matches!(it.change(), Some(Change::SeatDevice(seat, _)) if seat.phone() == phone),
        ))
    }

    fn inherited_key(&self, device: &Device) -> RowKey {
        self.key(Table::Dropping).number(device.number.into())
    }

    fn grounds_of_removals(&self) -> Grounds {
        let of_kind = |kind| self.root.recent.iter().filter(move |it| it.slot.kind == kind);
        let kinds = [Kind::Proposal, Kind::Envelope(Dropping::TOPIC), Kind::Revoked];
        let said = kinds.into_iter().flat_map(of_kind);
        let sum = said.fold(0u64, |sum, item| sum.wrapping_add(item.id));
        (self.epoch.state, sum, of_kind(Kind::Challenge).count())
    }

    /// The removals in the devices' letters. Like its operation, each ends only with a commit of its own device's,
    /// since that would also remove a phone which others have removed and seated again.
    fn removals_in_letters(&self, rows: &mut Rows) -> Result<Vec<Removal>> {
        let mut open = Vec::new();
        for device in &self.epoch.devices {
            let said = self.item(rows, Dropping::TOPIC.slot(device.seat.key, None))?;
            let by = device.seat.phone();
            let Dropping { drops, edition, .. } = self.dropping_by(rows, device)?;
            let wants_new_key = drops.iter().any(|it| it.phone == by && !it.removes);
            let drops = drops.into_iter().filter(|it| it.removes);
            let mut drops = Vec::from_iter(drops.take(OPERATIONS_MAX + DEVICES_MAX));
            let first = drops.iter().map(|it| it.since).min().unwrap_or(u64::MAX);
            for number in first..self.epoch.number {
                let won = self.removal_by(rows, number, by)?;
                let is_ended = |it: &KeyDrop| it.since <= number && won(it.phone);
                if let Some(index) = drops.iter().position(is_ended) {
                    drops.remove(index);
                }
            }
            // The letter may have come without the proposal, and a proposal that is cancelled can still win.
            let reseated = match said {
                _ if drops.is_empty() => continue,
                None => Some(device.joined),
                Some(_) => (wants_new_key || self.has_proposed_new_key(rows, device)?)
                    .then_some(self.epoch.number + 1),
            };
            for of in drops.iter().map(|it| it.phone) {
                let echo = reseated.map(|joined| Echo { by, of, joined, edition });
                open.push(Removal { by, of, said, echo });
            }
        }
        Ok(open)
    }

    /// Until the remover's new seat has begun, an echo only goes along with a removal `in_letters`.
    fn removals_in_echoes(&self, rows: &mut Rows, in_letters: &[Removal]) -> Result<Vec<Removal>> {
        let (mut letters, mut open) = (Vec::new(), Vec::new());
        for device in &self.epoch.devices {
            letters.push((device.seat.key, self.dropping_by(rows, device)?));
        }
        for seat in self.epoch.circle.guardians.iter().filter(|it| !self.is_revoked(it.key)) {
            letters.extend(self.letter(rows, seat.key, None)?.map(|it| (seat.key, it)));
        }
        for (seat, letter) in letters {
            let said = self.item(rows, Dropping::TOPIC.slot(seat, None))?;
            for echo in letter.echoes.into_iter().take(ECHOES_MAX) {
                let Echo { by, of, joined, edition } = echo;
                if let Some(remover) = self.epoch.device_on(by).filter(|it| it.joined == joined)
                    && self.has_yet_to_wake(rows, remover)?
                    && edition >= self.dropping_by(rows, remover)?.edition
                {
                    open.push(Removal { by, of, said, echo: Some(echo) });
                } else if in_letters.iter().any(|it| (it.by, it.of) == (by, of)) {
                    open.push(Removal { by, of, said, echo: None });
                }
            }
        }
        Ok(open)
    }
}
