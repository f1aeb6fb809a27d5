//! Opening a relay's data folder, and taking over the one store that 0.5.0 kept there.

use std::path::Path;
use std::sync::Arc;

use kinfold_core::limits::Limits;
use kinfold_core::{Mailboxes, Result, Store};

use super::FileDepot;
use crate::store::FileStore;

/// The depot's own folder, inside the data folder.
const FOLDER: &str = "mailboxes";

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
    let depot = FileDepot::open(&data.join(FOLDER))?;
    let mailboxes = Mailboxes::new(Box::new(depot), limits, cache_bytes, places);
    if FileStore::exists(data)? {
        tracing::info!("moving the mailboxes of 0.5.0");
        let mut old = FileStore::open(data, cache_bytes)?;
        // A mailbox that has lost a row is forgotten when that row is missed.
        old.salvage()?;
        mailboxes.migrate_from_2(Box::new(old))?;
        FileStore::remove(data)?;
    }
    Ok(mailboxes)
}
