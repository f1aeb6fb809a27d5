//! The calls by which a simulator drives a phone and a relay alike.

use crate::{Counters, LinkId, Node, Output, PeerKey, RelayNode, Result, Time};

/// One end of any number of links: a [`Node`] or a [`RelayNode`]. Each has these calls itself too.
#[allow(missing_docs)]
pub trait Endpoint {
    fn set_time(&mut self, now: Time);
    fn link_up(&mut self, link: LinkId, peer: PeerKey);
    fn link_down(&mut self, link: LinkId);
    fn handle_frame(&mut self, link: LinkId, frame: &[u8]) -> Result<()>;
    fn flush(&mut self) -> Result<Vec<Output>>;
    fn next_timer(&self) -> Option<u64>;
    fn counters(&self) -> Counters;
    /// A relay never dials.
    fn dial_failed(&mut self, peer: PeerKey);
}

macro_rules! endpoints {
    ($($node:ident: $dial_failed:expr),*) => {$(
        impl Endpoint for $node {
            fn set_time(&mut self, now: Time) {
                self.set_time(now);
            }
            fn link_up(&mut self, link: LinkId, peer: PeerKey) {
                self.link_up(link, peer);
            }
            fn dial_failed(&mut self, peer: PeerKey) {
                $dial_failed(self, peer);
            }
            fn link_down(&mut self, link: LinkId) {
                self.link_down(link);
            }
            fn handle_frame(&mut self, link: LinkId, frame: &[u8]) -> Result<()> {
                self.handle_frame(link, frame)
            }
            fn flush(&mut self) -> Result<Vec<Output>> {
                self.flush()
            }
            fn next_timer(&self) -> Option<u64> {
                self.next_timer()
            }
            fn counters(&self) -> Counters {
                self.counters()
            }
        }
    )*};
}

endpoints!(Node: Node::dial_failed, RelayNode: |_, _| {});
