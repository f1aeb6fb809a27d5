//! The owner's data.

use kinfold_core::limits::{CHUNK_BYTES, VALUE_BYTES_MAX};
use kinfold_core::{
    ChangeToken, Changes, Entry, Head, Key, KeyEdit, Node, Orphan, SaveState, Scope, Version,
};
use tokio::io::{AsyncWrite, AsyncWriteExt};

use super::{Phone, forward};
use crate::driver::Driver;
use crate::files::cannot;
use crate::{Error, Result};

/// How many chunks of a streamed value come from the node's thread at a time.
const READ_CHUNKS: usize = (1 << 20) / CHUNK_BYTES;

impl Phone {
    forward! {
        by call_to_read;
        /// A key's values: none if it is absent, and several after concurrent puts.
        fn get(key: &Key, scope: Scope) -> Vec<Version>;
        /// A whole value. [`Self::read_to`] needs less memory.
        fn read(version: &Version) -> Vec<u8>;
        /// One chunk of a value, or `None` past its end.
        fn read_chunk(version: &Version, index: u64) -> Option<Vec<u8>>;
        /// The contexts that have keys.
        fn contexts() -> Vec<String>;
        /// The contexts that have keys in `scope`.
        fn contexts_within(scope: Scope) -> Vec<String>;
        /// How much of its quota the journal uses, and how much of that can come back.
        fn space() -> kinfold_core::Space;
        /// How safe a save is now.
        fn save_state(save: &Head) -> SaveState;
    }

    /// Saves a value. It is durable on this phone when this returns, and pending until
    /// [`Self::wait_acknowledged`] does.
    pub async fn put(&self, key: &Key, value: &[u8]) -> Result<Head> {
        self.save(key, value, |node, key, value| node.put(key, value)).await
    }

    /// Saves a value in place of the versions that the caller read: `replaces` has the `save` of each
    /// one that [`Scope::Latest`] gave. If the key has others by now, it fails with [`Error::Conflict`].
    pub async fn put_if(&self, key: &Key, value: &[u8], replaces: &[Head]) -> Result<Head> {
        let replaces = replaces.to_vec();
        self.save(key, value, move |node, key, value| node.put_if(key, value, &replaces)).await
    }

    async fn save(
        &self,
        key: &Key,
        value: &[u8],
        put: impl FnOnce(&mut Node, &Key, &[u8]) -> Result<Head> + Send + 'static,
    ) -> Result<Head> {
        if value.len() as u64 > VALUE_BYTES_MAX {
            return Err(Error::Invalid(format!("a value is at most {VALUE_BYTES_MAX} bytes")));
        }
        let place = self.handle.place(value.len())?;
        let (key, value) = (key.clone(), value.to_vec());
        self.handle.save(place, move |driver| put(driver.node()?, &key, &value)).await
    }

    /// Saves values in order with one flush, and gives a result for each.
    pub async fn put_many(&self, items: Vec<(Key, Vec<u8>)>) -> Result<Vec<Result<Head>>> {
        let bytes = bytes_of(&items);
        let put = move |driver: &mut Driver| {
            let node = driver.node()?;
            let put = |(key, value): (Key, Vec<u8>)| match node.put(&key, &value) {
                Err(Error::Disk(error)) => Err(error.into()),
                result => Ok(result),
            };
            items.into_iter().map(put).collect()
        };
        self.handle.save(self.handle.place(bytes)?, put).await
    }

    /// The same, but if one is refused none is saved. Unless that is for its key, or it is the first, the phone
    /// is opened again, which ends its uploads. Unlike those of [`Self::apply`], the saves settle one by one.
    pub async fn put_all(&self, items: Vec<(Key, Vec<u8>)>) -> Result<Vec<Head>> {
        let place = self.handle.place(bytes_of(&items))?;
        let put = move |driver: &mut Driver| {
            items.iter().try_for_each(|(key, _)| driver.node()?.begin_put(key).map(drop))?;
            driver.save_all(&items, |node, (key, value)| node.put(key, value))
        };
        self.handle.save(place, put).await
    }

    /// Makes all `changes` or none, and returns a save for each. They show, settle and are recovered together.
    /// It fails with [`Error::Conflict`] unless each key in `expected` has just the saves that are given with it.
    pub async fn apply(
        &self,
        changes: Vec<KeyEdit>,
        expected: Vec<(Key, Vec<Head>)>,
    ) -> Result<Vec<Head>> {
        let bytes = changes.iter().filter_map(KeyEdit::value).map(<[u8]>::len).sum();
        let apply = move |driver: &mut Driver| driver.node()?.apply(&changes, &expected);
        self.handle.save(self.handle.place(bytes)?, apply).await
    }

    /// Deletes a key. The save is durable on this phone when it returns.
    pub async fn delete(&self, key: &Key) -> Result<Head> {
        let key = key.clone();
        self.call_to_save(move |node| node.delete(&key)).await
    }

    /// Deletes a key, or fails with [`Error::Conflict`] as [`Self::put_if`] does.
    pub async fn delete_if(&self, key: &Key, replaces: &[Head]) -> Result<Head> {
        let (key, replaces) = (key.clone(), replaces.to_vec());
        self.call_to_save(move |node| node.delete_if(&key, &replaces)).await
    }

