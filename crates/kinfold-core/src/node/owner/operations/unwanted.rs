//! Telling the other devices of a removal that found no such device.
//!
//! One of them may be adding that phone. An addition that has lost its epoch is in no poll until its
//! device wakes, so only that device can stop it.

use serde::{Deserialize, Serialize};

use crate::journal::Journal;
use crate::limits::OPERATIONS_MAX;
use crate::node::Owner;
use crate::node::home::record::Intent;
use crate::rows::Table;
use crate::statement::{Letter, Topic};
use crate::{PeerKey, Result, Role, SeatKey};

/// The last phones that its author could not remove, each with the length of the chain at that time.
#[derive(Default, Serialize, Deserialize)]
struct Unwanted(Vec<(PeerKey, u64)>);

impl Letter for Unwanted {
    const TOPIC: Topic = Topic(11);
    const AUTHORS: &[Role] = &[Role::Device];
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
        self.home.rows.put(&journal.key(Table::Unwanted), &phones)?;
        self.home.say(journal, author, 0, Unwanted(phones).body()).map(drop)
    }

    /// A letter goes with its seat, so a new key says it again.
    pub(super) fn repeat_unwanted(&mut self, journal: &mut Journal) -> Result<()> {
        if let Some(phones) = self.home.rows.get(&journal.key(Table::Unwanted))?
            && let Some(device) = self.home.device(journal)
            && self.unwanted_by(journal, device.seat.key)?.is_empty()
        {
            self.home.say(journal, device.seat.key, 0, Unwanted(phones).body())?;
        }
        Ok(())
    }

    /// Queues the removal of each phone that this one is adding, and that another has tried to remove since.
    pub(super) fn remove_unwanted(&mut self, journal: &Journal) -> Result<()> {
        let own = PeerKey(self.home.keeper.phone().public());
        for operation in self.home.keeper.own().open.clone() {
            let Intent::SeatDevice(seat, _) = &operation.intent else { continue };
            let is_it = |it: &(PeerKey, u64)| it.0 == seat.phone() && operation.chain < it.1;
            for other in journal.epoch.devices.iter().filter(|it| it.seat.phone() != own) {
                if seat.phone() != own
                    && !self.is_undone_later(&operation)
                    && self.unwanted_by(journal, other.seat.key)?.iter().any(is_it)
                {
                    self.queue(Intent::RemoveDevice(seat.phone()));
                }
            }
        }
        Ok(())
    }

    fn unwanted_by(&mut self, journal: &Journal, device: SeatKey) -> Result<Vec<(PeerKey, u64)>> {
        Ok(journal.letter::<Unwanted>(&mut self.home.rows, device, None)?.unwrap_or_default().0)
    }
}
