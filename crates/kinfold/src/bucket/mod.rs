//! A relay's objects, in a folder or an S3 bucket. [`kinfold_core::Bucket`] is what the mailboxes see of it.
//!
//! | Under the relay's public key | Holds |
//! | --- | --- |
//! | `markers/RANDOM` | the tags of the store that owns the bucket |
//! | `writers/TAG/RANDOM` | a word; it says that a store writes objects with this tag |
//! | `warrants/JOURNAL/NAME.RANDOM` | nothing; it says that some store wants the object `NAME` deleted |
//! | `waits/RANDOM` | for how long each warrant has stood |
//! | `twins/CELL/SITE/RANDOM` | a word; it says that this relay of a cell uses the bucket |
//! | `twins/met/TAG.TAG/RANDOM` | a word; it says that the disks with these tags have met, and so are of one store |
//! | `moves/LAYOUT/RANDOM` | a word; it says that the former cell of that layout's move uses the bucket |
//! | `stamps/TAG/NAME.RUN.COUNT` | nothing that is read; it says how far a store had come under 0.9.0 |
//! | `probes/RANDOM` | a word, for a moment; it shows whether the bucket keeps what is deleted |
//! | `objects/JO/JOURNAL/NAME` | bodies of one journal's facts, end to end |

mod dialects;
mod folder;
mod marker;
mod options;
mod pages;
mod progress;
mod reads;
mod stamps;
#[cfg(test)]
mod tests;
mod trouble;
mod twins;
mod versions;
mod warrants;
mod workers;
mod writers;

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use futures_util::{StreamExt, TryStreamExt, stream};
use kinfold_core::layout::Site;
use kinfold_core::limits::OBJECT_BYTES_MAX;
use kinfold_core::{Bucket, Cell, Delivery, JournalId, Miss, ObjectName, PeerKey, Reader, Warrant};
use object_store::path::Path;
use object_store::{ObjectMeta, ObjectStore, ObjectStoreExt, PutOptions};
use parking_lot::Mutex;
use tokio::runtime::{Handle, Runtime};
use tokio::sync::Semaphore;
use tokio_util::sync::CancellationToken;

pub use self::options::BucketOptions;
use self::progress::Progress;
pub(crate) use self::stamps::Stamp;
use self::trouble::{Refusal, Trouble};
pub(crate) use self::workers::Employer;
use self::writers::Tag;
use crate::files::cannot;
use crate::net::names;
use crate::{Error, Result};

/// How long the bucket may take to begin an answer, and to go on with one.
const ANSWER_WAIT: Duration = Duration::from_secs(3);
const TRANSFER_WAIT: Duration = Duration::from_secs(15);
/// A put that stalls doubles the wait of the next, up to this. One that takes under a quarter of it halves it.
const PUT_WAIT_MAX: Duration = Duration::from_secs(16 * 60);
/// A new object is looked for this often, a second apart, since some servers show one late.
const READ_BACKS_MAX: u32 = 3;
/// How long a first use waits for the server's name. A dead name server costs the resolver 5 s.
const NAME_WAIT: Duration = Duration::from_secs(30);
/// So many deletes count as one transfer. Each is a request, and 20 run at once.
const TRANSFER_DELETES: usize = 100;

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
    user: Arc<User>,
}

/// The kind of relay that uses a bucket.
pub(crate) enum User {
    /// With the stamps that 0.9.0 has noted in its data folder.
    Separate(Vec<Stamp>),
    Twin(Cell, Site),
}

