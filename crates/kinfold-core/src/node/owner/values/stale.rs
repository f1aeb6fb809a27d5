//! Reading the data out of a device that cannot vouch for it (R14, R15).

use std::collections::BTreeMap;

use super::rescue::Stranded;
use crate::journal::Journal;
use crate::node::Owner;
use crate::{Entry, Key, PeerKey, Result, SaveState, Version};

impl Owner<'_> {
    /// Adds to a page of entries the values that are parked behind damage.
    pub(in crate::node) fn add_stranded(
        &mut self,
        journal: &Journal,
        entries: Vec<Entry>,
        after: Option<&Key>,
        count: usize,
    ) -> Result<Vec<Entry>> {
        let by_key = |entry: Entry| ((entry.key.context.clone(), entry.key.name.clone()), entry);
        let mut all = BTreeMap::from_iter(entries.into_iter().map(by_key));
        for (name, Stranded { save, bytes, saved_s }) in self.stranded(journal, after, count)? {
            let (device, device_name) = match journal.tenure(&mut self.home.rows, save.log.seat)? {
                Some(_) => self.author(journal, save.log.seat)?,
                None => (PeerKey([0; 32]), String::new()),
            };
            let (state, may_be_outdated) = (SaveState::Pending, true);
            let version =
                Version { save, bytes, state, device, device_name, saved_s, may_be_outdated };
            let key = Key::new(&name.0, &name.1);
            let entry = all.entry(name).or_insert(Entry { key, versions: Vec::new(), more: false });
            // It replaces the values of its own log. Beside others, only the clocks are left to go by.
            entry.versions.retain(|held| held.save.log != save.log);
            let place = entry.versions.iter().take_while(|held| held.saved_s > saved_s).count();
            entry.versions.insert(place, version);
        }
        Ok(all.into_values().take(count).collect())
    }
}
