//! Values that are saved piece by piece.
//!
//! Each trip to the node's thread costs a flush, so open puts gather their bytes in a room that they
//! share. The put that finds it full has every put's bytes written, an idle one's too.

use std::pin::Pin;
use std::sync::{Arc, Weak};

use kinfold_core::limits::{CHUNK_BYTES, GATHERED_BYTES_MAX, OPEN_PUTS_MAX};
use kinfold_core::{Busy, Head, Key, KeyEdit, Node, Upload};
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncReadExt};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};

use super::Phone;
use crate::driver::Driver;
use crate::files::cannot;
use crate::{Error, Result};

/// A value that is being written. The key keeps its old value until [`Put::finish`], and for good
/// if this is dropped or one of its writes fails or is cancelled.
pub struct Put {
    phone: Phone,
    /// `None` during a call, and so after one that failed or was cancelled.
    stream: Option<Arc<Stream>>,
    /// The end of the last call that made room. The mutex only keeps a put `Sync`.
    flush: Mutex<Option<Flush>>,
    _open: OwnedSemaphorePermit,
}

type Flush = Pin<Box<dyn Future<Output = Result<()>> + Send>>;

impl Phone {
    /// Starts a value that the caller writes piece by piece. Past 256 at once, it is answered `busy`.
    pub async fn begin_put(&self, key: &Key) -> Result<Put> {
        self.begin(key, None).await
    }

    /// The same for a value that fails, now or as it finishes, where [`Self::put_if`] would.
    pub async fn begin_put_if(&self, key: &Key, replaces: &[Head]) -> Result<Put> {
        self.begin(key, Some(replaces.to_vec())).await
    }

    async fn begin(&self, key: &Key, replaces: Option<Vec<Head>>) -> Result<Put> {
        let open = self.put_room.puts.clone().try_acquire_owned();
        let open = open.map_err(|_| Error::Busy(Busy::Overloaded))?;
        let (key, room) = (key.clone(), self.put_room.clone());
        let begin = move |driver: &mut Driver| {
            let upload = match replaces {
                Some(replaces) => driver.node()?.begin_put_if(&key, &replaces)?,
                None => driver.node()?.begin_put(&key)?,
            };
            let stream = Arc::new(Stream {
                opening: driver.openings,
                upload: Mutex::new(Some(upload)),
                block: Mutex::new(Ok(Block::default())),
            });
            let mut streams = room.streams.lock();
            streams.retain(|stream| stream.strong_count() > 0);
            streams.push(Arc::downgrade(&stream));
            Ok(stream)
        };
        let stream = Some(self.handle.call(Some(self.handle.place(0)?), begin).await?);
        Ok(Put { phone: self.clone(), stream, flush: Mutex::new(None), _open: open })
    }

    /// Saves all that `reader` yields. If it fails, but for [`Error::Unknown`], the key keeps its old value.
    pub async fn put_from(&self, key: &Key, mut reader: impl AsyncRead + Unpin) -> Result<Head> {
        let mut put = self.begin_put(key).await?;
        let mut piece = vec![0; CHUNK_BYTES];
        loop {
            match reader.read(&mut piece).await.map_err(cannot("read the value"))? {
                0 => return put.finish().await,
                bytes => put.write(&piece[..bytes]).await?,
            }
        }
    }
}

impl Put {
    /// Appends `bytes`. It waits when the phone is overloaded, and is never answered `busy`.
    pub async fn write(&mut self, bytes: &[u8]) -> Result<()> {
        let stream = self.stream.take().ok_or_else(interrupted)?;
        for piece in bytes.chunks(CHUNK_BYTES) {
            while !stream.gather(piece, &self.phone.put_room)? {
                self.make_room().await?;
            }
        }
        self.stream = Some(stream);
        Ok(())
    }

    /// Saves the value.
    pub async fn finish(self) -> Result<Head> {
        let handle = self.phone.handle.clone();
        let (_open, finish) =
            self.ending(|node, upload, last| node.finish_put_with(upload, last)).await?;
        handle.save(handle.await_place(0).await?, finish).await
    }

    /// Ends the value, and leaves it to [`Phone::apply`] to save it.
    pub async fn into_edit(self) -> Result<KeyEdit> {
        let handle = self.phone.handle.clone();
        let (_open, end) = self
            .ending(|node, mut upload, last| {
                node.write(&mut upload, last).map(|()| KeyEdit::PutUpload(Arc::new(upload)))
            })
            .await?;
        handle.call(Some(handle.await_place(0).await?), end).await
    }

