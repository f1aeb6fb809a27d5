//! Which chunks cross a metered link.
//!
//! A large value waits only while nothing else waits for it. Two things can. A small fact is stored
//! only with its ancestors (R1), and a base, or a write that replaces a large value, has chunks
//! among them. And a guardian closes an epoch only when it holds what the closings before it name
//! (R10), which a device needs for its base too (R11). So a metered phone also gives what a recovery
//! has to restore.

use super::Positions;
use crate::journal::{Cut, Gone, Journal, Place};
use crate::rows::{Rows, Table};
use crate::statement::{Kind, Section, Statement};
use crate::wire::Chunks;
use crate::{Head, Lane, LogId, Result};

const NEEDED: Positions = Positions(Table::NeededChunks);

/// The chunks for a peer that holds `theirs` and has `asked` for these, or `None` for all.
/// `is_metered` is about the sender's own link.
pub(crate) fn chunks_to_send(
    journal: &Journal,
    rows: &mut Rows,
    theirs: &Cut,
    asked: Chunks,
    is_metered: bool,
) -> Result<Option<Cut>> {
    match asked {
        Chunks::None | Chunks::OnlyCommits => return Ok(Some(Cut::default())),
        Chunks::All if !is_metered => return Ok(None),
        Chunks::All | Chunks::Ancestors | Chunks::Closed => {}
    }
    let is_awaited = asked == Chunks::All && is_recovering(journal, rows)?;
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
    // A quorum holds what is settled, so a metered phone need not be the one to fill a mailbox.
    let is_due = asked != Chunks::All
        || is_awaited
        || needed.places().any(|place| {
            journal.root.branches[place.branch].tip.log.lane == Lane::Bulk
                && !theirs.has(place)
                && !journal.root.settled.has(place)
        });
    Ok(Some(if is_due { needed } else { Cut::default() }))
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
