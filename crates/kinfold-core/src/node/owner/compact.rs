//! Choosing the bodies that a compaction may drop, and asking for their release (R17).

use std::collections::BTreeMap;
use std::sync::Arc;

use super::writes::{Keys, Write, visit_all, visit_older};
use crate::journal::{Journal, Place};
use crate::limits::{DEVICE_PROPOSALS_MAX, GRACE_S};
use crate::node::Node;
use crate::proposal::{Change, Compaction, Motion, Proposal, Span};
use crate::roster::Device;
use crate::{Lane, Result};

/// Keeps a compaction within the size of a proposal. The rest of the bodies stay.
const SPANS_MAX: usize = 32_768;

impl Node {
    /// Names every settled write that a settled write replaced, with its chunks, and the
    /// chunks of this device's saves that were never finished.
    pub(super) fn plan_compaction(&mut self, journal: &Journal) -> Result<Compaction> {
        let mut dead: BTreeMap<usize, Vec<Span>> = BTreeMap::new();
        let mut bury = |Write { place, chunks, .. }| {
            let start = journal.root.branches[place.branch].start;
            let chunks = chunks
                .into_iter()
                .filter(|span: &Span| span.first > start && span.end() <= place.seq);
            dead.entry(place.branch)
                .or_default()
                .extend(chunks.chain([Span { first: place.seq, count: 1 }]));
        };
        let mut keys = Keys::at(journal, "", "");
        while let Some(key) = keys.key(&mut self.rows)? {
            let mut settled = Vec::new();
            for write in keys.newest(&mut self.rows)? {
                settled.extend(self.settled_write(journal, &key, &write)?);
            }
            for Write { place, .. } in &settled {
                visit_older(
                    journal,
                    &mut self.rows,
                    &key,
                    Place { seq: place.seq - 1, ..*place },
                    |write| {
                        bury(write);
                        true
                    },
                )?;
            }
            self.rank(journal, settled)?.1.into_iter().for_each(&mut bury);
            keys.skip();
        }

        if let Some(settled) = self.own_bulk_log(journal)? {
            dead.entry(settled.branch).or_default().extend(self.abandoned(journal, settled)?);
        }

        // Every settled head is named, so that a replica drops nothing before it has what replaced it.
        let (mut logs, mut room) = (Vec::new(), SPANS_MAX);
        for place in journal.root.settled.places() {
            let mut spans = merge(dead.remove(&place.branch).unwrap_or_default());
            spans.drain(..spans.len().saturating_sub(room));
            room -= spans.len();
            logs.push((journal.head_at(&mut self.rows, place)?, spans));
        }
        Ok(Compaction { after_s: Compaction::ON_RELEASE, logs })
    }

    /// Proposes the release of a compaction whose 30 days are over. It gives way to any change that
    /// is open, whose yeses it would void. Another device's may have been cancelled, so it gives way
    /// to that for only 30 days more.
    pub(super) fn propose_release(&mut self, journal: &mut Journal, device: &Device) -> Result<()> {
        let Some(epoch) = journal.releasable(self.steady_s()).next() else { return Ok(()) };
        let overdue = journal.releasable(self.steady_s().saturating_sub(GRACE_S)).next().is_some();
        let (poll, proposer) = (journal.poll(&mut self.rows)?, device.seat.key);
        let gives_way = poll.proposals.values().any(|proposal| match proposal.motion {
            Motion::Change { change: Change::Release(_), .. } => true,
            Motion::Change { proposer: by, .. } => by != proposer && !overdue,
            Motion::Recover(_) => false,
        });
        let has_room = poll.made_by(proposer).count() < DEVICE_PROPOSALS_MAX;
        if self.keeper.own().open.is_empty() && has_room && !gives_way {
            let motion = Motion::Change { proposer, nonce: 0, change: Change::Release(epoch) };
            self.say_proposal(journal, proposer, Proposal { prior: journal.epoch.state, motion })?;
        }
        Ok(())
    }

    /// The last settled fact of this device's bulk log, if no more values can come for its chunks.
    /// Only their author can know that.
    fn own_bulk_log(&self, journal: &Journal) -> Result<Option<Place>> {
        let record = &self.keeper.record(journal.id)?.device;
        let seat = self.device(journal).map(|device| device.number);
        let mut own = journal.branches().filter(|(_, branch)| {
            let log = branch.tip.log;
            (Some(log.seat), log.stream, log.lane) == (seat, record.stream, Lane::Bulk)
        });
        let tip = own.next().map(|(tip, _)| tip).filter(|tip| {
            own.next().is_none()
                && Arc::strong_count(&self.uploads) == 1
                && journal.root.local.indexed.has(*tip)
        });
        Ok(tip.map(|tip| Place { seq: journal.root.settled.get(tip.branch), ..tip }))
    }

    /// The facts up to `last` in its branch that are no part of any write.
    fn abandoned(&mut self, journal: &Journal, last: Place) -> Result<Vec<Span>> {
        let mut used = vec![Span { first: last.seq + 1, count: 1 }];
        let note = |Write { place, chunks, .. }| {
            if place.branch == last.branch {
                used.extend(chunks.into_iter().chain([Span { first: place.seq, count: 1 }]));
            }
        };
        visit_all(journal, &mut self.rows, note)?;
        let mut first = 1;
        let gaps = merge(used).into_iter().filter(|span| span.first <= last.seq + 1).map(|span| {
            let gap = Span { first, count: span.first.saturating_sub(first) };
            first = span.end();
            gap
        });
        Ok(gaps.filter(|gap| gap.count > 0).collect())
    }
}

fn merge(mut spans: Vec<Span>) -> Vec<Span> {
    spans.sort_unstable_by_key(|span| span.first);
    spans.dedup_by(|next, kept| {
        let touches = next.first <= kept.end();
        if touches {
            kept.count = kept.end().max(next.end()) - kept.first;
        }
        touches
    });
    spans
}
