//! Lending one opening's mailboxes to the bucket's workers.

use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::Arc;
use std::sync::mpsc::Sender;

use kinfold_core::{Mailboxes, Time};
use tokio_util::sync::DropGuard;

use super::RelayOptions;
use super::supervisor::{Service, Stop};
use crate::bucket::{Employer, OpenBucket, Stamp, User};
use crate::store::FileDepot;
use crate::{Error, Result};

struct Loan {
    service: Arc<Service>,
    mailboxes: Arc<Mailboxes>,
    /// Its end tells the supervisor that the workers no longer use the disk.
    _user: Sender<()>,
}

impl Employer for Loan {
    fn mailboxes(&self) -> &Mailboxes {
        &self.mailboxes
    }

    fn now(&self) -> Time {
        self.service.clock.now()
    }

    fn fail(&self, error: Error) {
        self.service.stop.send(Stop::Disk(error)).ok();
    }
}

/// The workers run until the guard is dropped. Only a relay's first opening fails for its bucket.
pub fn start(
    service: &Arc<Service>,
    mailboxes: &Arc<Mailboxes>,
    user: &Sender<()>,
    is_first: bool,
) -> Result<Option<DropGuard>> {
    let Some(OpenBucket { client, .. }) = &service.bucket else { return Ok(None) };
    if is_first {
        client.mark_if_first(mailboxes)?;
        client.begin(mailboxes)?;
    }
    let loan = Loan { service: service.clone(), mailboxes: mailboxes.clone(), _user: user.clone() };
    let kind = match mailboxes.membership() {
        Some(twin) => User::Twin(twin.cell, twin.site),
        None => User::Separate(Stamp::all_in(&service.options.data)),
    };
    client.work_for(loan, kind).map(Some)
}

impl RelayOptions {
    /// Marks `bucket` as this relay's or service's, and gives it the objects of all other copies of its store.
    /// It blocks, so do not call it from a task.
    pub fn mark_bucket(&self) -> Result<()> {
        let missing = || Error::Invalid("the settings have no `[bucket]`".into());
        let options = self.bucket.as_ref().ok_or_else(missing)?;
        if options.folder.is_some() {
            require_owner_of(&self.data, rustix::process::geteuid().as_raw())?;
        }
        let client = &OpenBucket::new(options, self.public_key()?)?.client;
        client.await_name();
        let marked = match &self.generations()?[..] {
            [] => client.mark_if_new(&[]),
            generations => client.take_over(generations),
        };
        marked.map_err(|trouble| client.error(&trouble))
    }

    /// Those of its store, which a running relay may have open.
    fn generations(&self) -> Result<Vec<u64>> {
        let own = FileDepot::number_in(&self.data, &self.folder_note())?;
        Ok(own.into_iter().chain(self.generations_of_cells(own.is_some())?).collect())
    }
}

/// Root would make folders in the bucket that the relay may not write to.
fn require_owner_of(data: &Path, user: u32) -> Result<()> {
    match std::fs::metadata(data).map(|it| it.uid()) {
        Ok(owner) if user == 0 && owner != 0 => Err(Error::Invalid(format!(
            "mark a bucket's folder as user {owner}, who owns {}. The relay could not write to what root makes",
            data.display()
        ))),
        _ => Ok(()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn root_marks_no_folder_for_another_users_relay() {
        let data = tempfile::tempdir().unwrap();
        // Only root may, and any other user owns it already.
        std::os::unix::fs::chown(&data, Some(1234), None).ok();
        let owner = data.path().metadata().unwrap().uid();
        assert_eq!(require_owner_of(data.path(), owner), Ok(()));
        let error = require_owner_of(data.path(), 0).unwrap_err().to_string();
        assert!(error.contains(&format!("as user {owner}")), "{error}");
    }
}
