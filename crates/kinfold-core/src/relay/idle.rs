//! For how long no member has asked for a mailbox. A relay of a cell counts only the uses of which twins hear too:
//! goods, and the questions that it passes on in the slip.
//!
//! It counts steady time, since a mailbox may hold the only copy of a cancel that guardians can reach. A wrong
//! wall clock must not make a relay forget that.

use serde::{Deserialize, Serialize};

use crate::clock::Clock;
use crate::rows::{RowKey, Rows, Table};
use crate::{Result, Time};

/// The row is written this often, so a mailbox costs one write a day, used or not.
const STORE_EVERY_S: u64 = 24 * 3600;
/// The same after a reboot, or no time would pass on a machine that restarts each day.
const STORE_AFTER_BOOT_S: u64 = 3600;
/// In a cell, a question is passed on if the last use is this old. Goods that come each day thus spare that round.
const PASS_ON_AFTER_S: u64 = 2 * STORE_EVERY_S;
/// So a cell waits this much longer than a lone relay.
pub(super) const LAG_IN_CELL_S: u64 = PASS_ON_AFTER_S - STORE_EVERY_S;

#[derive(Serialize, Deserialize)]
pub(super) struct Idle {
    /// When a member last asked, to within a day.
    asked: Clock,
    clock: Clock,
}

impl Idle {
    pub fn note_use(rows: &mut Rows, now: Time) -> Result<()> {
        if Self::is_under(rows, now, STORE_EVERY_S)? {
            return Ok(());
        }
        rows.put(&row(), &Self { asked: Clock::start(now), clock: Clock::start(now) })
    }

    /// Whether twins know of a use that is recent enough to stand for one now.
    pub fn is_known(rows: &mut Rows, now: Time) -> Result<bool> {
        Self::is_under(rows, now, PASS_ON_AFTER_S)
    }

    /// If no member's question has been noted, it counts from the first look.
    pub fn seconds(rows: &mut Rows, now: Time) -> Result<u64> {
        let Some(Self { asked, clock: stored }) = rows.get(&row())? else {
            return Self::note_use(rows, now).map(|()| 0);
        };
        let clock = stored.at(now);
        let every_s =
            if stored.is_same_boot(now.boot) { STORE_EVERY_S } else { STORE_AFTER_BOOT_S };
        if clock.seconds_since(stored) >= every_s {
            rows.put(&row(), &Self { asked, clock })?;
        }
        Ok(clock.seconds_since(asked))
    }

    fn is_under(rows: &mut Rows, now: Time, seconds: u64) -> Result<bool> {
        let is_under = |it: Self| it.clock.at(now).seconds_since(it.asked) < seconds;
        Ok(rows.get(&row())?.is_some_and(is_under))
    }
}

fn row() -> RowKey {
    RowKey::new(0, Table::Idle)
}
