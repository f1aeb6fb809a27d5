//! `import` and `export`.

use std::collections::HashMap;
use std::fs::{self, File};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use indicatif::HumanBytes;
use kinfold::limits::KEY_BYTES_MAX;
use kinfold::{Key, SaveState, Scope, Version};
use serde_json::json;
use walkdir::WalkDir;

use super::SYNC_HINT;
use super::data::{Reading, Writing};
use super::values::{self, Saves};
use crate::arguments::Globals;
use crate::control::{Client, PIECE_BYTES};
use crate::destination::{ASIDE, Destination};
use crate::failure::{About, Kind, Result};
use crate::output::{Report, counted, word};

/// Small files share one flush until there are this many, or this many bytes.
const BATCH_FILES_MAX: usize = 2048;
const BATCH_BYTES_FULL: u64 = 4 << 20;

#[derive(clap::Args)]
pub struct Import {
    /// Each file's path in it becomes a key
    dir: PathBuf,
    /// Put this before each key, such as photos/
    #[arg(long, default_value = "", hide_default_value = true)]
    prefix: String,
    #[command(flatten)]
    writing: Writing,
}

/// A file to import.
pub struct Source {
    pub path: PathBuf,
    /// Its path from the top of the folder.
    pub name: String,
    pub bytes: u64,
}

impl Import {
    pub fn run(self, globals: &Globals) -> Result<Report> {
        let mut phone = globals.phone()?;
        let (files, skipped) = walk(&self.dir, &globals.home()?)?;
        let key = |file: &Source| self.writing.context.key(self.prefix.clone() + &file.name);
        if let Some(file) = files.iter().find(|file| key(file).name.len() > KEY_BYTES_MAX) {
            let message = format!("a key has {KEY_BYTES_MAX} bytes at most");
            return Err(Kind::Invalid.because(message)).at(&file.path);
        }
        let prefix = self.writing.context.key(&self.prefix);
        let held = values::entries(&mut phone, &prefix, Scope::Latest)?;
        let held: HashMap<_, _> = held.into_iter().map(|e| (e.key, e.versions)).collect();

        let bytes = files.iter().map(|file| file.bytes).sum();
        let bar = globals.output.bytes_bar("Importing", bytes);
        let (mut saves, mut batch, mut unchanged) = (Saves::default(), Batch::default(), 0);
        for file in &files {
            let key = key(file);
            if let Some([version]) = held.get(&key).map(Vec::as_slice)
                && is_unchanged(&mut phone, file, version).at(&file.path)?
            {
                saves.add(version.save);
                unchanged += 1;
                bar.inc(file.bytes);
            } else if file.bytes < PIECE_BYTES as u64 {
                batch.files.push((key, &file.path));
                batch.bytes += file.bytes;
                if batch.files.len() >= BATCH_FILES_MAX || batch.bytes >= BATCH_BYTES_FULL {
                    bar.inc(batch.bytes);
                    std::mem::take(&mut batch).save(&mut phone, &mut saves)?;
                }
            } else {
                let source = bar.wrap_read(File::open(&file.path).at(&file.path)?);
                saves.add(values::save(&mut phone, key, source, file.bytes).at(&file.path)?);
            }
        }
        batch.save(&mut phone, &mut saves)?;
        bar.finish_and_clear();

        let state = saves.state(&mut phone, self.writing.wait, globals.output)?;
        let (count, size) = (counted(files.len(), "file"), HumanBytes(bytes));
        let report = Report::new(json!({
            "files": files.len(), "bytes": bytes, "unchanged": unchanged, "skipped": skipped,
            "state": state,
        }));
        Ok(report
            .lines(skipped.iter().map(|name| format!("Skipped {name}")))
            .line(format!("Imported {count} ({size}, {unchanged} unchanged): {}.", word(state)))
            .hint_if(state == SaveState::Pending && phone.is_alone(), SYNC_HINT))
    }
}

#[derive(clap::Args)]
pub struct Export {
    /// Each key becomes a path in it
    dir: PathBuf,
    /// Only keys that start with this, which is taken off
    #[arg(long, default_value = "", hide_default_value = true)]
    prefix: String,
    /// Allow a folder that is not empty, and replace its files
    #[arg(long)]
    overwrite: bool,
    #[command(flatten)]
    reading: Reading,
}

