//! Errors, sorted by whose fault they are.

use serde::{Deserialize, Serialize};

use crate::DiskError;

/// The result of a call on a node, or on the phone or relay around it.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Why a call failed. A save may have taken effect all the same only after `Unknown`, and any other
/// call only after `Disk` and `Closed`.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
pub enum Error {
    /// The caller's input is malformed or past a limit.
    #[error("{0}")]
    Invalid(String),
    /// The caller named something that this phone does not have.
    #[error("{0}")]
    NotFound(String),
    /// The call is well formed, but this phone may not make it, now or later.
    #[error("{0}")]
    Refused(String),
    /// Not now. Nothing was stored, and the same call can succeed later.
    #[error("busy: {0}")]
    Busy(Busy),
    /// The journal has used its quota.
    #[error("the journal is too full for that: it holds {used_bytes} of {quota_bytes} bytes")]
    Full {
        /// Bytes held.
        used_bytes: u64,
        /// Bytes allowed.
        quota_bytes: u64,
    },
    /// The store or vault failed. A node must be dropped and opened again, which an open phone or
    /// relay does by itself.
    #[error(transparent)]
    Disk(#[from] DiskError),
    /// A socket, a settings file or the caller's own reader or writer failed. A node has none.
    #[error("{0}")]
    Io(String),
    /// The phone or relay around the node was closed or killed.
    #[error("the phone or relay is closed")]
    Closed,
    /// The save named the versions that it replaces, and the key has others by now.
    #[error("the key has changed since it was read, so nothing was saved: read it again")]
    Conflict,
    /// The save was made, and then the disk failed or the phone was killed. It is there whole or not
    /// at all, and a read tells which. A node has none: there, a flush that fails means this.
    #[error("{0}; it may or may not have been saved, and reading the key tells which")]
    Unknown(Box<Self>),
}

/// What a phone is waiting for.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
pub enum Busy {
    /// Its queues are full.
    #[error("overloaded")]
    Overloaded,
    /// It does not yet hold the journal, or holds less than it once did.
    #[error("catching up")]
    CatchingUp,
    /// It is a device that guardians have not yet given a data key.
    #[error("waiting for keys from the guardians")]
    Keys,
    /// Its recovery is not done.
    #[error("recovering: {0}")]
    Recovering(crate::RecoveryProgress),
    /// Its vault was put back from a copy, so it waits for a new seat.
    #[error(
        "this phone's vault was put back from a copy, so it needs a new seat; until then its data can only be exported as stale"
    )]
    SeatLost,
    /// The app has suspended it.
    #[error("the phone is suspended: resume it first")]
    Suspended,
    /// It has accepted an invitation, and no device has seated it yet.
    #[error("this phone is waiting for a seat: a current device of the owner must add it")]
    Invited,
}
