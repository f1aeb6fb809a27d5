//! The threads that turn an old relay's mailboxes into pages, and copy its objects to the service's bucket.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;
use std::thread::Scope;

use kinfold_core::backup::{Entry, Page, Reply, Request};
use kinfold_core::import::{self, OldMailbox, OldStore};
use kinfold_core::{Bucket, Cell, DiskError, Head, JournalId, Mailboxes};
use tokio::runtime::Runtime;
use tokio::sync::mpsc::Sender;

use super::source::{Job, OldSource};
use super::{LeftBehind, Operator};
use crate::bucket::Client;
use crate::cells::clerks::{Clerks, unexpected};
use crate::driver::Clock;
use crate::{Error, Result};

/// Each holds the heads of its jobs' mailboxes, one leaf and one object. They mostly wait for cells and buckets.
const THREADS: usize = 16;
/// One question to a cell covers these.
const JOBS_AT_ONCE: usize = 8;

pub(super) struct Reading<'a> {
    pub source: OldSource,
    pub operator: &'a Operator,
    pub clerks: Clerks,
    pub runtime: &'a Runtime,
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
    /// It follows the mailbox's pages.
    Mailbox(JournalId, Result<(), LeftBehind>),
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
        while let jobs = { Vec::from_iter(self.source.jobs.lock().by_ref().take(JOBS_AT_ONCE)) }
            && !jobs.is_empty()
        {
            let mut by_cell = BTreeMap::<_, Vec<_>>::new();
            for job in jobs {
                let found = match job? {
                    Job::Mailbox { of, id } => match self.open(&of, id)? {
                        Err(why) => Found::Mailbox(id, Err(why)),
                        Ok(mailbox) => {
                            let cell = self.clerks.layout().cell_of(&id.0);
                            by_cell.entry(cell).or_default().push(mailbox);
                            continue;
                        }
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
            by_cell.into_iter().try_for_each(|(cell, some)| self.read_all(cell, some, out))?;
        }
        Ok(())
    }

    fn open(&self, mailboxes: &Mailboxes, id: JournalId) -> Result<Result<OldMailbox, LeftBehind>> {
        let (key, layout, is_final) = (self.source.key, &self.operator.layout, self.is_final);
        let store = OldStore { mailboxes, key, layout, is_final };
        unless_damaged(store.open(id, Clock::new(0).now()).map(Ok))
    }

    fn read_all(&self, cell: Cell, all: Vec<OldMailbox>, out: &Out) -> Result<()> {
        let tips = Vec::from_iter(all.iter().map(OldMailbox::tips));
        let mut held = self.held_of(cell, tips.clone())?.into_iter();
        for (mailbox, (id, _)) in all.into_iter().zip(tips) {
            let held = held.next().unwrap_or_default();
            let outcome = unless_damaged(self.read(mailbox, held, out))?;
            send(out, Found::Mailbox(id, outcome))?;
        }
        Ok(())
    }

    /// If the cell does not say, it is given everything.
    fn held_of(&self, cell: Cell, tips: Vec<(JournalId, Vec<Head>)>) -> Result<Vec<Vec<Head>>> {
        let (layout, turn) = (self.clerks.layout(), tips.first().map_or(0, |it| it.0.0[31].into()));
        let request = Request::Compare(tips);
        let asked = self.clerks.ask(((&layout, cell, turn), 1), &request, |_| Err(unexpected()));
        Ok(match self.runtime.block_on(asked)?.ok().and_then(|mut replies| replies.pop()) {
            Some(Reply::Held(held)) => held,
            _ => {
                self.runtime.block_on(self.clerks.follow());
                Vec::new()
            }
        })
    }

    fn read(
        &self,
        mut mailbox: OldMailbox,
        held: Vec<Head>,
        out: &Out,
    ) -> Result<Result<(), LeftBehind>> {
        let mut outcome = Ok(());
        mailbox.leave_out(held)?;
        while let Some(page) = mailbox.next_page()? {
            if !self.bring_objects(&page)? {
                outcome = Err(LeftBehind::LostObject);
                // A cell keeps the first place that it is given for a body, and another old relay may have a sound one.
                if !self.refill {
                    break;
                }
            }
            send(out, Found::Entry(Entry::Page(page)))?;
        }
        Ok(outcome)
    }

    /// Says whether the service's bucket has all the page's bodies now.
    fn bring_objects(&self, page: &Page) -> Result<bool> {
        if !page.needs_bucket() {
            return Ok(true);
        }
        let why =
            "the old mailboxes have values in a bucket, so the service needs a `[bucket]` too";
        let to = self.bucket.ok_or_else(|| Error::Invalid(why.into()))?;
        let from = self.source.bucket.as_ref().map(|it| &it.client);
        import::copy_objects(page, from.map(|it| it as &dyn Bucket), to).map_err(|_| {
            let fault = |client: &Client| client.fault().map(|trouble| client.error(&trouble));
            let unknown = || Error::Io("a bucket does not answer in time. Run this again".into());
            fault(to).or_else(|| fault(from?)).unwrap_or_else(unknown)
        })
    }
}

fn unless_damaged<T>(result: Result<Result<T, LeftBehind>>) -> Result<Result<T, LeftBehind>> {
    match result {
        Err(Error::Disk(DiskError::Damaged(_))) => Ok(Err(LeftBehind::Damaged)),
        result => result,
    }
}

fn send(out: &Out, found: Found) -> Result<()> {
    out.blocking_send(Ok(found)).map_err(|_| Error::Closed)
}
