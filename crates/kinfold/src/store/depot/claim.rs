//! Claiming a stopped relay's folder for one service, so that it stays that relay's last word.
//!
//! The *bar* is a folder in the place of the file that a relay writes as it starts, so it cannot. It holds the
//! folder's origin, so whoever deletes it is left with a copy.
//! The *claim* is a file that names the service's wait. It outlasts the bar, and so shows that the relay may have run again.

use std::fs;
use std::io::ErrorKind;
use std::path::Path;

use kinfold_core::Hash;

use super::stint::{self, NEXT_FILE as BAR};
use crate::folder::{At, Folder};
use crate::{Error, Result, files};

const FILE: &str = "claim";
const BROKEN: &str = "broken";

/// Says whether the folder has had no other claim, and has been barred ever since this one. What may be a copy is
/// left alone, and can show only that this is not so.
pub(super) fn make(folder: &Folder, claim: Hash, is_original: bool) -> Result<Option<bool>> {
    let (file, bar, claim) = (folder.path().join(FILE), folder.path().join(BAR), claim.to_string());
    let earlier = match fs::read(&file) {
        Err(error) if error.kind() == ErrorKind::NotFound => None,
        bytes => Some(bytes.at(&file)?),
    };
    let was_barred = bar.is_dir();
    let holds = earlier.as_ref().is_none_or(|it| was_barred && it == claim.as_bytes());
    if !is_original {
        return Ok((!holds).then_some(false));
    }
    if !was_barred {
        earlier.iter().try_for_each(|_| files::replace(&file, BROKEN))?;
        folder.remove(BAR)?;
        fs::create_dir(&bar).at(&bar)?;
        folder.sync()?;
    }
    files::replace(&bar.join("README"), format!("{}.\n", why_barred(folder.path())))?;
    stint::move_into_bar(folder)?;
    if earlier.is_none() {
        files::replace(&file, claim)?;
    }
    Ok(Some(holds))
}

pub(super) fn refuse_if_barred(folder: &Path) -> Result<()> {
    if folder.join(BAR).is_dir() { Err(Error::Refused(why_barred(folder))) } else { Ok(()) }
}

fn why_barred(folder: &Path) -> String {
    format!(
        "`kinfold service import` has given this relay's mailboxes to a service, so it must not run. To go back \
         to it, stop that service for good, and delete {}. Its mailboxes then count as out of date, \
         so guardians bring what the service has saved",
        folder.join(BAR).display()
    )
}
