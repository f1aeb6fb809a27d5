//! What the former journal proves about the values of one key (R20).
//!
//! Another phone's pending write may be a thief's, and turn out to be an orphan. So only a *firm*
//! write replaces a value for good: one that is settled, or that its own phone brings to the successor.

use std::collections::BTreeSet;

use super::origin::{Original, SaveId};
use crate::journal::{Cut, Journal, Place};
use crate::node::Owner;
use crate::node::owner::values::index::distinct_puts;
use crate::node::owner::values::writes::Write;
use crate::{Key, Result, SaveState, Version};

/// A value of the former journal.
#[derive(Clone)]
pub(super) struct Source {
    pub version: Version,
    /// Its own hash, and if it is a copy itself, those of its originals and twins.
    pub names: Vec<SaveId>,
    /// The save with which such a line of copies began.
    pub first: Option<SaveId>,
}

/// The puts of one key, by what has become of them.
#[derive(Default)]
pub(super) struct Verdict {
    /// Those that a read shows.
    pub current: Vec<Source>,
    /// Those that it would show but for writes that are not firm.
    pub withheld: Vec<Source>,
    /// The names of those that are replaced for good, each with the write that has that name.
    pub replaced: Vec<(SaveId, Place)>,
    /// Whether there are others: writes that are not firm have replaced them, and nor are they firm.
    pub has_hidden: bool,
    /// Every write of the key.
    pub history: Vec<Write>,
    /// Those that are not firm.
    pub infirm: Vec<Write>,
    /// The last firm one in each branch.
    firm: Vec<Write>,
}

impl Verdict {
    fn keeps(&self, name: SaveId) -> bool {
        self.current.iter().chain(&self.withheld).any(|it| it.names.contains(&name))
    }

    pub fn source(&self, version: Version) -> Source {
        let (mut names, mut first) = (BTreeSet::from([SaveId::of(version.save.fact)]), None);
        if let Some(write) = self.history.iter().find(|it| it.fact == version.save.fact) {
            first = write.originals().last();
            let twins = self.history.iter().filter(|it| it.is_twin_of(write));
            names.extend(twins.flat_map(Write::names));
        }
        Source { version, names: Vec::from_iter(names), first }
    }
}

impl Owner<'_> {
    /// Judges the writes of `key`, which shows the `current` values. Their own phones have `brought` some.
    pub(super) fn judge(
        &mut self,
        former: &Journal,
        key: &Key,
        current: Vec<Version>,
        brought: &Cut,
    ) -> Result<Verdict> {
        let (newest, mut verdict) = (self.newest(former, key)?, Verdict::default());
        self.visit_history(former, key, newest.clone(), |it| verdict.history.push(it.clone()))?;
        verdict.current = current.into_iter().map(|it| verdict.source(it)).collect();
        let mut cut = former.root.settled.clone();
        for write in newest.iter().filter(|it| !former.root.settled.has(it.place)) {
            if let Some(write) = self.write_within(former, key, write, brought)?
                && self.state_at(former, write.place)? == SaveState::Pending
            {
                cut.join(&former.closure(&mut self.home.rows, write.place)?.ancestors);
            }
        }
        for write in &newest {
            verdict.firm.extend(self.write_within(former, key, write, &cut)?);
        }
        let (mut standing, below) = self.rank(former, verdict.firm.clone())?;
        self.drop_ended_copies(former, key, below, [&mut standing, &mut Vec::new()])?;
        let mut withheld = distinct_puts(former, &standing);
        withheld.retain(|it| !verdict.keeps(SaveId::of(it.fact)));
        let withheld = self.versions(former, withheld)?;
        verdict.withheld = withheld.into_iter().map(|it| verdict.source(it)).collect();
        let mut replaced = Vec::new();
        for write in &verdict.history {
            if cut.has(write.place) || self.is_dismissed(former, write, &standing, newest.len())? {
                let names = write.names().filter(|_| write.bytes.is_some());
                let names = names.chain(write.ends(false)).filter(|it| !verdict.keeps(*it));
                replaced.extend(names.map(|it| (it, write.place)));
            } else if write.bytes.is_some() && !verdict.keeps(SaveId::of(write.fact)) {
                verdict.has_hidden = true;
            }
        }
        let infirm = verdict.history.iter().filter(|it| !cut.has(it.place)).cloned().collect();
        Ok(Verdict { replaced, infirm, ..verdict })
    }

    /// Whether one of `standing` replaces `write`, which may be an orphan (R5).
    fn is_dismissed(
        &mut self,
        former: &Journal,
        write: &Write,
        standing: &[Write],
        branches: usize,
    ) -> Result<bool> {
        let (named, rows) = (write.stretch(former), &mut self.home.rows);
        for by in standing {
            if former.closure(rows, by.place)?.ancestors.has(write.place)
                || by.lists_hash(write.fact)
                || by.dismisses(former, rows, &named)?
                || by.hides(former, rows, write, branches)?
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Whether the `original` of a copy is replaced for good, though the index may no longer have it.
    pub(super) fn is_replaced(
        &mut self,
        former: &Journal,
        verdict: &Verdict,
        original: &Original,
        heeds_releases: bool,
    ) -> Result<bool> {
        if original.names().any(|it| verdict.keeps(it)) {
            return Ok(false);
        }
        if original.names().any(|name| verdict.replaced.iter().any(|it| it.0 == name)) {
            return Ok(true);
        }
        let rows = &mut self.home.rows;
        let Some((place, head)) = original.find(former, rows)? else { return Ok(false) };
        for write in verdict.firm.iter().filter(|it| it.place != place) {
            if write.lists_hash(head.fact)
                || former.closure(rows, write.place)?.ancestors.has(place)
            {
                return Ok(true);
            }
        }
        // A write can replace a lost save without descending from it. A release names only positions.
        Ok(heeds_releases
            && (former.root.settled.has(place) && !former.is_forked(head.log))
            && former.is_compacted(rows, &head)?)
    }
}
