//! How a depot notices that its folder is a copy, which may have been put back from a backup.

use std::io::{Read, Write};

use kinfold_core::{DiskError, Stint};

use crate::folder::{At, Folder, open_private, unless_full};
use crate::vault::{Mark, Origin};

const FILE: &str = "origin";
const NEXT_FILE: &str = "origin.new";

/// The file holds the folder's number and its own origin. Each opening makes a new one, so that a copy
/// which was written over the old one is noticed too.
pub(super) fn begin(folder: &Folder) -> Result<Stint, DiskError> {
    let random = || getrandom::u64().map_err(|why| DiskError::Failed(why.to_string()));
    let number = match folder.has(FILE)? {
        true => read(folder).map_or_else(random, Ok)?,
        false => Stint::default().folder,
    };
    unless_full(write(folder, number))?;
    Ok(Stint { folder: number, id: random()? })
}

/// `None` for a copy, and for a file that is damaged.
fn read(folder: &Folder) -> Option<u64> {
    let mut file = open_private(&folder.path().join(FILE)).ok()?;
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
