//! Taking all that a twin's disk has and this one lacks.
//!
//! A relay does so with each twin whenever they meet, and each minute in which either has changed. It narrows the
//! sums that differ down to mailboxes, and pulls those. One such **tour** reads no mailbox that is equal.

use std::collections::BTreeSet;

use super::spans::{Contents, Span};
use super::wire::TwinMessage;
use super::{Certainty, Peer, State, Twin, TwinEnd, TwinLane, TwinLink, Twins};
use crate::limits::{TWIN_DAMAGED_MAX, TWIN_TOUR_PULLS_MAX};
use crate::{DiskError, JournalId, Result, Time};

/// How long after one tour the next begins, and the same if this relay needs it to be sure.
const REPEAT_MS: u64 = 60_000;
const RETRY_MS: u64 = 1_000;

/// This relay's tours of one twin's disk.
#[derive(Default)]
pub(super) struct CatchingUp {
    pub tour: Option<Tour>,
    /// Whether one has ended that counts toward being sure.
    pub is_done: bool,
    /// For a new disk: whether one has brought all that the twin held, however sure that was.
    pub has_taken_all: bool,
    /// And whether the twin has said that it is level with the third.
    pub is_level: bool,
    /// When the last one ended, unless this relay may have missed rounds since.
    pub ended_ms: Option<u64>,
    /// Whether this disk has changed since the last one began, and whether the twin's may have.
    pub has_changed: bool,
    pub is_asked_for: bool,
    pub next_ms: u64,
}

pub(super) struct Tour {
    pub number: u64,
    /// The twin's certainty before it read its first sums. It is the lowest once any mailbox was left out.
    source: Option<Certainty>,
    /// The span whose contents are awaited.
    asked: Option<Span>,
    /// Spans with the twin's sums of them, the next one last.
    spans: Vec<(Span, u64)>,
    /// The mailboxes that differ: those that have yet to be pulled, and those that are being.
    due: Vec<JournalId>,
    awaited: BTreeSet<JournalId>,
    pub pulled: u64,
    /// Whether this relay's disk had changed since the last one began.
    follows_change: bool,
}

/// How a pull has ended.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Pulled {
    All,
    /// The twin cannot give all that it holds, or this relay cannot take it.
    Part,
    /// The same for a cause that passes.
    Interrupted,
}

enum Next {
    Pull(JournalId),
    Check(u64, Span, u64),
    Finish,
}

impl Tour {
    /// The partitions that differed and that it has yet to finish.
    pub fn partitions_left(&self) -> usize {
        let waiting = self.spans.iter().filter(|(span, _)| span.is_partition()).count();
        let is_amid = self.asked.is_some_and(|it| it != Span::ALL) || waiting < self.spans.len();
        waiting + usize::from(is_amid || !self.due.is_empty() || !self.awaited.is_empty())
    }

    /// Call it when a pull is cancelled.
    pub fn pull_again(&mut self, id: JournalId) {
        self.due.extend(self.awaited.take(&id));
    }

    fn next(&mut self) -> Option<Next> {
        if !self.due.is_empty() {
            let id = self.due.pop_if(|_| self.awaited.len() < TWIN_TOUR_PULLS_MAX)?;
            self.awaited.insert(id);
            return Some(Next::Pull(id));
        }
        if self.asked.is_some() {
            return None;
        }
        let Some((span, sum)) = self.spans.pop() else {
            return self.awaited.is_empty().then_some(Next::Finish);
        };
        self.asked = Some(span);
        Some(Next::Check(self.number, span, sum))
    }
}

impl Twin {
    pub(super) fn begin_tour(&mut self, number: u64) {
        let it = &mut self.catching_up;
        let (source, spans, due, awaited, pulled) = Default::default();
        let has_changed = std::mem::take(&mut it.has_changed);
        let (asked, follows_change) = (Some(Span::ALL), has_changed);
        it.tour = Some(Tour { number, source, asked, spans, due, awaited, pulled, follows_change });
        it.is_asked_for = false;
        self.send(
            TwinLane::Bulk,
            &TwinMessage::Look { tour: number, span: Span::ALL, has_changed },
        );
    }

