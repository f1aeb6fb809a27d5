//! What guardians tell a mailbox so that a look-up can trust it, and what it tells the look-up.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::Tag;
use crate::{Hash, PeerKey};

/// Stands for the set of relays that are a journal's home.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct HomeTag([u8; 8]);

/// A guardian's word that it has not closed `epoch`, and will warn a mailbox of `home` before it helps to
/// drop a device's key.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Vouch {
    /// That of the mailbox, which changes whenever it may have lost a warning.
    pub term: Tag,
    pub epoch: u64,
    pub home: HomeTag,
}

/// How far a mailbox can speak for the keys at the end of its chain.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Vouched {
    /// No quorum's word holds.
    No,
    /// A commit that drops one of them may exist.
    Warned,
    /// If such a commit exists, some mailbox of this home has it or does not say this.
    For(HomeTag),
}

impl HomeTag {
    pub fn of(relays: impl IntoIterator<Item = PeerKey>) -> Self {
        Self(Hash::of("kinfold 1 home", &BTreeSet::from_iter(relays)).short().to_le_bytes())
    }
}
