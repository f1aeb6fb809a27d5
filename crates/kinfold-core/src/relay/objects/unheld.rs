//! Setting aside the pending facts whose bodies are lost with an object, and on their author too.
//!
//! A mailbox that went on naming them would fail every wake for good. It drops nothing: they wait in its
//! tail, until the object reads again or a member has a copy after all.

use std::collections::BTreeSet;

use super::ObjectName;
use crate::journal::{Away, Cut, Journal, Place, Usage};
use crate::relay::forgetting;
use crate::rows::{RowKey, Rows, Table};
use crate::wire::Stretch;
use crate::{Head, LogId, PeerKey, Result};

/// The runs that stay in the tail, each by its last fact and one of its lost bodies.
type Aside = Vec<(Head, Away)>;

/// Where a body begins: its object, and the offset there.
pub(in crate::relay) type Spot = (ObjectName, u32);

/// The logs with `wanted` facts that no guardian vouches for and `member` lacks, if their author is
/// that member or has been replaced.
pub(super) fn logs(
    (journal, rows): (&Journal, &mut Rows),
    wanted: &[Stretch],
    (member, held): (PeerKey, &Cut),
) -> Result<Vec<LogId>> {
    let (vouched, mut logs) = (vouched(journal, rows)?, Vec::new());
    let device = journal.epoch.devices.iter().find(|it| it.seat.phone() == member);
    for Stretch { last, .. } in wanted {
        if (journal.has_base_for(last.log.seat)
            || device.is_some_and(|it| it.number == last.log.seat))
            && journal.find(rows, last)?.is_some_and(|it| !held.has(it) && !vouched.has(it))
        {
            logs.push(last.log);
        }
    }
    Ok(logs)
}

/// In each branch of `logs`: an object's first fact that no guardian vouches for, and the position after its last.
pub(super) fn spans(
    (journal, rows): (&Journal, &mut Rows),
    usage: &Usage,
    logs: &BTreeSet<LogId>,
) -> Result<Vec<(Place, u64)>> {
    let vouched = vouched(journal, rows)?;
    let spans = usage.spans.iter().filter_map(|(&branch, span)| {
        let seq = span.start.max(vouched.get(branch) + 1);
        (seq < span.end && logs.contains(&journal.root.branches[branch].tip.log))
            .then_some((Place { branch, seq }, span.end))
    });
    Ok(spans.collect())
}

/// Sets aside those of them whose bodies are lost. Returns the first such body, if there is any.
pub(super) fn set_aside(
    (journal, rows): (&mut Journal, &mut Rows),
    (object, is_lost): (ObjectName, impl Fn(&Away) -> bool),
    logs: &BTreeSet<LogId>,
    wall_s: u64,
) -> Result<Option<Spot>> {
    let usage = journal.objects(rows)?.remove(&object).unwrap_or_default();
    let mut unsound = Vec::new();
    for span in spans((journal, rows), &usage, logs)? {
        unsound.extend(journal.first_unsound(rows, span, &is_lost)?);
    }
    let Some(at) = unsound.iter().map(|(_, body)| body.at).min() else { return Ok(None) };
    unsound.extend(aside(rows)?);
    rows.put(&row(), &unsound)?;
    forgetting::start_again(journal, rows, wall_s)?;
    forgetting::take_back_tail(journal, rows).map(|_| Some((object, at)))
}

/// The same for the bodies from the first that a twin has found lost. This relay keeps any that it has elsewhere.
/// Says whether there were any.
pub(in crate::relay) fn set_aside_from(
    (journal, rows): (&mut Journal, &mut Rows),
    (object, at): Spot,
    wall_s: u64,
) -> Result<bool> {
    let logs = journal.branches().map(|(_, branch)| branch.tip.log).collect();
    let is_lost = |it: &Away| it.object == object && it.at >= at;
    set_aside((journal, rows), (object, is_lost), &logs, wall_s).map(|first| first.is_some())
}

/// Takes back those that are among such `bytes` again. Says whether the mailbox has changed.
pub(super) fn take_back(
    (journal, rows): (&mut Journal, &mut Rows),
    (object, bytes): (ObjectName, &[u8]),
    has_room: &dyn Fn() -> bool,
) -> Result<bool> {
    let is_back = |body: &Away| body.object == object && body.find_in(bytes, 0).is_some();
    let is_any = retain(rows, |(_, body)| !is_back(body))? | journal.trust_scraps(rows, is_back)?;
    Ok(is_any && forgetting::take_back_tail_while(journal, rows, has_room)?)
}

/// The objects for which any run is set aside, or a scrap waits.
pub(super) fn awaited(journal: &Journal, rows: &mut Rows) -> Result<BTreeSet<ObjectName>> {
    let of_scraps = journal.objects_of_scraps(rows)?;
    Ok(aside(rows)?.iter().map(|(_, body)| body.object).chain(of_scraps).collect())
}

/// The last facts of the runs that are set aside, and that no member has given again.
pub(in crate::relay) fn still_aside(journal: &Journal, rows: &mut Rows) -> Result<Vec<Head>> {
    let heads = Vec::from_iter(aside(rows)?.iter().map(|(head, _)| *head));
    let heads = journal.not_held(rows, &heads)?;
    retain(rows, |(head, _)| heads.contains(head)).map(|_| heads)
}

/// Call it when the tail goes.
pub(in crate::relay) fn forget_aside(rows: &mut Rows) -> Result<()> {
    retain(rows, |_| false).map(drop)
}

fn aside(rows: &mut Rows) -> Result<Aside> {
    Ok(rows.get(&row())?.unwrap_or_default())
}

/// Says whether any has gone.
fn retain(rows: &mut Rows, stays: impl Fn(&(Head, Away)) -> bool) -> Result<bool> {
    let (kept, gone): (Aside, Aside) = aside(rows)?.into_iter().partition(stays);
    if gone.is_empty() {
        return Ok(false);
    }
    if kept.is_empty() { rows.delete(&row()) } else { rows.put(&row(), &kept) }.map(|()| true)
}

fn row() -> RowKey {
    RowKey::new(0, Table::LostBodies).number(1)
}

fn vouched(journal: &Journal, rows: &mut Rows) -> Result<Cut> {
    let mut vouched = forgetting::held_by_a_quorum(journal, rows)?;
    let is_live = |place: &Place| !journal.has_base_for(journal.seat_at(*place));
    for (seat, cover) in journal.epoch.circle.guardians.iter().zip(&journal.root.covers) {
        // One that has lost its copy or its seat may never bring them.
        if journal.needs_of(rows, seat.key)?.is_none() && !journal.has_failed(rows, seat.key)? {
            vouched.extend(cover.places().filter(is_live));
        }
    }
    // The device that has signed a base holds all that the base adopts.
    vouched.extend(journal.whole_cut().places().filter(|tip| journal.is_retired(*tip)));
    Ok(vouched)
}
