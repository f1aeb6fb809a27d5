//! The owner's data.

use std::sync::Arc;

use kinfold_core::limits::{CHUNK_BYTES, VALUE_BYTES_MAX};
use kinfold_core::{Busy, Entry, Head, Key, Node, SaveState, Scope, Upload, Version};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::{Phone, forward};
use crate::driver::Driver;
use crate::files::cannot;
use crate::{Error, Result};

/// How much of a streamed value goes to the node's thread at a time. Each block costs a flush.
const BLOCK_BYTES: usize = 8 << 20;
/// What all blocks may hold together. It leaves room in the queue for other calls.
const BLOCKS_BYTES_MAX: usize = 10 << 20;
/// How much is asked of a reader at a time.
const STEP_BYTES: usize = 4 * CHUNK_BYTES;
/// How many streamed values may be open, each with two chunks in memory.
const PUTS_MAX: usize = 256;
/// How many chunks of a streamed value come from the node's thread at a time.
const READ_CHUNKS: usize = (1 << 20) / CHUNK_BYTES;

/// The memory that a phone's streamed values share.
pub(super) struct PutRoom {
    puts: Arc<Semaphore>,
    blocks: Arc<Semaphore>,
}

impl PutRoom {
    pub fn new() -> Self {
        let [puts, blocks] = [PUTS_MAX, BLOCKS_BYTES_MAX].map(Semaphore::new).map(Arc::new);
        Self { puts, blocks }
    }
}

impl Phone {
    forward! {
        /// Deletes a key. The save is durable on this phone when it returns.
        fn delete(key: &Key) -> Head;
        /// A key's values: none if it is absent, and several after concurrent puts.
        fn get(key: &Key, scope: Scope) -> Vec<Version>;
        /// A whole value. [`Self::read_to`] needs less memory.
        fn read(version: &Version) -> Vec<u8>;
        /// One chunk of a value, or `None` past its end.
        fn read_chunk(version: &Version, index: u64) -> Option<Vec<u8>>;
        /// The contexts that have keys.
        fn contexts() -> Vec<String>;
        /// How safe a save is now.
        fn save_state(save: &Head) -> SaveState;
    }

    /// Saves a value. It is durable on this phone when this returns, and pending until
    /// [`Self::wait_acknowledged`] does.
    pub async fn put(&self, key: &Key, value: &[u8]) -> Result<Head> {
        if value.len() as u64 > VALUE_BYTES_MAX {
            return Err(Error::Invalid(format!("a value is at most {VALUE_BYTES_MAX} bytes")));
        }
        let place = self.handle.place(value.len())?;
        let (key, value) = (key.clone(), value.to_vec());
        self.handle.call(Some(place), move |driver| driver.node()?.put(&key, &value)).await
    }

    /// Saves values in order with one flush, and gives a result for each.
    pub async fn put_many(&self, items: Vec<(Key, Vec<u8>)>) -> Result<Vec<Result<Head>>> {
        let bytes = items.iter().map(|(key, value)| key.name.len() + value.len()).sum();
        let put = move |driver: &mut Driver| {
            let node = driver.node()?;
            let put = |(key, value): (Key, Vec<u8>)| match node.put(&key, &value) {
                Err(Error::Disk(error)) => Err(error.into()),
                result => Ok(result),
            };
            items.into_iter().map(put).collect()
        };
        self.handle.call(Some(self.handle.place(bytes)?), put).await
    }

    /// Starts a value that the caller writes piece by piece. Past 256 at once, it is answered `busy`.
    pub async fn begin_put(&self, key: &Key) -> Result<Put> {
        let take = |from: &Arc<Semaphore>, count| {
            from.clone().try_acquire_many_owned(count).map_err(|_| Error::Busy(Busy::Overloaded))
        };
        let (open, room) = (take(&self.put_room.puts, 1)?, take(&self.put_room.blocks, 0)?);
        let key = key.clone();
        let begin =
            move |driver: &mut Driver| Ok((driver.openings, driver.node()?.begin_put(&key)?));
        let (opening, upload) = self.handle.call(Some(self.handle.place(0)?), begin).await?;
        Ok(Put {
            phone: self.clone(),
            opening,
            upload: Some(upload),
            block: Vec::new(),
            _open: open,
            room,
        })
    }

