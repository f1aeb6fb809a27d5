//! What a token says of a journal's home.

use serde::{Deserialize, Serialize};

use crate::PeerKey;

/// Marks the home among a token's mailboxes. A token of an earlier release has the default.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct NamedHome {
    /// The home's mailboxes come first, and are this many.
    pub mailboxes: u8,
    pub certainty: Certainty,
    /// Whose signed lists move it.
    pub operator: Option<OperatorTag>,
}

/// How well a phone knows a journal's home.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Certainty {
    /// Nobody has told it, as under earlier releases.
    #[default]
    Guessed,
    /// The founder has chosen it, but it may never have worked.
    Chosen,
    /// Each of its mailboxes has shown that the members use it.
    Sure,
}

/// The start of an operator's key. It only picks among keys that a phone trusts already.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct OperatorTag([u8; 4]);

impl From<PeerKey> for OperatorTag {
    fn from(PeerKey([a, b, c, d, ..]): PeerKey) -> Self {
        Self([a, b, c, d])
    }
}
