//! The relays that a phone or relay knows at present.

use std::sync::Arc;

use kinfold_core::{Contact, PeerKey};
use parking_lot::RwLock;

use super::ways::Shunned;
use crate::RelayList;

/// The relay list, shared between a node's thread and its connections.
pub struct Directory {
    operator: Option<PeerKey>,
    current: RwLock<Current>,
    pub(super) shunned: Shunned,
}

struct Current {
    relays: Arc<[Contact]>,
    /// The newest signed list's version, or 0.
    version: u64,
    /// Whether `relays` is still that list.
    is_signed: bool,
    /// That list as it is sent.
    encoded: Arc<[u8]>,
}

impl Directory {
    pub fn new(relays: Vec<Contact>, operator: Option<PeerKey>) -> Self {
        let current = Current {
            relays: relays.into(),
            version: 0,
            is_signed: false,
            encoded: Arc::default(),
        };
        Self { operator, current: RwLock::new(current), shunned: Shunned::default() }
    }

    pub fn relays(&self) -> Arc<[Contact]> {
        self.current.read().relays.clone()
    }

    pub fn set_relays(&self, relays: Vec<Contact>) {
        let mut current = self.current.write();
        (current.relays, current.is_signed) = (relays.into(), false);
    }

    /// Whether the relays in use are those of a signed list.
    pub fn is_signed(&self) -> bool {
        self.current.read().is_signed
    }

    pub fn lists(&self, key: PeerKey) -> bool {
        self.current.read().relays.iter().any(|relay| relay.key == key)
    }

    /// The version of the signed list, or `None` with no operator to trust.
    pub fn version(&self) -> Option<u64> {
        self.operator.map(|_| self.current.read().version)
    }

    /// The version and the relays of the signed list, if there is one.
    pub fn signed(&self) -> Option<(u64, Arc<[Contact]>)> {
        let current = self.current.read();
        (current.version > 0).then(|| (current.version, current.relays.clone()))
    }

    /// The signed list's version and encoding, if it is newer than `version`.
    pub fn newer_than(&self, version: u64) -> Option<(u64, Arc<[u8]>)> {
        let current = self.current.read();
        (current.version > version).then(|| (current.version, current.encoded.clone()))
    }

    /// Takes `list` if it is newer and the operator signed it.
    pub fn adopt(&self, list: &RelayList) -> bool {
        let mut current = self.current.write();
        let trusted = |operator| list.version > current.version && list.is_signed_by(operator);
        if !self.operator.is_some_and(trusted) {
            return false;
        }
        let encoded = postcard::to_stdvec(list).expect("a vector takes any length").into();
        *current = Current {
            relays: list.relays[..].into(),
            version: list.version,
            is_signed: true,
            encoded,
        };
        true
    }
}

#[cfg(test)]
mod tests {
    use kinfold_core::crypto::SigningSecret;

    use super::*;

    #[test]
    fn only_a_newer_list_of_the_operator_is_adopted() {
        let [operator, stranger] = [1, 2].map(|byte| SigningSecret::from_bytes([byte; 32]));
        let relay = Contact { key: PeerKey([3; 32]), address: Some("localhost:1".into()) };
        let list = |version, signer| RelayList::sign(version, vec![relay.clone()], signer).unwrap();
        let directory = Directory::new(Vec::new(), Some(PeerKey(operator.public())));
        assert!(directory.adopt(&list(2, &operator)));
        assert!(!directory.adopt(&list(1, &operator)));
        assert!(!directory.adopt(&list(3, &stranger)));
        assert_eq!(directory.version(), Some(2));
        assert!(!Directory::new(Vec::new(), None).adopt(&list(1, &operator)));
    }
}
