//! Links over TCP and TLS.
//!
//! ```text
//! phone ==connection==> gateway ==trunk==> relay
//!       --link------------------------->
//! ```
//!
//! A node sees only links. A phone's links to any number of relays share two connections, and a
//! gateway joins each of them to a link on its trunk to that relay. A few links may
//! [bypass] the gateways when those fail them.

mod addresses;
mod body;
mod bounds;
mod bypass;
mod connection;
mod dialer;
mod directory;
mod echo;
mod gate;
mod host;
mod listener;
mod liveness;
mod network;
mod pump;
mod record;
#[cfg(test)]
mod tests;
mod tls;
mod traffic;
mod trunks;

pub(crate) use bounds::Bounds;
pub use dialer::Routing;
pub(crate) use directory::Directory;
pub(crate) use host::{Arrival, Delivery, Role, Settings};
pub use listener::Listener;
pub(crate) use listener::{Incoming, Port};
pub(crate) use network::{Load, Network};
pub(crate) use tls::Credentials;
pub(crate) use traffic::Meter;
pub use traffic::{Traffic, process_traffic};
