//! What a phone looks at later.

use crate::{JournalId, LinkId, PeerKey};

pub(super) type Timers = crate::timers::Timers<Timer>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Timer {
    Commit,
    Search,
    Due(JournalId),
    Ask(JournalId),
    Dial(PeerKey),
    Link(LinkId),
}
