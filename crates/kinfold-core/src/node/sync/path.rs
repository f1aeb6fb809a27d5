//! What a phone does about its own path: one that has become metered, or is too slow to share.
//!
//! A frame is of use only once it is whole. If eight links share a slow path, a short wake ends
//! before any of them has brought one, and so does every later wake. So once in a wake, the first
//! link that crawls gets the path to itself for a while.

use crate::limits::FRAME_BYTES_FULL;
use crate::node::Node;
use crate::sync::UNHURRIED_MS;
use crate::{LinkId, PeerKey};

/// A link crawls if a frame has less than this when the runtime reports it as slow.
const CRAWL_BYTES: usize = FRAME_BYTES_FULL / 2;
/// The longest that one link has the path to itself.
const ALONE_MS: u64 = 30_000;

/// The link that has the path for as long as it owes answers, and the peers that gave way to it.
pub(super) struct Alone {
    link: LinkId,
    until_ms: u64,
    waiting: Vec<PeerKey>,
}

impl Node {
    /// While the link is metered, values in chunks wait, unless a small save or an agreement waits
    /// for them.
    pub fn set_metered(&mut self, metered: bool) {
        if std::mem::replace(&mut self.net.metered, metered) == metered {
            return;
        }
        for id in Vec::from_iter(self.net.topics.keys().copied()) {
            self.net.doubt_all(id);
        }
        // A phone may be giving chunks that were not asked for, and a relay never is.
        let may_carry = self.net.links.iter().filter(|(_, state)| {
            metered && !(state.is_idle() && self.is_mailbox(state.session.peer))
        });
        for link in Vec::from_iter(may_carry.map(|(link, _)| *link)) {
            self.reconnect(link);
        }
    }

    /// Says that a frame is still arriving on `link` after some seconds, and has `bytes` so far.
    pub fn note_arriving(&mut self, link: LinkId, bytes: usize) {
        let now_ms = self.now.monotonic_ms;
        let Some(state) = self.net.links.get_mut(&link) else { return };
        state.session.note_arriving(bytes, now_ms);
        if bytes >= CRAWL_BYTES || state.asked == 0 {
            return;
        }
        let (peer, until_ms) = (state.session.peer, now_ms + ALONE_MS);
        let is_taken = self.is_path_taken();
        let alone = self.net.alone.get_or_insert(Alone { link, until_ms, waiting: Vec::new() });
        if is_taken && alone.link != link && !alone.waiting.contains(&peer) {
            alone.waiting.push(peer);
            self.reconnect(link);
        }
    }

    /// When to look again whether the peer on `link` may be asked, or 0 if it may be now.
    pub(super) fn path_free_ms(&self, link: LinkId) -> u64 {
        let both = self.net.alone.as_ref().zip(self.net.links.get(&link));
        let waits = both.is_some_and(|(alone, state)| alone.waiting.contains(&state.session.peer));
        if waits && self.is_path_taken() { self.now.monotonic_ms + UNHURRIED_MS } else { 0 }
    }

    fn is_path_taken(&self) -> bool {
        let alone = self.net.alone.as_ref().filter(|it| self.now.monotonic_ms < it.until_ms);
        alone.and_then(|it| self.net.links.get(&it.link)).is_some_and(|state| state.asked > 0)
    }
}
