//! All that reaches the terminal. Names, keys and reasons are written by other people, so every
//! line is escaped here and nowhere else.

use std::fmt::Write as _;
use std::io::{self, IsTerminal, Write as _};
use std::time::{Duration, SystemTime};

use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use kinfold::Shortfall;
use serde::Serialize;
use serde_json::json;

use crate::failure::{Failure, Result};

/// How many shortfalls a message spells out.
const REASONS_MAX: usize = 4;

/// What a command has to say, for programs and for people.
pub struct Report {
    pub json: String,
    lines: Vec<String>,
    hints: Vec<String>,
    long: Option<LongList>,
}

/// A field's name, and its items, each as JSON and as a line.
type LongList = (&'static str, Box<dyn Iterator<Item = Result<(String, String)>> + Send>);

impl Report {
    /// A report that is `json` under `--json`, and so far says nothing to people.
    pub fn new(json: impl Serialize) -> Self {
        Self { json: json_line(&json), lines: Vec::new(), hints: Vec::new(), long: None }
    }

    /// Puts first a list that need not fit in memory. The report's JSON must be an object with fields.
    pub fn led_by<T: Serialize + 'static>(
        mut self,
        field: &'static str,
        items: impl Iterator<Item = Result<T>> + Send + 'static,
        line: fn(&T) -> String,
    ) -> Self {
        let items = items.map(move |item| item.map(|it| (json_line(&it), line(&it))));
        self.long = Some((field, Box::new(items)));
        self
    }

    /// Adds a line of standard output.
    pub fn line(self, line: impl ToString) -> Self {
        self.lines([line.to_string()])
    }

    /// Adds lines of standard output.
    pub fn lines(mut self, lines: impl IntoIterator<Item = String>) -> Self {
        self.lines.extend(lines);
        self
    }

    /// Adds advice. It goes to standard error, so that a token can be piped on its own.
    pub fn hint(mut self, hint: impl ToString) -> Self {
        self.hints.push(hint.to_string());
        self
    }

    /// Adds each piece of advice.
    pub fn hints(self, hints: impl IntoIterator<Item = impl ToString>) -> Self {
        hints.into_iter().fold(self, Self::hint)
    }

    /// Adds advice if `condition` holds.
    pub fn hint_if(self, condition: bool, hint: impl ToString) -> Self {
        if condition { self.hint(hint) } else { self }
    }
}

/// The user's choice of output.
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Output {
    /// Print JSON, one object a line
    #[arg(long, global = true, help_heading = "Global options")]
    pub json: bool,
    /// Show no progress bars or advice
    #[arg(long, short, global = true, help_heading = "Global options")]
    pub quiet: bool,
}

impl Output {
    /// Prints `report`.
    pub fn show(self, mut report: Report) -> Result<()> {
        let mut out = io::BufWriter::new(io::stdout().lock());
        if let (true, Some((field, items))) = (self.json, &mut report.long) {
            write!(out, "{{\"{field}\":[")?;
            for (index, item) in items.enumerate() {
                write!(out, "{}{}", if index == 0 { "" } else { "," }, item?.0)?;
            }
            writeln!(out, "],{}", &report.json[1..])?;
        } else if self.json {
            writeln!(out, "{}", report.json)?;
        } else {
            for item in report.long.into_iter().flat_map(|(_, items)| items) {
                writeln!(out, "{}", escape(&item?.1))?;
            }
            report.lines.iter().try_for_each(|line| writeln!(out, "{}", escape(line)))?;
        }
        out.flush()?;
        report.hints.iter().for_each(|hint| self.hint(hint));
        Ok(())
    }

    /// Prints advice on standard error.
    pub fn hint(self, hint: &str) {
        if self.shows_hints() {
            complain(&escape(hint));
        }
    }

    /// Whether advice is printed, and so worth working out.
    pub fn shows_hints(self) -> bool {
        !self.json && !self.quiet
    }

    /// Whether a person reads and types here, so that a question stops no script.
    pub fn has_person(self) -> bool {
        let streams =
            [io::stdin().is_terminal(), io::stdout().is_terminal(), io::stderr().is_terminal()];
        !self.json && streams == [true; 3]
    }

    /// Asks on standard error, and returns the line that is typed.
    pub fn ask(self, question: &str) -> Result<String> {
        write!(io::stderr(), "{} ", escape(question))?;
        Ok(io::stdin().lines().next().transpose()?.unwrap_or_default())
    }

    /// Prints `failure` on standard error.
    pub fn fail(self, failure: &Failure) {
        complain(&if self.json {
            json_line(&json!({ "error": failure }))
        } else {
            format!("kinfold: {}", escape(&failure.message))
        });
    }

    /// A bar that counts bytes. Like all bars, it is drawn only on a terminal.
    pub fn bytes_bar(self, label: &'static str, total_bytes: u64) -> ProgressBar {
        self.bar("{msg} {wide_bar} {bytes}/{total_bytes} {bytes_per_sec}", label, total_bytes)
    }

    /// A bar that counts things.
    pub fn count_bar(self, label: &'static str, total: u64) -> ProgressBar {
        self.bar("{spinner} {msg} {wide_bar} {pos}/{len} {elapsed}", label, total)
    }

    /// A spinner, for work of unknown length.
    pub fn spinner(self, label: &'static str) -> ProgressBar {
        self.bar("{spinner} {msg} {elapsed}", label, 0)
    }

    fn bar(self, template: &str, label: &'static str, total: u64) -> ProgressBar {
        if self.json || self.quiet {
            return ProgressBar::hidden();
        }
        let style = ProgressStyle::with_template(template).expect("the templates are constants");
        ProgressBar::new(total)
            .with_style(style)
            .with_message(label)
            .with_finish(ProgressFinish::AndClear)
    }
}

