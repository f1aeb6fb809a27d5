//! A phone's folder, and what else outlives the reopening of its node.

use std::path::PathBuf;
use std::sync::Arc;

use kinfold_core::{Config, DiskError, Event, Node, Vault, VaultContents};
use parking_lot::Mutex;
use tokio::sync::broadcast;

use super::Notice;
use crate::driver::Start;
use crate::folder::{Folder, check_name, folder_in_home};
use crate::net::Credentials;
use crate::store::FileStore;
use crate::vault::FileVault;
use crate::{Hook, RelayList, Result};

/// The newest signed relay list, in the home folder.
pub const LIST_FILE: &str = "relays.toml";

pub struct Home {
    /// An absolute path, since the working directory may change.
    pub folder: PathBuf,
    /// Held from the first opening on, also while the node is down.
    pub lock: Option<Folder>,
    pub config: Config,
    pub cache_bytes: usize,
    pub vault: Option<AppVault>,
    pub on_event: Option<Hook<Event>>,
    pub notices: broadcast::Sender<Notice>,
    /// The last damage that an opening met and repaired, which fails no call.
    pub damage: Arc<Mutex<Option<String>>>,
}

impl Home {
    /// Opens the disks and the node on them.
    pub fn open(&mut self, start: Start) -> Result<(Node, Credentials)> {
        match &self.lock {
            // If the home has gone, a new phone must not take this one's place unasked.
            Some(locked) => check_name(&self.folder, locked.lock_file())?,
            None => self.lock = Some(Folder::open_bare(&self.folder)?),
        }
        let open_vault = || -> Result<Box<dyn Vault>, DiskError> {
            Ok(match &self.vault {
                Some(vault) => Box::new(vault.clone()),
                None => Box::new(FileVault::open(&folder_in_home(&self.folder, "vault")?)?),
            })
        };
        // Loading the vault raises its file's format, which 0.5.0 refuses.
        let mut loaded = None;
        let fence = || Loaded::new(open_vault()?).map(|vault| loaded = Some(Box::new(vault) as _));
        let data = folder_in_home(&self.folder, "data")?;
        let store = FileStore::open_fencing(&data, self.cache_bytes, fence)?;
        let vault = loaded.map_or_else(open_vault, Ok)?;
        let Start { relays, seed, now, repair } = start;
        let config = Config { relays, ..self.config.clone() };
        let node = Node::open_phone(Box::new(store), vault, config, seed, now, repair)?;
        let credentials = Credentials::new(node.peer_secret()?);
        Ok((node, credentials))
    }

    /// An event has been flushed, and the frames of that flush have not left.
    pub fn event(&mut self, event: Event) {
        if let Some(hook) = &self.on_event {
            hook.call(&event);
        }
        self.notices.send(Notice::Event(event)).ok();
    }

    /// The node was opened again after a disk error.
    pub fn reopened(&mut self) {
        self.notices.send(Notice::Missed).ok();
    }

    /// A newer relay list was adopted.
    pub fn keep_list(&mut self, list: &RelayList) {
        // The list is in use either way, and a relay hands it over again at the next open.
        if let Err(error) = list.save(&self.folder.join(LIST_FILE)) {
            tracing::warn!(%error, "the relay list was not kept");
        }
    }
}

/// The app's vault, lent to each node in turn.
#[derive(Clone)]
pub struct AppVault(Arc<Mutex<Box<dyn Vault>>>);

impl AppVault {
    pub fn new(vault: Box<dyn Vault>) -> Self {
        Self(Arc::new(Mutex::new(vault)))
    }
}

impl Vault for AppVault {
    fn load(&mut self) -> Result<VaultContents, DiskError> {
        self.0.lock().load()
    }

    fn store(&mut self, blob: &[u8]) -> Result<(), DiskError> {
        self.0.lock().store(blob)
    }
}

/// A vault that was loaded before its node asked, and is not asked twice.
struct Loaded {
    contents: Option<VaultContents>,
    vault: Box<dyn Vault>,
}

impl Loaded {
    fn new(mut vault: Box<dyn Vault>) -> Result<Self, DiskError> {
        Ok(Self { contents: Some(vault.load()?), vault })
    }
}

impl Vault for Loaded {
    fn load(&mut self) -> Result<VaultContents, DiskError> {
        self.contents.take().map_or_else(|| self.vault.load(), Ok)
    }

    fn store(&mut self, blob: &[u8]) -> Result<(), DiskError> {
        self.contents = None;
        self.vault.store(blob)
    }
}
