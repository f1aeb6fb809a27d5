//! `changes`.

use std::collections::BTreeSet;

use serde_json::json;

use super::values::PAGE_ENTRIES;
use crate::arguments::Globals;
use crate::failure::Result;
use crate::input;
use crate::output::{Report, table};

#[derive(clap::Args)]
pub struct Changes {
    /// The token that this command printed last time, or a file that has it
    since: Vec<String>,
}

impl Changes {
    pub fn run(self, globals: &Globals) -> Result<Report> {
        let since = (!self.since.is_empty()).then(|| input::token_within(&self.since, after_keys));
        let mut since = since.transpose()?;
        let (mut phone, mut keys) = (globals.phone()?, Some(BTreeSet::new()));
        let last = loop {
            let mut page = phone.changes(since.take(), PAGE_ENTRIES)?;
            keys = keys.zip(page.keys.take()).map(|(mut all, new)| {
                all.extend(new);
                all
            });
            if !page.more {
                break page;
            }
            since = Some(page.token);
        };
        let (token, may_be_outdated) = (last.token.to_string(), last.may_be_outdated);
        let listed = keys.as_ref().map(|keys| {
            Vec::from_iter(keys.iter().map(|it| json!({ "context": it.context, "key": it.name })))
        });
        let report = Report::new(
            json!({ "keys": listed, "token": token, "may_be_outdated": may_be_outdated }),
        );
        let lines = match keys {
            None => vec!["Any key may have changed.".into()],
            Some(keys) if keys.is_empty() => vec!["No key has changed.".into()],
            Some(keys) => {
                table(["CONTEXT", "KEY"], keys.into_iter().map(|it| [it.context, it.name]))
            }
        };
        Ok(report.lines(lines).line(token))
    }
}

/// This command prints its token last, after any number of keys with any names.
fn after_keys(printed: &str) -> &str {
    &printed[printed.rfind("kinfold-changes-").unwrap_or(0)..]
}
