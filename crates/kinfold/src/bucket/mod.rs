//! A relay's objects, in a folder or an S3 bucket. [`kinfold_core::Bucket`] is what the mailboxes see of it.
//!
//! | Under the relay's public key | Holds |
//! | --- | --- |
//! | `markers/RANDOM` | nothing; it says that this is the relay's bucket |
//! | `objects/JO/JOURNAL/NAME` | bodies of one journal's facts, end to end |

mod options;
mod trouble;
mod workers;

use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use futures_util::{StreamExt, TryStreamExt, stream};
use kinfold_core::{Bucket, Delivery, JournalId, Miss, ObjectName, PeerKey};
use object_store::path::Path;
use object_store::{GetOptions, ObjectMeta, ObjectStore, ObjectStoreExt};
use parking_lot::Mutex;
use tokio::runtime::{Handle, Runtime};
use tokio_util::sync::CancellationToken;

pub use self::options::BucketOptions;
use self::trouble::Trouble;
pub(crate) use self::workers::Employer;
use crate::files::{cannot, entropy};
use crate::{Error, Result};

/// How long the bucket may take to begin an answer, and to move a whole object or listing.
const ANSWER_WAIT: Duration = Duration::from_secs(3);
const TRANSFER_WAIT: Duration = Duration::from_secs(15);

/// A bucket, and the threads that talk to it. They are its own, so a folder that hangs takes no others.
pub(crate) struct OpenBucket {
    pub client: Client,
    /// It is `None` once this is being dropped.
    runtime: Option<Runtime>,
}

#[derive(Clone)]
pub(crate) struct Client {
    shared: Arc<Shared>,
    /// Ends the requests that are under way.
    stop: CancellationToken,
}

struct Shared {
    store: Arc<dyn ObjectStore>,
    options: BucketOptions,
    key: PeerKey,
    runtime: Handle,
    /// The newest marker, once one has been found.
    marker: Mutex<Option<ObjectMeta>>,
    /// Why it is not used for now.
    trouble: Mutex<Option<Trouble>>,
    /// A failure that has yet to be logged.
    failure: Mutex<Option<Trouble>>,
    counts: Counts,
}

#[derive(Default)]
pub(crate) struct Counts {
    pub puts: AtomicU64,
    pub put_bytes: AtomicU64,
    pub reads: AtomicU64,
    pub read_bytes: AtomicU64,
    pub deletes: AtomicU64,
    pub failures: AtomicU64,
    pub missing: AtomicU64,
}

impl OpenBucket {
    /// This asks no server. The bucket counts as down until it is [checked](Client::check).
    pub fn new(options: &BucketOptions, key: PeerKey) -> Result<Self> {
        options.check()?;
        let store = options.client()?;
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let mut runtime = tokio::runtime::Builder::new_multi_thread();
        runtime.worker_threads(cores.div_ceil(4)).max_blocking_threads(64).enable_all();
        let runtime =
            runtime.thread_name("kinfold-bucket").build().map_err(cannot("start a runtime"))?;
        let shared = Arc::new(Shared {
            store,
            options: options.clone(),
            key,
            runtime: runtime.handle().clone(),
            marker: Mutex::default(),
            trouble: Mutex::new(Some(Trouble::Silent)),
            failure: Mutex::default(),
            counts: Counts::default(),
        });
        Ok(Self {
            client: Client { shared, stop: CancellationToken::new() },
            runtime: Some(runtime),
        })
    }
}

impl Drop for OpenBucket {
    fn drop(&mut self) {
        self.runtime.take().into_iter().for_each(Runtime::shutdown_background);
    }
}

impl Client {
    pub fn counts(&self) -> &Counts {
        &self.shared.counts
    }

    /// Looks for the marker, and so finds whether the bucket is up. A wrong or unmounted bucket lacks
    /// every object, and members would upload them all again.
    pub fn check(&self) -> Result<(), Trouble> {
        let checked = self.shared.runtime.block_on(self.find_marker());
        *self.shared.trouble.lock() = checked.clone().err();
        checked
    }

