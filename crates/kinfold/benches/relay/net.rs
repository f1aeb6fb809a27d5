//! The library's own TLS and records, which it does not export.

#[path = "../../src/net/addresses.rs"]
mod addresses;
#[path = "../../src/net/record.rs"]
pub mod record;
#[path = "../../src/net/tls.rs"]
pub mod tls;
#[path = "../../src/net/traffic.rs"]
pub mod traffic;
