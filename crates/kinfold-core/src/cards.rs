//! Names and addresses as a journal holds them: encrypted under a key that relays never get.

use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use serde_bytes::ByteBuf;
use zeroize::Zeroizing;

use crate::crypto::DataKey;
use crate::ids::encode;
use crate::limits::CARD_BYTES_MAX;
use crate::roster::Seat;
use crate::{Card, Contact, PeerKey, SeatKey};

/// Stands before an encrypted card, where 0.5.0 put the name. No text starts with it.
const ENCRYPTED: u8 = 0xff;
/// Cards are padded to a multiple of this, so that a length gives away no name.
const PADDING_BYTES: usize = 32;
/// Follows the padding of a seat's card from 0.10.0 on, which makes its length odd. Such a phone heeds the
/// hashes that a write lists (R5).
const READS_LISTS: &[u8] = &[0];
const IN_SEAT: &[u8] = b"seat";
const RESTATED: &[u8] = b"restated";

/// Opens the names and addresses of one journal. Invitations and recovery links carry it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct CardKey(DataKey);

/// Opens those of one seat.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct SeatCardKey(DataKey);

/// The card of a seat's phone, as it was when the phone took the seat.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum SeatCard {
    /// Made by 0.5.0, or in answer to a token without a card key.
    Clear(Card),
    Encrypted {
        phone: PeerKey,
        cipher: Vec<u8>,
    },
}

/// What a seat says once its card is out of date.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Restated {
    pub name: String,
    pub address: Option<String>,
    /// From a device: when the owner's name last changed, and to what.
    pub owner: Option<((u64, u64), String)>,
}

/// A [`SeatCard`] in JSON.
#[derive(Serialize, Deserialize)]
#[serde(untagged)]
enum Readable {
    Clear(Card),
    Encrypted { phone: PeerKey, cipher: String },
}

impl CardKey {
    /// Every device has the journal's first data key, so all come to the same card key.
    pub fn of(first_data_key: &DataKey) -> Self {
        Self(DataKey::derive("kinfold 1 card key", &Zeroizing::new(encode(first_data_key))))
    }

    pub fn for_seat(&self, seat: SeatKey) -> SeatCardKey {
        let material = Zeroizing::new(encode(&(self, seat)));
        SeatCardKey(DataKey::derive("kinfold 1 seat card key", &material))
    }
}

impl SeatCardKey {
    pub fn restate(&self, restated: &Restated) -> Vec<u8> {
        self.encrypt(RESTATED, restated, &[])
    }

    pub fn read_restated(&self, cipher: &[u8]) -> Option<Restated> {
        self.decrypt(RESTATED, cipher)
    }

    fn encrypt(&self, purpose: &[u8], words: &impl Serialize, end: &[u8]) -> Vec<u8> {
        let mut plain = encode(words);
        plain.resize(plain.len().next_multiple_of(PADDING_BYTES), 0);
        plain.extend(end);
        self.0.encrypt(purpose, &plain)
    }

    fn decrypt<T: for<'a> Deserialize<'a>>(&self, purpose: &[u8], cipher: &[u8]) -> Option<T> {
        postcard::from_bytes(&self.0.decrypt(purpose, cipher)?).ok()
    }
}

impl SeatCard {
    pub fn new(card: Card, key: Option<&SeatCardKey>) -> Self {
        Self::ending_with(card, key, READS_LISTS)
    }

    pub fn ending_with(card: Card, key: Option<&SeatCardKey>, end: &[u8]) -> Self {
        let Some(key) = key else { return Self::Clear(card) };
        let cipher = key.encrypt(IN_SEAT, &(card.name, card.contact.address), end);
        Self::Encrypted { phone: card.contact.key, cipher }
    }

    /// Whether it shows that its phone reads lists of hashes.
    pub fn reads_lists(&self) -> bool {
        matches!(self, Self::Encrypted { cipher, .. } if cipher.len() % 2 == 1)
    }

    /// Whether it shows that its phone did not, when it took the seat. A clear card shows neither.
    pub fn is_of_earlier_release(&self) -> bool {
        matches!(self, Self::Encrypted { .. }) && !self.reads_lists()
    }

    pub fn phone(&self) -> PeerKey {
        match self {
            Self::Clear(card) => card.contact.key,
            Self::Encrypted { phone, .. } => *phone,
        }
    }

    /// The card, unless it needs another key than `key` or is past a limit.
    pub fn open(&self, key: Option<&SeatCardKey>) -> Option<Card> {
        match self {
            Self::Clear(card) => Some(card.clone()),
            Self::Encrypted { phone, cipher } => {
                let (name, address) = key?.decrypt(IN_SEAT, cipher)?;
                Card::checked(name, *phone, address)
            }
        }
    }

