//! Forgetting the facts that every member holds, and starting again for a member that lacks them after all.

use super::members;
use crate::journal::{Annex, Cut, Journal, Kept, Member, Place, STEP_BYTES, Work};
use crate::limits::HEADS_MAX;
use crate::rows::{RowKey, Rows, Table};
use crate::statement::Slot;
use crate::sync::Positions;
use crate::{Head, Result};

const SETTLED: Positions = Positions(Table::SaidSettled);

/// Forgets the facts that are safe with the guardians, and that every member holds. One that has
/// been silent for over `silent_s` does not count.
pub(super) fn forget_held(
    journal: &mut Journal,
    rows: &mut Rows,
    wall_s: u64,
    silent_s: u64,
) -> Result<()> {
    members::list_members(journal, wall_s);
    let (annex, mut floor) = (&journal.root.annex, held_by_a_quorum(journal, rows)?);
    let awake = annex.members.iter().filter(|it| wall_s <= it.seen_s.saturating_add(silent_s));
    awake.for_each(|member| floor.meet(&member.holds));
    if journal.root.pruned.covers(&floor) {
        return Ok(());
    }
    // Once the refill is over, what is still in the tail follows from nothing that members hold.
    if annex.tail.is_some() && still_forgotten(journal, rows)?.is_empty() {
        drop_tail(journal, rows)?;
    }
    floor.places().try_for_each(|floor| journal.forget_up_to(rows, floor))
}

/// Drops the facts that wait for a refill, and says whether there were any.
pub(super) fn drop_tail(journal: &mut Journal, rows: &mut Rows) -> Result<bool> {
    let Some(tail) = journal.root.annex.tail.take() else { return Ok(false) };
    journal.dirty = true;
    rows.drop_journal(tail).map(|()| true)
}

/// Becomes a mailbox that has the commits and the open agreement, but no facts, so that members
/// refill it as they would a wiped one.
pub(super) fn start_again(journal: &mut Journal, rows: &mut Rows, wall_s: u64) -> Result<()> {
    // The acknowledged facts in the tail are out of reach too, until the others are back.
    let mut safe = journal.root.settled.clone();
    safe.join(&journal.root.pruned);
    // What an earlier refill has yet to bring back lies beyond all that is held of its log.
    let mut forgotten = still_forgotten(journal, rows)?;
    for head in journal.heads(rows, &safe)? {
        if forgotten.iter().all(|it| it.log != head.log || it.seq <= head.seq) {
            forgotten.push(head);
        }
    }
    forgotten.truncate(HEADS_MAX);
    rows.put(&RowKey::new(0, Table::Forgotten), &forgotten)?;
    let Annex { members, asked_s, tail } = &journal.root.annex;
    let unheard = |it: &Member| members::unheard(it.phone, wall_s, it.seen_s);
    let annex = Annex {
        members: members.iter().map(unheard).collect(),
        asked_s: *asked_s,
        tail: Some(journal.root.number),
    };
    tail.map_or(Ok(()), |tail| rows.drop_journal(tail))?;
    *journal = journal.without_facts(rows)?;
    journal.root.annex = annex;
    Ok(())
}

/// Notes a guardian's word that these `heads` are settled. The receipts that show it may not fit.
pub(super) fn note_settled(rows: &mut Rows, heads: &[Head]) -> Result<()> {
    SETTLED.raise(rows, heads.iter().map(|head| (head.log, head.seq)))
}

/// After starting again: the heads of the acknowledged facts that have yet to come back.
pub(super) fn still_forgotten(journal: &Journal, rows: &mut Rows) -> Result<Vec<Head>> {
    let row = RowKey::new(0, Table::Forgotten);
    let Some(heads) = rows.get::<Vec<Head>>(&row)? else { return Ok(Vec::new()) };
    let heads = journal.not_held(rows, &heads)?;
    if heads.is_empty() {
        rows.delete(&row)?;
    }
    Ok(heads)
}

/// Takes back as much of the tail as follows from what is held. Says whether that was anything.
pub(super) fn take_back_tail(journal: &mut Journal, rows: &mut Rows) -> Result<bool> {
    let (Some(tail), before) = (journal.root.annex.tail, journal.digest()) else {
        return Ok(false);
    };
    loop {
        let mut work = Work { bytes: STEP_BYTES, ..Work::UNLIMITED };
        journal.take_runs(rows, tail, &mut work)?;
        journal.news.clear();
        if work.is_left() {
            break;
        }
        journal.commit_step(rows)?;
    }
    let segments = RowKey::new(tail, Table::Segment);
    if rows.first_bytes(&segments, &segments.clone().end())?.is_none() {
        journal.replay(rows, tail, || tail + 1, Kept::ALL)?;
        journal.root.annex.tail = None;
    }
    Ok(journal.digest() != before)
}

/// The facts that are settled here or on a guardian, and those that a quorum of guardians have said that they hold, now or before
/// the mailbox started again. Receipts name only the tips, so nothing is settled in a mailbox that
/// has part of a journal.
pub(super) fn held_by_a_quorum(journal: &Journal, rows: &mut Rows) -> Result<Cut> {
    let (mut held, guardians) = (journal.root.settled.clone(), &journal.epoch.circle.guardians);
    let forgotten = rows.get::<Vec<Head>>(&RowKey::new(0, Table::Forgotten))?;
    held.join(&journal.up_to(forgotten.iter().flatten().map(|head| (head.log, head.seq))));
    held.join(&journal.up_to(SETTLED.get(rows)?));
    let mut holds = Vec::new();
    for seat in guardians {
        // Without its seat, a phone can neither give a receipt nor help a recovery.
        if !journal.is_revoked(seat.key)
            && journal.item(rows, Slot::of_lost_seat(seat.key))?.is_none()
        {
            holds.extend(members::holds_of(journal, seat.phone()));
        }
    }
    for (Place { branch, .. }, _) in journal.branches() {
        let mut seqs = Vec::from_iter(holds.iter().map(|holds| holds.get(branch)));
        seqs.sort_unstable();
        let seq = seqs.into_iter().nth_back(journal.epoch.quorum().saturating_sub(1));
        held.raise(Place { branch, seq: seq.unwrap_or(0) });
    }
    Ok(held)
}
