//! The report as one HTML page that needs no script and no other file.

use super::Run;
use super::chart::Chart;
use super::merge::Tick;
use super::summary::{self, CATCH_UP_TARGET_MS, Section};
use crate::scale::records::{Column, Histogram, Wait};

/// The page.
pub fn render(run: &Run, sections: &[Section]) -> String {
    let (class, verdict) = match (run.violation_count(), run.audited_facts()) {
        (0, 0) => ("unchecked", "no fact audited".into()),
        (0, facts) => ("kept", format!("no violation in {} facts", summary::number(facts as f64))),
        (violations, _) => ("broken", format!("{violations} violations")),
    };
    let mut body = format!("<h1>Kinfold fleet report <b class='{class}'>{verdict}</b></h1>");
    for (index, section) in sections.iter().enumerate() {
        let row = |(label, value): &(String, String)| {
            format!("<tr><th>{}<td>{}", escape(label), escape(value))
        };
        let table: String = section.lines.iter().map(row).collect();
        let charts = match section.phase {
            Some(number) => phase_charts(run, number),
            None if index == 0 => run_charts(run),
            None => Vec::new(),
        };
        let charts: String = charts.iter().map(Chart::render).collect();
        body += &format!(
            "<h2>{}</h2><table>{table}</table><div>{charts}</div>",
            escape(&section.title)
        );
    }
    let style = include_str!("page.css");
    format!(
        "<!doctype html><html lang='en'><meta charset='utf-8'>\
         <meta name='viewport' content='width=device-width'><title>Kinfold fleet report</title>\
         <style>{style}</style><body>{body}</body></html>\n"
    )
}

/// The whole run, with each phase's number where it starts.
fn run_charts(run: &Run) -> Vec<Chart> {
    let Some(&first) = run.phases.keys().next() else { return Vec::new() };
    let (start_s, tick_s) = (run.span(first).0, run.scenario.tick_s as f64);
    let minutes = |time_s: u64| time_s.saturating_sub(start_s) as f64 / 60.0;
    let chart = |title: &str, column, unit: f64| {
        let line = |kind| {
            run.ticks
                .range(start_s..)
                .map(|(&time_s, tick)| (minutes(time_s), tick.of(kind, column) / unit))
                .collect()
        };
        Chart {
            title: title.into(),
            axis: "minutes, with the phases by number",
            lines: run.kinds().map(|kind| (kind.into(), line(kind))).collect(),
            marks: run.phases.keys().map(|&it| (minutes(run.span(it).0), it.to_string())).collect(),
        }
    };
    vec![
        chart("CPU, cores", Column::CpuMs, 1000.0 * tick_s),
        chart("Memory of the largest process, MiB", Column::ResidentKib, 1024.0),
        chart("Busy answers a second", Column::Busy, tick_s),
        chart("MB sent a second", Column::SentBytes, 1e6 * tick_s),
    ]
}

fn phase_charts(run: &Run, number: usize) -> Vec<Chart> {
    let waits = &run.phases[&number].0.waits;
    let mut charts = Vec::new();
    let mut shares = |title: &str, lines, marks| {
        charts.push(Chart { title: format!("{title}, % within"), axis: "seconds", lines, marks });
    };
    if let (Some(floor), Some(wait)) = (waits.get(&Wait::Floor), waits.get(&Wait::Acknowledgement))
    {
        shares(
            "Save to acknowledged",
            vec![("floor", curve(floor)), ("measured", curve(wait))],
            Vec::new(),
        );
    }
    if let Some(over) = waits.get(&Wait::OverFloor) {
        shares("Wait beyond the floor", vec![("saves", curve(over))], Vec::new());
    }
    if let Some(wait) = waits.get(&Wait::CatchUp) {
        let target = vec![(CATCH_UP_TARGET_MS as f64 / 1000.0, "target".into())];
        shares("Connecting to caught up", vec![("guardians", curve(wait))], target);
        let start_s = run.span(number).0;
        let so_far = |column| {
            let add = |sum: &mut f64, (time_s, tick): (u64, &Tick)| {
                *sum += tick.of_hosts(column);
                Some(((time_s - start_s) as f64, *sum))
            };
            [(0.0, 0.0)].into_iter().chain(run.ticks_of(number).scan(0.0, add)).collect()
        };
        let lines =
            vec![("returned", so_far(Column::Returned)), ("caught up", so_far(Column::CaughtUp))];
        charts.push(Chart {
            title: "The storm, guardians".into(),
            axis: "seconds",
            lines,
            marks: Vec::new(),
        });
    }
    charts.extend(Wait::TRACED.into_iter().filter_map(|it| timeline(run, number, it)));
    charts
}

/// A wait by when it began. Where it never ended, the line is drawn at the longest that did.
fn timeline(run: &Run, number: usize, wait: Wait) -> Option<Chart> {
    let figures = &run.phases[&number].0;
    let (ticks, longest_s) =
        (figures.timelines.get(&wait)?, curve(figures.waits.get(&wait)?).pop()?.0);
    let line = |share| {
        let point = |(at_s, waits): (&u64, &Histogram)| {
            let wait_s = waits.percentile(share) as f64 / 1000.0;
            (at_s.saturating_sub(figures.start_s) as f64, wait_s.min(longest_s))
        };
        ticks.iter().map(point).collect()
    };
    let outage = run.scenario.phase(number)?.outage().into_iter();
    let marks = outage.flat_map(|it| [(it.at_s, "site lost"), (it.at_s + it.seconds, "back")]);
    Some(Chart {
        title: format!("Seconds to {wait}").replace('_', " "),
        axis: "seconds into the phase at which it began",
        lines: vec![("p50", line(0.5)), ("p99", line(0.99))],
        marks: marks.map(|(at_s, name)| (at_s as f64, name.into())).collect(),
    })
}

fn curve(histogram: &Histogram) -> Vec<(f64, f64)> {
    let ended = histogram.shares().filter(|&(wait_ms, _)| wait_ms < Histogram::NEVER);
    [(0.0, 0.0)]
        .into_iter()
        .chain(ended.map(|(wait_ms, share)| (wait_ms as f64 / 1000.0, 100.0 * share)))
        .collect()
}

fn escape(text: &str) -> String {
    text.replace('&', "&amp;").replace('<', "&lt;")
}
