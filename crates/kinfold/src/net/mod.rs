//! Links over TCP and TLS. Each link is one connection, and the core decides what it may carry.

#[cfg(all(feature = "relay", target_arch = "x86_64"))]
mod assembly;
mod body;
mod bounds;
mod connection;
mod dial;
mod directory;
mod door;
mod host;
mod listener;
mod liveness;
pub(crate) mod names;
mod network;
mod proxy;
mod reader;
mod record;
#[cfg(test)]
mod tests;
mod tls;
mod traffic;
mod ways;

pub(crate) use body::Body;
pub(crate) use bounds::Bounds;
pub(crate) use connection::Connection;
pub(crate) use dial::fault;
pub(crate) use directory::Directory;
#[cfg(feature = "relay")]
pub(crate) use door::read_proxy_header;
pub(crate) use door::{Entry, Handshakes};
pub(crate) use host::{Host, Settings};
pub use listener::Listener;
pub(crate) use listener::{Incoming, Port};
pub(crate) use network::{Arrival, Delivery, Network};
pub use proxy::Proxy;
pub(crate) use reader::{Reader, Received};
pub(crate) use tls::Credentials;
pub(crate) use traffic::Meter;
pub use traffic::{Traffic, process_traffic};

/// A relay signs many handshakes, so a second expansion of its key is soon paid for.
#[cfg(feature = "relay")]
pub(crate) fn relay_credentials(secret: &kinfold_core::crypto::SigningSecret) -> Credentials {
    #[cfg(target_arch = "x86_64")]
    if let Some(faster) = assembly::credentials(secret) {
        return faster;
    }
    Credentials::new(secret)
}
