//! The figures of a run as labelled lines, for the terminal and the page alike.

use std::collections::BTreeMap;
use std::fmt;

use itertools::Itertools;

use super::Run;
use super::merge::Kind;
use crate::scale::layout::DEVICES;
use crate::scale::records::{Column, Count, Histogram, Row, Wait};
use crate::scale::scenario::Phase;

/// A guardian should catch up within this time of connecting.
pub const CATCH_UP_TARGET_MS: u64 = 10_000;
const MESSAGES_SHOWN: usize = 20;
/// The most lines that a timeline takes.
const TIMELINE_LINES: usize = 30;

/// A heading and its lines.
pub struct Section {
    /// The phase that it is about, if any.
    pub phase: Option<usize>,
    /// The heading.
    pub title: String,
    /// Labels and values.
    pub lines: Vec<(String, String)>,
}

/// The whole summary.
pub fn sections(run: &Run) -> Vec<Section> {
    let mut sections = vec![overview(run)];
    sections.extend(messages("Violations", &run.violations));
    sections.extend(run.phases.keys().map(|&number| phase(run, number)));
    sections.extend(messages("Calls that failed and were repeated or given up", &run.troubles));
    sections
}

/// A number to about three significant digits, or whole with its thousands set off.
pub fn number(value: f64) -> String {
    if value.fract() != 0.0 && value < 100.0 {
        let places = (2.0 - value.log10().floor()).clamp(0.0, 6.0) as usize;
        return format!("{value:.places$}");
    }
    let digits = format!("{value:.0}").into_bytes();
    let groups: Vec<_> = digits.rchunks(3).rev().map(String::from_utf8_lossy).collect();
    groups.join(",")
}

impl Section {
    fn line(&mut self, label: impl ToString, value: String) {
        self.lines.push((label.to_string().replace('_', " "), value));
    }
}

impl fmt::Display for Section {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "{}", self.title)?;
        self.lines.iter().try_for_each(|(label, value)| {
            writeln!(f, "  {label:22} {}", value.replace(char::is_control, " "))
        })
    }
}

fn overview(run: &Run) -> Section {
    let mut section = Section { phase: None, title: "Fleet".into(), lines: Vec::new() };
    let (scenario, hosts) = (&run.scenario, run.machines - run.servers.len());
    let identities = run.identities();
    let phones = number(identities * DEVICES.len() as f64);
    let restarts: u64 = run.found.values().map(|(_, starts)| starts.saturating_sub(1)).sum();
    let missing = run.machines.saturating_sub(run.found.len());
    section.line(
        "machines",
        format!(
            "{hosts} hosts and {} relays; {} more never started; {missing} left no records; \
             {restarts} restarts",
            run.relays, run.absent
        ),
    );
    if run.cells > 0 {
        section.line("their service", format!("cells: {}, and an S3 server", run.cells));
    }
    for (hardware, &count) in &run.hardware {
        section.line("hardware", format!("{count} with {hardware}"));
    }
    section.line(
        "population",
        format!(
            "{} identities set up, on {phones} phones, {} journals a guardian",
            number(identities),
            scenario.band
        ),
    );
    if scenario.phases.contains(&Phase::Fill {}) && identities > 0.0 {
        let megabytes =
            run.phases.keys().filter(|&&it| scenario.phase(it) == Some(&Phase::Fill {}));
        let megabytes = megabytes.map(|&it| run.count(it, Count::Saved)).max().unwrap_or(0);
        let full = megabytes.checked_div(scenario.full_megabytes.into()).unwrap_or(0) as f64;
        let share = percent(full / identities);
        section.line(
            "with full data",
            format!("{} identities ({share}) of {} MB", number(full), scenario.full_megabytes),
        );
    }
    section
}

fn messages(title: &str, all: &BTreeMap<String, u64>) -> Option<Section> {
    let mut all: Vec<_> = all.iter().collect();
    all.sort_by_key(|&(_, count)| std::cmp::Reverse(count));
    let shown = all.into_iter().take(MESSAGES_SHOWN);
    let lines: Vec<_> =
        shown.map(|(what, count)| (format!("{count} times"), what.clone())).collect();
    (!lines.is_empty()).then(|| Section { phase: None, title: title.into(), lines })
}

