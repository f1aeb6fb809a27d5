//! Links in memory that deliver at once and never fail.

use std::collections::BTreeMap;

use crate::{Endpoint, LinkId, Output, PeerKey, Result, Time};

/// A node that can be dialled, and the key that it proves.
pub type Subscriber<'a> = (PeerKey, &'a mut dyn Endpoint);

/// Joins nodes in one thread. A node is known by its place in the list, which must stay the same.
#[derive(Default)]
pub struct Switchboard {
    links: BTreeMap<LinkId, [usize; 2]>,
    numbered: u64,
}

/// What a [`Switchboard`] has just done.
pub enum Passed {
    /// It joined these two.
    Link(LinkId, [usize; 2]),
    /// It gave this one a frame.
    Frame(LinkId, usize, Vec<u8>),
}

impl Switchboard {
    /// Flushes each node in turn, and does what it asks. Returns whether any had an output.
    pub fn turn(
        &mut self,
        nodes: &mut [Subscriber],
        now: Time,
        mut watch: impl FnMut(Passed),
    ) -> Result<bool> {
        nodes.iter_mut().for_each(|(_, node)| node.set_time(now));
        let mut has_spoken = false;
        for from in 0..nodes.len() {
            for output in nodes[from].1.flush()? {
                has_spoken = true;
                self.pass(nodes, from, output)?.into_iter().for_each(&mut watch);
            }
        }
        Ok(has_spoken)
    }

    /// Ends every link.
    pub fn hang_up(self, nodes: &mut [Subscriber]) {
        for (link, ends) in self.links {
            ends.into_iter().for_each(|end| nodes[end].1.link_down(link));
        }
    }

    fn pass(
        &mut self,
        nodes: &mut [Subscriber],
        from: usize,
        output: Output,
    ) -> Result<Option<Passed>> {
        match output {
            Output::Dial(peer) => {
                let Some(to) = nodes.iter().position(|(key, _)| *key == peer.key) else {
                    nodes[from].1.dial_failed(peer.key);
                    return Ok(None);
                };
                self.numbered += 1;
                let (link, caller) = (LinkId(self.numbered), nodes[from].0);
                self.links.insert(link, [from, to]);
                nodes[from].1.link_up(link, peer.key);
                nodes[to].1.link_up(link, caller);
                return Ok(Some(Passed::Link(link, [from, to])));
            }
            Output::Send(link, frame) => {
                if let Some(to) = self.links.get(&link).map(|[a, b]| a + b - from) {
                    nodes[to].1.handle_frame(link, &frame)?;
                    return Ok(Some(Passed::Frame(link, to, frame)));
                }
            }
            Output::Close(link) => {
                self.links
                    .remove(&link)
                    .into_iter()
                    .for_each(|[a, b]| nodes[a + b - from].1.link_down(link));
            }
            _ => {}
        }
        Ok(None)
    }
}
