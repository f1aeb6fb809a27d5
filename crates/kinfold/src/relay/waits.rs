//! The threads on which a relay's work waits for the disk, and how long its work takes.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use prometheus_client::metrics::histogram::Histogram;
use tokio::runtime::{Builder, Handle, Runtime};
use tokio::sync::Semaphore;
use tokio::task::JoinHandle;

use super::metrics::QuorumWaits;
use crate::Result;
use crate::files::cannot;

/// How long an idle thread stays, which is for good. At a limit on tasks no new one could start, and
/// work then waits for those that there are.
const IDLE_MAX: Duration = Duration::from_secs(u32::MAX as u64);
/// Room for each cell's commit and for the relay list. A thread starts only when it is needed.
const SPAWNED_MAX: usize = 1 + 1024;
const BOUNDS_S: [f64; 11] = [0.0001, 0.0003, 0.001, 0.003, 0.01, 0.05, 0.1, 0.3, 1.0, 3.0, 10.0];

pub struct Waits {
    /// Only its blocking threads are used. It is `None` once this is being dropped.
    pool: Option<Runtime>,
    handle: Handle,
    /// Threads that may wait for the disk: for backlogs, and for hurried work. Each kind has its
    /// own, so that a save never waits for a backlog's turn.
    threads: [Arc<Semaphore>; 2],
    /// From a frame's arrival to its answer, for backlogs and for hurried work.
    pub frames: [Histogram; 2],
    /// How long work on the disk's threads took, without its wait for one.
    pub disk: Histogram,
    pub quorum: QuorumWaits,
}

impl Waits {
    pub fn new(disk_threads_max: usize) -> Result<Self> {
        let threads = [(); 2].map(|()| Arc::new(Semaphore::new(disk_threads_max.div_ceil(2))));
        let mut pool = Builder::new_current_thread();
        pool.max_blocking_threads(2 * disk_threads_max.div_ceil(2) + SPAWNED_MAX);
        pool.thread_keep_alive(IDLE_MAX);
        let pool = pool.thread_name("kinfold-disk").build().map_err(cannot("start a runtime"))?;
        let (handle, histogram) = (pool.handle().clone(), || Histogram::new(BOUNDS_S));
        let (frames, disk, quorum) = ([histogram(), histogram()], histogram(), QuorumWaits::new());
        drop(handle.spawn_blocking(|| {}));
        Ok(Self { pool: Some(pool), handle, threads, frames, disk, quorum })
    }

    /// Runs work of which only one piece is open at a time.
    pub fn spawn<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> JoinHandle<T> {
        self.handle.spawn_blocking(work)
    }

    pub fn note_frame(&self, is_hurried: bool, took: Duration) {
        self.frames[usize::from(is_hurried)].observe(took.as_secs_f64());
    }

    pub async fn on_disk_thread<T: Send + 'static>(
        &self,
        is_hurried: bool,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> io::Result<T> {
        let place = self.threads[usize::from(is_hurried)].clone().acquire_owned().await;
        let work = move || {
            let (_place, start) = (place, Instant::now());
            (work(), start.elapsed())
        };
        let (result, took) = self.spawn(work).await?;
        self.disk.observe(took.as_secs_f64());
        Ok(result)
    }
}

impl Drop for Waits {
    fn drop(&mut self) {
        self.pool.take().into_iter().for_each(Runtime::shutdown_background);
    }
}
