//! A thread that syncs a file early, so that the disk works while the node does.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::sync::mpsc::{self, Receiver, SyncSender};
use std::thread;

/// Its thread starts with the first sync, and ends when it is dropped.
#[derive(Default)]
pub(super) struct Syncer {
    thread: Option<(SyncSender<File>, Receiver<io::Result<()>>)>,
    /// A sync has begun, and its result has not been taken.
    pending: bool,
}

impl Syncer {
    /// Finishes the last sync and begins another. Without a thread to spare it begins none.
    pub(super) fn begin(&mut self, file: &File) -> io::Result<()> {
        self.finish()?;
        self.thread = self.thread.take().or_else(spawn);
        if let Some((files, _)) = &self.thread {
            self.pending = files.send(file.try_clone()?).is_ok();
        }
        Ok(())
    }

    /// Waits for the sync that has begun, if any. A failure is reported to one sync only, so this
    /// result must not be lost.
    pub(super) fn finish(&mut self) -> io::Result<()> {
        match &self.thread {
            Some((_, results)) if std::mem::take(&mut self.pending) => {
                results.recv().unwrap_or_else(|_| Err(ErrorKind::Other.into()))
            }
            _ => Ok(()),
        }
    }
}

fn spawn() -> Option<(SyncSender<File>, Receiver<io::Result<()>>)> {
    let ((files, inbox), (outbox, results)) = (mpsc::sync_channel(1), mpsc::sync_channel(1));
    let work = move || inbox.iter().try_for_each(|file: File| outbox.send(file.sync_data()));
    thread::Builder::new().spawn(work).ok().map(|_| (files, results))
}

#[cfg(test)]
mod tests {
    use std::os::fd::OwnedFd;

    use super::*;

    #[test]
    fn a_failed_sync_is_reported_by_whichever_call_comes_next() {
        let (_reader, writer) = io::pipe().unwrap();
        let (pipe, file) = (File::from(OwnedFd::from(writer)), tempfile::tempfile().unwrap());
        let mut syncer = Syncer::default();
        syncer.begin(&file).unwrap();
        syncer.begin(&pipe).unwrap();
        assert!(syncer.finish().is_err());
        syncer.begin(&pipe).unwrap();
        assert!(syncer.begin(&file).is_err());
        syncer.finish().unwrap();
    }
}
