//! Reading the owner's data.

use std::collections::BTreeSet;

use super::body::{Mutation, Value};
use super::index::RESERVED;
use super::parked::ParkedKeys;
use super::torn::Extent;
use super::writes::{Keys, Write};
use crate::journal::{Cut, Journal, Place};
use crate::limits::LISTED_VERSIONS_MAX;
use crate::node::Owner;
use crate::node::owner::values::reader::KeyCheck;
use crate::rows::{Rows, Table};
use crate::{Busy, Entry, Error, Head, Key, Phase, Result, Scope, Version};

/// A way through the keys that have held writes, may have parked orphans, or have had a value set aside.
struct ShownKeys<'a> {
    held: Keys<'a>,
    parked: Option<ParkedKeys<'a>>,
    aside: BTreeSet<Key>,
    /// Whether each of the three is at the key that it returned last.
    is_at: [bool; 3],
}

impl ShownKeys<'_> {
    fn key(&mut self, owner: &mut Owner, journal: &Journal) -> Result<Option<Key>> {
        let parked =
            self.parked.as_mut().map(|keys| keys.key(owner, journal)).transpose()?.flatten();
        let keys = [self.held.key(&mut owner.env.rows)?, parked, self.aside.first().cloned()];
        let first = keys.iter().flatten().min();
        self.is_at = keys.each_ref().map(|key| key.as_ref() == first);
        Ok(keys.into_iter().flatten().min())
    }

    fn newest(&mut self, rows: &mut Rows) -> Result<Vec<Write>> {
        if self.is_at[0] { self.held.newest(rows) } else { Ok(Vec::new()) }
    }

    fn skip(&mut self) {
        if self.is_at[0] {
            self.held.skip();
        }
        self.parked.iter_mut().filter(|_| self.is_at[1]).for_each(ParkedKeys::skip);
        if self.is_at[2] {
            self.aside.pop_first();
        }
    }
}

