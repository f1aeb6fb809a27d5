//! Keeping an orphan, together with its batch (R5).
//!
//! A later orphan that has replaced a part of that batch may be a thief's. So it is kept only if the owner has
//! chosen it too, and until she has decided on it, the batch cannot be kept.

use std::collections::{BTreeMap, BTreeSet};

use super::repeating::Repeated;
use crate::journal::Journal;
use crate::node::Owner;
use crate::node::owner::values::write::Lost;
use crate::{Error, Head, Key, Lane, Orphan, Result, Scope};

impl Owner<'_> {
    /// Keeps `orphan` and what it needs, if the keys outside its own run are all `chosen`. Returns each new save.
    pub(in crate::node) fn keep(
        &mut self,
        journal: &mut Journal,
        orphan: &Orphan,
        is_chosen: impl Fn(&Key) -> bool,
    ) -> Result<BTreeMap<Key, Head>> {
        let tied = self.tie(journal, (&orphan.key, orphan.save), |owner, key| {
            let mut orphans = owner.orphans_of(journal, key)?.into_iter();
            Ok(orphans.find(|it| it.device == orphan.device).map(|it| it.save))
        })?;
        let ahead = tied.groups.iter().rev().skip(1).flat_map(|it| it.words());
        if ahead.filter(|it| tied.words.contains_key(it)).any(|it| !is_chosen(it)) {
            return Err(Error::Conflict);
        }
        // The value that it ends would have no name, if its new one has been discarded or lost.
        for (key, bytes) in tied.new_names.iter().filter(|it| !tied.words.contains_key(&it.0)) {
            let (newest, live, mut is_kept) =
                (self.newest(journal, key)?, self.live(journal)?, false);
            self.visit_history(journal, key, newest, |it| {
                is_kept |= live.has(it.place) && it.bytes == Some(*bytes);
            })?;
            if !is_kept {
                return Err(Error::Conflict);
            }
        }
        let mut repeated = Repeated::default();
        // An app may have renamed a value by a put and a delete of their own.
        if orphan.bytes.is_none()
            && tied.words.values().all(|it| it.save == orphan.save && !it.vacates)
            && self.has_pending_bulk(journal)
        {
            let save = self.delete_behind(journal, &orphan.key, Lane::Bulk)?;
            repeated.saves.insert(orphan.key.clone(), save);
        } else {
            repeated = self.repeat(journal, &tied, Lost::Keep, &mut BTreeSet::new())?;
        }
        for (key, save) in &repeated.saves {
            self.end_doubts(journal, key, Some(*save))?;
        }
        repeated.refusal.map_or(Ok(repeated.saves), Err)
    }

    /// The orphans of `key`, the latest first. Those that a successor has set aside come last.
    pub(in crate::node) fn orphans_of(
        &mut self,
        journal: &Journal,
        key: &Key,
    ) -> Result<Vec<Orphan>> {
        Ok([self.split_orphans(journal, key)?.1, self.doubted_of(journal, key)?].concat())
    }

    /// The save by which this device has kept `orphan` together with another, if its key still has that.
    pub(in crate::node) fn kept_along(
        &mut self,
        journal: &Journal,
        orphan: &Orphan,
    ) -> Result<Option<Head>> {
        let (seat, newest) = (self.writer(journal)?.number, self.newest(journal, &orphan.key)?);
        let mut current = self.current(journal, &orphan.key, newest, Scope::Latest)?.0;
        current.retain(|it| (it.is_of_batch() || it.vacates()) && it.bytes == orphan.bytes);
        let Some(save) = current.iter().map(|it| it.head(journal)).find(|it| it.log.seat == seat)
        else {
            return Ok(None);
        };
        for index in (0..).take_while(|_| orphan.bytes.is_some()) {
            match (self.chunk(journal, &save, index)?, self.chunk(journal, &orphan.save, index)) {
                (None, Ok(None)) => break,
                (_, Err(error @ Error::Disk(_))) => return Err(error),
                (ours, Ok(its)) if ours == its => {}
                _ => return Ok(None),
            }
        }
        Ok(Some(save))
    }
}
