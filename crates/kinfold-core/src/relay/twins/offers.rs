//! This relay's part in a twin's rounds.

use super::pulls::Cause;
use super::wire::{Holds, Offer, TwinMessage};
use super::{Twin, TwinLink};
use crate::relay::Mailboxes;
use crate::relay::mailbox::Share;
use crate::{Result, Time};

impl TwinLink {
    /// Takes the goods. If the digests differ even then, it pulls all that the twin holds.
    pub(super) fn on_offer(&self, offer: Offer, now: Time) -> Result<()> {
        let Offer { round, id, digest, goods, lane } = offer;
        let relay = &self.relay;
        let certainty = relay.certainty_of(id);
        let ours = relay.locked(id, |mailbox| {
            if !relay.awaits_haul_of(goods) {
                mailbox.take_from_twin(relay, (goods, Share::Offered(digest)), now)?;
            }
            // The next sync must cover all that the digest stands for, even if the mailbox is busy then.
            mailbox.save_or_forget(relay, now)?;
            mailbox.twin_digest(relay, now)
        })?;
        if ours == Some(digest) {
            let equal = Some(certainty.min(relay.certainty_of(id)));
            self.with_twin(|twin| twin.tell_once_synced(relay, Holds { round, id, equal }));
            return Ok(());
        }
        self.send(&TwinMessage::Differs { round, id });
        self.pull(id, Cause::Offer(round, lane), now)
    }
}

impl Twin {
    pub(super) fn tell_once_synced(&mut self, relay: &Mailboxes, holds: Holds) {
        self.unsynced.push(holds);
        relay.urge_round();
    }
}