    async fn find_marker(&self) -> Result<(), Trouble> {
        let Shared { store, marker, .. } = &*self.shared;
        let known = marker.lock().clone();
        let find = async {
            // This costs a tenth of a listing.
            if let Some(known) = known
                && store.head(&known.location).await.is_ok()
            {
                return Ok(Some(known));
            }
            let all: Vec<_> = store.list(Some(&self.path("markers"))).try_collect().await?;
            Ok(all.into_iter().max_by_key(|it| it.last_modified))
        };
        *marker.lock() = Some(self.within(ANSWER_WAIT, find).await?.ok_or(Trouble::Unmarked)?);
        Ok(())
    }

    /// Some servers make a bucket that is written to, so a mistyped one must show first. Each marker
    /// has its own key, because some stall on writes that race.
    pub fn mark(&self) -> Result<(), Trouble> {
        self.check().or_else(|it| if it == Trouble::Unmarked { Ok(()) } else { Err(it) })?;
        let name = entropy().map_err(|error| Trouble::Down(error.to_string()))?;
        let path = self.path(&format!("markers/{}", hex::encode(&name[..8])));
        self.wait(self.shared.store.put(&path, "kinfold\n".into()))?;
        self.shared.marker.lock().take();
        self.check()
    }

    async fn store(&self, path: Path, bytes: Vec<u8>) -> Result<(), Miss> {
        let (Shared { store, counts, .. }, length) = (&*self.shared, bytes.len());
        self.within(TRANSFER_WAIT, store.put(&path, bytes.into())).await?;
        counts.puts.fetch_add(1, Relaxed);
        counts.put_bytes.fetch_add(length as u64, Relaxed);
        Ok(())
    }

    async fn fetch(&self, path: Path, range: Range<u64>) -> Result<Vec<u8>, Miss> {
        let Shared { store, counts, .. } = &*self.shared;
        counts.reads.fetch_add(1, Relaxed);
        let begin = async {
            let error = match store
                .get_opts(&path, GetOptions::new().with_range(Some(range.clone())))
                .await
            {
                Ok(answer) => return Ok(Some(answer)),
                Err(error) => error,
            };
            match store.head(&path).await {
                Ok(object) if object.size <= range.start => Ok(None),
                Err(object_store::Error::NotFound { .. }) => Ok(None),
                _ => Err(error),
            }
        };
        let Some(answer) = self.within(ANSWER_WAIT, begin).await? else {
            self.find_marker().await?;
            counts.missing.fetch_add(1, Relaxed);
            return Err(Miss::Lost);
        };
        let bytes = self.within(TRANSFER_WAIT, answer.bytes()).await?;
        counts.read_bytes.fetch_add(bytes.len() as u64, Relaxed);
        Ok(bytes.into())
    }

    fn wait<T>(
        &self,
        request: impl Future<Output = object_store::Result<T>>,
    ) -> Result<T, Trouble> {
        self.shared.runtime.block_on(self.within(TRANSFER_WAIT, request))
    }

    /// One request that runs out of time spares all others the wait, until the marker is found again.
    async fn within<T>(
        &self,
        wait: Duration,
        request: impl Future<Output = object_store::Result<T>>,
    ) -> Result<T, Trouble> {
        let trouble = match self.stop.run_until_cancelled(tokio::time::timeout(wait, request)).await
        {
            Some(Ok(Ok(answer))) => return Ok(answer),
            Some(Ok(Err(error))) => error.into(),
            Some(Err(_)) => self.shared.trouble.lock().insert(Trouble::Silent).clone(),
            None => return Err(Trouble::Silent),
        };
        self.shared.counts.failures.fetch_add(1, Relaxed);
        Err(self.shared.failure.lock().insert(trouble).clone())
    }