    /// When the next tour is due, for a relay with this `own` certainty.
    pub(super) fn tour_due_ms(&self, own: Certainty) -> Option<u64> {
        let it = &self.catching_up;
        let is_needed = (own == Certainty::New && !it.has_taken_all)
            || (own < Certainty::Sure && !it.is_done && own.may_rely_on(self.report.certainty));
        let is_linked = TwinLane::ALL.into_iter().all(|lane| self.is_greeted(lane));
        let due_ms = match it.ended_ms {
            Some(ended_ms) if is_needed => it.next_ms.min(ended_ms + RETRY_MS),
            _ => it.next_ms,
        };
        (it.tour.is_none() && is_linked && (is_needed || it.has_changed || it.is_asked_for))
            .then_some(due_ms)
    }
}

impl State {
    pub(super) fn begin_due_tours(&mut self, now: Time) {
        if self.is_full {
            self.moves.give_up_copy();
            return;
        }
        let (number, own) = (self.next_number(), self.disk.certainty);
        let is_due = |it: &&mut Twin| it.tour_due_ms(own).is_some_and(|at| at <= now.monotonic_ms);
        self.twins.values_mut().filter(is_due).for_each(|twin| twin.begin_tour(number));
        self.begin_due_copies(now);
    }

    /// Notes the end of a pull that began during the tour with this `number`.
    pub(super) fn note_pulled(
        &mut self,
        (peer, number): (Peer, u64),
        id: JournalId,
        pulled: Pulled,
    ) -> bool {
        // Only twins refill a damaged mailbox.
        let has_room =
            self.disk.damaged.len() < TWIN_DAMAGED_MAX / 2 && matches!(peer, Peer::Twin(_));
        let is_sure = self.disk.certainty == Certainty::Sure;
        let Some(tour) = self.tour(peer, number).filter(|tour| tour.awaited.contains(&id)) else {
            return false;
        };
        tour.awaited.remove(&id);
        tour.pulled += 1;
        // One mailbox that cannot be had must not keep all others in doubt.
        let is_damaged = pulled == Pulled::Part && has_room;
        if pulled != Pulled::All && !is_damaged {
            tour.source = Some(Certainty::Damaged);
        }
        is_damaged && !is_sure
    }

    fn tour(&mut self, peer: Peer, number: u64) -> Option<&mut Tour> {
        self.peer(peer)?.catching_up.tour.as_mut().filter(|it| it.number == number)
    }
}

impl TwinLink {
    pub(super) fn on_look(&self, tour: u64, span: Span, has_changed: bool) -> Result<()> {
        let Some(twins) = &self.relay.twins else { return Ok(()) };
        let certainty = || {
            let disk = &self.relay.reviewed_state(twins).disk;
            if disk.damaged.is_empty() { disk.certainty } else { Certainty::Damaged }
        };
        let before = certainty();
        let Some(contents) = self.unless_damaged(span.contents(&*twins.depot))? else {
            return Ok(());
        };
        let certainty = before.min(certainty());
        self.with_twin(|twin| twin.catching_up.is_asked_for |= has_changed);
        self.send(&TwinMessage::Seen { tour, certainty, contents });
        Ok(())
    }

    pub(super) fn on_seen(
        &self,
        number: u64,
        certainty: Certainty,
        contents: Contents,
    ) -> Result<()> {
        let Some(twins) = &self.relay.twins else { return Ok(()) };
        let Some(Some(span)) = self.with_tour(number, |tour| tour.asked) else { return Ok(()) };
        let Some((spans, due)) = self.unless_damaged(self.sift(twins, span, contents))? else {
            return Ok(());
        };
        self.with_tour(number, |tour| {
            tour.source = Some(tour.source.map_or(certainty, |it| it.min(certainty)));
            tour.spans.extend(spans);
            tour.due.extend(due);
            tour.asked = None;
        });
        Ok(())
    }

    /// Takes the tour as far as it goes without a word from the twin.
    pub(super) fn catch_up(&self, now: Time) -> Result<()> {
        let Some(twins) = &self.relay.twins else { return Ok(()) };
        while let Some(Some(next)) = self.with_twin(|it| it.catching_up.tour.as_mut()?.next()) {
            match next {
                Next::Pull(id) => self.pull(id, super::pulls::Cause::Tour, now)?,
                // The other twin may have brought it meanwhile.
                Next::Check(tour, span, theirs) => match self
                    .unless_damaged(span.sum(&*twins.depot))?
                {
                    Some(ours) if ours == theirs => _ = self.with_tour(tour, |it| it.asked = None),
                    _ => {
                        let look = TwinMessage::Look { tour, span, has_changed: false };
                        self.with_twin(|twin| twin.send(TwinLane::Bulk, &look));
                    }
                },
                Next::Finish => {
                    if let Some(number) = self.finish_tour(now) {
                        self.tell_of_levelling(twins, number)?;
                    }
                    self.relay.save_disk_note(twins)?;
                }
            }
        }
        Ok(())
    }

