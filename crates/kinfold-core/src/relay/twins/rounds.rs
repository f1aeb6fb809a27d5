//! This relay's rounds, and the stakes that wait for them.
//!
//! Each group commit is a round. A mailbox's stake in it is kept once this relay has synced, and it is *level*
//! with one twin as of that round: the twin has synced all that the mailbox held when the round began, and the
//! mailbox has taken all that the twin held at some later time. A matching digest shows both at once.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use super::wire::{Goods, Holds, Offer, TwinMessage};
use super::{Site, State, TwinLane, TwinLink};
use crate::ids::encode_into;
use crate::limits::TWIN_FRAME_BYTES_FULL;
use crate::relay::checkout::{Outcome, Stake};
use crate::relay::{CELL_WAIT_MS, Mailboxes};
use crate::{JournalId, Result, Time};

/// By then each phone that waited for a round has heard `busy`.
const GIVE_UP_MS: u64 = 2 * CELL_WAIT_MS;

#[derive(Default)]
pub(super) struct Rounds {
    /// The last round that has begun, and the last that this relay has synced.
    begun: u64,
    synced: u64,
    /// The mailboxes in the next round.
    next: BTreeMap<JournalId, Arc<Stake>>,
    /// Those in the round that is being synced.
    syncing: Vec<JournalId>,
    open: BTreeMap<JournalId, Open>,
}

/// A mailbox with stakes in rounds that have begun.
#[derive(Default)]
struct Open {
    /// The oldest first.
    stakes: VecDeque<Sent>,
    twins: BTreeMap<Site, Progress>,
}

struct Sent {
    round: u64,
    at_ms: u64,
    stake: Arc<Stake>,
}

/// The last rounds as of which a twin holds all of a mailbox, and the mailbox all of the twin's.
#[derive(Clone, Copy, Default)]
pub(super) struct Progress {
    pub given: u64,
    pub taken: u64,
}

impl Rounds {
    pub fn last_begun(&self) -> u64 {
        self.begun
    }

    /// Puts each mailbox that still waits in the next round too. Returns whether there are any.
    pub fn repeat_open(&mut self) -> bool {
        self.open.keys().for_each(|id| _ = self.next.entry(*id).or_default());
        !self.open.is_empty()
    }

    /// Whether the mailbox's stake in `round` waits for what the twin in `site` holds.
    pub fn waits_for(&self, id: JournalId, round: u64, site: Site) -> bool {
        self.open.get(&id).is_some_and(|open| {
            open.level() < round && open.twins.get(&site).is_none_or(|it| it.taken < round)
        })
    }

    pub fn advance(&mut self, id: JournalId, site: Site, to: Progress) {
        if let Some(open) = self.open.get_mut(&id) {
            let Progress { given, taken } = open.twins.entry(site).or_default();
            (*given, *taken) = (to.given.max(*given), to.taken.max(*taken));
            self.settle(id);
        }
    }

    pub fn give_up_ms(&self) -> Option<u64> {
        self.open.values().filter_map(|it| Some(it.stakes.front()?.at_ms + GIVE_UP_MS)).min()
    }

    /// Fails the stakes that have waited too long. Returns the mailboxes whose listeners lose news by that.
    pub fn give_up(&mut self, now: Time) -> Vec<JournalId> {
        let mut untold = Vec::new();
        self.open.retain(|id, Open { stakes, .. }| {
            while let Some(old) =
                stakes.pop_front_if(|it| it.at_ms + GIVE_UP_MS <= now.monotonic_ms)
            {
                untold.extend(old.stake.has_posts().then_some(*id));
                old.stake.settle(Outcome::Unknown);
            }
            !stakes.is_empty()
        });
        untold
    }

    /// It holds the lock meanwhile, so that news leaves in order.
    fn settle(&mut self, id: JournalId) {
        let Some(open) = self.open.get_mut(&id) else { return };
        let kept = open.level().min(self.synced);
        while let Some(sent) = open.stakes.pop_front_if(|it| it.round <= kept) {
            sent.stake.settle(Outcome::Kept);
        }
        if open.stakes.is_empty() {
            self.open.remove(&id);
        }
    }

