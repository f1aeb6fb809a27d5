//! Letting a phone order the chunks of several links, which all share its path.

use super::Session;
use crate::sync::Transfer;
use crate::wire::{Class, Message, Urgency};

/// What each side has last said in `Next` and in `Bar`.
#[derive(Default)]
pub(super) struct Bars {
    our_next: Option<Urgency>,
    pub their_next: Option<Urgency>,
    ours: Option<Urgency>,
    pub theirs: Option<Urgency>,
}

impl Bars {
    pub fn admits(&self, transfer: &Transfer) -> bool {
        !transfer.is_answer() || self.theirs.is_none_or(|bar| transfer.rank.urgency <= bar)
    }
}

impl Session {
    /// How urgent the chunks are that the peer would send next, if chunks are next.
    pub fn next_chunks(&self) -> Option<Urgency> {
        self.bars.their_next
    }

    /// Has the peer keep back what is less urgent than `bar`. Returns whether that stops its next chunks.
    pub fn set_bar(&mut self, bar: Option<Urgency>) -> bool {
        if std::mem::replace(&mut self.bars.ours, bar) != bar {
            self.send_general(&Message::Bar(bar));
        }
        bar.is_some() && bar < self.bars.their_next
    }

    pub(super) fn tell_next(&mut self) {
        let answers = self.line.iter().filter(|it| it.transfer.is_answer());
        let next = answers.map(|it| it.transfer.rank.urgency).min();
        let next = next.filter(|it| it.class > Class::Small);
        if std::mem::replace(&mut self.bars.our_next, next) != next {
            self.send_general(&Message::Next(next));
        }
    }
}
