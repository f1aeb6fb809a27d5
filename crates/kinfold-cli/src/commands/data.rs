//! `put`, `get`, `delete`, `contexts` and `wait`.

use std::fs::File;
use std::io::{self, IsTerminal, Write};
use std::os::fd::AsFd;
use std::path::{Path, PathBuf};

use base64::engine::general_purpose::STANDARD;
use base64::write::EncoderWriter;
use kinfold::{Head, Key, Phase, SaveState, Scope, Version};
use serde_json::{Value, json};

use super::journal_of;
use super::pipes::{marked, open_for};
use super::values::{self, Saves};
use crate::arguments::Globals;
use crate::control::Client;
use crate::destination::write_file;
use crate::failure::{About, Kind, Result};
use crate::output::{Report, Terminal, counted, json_line, when, word};
use crate::source::Steady;

/// How much of a fact's hash names a version in a table.
pub const VERSION_DIGITS: usize = 12;

/// Why reads may lack some of the saves that this phone knows of, if they may.
pub fn why_outdated(phone: &mut Client) -> Result<Option<&'static str>> {
    Ok(journal_of(phone, None)?.why_outdated())
}

pub fn hint_if_outdated(phone: &mut Client, globals: &Globals) -> Result<()> {
    if let Some(why) = why_outdated(phone)? {
        globals.output.hint(&format!("This may be outdated: {why}."));
    }
    Ok(())
}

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
    /// Also read on a phone whose recovery has all the data and is not yet done
    #[arg(long, conflicts_with_all = ["settled", "history"])]
    restored: bool,
}

impl Reading {
    pub fn scope(&self) -> Scope {
        match (self.settled, self.history) {
            (true, _) => Scope::Settled,
            (_, true) => Scope::History,
            _ if self.restored => Scope::Restored,
            _ => Scope::Latest,
        }
    }
}

#[derive(clap::Args)]
pub struct Replacing {
    /// Fail unless the key's versions are exactly these, as `get --json` and `list --long` name them
    #[arg(long, value_name = "VERSION", value_delimiter = ',')]
    replaces: Vec<String>,
}

impl Replacing {
    /// The saves that the user named, if any. The phone checks again as it saves.
    fn saves(&self, phone: &mut Client, key: &Key) -> Result<Option<Vec<Head>>> {
        if self.replaces.is_empty() {
            return Ok(None);
        }
        named_saves(phone, key, &self.replaces).map(Some)
    }
}

/// The latest saves of `key` that the user has named by the `starts` of their hashes.
pub fn named_saves(phone: &mut Client, key: &Key, starts: &[String]) -> Result<Vec<Head>> {
    let latest = phone.get(key.clone(), Scope::Latest)?;
    let find = |named: &String| {
        let start = named.trim().to_ascii_lowercase();
        if start.len() < VERSION_DIGITS || !start.bytes().all(|b| b.is_ascii_hexdigit()) {
            let why = format!("a version is at least {VERSION_DIGITS} hexadecimal digits");
            return Err(Kind::Invalid.because(why)).about(named);
        }
        let found = latest.iter().find(|it| it.save.fact.to_string().starts_with(&start));
        Ok(found.ok_or(kinfold::Error::Conflict)?.save)
    };
    starts.iter().map(find).collect()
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
    replacing: Replacing,
    /// Fail if the key has a value
    #[arg(long, conflicts_with = "replaces")]
    new: bool,
    #[command(flatten)]
    writing: Writing,
}

impl Put {
    pub fn run(self, globals: &Globals) -> Result<Report> {
        let key = self.writing.context.key(self.key);
        let (mut phone, bytes, source) = match (self.value, self.file.as_deref()) {
            (Some(value), _) => (globals.phone()?, 0, Box::new(io::Cursor::new(value)) as _),
            (None, Some(path)) if path != Path::new("-") => {
                open_for(File::open(path).and_then(Steady::new).at(path)?, globals)?
            }
            (None, None) if io::stdin().is_terminal() => {
                return Err(Kind::Invalid.because("give a value, pass --file, or pipe one in"));
            }
            (None, _) => {
                let input = Steady::new(io::stdin().as_fd().try_clone_to_owned()?.into())?;
                open_for(input, globals)?
            }
        };
        let replaces = self.replacing.saves(&mut phone, &key)?.or(self.new.then(Vec::new));
        let source = globals.output.bytes_bar("Saving", bytes).wrap_read(source);
        let save = values::save(&mut phone, key.clone(), source, bytes, replaces)?;
        saved(&mut phone, globals, key, save, self.writing.wait)
    }
}

#[derive(clap::Args)]
pub struct Delete {
    key: String,
    #[command(flatten)]
    replacing: Replacing,
    #[command(flatten)]
    writing: Writing,
}

