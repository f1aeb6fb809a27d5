//! `apply` and `rename`, which change several keys or none.

use std::fs::File;
use std::io::Read;
use std::path::Path;

use kinfold::limits::BATCH_KEYS_MAX;
use kinfold::{Key, Scope};
use serde_json::json;

use super::data::{Writing, named_saves, saved, versions};
use super::values::{self, Saves};
use crate::arguments::Globals;
use crate::control::{Client, Part};
use crate::failure::{About, Kind, Result};
use crate::output::{Report, counted, word};
use crate::source::Steady;

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("changes").required(true).multiple(true))]
pub struct Apply {
    /// Save this value
    #[arg(long, num_args = 2, value_names = ["KEY", "VALUE"], allow_hyphen_values = true, group = "changes")]
    put: Vec<String>,
    /// Save this file
    #[arg(long, num_args = 2, value_names = ["KEY", "PATH"], group = "changes")]
    file: Vec<String>,
    /// Delete this key
    #[arg(long, value_name = "KEY", group = "changes")]
    delete: Vec<String>,
    /// Fail unless the key's versions are exactly these, with commas between them, or `none`
    #[arg(long, num_args = 2, value_names = ["KEY", "VERSIONS"])]
    expect: Vec<String>,
    #[command(flatten)]
    writing: Writing,
}

impl Apply {
    pub fn run(self, globals: &Globals) -> Result<Report> {
        let key = |name: &String| self.writing.context.key(name);
        let [puts, files, expect] =
            [&self.put, &self.file, &self.expect].map(|it| it.as_chunks::<2>().0);
        let names = Vec::from_iter(puts.iter().chain(files).map(|it| &it[0]).chain(&self.delete));
        if names.len() > BATCH_KEYS_MAX {
            let why = format!("a batch has at most {BATCH_KEYS_MAX} changes");
            return Err(Kind::Invalid.because(why));
        }
        let (mut phone, mut expected) = (globals.phone()?, Vec::new());
        for [name, versions] in expect {
            let is_none = versions.trim().eq_ignore_ascii_case("none");
            let starts = Vec::from_iter(versions.split(',').filter(|_| !is_none).map(String::from));
            expected.push((key(name), named_saves(&mut phone, &key(name), &starts)?));
        }
        for [name, value] in puts {
            stage(&mut phone, key(name), value.as_bytes())?;
        }
        for [name, path] in files {
            let file = open_plain(Path::new(path))?;
            phone.check_fits(file.expected_bytes()).about(path)?;
            stage(&mut phone, key(name), file).about(path)?;
        }
        let heads = phone.apply(self.delete.iter().map(key).collect(), expected)?;
        let mut saves = Saves::default();
        heads.iter().for_each(|save| saves.add(*save));
        let state = saves.state(&mut phone, self.writing.wait, globals.output)?;
        let facts =
            names.iter().zip(&heads).map(|(key, it)| json!({ "key": key, "fact": it.fact }));
        Ok(Report::new(json!({ "saves": Vec::from_iter(facts), "state": state }))
            .line(format!("{}: {}", counted(heads.len() as u64, "change"), word(state)))
            .hints(values::next_step(&mut phone, state, globals.output)))
    }
}

#[derive(clap::Args)]
pub struct Rename {
    key: String,
    /// The new name, which must have no value
    to: String,
    #[command(flatten)]
    writing: Writing,
}

impl Rename {
    pub fn run(self, globals: &Globals) -> Result<Report> {
        let mut phone = globals.phone()?;
        let [from, to] = [self.key, self.to].map(|name| self.writing.context.key(name));
        let [version] = &versions(&mut phone, &from, Scope::Latest)?[..] else {
            let why = format!("{:?} has several values: put the right one first", from.name);
            return Err(Kind::Conflict.because(why));
        };
        if !phone.get(to.clone(), Scope::Latest)?.is_empty() {
            return Err(Kind::Conflict.because(format!("{:?} has a value already", to.name)));
        }
        phone.check_fits(version.bytes)?;
        phone.begin_put(to.clone(), Some(Vec::new()))?;
        let mut first = Some(0);
        while let Some(index) = first {
            let Part { bytes, next } = phone.read_part(version.clone(), index)?;
            phone.write(bytes)?;
            first = next;
        }
        phone.stage_put()?;
        let saves = phone.apply(vec![from.clone()], vec![(from, vec![version.save])])?;
        saved(&mut phone, globals, to, saves[0], self.writing.wait)
    }
}

/// Makes all of `source` a put of the next batch.
fn stage(phone: &mut Client, key: Key, source: impl Read) -> Result<()> {
    phone.begin_put(key, None)?;
    values::write_all(phone, source)?;
    phone.stage_put()
}

/// A pipe could be fed by a command that waits for this one's phone.
fn open_plain(path: &Path) -> Result<Steady> {
    if !path.metadata().at(path)?.is_file() {
        return Err(Kind::Invalid.because("a batch takes only plain files")).at(path);
    }
    File::open(path).and_then(Steady::new).at(path)
}
