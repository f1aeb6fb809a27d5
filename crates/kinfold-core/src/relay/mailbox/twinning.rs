//! A mailbox's part in the rounds of a cell: what it offers, what it takes from twins, and what it may show.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;

use super::{Before, Mailbox, Replica};
use crate::limits::TWIN_OFFER_BYTES_MAX;
use crate::relay::checkout::{Outcome, Stake};
use crate::relay::refill::Gaps;
use crate::relay::twins::Goods;
use crate::relay::{Inbox, Mailboxes};
use crate::sync::{Access, Intake, Push};
use crate::wire::{Digest, Message};
use crate::{Result, Time};

#[derive(Default)]
pub(super) struct Twinning {
    cover: Cover,
    unsent: Unsent,
    /// How often the mailbox has been forgotten while it was in the cache.
    pub life: u64,
}

/// Whether [`Mailbox::stake`] stands for all that the mailbox holds.
#[derive(Clone, Copy, Default, PartialEq)]
enum Cover {
    /// It may hold something that is on no other disk, and that no round has offered.
    #[default]
    Lacking,
    Whole,
}

/// What phones have given since the mailbox's last round.
#[derive(Default)]
pub(in crate::relay) struct Unsent {
    pub messages: Vec<u8>,
    /// Some of it is too large to offer, so twins must pull it.
    pub is_partial: bool,
}

/// What has become of a twin's goods, the worst last.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(in crate::relay) enum Fate {
    /// Each is held, or refused for good.
    Taken,
    /// Some lacked what comes before them.
    Early,
    /// Some are of an unknown kind, or could not be stored.
    Dropped,
}

/// A listener's leave to be sent what was written for it as a member. A round may yet bring word that it is none.
#[derive(Clone, Default)]
pub(in crate::relay) struct Clearance(Arc<AtomicBool>);

impl Clearance {
    pub fn is_withdrawn(&self) -> bool {
        self.0.load(SeqCst)
    }

    /// What is left of the `access` that the listener had.
    pub fn limit(&self, access: Access) -> Access {
        if self.is_withdrawn() { access.min(Access::Commits) } else { access }
    }

    /// It holds for what is written from now on.
    pub(super) fn withdraw(&mut self) {
        std::mem::take(self).0.store(true, SeqCst);
    }
}

impl Twinning {
    pub fn offer(&mut self, push: &Push) {
        let Unsent { messages, is_partial } = &mut self.unsent;
        let new = push.bytes(Access::Full);
        let fits = messages.len() + new.len() <= TWIN_OFFER_BYTES_MAX;
        messages.extend_from_slice(if fits { new } else { &[] });
        *is_partial |= push.overflows || !fits;
    }
}

impl Replica {
    /// What twins compare.
    pub fn twin_digest(&mut self) -> Result<Digest> {
        Ok(self.journal.digest())
    }
}

impl Mailbox {
    /// It changes whenever the places of its facts may.
    pub fn life(&self) -> u64 {
        self.twinning.life + self.replica.as_ref().map_or(0, |it| it.journal.root.number << 32)
    }

    /// What twins compare, unless it has just turned out to be damaged.
    pub fn twin_digest(&mut self, relay: &Mailboxes, now: Time) -> Result<Option<Digest>> {
        self.look(relay, now, |_, replica| replica.twin_digest())
    }

    /// Its digest and new goods for the round that has this `stake`.
    pub fn begin_round(
        &mut self,
        relay: &Mailboxes,
        stake: Arc<Stake>,
        now: Time,
    ) -> Result<Option<(Digest, Unsent)>> {
        let digest = self.twin_digest(relay, now)?;
        if self.lacks_cover() && !self.changed.as_ref().is_some_and(|later| later.is_unsent()) {
            self.changed = Some(stake);
        }
        self.twinning.cover = Cover::Whole;
        Ok(digest.map(|digest| (digest, std::mem::take(&mut self.twinning.unsent))))
    }

    /// Stores a twin's goods. They are shown only after a round of this relay's own, since the twin may not have
    /// synced them.
    pub fn take_from_twin(&mut self, relay: &Mailboxes, goods: Goods, now: Time) -> Result<Fate> {
        let fate = self.look(relay, now, |mailbox, replica| {
            let digest = replica.twin_digest()?;
            mailbox.effects.is_from_twin = true;
            let fate = mailbox.store_from_twin(replica, relay, goods, now)?;
            if digest != replica.twin_digest()? {
                mailbox.twinning.cover = Cover::Lacking;
            }
            Ok(fate)
        })?;
        // Or the one thread that commits would have to save every mailbox.
        self.save_or_forget(relay, now)?;
        Ok(fate.unwrap_or(Fate::Dropped))
    }

    /// Whether only a further round would let it show what it holds.
    pub(super) fn lacks_cover(&self) -> bool {
        self.twinning.cover == Cover::Lacking
            || self.changed.as_ref().is_some_and(|it| it.outcome() == Some(Outcome::Unknown))
    }

    /// Has all that is shown from now on wait for the next round.
    pub(super) fn await_round(&mut self, relay: &Mailboxes) {
        (self.changed, self.twinning.cover) = (relay.join_round(self.id), Cover::Whole);
    }

    /// That of the link with this `inbox`, if it listens.
    pub fn clearance(&self, inbox: &Arc<Inbox>) -> Option<Clearance> {
        let listener = self.listeners.iter().find(|it| Arc::ptr_eq(&it.inbox, inbox))?;
        Some(listener.clearance.clone())
    }

    fn store_from_twin(
        &mut self,
        Replica { journal, rows, .. }: &mut Replica,
        relay: &Mailboxes,
        goods: Goods,
        now: Time,
    ) -> Result<Fate> {
        let before = Before::of(journal, rows)?;
        let (mut rest, mut is_unknown, mut parked) = (goods.messages, false, Vec::new());
        let messages = std::iter::from_fn(|| {
            let read = (!rest.is_empty()).then(|| Message::read(rest))?;
            let (message, after) = read.unwrap_or_default();
            let is_sound = |run: &crate::fact::Run| run.is_well_formed() && run.is_whole();
            let message = message.filter(|it| it.is_goods() && it.run().is_none_or(is_sound));
            (rest, is_unknown) = (after, is_unknown || message.is_none());
            Some(message)
        });
        let peer = journal.epoch.circle.guardians.first().map(|it| it.phone()).unwrap_or_default();
        let intake = Intake {
            journal,
            rows,
            quota: relay.quota(),
            peer,
            access: Access::Full,
            parked: &mut parked,
            allocate: &mut || 1,
            phone: None,
        };
        let taken = intake.take(messages.flatten())?;
        if before.chain == 0 && journal.root.chain > 0 {
            Gaps::found(rows, relay, self.as_read()?, now)?;
        }
        self.follow_news((journal, rows), before, (relay, None), now)?;
        Ok(match taken.has_missed || !parked.is_empty() {
            _ if is_unknown || taken.is_short_of_room => Fate::Dropped,
            true => Fate::Early,
            false => Fate::Taken,
        })
    }
}
