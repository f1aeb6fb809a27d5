//! How a store notices a block-level copy of itself, which has its generation.
//!
//! Before each object, a relay leaves a *stamp* in the bucket, which names a moment in its store's history. A store
//! that finds a stamp which is not from its own history deletes nothing. docs/protocol/objects.md has the rule.

use std::collections::BTreeMap;
use std::fmt;
use std::io::ErrorKind;
use std::path::PathBuf;

use kinfold_core::{JournalId, ObjectName};
use object_store::ObjectStoreExt;
use object_store::path::Path;
use parking_lot::Mutex;

use super::writers::{Tag, tag_of};
use super::{Client, TRANSFER_WAIT, Trouble};
use crate::Result;
use crate::files::{self, cannot};

/// A listing could miss both a new stamp and the one that it replaces.
const STAMPS_PER_RUN: usize = 2;
/// A stamp is dropped once another is this much later, since a copy that lacks the first also lacks that one.
const SUPERSEDED_S: i64 = 24 * 3600;
/// The runs that a data folder remembers, of those that have written an object.
const RUNS_MAX: usize = 1000;

/// One run of a relay, and a count that rises with what that run has stored.
#[derive(Clone)]
pub(crate) struct Stamp {
    pub run: String,
    pub count: u64,
}

/// What a store remembers of the relays that have written to it.
pub(crate) trait History: Send + Sync {
    /// A stamp that the journal's store has for good, and that no copy from before its last commit has.
    fn stamp(&self, id: JournalId) -> Option<Stamp>;

    /// Whether the store has come past all of these.
    fn has_all(&self, stamps: &[Stamp]) -> Result<bool>;
}

/// For each tag and run, the count and path of the stamps that this relay has in the bucket.
pub(super) type Left = BTreeMap<(Tag, String), Vec<(u64, Path)>>;

/// The history of a separate relay: a file in its data folder, with the last stamp of each run.
pub(crate) struct HistoryFile {
    path: PathBuf,
    last: Mutex<Stamp>,
}

impl Client {
    /// Call it before `name` is written. Returns the stamp that is no longer needed.
    pub(super) async fn leave(
        &self,
        stamp: Stamp,
        name: ObjectName,
    ) -> Result<Option<Path>, Trouble> {
        let tag = tag_of(&name);
        let path = self.stamps_path(tag).join(format!("{}.{stamp}", hex::encode(name)));
        self.within(TRANSFER_WAIT, self.objects().await?.put(&path, "kinfold\n".into())).await?;
        let mut all = self.shared.stamps.lock();
        let left = all.entry((tag, stamp.run)).or_default();
        left.push((stamp.count, path));
        left.sort();
        Ok((left.len() > STAMPS_PER_RUN).then(|| left.remove(0).1))
    }

    /// Whether no other copy of this store has written an object with `tag`. It drops superseded stamps.
    pub(super) fn is_only_writer(&self, tag: Tag) -> Result<bool, Trouble> {
        let Some(history) = &self.history else { return Ok(true) };
        let all = self.shared.runtime.block_on(self.all_under(&self.stamps_path(tag)))?;
        let stamps =
            all.iter().filter_map(|it| Stamp::parse(it.location.filename()?.split_once('.')?.1));
        let is_own = history.has_all(&Vec::from_iter(stamps));
        if !is_own.map_err(|error| Trouble::Down(error.to_string()))? {
            return Ok(false);
        }
        let newest_s = all.iter().map(|it| it.last_modified.timestamp()).max();
        let old = all
            .into_iter()
            .filter(|it| Some(it.last_modified.timestamp() + SUPERSEDED_S) < newest_s);
        self.shared.runtime.block_on(self.remove(old.map(|it| it.location))).ok();
        Ok(true)
    }

    fn stamps_path(&self, tag: Tag) -> Path {
        self.path("stamps").join(hex::encode(tag))
    }
}

impl Stamp {
    fn parse(text: &str) -> Option<Self> {
        let (run, count) = text.rsplit_once('.')?;
        Some(Self { run: run.into(), count: count.parse().ok()? })
    }
}

impl fmt::Display for Stamp {
    fn fmt(&self, to: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(to, "{}.{}", self.run, self.count)
    }
}

impl HistoryFile {
    /// Begins a run in the data folder `data`.
    pub fn new(data: &std::path::Path) -> Result<Self> {
        let run = hex::encode(&files::entropy()?[..8]);
        Ok(Self { path: data.join("stamps"), last: Stamp { run, count: 0 }.into() })
    }

    fn read(&self) -> Result<Vec<Stamp>> {
        let bytes = match std::fs::read(&self.path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
            read => read.map_err(cannot(format!("read {}", self.path.display())))?,
        };
        Ok(String::from_utf8_lossy(&bytes).lines().filter_map(Stamp::parse).collect())
    }
}

impl History for HistoryFile {
    /// A full disk gives none, since it must not keep values from leaving it.
    fn stamp(&self, _: JournalId) -> Option<Stamp> {
        let mut last = self.last.lock();
        last.count += 1;
        let earlier = self.read().ok()?.into_iter().filter(|it| it.run != last.run);
        let lines =
            [last.clone()].into_iter().chain(earlier).take(RUNS_MAX).map(|it| format!("{it}\n"));
        files::replace(&self.path, &String::from_iter(lines)).ok().map(|()| last.clone())
    }

    fn has_all(&self, stamps: &[Stamp]) -> Result<bool> {
        let own = self.read()?;
        Ok(stamps.iter().all(|it| own.iter().any(|own| own.run == it.run && own.count >= it.count)))
    }
}