    /// The card, or else one that names the phone by the start of its key.
    pub fn read(&self, key: Option<&SeatCardKey>) -> Card {
        let contact = Contact { key: self.phone(), address: None };
        self.open(key).unwrap_or_else(|| Card { name: format!("{:.12}", contact.key), contact })
    }

    pub fn check(&self) -> Result<(), String> {
        match self {
            Self::Clear(card) => card.check(),
            Self::Encrypted { cipher, .. } if cipher.len() <= CARD_BYTES_MAX => Ok(()),
            Self::Encrypted { .. } => Err(format!("a card is over {CARD_BYTES_MAX} bytes")),
        }
    }
}

impl Card {
    pub(crate) fn checked(name: String, phone: PeerKey, address: Option<String>) -> Option<Self> {
        let card = Self { name, contact: Contact { key: phone, address } };
        card.check().is_ok().then_some(card)
    }
}

impl Seat {
    /// The card that this seat was taken with.
    pub fn first_card(&self, key: Option<&CardKey>) -> Card {
        self.card.read(key.map(|key| key.for_seat(self.key)).as_ref())
    }
}

/// A clear card keeps the bytes that 0.5.0 signed.
impl Serialize for SeatCard {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self {
            Self::Clear(card) => card.serialize(serializer),
            Self::Encrypted { phone, cipher } if serializer.is_human_readable() => {
                Readable::Encrypted { phone: *phone, cipher: hex::encode(cipher) }
                    .serialize(serializer)
            }
            Self::Encrypted { phone, cipher } => {
                let marked = ByteBuf::from([&[ENCRYPTED], &cipher[..]].concat());
                (marked, Contact { key: *phone, address: None }).serialize(serializer)
            }
        }
    }
}

impl<'de> Deserialize<'de> for SeatCard {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if deserializer.is_human_readable() {
            return Ok(match Readable::deserialize(deserializer)? {
                Readable::Clear(card) => Self::Clear(card),
                Readable::Encrypted { phone, cipher } => {
                    Self::Encrypted { phone, cipher: hex::decode(cipher).map_err(Error::custom)? }
                }
            });
        }
        let (words, contact) = <(ByteBuf, Contact)>::deserialize(deserializer)?;
        Ok(match words.split_first() {
            Some((&ENCRYPTED, cipher)) if contact.address.is_none() => {
                Self::Encrypted { phone: contact.key, cipher: cipher.to_vec() }
            }
            _ => {
                let name = String::from_utf8(words.into_vec()).map_err(Error::custom)?;
                Self::Clear(Card { name, contact })
            }
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ids::decode;
    use crate::limits::NAME_BYTES_MAX;

    fn card(name: &str) -> Card {
        Card::checked(name.into(), PeerKey([1; 32]), Some(name.into())).unwrap()
    }

    fn key(journal: u8, seat: u8) -> SeatCardKey {
        CardKey::of(&DataKey::derive("test", &[journal])).for_seat(SeatKey([seat; 32]))
    }

    #[test]
    fn a_card_opens_only_in_its_own_seat_and_journal() {
        let encrypted = SeatCard::new(card("Ann"), Some(&key(1, 1)));
        assert_eq!(encrypted.open(Some(&key(1, 1))), Some(card("Ann")));
        for wrong in [None, Some(&key(1, 2)), Some(&key(2, 1))] {
            assert_eq!(encrypted.read(wrong).name, "010101010101");
        }
    }

    #[test]
    fn both_forms_survive_both_encodings_and_a_clear_one_keeps_its_bytes() {
        for held in [None, Some(&key(1, 1))].map(|key| SeatCard::new(card("Zoë"), key)) {
            assert_eq!(decode(&encode(&held)).as_ref(), Some(&held));
            let json = serde_json::to_string(&held).unwrap();
            assert_eq!(serde_json::from_str::<SeatCard>(&json).unwrap(), held);
        }
        assert_eq!(encode(&SeatCard::Clear(card("Ann"))), encode(&card("Ann")));
    }

    #[test]
    fn short_names_have_one_length_and_the_longest_fit() {
        let bytes = |name| encode(&SeatCard::new(card(name), Some(&key(1, 1)))).len();
        assert_eq!(bytes("Al"), bytes("Bartholomew"));
        let long = "x".repeat(NAME_BYTES_MAX);
        let owner = Some(((u64::MAX, u64::MAX), long.clone()));
        let restated = Restated { name: long.clone(), address: Some(long), owner };
        assert!(key(1, 1).restate(&restated).len() <= CARD_BYTES_MAX);
    }
}