    fn begin(&mut self, now: Time) -> (u64, BTreeMap<JournalId, Arc<Stake>>) {
        self.begun += 1;
        for (id, stake) in &self.next {
            stake.note_sent();
            let sent = Sent { round: self.begun, at_ms: now.monotonic_ms, stake: stake.clone() };
            self.open.entry(*id).or_default().stakes.push_back(sent);
        }
        self.syncing.extend(self.next.keys());
        (self.begun, std::mem::take(&mut self.next))
    }
}

impl Open {
    /// The last round as of which it is level with a twin.
    fn level(&self) -> u64 {
        self.twins.values().map(|it| it.given.min(it.taken)).max().unwrap_or(0)
    }
}

impl Mailboxes {
    /// The mailbox's stake in the next round, if this relay is one of a cell. It needs no lock.
    pub(in crate::relay) fn join_round(&self, id: JournalId) -> Option<Arc<Stake>> {
        let stake = self.twins.as_ref()?.state().rounds.next.entry(id).or_default().clone();
        self.urge_round();
        Some(stake)
    }

    /// Sends the twins the round that a commit is about to sync.
    pub(in crate::relay) fn offer_round(&self, now: Time) -> Result<()> {
        let Some(twins) = &self.twins else { return Ok(()) };
        let (spell, mut state) = (self.spell(twins, now), twins.state());
        state.twins.values_mut().for_each(|twin| twin.tell_of(spell));
        state.twins.values_mut().for_each(|twin| twin.syncing.append(&mut twin.unsynced));
        let (round, stakes) = state.rounds.begin(now);
        drop(state);
        let send = |offers: &mut Vec<u8>| {
            let mut state = twins.state();
            for twin in state.twins.values_mut().filter(|it| it.is_greeted(TwinLane::Rounds)) {
                twin.offered = round;
                twin.send_encoded(TwinLane::Rounds, offers);
            }
            twins.review_silence(&mut state, now);
            offers.clear();
        };
        let mut offers = Vec::new();
        for (id, stake) in stakes {
            let offered = self.locked(id, |mailbox| mailbox.begin_round(self, stake, now))?;
            let Some((digest, unsent)) = offered else { continue };
            let goods = Goods { messages: &unsent.messages, slip: &unsent.slip };
            let lane = if unsent.is_partial { TwinLane::Bulk } else { TwinLane::Rounds };
            encode_into(&mut offers, &TwinMessage::Offer(Offer { round, id, digest, goods, lane }));
            (offers.len() >= TWIN_FRAME_BYTES_FULL).then(|| send(&mut offers));
        }
        (!offers.is_empty()).then(|| send(&mut offers));
        Ok(())
    }

    /// Notes that all is synced that this relay had stored when that round began.
    pub(in crate::relay) fn note_round_synced(&self) {
        let Some(twins) = &self.twins else { return };
        let State { twins, rounds, .. } = &mut *twins.state();
        for twin in twins.values_mut() {
            for holds in std::mem::take(&mut twin.syncing) {
                twin.send(TwinLane::Rounds, &TwinMessage::Holds(holds));
            }
        }
        rounds.synced = rounds.begun;
        std::mem::take(&mut rounds.syncing).into_iter().for_each(|id| rounds.settle(id));
    }
}

impl TwinLink {
    pub(super) fn on_holds(&self, Holds { round, id, is_equal }: Holds, now: Time) {
        let progress = Progress { given: round, taken: if is_equal { round } else { 0 } };
        self.on_reply(round, now, |rounds| rounds.advance(id, self.site, progress));
    }

    pub(super) fn on_differs(&self, round: u64, id: JournalId, now: Time) -> Result<()> {
        match self.on_reply(round, now, |rounds| rounds.waits_for(id, round, self.site)) {
            Some(true) => self.pull(id, None, TwinLane::Rounds, now),
            _ => Ok(()),
        }
    }

    /// A reply to a round that the twin was not sent counts for nothing.
    fn on_reply<T>(&self, round: u64, now: Time, work: impl FnOnce(&mut Rounds) -> T) -> Option<T> {
        self.with_state(|twins, state| {
            let twin = state.twins.get_mut(&self.site).filter(|twin| round <= twin.offered)?;
            (twin.replied, twin.silent_ms) = (twin.replied.max(round), None);
            twins.review_silence(state, now);
            Some(work(&mut state.rounds))
        })?
    }
}
