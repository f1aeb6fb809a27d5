//! Signing in as this phone's identity.

use super::Node;
use crate::roster::Epoch;
use crate::sign_in::token::Claims;
use crate::{JournalId, Phase, Result};

impl Node {
    /// A JWT that this device's seat key has signed. `claims` is a JSON object with the strings `aud`
    /// and `nonce`, to which `iss` is added. Only an active device signs, and it stores nothing.
    pub fn sign(&mut self, claims: &str) -> Result<String> {
        let claims = Claims::parse(claims)?;
        self.with(self.home.own()?, |node, journal| {
            match (node.net.phase(&node.home, journal)?, node.home.device(journal)) {
                (Phase::Active, Some(device)) => {
                    Ok(claims
                        .sign(journal.epoch.identity, node.home.keeper.secret(device.seat.key)?))
                }
                (phase, _) => Err(node.net.inactive(&mut node.home, journal, phase)?),
            }
        })
    }

    pub(crate) fn has_open_warning(&self) -> bool {
        self.net.has_open_warning()
    }

    /// The present epoch, and the one that each open proposal would begin.
    pub(crate) fn proposed_epochs(&mut self, id: JournalId) -> Result<(Epoch, Vec<Epoch>)> {
        self.with(id, |node, journal| {
            let open = journal.poll(&mut node.home.rows)?.proposals;
            let next = open.values().filter_map(|it| journal.epoch.follow(it).ok());
            Ok((Epoch::clone(&journal.epoch), next.collect()))
        })
    }
}
