//! `service`, for a service of cells.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::time::Instant;

use itertools::Itertools;
use kinfold::cells::{
    CellState, Description, OWN_KEY, Operator, RelayReport, RelayStatus, Restored, SETTINGS,
};
use kinfold::layout::{Goal, Layout, Move, Partition, Stage};
use kinfold::{Cell, CellFigures, Certainty};
use serde_json::json;

use crate::arguments::Globals;
use crate::failure::{About, Kind, Result};
use crate::output::{Report, counted};

pub fn init(path: &Path, lost: &[String], globals: &Globals) -> Result<Report> {
    if !Description::is_in(path)? {
        // Settings that name a database have a refusal of their own.
        kinfold::RelayOptions::load(path)?;
        let why = "this has no `sites`, and `init` takes the service's description, not a relay's settings";
        return Err(Kind::Invalid.because(why)).at(path);
    }
    let folder = path.parent().filter(|it| it != &"").unwrap_or(".".as_ref());
    let description = Description::load(path)?;
    let lost = match lost.iter().any(|it| it == "all") {
        true => description.relays.iter().filter_map(|relay| relay.cell).collect(),
        false => numbers(lost)?,
    };
    let layout = description.init_after_loss(folder, lost, progress(globals)).at(path)?;
    let relays = Vec::from_iter(layout.relays().iter().map(|it| folder.join(&it.name)));
    let json = json!({ "key": layout.service(), "layout": layout.number(), "relays": relays });
    Ok(Report::new(json)
        .line(format!(
            "Layout {} has {} and {}.",
            layout.number(),
            counted(layout.cells().len(), "cell"),
            counted(relays.len(), "relay")
        ))
        .line(format!("Phones know the service by the key {}.", layout.service()))
        .hints(what_to_do_with(&relays)))
}

/// `init` writes a folder again once it has been moved away, and that one must not take the place of the relay's own.
fn what_to_do_with(folders: &[PathBuf]) -> impl Iterator<Item = String> {
    let (whole, moved): (Vec<_>, Vec<_>) = folders.iter().partition(|it| it.join(OWN_KEY).exists());
    let advice = |folders: Vec<&PathBuf>, advice: String| {
        let names = folders.iter().map(|it| it.display()).join(", ");
        (!folders.is_empty()).then(|| format!("{names}: {advice}."))
    };
    let start = format!(
        "move each to its machine unless it is there, and run `kinfold relay --config {SETTINGS}` in it"
    );
    let update = format!(
        "the key and the data are on the relay's machine, so copy only {SETTINGS}, if it has changed"
    );
    [advice(whole, start), advice(moved, update)].into_iter().flatten()
}

/// `service move`.
pub fn to_move(partitions: Vec<RangeInclusive<u16>>, to: &str) -> Result<Goal> {
    let partitions = partitions.into_iter().flatten().map(Partition::try_from);
    let partitions = partitions.collect::<kinfold::Result<_>>()?;
    Ok(Goal::Move(partitions, number(to)?))
}

/// `service balance`.
pub fn to_balance(empty: &[String]) -> Result<Goal> {
    numbers(empty).map(Goal::Balance)
}

pub async fn carry_out(mut operator: Operator, goal: Goal, globals: &Globals) -> Result<Report> {
    operator.follow(&operator.status().await);
    let (before, after) = (operator.layout(), operator.carry_out(goal, progress(globals)).await?);
    let has_moved = |it: &Partition| before.holding(*it).cell != after.holding(*it).cell;
    let moved = Partition::all().filter(has_moved).count();
    let share = |cell| {
        format!("Cell {cell} has {}.", counted(after.partitions_of(cell).count(), "partition"))
    };
    Ok(Report::new(json!({ "moved": moved, "layout": after.number() }))
        .line(format!("Partitions moved: {moved}."))
        .lines(after.cells().into_iter().map(share)))
}

