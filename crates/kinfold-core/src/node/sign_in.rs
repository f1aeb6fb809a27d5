//! Signing in as this phone's identity.

use super::Node;
use crate::sign_in::token::Claims;
use crate::{Phase, Result};

impl Node {
    /// A JWT that this device's seat key has signed. `claims` is a JSON object with the strings `aud`
    /// and `nonce`, to which `iss` is added. Only an active device signs, and it stores nothing.
    pub fn sign(&mut self, claims: &str) -> Result<String> {
        let claims = Claims::parse(claims)?;
        self.with(self.env.own()?, |node, journal| {
            match (node.net.phase(&node.env, journal)?, node.env.device(journal)) {
                (Phase::Active, Some(device)) => {
                    Ok(claims.sign(journal.epoch.identity, node.env.vault.secret(device.seat.key)?))
                }
                (phase, _) => Err(node.net.inactive(&mut node.env, journal, phase)?),
            }
        })
    }
}
