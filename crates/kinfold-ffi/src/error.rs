//! The library's errors, with named fields.

use kinfold::{Busy, DiskError, Error, RecoveryProgress};

pub type Result<T, E = KinfoldError> = std::result::Result<T, E>;

/// Why a call failed. Only after `Disk`, `DiskFull` and `Closed` may it have taken effect. A save may have
/// only if `may_have_saved` is set. It is then there whole or not at all, and a read tells which.
#[derive(Debug, thiserror::Error, uniffi::Error)]
pub enum KinfoldError {
    /// An argument is malformed or past a limit.
    #[error("{reason}")]
    Invalid { reason: String },
    /// An argument names something that this phone does not have.
    #[error("{reason}")]
    NotFound { reason: String },
    /// This phone may not make the call, now or later.
    #[error("{reason}")]
    Refused { reason: String },
    /// Not now. The same call can succeed later.
    #[error("{reason}")]
    Busy { waiting_for: WaitingFor, reason: String },
    /// This phone's recovery is not done, so it shows nothing yet, or only the scope `Restored`.
    #[error("recovering: {progress}")]
    Recovering { progress: RecoveryProgress },
    /// The journal has used its quota.
    #[error("the journal is too full for that: it holds {used_bytes} of {quota_bytes} bytes")]
    Full { used_bytes: u64, quota_bytes: u64 },
    /// The phone's disk has no room. The phone resumes by itself once there is some.
    #[error("the disk is full")]
    DiskFull { may_have_saved: bool },
    /// The data folder or the vault failed, or the vault is locked. An open phone keeps trying.
    #[error("{reason}")]
    Disk { reason: String, may_have_saved: bool },
    /// Another phone, in this process or another, has the home folder open.
    #[error("{reason}")]
    InUse { reason: String },
    /// A socket or a settings file failed.
    #[error("{reason}")]
    Io { reason: String },
    /// The phone was shut down.
    #[error("the phone is closed")]
    Closed,
    /// The save named the versions that it replaces, and the key has others by now.
    #[error("{reason}")]
    Conflict { reason: String },
}

/// What a busy phone is waiting for.
#[derive(Debug, uniffi::Enum)]
pub enum WaitingFor {
    /// Its earlier calls or operations to finish.
    Room,
    /// Peers to supply a journal that it lacks, or holds less of than it once did.
    Journal,
    /// Guardians to give it a data key.
    Keys,
    /// A seat, because it is only invited, or its vault was put back from a copy.
    Seat,
    /// The app to call `resume`.
    Resume,
}

impl KinfoldError {
    pub fn invalid(reason: impl ToString) -> Self {
        Self::Invalid { reason: reason.to_string() }
    }
}

impl From<Error> for KinfoldError {
    fn from(error: Error) -> Self {
        let reason = error.to_string();
        match error {
            Error::Invalid(_) => Self::Invalid { reason },
            Error::NotFound(_) => Self::NotFound { reason },
            Error::Refused(_) => Self::Refused { reason },
            Error::Busy(busy) => {
                let waiting_for = match busy {
                    Busy::Recovering(progress) => return Self::Recovering { progress },
                    Busy::Overloaded => WaitingFor::Room,
                    Busy::CatchingUp => WaitingFor::Journal,
                    Busy::Keys => WaitingFor::Keys,
                    Busy::SeatLost | Busy::Invited => WaitingFor::Seat,
                    Busy::Suspended => WaitingFor::Resume,
                };
                Self::Busy { waiting_for, reason }
            }
            Error::Full { used_bytes, quota_bytes } => Self::Full { used_bytes, quota_bytes },
            Error::Disk(DiskError::Full) => Self::DiskFull { may_have_saved: false },
            Error::Disk(DiskError::InUse(_)) => Self::InUse { reason },
            Error::Disk(_) => Self::Disk { reason, may_have_saved: false },
            Error::Unknown(cause) => match *cause {
                Error::Disk(DiskError::Full) => Self::DiskFull { may_have_saved: true },
                _ => Self::Disk { reason, may_have_saved: true },
            },
            Error::Io(_) => Self::Io { reason },
            Error::Closed => Self::Closed,
            Error::Conflict => Self::Conflict { reason },
        }
    }
}
