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
//! | `lapse.rs` | Agreeing to forget a mailbox that nobody uses |
//! | `age.rs` | What one relay notes beside the slip: since when it knows of a gap |

mod age;
mod breaks;
mod counts;
mod gaps;
mod lapse;
#[cfg(test)]
mod tests;

use serde::{Deserialize, Serialize};

pub(super) use self::age::is_recent;
use self::breaks::Breaks;
pub(super) use self::breaks::Spell;
pub(super) use self::counts::{Author, Counts};
use self::gaps::Filling;
pub(super) use self::gaps::Openings;
use self::lapse::Lapse;
use super::absence::Placing;
use super::bans::{BanNumber, BanOrder};
use super::objects::Spot;
use crate::ids::{decode, encode};
use crate::rows::{RowKey, Rows, Table};
use crate::wire::{DeviceUse, Digest, Gap, Stamp};
use crate::{Hash, Pass, Result};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Slip {
    pub gaps: Filling,
    pub breaks: Breaks,
    /// Unless no device is known to have asked since the goods last lapsed.
    pub device: Option<DeviceUse>,
    /// The newest list that any of the three has taken into account.
    pub listed: Option<Listed>,
    /// The operator's pass, with which the mailbox was founded. Or the service's own, if a twin's list admits the journal.
    pub pass: Option<Pass>,
    /// Each [order](Self::obey) raises it. It is odd while the journal is banned.
    bans: BanNumber,
    /// How often all its facts have had to go.
    fresh_starts: u64,
    /// How often pending facts have been set aside since nobody has their bodies, and the first body of the last.
    set_aside: (u64, Spot),
    /// Only a relay of the first revision sets or heeds it, for an import.
    vouched: u8,
    /// It is left out until it first changes, so that a twin of the first revision reads the slip, and has the same digest.
    #[serde(skip_serializing_if = "Lapse::is_untouched", deserialize_with = "Lapse::read_if_any")]
    pub lapse: Lapse,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Listed {
    pub placing: Placing,
    /// That list gives the journal to other relays.
    pub has_moved: bool,
}

/// Goods that must go.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum RuledOut {
    All,
    Facts,
    /// The pending facts whose bodies lie in an object, from here on.
    Bodies(Spot),
    /// All, if they have this digest. Any others have been used since, or are from an old disk.
    Lapsed(Digest),
}

impl Slip {
    pub fn load(rows: &mut Rows) -> Result<Self> {
        Ok(rows.get(&row())?.unwrap_or_default())
    }

    /// Its row as it is stored and sent, or nothing if it has none.
    pub fn bytes(rows: &mut Rows) -> Result<Vec<u8>> {
        Ok(rows.bytes(&row())?.unwrap_or_default())
    }

    pub fn save(&self, rows: &mut Rows) -> Result<()> {
        rows.put(&row(), self)
    }

    /// Takes in all that `other` knows. The mailbox must hold all the goods that the other held with that slip.
    pub fn merge(&mut self, other: Self) {
        self.gaps.merge(other.gaps);
        self.breaks.merge(other.breaks);
        let devices = [(self.lapse, self.device), (other.lapse, other.device)];
        self.lapse.merge(other.lapse);
        let current = devices.into_iter().filter(|it| it.0.last_done() == self.lapse.last_done());
        self.device = current.filter_map(|(_, device)| device).min();
        self.listed = self.listed.take().max(other.listed);
        self.pass = self.pass.into_iter().chain(other.pass).max_by_key(encode);
        self.bans = self.bans.max(other.bans);
        self.fresh_starts = self.fresh_starts.max(other.fresh_starts);
        self.set_aside = self.set_aside.max(other.set_aside);
        self.vouched |= other.vouched;
    }

    /// What the operator may give a mailbox that has the slip `ours`. It may be of a service that has counted on its
    /// own, so it must neither drop newer facts nor lift a ban.
    pub fn given_to(mut self, ours: &Self) -> Self {
        self.fresh_starts = self.fresh_starts.min(ours.fresh_starts);
        self.set_aside = self.set_aside.min(ours.set_aside);
        if ours.is_banned() {
            self.bans = ours.bans;
        }
        self.with_lapse_of(ours)
    }

