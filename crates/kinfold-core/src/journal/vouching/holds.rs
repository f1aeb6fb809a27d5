//! What a guardian's proof says that it holds, and whether this replica holds as much.

use crate::journal::Journal;

use crate::limits::{HOLDERS_MAX, PROOF_DEALS_MAX};
use crate::rows::Rows;
use crate::statement::{Extent, Handed, Holds, Kind, Section, Slot};
use crate::{Head, Lane, Result};

const _: () = assert!(HOLDERS_MAX <= u16::BITS as usize);

impl Journal {
    /// The last fact of each current device's logs below `vouched`, unless some of that is not held.
    /// A receipt may cover such a fact only through the head of a device that has left since.
    pub fn heads_to_prove(&self, rows: &mut Rows, vouched: &[Head]) -> Result<Option<Vec<Head>>> {
        let Some(vouched) = self.find_all(rows, vouched)? else { return Ok(None) };
        let mut heads = self.heads(rows, &vouched.ancestors)?;
        heads.retain(|head| self.epoch.has_device(head.log.seat));
        Ok(Some(heads))
    }

    /// The handovers held of each guardian change, by the epoch that it began, oldest first.
    pub fn handovers(&self, rows: &mut Rows) -> Result<Vec<(u64, Handed)>> {
        let (mut dealt, mut deals) = (self.epoch.dealt, Vec::new());
        while dealt > 0 {
            let (before, handed) = self.handovers_of(rows, dealt)?;
            deals.push((dealt, handed));
            dealt = before;
        }
        deals.reverse();
        deals.truncate(PROOF_DEALS_MAX);
        Ok(deals)
    }

    /// The deal before the guardian change that began epoch `dealt`, and that change's handovers.
    pub fn handovers_of(&self, rows: &mut Rows, dealt: u64) -> Result<(u64, Handed)> {
        let old = self.epoch_at(rows, dealt - 1)?;
        let (items, mut by) = (self.items(rows, Section::of(old.number))?, 0u16);
        for (index, seat) in old.circle.guardians.iter().enumerate() {
            let slot = Slot::new(old.number, Kind::Handover, seat.key, 0);
            by |= u16::from(items.iter().any(|item| item.slot == slot)) << index;
        }
        Ok((old.dealt, Handed { by, is_quorum: by.count_ones() as usize >= old.quorum() }))
    }

    /// Whether this replica has each commit and each current device's fact that `holds` names.
    pub fn holds_as_much(&self, rows: &mut Rows, holds: &Holds, extent: Extent) -> Result<bool> {
        let current = holds.heads.iter().filter(|head| self.epoch.has_device(head.log.seat));
        Ok(holds.epoch <= self.epoch.number && self.holds_within(rows, current, extent)?)
    }

    pub(in crate::journal) fn holds_within<'a>(
        &self,
        rows: &mut Rows,
        heads: impl Iterator<Item = &'a Head>,
        extent: Extent,
    ) -> Result<bool> {
        let needed = heads.filter(|it| extent == Extent::Everything || it.log.lane != Lane::Bulk);
        Ok(self.not_held(rows, &Vec::from_iter(needed.copied()))?.is_empty())
    }
}
