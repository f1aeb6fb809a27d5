//! The threads on which the phones of one process take their turns.
//!
//! Work never waits for a thread, so a phone that is stuck on its disk holds up no other. It goes to
//! the thread that worked last, whose core still has the code in its caches.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::thread::{self, Thread};
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex, MutexGuard};

/// A thread ends once it has had no work for this long.
const IDLE_MAX: Duration = Duration::from_secs(10);

type Work = Box<dyn FnOnce() + Send>;
/// Where a thread finds its next work.
type Tray = Arc<Mutex<Option<Work>>>;

#[derive(Default)]
pub(super) struct Workers {
    /// The one that worked last is last.
    idle: Mutex<Vec<(Thread, Tray)>>,
    alarms: Mutex<Alarms>,
    has_sooner_alarm: Condvar,
}

#[derive(Default)]
struct Alarms {
    waiting: BTreeMap<(Instant, u64), Work>,
    count: u64,
    /// When their thread next looks by itself.
    look: Option<Instant>,
}

/// Dropping it calls it off.
pub(super) struct Alarm {
    pub at: Instant,
    number: u64,
    workers: Arc<Workers>,
}

impl Workers {
    /// Those of this process. A child that was forked from it has none of the threads, and gets its own.
    pub fn shared() -> io::Result<Arc<Self>> {
        static SHARED: Mutex<Option<(u32, Arc<Workers>)>> = Mutex::new(None);
        let (mut shared, process) = (SHARED.lock(), std::process::id());
        if let Some((_, workers)) = shared.as_ref().filter(|(of, _)| *of == process) {
            return Ok(workers.clone());
        }
        let workers = Arc::new(Self::default());
        let ringing = workers.clone();
        thread::Builder::new().name("kinfold-alarm".into()).spawn(move || ringing.ring_alarms())?;
        Ok(shared.insert((process, workers)).1.clone())
    }

    /// Begins `work` at once. If the system gives no further thread, it is done on the caller's.
    pub fn run(self: &Arc<Self>, work: impl FnOnce() + Send + 'static) {
        let idle = self.idle.lock().pop();
        if let Some((thread, tray)) = idle {
            *tray.lock() = Some(Box::new(work));
            return thread.unpark();
        }
        let tray = Tray::new(Mutex::new(Some(Box::new(work))));
        let (workers, given) = (self.clone(), tray.clone());
        let builder = thread::Builder::new().name("kinfold-node".into());
        if let Err(error) = builder.spawn(move || workers.serve(&given)) {
            tracing::warn!(%error, "cannot start a thread");
            take(&tray).into_iter().for_each(|work| work());
        }
    }

    /// Calls `ring` at that time. It must not block.
    pub fn alarm(self: &Arc<Self>, at: Instant, ring: impl FnOnce() + Send + 'static) -> Alarm {
        let mut alarms = self.alarms.lock();
        alarms.count += 1;
        let number = alarms.count;
        alarms.waiting.insert((at, number), Box::new(ring));
        if alarms.look.is_none_or(|look| at < look) {
            alarms.look = Some(at);
            self.has_sooner_alarm.notify_one();
        }
        Alarm { at, number, workers: self.clone() }
    }

    fn serve(&self, tray: &Tray) {
        let mut since = Instant::now();
        loop {
            if let Some(work) = take(tray) {
                work();
                since = Instant::now();
                self.idle.lock().push((thread::current(), tray.clone()));
            } else if since.elapsed() >= IDLE_MAX
                // If it is not listed, its next work is on the way.
                && self.idle.lock().extract_if(.., |(_, it)| Arc::ptr_eq(it, tray)).count() > 0
            {
                return;
            }
            thread::park_timeout(IDLE_MAX);
        }
    }

    fn ring_alarms(&self) {
        let mut alarms = self.alarms.lock();
        loop {
            let now = Instant::now();
            if let Some(due) = alarms.waiting.first_entry().filter(|it| it.key().0 <= now) {
                let ring = due.remove();
                MutexGuard::unlocked(&mut alarms, ring);
                continue;
            }
            alarms.look = alarms.waiting.keys().next().map(|(at, _)| *at);
            match alarms.look {
                Some(at) => _ = self.has_sooner_alarm.wait_until(&mut alarms, at),
                None => self.has_sooner_alarm.wait(&mut alarms),
            }
        }
    }
}

impl Drop for Alarm {
    fn drop(&mut self) {
        // What it holds is dropped only after the lock.
        let _ring = self.workers.alarms.lock().waiting.remove(&(self.at, self.number));
    }
}

fn take(tray: &Tray) -> Option<Work> {
    tray.lock().take()
}

#[cfg(test)]
mod tests {
    use std::sync::{Barrier, mpsc};

    use super::*;

    #[test]
    fn work_that_blocks_holds_up_no_other_and_its_threads_are_used_again() {
        let (workers, all) = (Arc::new(Workers::default()), Arc::new(Barrier::new(9)));
        for _ in 0..3 {
            for all in vec![all.clone(); 8] {
                workers.run(move || _ = all.wait());
            }
            all.wait();
            while workers.idle.lock().len() < 8 {
                thread::yield_now();
            }
        }
        assert_eq!(Arc::strong_count(&workers), 1 + 8);
    }

    #[test]
    fn a_sooner_alarm_passes_a_later_one_and_one_that_is_called_off_never_rings() {
        let (workers, (ring, rung)) = (Workers::shared().unwrap(), mpsc::channel());
        let [late, _soon] = [(3_600_000, ring.clone()), (1, ring)].map(|(after_ms, ring)| {
            let at = Instant::now() + Duration::from_millis(after_ms);
            workers.alarm(at, move || ring.send(after_ms).unwrap())
        });
        assert_eq!(rung.recv(), Ok(1));
        drop(late);
        assert!(rung.recv().is_err());
    }
}