fn phase(run: &Run, index: usize) -> Section {
    let ((figures, finished), (start_s, end_s)) = (&run.phases[&index], run.span(index));
    let (seconds, usage) = ((end_s - start_s) as f64, run.usage(index));
    let cut = if figures.cut_short { ", cut short" } else { "" };
    let title = format!(
        "Phase {index}: {}{cut}, {seconds} s, finished by {finished} hosts",
        run.name(index)
    );
    let mut section = Section { phase: Some(index), title, lines: Vec::new() };
    let rate = |column| number(usage.of_hosts(column) / seconds);
    let each = |column, unit: f64| {
        let show =
            |kind| format!("{} {}", number(usage.of(kind, column) / unit), <&str>::from(kind));
        run.kinds().map(show).join(", ")
    };
    let cores = |column| number(usage.of_all(column) / 1000.0 / seconds);
    let cpu_ms = usage.of_all(Column::CpuMs);
    section.line(
        "each second",
        format!(
            "{} facts, {} operations, {} wakes",
            rate(Column::Saves),
            rate(Column::Operations),
            rate(Column::Wakes)
        ),
    );
    section.line(
        "cores",
        format!("{} ({})", cores(Column::CpuMs), each(Column::CpuMs, 1000.0 * seconds)),
    );
    section.line("cores, whole machines", cores(Column::MachineCpuMs));
    let per = match run.scenario.phase(index) {
        None => Some(("identity", run.identities())),
        Some(Phase::Load(_) | Phase::Backlog(_)) => {
            Some(("fact saved", usage.of_hosts(Column::Saves)))
        }
        Some(Phase::Storm(_)) => Some(("fact delivered", usage.of_hosts(Column::Stored))),
        Some(_) => None,
    };
    if let Some((what, count)) = per.filter(|&(_, count)| count > 0.0) {
        let bytes = number(usage.of_all(Column::SentBytes) / count);
        section.line(
            format!("each {what}"),
            format!("{} ms of CPU, {bytes} bytes sent", number(cpu_ms / count)),
        );
    }
    let returned = ("guardian", usage.of_hosts(Column::Returned));
    let units = [returned, ("save", usage.of_hosts(Column::Saves))];
    if let Some((what, count)) = units.into_iter().find(|&(_, count)| count > 0.0) {
        section.line(format!("CPU ms a {what}"), each(Column::CpuMs, count));
        if run.cells > 0 {
            let [rounds, pulls, statements] = [Column::Rounds, Column::Pulls, Column::Statements]
                .map(|column| number(usage.of_all(column) / count));
            section.line(
                format!("cells' work a {what}"),
                format!("{rounds} rounds, {pulls} pulls, {statements} statements"),
            );
        }
    }
    section.line("facts stored", each(Column::Stored, 1.0));
    section.line("MB sent", each(Column::SentBytes, 1e6));
    section.line("busy answers", each(Column::Busy, 1.0));
    section.line("largest process, MiB", each(Column::ResidentKib, 1024.0));
    if run.kinds().contains(&Kind::Bucket) {
        for (server, rows) in &run.servers {
            let within = |row: &&Row| (start_s + 1..=end_s).contains(&row[Column::TimeS as usize]);
            section.line(server, server_usage(&rows.iter().filter(within).collect_vec(), seconds));
        }
    }
    for (&count, &value) in figures.counts.iter().filter(|(_, value)| **value > 0) {
        let due = run.count(index, Count::Due) as f64;
        let share = if count == Count::OnTime {
            format!(" ({})", percent(value as f64 / due))
        } else {
            String::new()
        };
        section.line(count, number(value as f64) + &share);
    }
    for (&wait, histogram) in &figures.waits {
        section.line(wait, spread(histogram));
        for limit_ms in [1000, CATCH_UP_TARGET_MS, 3 * CATCH_UP_TARGET_MS] {
            if Wait::TRACED.contains(&wait) {
                let label = format!("within {}", duration(limit_ms));
                section.line(label, percent(histogram.share_within(limit_ms)));
            }
        }
    }
    for wait in Wait::TRACED {
        let ticks = figures.timelines.get(&wait).into_iter().flatten().collect_vec();
        for some in ticks.chunks(ticks.len().div_ceil(TIMELINE_LINES).max(1)) {
            let mut sum = Histogram::default();
            some.iter().for_each(|(_, waits)| sum.merge(waits));
            let at_s = some[0].0.saturating_sub(start_s);
            section.line(format!("{wait} from {at_s} s"), spread(&sum));
        }
    }
    section
}

/// What one server of a service used in the ticks of a phase.
fn server_usage(rows: &[&Row], seconds: f64) -> String {
    let values = |column: Column| rows.iter().map(move |row| row[column as usize] as f64);
    let rate = |column, unit: f64| number(values(column).fold(0.0, |a, b| a + b) / unit / seconds);
    format!(
        "{} cores, {} MB of files; its machine: {} cores, {} MB/s out, {} in",
        rate(Column::CpuMs, 1000.0),
        number(values(Column::DiskBytes).fold(0.0, f64::max) / 1e6),
        rate(Column::MachineCpuMs, 1000.0),
        rate(Column::MachineSentBytes, 1e6),
        rate(Column::MachineReceivedBytes, 1e6)
    )
}

fn spread(waits: &Histogram) -> String {
    let [p50, p99, most] = [0.5, 0.99, 1.0].map(|share| duration(waits.percentile(share)));
    format!("p50 {p50}, p99 {p99}, longest {most}, of {}", number(waits.count() as f64))
}

fn duration(wait_ms: u64) -> String {
    match wait_ms {
        0..1000 => format!("{wait_ms} ms"),
        Histogram::NEVER.. => "never".into(),
        _ => format!("{} s", wait_ms as f64 / 1000.0),
    }
}

/// Rounded down, so that a miss never shows as 100%.
fn percent(share: f64) -> String {
    format!("{}%", (share * 1e6).floor() / 1e4)
}
