//! Taking over the one store in which a relay of 0.5.0 kept all mailboxes.

use std::fs;
use std::path::Path;
use std::sync::Arc;

use kinfold_core::{DiskError, Error, Mailboxes, Result, Store};

use crate::folder::At;
use crate::store::FileStore;

/// Has `open` open the depot in `folder`, and moves into that any such store in `data`.
///
/// The store of 0.5.0 goes only once its mailboxes are durable in the depot, so an opening that is
/// cut short loses nothing. It needs room for a second copy meanwhile.
pub(in crate::store) fn open_taking_over(
    data: &Path,
    folder: &Path,
    cache_bytes: usize,
    open: impl Fn() -> Result<(Arc<Mailboxes>, Option<u64>)>,
) -> Result<(Arc<Mailboxes>, Option<u64>)> {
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
                fs::remove_dir_all(folder).at(folder)?;
                (mailboxes, number) = open()?;
                mailboxes.migrate_from_2(open_old()?)?;
            }
            result => result?,
        }
        FileStore::remove(data)?;
    }
    Ok((mailboxes, number))
}

/// Opening such a store rewrites it, so a reader opens a copy.
pub(in crate::store) fn copy_old_store(data: &Path, to: &Path) -> Result<()> {
    for entry in fs::read_dir(data).at(data)? {
        let entry = entry.at(data)?;
        if fs::metadata(entry.path()).at(&entry.path())?.is_file() {
            let copy = to.join(entry.file_name());
            fs::copy(entry.path(), &copy).at(&copy)?;
        }
    }
    Ok(())
}
