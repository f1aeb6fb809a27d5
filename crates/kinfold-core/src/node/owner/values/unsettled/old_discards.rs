//! Dismissing the orphans that writes of 0.6.0 only hide (R5).
//!
//! Such a write lists nothing, so an orphan behind it would be a value again once it settled. After
//! the upgrade, a device therefore saves a delete of the key that dismisses the orphan. That delete
//! descends from no other write of the key, so it replaces nothing else, and every put survives it.

use crate::journal::{Cut, Journal, Place, Starter};
use crate::limits::DELETE_BYTES_MAX;
use crate::node::Owner;
use crate::node::owner::values::body::{DISMISSED_MAX, Mutation, Value};
use crate::node::owner::values::writes::Write;
use crate::roster::Device;
use crate::{Error, Key, Lane, LogId, Result, SaveState, Scope};

impl Owner<'_> {
    /// Does it once. An orphan that comes later is one that nobody can have discarded here.
    pub(in crate::node::owner) fn dismiss_old_discards(
        &mut self,
        journal: &mut Journal,
        device: &Device,
    ) -> Result<()> {
        if !self.home.keeper.record(journal.id)?.device.has_old_discards
            || self.check_room(journal, DELETE_BYTES_MAX as u64, 0).is_err()
            || !journal.has_room_for_branch(&mut self.home.rows, device.number, Starter::Here)?
            || self.writer(journal).is_err()
            || !self.sees_newer_writes(journal)?
        {
            return Ok(());
        }
        match self.dismiss_hidden(journal) {
            Ok(()) => self.home.keeper.record_mut(journal.id)?.device.has_old_discards = false,
            Err(error @ Error::Disk(_)) => return Err(error),
            // A later wake does the rest.
            Err(_) => {}
        }
        self.seal(journal)
    }

    fn dismiss_hidden(&mut self, journal: &mut Journal) -> Result<()> {
        let mut has_stream = false;
        for (branch, seqs) in self.orphaned_facts(journal)? {
            for place in seqs.map(|seq| Place { branch, seq }) {
                let Some(key) = self.key_at(journal, place)? else { continue };
                let hidden = self.hidden_orphans(journal, &key)?;
                // One delete for each key, or the second would replace the first.
                if hidden.first().is_none_or(|first| first.place != place) {
                    continue;
                }
                if !std::mem::replace(&mut has_stream, true) {
                    self.seal(journal)?;
                    self.home.keeper.record_mut(journal.id)?.device.take_unused_stream();
                }
                let logs = hidden.iter().map(|it| (it.head(journal).log, it.place.seq));
                let logs = logs.take(DISMISSED_MAX).collect();
                let plain =
                    Mutation::encode(&key, Value::Deleted, self.home.now.wall_s, Some(&logs));
                self.write_fact(journal, Lane::Main, false, &plain, Vec::new(), 0)?;
                self.home.shed_news(journal)?;
            }
        }
        Ok(())
    }

    /// The orphans of `key` that a write with no list hides, and that no list dismisses. Only those of
    /// removed devices count: a phone that has replaced its key may yet settle its saves (R11).
    fn hidden_orphans(&mut self, journal: &Journal, key: &Key) -> Result<Vec<Write>> {
        let (newest, mut hidden) = (self.newest(journal, key)?, Vec::new());
        let (current, _) = self.current(journal, key, newest.clone(), Scope::Latest)?;
        for orphan in newest.clone() {
            let log = orphan.head(journal).log;
            let (mut is_hidden, mut is_open) = (false, true);
            for write in &current {
                is_hidden |= write.hides(journal, &mut self.home.rows, &orphan, newest.len())?;
                is_open &= !write.dismisses(journal, &mut self.home.rows, &orphan)?;
            }
            if is_hidden
                && is_open
                && self.state_at(journal, orphan.place)? == SaveState::Orphaned
                && journal.removal_of(&mut self.home.rows, log.seat)?.is_some()
                && self.has_no_value_in(journal, key, &newest, log)?
            {
                hidden.push(orphan);
            }
        }
        Ok(hidden)
    }

    /// Whether a small, settled write has replaced all that is live of `key` in `log`. A list reaches
    /// those too, and the delete may settle without a pending write, or arrive without a large one.
    fn has_no_value_in(
        &mut self,
        journal: &Journal,
        key: &Key,
        newest: &[Write],
        log: LogId,
    ) -> Result<bool> {
        let (live, mut reached, mut replaced) = (self.live(journal)?, Vec::new(), Cut::default());
        for write in newest {
            let its_log = write.head(journal).log;
            if its_log == log {
                reached.extend(self.write_within(journal, key, write, &live)?);
            } else if its_log.lane == Lane::Main
                && let Some(settled) = self.settled_write(journal, key, write)?
            {
                replaced.join(&journal.closure(&mut self.home.rows, settled.place)?.ancestors);
            }
        }
        Ok(reached.iter().all(|write| replaced.has(write.place)))
    }
}
