//! How a depot notices that its folder is a copy, which may have been put back from a backup.

use std::fs::File;
use std::io::{Read, Write};
use std::path::Path;

use kinfold_core::{DiskError, Stint};

use crate::files;
use crate::folder::{At, Folder, open_private, unless_full};
use crate::vault::{Mark, Origin};

const FILE: &str = "origin";
const NEXT_FILE: &str = "origin.new";

/// The file holds the folder's number and its own origin. Each opening makes a new one, so that a copy
/// which was written over the old one is noticed too. A folder with no such file is new or from before
/// 0.7.0. That is a copy too, as is any with another number, if the relay has `noted` one.
pub(super) fn begin(folder: &Folder, noted: Option<u64>) -> Result<Stint, DiskError> {
    let random = || getrandom::u64().map_err(|why| DiskError::Failed(why.to_string()));
    let number = match folder.has(FILE)? {
        true => read(folder.path()).filter(|number| noted.is_none_or(|noted| noted == *number)),
        false => noted.is_none().then_some(Stint::default().folder),
    };
    let number = number.map_or_else(random, Ok)?;
    unless_full(write(folder, number))?;
    Ok(Stint { folder: number, id: random()? })
}

/// The number of the relay's last folder, which is kept at `path`, outside of it.
pub(super) fn noted(path: &Path) -> Option<u64> {
    std::fs::read_to_string(path).ok()?.trim().parse().ok()
}

/// A relay may be unable to write beside its key, and runs without the note.
pub(super) fn note(path: &Path, folder: &Path) {
    let Some(number) = read(folder).filter(|number| Some(*number) != noted(path)) else { return };
    if let Err(error) = files::replace(path, &format!("{number}\n")) {
        tracing::warn!(%error, "an old data folder that is put back may go unnoticed");
    }
}

/// `None` for a copy, and for a file that is damaged.
fn read(folder: &Path) -> Option<u64> {
    let mut file = File::open(folder.join(FILE)).ok()?;
    let (mut number, mut mark) = ([0; 8], Mark::default());
    file.read_exact(&mut number).and_then(|()| file.read_exact(&mut mark)).ok()?;
    Origin::of(&file).ok()?.made(mark).then_some(u64::from_le_bytes(number))
}

fn write(folder: &Folder, number: u64) -> Result<(), DiskError> {
    let path = folder.path().join(NEXT_FILE);
    let mut file = open_private(&path).at(&path)?;
    let mark = Origin::of(&file).at(&path)?.mark();
    file.write_all(&[&number.to_le_bytes()[..], &mark].concat()).at(&path)?;
    file.sync_all().at(&path)?;
    folder.rename(NEXT_FILE, FILE)
}
