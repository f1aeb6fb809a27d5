//! Every bound of the network (R16).

use std::time::Duration;

/// A side that has received a record sends something back within this time.
pub const PING: Duration = Duration::from_secs(3);
/// A peer that does not answer for this long is dropped.
pub const SILENCE: Duration = Duration::from_secs(10);
/// A peer that answers, but takes no whole frame for this long, is dropped.
pub const UNREAD: Duration = Duration::from_secs(60);
/// A phone probes a connection that has been quiet for this long.
pub const PROBE: Duration = Duration::from_secs(60);
/// The same for a gateway and its trunk.
pub const TRUNK_PROBE: Duration = Duration::from_secs(10);
/// The longest that a dial may take, with its name lookup and handshake.
pub const DIAL: Duration = Duration::from_secs(5);
/// A phone also dials its next choice of gateway once a dial has taken this long.
pub const GATEWAY_SLOW: Duration = Duration::from_millis(1500);
/// A connection with no link for this long is dropped at its next record, unless it is a trunk.
pub const UNUSED: Duration = Duration::from_secs(10);
/// The longest that a gateway holds a first answer back, so that it leaves with the others.
pub const LINGER: Duration = Duration::from_millis(20);

/// The shortest round of a gateway's gate.
pub const ROUND: Duration = Duration::from_millis(200);
/// How many phones its first round may let in.
pub const ROUND_PHONES_FIRST: usize = 16;
/// How many other relays each round asks for an echo.
pub const ECHO_TRUNKS: usize = 2;
/// An echo's time counts as waiting beyond its relay's quickest, or beyond this at the latest. It
/// is a round trip to the other side of the world.
pub const ECHO_FAR: Duration = Duration::from_millis(350);
/// The gate narrows if echoes wait longer than this.
pub const ECHO_SLOW: Duration = Duration::from_millis(500);
/// A round waits no longer for them.
pub const ECHO_LOST: Duration = Duration::from_secs(3);

/// Queues are no cause to gather records while echoes wait in them no longer than this.
pub const QUEUED_CALM: Duration = Duration::from_millis(10);
/// Past that, a relay's connections gather for this many times as long as the echoes waited.
pub const GATHER_TIMES: u32 = 4;
/// The longest time between two writes of a connection that gathers.
pub const GATHER_MAX: Duration = Duration::from_secs(1);
/// Phones are told of it in whole steps of this length.
pub const GATHER_STEP: Duration = Duration::from_millis(100);

/// Connections of one listener that are not yet authenticated, up to 70 KiB each. At it, further
/// ones wait in the kernel's backlog.
pub const HANDSHAKES_MAX: usize = 256;
/// How long a handshake may take while others wait for its place. Otherwise it has [`SILENCE`].
pub const HANDSHAKE_CROWDED: Duration = Duration::from_secs(2);
/// Connections that the kernel holds for a listener.
pub const BACKLOG: u32 = 4096;

/// Relays that a phone tries as one gateway before it reports the links as failed.
pub const GATEWAY_TRIES_MAX: usize = 4;
/// Connections by which a phone goes round its gateways: the mailboxes of two journals.
pub const BYPASSES_MAX: usize = 4;
/// A link counts as urgent for this long after its last urgent frame.
pub const URGENT: Duration = Duration::from_secs(30);

/// One TLS record. A connection may always hold this much in each direction, so votes and
/// receipts flow when the shared budgets are spent.
pub const SMALL_BYTES: usize = 16 << 10;
/// A larger frame must arrive at this rate after a start of [`SILENCE`], or its sender is dropped.
pub const FRAME_BYTES_PER_S_MIN: usize = 8 << 10;
/// A connection gathers no further once this much waits. On a trunk, the gateway then also stops
/// reading from the phones that feed it.
pub const QUEUE_BYTES_FULL: usize = 256 << 10;
/// What a waiting frame or link costs beyond its bytes.
pub const ITEM_BYTES: usize = 256;

/// The bounds in which a phone and a relay differ.
#[derive(Clone, Copy)]
pub struct Bounds {
    /// Accepted connections. A further one is dropped.
    pub connections_max: usize,
    /// Large frames that are still arriving on accepted connections. At it, further ones wait.
    pub arriving_bytes_max: usize,
    /// Whole frames that wait for the node. At it, connections are read in turn.
    pub inbound_bytes_max: usize,
    /// What one connection has read and the node has not finished with. Two frames always fit.
    /// At it, the rest wait in the socket.
    pub ahead_bytes_max: usize,
    /// Bytes that wait to be written to all connections. Past it, or past a quarter of it on one
    /// connection, the link that adds more is closed.
    pub outbound_bytes_max: usize,
}

impl Bounds {
    pub const PHONE: Self = Self {
        connections_max: 512,
        arriving_bytes_max: 2 << 20,
        inbound_bytes_max: 2 << 20,
        ahead_bytes_max: 128 << 10,
        outbound_bytes_max: 32 << 20,
    };

    pub const RELAY: Self = Self {
        connections_max: 16_384,
        arriving_bytes_max: 64 << 20,
        inbound_bytes_max: 8 << 20,
        ahead_bytes_max: 8 << 20,
        outbound_bytes_max: 192 << 20,
    };

    /// Leaves room for all that a node with this window may send.
    pub fn with_window(self, window_bytes: usize) -> Self {
        let outbound_bytes_max = self.outbound_bytes_max.max(window_bytes.saturating_mul(3));
        Self { outbound_bytes_max, ..self }
    }
}
