//! What a host does for a listing: a page of keys, and those that have changed meanwhile.

use kinfold::{ChangeToken, Entry, Key, Node, Result, Scope};
use serde::{Deserialize, Serialize};

/// Which keys a listing has.
#[derive(Clone, Serialize, Deserialize)]
pub struct Query {
    pub prefix: Key,
    pub scope: Scope,
    /// Only those with a save that is not acknowledged. A pending delete is a key with no versions.
    pub is_pending: bool,
}

/// Some keys of a listing, in order.
#[derive(Serialize, Deserialize)]
pub struct Page {
    pub entries: Vec<Entry>,
    /// The key after which to go on, unless the listing has ended.
    pub next: Option<String>,
}

/// Keys of a listing that have changed, as they all are at one moment.
#[derive(Serialize, Deserialize)]
pub struct Amendments {
    /// By name. A key that has left the listing has no entry.
    pub entries: Vec<(String, Option<Entry>)>,
    /// Where to go on, if more have changed.
    pub next: Option<ChangeToken>,
}

impl Query {
    /// Looks at the next `count` keys.
    pub fn page(&self, node: &mut Node, after: Option<&str>, count: usize) -> Result<Page> {
        let Self { prefix, scope, is_pending } = self;
        if *is_pending {
            let (entries, next) = node.list_pending(prefix, after, count, *scope)?;
            return Ok(Page { entries, next });
        }
        let entries = node.list(&prefix.context, &prefix.name, after, count, *scope)?;
        let last = entries.last().filter(|_| entries.len() == count);
        Ok(Page { next: last.map(|it| it.key.name.clone()), entries })
    }

    /// Looks at the next `count` keys that have changed. `None` means that any may have.
    pub fn amendments(
        &self,
        node: &mut Node,
        since: &ChangeToken,
        count: usize,
    ) -> Result<Option<Amendments>> {
        let (changes, mut entries) = (node.changes(Some(since), count)?, Vec::new());
        let Some(keys) = changes.keys else { return Ok(None) };
        for key in keys {
            if key.context == self.prefix.context && key.name.starts_with(&self.prefix.name) {
                let first =
                    Self { prefix: key.clone(), ..*self }.page(node, None, 1)?.entries.pop();
                entries.push((key.name.clone(), first.filter(|it| it.key == key)));
            }
        }
        Ok(Some(Amendments { entries, next: changes.more.then_some(changes.token) }))
    }
}
