//! What a wake came to.

use kinfold::{Cause, Completeness, Contact, JournalId, Shortfall, SyncReport, Traffic};

/// What one time-boxed sync did.
#[uniffi::remote(Record)]
pub struct SyncReport {
    /// It ran out of work before it ran out of time.
    pub idle: bool,
    /// For each journal, a peer showed in this sync that it holds what this phone does, and nothing
    /// is known to be missing. A mailbox may lack saves without knowing: see `complete_as_of`.
    pub caught_up: bool,
    /// Why not, with the causes that last longest first. It is empty exactly if `caught_up`.
    pub shortfalls: Vec<Shortfall>,
    /// The mailboxes that showed that they hold what this phone does, and that know of no gap in that.
    pub level: Vec<Contact>,
    /// The mailboxes that it is not level with, where another peer made up for that. News that only
    /// they hold has not arrived. It also has a ward's mailboxes that have been out of date for 30 days.
    pub excused: Vec<Shortfall>,
    /// On a device: the latest time before which it is known to hold every acknowledged save.
    pub complete_as_of: Option<Completeness>,
    pub facts_stored: u64,
    pub traffic: Traffic,
    pub elapsed_ms: u64,
}

/// A time before which every acknowledged save is on this device, by the word of a quorum of guardians.
#[uniffi::remote(Record)]
pub struct Completeness {
    /// That time, in seconds since 1970 by this device's clock.
    pub wall_s: u64,
    /// How long ago that was. Setting the clock back makes it no smaller.
    pub age_s: u64,
    /// It leaves out large values, which wait for an unmetered link.
    pub lacks_large_values: bool,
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
    /// Something answers at the relay's address, but not as a relay does. An overloaded relay of
    /// 0.8.0 answers the same way.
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
    /// The peer's disk is full, whatever its limits allow. With no peer, this phone's is.
    DiskFull,
    /// The peer does not hold the journal, or does not know this phone's seat in it.
    Denied,
    /// Large values wait for an unmetered link.
    Metered,
    /// The mailbox may lack acknowledged facts, and too few guardians have filled it since.
    Refilling,
    /// This phone does not know the journal's home, and no device of the journal has used this relay.
    NotHome,
    /// The peer could not be reached, or its link was cut and could not be made again.
    Unreachable,
    /// The peer named facts that it could not hand over. With no peer, this phone once held facts
    /// that nobody has offered.
    Missing,
    /// Too few guardians have answered this device's challenge, or it lacks some of what they name.
    Unproven,
    /// The peer asked this phone to come back later.
    Busy,
    /// This device cancelled after it had consented, and the guardians have yet to commit that.
    LateCancel,
    /// Work was still under way.
    OutOfTime,
    /// The identity is not founded, so no peer takes its saves. They are on this phone alone.
    Draft,
    /// The peer holds another identity under this journal's id, because one draft was founded twice.
    AnotherIdentity,
}