/// Collects a value that is to be read on a terminal, where only short text makes sense.
#[derive(Default)]
pub struct Terminal(Vec<u8>);

impl Terminal {
    const BYTES_MAX: usize = 1 << 20;

    /// The value's lines.
    pub fn report(self) -> Report {
        let text = String::from_utf8_lossy(&self.0);
        Report::new(()).lines(text.lines().map(|line| line.replace('\t', "    ")))
    }
}

impl io::Write for Terminal {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.0.len() + bytes.len() > Self::BYTES_MAX {
            let message = "the value is too long for a terminal; send it to a file or a pipe";
            return Err(io::Error::new(io::ErrorKind::InvalidData, message));
        }
        self.0.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Lines up `rows` in columns under `header`. No rows give no lines.
pub fn table<const N: usize>(
    header: [&str; N],
    rows: impl IntoIterator<Item = [String; N]>,
) -> Vec<String> {
    let mut rows: Vec<_> = rows.into_iter().map(|row| row.map(|cell| escape(&cell))).collect();
    if !rows.is_empty() {
        rows.insert(0, header.map(String::from));
    }
    let widths: [usize; N] = std::array::from_fn(|column| {
        rows.iter().map(|row| row[column].chars().count()).max().unwrap_or(0)
    });
    let line = |row: &[String; N]| {
        let cells = row.iter().zip(widths).map(|(cell, width)| format!("{cell:width$}  "));
        cells.collect::<String>().trim_end().to_owned()
    };
    rows.iter().map(line).collect()
}

/// A plain enum's name in words: `CatchingUp` gives "catching up".
pub fn word(value: impl Serialize) -> String {
    json!(value).as_str().unwrap_or_default().replace('_', " ")
}

/// "1 file" or "2 files".
pub fn counted(count: impl TryInto<u64>, noun: &str) -> String {
    match count.try_into().unwrap_or(u64::MAX) {
        1 => format!("1 {noun}"),
        count => format!("{count} {noun}s"),
    }
}

/// Why a phone has not caught up, on one line.
pub fn reasons(shortfalls: &[Shortfall]) -> String {
    let mut reasons = Vec::from_iter(shortfalls.iter().take(REASONS_MAX).map(ToString::to_string));
    if let more @ 1.. = shortfalls.len() - reasons.len() {
        reasons.push(format!("and {more} more, which `kinfold sync --json` lists"));
    }
    reasons.join("; ")
}

/// A length of time in words.
pub fn span(seconds: u64) -> String {
    let days = if seconds / 86_400 == 1 { "day" } else { "days" };
    let units = [(86_400, u64::MAX, days), (3600, 24, "h"), (60, 60, "m"), (1, 60, "s")];
    let parts = units.map(|(unit_s, wrap, name)| (seconds / unit_s % wrap, name));
    let shown =
        parts.into_iter().filter(|(count, name)| *count > 0 || (seconds, *name) == (0, "s"));
    Vec::from_iter(shown.map(|(count, name)| format!("{count}{name}"))).join(" ")
}

/// Seconds since 1970.
pub fn wall_s() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs()
}

/// How far `at_s` is from now: "5 minutes ago", "in 2 days" or "never".
pub fn when(at_s: Option<u64>) -> String {
    let Some(at_s) = at_s else { return "never".into() };
    let now_s = wall_s();
    let gap = indicatif::HumanDuration(Duration::from_secs(now_s.abs_diff(at_s).min(1 << 40)));
    if at_s > now_s { format!("in {gap}") } else { format!("{gap} ago") }
}

fn complain(line: &str) {
    // With standard error gone, there is nowhere left to report that.
    let _ = writeln!(io::stderr(), "{line}");
}

/// Control characters move the cursor, and these others break or reorder a line.
fn disturbs(character: char) -> bool {
    character.is_control()
        || matches!(character, '\u{61c}' | '\u{200e}' | '\u{200f}')
        || matches!(character, '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}')
}

fn escape(text: &str) -> String {
    replace_disturbing(text, |out, character| out.extend(character.escape_default()))
}

/// `value` on one line, with nothing in it that disturbs a terminal.
pub fn json_line(value: &impl Serialize) -> String {
    let json = serde_json::to_string(value).expect("the keys of every map are text");
    replace_disturbing(&json, |out, character| {
        let _ = write!(out, "\\u{:04x}", u32::from(character));
    })
}

fn replace_disturbing(text: &str, replace: impl Fn(&mut String, char)) -> String {
    let mut out = String::with_capacity(text.len());
    for character in text.chars() {
        if disturbs(character) { replace(&mut out, character) } else { out.push(character) }
    }
    out
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOSTILE: &str = "Zoë\n\x1b[2J\u{9b}\u{202e}";

    #[test]
    fn text_keeps_letters_and_loses_controls() {
        assert_eq!(escape(HOSTILE), r"Zoë\n\u{1b}[2J\u{9b}\u{202e}");
        assert_eq!(escape(&escape(HOSTILE)), escape(HOSTILE));
    }

    #[test]
    fn json_is_harmless_and_exact() {
        let line = json_line(&json!(HOSTILE));
        assert!(!line.chars().any(disturbs));
        assert_eq!(serde_json::from_str::<String>(&line).unwrap(), HOSTILE);
    }

    #[test]
    fn columns_line_up_after_escaping() {
        let lines = table(["NAME", "ROLE"], [["a\nbcd".into(), "friend".into()]]);
        assert_eq!(lines, ["NAME    ROLE", r"a\nbcd  friend"]);
    }
}
