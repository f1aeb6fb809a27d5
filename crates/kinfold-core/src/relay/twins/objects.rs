//! What twins tell each other about their objects.

use super::wire::{Goods, Lacks, TwinMessage};
use super::{State, TwinLane, TwinLink};
use crate::fact::Run;
use crate::limits::TWIN_DISKS_MET_MAX;
use crate::relay::Mailboxes;
use crate::relay::mailbox::Replica;
use crate::wire::Message;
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
        let Some(twins) = self.twins.as_ref().filter(|_| self.are_all_three_sure()) else {
            return Vec::new();
        };
        twins.state().twins.values().filter_map(|twin| twin.generation).collect()
    }

    /// Whether these goods must wait until their sender has hauled their chunks, and can send the places. Otherwise a
    /// relay that hauls late would grow by all that its twins have hauled.
    pub(super) fn awaits_haul_of(&self, Goods { mut messages, .. }: Goods) -> bool {
        let bytes = self.depot.held_bytes() + messages.len() as u64;
        let mut all = std::iter::from_fn(|| {
            let message;
            (message, messages) = Message::read(messages)?;
            message
        });
        self.objects.has_bucket()
            && bytes > self.limits.reserved_bytes_max()
            && all.any(|message| message.run().is_some_and(Run::has_chunks_to_haul))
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

/// One of each kind, for a fuzzer to start from.
#[cfg(any(test, feature = "fuzzing"))]
pub(crate) fn messages_about_objects(id: JournalId, last: crate::Head) -> [Vec<u8>; 3] {
    let (object, hash) = ([1; 8], crate::Hash([1; 32]));
    let wanted = vec![crate::wire::Stretch { first: 1, last }];
    let bodies = vec![crate::journal::Away { hash, object, at: 0, bytes: 1 }];
    let lacks = TwinMessage::Lacks(Lacks { id, objects: vec![object], wanted });
    [lacks, TwinMessage::Places { id, bodies }, TwinMessage::Hauled { id }]
        .map(|message| crate::ids::encode(&message))
}