    /// Makes an orphan's put or delete again, as a save of this device, with the rest of its batch. It fails with
    /// [`Error::Conflict`] while another of its keys has a later orphan or a newer value, and is undecided.
    pub async fn keep_orphan(&self, orphan: &Orphan) -> Result<Head> {
        let orphan = orphan.clone();
        self.call_to_save(move |node| node.keep_orphan(&orphan)).await
    }

    /// Saves the orphan's key again as it is without its orphans, which stay in its history.
    pub async fn discard_orphan(&self, orphan: &Orphan) -> Result<Head> {
        let orphan = orphan.clone();
        self.call_to_save(move |node| node.discard_orphan(&orphan)).await
    }

    /// Like [`Self::call`], for calls that save. If their flush fails, the error is [`Error::Unknown`].
    pub async fn call_to_save<T: Send + 'static>(
        &self,
        call: impl FnOnce(&mut Node) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        self.handle.save(self.handle.place(0)?, |driver| call(driver.node()?)).await
    }

    /// Writes a value to `writer`, and returns its length.
    pub async fn read_to(
        &self,
        version: &Version,
        mut writer: impl AsyncWrite + Unpin,
    ) -> Result<u64> {
        let mut place = self.handle.place(0)?;
        let (mut index, mut bytes) = (0, 0);
        loop {
            let wanted = version.clone();
            let read = move |node: &mut Node| read_block(node, &wanted, index);
            let chunks = self.read_at(place, read).await?;
            for chunk in &chunks {
                writer.write_all(chunk).await.map_err(cannot("write the value"))?;
                bytes += chunk.len() as u64;
            }
            if chunks.len() < READ_CHUNKS {
                writer.flush().await.map_err(cannot("write the value"))?;
                return Ok(bytes);
            }
            index += chunks.len() as u64;
            place = self.handle.await_place(0).await?;
        }
    }

    /// Up to `count` keys of `context` that start with `prefix` and come after `after`, in the
    /// order of their names. Fewer means the end.
    pub async fn list(
        &self,
        context: &str,
        prefix: &str,
        after: Option<&str>,
        count: usize,
        scope: Scope,
    ) -> Result<Vec<Entry>> {
        let (context, prefix) = (context.to_owned(), prefix.to_owned());
        let after = after.map(str::to_owned);
        self.call_to_read(move |node| node.list(&context, &prefix, after.as_deref(), count, scope))
            .await
    }

    /// Like [`Self::list`] in the context of `prefix`, but only keys with a save that is not acknowledged.
    /// A pending delete is a key with no versions. It also returns the name to go on after, until the end.
    pub async fn list_pending(
        &self,
        prefix: &Key,
        after: Option<&str>,
        count: usize,
        scope: Scope,
    ) -> Result<(Vec<Entry>, Option<String>)> {
        let (prefix, after) = (prefix.clone(), after.map(str::to_owned));
        self.call_to_read(move |node| node.list_pending(&prefix, after.as_deref(), count, scope))
            .await
    }

    /// Up to `count` keys whose values or save states may differ from those at `since`. It costs what has
    /// changed. Read the keys after this call, and then keep its token for the next.
    pub async fn changes(&self, since: Option<&ChangeToken>, count: usize) -> Result<Changes> {
        let since = since.cloned();
        self.call_to_read(move |node| node.changes(since.as_ref(), count)).await
    }

    /// Up to `count` values that `key` has had, replaced and deleted ones too, latest first. Fewer
    /// means the end. To go on, pass the last one's `save` as `after`.
    pub async fn history(
        &self,
        key: &Key,
        after: Option<Head>,
        count: usize,
    ) -> Result<Vec<Version>> {
        let key = key.clone();
        self.call_to_read(move |node| node.history(&key, after.as_ref(), count)).await
    }

    /// Up to `count` orphans, in pages as [`Self::history`] has them.
    pub async fn orphans(&self, after: Option<Head>, count: usize) -> Result<Vec<Orphan>> {
        self.call_to_read(move |node| node.orphans(after.as_ref(), count)).await
    }

    /// Waits until a save is no longer pending: acknowledged, or else orphaned or lost. It does
    /// not connect the phone, and has no time limit of its own.
    pub async fn wait_acknowledged(&self, save: &Head) -> Result<SaveState> {
        let save = *save;
        let (reply, later) = tokio::sync::oneshot::channel();
        let now = self.handle.call(None, move |driver| match driver.node()?.save_state(&save) {
            Ok(SaveState::Pending) | Err(Error::Busy(_)) => {
                driver.waiters.add_save(save, reply);
                Ok(SaveState::Pending)
            }
            state => Ok(state?),
        });
        match now.await? {
            SaveState::Pending => later.await.unwrap_or(Err(Error::Closed)),
            state => Ok(state),
        }
    }
}

fn read_block(node: &mut Node, version: &Version, first: u64) -> Result<Vec<Vec<u8>>> {
    let indexes = (first..).take(READ_CHUNKS);
    let chunks = indexes.map_while(|index| node.read_chunk(version, index).transpose());
    chunks.collect::<Result<_>>()
}

fn bytes_of(items: &[(Key, Vec<u8>)]) -> usize {
    items.iter().map(|(key, value)| key.name.len() + value.len()).sum()
}
