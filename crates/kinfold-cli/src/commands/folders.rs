//! `import`.

use std::collections::{HashMap, HashSet};
use std::fs::{self, File};
use std::io::{self, Read};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use indicatif::{HumanBytes, ProgressBar};
use kinfold::limits::KEY_BYTES_MAX;
use kinfold::{Entry, Key, SaveState, Scope, Version};
use rustix::fs::OFlags;
use serde::Serialize;
use serde_bytes::ByteBuf;
use serde_json::json;
use walkdir::WalkDir;

use super::data::Writing;
use super::values::{self, Saves, Value};
use crate::arguments::Globals;
use crate::control::{Client, PIECE_BYTES};
use crate::destination::{ASIDE, own_folders};
use crate::failure::{About, Kind, Result};
use crate::output::{Report, counted, word};
use crate::source::{self, Steady};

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

/// What is under a folder.
#[derive(Default)]
pub struct Found {
    pub files: Vec<Source>,
    /// Links, devices, what an export set aside, and the phone's own home, whose keys must never
    /// leave it.
    pub skipped: Vec<String>,
    pub failed: Vec<Unread>,
}

/// A file or folder that could not be read.
#[derive(Serialize)]
pub struct Unread {
    pub name: String,
    pub why: String,
}

impl Import {
    pub fn run(self, globals: &Globals) -> Result<Report> {
        let mut phone = globals.phone()?;
        let Found { files, skipped, failed } = walk(&self.dir, &globals.home()?)?;
        let key = |file: &Source| self.writing.context.key(self.prefix.clone() + &file.name);
        if let Some(file) = files.iter().find(|file| key(file).name.len() > KEY_BYTES_MAX) {
            let message = format!("a key has {KEY_BYTES_MAX} bytes at most");
            return Err(Kind::Invalid.because(message)).at(&file.path);
        }
        let prefix = self.writing.context.key(&self.prefix);
        let mut after = None;
        let mut page = values::entries(&mut phone, &prefix, &mut after, Scope::Latest)?;

        let bar = globals.output.bytes_bar("Importing", files.iter().map(|file| file.bytes).sum());
        let mut run = Importing { bar, failed, tally: Tally::default(), batch: Batch::default() };
        // A file that the phone has already is left alone, so that an import can be run again or
        // resumed without using more of the quota. Of several values, it must be the one that `get`
        // prints. If none would do, two devices would each replace the other's for ever.
        let by_name = HashMap::<_, _>::from_iter(files.iter().map(|file| (&*file.name, file)));
        let mut unchanged = HashSet::new();
        while !page.is_empty() {
            let mut alike = Vec::new();
            let lost = phone.may_have_lost(page.iter().map(|it| it.key.clone()).collect())?;
            for (Entry { key, versions, .. }, _) in page.into_iter().zip(lost).filter(|it| !it.1) {
                let name = key.name.strip_prefix(&self.prefix);
                let Some(&file) = name.and_then(|name| by_name.get(name)) else { continue };
                let held = versions.into_iter().take(1);
                let held =
                    held.filter(|it| it.bytes == file.bytes && it.state != SaveState::Orphaned);
                alike.extend(held.map(|version| (file, version)));
            }
            values::read_each(&mut phone, alike, |file, version, value| {
                if !unchanged.contains(&file.name) && is_unchanged(file, value).at(&file.path)? {
                    unchanged.insert(&file.name);
                    run.bar.inc(file.bytes);
                    run.tally.add_unchanged(version);
                }
                Ok(())
            })?;
            page = values::entries(&mut phone, &prefix, &mut after, Scope::Latest)?;
        }
        for file in files.iter().filter(|file| !unchanged.contains(&file.name)) {
            run.save(&mut phone, key(file), file)?;
        }
        run.flush(&mut phone)?;
        run.bar.finish_and_clear();

        let (Tally { saves, files, bytes, unchanged }, failed) = (run.tally, run.failed);
        let state = saves.state(&mut phone, self.writing.wait, globals.output)?;
        let (count, size) = (counted(files, "file"), HumanBytes(bytes));
        let report = Report::new(json!({
            "files": files, "bytes": bytes, "unchanged": unchanged, "skipped": skipped,
            "failed": failed, "state": state,
        }))
        .lines(skipped.iter().map(|name| format!("Skipped {name}")))
        .lines(failed.iter().map(|Unread { name, why }| format!("Not saved: {name}: {why}")))
        .line(format!("Imported {count} ({size}, {unchanged} unchanged): {}.", word(state)))
        .hints(values::next_step(&mut phone, state, globals.output));
        let [Unread { name, why }, others @ ..] = &failed[..] else { return Ok(report) };
        globals.output.show(report)?;
        let others =
            if others.is_empty() { String::new() } else { format!(" and {} more", others.len()) };
        Err(Kind::Failed.because(format!("the rest was saved, but not {name} ({why}){others}")))
    }
}

