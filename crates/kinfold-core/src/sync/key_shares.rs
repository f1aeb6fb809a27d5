//! A device gets each epoch's key shares with its commit, and so before any fact under that key.
//!
//! It cannot save while it holds facts that it cannot open (R5). A comparison alone would bring some
//! shares too late: those that are shelved already, and those that came after it.

use crate::journal::Journal;
use crate::rows::Rows;
use crate::statement::{Item, Kind, Section, Slot};
use crate::wire::Message;
use crate::{PeerKey, Result};

/// Which key shares a transfer to a device adds to the statements that were compared.
pub(super) struct KeyShares {
    /// The first epoch that is still to be looked at.
    epoch: u64,
    /// Those that the device holds, or is sent in any case.
    known: Vec<Slot>,
}

impl KeyShares {
    pub fn known_count(&self) -> usize {
        self.known.len()
    }

    /// `None` unless `phone` is a device. It holds `chain` commits, and lacks `slots` of the recent
    /// statements or else of the page before `shelves`.
    pub fn of(
        journal: &Journal,
        (phone, chain): (PeerKey, u64),
        slots: impl Iterator<Item = Slot>,
        shelves: Option<Section>,
    ) -> Option<Self> {
        let device = journal.epoch.devices.iter().find(|it| it.seat.phone() == phone)?;
        // It turns to the shelves only once it has all recent statements of the epochs that it knows.
        let is_compared = |slot: &Slot| shelves.is_none() || slot.section < Section::of(chain);
        let recent = journal.root.recent.iter().map(|item| item.slot).filter(is_compared);
        Some(Self {
            epoch: device.joined.max(chain.saturating_sub(1)),
            known: recent.chain(slots).filter(|slot| slot.kind == Kind::KeyShares).collect(),
        })
    }

    /// Appends those that a device with `chain` commits can use.
    pub fn write(
        &mut self,
        journal: &Journal,
        rows: &mut Rows,
        chain: u64,
        out: &mut Vec<u8>,
    ) -> Result<()> {
        for epoch in self.epoch..chain.min(journal.root.chain) {
            self.epoch = epoch;
            self.known.retain(|slot| slot.section >= Section::of(epoch));
            for Item { slot, .. } in journal.items(rows, Section::of(epoch))? {
                if slot.kind == Kind::KeyShares
                    && !self.known.contains(&slot)
                    && let Some(shares) = journal.statement(rows, slot)?
                {
                    self.known.push(slot);
                    Message::Statement(shares).write(out);
                }
            }
        }
        Ok(())
    }
}
