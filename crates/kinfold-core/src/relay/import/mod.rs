//! Taking the mailboxes of a stopped relay into a service, whose relays may serve them meanwhile.
//!
//! A journal's first mailbox is copied, and any other is merged as if a guardian had sent it.

mod copying;
mod merging;
mod record;

use serde::Serialize;

pub(super) use self::record::Record;
use super::mailbox::Replica;
use super::objects::want_lacked;
use super::refill::Gaps;
use super::{Mailbox, Mailboxes, forgetting};
use crate::journal::Journal;
use crate::rows::Rows;
use crate::sync::proposed_phones;
use crate::upgrade::hidden_rows;
use crate::wire::Gap;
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
    /// Whether these are from a copy that was made before it last ran.
    pub is_earlier: bool,
    /// Whether the service has had all of them before. It may then have served and dropped one that it lacks now.
    pub was_imported: bool,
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
    /// Some of it is lost, does not follow from what the service holds, or does not fit. Members refill that.
    Incomplete,
    /// It cannot be read. Members refill it.
    Damaged,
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

impl Stopped<'_> {
    fn picked(&self, id: JournalId) -> Vec<&Contact> {
        mailboxes(&id.0, self.relays, Config::default().mailboxes)
    }
}

impl Mailboxes {
    /// Takes one mailbox into a shared store. After [`DiskError::Unavailable`] or a crash, call it again.
    pub fn import(&self, from: &Stopped, id: JournalId, now: Time) -> Result<Imported> {
        let opened = from.mailboxes.opened(id)?;
        let imported = opened.rows.map_err(Error::from).and_then(|store| {
            let mut rows = Rows::new(store);
            hidden_rows::move_in_mailbox(&mut rows)?;
            let journal = Journal::load(&mut rows, id)?;
            let mut gaps =
                Gaps::load(&mut rows, from.mailboxes, (id, opened.version.generation), now)?;
            gaps.end_among(&mut rows, &from.picked(id), now)?;
            Import { service: self, from, journal, rows, gaps, now }.run()
        });
        self.shrink(now)?;
        match imported {
            Err(Error::Disk(DiskError::Damaged(_))) => self.step(id, now, |mailbox, replica| {
                if let Replica { journal, rows, .. } = replica
                    && journal.root.chain > 0
                {
                    let mut gaps = Gaps::load(rows, self, mailbox.as_read()?, now)?;
                    Record::note_stopped((rows, &mut gaps), (from.key, false), now)?;
                }
                copying::drop_unfinished(replica, from.key).map(|_| Imported::Damaged)
            }),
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
                let Record { sources, relays, .. } = Record::load(rows)?;
                Ok(sources.get(&key) == Some(&digest)
                    && self.from.is_earlier == relays.earlier.contains(&key))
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

    /// Notes the import, and the gaps that are left. Says whether the service holds all `heads`, with their bodies.
    fn finish(&self, heads: &[Head]) -> Result<bool> {
        let (&Self { service, from, now, .. }, id) = (self, self.journal.id);
        let picked = from.picked(id);
        // A spare or a former mailbox never had all, and its gaps say nothing of the others.
        let is_picked = picked.iter().any(|relay| relay.key == from.key);

        service.step(id, now, |mailbox, Replica { journal, rows, .. }| {
            if journal.root.chain == 0 {
                return Err(later("the service has forgotten it meanwhile"));
            }
            let is_whole = journal.root.chain >= self.journal.root.chain
                && (journal.epoch.has_ended() || journal.not_held(rows, heads)?.is_empty());
            let mut gaps = Gaps::load(rows, service, mailbox.as_read()?, now)?;
            let mut record = Record::load(rows)?;
            if is_picked && gaps.take_over(rows, &self.gaps)? {
                record.awaits_since = None;
            }
            if is_whole {
                gaps.succeed(rows, &self.gaps, now)?;
            } else {
                gaps.begin(rows, Gap::Missed, now)?;
                record.awaits_since = None;
            }
            for seen in Record::take_stamps(rows, from.key)? {
                if !gaps.accounts_for(rows, seen)? {
                    gaps.lose(rows, Some(seen), now)?;
                }
            }
            if from.is_earlier {
                gaps.begin(rows, Gap::Lost, now)?;
                record.relays.earlier.insert(from.key);
            } else {
                record.relays.earlier.remove(&from.key);
            }
            record.sources.insert(from.key, self.journal.digest());
            record.relays.picked.extend(picked.iter().map(|relay| relay.key));
            let mut awaited = record.relays.picked.union(&record.relays.missed);
            if awaited.all(|key| record.has_all_of(key))
                && let Some(since) = record.awaits_since.take()
            {
                gaps.end_missed(rows, since)?;
            }
            let lacks_bodies = want_lacked(journal, rows)?;
            record.save(rows).map(|()| is_whole && !lacks_bodies)
        })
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

fn no_room() -> Error {
    let why = "the service is too full for this relay's mailboxes: raise `total_bytes_max`, and import again";
    Error::Refused(why.into())
}
