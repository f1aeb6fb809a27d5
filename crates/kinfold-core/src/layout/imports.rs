//! The old relays whose mailboxes a service takes over. docs/protocol/layouts.md has the rule.

use std::collections::BTreeSet;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::plan::refuse;
use super::{Layout, Plan};
use crate::{Config, Contact, Hash, JournalId, PeerKey, Result, mailboxes};

/// What a service's first wait makes of its first generation. An import vouches for no other, since any other follows
/// a loss, or a wait that named fewer old relays.
pub(crate) const IMPORT_GENERATION: u64 = 2;

/// A separate relay, or a service on PostgreSQL, that phones have used before this service.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, remote = "Self")]
pub struct OldRelay {
    /// The key by which phones knew it.
    pub key: PeerKey,
    /// Whether it may have mail that the cells lack. No answer is current meanwhile.
    pub is_awaited: bool,
    /// What an import leaves with it, so that it comes across only once. No other service has the same, whatever its keys.
    /// A wait that a relay of the first [revision](crate::Revision) began has none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub claim: Option<Hash>,
}

/// All of an [`OldRelay`] but its key, as it is signed and sent. Without a claim, that is just `is_awaited`.
#[derive(Serialize, Deserialize)]
enum Packed {
    Done,
    Awaited,
    Claimed(bool, Hash),
}

impl Serialize for OldRelay {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let packed = match self.claim {
            _ if serializer.is_human_readable() => return Self::serialize(self, serializer),
            Some(claim) => Packed::Claimed(self.is_awaited, claim),
            None if self.is_awaited => Packed::Awaited,
            None => Packed::Done,
        };
        (self.key, packed).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for OldRelay {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if deserializer.is_human_readable() {
            return Self::deserialize(deserializer);
        }
        Ok(match Deserialize::deserialize(deserializer)? {
            (key, Packed::Done) => Self { key, is_awaited: false, claim: None },
            (key, Packed::Awaited) => Self { key, is_awaited: true, claim: None },
            (key, Packed::Claimed(is_awaited, claim)) => {
                Self { key, is_awaited, claim: Some(claim) }
            }
        })
    }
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

    /// Its [claim](OldRelay::claim), if it has one.
    pub fn claim_on(&self, key: PeerKey) -> Option<Hash> {
        self.plan().imports.iter().find(|it| it.key == key)?.claim
    }

    /// The old relays on which phones have kept a journal's mailboxes, in the order of its slip's bits.
    pub(crate) fn old_mailboxes(&self, id: JournalId) -> Vec<PeerKey> {
        let all = self.plan().imports.iter().map(|it| Contact { key: it.key, address: None });
        let all = Vec::from_iter(all);
        mailboxes(&id.0, &all, Config::default().mailboxes).iter().map(|it| it.key).collect()
    }

    /// The plan that awaits these relays too. It never awaits one a second time, since that one lacks all later saves.
    /// A further one may have had saves that any mailbox lacks, so all get a new generation. `run` must be random.
    pub(crate) fn awaiting(&self, keys: &BTreeSet<PeerKey>, run: u32) -> Plan {
        let (mut plan, new) = (self.plan().clone(), keys.iter().filter(|it| !self.imports(**it)));
        let claim = Some(Hash::of("kinfold import claim", &(self.digest(), run)));
        plan.imports.extend(new.map(|&key| OldRelay { key, is_awaited: true, claim }));
        if plan.imports != self.plan().imports {
            let after = |last| if last == 1 { IMPORT_GENERATION } else { self.number() + 1 };
            plan.holdings = self.holdings_where(|_, it| (it.cell, after(it.generation)));
        }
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

#[test]
fn an_old_relay_without_a_claim_is_signed_and_sent_as_its_key_and_whether_it_is_awaited() {
    use crate::ids::{decode, encode};
    for is_awaited in [false, true] {
        let unclaimed = OldRelay { key: PeerKey([1; 32]), is_awaited, claim: None };
        assert_eq!(encode(&unclaimed), encode(&(unclaimed.key, is_awaited)));
        for relay in [OldRelay { claim: Some(Hash([2; 32])), ..unclaimed }, unclaimed] {
            assert_eq!(decode(&encode(&relay)), Some(relay));
        }
    }
}
