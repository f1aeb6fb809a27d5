//! Which proofs a replica keeps of those to devices that have left.
//!
//! A guardian's last proof has the seal key for the next deal, and the guardian may sleep until then.
//! So that one stays even if its device has left, until the guardian gives another.

use super::Journal;
use crate::rows::Rows;
use crate::statement::{Item, Kind, Slot, Statement};
use crate::{Result, SeatKey};

impl Journal {
    /// The last proof of `guardian`, if that was to a device which has left.
    pub fn parting_proof(&self, rows: &mut Rows, guardian: SeatKey) -> Result<Option<Statement>> {
        let proofs = self.parting_proofs(rows)?.into_iter();
        Ok(proofs.map(|(_, proof)| proof).find(|proof| proof.author == guardian))
    }

    /// Whether `item`, a proof of `guardian`, is to a device that has left and is not its last.
    pub(super) fn is_spent_proof(
        &self,
        rows: &mut Rows,
        guardian: SeatKey,
        item: Item,
    ) -> Result<bool> {
        let current = Vec::from_iter(self.proof_slots(guardian));
        if current.contains(&item.slot) {
            return Ok(false);
        }
        let parting = self.parting_proofs(rows)?.into_iter();
        let parting = parting.filter(|(_, proof)| proof.author == guardian).map(|(it, _)| it);
        let held = self.root.recent.iter().filter(|it| current.contains(&it.slot)).copied();
        Ok(held.chain(parting).any(|it| (it.version, it.id) > (item.version, item.id)))
    }

    pub(super) fn drop_spent_proofs(&mut self, rows: &mut Rows) -> Result<()> {
        for (item, proof) in self.parting_proofs(rows)? {
            if self.is_spent_proof(rows, proof.author, item)? {
                rows.delete(&self.slot_key(item.slot))?;
                self.root.recent.retain(|held| *held != item);
            }
        }
        Ok(())
    }

    fn parting_proofs(&self, rows: &mut Rows) -> Result<Vec<(Item, Statement)>> {
        if self.epoch.removal == 0 {
            return Ok(Vec::new());
        }
        let guardians = self.epoch.circle.guardians.iter();
        let current = Vec::from_iter(guardians.flat_map(|seat| self.proof_slots(seat.key)));
        let items = self.root.recent.iter().filter(|item| item.slot.kind == Kind::Proof);
        let parting = items.filter(|item| !current.contains(&item.slot));
        parting.map(|item| Ok((*item, rows.need(&self.slot_key(item.slot))?))).collect()
    }

    fn proof_slots(&self, guardian: SeatKey) -> impl Iterator<Item = Slot> {
        self.epoch.devices.iter().map(move |device| Slot::of_proof(guardian, device.seat.key))
    }
}
