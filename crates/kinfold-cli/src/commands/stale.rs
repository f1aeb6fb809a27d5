//! `export-stale`.

use std::path::PathBuf;

use indicatif::HumanBytes;
use kinfold::{Entry, Key};
use serde_json::json;

use super::export::{fail_if_unreadable, with_set_aside};
use super::values::PAGE_ENTRIES;
use crate::arguments::Globals;
use crate::destination::{Destination, Why, prepare_for_batches};
use crate::failure::{About, Result};
use crate::output::{Report, counted};

const WARNING: &str = "These may be out of date, and newer keys may be missing.";

#[derive(clap::Args)]
pub struct Export {
    /// An empty folder. Keys go under keys/ in it, and those of other contexts under contexts/NAME/
    dir: PathBuf,
}

impl Export {
    pub fn run(self, globals: &Globals) -> Result<Report> {
        prepare_for_batches();
        let mut phone = globals.phone()?;
        let mut page = phone.list_stale(None, PAGE_ENTRIES)?;
        let mut destination = Destination::open(&self.dir, false, &globals.home()?)?;
        let (mut files, mut bytes) = (0usize, 0);
        while let Some(last) = page.last().map(|entry| entry.key.clone()) {
            for Entry { key, versions, .. } in page {
                for (rank, version) in versions.iter().enumerate() {
                    let path = path(&key);
                    let path = if rank == 0 { Ok(&*path) } else { Err(Why::ConcurrentValue) };
                    let written = destination.write(&key, path, version.save.fact, |file| {
                        for index in 0.. {
                            let Some(chunk) = phone.read_stale(version.clone(), index)? else {
                                break;
                            };
                            file.write_all(&chunk)?;
                        }
                        Ok(())
                    });
                    if written.about(&key.name)? {
                        (files, bytes) = (files + 1, bytes + version.bytes);
                    }
                }
            }
            page = phone.list_stale(Some(last), PAGE_ENTRIES)?;
        }
        let unreadable = destination.unreadable();
        let aside = destination.finish().at(&self.dir)?;
        let report = json!({
            "files": files, "bytes": bytes, "may_be_stale": true,
            "unreadable": unreadable,
        });
        let (files, bytes) = (counted(files, "file"), HumanBytes(bytes));
        let done = format!("Exported {files} ({bytes}). {WARNING}");
        fail_if_unreadable(
            globals,
            with_set_aside(Report::new(report), aside)?.line(done),
            &unreadable,
        )
    }
}

fn path(Key { context, name }: &Key) -> String {
    if context.is_empty() { format!("keys/{name}") } else { format!("contexts/{context}/{name}") }
}
