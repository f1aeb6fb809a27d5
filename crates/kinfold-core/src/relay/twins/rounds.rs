//! This relay's rounds, and the stakes that wait for them.
//!
//! Each group commit is a round. A mailbox's stake in it is kept once this relay has synced, and it is *level*
//! with one twin as of that round: the twin has synced all that the mailbox held when the round began, and the
//! mailbox has taken all that the twin held at some later time. A matching digest shows both at once.
//!
//! That makes an answer current only if both relays are sure. Otherwise the stake waits for the third as well.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, Mutex};

use super::fills::Fill;
use super::loans::Loans;
use super::offers::Hot;
use super::patience::Patience;
use super::pulls::Cause;
use super::wire::{Goods, Has, Holds, Offer, TwinMessage};
use super::{Certainty, Site, State, Twin, TwinLane, TwinLink, Twins};
use crate::ids::encode_into;
use crate::layout::Custody;
use crate::limits::TWIN_FRAME_BYTES_FULL;
use crate::relay::stake::{Outcome, Settled, Stake};
use crate::relay::{Mailboxes, lock};
use crate::{JournalId, Result, Time};

/// That many fit any frame.
const REPLIES_AT_ONCE: usize = 1024;

#[derive(Default)]
pub(super) struct Rounds {
    /// The last round that has begun, and the last that this relay has synced.
    begun: u64,
    synced: u64,
    /// The last that began while its disk was new.
    new_until: u64,
    pub next: Next,
    /// Those in the round that is being synced.
    syncing: Vec<JournalId>,
    open: BTreeMap<JournalId, Open>,
    pub loans: Loans,
    pub hot: Hot,
    pub patience: Patience,
}

/// The mailboxes in the next round. Their lock is taken after that of the [`State`], or without it.
#[derive(Clone, Default)]
pub(super) struct Next(Arc<Mutex<BTreeMap<JournalId, Arc<Stake>>>>);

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
struct Progress {
    given: u64,
    taken: u64,
    /// The twin's, when that was taken.
    certainty: Certainty,
    /// The last round as of which it could not be.
    withheld: u64,
}

/// What may be said after a round.
#[derive(Clone, Copy, PartialEq)]
enum Verdict {
    /// The mailbox has all that was confirmed before the round.
    Current,
    /// Two sites have what it holds, but an old disk may hide more.
    Doubted,
}

impl Progress {
    fn note_taken(&mut self, round: u64, certainty: Certainty) {
        if self.taken <= round {
            (self.taken, self.certainty) = (round, certainty);
        }
    }
}

impl Next {
    /// The mailbox's stake in it.
    pub fn join(&self, id: JournalId) -> Arc<Stake> {
        lock(&self.0).entry(id).or_default().clone()
    }

    fn take(&self) -> BTreeMap<JournalId, Arc<Stake>> {
        std::mem::take(&mut lock(&self.0))
    }
}

impl Rounds {
    pub fn last_begun(&self) -> u64 {
        self.begun
    }

    pub fn last_synced(&self) -> u64 {
        self.synced
    }

    pub fn note_end_of_newness(&mut self) {
        self.new_until = self.begun;
    }

    pub fn open_count(&self) -> usize {
        self.open.len()
    }

    /// Puts each mailbox that still waits in the next round too. Returns whether there are any.
    pub fn repeat_open(&mut self) -> bool {
        self.open.keys().for_each(|id| drop(self.next.join(*id)));
        !self.open.is_empty()
    }

    /// How long a stake waits. By then each phone that waited for it has heard `busy`.
    fn stake_ms(&self, now_ms: u64) -> u64 {
        2 * self.patience.wait_ms(now_ms)
    }

    /// Fails all stakes of a mailbox that has lost what they stand for.
    pub fn fail(&mut self, id: JournalId) {
        let next = lock(&self.next.0).remove(&id);
        let sent = self.open.remove(&id).into_iter().flat_map(|open| open.stakes);
        let stakes = sent.map(|sent| sent.stake).chain(self.loans.take(id)).chain(next);
        stakes.for_each(|stake| drop(stake.settle(Outcome::Unknown)));
    }

    /// The same for all mailboxes.
    pub fn fail_all(&mut self) {
        let ids = Vec::from_iter(
            self.open.keys().chain(self.loans.ids()).chain(lock(&self.next.0).keys()).copied(),
        );
        ids.into_iter().for_each(|id| self.fail(id));
    }

