//! What travels inside TLS: records, which let one connection carry many links.
//!
//! A record is `varint(length << 3 | kind)`, `varint(number)` and a body of `length` bytes. The
//! side that dialled opens the links and numbers them. Nothing answers an opening but the link's
//! own frames or its closing, so it costs no round trip.

use std::io;

use kinfold_core::PeerKey;
use kinfold_core::limits::FRAME_BYTES_MAX;
use tokio::io::{AsyncRead, AsyncReadExt};

/// The start of a key: enough to pick one relay from a list.
pub type Prefix = [u8; 4];

pub fn prefix(key: PeerKey) -> Prefix {
    let [a, b, c, d, ..] = key.0;
    [a, b, c, d]
}

/// The pings that ask for nothing, encoded.
pub const PLAIN_PINGS: [&[u8]; 2] = [&[0, 0], &[0, HELD as u8]];
/// The ping that asks for one back.
pub const PROBING: u64 = 1;
/// The ping by which a gateway tells a phone that its links wait their turn.
pub const HELD: u64 = 2;
/// On a trunk, a ping from this number on is sent back once it has been through the node's queue.
pub const ECHO_FIRST: u64 = 3;
/// To a phone, a ping from this number on says for how many steps of time to gather its records.
pub const GATHER_FIRST: u64 = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// The sender is alive. See also [`PROBING`], [`HELD`], [`ECHO_FIRST`] and [`GATHER_FIRST`].
    Ping,
    /// Opens a link to the [`Prefix`] in the body: the receiver, or a relay that it can reach.
    Open,
    /// On a trunk: opens a link to the receiver for the phone whose key is the body.
    Vouch,
    /// One frame of a link.
    Frame,
    /// A link has ended.
    Close,
    /// A link has ended because the relays on its way do not list each other.
    Unroutable,
    /// The sender wants relay lists with a version above the number.
    WantList,
    /// A signed relay list.
    List,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Header {
    pub kind: Kind,
    /// The link, or a list's version.
    pub number: u64,
    /// The body's length.
    pub bytes: usize,
}

impl Header {
    /// The longest encoding.
    pub const BYTES_MAX: usize = 14;

    pub fn write(self, out: &mut Vec<u8>) {
        for mut value in [(self.bytes as u64) << 3 | self.kind as u64, self.number] {
            while value >= 0x80 {
                out.push(value as u8 | 0x80);
                value >>= 7;
            }
            out.push(value as u8);
        }
    }

    /// Fails on a length that the kind cannot have, before any of the body is read.
    pub async fn read(reader: &mut (impl AsyncRead + Unpin)) -> io::Result<Self> {
        let first = read_varint(reader).await?;
        let (kind, bytes_max) = match first & 7 {
            0 => (Kind::Ping, 0),
            1 => (Kind::Open, size_of::<Prefix>()),
            2 => (Kind::Vouch, size_of::<PeerKey>()),
            3 => (Kind::Frame, FRAME_BYTES_MAX),
            4 => (Kind::Close, 0),
            5 => (Kind::Unroutable, 0),
            6 => (Kind::WantList, 0),
            _ => (Kind::List, FRAME_BYTES_MAX),
        };
        if first >> 3 > bytes_max as u64 {
            return Err(malformed("a record is too long"));
        }
        Ok(Self { kind, number: read_varint(reader).await?, bytes: (first >> 3) as usize })
    }
}

/// The error that drops a peer for breaking the wire format.
pub fn malformed(why: &'static str) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, why)
}

async fn read_varint(reader: &mut (impl AsyncRead + Unpin)) -> io::Result<u64> {
    let mut value = 0;
    for shift in (0..u64::BITS).step_by(7) {
        let byte = reader.read_u8().await?;
        value |= u64::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Ok(value);
        }
    }
    Err(malformed("a number is too long"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn headers_keep_their_encoding() {
        let cases = [
            (Kind::Ping, 0, 0, "0000"),
            (Kind::Open, 1, 4, "2101"),
            (Kind::Vouch, 300, 32, "8202ac02"),
            (Kind::Frame, u64::MAX, FRAME_BYTES_MAX, "83808004ffffffffffffffffff01"),
            (Kind::Close, 2, 0, "0402"),
            (Kind::Unroutable, 2, 0, "0502"),
            (Kind::WantList, 9, 0, "0609"),
            (Kind::List, 9, 15, "7f09"),
        ];
        for (kind, number, bytes, expected) in cases {
            let header = Header { kind, number, bytes };
            let mut encoded = Vec::new();
            header.write(&mut encoded);
            assert_eq!(hex::encode(&encoded), expected);
            assert!(encoded.len() <= Header::BYTES_MAX);
            assert_eq!(Header::read(&mut &encoded[..]).await.unwrap(), header);
        }
    }

    #[tokio::test]
    async fn long_records_and_endless_numbers_are_refused() {
        let mut long = Vec::new();
        Header { kind: Kind::Frame, number: 1, bytes: FRAME_BYTES_MAX + 1 }.write(&mut long);
        for bytes in [&long[..], &[0x08, 0], &[0xff; 11]] {
            let error = Header::read(&mut &bytes[..]).await.unwrap_err();
            assert_eq!(error.kind(), io::ErrorKind::InvalidData);
        }
    }
}
