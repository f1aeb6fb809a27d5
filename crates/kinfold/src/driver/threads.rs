//! The threads that nodes run on. A closed phone leaves its thread to the next one that opens,
//! because starting and ending a thread costs about as much as a save's sync.

use std::io;
use std::sync::mpsc::{SyncSender, sync_channel};
use std::thread::{self, Thread};

use parking_lot::Mutex;

/// Threads that wait for a phone. A further one ends.
const SPARES_MAX: usize = 32;

type Work = Box<dyn FnOnce() + Send>;

struct Spare {
    /// A child that was forked from this process does not have the thread.
    process: u32,
    thread: Thread,
    sender: SyncSender<Work>,
}

/// Nobody waits for this lock, since a fork may have left it held for good.
static SPARES: Mutex<Vec<Spare>> = Mutex::new(Vec::new());

/// Runs `work` on a thread that does nothing else meanwhile.
pub(super) fn run(work: impl FnOnce() + Send + 'static) -> io::Result<Thread> {
    let (work, process): (Work, _) = (Box::new(work), std::process::id());
    let spare = SPARES.try_lock().and_then(|mut all| all.pop_if(|it| it.process == process));
    if let Some(Spare { thread, sender, .. }) = spare {
        return sender.send(work).map(|()| thread).map_err(|_| io::ErrorKind::BrokenPipe.into());
    }
    let serve = move || {
        let later = std::iter::from_fn(|| wait_as_spare(process));
        [work].into_iter().chain(later).for_each(|work| work());
    };
    Ok(thread::Builder::new().name("kinfold-node".into()).spawn(serve)?.thread().clone())
}

fn wait_as_spare(process: u32) -> Option<Work> {
    let (sender, receiver) = sync_channel(1);
    let spare = Spare { process, thread: thread::current(), sender };
    SPARES.try_lock().filter(|all| all.len() < SPARES_MAX)?.push(spare);
    receiver.recv().ok()
}
