//! A listing of what is not acknowledged, a page at a time.

use kinfold::{Entry, Key, Node, Result, Scope};
use serde::{Deserialize, Serialize};

/// Some keys of a listing, in order.
#[derive(Serialize, Deserialize)]
pub struct Page {
    pub entries: Vec<Entry>,
    /// The key after which to go on, unless the listing has ended.
    pub next: Option<String>,
}

/// Looks at the next `count` keys that start with `from`. A pending delete is a key with no versions.
pub fn page(
    node: &mut Node,
    from: &Key,
    after: Option<&str>,
    count: usize,
    scope: Scope,
) -> Result<Page> {
    node.list_pending(from, after, count, scope).map(|(entries, next)| Page { entries, next })
}

impl Page {
    /// The answer to a request for `count` keys. Fewer means the end.
    pub fn of(entries: Vec<Entry>, count: usize) -> Self {
        let last = entries.last().filter(|_| entries.len() == count);
        Self { next: last.map(|it| it.key.name.clone()), entries }
    }
}
