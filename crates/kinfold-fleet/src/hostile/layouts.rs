//! What a trial adds if its relays form cells: an operator who moves the journal and replaces relays amid all faults.
//!
//! The cluster audits each frame. The checker here: the last command ends, a move is refused only for want of room,
//! and the former cell keeps nothing.

use std::collections::BTreeSet;

use anyhow::{Context, Result, ensure};
use kinfold_core::Cell;
use kinfold_core::cluster::{HostId, MILLISECOND_US};
use kinfold_core::layout::{Goal, Partition};

use super::Kind;
use super::dice::Dice;
use super::plan::Plan;
use super::storm::Move;
use super::trial::Trial;
use crate::sim::SECOND_US;

/// With no fault, a command has ended after this many seconds.
const END_S: u64 = 300;

/// The checkers of buckets take each relay to stay, with all its objects.
pub(super) fn adapt(plan: &mut Plan, kind: Kind, dice: &mut Dice) {
    let is_likely = plan.cells > Some(1) || dice.percent(30);
    if is_likely && kind != Kind::Buckets {
        plan.moves.extend(vec![Move::Layout; 1 + plan.moves.len() / dice.pick(&[6, 12, 24])]);
    }
}

pub(super) fn strike(trial: &mut Trial<'_>) -> Result<()> {
    let relays = Vec::from_iter(trial.plan.relay_hosts());
    let relay = trial.dice.pick(&relays);
    let layout = trial.world.layout().context("the relays form no cells")?;
    let (cells, holder) = (Vec::from_iter(layout.cells()), layout.cell_of(&trial.journal.0));
    let (kind, goal) = match (unfinished_staffing(trial), trial.dice.within(0..=9)) {
        // The new relays get their folders only from that very command.
        (Some(goal), _) => ("command_again", Some(goal)),
        (_, 0) => ("command_killed", None),
        (_, choice @ 1..=7) if cells.len() > 1 => {
            let to = cells.iter().find(|cell| (**cell == holder) == (choice == 1));
            let partitions = [Partition::of(&trial.journal.0)].into();
            ("partition_moves", to.map(|to| Goal::Move(partitions, *to)))
        }
        (_, 1..=8) => ("relay_replaced", replacing(trial, &[relay], BTreeSet::new())),
        _ => {
            let kept = trial.world.peers[relay].site;
            let lost = relays.iter().copied().filter(|it| trial.world.peers[*it].site != kept);
            let lost = Vec::from_iter(lost);
            lost.iter().for_each(|relay| trial.world.lose_relay(*relay));
            ("two_sites_lost", replacing(trial, &lost, cells.into_iter().collect()))
        }
    };
    trial.record(kind, relay, format_args!("{goal:?}"));
    trial.world.command(goal.clone());
    trial.goal = goal;
    // A command takes a few tenths of a second, so other faults would seldom meet one.
    for _ in 0..trial.dice.within(0..=2) {
        let ms = trial.dice.within(0..=300);
        trial.run_for(ms * MILLISECOND_US, 0)?;
        super::cells::strike(trial);
    }
    Ok(())
}

/// Call it once all faults have ended.
pub(super) fn finish(trial: &mut Trial<'_>) -> Result<()> {
    if !trial.plan.moves.contains(&Move::Layout) {
        return Ok(());
    }
    // This one finishes or withdraws any move, and begins none.
    let last = Goal::Move(BTreeSet::new(), 0);
    for goal in trial.goal.take().into_iter().chain([last]) {
        if !matches!(goal, Goal::Staff(_)) {
            trial.world.command(Some(goal.clone()));
        }
        for second in 0.. {
            if trial.world.command_outcome() == Some(&Ok(())) {
                break;
            }
            if !trial.world.is_commanding() {
                let is_for_room = matches!(
                    trial.world.command_outcome(),
                    Some(Err(why)) if why.to_string().contains("has no room")
                );
                if is_for_room && !fits_in_one_cell(trial) {
                    trial.count("move_refused", 1);
                    break;
                }
                // A relay may have stopped its copy while the faults lasted.
                trial.world.command(Some(goal.clone()));
            }
            let outcome = trial.world.command_outcome();
            ensure!(second < END_S, "a command does not end: {outcome:?} {}", describe(trial));
            trial.run_for(SECOND_US, 0)?;
        }
    }
    trial.run_for(10 * SECOND_US, 0)?;
    for relay in trial.plan.relay_hosts() {
        let Some(mailboxes) = trial.world.peers[relay].relay.as_ref().map(|it| it.mailboxes())
        else {
            continue;
        };
        let next = |id| mailboxes.next_journal(id).ok().flatten();
        let foreign = std::iter::successors(next(None), |id| next(Some(*id)))
            .find(|id| mailboxes.is_foreign(*id));
        ensure!(foreign.is_none(), "{} keeps a mailbox of another cell", trial.name(relay));
    }
    Ok(())
}

/// Whether no cell may refuse a move. A copy can bring a statement twice, and must have room for both.
fn fits_in_one_cell(trial: &Trial<'_>) -> bool {
    let held_bytes = |cell| {
        let is_in = |id: &HostId| {
            trial.world.peers[*id].membership.as_ref().is_some_and(|it| it.cell == cell)
        };
        let relays = trial.plan.relay_hosts().filter(is_in);
        relays.filter_map(|id| Some(trial.world.counters(id)?.held_bytes)).max().unwrap_or(0)
    };
    let Some(layout) = trial.world.layout() else { return true };
    let moved_bytes = held_bytes(layout.cell_of(&trial.journal.0));
    layout.cells().into_iter().map(held_bytes).sum::<u64>() + moved_bytes
        <= trial.plan.relay_limits().total_bytes_max
}

fn describe(trial: &Trial<'_>) -> String {
    let describe = |id: HostId| {
        let host = &trial.world.peers[id];
        let layout = host.post.as_ref().map(|(it, _)| (it.number(), it.moving()));
        let figures =
            host.relay.as_ref().map(|it| it.mailboxes().cell_figures(trial.world.time(id)));
        format!("\n{}: {layout:?} {figures:?}", trial.name(id))
    };
    trial.plan.relay_hosts().map(describe).collect()
}

fn unfinished_staffing(trial: &Trial<'_>) -> Option<Goal> {
    let is_done = trial.world.command_outcome() == Some(&Ok(()));
    trial.goal.clone().filter(|goal| matches!(goal, Goal::Staff(_)) && !is_done)
}

fn replacing(trial: &mut Trial<'_>, relays: &[HostId], lost: BTreeSet<Cell>) -> Option<Goal> {
    relays.iter().for_each(|relay| trial.note_lost_disk(*relay));
    let with_cell = |id: &HostId| (*id, trial.cell_of(*id));
    trial.world.staffing(&Vec::from_iter(relays.iter().map(with_cell)), lost).map(Goal::Staff)
}
