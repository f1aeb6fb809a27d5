//! Opening a relay's data folder, and taking over the one store that 0.5.0 kept there.

use std::path::Path;
use std::sync::Arc;

use kinfold_core::limits::Limits;
use kinfold_core::{DiskError, Error, Mailboxes, Result, Store};

use super::{FileDepot, stint};
use crate::folder::At;
use crate::store::FileStore;

/// The depot's own folder, inside the data folder.
pub(super) const FOLDER: &str = "mailboxes";

/// Opens the mailboxes in a relay's data folder. The bounds are those of [`Mailboxes::new`].
///
/// The store of 0.5.0 goes only once its mailboxes are durable in the depot, so an opening that is
/// cut short loses nothing. It needs room for a second copy meanwhile.
pub fn open_mailboxes(
    data: &Path,
    limits: Limits,
    cache_bytes: usize,
    places: usize,
) -> Result<Arc<Mailboxes>> {
    open_noted_mailboxes(data, None, limits, cache_bytes, places)
}

/// The same, with a `note` outside the folder, by which an earlier one that is put back is noticed.
/// It is first written once there are mailboxes.
pub(crate) fn open_noted_mailboxes(
    data: &Path,
    note: Option<&Path>,
    limits: Limits,
    cache_bytes: usize,
    places: usize,
) -> Result<Arc<Mailboxes>> {
    let (folder, noted) = (data.join(FOLDER), note.map_or(Ok(None), stint::noted)?);
    let open = || -> Result<_> {
        let depot = FileDepot::open(&folder)?;
        let number = depot.prepare(noted)?;
        Ok((Mailboxes::new(Box::new(depot), limits.clone(), cache_bytes, places), number))
    };
    let (mut mailboxes, mut number) = open()?;
    if FileStore::exists(data)? {
        tracing::info!("moving the mailboxes of 0.5.0");
        let open_old = || -> Result<_> {
            let mut old = FileStore::open(data, cache_bytes)?;
            // A mailbox that has lost a row is forgotten when that row is missed.
            old.salvage()?;
            Ok(Box::new(old))
        };
        match mailboxes.migrate_from_2(open_old()?) {
            // Earlier tries may have filled the disk with copies. The old store still has it all.
            Err(Error::Disk(DiskError::Full)) => {
                drop(mailboxes);
                std::fs::remove_dir_all(&folder).at(&folder)?;
                (mailboxes, number) = open()?;
                mailboxes.migrate_from_2(open_old()?)?;
            }
            result => result?,
        }
        FileStore::remove(data)?;
    }
    if let Some((note, number)) = note.zip(number)
        && Some(number) != noted
        && (noted.is_some() || mailboxes.journal_count()? > 0)
    {
        stint::note(note, number);
    }
    Ok(mailboxes)
}
