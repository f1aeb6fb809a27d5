//! The letter that stands for a bar among devices of 0.9.0.
//!
//! If such a device finds no seat to remove, it refuses the removal and names the phone in a letter. So
//! an adder heeds letters too: it refuses its addition, or removes the phone if that has won already.
//! A device that proposes a bar also sends the letter, which is all that an adder of 0.9.0 reads.

use serde::{Deserialize, Serialize};

use crate::journal::Journal;
use crate::limits::OPERATIONS_MAX;
use crate::node::Owner;
use crate::node::env::record::{Intent, OpenOperation};
use crate::proposal::{Change, HEEDS_BARS, Motion, Proposal, bar_nonce};
use crate::roster::Device;
use crate::rows::{RowKey, Table};
use crate::statement::{Letter, Topic};
use crate::{OperationId, PeerKey, Result, Role, SeatKey};

/// These bits are set in an addition's nonce if a letter of that epoch named the phone when it was asked
/// for. The vault's layout has no field for that, and a row could be lost or put back.
const HAS_HEARD: u64 = 0xff_ffff << 16;

/// The last phones that had no seat when its author removed them, each with the length of the chain at that time.
#[derive(Default, Serialize, Deserialize)]
struct Unwanted(Vec<(PeerKey, u64)>);

impl Letter for Unwanted {
    const TOPIC: Topic = Topic(11);
    const AUTHORS: &[Role] = &[Role::Device];
}

/// An addition of this device's, or one that its removal waited for under 0.9.0.
#[derive(Serialize, Deserialize)]
struct Addition {
    nonce: u64,
    phone: PeerKey,
    adder: PeerKey,
    /// A removal that was refused with a longer chain than this was unknown when it was asked for.
    heard_chain: u64,
    /// The removal that this device has queued for it.
    undoing: Option<OperationId>,
}

