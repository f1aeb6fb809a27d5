//! The meaning of what earlier releases have signed, and today's never does.

use crate::LogId;
use crate::node::env::stretches::{Stretch, Which};
use crate::proposal::{Change, Compaction, Proposal};

impl Stretch {
    /// What a position means in a list of 0.7.0. Its author knew of no write with an imprint.
    pub fn up_to((log, last): (LogId, u64)) -> Self {
        Self { log, first: 0, last, which: Which::Bare }
    }
}

impl Proposal {
    /// Whether it is a compaction as 0.1.0 made them, which no recovery is sure to cancel.
    pub fn is_outdated(&self) -> bool {
        matches!(self.change(), Some(Change::Compact(compaction)) if compaction.terms < Compaction::UNASKED)
    }
}
