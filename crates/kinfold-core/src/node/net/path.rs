//! What a phone does about its own path: one that has become metered, or is too slow to share.
//!
//! A frame is of use only once it is whole. If eight links share a slow path, a short wake ends
//! before any of them has carried one, and so does every later wake. So once in a wake, the first
//! link that crawls gets the path to itself for a while, from those that have carried no frame yet.

use super::Net;
use super::link::Link;
use crate::limits::FRAME_BYTES_FULL;
use crate::node::Env;
use crate::sync::UNHURRIED_MS;
use crate::{LinkId, Output, PeerKey};

/// A link crawls if a frame has less than this when the runtime reports it as slow.
pub(in crate::node) const CRAWL_BYTES: usize = FRAME_BYTES_FULL / 2;
/// The longest that one link has the path to itself.
const ALONE_MS: u64 = 30_000;
/// A mailbox confirms a slow frame every 3 s, so an upload has stalled once it says nothing for this long.
const STALLED_MS: u64 = 5_000;

/// The link that has the path for as long as it owes answers or carries an upload, and the peers that gave way to it.
pub(in crate::node) struct Alone {
    link: LinkId,
    until_ms: u64,
    waiting: Vec<PeerKey>,
}

impl Net {
    /// The same for an upload, which crawls if a mailbox confirms only the start of a full frame.
    pub(in crate::node) fn note_leaving(&mut self, env: &mut Env, link: LinkId) {
        let Some(Link { session, .. }) = self.links.get(&link) else { return };
        if let Some(bytes @ 1..FRAME_BYTES_FULL) = session.leaving_bytes()
            && self.is_mailbox(env, session.peer)
            && self.note_crawl(env, link, bytes)
        {
            env.outputs.push(Output::Cut(link));
            self.reconnect(env, link);
        }
    }

    /// Returns whether `link` must give way to one that crawled before it. `bytes` of its slow frame
    /// have crossed.
    pub(in crate::node) fn note_crawl(
        &mut self,
        env: &mut Env,
        link: LinkId,
        bytes: usize,
    ) -> bool {
        let Some(Link { session, .. }) = self.links.get(&link) else { return false };
        // The wake has not been in vain, and this link may be the faster one.
        let has_carried = session.moved_bytes() >= (bytes + FRAME_BYTES_FULL) as u64;
        let peer = session.peer;
        let (is_taken, until_ms) = (self.is_path_taken(env), env.now.monotonic_ms + ALONE_MS);
        let alone = self.alone.get_or_insert(Alone { link, until_ms, waiting: Vec::new() });
        let gives_way =
            is_taken && !has_carried && alone.link != link && !alone.waiting.contains(&peer);
        alone.waiting.extend(gives_way.then_some(peer));
        gives_way
    }

    /// When to look again whether the peer on `link` may be asked, or 0 if it may be now.
    pub(super) fn path_free_ms(&self, env: &Env, link: LinkId) -> u64 {
        let both = self.alone.as_ref().zip(self.links.get(&link));
        let waits = both.is_some_and(|(alone, state)| alone.waiting.contains(&state.session.peer));
        if waits && self.is_path_taken(env) { env.now.monotonic_ms + UNHURRIED_MS } else { 0 }
    }

    fn is_path_taken(&self, env: &Env) -> bool {
        let alone = self.alone.as_ref().filter(|it| env.now.monotonic_ms < it.until_ms);
        let state = alone.and_then(|it| self.links.get(&it.link));
        state.is_some_and(|Link { session, asked, .. }| match session.leaving_bytes() {
            Some(_) => env.now.monotonic_ms < session.heard_ms + STALLED_MS,
            None => *asked > 0,
        })
    }
}