impl Owner<'_> {
    /// Fails unless this device may show its data, and binds the view that it is about to show.
    pub(in crate::node) fn check_readable(&mut self, journal: &mut Journal) -> Result<()> {
        self.check_readable_to(journal, Extent::All)
    }

    /// The same for a read of that `extent`.
    pub(in crate::node) fn check_readable_to(
        &mut self,
        journal: &mut Journal,
        extent: Extent,
    ) -> Result<()> {
        let (phase, record) = (
            self.env.phase(journal, self.heard.is_turned_away)?,
            self.env.vault.record(journal.id)?,
        );
        let readable =
            matches!(phase, Phase::Draft | Phase::Active | Phase::Halted | Phase::Removed);
        // Only a seat that a request has brought after all must wait for its base.
        let has_data = record.has_its_data()
            || (phase == Phase::Removed && record.has_been_ready() && !record.is_behind());
        if !readable || !has_data || record.is_stale() {
            let is_ready = record.has_its_data();
            self.reader(journal).has_refused |= is_ready;
            return Err(self.env.inactive(journal, phase, self.heard.is_metered)?);
        }
        self.open_all(journal)?;
        // Facts that wait for their key only leave it as far back as one that has not fetched them.
        if !self.confirm_index_whole(journal)? {
            self.reader(journal).has_refused = true;
            let why = "this phone was removed before it had the keys to some saves, so it can give \
                       its data only as stale";
            return Err(match phase {
                Phase::Removed => Error::Refused(why.into()),
                _ => Error::Busy(Busy::Keys),
            });
        }
        // A removed phone gets nothing more, and must be able to give what it has.
        if phase != Phase::Removed && self.is_torn(journal, extent)? {
            self.reader(journal).has_refused = true;
            return Err(Error::Busy(Busy::CatchingUp));
        }
        if self.reader(journal).orphaned.is_none() {
            self.note_orphaned(journal)?;
        }
        self.env.bind_view(journal)
    }

    /// Brings the keys and the index as far as they can come, ahead of a read. That goes for pending
    /// facts too, since a save that follows the read would replace them.
    pub(in crate::node::owner) fn open_all(&mut self, journal: &mut Journal) -> Result<()> {
        self.index_waiting(journal)?;
        if self.reader(journal).key_check == KeyCheck::Due
            || !self.reader(journal).has_all_shown
            || journal.branches().any(|(tip, _)| !journal.root.local.indexed.has(tip))
        {
            self.gather_keys(journal)?;
            self.index(journal)?;
        }
        Ok(())
    }

    /// Tells the app when reads that were refused work again, also those of values that stay the same.
    pub(in crate::node::owner) fn tell_if_readable(&mut self, journal: &mut Journal) -> Result<()> {
        if !self.reader(journal).has_refused {
            return Ok(());
        }
        match self.check_readable(journal) {
            Ok(()) => {
                self.reader(journal).has_refused = false;
                self.env.emit(crate::Event::Changed(None));
                Ok(())
            }
            Err(error @ Error::Disk(_)) => Err(error),
            Err(_) => Ok(()),
        }
    }

    /// Whether the index has been whole at some time since it was made, or the data folder put back.
    fn confirm_index_whole(&mut self, journal: &Journal) -> Result<bool> {
        let row = journal.key(Table::IndexShown);
        if !self.reader(journal).has_all_shown {
            if self.env.rows.get::<()>(&row)?.is_none() {
                // It has shown nothing from an epoch whose commit it lacks, or it would be behind.
                if !self.can_show(journal, &journal.root.settled)? {
                    return Ok(false);
                }
                match self.env.is_disk_full() {
                    true => self.env.rows.with_next_commit(|rows| rows.put(&row, &()))?,
                    false => self.env.rows.put(&row, &())?,
                }
            }
            self.reader(journal).has_all_shown = true;
        }
        Ok(true)
    }

    /// Has reads wait for a whole index, since this one may lack what they have shown.
    pub(in crate::node) fn doubt_index(&mut self, journal: &Journal) -> Result<()> {
        self.reader(journal).has_all_shown = false;
        self.env.rows.delete(&journal.key(Table::IndexShown))
    }

    pub(in crate::node) fn contexts_in(
        &mut self,
        journal: &mut Journal,
        scope: Scope,
    ) -> Result<Vec<String>> {
        let (mut from, mut contexts) = (String::new(), Vec::new());
        while let Some(Key { context, .. }) =
            self.shown_keys(journal, &from, "", scope, 1)?.key(self, journal)?
        {
            from = format!("{context}\0");
            if !context.starts_with(RESERVED)
                && !self.entries(journal, &context, "", None, 1, scope)?.is_empty()
            {
                contexts.push(context);
            }
        }
        Ok(contexts)
    }

    pub(in crate::node) fn entries(
        &mut self,
        journal: &Journal,
        context: &str,
        prefix: &str,
        after: Option<&str>,
        count: usize,
        scope: Scope,
    ) -> Result<Vec<Entry>> {
        let after = after.filter(|after| *after >= prefix);
        let mut keys = self.shown_keys(
            journal,
            context,
            after.unwrap_or(prefix),
            scope,
            count.saturating_add(1),
        )?;
        let mut entries = Vec::new();
        while entries.len() < count
            && let Some(key) = keys.key(self, journal)?
            && key.context == context
            && key.name.starts_with(prefix)
        {
            if after == Some(&key.name) {
                keys.skip();
                continue;
            }
            self.check_not_torn(journal, &key)?;
            let newest = keys.newest(&mut self.env.rows)?;
            let entry = self.entry(journal, key, newest, scope)?;
            entries.extend((!entry.versions.is_empty()).then_some(entry));
            keys.skip();
        }
        Ok(entries)
    }

    /// Up to `count` keys of all contexts that come after `after`, each with the preferred value that it
    /// had when `cut` was all that this phone held.
    pub(in crate::node) fn values_within(
        &mut self,
        journal: &Journal,
        cut: &Cut,
        after: Option<&Key>,
        count: usize,
    ) -> Result<Vec<(Key, Version)>> {
        let (from, mut values) = (after.cloned().unwrap_or_default(), Vec::new());
        let mut keys = self.shown_keys(journal, &from.context, &from.name, Scope::Latest, count)?;
        while values.len() < count
            && let Some(key) = keys.key(self, journal)?
        {
            if key != from && !key.context.starts_with(RESERVED) {
                let mut writes = Vec::new();
                for newest in keys.newest(&mut self.env.rows)? {
                    writes.extend(self.write_within(journal, &key, &newest, cut)?);
                }
                let versions = self.reduce(journal, &key, writes, Scope::Latest, 0)?;
                values.extend(versions.into_iter().next().map(|version| (key, version)));
            }
            keys.skip();
        }
        Ok(values)
    }

    /// What a listing shows of `key`, whose last write in each branch is among `newest`.
    pub(super) fn entry(
        &mut self,
        journal: &Journal,
        key: Key,
        newest: Vec<Write>,
        scope: Scope,
    ) -> Result<Entry> {
        let mut versions = self.reduce(journal, &key, newest, scope, LISTED_VERSIONS_MAX + 1)?;
        let more = scope == Scope::History && versions.len() > LISTED_VERSIONS_MAX;
        versions.truncate(versions.len() - usize::from(more));
        Ok(Entry { key, versions, more })
    }

    /// It is whole for the first `count` keys that have a value.
    fn shown_keys<'a>(
        &mut self,
        journal: &'a Journal,
        context: &str,
        name: &str,
        scope: Scope,
        count: usize,
    ) -> Result<ShownKeys<'a>> {
        let aside = match scope == Scope::History {
            true => self.keys_set_aside(journal, &Key::new(context, name), count)?,
            false => BTreeSet::new(),
        };
        let has_orphans = matches!(scope, Scope::Latest | Scope::History);
        let parked = has_orphans.then(|| self.keys_with_parked_orphans(journal, context, name));
        let (held, parked) = (Keys::at(journal, context, name), parked.transpose()?.flatten());
        Ok(ShownKeys { held, parked, aside, is_at: [true; 3] })
    }

    pub(in crate::node) fn value(
        &mut self,
        journal: &Journal,
        version: &Version,
    ) -> Result<Vec<u8>> {
        let mut value =
            Vec::with_capacity(version.bytes.min(crate::limits::VALUE_BYTES_MAX) as usize);
        for index in 0.. {
            let more = (value.len() as u64) < version.bytes;
            match more.then(|| self.chunk(journal, &version.save, index)).transpose()?.flatten() {
                Some(chunk) => value.extend(chunk),
                None => break,
            }
        }
        Ok(value)
    }

    pub(in crate::node) fn chunk(
        &mut self,
        journal: &Journal,
        save: &Head,
        index: u64,
    ) -> Result<Option<Vec<u8>>> {
        let (place, plain) = self.open_save(journal, save)?;
        match Mutation::decode(&plain).ok_or_else(gone)?.value {
            Value::Deleted => Err(gone()),
            Value::Whole(bytes) => Ok((index == 0 && !bytes.is_empty()).then(|| bytes.to_vec())),
            Value::Chunks { spans, .. } => {
                let mut seqs = spans.iter().flat_map(|span| span.first..span.end());
                let Some(seq) = seqs.nth(index as usize) else { return Ok(None) };
                let chunk = match place {
                    Some(place) => {
                        self.plaintext(journal, journal.below(place, seq).ok_or_else(gone)?)?
                    }
                    None => self.parked_chunk(journal, (*save, &spans), seq)?,
                };
                chunk.map(Some).ok_or_else(gone)
            }
        }
    }

    /// The place of `save`, unless it is parked, and its plaintext.
    pub(in crate::node::owner) fn open_save(
        &mut self,
        journal: &Journal,
        save: &Head,
    ) -> Result<(Option<Place>, Vec<u8>)> {
        let place = self.find_save(journal, save)?;
        let plain = match place {
            Some(place) => self.plaintext(journal, place)?,
            None => self.parked_plaintext(journal, save)?,
        };
        Ok((place, plain.ok_or_else(gone)?))
    }
}

pub(in crate::node::owner) fn gone() -> Error {
    Error::NotFound("this phone no longer holds that value".into())
}