/// What is under `dir`, apart from the phone's `home`. Refuses, before anything is saved, a file
/// that no import could save.
pub fn walk(dir: &Path, home: &Path) -> Result<Found> {
    let place = |found: &fs::Metadata| (found.dev(), found.ino());
    let own = own_folders(home);
    dir.read_dir().at(dir)?;
    if dir.canonicalize()?.ancestors().flat_map(Path::metadata).any(|it| own.contains(&place(&it)))
    {
        return Err(Kind::Refused.because("this is the phone's own folder")).at(dir);
    }
    let mut all = Found::default();
    let inside = |path: &Path| path.strip_prefix(dir).unwrap_or(path).to_owned();
    let mut entries = WalkDir::new(dir).min_depth(1).sort_by_file_name().into_iter();
    while let Some(entry) = entries.next() {
        let (path, found) = match entry {
            Ok(entry) => (entry.path().to_owned(), entry.path().symlink_metadata()),
            Err(error) => {
                let path = error.path().unwrap_or(dir).to_owned();
                (path, Err(error.into_io_error().unwrap_or(io::ErrorKind::Other.into())))
            }
        };
        let found = match found {
            Ok(found) => found,
            Err(why) => {
                let name = inside(&path).display().to_string();
                all.failed.push(Unread { name, why: why.to_string() });
                continue;
            }
        };
        let name = inside(&path).into_os_string().into_string();
        let name = name.map_err(|_| Kind::Invalid.because("the name is not UTF-8")).at(&path)?;
        if found.is_file() {
            values::check_length(found.len()).at(&path)?;
            all.files.push(Source { path, name, bytes: found.len() });
        } else if !found.is_dir() {
            all.skipped.push(name);
        } else if own.contains(&place(&found)) || name.eq_ignore_ascii_case(ASIDE) {
            entries.skip_current_dir();
            all.skipped.push(name);
        }
    }
    Ok(all)
}

impl Source {
    /// It may have become a link or a pipe since the walk.
    fn open(&self) -> io::Result<Steady> {
        let flags = (OFlags::NOFOLLOW | OFlags::NONBLOCK).bits() as i32;
        Steady::new(File::options().read(true).custom_flags(flags).open(&self.path)?)
    }

    /// Its bytes, unless they fill a piece. A file that changed under it gets a second reading.
    fn read_small(&self) -> io::Result<Option<Vec<u8>>> {
        let read = || {
            let mut value = Vec::with_capacity(self.bytes as usize + 1);
            self.open()?.take(PIECE_BYTES as u64).read_to_end(&mut value)?;
            Ok((value.len() < PIECE_BYTES).then_some(value))
        };
        if self.bytes < PIECE_BYTES as u64 {
            read().or_else(|_: io::Error| read())
        } else {
            Ok(None)
        }
    }
}

/// An import under way.
struct Importing<'a> {
    bar: ProgressBar,
    failed: Vec<Unread>,
    tally: Tally,
    batch: Batch<'a>,
}

/// The files that the phone now has.
#[derive(Default)]
struct Tally {
    saves: Saves,
    files: u64,
    bytes: u64,
    unchanged: u64,
}

/// Small files that will share one flush.
#[derive(Default)]
struct Batch<'a> {
    items: Vec<(Key, ByteBuf)>,
    files: Vec<(&'a Source, u64)>,
    bytes: u64,
}

/// Tells a file's failure, after which an import goes on, from the phone's.
struct Watched<R> {
    reader: R,
    bytes: u64,
    has_failed: bool,
}

impl<'a> Importing<'a> {
    fn save(&mut self, phone: &mut Client, key: Key, file: &'a Source) -> Result<()> {
        let why = match file.read_small() {
            Ok(Some(value)) => {
                self.batch.bytes += value.len() as u64;
                self.batch.files.push((file, value.len() as u64));
                self.batch.items.push((key, value.into()));
                let is_full = self.batch.files.len() >= BATCH_FILES_MAX
                    || self.batch.bytes >= BATCH_BYTES_FULL;
                return if is_full { self.flush(phone) } else { Ok(()) };
            }
            Ok(None) => match file.open() {
                Ok(opened) => {
                    let (bytes, reader) = (opened.expected_bytes(), self.bar.wrap_read(opened));
                    let mut source = Watched { reader, bytes: 0, has_failed: false };
                    match values::save(phone, key, &mut source, bytes, None) {
                        Err(failure) if source.has_failed => failure.message,
                        save => {
                            return save.map(|it| self.tally.add(it, source.bytes)).at(&file.path);
                        }
                    }
                }
                Err(error) => error.to_string(),
            },
            Err(error) => error.to_string(),
        };
        self.failed.push(Unread { name: file.name.clone(), why });
        Ok(())
    }

    fn flush(&mut self, phone: &mut Client) -> Result<()> {
        let Batch { items, files, bytes } = std::mem::take(&mut self.batch);
        for (save, (file, bytes)) in phone.put_many(items)?.into_iter().zip(files) {
            self.tally.add(save.at(&file.path)?, bytes);
        }
        self.bar.inc(bytes);
        Ok(())
    }
}

impl Tally {
    fn add(&mut self, save: kinfold::Head, bytes: u64) {
        self.saves.add(save);
        self.files += 1;
        self.bytes += bytes;
    }

    fn add_unchanged(&mut self, version: &Version) {
        self.saves.add_found(version);
        self.files += 1;
        self.unchanged += 1;
        self.bytes += version.bytes;
    }
}

impl<R: Read> Read for Watched<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let bytes = self.reader.read(buffer).inspect_err(|_| self.has_failed = true)?;
        self.bytes += bytes as u64;
        Ok(bytes)
    }
}

/// Whether `version`, whose `value` is given if it is small, has the file's bytes. A file that
/// cannot be read has not, and saving it then names the cause.
fn is_unchanged(file: &Source, mut value: Value) -> Result<bool> {
    let mut held = blake3::Hasher::new();
    match value.write_to(&mut held) {
        Err(failure) if failure.kind == Kind::NotFound => return Ok(false),
        read => read?,
    }
    let found = file.open().and_then(|opened| source::hash(opened.into_file()));
    Ok(found.is_ok_and(|found| found == held.finalize()))
}
