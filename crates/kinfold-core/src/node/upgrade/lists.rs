//! When a device may replace writes by listing their hashes (R5).
//!
//! Releases up to 0.9.0 do not heed such a list, and would show the replaced value beside the new one.
//! So lists begin once every device reads them, and no earlier release gets the keys after that. A seat's
//! card shows that its phone reads them. A phone that was seated before its upgrade says so in a letter.

use serde::{Deserialize, Serialize};

use crate::journal::Journal;
use crate::node::env::record::Intent;
use crate::node::{Env, Owner};
use crate::proposal::Change;
use crate::roster::{Device, Epoch, Seat};
use crate::rows::{Rows, Table};
use crate::statement::{Letter, Topic};
use crate::{Error, Result, Role};

/// Only its slot is looked at, so a thief cannot take it back.
#[derive(Serialize, Deserialize)]
struct ReadsLists;

impl Letter for ReadsLists {
    const TOPIC: Topic = Topic(12);
    const AUTHORS: &[Role] = &[Role::Device];
}

impl Journal {
    /// The first device that is not known to read lists.
    pub(in crate::node) fn first_to_upgrade(&self, rows: &mut Rows) -> Result<Option<&Device>> {
        self.first_to_upgrade_in(rows, &self.epoch)
    }

    fn first_to_upgrade_in<'a>(
        &self,
        rows: &mut Rows,
        epoch: &'a Epoch,
    ) -> Result<Option<&'a Device>> {
        for device in &epoch.devices {
            if !self.reads_lists(rows, &device.seat)? {
                return Ok(Some(device));
            }
        }
        Ok(None)
    }

    /// Whether lists have begun, as far as this device has noted.
    fn have_lists_begun(&self, rows: &mut Rows) -> Result<bool> {
        Ok(rows.get::<()>(&self.key(Table::ListsBegun))?.is_some())
    }

    fn note_lists_begun(&self, rows: &mut Rows) -> Result<()> {
        rows.with_next_commit(|rows| rows.put(&self.key(Table::ListsBegun), &()))
    }

    fn reads_lists(&self, rows: &mut Rows, seat: &Seat) -> Result<bool> {
        Ok(seat.card.reads_lists()
            || self.item(rows, ReadsLists::TOPIC.slot(seat.key, None))?.is_some())
    }
}

impl Env {
    /// A guardian notes that lists have begun if every device reads them, since any may then make one. The note is
    /// in the vault, because a device's letter goes with its seat.
    pub(in crate::node) fn watch_for_lists(&mut self, journal: &Journal) -> Result<()> {
        if !self.vault.record(journal.id)?.has_seen_lists_begin()
            && journal.first_to_upgrade(&mut self.rows)?.is_none()
        {
            self.vault.record_mut(journal.id)?.see_lists_begin();
        }
        Ok(())
    }

    /// Whether the key shares of `epoch` wait, because a recovery has begun it for a phone that may not
    /// read the lists. The recovery itself does not wait: that phone may have upgraded since it asked,
    /// and can say so only from its seat.
    pub(in crate::node) fn awaits_upgrade(
        &mut self,
        journal: &Journal,
        epoch: &Epoch,
    ) -> Result<bool> {
        let is_recovery = epoch.generation == epoch.number && epoch.dealt < epoch.number;
        let [Device { seat, .. }] = &epoch.devices[..] else { return Ok(false) };
        if !is_recovery
            || !seat.card.is_of_earlier_release()
            || journal.reads_lists(&mut self.rows, seat)?
        {
            return Ok(false);
        }
        // A guardian may have slept through the epoch before.
        let before = journal.epoch_at(&mut self.rows, epoch.number - 1)?;
        Ok(self.vault.record(journal.id)?.has_seen_lists_begin()
            || journal.first_to_upgrade_in(&mut self.rows, &before)?.is_none())
    }
}

impl Owner<'_> {
    /// Whether a write may list hashes. Once it may, no seat that a thief adds can stop that.
    pub(in crate::node) fn may_list(&mut self, journal: &Journal) -> Result<bool> {
        Ok(journal.have_lists_begun(&mut self.env.rows)?
            || (journal.first_to_upgrade(&mut self.env.rows)?.is_none()
                && !self.adds_earlier_release(journal)?))
    }

    /// Says that this device reads lists. If all do, another may make one at any time.
    pub(in crate::node) fn review_lists(&mut self, journal: &mut Journal) -> Result<()> {
        let Some(device) = self.env.device(journal).filter(|_| journal.root.chain > 0) else {
            return Ok(());
        };
        if !journal.reads_lists(&mut self.env.rows, &device.seat)?
            && !self.adds_earlier_release(journal)?
        {
            self.env.say(journal, device.seat.key, 0, ReadsLists.body())?;
        }
        if journal.epoch.devices.len() > 1 { self.begin_lists(journal) } else { Ok(()) }
    }

    /// Notes that the journal has lists or may get some unasked, unless a device is still to upgrade.
    pub(in crate::node) fn begin_lists(&mut self, journal: &Journal) -> Result<()> {
        if journal.have_lists_begun(&mut self.env.rows)? || !self.may_list(journal)? {
            return Ok(());
        }
        journal.note_lists_begun(&mut self.env.rows)
    }

    /// Fails if `seat` is of an earlier release, and lists have begun.
    pub(in crate::node) fn check_may_seat(&mut self, journal: &Journal, seat: &Seat) -> Result<()> {
        let may_have_lists = journal.have_lists_begun(&mut self.env.rows)?
            || (journal.epoch.devices.len() > 1 && self.may_list(journal)?);
        match may_have_lists && seat.card.is_of_earlier_release() {
            true => Err(Error::Refused(
                "that phone runs 0.9.0 or earlier, which would show values that this identity has \
                 replaced: upgrade it, and then accept the invitation there again"
                    .into(),
            )),
            false => self.check_may_join(journal, seat),
        }
    }

    /// Whether a phone of an earlier release may yet be seated. A proposal can win after its operation has ended.
    fn adds_earlier_release(&mut self, journal: &Journal) -> Result<bool> {
        let is_queued = self.env.vault.own().open.iter().any(
            |it| matches!(&it.intent, Intent::SeatDevice(seat, _) if seat.card.is_of_earlier_release()),
        );
        Ok(is_queued || journal.poll(&mut self.env.rows)?.proposals.values().any(
            |it| matches!(it.change(), Some(Change::SeatDevice(seat, _)) if seat.card.is_of_earlier_release()),
        ))
    }
}
