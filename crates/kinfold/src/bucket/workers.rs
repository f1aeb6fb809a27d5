//! The threads that run the mailboxes' hauls and patrols, watch the bucket, and look through it for stray objects.

use std::sync::Arc;
use std::time::Duration;

use futures_util::{StreamExt, TryStreamExt};
use itertools::Itertools;
use kinfold_core::{Bucket, Mailboxes, Time};
use tokio_util::sync::{CancellationToken, DropGuard};

use super::folder::ABANDONED_AGE;
use super::{Client, Trouble, User, identify};
use crate::files::cannot;
use crate::{Error, Result};

/// Each holds one object in memory at most.
const HAUL_THREADS: usize = 8;
const HAUL_POLL: Duration = Duration::from_millis(500);
/// A bucket that is down is tried after each turn, and one that is up after this many.
const WATCH_TURN: Duration = Duration::from_secs(1);
const WATCH_TURNS: u32 = 10;
/// The objects are listed in 256 slices, one in each such period: all in under two days.
const SLICE_S: u64 = 600;

/// What the workers need of the relay. They let go of it soon after they are stopped.
pub(crate) trait Employer: Send + Sync + 'static {
    fn mailboxes(&self) -> &Mailboxes;
    fn now(&self) -> Time;
    /// The relay's own disk has failed.
    fn fail(&self, error: Error);
}

impl Client {
    /// A relay with no mailboxes marks its bucket.
    pub fn mark_if_first(&self, mailboxes: &Mailboxes) -> Result<()> {
        if mailboxes.next_journal(None) != Ok(None) {
            return Ok(());
        }
        self.await_name();
        let marked = match self.check() {
            Ok(()) | Err(Trouble::Unmarked) => self.mark_if_new(&[mailboxes.generation()]),
            failed => failed,
        };
        marked.map_err(|trouble| self.error(&trouble))
    }

    /// The first check. It fails on a wrong setting. A bucket that is only out of reach stops just a
    /// relay with no mailboxes, whose address has never been seen to work.
    pub fn begin(&self, mailboxes: &Mailboxes) -> Result<()> {
        let is_new = mailboxes.next_journal(None) == Ok(None);
        match self.check() {
            Err(Trouble::Down(_) | Trouble::Silent) if !is_new => Ok(()),
            checked => checked.map_err(|trouble| self.error(&trouble)),
        }
    }

    /// Has the mailboxes use the bucket, until the guard is dropped.
    pub fn work_for(&self, relay: impl Employer, user: User) -> Result<DropGuard> {
        let (client, relay) = (
            Self { stop: CancellationToken::new(), user: Arc::new(user), ..self.clone() },
            Arc::new(relay),
        );
        if matches!(*client.user, User::Twin(..)) {
            // It is down from here on, unless a twin is known to have it.
            client.check().ok();
        }
        let guard = client.stop.clone().drop_guard();
        relay.mailboxes().use_bucket(Arc::new(client.clone()), self.shared.options.keep);
        type Job = fn(&Client, &dyn Employer) -> Result<()>;
        let hauls: [Job; _] = [Self::run_hauls; HAUL_THREADS];
        for job in hauls.into_iter().chain([Self::watch, Self::patrol, Self::find_strays]) {
            let (client, relay) = (client.clone(), relay.clone());
            let work = move || job(&client, &*relay).unwrap_or_else(|error| relay.fail(error));
            let thread = std::thread::Builder::new().name("kinfold-haul".into());
            thread.spawn(work).map_err(cannot("start a thread"))?;
        }
        Ok(guard)
    }

    fn run_hauls(&self, relay: &dyn Employer) -> Result<()> {
        while self.rest(HAUL_POLL) {
            // A bucket that only refuses writes would otherwise keep the store busy.
            while relay.mailboxes().run_haul(&|| relay.now())?
                && self.shared.failure.lock().is_none()
                && !self.stop.is_cancelled()
            {}
        }
        Ok(())
    }

    fn patrol(&self, relay: &dyn Employer) -> Result<()> {
        let (mailboxes, mut noted) = (relay.mailboxes(), Vec::new());
        while self.rest(WATCH_TURN) {
            mailboxes.patrol(&|| relay.now())?;
            let (own, met) = (mailboxes.generation(), mailboxes.generations_met());
            if met != noted
                && self.is_up()
                && self.shared.runtime.block_on(self.note_met(own, &met)).is_ok()
            {
                noted = met;
            }
        }
        Ok(())
    }

    fn watch(&self, _: &dyn Employer) -> Result<()> {
        let (mut turns, mut logged) = (0, None);
        while self.rest(WATCH_TURN) {
            turns += 1;
            let failure = self.shared.failure.lock().take();
            if failure.is_none() && self.is_up() && turns % WATCH_TURNS != 0 {
                continue;
            }
            let trouble = self.check().err().or_else(|| self.fault()).or(failure);
            match &trouble {
                _ if trouble == logged || self.stop.is_cancelled() => {}
                Some(trouble) => {
                    tracing::error!(error = %self.error(trouble), "large values may wait")
                }
                None => tracing::info!("the bucket works again"),
            }
            logged = trouble;
        }
        Ok(())
    }

    /// It begins where the wall clock says, so that restarts skip little.
    fn find_strays(&self, relay: &dyn Employer) -> Result<()> {
        let mut slice = (relay.now().wall_s / SLICE_S) as u8;
        while self.rest(Duration::from_secs(SLICE_S - relay.now().wall_s % SLICE_S)) {
            if self.is_up() {
                self.look_through(slice, relay)?;
            }
            slice = slice.wrapping_add(1);
        }
        Ok(())
    }

    fn look_through(&self, slice: u8, relay: &dyn Employer) -> Result<()> {
        let path = self.slice_path(slice);
        let Some(store) = self.shared.store.get() else { return Ok(()) };
        let mut all = store.list(Some(&path)).fuse();
        while let Ok(page) = self.wait(all.by_ref().take(1000).try_collect::<Vec<_>>())
            && !page.is_empty()
        {
            for (id, names) in page.iter().filter_map(identify).into_group_map() {
                relay.mailboxes().note_listed(id, &names, relay.now())?;
            }
        }
        self.remove_unfinished(&path, ABANDONED_AGE);
        if slice == 0 {
            for folder in ["warrants", "waits"] {
                self.remove_unfinished(&self.path(folder), ABANDONED_AGE);
            }
        }
        Ok(())
    }

    /// Says whether the work goes on.
    fn rest(&self, time: Duration) -> bool {
        let rested = async { self.stop.run_until_cancelled(tokio::time::sleep(time)).await };
        self.shared.runtime.block_on(rested).is_some()
    }
}
