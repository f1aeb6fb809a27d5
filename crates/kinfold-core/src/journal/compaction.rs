//! Committed compactions, from their wait to the dropping of their bodies (R17).
//!
//! Bodies go only after a second commit, the release. So the chain alone shows whether a compaction
//! was cancelled in time, and no replica has to take a peer's word for it.

mod consents;
mod former;
mod opposition;
mod released;
mod spans;
mod stripped;

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

pub(crate) use self::opposition::Opposition;
pub(crate) use self::spans::Spans;
use super::{Cut, Journal, Place};
use crate::fact::FactBody;
use crate::limits::{COMPACTIONS_MAX, GRACE_S, UNASKED_WAIT_S};
use crate::proposal::{Change, Compaction, Motion, Proposal, Span};
use crate::rows::{Rows, missing};
use crate::statement::Body;
use crate::{FactId, Hash, Head, Lane, Result};

/// The committed compactions whose bodies this replica still holds.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Compactions {
    pub waiting: Vec<Waiting>,
    /// The epochs of those that have been released.
    pub released: Vec<u64>,
    /// The phone whose steady time this counts in. A data folder can outlive its vault.
    pub timed_by: Option<u64>,
    pub plan: Plan,
    /// The epoch, head and position at which the last step stopped dropping bodies. Without it, the
    /// next step reads from the start, and writes no run twice.
    #[serde(skip)]
    stopped_at: Option<(u64, Head, u64)>,
}

/// A compaction that waits for its release, or a deletion for its end. All but the first four fields are this phone's own.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Waiting {
    /// The epoch that it began.
    pub epoch: u64,
    pub unasked: bool,
    pub deletes: bool,
    /// The epoch that began with the last recovery or removal after it, or else its own.
    pub since: u64,
    /// The steady time at which its wait is over.
    pub until_s: u64,
    /// A wait that must follow too, and that this phone has not started to count.
    pub owed_s: u64,
    /// The sum of the ids of the guardians' statements on their waits, when they were last read.
    pub heard: u64,
    /// Whether a quorum of those say that its wait is over.
    pub is_agreed: bool,
    /// On a guardian: the epoch in which it last spoke of this wait, and whether that was over.
    pub said: Option<(u64, bool)>,
    pub check: Check,
}

/// What a device has found out about a wait. The first two are stored as 0.6.0's `Option<bool>` was.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub(crate) enum Check {
    /// The app has not been told of it.
    #[default]
    Unseen,
    /// The verdict of 0.6.0, which let values go that it could not see.
    Old(bool),
    /// The device lacks facts or keys that the check needs. A deletion stays at this.
    Pending,
    /// All that it names has been replaced.
    Passed,
    Failed,
}

/// When a device proposes its next compaction, in steady time.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Plan {
    pub look_s: Option<u64>,
    /// Since when it has known of replaced bodies that no compaction names.
    pub found_s: Option<u64>,
    /// Since when it has wanted to propose one.
    pub wanted_s: Option<u64>,
    /// When it last warned that the journal is nearly full.
    pub warned_s: Option<u64>,
}

impl Waiting {
    pub fn new(epoch: u64, unasked: bool) -> Self {
        let owed_s = if unasked { UNASKED_WAIT_S } else { GRACE_S };
        Self { epoch, unasked, since: epoch, owed_s, ..Self::default() }
    }

    /// What a device's objection to it names.
    pub fn id(&self) -> Hash {
        Self::id_in(self.epoch)
    }

    /// The same for any wait that begins with `epoch`, which may be still to come.
    pub fn id_in(epoch: u64) -> Hash {
        Hash::of("kinfold 1 waiting", &epoch)
    }

    pub fn left_s(&self, now_s: u64) -> u64 {
        self.until_s.saturating_sub(now_s).max(self.owed_s)
    }

    /// Notes that `epoch` began with a recovery or a removal, after which 30 days must pass.
    pub fn prolong(&mut self, epoch: u64) {
        (self.since, self.owed_s) = (epoch, self.owed_s.max(GRACE_S));
        (self.heard, self.is_agreed) = (0, false);
    }

    /// Starts to count what is owed.
    pub fn start(&mut self, now_s: u64) {
        if self.owed_s > 0 {
            let until_s = now_s.saturating_add(std::mem::take(&mut self.owed_s));
            self.until_s = self.until_s.max(until_s);
        }
        // 0.5.0 may have timed it by a wall clock that was far ahead.
        self.until_s = self.until_s.min(now_s.saturating_add(UNASKED_WAIT_S));
    }