struct Shared {
    /// It is empty until a folder has been opened.
    store: OnceLock<Arc<dyn ObjectStore>>,
    options: BucketOptions,
    key: PeerKey,
    runtime: Handle,
    /// The newest marker, once one has been found.
    marker: Mutex<Option<ObjectMeta>>,
    /// The marker that the bucket had when a twin was found to use it.
    marker_of_cell: Mutex<Option<Path>>,
    move_word: Mutex<twins::MoveWord>,
    /// Why it is not used for now.
    trouble: Mutex<Option<Trouble>>,
    /// A failure that has yet to be logged.
    failure: Mutex<Option<Trouble>>,
    /// Reads go on while only puts or deletes fail.
    refused_put: Refusal,
    refused_warrant: Refusal,
    refused_delete: Refusal,
    /// The tags that the bucket is known to have among its writers, and the marker that it had then.
    enrolled: Mutex<(BTreeSet<Tag>, Option<Path>)>,
    keeps_versions: tokio::sync::Mutex<Option<(bool, Instant)>>,
    put_wait: Mutex<Duration>,
    /// `ANSWER_WAIT`, or `TRANSFER_WAIT` if the marker was last found only after that.
    answer_wait: Mutex<Duration>,
    /// The paths whose answer has once not begun within `ANSWER_WAIT`. They get `TRANSFER_WAIT`.
    slow: Mutex<BTreeSet<Path>>,
    crawling: Semaphore,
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
    pub spared: AtomicU64,
    pub objections: AtomicU64,
}

