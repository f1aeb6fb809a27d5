//! Why a command failed, and the exit code that says so.

use std::fmt::Display;
use std::io;
use std::path::Path;

use serde::{Deserialize, Serialize};

/// The result of a command or one of its steps.
pub type Result<T, E = Failure> = std::result::Result<T, E>;

/// A failure as the user sees it.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
#[error("{message}")]
pub struct Failure {
    /// What sort it is.
    pub kind: Kind,
    /// Its cause, in words.
    pub message: String,
}

/// The kinds of failure. Each number is an exit code, and part of the program's interface.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Kind {
    /// The disk, the network or another process failed.
    Failed = 1,
    /// The arguments or the input are malformed, or past a limit.
    Invalid = 2,
    /// No such key, person, request or file.
    NotFound = 3,
    /// Not allowed, now or later.
    Refused = 4,
    /// Not yet. The same command can succeed later.
    Busy = 5,
    /// The journal has used its quota.
    Full = 6,
    /// The key no longer has the versions that a save was to replace.
    Conflict = 7,
    /// The disk or another process failed in a save's last step, so it may or may not have been kept.
    Unknown = 8,
    /// Whoever read the output has gone. A shell gives the same code for `SIGPIPE`.
    OutputClosed = 141,
}

impl Kind {
    /// A failure of this kind.
    pub fn because(self, message: impl Display) -> Failure {
        Failure { kind: self, message: message.to_string() }
    }
}

/// Says what a failed step was about.
pub trait About<T>: Sized {
    /// Puts `subject` before the failure's message.
    fn about(self, subject: impl Display) -> Result<T>;

    /// Puts `path` before the failure's message.
    fn at(self, path: &Path) -> Result<T> {
        self.about(path.display())
    }
}

impl<T, E: Into<Failure>> About<T> for Result<T, E> {
    fn about(self, subject: impl Display) -> Result<T> {
        self.map_err(|error| {
            let Failure { kind, message } = error.into();
            kind.because(format!("{subject}: {message}"))
        })
    }
}

impl From<kinfold::Error> for Failure {
    fn from(error: kinfold::Error) -> Self {
        let kind = match error {
            kinfold::Error::Invalid(_) => Kind::Invalid,
            kinfold::Error::NotFound(_) => Kind::NotFound,
            kinfold::Error::Refused(_) => Kind::Refused,
            kinfold::Error::Busy(_) => Kind::Busy,
            kinfold::Error::Full { .. } => Kind::Full,
            kinfold::Error::Conflict => Kind::Conflict,
            kinfold::Error::Unknown(_) => Kind::Unknown,
            kinfold::Error::Disk(_) | kinfold::Error::Io(_) | kinfold::Error::Closed => {
                Kind::Failed
            }
        };
        kind.because(error)
    }
}

impl From<io::Error> for Failure {
    fn from(error: io::Error) -> Self {
        let error = match error.downcast() {
            Ok(failure) => return failure,
            Err(error) => error,
        };
        let kind = match error.kind() {
            io::ErrorKind::NotFound => Kind::NotFound,
            io::ErrorKind::InvalidData
            | io::ErrorKind::IsADirectory
            | io::ErrorKind::NotADirectory => Kind::Invalid,
            io::ErrorKind::BrokenPipe => Kind::OutputClosed,
            _ => Kind::Failed,
        };
        kind.because(error)
    }
}

impl From<serde_json::Error> for Failure {
    fn from(error: serde_json::Error) -> Self {
        Kind::Invalid.because(error)
    }
}
