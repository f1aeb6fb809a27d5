//! The part of a summary's row that belongs to a relay. It is empty on a phone.
//!
//! A journal stores it, and drops it when the identity ends. Only [`crate::relay`] changes it otherwise.

use serde::{Deserialize, Serialize};

use super::Cut;
use crate::PeerKey;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Annex {
    pub members: Vec<Member>,
    /// When a member first asked for the journal.
    pub asked_s: Option<u64>,
    /// After starting again: the prefix of the facts that came after the forgotten ones. They wait
    /// there until members have given those back.
    pub tail: Option<u64>,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Member {
    pub phone: PeerKey,
    pub holds: Cut,
    pub seen_s: u64,
}
