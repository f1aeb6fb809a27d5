//! A guardian change as large as one after thousands of epochs, which would take a test minutes to make.

use crate::proposal::{Change, Motion, Proposal};
use crate::statement::Body;
use crate::{Node, Result};

/// Proposes a deal to the same guardians that wraps `bytes` of zeros.
pub fn propose_deal(node: &mut Node, bytes: usize) -> Result<()> {
    node.with(node.env.own()?, |node, journal| {
        let (proposer, circle) =
            (node.owner().writer(journal)?.seat.key, journal.epoch.circle.clone());
        let deal = node.env.deal_at(journal, journal.epoch.dealt)?;
        let deal = crate::roster::Deal { wrapped: vec![0; bytes], ..deal };
        let change = Change::Deal { circle, deal, heads: Vec::new() };
        let motion = Motion::Change { proposer, nonce: 0, change };
        let proposal = Box::new(Proposal { prior: journal.epoch.state, motion });
        node.env.say(journal, proposer, journal.epoch.number, Body::Proposal(proposal)).map(drop)
    })
}
