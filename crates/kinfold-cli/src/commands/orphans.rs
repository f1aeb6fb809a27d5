//! `orphans`: the saves that no guardian will acknowledge. It holds one page of them at a time.

use std::collections::BTreeSet;
use std::io::Write;

use kinfold::limits::ORPHANS_COUNTED_MAX;
use kinfold::{Key, Orphan};
use serde_json::json;

use super::data::saved_when;
use super::list::print_spool;
use super::values::{PAGE_ENTRIES, Saves, next_step};
use crate::arguments::Globals;
use crate::control::{Choice, Client};
use crate::failure::{About, Kind, Result};
use crate::output::{Report, counted, json_line, table, word};
use crate::spool::Spool;

/// A message names at most this many keys.
const NAMED_KEYS_MAX: usize = 20;

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("choice").args(["keep", "discard"]))]
pub struct Orphans {
    /// Only these keys
    keys: Vec<String>,
    /// Only keys of this context
    #[arg(long, short)]
    context: Option<String>,
    /// Save each again, from this device
    #[arg(long)]
    keep: bool,
    /// Put each key back as it is without its orphans
    #[arg(long)]
    discard: bool,
    /// Stay online until that is acknowledged
    #[arg(long, short, requires = "choice")]
    wait: bool,
}

impl Orphans {
    pub fn run(self, globals: &Globals) -> Result<()> {
        let mut phone = globals.phone()?;
        self.check_keys(&mut phone)?;
        if self.keep || self.discard {
            let report = self.decide(&mut phone, globals)?;
            drop(phone);
            return globals.output.show(report);
        }
        let (mut out, mut is_first, is_json) =
            (Spool::new(globals.home()?), true, globals.output.json);
        out.write_all(if is_json { b"{\"orphans\":[" } else { b"" })?;
        self.for_each_page(&mut phone, |_, page| {
            let text = match is_json {
                true => [if is_first { "" } else { "," }, &json_items(page)].concat(),
                false => lines(page).skip(usize::from(!is_first)).map(|line| line + "\n").collect(),
            };
            is_first = false;
            Ok(out.write_all(text.as_bytes())?)
        })?;
        out.write_all(if is_json { b"]}\n" } else { b"" })?;
        print_spool(phone, out)?;
        globals.output.hint(match is_first {
            true => "There are no orphans.",
            false => "Pass --keep if they are yours, or --discard if they may be a thief's.",
        });
        Ok(())
    }

    /// Fails unless each key that was named has orphans, and for a save in just one context.
    fn check_keys(&self, phone: &mut Client) -> Result<()> {
        let mut found = BTreeSet::new();
        if !self.keys.is_empty() {
            self.for_each_page(phone, |_, page| {
                found.extend(page.iter().map(|orphan| orphan.key.clone()));
                Ok(())
            })?;
        }
        for name in &self.keys {
            match found.iter().filter(|key| key.name == *name).count() {
                0 => return Err(Kind::NotFound.because(format!("\"{name}\" has no orphan"))),
                2.. if self.keep || self.discard => {
                    let why =
                        format!("\"{name}\" has orphans in several contexts, so pass --context");
                    return Err(Kind::Invalid.because(why));
                }
                _ => {}
            }
        }
        Ok(())
    }

