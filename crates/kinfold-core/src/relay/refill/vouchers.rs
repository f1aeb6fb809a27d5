//! The guardians on whose word a look-up trusts a mailbox. `node/net/vouching.rs` has their side.
//!
//! Their words hold for one *term*, in which the mailbox has surely lost nothing. A store cannot tell a start from
//! a restore, so each of its runs begins a term, as does each loss that it knows of.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::journal::Journal;
use crate::limits::VOUCH_S;
use crate::relay::Mailboxes;
use crate::rows::{RowKey, Rows, Table};
use crate::wire::{Generation, HomeTag, Tag, Vouch, Vouched};
use crate::{Hash, Result, SeatKey, Time};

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
    given: Clocks,
}

/// The relay's wall clock, and the store's. That of a lone relay's store is its uptime, since no word outlasts a start.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Clocks {
    wall_s: u64,
    store_s: u64,
}

impl Clocks {
    pub fn read(relay: &Mailboxes, now: Time) -> Self {
        let store_ms = relay.depot.clock_ms(now).unwrap_or(now.boot.up_ms);
        Self { wall_s: now.wall_s, store_s: store_ms / 1000 }
    }

    /// Whether both show less than `most_s` since `earlier`. If they disagree, neither is trusted.
    fn are_within(self, most_s: u64, earlier: Self) -> bool {
        let (wall_s, store_s) =
            (self.wall_s.abs_diff(earlier.wall_s), self.store_s.abs_diff(earlier.store_s));
        wall_s.max(store_s) < most_s && wall_s.abs_diff(store_s) < RENEW_S
    }
}

impl Word {
    fn holds(&self, listed: Option<HomeTag>, most_s: u64, now: Clocks) -> bool {
        now.are_within(most_s, self.given) && listed.is_none_or(|it| it == self.home)
    }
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
    pub fn need(&self, guardian: SeatKey, listed: Option<HomeTag>, now: Clocks) -> bool {
        !self.words.get(&name(guardian)).is_some_and(|word| word.holds(listed, RENEW_S, now))
    }

    pub fn note_vouch(
        mut self,
        (journal, rows): (&Journal, &mut Rows),
        (guardian, Vouch { term, epoch, home }): (SeatKey, Vouch),
        given: Clocks,
    ) -> Result<()> {
        if term != self.term() {
            return Ok(());
        }
        let guardians = &journal.epoch.circle.guardians;
        self.words.retain(|by, _| guardians.iter().any(|seat| name(seat.key) == *by));
        self.words.insert(name(guardian), Word { epoch, home, given });
        rows.put(&row(), &self)
    }

    pub fn note_warning(self, rows: &mut Rows, epoch: u64) -> Result<()> {
        let warned = Some(epoch);
        if self.warned == warned { Ok(()) } else { rows.put(&row(), &Self { warned, ..self }) }
    }

    /// What to tell a look-up.
    pub fn verdict(&self, journal: &Journal, listed: Option<HomeTag>, now: Clocks) -> Vouched {
        let epoch = &journal.epoch;
        if self.warned >= Some(epoch.number) {
            return Vouched::Warned;
        }
        let guardians = epoch.circle.guardians.iter().filter(|it| !journal.is_revoked(it.key));
        let words = guardians.filter_map(|it| self.words.get(&name(it.key)));
        let holds = |it: &&Word| it.epoch <= epoch.number && it.holds(listed, VOUCH_S, now);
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
