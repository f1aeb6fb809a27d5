//! The guardians on whose word a look-up trusts a mailbox. `node/net/vouching.rs` has their side.
//!
//! Their words hold for one *term*, in which the mailbox has surely lost nothing. A store cannot tell a start from
//! a restore, so each of its runs begins a term, as does each loss that it knows of.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::journal::Journal;
use crate::limits::VOUCH_S;
use crate::rows::{RowKey, Rows, Table};
use crate::wire::{Generation, HomeTag, Tag, Vouch, Vouched};
use crate::{Hash, Result, SeatKey};

/// A guardian is asked again once its word is this old.
pub const RENEW_S: u64 = VOUCH_S / 6;

#[derive(Default, Serialize, Deserialize)]
pub struct Vouchers {
    /// Sets the terms of one run apart.
    since: Generation,
    run: u64,
    /// By the start of each guardian's seat key.
    words: BTreeMap<u64, Word>,
    /// The epoch that a commit which drops a key may have ended.
    warned: Option<u64>,
}

#[derive(Serialize, Deserialize)]
struct Word {
    epoch: u64,
    home: HomeTag,
    wall_s: u64,
}

impl Vouchers {
    /// Those of the store's present `run`.
    pub fn load(rows: &mut Rows, run: u64) -> Result<Self> {
        let kept = rows.get::<Self>(&row())?.unwrap_or_default();
        Ok(if kept.run == run { kept } else { Self { since: kept.since, run, ..Self::default() } })
    }

    /// Begins a term. `since` must be new, as the generation after a loss is.
    pub fn dismiss(rows: &mut Rows, since: Generation) -> Result<()> {
        rows.put(&row(), &Self { since, ..Self::default() })
    }

    pub fn term(&self) -> Tag {
        let [a, b, c, d, ..] = Hash::of("kinfold 1 term", &(self.since, self.run)).0;
        [a, b, c, d]
    }

    /// Whether to ask this guardian for its word. `listed` is the home under the relay's list, if it has one.
    pub fn need(&self, guardian: SeatKey, listed: Option<HomeTag>, wall_s: u64) -> bool {
        self.words.get(&name(guardian)).is_none_or(|word| {
            word.wall_s.abs_diff(wall_s) >= RENEW_S || listed.is_some_and(|it| it != word.home)
        })
    }

    pub fn note_vouch(
        mut self,
        (journal, rows): (&Journal, &mut Rows),
        (guardian, Vouch { term, epoch, home }): (SeatKey, Vouch),
        wall_s: u64,
    ) -> Result<()> {
        if term != self.term() {
            return Ok(());
        }
        let guardians = &journal.epoch.circle.guardians;
        self.words.retain(|by, _| guardians.iter().any(|seat| name(seat.key) == *by));
        self.words.insert(name(guardian), Word { epoch, home, wall_s });
        rows.put(&row(), &self)
    }

    pub fn note_warning(self, rows: &mut Rows, epoch: u64) -> Result<()> {
        let warned = Some(epoch);
        if self.warned == warned { Ok(()) } else { rows.put(&row(), &Self { warned, ..self }) }
    }

    /// What to tell a look-up.
    pub fn verdict(&self, journal: &Journal, wall_s: u64) -> Vouched {
        let epoch = &journal.epoch;
        if self.warned >= Some(epoch.number) {
            return Vouched::Warned;
        }
        let guardians = epoch.circle.guardians.iter().filter(|it| !journal.is_revoked(it.key));
        let words = guardians.filter_map(|it| self.words.get(&name(it.key)));
        let holds = |it: &&Word| it.epoch <= epoch.number && it.wall_s.abs_diff(wall_s) < VOUCH_S;
        let homes = Vec::from_iter(words.filter(holds).map(|word| word.home));
        let has_quorum = |home: &_| homes.iter().filter(|it| it == home).count() >= epoch.quorum();
        homes.iter().find(has_quorum).map_or(Vouched::No, |home| Vouched::For(*home))
    }
}

fn name(guardian: SeatKey) -> u64 {
    Hash(guardian.0).short()
}

fn row() -> RowKey {
    RowKey::new(0, Table::Vouchers)
}
