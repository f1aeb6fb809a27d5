//! The thread that tidies a relay's disk, so that bans, lists and timers do not wait for a cleaning.

use std::sync::Arc;
use std::sync::mpsc::{self, SyncSender};

use kinfold_core::Mailboxes;

use super::guest::Watched;
use super::supervisor::{Opening, Service};
use crate::Result;
use crate::files::cannot;

/// The thread has the opening until this is dropped, and its work has ended.
pub struct Tidier {
    due: SyncSender<()>,
    commits: u64,
}

impl Tidier {
    pub fn start(service: &Arc<Service>, opening: &Arc<Opening>) -> Result<Self> {
        let (service, opening, (due, turns)) =
            (service.clone(), opening.clone(), mpsc::sync_channel(0));
        let work = move || {
            let watched = Watched(service);
            turns.iter().try_for_each(|()| watched.report(opening.mailboxes.tidy()))
        };
        let thread = std::thread::Builder::new().name("kinfold-tidier".into());
        thread.spawn(work).map_err(cannot("start a thread"))?;
        Ok(Self { due, commits: 0 })
    }

    /// Begins a tidying, unless the last goes on. Returns whether that or any commit has ended since the last call.
    pub fn go_on(&mut self, mailboxes: &Mailboxes) -> bool {
        let before = std::mem::replace(&mut self.commits, mailboxes.counters().store_commits);
        self.due.try_send(()).is_ok() || before < self.commits
    }
}
