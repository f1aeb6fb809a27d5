//! Passing on an offer that the third relay may have missed, because its sender has died or cannot reach that.
//!
//! A sender tells each twin up to which round the other has replied. If that word does not come, the mailbox gets a
//! round of this relay's, whose digest makes the third pull. No answer rests on this: it only brings news sooner than a tour.

use std::collections::VecDeque;

use super::wire::TwinMessage;
use super::{Certainty, Site, State, Twin, TwinLane, TwinLink};
use crate::limits::TWIN_UNSPREAD_MAX;
use crate::relay::{CELL_WAIT_MS, Mailboxes, Revision};
use crate::{JournalId, Time};

/// The offers with goods that one twin has made, and that the third is not known to have had.
#[derive(Default)]
pub(super) struct Unspread {
    /// The oldest first.
    offers: VecDeque<Taken>,
    /// The twin's last round to which the third has replied.
    spread: u64,
}

struct Taken {
    id: JournalId,
    /// Unless the link that brought it has ended.
    round: Option<u64>,
    due_ms: u64,
}

impl Taken {
    fn is_spread(&self, spread: u64) -> bool {
        self.round.is_some_and(|round| round <= spread)
    }
}

impl Unspread {
    pub fn due_ms(&self) -> Option<u64> {
        self.offers.front().map(|it| it.due_ms)
    }

    /// Call it when the link ends, since no word can follow.
    pub fn forget_rounds(&mut self) {
        let spread = std::mem::take(&mut self.spread);
        self.offers.retain(|it| !it.is_spread(spread));
        self.offers.iter_mut().for_each(|it| it.round = None);
    }
}

impl Twin {
    fn tells_of_spread(&self) -> bool {
        self.revision >= Some(Revision::SECOND) && self.is_greeted(TwinLane::Rounds)
    }
}

impl State {
    /// Call it when a mailbox has taken goods for a round of the twin in `site`.
    pub(super) fn note_offered_goods(
        &mut self,
        relay: &Mailboxes,
        (site, round): (Site, u64),
        id: JournalId,
        now: Time,
    ) {
        if !self.has_ready_third(site) {
            return;
        }
        let Some(twin) = self.twins.get_mut(&site) else { return };
        let taken = Taken { id, round: Some(round), due_ms: now.monotonic_ms + CELL_WAIT_MS };
        if taken.is_spread(twin.unspread.spread) {
            return;
        }
        if twin.report.certainty == Certainty::Sure && !twin.report.has_sure_third {
            relay.join_round(id);
        } else if twin.tells_of_spread() && twin.unspread.offers.len() < TWIN_UNSPREAD_MAX {
            twin.unspread.offers.push_back(taken);
        }
    }

    /// Gives a round to each mailbox for which the word is overdue.
    pub(super) fn bridge_overdue(&mut self, relay: &Mailboxes, now: Time) {
        for site in Site::ALL {
            let is_wanted = self.has_ready_third(site);
            let Some(twin) = self.twins.get_mut(&site) else { continue };
            let Unspread { offers, spread } = &mut twin.unspread;
            while let Some(taken) = offers.pop_front_if(|it| it.due_ms <= now.monotonic_ms) {
                (is_wanted && !taken.is_spread(*spread)).then(|| relay.join_round(taken.id));
            }
        }
    }

    /// Call it when the twin in `site` first replies to a round.
    pub(super) fn tell_of_spread(&mut self, site: Site, round: u64) {
        let others = self.twins.iter_mut().filter(|(at, it)| **at != site && it.tells_of_spread());
        others.for_each(|(_, twin)| twin.send(TwinLane::Rounds, &TwinMessage::Spread { round }));
    }

    /// Whether the twin that is not in `site` could use a round. One that is away, behind or slow would only get more work.
    fn has_ready_third(&self, site: Site) -> bool {
        let is_ready = |it: &Twin| it.is_sure_and_in_reach() && !it.pace.is_slow(self.now_ms);
        self.twins.iter().any(|(at, twin)| *at != site && is_ready(twin))
    }
}

impl TwinLink {
    pub(super) fn on_spread(&self, round: u64) {
        self.with_twin(|Twin { unspread: Unspread { offers, spread }, .. }| {
            *spread = round.max(*spread);
            while offers.pop_front_if(|it| it.is_spread(*spread)).is_some() {}
        });
    }
}
