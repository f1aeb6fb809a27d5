//! What a relay's work waits for: a processor, or a thread for the disk.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use tokio::sync::Semaphore;

use super::histogram::Histogram;
use super::keeper::Service;

/// While frames come, a task sleeps for this long again and again, to see how late it runs.
const PROBE_MS: u64 = 50;

pub struct Waits {
    /// Threads that may wait for the disk: for backlogs, and for hurried work. Each kind has its
    /// own, so that a save never waits for a backlog's turn.
    threads: [Arc<Semaphore>; 2],
    /// How long the last backlog waited for its thread.
    thread_wait_ms: AtomicU64,
    /// When the probe should run, or 0 if there is none, and how late the last one ran.
    probe_due_ms: AtomicU64,
    probe_late_ms: AtomicU64,
    /// From a frame's arrival to its answer, for backlogs and for hurried work.
    pub frames: [Histogram; 2],
    /// How long work on the disk's threads took, without its wait for one.
    pub disk: Histogram,
}

impl Waits {
    pub fn new(disk_threads_max: usize) -> Self {
        let threads = [(); 2].map(|()| Arc::new(Semaphore::new(disk_threads_max.div_ceil(2))));
        let (thread_wait_ms, probe_due_ms, probe_late_ms, frames, disk) = Default::default();
        Self { threads, thread_wait_ms, probe_due_ms, probe_late_ms, frames, disk }
    }

    /// How long a backlog that arrived now would wait.
    pub fn present_ms(&self, service: &Arc<Service>) -> u64 {
        let (now_ms, due_ms) = (service.clock.monotonic_ms(), self.probe_due_ms.load(Relaxed));
        if due_ms == 0
            && self.probe_due_ms.compare_exchange(0, now_ms + PROBE_MS, Relaxed, Relaxed).is_ok()
        {
            tokio::spawn(probe(service.clone(), now_ms + PROBE_MS));
        }
        let overdue_ms = if due_ms == 0 { 0 } else { now_ms.saturating_sub(due_ms) };
        let has_thread = self.threads[0].available_permits() > 0;
        let disk_ms = if has_thread { 0 } else { self.thread_wait_ms.load(Relaxed) };
        self.probe_late_ms.load(Relaxed).max(overdue_ms).max(disk_ms)
    }

    pub fn note_frame(&self, is_hurried: bool, took: Duration) {
        self.frames[usize::from(is_hurried)].add(took);
    }

    pub async fn on_disk_thread<T: Send + 'static>(
        &self,
        is_hurried: bool,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> io::Result<T> {
        let start = Instant::now();
        let place = self.threads[usize::from(is_hurried)].clone().acquire_owned().await;
        let waited = start.elapsed();
        if !is_hurried {
            self.thread_wait_ms.store(waited.as_millis() as u64, Relaxed);
        }
        let work = move || {
            let (_place, start) = (place, Instant::now());
            (work(), start.elapsed())
        };
        let (result, took) = tokio::task::spawn_blocking(work).await?;
        self.disk.add(took);
        Ok(result)
    }
}

async fn probe(service: Arc<Service>, due_ms: u64) {
    tokio::time::sleep(Duration::from_millis(due_ms.saturating_sub(service.clock.monotonic_ms())))
        .await;
    let late_ms = service.clock.monotonic_ms().saturating_sub(due_ms);
    service.waits.probe_late_ms.store(late_ms, Relaxed);
    service.waits.probe_due_ms.store(0, Relaxed);
}
