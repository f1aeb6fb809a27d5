//! How a command reaches its phone.
//!
//! A [`Host`] has the phone open and answers calls on Unix sockets. A [`Client`] connects to the
//! host of a running `serve`, or else starts one in its own process and talks to it over a socket
//! pair. So a command has one code path, and opens its files itself, as its own user.

mod calls;
mod client;
mod door;
mod host;
mod tray;

pub use calls::{Part, Scrubbed};
pub use client::Client;
pub use host::Host;

/// How much of a value, or of a batch of small values, goes in one call.
pub const PIECE_BYTES: usize = 1 << 20;
/// A frame is a little-endian `u32` length and a body of that many bytes. A large body goes by
/// the [`tray`].
const LENGTH_BYTES: usize = 4;
/// The largest call or reply.
const FRAME_BYTES_MAX: usize = 64 << 20;
/// A host's first frame, which its tray follows. Calls have no stable encoding, so both ends must
/// be one version.
const GREETING: &str = concat!("kinfold ", env!("CARGO_PKG_VERSION"));

fn encode(message: &impl serde::Serialize) -> crate::Result<Vec<u8>> {
    let mut frame = postcard::to_extend(message, vec![0; LENGTH_BYTES]).map_err(garbled)?;
    let length = frame_length(u32::try_from(frame.len() - LENGTH_BYTES).map_err(garbled)?)? as u32;
    frame[..LENGTH_BYTES].copy_from_slice(&length.to_le_bytes());
    Ok(frame)
}

fn decode<T: serde::de::DeserializeOwned>(frame: &[u8]) -> crate::Result<T> {
    postcard::from_bytes(frame).map_err(garbled)
}

fn frame_length(length: u32) -> crate::Result<usize> {
    let length = length as usize;
    if length > FRAME_BYTES_MAX { Err(garbled(format!("{length} bytes"))) } else { Ok(length) }
}

fn garbled(error: impl std::fmt::Display) -> crate::Failure {
    crate::Kind::Failed.because(format!("a bad message on the phone's socket: {error}"))
}
