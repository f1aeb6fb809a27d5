//! Errors, sorted by whose fault they are.

use std::fmt::Display;

use kinfold_core::{Busy, DiskError};
use serde::{Deserialize, Serialize};

/// The result of a call on a phone or relay.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Why a call failed. Only after `Disk` and `Closed` may it have taken effect all the same.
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
    #[error("the journal is full: it holds {used_bytes} of {quota_bytes} bytes")]
    Full {
        /// Bytes held.
        used_bytes: u64,
        /// Bytes allowed.
        quota_bytes: u64,
    },
    /// The store or vault failed. An open phone or relay reopens them by itself.
    #[error(transparent)]
    Disk(#[from] DiskError),
    /// A socket, a settings file or the caller's own reader or writer failed.
    #[error("{0}")]
    Io(String),
    /// The phone or relay was closed or killed.
    #[error("the phone or relay is closed")]
    Closed,
}

impl Error {
    /// Wraps an I/O error, saying what could not be done.
    pub(crate) fn io(action: impl Display) -> impl FnOnce(std::io::Error) -> Self {
        move |error| Self::Io(format!("cannot {action}: {error}"))
    }
}

impl From<kinfold_core::Error> for Error {
    fn from(error: kinfold_core::Error) -> Self {
        use kinfold_core::Error as Core;
        match error {
            Core::Invalid(why) => Self::Invalid(why),
            Core::NotFound(why) => Self::NotFound(why),
            Core::Refused(why) => Self::Refused(why),
            Core::Busy(why) => Self::Busy(why),
            Core::Full { used_bytes, quota_bytes } => Self::Full { used_bytes, quota_bytes },
            Core::Disk(error) => Self::Disk(error),
        }
    }
}
