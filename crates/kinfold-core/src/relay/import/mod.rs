//! Taking the mailboxes of a stopped relay into a service, whose relays may serve them meanwhile.
//!
//! A journal's first mailbox is copied, and any other is merged as if a guardian had sent it.

mod copying;
mod merging;

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::mailbox::Replica;
use super::refill::Gaps;
use super::{Mailbox, Mailboxes, forgetting};
use crate::clock::Clock;
use crate::journal::Journal;
use crate::node::upgrade::hidden_rows;
use crate::rows::{RowKey, Rows, Table};
use crate::sync::proposed_phones;
use crate::wire::{Digest, Gap};
use crate::{Config, Contact, DiskError, Error, Head, JournalId, PeerKey, Result, Time, mailboxes};

/// How often one step is tried, while phones win the swaps.
const TRIES: usize = 16;

/// A stopped relay.
pub struct Stopped<'a> {
    /// They are only read.
    pub mailboxes: &'a Mailboxes,
    /// Its key.
    pub key: PeerKey,
    /// All relays among which phones have picked each journal's two.
    pub relays: &'a [Contact],
}

/// What has become of one of its mailboxes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Imported {
    /// The service has its rows.
    Copied,
    /// The service had the journal, and now has all of this mailbox too.
    Merged,
    /// An earlier run has taken it.
    Known,
    /// Some of it does not follow from what the service holds, or does not fit. Members refill that.
    Incomplete,
    /// It cannot be read. Members refill it.
    Damaged,
}

/// What a mailbox keeps of its imports.
#[derive(Default, Serialize, Deserialize)]
struct Record {
    /// What each relay held.
    sources: BTreeMap<PeerKey, Digest>,
    /// When a gap began that stands only for the mailboxes that are still to come.
    awaits_since: Option<Clock>,
}

/// One mailbox on its way. Changes to `rows` are never committed.
struct Import<'a> {
    service: &'a Mailboxes,
    from: &'a Stopped<'a>,
    journal: Journal,
    rows: Rows,
    gaps: Gaps,
    now: Time,
}

impl Mailboxes {
    /// Takes one mailbox into a shared store. After [`DiskError::Unavailable`] or a crash, call it again.
    pub fn import(&self, from: &Stopped, id: JournalId, now: Time) -> Result<Imported> {
        let opened = from.mailboxes.opened(id)?;
        let imported = opened.rows.map_err(Error::from).and_then(|store| {
            let mut rows = Rows::new(store);
            hidden_rows::move_in_mailbox(&mut rows)?;
            let journal = Journal::load(&mut rows, id)?;
            let gaps = Gaps::load(&mut rows, from.mailboxes, (id, opened.version.generation), now)?;
            Import { service: self, from, journal, rows, gaps, now }.run()
        });
        self.shrink(now)?;
        match imported {
            Err(Error::Disk(DiskError::Damaged(_))) => {
                self.step(id, now, |_, it| copying::drop_unfinished(it, from.key))?;
                Ok(Imported::Damaged)
            }
            imported => imported,
        }
    }

    /// Commits `work`, which must do no harm if it is repeated.
    fn step<T>(
        &self,
        id: JournalId,
        now: Time,
        mut work: impl FnMut(&mut Mailbox, &mut Replica) -> Result<T>,
    ) -> Result<T> {
        // An import has one time throughout, so no rest would ever end.
        let mut work = |mailbox: &mut Mailbox, replica: &mut Replica| {
            mailbox.checkout()?.end_streak();
            work(mailbox, replica)
        };
        let mut tries = (0..TRIES).map(|_| self.transact(id, now, &mut work).transpose());
        tries.find_map(|done| done).unwrap_or_else(|| Err(later("its cell takes no commit")))
    }
}

impl Import<'_> {
    fn run(mut self) -> Result<Imported> {
        let (id, key, digest) = (self.journal.id, self.from.key, self.journal.digest());
        let is_known = self.journal.root.chain == 0
            || self.service.step(id, self.now, |_, Replica { rows, .. }| {
                Ok(Record::load(rows)?.sources.get(&key) == Some(&digest))
            })?;
        if is_known {
            return Ok(Imported::Known);
        }
        self.from.mailboxes.bring_all_back(&mut self.journal, &mut self.rows)?;
        let mut heads = self.journal.tips();
        let imported = if self.copy()? {
            Imported::Copied
        } else {
            heads.extend(forgetting::still_forgotten(&self.journal, &mut self.rows)?);
            heads.extend(self.merge()?);
            Imported::Merged
        };
        Ok(if self.finish(&heads)? { imported } else { Imported::Incomplete })
    }

    /// Notes the import, and the gaps that are left. Says whether the service holds all `heads`.
    fn finish(&self, heads: &[Head]) -> Result<bool> {
        let (&Self { service, from, now, .. }, id) = (self, self.journal.id);
        let picked = mailboxes(&id.0, from.relays, Config::default().mailboxes);
        // A spare or a former mailbox never had all, and its gaps say nothing of the others.
        let is_picked = picked.iter().any(|relay| relay.key == from.key);

        service.step(id, now, |mailbox, Replica { journal, rows, .. }| {
            if journal.root.chain == 0 {
                return Err(later("the service has forgotten it meanwhile"));
            }
            let is_whole = journal.root.chain >= self.journal.root.chain
                && (journal.epoch.has_ended() || journal.not_held(rows, heads)?.is_empty());
            let mut record = Record::load(rows)?;
            let mut gaps = Gaps::load(rows, service, mailbox.as_read()?, now)?;
            if is_picked && gaps.take_over(rows, &self.gaps)? {
                record.awaits_since = None;
            }
            if is_whole {
                gaps.succeed(rows, &self.gaps, now)?;
            } else {
                gaps.begin(rows, Gap::Missed, now)?;
                record.awaits_since = None;
            }
            record.sources.insert(from.key, self.journal.digest());
            if picked.iter().all(|relay| record.sources.contains_key(&relay.key))
                && let Some(since) = record.awaits_since.take()
            {
                gaps.end_missed(rows, since)?;
            }
            record.save(rows).map(|()| is_whole)
        })
    }
}

impl Record {
    fn load(rows: &mut Rows) -> Result<Self> {
        Ok(rows.get(&Self::row())?.unwrap_or_default())
    }

    fn save(&self, rows: &mut Rows) -> Result<()> {
        rows.put(&Self::row(), self)
    }

    fn row() -> RowKey {
        RowKey::new(0, Table::Imports)
    }
}

/// What follows any intake. A seat that has ended goes when its phone next asks for its list.
fn settle(mailbox: &Mailbox, journal: &mut Journal, rows: &mut Rows) -> Result<()> {
    journal.compact(rows)?;
    forgetting::take_back_tail(journal, rows)?;
    journal.news.clear();
    let seated = journal.epoch.seats().map(|(_, seat)| seat.phone());
    let named = Vec::from_iter(seated.chain(proposed_phones(journal, rows)?));
    mailbox.seat(rows, named, true)
}

fn later(why: &str) -> Error {
    DiskError::Unavailable(why.into()).into()
}
