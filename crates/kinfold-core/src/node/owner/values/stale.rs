//! Reading the data out of a device that cannot vouch for it (R14, R15).

use std::collections::BTreeMap;

use super::parked::ParkedWrite;
use crate::journal::Journal;
use crate::node::Owner;
use crate::{Entry, Key, Result, SaveState, Scope, Version};

impl Owner<'_> {
    /// Up to `count` keys of all contexts that come after `after`, with whatever values are here.
    pub(in crate::node) fn all_entries(
        &mut self,
        journal: &mut Journal,
        after: Option<&Key>,
        count: usize,
    ) -> Result<Vec<Entry>> {
        let mut entries = Vec::new();
        for context in self.contexts_in(journal, Scope::Latest)? {
            if after.is_none_or(|after| after.context <= context) {
                let name = after.filter(|it| it.context == context).map(|it| it.name.as_str());
                let left = count - entries.len();
                entries.extend(self.entries(journal, &context, "", name, left, Scope::Latest)?);
            }
        }
        self.add_parked(journal, entries, after, count)
    }

    /// Adds to the `versions` of `key` its values that are parked behind damage.
    pub(in crate::node::owner) fn add_parked_of(
        &mut self,
        journal: &Journal,
        key: &Key,
        versions: &mut Vec<Version>,
    ) -> Result<()> {
        let puts = self.parked_puts_of(journal, key)?;
        self.add_puts(journal, versions, puts)
    }

    fn add_puts(
        &mut self,
        journal: &Journal,
        versions: &mut Vec<Version>,
        puts: Vec<ParkedWrite>,
    ) -> Result<()> {
        for put in puts {
            let state = match self.is_of_broken_batch(journal, put.save)? {
                true => SaveState::Orphaned,
                false => self.parked_state(journal, put.save.log)?.unwrap_or(SaveState::Pending),
            };
            // It replaces the earlier values of its log. Beside others, only the clocks are left to go by.
            for held in std::mem::take(versions) {
                let is_gone =
                    held.save == put.save || self.is_later_in_log(journal, &put, held.save)?;
                versions.extend((!is_gone).then_some(held));
            }
            let place = versions.iter().take_while(|held| held.saved_s > put.saved_s).count();
            versions.splice(place..place, self.parked_version(journal, &put, state)?);
        }
        Ok(())
    }

    /// Adds to a page of entries the values that are parked behind damage.
    fn add_parked(
        &mut self,
        journal: &Journal,
        entries: Vec<Entry>,
        after: Option<&Key>,
        count: usize,
    ) -> Result<Vec<Entry>> {
        let mut all =
            BTreeMap::from_iter(entries.into_iter().map(|it| (it.key.clone(), it.versions)));
        for (key, puts) in self.parked_puts(journal, after, count)? {
            let versions = all.entry(key).or_default();
            self.add_puts(journal, versions, puts)?;
        }
        let entries = all.into_iter().map(|(key, versions)| Entry { key, versions, more: false });
        Ok(entries.take(count).collect())
    }
}
