//! Opening what a relay's settings name: its key, and its folder.

use std::path::PathBuf;
use std::sync::Arc;

use kinfold_core::crypto::SigningSecret;
use kinfold_core::limits::Limits;
use kinfold_core::{Mailboxes, Membership, PeerKey};

use super::RelayOptions;
use crate::cells::{mark, open_given_key};
use crate::files::cannot;
use crate::store::open_noted_mailboxes;
use crate::{Result, open_key_file};

impl RelayOptions {
    /// The relay's key. It is made if it is missing, unless it is a service's.
    pub fn open_key(&self) -> Result<SigningSecret> {
        match self.is_of_service() {
            true => open_given_key(&self.key_file),
            false => open_key_file(&self.key_file),
        }
    }

    /// The key of a relay that has one already.
    pub(crate) fn public_key(&self) -> Result<PeerKey> {
        self.key_file.metadata().map_err(cannot(format!("read {}", self.key_file.display())))?;
        Ok(PeerKey(self.open_key()?.public()))
    }

    /// How many phones may have dialled it at once.
    pub(super) fn phones_max(&self) -> usize {
        self.limits.links_max.min(self.connections_max)
    }

    /// The file that names the relay's last data folder.
    pub(crate) fn folder_note(&self) -> PathBuf {
        self.key_file.with_added_extension("folder")
    }

    /// It blocks.
    pub(crate) fn open_mailboxes(&self, membership: Option<Membership>) -> Result<Arc<Mailboxes>> {
        let (places, cache_bytes) = (self.disk_threads_max.div_ceil(2), self.cache_bytes);
        // In a cell they are on legs, which take no descriptors.
        let links_max =
            if self.cells.is_some() { self.limits.links_max } else { self.phones_max() };
        let limits = Limits { links_max, ..self.limits.clone() };
        mark::claim(&self.data, membership.as_ref())?;
        let only_forwards = self.cells.is_some() && membership.is_none();
        let (note, bounds) = (self.folder_note(), (limits, cache_bytes, places));
        if only_forwards {
            mark::require_empty_unopened(&self.data, &note)?;
        }
        let mailboxes = open_noted_mailboxes(&self.data, Some(&note), bounds, membership)?;
        if only_forwards {
            mark::require_empty(&self.data, &mailboxes)?;
        }
        self.cells.iter().try_for_each(|cells| cells.exempt_first_disk(&mailboxes))?;
        Ok(mailboxes)
    }
}
