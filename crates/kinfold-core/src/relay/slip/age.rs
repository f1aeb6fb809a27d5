//! For how long this relay has known of a mailbox's last gap. Steady time is one machine's own, so this stays out of the slip.

use serde::{Deserialize, Serialize};

use super::Openings;
use crate::clock::Clock;
use crate::limits::GRACE_S;
use crate::relay::refill::STORE_EVERY_S;
use crate::rows::{RowKey, Rows};
use crate::{Result, Time};

#[derive(Serialize, Deserialize)]
struct Age {
    opened: Openings,
    since: Clock,
    clock: Clock,
}

/// Whether this relay first told of the last of these openings within [`GRACE_S`].
pub(in crate::relay) fn is_recent(rows: &mut Rows, opened: Openings, now: Time) -> Result<bool> {
    let Some(age) = rows.get::<Age>(&row())?.filter(|it| it.opened == opened) else {
        let clock = Clock::start(now);
        return rows.put(&row(), &Age { opened, since: clock, clock }).map(|()| true);
    };
    if age.clock.seconds_since(age.since) > GRACE_S {
        return Ok(false);
    }
    let clock = age.clock.at(now);
    let is_recent = clock.seconds_since(age.since) <= GRACE_S;
    if !is_recent || clock.seconds_since(age.clock) >= STORE_EVERY_S {
        rows.put(&row(), &Age { clock, ..age })?;
    }
    Ok(is_recent)
}

fn row() -> RowKey {
    super::row().next()
}
