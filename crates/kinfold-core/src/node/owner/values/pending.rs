//! Listing the keys that have a save which is not acknowledged.

use std::collections::BTreeSet;

use super::writes::Keys;
use crate::journal::{Journal, Place};
use crate::node::Owner;
use crate::{Entry, Key, Result, SaveState, Scope};

/// The first `count` names that it is offered in the context of `prefix`, which start with that and come `after` one.
struct Candidates<'a> {
    prefix: &'a Key,
    after: Option<&'a str>,
    count: usize,
    names: BTreeSet<String>,
}

impl Candidates<'_> {
    /// Returns whether a later key may still be wanted.
    fn offer(&mut self, Key { context, name }: Key) -> bool {
        if context != self.prefix.context || !name.starts_with(&self.prefix.name) {
            return false;
        }
        if self.names.len() == self.count && self.names.last() <= Some(&name) {
            return false;
        }
        if self.after < Some(name.as_str())
            && self.names.insert(name)
            && self.names.len() > self.count
        {
            self.names.pop_last();
        }
        true
    }
}

impl Owner<'_> {
    /// See [`crate::Node::list_pending`].
    pub(in crate::node) fn pending_page(
        &mut self,
        journal: &Journal,
        prefix: &Key,
        after: Option<&str>,
        count: usize,
        scope: Scope,
    ) -> Result<(Vec<Entry>, Option<String>)> {
        let mut candidates = Candidates { prefix, after, count, names: BTreeSet::new() };
        self.find_candidates(journal, &mut candidates)?;
        let next = candidates.names.last().filter(|_| candidates.names.len() == count).cloned();
        let mut entries = Vec::new();
        for name in candidates.names {
            let key = Key::new(&prefix.context, name);
            let newest = self.newest(journal, &key)?;
            let entry = self.entry(journal, key, newest.clone(), scope)?;
            let mut is_pending =
                entry.versions.iter().any(|it| it.state != SaveState::Acknowledged);
            if !is_pending && scope == Scope::Latest {
                // A delete has no version.
                let (writes, _) = self.current(journal, &entry.key, newest, scope)?;
                is_pending = writes.iter().any(|it| !journal.root.settled.has(it.place));
            }
            entries.extend(is_pending.then_some(entry));
        }
        Ok((entries, next))
    }

    /// Each page opens all unsettled facts. If that comes to more than the journal has, as in a
    /// large import, the pages walk the index instead.
    fn find_candidates(&mut self, journal: &Journal, found: &mut Candidates) -> Result<()> {
        let Key { context, name } = found.prefix;
        let from = found.after.unwrap_or_default().max(name.as_str());
        let unsettled = || {
            journal.branches().flat_map(|(tip, branch)| {
                let first = journal.root.settled.get(tip.branch).max(branch.start) + 1;
                (first..=tip.seq).map(move |seq| Place { seq, ..tip })
            })
        };
        let facts = unsettled().count();
        if facts.saturating_mul(facts / found.count) as u64 <= journal.fact_count() {
            for place in unsettled() {
                if let Some(key) = self.key_at(journal, place)? {
                    found.offer(key);
                }
            }
        } else {
            let mut keys = Keys::at(journal, context, from);
            while keys.key(&mut self.env.rows)?.is_some_and(|key| found.offer(key)) {
                keys.skip();
            }
        }
        if let Some(mut keys) = self.keys_with_parked_orphans(journal, context, from)? {
            while keys.key(self, journal)?.is_some_and(|key| found.offer(key)) {
                keys.skip();
            }
        }
        Ok(())
    }
}
