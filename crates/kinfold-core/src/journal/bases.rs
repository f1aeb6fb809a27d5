//! What a base must have as its ancestors (R11).
//!
//! Any t closings name every acknowledged fact, and each has a head in every log of which it names
//! anything. So a base may go by other closings in each log of a device that has just been removed.
//! A late closing then stands in only for the logs in which one of the commit's names a lost fact, and
//! what its guardian took from a thief in another log does not settle.

use std::collections::{BTreeMap, BTreeSet};

use super::{Branch, Cut, Journal, Lineage, Place};
use crate::chain::Beginning;
use crate::fact::Base;
use crate::limits::HEADS_MAX;
use crate::rows::{Rows, missing};
use crate::statement::{Kind, Section, Statement};
use crate::{Head, LogId, Result};

/// The heads of one closing: by log for the devices that its commit removed, and the rest under `None`.
type Parts = BTreeMap<Option<LogId>, Vec<Head>>;

impl Journal {
    /// A base for `epoch`, which was taken over with `closings`, and the heads that it must name.
    pub fn plan_base(
        &self,
        rows: &mut Rows,
        epoch: u64,
        closings: Vec<Statement>,
    ) -> Result<(Base, Vec<Head>)> {
        let wide = self.wide_base(rows, epoch, &closings)?;
        if wide.closings.len() > closings.len()
            && let Some(parents) = self.parents_within(rows, &wide, &self.whole_cut())?
        {
            return Ok((wide, parents));
        }
        self.narrow_base(rows, epoch, closings)
    }

    /// A base for `epoch` that names only facts in `cut`, if the closings allow one.
    pub fn plan_base_within(
        &self,
        rows: &mut Rows,
        epoch: u64,
        cut: &Cut,
    ) -> Result<Option<(Base, Vec<Head>)>> {
        let Some(closed) = epoch.checked_sub(1) else { return Ok(None) };
        let won = self.winner(rows, closed)?.id();
        let mut late = self.statements(rows, Section::of(closed), Kind::Closing)?;
        late.retain(|it| it.closing().is_some_and(|closing| closing.proposal == won));
        let wide = self.wide_base(rows, epoch, &late)?;
        if let Some(parents) = self.parents_within(rows, &wide, cut)? {
            return Ok(Some((wide, parents)));
        }
        let (mut whole, quorum) = (Vec::new(), self.epoch_at(rows, closed)?.quorum());
        for closing in wide.closings.chunks(1) {
            let named = self.find_all(rows, &Vec::from_iter(heads_of(closing).copied()))?;
            if whole.len() < quorum && named.is_some_and(|it| cut.covers(&it.ancestors)) {
                whole.extend_from_slice(closing);
            }
        }
        (whole.len() == quorum).then(|| self.narrow_base(rows, epoch, whole)).transpose()
    }

    /// Whether `head` holds no save that can still be acknowledged: it is an orphan, or a base that the recovered
    /// device has replaced with a settled one. That device begins each log with a base until then.
    pub fn is_passed_over(&self, rows: &mut Rows, head: &Head) -> Result<bool> {
        let (LogId { seat, .. }, since) = (head.log, self.root.room.since);
        let is_recovered =
            self.epoch.devices.iter().any(|it| (it.number, it.joined) == (seat, since));
        for (tip, Branch { tip: Head { log, .. }, start, .. }) in self.branches() {
            let first = Place { seq: 1, ..tip };
            if (is_recovered && since > 0 && head.seq == 1)
                && (log.seat, *start) == (seat, 0)
                && log.device_stream() > head.log.device_stream()
                && self.root.settled.has(first)
                && self.segment(rows, first)?.run.base.is_some_and(|it| it.epoch == since)
            {
                return Ok(true);
            }
        }
        Ok(self.has_base_for(seat))
    }

    /// A base with just a quorum of `closings`, whose heads are all held. It always fits in a run.
    fn narrow_base(
        &self,
        rows: &mut Rows,
        epoch: u64,
        closings: Vec<Statement>,
    ) -> Result<(Base, Vec<Head>)> {
        let based = self.find_held(rows, &Vec::from_iter(heads_of(&closings).copied()))?.based;
        let parents = self.base_parents(rows, &closings, based)?;
        Ok((Base { epoch, closings }, parents))
    }

