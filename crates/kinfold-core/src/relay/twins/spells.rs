//! For how long each of the three has been in reach, so that an outage never counts as time in a recovery's wait.

use std::sync::atomic::Ordering::Relaxed;

use super::wire::TwinMessage;
use super::{Site, Twin, TwinLane, Twins};
use crate::relay::Mailboxes;
use crate::relay::slip::Spell;
use crate::{Hash, Time};

/// What has crossed the present link to a twin.
#[derive(Default)]
pub(super) struct Spells {
    ours: Option<Spell>,
    pub theirs: Option<Spell>,
}

impl Twin {
    pub(super) fn tell_of(&mut self, spell: Spell) {
        if self.is_greeted(TwinLane::Rounds) && self.spells.ours.replace(spell) != Some(spell) {
            self.send(TwinLane::Rounds, &TwinMessage::Spell(spell));
        }
    }
}

impl Mailboxes {
    /// By site: this relay's spell, and the last of which each twin has told it.
    pub(in crate::relay) fn spells(&self, now: Time) -> [Option<Spell>; Site::ALL.len()] {
        let Some(twins) = &self.twins else { return Default::default() };
        let mut spells = twins.standing().spells;
        spells[twins.membership().site.index()] = Some(self.spell(twins, now));
        spells
    }

    /// It changes whenever the relay has started, stood still or been cut off. So it does when partitions arrive, which
    /// may have been its own before, and out of reach since.
    pub(super) fn spell(&self, twins: &Twins, now: Time) -> Spell {
        let (stint, returns) = (self.depot.stint(), twins.returns.load(Relaxed));
        let all = (stint, self.resumptions(now), returns, twins.standing().arrived);
        Hash::of("kinfold 1 spell", &all).short()
    }
}
