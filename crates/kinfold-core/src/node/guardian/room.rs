//! Telling the owner that this guardian has no room for her saves. That is only shown.

use serde::{Deserialize, Serialize};

use super::Guardian;
use crate::journal::Journal;
use crate::statement::{Letter, Topic};
use crate::{Result, Role};

/// Whether its author turns facts away for lack of room.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(in crate::node) struct IsFull(pub bool);

impl Letter for IsFull {
    const TOPIC: Topic = Topic(5);
    const AUTHORS: &[Role] = &[Role::Guardian];
}

impl Guardian<'_> {
    /// Says that it is full, or takes that back once it holds what its peers offer.
    pub(in crate::node) fn report_room(&mut self, journal: &mut Journal) -> Result<()> {
        let seat = self.home.keeper.record(journal.id)?.guardian_in(&journal.epoch.circle);
        if let Some((_, seat)) = seat
            && let Some(now) = self.heard.offers_fit.map(|fit| IsFull(!fit))
            && journal.letter(&mut self.home.rows, seat, None)?.unwrap_or(IsFull(false)) != now
        {
            self.home.say(journal, seat, 0, now.body())?;
        }
        Ok(())
    }
}
