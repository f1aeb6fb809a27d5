//! A daemon's log, which never makes its writer wait.
//!
//! A thread of its own writes the lines. While whatever reads them has stalled, they queue up to a
//! bound, and further ones are dropped and counted.

use std::io::{self, Write};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::mpsc::{self, Receiver, SyncSender};
use std::time::Duration;

/// Lines that wait to be written, at about 200 bytes each.
const LINES_MAX: usize = 4096;
/// How long the process waits at its end for those.
const DRAIN_MAX: Duration = Duration::from_secs(1);

/// Takes one line with each write.
#[derive(Clone)]
pub struct Log {
    /// `None` ends the thread.
    lines: SyncSender<Option<Vec<u8>>>,
    dropped: Arc<AtomicU64>,
}

/// Waits for the lines in the queue when it is dropped.
#[must_use]
pub struct Drain {
    log: Log,
    ended: Receiver<()>,
}

impl Log {
    pub fn start(mut sink: impl Write + Send + 'static) -> io::Result<(Self, Drain)> {
        let ((lines, queue), (end, ended)) = (mpsc::sync_channel(LINES_MAX), mpsc::channel());
        let log = Self { lines, dropped: Arc::default() };
        let dropped = log.dropped.clone();
        std::thread::Builder::new().name("kinfold-log".into()).spawn(move || {
            let mut told = 0;
            loop {
                let line = queue.try_recv().or_else(|_| {
                    // Only once the queue is empty, so that this line finds room.
                    let lines = dropped.load(Relaxed) - told;
                    if lines > 0 {
                        tracing::warn!(lines, "the log's reader stalled, and lines were dropped");
                        told += lines;
                    }
                    queue.recv()
                });
                let Ok(Some(line)) = line else { break };
                // A log that cannot be written has nowhere to say so.
                sink.write_all(&line).ok();
            }
            end.send(()).ok();
        })?;
        Ok((log.clone(), Drain { log, ended }))
    }
}

impl Write for Log {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        if self.lines.try_send(Some(line.into())).is_err() {
            self.dropped.fetch_add(1, Relaxed);
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Drop for Drain {
    fn drop(&mut self) {
        self.log.lines.try_send(None).ok();
        self.ended.recv_timeout(DRAIN_MAX).ok();
    }
}

#[cfg(test)]
mod tests {
    use std::io::BufRead;

    use super::*;

    #[test]
    fn a_reader_that_stalls_costs_lines_and_holds_up_nobody() {
        let (reader, writer) = io::pipe().unwrap();
        let (mut log, drain) = Log::start(writer).unwrap();
        let count = 4 * LINES_MAX;
        (0..count).for_each(|line| log.write_all(format!("{line:0200}\n").as_bytes()).unwrap());
        let kept = count - log.dropped.load(Relaxed) as usize;
        assert!((LINES_MAX..count).contains(&kept));
        let read = io::BufReader::new(reader).lines().take(kept).map(Result::unwrap);
        assert!(Vec::from_iter(read).is_sorted());
        drop(drain);
    }
}
