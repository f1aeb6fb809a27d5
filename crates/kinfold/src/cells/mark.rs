//! Which cell a data folder belongs to.
//!
//! Twins take all that a relay holds, and take a folder on which a relay has been sure for an old one of its own.
//! So a relay opens only its own cell's folder, or an empty one. The **mark** is an empty file, whose name says whose.

use std::fs;
use std::path::Path;

use kinfold_core::Membership;

use crate::files::cannot;
use crate::folder::{At, Folder, open_private};
use crate::store::has_depot;
use crate::{Error, Result};

const PREFIX: &str = "of-cell-";

/// Refuses the folder `data` unless it is for a relay with this `membership`, or for one of no cell. It marks a new one.
pub(crate) fn claim(data: &Path, membership: Option<&Membership>) -> Result<()> {
    let own = membership.map(|it| format!("{PREFIX}{}-in-{:.16}", it.cell, it.layout.service()));
    let theirs = match (find(data)?, &own) {
        (found, _) if found == own => return Ok(()),
        (Some(mark), _) => format!("another cell, as its file {mark} says"),
        (None, Some(own)) if !has_depot(data)? => {
            let (folder, path) = (Folder::open_bare(data, Default::default())?, data.join(own));
            open_private(&path).at(&path)?;
            return Ok(folder.sync()?);
        }
        (None, _) => "a relay that is in no cell".into(),
    };
    Err(Error::Invalid(format!(
        "{} has the mailboxes of {theirs}: give this relay its own data folder, or an empty one",
        data.display()
    )))
}

fn find(data: &Path) -> Result<Option<String>> {
    if !data.is_dir() {
        return Ok(None);
    }
    let names = fs::read_dir(data).and_then(|entries| {
        let name = |entry: fs::DirEntry| entry.file_name().to_string_lossy().into_owned();
        entries.map(|entry| entry.map(name)).collect::<Result<Vec<_>, _>>()
    });
    let names = names.map_err(cannot(format!("read {}", data.display())))?;
    Ok(names.into_iter().find(|name| name.starts_with(PREFIX)))
}
