//! Opening what an import reads, and cutting it into jobs.

use std::collections::BTreeSet;
use std::iter::{from_fn, once};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use itertools::{Either, Itertools};
use kinfold_core::limits::{BACKUP_PUSH_RECORDS_MAX, Limits};
use kinfold_core::{Contact, Depot, JournalId, Mailboxes, PeerKey};
use parking_lot::Mutex;

use super::Import;
use crate::bucket::OpenBucket;
use crate::store::{OldBackup, OldPartition, StoppedFolder};
use crate::{Error, RelayList, RelayOptions, Result};

/// An old relay or service.
pub(super) struct OldSource {
    pub key: PeerKey,
    /// All that phones have used, this one among them.
    pub relays: BTreeSet<PeerKey>,
    pub is_final: bool,
    /// About what its mailboxes take, without objects.
    pub bytes: u64,
    /// A backup has none, since its objects stay where they are.
    pub bucket: Option<OpenBucket>,
    pub jobs: Mutex<Jobs>,
    /// How far the jobs have come.
    pub percent: Arc<AtomicU64>,
    /// Its relay cannot start while this lasts.
    pub folder: Option<StoppedFolder>,
}

type Jobs = Box<dyn Iterator<Item = Result<Job>> + Send>;

pub(super) enum Job {
    Mailbox { of: Arc<Mailboxes>, id: JournalId },
    Ban(JournalId),
    Admission(JournalId),
    PushRecord(PeerKey, Vec<u8>),
}

impl OldSource {
    /// It reads all of a backup, and refuses it unless it is whole and of the `service`.
    pub fn open(import: &Import, service: PeerKey, progress: &mut dyn FnMut(&str)) -> Result<Self> {
        let from = &import.from;
        if !OldBackup::is_in(from) {
            return Self::of_relay(import);
        }
        let bytes = check_backup(from, service, progress).map_err(|error| about(from, error))?;
        let (is_final, percent) = (import.is_final_copy == Some(true), Arc::default());
        let jobs = jobs_of_backup(from, Arc::clone(&percent))?.into();
        let relays = match &import.relays[..] {
            [] => [service].into(),
            relays => keys_with(service, relays)?,
        };
        let (key, bucket, folder) = (service, None, None);
        Ok(Self { key, relays, is_final, bytes, bucket, jobs, percent, folder })
    }

    fn of_relay(import: &Import) -> Result<Self> {
        let options = settings_in(&import.from)?;
        let key = options.public_key()?;
        let signed = options.relay_list.as_ref().zip(options.operator);
        let signed = signed.map(|(path, operator)| RelayList::load(path, operator)).transpose();
        let relays = match (&import.relays[..], &signed) {
            ([], Ok(None)) => keys_with(key, &options.relays)?,
            ([], signed) => {
                keys_with(key, &signed.clone()?.map(|it| it.relays).unwrap_or_default())?
            }
            (relays, _) => keys_with(key, relays)?,
        };
        let folder = StoppedFolder::open(&options.data, &options.folder_note())?;
        if folder.is_copy && import.is_final_copy.is_none() {
            return Err(Error::Invalid(format!(
                "{} is a copy of the relay's folder. Add `--copy final` if it was made after the \
                 relay last ran, and otherwise `--copy earlier`",
                options.data.display()
            )));
        }
        // A mailbox notes what a list means for it only when it is next opened.
        if let Ok(Some(list)) = signed
            && list.relays.iter().any(|relay| relay.key == key)
        {
            folder.mailboxes.follow_list(key, list.version, &list.relays);
        }
        let bucket = options.bucket.as_ref().map(|it| OpenBucket::new(it, key)).transpose()?;
        if let Some(OpenBucket { client, .. }) = &bucket {
            client.check().map_err(|trouble| client.error(&trouble))?;
        }
        let percent = Arc::default();
        let jobs = jobs_of_relay(&folder.mailboxes, options.read_lists()?, Arc::clone(&percent))?;
        let bytes = folder.mailboxes.counters().held_bytes;
        let (is_final, folder) = (import.is_final_copy != Some(false), Some(folder));
        Ok(Self { key, relays, is_final, bytes, bucket, jobs: jobs.into(), percent, folder })
    }
}

