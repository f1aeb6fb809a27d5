//! A mailbox that has lost or missed acknowledged facts, until it has caught up.
//!
//! It cannot notice that by itself, so the first phone that knows better says so. That phone may be
//! out of date too, so the mailbox tells all who ask that being level with it proves nothing. That
//! ends once those who hold all that is acknowledged have had nothing more to give: any quorum of
//! guardians, or all devices. It also ends once a phone has made it level with a sound mailbox.

use serde::{Deserialize, Serialize};

use crate::journal::Journal;
use crate::limits::GRACE_S;
use crate::rows::{RowKey, Rows, Table};
use crate::wire::Witness;
use crate::{Head, PeerKey, Result, Role, Time};

#[derive(Serialize, Deserialize)]
struct Refill {
    since_s: u64,
    /// The members that have had nothing more to give.
    members: Vec<PeerKey>,
}

/// It gives up after 30 days, or a ward with no quorum left would fail its guardians' wakes for good.
pub(super) fn is_refilling(rows: &mut Rows, now: Time) -> Result<bool> {
    Ok(refill(rows, now)?.is_some())
}

/// Whether the mailbox lacks any of these acknowledged `heads`, and does not know. One that has let
/// facts go names exactly those.
pub(super) fn has_missed(journal: &Journal, rows: &mut Rows, heads: &[Head]) -> Result<bool> {
    Ok(journal.still_forgotten(rows)?.is_empty() && !journal.not_held(rows, heads)?.is_empty())
}

pub(super) fn begin(rows: &mut Rows, now: Time) -> Result<()> {
    match is_refilling(rows, now)? {
        true => Ok(()),
        false => rows.put(&row(), &Refill { since_s: now.wall_s, members: Vec::new() }),
    }
}

/// Notes that `member` has nothing more to give. Returns whether the refill is over.
pub(super) fn note_filled(
    (journal, rows): (&Journal, &mut Rows),
    member: PeerKey,
    witness: Witness,
    now: Time,
) -> Result<bool> {
    let Some(Refill { since_s, members }) = refill(rows, now)? else { return Ok(true) };
    let (epoch, mut seats) = (&journal.epoch, Vec::from_iter(journal.epoch.seats()));
    seats.retain(|(_, seat)| seat.phone() == member || members.contains(&seat.phone()));
    let count = |role| seats.iter().filter(|it| it.0 == role).count();
    if witness == Witness::Mailbox
        || count(Role::Guardian) >= epoch.quorum()
        || count(Role::Device) == epoch.devices.len()
    {
        return rows.delete(&row()).map(|()| true);
    }
    let members = seats.iter().map(|(_, seat)| seat.phone()).collect();
    rows.put(&row(), &Refill { since_s, members }).map(|()| false)
}

fn refill(rows: &mut Rows, now: Time) -> Result<Option<Refill>> {
    Ok(rows.get::<Refill>(&row())?.filter(|it| now.wall_s.saturating_sub(it.since_s) <= GRACE_S))
}

fn row() -> RowKey {
    RowKey::new(0, Table::Forgotten).bytes(b"refill")
}
