//! `backup` and `restore`.

use std::io::Read;
use std::path::PathBuf;

use indicatif::HumanBytes;
use kinfold::{BackupFile, BackupKey, BackupSummary};
use serde_json::json;

use super::data::why_outdated;
use crate::arguments::Globals;
use crate::control::STREAMED_BYTES;
use crate::destination::inherit_from;
use crate::failure::{About, Kind, Result};
use crate::input;
use crate::output::{Report, counted, when};

#[derive(clap::Args)]
pub struct Backup {
    /// The file to write. It replaces only a backup that has no saves which this phone lacks
    file: PathBuf,
    /// The key of your earlier backups: the text, a file, or - for standard input [default: print a new one]
    key: Vec<String>,
}

impl Backup {
    pub fn run(self, globals: &Globals) -> Result<Report> {
        let given: Option<BackupKey> = input::token_if_given(&self.key)?;
        let (is_new, path) = (given.is_none(), &self.file);
        let key = given.map_or_else(kinfold::new_backup_key, Ok)?;
        if path.as_os_str() == "-" {
            return Err(Kind::Invalid.because("a backup goes to a file, so name one"));
        }
        if is_new && path.try_exists().at(path)? {
            return Err(Kind::Refused.because("it exists: give its key, or name another")).at(path);
        }
        let mut phone = globals.phone()?;
        let (file, outdated) = (BackupFile::open(path)?, why_outdated(&mut phone)?);
        phone.begin_backup(key.clone(), file.replaced().to_vec().into())?;
        let outdated = outdated.or(why_outdated(&mut phone)?);
        while let Some(piece) = phone.backup_piece()? {
            file.write(&piece)?;
        }
        inherit_from(&kinfold::follow_links(path).at(path)?, file.file())?;
        file.finish()?;
        let summary = phone.backup_summary()?;
        let mut json = json!(summary);
        json["key"] = json!(is_new.then(|| key.to_string()));
        json["may_be_outdated"] = json!(outdated.is_some());
        let report = Report::new(json)
            .lines(is_new.then(|| key.to_string()))
            .hint(format!("Backed up {}. Keep the file off this phone.", contents(summary)))
            .hint_if(
                is_new,
                "Print this key, and give it to each later backup. Nothing else opens the file.",
            );
        let Some(why) = outdated else { return Ok(report) };
        globals.output.show(report)?;
        Err(Kind::Busy.because(format!("{why}, so some values may be old or missing")))
    }
}

#[derive(clap::Args)]
pub struct Restore {
    /// The backup, or - for standard input
    file: PathBuf,
    /// Its key: the text, a file, or - for standard input
    #[arg(required = true)]
    key: Vec<String>,
}

impl Restore {
    pub fn run(self, globals: &Globals) -> Result<Report> {
        if self.file.as_os_str() == "-" && self.key == ["-"] {
            return Err(
                Kind::Invalid.because("standard input can bring the backup or its key, not both")
            );
        }
        let (key, path) = (input::token(&self.key)?, &self.file);
        let (mut file, mut phone) = (input::open(path)?, globals.phone()?);
        phone.begin_restore(key)?;
        loop {
            let mut piece = Vec::with_capacity(STREAMED_BYTES);
            match file.by_ref().take(STREAMED_BYTES as u64).read_to_end(&mut piece).at(path)? {
                0 => break,
                _ => phone.restore_piece(piece.into())?,
            }
        }
        let summary = phone.finish_restore()?;
        let (contents, made) = (contents(summary), when(Some(summary.made_s)));
        Ok(Report::new(summary)
            .line(format!("Made a new draft with {contents}, from a backup that was made {made}."))
            .hint("Earlier invitations and acceptances do not count for it. Next: `kinfold invite guardian`."))
    }
}

fn contents(summary: BackupSummary) -> String {
    format!("{} ({})", counted(summary.values, "value"), HumanBytes(summary.bytes))
}