    /// Shortens the wait to what `quorum` guardians had left, counting only those who knew of all
    /// that has prolonged it. They spoke before `now_s`, so they have no more left now.
    ///
    /// Each statement comes with its phone, which counts once though it has an old seat and a new one.
    pub fn hear<'a>(
        &mut self,
        said: impl Iterator<Item = (impl Ord, &'a Body)>,
        quorum: usize,
        now_s: u64,
    ) {
        let mut least_s = BTreeMap::new();
        for (phone, said) in said {
            if let Body::Waits { epoch, left_s } = said
                && *epoch >= self.since
                && let Some(&(_, left_s)) = left_s.iter().find(|(of, _)| *of == self.epoch)
            {
                least_s.entry(phone).and_modify(|it| *it = left_s.min(*it)).or_insert(left_s);
            }
        }
        let mut lefts_s = Vec::from_iter(least_s.into_values());
        lefts_s.sort_unstable();
        let left_s = lefts_s.get(quorum.wrapping_sub(1)).copied().unwrap_or(u64::MAX);
        self.until_s = self.until_s.min(now_s.saturating_add(left_s));
        self.is_agreed = left_s == 0;
    }
}

impl Compaction {
    /// How many facts it names.
    pub fn fact_count(&self) -> u64 {
        let spans = self.logs.iter().flat_map(|(_, spans)| spans);
        spans.fold(0, |sum, span| span.count.saturating_add(sum))
    }

    /// Each head with the positions that it names, in order and none of them above it.
    pub fn named(&self) -> impl Iterator<Item = (Head, Spans)> {
        self.logs.iter().map(|(head, spans)| {
            let end = head.seq.saturating_add(1);
            (*head, spans.iter().map(|it| Span::between(it.first, it.end().min(end))).collect())
        })
    }
}

impl Journal {
    /// Drops the bodies of each compaction that has been released, and whose heads are settled here.
    /// It stops once it has rewritten runs of about `bytes`, which it counts down. It also stops at
    /// facts that a release shows to have been [stripped], and returns those.
    pub fn drop_some(&mut self, rows: &mut Rows, bytes: &mut u64) -> Result<Vec<FactId>> {
        for epoch in self.root.compactions.released.clone() {
            let compaction = self.compaction(rows, epoch)?;
            let stripped = self.stripped(rows, &compaction)?;
            if !stripped.is_empty() {
                return Ok(stripped);
            }
            if self.has_settled_heads_of(rows, &compaction)? {
                let mut stopped_at = self.root.compactions.stopped_at.filter(|it| it.0 == epoch);
                for (head, spans) in compaction.named() {
                    let from = stopped_at.take_if(|it| it.1 == head).map_or(1, |it| it.2);
                    let top = self.find(rows, &head)?.ok_or_else(missing)?;
                    if stopped_at.is_none()
                        && let Some(seq) = self.drop_bodies(rows, top, &spans, from, bytes)?
                    {
                        self.root.compactions.stopped_at = Some((epoch, head, seq));
                        return Ok(Vec::new());
                    }
                }
                self.root.compactions.released.retain(|other| *other != epoch);
                self.dirty = true;
            } else if self.root.waiting > 0 {
                // A new replica would read every later one in vain, after each run that it fetches.
                break;
            }
        }
        Ok(Vec::new())
    }

    /// How many releases have yet to drop all their bodies.
    pub fn releases_left(&self) -> usize {
        self.root.compactions.released.len()
    }

    pub fn has_settled_heads_of(&self, rows: &mut Rows, compaction: &Compaction) -> Result<bool> {
        Ok(self.settled_below(rows, compaction)?.is_some())
    }

    /// The heads of `compaction` and their ancestors, if all are settled here.
    pub fn settled_below(&self, rows: &mut Rows, compaction: &Compaction) -> Result<Option<Cut>> {
        let heads: Vec<Head> = compaction.logs.iter().map(|(head, _)| *head).collect();
        let below = self.find_all(rows, &heads)?.map(|named| named.ancestors);
        Ok(below.filter(|below| self.root.settled.covers(below)))
    }

    /// Whether the proposer of `compaction` held all the large values that are settled here. One on a
    /// metered link may not have, and what it left out has waited long enough.
    fn knew_large_values(&self, rows: &mut Rows, compaction: &Compaction) -> Result<bool> {
        let heads = Vec::from_iter(compaction.logs.iter().map(|(head, _)| *head));
        let known = self.find_held(rows, &heads)?.ancestors;
        let is_bulk = |it: &Place| self.root.branches[it.branch].tip.log.lane == Lane::Bulk;
        Ok(self.root.settled.places().filter(is_bulk).all(|place| known.has(place)))
    }

    /// The compaction that began `epoch`, if it still waits.
    pub fn waiting_compaction(&self, epoch: u64) -> Option<&Waiting> {
        self.root.compactions.waiting.iter().find(|waiting| waiting.epoch == epoch)
    }

    /// The compaction that began `epoch`.
    pub fn compaction(&self, rows: &mut Rows, epoch: u64) -> Result<Compaction> {
        match self.winner(rows, epoch.checked_sub(1).ok_or_else(missing)?)?.motion {
            Motion::Change { change: Change::Compact(compaction), .. } => Ok(compaction),
            _ => Err(missing()),
        }
    }

