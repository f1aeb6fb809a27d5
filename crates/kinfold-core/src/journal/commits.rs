//! Moving a journal from one epoch to the next (R9).

use serde::{Deserialize, Serialize};

use super::{Cut, Journal, News, Verdict};
use crate::chain::{Beginning, COMMIT_NAMESPACE, Commit};
use crate::proposal::{Change, Motion, Proposal};
use crate::roster::{Device, Epoch, Seat};
use crate::rows::{Rows, Table, missing};
use crate::statement::{Kind, Section};
use crate::{JournalId, PeerKey, Result, SeatKey};

/// The epochs in which a seat was a device.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Tenure {
    pub key: SeatKey,
    pub joined: u64,
    /// The first epoch without it.
    pub left: Option<u64>,
}

impl Tenure {
    pub fn includes(&self, epoch: u64) -> bool {
        self.joined <= epoch && self.left.is_none_or(|left| epoch < left)
    }
}

impl Journal {
    /// Checks and applies what begins epoch `number`. `allocate` gives a new journal its prefix.
    pub fn offer_beginning(
        &mut self,
        rows: &mut Rows,
        number: u64,
        beginning: &Beginning,
        allocate: impl FnOnce() -> u64,
    ) -> Result<Verdict> {
        if number > self.root.chain {
            return Ok(Verdict::NeedsCommits);
        }
        if number < self.root.chain {
            // A second commit on one prior state shares a guardian with the first.
            if let Beginning::Commit(commit) = beginning
                && number > 0
                && !self.root.halted
                && commit.proposal != self.winner(rows, number - 1)?
            {
                if commit.verify(self.id, &self.epoch_at(rows, number - 1)?).is_ok() {
                    for closing in &commit.closings {
                        self.keep_statement(rows, closing)?;
                    }
                    self.halt();
                }
                return Ok(Verdict::Refused);
            }
            return Ok(Verdict::Known);
        }
        let next = match beginning {
            Beginning::Genesis(genesis) if number == 0 => {
                genesis.begin().ok().filter(|_| JournalId::of(genesis.founding_key) == self.id)
            }
            Beginning::Commit(commit) if number > 0 && !self.root.halted => {
                commit.verify(self.id, &self.epoch).ok()
            }
            _ => None,
        };
        let Some(next) = next else { return Ok(Verdict::Refused) };
        if self.root.number == 0 {
            self.root.number = allocate();
        }
        if let Beginning::Commit(commit) = beginning {
            for closing in &commit.closings {
                self.keep_statement(rows, closing)?;
            }
        }
        if !self.root.halted {
            self.begin(rows, beginning, next)?;
        }
        Ok(if self.root.halted { Verdict::Refused } else { Verdict::Stored })
    }

    /// Combines the closings held into a commit, if a quorum of them agree.
    pub fn try_commit(&mut self, rows: &mut Rows) -> Result<()> {
        let (section, quorum) = (Section::of(self.epoch.number), self.epoch.quorum());
        let slots = self.root.recent.iter().map(|item| (item.slot.section, item.slot.kind));
        let count = slots.filter(|slot| *slot == (section, Kind::Closing)).count();
        let Some(group) =
            self.epoch.group.as_ref().filter(|_| count >= quorum && !self.root.halted)
        else {
            return Ok(());
        };
        let poll = self.poll(rows)?;
        for (id, proposal) in poll.proposals {
            let mut closings = poll.closings.clone();
            closings.retain(|statement| statement.closing().is_some_and(|c| c.proposal == id));
            let shares = closings.iter().filter_map(|statement| {
                Some((
                    self.epoch.circle.guardian(statement.author)?,
                    statement.closing()?.share.clone(),
                ))
            });
            let shares: Vec<_> = shares.collect();
            if shares.len() >= quorum
                && let Ok(next) = self.epoch.follow(&proposal)
                && let Some(signature) =
                    group.combine(COMMIT_NAMESPACE, &self.epoch.commit_message(id), &shares)
            {
                closings.truncate(quorum);
                return self.begin(
                    rows,
                    &Beginning::Commit(Commit { proposal, signature, closings }),
                    next,
                );
            }
        }
        Ok(())
    }

    /// Starts a journal whose genesis is still to be signed, so that its founder can save.
    pub fn draft(&mut self, rows: &mut Rows, number: u64, founder: &Seat) -> Result<()> {
        self.root.number = number;
        self.epoch.seat_device(founder);
        (self.dirty, self.roster_bytes) = (true, None);
        rows.put(&Self::roster_key(self.id), &self.epoch)
    }

    /// The epoch that `proposal` would begin, or why it may not be proposed.
    pub fn admit(&self, rows: &mut Rows, proposal: &Proposal) -> Result<Result<Epoch, String>> {
        if let Some(Change::SeatDevice(seat, consent)) = proposal.change()
            && !consent.verify(&seat.key.0, &seat.consent(self.id))
        {
            return Ok(Err(format!("phone {:.12} did not agree to that seat", seat.phone())));
        }
        if let Some(why) = proposal.change().and_then(|change| self.refuse_compaction(change)) {
            return Ok(Err(why.into()));
        }
        let next = self.epoch.follow(proposal);
        let Ok(epoch) = &next else { return Ok(next) };
        let reseated = epoch.devices.iter().filter(|device| device.joined == epoch.number);
        let moved =
            epoch.seats().filter(|(role, seat)| self.epoch.seat(seat.key) != Some((*role, seat)));
        for seat in moved.map(|(_, seat)| seat).chain(reseated.map(|device| &device.seat)) {
            if self.was_seated(rows, seat.key)? {
                return Ok(Err(format!(
                    "phone {:.12} needs a new invitation: its key was used",
                    seat.phone()
                )));
            }
        }
        Ok(next)
    }

