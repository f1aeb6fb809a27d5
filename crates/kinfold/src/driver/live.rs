//! An open node with its network.

use std::time::Instant;

use kinfold_core::{Hash, Node, Output};

use super::waiters::Waiters;
use crate::Result;
use crate::net::{Credentials, Network};
use crate::phone::Home;

pub struct Live {
    /// `None` while offline.
    pub network: Option<Network>,
    pub node: Node,
    pub credentials: Credentials,
    pub opened: Instant,
    hurry: bool,
}

impl Live {
    pub fn new(node: Node, credentials: Credentials) -> Self {
        Self { network: None, node, credentials, opened: Instant::now(), hurry: false }
    }

    pub fn set_hurry(&mut self, hurry: bool) {
        if std::mem::replace(&mut self.hurry, hurry) != hurry {
            self.node.set_hurry(hurry);
            self.network.iter().filter(|_| hurry).for_each(Network::begin_wake);
        }
    }

    /// Acts on a flush's outputs. Returns whether that gave the node more to flush.
    pub fn dispatch(
        &mut self,
        outputs: Vec<Output>,
        home: &mut Home,
        waiters: &mut Waiters,
    ) -> bool {
        let mut more = false;
        for output in outputs {
            match (output, &mut self.network) {
                (Output::Event(event), _) => {
                    waiters.note(&event, &self.node);
                    home.event(event);
                }
                (Output::Dial(peer), Some(network)) => {
                    network.dial(peer, self.node.dial_rank(network.luck))
                }
                (Output::Errand(peer, frames), Some(network)) => {
                    network.run_errand(peer, frames, self.node.dial_rank(network.luck))
                }
                (Output::Send(link, frame), Some(network)) => {
                    more |= !network.send(&mut self.node, link, frame);
                }
                (Output::Close(link), Some(network)) => network.close(link),
                (Output::Cut(link), Some(network)) => network.cut_link(link),
                (Output::UrgentMail(_), _) | (_, None) => {}
            }
        }
        more
    }

    pub fn close(self) -> Result<()> {
        drop(self.network);
        self.node.close()
    }

    pub fn close_with_digest(self) -> Result<Option<Hash>> {
        drop(self.network);
        self.node.close_with_digest()
    }
}