    /// Saves all that `reader` yields. If it fails, the key keeps its old value.
    pub async fn put_from(&self, key: &Key, mut reader: impl AsyncRead + Unpin) -> Result<Head> {
        let mut put = self.begin_put(key).await?;
        loop {
            let Some(bytes) = [STEP_BYTES, CHUNK_BYTES].into_iter().find(|it| put.reserve(*it))
            else {
                put.store_block(&[]).await?;
                continue;
            };
            let mut step = (&mut reader).take(bytes as u64);
            if step.read_to_end(&mut put.block).await.map_err(cannot("read the value"))? < bytes {
                return put.finish().await;
            }
        }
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
            let read = move |driver: &mut Driver| read_block(driver.node()?, &wanted, index);
            let chunks = self.handle.call(Some(place), read).await?;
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
        self.call(move |node| node.list(&context, &prefix, after.as_deref(), count, scope)).await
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

/// A value that is being written. The key keeps its old value until [`Put::finish`], and for good
/// if this is dropped or one of its calls fails or is cancelled.
pub struct Put {
    phone: Phone,
    /// The opening of the node that the upload belongs to.
    opening: u64,
    upload: Option<Upload>,
    block: Vec<u8>,
    _open: OwnedSemaphorePermit,
    /// A permit for each byte that the block may hold beyond one chunk.
    room: OwnedSemaphorePermit,
}

impl Put {
    /// Appends `bytes`. It waits when the phone is overloaded, and is never answered `busy`.
    pub async fn write(&mut self, bytes: &[u8]) -> Result<()> {
        for piece in bytes.chunks(BLOCK_BYTES) {
            match self.reserve(piece.len()) {
                true => self.block.extend_from_slice(piece),
                false => self.store_block(piece).await?,
            }
        }
        Ok(())
    }

    /// Saves the value.
    pub async fn finish(mut self) -> Result<Head> {
        self.step(&[], Node::finish_put).await
    }

    /// Whether the block may grow by `bytes`. It never waits for room, whose holders may be idle.
    fn reserve(&mut self, bytes: usize) -> bool {
        let total = self.block.len() + bytes;
        let lacking = total.saturating_sub(CHUNK_BYTES + self.room.num_permits()) as u32;
        let more = || self.phone.put_room.blocks.clone().try_acquire_many_owned(lacking).ok();
        (total <= BLOCK_BYTES).then(more).flatten().map(|more| self.room.merge(more)).is_some()
    }

    async fn store_block(&mut self, more: &[u8]) -> Result<()> {
        self.upload = Some(self.step(more, |_, upload| Ok(upload)).await?);
        Ok(())
    }

    /// Writes the block and `more`, and hands the upload to `then`.
    async fn step<T: Send + 'static>(
        &mut self,
        more: &[u8],
        then: fn(&mut Node, Upload) -> Result<T>,
    ) -> Result<T> {
        let interrupted = || Error::Refused("this put was interrupted; start it again".into());
        let (mut block, opening) = (std::mem::take(&mut self.block), self.opening);
        let _room = self.room.split(self.room.num_permits());
        let mut upload = self.upload.take().ok_or_else(interrupted)?;
        let place = self.phone.handle.await_place(block.len() + more.len()).await?;
        block.extend_from_slice(more);
        let step = move |driver: &mut Driver| {
            if driver.openings != opening {
                return Err(interrupted());
            }
            let node = driver.node()?;
            node.write(&mut upload, &block)?;
            then(node, upload)
        };
        self.phone.handle.call(Some(place), step).await
    }
}

fn read_block(node: &mut Node, version: &Version, first: u64) -> Result<Vec<Vec<u8>>> {
    let indexes = (first..).take(READ_CHUNKS);
    let chunks = indexes.map_while(|index| node.read_chunk(version, index).transpose());
    chunks.collect::<Result<_>>()
}
