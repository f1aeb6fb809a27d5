//! What the orphan of a write that is not firm [needs](crate::node::owner::carry::ties) (R1, R20).
//!
//! The former journal may be gone when the owner keeps it. So the pass saves that under the orphan's name.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::doubts::{NOTES, digest_of};
use super::judging::Source;
use super::origin::{ENDS_MAX, SaveId};
use super::placing::ENDING;
use super::{Copying, latest};
use crate::ids::{decode, encode};
use crate::journal::Journal;
use crate::limits::{BATCH_KEYS_MAX, SPARED_FEW};
use crate::node::Owner;
use crate::node::owner::carry::words::{Stranded, Word};
use crate::node::owner::values::body::Value;
use crate::node::owner::values::write::Lost;
use crate::{Entry, FactId, Hash, Head, Key, Lane, Result, Scope};

pub(super) const TIES: &str = "kinfold:ties";
/// Long lists of keys. All orphans of a batch share one.
const TIED_KEYS: &str = "kinfold:tied-keys";
/// So many keys take less room than a list of their own.
const FEW_KEYS: usize = 16;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(in crate::node::owner) struct Ties {
    pub vacates: bool,
    /// Digests of the keys whose orphans it needs, and of its own.
    keys: Vec<SaveId>,
    /// The keys that a value which it ends may have moved to, each with that length.
    pub new_names: Vec<(Key, u64)>,
    /// The names of the values of its key that it has replaced. Any other is concurrent, or later.
    pub known: BTreeSet<SaveId>,
    pub stranded: Vec<Stranded>,
}

/// Ties, and the name of the list that has their keys if those are many.
type Stored = (Ties, Option<SaveId>);

impl Owner<'_> {
    /// Those of `save`, if it is an orphan that is set aside.
    pub(in crate::node::owner) fn ties_set_aside(
        &mut self,
        journal: &Journal,
        save: &Head,
    ) -> Result<Option<Ties>> {
        let name = self.name_if_doubted(journal, save)?;
        name.map(|name| self.ties_named(journal, &name)).transpose()
    }

    pub(super) fn ties_named(&mut self, journal: &Journal, name: &str) -> Result<Ties> {
        let saved = latest(self, journal, &Key::new(TIES, name))?.into_iter().next();
        let saved = saved.map(|it| self.value(journal, &it)).transpose()?;
        let (mut ties, list): Stored = saved.and_then(|it| decode(&it)).unwrap_or_default();
        if let Some(list) = list {
            let saved = self.last_saved(journal, &Key::new(TIED_KEYS, list.to_string()))?;
            let saved = saved.map(|it| self.value(journal, &it)).transpose()?;
            ties.keys = saved.and_then(|it| decode(&it)).unwrap_or_default();
        }
        Ok(ties)
    }

    /// Deletes the lists of keys once no orphan is left, and no pending write might bring one back.
    pub(super) fn free_tied_keys(&mut self, journal: &mut Journal) -> Result<()> {
        let lists = self.entries(journal, TIED_KEYS, "", None, usize::MAX, Scope::Latest)?;
        let mut is_free = !lists.is_empty();
        for scope in [Scope::Latest, Scope::Settled] {
            is_free = is_free && self.entries(journal, NOTES, "", None, 1, scope)?.is_empty();
        }
        for Entry { key, .. } in lists.iter().filter(|_| is_free) {
            self.write_mutation(journal, key, Lane::Main, Value::Deleted, Lost::Keep)?;
        }
        self.seal(journal)
    }

    /// Those of the keys in `ties` that still have something set aside.
    pub(in crate::node::owner) fn keys_of(
        &mut self,
        journal: &Journal,
        ties: &Ties,
    ) -> Result<Vec<Key>> {
        let mut keys = Vec::from_iter(ties.new_names.iter().map(|it| it.0.clone()));
        for digest in &ties.keys {
            let found = self.doubted(journal, &digest.to_string(), None, 1)?;
            keys.extend(self.as_orphans(journal, found)?.into_iter().map(|it| it.key));
        }
        Ok(keys)
    }
}

impl Copying<'_, '_> {
    /// What the `write` of `key` needs in the former journal.
    pub(super) fn ties_of(&mut self, key: &Key, write: &Source) -> Result<Ties> {
        let word = (key, write.version.save);
        let batch = self.only_batch_needed(word)?;
        let mut ties = match batch.and_then(|it| self.pass.ties.get(&it)) {
            Some(ties) => ties.clone(),
            None => self.search_ties(word)?,
        };
        if let Some(batch) = batch {
            self.pass.ties.entry(batch).or_insert_with(|| ties.clone());
        }
        if ties.keys == [digest_of(key)] {
            ties.keys.clear();
        } else {
            let known = self.read(|owner, former| owner.known_to(former, (key, &word.1)))?;
            ties.known = known.into_iter().take(ENDS_MAX).collect();
        }
        Ok(ties)
    }

    /// The batch of a word whose key nothing vacates. All such words of one batch need the same.
    fn only_batch_needed(&mut self, (key, save): (&Key, Head)) -> Result<Option<Head>> {
        let Some(batch) = self.read(|owner, former| owner.batch_of(former, &save))? else {
            return Ok(None);
        };
        let parked =
            self.read(|owner, former| owner.parked_vacating(former, key, save.log.seat))?;
        let mut is_vacated = !parked.is_empty();
        self.visit_former(key, |it| {
            is_vacated |= it.vacates() || (it.fact == save.fact && it.spares().next().is_some());
        })?;
        Ok((!is_vacated).then_some(batch))
    }

    /// The ties of `word`, which include its own key.
    fn search_ties(&mut self, word: (&Key, Head)) -> Result<Ties> {
        let mut tied = self.read(|owner, former| owner.tie_one(former, word))?;
        let keys = tied.groups.iter().flat_map(|it| it.words());
        // So much fits in one fact.
        let mut keys = Vec::from_iter(keys.take(16 * BATCH_KEYS_MAX).map(digest_of));
        keys.sort_unstable();
        tied.new_names.truncate(SPARED_FEW);
        let Word { vacates, ref stranded, .. } = tied.words[word.0];
        let (new_names, stranded) = (tied.new_names, stranded.clone());
        Ok(Ties { vacates, keys, new_names, known: BTreeSet::new(), stranded })
    }

    /// Saves the `ties` of the orphan with that `name`, ahead of its note.
    pub(super) fn write_ties(&mut self, name: &str, ties: &Ties) -> Result<()> {
        if !ties.vacates && ties.keys.is_empty() {
            return Ok(());
        }
        let (mut stored, log): (Stored, _) = ((ties.clone(), None), (ENDING, Lane::Main));
        if ties.keys.len() > FEW_KEYS {
            let keys = std::mem::take(&mut stored.0.keys);
            let list = *stored.1.insert(SaveId::of(FactId(Hash::of("kinfold 1 tied", &keys).0)));
            if self.pass.tied_keys.insert(list) {
                let key = Key::new(TIED_KEYS, list.to_string());
                self.write_own_in(log, &key, &encode(&keys), Vec::new())?;
            }
        }
        self.write_own_in(log, &Key::new(TIES, name), &encode(&stored), Vec::new()).map(drop)
    }
}
