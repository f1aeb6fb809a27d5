//! Keeping a relay from starting once a service has its mailboxes, since it would be a second service with that key.
//!
//! The *bar* is a folder in the place of the file that a relay writes as it starts, so it cannot. It holds the
//! folder's origin, so whoever deletes it is left with a copy.

use std::fs;
use std::path::Path;

use super::stint::{self, NEXT_FILE as BAR};
use crate::folder::{At, Folder};
use crate::{Error, Result, files};

/// Fails unless the folder can take one. It leaves nothing behind.
pub(super) fn check_room(folder: &Folder) -> Result<()> {
    let try_it = || {
        let trial = tempfile::tempdir_in(folder.path())?;
        ["README", "origin"].into_iter().try_for_each(|it| fs::write(trial.path().join(it), it))
    };
    try_it().map_err(files::cannot(format!(
        "keep the old relay from starting, which takes two small files in {}",
        folder.path().display()
    )))
}

/// Call it again if it is cut short.
pub(super) fn make(folder: &Folder) -> Result<()> {
    let bar = folder.path().join(BAR);
    if !bar.is_dir() {
        folder.remove(BAR)?;
        fs::create_dir(&bar).at(&bar)?;
        folder.sync()?;
    }
    files::replace(&bar.join("README"), format!("{}.\n", why_barred(folder.path())))?;
    stint::move_into_bar(folder)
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
