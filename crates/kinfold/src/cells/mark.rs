//! Which cell a data folder belongs to.
//!
//! Twins take all that a relay holds, and take a folder on which a relay has been sure for an old one of its own.
//! So a relay opens only its own cell's folder, or an empty one. The **mark** is an empty file, whose name says whose.
//!
//! A disk also keeps numbers of layouts and generations, which begin again under a new `layout.key`. So a second mark
//! names the layouts' signer.

use std::fs;
use std::path::Path;

use kinfold_core::{Mailboxes, Membership, PeerKey};

use super::kept;
use crate::files::cannot;
use crate::folder::{At, Folder, open_private};
use crate::store::{FileStore, StoppedFolder, has_depot};
use crate::{Error, Result};

const OF_CELL: &str = "of-cell-";
const OF_SIGNER: &str = "of-signer-";

/// Refuses the folder `data` unless it is for a relay with this `membership`, or for one of no cell. It marks a new one.
pub(crate) fn claim(data: &Path, membership: Option<&Membership>) -> Result<()> {
    let own = membership.map(|it| format!("{OF_CELL}{}-in-{:.16}", it.cell, it.layout.service()));
    match (find(data, OF_CELL)?, &own) {
        (found, _) if found == own => {}
        (Some(mark), _) => return refuse(data, &format!("another cell, as its file {mark} says")),
        (None, Some(own)) if !has_depot(data)? => make(data, own)?,
        (None, _) => return refuse(data, "a relay that is in no cell"),
    }
    membership.map_or(Ok(()), |it| claim_for_signer(data, it.layout.signer()))
}

/// The first release with cells made no such mark, so there the kept layout speaks.
fn claim_for_signer(data: &Path, signer: PeerKey) -> Result<()> {
    let name = |signer: PeerKey| format!("{OF_SIGNER}{signer:.16}");
    match find(data, OF_SIGNER)? {
        Some(mark) if mark == name(signer) => Ok(()),
        None if kept::read(data).is_none_or(|it| it.layout.signer() == signer) => {
            make(data, &name(signer))
        }
        _ => refuse(
            data,
            "a service with another `layout.key`, which only a backup can bring across",
        ),
    }
}

/// A relay that only forwards has no mark. It would tend the mailboxes of a separate relay, which an import still needs.
pub(crate) fn require_empty(data: &Path, mailboxes: &Mailboxes) -> Result<()> {
    if mailboxes.journal_count()? == 0 { Ok(()) } else { refuse(data, "a separate relay") }
}

/// The same before the folder is opened, which writes to it and upgrades it. What cannot be read so is left to that.
pub(crate) fn require_empty_unopened(data: &Path, note: &Path) -> Result<()> {
    if FileStore::exists(data)? {
        return refuse(data, "a separate relay");
    }
    StoppedFolder::open(data, note).map_or(Ok(()), |it| require_empty(data, &it.mailboxes))
}

fn refuse(data: &Path, theirs: &str) -> Result<()> {
    Err(Error::Invalid(format!(
        "{} has the mailboxes of {theirs}: give this relay its own data folder, or an empty one",
        data.display()
    )))
}

fn make(data: &Path, mark: &str) -> Result<()> {
    let (folder, path) = (Folder::open_bare(data, Default::default())?, data.join(mark));
    open_private(&path).at(&path)?;
    Ok(folder.sync()?)
}

fn find(data: &Path, prefix: &str) -> Result<Option<String>> {
    if !data.is_dir() {
        return Ok(None);
    }
    let names = fs::read_dir(data).and_then(|entries| {
        let name = |entry: fs::DirEntry| entry.file_name().to_string_lossy().into_owned();
        entries.map(|entry| entry.map(name)).collect::<Result<Vec<_>, _>>()
    });
    let names = names.map_err(cannot(format!("read {}", data.display())))?;
    Ok(names.into_iter().find(|name| name.starts_with(prefix)))
}
