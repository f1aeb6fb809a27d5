//! The order in which a crowded relay serves phones (R16).

/// What a phone tells a relay before the handshake. A relay with a crowd takes the lowest.
///
/// It is the same for all relays in one wake, and says nothing about who the phone is.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, serde::Serialize, serde::Deserialize,
)]
pub struct DialRank(pub u8);

impl DialRank {
    /// Behind all saves, and ahead of all other wakes.
    pub(crate) const OVERDUE: Self = Self(64);

    /// `luck` is random. A phone that waits for a save or an operation of its own ranks before all others.
    pub fn new(is_waiting: bool, luck: u8) -> Self {
        // The gap keeps saves clear of a bound that swings.
        Self(if is_waiting { luck / 4 } else { 128 + luck / 2 })
    }
}
