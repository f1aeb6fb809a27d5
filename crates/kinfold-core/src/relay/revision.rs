//! How much of what relays say to each other a relay understands. A service is upgraded one relay at a time.

use serde::{Deserialize, Serialize};

/// A relay names its own when it greets another, and is sent nothing of a later one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Revision(u8);

impl Revision {
    /// That of a relay whose greeting names none.
    pub const FIRST: Self = Self(1);
    /// It knows slips with a lapse, and trunks on which a relay says that it is unsure.
    pub(super) const SECOND: Self = Self(2);
    /// This program's.
    pub const OWN: Self = Self::SECOND;
}