    /// A base with the commit's own closings, and then those of the other guardians in `late`.
    fn wide_base(&self, rows: &mut Rows, epoch: u64, late: &[Statement]) -> Result<Base> {
        let Beginning::Commit(commit) = self.beginning(rows, epoch)? else { return Err(missing()) };
        let mut wide = Base { epoch, closings: commit.closings };
        for late in late {
            if wide.closings.iter().all(|it| it.author != late.author) {
                wide.closings.push(late.clone());
            }
        }
        Ok(wide)
    }

    /// Heads in `cut` that make `base` whole, unless its closings are too large for a run.
    fn parents_within(&self, rows: &mut Rows, base: &Base, cut: &Cut) -> Result<Option<Vec<Head>>> {
        if heads_of(&base.closings).count() > HEADS_MAX {
            return Ok(None);
        }
        let mut held = Lineage::default();
        for head in heads_of(&base.closings) {
            if let Some(place) = self.find(rows, head)?.filter(|place| cut.has(*place)) {
                held.join(&self.closure(rows, place)?);
            }
        }
        let Some(parents) = self.heads_to_base(rows, base, &held)? else { return Ok(None) };
        // The earlier base that it counted on may be among the facts that it leaves out.
        let lineage = self.find_held(rows, &parents)?;
        Ok(self.heads_to_base(rows, base, &lineage)?.map(|_| parents))
    }

    /// The heads of `closings` that a base must name, given the bases among its ancestors.
    pub fn base_parents(
        &self,
        rows: &mut Rows,
        closings: &[Statement],
        based: u64,
    ) -> Result<Vec<Head>> {
        let mut parents = Vec::new();
        for head in heads_of(closings) {
            let left = self.tenure(rows, head.log.seat)?.and_then(|tenure| tenure.left);
            if left.is_none_or(|left| left > based) && !parents.contains(head) {
                parents.push(*head);
            }
        }
        Ok(parents)
    }

    pub(super) fn is_whole_base(
        &self,
        rows: &mut Rows,
        base: &Base,
        lineage: &Lineage,
    ) -> Result<bool> {
        let Some(closed) = base.epoch.checked_sub(1) else { return Ok(false) };
        let won = self.winner(rows, closed)?.id();
        Ok(self.epoch_at(rows, closed)?.is_closed_by(self.id, won, &base.closings)
            && self.heads_to_base(rows, base, lineage)?.is_some())
    }

    /// Heads `within` a lineage that have every fact below them which was acknowledged before the
    /// epoch of `base`, if its closings show that there are such. The first closings are preferred.
    pub(super) fn heads_to_base(
        &self,
        rows: &mut Rows,
        base: &Base,
        within: &Lineage,
    ) -> Result<Option<Vec<Head>>> {
        let closed = self.epoch_at(rows, base.epoch.saturating_sub(1))?;
        // A closing leaves out the logs below a base that it names. An earlier base may be in any
        // log, so no log may be set apart before one is covered. A later one is among the rest.
        let sets_apart = within.based >= closed.removal;
        let (mut closings, mut lacking) = (Vec::new(), BTreeSet::new());
        for closing in base.closings.chunks(1) {
            let mut parts = Parts::new();
            for head in self.base_parents(rows, closing, within.based)? {
                let left = self.tenure(rows, head.log.seat)?.and_then(|tenure| tenure.left);
                let part = (sets_apart && left == Some(base.epoch)).then_some(head.log);
                parts.entry(part).or_default().push(head);
                if !self.find(rows, &head)?.is_some_and(|place| within.ancestors.has(place)) {
                    lacking.insert(head);
                }
            }
            closings.push(parts);
        }
        let is_whole = |parts: &Parts, part| {
            parts.get(&part).into_iter().flatten().all(|head| !lacking.contains(head))
        };
        closings.retain(|parts| is_whole(parts, None));
        let mut heads =
            BTreeSet::from_iter(closings.iter().filter_map(|it| it.get(&None)).flatten());
        let all = closings.iter().flat_map(Parts::keys).copied().chain([None]);
        for part in BTreeSet::from_iter(all) {
            let whole = Vec::from_iter(closings.iter().filter(|parts| is_whole(parts, part)));
            let Some(quorum) = whole.get(..closed.quorum()) else { return Ok(None) };
            heads.extend(quorum.iter().filter_map(|parts| parts.get(&part)).flatten());
        }
        Ok(Some(heads.into_iter().copied().collect()))
    }
}

fn heads_of(closings: &[Statement]) -> impl Iterator<Item = &Head> {
    closings.iter().filter_map(Statement::closing).flat_map(|closing| &closing.heads)
}
