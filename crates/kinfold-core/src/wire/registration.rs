//! What a phone tells a relay of where its pushes go.

use serde::{Deserialize, Serialize};

use crate::PushToken;

const NUMBER_MASK: u32 = 0x000f_ffff;
const SHARED_MARK: u32 = 0xb070_0000;

/// A phone's push token, or its removal.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Registration {
    pub serial: Serial,
    pub token: Option<PushToken>,
}

/// Random, and new each time that the app sets or removes a token. Its top bits may be a mark. That is
/// packed in here because relays of 0.8.0 share a service's records, and drop one of another layout.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Serial(pub u32);

impl Serial {
    pub fn marked(self, is_shared: bool) -> Self {
        Self(self.0 & NUMBER_MASK | if is_shared { SHARED_MARK } else { 0 })
    }

    /// Whether the phone has said that its journals' other mailboxes hold the token too.
    fn is_shared(self) -> bool {
        self == self.marked(true)
    }

    /// As a relay keeps it. The mark then stands for the `list` of relays that it had, and lapses with that.
    pub fn under(self, list: u32) -> Self {
        let mark = if self.is_shared() { (list | 1 << 31) & !NUMBER_MASK } else { 0 };
        Self(self.0 & NUMBER_MASK | mark)
    }

    pub fn is_shared_under(self, list: u32) -> bool {
        self == self.marked(true).under(list)
    }

    /// Whether both stand for the same call of the app.
    pub fn is(self, other: Self) -> bool {
        self.marked(false) == other.marked(false)
    }
}