    /// Has it speak of the goods that a mailbox with the slip `ours` has now.
    pub fn with_lapse_of(self, ours: &Self) -> Self {
        Self { lapse: ours.lapse, ..self }
    }

    /// That of a mailbox whose genesis a phone has just given.
    pub fn of_founding(
        device: Option<DeviceUse>,
        listed: Option<Listed>,
        pass: Option<Pass>,
    ) -> Self {
        Self { device, listed, pass, ..Self::default() }
    }

    pub fn bans(&self) -> BanNumber {
        self.bans
    }

    pub fn is_banned(&self) -> bool {
        self.bans % 2 == 1
    }

    /// The gap stays open until members have filled the mailbox again, after the ban is lifted.
    pub fn ban(&mut self, author: Author) {
        if !self.is_banned() {
            self.bans += 1;
            self.gaps.open(Gap::Lost, author);
        }
    }

    /// It opens a gap too, since a ban that only a relay's copy has kept may have none.
    pub fn lift_ban(&mut self, author: Author) {
        if self.is_banned() {
            self.bans = self.bans.saturating_add(1);
            self.gaps.open(Gap::Lost, author);
        }
    }

    /// The number is at least the order's time, even if nothing else changes. So it wins over an earlier order that
    /// only a twin has taken.
    pub fn obey(&mut self, BanOrder { is_banned, given_ms }: BanOrder, author: Author) {
        if is_banned {
            self.ban(author)
        } else {
            self.lift_ban(author)
        }
        let least = given_ms.min(crate::limits::BAN_ORDER_MS_MAX) << 1 | u64::from(is_banned);
        self.bans = self.bans.max(least.into());
    }

    /// Takes a higher number from a relay's copy. With no goods to drop it opens no gap, since twins may have lifted that ban.
    pub fn recall_bans(&mut self, number: BanNumber, has_goods: bool, author: Author) {
        self.bans = self.bans.max(number);
        if self.is_banned() && has_goods {
            self.gaps.open(Gap::Lost, author);
        }
    }

    pub fn start_afresh(&mut self, author: Author) {
        self.fresh_starts = self.fresh_starts.saturating_add(1);
        self.gaps.open(Gap::Lost, author);
    }

    pub fn set_aside(&mut self, first: Spot, author: Author) {
        self.set_aside = (self.set_aside.0.saturating_add(1), first);
        self.gaps.open(Gap::Lost, author);
    }

    /// Notes that the author finds these `goods` idle. If they lapse, the gap keeps an old disk's from counting as current.
    pub fn mark_idle(&mut self, goods: Digest, author: Author) {
        if self.lapse.mark(author.site, goods) {
            self.device = None;
            self.gaps.open(Gap::Lost, author);
        }
    }

    /// What this slip rules out of the goods that were held with an `earlier` one.
    pub fn rules_out(&self, earlier: &Self) -> Option<RuledOut> {
        if self.is_banned() {
            return Some(RuledOut::All);
        }
        if self.fresh_starts > earlier.fresh_starts {
            return Some(RuledOut::Facts);
        }
        if self.set_aside > earlier.set_aside {
            return Some(RuledOut::Bodies(self.set_aside.1));
        }
        self.lapse.lapsed_since(earlier.lapse).map(RuledOut::Lapsed)
    }

    /// Drops the rows of a mailbox that belong neither to its journal nor to its slip.
    pub fn drop_rows_beside(rows: &mut Rows) -> Result<()> {
        rows.delete_range(&RowKey::journal(0), &row())?;
        rows.delete_range(&row().end(), &RowKey::journal(1))
    }

    /// The same for a damaged mailbox. A twin must not take its gaps for filled by what is left.
    pub fn salvage(rows: &mut Rows) -> Result<()> {
        Self::drop_rows_beside(rows)?;
        match rows.bytes(&row())?.and_then(|bytes| decode::<Self>(&bytes)) {
            Some(slip) => slip.ahead_of_goods().save(rows),
            None => rows.delete(&row()),
        }
    }

    /// The part that must be merged before any goods that come with it. The rest says that the mailbox has been
    /// filled, which is true only once all those goods are in.
    pub fn ahead_of_goods(&self) -> Self {
        Self { gaps: self.gaps.unfilled(), vouched: 0, ..self.clone() }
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
