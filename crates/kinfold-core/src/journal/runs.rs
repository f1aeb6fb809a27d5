//! Taking runs of facts in.

use super::logs::{Lineage, SegmentIndex};
use super::room::{Fit, LogRoom, Offer};
use super::{Admission, Branch, Giver, Journal, News, Place, Segment, Verdict};
use crate::fact::Run;
use crate::limits::{LINEAGE_POSITIONS_MAX, STATEMENT_BYTES_MAX};
use crate::rows::Rows;
use crate::{FactId, Head, Result};

impl Journal {
    /// Checks and stores a run from a peer. `ids` are its facts' hashes.
    pub fn offer_run(
        &mut self,
        rows: &mut Rows,
        mut run: Run,
        mut ids: Vec<FactId>,
        terms: Admission,
    ) -> Result<Verdict> {
        if self.epoch.has_ended() {
            return Ok(Verdict::Known);
        }
        let (log, first) = (run.log, run.first);
        let head = |index: usize| Head { log, seq: first + index as u64, fact: ids[index] };
        let last = head(ids.len() - 1);
        let Some(tenure) = self.tenure(rows, log.seat)? else { return Ok(Verdict::NeedsCommits) };

        // Count the facts of the run that are held already. Most runs continue a tip.
        let before = Head { log, seq: first - 1, fact: run.previous };
        let mut after = self.find(rows, &before)?;
        if after.is_none() && first > 1 {
            return Ok(Verdict::NeedsFacts);
        }
        if self.find(rows, &last)?.is_some() {
            return Ok(Verdict::Known);
        }
        let (mut held, mut lacking) = (0, ids.len() - 1);
        while held < lacking {
            let middle = (held + lacking) / 2;
            match self.find(rows, &head(middle))? {
                Some(place) => (held, after) = (middle + 1, Some(place)),
                None => lacking = middle,
            }
        }
        if let Some(previous) = ids.drain(..held).next_back() {
            run.skip(held, previous);
        }

        // A relay cannot tell where a log forked among the facts that it has forgotten.
        if after.is_some_and(|after| self.has_forgotten(after)) {
            return Ok(Verdict::NeedsFacts);
        }
        let Some(lineage) = self.lineage_of(rows, &run, after)? else {
            return Ok(Verdict::NeedsFacts);
        };
        let is_new_base = run.base.as_ref().is_some_and(|base| base.epoch > lineage.based);
        let grows = after.filter(|_| self.is_tip(after)).map(|tip| tip.branch);
        let (starts_branch, log_room) = (grows.is_none(), self.log_room(rows, log.seat, grows)?);
        let offer = Offer { tenure, starts_branch, log_room, is_new_base, last: last.fact };
        let fit = self.fit(rows, (&run, &ids), offer, terms)?;
        let (room, is_past_share) = match fit {
            Fit::Within(room) => (room, false),
            Fit::Reserve(room) | Fit::Tailed(room, _) => (room, true),
            Fit::Nowhere(_) if terms.from == Giver::Twin => (self.root.room, false),
            Fit::Nowhere(verdict) => return Ok(verdict),
        };
        if run.weight_bytes() > STATEMENT_BYTES_MAX as u64
            || !run.signature.verify(&tenure.key.0, &last.digest(self.id))
            || !self.may_lack_bodies(rows, &run, &ids)?
        {
            return Ok(Verdict::Refused);
        }
        if let Some(base) = &run.base {
            if base.epoch > self.epoch.number {
                return Ok(Verdict::NeedsCommits);
            }
            if !tenure.includes(base.epoch) || !self.is_whole_base(rows, base, &lineage)? {
                return Ok(Verdict::Refused);
            }
        }
        if let LogRoom::Adoptable(branch) = log_room
            && !self.is_known_to_be_named(rows, offer, terms.from)?
        {
            self.adopt(rows, branch)?;
        }
        if is_past_share && self.is_proven(rows, ids[0])? {
            self.forget_proofs(rows, &ids)?;
        }
        if let Fit::Tailed(_, bytes) = fit {
            self.note_tails(rows, bytes)?;
        }
        self.root.room = room;
        self.append(rows, run, ids, after, lineage)?;
        Ok(Verdict::Stored)
    }

