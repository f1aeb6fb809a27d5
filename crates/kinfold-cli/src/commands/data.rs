//! `put`, `get`, `delete`, `list`, `contexts` and `wait`.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, IsTerminal, Write};
use std::os::fd::AsFd;
use std::path::PathBuf;

use base64::engine::general_purpose::STANDARD;
use base64::write::EncoderWriter;
use kinfold::{Head, Key, Phase, SaveState, Scope, Version};
use serde_json::{Value, json};

use super::values::{self, Saves};
use super::{SYNC_HINT, journal_of};
use crate::arguments::Globals;
use crate::control::Client;
use crate::failure::{Kind, Result};
use crate::input;
use crate::output::{Report, Terminal, counted, table, word};

#[derive(clap::Args)]
pub struct Context {
    /// The namespace of the keys
    #[arg(long, short, default_value = "", hide_default_value = true)]
    pub context: String,
}

impl Context {
    pub fn key(&self, name: impl Into<String>) -> Key {
        Key::new(&self.context, name)
    }
}

#[derive(clap::Args)]
pub struct Writing {
    #[command(flatten)]
    pub context: Context,
    /// Stay online until it is acknowledged
    #[arg(long, short)]
    pub wait: bool,
}

#[derive(clap::Args)]
pub struct Reading {
    #[command(flatten)]
    pub context: Context,
    /// Leave out pending saves
    #[arg(long)]
    settled: bool,
    /// Include replaced and deleted values, latest first
    #[arg(long, conflicts_with = "settled")]
    history: bool,
}

impl Reading {
    pub fn scope(&self) -> Scope {
        match (self.settled, self.history) {
            (true, _) => Scope::Settled,
            (_, true) => Scope::History,
            _ => Scope::Latest,
        }
    }
}

#[derive(clap::Args)]
pub struct Put {
    key: String,
    /// The value [default: standard input]
    value: Option<String>,
    /// Take the value from this file
    #[arg(long, short, conflicts_with = "value")]
    file: Option<PathBuf>,
    #[command(flatten)]
    writing: Writing,
}

impl Put {
    pub fn run(self, globals: &Globals) -> Result<Report> {
        let mut bytes = 0;
        let source = match (self.value, &self.file) {
            (Some(value), _) => Box::new(io::Cursor::new(value)),
            (None, Some(path)) => {
                bytes = path.metadata().map_or(0, |file| file.len());
                input::open(path)?
            }
            (None, None) if io::stdin().is_terminal() => {
                return Err(Kind::Invalid.because("give a value, pass --file, or pipe one in"));
            }
            (None, None) => {
                let stdin = File::from(io::stdin().as_fd().try_clone_to_owned()?);
                bytes = stdin.metadata()?.len();
                Box::new(stdin)
            }
        };
        let mut phone = globals.phone()?;
        let key = self.writing.context.key(self.key);
        let source = globals.output.bytes_bar("Saving", bytes).wrap_read(source);
        let save = values::save(&mut phone, key.clone(), source, bytes)?;
        saved(&mut phone, globals, key, save, self.writing.wait)
    }
}

#[derive(clap::Args)]
pub struct Delete {
    key: String,
    #[command(flatten)]
    writing: Writing,
}

impl Delete {
    pub fn run(self, globals: &Globals) -> Result<Report> {
        let mut phone = globals.phone()?;
        let key = self.writing.context.key(self.key);
        versions(&mut phone, &key, Scope::Latest)?;
        let save = phone.delete(key.clone())?;
        saved(&mut phone, globals, key, save, self.writing.wait)
    }
}

#[derive(clap::Args)]
pub struct Get {
    key: String,
    /// Which of several values, from 1
    #[arg(long, value_name = "N", default_value = "1")]
    nth: std::num::NonZeroUsize,
    #[command(flatten)]
    reading: Reading,
}

impl Get {
    pub fn run(self, globals: &Globals) -> Result<()> {
        let mut phone = globals.phone()?;
        let key = self.reading.context.key(&self.key);
        let versions = versions(&mut phone, &key, self.reading.scope())?;
        let count = versions.len();
        let version = versions.get(self.nth.get() - 1).ok_or_else(|| {
            Kind::NotFound.because(format!("\"{}\" has no value after number {count}", self.key))
        })?;
        let mut out = io::stdout().lock();
        if globals.output.json {
            // Written by hand, so that the value never has to be in memory whole.
            let about = json!({ "values": count, "version": version_json(version) }).to_string();
            write!(out, "{},\"base64\":\"", &about[..about.len() - 1])?;
            let mut encoder = EncoderWriter::new(out, &STANDARD);
            values::read(&mut phone, version, &mut encoder)?;
            writeln!(encoder.finish()?, "\"}}")?;
        } else if out.is_terminal() {
            let mut terminal = Terminal::default();
            values::read(&mut phone, version, &mut terminal)?;
            globals.output.show(terminal.report())?;
        } else {
            values::read(&mut phone, version, out)?;
        }
        if count > 1 {
            globals.output.hint(&format!("The key has {count} values: see --nth."));
        }
        Ok(())
    }
}

