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

/// What the third relay could do with a round.
#[derive(Clone, Copy, PartialEq)]
enum Third {
    Ready,
    /// It would only get more work. So the offers wait until it is ready.
    Slow,
    /// It is away or behind, and will find the goods on a tour.
    Tours,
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
        let third = self.third(site);
        if third == Third::Tours {
            return;
        }
        let Some(twin) = self.twins.get_mut(&site) else { return };
        let taken = Taken { id, round: Some(round), due_ms: now.monotonic_ms + CELL_WAIT_MS };
        if taken.is_spread(twin.unspread.spread) {
            return;
        }
        let is_parted = twin.report.certainty == Certainty::Sure && !twin.report.has_sure_third;
        if is_parted && third == Third::Ready {
            relay.join_round(id);
        } else if (is_parted || twin.tells_of_spread())
            && twin.unspread.offers.len() < TWIN_UNSPREAD_MAX
        {
            twin.unspread.offers.push_back(taken);
        }
    }

    /// Gives a round to each mailbox for which the word is overdue.
    pub(super) fn bridge_overdue(&mut self, relay: &Mailboxes, now: Time) {
        for site in Site::ALL {
            let third = self.third(site);
            let Some(twin) = self.twins.get_mut(&site) else { continue };
            let Unspread { offers, spread } = &mut twin.unspread;
            let is_due = |it: &mut Taken| it.due_ms <= now.monotonic_ms;
            if third == Third::Slow
                && let Some(first) = offers.front_mut()
                && is_due(first)
            {
                first.due_ms = now.monotonic_ms + CELL_WAIT_MS;
            }
            while let Some(taken) = offers.pop_front_if(is_due) {
                (third == Third::Ready && !taken.is_spread(*spread))
                    .then(|| relay.join_round(taken.id));
            }
        }
    }

    /// Call it when the twin in `site` first replies to a round.
    pub(super) fn tell_of_spread(&mut self, site: Site, round: u64) {
        let others = self.twins.iter_mut().filter(|(at, it)| **at != site && it.tells_of_spread());
        others.for_each(|(_, twin)| twin.send(TwinLane::Rounds, &TwinMessage::Spread { round }));
    }

    /// That of the twin that is not in `site`.
    fn third(&self, site: Site) -> Third {
        let sure =
            |(at, it): &(&Site, &Twin)| **at != site && it.report.certainty == Certainty::Sure;
        match self.twins.iter().find(sure) {
            Some((_, twin)) if twin.is_out || twin.pace.is_slow(self.now_ms) => Third::Slow,
            Some(_) => Third::Ready,
            None => Third::Tours,
        }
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
