//! How a depot notices that its folder is a copy, which may have been put back from a backup.

use std::fs::File;
use std::io::ErrorKind;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use kinfold_core::{DiskError, Stint};

use crate::files;
use crate::folder::{At, Folder, open_private, unless_full};
use crate::store::sectors::Sectors;
use crate::vault::{Origin, is_linked_into};

const FILE: &str = "origin";
pub(super) const NEXT_FILE: &str = "origin.new";
/// Where the file is while an import bars the folder.
const BARRED_FILE: &str = "origin.new/origin";

/// The file holds the folder's number and its own origin. Each opening makes a new one, so that a copy
/// which was written over the old one is noticed too. A folder with no such file is new or from before
/// 0.7.0. That is a copy too, as is any with another number, if the relay has `noted` one.
/// So is one that `has_gone_back`, since any of its mailboxes may be an older one.
/// It also says whether the folder keeps the stint's number, which a full disk can prevent.
pub(super) fn begin(
    folder: &Folder,
    sectors: &Sectors,
    noted: Option<u64>,
    has_gone_back: bool,
) -> Result<(Stint, bool), DiskError> {
    let ((number, is_copy), path) = (last(folder, sectors, noted)?, folder.path().display());
    if is_copy {
        tracing::warn!(folder = %path, "this is not the relay's last data folder, so its mailboxes are out of date");
    } else if has_gone_back {
        tracing::warn!(folder = %path, "part of the log is damaged or missing, so its mailboxes are out of date");
        // That takes no room. It counts as a copy from now on, even if its new number cannot be stored.
        let origin = folder.path().join(FILE);
        open_private(&origin)
            .and_then(|it| it.set_len(0).and_then(|()| it.sync_all()))
            .at(&origin)?;
    }
    let is_known = !is_copy && !has_gone_back;
    let number = if is_known { number } else { random()? };
    let is_kept = match write(folder, number) {
        Err(DiskError::Full) => is_known,
        written => written.map(|()| true)?,
    };
    Ok((Stint { folder: number, id: random()? }, is_kept))
}

/// Gives a new folder a number that no other has. Those of 0.8.0 and before all began with 0.
pub(super) fn found(folder: &Folder) -> Result<(), DiskError> {
    if folder.has(FILE)? { Ok(()) } else { unless_full(write(folder, random()?)) }
}

/// The number that the folder will keep, if it has one and is no copy. This takes no lock, and writes nothing.
pub(super) fn peek(folder: &Path, noted: Option<u64>) -> Result<Option<u64>, DiskError> {
    let path = folder.join(FILE);
    let found = match std::fs::read(&path) {
        Err(error) if error.kind() == ErrorKind::NotFound => None,
        bytes => parse(&path, &bytes.at(&path)?)?,
    };
    Ok(found.filter(|it| !is_copy(*it, noted)).map(|(number, _)| number))
}

/// The number that the folder has had so far, and whether it is a copy.
pub(super) fn last(
    folder: &Folder,
    sectors: &Sectors,
    noted: Option<u64>,
) -> Result<(u64, bool), DiskError> {
    let Some(path) = find(folder)? else { return Ok((Stint::default().folder, noted.is_some())) };
    let (number, is_original) = parse(&path, &sectors.read_file(&path)?)?.unwrap_or_default();
    Ok((number, is_copy((number, is_original), noted)))
}

/// Whether a folder that does not look like a copy may be one: it has no origin, or is a snapshot of hard links.
/// Only the lock is older than every such snapshot, since each start makes a new origin.
pub(super) fn may_hide_copy(folder: &Folder) -> Result<bool, DiskError> {
    Ok(find(folder)?.is_none() || is_linked_into(folder.lock_file(), folder).at(folder.path())?)
}

/// Leaves a copy of the file in its place. Call it again if it is cut short.
pub(super) fn move_into_bar(folder: &Folder) -> crate::Result<()> {
    let barred = folder.path().join(BARRED_FILE);
    if find(folder)?.as_ref() != Some(&barred) {
        folder.rename(FILE, BARRED_FILE)?;
    }
    let bar = folder.path().join(NEXT_FILE);
    File::open(&bar).and_then(|it| it.sync_all()).at(&bar)?;
    files::replace(&folder.path().join(FILE), std::fs::read(&barred).at(&barred)?)
}

fn find(folder: &Folder) -> Result<Option<PathBuf>, DiskError> {
    let is_barred = folder.path().join(NEXT_FILE).is_dir() && folder.has(BARRED_FILE)?;
    let name = if is_barred { BARRED_FILE } else { FILE };
    Ok(folder.has(name)?.then(|| folder.path().join(name)))
}

fn is_copy((number, is_original): (u64, bool), noted: Option<u64>) -> bool {
    !is_original || noted.is_some_and(|noted| noted != number)
}

fn random() -> Result<u64, DiskError> {
    getrandom::u64().map_err(|why| DiskError::Failed(why.to_string()))
}

/// The number of the relay's last folder, which is kept at `path`, outside of it.
pub(super) fn noted(path: &Path) -> Result<Option<u64>, DiskError> {
    let text = match std::fs::read(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        text => text.at(path)?,
    };
    Ok(String::from_utf8_lossy(&text).trim().parse().ok())
}

/// A relay may be unable to write beside its key, and runs without the note.
pub(super) fn note(path: &Path, number: u64) {
    if let Err(error) = files::replace(path, format!("{number}\n")) {
        tracing::warn!(%error, "an old data folder that is put back may go unnoticed");
    }
}

/// Its number, and whether it is the original. `None` for a file that is missing or damaged. An error says nothing about the folder.
fn parse(path: &Path, bytes: &[u8]) -> Result<Option<(u64, bool)>, DiskError> {
    let parts = bytes.split_first_chunk().and_then(|(it, rest)| Some((*it, *rest.first_chunk()?)));
    let Some((number, mark)) = parts else { return Ok(None) };
    let origin = File::open(path).and_then(|file| Origin::of(&file)).at(path)?;
    Ok(Some((u64::from_le_bytes(number), origin.made(mark))))
}

fn write(folder: &Folder, number: u64) -> Result<(), DiskError> {
    let path = folder.path().join(NEXT_FILE);
    let file = open_private(&path).at(&path)?;
    let mark = Origin::of(&file).at(&path)?.mark();
    file.write_all_at(&[&number.to_le_bytes()[..], &mark].concat(), 0).at(&path)?;
    file.sync_all().at(&path)?;
    folder.rename(NEXT_FILE, FILE)
}
