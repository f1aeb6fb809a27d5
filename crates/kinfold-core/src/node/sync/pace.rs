//! Taking on only the transfers that will soon finish, and telling the rest when to return (R16).
//!
//! A count cannot say what is too much, because nodes and links differ a thousandfold in speed.
//! So a node goes by how long its work has been waiting. A transfer of a few facts is never held
//! back, so that saves are still acknowledged while backlogs wait.

use super::BUSY_MS;
use crate::node::Node;
use crate::node::timers::Timer;
use crate::{JournalId, Lane, LinkId};

/// A transfer of at most this many facts, none of them a chunk, is small.
const SMALL_FACTS_MAX: u64 = 16;
/// A transfer of at least this many chunks fills a link's window, and so is large.
const LARGE_CHUNKS_MIN: u64 = 16;
/// No further link joins the line for the window once the first has waited this long.
const LINE_FULL_MS: u64 = 1_000;
/// A link that has waited this long is answered `busy`, well before its peer would give up.
const LINE_WAIT_MS_MAX: u64 = 3_000;
/// A node may always pull from this many links at once.
const SENDERS_MIN: usize = 32;
/// How often it decides on more or fewer.
const PERIOD_MS: u64 = 100;
/// It is behind if, for a whole period, every frame had waited for it longer than this.
const BEHIND_MS: u64 = 20;
/// Peers are told to return this much faster than transfers end, since many find another source.
const OVERBOOKING: u64 = 3;
/// What a node assumes it can finish in a second, until it has done more.
const FINISHED_PER_S_MIN: u64 = 100;
/// The longest that it asks a peer to wait.
const RETRY_MS_MAX: u64 = 30_000;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Size {
    Small,
    Middling,
    Large,
}

impl Size {
    /// The size of a transfer of these counts of facts.
    pub fn of(counts: impl Iterator<Item = (Lane, u64)>) -> Self {
        let mut totals = [0u64; 2];
        for (lane, count) in counts {
            totals[lane as usize] = totals[lane as usize].saturating_add(count);
        }
        match (totals[Lane::Main as usize], totals[Lane::Bulk as usize]) {
            (..=SMALL_FACTS_MAX, 0) => Self::Small,
            (_, LARGE_CHUNKS_MIN..) => Self::Large,
            _ => Self::Middling,
        }
    }
}

#[derive(Default)]
pub(super) struct Pace {
    /// Links with a pull of this node under way.
    pub senders: usize,
    /// How many it allows beyond [`SENDERS_MIN`].
    extra_senders: usize,
    period_end_ms: u64,
    /// The shortest time that a frame of this period waited.
    least_wait_ms: Option<u64>,
    /// Transfers that ended in this second.
    finished: u64,
    second_end_ms: u64,
    /// The most in a recent second.
    finished_per_s: u64,
    /// When the last peer that was turned away is due back.
    booked_us: u64,
}

impl Pace {
    pub fn has_room_for_sender(&self) -> bool {
        self.senders < SENDERS_MIN + self.extra_senders
    }

    pub fn count_finished(&mut self, now_ms: u64) {
        if now_ms >= self.second_end_ms {
            self.finished_per_s -= self.finished_per_s / 8;
            (self.finished, self.second_end_ms) = (0, now_ms + 1_000);
        }
        self.finished += 1;
        self.finished_per_s = self.finished_per_s.max(self.finished);
    }

    fn note_wait(&mut self, now_ms: u64, waited_ms: u64) {
        self.review(now_ms);
        self.least_wait_ms = Some(self.least_wait_ms.unwrap_or(u64::MAX).min(waited_ms));
    }

    /// Once a period has ended, allows fewer senders than there are, or more.
    fn review(&mut self, now_ms: u64) {
        if now_ms >= self.period_end_ms {
            let behind = self.least_wait_ms.take().is_some_and(|least_ms| least_ms > BEHIND_MS);
            self.extra_senders = match behind {
                true => (self.senders - self.senders / 8).saturating_sub(SENDERS_MIN),
                false => self.senders + self.senders / 4,
            };
            self.period_end_ms = now_ms + PERIOD_MS;
        }
    }

    /// Books the next free time for one transfer, and returns how far off it is.
    fn book(&mut self, now_ms: u64) -> u64 {
        let gap_us = 1_000_000 / (OVERBOOKING * self.finished_per_s.max(FINISHED_PER_S_MIN));
        self.booked_us =
            (self.booked_us + gap_us).clamp(now_ms * 1000, (now_ms + RETRY_MS_MAX) * 1000);
        self.booked_us / 1000 - now_ms
    }
}

impl Node {
    /// Says how long the next frame has waited for this node since it arrived. While all frames
    /// wait, the node pulls from fewer peers and answers the others `busy`.
    pub fn note_wait(&mut self, waited_ms: u64) {
        self.net.pace.note_wait(self.now.monotonic_ms, waited_ms);
    }