    /// The parts of `span` that may differ, and the mailboxes that do.
    fn sift(&self, twins: &Twins, span: Span, contents: Contents) -> Result<Sifted, DiskError> {
        let depot = &*twins.depot;
        match contents {
            Contents::Sums(sums) => {
                (sums.len() != span.parts().count()).then(|| self.close(TwinEnd::Malformed));
                let mut parts = Vec::from_iter(span.parts().zip(sums));
                if let Contents::Sums(ours) = span.contents(depot)? {
                    let mut ours = ours.into_iter();
                    parts.retain(|(_, theirs)| ours.next() != Some(*theirs));
                }
                let state = twins.state();
                parts.retain(|(it, theirs)| {
                    *theirs != 0 && state.moves.tours(self.peer, it.partition())
                });
                drop(state);
                // The two tours begin at opposite ends, so that each twin gives half of what is missing.
                (self.site == twins.membership().site.others()[0]).then(|| parts.reverse());
                Ok((parts, Vec::new()))
            }
            Contents::Mailboxes(theirs) => {
                let mut due = Vec::new();
                for indexed in theirs.into_iter().filter(|it| span.has(it.id)) {
                    let mut is_equal = false;
                    depot.list(indexed.id..=indexed.id, &mut |ours| is_equal = ours == indexed)?;
                    due.extend((!is_equal || indexed.digest.is_none()).then_some(indexed.id));
                }
                Ok((Vec::new(), due))
            }
        }
    }

    /// Returns its number, if both relays were sure throughout.
    fn finish_tour(&self, now: Time) -> Option<u64> {
        self.with_state(|twins, state| {
            let (own, owed) = (state.disk.certainty, state.owed_levelling(self.site));
            let it = &mut state.peer(self.peer)?.catching_up;
            let tour = it.tour.take_if(|tour| matches!(tour.next(), Some(Next::Finish)))?;
            let source = tour.source?;
            if self.peer == Peer::Other(self.site) {
                self.finish_copy(state, source, now);
                self.relay.review_twins(twins, state, now);
                return None;
            }
            it.has_taken_all |= source > Certainty::Damaged;
            it.is_done |= own.may_rely_on(source);
            it.is_asked_for |= source == Certainty::Damaged;
            (it.ended_ms, it.next_ms) = (Some(now.monotonic_ms), now.monotonic_ms + REPEAT_MS);
            // One that began too early to make the two level is followed by another at once.
            if owed.is_some_and(|(_, after)| tour.number < after) {
                (it.is_asked_for, it.next_ms) = (true, now.monotonic_ms);
            }
            if own < Certainty::Sure && state.twins.values().all(|twin| twin.catching_up.is_done) {
                state.disk.become_sure();
                self.relay.review_twins(twins, state, now);
                self.relay.answer_doubted_again();
            }
            if state.disk.certainty == Certainty::Sure
                && (own < Certainty::Sure || tour.follows_change)
            {
                state.pass_milestone();
            }
            (own.min(source) == Certainty::Sure).then_some(tour.number)
        })?
    }

    fn with_tour<T>(&self, number: u64, work: impl FnOnce(&mut Tour) -> T) -> Option<T> {
        self.with_state(|_, state| state.tour(self.peer, number).map(work))?
    }

    /// An index that cannot be read ends the link. The damage shows again when its mailbox is used.
    fn unless_damaged<T>(&self, result: Result<T, DiskError>) -> Result<Option<T>> {
        match result {
            Err(DiskError::Damaged(_)) => Ok(None).inspect(|_| self.close(TwinEnd::Unsure)),
            result => self.relay.commits.watch(result.map(Some).map_err(Into::into)),
        }
    }
}

type Sifted = (Vec<(Span, u64)>, Vec<JournalId>);
