//! What a wake came to.

use kinfold::{Cause, Contact, JournalId, Shortfall, SyncReport, Traffic};

/// What one time-boxed sync did.
#[uniffi::remote(Record)]
pub struct SyncReport {
    /// It ran out of work before it ran out of time.
    pub idle: bool,
    /// For each journal, a peer showed in this sync that it holds what this phone does, and no peer
    /// is known to hold more.
    pub caught_up: bool,
    /// Why not, with the causes that last longest first. It is empty exactly if `caught_up`.
    pub shortfalls: Vec<Shortfall>,
    /// The mailboxes that it is not level with, where another peer made up for that. News that only
    /// they hold has not arrived.
    pub excused: Vec<Shortfall>,
    pub facts_stored: u64,
    pub traffic: Traffic,
    pub elapsed_ms: u64,
}

/// One reason why a phone has not caught up.
#[uniffi::remote(Record)]
pub struct Shortfall {
    pub cause: Cause,
    /// The relay or phone that it went wrong with, unless it lies with this phone alone.
    pub peer: Option<Contact>,
    /// The journals that it holds up.
    pub journals: Vec<JournalId>,
}

/// Why a sync left work undone.
#[uniffi::remote(Enum)]
pub enum Cause {
    /// Something answers at the relay's address, but not as a relay does.
    NotARelay,
    /// What answers at the relay's address has another key.
    AnotherKey,
    /// The peer runs an older release, and needs an upgrade before the two can sync.
    AnotherVersion,
    /// The peer runs a newer release, and this app needs an upgrade before the two can sync.
    NeedsUpgrade,
    /// The phone's HTTP proxy could not be reached, or refused to connect it to the peer.
    Proxy,
    /// The relay gives the journal no mailbox without a pass, and took none that this phone has.
    NoPass,
    /// The relay's operator has banned the journal.
    Banned,
    /// The peer has no room for the journal. With no peer, this phone has none.
    Full,
    /// The relay's disk is full, whatever its limits allow.
    DiskFull,
    /// The peer does not hold the journal, or does not know this phone's seat in it.
    Denied,
    /// Large values wait for an unmetered link.
    Metered,
    /// The mailbox may lack acknowledged facts, and too few guardians have filled it since.
    Refilling,
    /// The peer could not be reached, or its link was cut and could not be made again.
    Unreachable,
    /// The peer named facts that it could not hand over. With no peer, this phone once held facts
    /// that nobody has offered.
    Missing,
    /// The peer asked this phone to come back later.
    Busy,
    /// This device cancelled after it had consented, and the guardians have yet to commit that.
    LateCancel,
    /// Work was still under way.
    OutOfTime,
}
