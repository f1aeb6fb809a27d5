//! For how long no member has asked for a mailbox.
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

#[derive(Serialize, Deserialize)]
pub(super) struct Idle {
    /// When a member last asked, to within a day.
    asked: Clock,
    clock: Clock,
}

impl Idle {
    pub fn note_asked(rows: &mut Rows, now: Time) -> Result<()> {
        let is_recent = |it: Self| it.clock.at(now).seconds_since(it.asked) < STORE_EVERY_S;
        if rows.get::<Self>(&row())?.is_some_and(is_recent) {
            return Ok(());
        }
        rows.put(&row(), &Self { asked: Clock::start(now), clock: Clock::start(now) })
    }

    /// If no member's question has been noted, it counts from the first look.
    pub fn seconds(rows: &mut Rows, now: Time) -> Result<u64> {
        let Some(Self { asked, clock: stored }) = rows.get(&row())? else {
            return Self::note_asked(rows, now).map(|()| 0);
        };
        let clock = stored.at(now);
        let every_s =
            if stored.is_same_boot(now.boot) { STORE_EVERY_S } else { STORE_AFTER_BOOT_S };
        if clock.seconds_since(stored) >= every_s {
            rows.put(&row(), &Self { asked, clock })?;
        }
        Ok(clock.seconds_since(asked))
    }
}

fn row() -> RowKey {
    RowKey::new(0, Table::Idle)
}
