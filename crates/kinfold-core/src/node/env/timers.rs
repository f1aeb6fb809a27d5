//! What a phone looks at later.

use crate::{JournalId, LinkId, PeerKey};

pub(in crate::node) type Timers = crate::timers::Timers<Timer>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(in crate::node) enum Timer {
    Commit,
    Search,
    Due(JournalId),
    Ask(JournalId),
    Dial(PeerKey),
    Link(LinkId),
}