    /// Sheds the links that have waited too long, and adjusts how many peers may send.
    pub(in crate::node) fn keep_pace(&mut self) {
        self.net.pace.review(self.now.monotonic_ms);
        if !self.net.turned_away.is_empty() && !self.net.pace.has_room_for_sender() {
            self.timers.arm(Timer::Pace, self.net.pace.period_end_ms);
        }
        let now_ms = self.now.monotonic_ms;
        while let Some((_, link)) =
            self.net.line.pop_front_if(|(since_ms, _)| *since_ms + LINE_WAIT_MS_MAX <= now_ms)
        {
            for serving in self.leave_line(link) {
                self.defer_serving(link, serving.id);
            }
        }
        self.watch_line();
    }

    /// Makes sure that the first link of the line is looked at when its wait runs out.
    pub(super) fn watch_line(&mut self) {
        if let Some((since_ms, _)) = self.net.line.front() {
            self.timers.arm(Timer::Pace, since_ms + LINE_WAIT_MS_MAX);
        }
    }

    /// Whether the line takes a pull on `link`. A peer that has begun may go on, so that it finishes.
    pub(super) fn may_serve(&self, link: LinkId, small: bool) -> bool {
        let begun = self.net.links.get(&link).is_some_and(|link| !link.serving.is_empty());
        let full = |(since_ms, _): &(u64, _)| since_ms + LINE_FULL_MS <= self.now.monotonic_ms;
        small || begun || !self.net.line.front().is_some_and(full)
    }

    /// Whether `link` leads to a mailbox, while this phone is sending the journal to another that is
    /// keeping up. Guardians need one copy, and two at once would take twice as long to give it.
    pub(super) fn fills_other_mailbox(&self, id: JournalId, link: LinkId) -> bool {
        let Some(topic) = self.net.topics.get(&id) else { return false };
        let mailbox =
            |link| self.net.links.get(&link).filter(|it| topic.mailboxes.contains(&it.peer));
        let mut others =
            topic.channels.iter().filter(|c| c.link != link).filter_map(|c| mailbox(c.link));
        mailbox(link).is_some()
            && others.any(|other| {
                other.serving.iter().any(|serving| serving.id == id)
                    && self.now.monotonic_ms < other.heard_ms + LINE_WAIT_MS_MAX
            })
    }

    /// Whether to start a pull on `link`. Its window bounds what it sends for all its pulls.
    pub(super) fn may_pull(&mut self, link: LinkId, small: bool) -> bool {
        self.net.pace.review(self.now.monotonic_ms);
        let begun = self.net.links.get(&link).is_some_and(|link| link.pulls > 0);
        self.net.pulls < self.config.limits.transfers_max
            && (small || begun || self.net.pace.has_room_for_sender())
    }

    /// Answers a pull `busy`. A phone stays awake for its mailbox to ask again.
    pub(super) fn defer_serving(&mut self, link: LinkId, id: JournalId) {
        self.defer(link, id);
        self.await_pull(id, link);
    }

    /// Answers a transfer `busy`, with a time at which there should be room for it. All journals of
    /// a link get the same time, so that they return in one frame.
    pub(super) fn defer(&mut self, link: LinkId, id: JournalId) {
        let now_ms = self.now.monotonic_ms;
        let booked_ms = self.net.pace.book(now_ms);
        let Some(state) = self.net.links.get_mut(&link) else { return };
        if state.retry_ms < now_ms + BUSY_MS / 2 {
            // Those who find every time booked spread over the second half.
            let spread_ms = if booked_ms < RETRY_MS_MAX - BUSY_MS { 0 } else { booked_ms / 2 };
            let jitter_ms = self.rng.below(2 * BUSY_MS + spread_ms);
            state.retry_ms = now_ms + BUSY_MS + booked_ms - spread_ms + jitter_ms;
        }
        let retry_ms = state.retry_ms - now_ms;
        self.send_busy(link, id, retry_ms);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Takes every sender that there is room for, through periods whose frames waited this long.
    fn senders_after(pace: &mut Pace, periods: u64, waits_ms: [u64; 2]) -> usize {
        for _ in 0..periods {
            let now_ms = pace.period_end_ms;
            waits_ms.into_iter().for_each(|wait_ms| pace.note_wait(now_ms, wait_ms));
            pace.senders = SENDERS_MIN + pace.extra_senders;
        }
        pace.senders
    }

    #[test]
    fn senders_grow_while_any_frame_is_prompt_and_shrink_while_none_is() {
        let mut pace = Pace::default();
        assert!(senders_after(&mut pace, 20, [900, 0]) > 1_000);
        assert_eq!(senders_after(&mut pace, 60, [900, 50]), SENDERS_MIN);
    }

    #[test]
    fn peers_return_a_little_faster_than_transfers_have_been_ending() {
        let mut pace = Pace::default();
        (0..2_000).for_each(|count| pace.count_finished(count));
        let waits_ms: Vec<_> = (0..200_000).map(|_| pace.book(5_000)).collect();
        assert!((9_900..=10_000).contains(&waits_ms[30_000]), "{}", waits_ms[30_000]);
        assert_eq!(waits_ms.last(), Some(&RETRY_MS_MAX));
        assert_eq!(pace.book(40_000), 0);
    }
}
