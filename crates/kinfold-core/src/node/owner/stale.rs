//! Reading the data out of a device that cannot vouch for it (R14, R15).

use std::collections::BTreeMap;

use super::rescue::Stranded;
use crate::journal::Journal;
use crate::node::Node;
use crate::node::Owner;
use crate::node::seats::holds_data;
use crate::{Entry, Key, PeerKey, Result, SaveState, Scope, Version};

impl Node {
    /// Up to `count` keys of all contexts that come after `after`, with whatever values this phone
    /// holds. They may be older than ones that it has shown, and keys may be missing.
    ///
    /// This is for a device that has lost its seat, or that cannot catch up, when other reads fail.
    pub fn list_stale(&mut self, after: Option<&Key>, count: usize) -> Result<Vec<Entry>> {
        self.reading_stale(|node, journal| {
            let mut entries = Vec::new();
            for context in node.owner().contexts_in(journal, Scope::Latest)? {
                if after.is_none_or(|after| after.context <= context) {
                    let name = after.filter(|it| it.context == context).map(|it| it.name.as_str());
                    let left = count - entries.len();
                    entries.extend(node.owner().entries(
                        journal,
                        &context,
                        "",
                        name,
                        left,
                        Scope::Latest,
                    )?);
                }
            }
            node.owner().add_stranded(journal, entries, after, count)
        })
    }

    /// Piece `index` of a value from [`Self::list_stale`], or `None` past its end.
    pub fn read_stale(&mut self, version: &Version, index: u64) -> Result<Option<Vec<u8>>> {
        self.reading_stale(|node, journal| {
            match journal.find(&mut node.home.rows, &version.save)? {
                Some(_) => node.owner().chunk(journal, &version.save, index),
                None => node.owner().stranded_chunk(journal, &version.save, index),
            }
        })
    }

    fn reading_stale<T>(
        &mut self,
        read: impl FnOnce(&mut Self, &mut Journal) -> Result<T>,
    ) -> Result<T> {
        self.with(self.home.own()?, |node, journal| {
            let record = node.home.keeper.record(journal.id)?;
            // A new device gets the data whole or not at all.
            let was_device = node.home.device(journal).is_none() && holds_data(journal);
            if !record.is_stale() && !record.device.ready && !was_device {
                let phase = node.net.phase(&node.home, journal)?;
                return Err(node.net.inactive(&mut node.home, journal, phase)?);
            }
            if !journal.root.local.indexed.covers(&journal.root.settled) {
                node.owner().gather_keys(journal)?;
                node.owner().index(journal)?;
            }
            node.owner().index_waiting(journal)?;
            read(node, journal)
        })
    }
}

impl Owner<'_> {
    /// Adds to a page of entries the values that are parked behind damage.
    fn add_stranded(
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
