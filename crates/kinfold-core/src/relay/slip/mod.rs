//! What a mailbox of a cell knows besides its goods. docs/protocol/slip.md has the rules.
//!
//! The **slip** is one small row that travels with the goods and counts in the digest that twins compare. Any relay
//! may change it at any time, and [`Slip::merge`] gives the same slip in whichever order the changes meet.
//!
//! | File | Job |
//! | --- | --- |
//! | `counts.rs` | Counting events so that no two share a count |
//! | `gaps.rs` | The gaps that have been opened, and who has filled them |
//! | `breaks.rs` | The breaks in a recovery's wait |
//! | `age.rs` | For how long this relay has known of a gap, which is no part of the slip |

mod age;
mod breaks;
mod counts;
mod gaps;
#[cfg(test)]
mod tests;

use serde::{Deserialize, Serialize};

pub(super) use self::age::is_recent;
use self::breaks::Breaks;
pub(super) use self::breaks::Spell;
pub(super) use self::counts::Author;
use self::gaps::Filling;
pub(super) use self::gaps::Openings;
use super::absence::Placing;
use crate::ids::encode;
use crate::rows::{RowKey, Rows, Table};
use crate::wire::{DeviceUse, Gap, Stamp};
use crate::{Hash, Pass, Result};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Slip {
    pub gaps: Filling,
    pub breaks: Breaks,
    /// Unless no device is known to have asked.
    pub device: Option<DeviceUse>,
    /// The newest list that any of the three has taken into account.
    pub listed: Option<Listed>,
    /// The operator's pass, with which the mailbox was founded.
    pub pass: Option<Pass>,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Listed {
    pub placing: Placing,
    /// That list gives the journal to other relays.
    pub has_moved: bool,
}

impl Slip {
    pub fn load(rows: &mut Rows) -> Result<Self> {
        Ok(rows.get(&row())?.unwrap_or_default())
    }

    /// Its row as it is stored and sent, or nothing if it has none.
    pub fn bytes(rows: &mut Rows) -> Result<Vec<u8>> {
        Ok(rows.first_bytes(&row(), &row().next())?.map(|(_, bytes)| bytes).unwrap_or_default())
    }

    pub fn save(&self, rows: &mut Rows) -> Result<()> {
        rows.put(&row(), self)
    }

    /// Takes in all that `other` knows. The mailbox must hold all the goods that the other held with that slip.
    pub fn merge(&mut self, other: Self) {
        self.gaps.merge(other.gaps);
        self.breaks.merge(other.breaks);
        self.device = self.device.into_iter().chain(other.device).min();
        self.listed = self.listed.take().max(other.listed);
        self.pass = self.pass.into_iter().chain(other.pass).max_by_key(encode);
    }

    /// The part that must be merged before any goods that come with it. The rest says that the mailbox has been
    /// filled, which is true only once all those goods are in.
    pub fn ahead_of_goods(&self) -> Self {
        Self { gaps: self.gaps.unfilled(), ..self.clone() }
    }

    pub fn worst_gap(&self) -> Option<Gap> {
        let has_moved = self.listed.as_ref().is_some_and(|it| it.has_moved);
        has_moved.then_some(Gap::Moved).or(self.gaps.worst())
    }

    /// It stays the same only while no gap opens or closes, and the cell is never out of reach amid a recovery's wait.
    pub fn stamp(&self) -> Stamp {
        let Hash([a, b, c, d, ..]) =
            Hash::of("kinfold 1 slip stamp", &(self.gaps.history(), self.breaks.counts()));
        Stamp { generation: [a, b, c, d], version: 0 }
    }
}

fn row() -> RowKey {
    RowKey::new(0, Table::Slip)
}
