//! Opening a relay's data folder.

use std::path::Path;
use std::sync::Arc;

use kinfold_core::limits::Limits;
use kinfold_core::{Depot, Mailboxes, Membership, Result};

use super::{FileDepot, bar, stint};
use crate::store::FileStore;
use crate::store::upgrade::relay::open_taking_over;

/// The depot's own folder, inside the data folder.
pub(super) const FOLDER: &str = "mailboxes";

/// Opens the mailboxes in a relay's data folder. The bounds are those of [`Mailboxes::new`].
pub fn open_mailboxes(
    data: &Path,
    limits: Limits,
    cache_bytes: usize,
    places: usize,
) -> Result<Arc<Mailboxes>> {
    open_noted_mailboxes(data, None, (limits, cache_bytes, places), None)
}

/// Whether a relay of any release has kept mailboxes in this data folder.
pub(crate) fn has_depot(data: &Path) -> Result<bool> {
    Ok(data.join(FOLDER).exists() || FileStore::exists(data)?)
}

/// As [`open_mailboxes`], with a `note` outside the folder, by which an earlier one that is put back is noticed.
/// It is first written once there are mailboxes.
pub(crate) fn open_noted_mailboxes(
    data: &Path,
    note: Option<&Path>,
    (limits, cache_bytes, places): (Limits, usize, usize),
    membership: Option<Membership>,
) -> Result<Arc<Mailboxes>> {
    let (folder, noted) = (data.join(FOLDER), note.map_or(Ok(None), stint::noted)?);
    bar::refuse_if_barred(&folder)?;
    let open = || -> Result<_> {
        let depot = FileDepot::open(&folder)?;
        if noted.is_none() && depot.mailbox_count()? == 0 && !FileStore::exists(data)? {
            stint::found(&depot.shared.log.folder)?;
        }
        let number = depot.prepare(noted)?;
        let (depot, limits) = (Box::new(depot), limits.clone());
        let mailboxes = match membership.clone() {
            Some(membership) => Mailboxes::in_cell(depot, limits, cache_bytes, places, membership),
            None => Mailboxes::new(depot, limits, cache_bytes, places),
        };
        mailboxes.heed_losses()?;
        Ok((mailboxes, number))
    };
    let (mailboxes, number) = open_taking_over(data, &folder, cache_bytes, open)?;
    if let Some((note, number)) = note.zip(number)
        && Some(number) != noted
        && (noted.is_some() || mailboxes.journal_count()? > 0)
    {
        stint::note(note, number);
    }
    Ok(mailboxes)
}

impl FileDepot {
    /// The number of the depot in a data folder, which may be open. A copy gets one only when it is opened.
    pub(crate) fn number_in(data: &Path, note: &Path) -> Result<Option<u64>> {
        Ok(stint::peek(&data.join(FOLDER), stint::noted(note)?)?)
    }
}
