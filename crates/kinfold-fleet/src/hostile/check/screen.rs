//! All that a device shows its user of one context, at one moment.

use std::collections::{BTreeMap, BTreeSet};

use kinfold_core::{
    Error, FactId, Head, JournalId, Node, Orphan, Result, SaveState, Scope, Status, Version,
};

/// The context of the saves that the [model](super::Seen) follows.
pub(in crate::hostile) const CONTEXT: &str = "edits";

/// The answers of one device.
pub(in crate::hostile) struct Screen {
    pub(in crate::hostile) status: Status,
    /// Each key's latest versions, with their bytes.
    pub(in crate::hostile) values: BTreeMap<String, Vec<(Version, Vec<u8>)>>,
    pub(in crate::hostile) orphans: Vec<Orphan>,
    /// The state of each save that was asked about and that it holds or has as an orphan.
    pub(in crate::hostile) states: BTreeMap<FactId, SaveState>,
    /// Those of the others that it reports as lost.
    pub(in crate::hostile) lost: BTreeSet<FactId>,
}

impl Screen {
    /// There is none if the device refuses to list. Once it has listed, every call must answer.
    pub(in crate::hostile) fn read(
        node: &mut Node,
        journal: JournalId,
        saves: &[Head],
    ) -> Result<Option<Self>> {
        if node.own_journal() != Some(journal) {
            return Ok(None);
        }
        let entries = match node.list(CONTEXT, "", None, usize::MAX, Scope::Latest) {
            Err(Error::Busy(_) | Error::Refused(_)) => return Ok(None),
            entries => entries?,
        };
        let mut values = BTreeMap::new();
        for entry in entries {
            let read = |version| node.read(&version).map(|bytes| (version, bytes));
            let versions = entry.versions.into_iter().map(read).collect::<Result<_>>()?;
            values.insert(entry.key.name, versions);
        }
        let held = BTreeSet::from_iter(node.fact_ids(journal)?);
        let (mut states, mut lost) = (BTreeMap::new(), BTreeSet::new());
        for save in saves {
            let state = node.save_state(save)?;
            // A repair's orphans are parked, and so not among the facts that it holds.
            if held.contains(&save.fact) || state == SaveState::Orphaned {
                states.insert(save.fact, state);
            } else if state == SaveState::Lost {
                lost.insert(save.fact);
            }
        }
        let mut orphans = node.orphans(None, usize::MAX)?;
        orphans.retain(|orphan| orphan.key.context == CONTEXT);
        Ok(Some(Self { status: node.status(journal)?, values, orphans, states, lost }))
    }

    pub(in crate::hostile) fn of(&self, key: &str) -> &[(Version, Vec<u8>)] {
        self.values.get(key).map(Vec::as_slice).unwrap_or_default()
    }

    /// The versions of `key`, as a conditional save names them.
    pub(in crate::hostile) fn saves(&self, key: &str) -> Vec<Head> {
        self.of(key).iter().map(|(version, _)| version.save).collect()
    }

    pub(in crate::hostile) fn versions(&self) -> impl Iterator<Item = &Version> {
        self.values.values().flatten().map(|(version, _)| version)
    }
}
