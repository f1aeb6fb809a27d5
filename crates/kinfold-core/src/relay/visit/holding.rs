//! Counting all that a link holds against the relay's [budget](crate::relay::budget).

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use super::Visit;
use crate::JournalId;
use crate::limits::{LINK_FREE_BYTES, LINK_LIGHT_BYTES};
use crate::relay::Inbox;
use crate::relay::budget::{Budget, Claim, Lease, Share};
use crate::shed::Shed;
use crate::sync::BUSY_MS;
use crate::wire::Message;

/// What a journal costs a link besides its messages: a name, a channel and an empty mailbox.
const JOURNAL_BYTES: usize = 1 << 10;

pub(super) struct Holding {
    /// The decoded frames, and the answers that have yet to leave.
    share: Share,
    lease: Lease,
    /// Where each of those frames began, and what it weighs.
    frames: VecDeque<(u64, usize)>,
    frames_bytes: usize,
    /// The journals that the phone may read, which only `channels_max` bounds. Anybody can name others.
    readable: BTreeSet<JournalId>,
}

impl Holding {
    pub fn new(budget: &Arc<Budget>, inbox: &Arc<Inbox>) -> Self {
        let (share, lease) = (budget.share(0), Lease::new(budget, inbox));
        let (frames, frames_bytes, readable) = Default::default();
        Self { share, lease, frames, frames_bytes, readable }
    }

    pub fn note_frame(&mut self, offset: u64, weight_bytes: usize) {
        self.frames.push_back((offset, weight_bytes));
        self.frames_bytes += weight_bytes;
    }

    pub fn note_readable(&mut self, id: JournalId) {
        self.readable.insert(id);
    }
}

impl Visit {
    /// Whether the budget has room for a frame of at least `bytes`. If not, the link is over.
    pub(super) fn has_room_for(&mut self, bytes: usize) -> bool {
        let claim = claim(self.holding.share.bytes() + bytes);
        let has_room = self.relay.budget.admits(bytes, claim);
        self.turn_away_unless(has_room)
    }

    /// Whether to work on more of its frames. One can leave much news for a mailbox's listeners, which is in no link's share.
    pub(super) fn may_go_on(&mut self) -> bool {
        self.turn_away_unless(self.relay.budget.admits(0, Claim::Small))
    }

    /// Whether its next frame should stay where it is, until what the link holds has passed.
    pub(super) fn should_hold_back(&self) -> bool {
        self.holding.share.bytes() > LINK_LIGHT_BYTES && !self.relay.budget.admits(0, Claim::Spare)
    }

    /// Counts its frames and answers. If they have grown past the budget, the link is over.
    pub(super) fn count_passing(&mut self) {
        let answers_bytes = self.session.unsent_bytes() + self.held.bytes();
        let bytes = self.holding.frames_bytes + answers_bytes.saturating_sub(LINK_FREE_BYTES);
        let is_admitted = self.holding.share.resize(bytes, claim(bytes));
        self.turn_away_unless(is_admitted);
    }

    /// Stops counting the frames that it has worked through, and counts what they have left behind.
    pub(super) fn count_lasting(&mut self) {
        let offsets = self.batches.iter().map(|batch| batch.offset);
        let first = offsets.chain(self.questions.offsets()).min().unwrap_or(u64::MAX);
        let Holding { frames, frames_bytes, readable, lease, .. } = &mut self.holding;
        while let Some((_, bytes)) = frames.pop_front_if(|(offset, _)| *offset < first) {
            *frames_bytes -= bytes;
        }
        frames.shed();
        let named = [self.session.named_count(), self.held.refused_count(), self.channels.len()];
        let counted =
            readable.len() + self.batches.len() + self.questions.len() + self.put_off.len();
        let unread = named.into_iter().max().unwrap_or(0).saturating_sub(counted);
        let put_off_bytes = if self.put_off.is_empty() { 0 } else { self.put_off_bytes };
        lease.resize(self.session.lasting_bytes() + put_off_bytes + unread * JOURNAL_BYTES);
    }

    fn turn_away_unless(&mut self, is_admitted: bool) -> bool {
        if !is_admitted && !self.is_over {
            self.turn_away(Message::Busy { retry_ms: BUSY_MS });
        }
        is_admitted
    }
}

fn claim(link_bytes: usize) -> Claim {
    if link_bytes <= LINK_LIGHT_BYTES { Claim::Small } else { Claim::Large }
}
