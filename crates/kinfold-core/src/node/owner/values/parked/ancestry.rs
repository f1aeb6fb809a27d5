//! [Ancestry] among parked facts.
//!
//! A parked branch was one fork of its log, even where it has gaps now. From one branch to another,
//! only a run's hash of the fact before it tells.

use super::catalog::{Catalog, ParkedBranch, ParkedWrite};
use crate::journal::{Ancestry, Journal};
use crate::node::Owner;
use crate::node::env::stretches::Stretch;
use crate::{Head, LogId, Result};

impl Owner<'_> {
    /// Whether one of `writes` is known to replace `other`: a write of their key, and how lists name it.
    pub(in crate::node) fn any_replaces(
        &mut self,
        journal: &Journal,
        writes: &[ParkedWrite],
        other: (Head, Stretch),
    ) -> Result<bool> {
        for write in writes {
            if self.parked_replaces(journal, write, other)? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Whether `write` is known to come after `other` in the same log.
    pub(in crate::node) fn is_later_in_log(
        &mut self,
        journal: &Journal,
        write: &ParkedWrite,
        other: Head,
    ) -> Result<bool> {
        Ok(write.save.log == other.log
            && self.parked_replaces(journal, write, (other, Stretch::of(other, None)))?)
    }

    fn parked_replaces(
        &mut self,
        journal: &Journal,
        write: &ParkedWrite,
        (other, named): (Head, Stretch),
    ) -> Result<bool> {
        if write.lists(other, &named) {
            return Ok(true);
        }
        if !write.is_past(&other) {
            return Ok(false);
        }
        let Some(catalog) = self.catalog(journal)? else { return Ok(false) };
        match self.parked_ancestry(journal, &catalog, &other, write.save)? {
            Ancestry::Unknown => Ok(!self.shows_fork(journal, &catalog, other.log)?),
            answer => Ok(answer == Ancestry::Yes),
        }
    }

    /// The last fact up to `tip` that is neither held nor parked, if there is any in its log.
    pub(in crate::node::owner) fn last_gap(
        &mut self,
        journal: &Journal,
        mut tip: Head,
    ) -> Result<Option<Head>> {
        let catalog = self.own_catalog(journal)?;
        while tip.seq > 0 && journal.find(&mut self.env.rows, &tip)?.is_none() {
            let branch = catalog.as_ref().map(|it| self.parked_branch(it, &tip)).transpose()?;
            let Some(branch) = branch.flatten() else { return Ok(Some(tip)) };
            let span = branch.facts.iter().find(|span| tip.seq < span.end());
            match self.before_run(branch, span.map_or(tip.seq, |span| span.first))? {
                Some(before) if before.seq < tip.seq => tip = before,
                _ => return Ok(Some(tip)),
            }
        }
        Ok(None)
    }

    fn parked_ancestry(
        &mut self,
        journal: &Journal,
        catalog: &Catalog,
        head: &Head,
        mut tip: Head,
    ) -> Result<Ancestry> {
        while head.log == tip.log {
            let answer = journal.ancestry(&mut self.env.rows, head, &[tip])?;
            if answer != Ancestry::Unknown {
                return Ok(answer);
            }
            let Some(branch) = self.parked_branch(catalog, &tip)? else { break };
            match self.before_run(branch, head.seq)? {
                Some(before) if before.seq < head.seq => {
                    let is_same = self.run_in(branch, head)?.is_some();
                    return Ok(if is_same { Ancestry::Yes } else { Ancestry::No });
                }
                Some(before) if before.seq < tip.seq => tip = before,
                _ => break,
            }
        }
        Ok(Ancestry::Unknown)
    }

    /// Whether two of the held and parked facts of `log` are known to have one position.
    fn shows_fork(&mut self, journal: &Journal, catalog: &Catalog, log: LogId) -> Result<bool> {
        let mut tips = Vec::from_iter(journal.branches().map(|(_, it)| it.tip));
        tips.retain(|tip| tip.log == log);
        for branch in catalog.branches.iter().filter(|it| it.log == log) {
            let last = branch.facts.iter().last().map_or(0, |span| span.end() - 1);
            let fact = self.run_from(branch, last)?.and_then(|it| it.index.ids.last().copied());
            tips.extend(fact.map(|fact| Head { log, seq: last, fact }));
        }
        tips.sort_by_key(|tip| tip.seq);
        for (index, low) in tips.iter().enumerate() {
            for high in &tips[index + 1..] {
                if self.parked_ancestry(journal, catalog, low, *high)? == Ancestry::No {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }

    fn parked_branch<'a>(
        &mut self,
        catalog: &'a Catalog,
        head: &Head,
    ) -> Result<Option<&'a ParkedBranch>> {
        for branch in &catalog.branches {
            if self.run_in(branch, head)?.is_some() {
                return Ok(Some(branch));
            }
        }
        Ok(None)
    }

    /// The fact before the first run of `branch` that reaches position `seq`.
    pub(super) fn before_run(&mut self, branch: &ParkedBranch, seq: u64) -> Result<Option<Head>> {
        let run = self.run_from(branch, seq)?.map(|it| it.run);
        Ok(run.map(|it| Head { log: it.log, seq: it.first.saturating_sub(1), fact: it.previous }))
    }
}
