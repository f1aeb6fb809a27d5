//! When a phone gets its next push, given its record.

use super::budget::Pace;
use super::question::Question;
use super::record::{Kind, Need, Record, Sent, Want};
use super::{PushReason, Turns};
use crate::PeerKey;
use crate::limits::{PUSH_ASKER_QUESTIONS_MAX, PUSH_JOURNAL_QUESTIONS_MAX, PUSH_QUESTIONS_MAX};

/// One phone at one time.
pub(super) struct Timing<'a> {
    pub phone: PeerKey,
    pub record: &'a Record,
    /// No silent push may be planned before this.
    pub barred_ms: u64,
    pub pace: &'a Pace,
    /// This relay's turns, unless the phone has named others.
    pub turns: Turns,
    /// Whether a visible push can reach it.
    pub can_show: bool,
    pub now_ms: u64,
}

/// A push that may be sent now, or else a time at which to look again.
#[derive(Clone, Copy)]
pub(super) struct Next {
    pub at_ms: u64,
    pub reason: PushReason,
    pub kind: Kind,
}

impl Timing<'_> {
    /// The first to come. Of those that are due, it is the most urgent.
    pub fn next(&self) -> Option<Next> {
        let each = |want| [self.silent(want), self.visible(want).filter(|_| self.can_show)];
        let earliest_ms = self.now_ms.max(self.record.quiet_ms);
        let all = self.record.wants.iter().flat_map(each).flatten();
        all.map(|next| Next { at_ms: next.at_ms.max(earliest_ms), ..next })
            .min_by_key(|next| (next.at_ms, next.reason))
    }

    fn silent(&self, want: &Want) -> Option<Next> {
        let Self { phone, pace, now_ms, .. } = *self;
        let reason = match want.need {
            _ if now_ms >= want.noted_ms + pace.tried_ms => return None,
            Need::Question(_) => return None,
            Need::Agreement => PushReason::Agreement,
            Need::Receipt { .. } | Need::Receipts => PushReason::Receipt,
            Need::Acknowledgement => PushReason::Acknowledgement,
        };
        let turns = self.record.turns.unwrap_or(self.turns);
        let period = turns.period(pace, phone, now_ms);
        let is_silent = |kind| kind == Kind::Silent;
        let last = self.newest(is_silent).next();
        let turn_ms = match period.turns {
            0 => period.end_ms,
            turns => self.free_ms(turns, pace.window_ms, is_silent),
        };
        let turn_ms = turn_ms.max(self.barred_ms);
        let start_ms = period.end_ms.saturating_sub(pace.pushes * pace.beat_ms);
        let wanted_ms = want.due_ms.max(start_ms) + period.earlier_turns * pace.turn_ms;
        let mut at_ms = wanted_ms.max(turn_ms).max(last.map_or(0, |it| it.at_ms + pace.gap_ms));
        // A guardian that is seldom needed is tried at once. A busy one's turns would then all go within
        // minutes, so it is pushed on its beats, which also spreads the wakes after an outage.
        let is_prompt = at_ms.max(now_ms) <= want.due_ms.max(self.record.quiet_ms) + pace.late_ms
            && self.newest(is_silent).all(|it| it.at_ms >= want.due_ms);
        let waits_for_beat = match reason {
            PushReason::Receipt => !is_prompt,
            PushReason::Agreement => turn_ms > want.due_ms,
            _ => false,
        };
        if waits_for_beat {
            // It may use a beat that has just passed, but not one that passed while no relay looked.
            let looked_ms = now_ms.saturating_sub(4 * pace.grace_ms);
            let from_ms =
                if at_ms >= looked_ms { at_ms.saturating_sub(pace.late_ms) } else { looked_ms };
            let from_ms = from_ms.max(last.map_or(0, |it| it.at_ms + 1));
            at_ms = at_ms.max(turns.beat_from(pace, phone, from_ms));
        }
        // This relay may have more turns in the next period.
        if period.turns < pace.pushes as usize {
            at_ms = at_ms.min(period.end_ms);
        }
        Some(Next { at_ms, reason, kind: Kind::Silent })
    }

    fn visible(&self, want: &Want) -> Option<Next> {
        let pace = self.pace;
        match want.need {
            Need::Question(question) => {
                let kind = Kind::Question(question);
                let window_ms = pace.remembered_ms(kind);
                let free_ms = |count, window_ms, counts: &dyn Fn(Question) -> bool| {
                    self.free_ms(count, window_ms, |it| {
                        it != kind && it.question().is_some_and(counts)
                    })
                };
                // A try of unknown fate is replaced by the next, after a wait that doubles.
                let retry_ms = self.newest(|it| it == kind).next().map_or(0, |it| {
                    let waited_ms = it.left_ms.saturating_sub(want.due_ms);
                    it.left_ms + (waited_ms + pace.gap_ms).min(pace.period_ms.max(pace.gap_ms))
                });
                let is_of_journal = &|it: Question| it.journal == question.journal;
                let is_repeated =
                    &|it: Question| it.is(question) && question.is_repeat() && !it.is_repeat();
                let free_ms = [
                    retry_ms,
                    free_ms(1, pace.gap_ms, is_of_journal),
                    free_ms(1, window_ms + pace.grace_ms, is_repeated),
                    free_ms(PUSH_JOURNAL_QUESTIONS_MAX, window_ms, is_of_journal),
                    free_ms(PUSH_ASKER_QUESTIONS_MAX, window_ms, &|it| it.asker == question.asker),
                    free_ms(PUSH_QUESTIONS_MAX, window_ms, &|_| true),
                ];
                let at_ms = free_ms.into_iter().fold(want.due_ms, u64::max);
                Some(Next { at_ms, reason: PushReason::Question, kind })
            }
            Need::Receipt { .. } | Need::Receipts => {
                let kind = Kind::Reminder;
                let turns = self.record.turns.unwrap_or(self.turns);
                let asleep_ms = self.record.unanswered_ms? + pace.asleep_ms;
                let free_ms = self.free_ms(1, pace.remembered_ms(kind), |it| it == kind);
                // FCM and APNs keep only the newest notice for a phone that is offline.
                let unseen_ms =
                    self.record.unseen_question().map_or(0, |it| it.left_ms + pace.shown_ms);
                let at_ms = asleep_ms.max(free_ms).max(unseen_ms).max(want.due_ms + pace.period_ms);
                let at_ms =
                    turns.reminder_from(pace, self.phone, asleep_ms, at_ms.max(self.now_ms));
                Some(Next { at_ms, reason: PushReason::Reminder, kind })
            }
            Need::Agreement | Need::Acknowledgement => None,
        }
    }

    /// From when one more such push would leave at most `count` in any window.
    fn free_ms(&self, count: usize, window_ms: u64, counts: impl Fn(Kind) -> bool) -> u64 {
        let older = self.newest(counts).skip(count - 1);
        older.map(|it| it.left_ms + window_ms).max().unwrap_or(0)
    }

    fn newest(&self, counts: impl Fn(Kind) -> bool) -> impl Iterator<Item = &Sent> {
        self.record.sent.iter().rev().filter(move |it| counts(it.kind))
    }
}
