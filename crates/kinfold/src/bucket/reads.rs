//! Reads of objects, and how those for phones share a slow path.
//!
//! A phone hangs up if it hears nothing, and its read is then wasted. So a slow read hands over what it has once that
//! is of use, and reads that take long even for that go on a few at a time.

use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use futures_util::TryStreamExt;
use kinfold_core::{Delivery, JournalId, Miss, ObjectName, Reader};
use object_store::path::Path;
use object_store::{GetOptions, GetResult, ObjectStore, ObjectStoreExt};

use super::trouble::{self, Trouble};
use super::{Client, TRANSFER_WAIT};

/// Objects that are remembered as slow to begin, at about 200 bytes each. At it, one is forgotten.
const SLOW_OBJECTS_MAX: usize = 1024;
/// After this long, a read for a phone ends as soon as it has its first bytes.
const SLOW_READ: Duration = Duration::from_secs(3);
/// After this long without them, it needs one of so many places.
const CRAWLING_READ: Duration = Duration::from_secs(10);
pub(super) const CRAWLING_READS_MAX: usize = 4;

impl Client {
    pub(super) fn spawn_read(
        &self,
        (id, name): (JournalId, ObjectName),
        range: Range<usize>,
        reader: Option<Reader>,
        deliver: Delivery,
    ) {
        let (client, path) = (self.clone(), self.object_path(id, name));
        let range = range.start as u64..range.end as u64;
        let read = async move { deliver(client.fetch(path, range, reader.as_ref()).await) };
        self.shared.runtime.spawn(read);
    }

    /// An object is lost only if the bucket says so twice, and has its marker in between.
    async fn fetch(
        &self,
        path: Path,
        range: Range<u64>,
        reader: Option<&Reader>,
    ) -> Result<Vec<u8>, Miss> {
        let counts = &self.shared.counts;
        counts.reads.fetch_add(1, Relaxed);
        let mut read = self.read_part(&path, range.clone(), reader).await?;
        if read.is_none() {
            self.find_marker().await?;
            read = self.read_part(&path, range, reader).await?;
        }
        let Some(bytes) = read else {
            counts.missing.fetch_add(1, Relaxed);
            return Err(Miss::Lost);
        };
        counts.read_bytes.fetch_add(bytes.len() as u64, Relaxed);
        Ok(bytes)
    }

    /// `None` if there is no such object, or it ends before `range`. Once an answer has begun, it only has to go on.
    pub(super) async fn read_part(
        &self,
        path: &Path,
        range: Range<u64>,
        reader: Option<&Reader>,
    ) -> Result<Option<Vec<u8>>, Trouble> {
        let (mut bytes, mut began, mut place) = (Vec::new(), None, None);
        let is_enough = |count, began: Instant| {
            let is_slow = began.elapsed() >= SLOW_READ;
            reader.is_some_and(|it| !(it.is_waiting)() || (is_slow && count >= it.first_bytes))
        };
        loop {
            let rest = range.start + bytes.len() as u64..range.end;
            let Some(answer) = self.begin_read(path, rest).await? else { return Ok(None) };
            if self.shared.options.folder.is_some() {
                return Ok(Some(self.within(TRANSFER_WAIT, answer.bytes()).await?.into()));
            }
            let (had, promised) = (bytes.len(), (answer.range.end - answer.range.start) as usize);
            bytes.reserve_exact(promised);
            let (mut pieces, began) =
                (answer.into_stream(), *began.get_or_insert_with(Instant::now));
            loop {
                match self.within(TRANSFER_WAIT, pieces.try_next()).await {
                    Ok(Some(piece)) => bytes.extend_from_slice(&piece),
                    Err(Trouble::Silent) => return Err(Trouble::Silent),
                    _ if bytes.len() >= had + promised => return Ok(Some(bytes)),
                    _ if bytes.len() == had => return Err(Trouble::Short),
                    // It has broken off after some bytes, so the rest is asked for.
                    _ => break,
                }
                // One that has all its bytes goes on to the answer's end, so that its connection can be used again.
                if bytes.len() >= had + promised {
                    continue;
                }
                if is_enough(bytes.len(), began) {
                    return Ok(Some(bytes));
                }
                if reader.is_some() && place.is_none() && began.elapsed() >= CRAWLING_READ {
                    place = self.shared.crawling.try_acquire().ok();
                    if place.is_none() {
                        drop(pieces);
                        place = self.shared.crawling.acquire().await.ok();
                        break;
                    }
                }
            }
            if is_enough(bytes.len(), began) {
                return Ok(Some(bytes));
            }
        }
    }

    async fn begin_read(
        &self,
        path: &Path,
        range: Range<u64>,
    ) -> Result<Option<GetResult>, Trouble> {
        let store = self.objects().await?;
        let begin = async {
            match store.get_opts(path, GetOptions::new().with_range(Some(range.clone()))).await {
                Ok(answer) => Ok(Some(answer)),
                Err(object_store::Error::NotFound { .. }) => Ok(None),
                Err(error) => match trouble::status_of(&error) {
                    Some(416) => Ok(None),
                    Some(_) => Err(error),
                    // A folder has no statuses.
                    None if store.head(path).await.is_ok_and(|it| it.size <= range.start) => {
                        Ok(None)
                    }
                    None => Err(error),
                },
            }
        };
        self.await_answer(path, begin).await
    }

    /// Waits for the start of an answer about `path`, and longer if one has been late before. If it is then
    /// late again, that says nothing about the rest of the bucket.
    pub(super) async fn await_answer<T>(
        &self,
        path: &Path,
        request: impl Future<Output = object_store::Result<T>>,
    ) -> Result<T, Trouble> {
        if self.shared.slow.lock().contains(path) {
            let answer =
                async { tokio::time::timeout(TRANSFER_WAIT, request).await.ok().transpose() };
            let answer = self.before(std::future::pending(), answer).await?;
            return answer.ok_or_else(|| self.note_failure(Trouble::Silent));
        }
        let wait = *self.shared.answer_wait.lock();
        let begun = self.within(wait, request).await;
        if matches!(begun, Err(Trouble::Silent)) {
            let slow = &mut *self.shared.slow.lock();
            if slow.len() >= SLOW_OBJECTS_MAX {
                slow.pop_first();
            }
            slow.insert(path.clone());
        }
        begun
    }
}
