//! What guardians say, checked as it first leaves them (R3, R7, R9, R10, R13).
//!
//! A guardian that breaks one of these rules breaks promise 1 or 3 only if the right phones then
//! fail at the right time. Watching the wire finds it without that luck.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, ensure};
use kinfold_core::tap::{self, Lineage, Said, Word};
use kinfold_core::{FactId, Head, JournalId, SeatKey};

use super::durable::Held;
use crate::hostile::truth;

/// Every vote, receipt and closing that was ever sent, by author and version.
#[derive(Default)]
pub(in crate::hostile) struct Words {
    honest: BTreeMap<SeatKey, BTreeMap<u64, Said>>,
    /// A liar's closings, by version. Nothing is required of them, but a take-over may use one.
    lies: BTreeMap<u64, Said>,
    /// What each fact names, as seen on the wire. Logs fork, so only a hash stands for a fact.
    named: BTreeMap<FactId, Vec<FactId>>,
    /// The epoch of each base.
    bases: BTreeMap<FactId, u64>,
}

/// Some heads and all their ancestors.
struct Reach {
    facts: BTreeSet<FactId>,
    /// The latest epoch that any of them is a base for.
    based: Option<u64>,
}

impl Reach {
    /// Whether a closing that reaches this far answers for `head`: that is among the facts, or a base
    /// among them follows the end of its seat, so that nothing can acknowledge it any more (R11).
    fn covers(&self, head: &Head, seat_end: impl FnOnce() -> Option<u64>) -> bool {
        self.facts.contains(&head.fact) || seat_end().is_some_and(|end| self.based >= Some(end))
    }
}

impl Words {
    pub(in crate::hostile) fn note_parents(&mut self, frame: &[u8], journal: JournalId) {
        for Lineage { chain, mut parents, mut base, .. } in tap::lineages(frame, journal) {
            for (&previous, &fact) in chain.iter().zip(&chain[1..]) {
                let named = parents.drain(..).map(|it| it.fact).chain([previous]);
                self.named.insert(fact, named.collect());
                self.bases.extend(base.take().map(|epoch| (fact, epoch)));
            }
        }
    }

    /// Whether nobody has sent `said` before. If so, its sender is its author.
    pub(in crate::hostile) fn is_new(&self, said: &Said) -> bool {
        self.honest.get(&said.author).and_then(|all| all.get(&said.version)) != Some(said)
    }

    pub(in crate::hostile) fn lied(&mut self, said: Said) {
        if matches!(said.word, Word::Closing(..)) {
            self.lies.insert(said.version, said);
        }
    }

    /// Checks a new statement. `held` is what has been durable on its author.
    pub(in crate::hostile) fn said(
        &mut self,
        said: Said,
        held: &Held,
        journal: JournalId,
        threshold: usize,
    ) -> Result<()> {
        let is_held = |said: &Said| heads(said).iter().all(|head| held.facts.contains(&head.fact));
        ensure!(is_held(&said), "promise 1: it vouches for a fact that is not durable: {said:?}");
        let seat_end = |log| truth::read(&held.disk, |node| tap::seat_end(node, journal, log))?;
        if let Word::Closing(proposal, named) = &said.word {
            let differs =
                |other: &Said| matches!(other.word, Word::Closing(won, _) if won != *proposal);
            let split = self.closings(said.epoch).any(differs);
            ensure!(!split, "promise 3: two proposals have closings in epoch {}", said.epoch);
            if let Some(before) = said.epoch.checked_sub(1) {
                let lies = self.lies.values().filter(|lie| lie.epoch == before);
                // Its own closing of that epoch may not have left yet.
                let mut own = truth::closings(&held.disk, journal, before);
                own.retain(|own| own.author == said.author && own.version < said.version);
                let known = self.closings(before).chain(lies).chain(&own);
                let reach = self.reach(named);
                let is_named = |head: &Head| reach.covers(head, || seat_end(head.log));
                let whole = known.filter(|it| is_held(it) && heads(it).iter().all(is_named));
                let whole: BTreeSet<_> = whole.map(|whole| whole.author).collect();
                ensure!(
                    whole.len() >= threshold,
                    "promise 1: it closes an epoch that it has not taken over, or names less"
                );
            }
        }
        let own = LazyCell::new(|| self.reach(heads(&said)));
        for other in self.honest.get(&said.author).into_iter().flat_map(BTreeMap::values) {
            let (earlier, later) =
                if other.version < said.version { (other, &said) } else { (&said, other) };
            let others = LazyCell::new(|| self.reach(heads(other)));
            // For a seat that ended before its epoch, a closing answers by naming its take-over.
            let covers = |head: &Head| {
                let reach = if other.version < said.version { &*own } else { &*others };
                reach.covers(head, || seat_end(head.log))
                    || seat_end(head.log).is_some_and(|end| {
                        end <= later.epoch
                            || (end == later.epoch + 1 && self.is_ruled_out(head, later, threshold))
                    })
            };
            follows(earlier, later, covers)
                .map_err(|why| anyhow::anyhow!("{why}: {earlier:?}, then {later:?}"))?;
        }
        self.honest.entry(said.author).or_default().insert(said.version, said);
        Ok(())
    }

    /// Whether a quorum of the other guardians has closed the epoch of `closing` without `head`. If its
    /// author left then, no quorum can have vouched for it (R9).
    fn is_ruled_out(&self, head: &Head, closing: &Said, threshold: usize) -> bool {
        let lies = self.lies.values().filter(|lie| lie.epoch == closing.epoch);
        let without = self.closings(closing.epoch).chain(lies).filter(|it| {
            it.author != closing.author && !self.reach(heads(it)).covers(head, || None)
        });
        BTreeSet::from_iter(without.map(|it| it.author)).len() >= threshold
    }

    fn reach(&self, heads: &[Head]) -> Reach {
        let (mut facts, mut open) =
            (BTreeSet::new(), Vec::from_iter(heads.iter().map(|it| it.fact)));
        while let Some(fact) = open.pop() {
            if facts.insert(fact) {
                open.extend(self.named.get(&fact).into_iter().flatten());
            }
        }
        let bases = self.bases.iter().filter(|(fact, _)| facts.contains(fact));
        Reach { based: bases.map(|(_, epoch)| *epoch).max(), facts }
    }

    fn closings(&self, epoch: u64) -> impl Iterator<Item = &Said> {
        let all = self.honest.values().flat_map(BTreeMap::values);
        all.filter(move |said| said.epoch == epoch && matches!(said.word, Word::Closing(..)))
    }
}

/// Whether one guardian may say `later` after `earlier`. `covers` is about `later`.
fn follows(
    earlier: &Said,
    later: &Said,
    covers: impl Fn(&Head) -> bool + Copy,
) -> Result<(), &'static str> {
    let same_epoch = earlier.epoch == later.epoch;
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
