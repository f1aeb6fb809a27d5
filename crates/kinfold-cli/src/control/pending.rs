//! What is not acknowledged. That is a difference between two views, so both are read in one call.

use itertools::{EitherOrBoth, Itertools};
use kinfold::{Entry, Key, Node, Result, SaveState, Scope};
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
    let mut list = |scope| {
        let page = node.scan(&from.context, &from.name, after, count, scope);
        page.map(|(entries, next)| Page { entries, next })
    };
    let shown = list(scope)?;
    let settled =
        if scope == Scope::Latest { list(Scope::Settled)? } else { Page::of(Vec::new(), count) };
    let next = [shown.next, settled.next].into_iter().flatten().min();
    let both = shown.entries.into_iter().merge_join_by(settled.entries, |a, b| a.key.cmp(&b.key));
    let pending = both.filter_map(|it| match it {
        EitherOrBoth::Left(entry) | EitherOrBoth::Both(entry, _) => {
            entry.versions.iter().any(|it| it.state != SaveState::Acknowledged).then_some(entry)
        }
        EitherOrBoth::Right(Entry { key, .. }) => {
            Some(Entry { key, versions: Vec::new(), more: false })
        }
    });
    let is_in_both_pages = |it: &Entry| next.as_ref().is_none_or(|last| it.key.name <= *last);
    Ok(Page { entries: pending.take_while(is_in_both_pages).collect(), next })
}

impl Page {
    /// The answer to a request for `count` keys. Fewer means the end.
    pub fn of(entries: Vec<Entry>, count: usize) -> Self {
        let last = entries.last().filter(|_| entries.len() == count);
        Self { next: last.map(|it| it.key.name.clone()), entries }
    }
}
