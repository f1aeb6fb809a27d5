//! `list`, which holds one page of keys at a time.

use std::io::{self, Write};

use kinfold::{Entry, Key, Version};
use serde_json::json;

use super::data::{Reading, VERSION_DIGITS, hint_if_outdated, saved_when, version_json};
use super::snapshot::Snapshot;
use super::values::PAGE_ENTRIES;
use crate::arguments::Globals;
use crate::control::Client;
use crate::control::pages::Query;
use crate::failure::Result;
use crate::output::{json_line, table, word};
use crate::spool::Spool;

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
        let out = Spool::new(globals.home()?);
        let (is_json, is_long) = (globals.output.json, self.long);
        let mut listing =
            Listing { out, is_json, is_long, keys: 0, rows: Vec::new(), has_header: false };
        let (prefix, scope) = (self.reading.context.key(&self.prefix), self.reading.scope());
        let query = Query { prefix, scope, is_pending: self.pending };
        let mut snapshot = Snapshot::take(&mut phone, globals, query)?;
        while let Some(page) = snapshot.next(&mut phone)? {
            page.into_iter().try_for_each(|entry| listing.add(&mut phone, entry))?;
        }
        if !is_json {
            hint_if_outdated(&mut phone, globals)?;
        }
        print_spool(phone, listing.finish()?)
    }
}

/// Lets go of the phone first, since whoever reads the listing may run commands that need it.
pub(super) fn print_spool(phone: Client, spool: Spool) -> Result<()> {
    drop(phone);
    let mut out = io::stdout().lock();
    Ok(io::copy(&mut spool.into_reader(), &mut out).and_then(|_| out.flush())?)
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
