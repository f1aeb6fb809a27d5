//! What a mailbox of a service knows of the old relays: whose mail it has, and whose it may lack.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::clock::Clock;
use crate::relay::refill::Gaps;
use crate::rows::{RowKey, Rows, Table};
use crate::wire::{Digest, Gap, Generation, Stamp};
use crate::{PeerKey, Result, Time};

/// A stamp of any further generation counts as a loss at once.
const KEPT_STAMPS_MAX: usize = 32;

/// The latest version of each generation that phones have brought under each relay's key.
type KeptStamps = BTreeMap<(PeerKey, Generation), u64>;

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

    /// Keeps a stamp that only the import of the relay with `key` can judge, and says whether it has. The gap
    /// that awaits that import stands for any loss until then.
    pub fn keep_for_import(
        (rows, gaps): (&mut Rows, &mut Gaps),
        key: PeerKey,
        Stamp { generation, version }: Stamp,
    ) -> Result<bool> {
        let record = Self::load(rows)?;
        let mut kept = rows.get::<KeptStamps>(&stamps_row())?.unwrap_or_default();
        let is_awaited = record.awaits_since.is_some_and(|it| gaps.missed_since() == Some(it))
            && (record.relays.missed.contains(&key) && !record.has_all_of(&key));
        match kept.get(&(key, generation)) {
            Some(latest) if *latest >= version => return Ok(true),
            Some(_) => {}
            None if is_awaited && kept.len() < KEPT_STAMPS_MAX => gaps.dismiss_witnesses(rows)?,
            None => return Ok(false),
        }
        kept.insert((key, generation), version);
        rows.put(&stamps_row(), &kept).map(|()| true)
    }

    /// Takes out the stamps that were kept for the import of the relay with `key`.
    pub fn take_stamps(rows: &mut Rows, key: PeerKey) -> Result<Vec<Stamp>> {
        let Some(mut kept) = rows.get::<KeptStamps>(&stamps_row())? else { return Ok(Vec::new()) };
        let stamps = kept.extract_if(.., |(of, _), _| *of == key);
        let stamps =
            stamps.map(|((_, generation), version)| Stamp { generation, version }).collect();
        rows.put(&stamps_row(), &kept).map(|()| stamps)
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

fn stamps_row() -> RowKey {
    row().next().next()
}