    /// Keeps or discards the orphans, a page in each sync of the disk.
    fn decide(&self, phone: &mut Client, globals: &Globals) -> Result<Report> {
        let (mut keys, mut saves, mut left) = (0usize, Saves::default(), BTreeSet::new());
        let mut decide =
            |phone: &mut Client, mut names: Vec<Key>, choice, left: &mut BTreeSet<Key>| {
                names.dedup();
                for (key, save) in names.iter().zip(phone.end_orphans(names.clone(), choice)?) {
                    match save {
                        Err(failure) if failure.kind == Kind::Conflict => {
                            left.extend((left.len() < PAGE_ENTRIES).then(|| key.clone()));
                        }
                        save => save.about(&key.name)?.into_iter().for_each(|save| {
                            saves.add(save);
                            keys += 1;
                        }),
                    }
                }
                Ok(keys)
            };
        // A delete may be of the old name of a value, so all values come first.
        let choices =
            if self.keep { &[Choice::KeepValue, Choice::Keep][..] } else { &[Choice::Discard] };
        let (mut done, mut goes_on) = (0, true);
        while goes_on {
            let before = done;
            left.clear();
            for &choice in choices {
                self.for_each_page(phone, |phone, page| {
                    let names = page.iter().map(|orphan| orphan.key.clone()).collect();
                    decide(phone, names, choice, &mut left).map(|keys| done = keys)
                })?;
            }
            // Orphans on different pages may each need the other to be chosen.
            if self.keep && done == before && !left.is_empty() {
                done = decide(phone, Vec::from_iter(left.clone()), Choice::Keep, &mut left)?;
            }
            // A batch may have waited for an orphan on a later page.
            goes_on = self.keep && done > before && !left.is_empty();
        }
        let state = saves.state(phone, self.wait, globals.output)?;
        if !left.is_empty() {
            let more = if left.len() > NAMED_KEYS_MAX { " and others" } else { "" };
            return Err(Kind::Conflict.because(format!(
                "all is done but for {}{more}: name it together with each key of its batch that has a \
                 later orphan or a newer value, or discard the orphans of that key first. \
                 A key that has several values, has orphans in no known order, has just \
                 changed or has lost a put of its batch needs a `put` or a `delete`, and then --discard if \
                 any orphan is left. The new name of a moved value is discarded only while its old name \
                 has just one value: otherwise --keep it",
                Vec::from_iter(left.iter().take(NAMED_KEYS_MAX).map(|it| format!("\"{}\"", it.name))).join(", ")
            )));
        }
        let done = if self.keep { "Kept" } else { "Discarded" };
        Ok(Report::new(json!({ "keys": keys, "state": state }))
            .line(format!("{done} the orphans of {}: {}.", counted(keys, "key"), word(state)))
            .hints(next_step(phone, state, globals.output)))
    }

    /// Visits each page that has any of the chosen orphans, sorted by key and time.
    fn for_each_page(
        &self,
        phone: &mut Client,
        mut visit: impl FnMut(&mut Client, &[Orphan]) -> Result<()>,
    ) -> Result<()> {
        let mut after = None;
        loop {
            let mut page = phone.orphans(after, PAGE_ENTRIES)?;
            after = page.get(PAGE_ENTRIES - 1).map(|last| last.save);
            page.retain(|Orphan { key, .. }| {
                (self.keys.is_empty() || self.keys.contains(&key.name))
                    && self.context.as_ref().is_none_or(|context| *context == key.context)
            });
            page.sort_by(|a, b| (&a.key, a.saved_s, a.save).cmp(&(&b.key, b.saved_s, b.save)));
            if !page.is_empty() {
                visit(phone, &page)?;
            }
            if after.is_none() {
                return Ok(());
            }
        }
    }
}

/// A status's count of orphans, in words.
pub fn count(orphaned_saves: u64) -> String {
    let more = if orphaned_saves >= ORPHANS_COUNTED_MAX as u64 { " or more" } else { "" };
    counted(orphaned_saves, "save") + more
}

fn json_items(orphans: &[Orphan]) -> String {
    let items = orphans.iter().map(|Orphan { key, save, bytes, device, device_name, saved_s }| {
        json_line(&json!({
            "context": key.context, "key": key.name, "fact": save.fact, "bytes": bytes,
            "device": device, "device_name": device_name, "saved_s": saved_s,
        }))
    });
    Vec::from_iter(items).join(",")
}

/// A header, and a line for each.
fn lines(orphans: &[Orphan]) -> impl Iterator<Item = String> {
    let rows = orphans.iter().map(|Orphan { key, bytes, device_name, saved_s, .. }| {
        let bytes = bytes.map_or("deleted".into(), |bytes| bytes.to_string());
        [bytes, device_name.clone(), saved_when(*saved_s), key.context.clone(), key.name.clone()]
    });
    table(["BYTES", "DEVICE", "SAVED", "CONTEXT", "KEY"], rows).into_iter()
}
