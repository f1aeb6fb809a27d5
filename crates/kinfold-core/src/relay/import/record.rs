//! What a mailbox of a service knows of the old relays: whose mail it has, and whose it may lack.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::clock::Clock;
use crate::relay::refill::Gaps;
use crate::rows::{RowKey, Rows, Table};
use crate::wire::{Digest, Gap};
use crate::{PeerKey, Result, Time};

#[derive(Default, Serialize, Deserialize)]
pub(in crate::relay) struct Record {
    /// What each relay held.
    pub sources: BTreeMap<PeerKey, Digest>,
    /// When a gap began that stands only for the mailboxes that are still to come.
    pub awaits_since: Option<Clock>,
    /// They have a row of their own, which 0.8.0 neither reads nor writes.
    #[serde(skip)]
    pub relays: OldRelays,
}

#[derive(Default, Serialize, Deserialize)]
pub(in crate::relay) struct OldRelays {
    /// Those that the old list gave the journal.
    pub picked: BTreeSet<PeerKey>,
    /// Those for whose missing mail a gap has begun since they stopped.
    pub missed: BTreeSet<PeerKey>,
    /// Those of which an earlier copy was imported last.
    pub earlier: BTreeSet<PeerKey>,
    /// Those that were imported before the mailbox was founded.
    before_founding: BTreeSet<PeerKey>,
}

impl Record {
    pub fn load(rows: &mut Rows) -> Result<Self> {
        let Some(record) = rows.get(&row())? else { return Ok(Self::default()) };
        Ok(Self { relays: rows.get(&row().next())?.unwrap_or_default(), ..record })
    }

    pub fn save(&self, rows: &mut Rows) -> Result<()> {
        rows.put(&row(), self).and_then(|()| rows.put(&row().next(), &self.relays))
    }

    /// Notes in a mailbox that has just been founded which relays are `imported` by now.
    pub fn found(rows: &mut Rows, imported: BTreeSet<PeerKey>) -> Result<()> {
        if imported.is_empty() {
            return Ok(());
        }
        let relays = OldRelays { before_founding: imported, ..OldRelays::default() };
        Self { relays, ..Self::default() }.save(rows)
    }

    /// Whether no import of the relay with `key` could bring more.
    pub fn has_all_of(&self, key: &PeerKey) -> bool {
        (self.sources.contains_key(key) && !self.relays.earlier.contains(key))
            || self.relays.before_founding.contains(key)
    }

    /// Whether the mail of the relay with `key` is in, or has had its gap. A relay that `is_imported`, and is
    /// known to have been no mailbox of this journal, had none.
    pub fn accounts_for(&self, key: PeerKey, is_imported: bool) -> bool {
        let OldRelays { picked, missed, .. } = &self.relays;
        self.has_all_of(&key)
            || missed.contains(&key)
            || (is_imported && !picked.is_empty() && !picked.contains(&key))
    }

    /// Notes that the relay with `key` has stopped. Guardians who spoke before that knew nothing of its
    /// last saves. Returns whether that has opened a gap.
    pub fn note_stopped(
        (rows, gaps): (&mut Rows, &mut Gaps),
        (key, is_imported): (PeerKey, bool),
        now: Time,
    ) -> Result<bool> {
        let mut record = Self::load(rows)?;
        if record.accounts_for(key, is_imported) {
            return Ok(false);
        }
        let lacks_no_more = gaps.missed_since().is_none_or(|it| Some(it) == record.awaits_since);
        gaps.begin(rows, Gap::Missed, now)?;
        record.awaits_since = lacks_no_more.then(|| Clock::start(now));
        record.relays.missed.insert(key);
        record.save(rows).map(|()| true)
    }

    /// Notes that the mailbox has missed facts which no import need bring.
    pub fn stop_awaiting(rows: &mut Rows) -> Result<()> {
        let mut record = Self::load(rows)?;
        record.awaits_since.take().map_or(Ok(()), |_| record.save(rows))
    }
}

fn row() -> RowKey {
    RowKey::new(0, Table::Imports)
}