    /// Whether the mailbox's stake in `round` waits for what the twin in `site` holds.
    fn waits_for(&self, id: JournalId, round: u64, site: Site) -> bool {
        self.open.get(&id).is_some_and(|open| {
            open.stakes.front().is_some_and(|first| first.round <= round)
                && open.twins.get(&site).is_none_or(|it| it.taken < round)
        })
    }

    /// Moves the mailbox's stakes from the round that has just begun to the next.
    fn put_off(&mut self, id: JournalId) {
        let stakes = self.open.get_mut(&id).into_iter().flat_map(|open| &mut open.stakes);
        stakes.filter(|it| it.round == self.begun).for_each(|it| it.round += 1);
        self.next.join(id);
    }

    fn begin(&mut self, now: Time) -> (u64, BTreeMap<JournalId, Arc<Stake>>) {
        self.begun += 1;
        self.hot.cool(self.begun);
        let next = self.next.take();
        for (id, stake) in &next {
            stake.note_sent();
            let sent = |stake| Sent { round: self.begun, at_ms: now.monotonic_ms, stake };
            let stakes = self.loans.take(*id).chain([stake.clone()]);
            self.open.entry(*id).or_default().stakes.extend(stakes.map(sent));
        }
        self.syncing.extend(next.keys());
        (self.begun, next)
    }
}

impl State {
    /// Notes that the mailbox has all that the twin in `site` held at some time after `round` began.
    pub(super) fn note_taken(
        &mut self,
        id: JournalId,
        site: Site,
        round: u64,
        certainty: Certainty,
    ) {
        self.advance(id, site, |it| it.note_taken(round, certainty));
    }

    /// Notes that it has tried in vain.
    pub(super) fn note_withheld(&mut self, id: JournalId, site: Site, round: u64) {
        self.advance(id, site, |it| it.withheld = it.withheld.max(round));
    }

    pub(super) fn give_up_ms(&self) -> Option<u64> {
        let oldest = self.rounds.open.values().filter_map(|it| Some(it.stakes.front()?.at_ms));
        Some(oldest.min()? + self.rounds.stake_ms(self.now_ms))
    }

    /// Fails the stakes that have waited too long. Returns the mailboxes whose listeners lose news by that.
    pub(super) fn give_up_rounds(&mut self, now: Time) -> Vec<JournalId> {
        let (mut untold, stake_ms) = (Vec::new(), self.rounds.stake_ms(self.now_ms));
        let is_old = |it: &mut Sent| it.at_ms + stake_ms <= now.monotonic_ms;
        self.rounds.open.retain(|id, Open { stakes, .. }| {
            while let Some(Sent { stake, .. }) = stakes.pop_front_if(is_old) {
                untold.extend(stake.has_posts().then_some(*id));
                stake.settle(Outcome::Unknown);
                self.counts.failed_rounds += 1;
            }
            !stakes.is_empty()
        });
        untold
    }

    pub(super) fn settle_all(&mut self) {
        self.settle_each(Vec::from_iter(self.rounds.open.keys().copied()));
    }

    /// Whether the twin in `site` catches up, while this relay and the third are a sure pair.
    fn ends_rounds_without(&self, id: JournalId, site: Site) -> bool {
        let is_third = |(at, twin): (&Site, &Twin)| {
            (*at != site) == (twin.is_sure_and_in_reach() && twin.is_greeted(TwinLane::Rounds))
        };
        self.disk.certainty_of(id) == Certainty::Sure && self.twins.iter().all(is_third)
    }

    fn advance(
        &mut self,
        id: JournalId,
        site: Site,
        change: impl FnOnce(&mut Progress),
    ) -> Settled {
        let Some(open) = self.rounds.open.get_mut(&id) else { return Settled::default() };
        change(open.twins.entry(site).or_default());
        self.settle(id)
    }

    fn settle_each(&mut self, ids: Vec<JournalId>) -> Settled {
        let mut settled = Settled::default();
        ids.into_iter().for_each(|id| settled.join(self.settle(id)));
        settled
    }

    /// The lock is held meanwhile, so that news leaves in order.
    fn settle(&mut self, id: JournalId) -> Settled {
        let mut settled = Settled::default();
        while let Some(verdict) = self.verdict(id)
            && let Some(open) = self.rounds.open.get_mut(&id)
            && let Some(Sent { stake, at_ms, .. }) = open.stakes.pop_front()
        {
            if open.stakes.is_empty() {
                self.rounds.open.remove(&id);
            }
            self.rounds.patience.note_round(at_ms, self.now_ms);
            if verdict == Verdict::Doubted {
                stake.doubt();
                self.counts.doubted_rounds += 1;
            }
            let needed = self.moves.needed_certainty(id);
            let confirms = needed.is_some_and(|it| self.disk.certainty_of(id) >= it);
            self.disk.note_round_ended(id, &stake);
            settled.join(stake.settle(if confirms { Outcome::Kept } else { Outcome::Unknown }));
        }
        settled.join(self.rounds.loans.settle(id, self.rounds.synced));
        settled
    }

