//! What a phone does once an identity has been deleted (R18).
//!
//! A phone that was away still has the data, and refills any relay that has forgotten the journal.
//! So those who know of the end go on telling the mailboxes of it, now and then and for good.

use super::env::record::Record;
use super::{DAY_S, Env, Node};
use crate::journal::Journal;
use crate::{Error, Event, JournalId, Result};

/// A phone tells the mailboxes in each wake of one week, and then rests until a month has passed.
const TELL_FOR_S: u64 = 7 * DAY_S;
const TELL_EVERY_S: u64 = 30 * DAY_S;

impl Node {
    /// A phone's only duties in a journal that has ended, or that its vault knows to have.
    pub(super) fn keep_deleted(&mut self, journal: &mut Journal) -> Result<()> {
        let (id, now_s) = (journal.id, self.env.steady_s());
        if !self.env.vault.record(id)?.is_deleted() {
            self.forget_identity(journal)?;
        }
        // Its data folder has been put back.
        if journal.fact_count() > 0 {
            self.guardian(journal.id).keep_only_commits(journal)?;
        }
        let told_s = self.env.vault.record(id)?.told_of_end_s;
        if self.heard(id).has_fetched
            && told_s.is_some_and(|at_s| now_s.abs_diff(at_s) >= TELL_EVERY_S)
        {
            self.env.vault.record_mut(id)?.begin_telling_of_end(now_s);
        }
        self.net.stirred.insert(id);
        Ok(())
    }

    /// Fails if this phone knows that the identity has been deleted.
    pub(super) fn check_not_deleted(&self, id: JournalId) -> Result<()> {
        if self.env.vault.record(id).is_ok_and(Record::is_deleted) {
            Err(deleted())
        } else {
            Ok(())
        }
    }

    /// Erases its keys, and all that the vault remembers but how to find the mailboxes.
    fn forget_identity(&mut self, journal: &Journal) -> Result<()> {
        let (id, due_s) = (journal.id, self.env.steady_s().wrapping_sub(TELL_EVERY_S));
        let record = self.env.vault.record_mut(id)?;
        record.forget_identity(journal.epoch.identity, journal.root.chain, due_s);
        if self.env.own_journal() == Some(id) {
            self.env.refuse_all("the identity has been deleted");
            (self.state.reader, self.state.indexing) = Default::default();
        }
        // Its own journal notes which ones it holds.
        self.env.due.extend(self.env.own_journal());
        self.env.emit(Event::Deleted(id));
        self.net.review_access(&mut self.env, journal)
    }
}

impl Env {
    /// Whether it is time for this phone to tell the mailboxes that the journal has ended.
    pub(super) fn tells_of_end(&self, record: &Record) -> bool {
        let rests =
            |at_s: u64| (TELL_FOR_S..TELL_EVERY_S).contains(&self.steady_s().abs_diff(at_s));
        record.told_of_end_s.is_some_and(|at_s| !rests(at_s))
    }
}

pub(super) fn deleted() -> Error {
    Error::Refused("that identity has been deleted".into())
}
