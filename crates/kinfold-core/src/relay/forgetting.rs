//! Forgetting the facts that every member holds, and starting again for a member that lacks them after all.

#[cfg(test)]
mod tests;

use super::{members, objects};
use crate::journal::{Annex, Cut, Journal, Member, Place, STEP_BYTES, Work};
use crate::limits::{HEADS_MAX, TAILS_MAX, UNPROVEN_HEADS_MAX};
use crate::rows::{RowKey, Rows, Table};
use crate::statement::Section;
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
    floor.places().try_for_each(|floor| journal.forget_up_to(rows, floor))
}

/// Drops the facts that wait for a refill, and says whether there were any.
pub(super) fn drop_tail(journal: &mut Journal, rows: &mut Rows) -> Result<bool> {
    let tails = journal.tails();
    objects::forget_aside(rows)?;
    drop_tails_before(journal, rows, tails.end).map(|()| !tails.is_empty())
}

/// The same for want of room. Those that wait for a lost object give way only to a refill.
pub(super) fn drop_tail_for_room(journal: &mut Journal, rows: &mut Rows) -> Result<bool> {
    let stays = !objects::still_aside(journal, rows)?.is_empty()
        && still_forgotten(journal, rows)?.is_empty();
    Ok(!stays && drop_tail(journal, rows)?)
}

/// Moves the runs of `tail` into the next one, as further branches. One step's worth takes room twice.
fn join_next_tail(journal: &mut Journal, rows: &mut Rows, tail: u64) -> Result<()> {
    let (taken, mut step_bytes) = (Journal::branches_under(rows, tail + 1)?, 0);
    let free = (0..).map(|branch| RowKey::new(tail + 1, Table::Segment).index(branch));
    let free = free.filter(|branch| taken.iter().all(|(start, _)| start != branch));
    for ((from, to), branch) in Journal::branches_under(rows, tail)?.into_iter().zip(free) {
        while let Some((key, row)) = rows.first_bytes(&from, &to)? {
            rows.put_bytes(&branch.join(key.after(&from)), &row)?;
            rows.take_growth(tail + 1);
            rows.delete_range(&key, &key.clone().next())?;
            step_bytes += row.len() as u64;
            if step_bytes >= STEP_BYTES {
                journal.commit_step(rows)?;
                step_bytes = 0;
            }
        }
    }
    Ok(())
}

fn drop_tails_before(journal: &mut Journal, rows: &mut Rows, first: u64) -> Result<()> {
    for tail in journal.tails().start..first {
        rows.drop_journal(tail)?;
        journal.root.annex.tail = (first < journal.root.number).then_some(first);
        journal.dirty = true;
    }
    Ok(())
}

/// The first tail in which any facts wait, or anything that follows a lost commit. Or else the journal's own prefix.
fn first_waiting(journal: &Journal, rows: &mut Rows) -> Result<u64> {
    let (chain, later) = (journal.root.chain, Section::of(journal.root.chain).0);
    let firsts = [(Table::Segment, 0), (Table::Beginning, chain), (Table::Statement, later)];
    for tail in journal.tails() {
        for (table, first) in firsts.map(|(table, first)| (RowKey::new(tail, table), first)) {
            if rows.first_bytes(&table.clone().number(first), &table.end())?.is_some() {
                return Ok(tail);
            }
        }
    }
    Ok(journal.root.number)
}

/// Becomes a mailbox that has the commits and the open agreement, but no facts, so that members
/// refill it as they would a wiped one.
pub(super) fn start_again(journal: &mut Journal, rows: &mut Rows, wall_s: u64) -> Result<()> {
    // The acknowledged facts in the tail are out of reach too, until the others are back.
    let mut safe = journal.root.settled.clone();
    safe.join(&journal.root.pruned);
    // What is held need not lead to what an earlier refill has yet to bring back, since logs fork.
    let mut forgotten = still_let_go(journal, rows)?;
    forgotten.extend(journal.heads(rows, &safe)?);
    forgotten.truncate(HEADS_MAX);
    rows.put(&RowKey::new(0, Table::Forgotten), &forgotten)?;
    // An earlier tail may have the only copy of a pending save. Members give its statements again.
    make_room_for_tail(journal, rows)?;
    if let Some(statements) = journal.tails().last().map(|it| RowKey::new(it, Table::Statement)) {
        rows.delete_range(&statements, &statements.clone().end())?;
    }
    let Annex { members, asked_s, tail } = &journal.root.annex;
    let unheard = |it: &Member| members::unheard(it.phone, wall_s, it.seen_s);
    let annex = Annex {
        members: members.iter().map(unheard).collect(),
        asked_s: *asked_s,
        tail: tail.or(Some(journal.root.number)),
    };
    *journal = journal.without_facts(rows)?;
    journal.root.annex = annex;
    Ok(())
}

/// Drops the first tails while nothing waits in them, and joins the next ones while they are too many.
pub(super) fn make_room_for_tail(journal: &mut Journal, rows: &mut Rows) -> Result<()> {
    let mut first = first_waiting(journal, rows)?;
    while first + TAILS_MAX <= journal.root.number {
        join_next_tail(journal, rows, first)?;
        first += 1;
    }
    drop_tails_before(journal, rows, first)
}

