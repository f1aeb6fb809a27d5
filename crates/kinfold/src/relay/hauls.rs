//! Lending one opening's mailboxes to the bucket's workers.

use std::sync::Arc;
use std::sync::mpsc::Sender;

use kinfold_core::{Mailboxes, Time};
use tokio_util::sync::DropGuard;

use super::RelayOptions;
use super::keeper::{Service, Stop};
use crate::bucket::{Employer, OpenBucket};
use crate::{Error, Result};

struct Loan {
    service: Arc<Service>,
    mailboxes: Arc<Mailboxes>,
    /// Its end tells the keeper that the workers no longer use the disk.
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
        client.begin(mailboxes)?;
    }
    let loan = Loan { service: service.clone(), mailboxes: mailboxes.clone(), _user: user.clone() };
    client.work_for(loan).map(Some)
}

impl RelayOptions {
    /// Marks `bucket` as this relay's, which a relay with no mailboxes does by itself. It blocks, so
    /// do not call it from a task.
    pub fn mark_bucket(&self) -> Result<()> {
        let missing = || Error::Invalid("the settings have no `[bucket]`".into());
        let options = self.bucket.as_ref().ok_or_else(missing)?;
        let client = &OpenBucket::new(options, self.public_key()?)?.client;
        client.mark().map_err(|trouble| client.error(&trouble))
    }
}
