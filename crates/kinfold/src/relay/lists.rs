//! The signed lists that a relay of a cell has gone by, kept on its disk.
//!
//! A mailbox takes a list into account only when it is next used. One that finds a version missing is out of date,
//! since that version may have given its journal to other relays.

use std::path::Path;

use kinfold_core::limits::RELAY_LISTS_KEPT_MAX;
use kinfold_core::{Mailboxes, PeerKey};
use serde::{Deserialize, Serialize};

use crate::net::Directory;
use crate::{RelayList, files};

const FILE: &str = "kept-lists.toml";

#[derive(Default, Serialize, Deserialize)]
pub struct KeptLists {
    /// The newest last.
    lists: Vec<RelayList>,
}

impl KeptLists {
    /// Those in the folder `data`. A file that cannot be read is as good as none.
    pub fn load(data: &Path, operator: PeerKey) -> Self {
        let mut kept: Self = files::read_toml(&data.join(FILE)).unwrap_or_default();
        kept.lists.retain(|list| list.is_signed_by(operator));
        kept
    }

    /// Tells the mailboxes of the service with this `key` of those before the present one. Call it before they hear of that.
    pub fn recall(&self, (key, directory): (PeerKey, &Directory), mailboxes: &Mailboxes) {
        let present = directory.signed().map_or(0, |(version, _)| version);
        for list in self.lists.iter().filter(|it| it.version < present) {
            mailboxes.follow_list(key, list.version, &list.relays);
        }
    }

    /// Adds the present one, if that is newer. It blocks.
    pub fn follow(&mut self, data: &Path, directory: &Directory) {
        let newer = directory.newer_than(self.lists.last().map_or(0, |it| it.version));
        let Some(list) = newer.and_then(|(_, it)| postcard::from_bytes(&it).ok()) else { return };
        self.lists.push(list);
        self.lists.drain(..self.lists.len().saturating_sub(RELAY_LISTS_KEPT_MAX));
        if let Err(error) = files::to_toml(self).and_then(|it| files::replace(&data.join(FILE), it))
        {
            tracing::warn!(%error, "after a restart, this version of the list may count as skipped");
        }
    }
}

#[test]
fn a_relay_keeps_the_newest_lists_of_its_operator() {
    let (data, secret) =
        (tempfile::tempdir().unwrap(), kinfold_core::crypto::SigningSecret::from_bytes([1; 32]));
    let (data, operator) = (data.path(), PeerKey(secret.public()));
    let (directory, newest) =
        (Directory::new(Vec::new(), Some(operator)), RELAY_LISTS_KEPT_MAX as u64 + 1);
    for version in 1..=newest {
        let relay = kinfold_core::Contact { key: operator, address: Some("host:1".into()) };
        directory.adopt(&RelayList::sign(version, vec![relay], &secret).unwrap());
        KeptLists::load(data, operator).follow(data, &directory);
    }
    assert!(KeptLists::load(data, operator).lists.iter().map(|it| it.version).eq(2..=newest));
    assert!(KeptLists::load(data, PeerKey([2; 32])).lists.is_empty());
}
