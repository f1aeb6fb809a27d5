//! The signed lists that a relay of a cell has gone by, kept on its disk.
//!
//! A mailbox takes a list into account only when it is next used. One that finds a version missing is out of date,
//! since that version may have given its journal to other relays.
//! So relays pass them on to each other before any mailbox, which a new disk or a new cell needs.

use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use kinfold_core::limits::{RELAY_LISTS_KEPT_MAX, RELAY_LISTS_SHARED_BYTES_MAX};
use kinfold_core::{Mailboxes, PeerKey};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::net::Directory;
use crate::{RelayList, files};

const FILE: &str = "kept-lists.toml";

pub struct KeptLists {
    path: PathBuf,
    operator: Option<PeerKey>,
    /// The newest last.
    lists: Mutex<Vec<RelayList>>,
    is_unsaved: AtomicBool,
    saving: Mutex<()>,
}

#[derive(Default, Serialize, Deserialize)]
struct Stored {
    lists: Vec<RelayList>,
}

impl KeptLists {
    /// Those in the folder `data`. A file that cannot be read is as good as none.
    pub fn load(data: &Path, operator: Option<PeerKey>) -> Self {
        let (path, lists, is_unsaved) = (data.join(FILE), Mutex::default(), false.into());
        let kept = Self { path, operator, lists, is_unsaved, saving: Mutex::default() };
        kept.add(files::read_toml::<Stored>(&kept.path).unwrap_or_default().lists);
        kept
    }

    /// Tells the mailboxes of the service with this `key` of those before the present one.
    pub fn recall(&self, (key, directory): (PeerKey, &Directory), mailboxes: &Mailboxes) {
        let present = directory.signed().map_or(0, |(version, _)| version);
        for list in self.lists.lock().iter().filter(|it| it.version < present) {
            mailboxes.follow_list(key, list.version, &list.relays);
        }
    }

    /// Adds the present one, and saves any that are new. It blocks.
    pub fn follow(&self, directory: &Directory) {
        let _saving = self.saving.lock();
        let newer = directory.newer_than(self.lists.lock().last().map_or(0, |it| it.version));
        let has_added = self.add(newer.and_then(|(_, it)| postcard::from_bytes(&it).ok()));
        if !(self.is_unsaved.swap(false, SeqCst) || has_added) {
            return;
        }
        let stored = Stored { lists: self.lists.lock().clone() };
        if let Err(error) = files::to_toml(&stored).and_then(|it| files::replace(&self.path, it)) {
            tracing::warn!(%error, "after a restart, this version of the list may count as skipped");
        }
    }

    /// A frame for another relay, with the newest first.
    pub fn share(&self) -> Vec<u8> {
        // No frame may be empty.
        let mut frame = vec![0];
        for list in self.lists.lock().iter().rev().filter_map(|it| postcard::to_stdvec(it).ok()) {
            if frame.len() + list.len() > RELAY_LISTS_SHARED_BYTES_MAX {
                break;
            }
            frame.extend(list);
        }
        frame
    }

    /// Takes those of such a frame that are before the present one.
    pub fn take(&self, frame: &[u8], directory: &Directory) {
        let (present, mut rest) = (
            directory.signed().map_or(0, |(version, _)| version),
            frame.get(1..).unwrap_or_default(),
        );
        let next = || {
            let list: RelayList;
            (list, rest) = postcard::take_from_bytes(rest).ok()?;
            Some(list)
        };
        let lists = std::iter::from_fn(next).take(RELAY_LISTS_KEPT_MAX);
        self.is_unsaved.fetch_or(self.add(lists.filter(|it| it.version < present)), SeqCst);
    }

    /// Says whether any is new, and signed.
    fn add(&self, others: impl IntoIterator<Item = RelayList>) -> bool {
        let mut lists = self.lists.lock();
        let count = lists.len();
        for list in others {
            if let Err(place) = lists.binary_search_by_key(&list.version, |it| it.version)
                && self.operator.is_some_and(|it| list.is_signed_by(it))
            {
                lists.insert(place, list);
            }
        }
        let (has_added, excess) =
            (lists.len() > count, lists.len().saturating_sub(RELAY_LISTS_KEPT_MAX));
        lists.drain(..excess);
        has_added
    }
}

#[test]
fn a_relay_keeps_the_newest_lists_of_its_operator() {
    let ([data, other], secret) = (
        [(); 2].map(|()| tempfile::tempdir().unwrap()),
        kinfold_core::crypto::SigningSecret::from_bytes([1; 32]),
    );
    let (data, operator) = (data.path(), PeerKey(secret.public()));
    let (directory, newest) =
        (Directory::new(Vec::new(), Some(operator)), RELAY_LISTS_KEPT_MAX as u64 + 1);
    let load = |data| KeptLists::load(data, Some(operator));
    for version in 1..=newest {
        let relay = kinfold_core::Contact { key: operator, address: Some("host:1".into()) };
        directory.adopt(&RelayList::sign(version, vec![relay], &secret).unwrap());
        load(data).follow(&directory);
    }
    let new = load(other.path());
    new.take(&load(data).share(), &directory);
    new.follow(&directory);
    for data in [data, other.path()] {
        assert!(load(data).lists.lock().iter().map(|it| it.version).eq(2..=newest));
    }
    assert!(KeptLists::load(data, Some(PeerKey([2; 32]))).lists.lock().is_empty());
}
