//! Saving and reading the owner's data.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

use kinfold::{Entry, Key, Node, Orphan, SaveState, Scope, Version};
use tokio::sync::Mutex;

use crate::bytes::Bytes;
use crate::error::{KinfoldError, Result};
use crate::names::{Count, SaveId};
use crate::phone::Phone;

/// A value being saved piece by piece. Nobody sees it before `finish`.
#[derive(uniffi::Object)]
pub struct Upload {
    put: Mutex<Option<kinfold::Put>>,
    is_cancelled: AtomicBool,
}

/// Cancels its upload when it is dropped.
struct Cancelling<'a>(&'a Upload);

/// One change for `apply`.
#[derive(uniffi::Enum)]
pub enum Edit {
    Put {
        key: Key,
        value: Bytes,
    },
    /// Saves what was written to an upload from `begin_put`, in place of its `finish`.
    PutUpload {
        upload: Arc<Upload>,
    },
    Delete {
        key: Key,
    },
}

/// The `save` of each version that `get` gave for `Latest`. None means that the key must have no value.
#[derive(uniffi::Record)]
pub struct Expected {
    pub key: Key,
    pub saves: Vec<SaveId>,
}

/// One put for `put_many`.
#[derive(uniffi::Record)]
pub struct Item {
    pub key: Key,
    pub value: Bytes,
}

#[uniffi::export(async_runtime = "tokio")]
impl Phone {
    /// Saves a value. It is durable here on return, and pending until guardians hold it.
    pub async fn put(&self, key: Key, value: Bytes) -> Result<SaveId> {
        Ok(self.0.put(&key, &value.0).await?)
    }

    /// Saves a value in place of the versions that the app read: `replaces` has the `save` of each one
    /// that `get` gave for `Latest`. If the key has others by now, it throws `Conflict`.
    pub async fn put_if(&self, key: Key, value: Bytes, replaces: Vec<SaveId>) -> Result<SaveId> {
        Ok(self.0.put_if(&key, &value.0, &replaces).await?)
    }

    /// Saves many values, in order, for the price of one disk sync.
    ///
    /// If an item is refused, its error is thrown and none is saved. That may end the uploads under way.
    /// Unlike the changes of `apply`, they settle one by one.
    pub async fn put_many(&self, items: Vec<Item>) -> Result<Vec<SaveId>> {
        let items = items.into_iter().map(|item| (item.key, item.value.0)).collect();
        Ok(self.0.put_all(items).await?)
    }

    /// Makes all `changes` or none, and returns a save for each. They show, settle and are recovered together.
    /// It throws `Conflict` if a key in `expected` has changed. Its uploads are over either way.
    pub async fn apply(&self, changes: Vec<Edit>, expected: Vec<Expected>) -> Result<Vec<SaveId>> {
        let mut edits = Vec::new();
        for edit in changes {
            edits.push(match edit {
                Edit::Put { key, value } => kinfold::KeyEdit::Put(key, value.0),
                Edit::PutUpload { upload } => upload.end().await?.into_edit().await?,
                Edit::Delete { key } => kinfold::KeyEdit::Delete(key),
            });
        }
        let expected = expected.into_iter().map(|it| (it.key, it.saves));
        Ok(self.0.apply(edits, expected.collect()).await?)
    }

    /// Starts to save a value that is too large to hold in memory.
    pub async fn begin_put(&self, key: Key) -> Result<Arc<Upload>> {
        Ok(Upload::new(self.0.begin_put(&key).await?))
    }

    /// The same for a value that throws `Conflict`, now or at `finish`, where `put_if` would.
    pub async fn begin_put_if(&self, key: Key, replaces: Vec<SaveId>) -> Result<Arc<Upload>> {
        Ok(Upload::new(self.0.begin_put_if(&key, &replaces).await?))
    }

    /// Deletes a key, or throws `Conflict` as `put_if` does.
    pub async fn delete_if(&self, key: Key, replaces: Vec<SaveId>) -> Result<SaveId> {
        Ok(self.0.delete_if(&key, &replaces).await?)
    }

    /// Deletes a key. A put that another device makes at the same time survives.
    pub async fn delete(&self, key: Key) -> Result<SaveId> {
        Ok(self.0.delete(&key).await?)
    }

    /// The preferred value of a key, if it has one. It is `get` and `read` in one step.
    pub async fn value(&self, key: Key, scope: Scope) -> Result<Option<Bytes>> {
        let read = move |node: &mut Node| {
            let versions = match scope {
                Scope::History => node.history(&key, None, 1)?,
                Scope::Latest | Scope::Settled | Scope::Restored => node.get(&key, scope)?,
            };
            versions.first().map(|version| node.read(version)).transpose()
        };
        Ok(self.0.call_to_read(read).await?.map(Bytes))
    }

    /// The versions of a key, the preferred one first. There are none if it is absent.
    pub async fn get(&self, key: Key, scope: Scope) -> Result<Vec<Version>> {
        Ok(self.0.get(&key, scope).await?)
    }

    /// The whole value of a version.
    pub async fn read(&self, version: Version) -> Result<Bytes> {
        Ok(Bytes(self.0.read(&version).await?))
    }

