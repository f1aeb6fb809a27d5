//! What guardians say, checked as it first leaves them (R3, R7, R9, R10, R13).
//!
//! A guardian that breaks one of these rules breaks promise 1 or 3 only if the right phones then
//! fail at the right time. Watching the wire finds it without that luck.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, ensure};
use kinfold_core::tap::{Said, Word};
use kinfold_core::{FactId, Head, SeatKey};

/// Every vote, receipt and closing that was ever sent, by author and version.
#[derive(Default)]
pub(in crate::hostile) struct Words {
    honest: BTreeMap<SeatKey, BTreeMap<u64, Said>>,
    /// A liar's closings, by version. Nothing is required of them, but a take-over may use one.
    lies: BTreeMap<u64, Said>,
}

impl Words {
    /// Whether nobody has sent `said` before. If so, its sender is its author.
    pub(in crate::hostile) fn is_new(&self, said: &Said) -> bool {
        self.honest.get(&said.author).and_then(|all| all.get(&said.version)) != Some(said)
    }

    pub(in crate::hostile) fn lied(&mut self, said: Said) {
        if matches!(said.word, Word::Closing(..)) {
            self.lies.insert(said.version, said);
        }
    }

    /// Checks a new statement. `held` is what has been durable on its author, and `stored` reads
    /// the closings of an epoch from its author's disk.
    pub(in crate::hostile) fn said(
        &mut self,
        said: Said,
        held: &BTreeSet<FactId>,
        threshold: usize,
        stored: impl FnOnce(u64) -> Vec<Said>,
    ) -> Result<()> {
        let is_held = |said: &Said| heads(said).iter().all(|head| held.contains(&head.fact));
        ensure!(is_held(&said), "promise 1: it vouches for a fact that is not durable: {said:?}");
        if let Word::Closing(proposal, _) = &said.word {
            let differs =
                |other: &Said| matches!(other.word, Word::Closing(won, _) if won != *proposal);
            let split = self.closings(said.epoch).any(differs);
            ensure!(!split, "promise 3: two proposals have closings in epoch {}", said.epoch);
            if let Some(before) = said.epoch.checked_sub(1) {
                let lies = self.lies.values().filter(|lie| lie.epoch == before);
                // Its own closing of that epoch may not have left yet.
                let mut own = stored(before);
                own.retain(|own| own.author == said.author && own.version < said.version);
                let known = self.closings(before).chain(lies).chain(&own);
                let whole: BTreeSet<_> =
                    known.filter(|closing| is_held(closing)).map(|whole| whole.author).collect();
                ensure!(
                    whole.len() >= threshold,
                    "promise 1: it closes an epoch that it has not taken over"
                );
            }
        }
        let all = self.honest.entry(said.author).or_default();
        for other in all.values() {
            let (earlier, later) =
                if other.version < said.version { (other, &said) } else { (&said, other) };
            follows(earlier, later)
                .map_err(|why| anyhow::anyhow!("{why}: {earlier:?}, then {later:?}"))?;
        }
        all.insert(said.version, said);
        Ok(())
    }

    fn closings(&self, epoch: u64) -> impl Iterator<Item = &Said> {
        let all = self.honest.values().flat_map(BTreeMap::values);
        all.filter(move |said| said.epoch == epoch && matches!(said.word, Word::Closing(..)))
    }
}

/// Whether one guardian may say `later` after `earlier`.
fn follows(earlier: &Said, later: &Said) -> Result<(), &'static str> {
    let same_epoch = earlier.epoch == later.epoch;
    let covers = |head: &Head| heads(later).iter().any(|h| h.log == head.log && h.seq >= head.seq);
    match (&earlier.word, &later.word) {
        _ if earlier.version == later.version => Err("promise 3: it forgot a statement"),
        (Word::Vote(before), Word::Vote(after))
            if same_epoch && (after.promise < before.promise || after.accept < before.accept) =>
        {
            Err("promise 3: its vote fell")
        }
        (Word::Closing(..), Word::Closing(..)) if same_epoch => Err("promise 3: it closed twice"),
        (Word::Closing(..), Word::Receipt(_)) if later.epoch <= earlier.epoch => {
            Err("promise 1: it gave a receipt in an epoch that it had closed")
        }
        (Word::Receipt(_) | Word::Closing(..), Word::Closing(..))
            if !heads(earlier).iter().all(covers) =>
        {
            Err("promise 1: its closing names less than it had vouched for")
        }
        _ => Ok(()),
    }
}

fn heads(said: &Said) -> &[Head] {
    match &said.word {
        Word::Receipt(heads) | Word::Closing(_, heads) => heads,
        Word::Vote(_) => &[],
    }
}
