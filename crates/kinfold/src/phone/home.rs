//! A phone's folder, and what else outlives the reopening of its node.

use std::fs;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use kinfold_core::{Config, DiskError, Event, Node, PeerKey, Vault};
use parking_lot::Mutex;

use super::Notice;
use super::app_vault::AppVault;
use super::events::Notices;
use crate::driver::Start;
use crate::folder::{Folder, check_name, folder_in_home};
use crate::net::Credentials;
use crate::store::{Fenced, FileStore, Sectors};
use crate::vault::FileVault;
use crate::{Hook, RelayList, Result};

/// The newest signed relay list, in the home folder.
pub const LIST_FILE: &str = "relays.toml";
/// An empty file, which a full disk still has room for. It is there from a write that found no room
/// until the phone is next online.
const FULL_FILE: &str = "was-full";

pub struct Home {
    /// An absolute path, since the working directory may change.
    pub folder: PathBuf,
    /// Held from the first opening on, also while the node is down, but not while it is suspended.
    pub lock: Option<Folder>,
    pub lock_wait: Duration,
    /// The key that signs relay lists.
    pub operator: Option<PeerKey>,
    pub config: Config,
    pub cache_bytes: usize,
    pub vault: Option<AppVault>,
    pub on_event: Option<Hook<Event>>,
    pub notices: Arc<Notices>,
    /// The last damage that an opening met and repaired, which fails no call.
    pub damage: Arc<Mutex<Option<String>>>,
}

impl Home {
    fn locked(&mut self) -> Result<&Folder, DiskError> {
        // If the home has gone, a new phone must not take this one's place unasked.
        self.lock.iter().try_for_each(|locked| check_name(&self.folder, locked.lock_file()))?;
        let open = || Folder::open_bare(&self.folder, self.lock_wait);
        let locked = self.lock.take().map_or_else(open, Ok)?;
        Ok(self.lock.insert(locked))
    }

    /// Opens the disks and the node on them.
    pub fn open(&mut self, start: Start) -> Result<(Node, Credentials)> {
        self.locked()?;
        let open_vault = || -> Result<_, DiskError> {
            Ok(Fenced::new(match &self.vault {
                Some(vault) => Box::new(vault.clone()),
                None => Box::new(FileVault::open(&folder_in_home(&self.folder, "vault")?)?),
            }))
        };
        let mut fenced = None;
        let fence = || open_vault()?.fence().map(|vault| fenced = Some(vault));
        let data = folder_in_home(&self.folder, "data")?;
        let store = FileStore::open_fencing(&data, self.cache_bytes, fence)?;
        let vault = Box::new(fenced.map_or_else(open_vault, Ok)?);
        let Start { relays, is_list_signed, seed, now, repair } = start;
        let config = Config { relays, is_list_signed, ..self.config.clone() };
        let node = Node::open_phone(Box::new(store), vault, config, seed, now, repair)?;
        let credentials = Credentials::new(node.peer_secret()?);
        Ok((node, credentials))
    }

    /// Lets go of the locks that outlast a closed node.
    pub fn unlock(&mut self) {
        self.vault.iter_mut().for_each(AppVault::unlock);
        self.lock.iter().for_each(Folder::unlock);
    }

    pub fn relock(&self) -> Result<(), DiskError> {
        self.lock.iter().try_for_each(Folder::relock)
    }

    /// An event has been flushed, and the frames of that flush have not left.
    pub fn event(&mut self, event: Event) {
        if let Some(hook) = &self.on_event {
            hook.call(&event);
        }
        self.notices.send(Notice::Event(event));
    }

    /// The node was opened again after a disk error, or after another process had changed the home.
    pub fn missed(&mut self) {
        self.notices.send(Notice::Missed);
    }

    /// A write found no room. The note outlives this process.
    pub fn note_full_disk(&self) {
        if let Err(error) = fs::File::create(self.folder.join(FULL_FILE)) {
            tracing::warn!(%error, "the full disk was not noted");
        }
    }

    /// Whether a write has found no room since this was last asked.
    pub fn take_full_disk(&self) -> bool {
        fs::remove_file(self.folder.join(FULL_FILE)).is_ok()
    }

    /// A missing or damaged list is no error: relays hand it over again.
    pub fn kept_list(&mut self) -> Result<Option<RelayList>, DiskError> {
        let Some(operator) = self.operator else { return Ok(None) };
        let text = Sectors::open(self.locked()?)?.read_file(&self.folder.join(LIST_FILE))?;
        Ok(toml::from_slice(&text).ok().filter(|list: &RelayList| list.is_signed_by(operator)))
    }

    /// What the disk of the data folder has free, if it says so.
    pub fn free_bytes(&self) -> Option<u64> {
        crate::folder::free_bytes(&self.folder.join("data"))
    }

    /// A newer relay list was adopted.
    pub fn keep_list(&mut self, list: &RelayList) {
        // The list is in use either way, and a relay hands it over again at the next open.
        if let Err(error) = list.save(&self.folder.join(LIST_FILE)) {
            tracing::warn!(%error, "the relay list was not kept");
        }
    }
}
