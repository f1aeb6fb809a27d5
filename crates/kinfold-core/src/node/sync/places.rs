//! Sharing the `transfers_max` places for sending, when more peers want one than there are.
//!
//! A line would keep each place idle until its next peer came back. So a free place goes to whoever
//! asks first, until a peer has been refused for a whole turn. Then one is made free and kept for such peers.

use super::link::Serving;
use crate::node::Node;
use crate::{JournalId, LinkId};

/// How long a peer is refused before it is owed a place, and how long a transfer is sure of one.
/// A place is kept for this long too, which covers a retry.
const TURN_MS: u64 = 3_000;

impl Node {
    /// Whether there is a place for this channel's pull.
    pub(super) fn offer_place(&mut self, id: JournalId, link: LinkId) -> bool {
        let now_ms = self.now.monotonic_ms;
        let free = self.config.limits.transfers_max.saturating_sub(self.net.servings);
        let is_kept = self.keeps_place();
        let Some(channel) = self.net.channel(id, link) else { return false };
        let is_owed = *channel.placeless_ms.get_or_insert(now_ms) + TURN_MS <= now_ms;
        let has_place = free > usize::from(is_kept && !is_owed);
        if has_place {
            channel.placeless_ms = None;
        }
        if is_owed {
            self.net.place_kept_until_ms = if has_place { 0 } else { now_ms + TURN_MS };
        }
        has_place
    }

    /// Whether a transfer that has just sent something has had its turn, and another is owed its place.
    pub(super) fn must_give_way(&self, serving: &Serving) -> bool {
        self.keeps_place()
            && self.net.servings >= self.config.limits.transfers_max
            && serving.since_ms + TURN_MS <= self.now.monotonic_ms
    }

    fn keeps_place(&self) -> bool {
        self.now.monotonic_ms < self.net.place_kept_until_ms
    }
}
