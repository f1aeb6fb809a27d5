//! This relay's part in a twin's rounds.
//!
//! Digests mostly differ because offers have crossed, and the twin then gets what it lacks before any reply. So between
//! sure relays the reply is this one's digest, for the twin to compare when it comes. Only if that fails do the two pull.

use std::collections::BTreeMap;

use super::pulls::Cause;
use super::wire::{Has, Holds, Offer, TwinMessage};
use super::{Certainty, Twin, TwinLane, TwinLink};
use crate::relay::mailbox::{Fate, Share};
use crate::relay::{Mailboxes, Revision};
use crate::wire::Digest;
use crate::{JournalId, Result, Time};

/// A mailbox stays hot for so many of this relay's commits after its digest last differed.
const HOT_ROUNDS: u64 = 4;

/// The mailboxes that change faster than a twin syncs, so that a late comparison would only delay their pulls by a sync.
/// Each has the round with which it cools.
#[derive(Default)]
pub(super) struct Hot(BTreeMap<JournalId, u64>);

/// What a twin is told of its offer once this relay has synced.
#[derive(Clone, Copy)]
pub(super) enum Reply {
    Holds(Holds),
    Has(Has),
}

/// Which offer of a round it is.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Try {
    First,
    Last,
}

impl Hot {
    pub fn cool(&mut self, begun: u64) {
        self.0.retain(|_, until| begun < *until);
    }

    /// Notes that the digests differ, and returns whether the mailbox is hot. It becomes so when a late comparison fails.
    fn note_difference(&mut self, id: JournalId, which: Try, begun: u64) -> bool {
        let is_hot = which == Try::Last || self.0.contains_key(&id);
        is_hot.then(|| self.0.insert(id, begun + HOT_ROUNDS));
        is_hot
    }
}

impl Reply {
    pub fn id(self) -> JournalId {
        let (Self::Holds(Holds { id, .. }) | Self::Has(Has { id, .. })) = self;
        id
    }

    pub fn message(self) -> TwinMessage<'static> {
        match self {
            Self::Holds(holds) => TwinMessage::Holds(holds),
            Self::Has(has) => TwinMessage::Has(has),
        }
    }
}

impl TwinLink {
    /// Takes the goods. If the digests differ even then, it says so, and may pull all that the twin holds.
    pub(super) fn on_offer(
        &self,
        offer: Offer,
        (which, access): (Try, Option<Digest>),
        now: Time,
    ) -> Result<()> {
        let Offer { round, id, digest, goods, lane } = offer;
        let terms = access.map(|access| self.terms(round, access, now));
        let relay = &self.relay;
        let certainty = relay.certainty_of(id);
        let (fate, ours) = relay.locked(id, |mailbox| -> Result<_> {
            let fate = match relay.awaits_haul_of(goods) {
                true => Fate::Early,
                false => mailbox.under_terms(terms, |it| {
                    it.take_from_twin(relay, (goods, Share::Offered(digest)), now)
                })?,
            };
            // The next sync must cover all that the digest stands for, even if the mailbox is busy then.
            mailbox.save_or_forget(relay, now)?;
            Ok((fate, mailbox.twin_digest(relay, now)?))
        })?;
        let certainty = certainty.min(relay.certainty_of(id));
        let may_have_crossed =
            (fate, lane, certainty) == (Fate::Taken, TwinLane::Rounds, Certainty::Sure);
        let is_answered = self.with_state(|_, state| {
            if !goods.messages.is_empty() || !goods.slip.is_empty() {
                state.note_offered_goods(relay, (self.site, round), id, now);
            }
            let begun = state.rounds.last_begun();
            let is_hot = ours != Some(digest) && state.rounds.hot.note_difference(id, which, begun);
            let twin = state.twins.get_mut(&self.site)?;
            let reply = match ours? {
                ours if ours == digest => Reply::Holds(Holds { round, id, equal: Some(certainty) }),
                digest if may_have_crossed && !is_hot && twin.compares_late() => {
                    Reply::Has(Has { round, id, digest })
                }
                _ => return None,
            };
            twin.tell_once_synced(relay, reply);
            Some(())
        });
        if is_answered != Some(None) {
            return Ok(());
        }
        self.send(&TwinMessage::Differs { round, id });
        self.pull(id, Cause::Offer(round, lane), now)
    }
}

impl Twin {
    pub(super) fn tell_once_synced(&mut self, relay: &Mailboxes, reply: Reply) {
        self.unsynced.push(reply);
        relay.urge_round();
    }

    fn compares_late(&self) -> bool {
        self.revision >= Some(Revision::SECOND) && self.report.certainty == Certainty::Sure
    }
}