    /// Why `change` may not be proposed, if it is about compactions.
    pub(super) fn refuse_compaction(&self, change: &Change) -> Option<&'static str> {
        let waiting = self.root.compactions.waiting.len();
        match change {
            Change::Compact(compaction) => {
                let mut heads = compaction.logs.iter().map(|(head, _)| head);
                if heads.any(|head| head.log.seat >= self.epoch.devices_seated) {
                    return Some("the compaction names a device that has never had a seat");
                }
                let most =
                    if compaction.is_unasked() { COMPACTIONS_MAX / 2 } else { COMPACTIONS_MAX };
                (waiting >= most).then_some("too many compactions wait for their release")
            }
            Change::Delete => self.deletion().map(|_| "a deletion is waiting already"),
            Change::End => self.deletion().is_none().then_some("no deletion is waiting"),
            _ => {
                let epochs = change.released();
                (epochs.len() > waiting
                    || epochs
                        .iter()
                        .any(|it| self.waiting_compaction(*it).is_none_or(|it| it.deletes)))
                .then_some("that compaction was cancelled, or has been released")
            }
        }
    }

    /// Notes a proposal that has just won.
    pub(super) fn note_compaction(&mut self, rows: &mut Rows, proposal: &Proposal) -> Result<()> {
        let (number, compactions) = (self.epoch.number, &mut self.root.compactions);
        match proposal.change() {
            change @ (None | Some(Change::RemoveDevice(_))) => {
                // A thief may have had a hand in them. Those with yeses end with a recovery, and a
                // deletion with a removal too.
                compactions.waiting.retain(|it| it.unasked || (change.is_some() && !it.deletes));
                compactions.waiting.iter_mut().for_each(|waiting| waiting.prolong(number));
            }
            Some(Change::CancelCompactions) => compactions.waiting.clear(),
            Some(Change::Delete) => {
                // First, so that it is always among those whose waits the guardians state.
                compactions
                    .waiting
                    .insert(0, Waiting { deletes: true, ..Waiting::new(number, false) });
            }
            Some(Change::Compact(compaction)) => {
                compactions.waiting.push(Waiting::new(number, compaction.is_unasked()));
                compactions.plan.wanted_s = None;
                if compactions.plan.found_s.is_some() && self.knew_large_values(rows, compaction)? {
                    self.root.compactions.plan.found_s = None;
                }
                if proposal.is_outdated() {
                    // Replicas of 0.1.0 dropped its bodies with no release.
                    self.note_released(rows, compaction)?;
                }
            }
            Some(change) => {
                for &epoch in change.released() {
                    if self.waiting_compaction(epoch).is_some() {
                        self.root.compactions.waiting.retain(|waiting| waiting.epoch != epoch);
                        self.root.compactions.released.push(epoch);
                        self.note_release_of(rows, epoch)?;
                    }
                }
            }
        }
        Ok(())
    }

    pub(crate) fn note_release_of(&mut self, rows: &mut Rows, epoch: u64) -> Result<()> {
        let compaction = self.compaction(rows, epoch)?;
        self.note_released(rows, &compaction)
    }

    /// Drops the bodies from `seq` on. Returns where to go on, if `bytes` ran out before the end.
    fn drop_bodies(
        &mut self,
        rows: &mut Rows,
        top: Place,
        spans: &Spans,
        mut seq: u64,
        bytes: &mut u64,
    ) -> Result<Option<u64>> {
        for span in spans.iter() {
            seq = seq.max(span.first);
            while let Some(place) = self.below(top, seq).filter(|_| seq < span.end()) {
                if self.root.pruned.has(place) {
                    seq += 1;
                    continue;
                }
                if *bytes == 0 {
                    return Ok(Some(seq));
                }
                let mut segment = self.segment(rows, place)?;
                let key = self.segment_key(Place { seq: segment.run.last(), ..place });
                let (weight_bytes, mut has_dropped) = (segment.run.weight_bytes(), false);
                for (at, body) in (segment.run.first..).zip(&mut segment.run.bodies) {
                    // Past a fork, the rest of this segment is not below `top`.
                    if self.below(top, at) == Some(Place { seq: at, ..place }) {
                        seq = seq.max(at + 1);
                        if spans.has(at) {
                            self.root.bytes -= body.weight_bytes() as u64;
                            self.root.room.refund(body.weight_bytes() as u64);
                            has_dropped |= !matches!(body, FactBody::Dropped(_));
                            *body = FactBody::Dropped(body.hash());
                        }
                    }
                }
                if has_dropped {
                    rows.put(&key, &segment)?;
                    self.forget_weights(rows, segment.run.log.seat)?;
                    (*bytes, self.dirty) = (bytes.saturating_sub(weight_bytes), true);
                }
            }
        }
        Ok(None)
    }
}
