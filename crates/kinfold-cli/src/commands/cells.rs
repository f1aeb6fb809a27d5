//! `service`, for a service of cells.

use std::path::Path;

use itertools::Itertools;
use kinfold::cells::{Description, Operator, RelayReport, RelayStatus, SETTINGS};
use kinfold::layout::Layout;
use serde_json::json;

use crate::failure::{About, Kind, Result};
use crate::output::{Report, counted};

pub fn init(path: &Path) -> Result<Report> {
    if !Description::is_in(path)? {
        let why = "these are a relay's settings, and `init` takes the service's description";
        return Err(Kind::Invalid.because(why)).at(path);
    }
    let folder = path.parent().filter(|it| it != &"").unwrap_or(".".as_ref());
    let layout = Description::load(path)?.init(folder).at(path)?;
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
        .hint(format!("Each relay has a folder of its name in {}.", folder.display()))
        .hint(format!(
            "Move it to that machine, and run `kinfold relay --config {SETTINGS}` in it."
        )))
}

pub async fn status(operator: &Operator) -> Report {
    let (layout, relays) = (operator.layout(), operator.status().await);
    let mut report = Report::new(json!({ "layout": layout.number(), "relays": relays }));
    for cell in layout.cells().into_iter().map(Some).chain([None]) {
        let own = Vec::from_iter(relays.iter().filter(|relay| relay.cell == cell));
        report = match cell {
            Some(cell) => {
                let partitions = counted(layout.partitions_of(cell).count(), "partition");
                report.line(format!("Cell {cell}, with {partitions}, {}", verdict(&own)))
            }
            None if own.is_empty() => report,
            None => report.line("Relays that only forward:"),
        };
        report = report.lines(own.iter().flat_map(|relay| relay_lines(relay, layout)));
    }
    report
}

/// A cell confirms while any two of its relays work together.
fn verdict(relays: &[&RelayReport]) -> &'static str {
    let twins = relays.iter().flat_map(|relay| &relay.status).flat_map(|status| &status.twins);
    match twins.filter(|twin| twin.fault.is_none()).count() {
        6 => "is whole:",
        0 => "confirms nothing, as far as its relays answer:",
        _ => "confirms, but is not whole:",
    }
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
    lines.extend(status.unhealthy.iter().map(|why| format!("    It is not healthy: {why}")));
    for twin in &status.twins {
        let (name, seconds) = (&twin.name, twin.fault_s);
        lines.extend(
            twin.fault.iter().map(|why| format!("    Without {name} for {seconds} s: {why}")),
        );
    }
    lines
}
