//! An app's copy of the owner's data, which only [`Node::changes`] keeps up to date.

use std::collections::{BTreeMap, BTreeSet};

use crate::{ChangeToken, Head, Key, Node, Result, SaveState, Scope, Version};

const SCOPES: [Scope; 2] = [Scope::Latest, Scope::Settled];

/// The saves that a key shows, the latest and the settled.
type Shown = [Vec<(Head, SaveState)>; 2];

/// What an app has read, and its token.
#[derive(Clone, Default)]
pub struct Mirror {
    token: Option<ChangeToken>,
    shown: BTreeMap<Key, Shown>,
}

impl Mirror {
    /// Asks for a page of `count` keys and reads them. Returns those, or `None` if it had to read all,
    /// and whether there are more. After an error it is as it was.
    pub fn follow(&mut self, node: &mut Node, count: usize) -> Result<(Option<Vec<Key>>, bool)> {
        let changes = node.changes(self.token.as_ref(), count)?;
        match &changes.keys {
            Some(keys) => {
                let read = keys.iter().map(|key| Ok((key.clone(), read_key(node, key)?)));
                self.shown.extend(read.collect::<Result<Vec<_>>>()?);
                self.shown.retain(|_, shown| *shown != Shown::default());
            }
            None => self.shown = read_all(node)?,
        }
        // As an app stores it.
        self.token = Some(changes.token.to_string().parse()?);
        Ok((changes.keys, changes.more))
    }

    /// Describes a key that `node` shows otherwise, if there is one.
    pub fn difference(&self, node: &mut Node) -> Result<Option<String>> {
        let all = read_all(node)?;
        let keys = BTreeSet::from_iter(all.keys().chain(self.shown.keys()));
        let wrong = keys.into_iter().find(|key| all.get(key) != self.shown.get(key));
        Ok(wrong.map(|key| {
            format!("{key:?} is {:?}, but its mirror has {:?}", all.get(key), self.shown.get(key))
        }))
    }
}

fn read_key(node: &mut Node, key: &Key) -> Result<Shown> {
    let [latest, settled] = SCOPES.map(|scope| node.get(key, scope).map(saves));
    Ok([latest?, settled?])
}

fn read_all(node: &mut Node) -> Result<BTreeMap<Key, Shown>> {
    let mut all = BTreeMap::<Key, Shown>::new();
    for (index, scope) in SCOPES.into_iter().enumerate() {
        for context in node.contexts_within(scope)? {
            for entry in node.list(&context, "", None, usize::MAX, scope)? {
                all.entry(entry.key).or_default()[index] = saves(entry.versions);
            }
        }
    }
    Ok(all)
}

fn saves(versions: Vec<Version>) -> Vec<(Head, SaveState)> {
    versions.into_iter().map(|it| (it.save, it.state)).collect()
}
