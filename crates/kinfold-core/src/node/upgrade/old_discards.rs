//! Dismissing the orphans that writes of 0.6.0 only hide (R5).
//!
//! Such a write lists nothing, so an orphan behind it would be a value again once it settled. After
//! the upgrade, a device therefore saves a delete of the key that dismisses the orphan. That delete
//! descends from no other write of the key, so it replaces nothing else, and every put survives it.
//! It speaks for the old write, and counts only in a view that has that. Otherwise a key could be left
//! with no value, since the orphan replaces the one before it.

use crate::journal::{Cut, Journal, Place, Starter};
use crate::limits::{DELETE_BYTES_MAX, DISMISSED_MAX};
use crate::node::Owner;
use crate::node::env::stretches::{Stretch, Which};
use crate::node::owner::values::body::{Mutation, Value};
use crate::node::owner::values::writes::Write;
use crate::roster::Device;
use crate::rows::Rows;
use crate::{Error, Key, Lane, Result, SaveState, Scope};

impl Owner<'_> {
    /// Does it once. An orphan that comes later is one that nobody can have discarded here.
    pub(in crate::node) fn dismiss_old_discards(
        &mut self,
        journal: &mut Journal,
        device: &Device,
    ) -> Result<()> {
        if !self.env.vault.record(journal.id)?.device.has_old_discards
            || self.check_room(journal, DELETE_BYTES_MAX as u64, 0).is_err()
            || !journal.has_room_for_branch(&mut self.env.rows, device.number, Starter::Here)?
            || self.writer(journal).is_err()
            || !self.sees_newer_writes(journal)?
        {
            return Ok(());
        }
        match self.dismiss_hidden(journal) {
            Ok(()) => self.env.vault.device_mut(journal.id)?.dismiss_old_discards(),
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
                if hidden.first().is_none_or(|(first, _)| *first != place) {
                    continue;
                }
                if !std::mem::replace(&mut has_stream, true) {
                    self.seal(journal)?;
                    self.env.vault.device_mut(journal.id)?.take_unused_stream();
                }
                let list = hidden.iter().map(|(_, it)| *it).take(DISMISSED_MAX).collect();
                let imprint = self.env.imprint(self.env.now.wall_s);
                let plain = Mutation::encode(&key, Value::Deleted, imprint, Some(&list));
                self.write_fact(journal, Lane::Main, false, &plain, Vec::new(), 0)?;
                self.env.shed_news(journal)?;
            }
        }
        Ok(())
    }

    /// The orphans of `key` that a write with no list hides, and that no list dismisses. Only those of
    /// removed devices count: a phone that has replaced its key may yet settle its saves (R11).
    fn hidden_orphans(&mut self, journal: &Journal, key: &Key) -> Result<Vec<(Place, Stretch)>> {
        let (newest, live, mut hidden) =
            (self.newest(journal, key)?, self.live(journal)?, Vec::new());
        let (current, _) = self.current(journal, key, newest.clone(), Scope::Latest)?;
        for orphan in &newest {
            let (named, rows) = (orphan.stretch(journal), &mut self.env.rows);
            let (mut edits, mut is_open) = (Vec::new(), true);
            for write in &current {
                edits.extend(write.hides(journal, rows, orphan, newest.len())?.then_some(write));
                is_open &= !write.dismisses(journal, rows, &named)?
                    && !write.dismisses_within(journal, rows, &named, &live)?;
            }
            if let Some(edit) = edits.iter().max_by_key(|it| journal.root.settled.has(it.place))
                && is_open
                && self.state_at(journal, orphan.place)? == SaveState::Orphaned
                && journal.removal_of(&mut self.env.rows, named.log.seat)?.is_some()
            {
                let (first, which) =
                    (live.get(orphan.place.branch) + 1, Which::Behind(edit.head(journal)));
                hidden.push((orphan.place, Stretch { first, which, ..named }));
            }
        }
        Ok(hidden)
    }
}

impl Write {
    /// Whether it dismisses `other` on behalf of a write of 0.6.0 that is in `view`.
    pub fn dismisses_within(
        &self,
        journal: &Journal,
        rows: &mut Rows,
        other: &Stretch,
        view: &Cut,
    ) -> Result<bool> {
        for listed in self.dismissed.iter().flatten() {
            if let Which::Behind(edit) = listed.which
                && (Stretch { which: Which::Bare, ..*listed }).covers(other)
                && journal.find(rows, &edit)?.is_some_and(|place| view.has(place))
            {
                return self.follows_end_of_log(journal, rows, other.log);
            }
        }
        Ok(false)
    }
}
