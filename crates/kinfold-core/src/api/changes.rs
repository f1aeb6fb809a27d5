//! What has changed in the owner's data.

use serde::{Deserialize, Serialize};

use crate::journal::Cut;
use crate::{Hash, Key};

/// One page of what has changed since a [`ChangeToken`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Changes {
    /// The keys to read again, of all contexts and in order. `None` means all of them: forget what
    /// was read before.
    pub keys: Option<Vec<Key>>,
    /// Keep it once those keys are read, and pass it to the next call.
    pub token: ChangeToken,
    /// Whether the next call has more keys already.
    pub more: bool,
    /// What [`Version::may_be_outdated`](crate::Version::may_be_outdated) now says of every value.
    /// No key is listed for that alone.
    pub may_be_outdated: bool,
}

/// How far an app has followed the changes on one phone. Its text form outlives the process, and
/// shows no key or value.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChangeToken {
    /// The facts that the index had.
    pub(crate) indexed: Cut,
    /// A digest of their heads and of all else that reads depend on. It begins with the last listing.
    pub(crate) grounds: Hash,
    /// The last epoch in which a device had left.
    pub(crate) removal: u64,
    /// Each branch that the app has not seen settled up to `indexed`.
    pub(crate) unsettled: Vec<(usize, Stages)>,
}

/// How far the facts of one branch are indexed, live and settled.
pub(crate) type Stages = [u64; 3];
