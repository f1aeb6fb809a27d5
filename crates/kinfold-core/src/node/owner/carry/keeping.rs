//! Keeping an orphan, together with its batch (R5).
//!
//! Keeping writes nothing and ends nothing that the owner has not chosen. A later orphan may be a thief's, and a newer
//! value is one that the batch never saw. So a key with either must be chosen too, or be decided first.

use std::collections::{BTreeMap, BTreeSet};

use super::repeating::Repeated;
use super::ties::Tie;
use super::words::Tied;
use crate::journal::Journal;
use crate::node::Owner;
use crate::node::owner::values::write::Lost;
use crate::{Error, Head, Key, Lane, Orphan, Result, Scope};

impl Owner<'_> {
    /// Keeps `orphan` and what it needs, if all that does not go with it is `chosen`. Returns each new save.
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
        let chosen = tied.words.keys().filter(|it| **it == orphan.key || is_chosen(it));
        let chosen = BTreeSet::from_iter(chosen);
        if chosen.len() < tied.words.len() {
            let implied = self.implied(journal, &tied, &chosen)?;
            for (key, word) in tied.words.iter().filter(|it| !chosen.contains(it.0)) {
                if !implied.contains(key) || self.has_unseen(journal, (key, &word.save))? {
                    return Err(Error::Conflict);
                }
            }
        }
        // The value that it ends would have no name, if its new one has been discarded or is lost.
        for (key, bytes) in &tied.new_names {
            if !(tied.words.contains_key(key) || self.has_arrived(journal, &tied, (key, *bytes))?) {
                return Err(Error::Conflict);
            }
        }
        // So would one that it spares, on a device that reads no lists.
        if tied.words.values().any(|it| !it.stranded.is_empty()) && !self.may_list(journal)? {
            return Err(Error::Conflict);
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

    /// The words that go with the `chosen` ones: the writes of their batches, and of earlier ones that they need.
    fn implied<'a>(
        &mut self,
        journal: &Journal,
        tied: &'a Tied,
        chosen: &BTreeSet<&'a Key>,
    ) -> Result<BTreeSet<&'a Key>> {
        let (mut implied, mut batches) = (chosen.clone(), BTreeSet::new());
        let mut open = Vec::from_iter(chosen.iter().copied());
        while let Some(key) = open.pop() {
            for tie in &tied.needs[key] {
                match tie {
                    Tie::Batch(last) if batches.insert(last) => {
                        for member in self.unsettled_of_batch(journal, last)? {
                            if let Some((its, word)) = tied.words.get_key_value(&member.key)
                                && word.save == member.save
                                && implied.insert(its)
                            {
                                open.push(its);
                            }
                        }
                    }
                    // What a successor has set aside names no batch. There a put under a freed name may be a later one.
                    Tie::Word(its) if chosen.contains(key) && !implied.contains(its) => {
                        if let Some(word) = tied.words.get(its)
                            && tied.needs[its].contains(&Tie::Word(key.clone()))
                            && !(word.vacates
                                && self
                                    .orphans_of(journal, its)?
                                    .iter()
                                    .any(|it| it.save == word.save && it.bytes.is_some()))
                        {
                            implied.insert(its);
                        }
                    }
                    _ => {}
                }
            }
        }
        Ok(implied)
    }

    /// Whether repeating the word `save` would end a value or an orphan of `key` that it did not know of.
    fn has_unseen(&mut self, journal: &Journal, (key, save): (&Key, &Head)) -> Result<bool> {
        if self.orphans_of(journal, key)?.iter().any(|it| it.save != *save) {
            return Ok(true);
        }
        let known = match self.ties_set_aside(journal, save)? {
            Some(ties) => ties.known,
            None => self.known_to(journal, (key, save))?,
        };
        let newest = self.newest(journal, key)?;
        let mut values = self.current(journal, key, newest, Scope::Latest)?.0.into_iter();
        Ok(values.any(|it| it.bytes.is_some() && !it.names().any(|name| known.contains(&name))))
    }

    /// Whether a live write of `key` has the value of that length which the `tied` batches had put there.
    fn has_arrived(
        &mut self,
        journal: &Journal,
        tied: &Tied,
        (key, bytes): (&Key, u64),
    ) -> Result<bool> {
        let puts = tied.puts.iter().filter(|it| it.0 == *key && it.1 == bytes);
        let mut puts = Vec::from_iter(puts.map(|it| it.2));
        if puts.is_empty() {
            puts.extend(self.set_aside_of(journal, key)?.iter().map(|it| it.value.save));
        }
        self.has_value_of(journal, (key, bytes), &puts)
    }

    /// Whether a live write of `key` has the value of one of the `puts`, which are of that length.
    pub(super) fn has_value_of(
        &mut self,
        journal: &Journal,
        (key, bytes): (&Key, u64),
        puts: &[Head],
    ) -> Result<bool> {
        let (newest, live, mut saves) =
            (self.newest(journal, key)?, self.live(journal)?, Vec::new());
        self.visit_history(journal, key, newest, |it| {
            saves.extend((live.has(it.place) && it.bytes == Some(bytes)).then(|| it.head(journal)));
        })?;
        for save in &saves {
            for put in puts {
                if self.have_same_value(journal, save, put)? {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }

    /// Whether two puts can be read, and have the same contents.
    pub(super) fn have_same_value(
        &mut self,
        journal: &Journal,
        one: &Head,
        other: &Head,
    ) -> Result<bool> {
        let mut index = 0;
        loop {
            match (self.chunk(journal, one, index), self.chunk(journal, other, index)) {
                (Err(error @ Error::Disk(_)), _) | (_, Err(error @ Error::Disk(_))) => {
                    return Err(error);
                }
                (Ok(None), Ok(None)) => return Ok(true),
                (Ok(one), Ok(other)) if one == other => index += 1,
                _ => return Ok(false),
            }
        }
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
        let is_same =
            orphan.bytes.is_none() || self.have_same_value(journal, &save, &orphan.save)?;
        Ok(is_same.then_some(save))
    }
}
