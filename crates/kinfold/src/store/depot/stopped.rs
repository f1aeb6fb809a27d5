//! Reading the data folder of a relay that has stopped, without changing a byte of its mailboxes.

use std::path::Path;
use std::sync::Arc;

use kinfold_core::limits::Limits;
use kinfold_core::{Depot, Error, Losses, Mailboxes, Result, Stint};
use tempfile::TempDir;

use super::opening::FOLDER;
use super::synced::Synced;
use super::{FileDepot, Shared, bar, open_mailboxes, stint};
use crate::folder::{At, Folder};
use crate::store::FileStore;
use crate::store::sectors::Sectors;
use crate::store::upgrade::relay::copy_old_store;

const CACHE_BYTES: usize = 64 << 20;

/// The relay cannot start until this is dropped.
pub(crate) struct StoppedFolder {
    pub mailboxes: Arc<Mailboxes>,
    /// Whether it is not the very folder that the relay used last.
    pub is_copy: bool,
    /// What opening it has stepped over.
    pub losses: Losses,
    /// Its files, if it is of 0.7.0 or later, and is known to be that one.
    original: Option<Arc<Shared>>,
    _old: Option<Folder>,
    _scratch: TempDir,
}

impl StoppedFolder {
    /// `note` names the relay's last folder.
    pub fn open(data: &Path, note: &Path) -> Result<Self> {
        let _scratch = tempfile::tempdir().at(&std::env::temp_dir())?;
        if FileStore::exists(data)? {
            let _old = Some(Folder::open_to_read(data)?);
            copy_old_store(data, _scratch.path())?;
            let mailboxes = open_mailboxes(_scratch.path(), Limits::relay(), CACHE_BYTES, 1)?;
            let losses = Losses::default();
            return Ok(Self { mailboxes, is_copy: false, losses, original: None, _old, _scratch });
        }
        if !data.join(FOLDER).is_dir() {
            return Err(Error::NotFound(format!("{} holds no mailboxes", data.display())));
        }
        let folder = Folder::open_to_read(&data.join(FOLDER))?;
        let sectors = Arc::new(Sectors::open(&Folder::open(_scratch.path())?)?);
        let (number, is_copy) = stint::last(&folder, &sectors, stint::noted(note)?)?;
        let is_original = !is_copy && !stint::may_hide_copy(&folder)?;
        let knows_synced_end = Synced::read(&folder, &sectors)?.is_some();
        let depot = FileDepot::of(folder, sectors)?;
        let original = is_original.then(|| depot.shared.clone());
        if depot.has_skipped {
            tracing::warn!(folder = %data.display(), "the log is damaged or torn, so guardians may have to bring some saves");
        }
        let mut losses = depot.take_losses();
        losses.has_unnamed |= depot.has_skipped && !knows_synced_end && losses.mailboxes.is_empty();
        depot.stint.get_or_init(|| Stint { folder: number, id: 0 });
        let mailboxes = Mailboxes::new(Box::new(depot), Limits::relay(), CACHE_BYTES, 1);
        Ok(Self { mailboxes, is_copy, losses, original, _old: None, _scratch })
    }

    /// Fails if [`bar`](Self::bar) would for want of room, and changes nothing.
    pub fn check_room_for_bar(&self) -> Result<()> {
        self.original.iter().try_for_each(|it| bar::check_room(&it.log.folder))
    }

    /// Keeps the relay from starting again. It leaves what may be a copy alone.
    pub fn bar(&self) -> Result<()> {
        self.original.iter().try_for_each(|it| bar::make(&it.log.folder))
    }
}
