//! No replica holds part of a batch, and no device shows one (R1).
//!
//! An *item* is a value and its caption. Batches make items and rename them, and nothing else writes their
//! keys. So a device shows both keys of a name or neither, and no item is ever without a name.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, ensure};
use kinfold_core::{FactId, Head, Key, Node, SaveState, Scope};

const CONTEXT: &str = "batches";
const CAPTION: &str = " caption";

/// One name of an item. No name is given twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(in crate::hostile) struct Name {
    pub(in crate::hostile) item: u64,
    pub(in crate::hostile) serial: u64,
}

/// What one device shows of the items, without orphans: the user keeps or discards those key by key.
#[derive(Debug)]
pub(in crate::hostile) struct Items {
    pub(in crate::hostile) latest: Names,
    settled: Names,
    history: Names,
}

/// The least safe state of each name's value, and of its caption.
type Names = BTreeMap<Name, [Option<SaveState>; 2]>;

/// The facts of each batch.
#[derive(Default)]
pub(in crate::hostile) struct Whole(Vec<Vec<FactId>>);

impl Name {
    /// The keys of the value and of the caption.
    pub(in crate::hostile) fn keys(self) -> [Key; 2] {
        ["", CAPTION].map(|end| Key::new(CONTEXT, format!("{}-{}{end}", self.item, self.serial)))
    }

    fn of(key: &str) -> Option<Self> {
        let (item, serial) = key.trim_end_matches(CAPTION).split_once('-')?;
        Some(Self { item: item.parse().ok()?, serial: serial.parse().ok()? })
    }
}

impl Items {
    pub(in crate::hostile) fn read(node: &mut Node) -> kinfold_core::Result<Self> {
        let [latest, settled, history] =
            [Scope::Latest, Scope::Settled, Scope::History].map(|scope| names(node, scope));
        Ok(Self { latest: latest?, settled: settled?, history: history? })
    }

    pub(in crate::hostile) fn check(&self) -> Result<()> {
        for (scope, names) in [("latest", &self.latest), ("settled", &self.settled)] {
            for (name, [value, caption]) in names {
                ensure!(
                    value == caption,
                    "R1: the {scope} {name:?} is {value:?}, and its caption {caption:?}"
                );
            }
        }
        for (name, [state, _]) in self.history.iter().filter(|(_, it)| it[0].is_some()) {
            let has_name = |names: &Names| names.keys().any(|it| it.item == name.item);
            ensure!(has_name(&self.latest), "R1: {name:?} was renamed, and has no name");
            ensure!(
                *state != Some(SaveState::Acknowledged) || has_name(&self.settled),
                "R1: {name:?} was acknowledged, and has no settled name"
            );
        }
        Ok(())
    }
}

impl Whole {
    pub(in crate::hostile) fn saved(&mut self, saves: &[Head]) {
        self.0.push(saves.iter().map(|it| it.fact).collect());
    }

    /// Checks the facts on one disk.
    pub(in crate::hostile) fn held(&self, facts: &BTreeSet<FactId>) -> Result<()> {
        for batch in &self.0 {
            let count = batch.iter().filter(|it| facts.contains(it)).count();
            ensure!(
                count == 0 || count == batch.len(),
                "R1: it holds {count} of the batch {batch:?}"
            );
        }
        Ok(())
    }
}

fn names(node: &mut Node, scope: Scope) -> kinfold_core::Result<Names> {
    let mut names = Names::new();
    for entry in node.list(CONTEXT, "", None, usize::MAX, scope)? {
        let has = |state: &SaveState| entry.versions.iter().any(|it| it.state == *state);
        if let Some(state) = [SaveState::Pending, SaveState::Acknowledged].into_iter().find(has)
            && let Some(name) = Name::of(&entry.key.name)
        {
            names.entry(name).or_default()[usize::from(entry.key.name.ends_with(CAPTION))] =
                Some(state);
        }
    }
    Ok(names)
}