impl OpenBucket {
    /// This asks no server and no folder. The bucket counts as down until it is [checked](Client::check).
    pub fn new(options: &BucketOptions, key: PeerKey) -> Result<Self> {
        options.check()?;
        let store = match &options.url {
            Some(url) => OnceLock::from(options.s3_client(url)?),
            None => OnceLock::new(),
        };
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
            marker_of_cell: Mutex::default(),
            move_word: Mutex::default(),
            trouble: Mutex::new(Some(Trouble::Silent)),
            failure: Mutex::default(),
            refused_put: Refusal::default(),
            refused_warrant: Refusal::default(),
            refused_delete: Refusal::default(),
            enrolled: Mutex::default(),
            keeps_versions: Default::default(),
            put_wait: Mutex::new(TRANSFER_WAIT),
            answer_wait: Mutex::new(ANSWER_WAIT),
            slow: Mutex::default(),
            crawling: Semaphore::new(reads::CRAWLING_READS_MAX),
            counts: Counts::default(),
        });
        let user = Arc::new(User::Separate(Vec::new()));
        Ok(Self {
            client: Client { shared, stop: CancellationToken::new(), user },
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

    /// Waits for the server's name, which may take longer than a request may. A failure shows in the next request.
    pub fn await_name(&self) {
        if let Some(host) = self.shared.options.host() {
            let found = async { tokio::time::timeout(NAME_WAIT, names::of_host(&host)).await };
            self.shared.runtime.block_on(found).ok();
        }
    }

    /// Why some or all requests fail for now.
    pub fn fault(&self) -> Option<Trouble> {
        let Shared { trouble, refused_put, refused_warrant, refused_delete, .. } = &*self.shared;
        let mut refusals = [refused_put, refused_warrant, refused_delete].into_iter();
        trouble.lock().clone().or_else(|| refusals.find_map(Refusal::get))
    }

    /// A put succeeds in an unmounted folder too, and on a server that no read works with. So the object counts only
    /// if its end has been read back after the marker, as any body would be.
    async fn store(&self, id: JournalId, name: ObjectName, bytes: Vec<u8>) -> Result<(), Trouble> {
        let Shared { counts, enrolled, marker, .. } = &*self.shared;
        let (path, length) = (self.object_path(id, name), bytes.len() as u64);
        self.find_marker().await?;
        self.require_erasure().await?;
        let (tag, marker) = (writers::tag_of(&name), marker.lock().clone().map(|it| it.location));
        let is_enrolled = {
            let (tags, then) = &mut *enrolled.lock();
            if std::mem::replace(then, marker.clone()) != marker {
                tags.clear();
            }
            tags.contains(&tag)
        };
        if !is_enrolled {
            self.enrol(tag).await?;
            self.leave_stamp(tag).await?;
        }
        let end = bytes.last().copied();
        let written = async {
            self.put_patiently(&path, bytes).await?;
            self.find_marker().await?;
            for _ in 0..READ_BACKS_MAX {
                // No phone waits for this, and the next try would have another path.
                self.shared.slow.lock().insert(path.clone());
                let read = self.read_part(&path, length.saturating_sub(1)..length + 1, None).await;
                self.shared.slow.lock().remove(&path);
                match read? {
                    Some(read) if read == end.as_slice() => return Ok(()),
                    _ => tokio::time::sleep(Duration::from_secs(1)).await,
                }
            }
            Err(Trouble::Down("it does not give back an object that it has just taken".into()))
        };
        if let Err(trouble) = written.await {
            // Nobody names an object whose write has failed, and each try would leave another for a week.
            if self.is_up() {
                self.remove([path].into_iter()).await.ok();
            }
            return Err(trouble);
        }
        enrolled.lock().0.insert(tag);
        counts.puts.fetch_add(1, Relaxed);
        counts.put_bytes.fetch_add(length, Relaxed);
        Ok(())
    }

    /// A delete succeeds in an unmounted folder too.
    fn remove_for_good(&self, paths: impl Iterator<Item = Path>) -> Result<(), Miss> {
        let Shared { refused_delete, runtime, .. } = &*self.shared;
        refused_delete.note(runtime.block_on(self.remove(paths)).and_then(|()| self.check()))
    }

    async fn remove(&self, paths: impl Iterator<Item = Path>) -> Result<(), Trouble> {
        let store = self.objects().await?;
        for some in Vec::from_iter(paths).chunks(TRANSFER_DELETES) {
            let some = stream::iter(some.to_vec()).map(Ok).boxed();
            let deleted = store.delete_stream(some).map(|it| match it {
                Ok(_) | Err(object_store::Error::NotFound { .. }) => Ok(()),
                Err(error) => Err(error),
            });
            self.within(TRANSFER_WAIT, deleted.try_collect::<()>()).await?;
        }
        Ok(())
    }

    async fn all_under(&self, folder: &Path) -> Result<Vec<ObjectMeta>, Trouble> {
        let (mut listing, mut all) = (self.objects().await?.list(Some(folder)), Vec::new());
        let mut first = None;
        while let Some(next) = self.within(TRANSFER_WAIT, listing.try_next()).await? {
            if first.as_ref() == Some(&next.location) {
                return Err(Trouble::Down("its listing begins again, and so never ends".into()));
            }
            first.get_or_insert_with(|| next.location.clone());
            all.extend(Some(next).filter(is_relays));
        }
        Ok(all)
    }

    /// It fails once it stalls. A folder shows no progress, nor do buffers that take a whole object, so the next waits longer.
    async fn put_patiently(&self, path: &Path, bytes: Vec<u8>) -> Result<(), Trouble> {
        let (wait, began) = (*self.shared.put_wait.lock(), Instant::now());
        let is_large = bytes.len() > OBJECT_BYTES_MAX / 2;
        let (store, progress) = (self.objects().await?, Progress::begin());
        let mut options = PutOptions::default();
        options.extensions.insert(progress.clone());
        let is_folder = self.shared.options.folder.is_some();
        let body = if is_folder { bytes.into() } else { progress::in_pieces(bytes) };
        let put = self.before(progress.stall(wait), store.put_opts(path, body, options)).await;
        match put {
            Err(Trouble::Silent) => *self.shared.put_wait.lock() = PUT_WAIT_MAX.min(2 * wait),
            Ok(_) if is_large && 4 * began.elapsed() < wait => {
                *self.shared.put_wait.lock() = TRANSFER_WAIT.max(wait / 2)
            }
            _ => {}
        }
        put.map(drop)
    }

    fn wait<T>(
        &self,
        request: impl Future<Output = object_store::Result<T>>,
    ) -> Result<T, Trouble> {
        self.shared.runtime.block_on(self.within(TRANSFER_WAIT, request))
    }

    async fn within<T>(
        &self,
        wait: Duration,
        request: impl Future<Output = object_store::Result<T>>,
    ) -> Result<T, Trouble> {
        self.before(tokio::time::sleep(wait), request).await
    }

    /// One request that runs out of time spares all others the wait, until the marker is found again.
    async fn before<T>(
        &self,
        time_out: impl Future<Output = ()>,
        request: impl Future<Output = object_store::Result<T>>,
    ) -> Result<T, Trouble> {
        let timed = async {
            tokio::select! {
                biased;
                answer = request => Some(answer),
                () = time_out => None,
            }
        };
        let trouble = match self.stop.run_until_cancelled(timed).await {
            Some(Some(Ok(answer))) => return Ok(answer),
            Some(Some(Err(error))) => error.into(),
            Some(None) => self.shared.trouble.lock().insert(Trouble::Silent).clone(),
            None => return Err(Trouble::Silent),
        };
        Err(self.note_failure(trouble))
    }

    fn note_failure(&self, trouble: Trouble) -> Trouble {
        self.shared.counts.failures.fetch_add(1, Relaxed);
        self.shared.failure.lock().insert(trouble).clone()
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

    /// Servers throttle by a key's prefix, so it asks among the journal's objects for one that cannot exist.
    fn probe(&self, id: JournalId) -> Result<(), Miss> {
        let nothing = self.journal_path(id).join("none");
        let store = self.shared.runtime.block_on(self.objects())?;
        // Any 404 will do, or a server whose words for that are never clear would have no lost object refilled.
        self.wait(async {
            match store.get(&nothing).await {
                Err(object_store::Error::NotFound { .. }) => Ok(()),
                answer => answer.map(drop),
            }
        })?;
        Ok(self.check()?)
    }

    fn gives_bodies(&self, id: JournalId, generation: u64) -> bool {
        let Ok(name) = self.fresh_name(generation) else { return false };
        let is_read_back = self.shared.runtime.block_on(self.store(id, name, vec![0])).is_ok();
        // One that stays is a stray, and goes as any does.
        is_read_back && self.delete(id, &[name]).is_ok()
    }

    fn fresh_name(&self, generation: u64) -> Result<ObjectName, Miss> {
        let random = getrandom::u32().map_err(|_| Miss::OutOfReach)?;
        Ok(writers::name(writers::tag(generation), random.to_le_bytes()))
    }

    fn put(&self, id: JournalId, name: ObjectName, bytes: Vec<u8>, deliver: Delivery<()>) {
        let client = self.clone();
        self.shared.runtime.spawn(async move {
            deliver(client.shared.refused_put.note(client.store(id, name, bytes).await))
        });
    }

    fn read(&self, id: JournalId, name: ObjectName, range: Range<usize>, deliver: Delivery) {
        self.spawn_read((id, name), range, None, deliver);
    }

    fn read_for(
        &self,
        reader: Reader,
        id: JournalId,
        name: ObjectName,
        range: Range<usize>,
        deliver: Delivery,
    ) {
        self.spawn_read((id, name), range, Some(reader), deliver);
    }

    fn note_unreadable(&self, id: JournalId, name: ObjectName) {
        self.shared.counts.missing.fetch_add(1, Relaxed);
        let object = self.object_path(id, name);
        tracing::error!(%object, "the bucket cannot read an object, so members are asked for it");
    }

    fn list(&self, id: JournalId) -> Result<Vec<ObjectName>, Miss> {
        let path = self.journal_path(id);
        self.check()?;
        let all = self.shared.runtime.block_on(self.all_under(&path))?;
        self.check()?;
        Ok(all.iter().filter_map(identify).map(|(_, name)| name).collect())
    }

    fn delete_unfinished(&self, id: JournalId) {
        self.remove_unfinished(&self.journal_path(id), Duration::ZERO);
    }

    fn deletable(
        &self,
        generation: u64,
        twins: &[u64],
        names: &[ObjectName],
    ) -> Result<Vec<ObjectName>, Miss> {
        let is_of = |name: &ObjectName, of: u64| writers::tag_of(name) == writers::tag(of);
        let mut names = names.to_vec();
        // A twin judges its own objects. Until the cell is whole, any other may be a twin's.
        match (&*self.user, twins) {
            (User::Twin(..), []) => names.retain(|name| is_of(name, generation)),
            _ => names.retain(|name| twins.iter().all(|twin| !is_of(name, *twin))),
        }
        let own = self.shared.runtime.block_on(self.own_of(generation, &names))?;
        let spared = (names.len() - own.len()) as u64;
        if spared > 0 && self.shared.counts.spared.fetch_add(spared, Relaxed) == 0 {
            tracing::warn!(
                "the bucket keeps objects that only another copy of this store may need. If no \
                 other is in use, run `kinfold relay --mark-bucket` with the same settings"
            );
        }
        Ok(own)
    }

    fn delete(&self, id: JournalId, names: &[ObjectName]) -> Result<(), Miss> {
        // A version would stay, and no listing would show it again.
        if !names.is_empty()
            && let Err(trouble) = self.shared.runtime.block_on(self.require_erasure())
        {
            return self.shared.refused_delete.note(Err(trouble));
        }
        self.remove_for_good(names.iter().map(|name| self.object_path(id, *name)))?;
        self.shared.counts.deletes.fetch_add(names.len() as u64, Relaxed);
        Ok(())
    }

    fn condemn(&self, id: JournalId, names: &[ObjectName]) -> Result<(), Miss> {
        let Shared { refused_warrant, runtime, .. } = &*self.shared;
        refused_warrant
            .note(runtime.block_on(self.leave_warrants(id, names)).and_then(|()| self.check()))
    }

    fn warrants(&self, of: Option<JournalId>) -> Result<Vec<Warrant>, Miss> {
        Ok(self.shared.runtime.block_on(self.list_warrants(of))?)
    }

    fn withdraw(&self, warrants: &[Warrant]) -> Result<(), Miss> {
        self.remove_for_good(warrants.iter().map(|it| self.warrant_path(it)))
    }

    fn note_objection(&self, journal: JournalId, count: usize) {
        if self.shared.counts.objections.fetch_add(count as u64, Relaxed) == 0 {
            tracing::warn!(
                %journal,
                "another copy of this store has condemned objects that this one needs. \
                 They stay unless this one is stopped for 7 days while that one runs"
            );
        }
    }

    fn waits(&self) -> Result<Vec<(u64, Vec<u8>)>, Miss> {
        Ok(self.shared.runtime.block_on(self.read_waits())?)
    }

    fn add_waits(&self, bytes: Vec<u8>) -> Result<(), Miss> {
        Ok(self.shared.runtime.block_on(self.put_under(self.path("waits"), bytes)).map(drop)?)
    }

    fn remove_waits(&self, numbers: &[u64]) -> Result<(), Miss> {
        Ok(self
            .shared
            .runtime
            .block_on(self.remove(numbers.iter().map(|it| self.waits_path(*it))))?)
    }
}

impl From<Trouble> for Miss {
    fn from(trouble: Trouble) -> Self {
        if trouble == Trouble::Short { Self::Short } else { Self::OutOfReach }
    }
}

/// Each name that a relay writes begins with a random number. Tools that copy a bucket add keys for its folders.
fn is_relays(listed: &ObjectMeta) -> bool {
    listed.location.filename().and_then(|it| warrants::number_in(it.split('.').next()?)).is_some()
}

/// The name of the folder that it lies in.
fn folder_of(listed: &ObjectMeta) -> Option<&str> {
    listed.location.as_ref().rsplit('/').nth(1)
}

/// Files that a relay has not written are left alone.
fn identify(object: &ObjectMeta) -> Option<(JournalId, ObjectName)> {
    let mut parts = object.location.as_ref().rsplit('/');
    let name = hex::FromHex::from_hex(parts.next()?).ok()?;
    Some((parts.next()?.parse().ok()?, name))
}