    pub fn beginning(&self, rows: &mut Rows, number: u64) -> Result<Beginning> {
        rows.need(&self.key(Table::Beginning).number(number))
    }

    /// The proposal that ended epoch `number`.
    pub fn winner(&self, rows: &mut Rows, number: u64) -> Result<Proposal> {
        match self.beginning(rows, number + 1)? {
            Beginning::Commit(commit) => Ok(commit.proposal),
            Beginning::Genesis(_) => Err(missing()),
        }
    }

    pub fn tenure(&self, rows: &mut Rows, number: u32) -> Result<Option<Tenure>> {
        match self.epoch.devices.iter().find(|device| device.number == number) {
            Some(device) => {
                Ok(Some(Tenure { key: device.seat.key, joined: device.joined, left: None }))
            }
            None if number >= self.epoch.devices_seated => Ok(None),
            None => rows.need(&self.key(Table::Tenure).number(number.into())).map(Some),
        }
    }

    /// The epoch that began with the removal of device `number`, or of a seat that took its place.
    pub fn removal_of(&self, rows: &mut Rows, mut number: u32) -> Result<Option<u64>> {
        while let Some(left) = self.tenure(rows, number)?.and_then(|tenure| tenure.left) {
            let winner = self.winner(rows, left - 1)?;
            let Some(Change::SeatDevice(next, _)) = winner.change() else { return Ok(Some(left)) };
            number = self.epoch_at(rows, left)?.device(next.key).ok_or_else(missing)?.number;
        }
        Ok(None)
    }

    /// Whether the phone of `device` has come from `seat` by replacing its own key, once or more.
    pub fn has_replaced(&self, rows: &mut Rows, device: &Device, seat: SeatKey) -> Result<bool> {
        let (phone, mut joined) = (device.seat.phone(), device.joined);
        while joined > 0
            && let Motion::Change { proposer, .. } = self.winner(rows, joined - 1)?.motion
        {
            let before = self.epoch_at(rows, joined - 1)?;
            match before.device(proposer).filter(|earlier| earlier.seat.phone() == phone) {
                Some(_) if proposer == seat => return Ok(true),
                Some(earlier) => joined = earlier.joined,
                None => break,
            }
        }
        Ok(false)
    }

    /// Whether a seat is or was in the roster.
    pub fn was_seated(&self, rows: &mut Rows, seat: SeatKey) -> Result<bool> {
        Ok(self.epoch.seat(seat).is_some()
            || rows.get::<()>(&self.key(Table::Seated).bytes(&seat.0))?.is_some())
    }

    /// Whether a seat of `phone` has left the roster.
    pub fn has_departed(&self, rows: &mut Rows, phone: PeerKey) -> Result<bool> {
        Ok(rows.get::<()>(&self.key(Table::Departed).bytes(&phone.0))?.is_some())
    }

    pub(super) fn begin(
        &mut self,
        rows: &mut Rows,
        beginning: &Beginning,
        next: Epoch,
    ) -> Result<()> {
        let number = next.number;
        rows.put(&self.key(Table::Beginning).number(number), beginning)?;
        rows.put(&Self::roster_key(self.id), &next)?;
        let old = std::mem::replace(&mut self.epoch, next);
        self.roster_bytes = None;
        let carried =
            |seat: &Seat| old.circle.guardian(seat.key).map(|i| self.root.covers[i].clone());
        let covers =
            self.epoch.circle.guardians.iter().map(|seat| carried(seat).unwrap_or_default());
        let covers: Vec<Cut> = covers.collect();
        let covers = std::mem::replace(&mut self.root.covers, covers);
        self.root.chain = number + 1;
        self.dirty = true;
        self.news.push(News::Epoch { number, prior: old.state, state: self.epoch.state });
        if self.epoch.dealt == number {
            self.root.leavers_free = number == 0;
        }
        let Some(proposal) = beginning.proposal() else { return Ok(()) };

        rows.put(&self.key(Table::Epoch).number(old.number), &old)?;
        if [self.epoch.removal, self.epoch.dealt].contains(&number) {
            self.save_covers(rows, old.number, &covers)?;
        }
        for (_, seat) in old.seats().filter(|(_, seat)| self.epoch.seat(seat.key).is_none()) {
            rows.put(&self.key(Table::Seated).bytes(&seat.key.0), &())?;
            rows.put(&self.key(Table::Departed).bytes(&seat.phone().0), &())?;
        }
        for device in old.devices.iter().filter(|device| !self.epoch.has_device(device.number)) {
            let tenure = Tenure { key: device.seat.key, joined: device.joined, left: Some(number) };
            rows.put(&self.key(Table::Tenure).number(device.number.into()), &tenure)?;
        }
        if proposal.change().is_none() {
            self.root.room.begin_recovery(number);
        }
        if self.epoch.has_ended() {
            return self.erase(rows);
        }
        self.note_compaction(rows, proposal)?;
        self.pass_on_dropping(rows, &old)?;
        self.turn_over(rows)?;
        self.settle_current(rows)
    }
}
