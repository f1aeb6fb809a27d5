//! Which chunks cross a metered link.
//!
//! A large value waits only while nothing else waits for it. Two things can. A small fact is stored
//! only with its ancestors (R1), and a base, or a write that replaces a large value, has chunks
//! among them. And a guardian closes an epoch only when it holds what the closings before it name
//! (R10), which a device needs for its base too (R11). So a metered phone also gives what a recovery
//! has to restore, and what a guardian has lost once the others cannot do without it (R14), or a newcomer needs.

use super::{Positions, first_pending, newcomer_phones};
use crate::journal::{Cut, Gone, Journal, Place};
use crate::rows::{Rows, Table};
use crate::statement::{Kind, Section, Statement};
use crate::wire::Chunks;
use crate::{Head, Lane, LogId, Result};

const NEEDED: Positions = Positions(Table::NeededChunks);

/// How a sender stands to the chunks that it is asked for. Each gives more than the one before.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
pub(crate) enum Sender {
    /// Its link is metered, and saves and votes can go through another mailbox.
    Spared,
    /// Its link is metered, and they have no other way.
    Metered,
    /// The same, and a small save has been pending for a day.
    Overdue,
    Unmetered,
}

/// The chunks for a peer that holds `theirs` and has `asked` for these, or `None` for all.
pub(crate) fn chunks_to_send(
    journal: &Journal,
    rows: &mut Rows,
    theirs: &Cut,
    asked: Chunks,
    sender: Sender,
) -> Result<Option<Cut>> {
    match asked {
        Chunks::None | Chunks::OnlyCommits => return Ok(Some(Cut::default())),
        Chunks::All if sender == Sender::Unmetered => return Ok(None),
        Chunks::All | Chunks::Ancestors | Chunks::Closed => {}
    }
    let is_awaited = asked == Chunks::All && owes_copy(journal, rows, sender)?;
    let mut heads: Vec<Head> = journal.tips();
    heads.retain(|tip| tip.log.lane == Lane::Main);
    if let Some(closed) =
        journal.epoch.number.checked_sub(1).filter(|_| asked == Chunks::Closed || is_awaited)
    {
        let closings = journal.statements(rows, Section::of(closed), Kind::Closing)?;
        heads.extend(closings.iter().filter_map(Statement::closing).flat_map(|c| &c.heads));
    }
    let mut needed = journal.find_held(rows, &heads)?.ancestors;
    // A mailbox notes a member's question before it answers.
    if journal.root.annex.asked_s.is_some() {
        // It may have room for only a part of the journal, without the facts that show the need.
        let lacking = journal.not_held(rows, &heads)?;
        needed.join(&journal.up_to(lacking.iter().map(|head| (head.log, head.seq))));
        needed.join(&soon_needed(journal, rows)?);
    }
    is_awaited.then(|| needed.join(&journal.root.settled));
    // A quorum holds what is settled, so a metered phone fills a mailbox only for a pending fact.
    let is_due = asked != Chunks::All
        || is_awaited
        || needed.places().any(|place| {
            let LogId { seat, lane, .. } = journal.root.branches[place.branch].tip.log;
            (lane == Lane::Bulk || (sender > Sender::Spared && !journal.has_base_for(seat)))
                && !theirs.has(place)
                && !journal.root.settled.has(place)
        });
    Ok(Some(if is_due { needed } else { Cut::default() }))
}

/// Whether `sender` gives all settled chunks. A metered one does so only for a phone that others wait for.
pub(crate) fn owes_copy(journal: &Journal, rows: &mut Rows, sender: Sender) -> Result<bool> {
    if sender == Sender::Unmetered || is_recovering(journal, rows)? {
        return Ok(true);
    }
    Ok(lacks_a_copy(journal, rows)? && is_held_up(journal, rows, sender)?)
}

