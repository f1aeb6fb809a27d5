//! What twins tell each other about their objects.

use super::wire::{Lacks, TwinMessage};
use super::{State, TwinLane, TwinLink};
use crate::limits::TWIN_DISKS_MET_MAX;
use crate::relay::Mailboxes;
use crate::relay::mailbox::Replica;
use crate::{JournalId, Result, Time};

impl State {
    pub(super) fn note_met(&mut self, generation: u64) {
        self.met.retain(|it| *it != generation);
        self.met.drain(..(self.met.len() + 1).saturating_sub(TWIN_DISKS_MET_MAX));
        self.met.push(generation);
    }
}

impl Mailboxes {
    /// The generations of the disks that this relay has met, as twins or in a move. They are of the same store as its own.
    pub fn generations_met(&self) -> Vec<u64> {
        self.twins.as_ref().map(|twins| twins.state().met.clone()).unwrap_or_default()
    }

    /// Those of its two twins. There are none unless the cell is whole, since a disk that is being filled lacks notes.
    pub(in crate::relay) fn generations_of_twins(&self) -> Vec<u64> {
        let Some(twins) = self.twins.as_ref().filter(|_| self.is_cell_whole()) else {
            return Vec::new();
        };
        twins.state().twins.values().filter_map(|twin| twin.generation).collect()
    }

    pub(in crate::relay) fn tell_twins_of_loss(&self, lacks: Lacks) {
        self.tell_twins(&TwinMessage::Lacks(lacks));
    }

    pub(in crate::relay) fn tell_twins_of_haul(&self, id: JournalId) {
        self.tell_twins(&TwinMessage::Hauled { id });
    }

    fn tell_twins(&self, message: &TwinMessage) {
        if let Some(twins) = &self.twins {
            twins.state().twins.values_mut().for_each(|twin| twin.send(TwinLane::Bulk, message));
        }
    }
}

impl TwinLink {
    pub(super) fn on_lacks(&self, lacks: &Lacks, now: Time) -> Result<()> {
        let bodies = self.relay.find_for_twin(lacks, now)?;
        if !bodies.is_empty() {
            self.send(&TwinMessage::Places { id: lacks.id, bodies });
        }
        Ok(())
    }

    pub(super) fn on_hauled(&self, id: JournalId, now: Time) -> Result<()> {
        let ask =
            |_: &mut _, it: &mut Replica| self.relay.ask_twins((&it.journal, &mut it.rows), None);
        self.relay.look_into(id, now, ask).map(drop)
    }
}