/// Notes a guardian's word that these `heads` are settled. The receipts that show it may not fit.
pub(super) fn note_settled(rows: &mut Rows, heads: &[Head]) -> Result<()> {
    SETTLED.raise(rows, heads.iter().map(|head| (head.log, head.seq)))
}

/// After starting again: the heads of the acknowledged facts that have yet to come back.
pub(super) fn still_forgotten(journal: &Journal, rows: &mut Rows) -> Result<Vec<Head>> {
    let mut heads = still_let_go(journal, rows)?;
    if !heads.is_empty() {
        heads.extend(unproven(rows)?);
        heads.truncate(HEADS_MAX);
    }
    Ok(heads)
}

/// Those of them that the mailbox has held itself.
fn still_let_go(journal: &Journal, rows: &mut Rows) -> Result<Vec<Head>> {
    let row = RowKey::new(0, Table::Forgotten);
    let Some(heads) = rows.get::<Vec<Head>>(&row)? else { return Ok(Vec::new()) };
    let heads = journal.still_needed(rows, &heads)?;
    if heads.is_empty() {
        rows.delete(&row)?;
    }
    Ok(heads)
}

/// The acknowledged heads that phones have named, below forgotten ones. Only the refill shows whether they are forks.
fn unproven(rows: &mut Rows) -> Result<Vec<Head>> {
    Ok(rows.get(&unproven_row())?.unwrap_or_default())
}

fn unproven_row() -> RowKey {
    RowKey::new(0, Table::Forgotten).number(1)
}

/// Whether the mailbox has missed any of these acknowledged `heads`, or of the unproven ones.
/// Those of which it cannot tell are unproven from now on.
pub(super) fn has_missed(journal: &Journal, rows: &mut Rows, heads: &[Head]) -> Result<bool> {
    let before = unproven(rows)?;
    if before.is_empty() && heads.is_empty() {
        return Ok(false);
    }
    let (let_go, mut left, mut has_missed) = (still_let_go(journal, rows)?, Vec::new(), false);
    for head in journal.not_held(rows, &[&before, heads].concat())? {
        if let_go.contains(&head) || left.contains(&head) {
            continue;
        }
        let may_return = journal.highest(head.log) < head.seq
            && let_go.iter().any(|it| it.log == head.log && it.seq > head.seq);
        if may_return && left.len() < UNPROVEN_HEADS_MAX.min(HEADS_MAX - let_go.len()) {
            left.push(head);
        } else {
            has_missed = true;
        }
    }
    match left.is_empty() {
        _ if left == before => {}
        true => rows.delete(&unproven_row())?,
        false => rows.put(&unproven_row(), &left)?,
    }
    Ok(has_missed)
}

/// Takes back as much of the tails as follows from what is held. Says whether that was anything.
/// The rest stays for as long as there is room, since a member may yet bring what it follows from.
pub(super) fn take_back_tail(journal: &mut Journal, rows: &mut Rows) -> Result<bool> {
    take_back_tail_while(journal, rows, &|| true)
}

/// The same for as long as the disk `has_room` for another step, which writes its rows anew.
pub(super) fn take_back_tail_while(
    journal: &mut Journal,
    rows: &mut Rows,
    has_room: &dyn Fn() -> bool,
) -> Result<bool> {
    let last = journal.tails().last().filter(|_| journal.root.chain > 0);
    let (Some(last), before) = (last, journal.digest()) else {
        return Ok(false);
    };
    let mut count = None;
    while count.replace(journal.fact_count()) != count {
        let aside = objects::still_aside(journal, rows)?;
        for tail in journal.tails().rev() {
            if !take_back_runs((journal, rows), tail, &aside, has_room)? {
                return Ok(journal.digest() != before);
            }
        }
    }
    journal.drop_useless_scraps(rows)?;
    let is_empty = first_waiting(journal, rows)? > last;
    if is_empty || still_forgotten(journal, rows)?.is_empty() {
        for tail in journal.tails() {
            journal.take_statements(rows, tail, true, &mut { Work::UNLIMITED })?;
        }
        journal.news.clear();
    }
    if is_empty {
        drop_tail(journal, rows)?;
    }
    Ok(journal.digest() != before)
}

/// Says whether there was room for all.
fn take_back_runs(
    (journal, rows): (&mut Journal, &mut Rows),
    tail: u64,
    aside: &[Head],
    has_room: &dyn Fn() -> bool,
) -> Result<bool> {
    while has_room() {
        let mut work = Work { bytes: STEP_BYTES, ..Work::UNLIMITED };
        journal.take_runs_before(rows, tail, aside, &mut work)?;
        journal.news.clear();
        if work.is_left() {
            return Ok(true);
        }
        journal.commit_step(rows)?;
    }
    Ok(false)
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
        if !journal.is_revoked(seat.key) && !journal.report_stands(rows, seat.key)? {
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