impl Delete {
    pub fn run(self, globals: &Globals) -> Result<Report> {
        let mut phone = globals.phone()?;
        let key = self.writing.context.key(self.key);
        let replaces = self.replacing.saves(&mut phone, &key)?;
        // A plain delete also replaces a parked save, which no read shows yet.
        if replaces.is_some() || !journal_of(&mut phone, None)?.parked_saves_wait {
            versions(&mut phone, &key, Scope::Latest)?;
        }
        let save = phone.delete(key.clone(), replaces)?;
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
        marked(globals, || self.print(globals))
    }

    fn print(self, globals: &Globals) -> Result<()> {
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
            let mut about = json!({ "values": count, "version": version_json(version) });
            if self.reading.scope() == Scope::Latest {
                // Only what it prints, so that an edit of this replaces no value unread.
                about["replaces"] = json!([version.save.fact]);
            }
            let about = json_line(&about);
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
        if version.may_be_outdated {
            hint_if_outdated(&mut phone, globals)?;
        }
        if count > 1 {
            globals.output.hint(&format!("The key has {count} values: see --nth."));
        }
        Ok(())
    }
}

pub fn contexts(restored: bool, globals: &Globals) -> Result<Report> {
    let mut phone = globals.phone()?;
    let contexts =
        if restored { phone.contexts_within(Scope::Restored) } else { phone.contexts() }?;
    let shown = |name: &String| if name.is_empty() { "(default)".into() } else { name.clone() };
    Ok(Report::new(json!({ "contexts": contexts })).lines(contexts.iter().map(shown)))
}

pub fn wait(globals: &Globals) -> Result<Report> {
    let mut phone = globals.phone()?;
    let (mut lost, mut orphans, mut tips) = (0, 0, String::new());
    values::wait_for(&mut phone, globals.output, |_, status| {
        (lost, orphans) = (status.lost_facts, status.orphaned_saves);
        tips = status.lost_tips.iter().map(|tip| format!(" {}", tip.fact)).collect();
        match status.phase {
            Phase::Draft | Phase::Active | Phase::Halted => Ok(status.pending_facts == 0),
            Phase::Invited | Phase::Recovering | Phase::CatchingUp => Ok(false),
            Phase::Deleted => Err(Kind::Refused.because("this identity has been deleted")),
            Phase::SeatLost | Phase::Removed => Err(Kind::Refused.because(
                "this phone has no seat, so it cannot tell what is acknowledged; \
                 look on a current device",
            )),
        }
    })?;
    if orphans > 0 {
        return Err(Kind::Failed.because(format!(
            "{} orphaned: a removed device or a damaged disk left them, and a recovery would not \
             restore them; see `kinfold orphans`",
            super::orphans::count(orphans),
        )));
    }
    let report = Report::new(json!({ "state": SaveState::Acknowledged, "lost_facts": lost }));
    let loss = format!("{} went with a lost data folder", counted(lost, "pending fact"));
    let journal = journal_of(&mut phone, None)?.journal;
    let is_news =
        note_loss(&globals.home()?, (lost > 0).then(|| format!("{journal} {lost}{tips}\n")))?;
    match lost {
        0 => Ok(report.line("Everything is acknowledged.")),
        _ if is_news => Err(Kind::Failed.because(loss)),
        _ => Ok(report.line(format!("Everything is acknowledged, except that {loss}."))),
    }
}

/// Remembers the loss that `wait` reports, and says whether it differs from the last. A phone counts
/// a loss for good, so `wait` fails for each only once.
fn note_loss(home: &Path, loss: Option<String>) -> Result<bool> {
    let (path, loss) = (home.join("reported-loss"), loss.unwrap_or_default());
    let is_news = std::fs::read(&path).unwrap_or_default() != loss.as_bytes();
    if is_news {
        write_file(&path, |file| file.write_all(loss.as_bytes()).at(&path))?;
    }
    Ok(is_news)
}

pub fn versions(phone: &mut Client, key: &Key, scope: Scope) -> Result<Vec<Version>> {
    let versions = values::versions(phone, key, scope)?;
    if versions.is_empty()
        && let Some(why) = why_outdated(phone)?
    {
        return Err(Kind::Busy.because(format!("no key is \"{}\" yet, but {why}", key.name)));
    } else if versions.is_empty() {
        return Err(Kind::NotFound.because(format!("no key is \"{}\"", key.name)));
    }
    Ok(versions)
}

pub fn version_json(version: &Version) -> Value {
    let Version { save, bytes, state, device, device_name, saved_s, may_be_outdated } = version;
    json!({
        "fact": save.fact, "bytes": bytes, "state": state, "device": device,
        "device_name": device_name, "saved_s": saved_s, "may_be_outdated": may_be_outdated,
    })
}

/// When a device says that it made a save.
pub fn saved_when(saved_s: Option<u64>) -> String {
    saved_s.map_or("unknown".into(), |_| when(saved_s))
}

pub fn saved(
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
        .hints(values::next_step(phone, state, globals.output)))
}