    /// What the first fact of `run` follows from, if all that is held. `after` is its previous.
    pub fn lineage_of(
        &self,
        rows: &mut Rows,
        run: &Run,
        after: Option<Place>,
    ) -> Result<Option<Lineage>> {
        let Some(mut lineage) = self.find_all(rows, &run.parents)? else { return Ok(None) };
        if let Some(after) = after {
            lineage.join(&self.closure(rows, after)?);
        }
        Ok(Some(lineage))
    }

    /// Stores a run that was checked or written here, and returns the place of its last fact.
    pub fn append(
        &mut self,
        rows: &mut Rows,
        run: Run,
        ids: Vec<FactId>,
        after: Option<Place>,
        mut lineage: Lineage,
    ) -> Result<Place> {
        let retires = self.new_base(rows, &run, after)?;
        lineage.based = lineage.based.max(run.base.as_ref().map_or(0, |base| base.epoch));
        let tip = Head { log: run.log, seq: run.last(), fact: ids[ids.len() - 1] };
        let branch = match after.filter(|_| self.is_tip(after)) {
            Some(after) => after.branch,
            None => {
                let (start, parent) = (run.first - 1, after.map(|place| place.branch));
                let lineage = lineage.clone();
                self.root.branches.push(Branch {
                    tip,
                    start,
                    parent,
                    lineage,
                    lineage_from: run.first,
                });
                self.root.branches.len() - 1
            }
        };
        let positions = self.named_branches().count() * self.root.branches.len();
        let forgets = positions > LINEAGE_POSITIONS_MAX;
        self.root.branches.iter_mut().take_while(|_| forgets).for_each(Branch::forget_lineage);
        let held = &mut self.root.branches[branch];
        held.tip = tip;
        if run.names_others() || forgets {
            (held.lineage, held.lineage_from) = (lineage.clone(), run.first);
        }
        self.root.bytes += run.weight_bytes();
        self.dirty = true;

        let last = Place { branch, seq: tip.seq };
        if let Some(epoch) = retires {
            self.retire(rows, epoch, &lineage.ancestors)?;
        }
        if after.is_some_and(|after| after.branch == branch && self.is_retired(after)) {
            // An orphan has come late, so the summary holds its branch again.
            self.save_retired(rows)?;
        }
        let (ancestors, based) = (self.fold(&lineage.ancestors), lineage.based);
        let index = SegmentIndex { first: run.first, ids, ancestors, based };
        let segment = Segment { index, run };
        rows.put_over(&self.segment_key(last), &segment, 0)?;
        let first = segment.run.first;
        self.news.push(News::Facts(segment.run, segment.index.ids));
        self.credit_arrived(rows, first, last)?;
        self.weigh_orphans(rows)?;
        Ok(last)
    }

    /// The latest epoch that a fact of a current device is, or follows, a base for.
    pub fn based(&self) -> u64 {
        self.live_branches().map(|(_, branch)| branch.lineage.based).max().unwrap_or(0)
    }

    /// The epoch of the base in `run`, unless the fact before it already follows one as late.
    pub(super) fn new_base(
        &self,
        rows: &mut Rows,
        run: &Run,
        after: Option<Place>,
    ) -> Result<Option<u64>> {
        let Some(base) = &run.base else { return Ok(None) };
        let before = after.map(|after| self.closure(rows, after)).transpose()?;
        Ok((base.epoch > before.unwrap_or_default().based).then_some(base.epoch))
    }

    fn is_tip(&self, place: Option<Place>) -> bool {
        place.is_some_and(|place| self.root.branches[place.branch].tip.seq == place.seq)
    }
}
