//! What the orphan of a write that is not firm [needs](crate::node::owner::carry::ties) (R1, R20).
//!
//! The former journal may be gone when the owner keeps it. So the pass saves that under the orphan's name.

use serde::{Deserialize, Serialize};

use super::doubts::digest_of;
use super::judging::Source;
use super::origin::SaveId;
use super::placing::ENDING;
use super::{Copying, latest};
use crate::ids::{decode, encode};
use crate::journal::Journal;
use crate::limits::{BATCH_KEYS_MAX, SPARED_FEW};
use crate::node::Owner;
use crate::{Head, Key, Lane, Result};

pub(super) const TIES: &str = "kinfold:ties";

#[derive(Clone, Default, Serialize, Deserialize)]
pub(in crate::node::owner) struct Ties {
    pub vacates: bool,
    /// Digests of the keys whose orphans it needs.
    keys: Vec<SaveId>,
    /// The keys that a value which it ends may have moved to, each with that length.
    pub new_names: Vec<(Key, u64)>,
}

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
        Ok(saved.and_then(|it| decode(&it)).unwrap_or_default())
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
        let own = digest_of(key);
        ties.keys.retain(|it| *it != own);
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
        self.visit_former(key, |it| is_vacated |= it.vacates())?;
        Ok((!is_vacated).then_some(batch))
    }

    /// The ties of `word`, which include its own key.
    fn search_ties(&mut self, word: (&Key, Head)) -> Result<Ties> {
        let mut tied = self.read(|owner, former| owner.tie_one(former, word))?;
        let keys = tied.groups.iter().flat_map(|it| it.words());
        // So much fits in one fact.
        let keys = keys.take(16 * BATCH_KEYS_MAX).map(digest_of).collect();
        tied.new_names.truncate(SPARED_FEW);
        Ok(Ties { vacates: tied.words[word.0].vacates, keys, new_names: tied.new_names })
    }

    /// Saves the `ties` of the orphan with that `name`, ahead of its note.
    pub(super) fn write_ties(&mut self, name: &str, ties: &Ties) -> Result<()> {
        if ties.vacates || !ties.keys.is_empty() {
            let key = Key::new(TIES, name);
            self.write_own_in((ENDING, Lane::Main), &key, &encode(ties), Vec::new())?;
        }
        Ok(())
    }
}