    /// That on the mailbox's oldest stake, unless it has to wait.
    fn verdict(&self, id: JournalId) -> Option<Verdict> {
        let open = self.rounds.open.get(&id)?;
        let round =
            open.stakes.front().map(|it| it.round).filter(|it| *it <= self.rounds.synced)?;
        let own = self.disk.certainty_of(id);
        let progress = |site| open.twins.get(site).copied().unwrap_or_default();
        let twins = || self.twins.iter().map(|(site, twin)| (twin, progress(site)));
        // A damaged mailbox is refilled even where the layout lets no round confirm.
        let needed =
            if own == Certainty::Damaged { own } else { self.moves.needed_certainty(id)? };
        twins()
            .find(|(_, it)| it.given.min(it.taken) >= round && it.certainty.min(own) >= needed)?;
        let is_good_pair = |(twin, it): (&Twin, Progress)| match own.min(it.certainty) {
            Certainty::Sure => true,
            Certainty::Damaged => false,
            _ => matches!(twin.fills.get(&id), Some(Fill::Whole { since }) if *since <= it.taken),
        };
        let has_both = twins().all(|(_, it)| {
            let own = if round > self.rounds.new_until { own } else { own.min(Certainty::New) };
            it.taken >= round && own.may_rely_on(it.certainty)
        });
        if twins().filter(|(_, it)| it.taken >= round).any(is_good_pair) || has_both {
            return Some(Verdict::Current);
        }
        let has_all_there_is =
            twins().all(|(twin, it)| twin.is_out || it.taken.max(it.withheld) >= round);
        (has_all_there_is && !self.should_make_way()).then_some(Verdict::Doubted)
    }
}

impl Mailboxes {
    /// The mailbox's stake in the next round, if this relay is one of a cell. It needs no lock.
    pub(in crate::relay) fn join_round(&self, id: JournalId) -> Option<Arc<Stake>> {
        let stake = self.twins.as_ref()?.next_round.join(id);
        self.urge_round();
        Some(stake)
    }

    /// Whether a round of that mailbox can end, as far as the layout goes.
    pub(in crate::relay) fn ends_rounds_of(&self, id: JournalId) -> bool {
        self.twins.as_ref().is_some_and(|twins| {
            twins.membership().custody(&id.0) == Custody::Held
                || twins.state().moves.needed_certainty(id).is_some()
        })
    }

    /// Sends the twins the round that a commit is about to sync.
    pub(in crate::relay) fn offer_round(&self, now: Time) -> Result<()> {
        let Some(twins) = &self.twins else { return Ok(()) };
        self.notice_resumption(twins, now);
        let (spell, mut state) = (self.spell(twins, now), twins.state());
        state.twins.values_mut().for_each(|twin| twin.tell_of(spell));
        state.twins.values_mut().for_each(|twin| twin.syncing.append(&mut twin.unsynced));
        let (round, stakes) = state.rounds.begin(now);
        state.counts.rounds += stakes.len() as u64;
        drop(state);
        let send = |offers: &mut Vec<u8>| {
            let mut state = self.reviewed_state(twins);
            for twin in state.twins.values_mut().filter(|it| it.is_greeted(TwinLane::Rounds)) {
                twin.offered = round;
                twin.pace.note_offer(round, now.monotonic_ms);
                twin.send_encoded(TwinLane::Rounds, offers);
            }
            self.review_twins(twins, &mut state, now);
            offers.clear();
        };
        let (mut offers, mut is_lending) = (Vec::new(), false);
        let busy = self.for_each_unless_busy(Vec::from_iter(stakes), |id, stake, mailbox| {
            let may_lend = self.may_lend(id);
            let Some((digest, unsent)) = mailbox.begin_round(self, stake.clone(), now)? else {
                return Ok(());
            };
            let goods = Goods { messages: &unsent.messages, slip: &unsent.slip };
            let lane = if unsent.is_partial { TwinLane::Bulk } else { TwinLane::Rounds };
            let offer = Offer { round, id, digest, goods, lane };
            let message = if may_lend
                && !goods.messages.is_empty()
                && let Some(access) = mailbox.access_digest(self, now)?
                && self.may_lend(id)
            {
                is_lending = true;
                TwinMessage::Lends(offer, access)
            } else {
                TwinMessage::Offer(offer)
            };
            encode_into(&mut offers, &message);
            (offers.len() >= TWIN_FRAME_BYTES_FULL).then(|| send(&mut offers));
            Ok(())
        })?;
        (!offers.is_empty()).then(|| send(&mut offers));
        twins.state().rounds.loans.is_lending = is_lending;
        for (id, _) in busy {
            twins.state().rounds.put_off(id);
            self.urge_round();
        }
        Ok(())
    }

