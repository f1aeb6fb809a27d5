//! A relay that is short of disk prunes its mailboxes, and asks members for what others lack.

use super::Access;
use crate::fact::Run;
use crate::journal::{Cut, Holding, Journal, Place, Verdict};
use crate::limits::STATEMENT_BYTES_MAX;
use crate::node::Node;
use crate::node::timers::Timer;
use crate::wire::Message;
use crate::{Head, Lane, LinkId, Result};

/// Another member is asked once a request has gone unanswered for this long.
const REFILL_STALL_MS: u64 = 10_000;
/// An answer takes no further runs once it is this large.
const REFILL_BYTES_FULL: u64 = 512 << 10;

impl Node {
    /// On a relay: notes that the peer on `link` holds `tips`, or all that this relay does.
    pub(super) fn note_holdings(
        &mut self,
        journal: &mut Journal,
        link: LinkId,
        tips: Option<&Holding>,
    ) -> Result<()> {
        let short = self.totals.bytes > self.config.limits.total_bytes_max / 2;
        let pruned = journal.root.mailbox.pruned.places().next().is_some();
        let Some(peer) = self.net.links.get(&link).map(|link| link.peer) else { return Ok(()) };
        if !self.is_relay() || !(short || pruned) {
            return Ok(());
        }
        let holds = journal.held_by(&mut self.rows, tips.unwrap_or(&journal.holding()), false)?;
        journal.note_member(peer, holds, self.steady_s());
        // An open agreement may be about to seat a phone that holds nothing.
        if short && journal.poll(&mut self.rows)?.proposals.is_empty() {
            let now_s = self.steady_s();
            journal.prune(&mut self.rows, now_s)?;
        }
        self.ask_refill(journal)
    }

    /// Asks the member that spoke last, among those that can fill a gap, for the first such gap.
    pub(in crate::node) fn ask_refill(&mut self, journal: &Journal) -> Result<()> {
        let (mailbox, now_ms) = (&journal.root.mailbox, self.now.monotonic_ms);
        let Some(topic) = self.net.topics.get_mut(&journal.id) else { return Ok(()) };
        let waits =
            |(link, at_ms)| self.net.links.contains_key(&link) && now_ms < at_ms + REFILL_STALL_MS;
        if mailbox.gaps.is_empty() {
            return Ok(());
        }
        if let Some((_, at_ms)) = topic.refill.filter(|asked| waits(*asked)) {
            self.timers.arm(Timer::Refill(journal.id), at_ms + REFILL_STALL_MS);
            return Ok(());
        }
        let members = topic.channels.iter().filter(|channel| channel.access == Access::Full);
        let able = members.filter_map(|channel| {
            let link = self.net.links.get(&channel.link)?;
            let gap = mailbox.gaps.iter().find(|gap| mailbox.is_held_by(link.peer, **gap))?;
            Some((link.frame_ms, channel.link, *gap))
        });
        let Some((_, link, gap)) = able.max_by_key(|(frame_ms, ..)| *frame_ms) else {
            return Ok(());
        };
        topic.refill = Some((link, now_ms));
        self.arm(Timer::Refill(journal.id), REFILL_STALL_MS);
        let (top, first) = (Place { seq: mailbox.pruned.get(gap.branch), ..gap }, gap.seq);
        let top = journal.head_at(&mut self.rows, top)?;
        self.send(link, journal.id, &Message::Refill { top, first });
        Ok(())
    }

    pub(super) fn on_refill(
        &mut self,
        journal: &Journal,
        link: LinkId,
        top: Head,
        mut first: u64,
    ) -> Result<()> {
        let waits = self.is_crowded(link) || (self.net.metered && top.log.lane == Lane::Bulk);
        let top = journal.find(&mut self.rows, &top)?.filter(|_| !waits && !self.is_relay());
        let (mut runs, mut bytes) = (Vec::new(), 0);
        while bytes < REFILL_BYTES_FULL
            && let Some(place) = top.and_then(|top| journal.below(top, first))
        {
            let run = journal.run_from(&mut self.rows, place)?.run;
            bytes += run.weight_bytes();
            if bytes > STATEMENT_BYTES_MAX as u64 {
                break;
            }
            // Past a fork, the rest of a stored run is not below `top`.
            let on_the_way = |seq: &u64| {
                top.and_then(|top| journal.below(top, *seq)) == Some(Place { seq: *seq, ..place })
            };
            first = (first..=run.last()).rfind(on_the_way).unwrap_or(first) + 1;
            runs.push(run);
        }
        self.send(link, journal.id, &Message::Refilled(runs));
        Ok(())
    }

    pub(super) fn on_refilled(
        &mut self,
        journal: &mut Journal,
        link: LinkId,
        runs: &[Run],
    ) -> Result<()> {
        let Some(topic) = self.net.topics.get_mut(&journal.id) else { return Ok(()) };
        if topic.refill.take_if(|(asked, _)| *asked == link).is_none() {
            return Ok(());
        }
        let others = topic.channels.iter().filter(|c| c.link != link && c.access == Access::Full);
        let (others, mut progress): (Vec<_>, _) =
            (others.map(|channel| channel.link).collect(), false);
        for run in runs {
            if run.weight_bytes() <= self.admission(journal, link).reserve_bytes {
                let verdict = journal.offer_refill(&mut self.rows, run)?;
                progress |= self.count(verdict) == Verdict::Stored;
            } else {
                // Whoever waits for these facts has to fetch them from the phones.
                others.iter().chain([&link]).for_each(|link| self.answer_full(*link, journal.id));
            }
        }
        if progress {
            // Not only the tips: a peer that gave up its pull has old statements to compare too.
            for other in
                others.into_iter().filter(|other| !self.is_crowded(*other)).collect::<Vec<_>>()
            {
                self.send_summary(journal, other, false);
            }
        } else if let Some(state) = self.net.links.get(&link) {
            // It is not asked again before its next comparison.
            journal.note_member(state.peer, Cut::default(), self.steady_s());
        }
        self.ask_refill(journal)
    }
}
