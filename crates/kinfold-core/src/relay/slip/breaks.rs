//! How a cell shows guardians that it may have been out of reach amid a recovery's wait (R12).
//!
//! No relay knows whether the others were up. So each answers only for its own present **spell**: the time since it
//! last started, paused or was cut off. No clock is compared with another, so a wrong one hides no outage.

use serde::{Deserialize, Serialize};

use super::counts::{Author, Counts};
use crate::layout::Site;

/// Names one spell of one relay.
pub(in crate::relay) type Spell = u64;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(in crate::relay) struct Breaks {
    counts: Counts,
    /// For each site, a spell that had begun when the cell last answered, and how many it has replaced.
    attending: [(u64, Spell); Site::ALL.len()],
}

impl Breaks {
    /// Call it before each answer amid a wait, with the last that is known of each site's spell.
    ///
    /// It counts a break, unless the author's spell had begun at an earlier answer. Any spell that the author knows
    /// of has begun by now, so a twin that stays in it need count none.
    pub fn attend(&mut self, author: Author, spells: [Option<Spell>; Site::ALL.len()]) {
        let (replaced, spell) = self.attending[author.site.index()];
        if replaced == 0 || Some(spell) != spells[author.site.index()] {
            self.count(author);
        }
        for ((replaced, noted), spell) in self.attending.iter_mut().zip(spells) {
            if let Some(spell) = spell.filter(|it| *replaced == 0 || it != noted) {
                (*replaced, *noted) = (replaced.saturating_add(1), spell);
            }
        }
    }

    pub fn count(&mut self, author: Author) {
        self.counts = self.counts.and_one_by(author);
    }

    pub fn counts(&self) -> Counts {
        self.counts
    }

    pub(super) fn merge(&mut self, other: Self) {
        self.counts = self.counts.join(other.counts);
        self.attending =
            std::array::from_fn(|site| self.attending[site].max(other.attending[site]));
    }
}
