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

    /// The old relays on which phones have kept a journal's mailboxes, in the order of its slip's bits.
    pub(crate) fn old_mailboxes(&self, id: JournalId) -> Vec<PeerKey> {
        let all = self.plan().imports.iter().map(|it| Contact { key: it.key, address: None });
        let all = Vec::from_iter(all);
        mailboxes(&id.0, &all, Config::default().mailboxes).iter().map(|it| it.key).collect()
    }

    /// The plan that awaits these relays too. It never awaits one a second time, since that one lacks all later saves.
    pub(super) fn awaiting(&self, keys: &BTreeSet<PeerKey>) -> Plan {
        let (mut plan, new) = (self.plan().clone(), keys.iter().filter(|it| !self.imports(**it)));
        plan.imports.extend(new.map(|&key| OldRelay { key, is_awaited: true }));
        plan
    }

    pub(super) fn not_awaiting(&self, key: PeerKey) -> Result<Plan> {
        let mut plan = self.plan().clone();
        match plan.imports.iter_mut().find(|it| it.key == key) {
            Some(relay) => relay.is_awaited = false,
            None => return refuse(format!("the service has never awaited an import of {key}")),
        }
        Ok(plan)
    }
}
