//! Reading the data out of a device that cannot vouch for it (R14, R15).

use crate::journal::Journal;
use crate::node::Node;
use crate::node::seats::holds_data;
use crate::{Entry, Key, Result, Scope, Version};

impl Node {
    /// Up to `count` keys of all contexts that come after `after`, with whatever values this phone
    /// holds. They may be older than ones that it has shown, and keys may be missing.
    ///
    /// This is for a device that has lost its seat, or that cannot catch up, when other reads fail.
    pub fn list_stale(&mut self, after: Option<&Key>, count: usize) -> Result<Vec<Entry>> {
        self.reading_stale(|node, journal| {
            let mut entries = Vec::new();
            for context in node.contexts_in(journal)? {
                if after.is_none_or(|after| after.context <= context) {
                    let name = after.filter(|it| it.context == context).map(|it| it.name.as_str());
                    let left = count - entries.len();
                    entries.extend(node.entries(
                        journal,
                        &context,
                        "",
                        name,
                        left,
                        Scope::Latest,
                    )?);
                }
            }
            Ok(entries)
        })
    }

    /// Piece `index` of a value from [`Self::list_stale`], or `None` past its end.
    pub fn read_stale(&mut self, version: &Version, index: u64) -> Result<Option<Vec<u8>>> {
        self.reading_stale(|node, journal| node.chunk(journal, &version.save, index))
    }

    fn reading_stale<T>(
        &mut self,
        read: impl FnOnce(&mut Self, &mut Journal) -> Result<T>,
    ) -> Result<T> {
        self.with(self.own()?, |node, journal| {
            let record = node.keeper.record(journal.id)?;
            // A new device gets the data whole or not at all.
            let was_device = node.device(journal).is_none() && holds_data(journal);
            if !record.is_stale() && !record.device.ready && !was_device {
                return Err(node.inactive(journal, node.phase(journal)?)?);
            }
            if !journal.root.local.indexed.covers(&journal.root.settled) {
                node.gather_keys(journal)?;
                node.index(journal)?;
            }
            node.index_waiting(journal)?;
            read(node, journal)
        })
    }
}