impl Owner<'_> {
    pub(super) fn say_unwanted(
        &mut self,
        journal: &mut Journal,
        author: SeatKey,
        phone: PeerKey,
    ) -> Result<()> {
        let mut phones = self.unwanted_by(journal, author)?;
        phones.retain(|it| it.0 != phone);
        phones.insert(0, (phone, journal.root.chain));
        phones.truncate(OPERATIONS_MAX);
        self.env.rows.put(&journal.key(Table::Unwanted), &phones)?;
        self.env.say(journal, author, 0, Unwanted(phones).body()).map(drop)
    }

    /// A letter goes with its seat, so a new key says it again. A row that was lost comes back from the letter.
    pub(super) fn repeat_unwanted(&mut self, journal: &mut Journal) -> Result<()> {
        let Some(device) = self.env.device(journal) else { return Ok(()) };
        let (row, said) =
            (journal.key(Table::Unwanted), self.unwanted_by(journal, device.seat.key)?);
        match self.env.rows.get::<Unwanted>(&row)?.unwrap_or_default().0 {
            kept if kept == said => Ok(()),
            kept if said.is_empty() => {
                self.env.say(journal, device.seat.key, 0, Unwanted(kept).body()).map(drop)
            }
            _ => self.env.rows.put(&row, &said),
        }
    }

    /// Proposes the bar for a removal that this device refused under 0.9.0, unless a commit has seated or
    /// barred that phone since.
    pub(super) fn bar_unwanted(&mut self, journal: &mut Journal) -> Result<()> {
        let Some(proposer) = self.env.device(journal).map(|it| it.seat.key) else { return Ok(()) };
        for (phone, chain) in self.unwanted_by(journal, proposer)? {
            if !self.is_answered(journal, phone, chain)?
                && journal.poll(&mut self.env.rows)?.made_by(proposer).next().is_none()
                && self.may_propose_unasked(journal)?
            {
                let (nonce, change) = (bar_nonce(phone), Change::Rotate);
                let motion = Motion::Change { proposer, nonce, change };
                let bar = Proposal { prior: journal.epoch.state, motion };
                return self.say_proposal(journal, proposer, bar);
            }
        }
        Ok(())
    }

    /// Whether a commit beyond the first `chain` has seated or barred `phone`.
    fn is_answered(&mut self, journal: &Journal, phone: PeerKey, chain: u64) -> Result<bool> {
        for number in chain.saturating_sub(1)..journal.epoch.number {
            if journal.winner(&mut self.env.rows, number)?.bars(phone)
                || journal.epoch_at(&mut self.env.rows, number + 1)?.device_on(phone).is_some()
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Marks the operation that has just been queued, if it is an addition and [`HAS_HEARD`].
    pub(in crate::node) fn mark_if_heard(&mut self, journal: &Journal) -> Result<()> {
        let Some(last) = self.env.vault.own().open.last() else { return Ok(()) };
        if let Some(addition) = self.own_addition(last)
            && self.is_unwanted(journal, &addition)?
            && let Some(last) = self.env.vault.own_mut().open.last_mut()
        {
            last.nonce |= HAS_HEARD;
        }
        Ok(())
    }

    /// Notes this device's open additions, since a letter may come only when they are done.
    pub(super) fn note_own_additions(&mut self, journal: &Journal) -> Result<()> {
        let open = self.env.vault.own().open.iter();
        let additions = Vec::from_iter(open.filter_map(|it| self.own_addition(it)));
        additions.into_iter().try_for_each(|it| self.note_addition(journal, it))
    }

    fn own_addition(&self, operation: &OpenOperation) -> Option<Addition> {
        let Intent::SeatDevice(seat, _) = &operation.intent else { return None };
        let (nonce, phone) = (operation.nonce, seat.phone());
        let adder = PeerKey(self.env.vault.phone().public());
        let heard_chain =
            if nonce & HAS_HEARD == HAS_HEARD { operation.chain } else { operation.first_epoch() };
        (phone != adder).then_some(Addition { nonce, phone, adder, heard_chain, undoing: None })
    }

    /// Whether `operation` adds a phone against a removal that its caller could not have known of.
    pub(super) fn adds_unwanted(
        &mut self,
        journal: &Journal,
        operation: &OpenOperation,
    ) -> Result<bool> {
        let addition = self.additions(journal)?.into_iter().find(|it| it.nonce == operation.nonce);
        addition.map_or(Ok(false), |it| self.is_unwanted(journal, &it))
    }

    /// Queues the removal of each device that such an addition has seated, unless one is under way.
    pub(super) fn remove_unwanted(&mut self, journal: &Journal) -> Result<()> {
        let mut additions = self.additions(journal)?;
        for index in 0..additions.len() {
            let (addition, own) = (&additions[index], self.env.vault.own());
            let Some(device) = journal.epoch.device_on(addition.phone) else { continue };
            // After a crash, the row may name an operation that the vault lacks.
            if addition.undoing.is_some_and(|id| id.0 <= own.operations)
                || own.open.iter().any(|it| self.env.removed_by(it) == Some(addition.phone))
                || !self.is_unwanted(journal, addition)?
                || self
                    .added_by(journal, device)?
                    .is_none_or(|nonce| nonce | HEEDS_BARS != addition.nonce | HEEDS_BARS)
            {
                continue;
            }
            let removal = Change::RemoveDevice(device.seat.key);
            let poll = journal.poll(&mut self.env.rows)?;
            if poll.proposals.values().all(|it| it.change() != Some(&removal)) {
                additions[index].undoing = Some(self.queue(Intent::RemoveDevice(addition.phone)));
                self.env.rows.put(&additions_row(journal), &additions)?;
            }
        }
        Ok(())
    }

    /// The nonce of the addition since which the phone of `device` has had a seat, under any key.
    fn added_by(&mut self, journal: &Journal, device: &Device) -> Result<Option<u64>> {
        let mut joined = device.joined;
        while let Some(number) = joined.checked_sub(1) {
            let before = journal.epoch_at(&mut self.env.rows, number)?;
            if let Some(earlier) = before.device_on(device.seat.phone()) {
                joined = earlier.joined;
                continue;
            }
            let motion = journal.winner(&mut self.env.rows, number)?.motion;
            return Ok(if let Motion::Change { nonce, .. } = motion { Some(nonce) } else { None });
        }
        Ok(None)
    }

    fn is_unwanted(&mut self, journal: &Journal, addition: &Addition) -> Result<bool> {
        let is_it = |it: &(PeerKey, u64)| it.0 == addition.phone && it.1 > addition.heard_chain;
        for other in journal.epoch.devices.iter().filter(|it| it.seat.phone() != addition.adder) {
            if self.unwanted_by(journal, other.seat.key)?.iter().any(is_it) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn note_addition(&mut self, journal: &Journal, addition: Addition) -> Result<()> {
        let mut additions = self.additions(journal)?;
        if additions.iter().any(|it| it.nonce == addition.nonce) {
            return Ok(());
        }
        additions.insert(0, addition);
        additions.truncate(OPERATIONS_MAX);
        self.env.rows.put(&additions_row(journal), &additions)
    }

    fn additions(&mut self, journal: &Journal) -> Result<Vec<Addition>> {
        Ok(self.env.rows.get(&additions_row(journal))?.unwrap_or_default())
    }

    fn unwanted_by(&mut self, journal: &Journal, device: SeatKey) -> Result<Vec<(PeerKey, u64)>> {
        Ok(journal.letter::<Unwanted>(&mut self.env.rows, device, None)?.unwrap_or_default().0)
    }
}

fn additions_row(journal: &Journal) -> RowKey {
    journal.key(Table::Unwanted).bytes(b"additions")
}
