//! Telling the owner that this guardian has no room for her saves. That is only shown.

use serde::{Deserialize, Serialize};

use super::Guardian;
use crate::journal::Journal;
use crate::node::Env;
use crate::node::env::standing::MaySign;
use crate::statement::{Letter, Topic};
use crate::{Result, Role, SeatKey};

/// Whether its author turns facts away for lack of room.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct IsFull(bool);

impl Letter for IsFull {
    const TOPIC: Topic = Topic(5);
    const AUTHORS: &[Role] = &[Role::Guardian];
}

impl Env {
    /// Whether the guardian in `seat` last said that it is full.
    pub(in crate::node) fn is_full(&mut self, journal: &Journal, seat: SeatKey) -> Result<bool> {
        Ok(journal.letter(&mut self.rows, seat, None)? == Some(IsFull(true)))
    }
}

impl Guardian<'_> {
    /// Says that it is full, or takes that back once it holds what its peers offer.
    pub(in crate::node) fn report_room(&mut self, journal: &mut Journal, _: MaySign) -> Result<()> {
        let seat = self.env.vault.record(journal.id)?.guardian_in(&journal.epoch.circle);
        let doubted = &mut self.env.upkeep.may_not_fit;
        if self.heard.offers_fit == Some(true) {
            doubted.remove(&journal.id);
        }
        // It speaks before the facts come, since a write that fails takes all of its batch along.
        let may_fail = doubted.contains(&journal.id) && !self.heard.lacking.is_empty();
        if let Some((_, seat)) = seat
            && let Some(is_full) =
                self.heard.offers_fit.map(|fit| !fit).or(may_fail.then_some(true))
            && self.env.is_full(journal, seat)? != is_full
        {
            self.env.say(journal, seat, 0, IsFull(is_full).body())?;
        }
        Ok(())
    }
}
