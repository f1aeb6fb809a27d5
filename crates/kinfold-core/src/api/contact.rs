//! A contact's text form, `KEY@host:port`, which settings files and apps use.

use std::fmt;
use std::net::{IpAddr, Ipv6Addr};
use std::str::FromStr;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::limits::{ADDRESSES_BYTES_MAX, NAME_BYTES_MAX};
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
        let is_sound = contact.is_dialable() && contact.addresses().all(names_a_host);
        if is_sound { Ok(contact) } else { Err(malformed("its address")) }
    }
}

impl Contact {
    /// Each `host:port` at which it listens. A service has several, joined by `+`.
    pub fn addresses(&self) -> impl Iterator<Item = &str> {
        self.address.iter().flat_map(|all| all.split('+'))
    }

    /// Whether it has addresses, and each is of the form `host:port`.
    pub fn is_dialable(&self) -> bool {
        let is_sound = |address: &str| {
            let parts = address.rsplit_once(':').filter(|_| address.len() <= NAME_BYTES_MAX);
            parts.is_some_and(|(host, port)| {
                !host.is_empty() && !host.contains(',') && port.parse::<u16>().is_ok()
            })
        };
        self.address.as_ref().is_some_and(|all| all.len() <= ADDRESSES_BYTES_MAX)
            && self.addresses().all(is_sound)
    }

    /// Its first address that names no host and port for another machine, as one to listen on may not.
    pub fn address_of_nowhere(&self) -> Option<&str> {
        self.addresses().find(|address| {
            let (host, port) = address.rsplit_once(':').unwrap_or_default();
            let ip = host.trim_matches(['[', ']']).parse::<IpAddr>();
            !names_a_host(address)
                || port.parse() == Ok(0u16)
                || ip.is_ok_and(|it| it.to_canonical().is_unspecified())
        })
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

/// Whether a name or an IP address comes before the port. Two contacts that have run together have neither.
fn names_a_host(address: &str) -> bool {
    let host = address.rsplit_once(':').map_or(address, |(host, _)| host);
    let is_name = |it: &str| it.chars().all(|it| it.is_alphanumeric() || "-._".contains(it));
    let bare = host.strip_prefix('[').and_then(|it| it.strip_suffix(']')).unwrap_or(host);
    let (ip, zone) = bare.split_once('%').unwrap_or((bare, ""));
    is_name(host) || (ip.parse::<Ipv6Addr>().is_ok() && is_name(zone))
}

fn malformed(part: &str) -> Error {
    Error::Invalid(format!(
        "a contact is 64 hex digits, @ and host:port, or several of those joined by + in up to \
         {ADDRESSES_BYTES_MAX} bytes, and {part} is not right"
    ))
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
    fn each_address_of_a_service_must_be_dialable() {
        let parse = |all: &str| format!("{}@{all}", PeerKey([1; 32])).parse::<Contact>();
        let service = parse("a.example:443 + [::1]:2").unwrap();
        assert_eq!(Vec::from_iter(service.addresses()), ["a.example:443", "[::1]:2"]);
        for bad in ["a+b:1", "a:1++b:1", "a:1,b:1", &["a:1"; 257].join("+")] {
            assert!(parse(bad).is_err(), "{bad}");
        }
    }

    #[test]
    fn two_contacts_do_not_pass_for_one() {
        let parse = |all: &str| format!("{}@{all}", PeerKey([1; 32])).parse::<Contact>();
        for between in [" ", "\n", ";", "+", "\" \""] {
            assert!(parse(&format!("a:1{between}{}@b:2", PeerKey([2; 32]))).is_err(), "{between}");
        }
        for bad in ["a:1 b:2", "tcp://a:1", "[::1]:1 [::2]:2"] {
            assert!(parse(bad).is_err(), "{bad}");
        }
        for good in ["10.0.0.1:1", "relay_1.my-app.example.:1", "::1:1", "[fe80::1%eth0]:1"] {
            assert!(parse(good).is_ok(), "{good}");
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
