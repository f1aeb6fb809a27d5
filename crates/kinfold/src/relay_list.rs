//! The list of relays, which an operator signs so that any relay can hand it to phones.

use std::collections::BTreeSet;
use std::path::Path;

use kinfold_core::crypto::{Signature, SigningSecret};
use kinfold_core::{Contact, Hash, PeerKey};
use serde::{Deserialize, Serialize};

use crate::{Error, Result, files};

/// The most relays in a list.
pub const RELAYS_MAX: usize = 1024;

/// All relays of an app. Phones and relays keep the highest version that their operator signed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RelayList {
    /// From 1. Every change needs a higher one.
    pub version: u64,
    signature: Signature,
    /// The relays, in any order.
    pub relays: Vec<Contact>,
}

impl RelayList {
    /// Signs a list. Each relay must have a key of its own and a `host:port` address.
    pub fn sign(version: u64, relays: Vec<Contact>, operator: &SigningSecret) -> Result<Self> {
        if version == 0 {
            return Err(Error::Invalid("the versions of a relay list start at 1".into()));
        }
        if relays.is_empty() {
            return Err(Error::Invalid(
                "phones that took an empty relay list would never get another".into(),
            ));
        }
        check_relays(&relays)?;
        // Not in `check_relays`, since a phone whose settings have one must still open.
        if let Some(address) = relays.iter().find_map(Contact::address_of_nowhere) {
            return Err(Error::Invalid(format!(
                "phones cannot dial `{address}`: give the host and port at which they reach the relay"
            )));
        }
        Ok(Self { version, signature: operator.sign(&digest(version, &relays)), relays })
    }

    /// Reads a list from a TOML file, and checks that `operator` signed it.
    pub fn load(path: &Path, operator: PeerKey) -> Result<Self> {
        let list: Self = files::read_toml(path)?;
        if !list.is_signed_by(operator) {
            let path = path.display();
            return Err(Error::Invalid(format!("{path} is not signed by the operator {operator}")));
        }
        Ok(list)
    }

    /// Writes the list as TOML, atomically.
    pub fn save(&self, path: &Path) -> Result<()> {
        files::replace(path, &files::to_toml(self)?)
    }

    pub(crate) fn is_signed_by(&self, operator: PeerKey) -> bool {
        self.signature.verify(&operator.0, &digest(self.version, &self.relays))
    }
}

/// Refuses relays that no phone could dial.
pub(crate) fn check_relays(relays: &[Contact]) -> Result<()> {
    if relays.len() > RELAYS_MAX {
        return Err(Error::Invalid(format!("a list holds at most {RELAYS_MAX} relays")));
    }
    let mut keys = BTreeSet::new();
    for relay @ Contact { key, .. } in relays {
        if !relay.is_dialable() {
            return Err(Error::Invalid(format!("relay {key} needs an address like host:port")));
        }
        if !keys.insert(key) {
            return Err(Error::Invalid(format!("relay {key} is listed twice")));
        }
    }
    Ok(())
}

fn digest(version: u64, relays: &[Contact]) -> Hash {
    Hash::of("kinfold relay list 1", &(version, relays))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn relay(byte: u8, address: &str) -> Contact {
        Contact { key: PeerKey([byte; 32]), address: Some(address.into()) }
    }

    #[test]
    fn a_list_loads_only_as_its_operator_signed_it() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("relays.toml");
        let secret = SigningSecret::from_bytes([1; 32]);
        let operator = PeerKey(secret.public());
        let list = RelayList::sign(7, vec![relay(1, "127.0.0.1:7440")], &secret).unwrap();
        list.save(&path).unwrap();
        assert_eq!(RelayList::load(&path, operator), Ok(list.clone()));
        assert!(RelayList::load(&path, PeerKey([2; 32])).is_err());

        let text = std::fs::read_to_string(&path).unwrap();
        std::fs::write(&path, format!("\u{feff}{}", text.replace('\n', "\r\n"))).unwrap();
        assert_eq!(RelayList::load(&path, operator), Ok(list));
        for (from, to) in [(":7440", ":7441"), ("version = 7", "version = 8")] {
            std::fs::write(&path, text.replace(from, to)).unwrap();
            assert!(RelayList::load(&path, operator).is_err());
        }
    }

    #[test]
    fn an_address_that_leads_nowhere_is_not_signed_though_stored_settings_may_have_it() {
        let sign = |at| RelayList::sign(1, vec![relay(1, at)], &SigningSecret::from_bytes([1; 32]));
        for address in ["0.0.0.0:443", "[::]:443", ":::443", "a:1+b:0", "tcp://a:1", " a:1"] {
            assert!(sign(address).is_err(), "{address}");
            assert!(check_relays(&[relay(1, address)]).is_ok(), "{address}");
        }
        assert!(sign("10.0.0.0:443+[::1]:443+a.example:443").is_ok());
    }

    #[test]
    fn relays_that_cannot_be_dialled_are_refused() {
        assert!(RelayList::sign(1, Vec::new(), &SigningSecret::from_bytes([1; 32])).is_err());
        assert!(check_relays(&[relay(1, "localhost:1"), relay(2, "[::1]:2")]).is_ok());
        assert!(check_relays(&[relay(1, "localhost:1"), relay(1, "localhost:2")]).is_err());
        for address in ["localhost", ":1", "localhost:70000"] {
            assert!(check_relays(&[relay(1, address)]).is_err(), "{address}");
        }
    }
}
