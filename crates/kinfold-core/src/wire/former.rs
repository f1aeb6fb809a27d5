//! The fields of messages that only 0.9.0 acts on. A known kind must still parse.

use serde::{Deserialize, Serialize};

use super::Tag;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Vouch {
    pub term: Tag,
    pub epoch: u64,
    pub home: [u8; 8],
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum Vouched {
    No,
    Warned,
    For([u8; 8]),
}
