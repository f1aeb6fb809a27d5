//! Promise 3: one commit for each prior state, and every rival is refused.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use kinfold_core::Hash;

use crate::script::Line;

/// Remembers every commit that any phone applied, and which line won each prior state.
#[derive(Default)]
pub(in crate::hostile) struct OneCommit {
    commits: BTreeMap<Hash, Hash>,
    /// The prior states that each line was tied to, in order.
    priors: BTreeMap<Line, Vec<Hash>>,
    winners: BTreeMap<Hash, Line>,
    /// The recovery that won, for each prior state that it was ever tied to.
    recoveries: BTreeMap<Hash, Line>,
}

impl OneCommit {
    /// Returns whether the commit is new.
    pub(in crate::hostile) fn applied(&mut self, prior: Hash, commit: Hash) -> Result<bool> {
        let other = self.commits.insert(prior, commit);
        ensure!(other.is_none_or(|other| other == commit), "promise 3: two commits on {prior:?}");
        Ok(other.is_none())
    }

    pub(in crate::hostile) fn proposed(&mut self, line: Line, prior: Hash) {
        self.priors.entry(line).or_default().push(prior);
    }

    pub(in crate::hostile) fn done(&mut self, line: Line, is_recovery: bool) -> Result<()> {
        let priors = self.priors.remove(&line).unwrap_or_default();
        let prior = priors.last().context("promise 3: done, but never proposed")?;
        let rival = self.winners.insert(*prior, line);
        ensure!(rival.is_none(), "promise 3: done on the same prior state as line {rival:?}");
        for prior in priors.iter().filter(|_| is_recovery) {
            let rival = *self.recoveries.entry(*prior).or_insert(line);
            ensure!(rival == line, "promise 3: the rival recovery of line {rival} won too");
        }
        Ok(())
    }
}
