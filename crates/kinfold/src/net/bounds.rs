//! Every bound of the network (R16).

use std::time::Duration;

use kinfold_core::limits::{FRAME_BYTES_MAX, LAYOUT_RELAYS_MAX, TWIN_FRAME_BYTES_MAX};
use tokio::sync::Semaphore;

/// A side that has received a record sends something back within this time.
pub const PING: Duration = Duration::from_secs(3);
/// A peer that does not answer for this long is dropped.
pub const SILENCE: Duration = Duration::from_secs(10);
/// A peer that answers, but takes no bytes for this long, is dropped.
pub const UNREAD: Duration = Duration::from_secs(60);
/// A phone probes a connection that has been quiet for this long.
pub const PROBE: Duration = Duration::from_secs(60);
/// The same if its peer has other addresses. Just after news it waits only [`DOUBT`], and then twice as long each time,
/// which costs four more probes in all.
pub const PROBE_OF_SERVICE: Duration = Duration::from_secs(15);
/// How long a connection may be quiet between a service's relays, where both sides probe.
pub const PROBE_OF_RELAYS: Duration = Duration::from_secs(1);
/// How long an address that has let a phone down comes last. If it were longer, a site that has returned would get
/// none of the phones of the next that is lost.
pub const SHUN: Duration = Duration::from_secs(30);
/// How long it gets smaller packets, and more time if it was slow.
pub const WARY: Duration = Duration::from_secs(600);
/// Such addresses that a phone remembers. A further one takes the place of the oldest.
pub const SHUNNED_MAX: usize = 64;
/// How long one address has for each step of a dial: the call, a proxy's tunnel and the handshake.
/// One that has lately run out of time has [`SILENCE`], so that any path which keeps a link can make one.
pub const DIAL: Duration = Duration::from_secs(5);
/// How long a dial waits for the resolver. That gives up on a silent name server after 5 s, and may
/// have three.
pub const LOOKUP: Duration = Duration::from_secs(12);
/// Names that wait for the resolver, each with a thread. A dial to a further one uses its last answer.
pub const LOOKUPS_MAX: usize = 64;
/// Names whose last answer is kept. A further one takes another's place.
pub const NAMES_MAX: usize = 2048;
/// The addresses of one name that are tried.
pub const ADDRESSES_MAX: usize = 16;
/// A wake doubts an older link that does not answer within this time, and dials beside it. A phone whose
/// peer has other addresses does so at any time.
pub const DOUBT: Duration = Duration::from_secs(1);
/// The longest answer to `CONNECT` that an HTTP proxy may give.
pub const PROXY_ANSWER_BYTES_MAX: u64 = 16 << 10;
/// How long a handshake may take while others wait for its place. Otherwise it has [`SILENCE`].
pub const HANDSHAKE_CROWDED: Duration = Duration::from_secs(2);
/// Connections that the kernel holds for a listener.
pub const BACKLOG: u32 = 4096;

/// The longest PROXY header that a load balancer can send: version 2 gives its length in two bytes.
pub const PROXY_HEADER_BYTES_MAX: usize = 16 + u16::MAX as usize;

/// One TLS record. A connection may always hold this much in each direction, so votes and
/// receipts flow when the shared budgets are spent.
pub const SMALL_BYTES: usize = 16 << 10;
/// While others wait for the room that a larger frame holds, it must arrive at this rate after a
/// start of [`SILENCE`], or its sender is dropped.
pub const FRAME_BYTES_PER_S_MIN: usize = 8 << 10;
/// Slow senders that are remembered between their connections. A further one takes another's place.
pub const SLOW_PEERS_MAX: usize = 16_384;
/// What a waiting frame or link costs beyond its bytes.
pub const ITEM_BYTES: usize = 256;

/// The bounds in which a phone and a relay differ.
#[derive(Clone, Copy)]
pub struct Bounds {
    /// Accepted connections. A further one is dropped.
    pub connections_max: usize,
    /// The largest frame. A peer that sends more is dropped.
    pub frame_bytes_max: usize,
    /// Large frames on accepted connections, until they are handled. At it, further ones wait.
    pub arriving_bytes_max: usize,
    /// Whole frames that wait for a phone's node. At it, connections are read in turn.
    pub inbound_bytes_max: usize,
    /// What one connection has read and the node has not finished with. Two frames always fit.
    /// At it, the rest wait in the socket.
    pub ahead_bytes_max: usize,
    /// The connections that may read 120 KiB ahead at a time. The others read only what TLS asks for.
    pub reading_ahead_max: usize,
    /// Bytes that wait to be written to all connections. Past it, or past a quarter of it on one
    /// connection, the link that adds more is closed.
    pub outbound_bytes_max: usize,
    /// Whether a large frame begins a new record of TLS, after its header. A receiver that has no room for it
    /// then holds none of it, where it would hold 32 KiB.
    pub sends_headers_ahead: bool,
}

impl Bounds {
    pub const PHONE: Self = Self {
        connections_max: 512,
        frame_bytes_max: FRAME_BYTES_MAX,
        arriving_bytes_max: 2 << 20,
        inbound_bytes_max: 2 << 20,
        ahead_bytes_max: 128 << 10,
        reading_ahead_max: 16,
        outbound_bytes_max: 32 << 20,
        sends_headers_ahead: true,
    };

    pub const RELAY: Self = Self {
        connections_max: 100_000,
        frame_bytes_max: FRAME_BYTES_MAX,
        arriving_bytes_max: 64 << 20,
        inbound_bytes_max: 0,
        ahead_bytes_max: 8 << 20,
        reading_ahead_max: 128,
        outbound_bytes_max: 192 << 20,
        sends_headers_ahead: false,
    };

    /// Only the layout's relays get this far, and each connection has one frame in hand. So they share no
    /// bound, and none can make another wait.
    pub const BETWEEN_RELAYS: Self = Self {
        connections_max: 4 * LAYOUT_RELAYS_MAX,
        frame_bytes_max: TWIN_FRAME_BYTES_MAX,
        arriving_bytes_max: Semaphore::MAX_PERMITS,
        reading_ahead_max: Semaphore::MAX_PERMITS,
        ..Self::RELAY
    };

    /// The part of `arriving_bytes_max` that slow senders may take together.
    pub fn slow_bytes_max(self) -> usize {
        self.arriving_bytes_max / 2 + FRAME_BYTES_MAX
    }

    /// Leaves room for all that a node with this window may send.
    pub fn with_window(self, window_bytes: usize) -> Self {
        let outbound_bytes_max = self.outbound_bytes_max.max(window_bytes.saturating_mul(3));
        Self { outbound_bytes_max, ..self }
    }
}
