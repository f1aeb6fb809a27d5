//! Whether one fact is below another. A log can fork (R2), so their positions do not tell.

use super::Journal;
use crate::rows::Rows;
use crate::{FactId, Head, Result};

/// What a replica can prove. The greatest of several answers is the answer for any of those tips.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Ancestry {
    No,
    /// It lacks the facts that would tell.
    Unknown,
    Yes,
}

impl Journal {
    /// Whether `head` is one of `tips`, or comes before one of them in the same fork of its log.
    pub fn ancestry(&self, rows: &mut Rows, head: &Head, tips: &[Head]) -> Result<Ancestry> {
        let mut answer = Ancestry::No;
        for tip in tips.iter().filter(|tip| tip.log == head.log) {
            if tip == head {
                return Ok(Ancestry::Yes);
            }
            if tip.seq <= head.seq {
                continue;
            }
            match self.find(rows, tip)?.and_then(|tip| self.below(tip, head.seq)) {
                Some(place) if self.head_at(rows, place)? == *head => return Ok(Ancestry::Yes),
                Some(_) => {}
                None => answer = Ancestry::Unknown,
            }
        }
        Ok(answer)
    }

    /// Whether it holds a `tip` that a vault remembers. One that 0.7.0 has lowered has only a position.
    pub fn holds_tip(&self, rows: &mut Rows, tip: &Head) -> Result<bool> {
        match tip.fact == FactId::default() {
            true => Ok(tip.seq <= self.highest(tip.log)),
            false => Ok(self.find(rows, tip)?.is_some()),
        }
    }
}