/// The same for the bodies that a mailbox has found lost. It finds that when some member asks for them.
pub(crate) fn owes_lost_bodies(journal: &Journal, rows: &mut Rows, sender: Sender) -> Result<bool> {
    Ok(owes_copy(journal, rows, sender)? || is_held_up(journal, rows, sender)?)
}

/// Whether a guardian has lost its copy, or a guardian change waits for a newcomer's.
pub(crate) fn lacks_a_copy(journal: &Journal, rows: &mut Rows) -> Result<bool> {
    Ok(awaits_newcomer(journal, rows)? || journal.has_guardian_behind(rows)?)
}

/// Whether a change with newcomers has its approvals, and lacks only the word that its guardians are ready.
fn awaits_newcomer(journal: &Journal, rows: &mut Rows) -> Result<bool> {
    let poll = journal.poll(rows)?;
    Ok(poll.proposals.iter().any(|(id, proposal)| {
        let mut failed = poll.failed.iter().filter(|(of, _)| of == id);
        !newcomer_phones(&journal.epoch, proposal).is_empty()
            && failed.all(|(_, seat)| journal.epoch.seat(*seat).is_some())
            && poll.support(*id).is_enough(journal.epoch.quorum())
            && !poll.eligible(journal).contains(id)
    }))
}

/// Whether an agreement or an overdue small save may wait for a guardian that lacks chunks.
fn is_held_up(journal: &Journal, rows: &mut Rows, sender: Sender) -> Result<bool> {
    Ok(sender > Sender::Spared
        && ((sender == Sender::Overdue && !first_pending(journal).is_empty())
            || journal.based() < journal.epoch.removal
            || journal.poll(rows)?.is_open()))
}

/// Whether a guardian has approved a recovery, or the phone that has won one has yet to sign its base.
pub(crate) fn is_recovering(journal: &Journal, rows: &mut Rows) -> Result<bool> {
    let epoch = &journal.epoch;
    Ok(epoch.generation > epoch.dealt.max(journal.based())
        || journal.poll(rows)?.approvers.iter().any(|(id, _)| id.recovery))
}

/// The branches that a peer which holds `theirs`, and is sent only these `chunks`, will not fetch to
/// their ends: those of other chunks, and of the small facts that follow from them.
pub(crate) fn unwanted(journal: &Journal, theirs: &Cut, chunks: &Cut) -> Cut {
    let is_left_out = |place: Place| {
        journal.root.branches[place.branch].tip.log.lane == Lane::Bulk
            && !theirs.has(place)
            && !chunks.has(place)
    };
    let mut unwanted = Cut::default();
    for (tip, branch) in journal.branches() {
        let is_unwanted = match branch.tip.log.lane {
            Lane::Bulk => theirs.get(tip.branch) >= chunks.get(tip.branch),
            Lane::Main => branch.lineage.ancestors.places().any(is_left_out),
        };
        is_unwanted.then(|| unwanted.raise(tip));
    }
    unwanted
}

/// Call it before starting again for a metered member that needs `chunks`. The facts that show
/// that need are out of reach until the refill ends, and by then the chunks would be let go again.
pub(crate) fn note_needed(journal: &Journal, rows: &mut Rows, chunks: &Cut) -> Result<()> {
    let positions = chunks.places().map(|it| (journal.root.branches[it.branch].tip.log, it.seq));
    NEEDED.raise(rows, positions.filter(|(log, _)| log.lane == Lane::Bulk))
}

/// The chunks that facts which are not here will make a metered member fetch: those that it has
/// needed before, and those of the devices that left, if their base has yet to come.
fn soon_needed(journal: &Journal, rows: &mut Rows) -> Result<Cut> {
    let (mut needed, gone) = (journal.up_to(NEEDED.get(rows)?), Gone::by(&journal.epoch));
    for (tip, branch) in journal.branches() {
        let LogId { seat, lane, .. } = branch.tip.log;
        if lane == Lane::Bulk && gone.has(seat) && !journal.has_base_for(seat) {
            needed.raise(tip);
        }
    }
    Ok(needed)
}