    /// A crash leaves a folder with the half-written `NAME#1`, which no listing shows. Removing one
    /// that is still being written only fails that write.
    fn remove_unfinished(&self, under: &Path) {
        let mut open = Vec::<PathBuf>::from_iter(
            self.shared.options.folder.iter().map(|it| it.join(under.as_ref())),
        );
        while let Some(folder) = open.pop() {
            for entry in std::fs::read_dir(folder).into_iter().flatten().flatten() {
                if entry.file_type().is_ok_and(|it| it.is_dir()) {
                    open.push(entry.path());
                } else if entry.file_name().as_encoded_bytes().contains(&b'#') {
                    std::fs::remove_file(entry.path()).ok();
                }
            }
        }
    }

    fn path(&self, rest: &str) -> Path {
        format!("{}/{rest}", self.shared.key).into()
    }

    fn slice_path(&self, first_byte: u8) -> Path {
        self.path(&format!("objects/{first_byte:02x}"))
    }

    fn journal_path(&self, id: JournalId) -> Path {
        self.slice_path(id.0[0]).join(id.to_string())
    }

    fn object_path(&self, id: JournalId, name: ObjectName) -> Path {
        self.journal_path(id).join(hex::encode(name))
    }

    pub fn error(&self, trouble: &Trouble) -> Error {
        let BucketOptions { folder, url, .. } = &self.shared.options;
        let place = url.clone().or(folder.as_ref().map(|it| it.display().to_string()));
        Error::Io(format!("cannot use the bucket {}: {trouble}", place.unwrap_or_default().trim()))
    }
}

impl Bucket for Client {
    fn is_up(&self) -> bool {
        self.shared.trouble.lock().is_none()
    }

    fn fresh_name(&self) -> Result<ObjectName, Miss> {
        getrandom::u64().map(u64::to_le_bytes).map_err(|_| Miss::OutOfReach)
    }

    fn put(&self, id: JournalId, name: ObjectName, bytes: Vec<u8>, deliver: Delivery<()>) {
        let (client, path) = (self.clone(), self.object_path(id, name));
        self.shared.runtime.spawn(async move { deliver(client.store(path, bytes).await) });
    }

    fn read(&self, id: JournalId, name: ObjectName, range: Range<usize>, deliver: Delivery) {
        let (client, path) = (self.clone(), self.object_path(id, name));
        let range = range.start as u64..range.end as u64;
        self.shared.runtime.spawn(async move { deliver(client.fetch(path, range).await) });
    }

    fn list(&self, id: JournalId) -> Result<Vec<ObjectName>, Miss> {
        let path = self.journal_path(id);
        let all: Vec<_> = self.wait(self.shared.store.list(Some(&path)).try_collect())?;
        self.check()?;
        self.remove_unfinished(&path);
        Ok(all.iter().filter_map(identify).map(|(_, name)| name).collect())
    }

    fn delete(&self, id: JournalId, names: &[ObjectName]) -> Result<(), Miss> {
        let paths = Vec::from_iter(names.iter().map(|name| Ok(self.object_path(id, *name))));
        let deleted =
            self.shared.store.delete_stream(stream::iter(paths).boxed()).map(|it| match it {
                Ok(_) | Err(object_store::Error::NotFound { .. }) => Ok(()),
                Err(error) => Err(error),
            });
        self.wait(deleted.try_collect::<()>())?;
        self.shared.counts.deletes.fetch_add(names.len() as u64, Relaxed);
        Ok(())
    }
}

impl From<Trouble> for Miss {
    fn from(_: Trouble) -> Self {
        Self::OutOfReach
    }
}

/// Files that a relay has not written are left alone.
fn identify(object: &ObjectMeta) -> Option<(JournalId, ObjectName)> {
    let mut parts = object.location.as_ref().rsplit('/');
    let name = hex::FromHex::from_hex(parts.next()?).ok()?;
    Some((parts.next()?.parse().ok()?, name))
}