    /// Notes that all is synced that this relay had stored when that round began.
    pub(in crate::relay) fn note_round_synced(&self) {
        let Some(twins) = &self.twins else { return };
        let mut state = twins.state();
        for twin in state.twins.values_mut() {
            twin.tell_of_hangs_end();
            let mut replies = Vec::new();
            for some in std::mem::take(&mut twin.syncing).chunks(REPLIES_AT_ONCE) {
                some.iter().for_each(|it| encode_into(&mut replies, &it.message()));
                twin.send_encoded(TwinLane::Rounds, &replies);
                replies.clear();
            }
        }
        state.rounds.synced = state.rounds.begun;
        state.tell_borrowers();
        let synced = std::mem::take(&mut state.rounds.syncing);
        let mut settled = state.settle_each(synced);
        settled.join(state.review_loans(self));
        drop((state, settled));
    }
}

impl TwinLink {
    /// Takes replies that have come one after the other.
    pub(super) fn on_holds(&self, replies: &[Holds], now: Time) -> Settled {
        if replies.is_empty() {
            return Settled::default();
        }
        let settled = self.with_state(|twins, state| {
            let (mut settled, mut noted) = (Settled::default(), None);
            for &Holds { round, id, equal } in replies {
                if noted != Some(round) && !self.note_reply((twins, state), round, now) {
                    continue;
                }
                if noted.replace(round) != Some(round) {
                    let now_ms = state.now_ms;
                    state
                        .twins
                        .entry(self.site)
                        .and_modify(|it| it.pace.note_synced(round, now_ms));
                }
                state.unshared.note_held(id, round);
                settled.join(state.advance(id, self.site, |it| {
                    it.given = it.given.max(round);
                    equal.into_iter().for_each(|certainty| it.note_taken(round, certainty));
                }));
            }
            settled
        });
        settled.unwrap_or_default()
    }

    /// A mailbox only grows while it has stakes. So if it has the twin's digest now, the twin has all that was offered.
    pub(super) fn on_has(&self, has: Has, now: Time) -> Result<()> {
        let Has { round, id, digest } = has;
        let ours = self.relay.locked(id, |mailbox| {
            mailbox.save_or_forget(&self.relay, now)?;
            mailbox.twin_digest(&self.relay, now)
        })?;
        match ours {
            Some(ours) if ours == digest => {
                self.on_holds(&[Holds { round, id, equal: Some(Certainty::Sure) }], now);
            }
            Some(digest) => {
                let (goods, lane) = (Goods::default(), TwinLane::Rounds);
                self.with_state(|twins, state| self.note_reply((twins, state), round, now));
                self.send(&TwinMessage::Insists(Offer { round, id, digest, goods, lane }));
            }
            None => {}
        }
        Ok(())
    }

    pub(super) fn on_differs(&self, round: u64, id: JournalId, now: Time) -> Result<()> {
        let waits = self.with_state(|twins, state| {
            self.note_reply((twins, state), round, now)
                && state.rounds.waits_for(id, round, self.site)
                && !state.ends_rounds_without(id, self.site)
        });
        if waits == Some(true) { self.pull(id, Cause::Round, now) } else { Ok(()) }
    }

    /// Returns whether it counts. One to a round that the twin was not sent does not.
    fn note_reply(&self, (twins, state): (&Twins, &mut State), round: u64, now: Time) -> bool {
        let twin = state.twins.get_mut(&self.site).filter(|twin| round <= twin.offered);
        let Some(twin) = twin else { return false };
        twin.silent_ms.take_if(|_| !twin.hangs.theirs);
        if twin.replied < round {
            twin.replied = round;
            state.tell_of_spread(self.site, round);
        }
        self.relay.review_twins(twins, state, now);
        true
    }
}
