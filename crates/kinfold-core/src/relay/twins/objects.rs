//! What twins tell each other about their objects.

use super::State;
use crate::limits::TWIN_DISKS_MET_MAX;
use crate::relay::Mailboxes;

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
}
