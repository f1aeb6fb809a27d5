//! `export`.

use std::io;
use std::path::PathBuf;

use indicatif::HumanBytes;
use kinfold::{Entry, Key, Scope, Version};
use serde_json::json;

use super::data::{Reading, why_outdated};
use super::snapshot::Snapshot;
use super::values::{self, PAGE_ENTRIES};
use crate::arguments::Globals;
use crate::control::Client;
use crate::control::pages::Query;
use crate::destination::{ASIDE, AsideList, Destination, Why, prepare_for_batches};
use crate::failure::{About, Kind, Result};
use crate::output::{Report, counted, word};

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
        prepare_for_batches();
        let mut phone = globals.phone()?;
        let prefix = self.reading.context.key(&self.prefix);
        let mut outdated = why_outdated(&mut phone)?;
        let query =
            Query { prefix: prefix.clone(), scope: self.reading.scope(), is_pending: false };
        let mut snapshot = Snapshot::take(&mut phone, globals, query)?;
        let mut other_contexts = phone.contexts_within(self.reading.scope())?;
        other_contexts.retain(|context| *context != prefix.context);

        let bar = globals.output.bytes_bar("Exporting", 0);
        let (mut files, mut bytes) = (0usize, 0);
        let mut destination = Destination::open(&self.dir, self.overwrite, &globals.home()?)?;
        loop {
            outdated = outdated.or(why_outdated(&mut phone)?);
            let Some(page) = snapshot.next(&mut phone)? else { break };
            let mut write = |phone: &mut Client, all: Vec<((&Key, bool), Version)>| {
                bar.inc_length(all.iter().map(|(_, version)| version.bytes).sum());
                values::read_each(phone, all, |(key, preferred), version, mut value| {
                    let path = match self.reading.scope() {
                        _ if preferred => {
                            Ok(key.name.strip_prefix(&self.prefix).unwrap_or(&key.name))
                        }
                        Scope::History => Err(Why::EarlierValue),
                        Scope::Latest | Scope::Settled | Scope::Restored => {
                            Err(Why::ConcurrentValue)
                        }
                    };
                    let fill = |file: &mut dyn io::Write| value.write_to(bar.wrap_write(file));
                    if destination.write(key, path, version.save.fact, fill).about(&key.name)? {
                        (files, bytes) = (files + 1, bytes + version.bytes);
                    }
                    Ok(())
                })
            };
            let all = page.iter().flat_map(|entry| {
                let versions = entry.versions.iter().cloned().enumerate();
                versions.map(|(index, version)| ((&entry.key, index == 0), version))
            });
            write(&mut phone, all.collect())?;
            for Entry { key, versions, .. } in page.iter().filter(|entry| entry.more) {
                let mut last = versions.last().map(|it| it.save);
                while last.is_some() {
                    let earlier = phone.history(key.clone(), last, PAGE_ENTRIES)?;
                    last = earlier.get(PAGE_ENTRIES - 1).map(|it| it.save);
                    write(&mut phone, earlier.into_iter().map(|it| ((key, false), it)).collect())?;
                }
            }
        }
        bar.finish_and_clear();
        let unreadable = destination.unreadable();
        let aside = destination.finish().at(&self.dir)?;
        let report = Report::new(json!({
            "files": files, "bytes": bytes, "other_contexts": other_contexts,
            "may_be_outdated": outdated.is_some(), "unreadable": unreadable,
        }));
        let report = with_set_aside(report, aside)?
            .line(format!("Exported {} ({}).", counted(files, "file"), HumanBytes(bytes)))
            .hint_if(
                !other_contexts.is_empty(),
                format!("Other contexts have keys too, so pass --context: {other_contexts:?}."),
            );
        let report = fail_if_unreadable(globals, report, &unreadable)?;
        let Some(why) = outdated else { return Ok(report) };
        globals.output.show(report)?;
        Err(Kind::Busy.because(format!("{why}, so some files may be old or missing")))
    }
}

/// Passes on the report of an export, or shows it and fails if the values of some `keys` are not in it.
pub fn fail_if_unreadable(globals: &Globals, report: Report, keys: &[String]) -> Result<Report> {
    let Some(first) = keys.first() else { return Ok(report) };
    globals.output.show(report.lines(keys.iter().map(|key| format!("Not exported: {key}"))))?;
    let count = counted(keys.len(), "value");
    Err(Kind::Failed.because(format!(
        "the rest was exported, but this phone no longer holds {count}, first that of {first}"
    )))
}

/// Adds to the report of an export what it has set aside.
pub fn with_set_aside(report: Report, aside: AsideList) -> Result<Report> {
    Ok(report.led_by("set_aside", aside.entries()?, |it| {
        format!("Set aside in {ASIDE}: {} ({})", it.key, word(it.why))
    }))
}
