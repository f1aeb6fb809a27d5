//! `succeed` and `abandon`.

use kinfold::{FormerJournal, Succession};
use serde_json::json;

use crate::arguments::Globals;
use crate::failure::Result;
use crate::output::{Report, counted};

#[derive(clap::Args)]
pub struct Succeed {
    /// Copy what this phone has, even if it knows of saves that it lacks or has an open cancel
    #[arg(long)]
    partial: bool,
}

impl Succeed {
    pub fn run(self, globals: &Globals) -> Result<Report> {
        let mut phone = globals.phone()?;
        let is_first = phone.former_journal()?.is_none();
        let done = phone.succeed(self.partial)?;
        let copied = counted(done.copied, "save");
        let report = match is_first {
            true => Report::new(done)
                .line(format!("Made a successor as a draft, and copied {copied} to it."))
                .hint("Next: `kinfold invite guardian`, and `invite device` for each other device. `kinfold abandon` goes back."),
            false => Report::new(done).line(format!("Copied {copied} more from the former identity.")),
        };
        Ok(match phone.orphans(None, 1).is_ok_and(|it| !it.is_empty()) {
            true => report.line("It has orphans, such as other devices' pending saves. Let those devices join, and then see `kinfold orphans`."),
            false => report,
        })
    }
}

#[derive(clap::Args)]
pub struct Abandon {
    /// Give up the identity that this phone's own succeeds
    #[arg(long)]
    former: bool,
    /// Do that even if it has saves that are not copied, or copies that are not acknowledged
    #[arg(long, requires = "former")]
    partial: bool,
}

impl Abandon {
    pub fn run(self, globals: &Globals) -> Result<Report> {
        let mut phone = globals.phone()?;
        let former = phone.former_journal()?.map(|former| former.journal);
        if self.former {
            phone.abandon_former(self.partial)?;
            let report = Report::new(json!({ "journal": former }));
            return Ok(report.line("This phone has given up its former identity."));
        }
        let journal = phone.own_journal()?;
        phone.abandon_identity()?;
        Ok(Report::new(json!({ "journal": journal })).line(match former {
            Some(_) => "This phone is back in its former identity.",
            None => "This phone has no identity now.",
        }))
    }
}

/// The line of `status` about a former identity.
pub fn describe(former: FormerJournal) -> String {
    let next = match former.has_uncopied {
        true => "which may have saves that are not copied: see `kinfold succeed`",
        false if former.awaits_guardians => {
            "all copied, and kept until the copies are acknowledged"
        }
        false => "all copied: `kinfold abandon --former` gives it up",
    };
    format!("former    identity {:.12}, {next}", former.identity)
}

/// What to tell someone who accepts an invitation to a successor.
pub fn caution(succession: Succession) -> String {
    let former = succession.former.identity;
    match succession.has_acted_since {
        true => format!(
            "WARNING: this claims to succeed identity {former:.12}, but that has gone on without the \
             inviter, who may be a thief. Call its owner before you send this back."
        ),
        false => format!(
            "This is a new identity, which claims to succeed {former:.12}. Compare the code with its owner by voice."
        ),
    }
}
