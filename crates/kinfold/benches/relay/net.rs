//! The library's own TLS and records, which it does not export.

#[path = "../../src/net/tls.rs"]
mod handshake;
#[path = "../../src/net/record.rs"]
pub mod record;
#[path = "../../src/net/traffic.rs"]
pub mod traffic;

pub mod tls {
    use kinfold::{Contact, DialRank};
    use tokio::net::TcpStream;

    pub use super::handshake::*;

    /// Dials a relay that has one address.
    pub async fn connect(
        own: &Credentials,
        peer: &Contact,
        rank: DialRank,
    ) -> std::io::Result<Socket> {
        let open = || TcpStream::connect(peer.address.clone().unwrap_or_default());
        super::handshake::connect(own, peer.key, rank, open).await
    }
}
