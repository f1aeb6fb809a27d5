//! How a command reaches its phone.
//!
//! A [`Host`] has the phone open and answers calls on Unix sockets. A [`Client`] connects to the
//! host of a running `serve`, or else starts one in its own process and talks to it over a socket
//! pair. So a command has one code path, and opens its files itself, as its own user.

mod calls;
mod client;
mod door;
mod host;
pub mod pages;

pub use calls::{Choice, Part, Scrubbed};
pub use client::Client;
pub use door::run_folder;
pub use host::Host;

/// How much of a large value goes in one call. It fits in a socket's buffer, so a command that is
/// suspended amid a value leaves none of it in the host's memory.
pub const STREAMED_BYTES: usize = 128 << 10;
/// Values of up to this size go whole, and as many in one call as make this much.
pub const PIECE_BYTES: usize = 1 << 20;
/// A frame is a little-endian `u32` length and a body of that many bytes.
const LENGTH_BYTES: usize = 4;
/// The largest call or reply.
const FRAME_BYTES_MAX: usize = 64 << 20;
/// A host's first frame. Calls have no stable encoding, so both ends must
/// be one version.
const GREETING: &str = concat!("kinfold ", env!("CARGO_PKG_VERSION"));
/// How often a host that is at work on a call says so, with an empty frame.
const SIGN_OF_LIFE_EVERY: std::time::Duration = std::time::Duration::from_secs(1);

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