#[derive(clap::Args)]
pub struct List {
    /// Only keys that start with this
    #[arg(default_value = "", hide_default_value = true)]
    prefix: String,
    /// Only keys with a value that is not acknowledged
    #[arg(long, conflicts_with = "settled")]
    pending: bool,
    #[command(flatten)]
    reading: Reading,
}

impl List {
    pub fn run(self, globals: &Globals) -> Result<Report> {
        let prefix = self.reading.context.key(&self.prefix);
        let mut entries = values::entries(&mut globals.phone()?, &prefix, self.reading.scope())?;
        if self.pending {
            entries.retain(|e| e.versions.iter().any(|v| v.state != SaveState::Acknowledged));
        }
        if globals.output.json {
            let keys = entries.iter().map(|entry| {
                let versions: Vec<_> = entry.versions.iter().map(version_json).collect();
                serde_json::value::to_raw_value(
                    &json!({ "key": entry.key.name, "versions": versions }),
                )
            });
            // As text, a long listing takes far less memory than as a tree.
            let keys = keys.collect::<Result<Vec<_>, _>>()?;
            return Ok(Report::new(BTreeMap::from([("keys", keys)])));
        }
        let rows = entries.iter().flat_map(|entry| {
            let row = |v: &Version| [word(v.state), v.bytes.to_string(), entry.key.name.clone()];
            entry.versions.iter().map(row)
        });
        Ok(Report::new(()).lines(table(["STATE", "BYTES", "KEY"], rows)))
    }
}

pub fn contexts(globals: &Globals) -> Result<Report> {
    let contexts = globals.phone()?.contexts()?;
    let shown = |name: &String| if name.is_empty() { "(default)".into() } else { name.clone() };
    Ok(Report::new(json!({ "contexts": contexts })).lines(contexts.iter().map(shown)))
}

pub fn wait(globals: &Globals) -> Result<Report> {
    let mut phone = globals.phone()?;
    let lost_before = journal_of(&mut phone, None)?.lost_facts;
    let mut lost = 0;
    values::wait_for(&mut phone, globals.output, |_, status| {
        lost = status.lost_facts;
        match status.phase {
            Phase::Draft | Phase::Active | Phase::Halted => Ok(status.pending_facts == 0),
            Phase::Invited | Phase::Recovering | Phase::CatchingUp => Ok(false),
            Phase::SeatLost | Phase::Removed => Err(Kind::Refused.because(
                "this phone has no seat, so it cannot tell what is acknowledged; \
                 look on a current device",
            )),
        }
    })?;
    let report = Report::new(json!({ "state": SaveState::Acknowledged, "lost_facts": lost }));
    let loss = format!("{} went with a lost data folder", counted(lost, "pending fact"));
    match lost {
        0 => Ok(report.line("Everything is acknowledged.")),
        _ if lost > lost_before => Err(Kind::Failed.because(loss)),
        _ => Ok(report.line(format!("Everything is acknowledged, except that {loss}."))),
    }
}

fn versions(phone: &mut Client, key: &Key, scope: Scope) -> Result<Vec<Version>> {
    let versions = phone.get(key.clone(), scope)?;
    if versions.is_empty() {
        return Err(Kind::NotFound.because(format!("no key is \"{}\"", key.name)));
    }
    Ok(versions)
}

fn version_json(version: &Version) -> Value {
    json!({ "fact": version.save.fact, "bytes": version.bytes, "state": version.state })
}

fn saved(
    phone: &mut Client,
    globals: &Globals,
    key: Key,
    save: Head,
    wait: bool,
) -> Result<Report> {
    let mut saves = Saves::default();
    saves.add(save);
    let state = saves.state(phone, wait, globals.output)?;
    Ok(Report::new(json!({ "key": key.name, "fact": save.fact, "state": state }))
        .line(format!("{}: {}", key.name, word(state)))
        .hint_if(state == SaveState::Pending && phone.is_alone(), SYNC_HINT))
}
