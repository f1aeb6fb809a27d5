//! Which twins are in reach. No round waits for this: it only says when to stop waiting.

use std::sync::atomic::Ordering::Relaxed;

use super::wire::{Report, TwinMessage};
use super::{Certainty, State, Twin, TwinLane, TwinLink, Twins};
use crate::Time;
use crate::relay::{CELL_WAIT_MS, Mailboxes, Revision, lock};

/// A link whose twin has owed a reply for this long ends, so that it is dialled again.
const SILENT_MS_MAX: u64 = 10_000;
/// The same on the bulk lane, where a reply may wait behind a window of pages and reads.
const BULK_SILENT_MS_MAX: u64 = 60_000;

/// Which side has said on the lane of rounds that its disk hangs. That one counts as silent, but can be compared with.
#[derive(Default)]
pub(super) struct Hangs {
    pub ours: bool,
    pub theirs: bool,
}

impl Twin {
    /// Call it when this relay has synced.
    pub(super) fn tell_of_hangs_end(&mut self) {
        if std::mem::take(&mut self.hangs.ours) {
            self.send(TwinLane::Rounds, &TwinMessage::Hangs(false));
        }
    }

    /// When to end its link on `lane`, unless it speaks.
    pub(super) fn give_up_ms(&self, lane: TwinLane) -> Option<u64> {
        let outbox = self.links.get(&lane)?;
        Some(match lane {
            // The tour would end with the link, and may be what makes this relay sure.
            TwinLane::Rounds if self.hangs.theirs && self.catching_up.tour.is_some() => {
                return None;
            }
            TwinLane::Rounds => outbox.opened_ms.max(self.silent_ms?) + SILENT_MS_MAX,
            TwinLane::Bulk | TwinLane::Move => outbox.quiet_ms? + BULK_SILENT_MS_MAX,
        })
    }

    pub(super) fn time_bulk_lane(&mut self, now: Time) {
        let is_awaited = self.catching_up.tour.is_some()
            || !self.is_greeted(TwinLane::Bulk)
            || self.pulls.values().any(|pull| pull.lane == TwinLane::Bulk);
        if let Some(outbox) = self.links.get_mut(&TwinLane::Bulk) {
            outbox.quiet_ms = is_awaited.then(|| outbox.quiet_ms.unwrap_or(now.monotonic_ms));
        }
    }

    /// When it is out of reach, unless it speaks first.
    fn out_ms(&self) -> u64 {
        self.silent_ms.map_or(u64::MAX, |since_ms| since_ms + CELL_WAIT_MS)
    }

    pub(super) fn is_sure_and_in_reach(&self) -> bool {
        !self.is_out && self.report.certainty == Certainty::Sure
    }
}

impl State {
    /// Whether the twins serve as a sure pair, beside which this relay could give only doubted answers.
    pub(super) fn should_make_way(&self) -> bool {
        let mut twins = self.twins.values();
        self.disk.certainty < Certainty::Sure
            && twins.clone().any(|twin| twin.is_out)
            && twins.any(|twin| !twin.is_out && twin.report.has_sure_third)
    }
}

impl Mailboxes {
    /// Whether this relay and both its twins are sure and in reach. One that is in no cell always is.
    pub fn are_all_three_sure(&self) -> bool {
        self.twins.as_ref().is_none_or(|twins| {
            let state = self.reviewed_state(twins);
            (state.disk.certainty == Certainty::Sure && state.disk.damaged.is_empty())
                && state.twins.values().all(Twin::is_sure_and_in_reach)
        })
    }

    /// Until when both twins are known to be sure, to reach each other and to have room, unless one is not so.
    ///
    /// One of them then has each confirmed save, and can salvage it. One that owes a reply is known only until it began to.
    pub(in crate::relay) fn twins_well_until_ms(&self) -> Option<u64> {
        let state = self.reviewed_state(self.twins.as_ref()?);
        let until_ms = |it: &Twin| {
            (it.is_sure_and_in_reach() && it.report.has_sure_third && !it.report.is_short)
                .then(|| it.silent_ms.unwrap_or(u64::MAX))
        };
        state.twins.values().map(until_ms).min()?
    }

    /// Whether both twins are known to understand what came with `revision`.
    pub(in crate::relay) fn twins_know(&self, revision: Revision) -> bool {
        self.twins.as_ref().is_none_or(|twins| twins.standing().revision >= Some(revision))
    }

