//! The threads on which a relay's work waits for the disk, and how long its work takes.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tokio::sync::Semaphore;

use super::histogram::Histogram;

pub struct Waits {
    /// Threads that may wait for the disk: for backlogs, and for hurried work. Each kind has its
    /// own, so that a save never waits for a backlog's turn.
    threads: [Arc<Semaphore>; 2],
    /// From a frame's arrival to its answer, for backlogs and for hurried work.
    pub frames: [Histogram; 2],
    /// How long work on the disk's threads took, without its wait for one.
    pub disk: Histogram,
}

impl Waits {
    pub fn new(disk_threads_max: usize) -> Self {
        let threads = [(); 2].map(|()| Arc::new(Semaphore::new(disk_threads_max.div_ceil(2))));
        Self { threads, frames: Default::default(), disk: Default::default() }
    }

    pub fn note_frame(&self, is_hurried: bool, took: Duration) {
        self.frames[usize::from(is_hurried)].add(took);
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
        let (result, took) = tokio::task::spawn_blocking(work).await?;
        self.disk.add(took);
        Ok(result)
    }
}
