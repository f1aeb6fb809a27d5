//! A mailbox that has lost or missed acknowledged facts, until it has caught up.
//!
//! It cannot notice that by itself, so the first phone that knows better says so. That phone may be
//! out of date too, so the mailbox tells all who ask that being level with it proves nothing. That
//! ends once a quorum of guardians has had nothing more to give, or a phone has made it level with a
//! sound mailbox. All devices together speak only for themselves, since a recovery needs none of them.

use serde::{Deserialize, Serialize};

use crate::journal::Journal;
use crate::limits::GRACE_S;
use crate::node::clock::Clock;
use crate::rows::{RowKey, Rows, Table};
use crate::wire::{Refill, Witness};
use crate::{Head, PeerKey, Result, Role, Time};

/// A question stores the clock if it has moved on this far, so that a reboot loses little.
const STORE_EVERY_S: u64 = 3600;

#[derive(Serialize, Deserialize)]
struct Progress {
    since: Clock,
    clock: Clock,
    /// The members that have had nothing more to give.
    members: Vec<PeerKey>,
}

impl Progress {
    fn stage(&self, journal: &Journal) -> Refill {
        let seats = || journal.epoch.seats().filter(|it| self.members.contains(&it.1.phone()));
        let count = |role| seats().filter(|it| it.0 == role).count();
        if count(Role::Guardian) >= journal.epoch.quorum() {
            Refill::Over
        } else if count(Role::Device) == journal.epoch.devices.len() {
            Refill::HasAllDevices
        } else {
            Refill::Begun
        }
    }
}

pub(super) fn stage(journal: &Journal, rows: &mut Rows, now: Time) -> Result<Refill> {
    Ok(progress(rows, now)?.map_or(Refill::Over, |it| it.stage(journal)))
}

/// Whether the mailbox lacks any of these acknowledged `heads`, and does not know. One that has let
/// facts go names exactly those.
pub(super) fn has_missed(journal: &Journal, rows: &mut Rows, heads: &[Head]) -> Result<bool> {
    Ok(journal.still_forgotten(rows)?.is_empty() && !journal.not_held(rows, heads)?.is_empty())
}

/// One that is under way starts again: the mailbox may have been down since its witnesses spoke.
pub(super) fn begin(rows: &mut Rows, now: Time) -> Result<()> {
    let clock = Clock::start(now);
    rows.put(&row(), &Progress { since: clock, clock, members: Vec::new() })
}

/// Notes that `member` has nothing more to give. Returns the stage, if that has changed it.
pub(super) fn note_filled(
    (journal, rows): (&Journal, &mut Rows),
    member: PeerKey,
    witness: Witness,
    now: Time,
) -> Result<Option<Refill>> {
    let Some(mut progress) = progress(rows, now)? else { return Ok(Some(Refill::Over)) };
    let before = progress.stage(journal);
    let seated = journal.epoch.seats().map(|(_, seat)| seat.phone());
    progress.members = seated.filter(|it| *it == member || progress.members.contains(it)).collect();
    match progress.stage(journal) {
        stage if stage != Refill::Over && witness == Witness::Member => {
            rows.put(&row(), &progress).map(|()| (stage != before).then_some(stage))
        }
        _ => rows.delete(&row()).map(|()| Some(Refill::Over)),
    }
}

/// It gives up after 30 days of steady time, or a ward with no quorum left would fail its guardians'
/// wakes for good.
fn progress(rows: &mut Rows, now: Time) -> Result<Option<Progress>> {
    let Some(mut progress) = rows.get::<Progress>(&row())? else { return Ok(None) };
    let clock = progress.clock.at(now);
    if clock.seconds_since(progress.since) > GRACE_S {
        return rows.delete(&row()).map(|()| None);
    }
    if clock.seconds_since(progress.clock) >= STORE_EVERY_S {
        progress.clock = clock;
        rows.put(&row(), &progress)?;
    }
    Ok(Some(progress))
}

fn row() -> RowKey {
    RowKey::new(0, Table::Forgotten).bytes(b"refill")
}
