//! A contact's text form, `KEY@host:port`, which settings files and apps use.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::limits::NAME_BYTES_MAX;
use crate::{Contact, Error};

impl fmt::Display for Contact {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.address {
            Some(address) => write!(f, "{}@{address}", self.key),
            None => write!(f, "{}", self.key),
        }
    }
}

/// Reads a contact that can be dialled.
impl FromStr for Contact {
    type Err = Error;

    fn from_str(pasted: &str) -> Result<Self, Error> {
        // Quotes and a full stop belong to the sentence around it.
        let pasted = pasted.trim_matches(|it: char| !it.is_alphanumeric() && it != ':');
        let contact = split(&pasted.split_whitespace().collect::<String>())?;
        if contact.is_dialable() { Ok(contact) } else { Err(malformed("its address")) }
    }
}

impl Contact {
    /// Whether it has an address of the form `host:port`.
    pub fn is_dialable(&self) -> bool {
        let address = self.address.as_deref().filter(|address| address.len() <= NAME_BYTES_MAX);
        let parts = address.and_then(|address| address.rsplit_once(':'));
        parts.is_some_and(|(host, port)| !host.is_empty() && port.parse::<u16>().is_ok())
    }
}

impl Serialize for Contact {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            serializer.collect_str(self)
        } else {
            (self.key, &self.address).serialize(serializer)
        }
    }
}

/// Keeps any address exactly, because signatures cover it.
impl<'de> Deserialize<'de> for Contact {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if deserializer.is_human_readable() {
            split(&String::deserialize(deserializer)?).map_err(serde::de::Error::custom)
        } else {
            Deserialize::deserialize(deserializer).map(|(key, address)| Self { key, address })
        }
    }
}

fn split(text: &str) -> Result<Contact, Error> {
    let (key, address) = text.split_once('@').map_or((text, None), |(key, at)| (key, Some(at)));
    let key = key.parse().map_err(|_| malformed("its key"))?;
    Ok(Contact { key, address: address.map(String::from) })
}

fn malformed(part: &str) -> Error {
    Error::Invalid(format!("a contact is 64 hex digits, @ and host:port, and {part} is not right"))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::PeerKey;
    use crate::ids::{decode, encode};

    #[test]
    fn a_pasted_contact_must_be_dialable() {
        let contact = Contact { key: PeerKey([0xab; 32]), address: Some("[::1]:7440".into()) };
        let text = contact.to_string();
        assert_eq!(
            format!(" <{}\r\n {}>.", &text[..9].to_uppercase(), &text[9..]).parse(),
            Ok(contact)
        );
        for bad in [&text[1..], &text[..64], &text[..text.len() - 4]] {
            assert!(bad.parse::<Contact>().is_err(), "{bad}");
        }
    }

    #[test]
    fn any_contact_survives_both_encodings() {
        for address in [None, Some(""), Some(" a@b "), Some("host:1")] {
            let contact = Contact { key: PeerKey([1; 32]), address: address.map(String::from) };
            assert_eq!(split(&contact.to_string()).as_ref(), Ok(&contact));
            assert_eq!(decode(&encode(&contact)), Some(contact));
        }
    }
}
