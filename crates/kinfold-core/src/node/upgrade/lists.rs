//! When a device may replace writes by listing their hashes (R5).
//!
//! Releases up to 0.9.0 do not heed such a list, and would show the replaced value beside the new one.
//! So lists begin once every device reads them, and no earlier release is seated after that. A seat's
//! card shows that its phone reads them. A phone that was seated before its upgrade says so in a letter.

use serde::{Deserialize, Serialize};

use crate::journal::Journal;
use crate::node::Owner;
use crate::node::home::record::Intent;
use crate::roster::{Device, Seat};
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
        for device in &self.epoch.devices {
            if !self.reads_lists(rows, &device.seat)? {
                return Ok(Some(device));
            }
        }
        Ok(None)
    }

    /// Fails if a recovery would give `seat` to an earlier release, though the devices may have made lists.
    pub(in crate::node) fn check_may_recover(&self, rows: &mut Rows, seat: &Seat) -> Result<()> {
        let may_have_lists = self.root.chain > 0 && self.first_to_upgrade(rows)?.is_none();
        match may_have_lists && seat.card.is_of_earlier_release() {
            true => Err(too_early("cancel its request, and make a new one")),
            false => Ok(()),
        }
    }

    fn reads_lists(&self, rows: &mut Rows, seat: &Seat) -> Result<bool> {
        Ok(seat.card.reads_lists()
            || self.item(rows, ReadsLists::TOPIC.slot(seat.key, None))?.is_some())
    }
}

impl Owner<'_> {
    /// Whether a write may list hashes. Once it may, no seat that a thief adds can stop that.
    pub(in crate::node) fn may_list(&mut self, journal: &Journal) -> Result<bool> {
        Ok(self.have_lists_begun(journal)?
            || (journal.first_to_upgrade(&mut self.home.rows)?.is_none()
                && !self.adds_earlier_release()))
    }

    /// Says that this device reads lists. If all do, another may make one at any time.
    pub(in crate::node) fn review_lists(&mut self, journal: &mut Journal) -> Result<()> {
        let Some(device) = self.home.device(journal).filter(|_| journal.root.chain > 0) else {
            return Ok(());
        };
        if !journal.reads_lists(&mut self.home.rows, &device.seat)? && !self.adds_earlier_release()
        {
            self.home.say(journal, device.seat.key, 0, ReadsLists.body())?;
        }
        if journal.epoch.devices.len() > 1 { self.begin_lists(journal) } else { Ok(()) }
    }

    /// Notes that the journal has lists or may get some unasked, unless a device is still to upgrade.
    pub(in crate::node) fn begin_lists(&mut self, journal: &Journal) -> Result<()> {
        if self.have_lists_begun(journal)? || !self.may_list(journal)? {
            return Ok(());
        }
        self.home.rows.with_next_commit(|rows| rows.put(&journal.key(Table::ListsBegun), &()))
    }

    /// Fails if `seat` is of an earlier release, and lists have begun.
    pub(in crate::node) fn check_may_seat(&mut self, journal: &Journal, seat: &Seat) -> Result<()> {
        let may_have_lists = self.have_lists_begun(journal)?
            || (journal.epoch.devices.len() > 1 && self.may_list(journal)?);
        match may_have_lists && seat.card.is_of_earlier_release() {
            true => Err(too_early("accept the invitation there again")),
            false => Ok(()),
        }
    }

    fn have_lists_begun(&mut self, journal: &Journal) -> Result<bool> {
        Ok(self.home.rows.get::<()>(&journal.key(Table::ListsBegun))?.is_some())
    }

    fn adds_earlier_release(&self) -> bool {
        self.home.keeper.own().open.iter().any(
            |it| matches!(&it.intent, Intent::SeatDevice(seat, _) if seat.card.is_of_earlier_release()),
        )
    }
}

fn too_early(then: &str) -> Error {
    Error::Refused(format!(
        "that phone runs 0.9.0 or earlier, which would show values that this identity has \
         replaced: upgrade it, and then {then}"
    ))
}
