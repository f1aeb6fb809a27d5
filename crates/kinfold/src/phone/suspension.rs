//! Letting go of the home for a while, so that the app can be suspended and an extension can run.

use std::time::Instant;

use super::Phone;
use crate::folder::LOCK_POLL;
use crate::{Busy, DiskError, Error, Result};

impl Phone {
    /// Goes offline, finishes the calls that wait, and returns once this process holds no lock on the
    /// home. Until [`Self::resume`], calls are answered [`Busy::Suspended`]. Watchers, and waits for
    /// saves and operations, go on afterwards. A put that is still being streamed must start again.
    pub async fn suspend(&self) -> Result<()> {
        self.handle.cut();
        self.handle.call(None, |driver| driver.suspend()).await
    }

    /// Takes the home back, with all that another process has done there meanwhile. Watchers get
    /// [`Missed`](crate::Notice::Missed) if that changed anything, or a read was refused before. It does not connect.
    /// If it fails, the phone stays suspended: with [`DiskError::InUse`] after `lock_wait`,
    /// or with [`Busy::Suspended`] as soon as the app calls [`Self::suspend`] again.
    pub async fn resume(&self) -> Result<()> {
        let (start, mut suspension) = (Instant::now(), None);
        loop {
            let attempt = self.handle.call(None, move |driver| {
                if suspension.is_some_and(|it| it != driver.suspensions) {
                    return Err(Error::Busy(Busy::Suspended));
                }
                match driver.resume() {
                    Err(Error::Disk(DiskError::InUse(_)))
                        if start.elapsed() < driver.home.lock_wait =>
                    {
                        Ok(Some(driver.suspensions))
                    }
                    resumed => resumed.map(|()| None),
                }
            });
            suspension = attempt.await?;
            if suspension.is_none() {
                return Ok(());
            }
            tokio::time::sleep(LOCK_POLL).await;
        }
    }
}