pub async fn backup(operator: &Operator, file: &Path, globals: &Globals) -> Result<Report> {
    let mailboxes = operator.backup(file, progress(globals)).await?.tally.mailboxes;
    let (bytes, count) = (file.metadata()?.len(), counted(mailboxes as usize, "journal"));
    Ok(Report::new(json!({ "bytes": bytes, "mailboxes": mailboxes }))
        .line(format!("Wrote {bytes} bytes to {}, with {count}.", file.display())))
}

pub async fn restore(mut operator: Operator, file: &Path, globals: &Globals) -> Result<Report> {
    let Restored { backup, generation, incomplete } =
        operator.restore(file, progress(globals)).await?;
    let mailboxes = backup.tally.mailboxes;
    if incomplete > 0 {
        return Err(Kind::Refused.because(format!(
            "{incomplete} of the {mailboxes} journals have not come back whole, and the rest are restored. Check that \
             the service has the backup's bucket. Members upload again what stays missing"
        )));
    }
    let json = json!({
        "renewed": true, "generation": generation, "mailboxes": mailboxes, "incomplete": incomplete,
    });
    Ok(Report::new(json)
        .line(format!(
            "Restored {}, under a new generation.",
            counted(mailboxes as usize, "journal")
        ))
        .hint("Phones trust a mailbox again once a quorum of its guardians has woken."))
}

/// Shows at most one line a second, and none twice in a row.
pub fn progress(globals: &Globals) -> impl FnMut(&str) + Send {
    let mut last = None::<(Instant, String)>;
    move |what| {
        if last.as_ref().is_none_or(|(at, said)| at.elapsed().as_secs() > 0 && said != what) {
            last = Some((Instant::now(), what.into()));
            globals.output.hint(what);
        }
    }
}

fn number(cell: &str) -> Result<Cell> {
    cell.parse()
        .map_err(|_| Kind::Invalid.because(format!("a cell has a number, and not {cell:?}")))
}

fn numbers(cells: &[String]) -> Result<BTreeSet<Cell>> {
    cells.iter().map(|cell| number(cell)).collect()
}

pub async fn status(mut operator: Operator) -> Report {
    let relays = operator.present_status().await;
    let layout = operator.layout();
    let state = |cell| (cell, CellState::of(cell, layout, &relays));
    let states = BTreeMap::from_iter(layout.cells().into_iter().map(state));
    let awaited = Vec::from_iter(layout.awaited());
    let mut report = Report::new(json!({
        "layout": layout.number(), "cells": states, "moving": layout.moving(), "relays": relays,
        "awaited": awaited,
    }));
    for cell in layout.cells().into_iter().map(Some).chain([None]) {
        let own = Vec::from_iter(relays.iter().filter(|relay| relay.cell == cell));
        report = match cell {
            Some(cell) => {
                let partitions = counted(layout.partitions_of(cell).count(), "partition");
                let is_full = own.iter().flat_map(|it| &it.status).any(RelayStatus::is_at_limit);
                let state = in_words(states[&cell], is_full);
                report.line(format!("Cell {cell}, with {partitions}, {state}"))
            }
            None if own.is_empty() => report,
            None => report.line("Relays that only forward:"),
        };
        report = report.lines(own.iter().flat_map(|relay| relay_lines(relay, layout)));
    }
    let awaited = (!awaited.is_empty()).then(|| super::service_import::awaited_line(&awaited));
    report.lines(layout.moving().map(move_line)).lines(awaited)
}

fn move_line(moving: &Move) -> String {
    let stage = match moving.stage {
        Stage::Copying => "are being copied",
        Stage::Leaving => "are about to be handed over",
        Stage::HandedOver => "have been handed over",
    };
    format!("Partitions {moving} {stage}. If that command was killed, run it again.")
}

