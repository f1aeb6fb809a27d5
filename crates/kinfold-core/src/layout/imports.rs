//! The old relays whose mailboxes a service takes over. docs/protocol/layouts.md has the rule.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::plan::refuse;
use super::{Layout, Plan};
use crate::{Config, Contact, JournalId, PeerKey, Result, mailboxes};

/// A separate relay, or a service on PostgreSQL, that phones have used before this service.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct OldRelay {
    /// The key by which phones knew it.
    pub key: PeerKey,
    /// Whether it may have mail that the cells lack. No answer is current meanwhile.
    pub is_awaited: bool,
}

impl Layout {
    /// The old relays whose final import has yet to end.
    pub fn awaited(&self) -> impl Iterator<Item = PeerKey> + use<'_> {
        self.plan().imports.iter().filter(|it| it.is_awaited).map(|it| it.key)
    }

    /// Whether the relay with this key is awaited, or has been.
    pub fn imports(&self, key: PeerKey) -> bool {
        self.plan().imports.iter().any(|it| it.key == key)
    }

    /// The old relays on which phones have kept a journal's mailboxes.
    pub(crate) fn old_mailboxes(&self, id: JournalId) -> Vec<PeerKey> {
        let all = self.plan().imports.iter().map(|it| Contact { key: it.key, address: None });
        let all = Vec::from_iter(all);
        mailboxes(&id.0, &all, Config::default().mailboxes).iter().map(|it| it.key).collect()
    }

    /// The plan that awaits these relays too. It never awaits one a second time, since its bans and push records are then outdated.
    pub(crate) fn awaiting(&self, keys: &BTreeSet<PeerKey>) -> Plan {
        let (mut plan, new) = (self.plan().clone(), keys.iter().filter(|it| !self.imports(**it)));
        plan.imports.extend(new.map(|&key| OldRelay { key, is_awaited: true }));
        plan
    }

    /// The plan that ends the wait for one old relay. Nothing shows that its files had all that it confirmed, nor that
    /// the cells still have all that they took meanwhile. So each partition gets a new generation.
    pub(crate) fn not_awaiting(&self, key: PeerKey) -> Result<Plan> {
        if !self.imports(key) {
            return refuse(format!("the service has never awaited an import of {key}"));
        }
        if self.awaited().all(|it| it != key) {
            return Ok(self.plan().clone());
        }
        let mut plan = self.renewed(self.number() + 1);
        plan.imports.iter_mut().for_each(|it| it.is_awaited &= it.key != key);
        Ok(plan)
    }
}