fn settings_in(path: &Path) -> Result<RelayOptions> {
    let options = match path.join("relay.toml") {
        settings if settings.is_file() => RelayOptions::load(&settings)?,
        _ if path.is_dir() => RelayOptions::new(path),
        _ if path.metadata().is_ok_and(|it| it.len() == 0)
            && path.extension() != Some("toml".as_ref()) =>
        {
            return Err(Error::Invalid(format!("{} is empty", path.display())));
        }
        _ => RelayOptions::load(path).map_err(|error| match error {
            Error::Invalid(why) => {
                Error::Invalid(format!("this is neither a backup nor a relay's settings: {why}"))
            }
            error => error,
        })?,
    };
    let why = "these are the settings of a service's relay. Import that service's backup";
    if options.is_of_service() { Err(Error::Invalid(why.into())) } else { Ok(options) }
}

/// A list that lacks the relay is most likely a newer one, and would not show which relays each journal has used.
fn keys_with(key: PeerKey, relays: &[Contact]) -> Result<BTreeSet<PeerKey>> {
    let keys = BTreeSet::from_iter(relays.iter().map(|it| it.key));
    let why = format!(
        "the old list of relays must have {key}. Give `--relay` for each relay of the list that \
         phones have used, even if there is only this one"
    );
    keys.contains(&key).then_some(keys).ok_or(Error::Invalid(why))
}

/// Returns about what its mailboxes take.
fn check_backup(path: &Path, service: PeerKey, progress: &mut dyn FnMut(&str)) -> Result<u64> {
    let (mut backup, mut bytes) = (OldBackup::open(path)?, 0);
    if backup.key != service {
        return Err(Error::Invalid(format!(
            "it is of the service {:.16}, but the key here is {service:.16}. Make the cells with the old \
             service's key file as `service.key`",
            backup.key
        )));
    }
    while let Some(partition) = backup.next_partition()? {
        bytes += partition.depot.held_bytes();
        progress(&format!("Checking the backup: {}%.", 100 * backup.read_bytes / backup.bytes));
    }
    Ok(bytes)
}

fn about(path: &Path, error: Error) -> Error {
    let with_path = |why| format!("cannot import {}: {why}", path.display());
    match error {
        Error::Invalid(why) => Error::Invalid(with_path(why)),
        Error::Io(why) => Error::Io(with_path(why)),
        error => error,
    }
}

fn jobs_of_backup(path: &Path, percent: Arc<AtomicU64>) -> Result<Jobs> {
    let (mut backup, path) = (OldBackup::open(path)?, path.to_owned());
    let partitions = from_fn(move || {
        percent.store(100 * backup.read_bytes / backup.bytes.max(1), Relaxed);
        backup.next_partition().map_err(|error| about(&path, error)).transpose()
    });
    let jobs = move |partition| match partition {
        Err(error) => Either::Left(once(Err(error))),
        Ok(OldPartition { depot, push_records, banned, admitted, .. }) => {
            let mailboxes = Mailboxes::new(Box::new(depot), Limits::relay(), 0, 1);
            let records =
                push_records.into_iter().map(|(phone, it)| Ok(Job::PushRecord(phone, it)));
            let all = mailboxes_of(mailboxes);
            Either::Right(all.chain(lists([admitted, banned])).chain(records))
        }
    };
    Ok(Box::new(partitions.flat_map(jobs)))
}

fn jobs_of_relay(
    of: &Arc<Mailboxes>,
    listed: [Vec<JournalId>; 2],
    percent: Arc<AtomicU64>,
) -> Result<Jobs> {
    let (count, mut done) = (of.journal_count()?.max(1), 0);
    let mailboxes = mailboxes_of(of.clone()).inspect(move |_| {
        percent.store(100 * done / count, Relaxed);
        done += 1;
    });
    let (of, mut last) = (of.clone(), None);
    let records = from_fn(move || {
        let some = of.push_records(last, BACKUP_PUSH_RECORDS_MAX);
        if let Ok(some) = &some {
            last = Some(some.last()?.0);
        }
        Some(some)
    });
    let records = records.flatten_ok().filter_ok(|(_, record)| !record.is_empty());
    let records = records.map_ok(|(phone, record)| Job::PushRecord(phone, record));
    Ok(Box::new(mailboxes.chain(lists(listed)).chain(records)))
}

fn mailboxes_of(of: Arc<Mailboxes>) -> impl Iterator<Item = Result<Job>> {
    let mut last = None;
    let mut job = move || {
        last = of.next_journal(last)?;
        Ok(last.map(|id| Job::Mailbox { of: of.clone(), id }))
    };
    from_fn(move || job().transpose()).fuse()
}

fn lists([admitted, banned]: [Vec<JournalId>; 2]) -> impl Iterator<Item = Result<Job>> {
    admitted.into_iter().map(Job::Admission).chain(banned.into_iter().map(Job::Ban)).map(Ok)
}
