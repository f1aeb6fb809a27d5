//! Puts each sampled identity's script and history together for `tools/check_history.py`.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::Path;

use serde_json::{Value, json};

use super::Run;
use crate::history::{self, Entry};
use crate::scale::layout::{DEVICES, GUARDIANS, Layout, RESCUERS, Seat};
use crate::scale::records::{self, Sample};
use crate::script::Line;

/// A script's lines are its steps' names, so a damaged record could ask for any length.
const LINES_MAX: Line = 10_000_000;

#[derive(Default)]
struct Story {
    steps: BTreeMap<Line, Value>,
    events: Vec<Entry>,
    /// Phones whose host restarted. Their steps may have gone unanswered.
    crashed: BTreeSet<String>,
}

/// Writes `NAME.script.jsonl` and `NAME.history.jsonl` for each identity whose group left all its
/// records, and returns how many there are.
pub fn write(run: &Run, folder: &Path) -> anyhow::Result<usize> {
    let mut stories = BTreeMap::<String, Story>::new();
    for (&machine, (output, starts)) in run.found.range(run.servers.len()..) {
        let layout = Layout::new(
            machine - run.servers.len(),
            run.machines - run.servers.len(),
            run.scenario.band,
        )?;
        if !layout.hosts.into_iter().all(|host| run.found.contains_key(&(host + run.servers.len())))
        {
            continue;
        }
        for sample in records::load_lines(&output.join(records::SAMPLES_FILE))? {
            match sample {
                Sample::Event(name, entry) => stories.entry(name).or_default().events.push(entry),
                Sample::Step(name, line, step) => {
                    let story = stories.entry(name).or_default();
                    story
                        .crashed
                        .extend(step["phone"].as_str().filter(|_| *starts > 1).map(String::from));
                    story.steps.entry(line).or_insert(step);
                }
            }
        }
    }
    fs::create_dir_all(folder)?;
    for (name, story) in &stories {
        let plain = name.bytes().all(|byte| byte.is_ascii_alphanumeric() || byte == b'-');
        anyhow::ensure!(plain, "{name:?} is not the name of an identity");
        fs::write(folder.join(format!("{name}.script.jsonl")), script(name, story))?;
        let mut history = history::Writer::create(&folder.join(format!("{name}.history.jsonl")))?;
        story.events.iter().try_for_each(|entry| history.write(entry.t, entry.event.clone()))?;
        history.flush()?;
    }
    Ok(stories.len())
}

/// Windows are left out: the hosts have already timed saves against them.
fn script(name: &str, story: &Story) -> String {
    let phones = |seats: std::ops::Range<Seat>| seats.map(|seat| records::phone_name(name, seat));
    let (devices, guardians): (Vec<_>, Vec<_>) =
        (phones(DEVICES).collect(), phones(GUARDIANS).collect());
    let mut lines: Vec<_> =
        phones(0..RESCUERS.end).map(|it| json!({"phone": it}).to_string()).collect();
    lines.push(json!({"identity": name, "devices": devices, "guardians": guardians}).to_string());
    for (&line, step) in story.steps.range(lines.len() as Line + 1..LINES_MAX) {
        lines.resize(line as usize - 1, String::new());
        lines.push(step.to_string());
    }
    let end = story.events.iter().map(|entry| entry.t).fold(0.0, f64::max);
    lines.extend(
        story.crashed.iter().map(|it| json!({"at": end, "do": "crash", "phone": it}).to_string()),
    );
    lines.push(json!({"at": end, "do": "end"}).to_string());
    lines.join("\n") + "\n"
}
