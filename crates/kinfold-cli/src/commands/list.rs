//! `list`, which holds one page of keys at a time.

use std::io::{self, BufWriter, Seek, Write};

use kinfold::{Entry, Key, Version};
use serde_json::json;
use tempfile::SpooledTempFile;

use super::data::{Reading, VERSION_DIGITS, hint_if_outdated, saved_when, version_json};
use super::values::PAGE_ENTRIES;
use crate::arguments::Globals;
use crate::control::Client;
use crate::control::pending::Page;
use crate::failure::Result;
use crate::output::{json_line, table, word};

/// A longer listing waits in a file without a name.
const SPOOL_MEMORY_BYTES: usize = 4 << 20;

#[derive(clap::Args)]
pub struct List {
    /// Only keys that start with this
    #[arg(default_value = "", hide_default_value = true)]
    prefix: String,
    /// Only keys with a value or a delete that is not acknowledged
    #[arg(long, conflicts_with = "settled")]
    pending: bool,
    /// Also show each version's name, device and time
    #[arg(long, short)]
    long: bool,
    #[command(flatten)]
    reading: Reading,
}

/// A listing that is being written.
struct Listing<W> {
    out: W,
    is_json: bool,
    is_long: bool,
    /// The keys so far.
    keys: usize,
    /// Each waits to be lined up with the others. A pending delete has no version.
    rows: Vec<(String, Option<Version>)>,
    has_header: bool,
}

impl List {
    pub fn run(self, globals: &Globals) -> Result<()> {
        let mut phone = globals.phone()?;
        let out = spool(globals)?;
        let (is_json, is_long) = (globals.output.json, self.long);
        let mut listing =
            Listing { out, is_json, is_long, keys: 0, rows: Vec::new(), has_header: false };
        self.list(&mut phone, &mut listing)?;
        if !is_json {
            hint_if_outdated(&mut phone, globals)?;
        }
        print_spool(phone, listing.finish()?)
    }

    fn list(&self, phone: &mut Client, listing: &mut Listing<impl Write>) -> Result<()> {
        let (prefix, scope) = (self.reading.context.key(&self.prefix), self.reading.scope());
        let mut after = None;
        loop {
            let page = match self.pending {
                true => phone.list_pending(prefix.clone(), after, PAGE_ENTRIES, scope)?,
                false => {
                    Page::of(phone.list(prefix.clone(), after, PAGE_ENTRIES, scope)?, PAGE_ENTRIES)
                }
            };
            page.entries.into_iter().try_for_each(|entry| listing.add(phone, entry))?;
            let Some(next) = page.next else { return Ok(()) };
            after = Some(next);
        }
    }
}

/// Where a listing waits until it is whole.
pub(super) fn spool(globals: &Globals) -> Result<BufWriter<SpooledTempFile>> {
    Ok(BufWriter::new(tempfile::spooled_tempfile_in(SPOOL_MEMORY_BYTES, globals.home()?)))
}

/// Lets go of the phone first, since whoever reads the listing may run commands that need it.
pub(super) fn print_spool(phone: Client, spool: BufWriter<SpooledTempFile>) -> Result<()> {
    drop(phone);
    let mut spool = spool.into_inner().map_err(io::IntoInnerError::into_error)?;
    spool.rewind()?;
    let mut out = io::stdout().lock();
    Ok(io::copy(&mut spool, &mut out).and_then(|_| out.flush())?)
}

impl<W: Write> Listing<W> {
    fn add(&mut self, phone: &mut Client, entry: Entry) -> Result<()> {
        let (Entry { key, mut versions, mut more }, mut separator) = (entry, "");
        if self.is_json {
            let start = if self.keys == 0 { "{\"keys\":[" } else { "," };
            write!(self.out, "{start}{{\"key\":{},\"versions\":[", json_line(&key.name))?;
        } else if versions.is_empty() {
            self.add_row(&key, None)?;
        }
        self.keys += 1;
        while let Some(last) = versions.last().map(|last| last.save) {
            for version in std::mem::take(&mut versions) {
                if self.is_json {
                    write!(self.out, "{separator}{}", json_line(&version_json(&version)))?;
                    separator = ",";
                } else {
                    self.add_row(&key, Some(version))?;
                }
            }
            if more {
                versions = phone.history(key.clone(), Some(last), PAGE_ENTRIES)?;
                more = versions.len() == PAGE_ENTRIES;
            }
        }
        Ok(self.out.write_all(if self.is_json { b"]}" } else { b"" })?)
    }

    fn finish(mut self) -> io::Result<W> {
        match (self.is_json, self.keys) {
            (true, 0) => writeln!(self.out, "{}", json!({ "keys": [] }))?,
            (true, _) => writeln!(self.out, "]}}")?,
            (false, _) => self.write_rows()?,
        }
        Ok(self.out)
    }

    fn add_row(&mut self, key: &Key, version: Option<Version>) -> io::Result<()> {
        self.rows.push((key.name.clone(), version));
        if self.rows.len() < PAGE_ENTRIES { Ok(()) } else { self.write_rows() }
    }

    fn write_rows(&mut self) -> io::Result<()> {
        let rows = self.rows.drain(..).map(|(key, version)| match version {
            Some(Version { save, bytes, state, device_name, saved_s, .. }) => {
                let name = format!("{:.VERSION_DIGITS$}", save.fact);
                [word(state), bytes.to_string(), name, device_name, saved_when(saved_s), key]
            }
            None => ["pending", "deleted", "-", "-", "-", &key].map(String::from),
        });
        let lines = match self.is_long {
            true => table(["STATE", "BYTES", "VERSION", "DEVICE", "SAVED", "KEY"], rows),
            false => table(
                ["STATE", "BYTES", "KEY"],
                rows.map(|[state, bytes, .., key]| [state, bytes, key]),
            ),
        };
        let skipped = usize::from(std::mem::replace(&mut self.has_header, true));
        lines.iter().skip(skipped).try_for_each(|line| writeln!(self.out, "{line}"))
    }
}
