//! Importing a stopped relay into a service. docs/import.md has the steps.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use kinfold_core::{Contact, DiskError, Imported, JournalId, Keep, Mailboxes, PeerKey, Stopped};
use parking_lot::Mutex;

use super::RelayOptions;
use crate::bucket::OpenBucket;
use crate::driver::Clock;
use crate::service::List;
use crate::store::StoppedFolder;
use crate::{Error, RelayList, Result};

/// Mailboxes that are taken at once, and so share commits. One that comes from a bucket is all in memory.
const THREADS: usize = 32;
const THREADS_FROM_BUCKET: usize = 4;
/// How long one mailbox waits for its cell, which is longer than a failover takes.
const PATIENCE: Duration = Duration::from_secs(60);
const RETRY: Duration = Duration::from_millis(500);

/// A relay that has stopped for good, and whose mailboxes are to go to a service.
pub struct Import {
    /// The settings with which it ran.
    pub from: RelayOptions,
    /// All relays of the list that phones have used. If it is empty, those that the settings name.
    pub relays: Vec<Contact>,
    /// If its folder is a copy: whether that was made after the relay last ran.
    pub is_final_copy: Option<bool>,
}

/// How many mailboxes came to each end.
pub type ImportCounts = BTreeMap<Imported, u64>;

/// What the threads share.
#[derive(Default)]
struct Progress {
    last: Option<JournalId>,
    is_over: bool,
    counts: ImportCounts,
}

impl Import {
    /// `service` are the settings of any of the service's relays, which may run meanwhile. The relay's
    /// files are only read. If this is cut short, call it again. It blocks, so do not call it from a task.
    pub fn run(
        &self,
        service: &RelayOptions,
        note: impl Fn(JournalId, Imported) + Sync,
    ) -> Result<ImportCounts> {
        if service.service.is_none() || self.from.service.is_some() {
            let why = "an import goes from settings with no `[service]` to settings with one";
            return Err(Error::Invalid(why.into()));
        }
        let (key, relays, folder) = (self.from.public_key()?, self.list()?, self.open_folder()?);
        // A mailbox notes what a list means for it only when it is next opened.
        if let Ok(Some(list)) = self.signed_list()
            && list.relays.iter().any(|relay| relay.key == key)
        {
            folder.mailboxes.follow_list(key, list.version, &list.relays);
        }
        let old_bucket =
            self.from.bucket.as_ref().map(|it| OpenBucket::new(it, key)).transpose()?;
        if let Some(OpenBucket { client, .. }) = &old_bucket {
            client.check().map_err(|trouble| client.error(&trouble))?;
            folder.mailboxes.use_bucket(Arc::new(client.clone()), Keep::Always);
        }
        let (mailboxes, Some(cells)) = service.open_mailboxes(None)? else {
            return Err(Error::Closed);
        };
        let service_key = service.public_key()?;
        let bucket =
            service.bucket.as_ref().map(|it| OpenBucket::new(it, service_key)).transpose()?;
        if let Some(OpenBucket { client, .. }) = &bucket {
            client.begin(&mailboxes)?;
            mailboxes.use_bucket(Arc::new(client.clone()), Keep::Always);
        }
        let [admitted, listed] = self.from.read_lists()?;
        patiently(|| cells.set_listed(List::Admitted, &admitted, true))?;
        service.keep_admitted(&admitted)?;
        let banned = patiently(|| cells.import_bans(&listed))?;
        service.keep_bans(|_| false, banned.iter().copied());
        for journal in listed.iter().filter(|id| !banned.contains(id)) {
            tracing::warn!(%journal, "not banning it, since the service may have lifted that ban");
        }

        let from = Stopped {
            mailboxes: &folder.mailboxes,
            key,
            relays: &relays,
            is_earlier: self.is_final_copy == Some(false),
            was_imported: patiently(|| cells.has_imported(key))?,
        };
        let (progress, clock) = (Mutex::<Progress>::default(), Clock::new(0));
        let work = || -> Result<()> {
            while let Some(id) = { progress.lock().next(from.mailboxes)? } {
                if !banned.contains(&id) {
                    let imported = patiently(|| mailboxes.import(&from, id, clock.now()))?;
                    mailboxes.run_haul_for(id, &|| clock.now())?;
                    *progress.lock().counts.entry(imported).or_default() += 1;
                    note(id, imported);
                }
            }
            Ok(())
        };
        let count = if old_bucket.is_some() { THREADS_FROM_BUCKET } else { THREADS };
        std::thread::scope(|scope| {
            let start = |_| scope.spawn(|| work().inspect_err(|_| progress.lock().is_over = true));
            let threads = Vec::from_iter((0..count).map(start));
            threads.into_iter().try_for_each(|it| it.join().unwrap_or(Err(Error::Closed)))
        })?;
        patiently(|| cells.set_listed(List::Imported, &[JournalId(key.0)], !from.is_earlier))?;
        Ok(progress.into_inner().counts)
    }

    fn open_folder(&self) -> Result<StoppedFolder> {
        let data = &self.from.data;
        let folder = StoppedFolder::open(data, &self.from.folder_note())?;
        if folder.is_copy && self.is_final_copy.is_none() {
            return Err(Error::Invalid(format!(
                "{} is a copy of the relay's folder. Add `--copy final` if it was made after the \
                 relay last ran, and otherwise `--copy earlier`",
                data.display()
            )));
        }
        Ok(folder)
    }

    fn signed_list(&self) -> Result<Option<RelayList>> {
        let named = self.from.relay_list.as_ref().zip(self.from.operator);
        named.map(|(path, operator)| RelayList::load(path, operator)).transpose()
    }

    /// A list that lacks the relay is most likely a newer one, and would not show what each journal waits for.
    fn list(&self) -> Result<Vec<Contact>> {
        if !self.relays.is_empty() {
            return Ok(self.relays.clone());
        }
        let (from, key): (_, PeerKey) = (&self.from, self.from.public_key()?);
        let relays = self.signed_list()?.map_or_else(|| from.relays.clone(), |list| list.relays);
        let why = "the relay's settings have no list with that relay in it. Give `--relay` for each \
                   relay of the list that phones have used, even if there is only this one";
        relays
            .iter()
            .any(|it| it.key == key)
            .then_some(relays)
            .ok_or_else(|| Error::Invalid(why.into()))
    }
}

impl Progress {
    fn next(&mut self, from: &Mailboxes) -> Result<Option<JournalId>> {
        self.last = if self.is_over { None } else { from.next_journal(self.last)? };
        self.is_over = self.last.is_none();
        Ok(self.last)
    }
}

fn patiently<T>(mut attempt: impl FnMut() -> Result<T>) -> Result<T> {
    let mut failed = None;
    loop {
        match attempt() {
            Err(Error::Disk(DiskError::Unavailable(_)))
                if failed.get_or_insert_with(Instant::now).elapsed() < PATIENCE =>
            {
                std::thread::sleep(RETRY)
            }
            result => return result,
        }
    }
}