    /// One piece of a value, of at most 64 KiB, counted from 0. There is none past the end.
    pub async fn read_chunk(&self, version: Version, index: u64) -> Result<Option<Bytes>> {
        Ok(self.0.read_chunk(&version, index).await?.map(Bytes))
    }

    /// Up to `count` keys in name order. Fewer means the end. To go on, pass the last name as `after`.
    #[uniffi::method(default(context = "", prefix = "", after = None, count = 1000))]
    pub async fn list(
        &self,
        scope: Scope,
        context: String,
        prefix: String,
        after: Option<String>,
        count: u32,
    ) -> Result<Vec<Entry>> {
        Ok(self.0.list(&context, &prefix, after.as_deref(), count as Count, scope).await?)
    }

    /// Up to `count` values that a key has had, replaced and deleted ones too, latest first. Fewer
    /// means the end. To go on, pass the last one's `save` as `after`.
    #[uniffi::method(default(after = None, count = 1000))]
    pub async fn history(
        &self,
        key: Key,
        after: Option<SaveId>,
        count: u32,
    ) -> Result<Vec<Version>> {
        Ok(self.0.history(&key, after, count as Count).await?)
    }

    /// Up to `count` orphans, in pages as `history` has them.
    #[uniffi::method(default(after = None, count = 1000))]
    pub async fn orphans(&self, after: Option<SaveId>, count: u32) -> Result<Vec<Orphan>> {
        Ok(self.0.orphans(after, count as Count).await?)
    }

    /// Makes an orphan's put or delete again, as a save of this device.
    pub async fn keep_orphan(&self, orphan: Orphan) -> Result<SaveId> {
        Ok(self.0.keep_orphan(&orphan).await?)
    }

    /// Saves the orphan's key again as it is without its orphans, which stay in its history.
    pub async fn discard_orphan(&self, orphan: Orphan) -> Result<SaveId> {
        Ok(self.0.discard_orphan(&orphan).await?)
    }

    /// Up to `count` keys of all contexts, with whatever values this phone holds, when other reads
    /// fail because it has lost its seat or cannot catch up. Tell the person that the values may be
    /// out of date, and keys may be missing. To go on, pass the last key as `after`.
    #[uniffi::method(default(after = None, count = 1000))]
    pub async fn list_stale(&self, after: Option<Key>, count: u32) -> Result<Vec<Entry>> {
        Ok(self.0.list_stale(after.as_ref(), count as Count).await?)
    }

    /// As `read_chunk`, for a version from `list_stale`.
    pub async fn read_stale(&self, version: Version, index: u64) -> Result<Option<Bytes>> {
        Ok(self.0.read_stale(&version, index).await?.map(Bytes))
    }

    /// The contexts that hold keys.
    pub async fn contexts(&self) -> Result<Vec<String>> {
        Ok(self.0.contexts().await?)
    }

    /// The contexts that hold keys in `scope`.
    pub async fn contexts_within(&self, scope: Scope) -> Result<Vec<String>> {
        Ok(self.0.contexts_within(scope).await?)
    }

    /// How safe a save is now.
    pub async fn save_state(&self, save: SaveId) -> Result<SaveState> {
        Ok(self.0.save_state(&save).await?)
    }

    /// Waits until a save is no longer pending, or for `at_most`, and returns its state then.
    pub async fn wait_acknowledged(&self, save: SaveId, at_most: Duration) -> Result<SaveState> {
        match tokio::time::timeout(at_most, self.0.wait_acknowledged(&save)).await {
            Ok(state) => Ok(state?),
            Err(_) => self.save_state(save).await,
        }
    }
}

#[uniffi::export(async_runtime = "tokio")]
impl Upload {
    /// Appends bytes. If it fails or is cancelled the upload is over, so no value has a gap.
    pub async fn write(&self, bytes: Bytes) -> Result<()> {
        let mut locking = std::pin::pin!(self.put.lock());
        // It is dropped first, so that no later call gets the lock before the upload is over.
        let waiting = Cancelling(self);
        let mut slot = locking.as_mut().await;
        std::mem::forget(waiting);
        let mut put = self.take(&mut slot)?;
        put.write(&bytes.0).await?;
        *slot = Some(put);
        Ok(())
    }

    /// Saves what was written as one value.
    pub async fn finish(&self) -> Result<SaveId> {
        Ok(self.end().await?.finish().await?)
    }

    /// Ends the upload, and saves nothing. A `write` that is cancelled calls this.
    pub fn cancel(&self) {
        self.is_cancelled.store(true, SeqCst);
        if let Ok(mut slot) = self.put.try_lock() {
            *slot = None;
        }
    }
}

impl Upload {
    fn new(put: kinfold::Put) -> Arc<Self> {
        Arc::new(Self { put: Mutex::new(Some(put)), is_cancelled: AtomicBool::new(false) })
    }

    async fn end(&self) -> Result<kinfold::Put> {
        self.take(&mut *self.put.lock().await)
    }

    fn take(&self, slot: &mut Option<kinfold::Put>) -> Result<kinfold::Put> {
        let over = || KinfoldError::invalid("this upload has finished or failed: begin another");
        slot.take().filter(|_| !self.is_cancelled.load(SeqCst)).ok_or_else(over)
    }
}

impl Drop for Cancelling<'_> {
    fn drop(&mut self) {
        self.0.cancel();
    }
}
