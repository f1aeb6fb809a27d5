//! Successors: new identities that carry on from one that has lost its quorum or has halted.

use serde::{Deserialize, Serialize};

use crate::{Hash, IdentityId, JournalId};

/// The identity that a successor carries on from, as its founder last knew it. It is only a claim,
/// and gives no power over either identity.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FormerIdentity {
    /// The identity.
    pub identity: IdentityId,
    /// The number of its commits.
    pub epoch: u64,
    /// Its last state hash.
    pub state: Hash,
    /// How many of its facts were settled.
    pub settled_facts: u64,
}

/// What a call of `succeed` did.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Succeeded {
    /// The successor's journal.
    pub journal: JournalId,
    /// How many values and deletes it copied there.
    pub copied: u64,
}

/// The journal of a former identity, which a device of its successor still keeps.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FormerJournal {
    /// The journal.
    pub journal: JournalId,
    /// The identity.
    pub identity: IdentityId,
    /// This phone holds or knows of facts of it that no device is known to have copied.
    pub has_uncopied: bool,
    /// All is copied, but the successor's guardians have yet to acknowledge the copies.
    pub awaits_guardians: bool,
}

/// What a phone knows of the identity that an invitation claims to succeed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Succession {
    /// The claim.
    pub former: FormerIdentity,
    /// Whether this phone holds that identity. If not, it can check nothing.
    pub is_held: bool,
    /// Its quorum has committed or acknowledged more than the claim says, or the claim is from no
    /// device of it. The inviter may then be a thief, so warn the user.
    pub has_acted_since: bool,
}
