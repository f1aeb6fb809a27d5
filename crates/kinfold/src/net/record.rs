//! What travels inside TLS. A record is `varint(length << 3 | kind)` and a body of `length` bytes.

use std::io;

use kinfold_core::limits::FRAME_BYTES_MAX;
use tokio::io::{AsyncRead, AsyncReadExt};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// The sender is alive.
    Ping,
    /// A ping that asks for one back.
    Probe,
    /// One frame of the link.
    Frame,
    /// The sender wants relay lists above this version, which is 8 bytes, little end first.
    WantList,
    /// A signed relay list.
    List,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Header {
    pub kind: Kind,
    /// The body's length.
    pub bytes: usize,
}

impl Header {
    /// The longest encoding.
    const BYTES_MAX: u32 = 4;

    pub fn encode(self) -> Vec<u8> {
        let (mut value, mut out) = (self.bytes << 3 | self.kind as usize, Vec::new());
        while value >= 0x80 {
            out.push(value as u8 | 0x80);
            value >>= 7;
        }
        out.push(value as u8);
        out
    }

    /// Fails on a length that the kind cannot have, before any of the body is read.
    pub async fn read(
        reader: &mut (impl AsyncRead + Unpin),
        frame_bytes_max: usize,
    ) -> io::Result<Self> {
        let mut value = 0;
        for index in 0..Self::BYTES_MAX {
            let byte = reader.read_u8().await?;
            value |= usize::from(byte & 0x7f) << (7 * index);
            if byte < 0x80 {
                let kind = match (value & 7, value >> 3) {
                    (0, 0) => Kind::Ping,
                    (1, 0) => Kind::Probe,
                    (2, bytes) if bytes <= frame_bytes_max => Kind::Frame,
                    (3, 8) => Kind::WantList,
                    (4, ..=FRAME_BYTES_MAX) => Kind::List,
                    _ => break,
                };
                return Ok(Self { kind, bytes: value >> 3 });
            }
        }
        Err(malformed("a record has an unknown kind or a wrong length"))
    }
}

/// The error that drops a peer for breaking the wire format.
pub fn malformed(why: &'static str) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, why)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn headers_keep_their_encoding() {
        let cases = [
            (Kind::Ping, 0, "00"),
            (Kind::Probe, 0, "01"),
            (Kind::Frame, FRAME_BYTES_MAX, "82808004"),
            (Kind::WantList, 8, "43"),
            (Kind::List, 16, "8401"),
        ];
        for (kind, bytes, expected) in cases {
            let header = Header { kind, bytes };
            assert_eq!(hex::encode(header.encode()), expected);
            assert_eq!(
                Header::read(&mut &header.encode()[..], FRAME_BYTES_MAX).await.unwrap(),
                header
            );
        }
    }

    #[tokio::test]
    async fn long_records_unknown_kinds_and_endless_numbers_are_refused() {
        let long = Header { kind: Kind::Frame, bytes: FRAME_BYTES_MAX + 1 }.encode();
        for bytes in [&long[..], &[0x08], &[0x05], &[0xff; 11]] {
            let error = Header::read(&mut &bytes[..], FRAME_BYTES_MAX).await.unwrap_err();
            assert_eq!(error.kind(), io::ErrorKind::InvalidData);
        }
    }
}