    /// Whether this relay and a twin in reach are sure, if it has twins. That may be a moment old, so no answer rests on it.
    pub(in crate::relay) fn is_in_sure_pair(&self) -> bool {
        self.twins.as_ref().is_none_or(|twins| twins.was_in_sure_pair.load(Relaxed))
    }

    /// Call it after a twin has spoken or has been given something to reply to, and after any change of certainty.
    pub(super) fn review_twins(&self, twins: &Twins, state: &mut State, now: Time) {
        state.now_ms = state.now_ms.max(now.monotonic_ms);
        let now = Time { monotonic_ms: state.now_ms, ..now };
        let (mut has_left, mut is_back) = (false, false);
        for twin in state.twins.values_mut() {
            let is_awaited = (twin.replied < twin.offered || twin.hangs.theirs)
                || !twin.is_greeted(TwinLane::Rounds);
            twin.silent_ms = is_awaited.then(|| twin.silent_ms.unwrap_or(now.monotonic_ms));
            let is_out = twin.out_ms() <= now.monotonic_ms;
            has_left |= is_out && !twin.is_out;
            is_back |= twin.is_out && !is_out;
            twin.is_out = is_out;
        }
        let all_out_ms = state.twins.values().map(Twin::out_ms).max().unwrap_or(0);
        state.is_full = self.is_disk_full();
        // It takes no goods meanwhile, and so has to catch up afterwards.
        for twin in state.twins.values_mut().filter(|_| state.is_full) {
            twin.catching_up.ended_ms = None;
            twin.tour_soon(now);
        }
        let is_short = twins.depot.is_short();
        let roomy = state.twins.values().filter(|it| !it.is_out && !it.report.is_short).count();
        let is_any_short = state.twins.values().any(|it| it.report.is_short);
        twins.are_others_short.store(roomy == 0 && is_any_short, Relaxed);
        let is_passed = state.moves.is_overdue(now)
            && state.twins.values().any(|it| !it.is_out && it.report.serves_all);
        let cut_off_ms =
            if state.should_make_way() || is_passed || (is_short && roomy == state.twins.len()) {
                0
            } else {
                all_out_ms
            };
        if twins.is_cut_off(now) && now.monotonic_ms < cut_off_ms {
            twins.returns.fetch_add(1, Relaxed);
        }
        twins.cut_off_ms.store(cut_off_ms, Relaxed);

        let (certainty, serves_all) = (state.disk.certainty, !state.moves.is_awaited());
        let sure_twins = state.twins.values().filter(|it| it.is_sure_and_in_reach()).count();
        twins.was_in_sure_pair.store(certainty == Certainty::Sure && sure_twins > 0, Relaxed);
        for twin in state.twins.values_mut().filter(|it| it.is_greeted(TwinLane::Rounds)) {
            let has_sure_third =
                certainty == Certainty::Sure && sure_twins > twin.is_sure_and_in_reach().into();
            let report = Report { certainty, has_sure_third, is_short, serves_all };
            if twin.told.replace(report) != Some(report) {
                twin.send(TwinLane::Rounds, &TwinMessage::Report(report));
            }
            if certainty.min(twin.report.certainty) == Certainty::Sure {
                twin.fills.clear();
            }
        }
        if has_left {
            state.settle_all();
            // The other twin may have goods that this relay had yet to pull.
            state.twins.values_mut().filter(|it| !it.is_out).for_each(|it| it.tour_soon(now));
        }
        is_back.then(|| self.answer_doubted_again());
    }

    /// Has the phones that were given a doubted answer ask again.
    pub(super) fn answer_doubted_again(&self) {
        lock(&self.visits).inboxes.values().for_each(|inbox| inbox.prompt_doubted());
    }
}

impl TwinLink {
    pub(super) fn on_hangs(&self, hangs: bool, now: Time) {
        self.with_state(|twins, state| {
            state.twins.get_mut(&self.site)?.hangs.theirs = hangs;
            self.relay.review_twins(twins, state, now);
            Some(())
        });
    }

    pub(super) fn on_report(&self, report: Report, now: Time) {
        self.with_state(|twins, state| {
            let twin = state.twins.get_mut(&self.site)?;
            if std::mem::replace(&mut twin.report, report).certainty < report.certainty {
                self.relay.answer_doubted_again();
            }
            (report.certainty == Certainty::New).then(|| state.begin_levelling(self.site, now));
            self.relay.review_twins(twins, state, now);
            state.settle_all();
            state.begin_due_tours(now);
            Some(())
        });
    }
}