impl Export {
    pub fn run(self, globals: &Globals) -> Result<Report> {
        let mut phone = globals.phone()?;
        let prefix = self.reading.context.key(&self.prefix);
        let entries = values::entries(&mut phone, &prefix, self.reading.scope())?;
        let mut other_contexts = phone.contexts()?;
        other_contexts.retain(|context| *context != prefix.context);

        let versions = || entries.iter().flat_map(|entry| &entry.versions);
        let (files, bytes) = (versions().count(), versions().map(|version| version.bytes).sum());
        let bar = globals.output.bytes_bar("Exporting", bytes);
        let mut destination = Destination::open(&self.dir, self.overwrite)?;
        for entry in &entries {
            let name = entry.key.name.strip_prefix(&self.prefix).unwrap_or(&entry.key.name);
            for (index, version) in entry.versions.iter().enumerate() {
                destination
                    .write(name, version.save.fact, index == 0, |file| {
                        values::read(&mut phone, version, bar.wrap_write(file))
                    })
                    .about(&entry.key.name)?;
            }
        }
        let aside = destination.finish().at(&self.dir)?;
        let moved =
            aside.iter().map(|a| format!("Set aside in {ASIDE}: {} ({})", a.key, word(a.why)));
        let report = Report::new(json!({
            "files": files, "bytes": bytes, "set_aside": aside, "other_contexts": other_contexts,
        }));
        Ok(report
            .lines(moved)
            .line(format!("Exported {} ({}).", counted(files, "file"), HumanBytes(bytes)))
            .hint_if(
                !other_contexts.is_empty(),
                "Other contexts have keys too: see `kinfold contexts`, and pass --context.",
            ))
    }
}

/// The files under `dir`, and the names of what is left out: links, devices, and the phone's own
/// `home`, whose keys must never leave it. Refuses, before anything is saved, a file that cannot be.
pub fn walk(dir: &Path, home: &Path) -> Result<(Vec<Source>, Vec<String>)> {
    let place = |found: &fs::Metadata| (found.dev(), found.ino());
    let home_place = place(&home.metadata().at(home)?);
    dir.read_dir().at(dir)?;
    if dir.canonicalize()?.starts_with(home.canonicalize()?) {
        return Err(Kind::Refused.because("this is the phone's own folder")).at(dir);
    }
    let (mut files, mut skipped) = (Vec::new(), Vec::new());
    let mut entries = WalkDir::new(dir).min_depth(1).sort_by_file_name().into_iter();
    while let Some(entry) = entries.next() {
        let entry = entry.map_err(|error| Kind::Failed.because(error))?;
        let path = entry.path();
        let found = path.symlink_metadata().at(path)?;
        let name = path.strip_prefix(dir).ok().and_then(Path::to_str);
        let name = name.ok_or(Kind::Invalid.because("the name is not UTF-8")).at(path)?.to_owned();
        if found.is_file() {
            values::check_length(found.len()).at(path)?;
            files.push(Source { path: path.into(), name, bytes: found.len() });
        } else if !found.is_dir() {
            skipped.push(name);
        } else if place(&found) == home_place {
            entries.skip_current_dir();
            skipped.push(name);
        }
    }
    Ok((files, skipped))
}

/// Small files that will share one flush.
#[derive(Default)]
struct Batch<'a> {
    files: Vec<(Key, &'a Path)>,
    bytes: u64,
}

impl Batch<'_> {
    fn save(self, phone: &mut Client, saves: &mut Saves) -> Result<()> {
        let read = |(key, path): &(Key, &Path)| Ok((key.clone(), fs::read(path).at(path)?.into()));
        let items = self.files.iter().map(read).collect::<Result<_>>()?;
        for (save, (_, path)) in phone.put_many(items)?.into_iter().zip(&self.files) {
            saves.add(save.at(path)?);
        }
        Ok(())
    }
}

/// Whether `version` already has the file's bytes, so that an import can be run again or resumed
/// without using more of the quota.
fn is_unchanged(phone: &mut Client, file: &Source, version: &Version) -> Result<bool> {
    if version.bytes != file.bytes || version.state == SaveState::Orphaned {
        return Ok(false);
    }
    let mut held = blake3::Hasher::new();
    values::read(phone, version, &mut held)?;
    Ok(held.finalize() == blake3::Hasher::new().update_reader(File::open(&file.path)?)?.finalize())
}
