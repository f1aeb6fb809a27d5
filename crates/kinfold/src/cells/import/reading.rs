//! The threads that turn an old relay's mailboxes into pages, and copy its objects to the service's bucket.

use std::sync::atomic::Ordering::Relaxed;
use std::thread::Scope;

use kinfold_core::backup::{Entry, Page};
use kinfold_core::import::{self, OldMailbox, OldStore};
use kinfold_core::{Bucket, DiskError, JournalId, Mailboxes};
use tokio::sync::mpsc::Sender;

use super::source::{Job, OldSource};
use super::{LeftBehind, Operator};
use crate::bucket::Client;
use crate::driver::Clock;
use crate::{Error, Result};

/// Each holds one mailbox's head, one leaf and one object. They mostly wait for buckets.
const THREADS: usize = 16;

pub(super) struct Reading<'a> {
    pub source: OldSource,
    pub operator: &'a Operator,
    /// The service's.
    pub bucket: Option<&'a Client>,
    /// Whether the source has stopped for good, and the service awaits it.
    pub is_final: bool,
    pub refill: bool,
}

pub(super) enum Found {
    Entry(Entry),
    Ban(Page),
    Admission(Page),
    /// It follows the mailbox's pages, and says whether that had a gap.
    Mailbox(JournalId, Result<bool, LeftBehind>),
}

type Out = Sender<Result<Found>>;

impl Reading<'_> {
    /// They end with the last job, or once nobody takes what they find.
    pub fn start<'scope>(&'scope self, scope: &'scope Scope<'scope, '_>, out: Out) {
        for out in vec![out; THREADS] {
            scope
                .spawn(move || self.work(&out).or_else(|error| out.blocking_send(Err(error))).ok());
        }
    }

    pub fn percent(&self) -> u64 {
        self.source.percent.load(Relaxed)
    }

    fn work(&self, out: &Out) -> Result<()> {
        while let Some(job) = { self.source.jobs.lock().next() } {
            let found = match job? {
                Job::Mailbox { of, id, has_generation } => match self.read((&of, id), out) {
                    Err(Error::Disk(DiskError::Damaged(_))) => {
                        Found::Mailbox(id, Err(LeftBehind::Damaged))
                    }
                    Ok(Ok(_)) if !has_generation && self.is_final => {
                        Found::Mailbox(id, Err(LeftBehind::UnknownGeneration))
                    }
                    read => Found::Mailbox(id, read?.map(|has_gap| has_gap && has_generation)),
                },
                // The old relay may yet lift a ban, or get a later token.
                _ if !self.is_final => continue,
                Job::Ban(id) => Found::Ban(import::ban(id)),
                Job::Admission(id) => {
                    Found::Admission(import::admission(id, &self.operator.secret))
                }
                Job::PushRecord(phone, it) => Found::Entry(Entry::PushRecord(phone, it.into())),
            };
            send(out, found)?;
        }
        Ok(())
    }

    fn read(
        &self,
        (mailboxes, id): (&Mailboxes, JournalId),
        out: &Out,
    ) -> Result<Result<bool, LeftBehind>> {
        let (key, layout, is_final) = (self.source.key, &self.operator.layout, self.is_final);
        let mut mailbox =
            OldStore { mailboxes, key, layout, is_final }.open(id, Clock::new(0).now())?;
        let has_objects = self.bring_objects(&mut mailbox)?;
        // A cell keeps the first place that it is given for a body, and another old relay may have a sound one.
        while (has_objects || self.refill)
            && let Some(page) = mailbox.next_page()?
        {
            send(out, Found::Entry(Entry::Page(page)))?;
        }
        Ok(has_objects.then_some(mailbox.has_gap()).ok_or(LeftBehind::LostObject))
    }

    /// Says whether the service's bucket has all of them now.
    fn bring_objects(&self, mailbox: &mut OldMailbox) -> Result<bool> {
        let names = mailbox.objects()?;
        if names.is_empty() {
            return Ok(true);
        }
        let why =
            "the old mailboxes have values in a bucket, so the service needs a `[bucket]` too";
        let to = self.bucket.ok_or_else(|| Error::Invalid(why.into()))?;
        let from = self.source.bucket.as_ref().map(|it| &it.client);
        import::copy_objects((mailbox.id(), names), from.map(|it| it as &dyn Bucket), to).map_err(
            |_| {
                let fault = |client: &Client| client.fault().map(|trouble| client.error(&trouble));
                let unknown =
                    || Error::Io("a bucket does not answer in time. Run this again".into());
                fault(to).or_else(|| fault(from?)).unwrap_or_else(unknown)
            },
        )
    }
}

fn send(out: &Out, found: Found) -> Result<()> {
    out.blocking_send(Ok(found)).map_err(|_| Error::Closed)
}
