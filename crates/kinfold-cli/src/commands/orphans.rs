//! `orphans`: the saves that a removed device left, and that no guardian will acknowledge.

use std::collections::BTreeMap;

use kinfold::limits::ORPHANS_COUNTED_MAX;
use kinfold::{Orphan, SaveState};
use serde_json::json;

use super::SYNC_HINT;
use super::data::saved_when;
use super::values::{self, Saves};
use crate::arguments::Globals;
use crate::failure::{About, Kind, Result};
use crate::output::{Report, counted, table, word};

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
    pub fn run(self, globals: &Globals) -> Result<Report> {
        let mut phone = globals.phone()?;
        let mut orphans = values::all_pages(Vec::new(), |last: Option<&Orphan>, count| {
            phone.orphans(last.map(|last| last.save), count)
        })?;
        orphans.retain(|Orphan { key, .. }| {
            (self.keys.is_empty() || self.keys.contains(&key.name))
                && self.context.as_ref().is_none_or(|context| *context == key.context)
        });
        if let Some(key) =
            self.keys.iter().find(|key| orphans.iter().all(|it| it.key.name != **key))
        {
            return Err(Kind::NotFound.because(format!("\"{key}\" has no orphan")));
        }
        orphans.sort_by(|a, b| (&a.key, a.saved_s, a.save).cmp(&(&b.key, b.saved_s, b.save)));
        if !self.keep && !self.discard {
            return Ok(listing(&orphans));
        }
        // One save ends all the orphans of its key. It keeps the one that the listing shows last.
        let last: BTreeMap<_, _> = orphans.into_iter().map(|it| (it.key.clone(), it)).collect();
        if let Some(name) =
            self.keys.iter().find(|name| last.keys().filter(|key| key.name == **name).count() > 1)
        {
            let why = format!("\"{name}\" has orphans in several contexts, so pass --context");
            return Err(Kind::Invalid.because(why));
        }
        let (keys, mut saves) = (last.len(), Saves::default());
        let mut left = Vec::new();
        for (key, orphan) in last {
            let save =
                if self.keep { phone.keep_orphan(orphan) } else { phone.discard_orphan(orphan) };
            match save {
                Err(failure) if failure.kind == Kind::Conflict => {
                    left.push(format!("\"{}\"", key.name))
                }
                save => saves.add(save.about(&key.name)?),
            }
        }
        let state = saves.state(&mut phone, self.wait, globals.output)?;
        if !left.is_empty() {
            return Err(Kind::Conflict.because(format!(
                "all is done but for {}: a key that has several values or has just changed needs a \
                 `put` or a `delete`",
                left.join(", ")
            )));
        }
        let done = if self.keep { "Kept" } else { "Discarded" };
        Ok(Report::new(json!({ "keys": keys, "state": state }))
            .line(format!("{done} the orphans of {}: {}.", counted(keys, "key"), word(state)))
            .hint_if(state == SaveState::Pending && phone.is_alone(), SYNC_HINT))
    }
}

/// A status's count of orphans, in words.
pub fn count(orphaned_saves: u64) -> String {
    let more = if orphaned_saves >= ORPHANS_COUNTED_MAX as u64 { " or more" } else { "" };
    counted(orphaned_saves, "save") + more
}

fn listing(orphans: &[Orphan]) -> Report {
    let json = orphans.iter().map(|Orphan { key, save, bytes, device, device_name, saved_s }| {
        json!({
            "context": key.context, "key": key.name, "fact": save.fact, "bytes": bytes,
            "device": device, "device_name": device_name, "saved_s": saved_s,
        })
    });
    let rows = orphans.iter().map(|Orphan { key, bytes, device_name, saved_s, .. }| {
        let bytes = bytes.map_or("deleted".into(), |bytes| bytes.to_string());
        [bytes, device_name.clone(), saved_when(*saved_s), key.context.clone(), key.name.clone()]
    });
    Report::new(json!({ "orphans": json.collect::<Vec<_>>() }))
        .lines(table(["BYTES", "DEVICE", "SAVED", "CONTEXT", "KEY"], rows))
        .hint(match orphans {
            [] => "There are no orphans.",
            _ => "Pass --keep if they are yours, or --discard if they may be a thief's.",
        })
}
