//! The owner's data as an app sees it.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{Hash, Head, PeerKey};

/// A name in a context. Contexts are independent namespaces, and the default one is empty.
#[derive(
    Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, std::hash::Hash, Serialize, Deserialize,
)]
pub struct Key {
    /// The namespace.
    pub context: String,
    /// The name in it.
    pub name: String,
}

impl Key {
    /// The key `name` in `context`.
    pub fn new(context: impl Into<String>, name: impl Into<String>) -> Self {
        Self { context: context.into(), name: name.into() }
    }
}

impl From<&str> for Key {
    fn from(name: &str) -> Self {
        Self::new("", name)
    }
}

/// Which facts a read looks at.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Scope {
    /// Settled facts with the pending ones laid over them.
    Latest,
    /// Settled facts only. This view never goes backward.
    Settled,
    /// Every put whose body is still held, replaced and deleted ones too, latest first. A
    /// compaction ends it. This is how to undo what a thief wrote.
    History,
    /// As `Latest`, but it already answers once a recovery is [whole](crate::RecoveryProgress::whole).
    Restored,
}

/// How safe a save is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SaveState {
    /// Durable on its origin only, as far as this phone knows.
    Pending,
    /// Durable on a quorum of guardians.
    Acknowledged,
    /// Readable, but its author was removed before it was acknowledged. It may still settle, as
    /// an ancestor of another device's fact (R11), and its author is not told. If its phone had
    /// accepted a new seat before the save, it saves the value again, as a new fact. A save behind one
    /// that damage has taken is an orphan too (R14).
    Orphaned,
    /// It was pending in a data folder that was lost, and no peer has supplied it.
    Lost,
}

/// One value of a key. A key has several after concurrent puts.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Version {
    /// The put.
    pub save: Head,
    /// The value's length.
    pub bytes: u64,
    /// How safe it is.
    pub state: SaveState,
    /// The phone that saved it.
    pub device: PeerKey,
    /// That phone's name in the roster.
    pub device_name: String,
    /// That phone's clock at the time, in seconds since 1970. It may be wrong, and orders nothing.
    /// Saves of 0.5.0 have none.
    pub saved_s: Option<u64>,
    /// Saves of other devices wait for an unmetered link or for their data key, and any of them may
    /// replace this one.
    pub may_be_outdated: bool,
}

/// A put or delete that no guardian will acknowledge, and whose key no device has written since. Its
/// device was removed, or damage took an earlier save. A recovery would not restore it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Orphan {
    /// The key.
    pub key: Key,
    /// The put or delete.
    pub save: Head,
    /// The value's length, or `None` for a delete.
    pub bytes: Option<u64>,
    /// The phone that saved it.
    pub device: PeerKey,
    /// That phone's name in the roster.
    pub device_name: String,
    /// That phone's clock at the time, as in a [`Version`].
    pub saved_s: Option<u64>,
}

/// A key and its values, the preferred one first. The order is the same on every device.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    /// The key.
    pub key: Key,
    /// At least one value.
    pub versions: Vec<Version>,
    /// Whether the key's history goes on past these 64 values. `history` pages through the rest.
    pub more: bool,
}

/// What one replica shows of a journal.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct View {
    /// The number of commits.
    pub epoch: u64,
    /// A digest of all that the replica holds.
    pub holds: Hash,
    /// A digest of the roster and the settled facts.
    pub state: Hash,
    /// Whether this phone is one of the owner's devices, and so can read values.
    pub device: bool,
    /// How many facts of each log are settled, by the log's seat, stream and lane.
    pub settled: BTreeMap<String, u64>,
}
