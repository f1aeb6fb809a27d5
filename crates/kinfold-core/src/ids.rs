//! The names of things: hashes, keys, logs and positions in logs.

use std::cmp::Ordering;
use std::fmt;
use std::str::FromStr;

use postcard::ser_flavors::io::WriteFlavor;
use postcard::ser_flavors::{Flavor, Slice};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// A text that should have been a key, a hash or an id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a key or an id is 64 hex digits")]
pub struct MalformedId;

/// Defines a 32-byte name: raw bytes in binary formats, hex in readable ones.
macro_rules! name {
    ($(#[$doc:meta])* $name:ident) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Default, PartialEq, Eq, std::hash::Hash)]
        pub struct $name(pub [u8; 32]);

        /// The order of the bytes. Comparing them as numbers spares a call.
        impl Ord for $name {
            #[inline]
            fn cmp(&self, other: &Self) -> Ordering {
                halves(&self.0).cmp(&halves(&other.0))
            }
        }

        impl PartialOrd for $name {
            fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
                Some(self.cmp(other))
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                f.pad(&hex::encode(self.0))
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                write!(f, "{self:.8}")
            }
        }

        impl FromStr for $name {
            type Err = MalformedId;

            fn from_str(text: &str) -> Result<Self, Self::Err> {
                hex::FromHex::from_hex(text.trim()).map(Self).map_err(|_| MalformedId)
            }
        }

        impl Serialize for $name {
            fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                if serializer.is_human_readable() {
                    serializer.collect_str(self)
                } else {
                    serializer.serialize_bytes(&self.0)
                }
            }
        }

        impl<'de> Deserialize<'de> for $name {
            fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                if deserializer.is_human_readable() {
                    String::deserialize(deserializer)?.parse().map_err(serde::de::Error::custom)
                } else {
                    serde_bytes::deserialize(deserializer).map(Self)
                }
            }
        }
    };
}

name! {
    /// A BLAKE3 hash.
    Hash
}
name! {
    /// The draft id of an identity. It names the journal in invitations and on the wire, because
    /// it exists before the genesis does.
    JournalId
}
name! {
    /// The hash of an identity's genesis: its public name, and its first state hash.
    IdentityId
}
name! {
    /// The hash of a fact, which covers the whole log below it.
    FactId
}
name! {
    /// The Ed25519 key with which a phone or relay authenticates its connections.
    PeerKey
}
name! {
    /// The Ed25519 key of one seat in one roster.
    SeatKey
}

#[inline]
fn halves(name: &[u8; 32]) -> (u128, u128) {
    let (halves, _) = name.as_chunks();
    (u128::from_be_bytes(halves[0]), u128::from_be_bytes(halves[1]))
}

impl Hash {
    /// Hashes the binary encoding of `value` under `domain`.
    pub fn of(domain: &str, value: &impl Serialize) -> Self {
        Self(with_encoding::<512, _>(&(domain, value), blake3::hash).into())
    }

    /// The first eight bytes, for places where a collision costs only time.
    pub(crate) fn short(&self) -> u64 {
        let [a, b, c, d, e, f, g, h, ..] = self.0;
        u64::from_le_bytes([a, b, c, d, e, f, g, h])
    }
}

/// Which of a device's two logs a fact is in. A photo in one does not hold up a note in the other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Lane {
    /// Small values, deletes and bases.
    Main,
    /// Values in chunks.
    Bulk,
}

/// One hash-chained log of one device.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct LogId {
    /// The author's seat, counted in the order in which seats joined the roster.
    pub seat: u32,
    /// Drawn afresh when a device has lost its data folder, so that it does not fork its log.
    pub stream: u32,
    /// The lane.
    pub lane: Lane,
}

impl LogId {
    /// Marks the stream of a spare log.
    const SPARE: u32 = 1 << 31;
    /// The bits below that one number a side stream.
    const SIDE_SHIFT: u32 = 27;
    pub(crate) const SIDES_MAX: usize = 15;

    /// A log beside this one, in which a successor's device copies concurrent values (R20).
    pub(crate) fn side(self, number: usize) -> Self {
        Self { stream: self.stream | (number as u32) << Self::SIDE_SHIFT, ..self }
    }

    /// The log beside this one in which a device deletes while its journal is full (R16).
    pub(crate) fn spare(self) -> Self {
        Self { stream: self.stream | Self::SPARE, lane: Lane::Main, ..self }
    }

    pub(crate) fn is_spare(self) -> bool {
        self == self.spare()
    }

    /// The stream that its device was at when it wrote here.
    pub(crate) fn device_stream(self) -> u32 {
        self.stream % (1 << Self::SIDE_SHIFT)
    }
}

/// A fact and its place. As a head, it also stands for all the fact's ancestors.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Head {
    /// The log.
    pub log: LogId,
    /// The position in the log, from 1.
    pub seq: u64,
    /// The fact's hash.
    pub fact: FactId,
}

/// The binary encoding of everything that is hashed, stored or sent.
pub(crate) fn encode(value: &(impl Serialize + ?Sized)) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(256);
    encode_into(&mut bytes, value);
    bytes
}

/// Appends the encoding of `value` to `bytes`.
pub(crate) fn encode_into(bytes: &mut Vec<u8>, value: &(impl Serialize + ?Sized)) {
    let appender = Bytewise(WriteFlavor::new(bytes));
    postcard::serialize_with_flavor(value, appender).expect("a vector takes any length");
}

/// Shows `look` the encoding of `value`. That needs no allocation if it has at most `BYTES`.
pub(crate) fn with_encoding<const BYTES: usize, T>(
    value: &impl Serialize,
    look: impl FnOnce(&[u8]) -> T,
) -> T {
    match postcard::serialize_with_flavor(value, Bytewise(Slice::new(&mut [0; BYTES]))) {
        Ok(bytes) => look(bytes),
        Err(_) => {
            // A run is large. A buffer that grew to fit it would leave as much again in holes.
            let mut bytes = Vec::with_capacity(encoded_bytes(value));
            encode_into(&mut bytes, value);
            look(&bytes)
        }
    }
}

pub(crate) fn encoded_bytes(value: &impl Serialize) -> usize {
    postcard::experimental::serialized_size(value).unwrap_or(0)
}

/// Most numbers take one byte, which is not worth a call of `memcpy`.
struct Bytewise<F>(F);

impl<F: Flavor> Flavor for Bytewise<F> {
    type Output = F::Output;

    #[inline]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.0.try_push(byte)
    }

    #[inline]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        if let [byte] = bytes { self.0.try_push(*byte) } else { self.0.try_extend(bytes) }
    }

    fn finalize(self) -> postcard::Result<F::Output> {
        self.0.finalize()
    }
}

/// Decodes `bytes`, all of which must be used.
pub(crate) fn decode<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Option<T> {
    match postcard::take_from_bytes(bytes) {
        Ok((value, [])) => Some(value),
        _ => None,
    }
}