fn in_words(state: CellState, is_full: bool) -> &'static str {
    match state {
        CellState::Whole if is_full => "is whole, but refuses saves for want of room:",
        CellState::Whole => "is whole:",
        CellState::CatchingUp => "confirms, and is catching up:",
        CellState::Reduced => "confirms, but is not whole:",
        CellState::Doubted => {
            "confirms, but wakes fail until guardians fill its mailboxes or all three are back:"
        }
        CellState::Down => "confirms nothing, as far as its relays answer:",
    }
}

/// How far a relay is behind its twins.
fn catching_up_lines(cell: Cell, figures: &CellFigures, layout: &Layout) -> Vec<String> {
    let mut lines = Vec::from_iter(match figures.certainty {
        Certainty::Sure => None,
        Certainty::Unsure => Some("It has not caught up with both twins since it started.".into()),
        _ => Some("Its disk is new, and both twins must fill it.".into()),
    });
    if let count @ 1.. = figures.damaged_mailboxes {
        lines.push(format!("Damaged mailboxes that its twins have yet to refill: {count}."));
    }
    lines.extend(figures.is_short.then(|| "Its disk has no room for more.".into()));
    lines.extend(figures.is_slow.then(|| "Its disk is too slow.".into()));
    let name = |site| layout.relay_of(cell, site).map_or("", |post| &post.name);
    let slow = figures.twins.iter().filter(|it| it.is_slow);
    lines.extend(slow.map(|it| format!("{} confirms later than phones wait.", name(it.site))));
    lines.extend(figures.arrival.map(|arrival| format!("In the move, it {arrival}.")));
    for twin in figures.twins.iter().filter(|twin| twin.partitions_behind > 0) {
        let name = name(twin.site);
        let (behind, pulled) = (twin.partitions_behind as usize, twin.mailboxes_pulled);
        let behind = counted(behind, "partition");
        lines.push(format!("Behind {name} in {behind}. Mailboxes taken so far: {pulled}."));
    }
    lines
}

fn relay_lines(relay: &RelayReport, layout: &Layout) -> Vec<String> {
    let heading = format!("  {} in site {}", relay.name, relay.site);
    let Some(status) = &relay.status else {
        return vec![format!("{heading}: {}", relay.fault.iter().join(""))];
    };
    let RelayStatus { mailboxes, held_bytes, held_bytes_max, phones, .. } = status;
    let percent = *held_bytes as f64 * 100.0 / (*held_bytes_max).max(1) as f64;
    let mut lines = vec![match relay.cell {
        Some(_) => format!("{heading}: mailboxes {mailboxes}, {percent:.0}% full, phones {phones}"),
        None => format!("{heading}: phones {phones}"),
    }];
    if status.layout != layout.digest() {
        let (theirs, own) = (status.layout_number, layout.number());
        lines.push(format!("    Its layout, number {theirs}, is not this one, number {own}."));
    }
    if status.release != env!("CARGO_PKG_VERSION") {
        lines.push(format!("    It runs release {}.", status.release));
    }
    if let Some((cell, figures)) = relay.cell.zip(status.cell.as_ref()) {
        lines.extend(catching_up_lines(cell, figures, layout).iter().map(|it| format!("    {it}")));
    }
    if relay.cell.is_some() && status.is_at_limit() {
        lines.push("    It is at its limit: raise `total_bytes_max`, or add a cell.".into());
    }
    lines.extend(status.unhealthy.iter().map(|why| format!("    It is not healthy: {why}")));
    for twin in &status.twins {
        let (name, seconds) = (&twin.name, twin.fault_s);
        lines.extend(
            twin.fault.iter().map(|why| format!("    Without {name} for {seconds} s: {why}")),
        );
    }
    // A twin that is away has its line already.
    let is_told = |name: &str| status.twins.iter().any(|it| it.name == name && it.fault.is_some());
    let trunks = status.trunks.iter().filter(|it| it.fault.is_some() && !is_told(&it.name));
    let names = trunks.map(|trunk| &trunk.name).join(", ");
    lines.extend((!names.is_empty()).then(|| format!("    It cannot forward to or from {names}.")));
    lines
}