    /// The call that hands `end` the upload and the bytes that it still lacks. The put counts as open while it is kept.
    async fn ending<T>(
        mut self,
        end: impl FnOnce(&mut Node, Upload, &[u8]) -> Result<T> + Send + 'static,
    ) -> Result<(Self, impl FnOnce(&mut Driver) -> Result<T> + Send + 'static)> {
        let stream = self.stream.take().ok_or_else(interrupted)?;
        self.await_flush().await?;
        let call = move |driver: &mut Driver| {
            let block = stream.take_block()?;
            let upload = stream.upload.lock().take().filter(|_| driver.openings == stream.opening);
            end(driver.node()?, upload.ok_or_else(interrupted)?, &block.bytes)
        };
        Ok((self, call))
    }

    /// Has every block written, and returns before their flush so that the room fills meanwhile.
    async fn make_room(&mut self) -> Result<()> {
        self.await_flush().await?;
        let (handle, room) = (self.phone.handle.clone(), self.phone.put_room.clone());
        let place = handle.await_place(0).await?;
        let (written, emptied) = oneshot::channel();
        let write = move |driver: &mut Driver| {
            room.write_blocks(driver)?;
            written.send(()).ok();
            Ok(())
        };
        let mut flush: Flush = Box::pin(async move { handle.call(Some(place), write).await });
        tokio::select! {
            result = &mut flush => return result,
            Ok(()) = emptied => *self.flush.get_mut() = Some(flush),
        }
        Ok(())
    }

    /// A flush that failed would otherwise show only as an interruption, without its cause.
    async fn await_flush(&mut self) -> Result<()> {
        match self.flush.get_mut().take() {
            Some(flush) => flush.await,
            None => Ok(()),
        }
    }
}

/// What a phone's open puts share.
pub(super) struct PutRoom {
    puts: Arc<Semaphore>,
    bytes: Arc<Semaphore>,
    streams: Mutex<Vec<Weak<Stream>>>,
}

impl PutRoom {
    pub fn new() -> Self {
        let [puts, bytes] = [OPEN_PUTS_MAX, GATHERED_BYTES_MAX].map(Semaphore::new).map(Arc::new);
        Self { puts, bytes, streams: Mutex::default() }
    }

    /// Only the disk's failure is the caller's. Each put learns of its own at its next call.
    fn write_blocks(&self, driver: &mut Driver) -> Result<()> {
        for stream in self.streams.lock().iter().filter_map(Weak::upgrade) {
            let has_failed = stream.block.lock().is_err();
            if !has_failed && let Err(error @ Error::Disk(_)) = stream.write_block(driver) {
                return Err(error);
            }
        }
        Ok(())
    }
}

/// The part of a put that the node's thread reaches.
struct Stream {
    /// The opening of the node that the upload belongs to.
    opening: u64,
    upload: Mutex<Option<Upload>>,
    /// Or why an earlier block could not be written.
    block: Mutex<Result<Block>>,
}

/// The bytes that a put has gathered, with a permit for each.
#[derive(Default)]
struct Block {
    bytes: Vec<u8>,
    room: Option<OwnedSemaphorePermit>,
}

impl Stream {
    /// Adds `piece` to the block, unless there is no room.
    fn gather(&self, piece: &[u8], room: &PutRoom) -> Result<bool> {
        let mut block = self.block.lock();
        let block = block.as_mut().map_err(|error| error.clone())?;
        let Ok(mut more) = room.bytes.clone().try_acquire_many_owned(piece.len() as u32) else {
            return Ok(false);
        };
        block.room.take().into_iter().for_each(|held| more.merge(held));
        block.room = Some(more);
        block.bytes.extend_from_slice(piece);
        Ok(true)
    }

    fn take_block(&self) -> Result<Block> {
        self.block.lock().as_mut().map(std::mem::take).map_err(|it| it.clone())
    }

    fn write_block(&self, driver: &mut Driver) -> Result<()> {
        let block = self.take_block()?;
        let written = match self.upload.lock().as_mut() {
            Some(upload) if driver.openings == self.opening => {
                driver.node().and_then(|node| node.write(upload, &block.bytes))
            }
            _ => Err(interrupted()),
        };
        written.inspect_err(|error| *self.block.lock() = Err(error.clone()))
    }
}

fn interrupted() -> Error {
    Error::Refused("this put was interrupted; start it again".into())
}
