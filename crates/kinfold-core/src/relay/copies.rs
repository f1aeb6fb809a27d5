//! Members that run on two copies of one home.
//!
//! A mailbox notes what a member holds by its key. So the copy that is ahead would let it forget each
//! refill before the other had fetched it. Two copies show in that their key goes back after it has leapt ahead.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::journal::Journal;
use crate::limits::HEADS_MAX;
use crate::rows::{RowKey, Rows, Table};
use crate::{LogId, PeerKey, Result};

/// How long a mailbox waits for the next question of the copy that is behind.
const PATIENCE_S: u64 = 2 * 24 * 3600;

/// The last member for which the mailbox has started again.
#[derive(Serialize, Deserialize)]
pub(super) struct Laggard {
    phone: PeerKey,
    /// How far it can have got in each log through this mailbox.
    offered: BTreeMap<LogId, u64>,
    asked_s: u64,
    seen: Seen,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
enum Seen {
    Behind,
    /// It has since said that it holds more than it was offered.
    Ahead,
    /// After that, the mailbox had to start again for it, with no more than it was offered.
    Both,
}

impl Laggard {
    /// Call it when the mailbox has started again for a `phone` with these `tips`.
    pub fn note_start(
        rows: &mut Rows,
        phone: PeerKey,
        tips: Vec<(LogId, u64)>,
        wall_s: u64,
    ) -> Result<()> {
        let went_back = Self::of(rows, phone, wall_s)?
            .is_some_and(|it| it.seen != Seen::Behind && it.was_offered(&tips));
        let seen = if went_back { Seen::Both } else { Seen::Behind };
        let offered = tips.into_iter().take(HEADS_MAX).collect();
        rows.put(&row(), &Self { phone, offered, asked_s: wall_s, seen })
    }

    /// Notes that `phone` has these `tips`, and says whether the mailbox may forget facts on that word.
    pub fn hear(
        (journal, rows): (&Journal, &mut Rows),
        phone: PeerKey,
        tips: Vec<(LogId, u64)>,
        wall_s: u64,
    ) -> Result<bool> {
        let Some(mut it) = Self::of(rows, phone, wall_s)? else { return Ok(true) };
        match (it.seen, it.was_offered(&tips)) {
            (Seen::Ahead, _) => return Ok(true),
            (Seen::Both, false) => return Ok(false),
            (Seen::Behind, false) => it.seen = Seen::Ahead,
            (_, true) => {
                let ours = Vec::from_iter(journal.tips().iter().map(|tip| (tip.log, tip.seq)));
                if ours.iter().all(|tip| tips.contains(tip))
                    && super::forgetting::still_forgotten(journal, rows)?.is_empty()
                {
                    return rows.delete(&row()).map(|()| true);
                }
                let mut both = [ours, tips].concat();
                both.sort_unstable();
                (it.offered, it.asked_s) = (both.into_iter().take(2 * HEADS_MAX).collect(), wall_s);
            }
        }
        rows.put(&row(), &it).map(|()| true)
    }

    pub fn has_two_copies(rows: &mut Rows, phone: PeerKey) -> Result<bool> {
        Ok(rows.get::<Self>(&row())?.is_some_and(|it| (it.phone, it.seen) == (phone, Seen::Both)))
    }

    fn of(rows: &mut Rows, phone: PeerKey, wall_s: u64) -> Result<Option<Self>> {
        let Some(it) = rows.get::<Self>(&row())? else { return Ok(None) };
        if it.asked_s.abs_diff(wall_s) > PATIENCE_S {
            return rows.delete(&row()).map(|()| None);
        }
        Ok((it.phone == phone).then_some(it))
    }

    fn was_offered(&self, tips: &[(LogId, u64)]) -> bool {
        tips.iter().all(|(log, seq)| self.offered.get(log).is_some_and(|last| seq <= last))
    }
}

fn row() -> RowKey {
    RowKey::new(0, Table::Laggard)
}
